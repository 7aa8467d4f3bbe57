//! Chooses between a patch and the whole chunk, for each changed chunk of one section.

use std::{
    cmp::Reverse,
    collections::VecDeque,
    ops::Range,
    rc::Rc,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_client::{Life, Nature};
use cairn_core::{ChunkId, error};
use cairn_format::{
    chunk::ChunkRef,
    keys::Key,
    tree::{Extent, History, MAX_BASES, Match, Patch, Region, encode_patch},
};

use super::{
    FilePatches, in_place, landmarks,
    matching::{self, Allowance, Base},
    rehearsal, rules,
};
use crate::{
    cut::{
        cutter::Cutter,
        old_content::OldContent,
        sharing::unpadded_bytes,
        signatures::{Draft, Row, Rows, Signatures},
    },
    store::Outbox,
};

/// Cuts move, so a chunk may span three old regions, each with its patches.
const MOST_CANDIDATES: usize = 12;
/// After so many chunks in a row that have little in common with their bases, the content is taken to be new, compressed
/// or encrypted. Only one chunk in [`SAMPLE_CHUNKS`] is then searched in the same place, to notice if that changes.
const MOST_FAILURES: usize = 8;
const SAMPLE_CHUNKS: usize = 8;
/// A section that has shifted lies across two old ones.
const KEPT_ROWS: usize = 3;

/// A chunk of the file as it is now.
#[derive(Clone, Copy)]
pub struct New<'c> {
    pub offset: u64,
    pub id: ChunkId,
    pub content: &'c [u8],
}

impl New<'_> {
    fn end(&self) -> u64 {
        self.offset + self.content.len() as u64
    }
}

pub struct Patcher<'s, 'a> {
    cutter: &'a Cutter<'a>,
    signatures: &'a Signatures,
    file: &'s FilePatches,
    /// Whether all its changed chunks are stored whole tonight.
    is_renewal: bool,
    /// What to add to an offset to get to the same content in the old file.
    shift: i64,
    /// What the old file holds in and around the section.
    old: Rc<OldContent>,
    /// And where the shift leads, which may be far from there.
    window: Rc<OldContent>,
    /// The old section in the same place.
    predecessor: Option<ChunkId>,
    /// Whether any of the old content was found again, and whether any was found outside the predecessor.
    is_related: bool,
    has_strayed: bool,
    /// The old section that was last asked about, and whether its whole chunks need no signing.
    signed: Option<(ChunkId, bool)>,
    /// What was read last. Neighbours share it.
    rows: VecDeque<Rows>,
    loaded: VecDeque<Rc<Base>>,
    failures: usize,
    /// Of the chunks that the old file had, and of the others.
    kept_bytes: u64,
    changed_bytes: u64,
    landmark_key: Key,
    landmarks: Vec<(u32, u64)>,
    draft: Draft<'a>,
}

/// A base, and the old region that refers to it.
struct Candidate {
    base: Rc<Base>,
    section: ChunkId,
    offset: u64,
    region: Region,
}

/// What one place in the old file offers for a chunk.
#[derive(Default)]
struct Attempt {
    /// The very same bytes, and their offset.
    same: Option<(u64, Region, Rc<OldContent>)>,
    chosen: Vec<Candidate>,
    matches: Vec<Match>,
    matched_bytes: usize,
    history: History,
}

impl<'s, 'a> Patcher<'s, 'a> {
    /// `old` is what the parent has in and around the section's `range`. `None` if the file is too small for patches.
    pub fn new(
        cutter: &'a Cutter<'a>,
        file: &'s FilePatches,
        old: &Rc<OldContent>,
        range: &Range<u64>,
    ) -> Option<Self> {
        let signatures = cutter.signatures.filter(|_| file.old.is_some() || cutter.is_large(range.end))?;
        let longest = range.start..range.start + cutter.chunker.section_bytes();
        Some(Self {
            cutter,
            signatures,
            file,
            is_renewal: rules::is_renewal_due(old.overlapping(&longest).map(|(_, region)| region)),
            shift: file.shift.load(Relaxed),
            old: old.clone(),
            window: old.clone(),
            predecessor: old.section_at(range.start),
            is_related: false,
            has_strayed: false,
            signed: None,
            rows: VecDeque::new(),
            loaded: VecDeque::new(),
            failures: 0,
            kept_bytes: 0,
            changed_bytes: 0,
            landmark_key: cutter.keys.host.derive("landmark", &[]),
            landmarks: Vec::new(),
            draft: Draft::new(signatures),
        })
    }

