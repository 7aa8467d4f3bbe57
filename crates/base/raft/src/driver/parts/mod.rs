//! Observing only a part of a large state. Such an observer applies no commands. A voter sends it what they changed in that part.
//!
//! Voters apply entries in batches of their own, so their changes begin at different points. But every voter ends a batch at each
//! *anchor*. An observer keeps its part as of the last anchor too, and goes on from there when it turns to another voter.

mod feed;
mod file;
mod follower;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(super) use self::{feed::Feed, file::PartFile, follower::Follower};
use super::Machine;
use crate::{
    log::{EntryId, Index},
    transfer::PIECE_BYTES,
};

/// An anchor is an index that this divides.
const ANCHOR_SPACING: Index = 64;

/// The last index that a voter may apply in one batch with the entry after `applied`.
pub(super) fn next_anchor(applied: Index) -> Index {
    (applied + 1).next_multiple_of(ANCHOR_SPACING)
}

/// Names a state. The default names the empty one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Point {
    entry: EntryId,
    /// See [`Machine::stamp`].
    stamp: u64,
}

impl Point {
    fn of<M: Machine>(entry: EntryId, part: &M::Part) -> Self {
        Self { entry, stamp: M::stamp(part) }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Change {
    from: Point,
    to: Point,
    bytes: Bytes,
}

impl Change {
    /// The change from the empty state. It takes time that grows with the part.
    fn whole<M: Machine>(to: Point, part: &M::Part) -> Self {
        Self { from: Point::default(), to, bytes: M::encode_part(part) }
    }

    fn is_whole(&self) -> bool {
        self.from == Point::default()
    }

    fn ends_at_anchor(&self) -> bool {
        self.to.entry.index.is_multiple_of(ANCHOR_SPACING)
    }
}

/// What an observer says if it would take changes in place of entries.
#[derive(Serialize, Deserialize)]
pub(super) struct Wanted {
    head: Point,
    anchor: Point,
    /// The ends of the change that it has begun to receive, and how many bytes of it it has.
    begun: Option<(Point, Point, u64)>,
    /// Its machine has only the part, so entries are of no use to it.
    pub has_only_part: bool,
    /// It has applied entries here, and wants to know whether the voter's are the same.
    witnessed: Vec<Index>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Offered {
    /// They are empty if the observer's head is the voter's latest state, and `None` if the voter can offer nothing yet.
    slices: Option<Vec<Slice>>,
    /// The voter's entries at those indexes, as far as it has committed them and still has them.
    witnessed: Vec<EntryId>,
}

impl Offered {
    pub fn has_all_news(&self) -> bool {
        self.slices.as_ref().is_some_and(|slices| {
            let changes = || slices.iter().map(|slice| &slice.change);
            !changes().any(Change::is_whole)
                && changes().map(|change| change.bytes.len()).sum::<usize>() < PIECE_BYTES
        })
    }
}

#[derive(Serialize, Deserialize)]
struct Slice {
    /// It has only the bytes from `offset` on that fit the answer.
    change: Change,
    offset: u64,
    is_last: bool,
}

/// An observer's part, as far as it has come and at its last anchor.
pub(super) struct Parts<M: Machine> {
    head: (Point, M::Part),
    anchor: (Point, M::Part),
}

impl<M: Machine> Default for Parts<M> {
    fn default() -> Self {
        Self { head: Default::default(), anchor: Default::default() }
    }
}

impl<M: Machine> Parts<M> {
    /// After a failure, both are empty. `passed` is for [`Machine::change_part`].
    fn take_in(&mut self, change: &Change, passed: &mut Vec<M::Part>) -> cairn_core::Result<()> {
        let Self { head, anchor } = std::mem::take(self);
        let mut part = match change.from {
            _ if change.is_whole() => M::Part::default(),
            from if from == head.0 => head.1,
            from if from == anchor.0 => anchor.1.clone(),
            _ => return Err(cairn_core::error!(Corrupt, "a change to the ledger is out of turn")),
        };
        M::change_part(&mut part, &change.bytes, passed)?;
        self.head = (change.to, part);
        self.anchor = if change.is_whole() || change.ends_at_anchor() { self.head.clone() } else { anchor };
        Ok(())
    }
}
