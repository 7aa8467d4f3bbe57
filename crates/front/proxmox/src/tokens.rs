//! Which snapshot the bitmaps of a virtual machine count from.
//!
//! Proxmox clears one bitmap after each backup that succeeds, and keeps it across migrations. A random token stands for each
//! clearing. The snapshot notes it, and so does a file that all nodes share. A bitmap is used only while the two agree.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_core::{Context, Result, SnapshotId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::guest::setting;

const DAY_MILLISECONDS: u64 = 86_400_000;
/// Nothing can check a bitmap of Proxmox, so a disk is read whole in place of its spot check.
const LONGEST_MILLISECONDS: u64 = 28 * DAY_MILLISECONDS;
/// Disks that were first read in one night come due over this time.
const SPREAD_MILLISECONDS: u64 = 7 * DAY_MILLISECONDS;

#[derive(Clone, Deserialize, Serialize)]
pub struct Tokens {
    pub snapshot: SnapshotId,
    pub time: Timestamp,
    /// By device.
    pub disks: BTreeMap<String, Token>,
}

#[derive(Clone, Deserialize, Serialize)]
pub struct Token {
    pub note: String,
    /// See [`lineage`].
    lineage: String,
    /// A bitmap grows with its disk, and marks nothing of the new part.
    pub bytes: u64,
    read_whole_by: Timestamp,
    /// The longest time between two backups since it was read whole.
    longest_pause: Duration,
}

impl Token {
    /// For a disk that is read whole.
    pub fn first(note: String, (lineage, bytes): (String, u64), now: Timestamp, random: u64) -> Self {
        let read_whole_by = Timestamp(now.0 + LONGEST_MILLISECONDS - random % SPREAD_MILLISECONDS);
        Self { note, lineage, bytes, read_whole_by, longest_pause: Duration::ZERO }
    }

    pub fn next(self, note: String, pause: Duration) -> Self {
        Self { note, longest_pause: self.longest_pause.max(pause), ..self }
    }
}

impl Tokens {
    /// The disk's token, if it is about the disk that the guest has now.
    pub fn of(&self, device: &str, config: &str) -> Option<&Token> {
        self.disks.get(device).filter(|token| lineage(config, device).as_ref() == Some(&token.lineage))
    }

    /// Whether the disk's whole reading can be left to the backup after this one. A clock that went back says that it can't.
    pub fn can_wait(&self, token: &Token, now: Timestamp) -> bool {
        now >= self.time && token.read_whole_by.since(now) > token.longest_pause.max(now.since(self.time))
    }
}

/// A digest of what must stay the same for a bitmap to have all changes. `None` if no bitmap of this disk can be trusted.
///
/// A snapshot with the guest's memory also has its bitmaps, and a rollback brings those back. They then lack all that the
/// rollback has undone. Only the new `vmgenid` shows that it has happened.
pub fn lineage(config: &str, device: &str) -> Option<String> {
    let generation = setting(config, "vmgenid").filter(|id| *id != "0");
    let can_roll_back_unseen =
        generation.is_none() && config.lines().any(|line| line.starts_with("vmstate:"));
    // The TPM's emulator writes past QEMU, and its device has another name than its setting.
    let drive = setting(config, device.strip_prefix("drive-")?).filter(|_| !device.contains("tpmstate"))?;
    let volume = drive.split(',').find(|part| !part.contains('=') || part.starts_with("file="));
    let parts = (generation, setting(config, "meta"), setting(config, "smbios1"), volume.unwrap_or(drive));
    (!can_roll_back_unseen)
        .then(|| blake3::hash(serde_json::json!(parts).to_string().as_bytes()).to_hex()[..32].into())
}

/// One guest's tokens for one storage.
pub struct TokenFile(PathBuf);

impl TokenFile {
    pub fn new(pve_folder: &Path, storage: &str, vmid: u32) -> Self {
        Self(pve_folder.join(format!("priv/cairn/{storage}/{vmid}.json")))
    }

    /// A file that can't be read or is torn counts as none.
    pub fn read(&self) -> Option<Tokens> {
        serde_json::from_slice(&fs::read(&self.0).ok()?).ok()
    }

    pub fn write(&self, tokens: Option<&Tokens>) -> Result<()> {
        let written = match tokens {
            Some(tokens) => fs::create_dir_all(self.0.parent().unwrap_or(&self.0))
                .and_then(|()| fs::write(&self.0, serde_json::to_vec(tokens)?)),
            None => fs::remove_file(&self.0)
                .or_else(|cause| if cause.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(cause) }),
        };
        written.context(|| format!("can't write {:?}; check that this node has quorum", self.0))
    }
}

#[test]
fn no_schedule_lets_a_disk_go_unread_for_more_than_28_days() {
    let hours = |count: u64| count * DAY_MILLISECONDS / 24;
    let schedules: [&[u64]; 5] = [&[1], &[24], &[24, 24, 24, 24, 72], &[168], &[240]];
    for (pauses, random) in schedules.into_iter().flat_map(|it| [(it, 0), (it, SPREAD_MILLISECONDS - 1)]) {
        let first = |now| Token::first(String::new(), Default::default(), now, random);
        let (mut now, mut read_whole, mut token) = (Timestamp(0), vec![0], first(Timestamp(0)));
        for &pause in pauses.iter().cycle().take(2000) {
            let tokens = Tokens { snapshot: SnapshotId(0), time: now, disks: BTreeMap::new() };
            now.0 += hours(pause);
            token = match tokens.can_wait(&token, now) {
                true => token.next(String::new(), now.since(tokens.time)),
                false => {
                    read_whole.push(now.0);
                    first(now)
                }
            };
        }
        let kept = |pair: &[u64]| (hours(14 * 24)..=LONGEST_MILLISECONDS).contains(&(pair[1] - pair[0]));
        assert!(read_whole.len() > 2 && read_whole.windows(2).all(kept), "{pauses:?}: {read_whole:?}");
    }
}

#[test]
fn a_rollback_or_another_volume_ends_a_lineage() {
    let of = |config: &str| lineage(config, "drive-scsi0");
    let plain = of("scsi0: local:a,size=1G\nvmgenid: 1");
    assert_eq!(plain, of("scsi0: local:a,cache=none\nvmgenid: 1\nmemory: 9\n[old]\nvmgenid: 2\nvmstate: s"));
    assert_ne!(plain, of("scsi0: local:a,size=1G\nvmgenid: 2"));
    assert_ne!(plain, of("scsi0: local:b,size=1G\nvmgenid: 1"));
    assert!(of("scsi0: local:a\n[old]").is_some() && of("scsi0: local:a\n[old]\nvmstate: s").is_none());
    assert_eq!(lineage("tpmstate0: local:a", "drive-tpmstate0"), None);
}
