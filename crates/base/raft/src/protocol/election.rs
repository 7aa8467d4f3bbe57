//! Elections. A candidate first gathers promises, which disturb nobody, and raises its term only if it has
//! a quorum of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use cairn_core::NodeId;

use super::{Protocol, Purpose, Role};
use crate::{
    log::EntryId,
    message::{Request, Response, Ticket},
};

/// After this much silence a node calls the one that it backs. A dead process fails that call at once.
const PROBE_TICKS: u32 = 5;
/// A node that has heard this recently from the one that it backs helps nobody else.
const LOYAL_TICKS: u32 = 12;
/// How long a frozen or cut-off leader goes unchallenged.
const PATIENCE_TICKS: Range<u32> = 15..21;
/// The pause between attempts when no leader is believed to be alive.
const RETRY_TICKS: Range<u32> = 1..6;
/// The first wait for votes, each of which takes a sync. Only a hung disk uses it up: a call to a dead
/// or frozen node fails sooner. It doubles for as long as no leader emerges.
const BALLOT_TICKS: u32 = 200;
/// How long a leader that has resigned leaves the others to elect one of themselves.
const RESIGNED_TICKS: u32 = 100;

pub(super) struct Election {
    awaited: BTreeSet<NodeId>,
    stage: Stage,
}

enum Stage {
    Promises(BTreeMap<NodeId, Ticket>),
    Votes(BTreeSet<NodeId>),
}

impl Protocol {
    pub(super) fn follow(&mut self, leader: Option<NodeId>) {
        self.role = Role::Follower { leader };
        self.reassure();
        if leader.is_some() {
            self.candidacies = 0;
        }
    }

    /// If this node leads, it makes way for another voter. Safety doesn't depend on it.
    pub fn resign(&mut self) {
        if matches!(self.role, Role::Leader(_)) {
            self.follow(None);
            self.resigned_ticks = RESIGNED_TICKS;
        }
    }

    /// This node doesn't stand at the next tick, but still votes. Safety doesn't depend on it.
    pub fn hold_back(&mut self) {
        self.resigned_ticks = self.resigned_ticks.max(2);
    }

    fn reassure(&mut self) {
        (self.silent_ticks, self.patience_ticks) = (0, self.draw(PATIENCE_TICKS));
    }

    /// Follows nobody, and stands soon.
    pub(super) fn lose_leader(&mut self) {
        self.follow(None);
        self.patience_ticks = self.draw(RETRY_TICKS);
    }

    /// The leader, or the candidate whose votes are still coming in.
    fn backed(&self) -> Option<NodeId> {
        match self.role {
            Role::Elector { candidate } => Some(candidate),
            Role::Candidate(Election { stage: Stage::Votes(_), .. }) => Some(self.me),
            _ => self.leader(),
        }
    }

    pub(super) fn tick_election(&mut self) {
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        self.patience_ticks = self.patience_ticks.saturating_sub(1);
        self.resigned_ticks = self.resigned_ticks.saturating_sub(1);
        match self.backed() {
            _ if self.patience_ticks == 0 && self.resigned_ticks == 0 => self.stand(),
            Some(node) if node != self.me && self.silent_ticks == PROBE_TICKS => {
                self.call(node, Purpose::Probe, Request::Probe);
            }
            _ => {}
        }
    }

    pub(super) fn handle_probe(&self) -> Response {
        if self.backed() == Some(self.me) { Response::Yes } else { Response::Refused }
    }

    pub(super) fn handle_probed(&mut self, from: NodeId, response: Option<Response>) {
        if self.backed() != Some(from) || self.silent_ticks < PROBE_TICKS {
            return;
        }
        match (response, &self.role) {
            (Some(Response::Yes), Role::Elector { .. }) => self.reassure(),
            // A leader that answers calls but can make none is no use, so only its beats reassure.
            (Some(Response::Yes), _) => {}
            _ => self.lose_leader(),
        }
    }

    pub(super) fn stand(&mut self) {
        self.stand_as(false);
    }

