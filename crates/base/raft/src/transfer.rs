//! Copying a log in bounded pieces: to a follower, to a restarted voter, or to a node that only observes.

use bytes::Bytes;
use cairn_core::envelope;
use serde::{Deserialize, Serialize};

use crate::log::{Entry, EntryId, Index, Log, Snapshot};

/// Small enough not to hold up a heartbeat on the same connection. Tests use many pieces.
pub const PIECE_BYTES: usize = if cfg!(test) { 200 } else { 512 << 10 };

/// What a receiver wants next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub next: Index,
    /// The checksum of the snapshot that it has begun to receive, and how many bytes of it it has.
    pub partial: (u32, u64),
}

impl Cursor {
    pub fn at(next: Index) -> Self {
        Self { next, ..Self::default() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Piece {
    Entries { previous: EntryId, entries: Vec<Entry>, commit: Index },
    Page(Page),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// The snapshot, with only this page of its state.
    pub part: Snapshot,
    offset: u64,
    is_last: bool,
}

impl Piece {
    /// The piece of `log` at `cursor`, with no entry past `through`.
    pub fn of(log: &Log, cursor: Cursor, through: Index, commit: Index) -> Self {
        let Some(previous) = log.id_at(cursor.next.saturating_sub(1).min(through)) else {
            return Self::Page(Page::of(log.snapshot(), cursor));
        };
        let mut bytes = 0;
        let has_room = |entry: &&Entry| {
            let has_room = bytes < PIECE_BYTES;
            bytes += entry.weight_bytes();
            has_room
        };
        let wanted = log.entries_from(previous.index + 1).take((through - previous.index) as usize);
        Self::Entries { previous, entries: wanted.take_while(has_room).cloned().collect(), commit }
    }
}

impl Page {
    fn of(snapshot: &Snapshot, cursor: Cursor) -> Self {
        let (checksum, offset) = cursor.partial;
        let len = snapshot.state.len();
        let start = if checksum == snapshot.checksum { (offset as usize).min(len) } else { 0 };
        let end = len.min(start + PIECE_BYTES);
        let part = Snapshot { state: snapshot.state.slice(start..end), ..snapshot.clone() };
        Self { part, offset: start as u64, is_last: end == len }
    }
}

/// Puts a snapshot together from its pages.
#[derive(Default)]
pub struct Assembly {
    checksum: u32,
    state: Vec<u8>,
}

impl Assembly {
    pub fn cursor(&self, next: Index) -> Cursor {
        Cursor { next, partial: (self.checksum, self.state.len() as u64) }
    }

    /// Ignores a page that is out of turn. Returns the snapshot once it is whole.
    pub fn add(&mut self, page: Page) -> Option<Snapshot> {
        if page.part.checksum != self.checksum {
            *self = Self { checksum: page.part.checksum, state: Vec::new() };
        }
        if page.offset != self.state.len() as u64 {
            return None;
        }
        self.state.extend_from_slice(&page.part.state);
        if !page.is_last {
            return None;
        }
        let state = Bytes::from(std::mem::take(self).state);
        (envelope::checksum(&state) == page.part.checksum).then_some(Snapshot { state, ..page.part })
    }
}
