//! What a voter does after every restart, since it can't tell whether its disk is old (rule 20).
//!
//! It may have forgotten votes and acknowledgements, and others may still be counting them. Every quorum
//! that they could complete holds one of its witnesses (see `Voters::is_witnessed`), so it goes through these:
//!
//! 1. **Survey** the witnesses' terms. A candidate for term `t` asks for votes only from those who promised it
//!    theirs in term `t - 1`, and haven't restarted since. So if a forgotten vote can still count, a witness
//!    shows `t - 1` or more.
//! 2. **Fence:** move one term past the highest shown, and have witnesses do so too. This voter's next vote
//!    will be in a later term still. The witnesses now refuse every leader that knows its forgotten
//!    acknowledgements, so their logs hold all that such a leader can ever commit.
//! 3. **Catch up** with the best of those logs. It needs no leader, so that a whole cluster can restart.
//!
//! That is safe with one old disk. In case there are more, it also gives the other nodes a moment to answer. Fewer
//! witnesses do if they hold its [pledge](super::pledges), or if the admin says that its disk is current.
//!
//! The voters may change meanwhile, and those that it waits for may be gone for good. So while it lacks witnesses, it
//! keeps asking those who have answered too. A newer report is as safe as the first, which might have been lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cairn_core::NodeId;
use serde::{Deserialize, Serialize};

use super::{Protocol, Purpose, Role, Standing};
use crate::{
    log::{EntryId, Term},
    message::{Pledge, Report, Request, Response, Ticket},
    transfer::{Cursor, Piece},
    voters::Voters,
};

/// A disk that says "you are the only voter" may date from before the cluster grew. Waiting a few beats gives
/// the real leader time to call.
const SOLE_VOTER_TICKS: u32 = 5;
/// How long after the fence the nodes beyond the needed witnesses may take. A dead process fails the call at once.
const STRAGGLER_TICKS: u32 = 30;
/// How often those who have answered are asked again. Most restarts are over sooner, and ask nobody twice.
const REFRESH_TICKS: u32 = 10;

/// Names a node's process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Start {
    ticket: Ticket,
}

/// Whom to call when there aren't witnesses enough.
#[derive(Clone, Copy)]
enum Ask {
    Nobody,
    /// Those who haven't answered as witnesses.
    Missing,
    /// Also all who have answered, voters or not: any of them may lead by now, and be the only one to call.
    Everyone,
}

pub(super) struct Recovery {
    /// Nodes that may know better voters than this one does. Each is asked until it answers or fails.
    unheard: BTreeSet<NodeId>,
    /// Another node treats this one as a voter, or as a future one.
    is_summoned: bool,
    age_ticks: u32,
    /// The age until which it waits for voters that are unheard.
    patient_until_ticks: u32,
    asking: BTreeSet<NodeId>,
    /// The term that the survey led to.
    pub fence: Option<Term>,
    reports: BTreeMap<NodeId, Report>,
    /// Whom this node is catching up with, and how far it must get.
    donor: Option<(NodeId, EntryId)>,
    /// The pledge of its last process, once all of the holders have shown it.
    pub pledge: Option<Pledge>,
    /// The admin has said that its disk is current.
    is_trusted: bool,
}

impl Recovery {
    pub fn new(contacts: impl IntoIterator<Item = NodeId>) -> Self {
        Self {
            unheard: contacts.into_iter().collect(),
            is_summoned: false,
            age_ticks: 0,
            patient_until_ticks: 0,
            asking: BTreeSet::new(),
            fence: None,
            reports: BTreeMap::new(),
            donor: None,
            pledge: None,
            is_trusted: false,
        }
    }

    fn forget_reports(&mut self) {
        self.unheard.extend(std::mem::take(&mut self.reports).into_keys());
    }

    fn held_pledge(&self) -> Option<Pledge> {
        let held_by = |node| self.reports.get(node).and_then(|report| report.pledge.as_ref());
        let mut shown = self.reports.values().flat_map(|report| &report.pledge);
        shown.find(|&pledge| pledge.holders.iter().all(|holder| held_by(holder) == Some(pledge))).cloned()
    }

    /// Whose log is the best, its end and its voters. `own` wins a tie.
    fn best(&self, own: (NodeId, EntryId, &Arc<Voters>)) -> (NodeId, EntryId, Arc<Voters>) {
        let shown = self.reports.iter().map(|(&node, report)| (node, report.last, &report.voters));
        let (node, last, voters) = shown.chain([own]).max_by_key(|(_, last, _)| *last).unwrap_or(own);
        (node, last, voters.clone())
    }
}

impl Protocol {
    pub(super) fn handle_survey(&mut self, from: NodeId, is_summons: bool) -> Response {
        if is_summons {
            self.note_summons(from);
        }
        Response::Surveyed(Report { pledge: self.pledges.held.get(&from).cloned(), ..self.report() })
    }

    /// Ends the pledges that this node holds, since a trusted voter may count again without asking it.
    pub fn prepare_for_trust(&mut self) -> Start {
        if !matches!(self.role, Role::Restarted(_)) {
            self.learn_term(self.term() + 1);
        }
        Start { ticket: self.ticket }
    }

    /// Takes the admin's word that this process has started from its latest disk, and that every voter has been
    /// [prepared](Self::prepare_for_trust) or switched off. It then counts as a witness itself, so any quorum will do. The word is of
    /// no use to an empty or damaged disk, nor to a later process.
    pub fn trust_disk(&mut self, start: Start) {
        if let Role::Restarted(recovery) = &mut self.role {
            recovery.is_trusted |= start.ticket == self.ticket && self.standing.is_witness;
        }
    }

