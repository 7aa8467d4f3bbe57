//! How long overwritten blocks live, and what it costs to let go of them.

use std::collections::HashMap;

use cairn_core::Level;

use super::*;

const DAY_MILLISECONDS: u64 = 86_400_000;

/// Returns the bytes that it has added.
fn back_up_between(guest: &mut Guest, parent_day: u64, day: u64) -> usize {
    let [parent, now] = [parent_day, day].map(|day| Timestamp(day * DAY_MILLISECONDS));
    guest.spot_check = SpotCheck::between(parent, now);
    let before = guest.stored_bytes();
    guest.back_up().unwrap();
    guest.stored_bytes() - before
}

#[test]
fn no_history_keeps_an_overwritten_block_for_more_than_56_days() {
    for seed in 0..6 {
        fastrand::seed(seed);
        let (mut guest, mut day) = (Guest::new(4 * MIB + 512 * 1024), fastrand::u64(..1000));
        let (last_day, upgraded) = (day + 200, day + fastrand::u64(..80) * (seed % 2));
        let name = |block: &[u8]| *block.first_chunk::<32>().unwrap();
        // The day of the first backup that no longer had each block.
        let mut gone = HashMap::new();
        guest.drive.lock().write(900..1100);
        while day < last_day {
            let parent_day = day;
            day += fastrand::choice([1, 1, 2, 3, 3, 5, 9, 20, 30]).unwrap();
            guest.level = if day < upgraded { Level::SEVENTH } else { Level::EIGHTH };
            let mut drive = guest.drive.lock();
            for _ in 0..fastrand::u32(..4) {
                let start = fastrand::usize(900..1100);
                let blocks = start..start + fastrand::choice([1, 1, 1, 2, 20]).unwrap();
                let bytes = &drive.bytes[blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES];
                gone.extend(bytes.chunks(BLOCK_BYTES).map(|block| (name(block), day)));
                drive.write(blocks);
            }
            drive.lacks_bitmap = fastrand::u32(..8) == 0;
            drop(drive);
            back_up_between(&mut guest, parent_day, day);
            guest.collect();
            for chunk in guest.store.chunks.lock().values() {
                assert!(guest.level == Level::EIGHTH || !chunk.content.starts_with(b"\x02W"), "seed {seed}");
                let blocks = chunk.content.chunks_exact(BLOCK_BYTES);
                let oldest = blocks.filter_map(|block| gone.get(&name(block))).min();
                assert!(oldest.is_none_or(|since| day < since + 56), "seed {seed}: {oldest:?} on day {day}");
            }
        }
        guest.compare();
    }
}

#[test]
fn the_rest_of_a_chunk_is_stored_again_only_in_the_eighth_week() {
    for first_day in [0, 17, 30, 45] {
        let mut guest = saved_guest(MIB);
        guest.drive.lock().write(5..6);
        let is_swept =
            |&day: &u64| back_up_between(&mut guest, first_day + day, first_day + day + 1) > 15 * BLOCK_BYTES;
        let days = Vec::from_iter((0..60).filter(is_swept));
        assert!(matches!(days[..], [49..=56]), "{days:?}");
    }
}
