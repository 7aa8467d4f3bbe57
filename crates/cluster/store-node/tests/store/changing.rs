//! A disk that changes under its shard store, or that can't be read or written for a while.

use std::time::Duration;

use cairn_core::ErrorKind;
use cairn_world::{Drive, Image, World};
use futures::future::join_all;
use tokio::time::sleep;

use crate::shard_store::{open, put, remove, sound_shards};

const SECOND: Duration = Duration::from_secs(1);

fn volumes(drive: &Drive) -> Vec<String> {
    drive.files().into_iter().map(|(path, _)| path).filter(|path| path.ends_with(".volume")).collect()
}

/// Each is given an image from before the last shard was stored.
const MISHAPS: [fn(&Drive, &Image); 4] = [
    |drive, _| drive.lose_file(&volumes(drive)[0]),
    |drive, old| _ = drive.put_back(&volumes(drive)[0], old),
    |drive, old| drive.swap_for(old),
    |drive, _| drive.swap_for(&Image::default()),
];

#[test]
fn nothing_is_acknowledged_after_a_volume_or_its_disk_is_deleted_or_swapped() {
    for (mishap, rests) in MISHAPS.into_iter().flat_map(|mishap| [(mishap, false), (mishap, true)]) {
        // It strikes between two shards, before the write, and before the sync.
        for changes in [None, Some(0), Some(1)] {
            World::run(0, async |world| {
                let drive = world.drive();
                let (_process, shard_store) = open(&world, &drive).await;
                for len in [5_000_000, 100] {
                    put(&shard_store, len).await.unwrap();
                }
                let (old, faulty) = (drive.image(), drive.clone());
                put(&shard_store, 200).await.unwrap();
                if rests {
                    shard_store.rest();
                    sleep(SECOND).await;
                }
                match changes {
                    Some(changes) => drive.after_changes(changes, move || mishap(&faulty, &old)),
                    None => mishap(&drive, &old),
                }
                put(&shard_store, 300).await.unwrap_err();
                assert!(shard_store.outdated().is_some());
                let files = drive.files();
                put(&shard_store, 400).await.unwrap_err();
                remove(&shard_store, &[5_000_000]).await.unwrap_err();
                assert_eq!(drive.files(), files);
            });
        }
    }
}

#[test]
fn an_idle_shard_store_notices_any_one_of_many_volumes_going() {
    for lost in [0, 35, 39] {
        World::run(0, async |world| {
            let drive = world.drive();
            for len in 1..40 {
                let (process, shard_store) = open(&world, &drive).await;
                put(&shard_store, len).await.unwrap();
                process.crash();
            }
            let (_process, shard_store) = open(&world, &drive).await;
            put(&shard_store, 40).await.unwrap();
            let two_calls = || shard_store.call_roll().and(shard_store.call_roll());
            two_calls().unwrap();
            drive.lose_file(&volumes(&drive)[lost]);
            assert!(two_calls().is_err() && shard_store.outdated().is_some());
        });
    }
}

#[test]
fn a_shard_store_that_has_rested_goes_on_in_the_same_volume() {
    World::run(0, async |world| {
        let (drive, lens) = (world.drive(), [100, 200, 300, 5_000_000]);
        let (process, shard_store) = open(&world, &drive).await;
        for len in lens.into_iter().rev() {
            put(&shard_store, len).await.unwrap();
            shard_store.rest();
            sleep(SECOND).await;
            shard_store.call_roll().unwrap();
        }
        process.lose_power();
        assert_eq!(volumes(&drive).len(), 1);
        assert_eq!(sound_shards(&open(&world, &drive).await.1).await, lens);
    });
}

#[test]
fn what_a_start_cannot_read_is_kept_and_found_later() {
    for failures in [1, 2, 3, 5, usize::MAX] {
        World::run(0, async |world| {
            let (drive, lens) = (world.drive(), Vec::from_iter(400_000..400_008));
            let (process, shard_store) = open(&world, &drive).await;
            join_all(lens.iter().map(|&len| put(&shard_store, len))).await;
            process.crash();
            drive.fail_reads(failures);
            let (process, shard_store) = open(&world, &drive).await;
            assert!(shard_store.unread_count() > 0);
            remove(&shard_store, &lens[6..]).await.unwrap();
            assert!(!shard_store.is_untidy());
            assert!(failures == usize::MAX || drive.used_bytes() < 2_500_000, "what was read is freed");
            drive.mend();
            shard_store.retry_unread().await;
            assert!(shard_store.outdated().is_some());
            process.crash();
            assert!(sound_shards(&open(&world, &drive).await.1).await.starts_with(&lens[..6]));
        });
    }
}

