//! Backups' shards are acknowledged from a journal on the SSD, and their disk is synced seldom.

use std::{sync::Arc, time::Duration};

use cairn_core::{Level, NodeId, ObjectKind, ObjectRef, Principal, Result};
use cairn_store_client::ShardHeader;
use cairn_store_disk::{DiskFolder, Options, ShardStore};
use cairn_world::{Drive, Process, World};
use parking_lot::Mutex;
use tokio::{sync::watch, time::sleep};

use crate::{
    cluster::{Cluster, MEDIUM, SECOND, content, on_cluster, until},
    shard_store::{self, header, sound_shards},
};

/// By now a volume has been synced.
const LATER: Duration = Duration::from_secs(3);

async fn open(world: &World, [disk, ssd]: &[Drive; 2], level: Level) -> (Process, Arc<ShardStore>) {
    let process = world.start("node", Principal::Admin);
    let shard_store =
        ShardStore::open_with(&process.env(), process.mount(disk), Some(process.mount(ssd))).await.unwrap();
    shard_store.note_level(level);
    (process, shard_store)
}

async fn back_up(shard_store: &Arc<ShardStore>, len: u32) -> Result<()> {
    shard_store.put_within(header(len), header(len).frame(&content(len as usize)), Duration::ZERO, true).await
}

/// It uses each of the journal's files again, with syncs, tables and holes in between.
async fn work(shard_store: Arc<ShardStore>, acknowledged: Arc<Mutex<Vec<u32>>>) {
    for round in 0..5 {
        for len in [700, 40_000 / (round + 1), 9].map(|len| len + round) {
            if back_up(&shard_store, len).await.is_ok() {
                acknowledged.lock().push(len);
            }
        }
        match round {
            0 => drop((
                back_up(&shard_store, 300_000).await,
                shard_store::remove(&shard_store, &[300_000]).await,
            )),
            1 => drop(shard_store::put(&shard_store, 5000).await),
            4 => shard_store.rest(),
            _ => {}
        }
        sleep(LATER).await;
    }
}

#[test]
fn acknowledged_shards_outlast_a_fault_of_either_disk_at_any_point() {
    let faults: [fn(&Process, &Drive); 3] =
        [|process, _| process.lose_power(), |process, _| process.crash(), |_, drive| drive.fail_syncs(1)];
    for (fault, faulty) in faults.into_iter().flat_map(|fault| [(fault, 0), (fault, 1)]) {
        let strikes = |&changes: &usize| {
            World::run(changes as u64, async |world| {
                let (drives, acknowledged, struck) =
                    ([world.drive(), world.drive()], Arc::default(), Arc::new(Mutex::new(false)));
                let (process, shard_store) = open(&world, &drives, Level::FIFTH).await;
                let (victim, drive, note) = (process.clone(), drives[faulty].clone(), struck.clone());
                drives[faulty].after_changes(changes, move || {
                    *note.lock() = true;
                    fault(&victim, &drive);
                });
                process.run(work(shard_store, Arc::clone(&acknowledged))).await;
                process.crash();
                drives[faulty].mend();
                for _ in 0..2 {
                    let (process, shard_store) = open(&world, &drives, Level::FIFTH).await;
                    let listed = sound_shards(&shard_store).await;
                    let lost = Vec::from_iter(
                        acknowledged.lock().iter().copied().filter(|len| !listed.contains(len)),
                    );
                    assert!(lost.is_empty(), "{lost:?}, at change {changes} of drive {faulty}");
                    process.lose_power();
                }
                *struck.lock()
            })
        };
        assert!((0..).take_while(strikes).count() > 20);
    }
}

/// Forty writers' shards of 4 MB arrive at once, and the journal's files fill up faster than they are synced.
/// It returns the lengths of those that are acknowledged.
async fn flood(shard_store: &Arc<ShardStore>) -> Vec<u32> {
    back_up(shard_store, 1).await.unwrap();
    let writes = (4_000_000..4_000_040).map(async |len: u32| {
        let body = header(len).frame(&vec![len as u8; len as usize]);
        shard_store.put_within(header(len), body, Duration::ZERO, true).await.ok().map(|()| len)
    });
    futures::future::join_all(writes).await.into_iter().flatten().collect()
}

