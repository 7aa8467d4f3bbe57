//! What a replica knows of whether it agrees with the others. The service's `comparing.rs` does the comparing.
//!
//! A *mark* is a log entry that changes nothing. Every replica keeps its state as of the last few marks, which costs
//! little because the large maps share their nodes, and hashes one when it is asked to.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
};

use cairn_core::{Position, Result, error};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{Command, Ledger};

/// A node that is further behind than this asks for a new mark.
const KEPT_MARKS: usize = 4;

pub type Digest = [u8; 32];

impl Command {
    /// Every level has this command, and at every level it does nothing.
    pub const MARK: Self = Self::MarkFound(Vec::new());

    /// Whether a wrong one could make sound replicas delete something.
    pub fn leads_to_deletion(&self) -> bool {
        matches!(
            self,
            Self::Condemn { .. }
                | Self::CondemnListed { .. }
                | Self::Mark { .. }
                | Self::Retire { .. }
                | Self::Swap { .. }
                | Self::Settle { .. }
                | Self::MoveRecord { .. }
                | Self::Filled { .. }
                | Self::Forget(_)
                | Self::Discard { .. }
                | Self::EndRecovery
                | Self::RemoveHost(_)
        )
    }
}

pub struct Mark {
    position: Position,
    state: Mutex<Option<Ledger>>,
    digest: OnceLock<Digest>,
}

impl Mark {
    /// The first call reads the whole state. It hashes the stored form, which all builds at one level share.
    pub fn digest(&self) -> Digest {
        let hash = || blake3::hash(&self.state.lock().take().expect("it is taken once").encode()).into();
        *self.digest.get_or_init(hash)
    }
}

/// The result of the last comparison.
#[derive(Clone, Copy, Default)]
pub struct Verdict {
    pub position: Position,
    pub differs: bool,
}

#[derive(Default)]
pub struct Digests {
    marks: Mutex<VecDeque<Arc<Mark>>>,
    /// Somebody waits for a comparison at this position or later.
    pub wanted: watch::Sender<Position>,
    pub verdict: watch::Sender<Verdict>,
}

impl Digests {
    pub fn keep(&self, ledger: &Ledger) {
        let mark =
            Mark { position: ledger.position(), state: Some(ledger.clone()).into(), digest: OnceLock::new() };
        let mut marks = self.marks.lock();
        if marks.len() == KEPT_MARKS {
            marks.pop_front();
        }
        marks.push_back(Arc::new(mark));
    }

    pub fn last_mark(&self) -> Position {
        self.marks.lock().back().map(|mark| mark.position).unwrap_or_default()
    }

    pub fn mark_at(&self, position: Position) -> Option<Arc<Mark>> {
        self.marks.lock().iter().find(|mark| mark.position == position).cloned()
    }

    pub async fn confirm(&self, position: Position) -> Result<()> {
        self.wanted.send_if_modified(|wanted| std::mem::replace(wanted, position.max(*wanted)) < position);
        let mut verdicts = self.verdict.subscribe();
        let verdict = verdicts.wait_for(|verdict| verdict.differs || verdict.position >= position).await;
        if verdict.expect("we hold the sender").differs { Err(divergence()) } else { Ok(()) }
    }
}

pub fn divergence() -> cairn_core::Error {
    error!(
        Corrupt,
        "a node's copy of the ledger differs from the others', so it may delete nothing; see `cairn status`"
    )
}
