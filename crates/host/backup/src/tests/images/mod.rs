//! Backups of disk images.

mod guest;
mod late_checks;
mod sweeps;

use std::collections::HashSet;

use cairn_content::image::Reason;
use cairn_core::Timestamp;
use cairn_format::tree::{BLOCK_BYTES, Layer, MAX_DEPTH};
use cairn_source::trust::SpotCheck;

use self::guest::Guest;
use super::*;

const MIB: usize = 1 << 20;

/// Its first half holds data, and it has had one backup.
fn saved_guest(len: usize) -> Guest {
    let mut guest = Guest::new(len);
    guest.drive.lock().write(0..len / BLOCK_BYTES / 2);
    assert_eq!(guest.back_up().unwrap().read_whole, Some(Reason::NoParent));
    assert_eq!(guest.drive.lock().served_bytes, len as u64 / 2);
    guest
}

/// The spot check of one of six backups a day.
fn spot_check(round: u64) -> SpotCheck {
    let [parent, now] = [round, round + 1].map(|round| Timestamp(round * 4 * 3_600_000));
    SpotCheck::between(parent, now)
}

#[test]
fn every_history_of_writes_failures_losses_and_collections_restores() {
    for seed in 0..4 {
        fastrand::seed(seed);
        let mut guest = Guest::new(9 * MIB + 512);
        guest.drive.lock().cluster_bytes = (seed % 2 == 1).then_some(2 << 20);
        for _ in 0..60 {
            let mut drive = guest.drive.lock();
            for _ in 0..1 << fastrand::u32(..7) {
                let start = fastrand::usize(..drive.marked.len());
                let blocks = start..start + fastrand::choice([1, 1, 1, 1, 1, 1, 2, 9, 40]).unwrap();
                match fastrand::u32(..200) {
                    0 => drive.zero(start..start + 3000, false),
                    1..40 => drive.zero(blocks, fastrand::bool()),
                    _ => drive.write(blocks),
                }
            }
            if fastrand::u32(..8) == 0 {
                let len = drive.bytes.len();
                drive.resize(fastrand::usize(..=len / BLOCK_BYTES) * BLOCK_BYTES);
                drive.resize(fastrand::choice([len, len, 700, 4 * MIB, 9 * MIB + 512, 37 * MIB]).unwrap());
            }
            let is_torn = fastrand::u32(..8) == 0;
            (drive.lacks_bitmap, drive.is_torn) = (fastrand::u32(..12) == 0, is_torn);
            drop(drive);
            if let Some(parent) = guest.parent.as_mut().filter(|_| fastrand::u32(..12) == 0) {
                guest.store.chunks.lock().retain(|id, _| id.prefix() % 8 != 0);
                parent.is_whole = false;
            }
            if fastrand::u32(..4) == 0 {
                guest.cache = tempfile::tempdir().unwrap();
            }
            guest.spot_check = spot_check(fastrand::u64(..2 * 168));
            assert_eq!(guest.back_up().is_err(), is_torn, "seed {seed}");
            if !is_torn {
                assert_eq!(guest.flaws, [""; 0], "seed {seed}");
                guest.collect();
                guest.compare();
            }
        }
    }
}

#[test]
fn scattered_writes_cost_less_than_twice_their_bytes_however_old_the_image_is() {
    const BLOCKS: usize = 16 * MIB / BLOCK_BYTES;
    fastrand::seed(1);
    let mut guest = Guest::new(16 * MIB);
    guest.drive.lock().write(0..BLOCKS);
    guest.back_up().unwrap();
    for month in 0..4 {
        let (before, mut changed_bytes) = (guest.stored_bytes(), 0);
        for round in 0..168 {
            (0..BLOCKS / 200)
                .map(|_| fastrand::usize(..BLOCKS))
                .for_each(|block| guest.drive.lock().write(block..block + 1));
            let marked_bytes =
                guest.drive.lock().marked.iter().filter(|&&is_marked| is_marked).count() * BLOCK_BYTES;
            guest.spot_check = spot_check(month * 168 + round);
            let checked_bytes = guest.back_up().unwrap().bytes_checked;
            assert_eq!(guest.drive.lock().served_bytes - checked_bytes, marked_bytes as u64);
            changed_bytes += marked_bytes;
            let cached_bytes: u64 = guest
                .cache
                .path()
                .read_dir()
                .unwrap()
                .map(|file| file.unwrap().metadata().unwrap().len())
                .sum();
            // Even writes are the worst case: in the end no two neighbours share a chunk.
            assert!(cached_bytes < 16 * MIB as u64 / 75, "{cached_bytes}");
        }
        let added = (guest.stored_bytes() - before) as f64 / changed_bytes as f64;
        guest.collect();
        let kept = guest.stored_bytes() as f64 / (16 * MIB) as f64;
        eprintln!(
            "month {month}: added {added:.2} times the changes; the snapshot holds {kept:.2} times its size"
        );
        assert!(added < 1.7 && kept < 1.6);
        assert!(guest.compare() <= 2 + usize::from(MAX_DEPTH));
    }
}