#[test]
fn a_flood_is_synced_in_long_stretches_from_level_7_and_outlasts_a_power_cut() {
    let seeds = std::env::var("CAIRN_SEEDS").map_or(2, |count| count.parse().unwrap());
    let cuts = (0..seeds).map(|seed| (seed, Level::EIGHTH, true));
    for (seed, level, is_cut) in
        [(0, Level::SEVENTH, false), (0, Level::EIGHTH, false)].into_iter().chain(cuts)
    {
        World::run(seed, async |world| {
            let drives = [world.drive(), world.drive()];
            let (process, shard_store) = open(&world, &drives, level).await;
            if is_cut {
                let victim = process.clone();
                drives[0].after_changes(60 + world.dice().below(100), move || victim.lose_power());
            }
            let acknowledged = flood(&shard_store).await;
            let longest = drives[1].files().into_iter().map(|(_, size)| size).max().unwrap();
            assert!(is_cut || (longest > 90 << 20) == (level == Level::EIGHTH), "{longest} at {level:?}");
            process.lose_power();
            let (_process, shard_store) = open(&world, &drives, level).await;
            assert!(acknowledged.len() == 40 || (is_cut && !acknowledged.is_empty()));
            for header in acknowledged.into_iter().map(header) {
                shard_store.verify(header).await.unwrap();
            }
        });
    }
}

#[test]
fn the_loss_of_the_ssd_in_a_power_cut_costs_only_the_last_seconds_of_backups_and_nothing_below_level_5() {
    for level in [Level::FOURTH, Level::FIFTH] {
        World::run(0, async |world| {
            let drives = [world.drive(), world.drive()];
            let (process, shard_store) = open(&world, &drives, level).await;
            let on_the_disk_alone = async || {
                let durable = world.drive();
                durable.roll_back(&drives[0].image());
                let shard_store = ShardStore::open(&process.env(), durable.mount()).await.unwrap();
                sound_shards(&shard_store).await.len()
            };
            for len in 1..=50 {
                back_up(&shard_store, len).await.unwrap();
            }
            assert_eq!(on_the_disk_alone().await, if level == Level::FIFTH { 1 } else { 50 });
            sleep(LATER).await;
            assert_eq!(on_the_disk_alone().await, 50);
            shard_store::put(&shard_store, 51).await.unwrap();
            assert_eq!(on_the_disk_alone().await, 51);
            shard_store.rest();
            sleep(LATER).await;
            assert_eq!(drives[1].files(), []);
        });
    }
}

#[test]
fn a_disk_loads_and_takes_shards_beside_an_ssd_that_is_full_or_dead() {
    for spoil in [Drive::fill, Drive::die] {
        World::run(0, async |world| {
            let drives = [world.drive(), world.drive()];
            spoil(&drives[1]);
            for start in 0..2 {
                let (process, shard_store) = open(&world, &drives, Level::FIFTH).await;
                assert_eq!(sound_shards(&shard_store).await.len() as u32, start * 20);
                for len in 1..=20 {
                    back_up(&shard_store, start * 20 + len).await.unwrap();
                }
                process.lose_power();
            }
        });
    }
}

fn has_journal(ssd: &Drive) -> bool {
    ssd.files().iter().any(|(path, _)| path.contains(".journal."))
}

#[test]
fn the_journal_of_a_disk_that_dies_and_stays_mounted_is_removed() {
    let listed = watch::Sender::new(Vec::new());
    on_cluster(2, "1+1", Options { disks: listed.subscribe(), ..Options::default() }, async |cluster| {
        let (drives, ssd) =
            ([cluster.world.drive(), cluster.world.drive()], &cluster.node(NodeId(1)).drive.clone());
        let place = |at: usize| DiskFolder { path: at.to_string(), folder: drives[at].mount() };
        drives[0].spin();
        listed.send_replace(vec![place(0)]);
        cluster.until_healthy().await;
        let host = cluster.host("web").await;
        host.put(MEDIUM + 1).await.unwrap();
        let pack = host.put(MEDIUM).await.unwrap();
        drives[0].die();
        assert!(has_journal(ssd));
        cluster.lose_shards(NodeId(2));
        sleep(LATER).await;
        listed.send_modify(|listed| listed.push(place(1)));
        until("the journal has gone", async || !has_journal(ssd)).await;
        cluster.assert_readable(&[pack]).await;
        listed.send_replace(Vec::new());
    });
}

