//! A write may land well after it has set the ctime, so a file that changed recently gets no stamp.

use std::os::unix::fs::FileExt;

use cairn_source::{inspect::Status, trust::Clock};
use rustix::fs::{Advice, fadvise};

use super::{rig::Rig, *};

const LEN: usize = 3 << 20;

/// A write to the file's blocks stands for a direct write or a page fault that was held up: it lands after the backup,
/// and moves no ctime.
#[test]
fn a_write_that_lands_after_the_backup_is_saved_by_the_next() {
    let Some(mut rig) = Rig::with("mkfs.ext4 debugfs") else { return };
    rig.run("mkfs.ext4 -b 4096 image 32M; mount image $M");
    rig.host.settle_time = SettleTime::default();
    for (name, len) in [("row", 100), ("table", LEN)] {
        rig.host.write(name, noise(1, len));
        let block: u64 =
            rig.run(&format!("sync -f $M; sync image; debugfs -R 'bmap {name} 0' image")).parse().unwrap();
        assert!(rig.host.back_up().flaws.is_empty());
        let disk = fs::File::options().write(true).open(rig.work.path().join("image")).unwrap();
        disk.write_all_at(b"late", block * 4096).unwrap();
        fadvise(fs::File::open(rig.host.path(name)).unwrap(), 0, None, Advice::DontNeed).unwrap();
        assert!(rig.host.back_up().flaws.is_empty());
        assert!(rig.host.content(&rig.host.entry(&rig.host.path(name))).starts_with(b"late"), "{name}");
    }
}

#[test]
fn a_file_is_read_once_by_each_backup_until_it_has_rested() {
    let mut host = Host::new();
    host.settle_time = SettleTime::default();
    host.write("file", noise(1, LEN));
    let bytes_read = [false, false, true, true].map(|has_rested| {
        let trust = host.trust.insert(Trust::new(Vec::new(), &host.uptime));
        trust.clock = if has_rested { Clock::after_a_jump() } else { Clock::default() };
        host.back_up().bytes_read as usize
    });
    assert_eq!(bytes_read, [LEN, LEN, LEN, 0]);
}

#[test]
fn only_a_file_that_has_just_changed_and_is_not_cached_is_checked_for_a_direct_write() {
    let host = Host::new();
    host.write("table", noise(1, LEN));
    let file = fs::File::open(host.path("table")).unwrap();
    file.sync_all().unwrap();
    next_tick();
    let assurance = |age_seconds| {
        let mut status = Status::of(std::os::fd::AsFd::as_fd(&file)).unwrap();
        status.stamp.ctime.seconds -= age_seconds;
        let found = Trust::default().settle(&file, &status);
        (found.direct_write_deadline.is_some(), found.later_writes_show, found.writes_show)
    };
    assert_eq!(assurance(0), (false, true, false));
    fadvise(&file, 0, None, Advice::DontNeed).unwrap();
    assert_eq!([0, 60, 600].map(assurance), [(true, true, false), (true, true, false), (false, true, true)]);
}

#[test]
fn a_snapshot_of_a_volume_gives_no_stamp_to_a_file_that_changed_just_before() {
    let mut host = Host::new();
    host.settle_time = SettleTime::default();
    host.write("file", "rows");
    next_tick();
    let reads = [Clock::default(), Clock::after_a_jump(), Clock::after_a_jump()].map(|clock| {
        let mut stand_ins = StandIns::default();
        stand_ins.count_as_origin(&host.path(""), &host.path(""), clock, Default::default()).unwrap();
        host.trust = Some(Trust::new(Vec::new(), &host.uptime).reading(&stand_ins));
        host.back_up().read.len()
    });
    assert_eq!(reads, [1, 1, 0]);
}

#[test]
fn a_stamp_from_a_shorter_settle_time_does_not_count() {
    let mut host = Host::new();
    host.write("file", "rows");
    host.back_up();
    host.settle_time = SettleTime::default();
    assert_eq!(host.back_up().read, ["file"]);
}
