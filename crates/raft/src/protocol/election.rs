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

/// After this much silence a follower calls the leader. A dead process fails that call at once.
const PROBE_TICKS: u32 = 5;
/// A follower that has heard from its leader this recently helps nobody to replace it.
const LOYAL_TICKS: u32 = 12;
/// How long a frozen or cut-off leader goes unchallenged.
const PATIENCE_TICKS: Range<u32> = 15..21;
/// The pause between attempts when no leader is believed to be alive.
const RETRY_TICKS: Range<u32> = 1..6;
/// The longest wait for votes, each of which takes a sync of a disk that may be overloaded.
const BALLOT_TICKS: Range<u32> = 60..80;

pub(super) struct Election {
    round: u64,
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
        self.silent_ticks = 0;
        self.patience_ticks = self.draw(PATIENCE_TICKS);
    }

    /// Follows nobody, and stands soon.
    pub(super) fn lose_leader(&mut self) {
        self.follow(None);
        self.patience_ticks = self.draw(RETRY_TICKS);
    }

    pub(super) fn tick_election(&mut self) {
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        self.patience_ticks = self.patience_ticks.saturating_sub(1);
        match self.leader() {
            _ if self.patience_ticks == 0 => self.stand(),
            Some(leader) if self.silent_ticks == PROBE_TICKS => {
                self.call(leader, Purpose::Probe, Request::Probe)
            }
            _ => {}
        }
    }

    pub(super) fn handle_probed(&mut self, response: Option<Response>) {
        let is_still_silent = self.leader().is_some() && self.silent_ticks >= PROBE_TICKS;
        if is_still_silent
            && matches!(self.role, Role::Follower { .. })
            && !matches!(response, Some(Response::Yes))
        {
            self.lose_leader();
        }
    }

    pub(super) fn stand(&mut self) {
        // A node that an uncommitted entry removes may hold the only log that can win.
        if !self.log.voters_at(self.commit).contains(self.me) && !self.log.voters().contains(self.me) {
            return self.follow(None);
        }
        let last = self.log.last();
        let others = self.log.voters().nodes().filter(|&node| node != self.me);
        let requests = others.map(|node| (node, Request::PreVote { last })).collect();
        self.patience_ticks = self.draw(RETRY_TICKS) + PROBE_TICKS;
        self.canvass(Stage::Promises(BTreeMap::new()), requests);
    }

    fn canvass(&mut self, stage: Stage, requests: Vec<(NodeId, Request)>) {
        let round = self.draw(0..u32::MAX).into();
        let awaited = requests.iter().map(|(node, _)| *node).collect();
        self.role = Role::Candidate(Election { round, awaited, stage });
        for (node, request) in requests {
            self.call(node, Purpose::Ballot { round }, request);
        }
        self.count_ballots();
    }

    pub(super) fn handle_pre_vote(&mut self, last: EntryId) -> Response {
        let is_loyal = match self.role {
            Role::Leader(_) => true,
            Role::Follower { leader } => leader.is_some() && self.silent_ticks < LOYAL_TICKS,
            _ => false,
        };
        if is_loyal {
            return Response::Refused;
        }
        if last < self.log.last() {
            // The sender can't win with this node's help, so this node shouldn't dawdle.
            if matches!(self.role, Role::Follower { .. }) && self.standing.vote.is_none() {
                self.patience_ticks = self.patience_ticks.min(self.draw(RETRY_TICKS));
            }
            return Response::Refused;
        }
        self.patience_ticks = self.patience_ticks.max(self.draw(RETRY_TICKS) + 1);
        Response::Promised(self.ticket)
    }

    pub(super) fn handle_vote(&mut self, from: NodeId, last: EntryId, ticket: Ticket) -> Response {
        if ticket != self.ticket
            || last < self.log.last()
            || self.standing.vote.is_some_and(|vote| vote != from)
        {
            return Response::Refused;
        }
        if self.standing.vote.is_none() {
            self.enter_term(self.term(), Some(from));
            self.follow(self.leader());
        }
        Response::Yes
    }

    pub(super) fn handle_ballot(&mut self, from: NodeId, round: u64, response: Option<Response>) {
        let Role::Candidate(election) = &mut self.role else { return };
        if election.round != round {
            return;
        }
        election.awaited.remove(&from);
        match (&mut election.stage, response) {
            (Stage::Promises(tickets), Some(Response::Promised(ticket))) => tickets.extend([(from, ticket)]),
            (Stage::Votes(votes), Some(Response::Yes)) => votes.extend([from]),
            _ => {}
        }
        self.count_ballots();
    }

    fn count_ballots(&mut self) {
        let Role::Candidate(Election { awaited, stage, .. }) = &self.role else { return };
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
                self.patience_ticks = self.draw(BALLOT_TICKS);
                self.canvass(Stage::Votes(BTreeSet::new()), requests);
            }
            Stage::Votes(_) if voters.is_quorum(agrees) => self.lead(),
            _ if !voters.is_quorum(|node| agrees(node) || awaited.contains(&node)) => self.lose_leader(),
            _ => {}
        }
    }
}