#[test]
fn space_comes_back_by_copying_where_holes_free_nothing() {
    World::run(0, async |world| {
        let (drive, lens) = (world.drive(), Vec::from_iter(400_000..400_008));
        drive.make_holes_useless();
        let (_process, shard_store) = open(&world, &drive).await;
        join_all(lens.iter().map(|&len| put(&shard_store, len))).await;
        remove(&shard_store, &lens[2..6]).await.unwrap();
        assert!(drive.files().iter().map(|(_, size)| size).sum::<u64>() < 1_700_000);
        assert_eq!(sound_shards(&shard_store).await.len(), 4);
    });
}

#[test]
fn small_shards_are_freed_on_a_disk_that_is_full_to_the_last_block() {
    World::run(0, async |world| {
        let drive = world.drive();
        let (process, shard_store) = open(&world, &drive).await;
        let (kept, doomed): (Vec<u32>, Vec<u32>) = (100_000..100_100).partition(|len| len % 2 == 0);
        join_all((100_000..100_100).map(|len| put(&shard_store, len))).await;
        drive.fill();
        remove(&shard_store, &doomed).await.unwrap();
        assert!(drive.used_bytes() < 5_400_000);
        process.lose_power();
        drive.mend();
        assert_eq!(sound_shards(&open(&world, &drive).await.1).await, kept);
    });
}

#[test]
fn a_shortage_of_descriptors_is_not_taken_for_damage() {
    World::run(0, async |world| {
        let drive = world.drive();
        let (_process, shard_store) = open(&world, &drive).await;
        drive.set_out_of_descriptors(true);
        assert!(put(&shard_store, 100).await.unwrap_err().is(ErrorKind::Unavailable));
        drive.mend();
        put(&shard_store, 100).await.unwrap();
    });
}

#[test]
fn a_start_notices_an_older_copy_of_a_volume_that_is_as_long_as_its_table() {
    World::run(0, async |world| {
        let drive = world.drive();
        let (process, shard_store) = open(&world, &drive).await;
        for len in [5_000_000, 100] {
            put(&shard_store, len).await.unwrap();
        }
        let old = drive.image();
        for len in [200, 300] {
            put(&shard_store, len).await.unwrap();
        }
        shard_store.rest();
        sleep(SECOND).await;
        process.crash();
        let path = &volumes(&drive)[0];
        drive.put_back(path, &old);
        // Earlier releases wrote zeros ahead.
        let file = drive.mount().folder("volumes").unwrap().open(path.rsplit('/').next().unwrap()).unwrap();
        file.set_size(file.size().unwrap() + 32_000).unwrap();
        let (_process, shard_store) = open(&world, &drive).await;
        let is_sound = |id| shard_store.find(id).is_some_and(|(_, is_sound)| is_sound);
        let listed = shard_store.list(.., usize::MAX).into_iter().map(|header| header.object);
        let mut sound = Vec::from_iter(listed.filter(|it| is_sound(it.id)).map(|it| it.len));
        sound.sort_unstable();
        assert_eq!(sound, [100, 5_000_000]);
    });
}

#[test]
fn a_volume_that_was_copied_while_it_was_written_has_no_gap_that_passes_for_a_shard() {
    World::run(0, async |world| {
        let drive = world.drive();
        let (process, shard_store) = open(&world, &drive).await;
        for len in [5_000_000, 100] {
            put(&shard_store, len).await.unwrap();
        }
        let (folder, path) = (drive.mount().folder("volumes").unwrap(), volumes(&drive).remove(0));
        let name = path.rsplit('/').next().unwrap();
        // The copier comes to the end of the file, and goes on once there is more.
        let mut copy = folder.read(name).unwrap().unwrap();
        for len in [200, 3_000_000] {
            put(&shard_store, len).await.unwrap();
        }
        shard_store.rest();
        sleep(SECOND).await;
        copy.extend(folder.read(name).unwrap().unwrap().split_off(copy.len()));
        process.crash();
        drive.mount().folder("volumes").unwrap().replace(name, &copy).unwrap();
        assert_eq!(sound_shards(&open(&world, &drive).await.1).await, [100, 200, 3_000_000, 5_000_000]);
    });
}
