//! Whether a file system may have crashed since the last backup.
//!
//! Bytes that overwrite others can reach the disk before the new ctime does; `fdatasync` doesn't save it at all.
//! After a crash the file then has new content under its old stamp, and nothing tells which files those are.

use std::{
    fs,
    io::Read,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    time::Duration,
};

use cairn_core::envelope;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// The kernel's log has a clock of its own, which may have started this much before or after ours.
const LOG_CLOCK_SLACK: Duration = Duration::from_secs(60);
/// What ext4, XFS and F2FS log when they fail, or replay their journal.
const SIGNS_OF_A_CRASH: [&str; 5] = ["recover", "error", "shut", "abort", "unchecked"];

/// The machine as a backup found it. The snapshot keeps this for the next one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Uptime {
    boot: String,
    since_boot: Duration,
    /// The [`Mount::number`] of each file system that the backup met.
    mounts: Vec<u64>,
}

impl Uptime {
    pub fn now() -> Self {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        Self { boot, since_boot: clock(ClockId::MonotonicRaw), mounts: Vec::new() }
    }

    pub fn with_mounts(&self, mounts: Vec<u64>) -> Vec<u8> {
        envelope::encode(&Self { mounts, ..self.clone() })
    }
}

/// What the parent snapshot tells of the machine.
pub enum Earlier {
    /// The machine may have been restarted since.
    OtherBoot,
    SameBoot(Uptime),
    /// A snapshot of format level 1 doesn't say, but by the clock it was taken after the machine started.
    WithinUptime,
}

impl Earlier {
    /// `taken` is the snapshot's time, since 1970.
    pub fn of(recorded: &[u8], taken: Duration, now: &Uptime) -> Self {
        let started = clock(ClockId::Realtime).saturating_sub(clock(ClockId::Boottime));
        match envelope::decode::<Uptime>(recorded, "an uptime") {
            Ok(earlier) if earlier.boot == now.boot && !now.boot.is_empty() => Self::SameBoot(earlier),
            Err(_) if recorded.is_empty() && taken > started => Self::WithinUptime,
            _ => Self::OtherBoot,
        }
    }

    /// Whether the parent snapshot was taken of the mount with this number.
    pub fn met(&self, mount: u64) -> bool {
        matches!(self, Self::SameBoot(earlier) if earlier.mounts.contains(&mount))
    }

    /// A clean restart looks the same as a crash from here, so it counts as one.
    pub fn rules_out_a_crash(&self, mount: Option<&Mount>) -> bool {
        match (self, mount) {
            (Self::OtherBoot, _) => false,
            (Self::SameBoot(earlier), Some(mount)) if !self.met(mount.number) => {
                let since = earlier.since_boot.saturating_sub(LOG_CLOCK_SLACK);
                is_quiet_about(&kernel_log(), &mount.device, since)
            }
            _ => true,
        }
    }
}

/// One life of a file system, from its first mount to its last unmount.
pub struct Mount {
    /// The inode number of its folder in sysfs. Unlike a mount id, it is the same in every mount namespace.
    pub number: u64,
    /// Such as `sda1`.
    device: String,
}

impl Mount {
    pub fn of(kind: &str, device: u64) -> Option<Self> {
        let device = crate::device::name(device)?;
        Some(Self { number: fs::metadata(format!("/sys/fs/{kind}/{device}")).ok()?.ino(), device })
    }
}

fn clock(id: ClockId) -> Duration {
    clock_gettime(id).try_into().unwrap_or_default()
}

/// It is empty for those who may not read it.
fn kernel_log() -> String {
    let mut log = Vec::new();
    if let Ok(mut file) = fs::File::options().read(true).custom_flags(libc::O_NONBLOCK).open("/dev/kmsg") {
        // Each read gives one record, and fails unless the longest fits.
        let mut record = [0; 8192];
        while let Ok(len @ 1..) = file.read(&mut record) {
            log.extend_from_slice(&record[..len]);
        }
    }
    String::from_utf8_lossy(&log).into_owned()
}

/// Whether the log reaches back to `since`, and from then on shows no crash of the file system on `device`.
/// A record is `priority,number,microseconds,flags;message`.
fn is_quiet_about(log: &str, device: &str, since: Duration) -> bool {
    let mut records = log.lines().filter_map(|line| {
        let (fields, message) = line.split_once(';')?;
        Some((Duration::from_micros(fields.split(',').nth(2)?.parse().ok()?), message.to_lowercase()))
    });
    let subject = format!("{device})");
    let tells_of_a_crash = |message: &str| {
        message.contains(&subject) && SIGNS_OF_A_CRASH.iter().any(|sign| message.contains(sign))
    };
    records.next().is_some_and(|(oldest, _)| oldest <= since.max(LOG_CLOCK_SLACK))
        && !records.any(|(time, message)| time >= since && tells_of_a_crash(&message))
}

#[test]
fn only_a_log_that_covers_the_time_and_shows_no_crash_excuses_a_remount() {
    let log = "6,1,100000000,-;first\n\
        6,2,200000000,-;EXT4-fs (sda1): recovery complete\n \
        SUBSYSTEM=block\n\
        5,3,300000000,-;XFS (dm-3): Starting recovery (logdev: internal)\n\
        6,4,400000000,-;EXT4-fs (sda1): mounted filesystem with ordered data mode\n";
    let is_quiet = |log, device, since| is_quiet_about(log, device, Duration::from_secs(since));
    assert!(is_quiet(log, "sda1", 250) && is_quiet(log, "sdb", 150));
    assert!(!is_quiet(log, "sda1", 150) && !is_quiet(log, "dm-3", 250));
    assert!(!is_quiet(log, "sdb", 90) && !is_quiet("", "sdb", 150));
}
