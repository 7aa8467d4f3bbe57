//! Feeding committed entries to the machine, from this node's log or another's, and taking snapshots.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::{Context, Level, Result};
use cairn_env::Task;
use futures::FutureExt;
use tokio::time::sleep;

use super::{DISK_RETRY_PAUSE, Machine, Raft, level_of, observing::Observer};
use crate::{
    log::{Content, Entry, EntryId, Index, Snapshot},
    storage::check_level,
    transfer::{Cursor, Piece},
};

/// Entries kept from before a snapshot: a few seconds' worth at peak.
const KEPT_ENTRIES: u64 = if cfg!(test) { 4 } else { 10_000 };
const FORK_PAUSE: Duration = Duration::from_secs(10);

/// Committed steps, beginning with the next that the machine needs.
pub(super) enum Committed {
    Entries { previous: EntryId, entries: Vec<Entry> },
    Snapshot(Snapshot),
}

impl Committed {
    /// Whether no log can hold both these and `other`. Terms never fall along a log.
    fn contradicts(&self, other: EntryId) -> bool {
        let clashes = |EntryId { term, index }| {
            index >= other.index && term < other.term || index <= other.index && term > other.term
        };
        match self {
            Self::Entries { previous, entries } => (previous.index + 1..)
                .zip(entries)
                .any(|(index, entry)| clashes(EntryId { term: entry.term, index })),
            Self::Snapshot(snapshot) => clashes(snapshot.last),
        }
    }

    fn last(&self) -> EntryId {
        match self {
            Self::Entries { previous, entries } => EntryId {
                term: entries.last().map_or(previous.term, |entry| entry.term),
                index: previous.index + entries.len() as u64,
            },
            Self::Snapshot(snapshot) => snapshot.last,
        }
    }
}

impl<M: Machine> Raft<M> {
    /// Waits until the machine has the commits that were on this node's disk, or all of them that it can read.
    pub async fn replayed(&self) {
        self.replayed.wait().await;
    }

    pub(super) async fn keep_applying(self: Arc<Self>) {
        let saved_commit = self.state.lock().protocol.commit();
        let mut commit = self.commit.subscribe();
        let mut observer = Observer::default();
        let (mut bytes_since_snapshot, mut compaction) = (0, None::<Task<()>>);
        let mut last_applied = EntryId::default();
        loop {
            let applied = last_applied.index;
            if applied >= saved_commit {
                let _ = self.replayed.set(());
            }
            let committed = tokio::select! {
                biased;
                () = commit.wait_for(|&commit| commit > applied).map(drop) => self.committed_after(applied),
                committed = self.observe(&mut observer, applied) => committed,
            };
            let last = committed.last();
            // The voters have gone back in time. Two histories in one machine would make a state that never was.
            if matches!(committed, Committed::Entries { previous, .. } if previous != last_applied) {
                self.drive(|state| state.has_met_fork = true);
                tracing::error!("the ledger's log differs from what this node has applied");
                let _ = self.replayed.set(());
                sleep(FORK_PAUSE).await;
                continue;
            }
            let seen = self.settings.seen.filter(|&(ledger, _)| Some(ledger) == self.ledger());
            if seen.is_some_and(|(_, seen)| committed.contradicts(seen)) {
                self.drive(|state| state.has_met_fork = true);
            }
            if let Committed::Entries { entries, .. } = &committed {
                bytes_since_snapshot += entries.iter().map(Entry::weight_bytes).sum::<usize>();
            }
            if let Err(error) = self.take_in(committed).await.context(|| "this node can't follow the ledger")
            {
                // A voter with a frozen machine could be elected, and would then never serve.
                let _ = self.stopped.set(error);
                return;
            }
            last_applied = last;
            self.state.lock().last_applied = last;
            compaction.take_if(|task| task.now_or_never().is_some());
            if bytes_since_snapshot > self.settings.log_bytes
                && compaction.is_none()
                && bytes_since_snapshot > self.state.lock().protocol.log().snapshot().state.len()
            {
                (bytes_since_snapshot, compaction) = (0, Some(self.env.spawn(self.clone().compact())));
            }
        }
    }

