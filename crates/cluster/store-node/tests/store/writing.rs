use std::collections::BTreeSet;

use bytes::Bytes;
use cairn_core::{ErrorKind, NodeId, ObjectId, ObjectKind, ObjectRef, SourceId};
use cairn_ledger::{Command, Role};
use cairn_store_client::{
    ShardHeader,
    messages::{Piece, Put, Read},
};
use cairn_store_disk::Options;
use futures::future::join_all;
use tokio::time::sleep;

use crate::cluster::{Client, Cluster, LARGE, MEDIUM, SECOND, content, on_cluster, until};

/// A node of all six that doesn't lead, so that the fault costs no election.
async fn follower(cluster: &Cluster) -> NodeId {
    NodeId(cluster.status().await.leader.0 % 6 + 1)
}

#[test]
fn a_write_goes_round_a_node_that_is_dead_frozen_slow_or_failing() {
    let faults: [fn(&Cluster, NodeId); 5] = [
        |cluster, node| cluster.node(node).process.crash(),
        |cluster, node| cluster.node(node).process.pause(),
        |cluster, node| cluster.node(node).process.set_work_delay(SECOND * 1000),
        |cluster, node| cluster.node(node).drive.fail_syncs(1),
        |cluster, node| cluster.node(node).drive.fill(),
    ];
    for fault in faults {
        on_cluster(6, "4+2", Options::default(), async |cluster| {
            let (host, node) = (cluster.host("web").await, follower(cluster).await);
            sleep(SECOND).await;
            fault(cluster, node);
            let began = cluster.world.elapsed();
            let packs =
                [host.put(MEDIUM).await.unwrap(), host.put(LARGE).await.unwrap(), host.put(9).await.unwrap()];
            assert!(cluster.world.elapsed() - began < SECOND);
            assert_eq!(host.writer.retries(), 1);
            for pack in packs {
                let holders = cluster.holders(pack).await;
                assert!(!holders.contains(&node) && holders.len() == if pack.len == 9 { 3 } else { 5 });
            }
            cluster.assert_readable(&packs).await;
        });
    }
}

#[test]
fn a_writer_returns_to_the_full_code_when_the_node_does() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let (host, node) = (cluster.host("web").await, follower(cluster).await);
        cluster.restart(node);
        assert_eq!(cluster.holders(host.put(MEDIUM).await.unwrap()).await.len(), 5);
        sleep(SECOND * 20).await;
        assert_eq!(cluster.holders(host.put(MEDIUM).await.unwrap()).await.len(), 6);
    });
}

#[test]
fn a_cluster_that_is_merely_busy_is_sent_little_twice() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let host = cluster.host("web").await;
        cluster.nodes().iter().for_each(|node| node.process.set_work_delay(SECOND / 2));
        let packs = join_all((0..200).map(|number| host.put(70_000 + number))).await;
        assert!(packs.iter().all(Result::is_ok));
        assert!(host.writer.retries() <= 10, "{} retries", host.writer.retries());
    });
}

#[test]
fn acknowledged_objects_survive_a_power_cut_and_writing_goes_on_at_full_width() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let host = cluster.host("web").await;
        let mut packs =
            vec![host.put(LARGE).await.unwrap(), host.put(MEDIUM).await.unwrap(), host.put(7).await.unwrap()];
        cluster.nodes().iter().for_each(|node| node.process.lose_power());
        (1..=6).for_each(|node| cluster.restart(NodeId(node)));
        packs.push(host.put(MEDIUM + 1).await.unwrap());
        assert_eq!(cluster.map().await.group(packs[3].group).unwrap().code().parity, 2);
        cluster.until_complete(&packs).await;
        cluster.assert_readable(&packs).await;
    });
}

#[test]
fn a_full_store_refuses_hosts_and_keeps_a_reserve_for_maintenance() {
    let options = Options { capacity_bytes: Some(2 << 20), ..Options::default() };
    on_cluster(6, "4+2", options, async |cluster| {
        let (host, mut stored) = (cluster.host("web").await, 0);
        let refusal = loop {
            match host.put(MEDIUM).await {
                Ok(pack) => assert_eq!(cluster.map().await.group(pack.group).unwrap().code().parity, 2),
                Err(refusal) => break refusal,
            }
            stored += MEDIUM;
        };
        assert!(refusal.is(ErrorKind::Full) && refusal.message.contains("cairn gc"), "{refusal}");
        assert!((5 << 20..7 << 20).contains(&stored));
        until("the ledger knows", async || cluster.map().await.members().all(|node| node.full)).await;
        assert_eq!(cluster.host("mail").await.put(10).await.unwrap_err().kind, ErrorKind::Full);
        cluster.store(&[MEDIUM * 4]).await;
    });
}

#[test]
fn a_node_with_too_little_room_does_not_make_the_store_full_while_another_is_away() {
    on_cluster(4, "1+2", Options::default(), async |cluster| {
        let host = cluster.host("web").await;
        let first = host.put(MEDIUM).await.unwrap();
        let leader = cluster.status().await.leader;
        let mut followers = cluster.holders(first).await.into_iter().filter(|&node| node != leader);
        let (away, small) = (followers.next().unwrap(), followers.next().unwrap());
        cluster.node(away).process.crash();
        cluster.node(small).drive.fail_syncs_for_space(1);
        let second = host.put(MEDIUM + 1).await.unwrap();
        cluster.assert_readable(&[first, second]).await;
    });
}

