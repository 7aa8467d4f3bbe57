//! What any layout of a node's disk must do.

use std::{collections::BTreeMap, sync::Arc};

use cairn_core::{Code, GroupId, LedgerId, ObjectId, ObjectKind, ObjectRef, Principal, Result};
use cairn_store_client::ShardHeader;
use cairn_store_disk::ShardStore;
use cairn_world::{Drive, Process, World};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::cluster::content;

/// The shards that were acknowledged (`true`), or whose removal was (`false`).
type Promises = Arc<Mutex<BTreeMap<u32, bool>>>;

/// A shard is known by its length.
pub fn header(len: u32) -> ShardHeader {
    let object = ObjectRef { id: ObjectId(len.into()), group: GroupId(0), len };
    ShardHeader {
        ledger: LedgerId(1),
        object,
        kind: ObjectKind::Pack,
        code: Code { data: 1, parity: 0 },
        slot: 0,
        is_closed: false,
    }
}

pub async fn put(shard_store: &Arc<ShardStore>, len: u32) -> Result<()> {
    shard_store.put(header(len), header(len).frame(&content(len as usize))).await
}

pub async fn remove(shard_store: &Arc<ShardStore>, lens: &[u32]) -> Result<()> {
    shard_store.remove(lens.iter().map(|&len| header(len).object.id).collect()).await
}

pub async fn open(world: &World, drive: &Drive) -> (Process, Arc<ShardStore>) {
    let process = world.start("node", Principal::Admin);
    let shard_store = ShardStore::open(&process.env(), process.mount(drive)).await.unwrap();
    (process, shard_store)
}

/// Every shard that is listed, each checked against what was put. A torn write may be listed too, but only as rotten.
pub async fn sound_shards(shard_store: &Arc<ShardStore>) -> Vec<u32> {
    let (rotten, mut lens) = (shard_store.rotten(), Vec::new());
    for shard in shard_store.list(.., usize::MAX) {
        let len = shard.object.len;
        if !rotten.contains(&shard.object.id) || shard_store.read(vec![(shard, 0..len)]).await[0].is_ok() {
            lens.push(len);
        }
    }
    for (len, read) in
        lens.iter().zip(shard_store.read(lens.iter().map(|&len| (header(len), 0..len)).collect()).await)
    {
        assert!(read.unwrap() == content(*len as usize));
    }
    lens
}

/// The sizes of a round's shards. The first and the fourth are always removed, and the last two in turn.
type Workload = [u32; 6];

/// Shards of all sizes, whose space comes back by holes.
const MIXED: Workload = [1, 700, 20_000, 150_000, 160_000, 1_100_000];
/// Their space comes back by compaction.
const SMALL: Workload = [1, 700, 20_000, 150_000, 160_000, 170_000];
/// Small batches after a large one.
const AHEAD: Workload = [1, 700, 4_300_000, 9000, 300_000, 3000];

/// Puts and removes shards, some at once, and carries on after errors.
async fn work(shard_store: Arc<ShardStore>, promises: Promises, workload: Workload) {
    for round in 0..if workload == AHEAD { 2 } else { 3 } {
        let lens = workload.map(|len| len + round);
        let keep = async |len| {
            if put(&shard_store, len).await.is_ok() {
                promises.lock().insert(len, true);
            }
        };
        join_all(lens.map(keep)).await;
        keep(lens[1]).await;
        let doomed = [lens[0], lens[3], lens[3 + round as usize]];
        doomed.iter().for_each(|len| _ = promises.lock().remove(len));
        if remove(&shard_store, &doomed).await.is_ok() {
            promises.lock().extend(doomed.map(|len| (len, false)));
        }
    }
}

/// Runs the work once for each change that it makes to the disk, with `fault` striking before that change.
/// Then the node restarts, and after that it loses power.
fn at_every_change(fault: fn(&Process, &Drive)) {
    for workload in [MIXED, SMALL, AHEAD] {
        at_every_change_of(30 - 10 * usize::from(workload == AHEAD), fault, |shard_store, promises| {
            work(shard_store, promises, workload)
        });
    }
    at_every_change_of(20, fault, work_between_large_shards);
}

