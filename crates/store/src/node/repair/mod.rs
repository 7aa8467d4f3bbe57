//! Rebuilding the shards that this node should hold and doesn't (rule 19), and telling the ledger which packs
//! are beyond that (rule 18).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cairn_core::{ErrorKind, GroupId, NodeId, ObjectId, ObjectKind, Position, Result, WriterId, error};
use cairn_ledger::{Command, Group, Ledger, Packs};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::Store;
use crate::{Redundancy, ShardHeader, messages::MAX_BATCH, pace::Pace};

/// Enough to hide seeks and syncs. Each holds `k` shards in memory.
const REBUILDS_AT_ONCE: usize = 8;
/// While work is left undone, the pause between passes doubles from the first of these to the second.
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

/// An object that the ledger keeps in one of this node's groups.
#[derive(Clone, Copy)]
struct Duty {
    kind: ObjectKind,
    id: ObjectId,
    group: GroupId,
}

/// What the ledger wanted of this node at one position.
struct Duties {
    position: Position,
    groups: BTreeMap<GroupId, (Group, u8)>,
    packs: Packs,
    listings: Vec<Duty>,
}

impl Duties {
    fn of(ledger: &Ledger, node: NodeId) -> Self {
        let slot =
            |group: &Group| Some((group.id, (group.clone(), group.nodes().position(|n| n == node)? as u8)));
        Self {
            position: ledger.position(),
            groups: ledger.map().groups.iter().filter_map(slot).collect(),
            packs: ledger.packs().clone(),
            listings: ledger.kept_listings().map(|(kind, id, group)| Duty { kind, id, group }).collect(),
        }
    }

    fn iter(&self) -> impl Iterator<Item = Duty> {
        let packs = self.packs.iter().map(|(id, group)| Duty { kind: ObjectKind::Pack, id, group });
        self.listings.iter().copied().chain(packs).filter(|duty| self.groups.contains_key(&duty.group))
    }

    async fn count(&self, counts: impl Fn(Duty) -> bool) -> u64 {
        let mut count = 0;
        for (index, duty) in self.iter().enumerate() {
            count += u64::from(counts(duty));
            if index % MAX_BATCH == 0 {
                tokio::task::yield_now().await;
            }
        }
        count
    }
}

/// What makes another pass worth while when it changes.
#[derive(PartialEq)]
struct Prompt {
    filling: Vec<(GroupId, Position)>,
    /// These may yet commit objects whose shards went with this node's old disk.
    earlier_writers: Vec<WriterId>,
    lost_packs: usize,
}

enum Mending {
    Done,
    /// Too few shards are left.
    Gone,
    /// Silent nodes or a full disk are in the way.
    Later,
}

struct Tally {
    /// Shards that may yet be rebuilt.
    pending: u64,
    /// Shards that can't be, unless a lost disk returns.
    gone: BTreeSet<ObjectId>,
}

