//! Tells a request for a writer that arrives after that writer has done its work. The ledger knows a nonce only while
//! its writer is open, and would open another, which nobody uses and which then counts as a failed backup.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{Principal, Result, WriterId};
use cairn_ledger::{Command, Outcome};
use cairn_ledger_client::Lease;

/// Several nights' worth. A late request is late by minutes.
const WRITERS_KEPT: usize = 32_768;

#[derive(Default)]
pub(crate) struct Openings {
    nonces: BTreeMap<WriterId, (Principal, u64)>,
    /// The nonces of the writers that their owners have ended. An evicted writer's owner may still await its answer.
    spent: BTreeSet<u64>,
}

/// What a command has to do with the life of a writer.
#[derive(Clone, Copy)]
pub(crate) enum Step {
    Open(u64),
    End(WriterId),
}

impl Step {
    pub fn of(command: &Command) -> Option<Self> {
        match command {
            Command::Open { nonce, .. } | Command::OpenBackup { nonce, .. } => Some(Self::Open(*nonce)),
            Command::Close(writer) => Some(Self::End(*writer)),
            Command::Finish { snapshot, .. } => Some(Self::End(snapshot.writer)),
            _ => None,
        }
    }
}

impl Openings {
    /// Call it before the command is proposed, and [`Openings::note`] after.
    pub fn check(&mut self, by: Principal, step: Step) -> Result<()> {
        match step {
            Step::Open(nonce) => {
                if self.spent.contains(&nonce) {
                    return Err(Lease::spent_nonce());
                }
            }
            Step::End(writer) => {
                let own = self.nonces.get(&writer).filter(|(owner, _)| *owner == by);
                self.spent.extend(own.map(|(_, nonce)| nonce));
            }
        }
        Ok(())
    }

    pub fn note(&mut self, by: Principal, step: Step, outcome: &Outcome) {
        if let (Step::Open(nonce), Outcome::Opened(opened)) = (step, outcome) {
            self.nonces.insert(opened.writer, (by, nonce));
        }
        if self.nonces.len() > WRITERS_KEPT
            && let Some((_, (_, nonce))) = self.nonces.pop_first()
        {
            self.spent.remove(&nonce);
        }
    }
}
