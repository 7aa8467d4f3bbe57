//! P3 for a client that can't reach the ledger, and so can't checkpoint what it has stored.

use std::time::Duration;

use cairn_client::{Cluster, Options, Session};
use cairn_core::SourceId;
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
