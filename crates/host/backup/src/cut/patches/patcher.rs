//! Chooses between a patch and the whole chunk, for each changed chunk of one section.

use std::{
    cmp::Reverse,
    collections::VecDeque,
    ops::Range,
    rc::Rc,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use cairn_client::{Life, Nature};
use cairn_core::ChunkId;
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    tree::{History, Match, Patch, Region, apply_patch, encode_patch},
};
use rustc_hash::FxHashSet;

use super::{
    FilePatches, landmarks,
    matching::{self, Base},
    rules,
};
use crate::{
    cut::{
        base_cache::{BaseCache, Need},
        cutter::Cutter,
        old_content::OldContent,
    },
    store::Outbox,
};

/// Cuts move, so a chunk may span several old ones.
const MOST_BASES: usize = 3;
const MOST_CANDIDATES: usize = 6;
/// A base must give one in so many of the chunk's bytes, or a restore would fetch it for next to nothing.
const LEAST_SHARE: usize = 32;
/// After so many chunks in a row that have little in common with their bases, the content is taken to be compressed or
/// encrypted. Only one chunk in [`SAMPLE_CHUNKS`] is then cached, to notice if that changes.
const MOST_FAILURES: usize = 4;
const SAMPLE_CHUNKS: usize = 16;
/// How many chunks at each end of a section may share a base with the next section.
const END_CHUNKS: usize = 16;

/// Bounds the memory for [`super::Found::doubtful`]. A file with more is hardly one that patches serve.
const MOST_DOUBTFUL: usize = 100_000;

/// A chunk of the file as it is now.
#[derive(Clone, Copy)]
pub struct New<'c> {
    pub offset: u64,
    pub reference: ChunkRef,
    pub content: &'c [u8],
}

pub struct Patcher<'s, 'a> {
    cutter: &'a Cutter<'a>,
    cache: &'a BaseCache,
    file: &'s FilePatches,
    /// Whether all its changed chunks are stored whole tonight.
    is_renewal: bool,
    /// What to add to an offset to get to the same content in the old file.
    shift: i64,
    first_shift: i64,
    /// A part of the old file, and what it holds.
    window: (Range<u64>, OldContent),
    /// The bases that were read last. Neighbours share them.
    loaded: VecDeque<Rc<Base>>,
    failures: usize,
    /// Of the last few chunks.
    lengths: Vec<u64>,
    landmarks: Vec<(u32, u64)>,
    looked_at: Vec<ChunkId>,
    /// The bases whose content was found again in this section.
    matched: Vec<ChunkId>,
    referred_to: Vec<ChunkId>,
}

/// What one place in the old file offers for a chunk.
#[derive(Default)]
struct Attempt {
    /// The very same bytes.
    same: Option<Region>,
    had_candidates: bool,
    bases: Vec<Rc<Base>>,
    matches: Vec<Match>,
    matched_bytes: usize,
    history: History,
}

impl<'s, 'a> Patcher<'s, 'a> {
    /// `old` is what the parent has in and around the section's `range`.
    pub fn new(
        cutter: &'a Cutter<'a>,
        file: &'s FilePatches,
        old: &OldContent,
        range: &Range<u64>,
    ) -> Option<Self> {
        let is_renewal = rules::is_renewal_due(old.overlapping(range).map(|(_, region)| region));
        let shift = file.shift.load(Relaxed);
        Some(Self {
            cutter,
            cache: cutter.bases?,
            file,
            is_renewal,
            shift,
            first_shift: shift,
            window: Default::default(),
            loaded: VecDeque::new(),
            failures: 0,
            lengths: Vec::new(),
            landmarks: Vec::new(),
            looked_at: Vec::new(),
            matched: Vec::new(),
            referred_to: Vec::new(),
        })
    }

    /// Takes note of a chunk that the old file has as `region`, at `old_offset`.
    pub fn keep(&mut self, new: New, old_offset: u64, region: &Region) {
        self.note_landmark(new);
        self.note_likeness(new, true);
        let shift = old_offset.wrapping_sub(new.offset) as i64;
        // A chunk that occurs twice mustn't lead us away from a place that serves.
        if self.failures > 0 || self.is_near(shift) {
            (self.shift, self.failures) = (shift, 0);
        }
        self.referred_to.extend(region.chunks().map(|chunk| chunk.id));
        if region.patch.is_none() && self.file.old_landmarks(self.cache).is_some() {
            self.cache_chunk(new, Need::Possible);
        }
    }

