//! How a request becomes a log entry: the leader adds its decision, and encodes both at the cluster's level.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use cairn_core::{ErrorKind, Level, Principal, Result, error};
use cairn_ledger::{Age, Applied, Command, Link, Outcome, Proposal, changes::Ticket};
use cairn_ledger_policy as policy;
use tokio::time::Instant;

use crate::LedgerService;

/// With many writers at work, a few milliseconds more for each commit cost less than the processor time of many
/// small batches. The spacing of batches grows from nothing to 10 ms between these two numbers of writers.
const SMALL_CROWD: usize = 32;
const LARGE_CROWD: usize = 232;
const SPACING_PER_WRITER: Duration = Duration::from_micros(50);
/// A decision goes stale only when the map changes while it commits. After this many, the client asks again.
const MAX_DECISIONS: usize = 8;

/// What the leader has proposed and not yet applied.
#[derive(Default)]
pub(crate) struct UnderWay {
    opening: AtomicU64,
    /// Index servers are chosen for all ranges at once, so each choice must see the one before.
    choosing_servers: tokio::sync::Mutex<()>,
    /// The term in which this node last led, with the ledger's age and the moment at its start.
    clock: parking_lot::Mutex<Option<(cairn_raft::Term, Age, Instant)>>,
}

/// Counts one `Open`, until it is applied or its caller gives up.
struct Opening<'a>(&'a AtomicU64);

impl Drop for Opening<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl LedgerService {
    /// The inner result is the ledger's verdict.
    pub(crate) async fn propose(&self, by: Principal, command: Command) -> Result<Result<Outcome>> {
        let applied = self.propose_linked(by, command, None, None).await?;
        Ok(self.outcome_of(applied).await)
    }

    pub(crate) async fn outcome_of(&self, applied: Result<Applied>) -> Result<Outcome> {
        let applied = applied?;
        if !applied.is_view() {
            return Ok(applied.into_outcome());
        }
        let _turn = self.turn_at_long_reply.lock().await;
        Ok(self.env.in_place(|| applied.into_outcome()))
    }

    pub(crate) async fn propose_linked(
        &self,
        by: Principal,
        command: Command,
        link: Option<Link>,
        ticket: Option<Ticket>,
    ) -> Result<Result<Applied>> {
        if !matches!(command, Command::RaiseLevel { .. } | Command::Halt) {
            self.check_is_migrated()?;
        }
        let _turn = match command {
            Command::AddNode(_)
            | Command::Drain(_)
            | Command::CancelDrain(_)
            | Command::SplitRanges { .. } => Some(self.under_way.choosing_servers.lock().await),
            _ => None,
        };
        let may_change_electorate = self.replica.read().may_change_electorate(&command);
        let _step = if may_change_electorate { Some(self.turn_to_change_electorate().await?) } else { None };
        let count = &self.under_way.opening;
        let opening = matches!(command, Command::Open { .. } | Command::OpenBackup { .. })
            .then(|| (count.fetch_add(1, Ordering::Relaxed), Opening(count)));
        let ahead = opening.as_ref().map_or(0, |(ahead, _)| *ahead);

        // The leader's own changes end with its term, so no successor is asked for them again.
        let ticket = ticket.filter(|_| !matches!(by, Principal::Node(_)));
        let mut proposal = Proposal { link, ticket, ..Proposal::new(by, self.env.wall_clock(), command) };
        for _ in 0..MAX_DECISIONS {
            let mut entry = self.prepare(&mut proposal, ahead);
            if entry.is_err() {
                // A refusal is final, so it mustn't rest on the state of a leader that has been deposed.
                self.raft.confirm().await?;
                entry = self.prepare(&mut proposal, ahead);
            }
            let entry = match entry {
                Ok(entry) => entry,
                Err(refusal) => return Ok(Err(refusal)),
            };
            let crowd = self.replica.read().writers().take(LARGE_CROWD).count().saturating_sub(SMALL_CROWD);
            match self.raft.propose(entry.into(), SPACING_PER_WRITER * crowd as u32).await? {
                Err(error) if error.is(ErrorKind::Stale) && proposal.decision.is_some() => {}
                verdict => return Ok(verdict),
            }
        }
        Err(error!(Unavailable, "the cluster's nodes keep changing"))
    }

    /// Each term counts on from the last commit before it, so no leader adds time that another has counted.
    pub(crate) fn age(&self) -> Age {
        let (term, committed) = (self.status().leading, self.replica.read().age());
        let Some(term) = term else { return committed };
        let mut clock = self.under_way.clock.lock();
        clock.take_if(|(earlier, ..)| *earlier != term);
        let (_, first, began) = *clock.get_or_insert((term, committed, Instant::now()));
        Age(first.0.saturating_add(began.elapsed().as_millis() as u64))
    }

    fn prepare(&self, proposal: &mut Proposal, opening: u64) -> Result<Vec<u8>> {
        let age = self.age();
        let usage = match proposal.command {
            // It is refused for good by these figures, and the planner's may be from before a node's death.
            Command::SetCode(_) => self.usage_now(&self.replica.copy()).into(),
            _ => self.usage.lock().clone(),
        };
        let ledger = self.replica.read();
        // The level never falls, so every node that must apply this entry can read it.
        let level = match proposal.command {
            Command::RaiseLevel { level, .. } => level.max(ledger.level()),
            _ => ledger.level(),
        };
        if let Command::MarkFound(packs) = &mut proposal.command {
            packs.retain(|&pack| !ledger.awaits_rejection(pack));
        }
        if level >= Level::FLOOR {
            proposal.age = age;
        } else {
            // Such a store has halted, or is about to. The entries of those levels may have no place for either.
            (proposal.age, proposal.ticket) = (ledger.age(), None);
        }
        proposal.decision = policy::decide(&ledger, &usage, proposal.by, &proposal.command, opening)?;
        drop(ledger);
        proposal.encode(level)
    }
}