    /// Takes note of a chunk that the old file has nearby as `region`, at `old_offset`.
    pub fn keep(&mut self, new: New, old_offset: u64, region: &Region) {
        self.note_landmark(new);
        let shift = old_offset.wrapping_sub(new.offset) as i64;
        // A chunk that occurs twice mustn't lead us away from a place that serves.
        if self.failures > 0 || self.is_near(shift) {
            (self.shift, self.failures) = (shift, 0);
        }
        self.carry(Some(new), self.old.section_at(old_offset), region);
    }

    /// Takes note of a region that is known to be unchanged at `offset`. It leaves no landmark, as nothing has shifted.
    pub fn keep_unread(&mut self, offset: u64, region: &Region) {
        (self.shift, self.failures) = (0, 0);
        self.carry(None, self.old.section_at(offset), region);
    }

    /// Keeps the signatures for a region, or makes them if the old section has none and its bytes are at hand.
    fn carry(&mut self, new: Option<New>, section: Option<ChunkId>, region: &Region) {
        self.kept_bytes += region.len;
        self.note_source(section);
        if self.signed.map(|(asked, _)| asked) != section {
            self.signed = section.map(|section| (section, self.signatures.has_fine_sheet(&section)));
        }
        let is_signed = self.signed.is_some_and(|(_, is_signed)| is_signed);
        match (new.filter(|_| region.patch.is_none() && !is_signed), section) {
            (Some(new), _) => self.sign(new),
            (None, Some(section)) => region.chunks().for_each(|base| self.draft.carry(&base.id, section)),
            (None, None) => {}
        }
    }

    fn note_source(&mut self, section: Option<ChunkId>) {
        self.is_related = true;
        self.has_strayed |= section != self.predecessor;
    }

    fn sign(&mut self, new: New) {
        self.draft.sign(&new.id, new.content, unpadded_bytes(new.content));
    }

    /// The length of the first chunk of `ahead`, which is longer than the old region at `old_offset`, and differs from it.
    pub fn cut(&mut self, ahead: &[u8], old_offset: u64) -> usize {
        let chunker = &self.cutter.chunker;
        match self.base_of_same_length(old_offset) {
            Some(base) => in_place::cut(self.signatures.signer(), &base, ahead, || chunker.cut(ahead)),
            None => chunker.cut(ahead),
        }
    }

    fn base_of_same_length(&mut self, old_offset: u64) -> Option<Rc<Base>> {
        let old = (self.failures < MOST_FAILURES).then(|| self.old.clone())?;
        let (region, section) = (old.at(old_offset)?, old.section_at(old_offset)?);
        let mut bases = region.chunks().filter_map(|reference| self.load(reference, section));
        bases.find(|base| !base.row.is_patch() && base.row.content_bytes() as u64 == region.len)
    }

    /// The region for a chunk that wasn't found nearby. With `None` the caller stores it whole.
    pub fn patch(&mut self, new: New, name: &ChunkRef, outbox: &mut Outbox) -> Option<Region> {
        let mark = self.note_landmark(new);
        let attempt = self.file.old.map(|old| self.best_attempt(old, new, mark)).unwrap_or_default();
        if attempt.matched_bytes >= new.content.len() / 4 {
            self.failures = 0;
            self.file.shift.store(self.shift, Relaxed);
            attempt.chosen.iter().for_each(|candidate| self.note_source(Some(candidate.section)));
        } else {
            self.failures += 1;
        }
        if let Some((offset, region, window)) = attempt.same {
            self.carry(Some(new), window.section_at(offset), &region);
            return Some(region);
        }
        self.changed_bytes += new.content.len() as u64;
        let region = self.encode(new, name, &attempt, outbox);
        match region {
            Some(_) => {
                attempt.chosen.iter().for_each(|it| self.draft.carry(&it.base.reference.id, it.section))
            }
            None => self.sign(new),
        }
        region
    }

