//! Keeps the old regions of a large file that the file system shows to be unchanged, without reading them (rule 30).

use std::{
    fs::File,
    io::{self, Read},
    ops::Range,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use cairn_core::ChunkId;
use cairn_format::{
    chunk::Sharing,
    tree::{Extent, Region},
};
use cairn_source::{
    inspect::Status,
    unchanged::{
        Comparison,
        list::{self, Cursor, Place},
    },
};
use parking_lot::Mutex;

use super::{
    content::{FileContent, without},
    reader::Reader,
};
use crate::{
    cut::{self, Section},
    report::Flaw,
};

/// Each backup reads one stripe in this many anyway, so no miss could outlast that many backups. That goes on after the
/// file's last change, until each stripe has had its turn.
const TURNS: u64 = 28;
/// In mean chunks. A stripe of 2 MiB takes a disk longer to read than to find.
const STRIPE_CHUNKS: u64 = 32;
/// A disk chooses the nearest of 32 requests, and a quiet section has a dozen.
const SECTIONS_AHEAD: u64 = 4;

pub struct Unchanged<'a> {
    reader: &'a Reader<'a>,
    comparison: Comparison<'a>,
    /// Regions that were said to be unchanged, and were read, and differed.
    suspects: Mutex<Vec<Range<u64>>>,
    has_missed: AtomicBool,
    keeps_no_more: AtomicBool,
    old: Option<Extent>,
    size: u64,
    /// How far the file has been fetched ahead.
    fetched: Mutex<(u64, Cursor)>,
}

/// A region of the file's last version that stays where it is.
pub struct Kept {
    range: Range<u64>,
    /// What it must hold, if it is its turn to be read.
    check: Option<ChunkId>,
}

/// The ranges that needn't be read.
pub fn unread(kept: &[Kept]) -> Vec<Range<u64>> {
    let mut unread = Vec::new();
    kept.iter()
        .filter(|kept| kept.check.is_none())
        .for_each(|kept| list::append(&mut unread, kept.range.clone()));
    unread
}

impl<'a> Unchanged<'a> {
    /// Ask before the first read. A file of less than a section is read sooner than its list is found, and the names
    /// of a hard link are told to be alike by a hash of all their bytes.
    pub fn of(reader: &'a Reader<'a>, file: &File, status: &Status, old: Option<Extent>) -> Option<Self> {
        let is_worthwhile = status.size >= reader.cutter.chunker.section_bytes() && !status.has_other_names;
        let lists = reader.lists.filter(|_| is_worthwhile)?;
        let comparison = lists.compare(file, status, old, reader.trust)?;
        let (suspects, has_missed, keeps_no_more, fetched) = Default::default();
        Some(Self {
            reader,
            comparison,
            suspects,
            has_missed,
            keeps_no_more,
            old,
            size: status.size,
            fetched,
        })
    }

    pub fn keeps_nothing(&self) -> bool {
        self.comparison.unchanged.is_empty()
    }

    /// Has every section that is cut from now on read in full.
    pub fn keep_no_more(&self) {
        self.keeps_no_more.store(true, Relaxed);
    }

    pub fn shows_every_write(&self) -> bool {
        self.comparison.shows_every_write()
    }

    /// Whether the next backup must check a share of the file, even if it doesn't change. The service can't see a write
    /// beneath the mount, which Btrfs would refuse to read.
    pub fn has_turns_left(&self) -> bool {
        self.shows_every_write() && self.comparison.turns_since_change() < TURNS
    }

    fn is_checked(&self, region: &Range<u64>) -> bool {
        let stripe = region.start / (STRIPE_CHUNKS * self.reader.cutter.chunker.mean_bytes() as u64);
        stripe % TURNS == self.comparison.turn() % TURNS
    }

    /// Has a spinning disk fetch what will be read of `section` and the next few, so that its queue is never empty.
    pub fn fetch_ahead(&self, content: &FileContent, section: &Range<u64>) {
        let Some(most_bytes) = content.sweep_bytes().filter(|_| !self.keeps_no_more.load(Relaxed)) else {
            return;
        };
        let (fetched, cursor) = &mut *self.fetched.lock();
        let section_bytes = self.reader.cutter.chunker.section_bytes();
        let is_before =
            |offset: u64, end: u64| offset < end.min(self.size) && !self.reader.report.is_stopped();
        while is_before(*fetched, section.start + (1 + SECTIONS_AHEAD) * section_bytes) {
            let (mut places, mut bytes) = (Vec::new(), 0);
            // On Btrfs each section has pages wherever any night put them, so one section at a time would be all seeks.
            // The sweep takes in more until it finds a section that lies in order, or has no room.
            while is_before(*fetched, u64::MAX) && bytes < most_bytes / 2 {
                let Some(data) =
                    self.comparison.next_place(cursor, *fetched).filter(|&data| data < self.size)
                else {
                    *fetched = self.size;
                    break;
                };
                *fetched = (data - data % section_bytes).max(*fetched);
                let next = *fetched..self.size.min(*fetched + section_bytes);
                let unread = self.likely_unread(&next, content.file.alignment());
                let found = self.comparison.places(cursor, &without(&content.file.missing(&next), &unread));
                (*fetched, bytes) = (next.end, bytes + found.iter().map(|place| place.len).sum::<u64>());
                let is_in_order = !found.is_empty() && found.is_sorted_by_key(Place::address);
                places.extend(found);
                if is_in_order {
                    break;
                }
            }
            let mut pages = Vec::new();
            places.iter().for_each(|place| list::append(&mut pages, place.start..place.end()));
            places.sort_unstable_by_key(Place::address);
            content.sweep_over(&pages, places.iter().map(|place| place.start..place.end()));
        }
    }