#[test]
fn the_shards_of_a_journal_that_cannot_be_replayed_are_stored_anew_and_it_is_removed() {
    // Each is given the journal's disk, another disk, and the SSD.
    let obstacles: [fn([&Drive; 3]); 4] = [
        |[disk, ..]| disk.fill(),
        |[disk, other, _]| [disk, other].into_iter().for_each(Drive::fill),
        |[disk, ..]| disk.die(),
        |[.., ssd]| ssd.set_unreadable(&[".journal.0", ".journal.1"]),
    ];
    for obstruct in obstacles {
        let (listed, node) = (watch::Sender::new(Vec::new()), NodeId(1));
        on_cluster(2, "1+1", Options { disks: listed.subscribe(), ..Options::default() }, async |cluster| {
            let (drives, ssd) =
                ([cluster.world.drive(), cluster.world.drive()], cluster.node(node).drive.clone());
            let mount = |count| {
                let place = |at: usize| DiskFolder { path: at.to_string(), folder: drives[at].mount() };
                listed.send_replace((0..count).map(place).collect());
            };
            drives.iter().for_each(Drive::spin);
            mount(1);
            cluster.until_healthy().await;

            let host = cluster.host("web").await;
            // A disk's first shard never goes through the journal.
            host.put(MEDIUM + 2).await.unwrap();
            let packs = [host.put(MEDIUM).await.unwrap(), host.put(MEDIUM + 1).await.unwrap()];
            host.commit(&packs).await;
            let durable = drives.each_ref().map(Drive::image);
            cluster.node(node).process.lose_power();
            drives.iter().zip(&durable).for_each(|(drive, image)| drive.roll_back(image));
            assert!(has_journal(&ssd));
            obstruct([&drives[0], &drives[1], &ssd]);
            mount(2);
            cluster.lose_shards(NodeId(2));
            cluster.restart(node);
            sleep(LATER).await;
            ssd.mend();
            until("the journal has gone", async || !has_journal(&ssd)).await;
            cluster.assert_readable(&packs).await;
            cluster.until_healthy().await;
            listed.send_replace(Vec::new());
        });
    }
}

/// Runs a test on a node with two disks, just after it has acknowledged a pack from the journal of the first.
fn with_journalled_pack(test: impl AsyncFn(&mut Cluster, [Drive; 2], ObjectRef)) {
    let listed = watch::Sender::new(Vec::new());
    on_cluster(2, "1+1", Options { disks: listed.subscribe(), ..Options::default() }, async |cluster| {
        let drives = [cluster.world.drive(), cluster.world.drive()];
        let place = |at: usize| DiskFolder { path: at.to_string(), folder: drives[at].mount() };
        drives[0].spin();
        listed.send_replace(vec![place(0), place(1)]);
        cluster.until_healthy().await;
        drives[1].fill();
        sleep(SECOND).await;
        let host = cluster.host("web").await;
        host.put(MEDIUM + 1).await.unwrap();
        let pack = host.put(MEDIUM).await.unwrap();
        host.commit(&[pack]).await;
        assert!(has_journal(&cluster.node(NodeId(1)).drive));
        test(cluster, drives, pack).await;
        listed.send_replace(Vec::new());
    });
}

#[test]
fn a_disk_whose_sync_has_failed_does_not_stand_in_for_its_own_journal() {
    with_journalled_pack(async |cluster, [disk, other], pack| {
        let durable = disk.image();
        other.die();
        sleep(SECOND * 3 / 2).await;
        disk.die();
        sleep(LATER * 3).await;
        assert!(cluster.node(NodeId(1)).drive.used_bytes() > MEDIUM as u64, "the shard is nowhere");
        cluster.lose_shards(NodeId(2));
        [&disk, &other].into_iter().for_each(Drive::revive);
        disk.swap_for(&durable);
        cluster.until_complete(&[pack]).await;
        cluster.assert_readable(&[pack]).await;
    });
}

