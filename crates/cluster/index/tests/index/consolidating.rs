use cairn_core::{ErrorKind, IdRange, ObjectKind};
use cairn_index::{
    MAX_SEGMENT_ENTRIES, Union,
    messages::{Consolidate, Job},
    write_delta,
};
use cairn_sim::{Blueprint, TestCluster, World};
use futures::future::join_all;

use crate::support::*;

const STEPS: [&str; 4] =
    ["consolidate.opened", "consolidate.output_stored", "consolidate.written", "consolidate.swapped"];

/// kopia 5371, borg 9748.
#[test]
fn a_power_cut_at_any_step_loses_no_entry_and_leaves_no_garbage() {
    for step in STEPS {
        on_cluster(async |cluster| {
            let mut stop = cluster.world.stop_at(step);
            let entries = populate(cluster, 0, 5, 1_000).await;
            let worker = stop.reached().await;
            worker.lose_power();
            assert_eq!(union(cluster).await.unwrap(), set(&entries), "{step}");
            let machine = cluster.machines().into_iter().find(|machine| machine.process.is_crashed());
            cluster.restart(machine.unwrap().id);
            until_consolidated(cluster).await;
            assert_eq!(union(cluster).await.unwrap(), set(&entries), "{step}");
            Writer::job(cluster).await.assert_finds(&entries).await;
            let is_tidy = async || cluster.ledger().writers().next().is_none();
            cluster.until("every writer is settled", is_tidy).await;
            assert_eq!(
                cluster.ledger().kept_listings().filter(|object| object.0 == ObjectKind::Segment).count(),
                1
            );
        });
    }
}

/// kopia 1087.
#[test]
fn a_frozen_consolidation_that_wakes_after_its_successor_changes_nothing() {
    for step in STEPS {
        on_cluster(async |cluster| {
            let mut stop = cluster.world.stop_at(step);
            let mut entries = populate(cluster, 0, 5, 100).await;
            let worker = stop.reached().await;
            worker.pause();
            drop(stop);
            entries.extend(populate(cluster, 500, 2, 100).await);
            until_consolidated(cluster).await;
            let before = segments(cluster);
            worker.resume();
            until_consolidated(cluster).await;
            assert_eq!(segments(cluster), before, "{step}");
            assert_eq!(union(cluster).await.unwrap(), set(&entries), "{step}");
        });
    }
}

#[test]
fn of_consolidations_that_share_an_input_one_wins() {
    on_cluster(async |cluster| {
        let entries = populate(cluster, 0, 6, 100).await;
        let deltas = segments(cluster);
        let run = async |(node, inputs): (usize, &[_])| {
            let job = Job::Merge { inputs: inputs.to_vec(), range: IdRange::ALL, bits: node as u8 };
            cluster.admin.env.call(&cluster.machines()[node].process.endpoint(), &Consolidate(job)).await
        };
        let outcomes = join_all([&deltas[..3], &deltas[2..], &deltas].into_iter().enumerate().map(run)).await;
        assert_eq!(outcomes.iter().flatten().count(), 1);
        assert!(
            outcomes
                .iter()
                .filter_map(|outcome| outcome.as_ref().err())
                .all(|error| error.is(ErrorKind::Stale))
        );
        assert_eq!(union(cluster).await.unwrap(), set(&entries));
    });
}

/// kopia 5057.
#[test]
fn loose_deltas_never_pile_up() {
    World::run(0, async |world| {
        let cluster = &TestCluster::start(&world, Blueprint::new(3)).await;
        let (host, mut entries) = (Writer::backup(cluster, "host").await, Vec::new());
        for delta in 0..4_000 {
            entries.extend(host.store(delta..delta + 1).await);
            if delta % 100 == 0 {
                assert!(cluster.ledger().segments().count() < 1_200);
            }
        }
        until_consolidated(cluster).await;
        assert!(segments(cluster).len() < 4);
        assert_eq!(union(cluster).await.unwrap(), set(&entries));
    });
}

/// kopia 4835, restic 21820.
#[test]
fn an_empty_delta_blocks_nothing() {
    on_cluster(async |cluster| {
        let host = Writer::backup(cluster, "host").await;
        host.commit(&[], write_delta(&host.objects, Vec::new()).await.unwrap()).await;
        until_consolidated(cluster).await;
        assert_eq!(segments(cluster), []);
        host.commit(&[], write_delta(&host.objects, Vec::new()).await.unwrap()).await;
        let entries = host.store(0..10).await;
        host.assert_finds(&entries).await;
        until_consolidated(cluster).await;
        assert_eq!(union(cluster).await.unwrap(), set(&entries));
    });
}

/// borg 9748.
#[test]
fn an_idle_index_sheds_the_entries_of_retired_packs() {
    on_cluster(async |cluster| {
        let large = populate(cluster, 0, 4, 5_000).await;
        until_consolidated(cluster).await;
        let small = populate(cluster, 20_000, 100, 1).await;
        until_consolidated(cluster).await;
        let job = Writer::job(cluster).await;
        job.retire([large[0].place.pack.id, small[0].place.pack.id]).await;
        assert_eq!(job.cluster.index.locate(job.cluster.ledger.position(), &ids(0..1)).await.unwrap(), [[]]);
        until_consolidated(cluster).await;
        let kept = [&large[5_000..], &small[1..]].concat();
        assert_eq!(union(cluster).await.unwrap(), set(&kept));
        job.assert_finds(&kept).await;
    });
}

#[test]
fn a_pinned_list_stays_readable() {
    on_cluster(async |cluster| {
        let entries = populate(cluster, 0, 5, 100).await;
        let reader = Writer::job(cluster).await;
        let pinned = reader.lease.pin(false).await.unwrap().segments;
        until_consolidated(cluster).await;
        assert!(pinned.iter().all(|segment| !segments(cluster).contains(segment)));
        let mut union = Union::new(&reader.cluster.ledger, &reader.cluster.objects, &pinned, IdRange::ALL);
        assert_eq!(union.next().await.unwrap(), Some(set(&entries)));
    });
}

#[test]
fn a_large_index_is_pushed_down_into_ranges() {
    World::run(0, async |world| {
        let cluster = &TestCluster::start(&world, Blueprint::new(1)).await;
        let entries = populate(cluster, 0, 8, 270_000).await;
        until_consolidated(cluster).await;
        assert!(segments(cluster).iter().any(|segment| segment.range.bits == 4));
        let mut sorted = entries.clone();
        sorted.sort_unstable();
        assert!(union(cluster).await.unwrap() == sorted);
        Writer::job(cluster).await.assert_finds(&entries.into_iter().step_by(100).collect::<Vec<_>>()).await;
    });
}

/// The union of these just fits one segment. Were it cut in two, those would be merged again for ever.
#[test]
fn merging_comes_to_an_end() {
    World::run(0, async |world| {
        let cluster = &TestCluster::start(&world, Blueprint::new(1)).await;
        let each = MAX_SEGMENT_ENTRIES as u32 / 2;
        for first in [0, each] {
            populate(cluster, first, 1, each).await;
            tokio::time::sleep(4 * SECOND).await;
        }
        assert_eq!(segments(cluster).len(), 1);
        assert_eq!(cluster.world.steps()["consolidate.swapped"], 3);
    });
}
