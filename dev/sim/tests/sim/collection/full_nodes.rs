//! A small node is full long before the others.

use std::sync::Arc;

use cairn_core::{ObjectRef, WriterId};
use cairn_ledger::messages::{GetStatus, NodeReport};

use super::*;

const CAPACITY_BYTES: u64 = 2 << 20;

async fn report(cluster: &TestCluster) -> Result<NodeReport> {
    sleep(Duration::from_secs(5)).await;
    Ok(cluster.admin.ledger.ask(GetStatus).await?.reports[&MEMBER].clone())
}

#[test]
fn collection_neither_rewrites_what_went_round_a_full_node_nor_uses_its_reserve() {
    let configure = |config: &mut cairn_node::Config| {
        config.store.capacity_bytes = (config.ledger.node == MEMBER).then_some(CAPACITY_BYTES);
    };
    scenario(Blueprint { configure: Arc::new(configure), ..Blueprint::new(6) }, async |cluster, host| {
        let (mut snapshots, mut nights_full) = (Vec::new(), 0);
        while nights_full < 8 {
            let first = snapshots.len() as u64 * 100;
            snapshots.push(host.back_up(&Tree::of(first..first + 100)).await?);
            nights_full += u32::from(report(cluster).await?.full);
        }
        let before = report(cluster).await?;
        for _ in 0..3 {
            let progress = cluster.collect().await?;
            assert!(progress.bytes_copied < progress.bytes_live / 20, "{progress:?}");
        }
        assert!(report(cluster).await?.used_bytes <= before.used_bytes);

        // With a little room on the small node, only that much is widened, and only once.
        cluster.forget(snapshots[..2].to_vec()).await?;
        for _ in 0..3 {
            cluster.collect().await?;
            assert!(report(cluster).await?.free_bytes > CAPACITY_BYTES / 8);
        }
        let progress = cluster.collect().await?;
        assert!(progress.bytes_copied < progress.bytes_live / 20, "{progress:?}");
        Ok(())
    });
}

/// A backup fills the store, and dies together with a node. This returns its writer and its packs.
async fn crash_in_full_store(cluster: &TestCluster, host: &Host) -> Result<(WriterId, Vec<ObjectRef>)> {
    let (_process, connection) = host.connect();
    let lease = Lease::open(&connection.ledger, Role::Backup { source: SourceId(1) }).await?;
    let (objects, mut packs) = (ObjectWriter::new(&connection.objects, &lease, None), Vec::new());
    for first in (0..).step_by(4) {
        let mut pack = PackBuilder::default();
        for (id, stored) in (first..first + 4).map(|file| sealed(host, file * 8)) {
            pack.push(id, &stored, Default::default());
        }
        match objects.put_pack(pack).await {
            Ok((stored, _)) => packs.push(stored),
            Err(error) if error.is(cairn_core::ErrorKind::Full) => break,
            Err(error) => return Err(error),
        }
    }
    cluster.machine(MEMBER).process.crash();
    lease.close().await?;
    Ok((lease.writer(), packs))
}

#[test]
fn salvage_offers_no_pack_that_may_lack_a_shard_though_it_has_no_room_for_a_copy() {
    let configure = |config: &mut cairn_node::Config| config.store.capacity_bytes = Some(CAPACITY_BYTES);
    scenario(Blueprint { configure: Arc::new(configure), ..Blueprint::new(6) }, async |cluster, host| {
        let (_, packs) = crash_in_full_store(cluster, &host).await?;
        // Salvage tries again every five seconds of the simulation's time.
        sleep(Duration::from_secs(120)).await;
        let offered = packs.iter().filter(|pack| cluster.ledger().packs().is_live(pack.id));
        assert_eq!((packs.len() > 1, offered.count()), (true, 0));
        Ok(())
    });
}

/// A known issue.
#[test]
#[should_panic(expected = "waited in vain until it is settled")]
fn a_crashed_backup_whose_packs_have_no_room_for_copies_does_not_keep_the_store_full() {
    let configure = |config: &mut cairn_node::Config| config.store.capacity_bytes = Some(CAPACITY_BYTES);
    scenario(Blueprint { configure: Arc::new(configure), ..Blueprint::new(6) }, async |cluster, host| {
        let (writer, packs) = crash_in_full_store(cluster, &host).await?;
        cluster.until("it is settled", async || cluster.ledger().is_settled(writer)).await;
        for file in 0..4 * packs.len() as u64 {
            assert!(
                !super::places_of_file(cluster, &host, file * 8).await?.is_empty(),
                "file {file} was given up"
            );
        }

        cluster.restart(MEMBER);
        cluster.until_healthy().await;
        assert!(cluster.admin.objects.count_shards(&packs, true).await?.iter().all(|it| it.is_complete()));
        cluster.collect().await?;
        cluster
            .until("there is room", async || cluster.ledger().map().members().all(|node| !node.full))
            .await;
        let tree = Tree::of(0..100);
        host.restore(host.back_up(&tree).await?, &tree).await
    });
}

/// A known issue.
#[test]
#[should_panic = "open bug store-all-but-full-copies-one"]
fn the_copies_of_one_pack_leave_backups_their_last_room() {
    let configure = |config: &mut cairn_node::Config| config.store.capacity_bytes = Some(12 << 20);
    scenario(Blueprint { configure: Arc::new(configure), ..Blueprint::new(1) }, async |cluster, host| {
        let large = |numbers: std::ops::Range<u64>| Tree::of(numbers.map(|number| number * 8));
        let room = async || {
            sleep(Duration::from_secs(5)).await;
            let report = cluster.admin.ledger.ask(GetStatus).await.unwrap().reports[&NodeId(1)].clone();
            report.usable_bytes.unwrap().saturating_sub(report.used_bytes)
        };
        // A megabyte of this pack stays live.
        let old = host.back_up(&large(0..48)).await?;
        host.back_up(&large(0..16)).await?;
        cluster.forget(vec![old]).await?;
        let mut next = 48;
        while room().await > 800_000 {
            host.back_up(&large(next..next + 4)).await?;
            next += 4;
        }
        host.back_up(&large(next..next + 1)).await?;
        assert!(room().await > 400_000);

        let (mut stop, mut collection) = (cluster.world.stop_at("collect.copied"), start_collection(cluster));
        // A small backup follows the copies of each batch.
        loop {
            tokio::select! {
                biased;
                done = &mut collection => return done.map(|done| assert!(done.bytes_copied > 1_000_000)),
                _ = stop.reached() => next += 1,
            }
            room().await;
            match host.back_up(&large(next..next + 1)).await {
                Err(error) if error.is(cairn_core::ErrorKind::Full) => {
                    panic!("open bug store-all-but-full-copies-one: {error}")
                }
                outcome => outcome?,
            };
            stop = cluster.world.stop_at("collect.copied");
        }
    });
}
