//! Rebuilding a shard while as many nodes are down as the code can bear, and one of the others has trouble too.

use std::time::Duration;

use cairn_core::{Code, ErrorKind, ObjectRef, Result};
use cairn_sim::{Blueprint, Host, Machine, TestCluster};
use tokio::time::Instant;

use super::{large_files, offer};
use crate::collection::{places, scenario};

fn blueprint() -> Blueprint {
    let mut blueprint = Blueprint::new(8);
    blueprint.settings.code = Code { data: 4, parity: 2 };
    blueprint
}

/// Stores a pack, and returns the machines of its slots. The first two are down, since their disks hang.
async fn pack_without_parity(cluster: &TestCluster, host: &Host) -> Result<(ObjectRef, Vec<Machine>)> {
    let chunks = large_files(host);
    offer(cluster, host, &chunks).await?;
    let pack = places(cluster, chunks[0].id()).await?[0].pack;
    let slots = cluster.ledger().map().group(pack.group).expect("it exists").slots.clone();
    let machines = Vec::from_iter(slots.iter().map(|slot| cluster.machine(slot.node)));
    for Machine { id, drive, .. } in &machines[..2] {
        drive.hang_until(Instant::now() + Duration::from_secs(3600));
        let is_missed = async || cluster.admin.ledger.refresh_map().await.is_ok_and(|map| !map.is_up(*id));
        cluster.until("the node is down", is_missed).await;
    }
    Ok((pack, machines))
}

#[test]
fn a_node_that_has_just_failed_a_read_is_asked_before_those_that_are_down() {
    scenario(blueprint(), async |cluster, host| {
        let ((pack, machines), net) = (pack_without_parity(cluster, &host).await?, cluster.world.net());
        let objects = cluster.admin.objects.cross_checking();
        let reads = || {
            let calls = net.calls_by("admin");
            let of = |it: &Machine| calls.get(&(it.process.name().clone(), "store.read")).copied();
            Vec::from_iter(machines.iter().map(|machine| of(machine).unwrap_or(0)))
        };
        net.cut("admin", machines[2].process.name());
        // A node whose disk hangs keeps the read waiting, or refuses it if the shard was still in its journal.
        let first = tokio::time::timeout(Duration::from_secs(3), objects.read_shard(pack, 0)).await;
        assert!(
            first.is_err() || first.is_ok_and(|read| read.is_err_and(|it| it.is(ErrorKind::Unavailable)))
        );
        assert!(reads()[2] > 0);
        net.heal();
        let before = reads();
        objects.read_shard(pack, 0).await?;
        let asked = Vec::from_iter(reads().into_iter().zip(before).map(|(after, before)| after - before));
        assert_eq!(asked, [0, 0, 1, 1, 1, 1]);
        Ok(())
    });
}
