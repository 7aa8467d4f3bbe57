//! A writer has one history, and the ledger's record of it is the truth (rule 26).
//!
//! A virtual machine can go back to an image of its memory while its backup is open. It then uses names again, and
//! relies on packs that it has since told the collector it doesn't need. It can't know that, so the ledger must.
//!
//! # Rule 26: The ledger's record of a writer is the truth
//!
//! Each commit of a backup names a hash of the commits before it, and counts only if it is the next one or repeats the
//! last. No part of a commit is ever dropped. A node compares a repeated shard with the one that it holds. A writer
//! that fails either test is fenced.
//!
//! A host also tells the leader how far it has seen the ledger come, and a leader that is behind that refuses it.

use cairn_core::{Error, Numbered, ObjectRef, Principal, Result, WriterId, ensure, error, numbered};
use serde::{Deserialize, Serialize};

use super::{Batch, Command, Ledger, PackSet};

/// A hash of all the commands that a writer has committed in turn. The default stands for none.
///
/// A count wouldn't tell a repeat from another command in the same place, and nor would a random number, since a
/// machine that goes back draws the same ones again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History([u8; 16]);

/// Places a command in its writer's history.
#[derive(Clone, Copy, Debug, PartialEq, Numbered)]
pub struct Link {
    pub writer: WriterId,
    pub before: History,
    pub after: History,
}

impl Link {
    pub fn new(writer: WriterId, before: History, command: &Command) -> Self {
        let hash = blake3::hash(&numbered::canonical(&(before, command)));
        Self { writer, before, after: History(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")) }
    }
}

/// A backup that gets this makes its pass again as a new writer, which is always safe.
pub fn gone_back(writer: WriterId) -> Error {
    error!(
        Fenced,
        "writer {writer} contradicts what it did before, as when a virtual machine goes back to a snapshot of its memory"
    )
}

impl Ledger {
    /// Whether the command is the last that its writer committed. It is refused unless it is that or the next.
    pub(super) fn is_repeat(&self, by: Principal, link: Link) -> Result<bool> {
        // A writer that has finished is settled, and the command itself must then say whether it is a repeat.
        if self.is_settled(link.writer) {
            return Ok(false);
        }
        // A writer that opened below level 3 has a past that nobody recorded.
        match self.open_writer(by, link.writer)?.history {
            Some(history) if history == link.after => Ok(true),
            Some(history) if history != link.before => Err(gone_back(link.writer)),
            _ => Ok(false),
        }
    }

    pub(super) fn extend_history(&mut self, link: Link) {
        if let Some(writer) = self.writers.get_mut(&link.writer) {
            writer.history = Some(link.after);
        }
    }

    /// Refuses a batch of which some part would have no effect, unless none of it has.
    pub(super) fn check_batch_is_whole(&self, id: WriterId, batch: &Batch) -> Result<()> {
        let is_new = |segment| !self.writers[&id].has_committed(segment);
        let is_repeat = !batch.segments.iter().any(is_new);
        let fits = |pack: &ObjectRef| self.packs.group_of(pack.id) == is_repeat.then_some(pack.group);
        let names: PackSet = batch.packs.iter().map(|pack| pack.id).collect();
        let is_whole = names.len() == batch.packs.len()
            && batch.packs.iter().all(fits)
            && batch.segments.iter().all(|segment| match self.segments.get(segment.object.id) {
                _ if !is_repeat => is_new(segment),
                listed => listed.is_none_or(|listed| listed == segment),
            });
        is_whole.then_some(()).ok_or_else(|| gone_back(id))
    }

    /// Refuses pins that come too late to keep their packs.
    pub(super) fn check_pins_hold(&self, id: WriterId, pins: &PackSet) -> Result<()> {
        let round = self.collection.as_ref();
        let is_doomed = |pack| {
            self.packs.condemned().contains(pack) && round.is_some_and(|round| round.will_retire(pack))
        };
        ensure!(
            pins.iter().all(|pack| self.packs.is_live(*pack) && !is_doomed(pack)),
            Fenced,
            "{}",
            gone_back(id)
        );
        Ok(())
    }
}
