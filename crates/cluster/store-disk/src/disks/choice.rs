//! Choosing the disk for a new shard. No I/O.
//!
//! A spinning disk pays for each sync, so shards share syncs best if one disk at a time takes them. The disks are put in
//! order, emptiest first, once for each *run* of bytes. A shard goes to the first that keeps up.

use std::time::Duration;

/// A run lasts for seconds at a disk's full speed. Longer ones would gain nothing.
const LONGEST_RUN_BYTES: u64 = 1 << 30;
/// Nor is it more than this share of a disk, so that fills stay even.
const RUN_DIVISOR: u64 = 64;
/// With this much waiting, a disk has a batch to write and the next under way, so another disk joins in.
const BACKLOG_BYTES: u64 = 32 << 20;
/// A disk on which a write has waited this long is slow, busy or hung. It goes last for the rest of the run.
pub const SLOW_WRITE: Duration = Duration::from_millis(500);
/// A shard that is in a hurry goes to the best of this many disks. More would even out queues no better.
const CHOICES: usize = 4;

/// A disk that has room for the shard.
#[derive(Clone, Copy)]
pub struct Candidate {
    /// Another disk has a rotten copy of the shard, and replacing that spares a removal.
    pub is_elsewhere: bool,
    pub waiting_bytes: u64,
    /// Its place in this run's order.
    pub rank: u64,
}

/// The length of a run that begins on this disk. It at most doubles what the disk holds, so even a small store is spread.
pub fn run_bytes(used_bytes: u64, size_bytes: u64) -> u64 {
    used_bytes.min(size_bytes / RUN_DIVISOR).min(LONGEST_RUN_BYTES)
}

pub fn rank(used_bytes: u64, size_bytes: u64) -> u64 {
    (u128::from(used_bytes) * u128::from(u64::MAX) / u128::from(size_bytes.max(1))) as u64
}

/// `disks` are in the order in which the shard will be looked for. It is in a hurry if its writer waits for the disks'
/// bandwidth, and then the shortest queue serves it best.
pub fn choose(disks: &[Candidate], is_hurried: bool) -> Option<usize> {
    let choices = disks.iter().enumerate().take(if is_hurried { CHOICES } else { usize::MAX });
    let cost = |disk: &Candidate| {
        let counts = is_hurried || disk.waiting_bytes >= BACKLOG_BYTES || disk.rank == u64::MAX;
        (disk.is_elsewhere, disk.rank == u64::MAX, if counts { disk.waiting_bytes } else { 0 }, disk.rank)
    };
    choices.min_by_key(|(_, disk)| cost(disk)).map(|(number, _)| number)
}

#[test]
fn one_disk_takes_the_shards_until_it_falls_behind_or_their_writer_is_in_a_hurry() {
    let choose = |disks: [(u64, u64); 3], is_hurried| {
        let disk = |(rank, waiting_bytes)| Candidate { is_elsewhere: false, waiting_bytes, rank };
        choose(&disks.map(disk), is_hurried).unwrap()
    };
    assert_eq!(choose([(3, 0), (1, 9 << 20), (2, 0)], false), 1);
    assert_eq!(choose([(3, 0), (1, 9 << 20), (2, 0)], true), 2);
    assert_eq!(choose([(3, 0), (1, BACKLOG_BYTES), (2, 5)], false), 2);
    assert_eq!(choose([(3, BACKLOG_BYTES), (1, BACKLOG_BYTES + 1), (u64::MAX, 1)], false), 0);
}

#[test]
fn no_disk_comes_to_hold_much_more_than_twice_what_another_does() {
    let (mut used, size, shard) = ([0; 3], 20 << 40, 1 << 20);
    for _ in 0..100 {
        let first = used.iter_mut().min_by_key(|used| rank(**used, size)).unwrap();
        *first += run_bytes(*first, size).max(shard);
        let (least, most) = (*used.iter().min().unwrap(), *used.iter().max().unwrap());
        assert!(most - least <= least.clamp(shard, LONGEST_RUN_BYTES), "{used:?}");
    }
}
