//! A client that can't reach the ledger: what becomes of the chunks that it has stored (P3), and how long it waits.

use std::time::Duration;

use cairn_client::{Cluster, Options, Session};
use cairn_core::{ErrorKind, NodeId, SourceId};
use cairn_format::{chunk::Chunk, keys::HostKeys};
use cairn_sim::{Blueprint, TestCluster, World};

/// Stores the chunks numbered `0..count`, with no cache.
async fn store(connection: Cluster, keys: HostKeys, count: u8) -> Session {
    let session = Session::open(&connection, keys, Options::new(SourceId(1))).await.unwrap();
    let offers = (0..count).map(|number| Chunk::data(&keys, vec![number; 10_000].into()).into());
    session.store(offers.collect()).await.unwrap();
    session.flush().await.unwrap();
    session
}

#[test]
fn a_client_cut_off_from_the_ledger_and_then_killed_sends_no_stored_chunk_again() {
    // It is killed before a checkpoint is due, while one is stuck, and after it has been evicted.
    for seconds in [1, 40, 120] {
        World::run(seconds, async |world| {
            let mut blueprint = Blueprint::new(6);
            blueprint.settings.lease = Duration::from_secs(60);
            let cluster = TestCluster::start(&world, blueprint).await;
            let host = cluster.enrol("web").await;
            let (process, connection) = host.connect();
            let first = process.env().spawn(store(connection, host.keys, 20)).await;
            world.net().set_without_ledger(process.name(), true);
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            assert!(seconds > 60 || cluster.ledger().segments().count() == 0);
            process.crash();
            drop(first);

            let (process, connection) = host.connect();
            let second = process.env().spawn(store(connection, host.keys, 23)).await;
            assert_eq!(second.totals().chunks_new, 3);
        });
    }
}

#[test]
fn a_backup_waits_five_minutes_in_all_for_a_cluster_that_stays_down() {
    for (nodes, is_silent) in [(1, false), (6, false), (6, true)] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(nodes)).await;
            let host = cluster.enrol("web").await;
            let (process, connection) = host.connect();
            let session = store(connection, host.keys, 1).await;
            tokio::time::sleep(2 * Options::DEFAULT_CHECKPOINT_INTERVAL).await;
            match is_silent {
                true => world.net().isolate(process.name()),
                false => (1..=nodes).for_each(|node| cluster.machine(NodeId(node as _)).process.crash()),
            }
            let began = tokio::time::Instant::now();
            session.store(vec![Chunk::data(&host.keys, "row".into()).into()]).await.unwrap();
            assert_eq!(session.flush().await.unwrap_err().kind, ErrorKind::Unavailable);
            assert!(
                (290..330).contains(&began.elapsed().as_secs()),
                "{nodes}, {is_silent}: {:?}",
                began.elapsed()
            );
        });
    }
}

#[test]
fn a_backup_that_waits_only_for_its_source_outlasts_any_outage() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        let host = cluster.enrol("web").await;
        let (_process, connection) = host.connect();
        let session = store(connection, host.keys, 0).await;
        cluster.machine(NodeId(1)).process.crash();
        tokio::time::sleep(Duration::from_secs(400)).await;
        cluster.restart(NodeId(1));
        tokio::time::sleep(Duration::from_secs(10)).await;
        session.store(vec![Chunk::data(&host.keys, "row".into()).into()]).await.unwrap();
        session.flush().await.unwrap();
    });
}
