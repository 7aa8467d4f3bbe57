//! An index whose ranges are spread over many nodes.

use cairn_core::{IdRange, NodeId};
use cairn_index::{
    Answer::{Absent, Claimed, Present},
    messages::{Locate, Question},
    range_bits,
};
use cairn_ledger::Command;
use cairn_sim::{Blueprint, TestCluster, World};
use tokio::time::{Instant, sleep};

use crate::support::*;

/// Runs a test on a cluster whose index has as many ranges as it can.
fn on_split(nodes: usize, test: impl AsyncFnOnce(&TestCluster)) {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(nodes)).await;
        split(&cluster, range_bits(u64::MAX, nodes)).await;
        cluster.until_healthy().await;
        test(&cluster).await;
    });
}

async fn split(cluster: &TestCluster, bits: u8) {
    cluster.admin.ledger.submit(Command::SplitRanges { bits }).await.unwrap();
}

/// The nodes that slice deltas and small segments.
fn slicers(cluster: &TestCluster) -> Vec<NodeId> {
    let ledger = cluster.ledger();
    let first = IdRange { bits: ledger.map().range_bits, index: 0 };
    ledger.map().index_servers(first).iter().map(|node| node.id).collect()
}

fn fetches(cluster: &TestCluster) -> usize {
    calls(cluster, "store.read") + calls(cluster, "index.slices")
}

#[test]
fn small_backups_cost_no_more_fetches_than_they_have_chunks_however_many_servers_there_are() {
    on_split(40, async |cluster| {
        for round in 0..5 {
            let (backup, numbers) = (Writer::job(cluster).await, 5 * round..5 * round + 5);
            assert_eq!(backup.lookup(numbers.clone(), true).await.answers, [Absent; 5]);
            backup.store(numbers).await;
            sleep(5 * SECOND).await;
        }
        let (slices, reads) = (calls(cluster, "index.slices"), calls(cluster, "store.read"));
        assert!(slices <= 25 && reads <= 25, "{slices} slices, {reads} reads");
    });
}

#[test]
fn a_segment_that_every_server_needs_is_read_from_the_store_once() {
    on_split(16, async |cluster| {
        let entries = populate(cluster, 0, 1, 10_000).await;
        until_consolidated(cluster).await;
        assert_eq!(calls(cluster, "index.slices"), 16);
        // The gathering reads the delta's data shards, and the slicer those of the result.
        assert_eq!(calls(cluster, "store.read"), 2 * usize::from(cluster.ledger().settings().code.data));
        let before = fetches(cluster);
        Writer::job(cluster).await.assert_finds(&entries).await;
        assert_eq!(fetches(cluster), before);
    });
}

#[test]
fn a_delta_is_fetched_only_once_a_lookup_meets_its_claims() {
    on_split(12, async |cluster| {
        // A server that hears of its range and of a writer together must assume that it has missed that one's claims.
        sleep(SECOND).await;
        let first = Writer::backup(cluster, "first").await;
        first.lookup(0..2, true).await;
        let entries = first.store(0..2).await;
        let second = Writer::backup(cluster, "second").await;
        assert_eq!(second.lookup(1000..2000, true).await.answers, [Absent; 1000]);
        sleep(SECOND / 10).await;
        assert_eq!(fetches(cluster), 0);

        let (began, expected) = (Instant::now(), [Present(entries[0].place), Present(entries[1].place)]);
        assert_eq!(second.lookup(0..2, true).await.answers, expected);
        assert!(calls(cluster, "index.slices") <= 2 && began.elapsed() < SECOND / 2);
    });
}

#[test]
fn a_lookup_that_finds_its_chunks_waits_for_no_later_delta_of_their_claimant() {
    on_split(12, async |cluster| {
        sleep(SECOND).await;
        let _no_gathering = cluster.world.stop_at("consolidate.opened");
        let (first, second) =
            (Writer::backup(cluster, "first").await, Writer::backup(cluster, "second").await);
        first.lookup(0..4, true).await;
        let expected = Vec::from_iter(first.store(0..2).await.iter().map(|entry| Present(entry.place)));
        let third = Writer::backup(cluster, "third").await;
        assert_eq!(third.lookup(0..2, true).await.answers, expected);
        first.store(2..4).await;
        sleep(SECOND / 2).await;
        let before = fetches(cluster);
        assert_eq!(second.lookup(0..2, true).await.answers, expected);
        assert_eq!(fetches(cluster), before);
    });
}

#[test]
fn a_waiter_finds_a_chunk_whose_delta_was_gathered_before_it_asked_again() {
    on_split(12, async |cluster| {
        let (first, waiter) = (Writer::job(cluster).await, Writer::job(cluster).await);
        first.lookup(0..2, true).await;
        assert_eq!(waiter.lookup(0..2, true).await.answers, [Claimed; 2]);
        let entries = first.store(0..1).await;
        first.lease.close().await.unwrap();
        until_consolidated(cluster).await;
        assert_eq!(waiter.lookup(0..2, true).await.answers, [Present(entries[0].place), Absent]);
    });
}