/// Garbage that holes can't free, between large shards. In the end so little is left that the volume goes.
async fn work_between_large_shards(shard_store: Arc<ShardStore>, promises: Promises) {
    let (kept, doomed): (Vec<u32>, Vec<u32>) = (2000..2040).partition(|len| len % 2 == 0);
    let lens = [270_000].into_iter().chain(2000..2040).chain([280_000]);
    let keep = async |len| put(&shard_store, len).await.map(|()| promises.lock().insert(len, true));
    join_all(lens.map(keep)).await;
    for doomed in [&doomed[..], &[270_000], &[&kept[1..], &[280_000]].concat()] {
        doomed.iter().for_each(|len| _ = promises.lock().remove(len));
        if remove(&shard_store, doomed).await.is_ok() {
            promises.lock().extend(doomed.iter().map(|&len| (len, false)));
        }
    }
}

fn at_every_change_of<F: Future<Output = ()> + Send + 'static>(
    least_changes: usize,
    fault: fn(&Process, &Drive),
    work: impl Fn(Arc<ShardStore>, Promises) -> F,
) {
    for changes in 0.. {
        let has_struck = World::run(changes as u64, async |world| {
            let (drive, promises, struck) = (world.drive(), Promises::default(), Arc::new(Mutex::new(false)));
            let (process, shard_store) = open(&world, &drive).await;
            let (victim, faulty, note) = (process.clone(), drive.clone(), struck.clone());
            drive.after_changes(changes, move || {
                *note.lock() = true;
                fault(&victim, &faulty);
            });
            process.run(work(shard_store, promises.clone())).await;
            if !*struck.lock() {
                return false;
            }
            process.crash();
            drive.fail_syncs(0);
            drive.fail_folder_syncs(0);
            let (process, shard_store) = open(&world, &drive).await;
            let listed = sound_shards(&shard_store).await;
            for (len, is_kept) in promises.lock().clone() {
                assert!(listed.contains(&len) == is_kept, "shard {len}, change {changes}");
            }
            process.lose_power();
            let relisted = sound_shards(&open(&world, &drive).await.1).await;
            assert!(listed.iter().all(|len| relisted.contains(len)), "only durable shards are listed");
            true
        });
        if !has_struck {
            return assert!(changes > least_changes, "only {changes} changes");
        }
    }
}

#[test]
fn promises_outlast_a_power_cut_at_any_point() {
    at_every_change(|process, _| process.lose_power());
}

#[test]
fn promises_outlast_a_crash_at_any_point() {
    at_every_change(|process, _| process.crash());
}

#[test]
fn promises_outlast_a_failed_sync_at_any_point() {
    at_every_change(|_, drive| drive.fail_syncs(1));
}

#[test]
fn promises_outlast_a_sync_that_lacks_space_at_any_point() {
    at_every_change(|_, drive| drive.fail_syncs_for_space(1));
}

#[test]
fn promises_outlast_failed_syncs_of_folders_at_any_point() {
    at_every_change(|_, drive| drive.fail_folder_syncs(1));
    at_every_change(|_, drive| drive.fail_folder_syncs(3));
}

/// The failed put leaves an empty volume, which tidying drops before it syncs the folder.
#[test]
fn tidying_goes_on_after_a_failure_at_any_point() {
    for changes in 0..5 {
        World::run(0, async |world| {
            let drive = world.drive();
            let (_process, shard_store) = open(&world, &drive).await;
            drive.fail_syncs(1);
            put(&shard_store, 100).await.unwrap_err();
            let faulty = drive.clone();
            drive.after_changes(changes, move || faulty.fail_folder_syncs(1));
            let _ = remove(&shard_store, &[]).await;
            drive.mend();
            remove(&shard_store, &[]).await.unwrap();
            assert!(!shard_store.is_untidy() && drive.files().is_empty());
        });
    }
}

