//! Feeding committed entries to the machine, from this node's log or another's, and taking snapshots.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{Context, Error, Level, Result};
use cairn_env::Task;
use futures::FutureExt;
use tokio::time::{Instant, sleep};

use super::{
    DISK_RETRY_PAUSE, Machine, Raft, level_of,
    observing::Observer,
    parts::{Feed, Follower, next_anchor},
};
use crate::{
    log::{Content, Entry, EntryId, Index, Snapshot},
    storage::check_level,
    transfer::{Cursor, Piece},
};

/// Entries kept from before a snapshot: a few seconds' worth at peak.
const KEPT_ENTRIES: u64 = if cfg!(test) { 4 } else { 10_000 };
/// A start replays the log, and a byte of it takes many times as long as a byte of the saved state.
const STATE_PER_LOG: usize = 64;
const FORK_PAUSE: Duration = Duration::from_secs(10);

/// Committed steps, beginning with the next that the machine needs.
pub(super) enum Committed<M: Machine> {
    Entries {
        previous: EntryId,
        entries: Vec<Entry>,
    },
    /// A saved state, and the entries after it that the machine must take in with it.
    Snapshot {
        snapshot: Snapshot,
        entries: Vec<Entry>,
    },
    /// The part as of `last`, after earlier states of it. The voter that sent it has the `witnessed` entries.
    Parts {
        passed: Vec<M::Part>,
        last: EntryId,
        witnessed: Vec<EntryId>,
    },
    Unreadable(Error),
}

impl<M: Machine> Committed<M> {
    /// Whether no log can hold both these and `other`. Terms never fall along a log.
    fn contradicts(&self, other: EntryId) -> bool {
        let clashes = |EntryId { term, index }| {
            index >= other.index && term < other.term || index <= other.index && term > other.term
        };
        match self {
            Self::Entries { previous, entries } => ids_after(*previous, entries).any(clashes),
            Self::Snapshot { snapshot, entries } => {
                clashes(snapshot.last) || ids_after(snapshot.last, entries).any(clashes)
            }
            Self::Parts { last, witnessed, .. } => clashes(*last) || witnessed.iter().copied().any(clashes),
            Self::Unreadable(_) => false,
        }
    }

    /// Whether these follow on from another history than the one that the machine has, up to `applied`.
    fn forks_from(&self, applied: EntryId) -> bool {
        match self {
            Self::Entries { previous, .. } => *previous != applied,
            Self::Snapshot { snapshot, .. } if snapshot.last.index > applied.index => false,
            _ => self.contradicts(applied),
        }
    }

    fn last(&self) -> EntryId {
        let (previous, entries) = match self {
            Self::Entries { previous, entries } => (*previous, entries),
            Self::Snapshot { snapshot, entries } => (snapshot.last, entries),
            Self::Parts { last, .. } => return *last,
            Self::Unreadable(_) => return EntryId::default(),
        };
        ids_after(previous, entries).last().unwrap_or(previous)
    }
}

fn ids_after(previous: EntryId, entries: &[Entry]) -> impl Iterator<Item = EntryId> {
    (previous.index + 1..).zip(entries).map(|(index, entry)| EntryId { term: entry.term, index })
}

/// The entries that hold commands, and those commands.
fn commands_after(previous: EntryId, entries: &[Entry]) -> (Vec<EntryId>, Vec<(Index, Bytes)>) {
    let command = |(id, entry): (EntryId, &Entry)| match &entry.content {
        Content::Command(command) => Some((id, (id.index, command.clone()))),
        Content::Blank | Content::Voters(_) => None,
    };
    ids_after(previous, entries).zip(entries).filter_map(command).unzip()
}

impl<M: Machine> Raft<M> {
    /// Waits until the machine has the commits that were on this node's disk, or all of them that it can read.
    pub async fn replayed(&self) {
        self.replayed.wait().await;
    }

    /// The part that was on this node's disk, while neither its log nor the machine has come as far. Ask after [`Raft::replayed`].
    /// No voter has answered for it, so it is only for a recovery.
    pub fn saved_part(&self) -> Option<M::Part> {
        self.saved_part.lock().clone()
    }

