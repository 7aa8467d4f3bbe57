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

use crate::{Command, Ledger, Sums};

/// A node that is further behind than this asks for a new mark.
const KEPT_MARKS: usize = 4;

pub type Digest = [u8; 32];

impl Command {
    /// Every level has this command, and at every level it does nothing.
    pub const MARK: Self = Self::MarkFound(Vec::new());
}

/// The state that was hashed last, and its sums.
type LastHashed = Arc<Mutex<Option<(Ledger, Sums)>>>;

pub struct Mark {
    position: Position,
    pub has_catalog: bool,
    state: Mutex<Option<Ledger>>,
    last_hashed: LastHashed,
    digest: OnceLock<Digest>,
}

impl Mark {
    /// The first call reads the rows that differ from those of the mark that was hashed last.
    pub fn digest(&self) -> Digest {
        *self.digest.get_or_init(|| {
            let state = self.state.lock().take().expect("it is taken once");
            let mut last = self.last_hashed.lock();
            let sums = state.sums(last.as_ref().map(|(state, sums)| (state, *sums)));
            *last = Some((state, sums));
            let halves = [sums.placement, sums.catalog].map(u128::to_le_bytes);
            halves.as_flattened().try_into().expect("two sums fill a digest")
        })
    }

    /// Whether the voters' digest confirms all that this replica has. Call [`Mark::digest`] first, where that may block.
    pub fn agrees_with(&self, theirs: &Digest) -> bool {
        let len = if self.has_catalog { size_of::<Digest>() } else { size_of::<u128>() };
        self.digest()[..len] == theirs[..len]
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
    last_hashed: Mutex<LastHashed>,
    /// Somebody waits for a comparison at this position or later.
    pub wanted: watch::Sender<Position>,
    pub verdict: watch::Sender<Verdict>,
}

impl Digests {
    pub fn keep(&self, ledger: &Ledger) {
        let mark = Mark {
            position: ledger.position(),
            has_catalog: ledger.has_catalog(),
            last_hashed: self.last_hashed.lock().clone(),
            state: Some(ledger.clone()).into(),
            digest: OnceLock::new(),
        };
        let mut marks = self.marks.lock();
        if marks.len() == KEPT_MARKS {
            marks.pop_front();
        }
        marks.push_back(Arc::new(mark));
    }

    /// Has the next mark hashed from all its rows. Only that finds a row which has been damaged in memory and not changed since.
    pub fn hash_all_again(&self) {
        *self.last_hashed.lock() = LastHashed::default();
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
