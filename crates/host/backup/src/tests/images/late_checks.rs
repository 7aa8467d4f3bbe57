//! Backups as a job of guests makes them: they ask only about what they read, and leave the spot check for later.

use cairn_content::image::Errand;

use super::*;

const EVERYTHING: Timestamp = Timestamp(28 * 86_400_000);

fn held_guest(len: usize) -> Guest {
    let guest = saved_guest(len);
    guest.drive.lock().takes_two_clients = true;
    guest
}

#[test]
fn every_history_restores_and_no_late_check_raises_a_false_alarm() {
    const LEN: usize = 73 * MIB + 512;
    for seed in 0..2 {
        fastrand::seed(seed);
        let mut guest = Guest::new(LEN);
        let write = |guest: &Guest| {
            let mut drive = guest.drive.lock();
            for _ in 0..fastrand::u32(..5) {
                let start = fastrand::usize(..drive.marked.len());
                match fastrand::u32(..8) {
                    0 => drive.zero(start..start + fastrand::usize(1..9000), fastrand::bool()),
                    _ => drive.write(start..start + fastrand::choice([1, 1, 9, 40]).unwrap()),
                }
            }
            drive.races_a_discard = fastrand::u32(..4) == 0;
        };
        for _ in 0..16 {
            write(&guest);
            let mut drive = guest.drive.lock();
            (drive.takes_two_clients, drive.races_a_discard) = (true, false);
            if fastrand::u32(..6) == 0 {
                drive.resize(fastrand::usize(..LEN / BLOCK_BYTES) * BLOCK_BYTES);
                drive.resize(LEN);
            }
            let used =
                drive.bytes.chunks(4 * MIB).filter(|it| **it != vec![0; it.len()]).map(<[u8]>::len).sum();
            drop(drive);
            let start = fastrand::u64(..2 * EVERYTHING.0);
            guest.spot_check = SpotCheck::between(Timestamp(start), Timestamp(start + EVERYTHING.0 / 8));
            let report = guest.run(Errand::SaveFirst).unwrap();
            assert!(report.bytes_of_data as usize >= used, "seed {seed}");
            guest.collect();
            guest.compare();
            write(&guest);
            if report.has_late_check {
                assert_eq!(guest.run(Errand::Check).unwrap().read_whole, None, "seed {seed}");
            }
        }
    }
}

#[test]
fn a_late_check_leaves_out_what_was_marked_since_and_finds_any_other_change() {
    for (unmarked, is_zeroed) in [(None, false), (Some(5), false), (Some(1500), true), (Some(3000), false)] {
        let mut guest = held_guest(16 * MIB);
        guest.drive.lock().write(7..9);
        guest.drive.lock().zero(3000..3001, true);
        guest.back_up().unwrap();
        guest.spot_check = SpotCheck::between(Timestamp(0), Timestamp(EVERYTHING.0 - 1));
        let first = guest.run(Errand::SaveFirst).unwrap();
        assert!(first.has_late_check && first.bytes_checked <= 16 * BLOCK_BYTES as u64, "{first:?}");
        assert_eq!(guest.spot_check.position_if_behind(), Some(Timestamp(0)));

        let mut drive = guest.drive.lock();
        if let Some(block) = unmarked {
            if is_zeroed {
                drive.zero(block..block + 1, false)
            } else {
                drive.write(block..block + 1)
            }
            drive.marked[block] = false;
        }
        drive.write(100..110);
        drop(drive);
        let checked = guest.run(Errand::Check).unwrap();
        assert_eq!(checked.read_whole, unmarked.map(|_| Reason::ChangeMissed));
        if unmarked.is_none() {
            let all = (8 * MIB - 9 * BLOCK_BYTES) as u64;
            assert!(
                (all..=all + BLOCK_BYTES as u64).contains(&(first.bytes_checked + checked.bytes_checked))
            );
        } else {
            guest.run(Errand::Mend(vec!["vda.raw".into()])).unwrap();
            assert_eq!(guest.flaws.len(), 1);
            guest.compare();
        }
    }
}

#[test]
fn a_disproved_bitmap_is_not_trusted_until_a_whole_read_is_committed() {
    for is_late in [true, false] {
        let mut guest = held_guest(16 * MIB);
        guest.drive.lock().write(5..6);
        guest.drive.lock().marked[5] = false;
        guest.spot_check = SpotCheck::between(Timestamp(0), Timestamp(EVERYTHING.0 - 1));
        if is_late {
            assert!(guest.run(Errand::SaveFirst).unwrap().has_late_check);
            assert_eq!(guest.run(Errand::Check).unwrap().read_whole, Some(Reason::ChangeMissed));
        } else {
            guest.drive.lock().is_torn = true;
            guest.back_up().unwrap_err();
            guest.drive.lock().is_torn = false;
        }

        guest.spot_check = SpotCheck::default();
        // A find on a disk that wasn't held still proves nothing.
        let (reason, flaws) = if is_late { (Reason::ChangeMissed, 1) } else { (Reason::NoBitmap, 0) };
        assert_eq!((guest.back_up().unwrap().read_whole, guest.flaws.len()), (Some(reason), flaws));
        guest.compare();
        assert_eq!((guest.back_up().unwrap().read_whole, guest.flaws.len()), (None, 0));
    }
}

#[test]
fn overwritten_blocks_are_let_go_although_the_check_is_late() {
    let mut guest = held_guest(16 * MIB);
    let gone = guest.drive.lock().bytes[5 * BLOCK_BYTES..][..BLOCK_BYTES].to_vec();
    guest.drive.lock().write(5..6);
    guest.back_up().unwrap();
    guest.spot_check = SpotCheck::between(Timestamp(0), EVERYTHING);
    // The other blocks of its chunk are read, and the last one of the data.
    assert_eq!(guest.run(Errand::SaveFirst).unwrap().bytes_checked, 16 * BLOCK_BYTES as u64);
    guest.collect();
    guest.compare();
    assert!(guest.store.chunks.lock().values().all(|it| it.content.chunks(BLOCK_BYTES).all(|it| it != gone)));
}

#[test]
fn a_lone_write_needs_no_map_of_zeros_and_no_list_of_other_sections() {
    let mut guest = Guest::new(96 * MIB);
    [0, 9, 23].into_iter().for_each(|section| guest.drive.lock().write(section * 1024..section * 1024 + 1));
    guest.drive.lock().takes_two_clients = true;
    guest.back_up().unwrap();
    // The first of three lists is neither above the write nor above the last block.
    let top = guest.image().chunk.unwrap();
    let first_list = guest.store.chunks.lock()[&top.id].children[0].id;
    let list = guest.store.chunks.lock().remove(&first_list).unwrap();
    guest.cache = tempfile::tempdir().unwrap();
    guest.drive.lock().write(10 * 1024..10 * 1024 + 1);
    let report = guest.back_up().unwrap();
    assert_eq!((report.read_whole, report.bytes_of_data), (None, 16 * MIB as u64));
    assert_eq!(guest.drive.lock().mapped_bytes, 4 * MIB as u64);
    guest.store.chunks.lock().insert(first_list, list);
    guest.compare();
}
