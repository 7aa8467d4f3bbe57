//! Finds out which notes of the progress log the cluster still bears out.

use std::{fs::File, io::BufReader};

use cairn_client::Offer;
use cairn_core::{ChunkId, Result};
use cairn_env::{
    OsDisk,
    sorter::{Record, Sorter},
};
use cairn_format::{
    chunk::{ChunkKind, ChunkRef},
    keys::Key,
    tree::Extent,
};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{
    frames::{Frame, Note},
    progress::Progress,
};
use crate::{
    limit::Limit,
    store::{Destination, Inventory, ParentSnapshot},
};

/// For each of the two tables. The rest goes to scratch files beside the log.
const TABLE_BYTES: Limit<usize> = Limit { usual: 4 << 20, small: 16 << 10 };
/// About this many chunks make one question to the index.
const BATCH_CHUNKS: usize = 4096;
const USUAL_CHUNK_BYTES: u64 = 64 << 10;

/// The notes whose chunks the new snapshot may refer to.
pub struct Recalled(Sorter<Row>);

/// A [`Note`], in a fixed size.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Row {
    name: [u8; 16],
    len: u64,
    checksum: u64,
    is_tree: u64,
    id: [u8; 32],
    key: [u8; 32],
}

impl Record for Row {
    fn key(&self) -> u64 {
        key_of(&self.name)
    }
}

fn key_of(name: &[u8; 16]) -> u64 {
    u64::from_be_bytes(*name.first_chunk().expect("a name is longer"))
}

impl From<&Note> for Row {
    fn from(&Note { name, len, chunk, checksum }: &Note) -> Self {
        let is_tree = (chunk.kind == ChunkKind::Tree).into();
        Self { name, len, checksum, is_tree, id: chunk.id.0, key: chunk.key.0 }
    }
}

struct Checker<'c, 'a> {
    progress: &'c Progress,
    parent: &'c ParentSnapshot<'a>,
    inventory: &'c Inventory<'a>,
    receipts: Sorter<u64>,
}

impl Recalled {
    /// `None` if there is no log, as on most nights.
    pub fn of<'a>(
        progress: &Progress,
        parent: &ParentSnapshot<'a>,
        inventory: &Inventory<'a>,
    ) -> Option<Self> {
        let log = File::options().read(true).write(true).open(progress.path()).ok()?;
        let mut checker = Checker { progress, parent, inventory, receipts: scratch(progress, "receipts") };
        let recalled = checker.load_receipts(&log).and_then(|()| checker.check_notes());
        recalled
            .inspect_err(|error| tracing::debug!(%error, "the stopped backup's files are read again"))
            .ok()
    }

    pub fn find(&self, name: &[u8; 16]) -> Option<Note> {
        let rows = self.0.find(&[key_of(name)]).ok()?;
        let Row { len, checksum, is_tree, id, key, .. } = rows.into_iter().find(|row| row.name == *name)?;
        let kind = if is_tree == 1 { ChunkKind::Tree } else { ChunkKind::Data };
        Some(Note { name: *name, len, checksum, chunk: ChunkRef { kind, id: ChunkId(id), key: Key(key) } })
    }
}

fn scratch<T: Record>(progress: &Progress, suffix: &str) -> Sorter<T> {
    let (folder, name) =
        (progress.path().with_file_name(""), progress.path().file_name().unwrap_or_default());
    Sorter::new(OsDisk::named(&folder), format!("{}.{suffix}", name.display()), TABLE_BYTES.get())
}

impl Checker<'_, '_> {
    fn load_receipts(&mut self, log: &File) -> Result<()> {
        let (mut frames, mut sound_bytes) = (BufReader::new(log), 0);
        while let Some((frame, len)) = Frame::read(&mut frames) {
            self.receipts.add(&frame.receipts)?;
            sound_bytes += len;
            // What a stopped backup had taken from the parent has no receipt.
            self.inventory.expect(frame.notes.iter().map(|note| note.len.div_ceil(USUAL_CHUNK_BYTES)).sum());
        }
        self.receipts.sort();
        // What this run appends would be out of reach behind any damage.
        log.set_len(sound_bytes).ok();
        Ok(())
    }

