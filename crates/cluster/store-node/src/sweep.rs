//! Removing the shards that the ledger no longer wants (rule 16).
//!
//! A shard becomes garbage when its writer settles, when a segment or snapshot is let go, when packs are
//! retired, or when its slot has moved and its pack isn't lost. Only the last, which is rare, makes the node look at all shards.
//!
//! # Rule 16: There is no delete request
//!
//! A node removes an object once its replica shows that the writer is settled, and that the object isn't live, listed
//! or pinned.

use std::{
    collections::BTreeSet,
    ops::{Bound, RangeInclusive},
    sync::Arc,
    time::Duration,
};

use cairn_core::{
    Error, GroupId, LedgerId, NodeId, ObjectId, ObjectKind, Position, Principal, Result, WriterId,
    envelope::Envelope, error,
};
use cairn_ledger::{Command, KeptRecords, Ledger, LivePacks, Milestone};
use cairn_ledger_client::LedgerClient;
use cairn_store_client::{
    ShardHeader,
    messages::{AwaitSweep, MAX_BATCH},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use super::{REPLICA_PATIENCE, Store};

/// Gathers the changes of a busy ledger into few sweeps.
const PAUSE: Duration = Duration::from_millis(200);
/// Each removal waits for a digest of the ledger, which on a large and busy one takes seconds. It also rewrites the
/// table of every volume that it touches, and may compact shards that the next would have removed.
const REMOVED_AT_ONCE: usize = 1 << 16;
const ALL: RangeInclusive<ObjectId> = ObjectId(0)..=ObjectId(u64::MAX);
/// Names a ledger that this node has seen go back in time. Version 2 is for a lone voter's, and has its [`Milestone`].
const DISTRUSTED: Envelope = Envelope { name: "note of a distrusted ledger", magic: *b"CRND", version: 2 };
const DISTRUSTED_FILE: &str = "distrusted-ledger";

#[derive(Default)]
pub struct Sweeper {
    watched: Mutex<Watched>,
    /// The segments here. They are few beside the packs and the snapshots' records.
    segments: Mutex<BTreeSet<ObjectId>>,
    /// The position at which the last sweep began, and how it ended. If well, what was garbage then is gone.
    swept: watch::Sender<(Position, Option<Error>)>,
    /// Ends the pause between two sweeps.
    is_awaited: Notify,
}

/// Each pack that has a shard here is in `live`, and each record in `records`, or its writer is in `writers`. So none is let
/// go unseen.
#[derive(Default)]
struct Watched {
    /// As the last sweep began.
    live: LivePacks,
    records: KeptRecords,
    /// Their shards are looked at once they have settled.
    writers: BTreeSet<WriterId>,
    /// The groups in which this node had a slot as the last sweep began, or as it stored a shard since.
    groups: BTreeSet<GroupId>,
}

/// What a sweep has already acted on.
struct Seen {
    position: Position,
    /// `None` while it is halted or recovering, since it then spares shards for which no retirement will follow.
    ledger: Option<LedgerId>,
    lost_packs: usize,
}

impl Seen {
    fn of(ledger: &Ledger) -> Self {
        Self {
            position: ledger.position(),
            lost_packs: ledger.packs().lost().len(),
            ledger: ledger.check_not_recovering().is_ok().then(|| ledger.id()),
        }
    }
}

/// Whether `node` may remove this shard.
pub(super) fn is_unwanted(ledger: &Ledger, node: NodeId, header: &ShardHeader) -> bool {
    let id = header.object.id;
    // The shard of a lost pack may be the last of its slot, on a disk that was thought to be gone for good.
    let has_moved = || {
        ledger.map().group(header.object.group).is_some_and(|group| group.slot_of(node).is_none())
            && !ledger.spares_shards_of(id)
    };
    // A host that went back in time may have given the name of a committed pack to another (rule 26).
    let is_namesake = || {
        header.kind == ObjectKind::Pack
            && ledger.packs().group_of(id).is_some_and(|group| group != header.object.group)
    };
    ledger.has_say_over(header.ledger, id.writer())
        && ledger.is_settled(id.writer())
        && (ledger.is_garbage(header.kind, id) || has_moved() || is_namesake())
}

/// The runs of consecutive ids in `ids`, which are in order.
fn runs(ids: impl Iterator<Item = ObjectId>) -> Vec<RangeInclusive<ObjectId>> {
    let mut runs: Vec<RangeInclusive<ObjectId>> = Vec::new();
    for id in ids {
        match runs.last_mut() {
            Some(last) if last.end().0 + 1 == id.0 => *last = *last.start()..=id,
            _ => runs.push(id..=id),
        }
    }
    runs
}

async fn halt(ledger: LedgerClient) {
    while let Err(error) = ledger.submit(Command::Halt).await {
        tracing::warn!(%error, "can't halt the ledger");
        sleep(PAUSE * 10).await;
    }
}

impl Store {
    pub(super) async fn sweep(self: Arc<Self>) {
        let is_trusted = loop {
            match self.trusts_ledger().await {
                Ok(is_trusted) => break is_trusted,
                Err(error) => {
                    tracing::warn!(%error, "can't tell whether the ledger has gone back, so nothing is swept yet");
                    self.sweeper.swept.send_replace((Position(u64::MAX), Some(error)));
                }
            }
            sleep(PAUSE * 300).await;
        };
        if !is_trusted {
            let error = error!(
                Invalid,
                "the ledger is older than shards on this disk, so this node will remove nothing; run `cairn recover`"
            );
            tracing::error!("{error}");
            self.sweeper.swept.send_replace((Position(u64::MAX), Some(error)));
            return;
        }
        let mut seen = None;
        loop {
            let began = self.replica.read().position();
            match self.sweep_once(seen.take()).await {
                Ok(now) => {
                    self.sweeper.swept.send_replace((now.position, None));
                    let _ = timeout(PAUSE, self.sweeper.is_awaited.notified()).await;
                    self.replica.until(|ledger| ledger.position() > now.position).await;
                    seen = Some(now);
                }
                Err(error) => {
                    tracing::warn!(%error, "can't sweep");
                    // A collection mustn't wait for a node that can't delete.
                    self.sweeper.swept.send_replace((began, Some(error.clone())));
                    sleep(PAUSE * 10).await;
                    while self.replica.differs() {
                        let position = self.replica.read().position();
                        self.sweeper.swept.send_replace((position, Some(error.clone())));
                        sleep(PAUSE * 10).await;
                    }
                }
            }
        }
    }

    pub(super) async fn await_sweep(
        self: Arc<Self>,
        peer: Principal,
        AwaitSweep(position): AwaitSweep,
    ) -> Result<()> {
        self.admit(peer)?;
        let mut swept = self.sweeper.swept.subscribe();
        while swept.borrow_and_update().0 < position {
            self.sweeper.is_awaited.notify_one();
            swept.changed().await.expect("the store holds the sender");
        }
        swept.borrow().1.clone().map_or(Ok(()), Err)?;
        // A backup that follows a collection mustn't be refused on old news.
        if !self.disks.report() {
            let has_room =
                |ledger: &Ledger| ledger.map().node(self.replica.node()).is_some_and(|node| !node.full);
            let _ = timeout(REPLICA_PATIENCE, self.replica.until(has_room)).await;
        }
        self.disks.check_tidied()
    }

    /// Tells the sweeper of a new shard, which may be garbage already if it was long in coming.
    pub(super) async fn note_for_sweep(&self, header: ShardHeader) {
        self.watch(&header);
        if is_unwanted(&self.replica.read(), self.replica.node(), &header)
            && let Err(error) = self.remove(vec![header]).await
        {
            tracing::warn!(%error, "can't sweep");
        }
    }

    fn watch(&self, header: &ShardHeader) {
        let id = header.object.id;
        {
            let (ledger, mut watched) = (self.replica.read(), self.sweeper.watched.lock());
            if !ledger.is_settled(id.writer())
                || (header.kind == ObjectKind::Pack && !watched.live.contains(id))
                || (header.kind == ObjectKind::SnapshotRecord && watched.records.snapshot_of(id).is_none())
            {
                watched.writers.insert(id.writer());
            }
            let group = ledger.map().group(header.object.group);
            watched
                .groups
                .extend(group.filter(|it| it.slot_of(self.replica.node()).is_some()).map(|it| it.id));
        }
        if header.kind == ObjectKind::Segment {
            self.sweeper.segments.lock().insert(id);
        }
    }

    /// Removes what has become garbage since `seen`; without that, all garbage.
    async fn sweep_once(&self, seen: Option<Seen>) -> Result<Seen> {
        let (mut ranges, now, was_live, live, were_kept, records, has_retired);
        {
            let (ledger, mut watched) = (self.replica.read(), self.sweeper.watched.lock());
            (ranges, now, live) = (Vec::new(), Seen::of(&ledger), ledger.packs().live());
            was_live = std::mem::replace(&mut watched.live, live.clone());
            records = ledger.records().clone();
            were_kept = std::mem::replace(&mut watched.records, records.clone());
            let groups = ledger.map().groups.iter().filter(|it| it.slot_of(self.replica.node()).is_some());
            let groups_before = std::mem::replace(&mut watched.groups, groups.map(|it| it.id).collect());
            let has_lost_slot = !groups_before.is_subset(&watched.groups);
            has_retired = seen.as_ref().is_some_and(|seen| ledger.last_retirement() > seen.position);
            let settled = watched.writers.extract_if(.., |&writer| ledger.is_settled(writer));
            ranges.extend(
                settled
                    .map(|writer| ObjectId::new(writer, 0)..=ObjectId::new(writer, ObjectId::MAX_SEQUENCE)),
            );
            if seen.as_ref().is_none_or(|seen| ledger.last_removal() > seen.position) {
                let mut segments = self.sweeper.segments.lock();
                let dropped = segments.extract_if(.., |&id| ledger.is_garbage(ObjectKind::Segment, id));
                ranges.extend(dropped.map(|id| id..=id));
            }
            let has_spared = |seen: Seen| {
                (has_retired && seen.ledger != Some(ledger.id())) || seen.lost_packs > now.lost_packs
            };
            if has_lost_slot || seen.is_none_or(has_spared) {
                ranges = vec![ALL];
            }
        }
        let (mut unwanted, looks_at_all) = (Vec::new(), ranges == [ALL]);
        if looks_at_all {
            // This sweep goes by rows that haven't changed lately, too.
            self.replica.digests().hash_all_again();
        } else {
            ranges.extend(runs(were_kept.dropped_by(&records)));
        }
        if has_retired && !looks_at_all {
            ranges.extend(self.env.compute(move || runs(was_live.retired_by(&live))).await);
        }
        for (number, range) in ranges.into_iter().enumerate() {
            if number % MAX_BATCH == MAX_BATCH - 1 {
                tokio::task::yield_now().await;
            }
            let mut start = Bound::Included(*range.start());
            loop {
                let page = self.disks.list((start, Bound::Included(*range.end())), MAX_BATCH);
                for header in &page {
                    // In this order, so that a writer that settles in between is not missed.
                    if range == ALL {
                        self.watch(header);
                    }
                    if is_unwanted(&self.replica.read(), self.replica.node(), header) {
                        unwanted.push(*header);
                    }
                }
                if unwanted.len() >= REMOVED_AT_ONCE {
                    self.remove(std::mem::take(&mut unwanted)).await?;
                }
                let Some(last) = page.get(MAX_BATCH - 1) else { break };
                start = Bound::Excluded(last.object.id);
                tokio::task::yield_now().await;
            }
        }
        self.remove(unwanted).await?;
        if looks_at_all || has_retired {
            self.copies
                .retain(|header| self.disks.find(header.object.id).is_some_and(|held| held.header == *header))
                .await;
            self.remove_spare_journals().await;
        }
        self.copies.make_room().await;
        self.staging.discard(|id| self.replica.read().is_settled(id.writer())).await;
        Ok(now)
    }

    async fn remove(&self, mut shards: Vec<ShardHeader>) -> Result<()> {
        // A slot may move back here during any wait.
        let is_still_unwanted =
            |header: &ShardHeader| is_unwanted(&self.replica.read(), self.replica.node(), header);
        if !shards.is_empty() {
            self.replica.confirm().await?;
            shards.retain(is_still_unwanted);
        }
        let ids: Vec<ObjectId> = shards.iter().map(|header| header.object.id).collect();
        self.copies.remove(&ids).await;
        if self.disks.remove(&ids, is_still_unwanted).await? {
            self.env.step("store.swept").await;
        }
        Ok(())
    }

    /// A shard from a writer that the ledger has yet to issue shows that the ledger has gone back in time.
    /// It may issue that number again before it has halted, so the finding is kept on disk.
    async fn trusts_ledger(&self) -> Result<bool> {
        let (ledger, last_writer, note) = {
            let ledger = self.replica.read();
            let note = match ledger.has_several_voters() {
                true => DISTRUSTED.at(1).encode(&ledger.id()),
                false => DISTRUSTED.encode(&ledger.milestone()),
            };
            (ledger.id(), ledger.last_writer(), note)
        };
        let unissued =
            (Bound::Excluded(ObjectId::new(last_writer, ObjectId::MAX_SEQUENCE)), Bound::Unbounded);
        let is_ahead = |header: &ShardHeader| {
            header.ledger == ledger && !self.replica.read().has_issued(header.object.id.writer())
        };
        let has_gone_back = self.disks.list(unissued, MAX_BATCH).iter().any(is_ahead);
        if has_gone_back {
            self.env.spawn(halt(self.ledger.clone())).detach();
        }
        let (disk, given_up) = (self.disks.home.clone(), self.options.given_up);
        let consult = move || -> Result<bool> {
            if has_gone_back {
                disk.replace(DISTRUSTED_FILE, &note)?;
                return Ok(false);
            }
            let Some(note) = disk.read(DISTRUSTED_FILE)? else { return Ok(true) };
            if DISTRUSTED.open_versioned(&note)?.0 == 1 {
                return Ok(DISTRUSTED.at(1).decode::<LedgerId>(&note)? != ledger);
            }
            let noted: Milestone = DISTRUSTED.decode(&note)?;
            // The ledger that this node has now is the others', which has the same id and never went back.
            if given_up.is_some_and(|end| noted.was_given_up(end)) {
                return Ok(disk.remove(DISTRUSTED_FILE).map(|()| true)?);
            }
            Ok(noted.ledger() != ledger)
        };
        self.env.blocking(consult).await
    }
}