    pub(super) async fn keep_applying(self: Arc<Self>, mut follower: Follower<M>) {
        let (saved_commit, saved_head) = (self.state.lock().protocol.commit(), follower.head());
        // Such a log is from before the node gave up its seat, or is a successor's first state.
        let is_log_outdated = saved_head > self.state.lock().protocol.log().last().index;
        *self.saved_part.lock() = is_log_outdated.then(|| follower.part());
        let mut commit = self.commit.subscribe();
        let mut observer = Observer::default();
        let (mut bytes_since_snapshot, mut compaction) = (0, None::<Task<()>>);
        let mut last_applied = EntryId::default();
        loop {
            let applied = last_applied.index;
            let has_only_part = self.state.lock().has_only_part;
            let lacks_feed = applied > 0 && !has_only_part && self.feed.lock().is_none();
            self.saved_part.lock().take_if(|_| applied >= saved_head);
            if applied >= saved_commit || is_log_outdated {
                let _ = self.replayed.set(());
            }
            // Once its own log has come as far as the part, the node is about to vote, and needs the whole state again.
            let needed = applied + u64::from(!has_only_part);
            let needed = if is_log_outdated { needed.max(saved_commit + 1) } else { needed };
            let committed = tokio::select! {
                biased;
                () = commit.wait_for(|&commit| commit >= needed).map(drop) => {
                    observer.own_log_grew = (applied >= saved_commit).then(Instant::now);
                    if has_only_part { self.all_committed() } else { self.committed_after(applied) }
                }
                () = self.feed_wanted.notified(), if lacks_feed => {
                    self.begin_feed(last_applied);
                    continue;
                }
                committed = self.observe(&mut observer, &mut follower, applied) => committed,
            };
            let last = committed.last();
            // The voters have gone back in time. Two histories in one machine would make a state that never was.
            if committed.forks_from(last_applied) {
                self.drive(|state| state.has_met_fork = true);
                // As the leader it could apply nothing more, not even a halt.
                self.resign();
                tracing::error!("the ledger's log differs from what this node has applied");
                let _ = self.replayed.set(());
                sleep(FORK_PAUSE).await;
                continue;
            }
            let seen = self.settings.seen.filter(|&(ledger, _)| Some(ledger) == self.ledger());
            if seen.is_some_and(|(_, seen)| committed.contradicts(seen)) {
                self.drive(|state| state.has_met_fork = true);
            }
            if has_only_part && matches!(committed, Committed::Snapshot { .. }) {
                follower.clear();
            }
            if let Committed::Entries { entries, .. } | Committed::Snapshot { entries, .. } = &committed {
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
                && bytes_since_snapshot
                    > self.state.lock().protocol.log().snapshot().state.len() / STATE_PER_LOG
            {
                (bytes_since_snapshot, compaction) = (0, Some(self.env.spawn(self.clone().compact())));
            }
        }
    }

    async fn take_in(self: &Arc<Self>, committed: Committed<M>) -> Result<()> {
        let level = match &committed {
            Committed::Entries { entries, .. } => level_of::<M>(None, entries),
            Committed::Snapshot { snapshot, entries } => level_of::<M>(Some(snapshot), entries),
            Committed::Parts { passed, .. } => passed.iter().map(M::level_of_part).max().unwrap_or_default(),
            Committed::Unreadable(error) => return Err(error.clone()),
        };
        check_level(level, self.settings.newest_level)?;
        self.mark_disk(level).await;
        match committed {
            Committed::Entries { previous, entries } => self.apply(previous, &entries),
            Committed::Snapshot { snapshot, entries } => self.restore(snapshot, entries).await,
            Committed::Parts { passed, last, .. } => {
                self.state.lock().has_only_part = true;
                *self.feed.lock() = None;
                self.machine.keep_only(passed);
                self.note_applied(last.index, []);
                Ok(())
            }
            Committed::Unreadable(error) => Err(error),
        }
    }

    fn begin_feed(&self, applied: EntryId) {
        let feed = Feed::new(applied, self.machine.part());
        *self.feed.lock() = Some(feed);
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

    fn committed_after(&self, applied: Index) -> Committed<M> {
        let state = self.state.lock();
        let (log, commit) = (state.protocol.log(), state.protocol.commit());
        match Piece::of(log, Cursor::at(applied + 1), commit, commit) {
            Piece::Entries { previous, entries, .. } => Committed::Entries { previous, entries },
            Piece::Page(_) => Committed::Snapshot { snapshot: log.snapshot().clone(), entries: Vec::new() },
        }
    }

    fn all_committed(&self) -> Committed<M> {
        let state = self.state.lock();
        let snapshot = state.protocol.log().snapshot().clone();
        let later = state.protocol.log().entries_from(snapshot.last.index + 1);
        let entries = later.take((state.protocol.commit() - snapshot.last.index) as usize).cloned().collect();
        Committed::Snapshot { snapshot, entries }
    }

    fn apply(self: &Arc<Self>, mut previous: EntryId, mut entries: &[Entry]) -> Result<()> {
        while !entries.is_empty() {
            let has_feed = self.feed.lock().is_some();
            let most = (next_anchor(previous.index) - previous.index) as usize;
            let batch;
            (batch, entries) = entries.split_at(most.min(entries.len()));
            let (ids, commands) = commands_after(previous, batch);
            let last = ids_after(previous, batch).last().expect("a batch isn't empty");
            let (outputs, change) = self.machine.apply(&commands, last.index, has_feed)?;
            if let Some(change) = change {
                let part = self.machine.part();
                self.feed.lock().as_mut().expect("only this task ends the feed").push(last, part, change);
            } else if self.machine.is_too_large_for_observers() {
                self.begin_feed(last);
            }
            self.note_applied(last.index, ids.into_iter().zip(outputs));
            previous = last;
        }
        Ok(())
    }

    async fn restore(self: &Arc<Self>, snapshot: Snapshot, entries: Vec<Entry>) -> Result<()> {
        self.env.step("raft.restoring").await;
        let (raft, last) = (self.clone(), ids_after(snapshot.last, &entries).last().unwrap_or(snapshot.last));
        let restore = move || {
            raft.machine.restore(&snapshot.state, &commands_after(snapshot.last, &entries).1, last.index)
        };
        self.state.lock().is_restoring = true;
        self.env.blocking(restore).await?;
        self.state.lock().is_restoring = false;
        *self.feed.lock() = None;
        if self.machine.is_too_large_for_observers() {
            self.begin_feed(last);
        }
        self.state.lock().has_only_part = false;
        self.note_applied(last.index, []);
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
            let (index, bytes) = raft.machine.save()?;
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