#[test]
fn no_snapshot_keeps_a_block_that_was_overwritten_56_days_before() {
    for (seed, lacks_bitmap) in [(0, false), (1, false), (2, true)] {
        fastrand::seed(seed);
        let (mut guest, first_day) = (saved_guest(24 * MIB), fastrand::u64(..1000));
        let day =
            |day: u64| SpotCheck::between(Timestamp(day * 86_400_000), Timestamp((day + 4) * 86_400_000));
        // Single blocks leave their chunks in use, and whole chunks stay hidden in a lower layer.
        let (mut drive, mut gone) = (guest.drive.lock(), HashSet::new());
        for blocks in [5..6, 700..703, 1024..1040, 2050..2051] {
            gone.extend(
                drive.bytes[blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES]
                    .chunks(BLOCK_BYTES)
                    .map(<[u8]>::to_vec),
            );
            if blocks.len() == 3 { drive.zero(blocks, true) } else { drive.write(blocks) }
        }
        drive.lacks_bitmap = lacks_bitmap;
        drop(drive);
        let mut kept_after = |days: Option<u64>| {
            guest.spot_check = days.map(day).unwrap_or_default();
            guest.back_up().unwrap();
            guest.collect();
            let chunks = guest.store.chunks.lock();
            let data = chunks.values().filter(|chunk| chunk.reference.kind == ChunkKind::Data);
            data.flat_map(|chunk| chunk.content.chunks(BLOCK_BYTES))
                .filter(|block| gone.contains(*block))
                .count()
        };
        assert!(kept_after(None) >= 5);
        let kept = Vec::from_iter((first_day..first_day + 56).step_by(4).map(|day| kept_after(Some(day))));
        assert_eq!(kept.last(), Some(&0), "seed {seed}: {kept:?}");
        guest.compare();
    }
}

#[test]
fn an_idle_disk_costs_one_block_and_the_layers_of_one_section() {
    let mut guest = saved_guest(44 * MIB);
    let (image, offered) = (guest.image(), guest.store.offered.load(Relaxed));
    // Only the last section with data is half full.
    guest.store.chunks.lock().retain(|_, chunk| !Layer::is(chunk) || chunk.children.len() == 32);
    guest.cache = tempfile::tempdir().unwrap();
    assert_eq!(guest.back_up().unwrap().read_whole, None);
    assert_eq!((guest.drive.lock().served_bytes, guest.image()), (BLOCK_BYTES as u64, image));
    assert!(guest.store.offered.load(Relaxed) - offered <= 3, "two folders and the definition");

    guest.drive.lock().write(7..8);
    assert_eq!(guest.back_up().unwrap().read_whole, Some(Reason::ParentInDoubt));
    guest.compare();
}

#[test]
fn a_coarse_or_lost_bitmap_and_a_new_size_store_only_the_changed_blocks() {
    let mut guest = saved_guest(24 * MIB);
    for reason in [None, Some(Reason::BitmapNotExported), Some(Reason::Resized)] {
        let (before, mut drive) = (guest.stored_bytes(), guest.drive.lock());
        for cell in (0..3000).step_by(32) {
            drive.write(cell + 3..cell + 4);
            drive.marked[cell..cell + 16].fill(true);
        }
        drive.lacks_bitmap = reason == Some(Reason::BitmapNotExported);
        drive.resize(if reason == Some(Reason::Resized) { 40 * MIB } else { 24 * MIB });
        drop(drive);
        let report = guest.back_up().unwrap();
        assert_eq!((report.read_whole, report.bytes_changed), (reason, 94 * BLOCK_BYTES as u64));
        assert!(guest.stored_bytes() - before < 100 * BLOCK_BYTES);
        guest.compare();
    }
}

#[test]
fn shrinking_and_growing_back_shows_in_the_map_of_zeros() {
    let mut guest = saved_guest(20 * MIB);
    [9, 20].into_iter().for_each(|size| guest.drive.lock().resize(size * MIB));
    assert_eq!(guest.back_up().unwrap().read_whole, Some(Reason::UnmarkedZeros));
    guest.compare();
}

