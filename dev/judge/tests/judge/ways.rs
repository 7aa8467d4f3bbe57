//! No source misses any of the ways to change a file, and the judge would notice if one did.

use cairn_changes::Source::{self, Journal, Scan, Search};
use cairn_judge::{SecretlyOff, judge};

use crate::{Host, by, seeds};

fn misses_nothing(mkfs: &str, options: &str, source: Source) {
    let lacks: &[&str] = match mkfs.split(' ').next() {
        Some("ext4") => &["held reflink"],
        Some("btrfs") => &["collapse", "insert"],
        _ => &[],
    };
    for seed in seeds() {
        let Some(mut host) = Host::new(mkfs, options, source, seed) else { return };
        let mut job = host.job();
        let verdict = judge(&mut host.tree, 2, || by(source, job.back_up()));
        assert!(verdict.missed.is_empty(), "seed {seed}: {verdict:?}");
        assert_eq!(verdict.idle(), lacks, "seed {seed}");
        // The tree has over 50 inodes, so no source passes by naming them all.
        assert!(verdict.named_inodes < 8 * verdict.changed_inodes, "seed {seed}: {verdict:?}");
    }
}

#[test]
fn the_scan_of_ext4_misses_nothing() {
    misses_nothing("ext4 -b 4096", "defaults", Scan);
    misses_nothing("ext4 -b 4096 -O fast_commit,inline_data", "lazytime", Scan);
}

#[test]
fn the_scan_of_xfs_misses_nothing() {
    misses_nothing("xfs", "defaults", Scan);
    misses_nothing("xfs -m bigtime=0 -l su=16k", "lazytime,logbsize=256k", Scan);
}

#[test]
fn the_search_of_btrfs_misses_nothing() {
    misses_nothing("btrfs", "defaults", Search);
    misses_nothing("btrfs", "nodatacow,lazytime", Search);
}

#[test]
fn the_journal_of_ext4_misses_nothing() {
    misses_nothing("ext4 -b 4096", "defaults", Journal);
    misses_nothing("ext4 -b 4096 -O ^has_journal", "lazytime", Journal);
}

#[test]
fn the_journal_of_xfs_misses_nothing() {
    misses_nothing("xfs", "defaults", Journal);
    misses_nothing("xfs", "lazytime", Journal);
}

#[test]
fn the_judge_catches_a_journal_that_lacks_an_event() {
    let Some(mut host) = Host::new("ext4 -b 4096", "lazytime", Journal, 1) else { return };
    let mut job = host.job();
    let switch = host.watcher().instance().join("events/writeback/writeback_mark_inode_dirty/enable");
    let _off = SecretlyOff::new(&switch);
    let verdict = judge(&mut host.tree, 1, || by(Journal, job.back_up()));
    assert!(
        verdict.missed.contains_key("held direct io_uring") && !verdict.missed.contains_key("rename"),
        "{verdict:?}"
    );
}
