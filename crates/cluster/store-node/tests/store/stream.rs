//! What the shard store's layout costs a spinning disk, and how it lives with the first release's.

use std::time::Duration;

use cairn_core::Level;
use cairn_world::{Drive, World};
use futures::future::join_all;
use tokio::time::sleep;

use crate::{
    cluster::content,
    shard_store::{header, open, put, remove, sound_shards},
};

const MB: u32 = 1_000_000;

fn volumes(drive: &Drive) -> usize {
    drive.files().iter().filter(|(path, _)| path.ends_with(".volume")).count()
}

#[test]
fn shards_that_arrive_in_a_stream_keep_a_spinning_disk_busy_with_bytes() {
    World::run(0, async |world| {
        let drive = world.drive();
        let (_process, shard_store) = open(&world, &drive).await;
        drive.spin();
        join_all((0..100).map(async |number| {
            sleep(Duration::from_millis(5) * number).await;
            put(&shard_store, MB + number).await.unwrap();
        }))
        .await;
        let cost = drive.take_cost();
        assert!(100e6 / cost.time().as_secs_f64() > 0.7 * 180e6, "{cost:?}");

        put(&shard_store, 500).await.unwrap();
        drive.take_cost();
        put(&shard_store, 600).await.unwrap();
        let cost = drive.take_cost();
        assert_eq!(cost.seeks, 3, "a small shard costs one seek, and two for one commit of the journal");
        assert_eq!(cost.bytes, 8 + header(600).stored_bytes(), "nothing is written but it and its mark");
    });
}

#[test]
fn large_shards_are_freed_without_copying_even_on_a_full_disk() {
    (0..8).for_each(free_large_shards_and_cut_the_power);
}

fn free_large_shards_and_cut_the_power(seed: u64) {
    World::run(seed, async |world| {
        let drive = world.drive();
        let (process, shard_store) = open(&world, &drive).await;
        let (kept, doomed): (Vec<u32>, Vec<u32>) = (MB..MB + 10).partition(|len| len % 2 == 0);
        join_all((MB..MB + 10).map(|len| put(&shard_store, len))).await;
        drive.fill();
        drive.take_cost();
        remove(&shard_store, &doomed).await.unwrap();
        assert!(drive.take_cost().bytes < 1000 && drive.used_bytes() < 5_050_000);
        assert!(shard_store.used_bytes().abs_diff(drive.used_bytes()) < 10_000);
        process.lose_power();

        drive.mend();
        let (_process, shard_store) = open(&world, &drive).await;
        assert!(drive.take_cost().bytes < 1000, "a start reads only the table");
        assert_eq!(sound_shards(&shard_store).await, kept);
        remove(&shard_store, &[]).await.unwrap();
        assert!(drive.used_bytes() < 5_050_000, "holes that a power cut undid are punched again");
        remove(&shard_store, &kept).await.unwrap();
        assert_eq!((drive.files(), shard_store.used_bytes()), (vec![], 0));
    });
}

#[test]
fn volumes_grow_long_only_from_level_2_and_can_be_read_without_their_tables() {
    for (level, count) in [(Level::FIRST, 2), (Level::SECOND, 1)] {
        World::run(0, async |world| {
            let (drive, lens) = (world.drive(), Vec::from_iter(10 * MB..10 * MB + 8));
            let (process, shard_store) = open(&world, &drive).await;
            shard_store.note_level(level);
            for &len in &lens {
                put(&shard_store, len).await.unwrap();
            }
            assert_eq!(volumes(&drive), count);
            remove(&shard_store, &lens[2..4]).await.unwrap();
            process.crash();
            drive
                .files()
                .iter()
                .filter(|(path, _)| path.ends_with(".table"))
                .for_each(|(path, _)| drive.lose_file(path));
            let (_process, shard_store) = open(&world, &drive).await;
            assert_eq!(sound_shards(&shard_store).await, [&lens[..2], &lens[4..]].concat());
        });
    }
}

#[test]
fn a_rotten_file_of_the_first_release_gives_way_to_its_replacement_wherever_the_power_is_cut() {
    for changes in 0..10 {
        World::run(changes as u64, async |world| {
            let (drive, len) = (world.drive(), 1_200_000);
            let (name, body) = (header(len).encode(), header(len).frame(&content(len as usize)));
            let folder = drive.mount().folder("shards").unwrap().folder("0").unwrap();
            folder.replace(&hex::encode(&name), &[&name[..], &body].concat()).unwrap();
            let (process, shard_store) = open(&world, &drive).await;
            assert_eq!(sound_shards(&shard_store).await, [len]);

            drive.rot(&drive.files()[0].0, 5000);
            let victim = process.clone();
            drive.after_changes(changes, move || victim.lose_power());
            let is_acknowledged =
                process.run(async move { put(&shard_store, len).await }).await == Some(Ok(()));
            process.lose_power();
            let (_process, shard_store) = open(&world, &drive).await;
            assert_eq!(shard_store.count(), 1);
            // The fifth change is the volume's sync.
            if is_acknowledged || changes > 4 {
                assert_eq!(sound_shards(&shard_store).await, [len]);
                assert!(drive.files().iter().all(|(path, _)| !path.starts_with("shards/")));
            }
        });
    }
}

/// Repair would take such a shard for sound, and remove the real one from the disk that it had been moved to.
#[test]
fn a_removed_shard_never_comes_back_as_a_hole() {
    for (first, is_full) in [(100_000, false), (100_000, true), (MB, false), (MB, true)] {
        for changes in 0..30 {
            World::run(changes as u64, async |world| {
                let drive = world.drive();
                let (process, shard_store) = open(&world, &drive).await;
                for len in (first..first + 4).chain([10]) {
                    put(&shard_store, len).await.unwrap();
                }
                // This gives the volume a table.
                remove(&shard_store, &[10]).await.unwrap();
                if is_full {
                    drive.fill();
                }
                let victim = process.clone();
                drive.after_changes(changes, move || victim.crash());
                process.run(async move { remove(&shard_store, &[first, first + 2]).await }).await;
                process.crash();
                drive.after_changes(usize::MAX, || {});
                drive.mend();
                let listed = sound_shards(&open(&world, &drive).await.1).await;
                assert!(listed.contains(&(first + 1)) && listed.contains(&(first + 3)));
            });
        }
    }
}
