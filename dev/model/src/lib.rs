//! An exhaustive check of P1 to P4 over the real [`cairn_ledger::Ledger`]. Read [`check`] first.
//!
//! The ledger is the code that ships. Backups, salvage, collectors and consolidation are small models of
//! their rules, and any of their steps may be put off for ever, so pauses and crashes need no step of their
//! own. Nodes remove an object at the first moment that the ledger allows. Shards and Raft are left to the
//! simulation. A backup may hear any old answer of the index, which stands for its servers and relays. [`slices`] checks the servers.

mod backup;
mod book;
mod chunks;
mod collector;
mod consolidator;
pub mod slices;
mod state;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::state::{Action, State};

/// How much may happen in one history.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Size {
    /// Backups, each of which may be evicted and salvaged
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(..=2))]
    pub backups: u8,
    /// Rounds of collection, which may overlap
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(..=2))]
    pub collections: u8,
    /// Consolidations, which may overlap
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=2))]
    pub consolidations: u8,
    /// Packs that may be lost
    #[arg(long, default_value_t = 0)]
    pub losses: u8,
    /// Commands of a collector that the network may deliver again, at any later time
    #[arg(long, default_value_t = 0)]
    pub repeats: u8,
    /// The second collection goes on from a bookmark of the first, instead of marking afresh
    #[arg(long)]
    pub resumes: bool,
    /// Times that a host may go back to any earlier state of its open backup
    #[arg(long, default_value_t = 0)]
    pub rewinds: u8,
    /// Leave out evictions, which makes room for a second backup
    #[arg(long)]
    pub no_evictions: bool,
    /// Keep forgotten snapshots in the trash, from which they may come back at any step
    #[arg(long)]
    pub undeletes: bool,
}

/// A rule that the ledger's callers must keep. Those that the ledger enforces are removed from its source
/// instead, by `scripts/planted-bugs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// 5: seal a closed writer before listing its packs
    Seal,
    /// 5: salvage its packs
    Salvage,
    /// 6: a tree being present says nothing of its children
    LookBelowTrees,
    /// 7: a patch refers to a base from the host's cache only if the parent has it
    TakeBasesFromParent,
    /// 8, 9: trust only what was offered as of the writer's epoch
    FilterAtOpen,
    /// 10: apply rules 8 and 9, to lookups in flight too, before acknowledging an epoch
    FilterBeforeAcknowledging,
    /// 10: pin the packs reused so far
    PinReused,
    /// 14: walk the roots that are new since the first mark
    MarkNewRoots,
    /// 14: at the second mark, the copies that the first relied on must still be live, and not lost
    CheckSurvivors,
    /// 14: a round that resumes checks the copies that earlier attempts relied on, too
    InheritSurvivors,
    /// 14: it also deals with the marks that they had made and not yet dealt with
    InheritUnrescuedMarks,
    /// 14: walk the snapshots that are pinned but forgotten
    MarkPinnedRoots,
    /// 14: rescue at the second mark, even after copying forward
    Rescue,
    /// 14: a copy in another victim is no survivor
    SurviveOutsideVictims,
    /// 14: stop at a tree that can't be read
    StopAtUnreadableTree,
    /// 17: drop the entries of retired packs only, not of condemned or lost ones
    KeepCondemnedEntries,
    /// 17: swap exactly the segments that were read
    SwapExactInputs,
    /// 18: a lost pack is no copy
    IgnoreLostCopies,
    /// 18: skip a subtree only through a parent that is known to be whole
    DistrustDamagedParent,
    /// 33: a backup that trusted its parent says so, so that the ledger waits for the verdict on that
    AwaitVerdictOnParent,
    /// 33: a backup names the writers of the packs that it reused
    NameReusedWriters,
    /// 33: a collector names the hosts' packs whose copies it relied on
    NameSurvivors,
    /// 18: a backup that a loss has overtaken checks its own packs against it
    CheckReusedAgainstLoss,
    /// 26: a node compares a repeated shard with the one that it holds
    CompareRepeatedShards,
    /// 26: a backup's commits say what they follow from
    LinkCommits,
}

#[derive(Clone, Copy)]
struct Fence {
    size: Size,
    without: Option<Rule>,
}

impl Fence {
    /// Where nothing is lost, who relies on what would only tell equal states apart.
    fn has_losses(&self) -> bool {
        self.size.losses > 0
    }

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Model for Fence {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::first(self)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        state.actions(self, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        state.after(self, action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("P1: a snapshot said to be whole can be read", |_, state| State::p1(state)),
            Property::always("P1: retiring takes no needed chunk", |_, state: &State| {
                !state.retired_needed_chunk
            }),
            Property::always("P2: nothing that is kept has been removed", |_, state| State::p2(state)),
            Property::always("P3: every stored pack reaches the index", |_, state| State::p3(state)),
            Property::always("P4: no live pack leaves the index", |_, state| State::p4(state)),
            Property::always("P4: a pinned list stays readable", |_, state| State::views_are_readable(state)),
            Property::sometimes(PROGRESS, |_, state| State::has_collected_under_a_backup(state)),
        ]
    }
}

const PROGRESS: &str = "a pack is removed while a backup goes on";

pub struct Verdict {
    pub states: usize,
    /// Whether some history really deletes data under a running backup, so that the check isn't idle.
    pub collects: bool,
    /// The promise that was broken, and a history that breaks it.
    pub violation: Option<String>,
}

/// Explores every history of that size, or until one breaks a promise.
pub fn check(size: Size, without: Option<Rule>, threads: usize) -> Verdict {
    let checker = Fence { size, without }.checker().threads(threads);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    let mut discoveries = checker.discoveries();
    let collects = discoveries.remove(PROGRESS).is_some();
    let violation = discoveries.into_iter().min_by_key(|(promise, _)| *promise);
    let violation =
        violation.map(|(promise, path)| format!("broke \"{promise}\" by {:?}", path.into_actions()));
    Verdict { states: checker.unique_state_count(), collects, violation }
}
