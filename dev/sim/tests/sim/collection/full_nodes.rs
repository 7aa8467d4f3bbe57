//! A small node is full long before the others.

use std::sync::Arc;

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

#[test]
#[should_panic(expected = "waited in vain until it is settled")]
fn a_crashed_backup_whose_packs_have_no_room_for_copies_does_not_keep_the_store_full() {
    let configure = |config: &mut cairn_node::Config| config.store.capacity_bytes = Some(CAPACITY_BYTES);
    scenario(Blueprint { configure: Arc::new(configure), ..Blueprint::new(6) }, async |cluster, host| {
        let (_process, connection) = host.connect();
        let lease = Lease::open(&connection.ledger, Role::Backup { source: SourceId(1) }).await?;
        let objects = ObjectWriter::new(&connection.objects, &lease, None);
        for first in (0..).step_by(4) {
            let mut pack = PackBuilder::default();
            for (id, stored) in (first..first + 4).map(|file| sealed(&host, file * 8)) {
                pack.push(id, &stored, Default::default());
            }
            if let Err(error) = objects.put_pack(pack).await {
                assert!(error.is(cairn_core::ErrorKind::Full), "{error}");
                break;
            }
        }
        cluster.machine(MEMBER).process.crash();
        lease.close().await?;
        cluster.until("it is settled", async || cluster.ledger().is_settled(lease.writer())).await;

        cluster.restart(MEMBER);
        cluster.until_healthy().await;
        cluster
            .until("there is room", async || cluster.ledger().map().members().all(|node| !node.full))
            .await;
        let tree = Tree::of(0..100);
        host.restore(host.back_up(&tree).await?, &tree).await
    });
}