    fn check_notes(&self) -> Result<Recalled> {
        let mut rows = scratch(self.progress, "notes");
        let mut frames = File::open(self.progress.path()).ok().map(BufReader::new);
        while let Some((frame, _)) = frames.as_mut().and_then(Frame::read) {
            for notes in frame.notes.chunks(BATCH_CHUNKS).take_while(|_| !self.parent.report.is_stopped()) {
                let held = self.may_refer_to(&Vec::from_iter(notes.iter().map(|note| note.chunk)))?;
                let mut trees = Vec::new();
                for (note, is_held) in notes.iter().zip(held) {
                    let is_cached = || self.parent.cache.is_some_and(|cache| cache.lists(&note.chunk.id));
                    match note.chunk.kind {
                        ChunkKind::Data if is_held => rows.add(&[note.into()])?,
                        ChunkKind::Tree if is_held || is_cached() => trees.push(note),
                        _ => {}
                    }
                }
                let mut trees = trees.into_iter().peekable();
                while trees.peek().is_some() {
                    rows.add(&self.check_trees(&mut trees)?)?;
                }
            }
        }
        rows.sort();
        Ok(Recalled(rows))
    }

    /// Takes a batch of `notes`, and keeps those that lack nothing. A tree says nothing about its children (rule 6).
    ///
    /// A busy link may never get round to the pack of tree nodes, so those that it lacks are stored from the file cache.
    fn check_trees<'n>(&self, notes: &mut impl Iterator<Item = &'n Note>) -> Result<Vec<Row>> {
        let (mut chunks, mut complete) = (Vec::new(), Vec::new());
        while chunks.len() < BATCH_CHUNKS
            && let Some(note) = notes.next()
        {
            let (first, top) = (chunks.len(), Extent { len: note.len, chunk: Some(note.chunk) });
            let is_complete =
                self.parent.visit_extents(top, 0..top.len, |_, region| chunks.extend(region.chunks()));
            complete.extend(is_complete.then_some((note, first..chunks.len())));
        }
        let held = self.may_refer_to(&chunks)?;
        let (mut rows, mut offers) = (Vec::new(), Vec::new());
        for (note, numbers) in complete {
            let cached =
                |chunk: ChunkRef| self.parent.cache.filter(|_| chunk.kind == ChunkKind::Tree)?.get(&chunk);
            let lacking = numbers.filter(|&number| !held[number]).map(|number| cached(chunks[number]));
            if let Some(nodes) = lacking.collect::<Option<Vec<_>>>() {
                offers.extend(nodes.into_iter().map(Offer::from));
                rows.push(note.into());
            }
        }
        self.ask(offers, |destination, offers| destination.store(offers)).map(|()| rows)
    }

    /// Trouble with the store ends the pass.
    fn ask<Q, A: Default>(
        &self,
        items: Vec<Q>,
        call: impl FnOnce(&dyn Destination, Vec<Q>) -> Result<A>,
    ) -> Result<A> {
        let Some(destination) = self.parent.destination.filter(|_| !items.is_empty()) else {
            return Ok(A::default());
        };
        call(destination, items).inspect_err(|error| self.parent.report.fail(error.clone()))
    }

    /// Any host can publish any bytes under an id, so a copy counts only with a receipt for that very pack (rule 8).
    fn may_refer_to(&self, chunks: &[ChunkRef]) -> Result<Vec<bool>> {
        let inherited = self.inventory.inherited(chunks.iter().copied());
        let others = Vec::from_iter(chunks.iter().copied().filter(|chunk| !inherited.contains(&chunk.id)));
        let packs = self.ask(others.clone(), |destination, others| destination.locate(&others))?;
        let receipt = |(chunk, pack): (&ChunkRef, Option<_>)| Some(self.progress.receipt(&chunk.id, pack?));
        let needed = Vec::from_iter(others.iter().zip(packs).map(receipt));
        let mut sorted = Vec::from_iter(needed.iter().flatten().copied());
        sorted.sort_unstable();
        let found = self.receipts.find(&sorted)?;
        let mut answers =
            needed.iter().map(|needed| needed.is_some_and(|it| found.binary_search(&it).is_ok()));
        Ok(chunks.iter().map(|chunk| inherited.contains(&chunk.id) || answers.next() == Some(true)).collect())
    }
}