impl Store {
    pub(super) async fn repair(self: Arc<Self>) {
        let pace = Pace::new(self.options.repair_bytes_per_second);
        let mut pause = SHORTEST_PAUSE;
        loop {
            let began = tokio::time::Instant::now();
            let (prompt, duties) = {
                let ledger = self.replica.read();
                (self.prompt(&ledger), Duties::of(&ledger, self.replica.node()))
            };
            let outcome = self.repair_pass(&duties, &pace).await;
            let is_settled =
                outcome.inspect_err(|error| tracing::warn!(%error, "can't repair")).unwrap_or(false);
            drop(duties);
            // In a big store even a pass that finds nothing takes a while, so passes are kept apart.
            sleep(began.elapsed().clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
            let mut version = 0;
            let has_changed = |ledger: &Ledger| {
                (std::mem::replace(&mut version, ledger.map().version) != version
                    || !prompt.earlier_writers.is_empty()
                    || ledger.packs().lost().len() != prompt.lost_packs)
                    && self.prompt(ledger) != prompt
            };
            pause = tokio::select! {
                biased;
                () = self.rot_found.notified() => SHORTEST_PAUSE,
                () = self.replica.until(has_changed) => SHORTEST_PAUSE,
                () = sleep(pause), if !is_settled || !prompt.earlier_writers.is_empty() => (pause * 2).min(LONGEST_PAUSE),
            };
        }
    }

    fn prompt(&self, ledger: &Ledger) -> Prompt {
        let filling = |group: &Group| {
            Some((group.id, group.slots.iter().find(|slot| slot.node == self.replica.node())?.filling?))
        };
        Prompt {
            filling: ledger.map().groups.iter().filter_map(filling).collect(),
            earlier_writers: ledger
                .writers()
                .map(|writer| writer.id)
                .take_while(|&id| self.opened_earlier(id))
                .collect(),
            lost_packs: ledger.packs().lost().len(),
        }
    }

    /// Whether nothing is left to try again.
    async fn repair_pass(&self, duties: &Duties, pace: &Pace) -> Result<bool> {
        self.rotten.lock().retain(|&id| self.shelf.header(id).is_some());
        let pending = duties.count(|duty| self.needs_mending(duties, duty)).await;
        let mut tally = Tally { pending, gone: BTreeSet::new() };
        // Each round takes the objects that could bear to lose `spare` more shards, the fewest first.
        let mut next_spare = (tally.pending > 0).then_some(0);
        let mut least_spare = 0;
        while let Some(spare) = next_spare.take() {
            self.replica.report(|report| report.missing_shards = Some(tally.pending));
            let mut needy = duties.iter().filter(|&duty| self.needs_mending(duties, duty));
            while let page = needy.by_ref().take(MAX_BATCH).collect::<Vec<_>>()
                && !page.is_empty()
            {
                let ids: Vec<_> = page.iter().map(|duty| (duty.id, duty.group)).collect();
                let mut due = Vec::new();
                for (duty, state) in page.into_iter().zip(self.objects.survey(&ids, false).await?) {
                    match state.sound.saturating_sub(state.code.data.into()) {
                        has if has > spare => {
                            next_spare = Some(next_spare.map_or(has, |next: usize| next.min(has)))
                        }
                        has if has >= least_spare => due.push((duty, state)),
                        _ => {}
                    }
                }
                due.sort_by_key(|(_, state)| {
                    (state.sound + state.silent).saturating_sub(state.code.data.into())
                });
                self.mend_all(duties, due, pace, &mut tally).await?;
            }
            least_spare = spare + 1;
        }
        if pending > 0 {
            let is_owed = |duty: Duty| {
                !tally.gone.contains(&duty.id) && self.replica.read().is_kept(duty.kind, duty.id)
            };
            tally.pending = duties.count(|duty| !self.holds(duties, duty) && is_owed(duty)).await;
        }
        self.replica.report(|report| report.missing_shards = Some(tally.pending));
        let node = self.replica.node();
        let is_filling = |(group, slot): &(Group, u8)| group.slots[usize::from(*slot)].filling.is_some();
        if tally.pending == 0 && duties.groups.values().any(is_filling) {
            self.ledger.submit(Command::Filled { node, as_of: duties.position }).await?;
            self.env.step("store.filled").await;
        }
        Ok(tally.pending == 0 && tally.gone.is_empty() && duties.packs.lost().is_empty())
    }

    /// A lost pack counts too, since it may have come back.
    fn needs_mending(&self, duties: &Duties, duty: Duty) -> bool {
        !self.holds(duties, duty) || duties.packs.may_be_found(duty.id)
    }

    fn holds(&self, duties: &Duties, duty: Duty) -> bool {
        let (group, slot) = &duties.groups[&duty.group];
        self.shelf.header(duty.id).is_some_and(|header| header.belongs(group, *slot))
            && !self.rotten.lock().contains(&duty.id)
    }

    async fn mend_all(
        &self,
        duties: &Duties,
        due: Vec<(Duty, Redundancy)>,
        pace: &Pace,
        tally: &mut Tally,
    ) -> Result<()> {
        let (mut lost, mut found) = (BTreeSet::new(), BTreeSet::new());
        let mend = |(duty, state)| async move { (duty, self.mend(duties, duty, state, pace).await) };
        let mut mendings = stream::iter(due).map(mend).buffer_unordered(REBUILDS_AT_ONCE);
        while let Some((duty, mending)) = mendings.next().await {
            let was_lost = duties.packs.lost().contains(&duty.id);
            match mending {
                Mending::Later => continue,
                Mending::Done => found.extend(was_lost.then_some(duty.id)),
                Mending::Gone => {
                    tally.gone.insert(duty.id);
                    lost.extend((duty.kind == ObjectKind::Pack && !was_lost).then_some(duty.id));
                }
            }
            tally.pending = tally.pending.saturating_sub(1);
            self.replica.report(|report| report.missing_shards = Some(tally.pending));
        }
        if !lost.is_empty() {
            tracing::error!(packs = ?lost, "too few shards are left of these packs; run `cairn check`");
            self.ledger.submit(Command::MarkLost(lost.into_iter().collect())).await?;
            self.env.step("store.marked_lost").await;
        }
        if !found.is_empty() {
            self.ledger.submit(Command::MarkFound(found.into_iter().collect())).await?;
        }
        Ok(())
    }

    async fn mend(&self, duties: &Duties, duty: Duty, state: Redundancy, pace: &Pace) -> Mending {
        let rebuilt = self.rebuild(duties, duty, state, pace).await;
        match rebuilt {
            Ok(()) => Mending::Done,
            Err(_) if !self.replica.read().is_kept(duty.kind, duty.id) => Mending::Done,
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Corrupt) => Mending::Gone,
            Err(error) => {
                tracing::debug!(%error, object = %duty.id, "can't rebuild a shard yet");
                Mending::Later
            }
        }
    }

    /// Success shows that the object is readable, also if this node's shard was there already.
    async fn rebuild(&self, duties: &Duties, duty: Duty, state: Redundancy, pace: &Pace) -> Result<()> {
        let (group, slot) = &duties.groups[&duty.group];
        let id = duty.id;
        let (sibling, payload) = match state.header.filter(|_| !state.is_gone()) {
            Some(sibling) => {
                pace.admit(sibling.body_len()).await;
                if duties.packs.lost().contains(&id) {
                    self.objects.read(sibling.object, 0..sibling.object.len).await?;
                }
                if self.holds(duties, duty) {
                    return Ok(());
                }
                (sibling, self.objects.read_shard(sibling.object, *slot).await?)
            }
            None if state.is_gone() => {
                return Err(error!(NotFound, "too few shards of object {id} are left"));
            }
            None => return Err(error!(Unavailable, "no node that holds object {id} is up")),
        };
        let header = ShardHeader { slot: *slot, code: group.code(), ..sibling };
        let _turn = self.lanes.enter_maintenance().await;
        let _room = self.space.promise(header.stored_bytes(), true)?;
        let body = self.env.compute(move || header.frame(&payload)).await;
        // A fault of this disk says nothing of the object.
        self.keep(header, body).await.map_err(|cause| error!(Io, "{cause}"))?;
        self.rotten.lock().remove(&id);
        Ok(())
    }
}
