use cairn_core::{ErrorKind, NodeId, ObjectId, ObjectKind, ObjectRef, Place};
use cairn_ledger::Command;
use cairn_store_client::Ranges;
use cairn_store_disk::Options;
use cairn_world::Link;

use crate::cluster::{LARGE, MEDIUM, SECOND, content, on_cluster};

#[test]
fn any_range_is_read_with_any_two_nodes_cut_off() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let packs = cluster.store(&[0, 1, 5000, MEDIUM + 1]).await;
        let dice = cluster.world.dice();
        for (first, second) in (1..6).flat_map(|first| (first + 1..=6).map(move |second| (first, second))) {
            let objects = cluster.objects();
            // The reader needs the map, and so the leader, only once.
            objects.read(packs[0], 0..0).await.unwrap();
            cluster.world.net().partition(&["admin"], &[format!("node{first}"), format!("node{second}")]);
            for pack in packs.iter().cycle().take(16) {
                let start = dice.below(pack.len as usize);
                let end = start + dice.below(pack.len as usize - start + 1);
                let read = objects.read(*pack, start as u32..end as u32).await.unwrap();
                assert!(read == content(pack.len as usize)[start..end]);
            }
            cluster.world.net().heal();
        }
    });
}

#[test]
fn scattered_ranges_take_a_request_for_each_shard_and_only_the_bytes_that_are_needed() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let (pack, expected, net) = (cluster.store(&[LARGE]).await[0], content(LARGE), cluster.world.net());
        let objects = cluster.objects();
        objects.read(pack, 0..1).await.unwrap();
        // Returns the requests that it took, and the bytes received for each hundred that were wanted.
        let read = async |step: u32, len: u32| {
            let ranges: Ranges = (0..pack.len / step).map(|at| at * step..at * step + len).collect();
            net.set_link("admin", Link { bytes_per_second: 1 << 30, delay: SECOND / 1000 });
            let before = net.calls()["store.read"];
            let scattered = objects.read_ranges(pack, &ranges).await.unwrap();
            for range in ranges.iter() {
                assert!(scattered.get(range.clone()) == expected[range.start as usize..range.end as usize]);
            }
            (net.calls()["store.read"] - before, net.bytes_over_link("admin")[1] * 100 / ranges.len() as u64)
        };
        let whole = read(50_001, 5000).await;
        assert!(whole.0 == 4 && whole.1 <= 102, "{whole:?}");

        let (holders, leader) = (cluster.holders(pack).await, cluster.status().await.leader);
        let down = *holders[..4].iter().find(|&&node| node != leader).unwrap();
        cluster.node(down).process.crash();
        read(50_001, 5000).await;
        // A quarter of the bytes are rebuilt from four times as many. In a dense read, those are wanted anyway.
        let (sparse, dense) = (read(50_001, 5000).await, read(50_001, 50_000).await);
        assert!(sparse.0 == 4 && sparse.1 <= 180, "{sparse:?}");
        assert!(dense.0 == 4 && dense.1 <= 102, "{dense:?}");
    });
}

#[test]
fn a_frozen_node_is_asked_once_and_then_gone_round() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let (pack, objects) = (cluster.store(&[MEDIUM]).await[0], cluster.objects());
        objects.read(pack, 0..10).await.unwrap();
        cluster.node(cluster.holders(pack).await[0]).process.pause();
        let (began, reads) = (cluster.world.elapsed(), cluster.world.net().calls()["store.read"]);
        for start in 0..20 {
            assert_eq!(
                objects.read(pack, start..start + 10).await.unwrap(),
                content(MEDIUM)[start as usize..][..10]
            );
        }
        assert!(cluster.world.elapsed() - began < SECOND / 2);
        assert_eq!(cluster.world.net().calls()["store.read"] - reads, 1 + 20 * 4);
    });
}

#[test]
fn rot_in_every_shard_is_borne_if_it_hits_different_blocks() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let packs = cluster.store(&[LARGE]).await;
        for node in (1..=6).map(NodeId) {
            cluster.node(node).drive.rot(&cluster.shard_files(node)[0].0, u64::from(node.0) * 100_000);
        }
        cluster.assert_readable(&packs).await;
        cluster.until_complete(&packs).await;
        cluster.assert_readable(&packs).await;
        assert_eq!(cluster.status().await.summary.lost_packs, 0);
    });
}

#[test]
fn an_object_is_gone_only_if_silent_nodes_could_not_help() {
    on_cluster(9, "4+2", Options::default(), async |cluster| {
        let pack = cluster.store(&[MEDIUM]).await[0];
        let (holders, leader) = (cluster.holders(pack).await, cluster.status().await.leader);
        let silent: Vec<_> = holders
            .iter()
            .filter(|&&node| node != leader)
            .take(3)
            .map(|node| format!("node{node}"))
            .collect();
        cluster.world.net().partition(&["admin"], &silent);
        let failure = async |object| cluster.objects().read(object, 0..pack.len).await.unwrap_err().kind;
        assert_eq!(failure(pack).await, ErrorKind::Unavailable);
        assert_eq!(failure(ObjectRef { id: ObjectId(pack.id.0 + 99), ..pack }).await, ErrorKind::NotFound);
    });
}

#[test]
fn many_small_objects_take_few_requests_also_with_a_node_dead() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let objects = cluster.store(&(1..=300).collect::<Vec<_>>()).await;
        cluster.assert_readable(&objects).await;
        assert!(cluster.world.net().calls()["store.read"] <= 30, "{:?}", cluster.world.net().calls());
        cluster.node(cluster.holders(objects[0]).await[0]).process.crash();
        cluster.assert_readable(&objects).await;
    });
}

#[test]
fn hosts_read_neither_snapshot_records_nor_anything_once_revoked() {
    on_cluster(3, "1+2", Options::default(), async |cluster| {
        let host = cluster.host("web").await;
        let record = host.writer.put(ObjectKind::SnapshotRecord, 50, |_| vec![content(50)]).await.unwrap();
        let pack = host.put(60).await.unwrap();
        assert_eq!(host.objects.read(record, 0..50).await.unwrap_err().kind, ErrorKind::Denied);
        assert_eq!(host.objects.read(pack, 0..60).await.unwrap(), content(60));
        cluster.admin.submit(Command::RevokeHost("web".into())).await.unwrap();
        tokio::time::sleep(SECOND).await;
        assert_eq!(host.objects.read(pack, 0..60).await.unwrap_err().kind, ErrorKind::Denied);
    });
}

#[test]
fn nothing_matches_in_a_group_that_was_dissolved() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let job = cluster.job("job").await;
        let packs = [job.put(5000).await.unwrap(), job.put(LARGE).await.unwrap()];
        job.lease.close().await.unwrap();
        cluster.admin.submit(Command::Dissolve(packs.map(|pack| pack.group).into())).await.unwrap();
        for pack in packs {
            assert!(cluster.map().await.group(pack.group).unwrap().is_dissolved());
            let place = Place { pack, offset: 0, len: 100 };
            let expected = move |_| Some(content(pack.len as usize)[..100].to_vec());
            assert_eq!(cluster.objects().compare(vec![place], expected).await, [false]);
        }
    });
}