#[test]
fn a_disk_that_fails_all_syncs_is_loaded_again_and_gives_its_shards_to_the_other() {
    with_journalled_pack(async |cluster, [disk, other], pack| {
        sleep(LATER * 5).await;
        assert!(!has_journal(&cluster.node(NodeId(1)).drive));
        other.mend();
        disk.fail_syncs(usize::MAX);
        disk.set_refusing_folders(true);
        cluster.restart(NodeId(1));
        cluster.lose_shards(NodeId(2));
        cluster.until_complete(&[pack]).await;
        disk.die();
        cluster.assert_readable(&[pack]).await;
    });
}

#[test]
fn no_sweep_is_confirmed_while_a_disk_that_is_out_of_service_may_keep_shards() {
    with_journalled_pack(async |cluster, [disk, other], _| {
        let node = cluster.map().await.node(NodeId(1)).unwrap().endpoint();
        let sweep = cairn_store_client::messages::AwaitSweep(cluster.status().await.summary.position);
        let swept = async || cluster.admin.env().call(&node, &sweep).await;
        other.mend();
        disk.set_read_only(true);
        let is_named =
            async || swept().await.is_err_and(|error| error.message.contains("disk 0 is out of service"));
        until("the disk is named", is_named).await;
        disk.set_read_only(false);
        until("it is confirmed again", async || swept().await.is_ok()).await;
    });
}

#[test]
fn a_shard_that_only_a_journal_has_is_never_called_absent() {
    // The first leaves the node only its SSD for the shard, and the others not even that.
    let troubles: [fn(&Drive); 3] = [
        |_| {},
        |ssd| ssd.set_capacity(Some(ssd.used_bytes() + 100_000)),
        |ssd| ssd.set_unreadable(&[".journal.0", ".journal.1"]),
    ];
    for (number, trouble) in troubles.into_iter().enumerate() {
        with_journalled_pack(async |cluster, drives, pack| {
            let (durable, ssd) = (drives[0].image(), cluster.node(NodeId(1)).drive.clone());
            cluster.node(NodeId(1)).process.lose_power();
            drives[0].swap_for(&durable);
            for drive in &drives {
                drive.fill();
                drive.fail_syncs(usize::MAX);
            }
            trouble(&ssd);
            cluster.lose_shards(NodeId(2));
            cluster.restart(NodeId(1));
            for _ in 0..100 {
                assert!(!cluster.objects().count_shards(&[pack], false).await.unwrap()[0].is_gone());
                sleep(SECOND / 10).await;
            }
            if number == 0 {
                cluster.assert_readable(&[pack]).await;
            }
            drives.iter().chain([&ssd]).for_each(Drive::mend);
            cluster.until_complete(&[pack]).await;
        });
    }
}

#[test]
fn a_shard_without_parity_never_depends_on_the_ssd() {
    let listed = watch::Sender::new(Vec::new());
    on_cluster(1, "1+0", Options { disks: listed.subscribe(), ..Options::default() }, async |cluster| {
        let disk = cluster.world.drive();
        disk.spin();
        listed.send_replace(vec![DiskFolder { path: "disk".into(), folder: disk.mount() }]);
        cluster.until_healthy().await;
        let host = cluster.host("web").await;
        for len in MEDIUM..MEDIUM + 3 {
            host.put(len).await.unwrap();
            assert!(!has_journal(&cluster.node(NodeId(1)).drive));
        }
        listed.send_replace(Vec::new());
    });
}