    /// The region for a chunk that wasn't found nearby. With `None` the caller stores it whole.
    pub fn patch(&mut self, new: New, outbox: &mut Outbox) -> Option<Region> {
        let attempt = self.best_attempt(new, outbox);
        if attempt.matched_bytes >= new.content.len() / 2 {
            self.failures = 0;
            self.matched.extend(attempt.bases.iter().map(|base| base.chunk.id()));
            self.file.shift.store(self.shift, Relaxed);
        } else {
            self.failures += usize::from(attempt.had_candidates);
        }
        self.note_likeness(new, attempt.matched_bytes >= new.content.len() / 2);
        let region = attempt.same.clone().or_else(|| self.encode(new, &attempt, outbox));
        // The last chunk of a log changes whenever the log grows.
        if self.old_range(new, self.shift).start + (self.cutter.chunker.max_bytes() as u64)
            < self.file.old.len
        {
            self.file.is_rewritten.store(true, Relaxed);
        }
        match &region {
            Some(region) => self.referred_to.extend(region.chunks().map(|chunk| chunk.id)),
            None => {
                let is_hopeful =
                    self.failures < MOST_FAILURES || self.referred_to.len().is_multiple_of(SAMPLE_CHUNKS);
                if is_hopeful && self.file.is_worth_caching() {
                    self.cache_chunk(new, Need::Likely);
                }
                self.referred_to.push(new.reference.id);
            }
        }
        region
    }

    /// Drops the bases that the section has replaced from the cache, to make room for their successors.
    pub fn finish(self) {
        let referred_to: FxHashSet<_> = self.referred_to.iter().collect();
        let mut replaced: FxHashSet<_> = self.matched.iter().filter(|id| !referred_to.contains(id)).collect();
        ends_of(&self.matched).for_each(|id| _ = replaced.remove(id));
        let mut found = self.file.found.lock();
        found.has_jumped |= !self.is_near(self.first_shift);
        found.landmarks.extend(self.landmarks);
        found.referred_to_at_ends.extend(ends_of(&self.referred_to));
        let doubtful = self.looked_at.iter().filter(|id| !referred_to.contains(id) && !replaced.contains(id));
        match found.doubtful.len() < MOST_DOUBTFUL {
            true => found.doubtful.extend(doubtful),
            false => replaced = self.looked_at.iter().filter(|id| !referred_to.contains(id)).collect(),
        }
        drop(found);
        replaced.into_iter().for_each(|id| self.cache.remove(id));
    }

    fn note_likeness(&mut self, new: New, was_found: bool) {
        // The longest chunks are runs of equal bytes, which any two files may have.
        if self.file.is_related.load(Relaxed) || new.content.len() == self.cutter.chunker.max_bytes() {
            return;
        }
        self.lengths.drain(..self.lengths.len().saturating_sub(rules::TELLING_CHUNKS - 1));
        self.lengths.push(new.content.len() as u64);
        let old =
            || self.window.1.overlapping(&(0..u64::MAX)).map(|(_, region)| region.len).collect::<Vec<_>>();
        let has_old_cuts =
            self.window.1.at(new.offset).is_some_and(|old| old.len == new.content.len() as u64);
        if was_found || has_old_cuts || rules::resembles(&self.lengths, &old()) {
            self.file.is_related.store(true, Relaxed);
        }
    }

    fn note_landmark(&mut self, new: New) -> Option<u32> {
        let mark =
            landmarks::mark_of(new.content, self.file.old.len / self.cutter.chunker.mean_bytes() as u64)?;
        self.landmarks.push((mark, new.offset + new.content.len() as u64));
        Some(mark)
    }

    fn cache_chunk(&self, new: New, need: Need) {
        self.cache.add(&new.reference.id, need, || {
            let content = Bytes::copy_from_slice(new.content);
            sealed(&Chunk { reference: new.reference, children: Vec::new(), content })
        });
    }

    fn is_near(&self, shift: i64) -> bool {
        shift.abs_diff(self.shift) <= self.cutter.chunker.max_bytes() as u64
    }

