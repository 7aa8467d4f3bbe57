//! Finds the ranges of a changed file that are as in its last version, without reading them (rule 30).
//!
//! Each version that is saved leaves a [`list`] of where its bytes lay. A range is unchanged if, in the same mount, it
//! lies there still, and that place can't have been overwritten. [`btrfs`] never overwrites. On ext4 and XFS, the service
//! in [`crate::watch`] must have seen no write to those [`sectors`]. See `journal/changed-extents.md`.
//!
//! # Rule 30: A range goes unread only if it can't have been written
//!
//! It must lie where it lay before the parent's version was read, and that version names the list that says so. Any
//! doubt means reading. One 28th of the file is read anyway, as a spot check. If a file rests on the record of writes,
//! that goes on for 27 backups after its last change. A difference there ends the trust.
//!
//! On a stacked device, a write counts as later than every mark until it has landed. A volume's snapshot takes its
//! origin's mark from before it was made.

mod btrfs;
pub mod list;
pub mod saved;
mod sectors;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    ops::Range,
    os::{fd::AsFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    sync::OnceLock,
};

use cairn_core::{SourceId, envelope};
use cairn_format::tree::Extent;
use parking_lot::Mutex;

use self::{
    list::{Cursor, List, Place},
    saved::{Key, Saved},
};
use crate::{
    inspect::Status,
    trust::{FileSystem, Trust, volume},
    watch::{self, Mark},
};

/// The lists of one series' large files, for one pass.
pub struct Lists {
    folder: PathBuf,
    /// While this file exists, no list is used.
    refusal: PathBuf,
    is_refused: OnceLock<bool>,
    socket: PathBuf,
    source: SourceId,
    is_dry_run: bool,
    /// For each mount. It is found once in a pass, so what is written during a pass is read by the next one too.
    ways: Mutex<BTreeMap<u64, Option<Way>>>,
}

#[derive(Clone, Copy)]
enum Way {
    Items { committed: u64 },
    Sectors { mark: Mark },
}

/// One open file, beside its last version.
pub struct Comparison<'a> {
    lists: &'a Lists,
    way: Way,
    status: Status,
    /// The one whose writes are recorded. It is not the file's own if that lies in a snapshot of LVM.
    device: u64,
    /// The mount, the inode and the time of its birth.
    subject: u64,
    old: Option<Saved>,
    new: Mutex<List>,
    /// In order, with gaps between them.
    pub unchanged: Vec<Range<u64>>,
}

impl Lists {
    /// `cache` is the host's cache folder, and `socket` is where the service listens if it runs.
    pub fn new(cache: &Path, socket: PathBuf, source: SourceId, is_dry_run: bool) -> Self {
        let (folder, refusal) = (cache.join("extents"), cache.join("extents-missed"));
        Self {
            folder,
            refusal,
            is_refused: OnceLock::new(),
            socket,
            source,
            is_dry_run,
            ways: Mutex::default(),
        }
    }

    /// Ask before the file's first read. `None` if nothing can be known about its changes, now or next time.
    pub fn compare(
        &self,
        file: &File,
        status: &Status,
        old: Option<Extent>,
        trust: &Trust,
    ) -> Option<Comparison<'_>> {
        let FileSystem::Local(kind @ ("btrfs" | "ext4" | "xfs")) = FileSystem::of(file.as_fd()) else {
            return None;
        };
        // An unmounted disk can be written by another machine, or be put back to an earlier image.
        let own_mount = volume::mount_of(file.as_fd())?;
        // A snapshot of LVM has its origin's addresses, and holds what had landed there by some time after the mark.
        let origin = trust.origin(status.device).filter(|_| kind != "btrfs");
        let (mount, device) = match origin {
            Some(origin) => (volume::mount_of(origin.folder.as_fd())?, origin.folder.metadata().ok()?.dev()),
            None => (own_mount, status.device),
        };
        let find_way = || match origin {
            Some(origin) => origin.mark.map(|mark| Way::Sectors { mark }),
            None => self.way(file, kind, status),
        };
        let way = (*self.ways.lock().entry(own_mount).or_insert_with(find_way))?;
        if *self.is_refused.get_or_init(|| self.read_refusal())
            || (kind != "btrfs" && !sectors::is_written_in_place(file, kind, device)?)
        {
            return None;
        }
        // Only Btrfs can tell what was written while it was away.
        let uuid = (trust.is_vouched_for(status.device) && kind == "btrfs")
            .then(|| volume::btrfs_uuid(file.as_fd()))
            .flatten();
        let subject =
            volume::hash((uuid.ok_or(mount), status.stamp.inode, file.metadata().ok()?.created().ok()));
        let (new, unchanged) = Default::default();
        let mut comparison =
            Comparison { lists: self, way, status: *status, device, subject, old: None, new, unchanged };
        comparison.old = old.and_then(|old| Saved::load(&self.folder, &comparison.key(old)));
        let new = comparison.list(file, true)?;
        comparison.unchanged = comparison.unchanged_in(&new).unwrap_or_default();
        comparison.new = new.into();
        Some(comparison)
    }

    fn read_refusal(&self) -> bool {
        let is_refused = self.refusal.exists();
        if is_refused {
            tracing::warn!(note = ?self.refusal, "large files are read whole, since a change was once missed");
        }
        is_refused
    }

    fn way(&self, file: &File, kind: &str, status: &Status) -> Option<Way> {
        sync(file).then_some(())?;
        if kind != "btrfs" {
            return Some(Way::Sectors { mark: watch::mark(&self.socket, status.device)? });
        }
        let may_search = rustix::process::geteuid().is_root() && btrfs::is_kernel_recent();
        may_search.then_some(())?;
        Some(Way::Items { committed: cairn_sys::btrfs::commit(file.as_fd()).ok()? })
    }

    /// For after a miss. No list is used from now on, until somebody removes the file that this returns.
    pub fn refuse(&self, reason: &str) -> &Path {
        self.ways.lock().values_mut().for_each(|way| *way = None);
        // If the note can't be written, it is all the more important that the lists go.
        let _ = fs::remove_dir_all(&self.folder);
        let _ = fs::write(&self.refusal, reason);
        &self.refusal
    }

    pub fn remove_abandoned(&self) {
        if !self.is_dry_run {
            saved::remove_abandoned(&self.folder);
        }
    }
}