#[test]
fn a_folder_that_was_copied_over_another_keeps_the_shards_of_both_and_comes_to_rest() {
    World::run(0, async |world| {
        let (old, new) = (world.drive(), world.drive());
        for (drive, lens) in [(&old, [100_000, 110_000]), (&new, [120_000, 30_000])] {
            let (process, shard_store) = open(&world, drive).await;
            join_all(lens.map(|len| put(&shard_store, len))).await;
            process.crash();
        }
        let [from, to] = [&old, &new].map(|drive| drive.mount().folder("volumes").unwrap());
        for name in from.list().unwrap() {
            to.replace(&name, &from.read(&name).unwrap().unwrap()).unwrap();
        }
        let (_process, shard_store) = open(&world, &new).await;
        assert_eq!(sound_shards(&shard_store).await, [30_000, 100_000, 110_000, 120_000]);
        new.after_changes(100, || panic!("compaction doesn't end"));
        remove(&shard_store, &[100_000, 120_000]).await.unwrap();
        assert_eq!(sound_shards(&shard_store).await, [30_000, 110_000]);
        assert!(!shard_store.is_untidy() && new.used_bytes() < 160_000);
    });
}

#[test]
fn a_shard_that_a_start_cannot_sync_is_served_but_counts_only_once_it_is_durable() {
    for fault in [Drive::fail_syncs, Drive::fail_syncs_for_space] {
        World::run(0, async |world| {
            let (drive, shard) = (world.drive(), header(5000));
            let (process, shard_store) = open(&world, &drive).await;
            let victim = process.clone();
            // It dies between the write and the sync.
            drive.after_changes(4, move || victim.crash());
            assert!(process.run(async move { put(&shard_store, 5000).await }).await.is_none());
            for _ in 0..2 {
                fault(&drive, usize::MAX);
                let (process, shard_store) = open(&world, &drive).await;
                remove(&shard_store, &[]).await.unwrap_err();
                assert_eq!(
                    (sound_shards(&shard_store).await, shard_store.unsound()),
                    (vec![5000], vec![shard])
                );
                process.crash();
            }
            let (process, shard_store) = open(&world, &drive).await;
            drive.mend();
            remove(&shard_store, &[]).await.unwrap();
            assert_eq!(shard_store.find(shard.object.id), Some((shard, true)));
            process.lose_power();
            assert_eq!(sound_shards(&open(&world, &drive).await.1).await, [5000]);
        });
    }
}

#[test]
fn promises_outlast_a_disk_that_fills_at_any_point() {
    at_every_change(|_, drive| drive.fill());
}

#[test]
fn one_rotten_byte_in_any_file_costs_at_most_one_shard() {
    for seed in 0..100 {
        World::run(seed, async |world| {
            let (drive, dice, lens) = (world.drive(), world.dice(), [1, 2, 3, 40, 50, 60]);
            let (process, shard_store) = open(&world, &drive).await;
            for len in lens {
                put(&shard_store, len).await.unwrap();
                if len == 3 {
                    remove(&shard_store, &[2]).await.unwrap();
                }
            }
            process.crash();
            let (path, size) = dice.pick(drive.files()).unwrap();
            drive.rot(&path, dice.below(size as usize) as u64);
            let (_, shard_store) = open(&world, &drive).await;
            let kept = [1, 3, 40, 50, 60];
            let reads = shard_store.read(kept.map(|len| (header(len), 0..len)).into()).await;
            let sound = kept.iter().zip(reads).filter_map(|(&len, read)| Some((len, read.ok()?)));
            assert!(sound.inspect(|(len, bytes)| assert_eq!(*bytes, content(*len as usize))).count() >= 4);
        });
    }
}

#[test]
fn space_comes_back_on_a_nearly_full_disk_while_reads_go_on() {
    World::run(1, async |world| {
        let drive = world.drive();
        let (_process, shard_store) = open(&world, &drive).await;
        let (kept, doomed): (Vec<u32>, Vec<u32>) = (100_000..100_300).partition(|len| len % 2 == 0);
        join_all((100_000..100_300).map(|len| put(&shard_store, len))).await;
        drive.set_capacity(Some(drive.used_bytes() + (3 << 20)));
        let read = async {
            for &len in &kept {
                assert!(
                    shard_store.read(vec![(header(len), 0..len)]).await.remove(0).unwrap()
                        == content(len as usize)
                );
            }
        };
        tokio::join!(remove(&shard_store, &doomed), read).0.unwrap();
        assert_eq!(sound_shards(&shard_store).await, kept);
        assert!(
            drive.used_bytes() < 150 * 106_000
                && shard_store.used_bytes().abs_diff(drive.used_bytes()) < 100_000
        );
    });
}