#[test]
fn shrinking_and_growing_back_shows_also_if_the_server_reports_no_zeros() {
    const DATA_BLOCKS: usize = 10 * MIB / BLOCK_BYTES;
    // The last block with data may have been overwritten since, and so may its whole section.
    for (lost_bytes, overwritten_blocks) in [(512, 0), (MIB, 3), (3 * MIB, 600)] {
        let mut guest = saved_guest(20 * MIB);
        guest.drive.lock().bytes[10 * MIB - lost_bytes..].fill(0);
        guest.drive.lock().write(DATA_BLOCKS - overwritten_blocks..DATA_BLOCKS);
        assert_eq!(guest.back_up().unwrap().read_whole, Some(Reason::UnmarkedZeros));
        guest.compare();
    }
}

#[test]
fn a_write_whose_mark_a_cut_has_dropped_shows_in_any_cluster_that_the_cut_can_have_kept() {
    const END: usize = 10 * MIB / BLOCK_BYTES;
    // Each has the block that loses its mark, and those that keep theirs.
    for (unmarked, marked) in
        [(END - 9, 0..0), (END + 5, END..END + 1), (2 * END - 1, 0..0), (END + 5, 0..END)]
    {
        let mut guest = saved_guest(20 * MIB);
        guest.drive.lock().cluster_bytes = Some(64 << 10);
        assert_eq!(guest.back_up().unwrap().bytes_checked, 64 << 10);
        [unmarked..unmarked + 1, marked].into_iter().for_each(|blocks| guest.drive.lock().write(blocks));
        guest.drive.lock().marked[unmarked] = false;
        assert_eq!((guest.back_up().unwrap().read_whole, guest.flaws.len()), (Some(Reason::UnmarkedEnd), 0));
        guest.compare();
    }
}

#[test]
fn a_disk_that_is_as_small_as_a_private_file_shares_no_chunk() {
    for (len, is_shared) in [(256 << 10, false), (512 << 10, true)] {
        let guest = saved_guest(len);
        let chunks = Vec::from_iter(guest.store.chunks.lock().values().map(|chunk| chunk.reference));
        assert_eq!(
            chunks.iter().any(|chunk| chunk.kind == ChunkKind::Data && !chunk.is_private()),
            is_shared
        );
    }
}

#[test]
fn the_spot_check_finds_a_change_that_was_not_marked_and_then_all_others() {
    let mut guest = saved_guest(16 * MIB);
    [5, 1500, 4000].into_iter().for_each(|block| guest.drive.lock().write(block..block + 1));
    guest.drive.lock().marked.fill(false);
    let reason = (0..168).find_map(|round| {
        guest.spot_check = spot_check(round);
        guest.back_up().unwrap().read_whole
    });
    assert_eq!((reason, guest.flaws.len()), (Some(Reason::ChangeMissed), 1));
    guest.compare();
}

#[test]
fn only_a_whole_parent_names_a_bitmap() {
    let mut guest = saved_guest(MIB);
    guest.back_up().unwrap();
    assert_eq!(guest.drive.lock().notes, ["next"]);
    guest.parent.as_mut().unwrap().is_whole = false;
    assert_eq!(guest.back_up().unwrap().read_whole, Some(Reason::ParentInDoubt));
    assert!(guest.drive.lock().notes.is_empty());
}

#[test]
fn zeros_are_believed_only_if_a_second_look_agrees() {
    let mut guest = saved_guest(MIB);
    guest.drive.lock().write(3..9);
    guest.drive.lock().races_a_discard = true;
    assert_eq!(guest.back_up().unwrap().read_whole, None);
    guest.compare();
}

#[test]
fn a_disk_is_weighed_without_its_holes() {
    let mut guest = saved_guest(12 * MIB);
    guest.bytes_before = Some(0);
    assert_eq!(guest.back_up().unwrap().bytes_of_data, 8 * MIB as u64);
    guest.drive.lock().zero(0..12 * MIB / BLOCK_BYTES, true);
    assert_eq!((guest.back_up().unwrap().bytes_of_data, guest.bytes_before), (0, Some(6 * MIB as u64)));
}

#[test]
fn a_disk_that_is_written_while_it_is_read_is_named() {
    let mut guest = Guest::new(1 << 20);
    guest.drive.lock().write(0..4);
    guest.drive.lock().is_live = true;
    guest.back_up().unwrap();
    assert!(guest.flaws.concat().contains("changed while it was read"), "{:?}", guest.flaws);
    guest.back_up().unwrap();
    assert_eq!(guest.drive.lock().notes, [""], "a torn disk names no bitmap");
}
