//! Keeps the old regions of a large file that the file system shows to be unchanged, without reading them (rule 30).

use std::{
    fs::File,
    io::{self, Read},
    ops::Range,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use cairn_core::ChunkId;
use cairn_format::{chunk::Sharing, tree::Extent};
use cairn_source::{
    inspect::Status,
    unchanged::{Comparison, list},
};
use parking_lot::Mutex;

use super::reader::Reader;
use crate::{
    cut::{self, Section},
    report::Flaw,
};

/// Each version of a file has one stripe in this many read anyway, so no miss could outlast that many versions.
const TURNS: u64 = 28;
/// In mean chunks. A stripe of 2 MiB takes a disk longer to read than to find.
const STRIPE_CHUNKS: u64 = 32;

pub struct Unchanged<'a> {
    reader: &'a Reader<'a>,
    comparison: Comparison<'a>,
    /// Regions that were said to be unchanged, and were read, and differed.
    suspects: Mutex<Vec<Range<u64>>>,
    has_missed: AtomicBool,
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
        let comparison = lists.compare(file, status, old, reader.trust.is_vouched_for(status.device))?;
        Some(Self { reader, comparison, suspects: Mutex::default(), has_missed: false.into() })
    }

    pub fn keeps_nothing(&self) -> bool {
        self.comparison.unchanged.is_empty()
    }

    /// What `section` can keep within the sorted `stretches` of data.
    pub fn plan(&self, section: &Section, stretches: &[Range<u64>]) -> Vec<Kept> {
        let (mean_bytes, mut kept) = (self.reader.cutter.chunker.mean_bytes() as u64, Vec::new());
        for stretch in stretches.iter().filter(|_| !self.has_missed.load(Relaxed)) {
            let mut regions = section.keepable(stretch);
            regions.retain(|(range, _)| list::covers(&self.comparison.unchanged, range));
            for (number, (range, content)) in regions.iter().enumerate() {
                let before = number.checked_sub(1).map_or(stretch.start, |before| regions[before].0.end);
                let after = regions.get(number + 1).map_or(stretch.end, |(after, _)| after.start);
                // A cut is forced where the reading ends. The short regions that this leaves mustn't pile up.
                if range.end - range.start >= mean_bytes / 4 || *range == (before..after) {
                    let stripe = range.start / (STRIPE_CHUNKS * mean_bytes);
                    let check = (stripe % TURNS == self.comparison.turn() % TURNS).then_some(*content);
                    kept.push(Kept { range: range.clone(), check });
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