    /// Files the signatures under the section's extent, `whole`, which ends at `end` in the file.
    pub fn finish(self, whole: Option<Extent>, end: u64) {
        self.file.landmarks.lock().extend(self.landmarks);
        let is_wanted = self.cutter.is_large(end) && !self.cutter.report.is_stopped();
        let Some(section) = whole.and_then(|whole| whole.chunk).filter(|_| is_wanted) else { return };
        // Where content has crossed the ends of sections, a neighbour may yet need the old sheet.
        let is_alone = self.file.old.is_some_and(|old| old.len <= self.cutter.chunker.section_bytes());
        // New content that ends the section may be a long insertion, which has pushed the old into the next one.
        let is_lost = self.failures >= MOST_FAILURES && self.file.old.is_some_and(|old| end <= old.len);
        let has_stayed = self.shift == 0 && !self.has_strayed && !is_lost;
        let replaces = self.predecessor.filter(|_| self.is_related && (is_alone || has_stayed));
        self.file.is_successor.fetch_or(replaces.is_some(), Relaxed);
        self.draft.finish(&section.id, replaces, rules::is_quiet(self.kept_bytes, self.changed_bytes));
    }

    fn note_landmark(&mut self, new: New) -> u32 {
        let mark = landmarks::mark_of(&self.landmark_key, new.content);
        self.landmarks.push((mark, new.end()));
        mark
    }

    fn is_near(&self, shift: i64) -> bool {
        shift.abs_diff(self.shift) <= self.cutter.chunker.max_bytes() as u64
    }

    /// Tries where the last chunk led, and then where this one's landmark points. That may be one moved row.
    fn best_attempt(&mut self, old: Extent, new: New, mark: u32) -> Attempt {
        let (len, mut allowance) = (new.content.len(), Allowance::for_chunk(new.content.len()));
        let is_hopeful = self.failures < MOST_FAILURES || self.failures.is_multiple_of(SAMPLE_CHUNKS);
        let here =
            if is_hopeful { self.attempt(old, new, self.shift, &mut allowance) } else { Attempt::default() };
        let expected = new.end().saturating_add_signed(self.shift);
        let is_in_step = self.window.at(expected).is_some() || expected == old.len;
        if here.matched_bytes >= len / 2 {
            self.shift = shift_after(&here, new).filter(|_| !is_in_step).unwrap_or(self.shift);
            if is_in_step || here.matched_bytes >= len - len / 8 {
                return here;
            }
        }
        let old_end = self.file.old_landmarks(self.signatures).and_then(|marks| marks.find(mark, expected));
        let Some(shift) = old_end.map(|old_end| old_end.wrapping_sub(new.end()) as i64) else {
            self.shift = shift_after(&here, new).filter(|_| !is_in_step).unwrap_or(self.shift);
            return here;
        };
        if is_hopeful && shift.abs_diff(self.shift) <= self.slack_bytes() {
            self.shift = shift;
            return here;
        }
        let there = self.attempt(old, new, shift, &mut allowance);
        if there.matched_bytes > here.matched_bytes.max(len / 8) {
            self.shift = shift;
            return there;
        }
        here
    }

    /// How far beyond a chunk's expected place its bases are looked for.
    fn slack_bytes(&self) -> u64 {
        self.cutter.chunker.mean_bytes() as u64 / 4
    }