    async fn take_in(self: &Arc<Self>, committed: Committed) -> Result<()> {
        let level = match &committed {
            Committed::Entries { entries, .. } => level_of::<M>(None, entries),
            Committed::Snapshot(snapshot) => level_of::<M>(Some(snapshot), &[]),
        };
        check_level(level, self.settings.newest_level)?;
        self.mark_disk(level).await;
        match committed {
            Committed::Entries { previous, entries } => self.apply(previous.index + 1, entries),
            Committed::Snapshot(snapshot) => self.restore(snapshot).await,
        }
    }

    /// An observer keeps no log, but its other services write newer formats as soon as the machine allows them.
    async fn mark_disk(&self, level: Level) {
        while self.storage.level() < level {
            let ledger = self.state.lock().ledger.expect("commits come only from a known ledger");
            let storage = self.storage.clone();
            if let Err(error) = self.env.blocking(move || storage.raise_level(ledger, level)).await {
                tracing::error!(%error, "this node can't follow the ledger until its disk works again");
                sleep(DISK_RETRY_PAUSE).await;
            }
        }
    }

    fn committed_after(&self, applied: Index) -> Committed {
        let state = self.state.lock();
        let (log, commit) = (state.protocol.log(), state.protocol.commit());
        match Piece::of(log, Cursor::at(applied + 1), commit, commit) {
            Piece::Entries { previous, entries, .. } => Committed::Entries { previous, entries },
            Piece::Page(_) => Committed::Snapshot(log.snapshot().clone()),
        }
    }

    fn apply(self: &Arc<Self>, first: Index, entries: Vec<Entry>) -> Result<()> {
        let through = first + entries.len() as u64 - 1;
        let (mut ids, mut commands) = (Vec::new(), Vec::new());
        for (index, Entry { term, content }) in (first..).zip(entries) {
            if let Content::Command(command) = content {
                ids.push(EntryId { term, index });
                commands.push((index, command));
            }
        }
        let outputs = self.machine.apply(&commands, through)?;
        self.note_applied(through, ids.into_iter().zip(outputs));
        Ok(())
    }

    async fn restore(self: &Arc<Self>, snapshot: Snapshot) -> Result<()> {
        self.env.step("raft.restoring").await;
        let raft = self.clone();
        self.env.blocking(move || raft.machine.restore(&snapshot.state)).await?;
        self.note_applied(snapshot.last.index, []);
        Ok(())
    }

    fn note_applied(
        self: &Arc<Self>,
        through: Index,
        outputs: impl IntoIterator<Item = (EntryId, M::Output)>,
    ) {
        self.applied.send_replace(through);
        let mut proposals: BTreeMap<_, _> = self.drive(|state| {
            std::iter::from_fn(|| state.proposals.pop_front_if(|(id, _)| id.index <= through)).collect()
        });
        // Another leader's entry may have taken a proposal's place. Dropping the sender then says so.
        for (id, output) in outputs {
            if let Some(tell) = proposals.remove(&id) {
                let _ = tell.send(output);
            }
        }
    }

    async fn compact(self: Arc<Self>) {
        let applied = *self.applied.borrow();
        // An observer has no log to shorten.
        if applied > *self.commit.borrow() {
            return;
        }
        let raft = self.clone();
        let saving = self.env.blocking(move || {
            let (index, bytes) = raft.machine.save();
            let state = raft.state.lock();
            let log = state.protocol.log();
            let last = log
                .id_at(index)
                .filter(|_| (log.snapshot().last.index + 1..=state.protocol.commit()).contains(&index))?;
            let (ledger, voters) = (state.ledger?, log.voters_at(index).clone());
            drop(state);
            let snapshot = Snapshot::new(last, voters, bytes);
            let saved = raft.storage.save_snapshot(ledger, &snapshot);
            saved.inspect_err(|error| tracing::warn!(%error, "the ledger's log stays long")).ok()?;
            Some(snapshot)
        });
        if let Some(snapshot) = saving.await {
            self.env.step("raft.snapshot_saved").await;
            self.drive(|state| state.protocol.compact(snapshot, KEPT_ENTRIES));
        }
    }
}