/// Afterwards the file's places hold all that was written to it before.
fn sync(file: &File) -> bool {
    cairn_sys::extents::<0>(file.as_fd(), 1, cairn_sys::SYNC_FIRST).is_ok()
}

impl Comparison<'_> {
    fn key(&self, version: Extent) -> Key {
        let named = (self.lists.source, self.subject, version.len, version.chunk.map(|chunk| chunk.id.0));
        blake3::hash(&envelope::encode(&named)).into()
    }

    fn list(&self, file: &File, with_shared: bool) -> Option<List> {
        sync(file).then_some(())?;
        match self.way {
            Way::Items { committed } => btrfs::list(file, self.status.stamp.inode, committed),
            Way::Sectors { .. } => sectors::list(file, with_shared),
        }
    }

    /// The service is asked after the listing, so it knows of every write before that.
    fn unchanged_in(&self, new: &List) -> Option<Vec<Range<u64>>> {
        let old = self.old.as_ref()?;
        let common = old.list.common(new);
        if let Way::Sectors { mark } = self.way {
            // A snapshot may be older than the version that it is compared with.
            return sectors::unwritten(&self.lists.socket, self.device, mark.earlier(old.mark?)?, common);
        }
        let mut unchanged = Vec::new();
        common.for_each(|place| list::append(&mut unchanged, place.start..place.end()));
        Some(unchanged)
    }

    /// It rises by one with each version that is compared with the last, and begins at another number for each file.
    pub fn turn(&self) -> u64 {
        u64::from(self.subject as u32) + self.old.as_ref().map_or(0, |old| u64::from(old.turn))
    }

    /// How many turns the file has had since its last change, with this one.
    pub fn turns_since_change(&self) -> u64 {
        let old = self.old.as_ref().filter(|old| old.ctime == self.ctime());
        old.map_or(1, |old| old.turns_at_ctime.saturating_add(1))
    }

    fn ctime(&self) -> (i64, u32) {
        (self.status.stamp.ctime.seconds, self.status.stamp.ctime.nanoseconds)
    }

    /// Where the sorted `ranges` lie, as far as that is known. With one cursor, each call must go on from the last.
    pub fn places(&self, cursor: &mut Cursor, ranges: &[Range<u64>]) -> Vec<Place> {
        let (new, mut found) = (self.new.lock(), Vec::new());
        ranges.iter().for_each(|range| new.find(cursor, range, &mut found));
        found
    }

    /// Where the hole at `offset` ends, if it does. The cursor is that of [`Self::places`].
    pub fn next_place(&self, cursor: &mut Cursor, offset: u64) -> Option<u64> {
        self.new.lock().next_from(cursor, offset)
    }

    /// Btrfs shows only where a range lies, and one that is cloned away and back lies where it lay.
    pub fn shows_every_write(&self) -> bool {
        matches!(self.way, Way::Sectors { .. })
    }

    /// The ranges that are unchanged even now.
    pub fn unchanged_now(&self, file: &File) -> Vec<Range<u64>> {
        if self.device != self.status.device {
            // Later writes to the origin don't reach its snapshot.
            return self.unchanged.clone();
        }
        self.list(file, true).and_then(|list| self.unchanged_in(&list)).unwrap_or_default()
    }

    /// The same, for after the reading of a file that may have been written to meanwhile. What was read of a stretch that
    /// has moved, or that may have moved from a clone's extent and back, says nothing of its first place. So that is forgotten.
    pub fn look_again(&self, file: &File) -> Vec<Range<u64>> {
        let (now, mut new) = (self.list(file, false).unwrap_or_default(), self.new.lock());
        *new = new.common(&now).collect();
        self.unchanged_now(file)
    }

    /// `version` is what was made of the whole file.
    pub fn save(&self, version: Extent) -> io::Result<()> {
        let Lists { folder, is_dry_run, .. } = self.lists;
        if *is_dry_run || version.len != self.status.size {
            return Ok(());
        }
        let mark = if let Way::Sectors { mark } = self.way { Some(mark) } else { None };
        let (key, old) = (self.key(version), self.old.as_ref());
        old.and_then(|old| old.replaces).inspect(|spent| saved::remove(folder, spent));
        // Blocks reach past the end of the file, and what lies there is no part of this version.
        let (new, size) = (self.new.lock(), version.len);
        let places = new.places().take_while(|place| place.start < size);
        let list = places.map(|place| Place { len: place.len.min(size - place.start), ..place }).collect();
        let replaces = old.map(|old| old.key).filter(|old| *old != key);
        let turn = old.map_or(0, |old| old.turn.wrapping_add(1));
        let (ctime, turns_at_ctime) = (self.ctime(), self.turns_since_change());
        Saved { key, replaces, mark, turn, ctime, turns_at_ctime, list }.store(folder)
    }
}