    fn attempt(&mut self, old: Extent, new: New, shift: i64, allowance: &mut Allowance) -> Attempt {
        let (start, len) = (new.offset.saturating_add_signed(shift).min(old.len), new.content.len());
        let range = start..start + len as u64;
        if !self.window.covers(&range) {
            let wanted = range.start..range.end + self.cutter.chunker.section_bytes() / 4;
            self.window = match self.old.covers(&range) {
                true => self.old.clone(),
                false => Rc::new(self.cutter.old_content(Some(old), &wanted, self.file.privacy)),
            };
        }
        if let Some((offset, same)) = self.window.find(&new.id, range.start) {
            let same = Some((offset, same.clone(), self.window.clone()));
            return Attempt { same, matched_bytes: len, ..Attempt::default() };
        }
        let (nearby, mut candidates) = (self.regions_near(&range), Vec::<Candidate>::new());
        for (offset, region) in &nearby {
            for reference in region.chunks() {
                if candidates.len() < MOST_CANDIDATES
                    && !candidates.iter().any(|candidate| candidate.base.reference == reference)
                    && let Some(section) = self.window.section_at(*offset)
                    && let Some(base) = self.load(reference, section)
                {
                    candidates.push(Candidate { base, section, offset: *offset, region: region.clone() });
                }
            }
        }
        candidates.sort_by_key(|candidate| candidate.base.row.is_patch());
        let bases: Vec<_> = candidates.iter().map(|candidate| &*candidate.base).collect();
        let matches = matching::find(self.signatures.signer(), &bases, new.content, len / 4 * 3, allowance);
        let (chosen, matches) = choose(candidates, matches, len);
        let gives_a_base =
            |region: &&Region| region.chunks().any(|own| chosen.iter().any(|it| it.base.reference == own));
        let regions = || nearby.iter().map(|(_, region)| region);
        let patches = regions().filter(gives_a_base).filter_map(|region| region.patch.as_deref());
        // A base stays as old as it is, whichever region takes it over.
        let first_day = patches.map(|patch| patch.history.first_day).fold(self.cutter.days.today, u32::min);
        let costs = regions().next().and_then(|region| Some(region.patch.as_ref()?.history));
        let history = History { first_day, ..costs.unwrap_or_default() };
        let matched_bytes = matches.iter().map(|found| found.range.len()).sum();
        Attempt { same: None, chosen, matches, matched_bytes, history }
    }

    /// The old regions in and around `range`, those that overlap it most first. One with the same ends is enough.
    fn regions_near(&self, range: &Range<u64>) -> Vec<(u64, Region)> {
        if let Some(region) =
            self.window.at(range.start).filter(|region| range.start + region.len == range.end)
        {
            return vec![(range.start, region.clone())];
        }
        let around = range.start.saturating_sub(self.slack_bytes())..range.end + self.slack_bytes();
        let mut regions: Vec<_> = self.window.overlapping(&around).cloned().collect();
        regions.sort_by_key(|(offset, region)| {
            Reverse((offset + region.len).min(range.end).saturating_sub(range.start.max(*offset)))
        });
        regions
    }

    fn load(&mut self, reference: ChunkRef, section: ChunkId) -> Option<Rc<Base>> {
        if let Some(base) = self.loaded.iter().find(|base| base.reference == reference) {
            return Some(base.clone());
        }
        // Rule 18: the cluster may have lost it.
        self.window.reusable.get(&reference.id)?;
        let base = Rc::new(self.read(reference, section)?);
        if !self.file.privacy.allows_base(&reference, base.row.unpadded_bytes()) {
            return None;
        }
        self.loaded.truncate(MOST_CANDIDATES - 1);
        self.loaded.push_front(base.clone());
        Some(base)
    }

    fn read(&mut self, reference: ChunkRef, section: ChunkId) -> Option<Base> {
        if !self.rows.iter().any(|rows| rows.section == section) {
            self.rows.truncate(KEPT_ROWS - 1);
            self.rows.push_front(self.signatures.rows(section));
        }
        let rows = self.rows.iter().find(|rows| rows.section == section)?;
        let (row, signatures) = self.signatures.get(rows, &reference.id)?;
        Some(Base { reference, row, signatures })
    }

    /// Whether `script` gives the bytes that `patch` names. If not, only the host's hardware can be at fault, and nothing that
    /// it has made tonight deserves trust. `None` if the signatures have gone from the cache, or been made coarser.
    fn rehearse(&mut self, new: New, script: &[u8], patch: &Patch, attempt: &Attempt) -> Option<bool> {
        let read = patch
            .bases
            .iter()
            .zip(&attempt.chosen)
            .map(|(base, it)| self.read(*base, it.section).filter(|read| read.row == it.base.row));
        let bases = read.collect::<Option<Vec<_>>>()?;
        let gives_content = rehearsal::gives(self.signatures.signer(), script, &bases, new.content);
        Some(gives_content && patch.names(&self.cutter.keys, new.content))
    }