#[test]
fn compaction_loses_nothing_to_failed_reads_and_gets_past_them() {
    for failures in [1, 2, usize::MAX] {
        World::run(0, async |world| {
            let drive = world.drive();
            let (_process, shard_store) = open(&world, &drive).await;
            join_all([5000, 50_000].map(|len| put(&shard_store, len))).await;
            drive.fail_reads(failures);
            remove(&shard_store, &[50_000]).await.unwrap();
            remove(&shard_store, &[]).await.unwrap();
            drive.mend();
            assert!(!shard_store.is_untidy());
            assert_eq!(
                (shard_store.unsound(), sound_shards(&shard_store).await),
                (vec![header(5000)], vec![5000])
            );
            put(&shard_store, 5000).await.unwrap();
            remove(&shard_store, &[]).await.unwrap();
            assert!(shard_store.unsound().is_empty() && drive.used_bytes() < 10_000);
        });
    }
}

#[test]
fn a_shard_waits_for_others_only_as_long_as_its_writer_and_its_disk_allow() {
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    let ms = Duration::from_millis;
    // How long the last batch took, the shard's patience, when a shard without any follows, and how long the first takes.
    for (delay, patience, follower, expected) in [
        (100, 0, 5000, 0..=9),
        (100, 150, 5000, 150..=159),
        (100, 3000, 5000, 250..=259),
        (100, 3000, 20, 20..=29),
        (1, 3000, 5000, 8..=49),
    ] {
        World::run(0, async |world| {
            let drive = world.drive();
            let (_process, shard_store) = open(&world, &drive).await;
            drive.hang_until(Instant::now() + ms(delay));
            put(&shard_store, 1).await.unwrap();
            let patient = async {
                let began = Instant::now();
                shard_store
                    .put_within(header(2), header(2).frame(&content(2)), ms(patience), false)
                    .await
                    .unwrap();
                began.elapsed().as_millis()
            };
            let follow = async {
                sleep(ms(follower)).await;
                put(&shard_store, 3).await.unwrap();
            };
            let taken = tokio::join!(patient, follow).0;
            assert!(expected.contains(&taken), "{taken} ms is not in {expected:?}");
        });
    }
}

#[test]
fn a_volume_that_is_shorter_than_its_table_says_is_missed() {
    for is_cut in [false, true] {
        World::run(0, async |world| {
            let drive = world.drive();
            let (process, shard_store) = open(&world, &drive).await;
            put(&shard_store, 300_000).await.unwrap();
            let (image, files) = (drive.image(), drive.files());
            for len in [300_001, 300_002] {
                put(&shard_store, len).await.unwrap();
            }
            remove(&shard_store, &[300_002]).await.unwrap();
            process.crash();
            assert!(drive.files().iter().any(|(path, _)| path.ends_with(".table")));
            for (path, _) in files.iter().filter(|(path, _)| is_cut && path.ends_with(".volume")) {
                drive.put_back(path, &image);
            }
            assert_eq!(open(&world, &drive).await.1.misses_file(), is_cut);
        });
    }
}

#[test]
fn a_snapshots_record_is_refused_if_its_volumes_length_cannot_be_noted() {
    World::run(1, async |world| {
        let drive = world.drive();
        let (_process, shard_store) = open(&world, &drive).await;
        let record = ShardHeader { kind: ObjectKind::SnapshotRecord, ..header(700) };
        put(&shard_store, 1).await.unwrap();
        drive.fail_folder_syncs(1);
        assert!(shard_store.put(record, record.frame(&content(700))).await.is_err());
        shard_store.put(record, record.frame(&content(700))).await.unwrap();
    });
}