    fn old_range(&self, new: New, shift: i64) -> Range<u64> {
        let start = new.offset.saturating_add_signed(shift).min(self.file.old.len);
        start..start + new.content.len() as u64
    }

    /// Tries where the last chunk led, and then where this one's landmark points. That may be one moved row.
    fn best_attempt(&mut self, new: New, outbox: &mut Outbox) -> Attempt {
        let (end, expected) = (new.offset + new.content.len() as u64, self.old_range(new, self.shift).end);
        let old_end = self
            .note_landmark(new)
            .and_then(|mark| self.file.old_landmarks(self.cache)?.find(mark, expected));
        let here = self.attempt(new, self.shift, outbox);
        let Some(shift) = old_end.map(|old_end| old_end.wrapping_sub(end) as i64) else { return here };
        let len = new.content.len();
        if shift.abs_diff(self.shift) <= self.slack_bytes() {
            self.shift = shift;
        } else if here.matched_bytes < len - len / 8 {
            let there = self.attempt(new, shift, outbox);
            if there.matched_bytes > here.matched_bytes.max(len / 8) {
                self.shift = shift;
                return there;
            }
        } else if self.is_near(shift) {
            self.shift = shift;
        }
        here
    }

    /// How far beyond a chunk's expected place its bases are looked for.
    fn slack_bytes(&self) -> u64 {
        self.cutter.chunker.mean_bytes() as u64 / 4
    }

    fn attempt(&mut self, new: New, shift: i64, outbox: &mut Outbox) -> Attempt {
        let range = self.old_range(new, shift);
        if range.start < self.window.0.start || range.end > self.window.0.end {
            let wanted = range.start..range.end + self.cutter.chunker.section_bytes() / 4;
            self.window =
                (wanted.clone(), self.cutter.old_content(Some(self.file.old), &wanted, self.file.privacy));
        }
        if let Some((_, same)) = self.window.1.find(&new.reference.id, range.start) {
            return Attempt {
                same: Some(same.clone()),
                matched_bytes: new.content.len(),
                ..Attempt::default()
            };
        }
        let nearby = self.regions_near(&range);
        let mut bases: Vec<Rc<Base>> = Vec::new();
        for reference in nearby.iter().flat_map(bases_of) {
            if bases.len() < MOST_CANDIDATES && !bases.iter().any(|base| base.chunk.reference == reference) {
                bases.extend(self.load(reference, outbox));
            }
        }
        let had_candidates = !bases.is_empty();
        let (bases, matches) = choose(bases, new.content);
        let gives_a_base = |region: &&Region| {
            bases_of(region).any(|own| bases.iter().any(|base| base.chunk.reference == own))
        };
        let patches = || nearby.iter().filter(gives_a_base).filter_map(|region| region.patch.as_deref());
        // A base stays as old as it is, whichever region takes it over.
        let first_day = patches().map(|patch| patch.history.first_day).fold(self.cutter.days.today, u32::min);
        let costs =
            nearby.first().and_then(|region| Some(region.patch.as_ref()?.history)).unwrap_or_default();
        let matched_bytes = matches.iter().map(|found| found.range.len()).sum();
        Attempt {
            same: None,
            had_candidates,
            bases,
            matches,
            matched_bytes,
            history: History { first_day, ..costs },
        }
    }

    /// The old regions in and around `range`, those that overlap it most first.
    fn regions_near(&self, range: &Range<u64>) -> Vec<Region> {
        let around = range.start.saturating_sub(self.slack_bytes())..range.end + self.slack_bytes();
        let mut regions: Vec<_> = self.window.1.overlapping(&around).collect();
        regions.sort_by_key(|(offset, region)| {
            Reverse((offset + region.len).min(range.end).saturating_sub(range.start.max(*offset)))
        });
        regions.into_iter().map(|(_, region)| region.clone()).collect()
    }

