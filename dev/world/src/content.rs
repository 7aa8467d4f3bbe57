//! The bytes of one simulated file, as cached and as durable.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use crate::{Cost, Dice, arm::JOURNAL_SEEKS};

pub const PAGE_BYTES: u64 = 4096;

/// A sparse file. Clones share pages.
#[derive(Clone, Default)]
pub struct Content {
    pub len: u64,
    pages: BTreeMap<u64, Arc<[u8; PAGE_BYTES as usize]>>,
}

#[derive(Clone)]
pub enum Edit {
    Write { offset: u64, bytes: Vec<u8> },
    Resize(u64),
    Punch(Range<u64>),
}

/// Cuts a stretch of a file at page boundaries: (page, part of that page, part of the stretch).
fn pieces(offset: u64, len: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let at = offset + done as u64;
        let start = (at % PAGE_BYTES) as usize;
        let step = (PAGE_BYTES as usize - start).min(len - done);
        done += step;
        (step > 0).then(|| (at / PAGE_BYTES, start..start + step, done - step..done))
    })
}

impl Content {
    pub fn used_bytes(&self) -> u64 {
        self.pages.len() as u64 * PAGE_BYTES
    }

    /// The space that a write would newly take.
    pub fn growth_bytes(&self, offset: u64, len: usize) -> u64 {
        pieces(offset, len).filter(|(page, ..)| !self.pages.contains_key(page)).count() as u64 * PAGE_BYTES
    }

    pub fn read(&self, buffer: &mut [u8], offset: u64) {
        for (page, within, part) in pieces(offset, buffer.len()) {
            match self.pages.get(&page) {
                Some(page) => buffer[part].copy_from_slice(&page[within]),
                None => buffer[part].fill(0),
            }
        }
    }

    fn write(&mut self, bytes: &[u8], offset: u64) {
        for (page, within, part) in pieces(offset, bytes.len()) {
            let page = self.pages.entry(page).or_insert_with(|| Arc::new([0; _]));
            Arc::make_mut(page)[within].copy_from_slice(&bytes[part]);
        }
        self.len = self.len.max(offset + bytes.len() as u64);
    }

    fn punch(&mut self, hole: Range<u64>) {
        self.pages.retain(|page, bytes| {
            let start = page * PAGE_BYTES;
            let within = |at: u64| at.saturating_sub(start).min(PAGE_BYTES) as usize;
            let zeroed = within(hole.start)..within(hole.end);
            let survives = zeroed.len() < PAGE_BYTES as usize;
            if survives && !zeroed.is_empty() {
                Arc::make_mut(bytes)[zeroed].fill(0);
            }
            survives
        });
    }

    fn apply(&mut self, edit: &Edit) {
        match edit {
            Edit::Write { offset, bytes } => self.write(bytes, *offset),
            Edit::Punch(hole) => self.punch(hole.clone()),
            Edit::Resize(len) => {
                self.punch(*len..u64::MAX);
                self.len = *len;
            }
        }
    }
}

#[derive(Default)]
pub struct Inode {
    pub cached: Content,
    pub durable: Content,
    unsynced: Vec<Edit>,
}

impl Inode {
    pub fn holding(content: Content) -> Self {
        Self { cached: content.clone(), durable: content, unsynced: Vec::new() }
    }

    pub fn edit(&mut self, edit: Edit) {
        self.cached.apply(&edit);
        self.unsynced.push(edit);
    }

    pub fn sync(&mut self) -> Cost {
        let layout = |content: &Content| (content.len, content.used_bytes());
        let (before, mut bytes) = (layout(&self.durable), 0);
        for edit in self.unsynced.drain(..) {
            self.durable.apply(&edit);
            if let Edit::Write { bytes: written, .. } = edit {
                bytes += written.len() as u64;
            }
        }
        Cost { seeks: 1 + if layout(&self.durable) == before { 0 } else { JOURNAL_SEEKS }, bytes }
    }

    /// Linux marks the pages clean: they can still be read, but no later sync writes them.
    pub fn fail_sync(&mut self) {
        self.unsynced.clear();
    }

    /// Keeps each unsynced edit with probability `survival`, and then a write perhaps only in part.
    pub fn lose_power(&mut self, dice: &Dice, survival: f64) {
        for edit in self.unsynced.drain(..).filter(|_| dice.chance(survival)) {
            match &edit {
                Edit::Write { offset, bytes } if !dice.chance(survival) => {
                    let end = dice.below(bytes.len() + 1);
                    let start = if dice.chance(0.5) { 0 } else { dice.below(end) };
                    self.durable.write(&bytes[start..end], offset + start as u64);
                    if dice.chance(0.5) {
                        self.durable.len = self.durable.len.max(offset + bytes.len() as u64);
                    }
                }
                whole => self.durable.apply(whole),
            }
        }
        self.cached = self.durable.clone();
    }

    /// Inverts the byte at `offset`, if the file is that long.
    pub fn rot(&mut self, offset: u64) {
        for content in
            [&mut self.cached, &mut self.durable].into_iter().filter(|content| offset < content.len)
        {
            let mut byte = [0];
            content.read(&mut byte, offset);
            content.write(&[!byte[0]], offset);
        }
    }
}