    /// The whole pages that [`Self::plan`] will spare, unless a region is short, has expired or was lost.
    fn likely_unread(&self, range: &Range<u64>, page_bytes: u64) -> Vec<Range<u64>> {
        let mut unread = Vec::new();
        let visit = |offset, region: &Region| {
            let range = offset..offset + region.len;
            if region.content_id().is_some()
                && region.node().is_none()
                && list::covers(&self.comparison.unchanged, &range)
                && !self.is_checked(&range)
            {
                list::append(&mut unread, range);
            }
        };
        self.old.map(|old| self.reader.cutter.parent.visit_extents(old, range.clone(), visit));
        let pages = |run: Range<u64>| run.start.next_multiple_of(page_bytes)..run.end - run.end % page_bytes;
        unread.into_iter().map(pages).filter(|run| !run.is_empty()).collect()
    }

    /// What `section` can keep within the sorted `stretches` of data.
    pub fn plan(&self, section: &Section, stretches: &[Range<u64>]) -> Vec<Kept> {
        let (mean_bytes, mut kept) = (self.reader.cutter.chunker.mean_bytes() as u64, Vec::new());
        for stretch in stretches.iter().filter(|_| !self.keeps_no_more.load(Relaxed)) {
            let mut regions = section.keepable(stretch);
            regions.retain(|(range, _)| list::covers(&self.comparison.unchanged, range));
            for (number, (range, content)) in regions.iter().enumerate() {
                let before = number.checked_sub(1).map_or(stretch.start, |before| regions[before].0.end);
                let after = regions.get(number + 1).map_or(stretch.end, |(after, _)| after.start);
                // A cut is forced where the reading ends. The short regions that this leaves mustn't pile up.
                if range.end - range.start >= mean_bytes / 4 || *range == (before..after) {
                    kept.push(Kept {
                        range: range.clone(),
                        check: self.is_checked(range).then_some(*content),
                    });
                }
            }
        }
        kept
    }

    /// Takes from `kept` the regions before `end`, and adds them and the data before each, until `bytes` run out.
    pub fn add(
        &self,
        section: &mut Section,
        kept: &mut &[Kept],
        end: u64,
        mut bytes: impl Read,
        buffer: &mut Vec<u8>,
    ) -> io::Result<()> {
        let mut content = Vec::new();
        let count = kept.partition_point(|kept| kept.range.end <= end);
        for Kept { range, check } in kept.split_off(..count).unwrap_or_default() {
            if section.offset < range.start {
                section.add_data(bytes.by_ref().take(range.start - section.offset), buffer)?;
            }
            if section.offset < range.start {
                break;
            }
            if let Some(expected) = check {
                content.resize((range.end - range.start) as usize, 0);
                let read = cut::fill(&mut bytes, &mut content)?;
                let id = |sharing: &Sharing| sharing.name(&self.reader.cutter.keys, &content[..read]).id;
                if !([Sharing::Fleet, Sharing::Private].iter().map(id)).any(|id| id == *expected) {
                    self.suspects.lock().extend((read == content.len()).then(|| range.clone()));
                    section.add_data(&content[..read], buffer)?;
                    continue;
                }
                self.reader.report.observer.counters().bytes_read.fetch_add(read as u64, Relaxed);
            }
            section.add_kept();
        }
        Ok(())
    }

    /// Ask after the first read. After a miss nothing more is kept, and the file must be read again.
    pub fn find_miss(&self, file: &File, path: impl FnOnce() -> PathBuf) -> Option<Flaw> {
        let suspects = Some(self.suspects.lock()).filter(|suspects| !suspects.is_empty())?;
        // The others were written to after the lists were compared.
        let unchanged = self.comparison.unchanged_now(file);
        let missed = suspects.iter().find(|suspect| list::covers(&unchanged, suspect))?;
        self.has_missed.store(true, Relaxed);
        self.keep_no_more();
        let note = self
            .reader
            .lists?
            .refuse(&format!("A change in bytes {missed:?} of {:?} went unrecorded.\n", path()));
        Some(Flaw::ChangeMissed(note.into()))
    }

    /// For a file that may have been written to while it was read: whether the `unread` ranges weren't.
    pub fn still_holds<'r>(&self, file: &File, mut unread: impl Iterator<Item = &'r Range<u64>>) -> bool {
        let unchanged = self.comparison.look_again(file);
        unread.all(|range| list::covers(&unchanged, range))
    }

    pub fn save(&self, version: Option<Extent>) {
        if let Some(Err(error)) =
            version.filter(|_| !self.has_missed.load(Relaxed)).map(|new| self.comparison.save(new))
        {
            tracing::debug!(%error, "a list of extents wasn't saved");
        }
    }
}