    fn load(&mut self, reference: ChunkRef, outbox: &mut Outbox) -> Option<Rc<Base>> {
        if let Some(base) = self.loaded.iter().find(|base| base.chunk.reference == reference) {
            return Some(base.clone());
        }
        let open = |stored: &[u8]| {
            Some(Base::new(Chunk::open(&self.cutter.keys, &reference, stored).ok()?, stored.len()))
        };
        let base = Rc::new(self.cache.get(&reference.id, open)?);
        self.looked_at.push(reference.id);
        if !self.file.privacy.allows_base(&base.chunk) {
            return None;
        }
        if !self.window.1.reusable.contains(&reference.id) {
            // Rule 18: the cluster may have lost it. Our copy also heals the older snapshots that need it.
            outbox.push_data(
                reference,
                &base.chunk.content,
                None,
                Nature { life: Life::WithFile, is_change: true },
            );
        }
        self.loaded.truncate(MOST_CANDIDATES - 1);
        self.loaded.push_front(base.clone());
        Some(base)
    }

    /// Stores the patch, if it is worthwhile.
    fn encode(&self, new: New, attempt: &Attempt, outbox: &mut Outbox) -> Option<Region> {
        let Attempt { bases, matches, history, .. } = attempt;
        let (main, len) = (bases.first().filter(|_| !self.is_renewal)?, new.content.len());
        let named: Vec<_> =
            bases.iter().map(|base| (base.chunk.reference, base.chunk.content.len())).collect();
        let script = Some(encode_patch((&new.reference, new.content), &named, matches))
            .filter(|script| script.len() < len)?;
        let reference = self.file.privacy.name_patch(&self.cutter.keys, &script);
        let chunk = Chunk { reference, children: Vec::new(), content: script };
        let whole_bytes = main.stored_bytes * len / main.chunk.content.len();
        let history = rules::after_patch(*history, sealed(&chunk)?.len(), whole_bytes)?;
        let patch = Patch {
            content: new.reference.id,
            bases: named.iter().map(|(base, _)| *base).collect(),
            history,
        };
        // A wrong patch would go unnoticed until a restore, so each is tried first.
        let contents: Vec<_> = bases.iter().map(|base| base.chunk.content.clone()).collect();
        if self.cutter.days.has_expired(&patch)
            || apply_patch(&chunk.content, &contents, len as u64)? != new.content
        {
            return None;
        }
        outbox.push_data(
            chunk.reference,
            &chunk.content,
            None,
            Nature { life: Life::Short, is_change: true },
        );
        Some(Region { len: len as u64, chunk: Some(chunk.reference), patch: Some(Arc::new(patch)) })
    }
}

fn ends_of(ids: &[ChunkId]) -> impl Iterator<Item = &ChunkId> {
    ids.iter().take(END_CHUNKS).chain(ids.iter().rev().take(END_CHUNKS))
}

/// Only whole chunks serve, so a reader never follows a chain.
fn bases_of(region: &Region) -> impl Iterator<Item = ChunkRef> {
    region.chunks().skip(region.patch.is_some().into())
}

/// The few candidates that give the most, best first, and the matches in them.
fn choose(candidates: Vec<Rc<Base>>, new: &[u8]) -> (Vec<Rc<Base>>, Vec<Match>) {
    let find = |bases: &[Rc<Base>]| match bases {
        [] => Vec::new(),
        _ => matching::find(&bases.iter().map(|base| &**base).collect::<Vec<_>>(), new),
    };
    let (mut matches, mut given) = (find(&candidates), vec![0; candidates.len()]);
    matches.iter().for_each(|found| given[found.base] += found.range.len());
    let mut chosen: Vec<_> = (0..given.len()).filter(|&base| given[base] > new.len() / LEAST_SHARE).collect();
    chosen.sort_by_key(|&base| Reverse(given[base]));
    chosen.truncate(MOST_BASES);
    let bases: Vec<_> = chosen.iter().map(|&base| candidates[base].clone()).collect();
    let lost_bytes = given.iter().sum::<usize>() - chosen.iter().map(|&base| given[base]).sum::<usize>();
    if lost_bytes > new.len() / 256 {
        // The chosen ones may have those bytes too.
        matches = find(&bases);
    } else {
        matches.retain_mut(|found| {
            chosen.iter().position(|&base| base == found.base).map(|base| found.base = base).is_some()
        });
    }
    (bases, matches)
}

fn sealed(chunk: &Chunk) -> Option<Vec<u8>> {
    let mut stored = Vec::new();
    chunk.seal_into(&mut stored).ok().map(|()| stored)
}