#[test]
fn a_disk_knows_when_it_lacks_its_journal_and_a_late_journal_is_not_dropped_unlisted() {
    World::run(0, async |world| {
        let [disk, ssd] = [world.drive(), world.drive()];
        let load = async |ssd: &Drive| open(&world, &[disk.clone(), ssd.clone()], Level::FIFTH).await;
        for (has_rested, keeps_ssd) in [(true, false), (false, true), (false, false)] {
            let (process, shard_store) = load(&ssd).await;
            for len in 1..=3 {
                back_up(&shard_store, len).await.unwrap();
            }
            if has_rested {
                shard_store.rest();
                sleep(LATER).await;
            }
            process.crash();
            let (process, shard_store) = load(&if keeps_ssd { ssd.clone() } else { world.drive() }).await;
            assert_eq!(shard_store.misses_file(), !has_rested && !keeps_ssd);
            // The volume gets a table without this shard.
            shard_store::remove(&shard_store, &[3]).await.unwrap();
            process.crash();
        }
        load(&ssd).await;
        assert!(has_journal(&ssd));
    });
}

#[test]
fn a_disk_stops_missing_its_journal_once_repair_has_rebuilt_the_shards() {
    with_journalled_pack(async |cluster, [disk, _], pack| {
        let (durable, ssd) = (disk.image(), cluster.node(NodeId(1)).drive.clone());
        let has_flag = || disk.files().iter().any(|(path, _)| path.ends_with(".journalled"));
        cluster.node(NodeId(1)).process.lose_power();
        disk.swap_for(&durable);
        ssd.files()
            .iter()
            .filter(|(path, _)| path.contains(".journal."))
            .for_each(|(path, _)| ssd.lose_file(path));
        assert!(has_flag());
        cluster.restart(NodeId(1));
        until("the flag has gone", async || !has_flag()).await;
        assert!(cluster.objects().count_shards(&[pack], true).await.unwrap()[0].is_complete());
    });
}

#[test]
fn a_journal_is_missed_if_it_was_emptied_but_not_if_one_of_its_shards_was_removed() {
    for is_emptied in [false, true] {
        World::run(0, async |world| {
            let drives = [world.drive(), world.drive()];
            let (process, shard_store) = open(&world, &drives, Level::FIFTH).await;
            for len in 1..=3 {
                back_up(&shard_store, len).await.unwrap();
            }
            if !is_emptied {
                shard_store::remove(&shard_store, &[3]).await.unwrap();
            }
            process.lose_power();
            let journals = drives[1].mount().folder("journal").unwrap();
            for name in journals.list().unwrap().iter().filter(|_| is_emptied) {
                journals.replace(name, &[]).unwrap();
            }
            assert_eq!(open(&world, &drives, Level::FIFTH).await.1.misses_file(), is_emptied);
        });
    }
}

#[test]
fn a_record_that_went_with_the_end_of_a_journal_is_missed_until_repair_has_ended() {
    for is_cut in [false, true] {
        World::run(0, async |world| {
            let drives = [world.drive(), world.drive()];
            let (process, shard_store) = open(&world, &drives, Level::FIFTH).await;
            for len in 1..=2 {
                back_up(&shard_store, len).await.unwrap();
            }
            let (images, files) = (drives.each_ref().map(Drive::image), drives.each_ref().map(Drive::files));
            let record = ShardHeader { kind: ObjectKind::SnapshotRecord, ..header(3) };
            shard_store.put_within(record, record.frame(&content(3)), Duration::ZERO, true).await.unwrap();
            process.lose_power();
            assert!(has_journal(&drives[1]));
            for (at, part) in [(0, ".volume"), (1, ".journal.")].into_iter().filter(|_| is_cut) {
                for (path, _) in files[at].iter().filter(|(path, _)| path.contains(part)) {
                    drives[at].put_back(path, &images[at]);
                }
            }
            for _ in 0..3 {
                let (process, shard_store) = open(&world, &drives, Level::FIFTH).await;
                assert_eq!(shard_store.misses_file(), is_cut);
                shard_store::remove(&shard_store, &[1, 2]).await.unwrap();
                process.crash();
            }
            let (process, shard_store) = open(&world, &drives, Level::FIFTH).await;
            shard_store.stop_missing_files().await.unwrap();
            process.crash();
            assert!(!open(&world, &drives, Level::FIFTH).await.1.misses_file());
        });
    }
}
