use cairn_core::{Entry, IdRange, ObjectId, ObjectRef, SegmentRef};
use cairn_index::{Answer, messages::Suspect, write_delta, write_segments};
use cairn_ledger::Command;
use cairn_sim::{Blueprint, TestCluster, World};
use tokio::time::{Instant, sleep};

use crate::support::*;

/// Ways for a listed segment not to be what the ledger says.
const SPOILERS: [fn(&mut SegmentRef); 5] = [
    |segment| segment.hash[0] ^= 1,
    |segment| segment.object.id = ObjectId(segment.object.id.0 + 1000),
    |segment| segment.object.len = u32::MAX,
    |segment| segment.entries = u32::MAX,
    |segment| segment.range = IdRange { bits: 1, index: 0 },
];

#[test]
fn a_host_cannot_plant_entries_for_the_packs_of_others() {
    on_cluster(async |cluster| {
        let theirs = populate(cluster, 0, 1, 10).await;
        let host = Writer::backup(cluster, "host").await;
        let own = host.pack(10..20).await;
        let planted = (0..30).map(|number| Entry { chunk: id_of(number), place: theirs[9].place });
        host.commit(&own, write_delta(&host.objects, planted.chain(own.clone()).collect()).await.unwrap())
            .await;
        for _ in 0..2 {
            host.assert_finds(&[&theirs[..], &own].concat()).await;
            assert_eq!(host.lookup(20..30, false).await.answers, [Answer::Absent; 10]);
            assert_eq!(union(cluster).await.unwrap(), set(&[&theirs[..], &own].concat()));
            until_consolidated(cluster).await;
        }
    });
}

#[test]
fn a_malformed_delta_delays_nobody_and_is_rebuilt() {
    for spoil in SPOILERS {
        on_cluster(async |cluster| {
            let host = Writer::backup(cluster, "host").await;
            let own = host.pack(0..100).await;
            let mut delta = write_delta(&host.objects, own.clone()).await.unwrap();
            spoil(&mut delta);
            host.commit(&own, delta).await;
            let others = populate(cluster, 100, 3, 10).await;
            let (job, began) = (Writer::job(cluster).await, Instant::now());
            assert!(
                job.lookup(100..130, false).await.answers.iter().all(|a| matches!(a, Answer::Present(_)))
            );
            assert!(began.elapsed() < SECOND / 2);
            until_consolidated(cluster).await;
            assert_eq!(union(cluster).await.unwrap(), set(&[&own[..], &others].concat()));
            job.assert_finds(&own).await;
        });
    }
}

/// Replaces the whole list by a segment for each half of the ids, and spoils the first.
async fn spoil_half(cluster: &TestCluster, entries: &[Entry], spoil: fn(&mut SegmentRef)) {
    let (job, mut outputs) = (Writer::job(cluster).await, Vec::new());
    for half in IdRange::ALL.split(1) {
        outputs.extend(write_segments(&job.objects, entries.to_vec(), half).await.unwrap());
    }
    spoil(&mut outputs[0]);
    let inputs = segments(cluster).iter().map(|segment| segment.object.id).collect();
    job.submit(Command::Swap { writer: job.lease.writer(), inputs, outputs }).await;
}

/// borg 9904.
#[test]
fn half_an_index_never_passes_for_the_whole_and_is_rebuilt() {
    for spoil in &SPOILERS[..2] {
        on_cluster(async |cluster| {
            let entries =
                [populate(cluster, 0, 3, 1_000).await, populate(cluster, 3_000, 3, 1_000).await].concat();
            until_consolidated(cluster).await;
            let mut stop = cluster.world.stop_at("consolidate.written");
            spoil_half(cluster, &entries, *spoil).await;
            stop.reached().await;
            assert!(union(cluster).await.unwrap_err().message.contains("can't read index segment"));
            // The servers still have the segment that it replaced.
            Writer::job(cluster).await.assert_finds(&entries).await;
            drop(stop);
            until_consolidated(cluster).await;
            assert_eq!(union(cluster).await.unwrap(), set(&entries));
            assert_eq!(segments(cluster).iter().map(|segment| segment.entries).sum::<u32>(), 6_000);
        });
    }
}

#[test]
fn a_rebuild_passes_over_a_pack_that_is_gone() {
    on_cluster(async |cluster| {
        let (job, kept) = (Writer::job(cluster).await, populate(cluster, 0, 2, 100).await);
        let mut gone = job.pack(200..300).await;
        let pack = ObjectRef { id: ObjectId(gone[0].place.pack.id.0 + 1000), ..gone[0].place.pack };
        gone.iter_mut().for_each(|entry| entry.place.pack = pack);
        job.commit(&gone, write_delta(&job.objects, gone.clone()).await.unwrap()).await;
        until_consolidated(cluster).await;
        spoil_half(cluster, &[&kept[..], &gone].concat(), SPOILERS[0]).await;
        until_consolidated(cluster).await;
        assert!(cluster.ledger().packs().lost().contains(&pack.id));
        let mut found = union(cluster).await.unwrap();
        found.retain(|entry| entry.place.pack != pack);
        assert_eq!(found, set(&kept));
    });
}

