//! Turns one section of a file or stream into chunks, and the tree that lists them.

use std::{
    io::{self, Read},
    mem,
    ops::Range,
    rc::Rc,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_client::{Life, Nature, Origin, Reread};
use cairn_core::ChunkId;
use cairn_format::{
    chunk::ChunkRef,
    tree::{Extent, FileBuilder, Region},
};

use super::{
    cutter::Cutter,
    digest::{FileDigest, SectionDigest},
    old_content::OldContent,
    patches::{FilePatches, New, Patcher},
    prints::Prints,
    sharing::Privacy,
    zeros::is_zero,
};
use crate::store::Outbox;

/// Small enough to stay in a core's cache from the read to the hash.
const READ_BYTES: usize = 256 << 10;
/// From this size on, a file that goes leaves a gap in its pack that is worth avoiding.
const LARGE_FILE_BYTES: u64 = 2 << 20;

pub struct Section<'s, 'a> {
    cutter: &'a Cutter<'a>,
    old: Rc<OldContent>,
    outbox: &'s mut Outbox<'a>,
    pub source: Option<Arc<dyn Reread>>,
    /// In the file, of the next byte.
    pub offset: u64,
    /// What to add to it to get to the same content in the parent, as the last kept chunk showed.
    shift: i64,
    /// For sources that can't say where their holes are: a chunk of nothing but zeros is saved as a hole.
    pub zeros_are_holes: bool,
    patcher: Option<Patcher<'s, 'a>>,
    prints: Option<Prints<'a>>,
    privacy: Privacy,
    digest: Option<SectionDigest<'s>>,
    nature: Nature,
    regions: Vec<Region>,
    /// The length of the hole that ends at `offset`. It is listed once it can grow no more.
    hole: u64,
}

impl<'s, 'a> Section<'s, 'a> {
    /// `old` is the whole file in the parent snapshot.
    pub(super) fn new(
        cutter: &'a Cutter<'a>,
        outbox: &'s mut Outbox<'a>,
        old: Option<Extent>,
        range: &Range<u64>,
        privacy: Privacy,
        patches: &'s FilePatches,
        file_digest: Option<&'s FileDigest>,
    ) -> Self {
        let old_content = Rc::new(cutter.old_content(old, range, privacy));
        let patcher = Patcher::new(cutter, patches, &old_content, range);
        let before = old.zip(old_content.section_at(range.start));
        let prints = before.and_then(|(old, predecessor)| Prints::new(cutter, old.len, predecessor, privacy));
        Self {
            cutter,
            old: old_content,
            outbox,
            source: None,
            offset: range.start,
            shift: 0,
            zeros_are_holes: false,
            patcher,
            prints,
            privacy,
            digest: file_digest.map(|digest| digest.section(range.start)),
            nature: Nature {
                life: if range.end >= LARGE_FILE_BYTES { Life::WithFile } else { Life::Long },
                is_change: old.is_some(),
                effort: None,
            },
            regions: Vec::new(),
            hole: 0,
        }
    }

    pub fn add_hole(&mut self, len: u64) {
        self.hole += len;
        self.offset += len;
    }

    /// The parent's regions within `range` that may stay if their bytes have, with the ids of those bytes.
    pub fn keepable(&self, range: &Range<u64>) -> Vec<(Range<u64>, ChunkId)> {
        let regions = self.old.overlapping(range).filter_map(|&(offset, ref region)| {
            let content = region.content_id().filter(|content| self.old.find(content, offset).is_some())?;
            Some((offset..offset + region.len, content))
        });
        regions.filter(|(region, _)| range.start <= region.start && region.end <= range.end).collect()
    }

    /// Adds the [`Self::keepable`] region that begins here, without its bytes.
    pub fn add_kept(&mut self) {
        let content = self.old.at(self.offset).and_then(Region::content_id);
        let (_, region) = content.and_then(|id| self.old.find(&id, self.offset)).expect("it is keepable");
        self.shift = 0;
        if let Some(patcher) = &mut self.patcher {
            patcher.keep_unread(self.offset, region);
        }
        self.add(region.clone());
    }

    /// Adds all that `reader` gives. `buffer` is scratch space, which a thread keeps from file to file.
    pub fn add_data(&mut self, mut reader: impl Read, buffer: &mut Vec<u8>) -> io::Result<()> {
        let max_bytes = self.cutter.chunker.max_bytes();
        if buffer.is_empty() {
            // Zeroed by the kernel, so a small backup touches only the pages that it uses.
            *buffer = vec![0; max_bytes + READ_BYTES.max(max_bytes)];
        }
        let (mut start, mut end, mut ended) = (0, 0, false);
        while !self.cutter.report.is_stopped() {
            if !ended && end - start < max_bytes {
                buffer.copy_within(start..end, 0);
                (start, end) = (0, end - start);
                let read = fill(&mut reader, &mut buffer[end..])?;
                self.cutter.report.observer.counters().bytes_read.fetch_add(read as u64, Relaxed);
                if let Some(digest) = &mut self.digest {
                    digest.add(self.offset + end as u64, &buffer[end..end + read]);
                }
                end += read;
                ended = end < buffer.len();
            }
            if start == end {
                break;
            }
            let ahead = &buffer[start..end];
            let longest = &ahead[..ahead.len().min(max_bytes)];
            if self.zeros_are_holes && is_zero(longest) {
                self.add_hole(longest.len() as u64);
                start += longest.len();
                continue;
            }
            start += self.add_first_chunk(ahead);
        }
        Ok(())
    }

    /// Returns its length. It first tries the parent's chunk that followed the last one. That saves the search for a
    /// cut in a file that has mostly stayed the same, and keeps the old end of a log that grew.
    fn add_first_chunk(&mut self, ahead: &[u8]) -> usize {
        let (privacy, keys) = (self.privacy, &self.cutter.keys);
        let name = |len: usize| (len, privacy.name_chunk(keys, &ahead[..len]));
        let mut named = None;
        if let Some(expected) = self.expected(ahead) {
            let (len, old_section) = (expected.content.len(), self.old.section_at(self.old_offset()));
            let id = match self.prints.as_mut().and_then(|prints| prints.confirms(expected, old_section?)) {
                Some(is_same) => is_same.then_some(expected.id),
                None => Some(named.insert(name(len)).1.id),
            };
            if id.is_some_and(|id| self.keep(New { id, ..expected })) {
                return len;
            }
        }
        let old_offset = self.expected(ahead).map(|_| self.old_offset());
        let len = match self.patcher.as_mut().zip(old_offset) {
            Some((patcher, old_offset)) => patcher.cut(ahead, old_offset),
            None => self.cutter.chunker.cut(ahead),
        };
        let (_, reference) = named.filter(|&(same, _)| same == len).unwrap_or_else(|| name(len));
        let new = New { offset: self.offset, id: reference.id, content: &ahead[..len] };
        if !self.keep(new) {
            self.add_changed(new, reference);
        }
        len
    }

    fn old_offset(&self) -> u64 {
        self.offset.saturating_add_signed(self.shift)
    }

    /// The start of `ahead`, with the id that it has if it is the parent's next chunk.
    fn expected<'c>(&self, ahead: &'c [u8]) -> Option<New<'c>> {
        let region = self.old.at(self.old_offset())?;
        let (id, len) = (region.content_id()?, region.len as usize);
        // Keeping short ends would turn a slow log into a long list of tiny chunks.
        let is_worthwhile = (self.cutter.chunker.mean_bytes() / 4..ahead.len()).contains(&len);
        is_worthwhile.then(|| New { offset: self.offset, id, content: &ahead[..len] })
    }

    /// Adds the parent's region with this content, if it has one nearby.
    fn keep(&mut self, new: New) -> bool {
        let Some((old_offset, region)) = self.old.find(&new.id, self.old_offset()) else { return false };
        self.shift = old_offset.wrapping_sub(new.offset) as i64;
        if let Some(patcher) = &mut self.patcher {
            patcher.keep(new, old_offset, region);
        }
        self.prints.iter_mut().for_each(|prints| prints.note(new));
        self.add(region.clone());
        true
    }

    fn add_changed(&mut self, new: New, reference: ChunkRef) {
        let patch = self.patcher.as_mut().and_then(|patcher| patcher.patch(new, &reference, self.outbox));
        self.prints.iter_mut().for_each(|prints| prints.note(new));
        if patch.is_none() {
            let origin = self.source.clone().map(|source| Origin { source, offset: new.offset });
            self.outbox.push_data(reference, new.content, origin, self.nature);
        }
        self.add(patch.unwrap_or(Extent { len: new.content.len() as u64, chunk: Some(reference) }.into()));
    }

    fn end_hole(&mut self) {
        if self.hole > 0 {
            self.regions.push(Extent { len: mem::take(&mut self.hole), chunk: None }.into());
        }
    }

    fn add(&mut self, region: Region) {
        self.end_hole();
        self.offset += region.len;
        self.regions.push(region);
    }

    /// `None` if nothing was added.
    pub fn finish(mut self) -> Option<Extent> {
        let mut nodes = Vec::new();
        self.end_hole();
        self.digest.take().into_iter().for_each(SectionDigest::finish);
        let whole = FileBuilder::join_section(&self.cutter.keys, self.regions, &mut nodes);
        self.outbox.push_nodes(nodes, |id| self.old.reusable.contains(id));
        if let Some(patcher) = self.patcher {
            patcher.finish(whole, self.offset);
        }
        if let Some((prints, section)) = self.prints.zip(whole.and_then(|whole| whole.chunk))
            && !self.cutter.report.is_stopped()
        {
            prints.finish(&section.id);
        }
        whole
    }
}

/// Reads until `buffer` is full or the reader ends.
pub fn fill(mut reader: impl Read, buffer: &mut [u8]) -> io::Result<usize> {
    let mut filled = 0;
    while filled < buffer.len() {
        match reader.read(&mut buffer[filled..]) {
            Ok(0) => break,
            Ok(read) => filled += read,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(filled)
}