#[test]
fn a_server_that_has_not_seen_a_writers_claims_fetches_its_deltas() {
    on_split(12, async |cluster| {
        let (first, second) = (Writer::job(cluster).await, Writer::job(cluster).await);
        first.lookup(0..1, true).await;
        let entries = first.store(0..1).await;
        let ledger = cluster.ledger();
        let server = ledger.map().index_servers(IdRange::of(&id_of(0), ledger.map().range_bits))[0].id;
        cluster.world.net().close_port(&format!("node{server}"));
        let _no_gathering = cluster.world.stop_at("consolidate.opened");
        second.cluster.ledger.learn_position(first.cluster.ledger.position());
        assert_eq!(second.lookup(0..1, true).await.answers, [Present(entries[0].place)]);
    });
}

#[test]
fn the_copies_of_a_condemned_pack_are_found_at_once_though_nobody_claimed_them() {
    on_split(12, async |cluster| {
        let originals = populate(cluster, 0, 1, 1).await;
        until_consolidated(cluster).await;
        let (collector, victim) = (Writer::job(cluster).await, originals[0].place.pack.id);
        collector.assert_finds(&originals).await;
        let copy = collector.store(0..1).await[0].place;
        collector
            .submit(Command::Condemn { collector: collector.lease.writer(), victims: [victim].into() })
            .await;
        assert_eq!(Writer::job(cluster).await.lookup(0..1, true).await.answers, [Present(copy)]);
    });
}

#[test]
fn every_entry_is_found_while_the_slicers_are_out_of_reach() {
    on_split(12, async |cluster| {
        for slicer in slicers(cluster) {
            (6..=12)
                .for_each(|node| cluster.world.net().cut(&format!("node{node}"), &format!("node{slicer}")));
        }
        sleep(10 * SECOND).await;
        let mut entries = populate(cluster, 0, 1, 10_000).await;
        until_consolidated(cluster).await;
        entries.extend(populate(cluster, 10_000, 2, 100).await);
        Writer::job(cluster).await.assert_locates(&entries).await;
    });
}

#[test]
fn a_range_that_comes_while_slices_are_on_their_way_gets_its_own() {
    on_split(12, async |cluster| {
        let mut stop = cluster.world.stop_at("index.slicing");
        let entries = populate(cluster, 0, 1, 10_000).await;
        stop.reached().await;
        cluster.admin.ledger.submit(Command::Drain(NodeId(12))).await.unwrap();
        sleep(SECOND).await;
        drop(stop);
        sleep(SECOND).await;
        let mut keys: Vec<_> =
            entries[..4000].iter().map(|entry| *entry.chunk.0.first_chunk().unwrap()).collect();
        keys.sort();
        let locate = Locate(Question { keys, position: cluster.ledger().position(), is_last_resort: true });
        let mut found = 0;
        for machine in cluster.machines() {
            let reply = cluster.admin.env.call(&machine.process.endpoint(), &locate).await;
            found += reply.iter().flat_map(|reply| &reply.answers).flatten().flatten().count();
        }
        assert_eq!(found, 2 * 4000, "each range has two servers");
    });
}

#[test]
fn in_a_large_cluster_a_host_asks_through_one_node_and_does_without_it_if_it_must() {
    on_split(50, async |cluster| {
        let entries = populate(cluster, 0, 1, 500).await;
        let (backup, rival) = (Writer::backup(cluster, "web").await, Writer::backup(cluster, "rival").await);
        backup.assert_finds(&entries).await;
        assert_eq!(backup.lookup(500..1000, true).await.answers, [Absent; 500]);
        assert_eq!(rival.lookup(500..1000, true).await.answers, [Claimed; 500]);
        let calls = cluster.world.net().calls_by(backup.process.name()).into_keys();
        let mut asked =
            Vec::from_iter(calls.filter(|(_, method)| method.starts_with("index.")).map(|(to, _)| to));
        asked.dedup();
        assert_eq!(asked.len(), 1);

        let machines = cluster.machines();
        let relay = machines.iter().find(|machine| machine.process.endpoint().address == asked[0]).unwrap();
        cluster.world.net().cut(relay.process.name(), "node30");
        backup.assert_finds(&entries).await;
        relay.process.crash();
        backup.assert_finds(&entries).await;
    });
}

#[test]
fn in_a_middling_cluster_the_first_lookups_go_through_a_node_that_the_host_calls_anyway() {
    on_split(26, async |cluster| {
        let entries = populate(cluster, 0, 1, 500).await;
        let backup = Writer::backup(cluster, "web").await;
        backup.cluster.index.begin_through(Some(NodeId(7)));
        let nodes_asked = || {
            let calls = cluster.world.net().calls_by(backup.process.name()).into_keys();
            let asked = calls.filter(|(_, method)| method.starts_with("index.")).map(|(to, _)| to);
            std::collections::BTreeSet::from_iter(asked).len()
        };
        assert_eq!(backup.lookup(500..1000, true).await.answers, [Absent; 500]);
        assert_eq!(nodes_asked(), 1);
        for _ in 0..4 {
            backup.assert_finds(&entries).await;
        }
        assert!(nodes_asked() > 12);
    });
}
