//! The log in memory: a snapshot, and the entries around and after it.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use cairn_core::envelope;
use serde::{Deserialize, Serialize};

use crate::voters::Voters;

/// Rises with each election, and with each restart of a voter.
pub type Term = u64;
/// A place in the log.
pub type Index = u64;

/// Of the entries that are kept from before a snapshot. A count alone would let a run of large commands stay in memory.
const MAX_KEPT_BYTES: usize = 16 << 20;

/// Names an entry. Of two logs, the one whose last id is greater is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    pub term: Term,
    pub index: Index,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// A leader's first entry, which commits all that precede it.
    Blank,
    Command(Bytes),
    /// In force from the moment it is in a log, committed or not.
    Voters(Arc<Voters>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub term: Term,
    pub content: Content,
}

impl Entry {
    /// About how much memory it takes.
    pub fn weight_bytes(&self) -> usize {
        size_of::<Self>() + if let Content::Command(command) = &self.content { command.len() } else { 0 }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub last: EntryId,
    pub voters: Arc<Voters>,
    /// Of `state`. It tells apart snapshots whose pages arrive mixed.
    pub checksum: u32,
    pub state: Bytes,
}

impl Snapshot {
    pub fn new(last: EntryId, voters: Arc<Voters>, state: Bytes) -> Self {
        Self { last, voters, checksum: envelope::checksum(&state), state }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Log {
    snapshot: Snapshot,
    /// The entry before `entries`. It may be older than the snapshot.
    base: EntryId,
    entries: VecDeque<Entry>,
    /// The voters that entries after the snapshot set, in order.
    changes: Vec<(Index, Arc<Voters>)>,
}

impl Log {
    pub fn new(snapshot: Snapshot) -> Self {
        Self { base: snapshot.last, snapshot, ..Self::default() }
    }

    pub fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    pub fn first_index(&self) -> Index {
        self.base.index + 1
    }

    pub fn last(&self) -> EntryId {
        let term = self.entries.back().map_or(self.base.term, |entry| entry.term);
        EntryId { term, index: self.base.index + self.entries.len() as u64 }
    }

    pub fn id_at(&self, index: Index) -> Option<EntryId> {
        match index.checked_sub(self.base.index)? {
            0 => Some(self.base),
            after => self.entries.get(after as usize - 1).map(|entry| EntryId { term: entry.term, index }),
        }
    }

    pub fn holds(&self, id: EntryId) -> bool {
        self.id_at(id.index) == Some(id)
    }

    /// The entries from `first` on, which mustn't be before [`Log::first_index`].
    pub fn entries_from(&self, first: Index) -> impl Iterator<Item = &Entry> {
        self.entries.range(((first - self.first_index()) as usize).min(self.entries.len())..)
    }

    pub fn voters(&self) -> &Arc<Voters> {
        self.voters_at(Index::MAX)
    }

    pub fn voters_at(&self, index: Index) -> &Arc<Voters> {
        self.changes.iter().rfind(|(at, _)| *at <= index).map_or(&self.snapshot.voters, |(_, voters)| voters)
    }

    /// Where the voters last changed, or somewhere committed after that.
    pub fn voters_index(&self) -> Index {
        self.changes.last().map_or(self.snapshot.last.index, |(at, _)| *at)
    }

    pub fn push(&mut self, entry: Entry) -> Index {
        let index = self.last().index + 1;
        if let Content::Voters(voters) = &entry.content {
            self.changes.push((index, voters.clone()));
        }
        self.entries.push_back(entry);
        index
    }

    /// Drops the entries from `first` on.
    pub fn truncate(&mut self, first: Index) {
        assert!(first > self.snapshot.last.index, "a snapshot holds only committed entries");
        self.entries.truncate((first - self.first_index()) as usize);
        self.changes.retain(|(at, _)| *at < first);
    }

    /// Takes a newer snapshot of this same log. It keeps `keep` entries before it, so that a follower that is
    /// a little behind needs no snapshot.
    pub fn compact(&mut self, snapshot: Snapshot, keep: u64) {
        let older = self.entries.iter().take(snapshot.last.index.saturating_sub(self.base.index) as usize);
        let mut bytes = 0;
        let fitting = older.rev().take_while(|entry| {
            bytes += entry.weight_bytes();
            bytes <= MAX_KEPT_BYTES
        });
        let keep = keep.min(fitting.count() as u64);
        if let Some(base) = self.id_at(snapshot.last.index.saturating_sub(keep)) {
            self.entries.drain(..(base.index - self.base.index) as usize);
            self.base = base;
        }
        self.changes.retain(|(at, _)| *at > snapshot.last.index);
        self.snapshot = snapshot;
    }
}

#[test]
fn compaction_keeps_only_so_many_bytes_of_older_entries() {
    for (command_bytes, first_kept) in [(100, 51), (1 << 20, 86)] {
        let (mut log, command) = (Log::default(), Bytes::from(vec![0; command_bytes]));
        for _ in 0..110 {
            log.push(Entry { term: 1, content: Content::Command(command.clone()) });
        }
        log.compact(Snapshot::new(EntryId { term: 1, index: 100 }, Arc::default(), Bytes::new()), 50);
        assert_eq!((log.first_index(), log.last().index), (first_kept, 110));
    }
}