#[test]
fn a_limited_upload_is_smooth_and_counts_parity() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let host = cluster.client("web", Role::Backup { source: SourceId(1) }, Some(100_000)).await;
        let watch = async {
            for second in 1..=8 {
                sleep(SECOND).await;
                assert!(host.writer.bytes_sent().abs_diff(second * 100_000) <= 15_000);
            }
        };
        let (first, second, ()) = tokio::join!(host.put(MEDIUM), host.put(MEDIUM + 1), watch);
        assert!(host.writer.bytes_sent().abs_diff(MEDIUM as u64 * 3) < 1000);
        cluster.assert_readable(&[first.unwrap(), second.unwrap()]).await;
        assert!(cluster.shard_files(NodeId(1)).iter().all(|(path, _)| !path.contains("staging")));
    });
}

#[test]
fn a_shard_that_is_synced_after_the_seal_is_not_acknowledged() {
    on_cluster(1, "1+0", Options::default(), async |cluster| {
        let host = cluster.host("web").await;
        let mut stop = cluster.world.stop_at("store.shard_synced");
        let close = async {
            stop.reached().await;
            cluster.admin.submit(Command::Close(host.lease.writer())).await.unwrap();
            drop(stop);
        };
        let (put, ()) = tokio::join!(host.put(100), close);
        assert_eq!(put.unwrap_err().kind, ErrorKind::Fenced);
    });
}

#[test]
fn a_node_takes_only_sound_new_shards_from_the_writers_owner_for_its_own_slot() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let (owner, other) = (cluster.host("web").await, cluster.host("mail").await);
        let (stored, map) = (owner.put(100).await.unwrap(), cluster.map().await);
        let group = map.group(stored.group).unwrap();
        let node = map.node(group.slots[0].node).unwrap().endpoint();
        let object = ObjectRef { id: ObjectId(stored.id.0 + 1), ..stored };
        let header = ShardHeader {
            ledger: map.ledger,
            object,
            kind: ObjectKind::Pack,
            code: group.code(),
            slot: 0,
            is_closed: false,
        };
        let put = async |from: &Client, header: ShardHeader, body: Bytes| {
            let request = Put {
                abandoned_bytes: 0,
                header,
                staged: 0,
                trees_from: None,
                staged_digest: None,
                patience: Default::default(),
            };
            from.process.env().call_bulk(&node, &request, body).await.map(drop).map_err(|error| error.kind)
        };
        let body = header.frame(&content(100));
        assert_eq!(put(&other, header, body.clone()).await, Err(ErrorKind::Denied));
        assert_eq!(
            put(&owner, ShardHeader { slot: 1, ..header }, body.clone()).await,
            Err(ErrorKind::Unavailable)
        );
        assert_eq!(
            put(&owner, ShardHeader { slot: 200, ..header }, body.clone()).await,
            Err(ErrorKind::Invalid)
        );
        assert_eq!(put(&owner, header, content(104)).await, Err(ErrorKind::Corrupt));
        assert_eq!(put(&owner, header, body).await, Ok(()));

        let again = ShardHeader { object: stored, ..header };
        assert_eq!(put(&owner, again, again.frame(&content(100))).await, Ok(()));
        assert_eq!(put(&owner, again, again.frame(&[0; 100])).await, Err(ErrorKind::Fenced));
        let rival = ShardHeader { object: ObjectRef { id: ObjectId(stored.id.0 + 2), ..stored }, ..header };
        let race = [1, 2].map(|byte| put(&owner, rival, rival.frame(&[byte; 100])));
        let outcomes = futures::future::join_all(race).await;
        assert!(outcomes.contains(&Ok(())) && outcomes.contains(&Err(ErrorKind::Fenced)), "{outcomes:?}");
        let first_copy = Read(vec![Piece { object: stored, slot: 0, ranges: (0..100).into() }]);
        assert_eq!(
            cluster.admin.env().call_bulk(&node, &first_copy, Bytes::new()).await.unwrap().1,
            content(100)
        );
    });
}

#[test]
fn a_long_upload_uses_the_whole_cluster_and_favours_the_quick_groups() {
    on_cluster(18, "4+2", Options::default(), async |cluster| {
        let host = cluster.host("web").await;
        let first = host.put(MEDIUM).await.unwrap();
        // Too little for the writer to go round it.
        let slow = cluster.holders(first).await.into_iter().find(|node| node.0 > 5).unwrap();
        cluster.node(slow).process.set_work_delay(SECOND / 5);
        let mut packs = Vec::new();
        for number in 1..=40 {
            packs.push(host.put(70_000 + number).await.unwrap());
        }
        let groups: BTreeSet<_> = packs.iter().map(|pack| pack.group).collect();
        assert_eq!((groups.len(), host.writer.retries()), (3, 0));
        assert!(packs.iter().filter(|pack| pack.group == first.group).count() <= 5);
        cluster.assert_readable(&packs).await;

        let dead = cluster.holders(packs[39]).await[5];
        cluster.node(dead).process.crash();
        for number in 41..=60 {
            let holders = cluster.holders(host.put(70_000 + number).await.unwrap()).await;
            assert!(holders.len() == 6 && !holders.contains(&dead));
        }
    });
}