    /// Stores the patch, if it is worthwhile.
    fn encode(
        &mut self,
        new: New,
        name: &ChunkRef,
        attempt: &Attempt,
        outbox: &mut Outbox,
    ) -> Option<Region> {
        let Attempt { chosen, matches, history, .. } = attempt;
        if chosen.is_empty() || self.is_renewal {
            return None;
        }
        let named: Vec<_> = chosen.iter().map(|it| (it.base.reference, it.base.row.chunk_bytes())).collect();
        let in_chunk = |found: &Match| Match {
            from: found.from + chosen[found.base].base.row.head_bytes(),
            ..found.clone()
        };
        let script =
            Some(encode_patch((name, new.content), &named, &Vec::from_iter(matches.iter().map(in_chunk))))
                .filter(|script| script.len() < new.content.len())?;
        let history = rules::after_patch(*history, rules::weight(&script), rules::weight(new.content))?;
        let rows = || chosen.iter().map(|it| it.base.row);
        let earlier_bytes: usize = rows().filter(Row::is_patch).map(|row| row.content_bytes()).sum();
        let history =
            rules::after_stacking(history, earlier_bytes, rules::weight(&script), new.content.len())?;
        let patch = Patch { content: new.id, bases: named.iter().map(|(base, _)| *base).collect(), history };
        if self.cutter.days.has_expired(&patch) {
            return None;
        }
        let reference = self.file.privacy.name_patch(&self.cutter.keys, &script);
        if !self.rehearse(new, &script, &patch, attempt)? {
            let id = reference.id;
            self.cutter
                .report
                .fail(error!(Corrupt, "patch {id} changed while it was made; test this machine's memory"));
            return None;
        }
        let literal_bytes = new.content.len() - attempt.matched_bytes;
        if rules::is_worth_fetching(literal_bytes, new.content.len(), Some(literal_bytes)) {
            let doublings = rows().fold(0, |most, row| most.max(row.doublings));
            self.draft.sign_patch(&reference.id, &script, literal_bytes, doublings);
        }
        outbox.push_data(
            reference,
            &script,
            None,
            Nature { life: Life::Short, is_change: true, effort: None },
        );
        Some(Region {
            len: new.content.len() as u64,
            chunk: Some(reference),
            patch: Some(Arc::new(patch)),
            overlay: None,
        })
    }
}

/// The shift at the last match in a whole chunk, if that shows where that was in the old file.
fn shift_after(attempt: &Attempt, new: New) -> Option<i64> {
    let last = attempt.matches.iter().rfind(|found| !attempt.chosen[found.base].base.row.is_patch())?;
    let Candidate { base, offset, region, .. } = &attempt.chosen[last.base];
    // A patch is taken to end where its base does, if they are about as long.
    let len = base.row.content_bytes() as u64;
    let old_offset = (offset + region.len).checked_sub(len - last.from as u64)?;
    (region.len.abs_diff(len) <= len / 16)
        .then(|| old_offset.wrapping_sub(new.offset + last.range.start as u64) as i64)
}

/// The few candidates that give the most, best first, and the matches in them.
fn choose(candidates: Vec<Candidate>, mut matches: Vec<Match>, len: usize) -> (Vec<Candidate>, Vec<Match>) {
    let mut given = vec![0; candidates.len()];
    matches.iter().for_each(|found| given[found.base] += found.range.len());
    let mut chosen = Vec::from_iter(candidates.into_iter().enumerate());
    chosen.retain(|(number, candidate)| {
        let row = candidate.base.row;
        rules::is_worth_fetching(given[*number], len, row.is_patch().then(|| row.content_bytes()))
    });
    chosen.sort_by_key(|&(number, _)| Reverse(given[number]));
    chosen.truncate(MAX_BASES);
    matches.retain_mut(|found| {
        chosen.iter().position(|&(number, _)| number == found.base).map(|base| found.base = base).is_some()
    });
    (chosen.into_iter().map(|(_, candidate)| candidate).collect(), matches)
}