    pub fn report(&self) -> Report {
        let (is_witness, voters) = (self.standing.is_witness, self.log.voters().clone());
        Report { is_witness, last: self.log.last(), voters, pledge: None }
    }

    pub(super) fn handle_fetch(&self, cursor: Cursor) -> Response {
        let last = self.log.last();
        Response::Fetched { last, piece: Piece::of(&self.log, cursor, last.index, self.commit) }
    }

    pub(super) fn note_summons(&mut self, from: NodeId) {
        if let Role::Restarted(recovery) = &mut self.role {
            recovery.is_summoned = true;
            if !recovery.reports.get(&from).is_some_and(|report| report.is_witness) {
                recovery.unheard.insert(from);
            }
        }
    }

    pub(super) fn tick_recovery(&mut self) {
        if let Role::Restarted(recovery) = &mut self.role {
            recovery.age_ticks = recovery.age_ticks.saturating_add(1);
            let is_refresh_due = recovery.age_ticks.is_multiple_of(REFRESH_TICKS);
            self.survey(if is_refresh_due { Ask::Everyone } else { Ask::Missing });
        }
    }

    pub(super) fn handle_surveyed(&mut self, from: NodeId, term: Term, response: Option<Response>) {
        let Role::Restarted(recovery) = &mut self.role else { return };
        recovery.asking.remove(&from);
        recovery.unheard.remove(&from);
        if let Some(Response::Surveyed(report)) = response {
            // It answered a request from before the fence, and must be asked again.
            let is_early = report.is_witness && recovery.fence.is_some_and(|fence| term < fence);
            if is_early {
                recovery.unheard.insert(from);
            } else {
                recovery.reports.insert(from, report);
            }
            self.survey(if is_early { Ask::Missing } else { Ask::Nobody });
        }
    }

    /// Takes the next step if there are witnesses enough. Otherwise looks for more.
    fn survey(&mut self, ask: Ask) {
        let (me, next_term) = (self.me, self.term() + 1);
        let Role::Restarted(recovery) = &mut self.role else { return };
        let (best, last, voters) = recovery.best((me, self.log.last(), self.log.voters()));
        let may_be_voter = voters.contains(me) || best == me && self.log.voters_at(self.commit).contains(me);
        // Recovery costs an election, so a node that isn't a voter puts it off until it is wanted.
        if recovery.donor.is_some() || !(may_be_voter || recovery.is_summoned) {
            return;
        }
        if recovery.fence.is_none() {
            recovery.pledge = recovery.held_pledge();
        }
        let is_witness = |node| recovery.reports.get(&node).is_some_and(|report| report.is_witness);
        let is_ready = if voters.is_only(me) {
            self.standing.is_witness
                && last.index >= self.least_to_lead_alone
                && recovery.age_ticks >= SOLE_VOTER_TICKS
                && recovery.unheard.is_empty()
        } else {
            let is_pledged = recovery.pledge.as_ref().is_some_and(|pledge| {
                pledge.voters == voters
                    && pledge.last <= last
                    && pledge.holders.iter().copied().all(is_witness)
            });
            let is_trusted = recovery.is_trusted && voters.is_quorum(|node| node == me || is_witness(node));
            // Old disks don't know the nodes that have taken a seat since. A newcomer counts only once a leader has sent it the log.
            let awaits_straggler = may_be_voter
                && recovery.age_ticks < recovery.patient_until_ticks
                && !recovery.unheard.is_empty();
            is_pledged || (voters.is_witnessed(me, is_witness) || is_trusted) && !awaits_straggler
        };
        if !is_ready {
            let nodes = voters.nodes().chain(recovery.unheard.iter().copied());
            let wanted = match ask {
                Ask::Nobody => Vec::new(),
                Ask::Missing => nodes.filter(|&node| !is_witness(node)).collect(),
                Ask::Everyone => nodes.chain(recovery.reports.keys().copied()).collect(),
            };
            let unasked: Vec<_> =
                wanted.into_iter().filter(|&node| node != me && recovery.asking.insert(node)).collect();
            for node in unasked {
                self.call(node, Purpose::Survey, Request::Survey { as_voter: voters.contains(node) });
            }
        } else if recovery.fence.is_none() {
            recovery.fence = Some(next_term);
            recovery.patient_until_ticks = recovery.age_ticks.saturating_add(STRAGGLER_TICKS);
            recovery.forget_reports();
            recovery.unheard.extend(voters.nodes().filter(|&node| node != me));
            self.enter_term(next_term, None);
            self.survey(Ask::Missing);
        } else {
            recovery.donor = Some((best, last));
            self.catch_up(Cursor::at(self.commit + 1));
        }
    }

    fn catch_up(&mut self, cursor: Cursor) {
        let Role::Restarted(Recovery { donor: Some((donor, target)), .. }) = self.role else { return };
        if self.log.last() < target {
            return self.call(donor, Purpose::Fetch, Request::Fetch(cursor));
        }
        self.set_standing(Standing { is_witness: true, ..self.standing });
        self.lose_leader();
    }

    pub(super) fn handle_fetched(&mut self, response: Option<Response>) {
        let Role::Restarted(Recovery { donor: Some((_, target)), .. }) = self.role else { return };
        if let Some(Response::Fetched { last, piece }) = response
            && last >= target
        {
            match self.absorb(piece) {
                Response::Matched(index) => return self.catch_up(Cursor::at(index + 1)),
                Response::Resume(cursor) => return self.catch_up(cursor),
                _ => {}
            }
        }
        // The donor has died, or its log has changed. Any other witnesses at the fence will do as well.
        if let Role::Restarted(recovery) = &mut self.role {
            recovery.donor = None;
            recovery.forget_reports();
        }
    }
}