#[test]
fn a_rebuild_waits_for_the_nodes_of_a_rejected_pack() {
    World::run(1, async |world| {
        let mut blueprint = Blueprint::new(9);
        blueprint.settings.code = "1+0".parse().unwrap();
        let cluster = &TestCluster::start(&world, blueprint).await;
        let voters = cluster.admin.ledger.ask(cairn_ledger::messages::GetStatus).await.unwrap().voters;
        let (job, entries, holder) = loop {
            let job = Writer::job(cluster).await;
            let entries = job.pack(0..100).await;
            let holder = cluster.ledger().map().group(entries[0].place.pack.group).unwrap().slots[0].node;
            if !voters.contains(&holder) {
                break (job, entries, holder);
            }
        };
        cluster.machine(holder).process.crash();
        cluster.until("it is down", async || !cluster.ledger().map().is_up(holder)).await;
        let mut delta = write_delta(&job.objects, entries.clone()).await.unwrap();
        SPOILERS[0](&mut delta);
        job.commit(&entries, delta).await;
        job.submit(Command::Reject(vec![entries[0].place.pack.id])).await;
        sleep(SECOND * 60).await;
        cluster.restart(holder);
        until_consolidated(cluster).await;
        assert_eq!(union(cluster).await.unwrap(), set(&entries));
    });
}

#[test]
fn a_rejected_pack_that_a_rebuild_could_not_read_gets_its_entries_back() {
    World::run(1, async |world| {
        let cluster = &TestCluster::start(&world, Blueprint::new(6)).await;
        let job = Writer::job(cluster).await;
        let entries = job.pack(0..100).await;
        let (pack, mut delta) =
            (entries[0].place.pack.id, write_delta(&job.objects, entries.clone()).await.unwrap());
        SPOILERS[0](&mut delta);
        cluster.machines().iter().for_each(|machine| machine.drive.set_unreadable(&[".volume"]));
        job.commit(&entries, delta).await;
        job.submit(Command::Reject(vec![pack])).await;
        job.lease.close().await.unwrap();
        cluster.until("it is left out", async || cluster.ledger().packs().is_omitted(pack)).await;
        until_consolidated(cluster).await;
        assert_no_job_begins(cluster).await;

        cluster.machines().iter().for_each(|machine| machine.drive.mend());
        let is_back = async || union(cluster).await.is_ok_and(|found| found == set(&entries));
        cluster.until("its entries are back", is_back).await;
        until_consolidated(cluster).await;
        assert_no_job_begins(cluster).await;
        assert!(cluster.ledger().stays_lost(pack));
    });
}

async fn assert_no_job_begins(cluster: &TestCluster) {
    let before = cluster.ledger().last_writer();
    sleep(SECOND * 60).await;
    assert_eq!(cluster.ledger().last_writer(), before);
}

#[test]
fn a_pack_whose_header_was_read_through_wrong_parity_gets_its_entries_back() {
    World::run(1, async |world| {
        let mut blueprint = Blueprint::new(6);
        blueprint.settings.code = "4+2".parse().unwrap();
        let cluster = &TestCluster::start(&world, blueprint).await;
        let host = Writer::backup(cluster, "host").await;
        let entries = cluster.with_wrong_shards(4, host.pack(0..10_000)).await;
        let (pack, mut delta) =
            (entries[0].place.pack, write_delta(&host.objects, entries.clone()).await.unwrap());
        SPOILERS[0](&mut delta);
        let slots = cluster.ledger().map().group(pack.group).unwrap().slots.clone();
        let away = [slots[3].node, slots[5].node];
        away.iter().for_each(|&node| cluster.machine(node).process.crash());
        host.commit(&entries, delta).await;
        cluster.until("it is rejected", async || cluster.ledger().stays_lost(pack.id)).await;
        let is_rebuilt = async || cluster.ledger().segments().get(delta.object.id).is_none();
        cluster.until("the delta is rebuilt", is_rebuilt).await;
        away.iter().for_each(|&node| cluster.restart(node));
        let is_back = async || union(cluster).await.is_ok_and(|found| found == set(&entries));
        cluster.until("its entries are back", is_back).await;
    });
}

#[test]
fn a_pack_that_turns_up_again_gets_its_entries_back() {
    on_cluster(async |cluster| {
        let job = Writer::job(cluster).await;
        let entries = job.pack(0..100).await;
        // The state that a rebuild leaves while a pack is away.
        job.commit(&entries, write_delta(&job.objects, Vec::new()).await.unwrap()).await;
        job.submit(Command::Omit(vec![entries[0].place.pack.id])).await;
        cluster.restart(cluster.leader().unwrap().id);
        job.submit(Command::MarkFound(vec![entries[0].place.pack.id])).await;
        until_consolidated(cluster).await;
        assert_eq!(union(cluster).await.unwrap(), set(&entries));
        assert_eq!(cluster.ledger().packs().unindexed().count(), 0);
    });
}

#[test]
fn false_reports_of_damage_change_nothing_and_stop_nothing() {
    on_cluster(async |cluster| {
        let (host, entries) = (Writer::backup(cluster, "host").await, populate(cluster, 0, 3, 10).await);
        let (deltas, began) = (segments(cluster), Instant::now());
        while segments(cluster).iter().any(|segment| segment.level == 0) {
            assert!(began.elapsed() < 10 * SECOND);
            for delta in &deltas {
                host.cluster.ledger.ask(Suspect(delta.object.id)).await.unwrap();
            }
        }
        assert_eq!(union(cluster).await.unwrap(), set(&entries));
    });
}

#[test]
fn a_rotten_table_is_never_believed_and_is_fetched_again() {
    on_cluster(async |cluster| {
        let entries = populate(cluster, 0, 1, 1_000).await;
        until_consolidated(cluster).await;
        let [first, second] = [0, 1].map(|at| cluster.machine(servers(cluster)[at]));
        let (path, _) = first.drive.files().into_iter().find(|(path, _)| path.starts_with("index/")).unwrap();
        first.drive.rot(&path, 600);
        let job = Writer::job(cluster).await;
        job.assert_finds(&entries).await;
        sleep(SECOND).await;
        second.process.crash();
        job.assert_finds(&entries).await;
    });
}
