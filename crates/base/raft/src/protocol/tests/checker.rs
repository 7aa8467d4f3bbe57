//! Raft's safety properties, checked from outside after every step.

use std::collections::BTreeMap;

use bytes::Bytes;
use cairn_core::{NodeId, envelope};

use crate::{
    log::{Entry, Index, Term},
    protocol::Protocol,
};

pub type Verdict = Result<(), String>;

#[derive(Default)]
pub struct Checker {
    leaders: BTreeMap<Term, NodeId>,
    /// Every entry after the first snapshot that any node has ever held as committed.
    committed: Vec<Entry>,
}

impl Checker {
    pub const FIRST_SNAPSHOT: Index = 1;

    pub fn commit(&self) -> Index {
        Self::FIRST_SNAPSHOT + self.committed.len() as u64
    }

    /// How many elections and commits there have been.
    pub fn milestones(&self) -> (usize, usize) {
        (self.leaders.len(), self.committed.len())
    }

    /// The state of a machine that has applied the log up to `index`. It takes a few pages.
    pub fn state_at(&self, index: Index) -> Bytes {
        let history = envelope::encode(&self.committed[..(index - Self::FIRST_SNAPSHOT) as usize]);
        envelope::checksum(&history).to_le_bytes().repeat(120).into()
    }

    /// Checks what the node has committed since `applied`.
    pub fn check(&mut self, protocol: &Protocol, applied: &mut Index) -> Verdict {
        let (node, term, log) = (protocol.me, protocol.term(), protocol.log());
        if protocol.leader() == Some(node) && *self.leaders.entry(term).or_insert(node) != node {
            return Err(format!("nodes {node} and {} both led term {term}", self.leaders[&term]));
        }
        if protocol.is_contradicted() {
            return Err(format!("node {node} was sent a log that contradicts its commits"));
        }
        let snapshot = log.snapshot();
        if *applied < snapshot.last.index {
            if snapshot.state != self.state_at(snapshot.last.index) {
                return Err(format!("node {node} has a wrong snapshot"));
            }
            *applied = snapshot.last.index;
        }
        for (index, entry) in (*applied + 1..=protocol.commit()).zip(log.entries_from(*applied + 1)) {
            match self.committed.get((index - Self::FIRST_SNAPSHOT - 1) as usize) {
                None => self.committed.push(entry.clone()),
                Some(first) if first == entry => {}
                Some(first) => {
                    return Err(format!("node {node} committed {entry:?} at {index}, over {first:?}"));
                }
            }
        }
        *applied = protocol.commit().max(*applied);
        Ok(())
    }
}
