//! A backup, and the salvage of one that was evicted (rules 4-10 and 26).

use cairn_core::{Epoch, ObjectKind, SourceId};
use cairn_ledger::{Acknowledgement, Command, History, Link, Role, Wholeness};

use crate::{
    Fence, Rule,
    book::{BACKUP, Life, SALVAGER, first_slot},
    chunks::{Chunks, DATA, ROOTS, Slots, closure, highest, members, subsets},
    state::State,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Backup {
    source: u8,
    root: Chunks,
    /// The chunks that it has yet to find or upload.
    missing: Chunks,
    /// The chunks that its parent vouches for.
    inherited: Chunks,
    /// The epoch as of which it filters what it hears.
    epoch: u8,
    checked_loss: u8,
    /// The packs that its cache, an index server or an answer in flight may offer it.
    heard: Slots,
    reused: Slots,
    /// Every pack that it has reused or written.
    relied_on: Slots,
    trusts_parent: bool,
    /// Its pack, while that is stored but not committed.
    unsent: Slots,
    has_uploaded: bool,
    history: History,
    /// What salvage found after sealing.
    scanned: Option<Slots>,
}

impl Backup {
    pub fn is_under_way(&self) -> bool {
        self.root != 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Source 0 has a parent until that is forgotten; source 1 starts without one.
    Open {
        source: u8,
        root: Chunks,
    },
    SkipThroughParent,
    /// The data chunk becomes the base of a patch, which goes with the new tree above it.
    PatchCachedBase,
    Reuse {
        pack: usize,
    },
    Upload {
        chunks: Chunks,
    },
    MoveToEpoch,
    Checkpoint,
    /// It finds that the last loss took none of its own packs.
    CheckLoss,
    Finish,
    /// The host's memory is saved, as in a snapshot of a virtual machine.
    TakeImage,
    GoBack,
    SealAndScan,
    Settle,
}

pub fn steps(state: &State, fence: &Fence, index: usize, add: &mut impl FnMut(Step)) {
    let (backup, life) = (state.backups[index], state.life(BACKUP + index));
    match life {
        Life::Unborn => {
            let sources = if state.needed() == 0 { 0..1 } else { 0..2 };
            return sources.flat_map(|source| ROOTS.map(|root| Step::Open { source, root })).for_each(add);
        }
        Life::Open => {
            let next = highest(backup.missing);
            if backup.inherited & next != 0 {
                add(Step::SkipThroughParent);
            }
            if backup.missing & DATA != 0 {
                add(Step::PatchCachedBase);
            }
            let holders = members(backup.heard).filter(|&pack| state.holds[pack] & next != 0);
            holders.for_each(|pack| add(Step::Reuse { pack }));
            if backup.epoch < state.summary().epoch {
                add(Step::MoveToEpoch);
            }
            match state.images[index] {
                Some(_) => add(Step::GoBack),
                None if state.rewinds < fence.size.rewinds => add(Step::TakeImage),
                None => {}
            }
        }
        Life::Closed => add(if backup.scanned.is_none() { Step::SealAndScan } else { Step::Settle }),
        Life::Settled => {}
    }
    // It doesn't know that it was evicted, so it goes on trying.
    if life != Life::Settled && !backup.has_uploaded {
        subsets(backup.missing.into()).for_each(|chunks| add(Step::Upload { chunks: chunks as Chunks }));
    }
    if backup.is_under_way() {
        if backup.unsent | backup.reused != 0 || backup.epoch > state.summary().writers[BACKUP + index].epoch
        {
            add(Step::Checkpoint);
        }
        if backup.missing == 0 {
            add(Step::Finish);
            if life == Life::Open && backup.checked_loss < state.summary().last_loss {
                add(Step::CheckLoss);
            }
        }
    }
}

pub fn take(state: &mut State, fence: &Fence, index: usize, step: Step) -> Option<()> {
    let (actor, mut backup, epoch) = (BACKUP + index, state.backups[index], state.summary().epoch);
    let next = highest(backup.missing);
    match step {
        Step::Open { source, root } => {
            let opened = state.book.change().open(actor, Role::Backup { source: SourceId(source.into()) })?;
            let parent = opened.parent.filter(|parent| {
                parent.wholeness != Wholeness::Damaged || !fence.keeps(Rule::DistrustDamagedParent)
            });
            backup = Backup {
                source,
                root,
                missing: closure(root),
                trusts_parent: fence.has_losses()
                    && parent.as_ref().is_some_and(|parent| parent.wholeness != Wholeness::Damaged),
                inherited: parent.map_or(0, |parent| closure(parent.snapshot.record.root.0[0])),
                epoch: opened.epoch.0 as u8,
                checked_loss: opened.last_loss.0 as u8,
                heard: if fence.keeps(Rule::FilterAtOpen) { 0 } else { state.ever_indexed },
                ..Backup::default()
            };
        }
        Step::SkipThroughParent => backup.missing = 0,
        Step::PatchCachedBase => {
            if backup.inherited & DATA == 0 && fence.keeps(Rule::TakeBasesFromParent) {
                return None;
            }
            backup.missing &= !DATA;
        }
        Step::Reuse { pack } => {
            backup.reused |= 1 << pack;
            backup.relied_on |= Slots::from(fence.has_losses()) << pack;
            backup.missing = if fence.keeps(Rule::LookBelowTrees) { backup.missing & !next } else { 0 };
        }
        Step::Upload { chunks } => {
            if backup.scanned.is_some() && fence.keeps(Rule::Seal) {
                return None;
            }
            let slot = first_slot(actor);
            match state.holds[slot] {
                0 => _ = state.write(slot, chunks),
                held if held != chunks && fence.keeps(Rule::CompareRepeatedShards) => return None,
                _ => {}
            }
            (backup.unsent, backup.has_uploaded) = (1 << slot, true);
            backup.relied_on |= Slots::from(fence.has_losses()) << slot;
            state.promised |= backup.unsent;
            backup.missing &= !chunks;
        }
        Step::MoveToEpoch => {
            backup.epoch = epoch;
            if fence.keeps(Rule::FilterBeforeAcknowledging) {
                backup.heard = 0;
            }
        }
        Step::Checkpoint => {
            let book = &state.book;
            let pins =
                book.ids(ObjectKind::Pack, if fence.keeps(Rule::PinReused) { backup.reused } else { 0 });
            let acknowledge = Some(Acknowledgement { epoch: Epoch(backup.epoch.into()), pins });
            let batch = book.batch(backup.unsent, backup.unsent);
            let checkpoint = Command::Checkpoint { writer: book.writer(actor), batch, acknowledge };
            backup.history = commit(state, fence, index, checkpoint)?;
            (backup.unsent, backup.reused) = (0, 0);
        }
        Step::CheckLoss => {
            if backup.relied_on & state.summary().listing.lost != 0
                && fence.keeps(Rule::CheckReusedAgainstLoss)
            {
                return None;
            }
            backup.checked_loss = state.summary().last_loss;
        }
        Step::Finish => {
            let named =
                if fence.keeps(Rule::NameReusedWriters) { Slots::MAX } else { 1 << first_slot(actor) };
            let trusts_parent = backup.trusts_parent && fence.keeps(Rule::AwaitVerdictOnParent);
            let reliance =
                fence.has_losses().then(|| state.book.reliance(trusts_parent, backup.relied_on & named));
            let finish = state.book.finish(
                actor,
                backup.source,
                backup.root,
                backup.unsent,
                backup.checked_loss,
                reliance,
            );
            commit(state, fence, index, finish)?;
            backup = Backup::default();
        }
        Step::TakeImage => (state.images[index], state.rewinds) = (Some(backup), state.rewinds + 1),
        Step::GoBack => {
            backup = state.images[index].take()?;
            // A host that never hears of its pack is owed nothing for it.
            state.promised &= !(Slots::from(!backup.has_uploaded) << first_slot(actor));
        }
        Step::SealAndScan => {
            let slot = first_slot(actor);
            let uncommitted = Slots::from(state.holds[slot] != 0) << slot & !state.ever_indexed;
            backup.scanned = Some(if fence.keeps(Rule::Salvage) { uncommitted } else { 0 })
        }
        Step::Settle => {
            let (found, slot) = (backup.scanned?, first_slot(SALVAGER + index));
            state.lists[slot] = found;
            let book = state.book.change();
            let salvager = book.open(SALVAGER + index, Role::Maintenance)?.writer;
            let batch = book.batch(found, if found == 0 { 0 } else { 1 << slot });
            book.submit(Command::Settle { salvager, writer: book.writer(actor), batch })?;
            book.submit(Command::Close(salvager))?;
            backup = Backup::default();
        }
    }
    state.backups[index] = backup;
    Some(())
}

/// Returns the backup's history after the command. Where no host goes back, that would only tell equal states apart.
fn commit(state: &mut State, fence: &Fence, index: usize, command: Command) -> Option<History> {
    let is_linked = fence.size.rewinds > 0 && fence.keeps(Rule::LinkCommits);
    let link = is_linked
        .then(|| Link::new(state.book.writer(BACKUP + index), state.backups[index].history, &command));
    state.book.change().submit_linked(command, link)?;
    Some(link.map(|link| link.after).unwrap_or_default())
}

/// Lets the backup hear of whatever is offered now, and drops what can no longer matter.
pub fn observe(state: &mut State, index: usize) {
    let listing = state.summary().listing;
    let (offered, life) = (state.indexed(listing) & listing.offered(), state.life(BACKUP + index));
    let backup = &mut state.backups[index];
    backup.heard |= offered;
    if life != Life::Open {
        (backup.reused, backup.relied_on, backup.trusts_parent, backup.epoch) = (0, 0, false, 0);
        state.images[index] = None;
    }
    if life != Life::Open || backup.missing == 0 {
        (backup.heard, backup.inherited) = (0, 0);
    }
}
