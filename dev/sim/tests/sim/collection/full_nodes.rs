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