    pub(super) fn stand_as(&mut self, is_heir: bool) {
        // A node that an uncommitted entry dismisses may hold the only log that can win.
        if !self.log.voters_at(self.commit).contains(self.me) && !self.log.voters().contains(self.me) {
            return self.follow(None);
        }
        let last = self.log.last();
        let others = self.log.voters().nodes().filter(|&node| node != self.me);
        let requests = others.map(|node| (node, Request::PreVote { last, is_heir })).collect();
        self.patience_ticks = self.draw(RETRY_TICKS) + PROBE_TICKS;
        self.canvass(Stage::Promises(BTreeMap::new()), requests);
    }

    fn canvass(&mut self, stage: Stage, requests: Vec<(NodeId, Request)>) {
        let awaited = requests.iter().map(|(node, _)| *node).collect();
        self.role = Role::Candidate(Election { awaited, stage });
        for (node, request) in requests {
            self.call(node, Purpose::Ballot, request);
        }
        self.count_ballots();
    }

    pub(super) fn handle_pre_vote(&mut self, from: NodeId, last: EntryId, is_heir: bool) -> Response {
        if self.backed() == Some(from) || is_heir && matches!(self.role, Role::Follower { .. }) {
            // The node that this one backs has given up its candidacy or term.
            self.lose_leader();
        }
        if self.backed().is_some_and(|node| node == self.me || self.silent_ticks < LOYAL_TICKS) {
            return Response::Refused;
        }
        if last < self.log.last() {
            // The sender can't win with this node's help, so this node shouldn't dawdle.
            self.patience_ticks = self.patience_ticks.min(self.draw(RETRY_TICKS));
            return Response::Refused;
        }
        // Of two that stand at once, one gives way, or they would split the vote.
        if matches!(self.role, Role::Candidate(_)) && (last, self.me) > (self.log.last(), from) {
            self.lose_leader();
        }
        self.patience_ticks = self.patience_ticks.max(self.draw(RETRY_TICKS) + 1);
        Response::Promised(self.ticket)
    }

    pub(super) fn handle_vote(&mut self, candidate: NodeId, last: EntryId, ticket: Ticket) -> Response {
        let is_taken = self.standing.vote.is_some_and(|vote| vote != candidate);
        if is_taken || ticket != self.ticket || last < self.log.last() {
            return Response::Refused;
        }
        if self.standing.vote.is_none() {
            self.enter_term(self.term(), Some(candidate));
            self.role = Role::Elector { candidate };
            self.reassure();
        }
        Response::Yes
    }

    pub(super) fn handle_ballot(&mut self, from: NodeId, response: Option<Response>) {
        let Role::Candidate(election) = &mut self.role else { return };
        election.awaited.remove(&from);
        match (&mut election.stage, response) {
            (Stage::Promises(tickets), Some(Response::Promised(ticket))) => tickets.extend([(from, ticket)]),
            (Stage::Votes(votes), Some(Response::Yes)) => votes.extend([from]),
            _ => {}
        }
        self.count_ballots();
    }

    fn count_ballots(&mut self) {
        let Role::Candidate(Election { awaited, stage }) = &self.role else { return };
        let (voters, me, last) = (self.log.voters(), self.me, self.log.last());
        let agrees = |node| match stage {
            Stage::Promises(tickets) => node == me || tickets.contains_key(&node),
            Stage::Votes(votes) => node == me || votes.contains(&node),
        };
        match stage {
            Stage::Promises(tickets) if voters.is_quorum(agrees) => {
                // Only those who have promised by now are asked. `recovery` relies on that.
                let ask = |(&node, &ticket)| (node, Request::Vote { last, ticket });
                let requests = tickets.iter().map(ask).collect();
                self.enter_term(self.term() + 1, Some(me));
                self.patience_ticks = BALLOT_TICKS << self.candidacies.min(3);
                self.candidacies += 1;
                self.canvass(Stage::Votes(BTreeSet::new()), requests);
            }
            Stage::Votes(_) if voters.is_quorum(agrees) => {
                self.candidacies = 0;
                self.lead();
            }
            _ if !voters.is_quorum(|node| agrees(node) || awaited.contains(&node)) => self.lose_leader(),
            _ => {}
        }
    }
}
