//! A ledger that has gone back in time, because more voters came back with old disks than rule 20 bears.
//!
//! It would issue writer numbers again. Pack ids would then recur, so a client's cache would vouch for another
//! host's pack, and nodes would sweep away confirmed backups. Those are still on the disks, so the ledger halts
//! until `cairn recover` has made a new one from them.

use std::{collections::BTreeSet, ops::Range};

use cairn_core::{LedgerId, Level, Position, Principal, Result, Timestamp, WriterId, ensure};
use serde::{Deserialize, Serialize};

use super::{Actor, Command, Ledger, Lineage, Recovery, Remnant, Role};

/// An image that lacks more of the lone voter's deeds than this can't be shown to be harmless.
const SINGLE_VOTER_COMMITS_KEPT: usize = 1024;

/// A commit that someone may rely on. Two histories that have the same one agree up to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deed(Position, Timestamp);

/// How far a ledger had come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestone {
    ledger: LedgerId,
    predecessors: BTreeSet<LedgerId>,
    pub position: Position,
    /// Elections raise the position too, so that alone may hide a few lost commits.
    last_writer: WriterId,
    /// From three nodes up there are several voters.
    had_other_voters: bool,
    /// The term and index of an entry that was applied by then. An election that takes its place has another term.
    #[serde(skip)]
    pub entry: Option<(u64, u64)>,
}

impl Milestone {
    /// Whether it is a lone voter's, of a history that was given up at this position.
    pub fn was_given_up(&self, (ledger, position): (LedgerId, Position)) -> bool {
        self.ledger == ledger && self.position <= position && !self.had_other_voters
    }

    pub fn ledger(&self) -> LedgerId {
        self.ledger
    }

    /// Its ledger, and those that this took over from.
    pub fn lineage(&self) -> impl Iterator<Item = LedgerId> {
        self.predecessors.iter().copied().chain([self.ledger])
    }

    /// Whether a copy of the ledger lacks some of the commits that this has seen.
    pub fn is_beyond(&self, copy: &Remnant) -> bool {
        let is_behind =
            copy.position < self.position || copy.last_writer.is_some_and(|last| last < self.last_writer);
        self.ledger == copy.map.ledger && is_behind || self.predecessors.contains(&copy.map.ledger)
    }

    /// A log that ends before this, and says that its node is the only voter, dates from before the cluster grew.
    pub fn least_to_lead_alone(&self) -> Option<(LedgerId, u64)> {
        self.had_other_voters.then_some((self.ledger, self.position.0))
    }
}

impl Ledger {
    pub fn milestone(&self) -> Milestone {
        Milestone {
            ledger: self.id(),
            predecessors: self.lineage.predecessors.clone(),
            position: self.position,
            last_writer: self.last_writer,
            had_other_voters: self.has_several_voters(),
            entry: None,
        }
    }

    /// In a replica that has caught up, this proves that the ledger has gone back.
    pub fn falls_short_of(&self, seen: &Milestone) -> bool {
        let is_behind = self.position < seen.position || self.last_writer < seen.last_writer;
        seen.ledger == self.id() && is_behind || seen.predecessors.contains(&self.id())
    }

    pub fn has_several_voters(&self) -> bool {
        self.map.members().count() >= 3
    }

    /// Oldest first. What nodes note of themselves is no deed, since they do that at every start.
    pub fn single_voter_commits(&self) -> impl DoubleEndedIterator<Item = Deed> {
        self.single_voter_commits.iter().copied()
    }

    pub(super) fn note_single_voter_commit(&mut self, by: Principal, time: Timestamp, command: &Command) {
        let is_deed = !matches!(by, Principal::Node(_))
            || command.is_change()
            || matches!(command, Command::Open { .. });
        if is_deed && self.level() >= Level::FOURTH && !self.has_several_voters() {
            self.single_voter_commits.push_back(Deed(self.position, time));
            if self.single_voter_commits.len() > SINGLE_VOTER_COMMITS_KEPT {
                self.single_voter_commits.pop_front();
            }
        }
    }

    /// For an old image of a lone voter, given the deeds of the history that went on. If the image has stored no snapshot and no pack,
    /// and taken no person's change, since the last deed that both have, nothing is lost with it. The result then has the writers that
    /// it may have opened since, whose numbers the other history has used for other objects.
    pub fn writers_to_give_up(&self, theirs: &[Deed]) -> Option<Range<WriterId>> {
        let (deeds_since, Deed(parting, _)) =
            self.single_voter_commits().rev().enumerate().find(|(_, deed)| theirs.contains(deed))?;
        // Each opening is a deed.
        let end = self.last_writer.0 + 1;
        let writers = WriterId(end.saturating_sub(deeds_since as u64))..WriterId(end);
        let has_gained = self.has_change_after(parting)
            || self.snapshots.kept().any(|snapshot| snapshot.committed > parting)
            || self.packs.iter().any(|(pack, _)| writers.contains(&pack.writer()));
        (!has_gained).then_some(writers)
    }

    /// Whether a person has changed anything since.
    pub fn has_change_after(&self, position: Position) -> bool {
        let people = self.audit.trails.iter().filter(|(actor, _)| **actor != Actor::Cluster);
        let mut events = people.flat_map(|(_, trail)| &trail.events);
        events.any(|event| event.position > position && event.command.is_change())
    }

    /// Whether this is a first ledger that has yet to issue any writer. No stored object, and no cache, rests on it.
    pub fn is_blank(&self) -> bool {
        self.is_initialised() && self.last_writer == WriterId(0)
    }

    pub fn is_halted(&self) -> bool {
        self.recovery == Some(Recovery::Needed)
    }

    /// Whether a node has halted this very ledger, which it does only on proof of a rollback. The catalog records that from level 7.
    pub fn has_gone_back(&self) -> bool {
        let events = self.audit.trails.get(&Actor::Cluster).into_iter().flat_map(|trail| &trail.events);
        events.rev().any(|event| {
            event.command == Command::Halt
                && Lineage::generation_at(event.position) == Lineage::generation_at(self.position)
        })
    }

    pub fn check_not_halted(&self) -> Result<()> {
        ensure!(
            !self.is_halted(),
            NeedsRecovery,
            "the ledger has halted, because nodes came back with old disks or a recovery has begun; the admin must run `cairn recover`"
        );
        Ok(())
    }

    /// The nodes' own jobs stop too, since what they wrote could take the name of an object that is stored.
    pub(super) fn check_halt_allows(&self, by: Principal, command: &Command) -> Result<()> {
        match command {
            Command::Halt
            | Command::SetNodeHealth { .. }
            | Command::RevokeHost(_)
            | Command::RevokeHostMember { .. }
            | Command::RevokeOperator(_)
            | Command::Close(_) => Ok(()),
            Command::Open { role: Role::Maintenance, .. } if by == Principal::Admin => Ok(()),
            _ => self.check_not_halted(),
        }
    }
}
