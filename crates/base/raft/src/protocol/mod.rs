//! One node's part in consensus, without I/O.
//!
//! Feed a [`Protocol`] through `tick`, `propose` and the `handle_*` methods. After each, drain
//! [`Protocol::poll_calls`] and [`Protocol::poll_write`], and apply entries up to [`Protocol::commit`]. Report
//! the end of every call and write exactly once.

mod election;
mod follower;
mod leader;
mod leaving;
mod pledges;
mod recovery;
mod saving;
#[cfg(test)]
mod tests;

use cairn_core::NodeId;
pub use recovery::Start;
pub use saving::{Barrier, Record, Saved, Standing, Write};

use self::{election::Election, leader::Leader, pledges::Pledges, recovery::Recovery, saving::Saving};
use crate::{
    log::{Index, Log, Snapshot, Term},
    message::{Message, Request, Response, Ticket},
    transfer::Assembly,
};

pub const TICK: std::time::Duration = std::time::Duration::from_millis(50);

enum Role {
    /// Has restarted, and neither votes nor counts.
    Restarted(Recovery),
    Follower {
        leader: Option<NodeId>,
    },
    /// Has voted, and awaits the result.
    Elector {
        candidate: NodeId,
    },
    Candidate(Election),
    Leader(Leader),
}

/// A request to send.
pub struct Call {
    pub receipt: Receipt,
    pub message: Message<Request>,
}

/// Says which call a response belongs to.
#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    pub to: NodeId,
    term: Term,
    purpose: Purpose,
}

#[derive(Clone, Copy, Debug)]
enum Purpose {
    Ballot,
    Append,
    Beat { read_round: u64 },
    Probe,
    Survey,
    Fetch,
    Pledge,
    TakeOver,
}

pub struct Protocol {
    me: NodeId,
    standing: Standing,
    log: Log,
    commit: Index,
    is_contradicted: bool,
    least_to_lead_alone: Index,
    role: Role,
    saving: Saving,
    assembly: Assembly,
    ticket: Ticket,
    pledges: Pledges,
    has_handed_over: bool,
    /// The leader of this term has asked this node to take over, and its late calls mustn't undo that.
    inherited_term: Option<Term>,
    /// Since the node that it backs was last heard.
    /// Time counts in ticks, so a node that was itself stalled blames nobody.
    silent_ticks: u32,
    /// Until this node stands for election.
    patience_ticks: u32,
    /// Until it may stand at all, having resigned.
    resigned_ticks: u32,
    /// How often it has asked for votes since it last knew a leader.
    candidacies: u32,
    calls: Vec<Call>,
    random: u64,
}

impl Protocol {
    /// `contacts` are nodes to ask in case the saved list of voters is out of date.
    pub fn new(me: NodeId, saved: Saved, contacts: impl IntoIterator<Item = NodeId>, seed: u64) -> Self {
        let Saved { standing, log, commit } = saved;
        Self {
            me,
            standing,
            commit,
            is_contradicted: false,
            least_to_lead_alone: 0,
            role: Role::Restarted(Recovery::new(contacts.into_iter().filter(|&node| node != me))),
            saving: Saving::new(standing.is_witness),
            log,
            assembly: Assembly::default(),
            ticket: seed,
            pledges: Pledges::default(),
            has_handed_over: false,
            inherited_term: None,
            silent_ticks: 0,
            patience_ticks: 0,
            resigned_ticks: 0,
            candidacies: 0,
            calls: Vec::new(),
            random: seed,
        }
    }

    /// For a node that has proof of other voters up to `index`, whatever its disk says.
    pub fn lead_alone_only_from(&mut self, index: Index) {
        self.least_to_lead_alone = index;
    }

    pub fn term(&self) -> Term {
        self.standing.term
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub fn commit(&self) -> Index {
        self.commit
    }

    /// Whether it has been sent a log that differs from its own in a committed entry. Only more old disks at once
    /// than rule 20 tolerates can bring that about.
    pub fn is_contradicted(&self) -> bool {
        self.is_contradicted
    }

    pub fn leader(&self) -> Option<NodeId> {
        match self.role {
            Role::Leader(_) => Some(self.me),
            Role::Follower { leader } => leader,
            Role::Restarted(_) | Role::Elector { .. } | Role::Candidate(_) => None,
        }
    }

    pub fn is_voting(&self) -> bool {
        !matches!(self.role, Role::Restarted(_)) && self.log.voters().contains(self.me)
    }

    /// Until the entry that ends a change commits, an election may still need the outgoing voters.
    pub fn are_voters_settled(&self) -> bool {
        !self.log.voters().is_changing() && self.log.voters_index() <= self.commit
    }

    /// Call it every [`TICK`]. Skip the ticks that a stall made late.
    pub fn tick(&mut self) {
        // No election can end sooner than the disk allows, so a slow disk stops the clock.
        let is_term_saved = self.saving.is_standing_saved();
        match self.role {
            Role::Restarted(_) => self.tick_recovery(),
            Role::Leader(_) => self.tick_leader(),
            _ if is_term_saved => self.tick_election(),
            _ => {}
        }
        self.tell_pledge();
    }

    /// The response may be sent only once the barrier [is saved](Protocol::is_saved).
    pub fn handle_request(
        &mut self,
        from: NodeId,
        request: Message<Request>,
    ) -> (Message<Response>, Barrier) {
        // A node that never was a voter can show nothing, and is spared a write.
        if self.standing.is_witness || !matches!(request.body, Request::Survey { as_voter: false }) {
            self.learn_term(request.term);
        }
        let is_beat = matches!(request.body, Request::Beat { .. } | Request::Probe);
        let body = match request.body {
            Request::Survey { as_voter } => self.handle_survey(from, as_voter),
            Request::Fetch(cursor) => self.handle_fetch(cursor),
            _ if matches!(self.role, Role::Restarted(_)) => {
                self.note_summons(from);
                Response::Refused
            }
            _ if request.term < self.term() || self.pledges.shuns(from) => Response::Refused,
            Request::Append(_) | Request::Beat { .. } if self.inherited_term == Some(request.term) => {
                Response::Refused
            }
            Request::PreVote { last, is_heir } => self.handle_pre_vote(from, last, is_heir),
            Request::Vote { last, ticket } => self.handle_vote(from, last, ticket),
            Request::Append(piece) => self.handle_append(from, piece),
            Request::Beat { commit, bare_quorum } => self.handle_beat(from, commit, bare_quorum),
            Request::Pledge(pledge) => self.handle_pledge(from, pledge),
            Request::TakeOver => self.handle_take_over(from),
            Request::Probe => self.handle_probe(),
        };
        let barrier = if is_beat { self.saving.standing_barrier() } else { self.saving.full_barrier() };
        (self.message(body), barrier)
    }

    /// `None` stands for a call that failed.
    pub fn handle_response(&mut self, receipt: Receipt, response: Option<Message<Response>>) {
        let from = receipt.to;
        let (term, body) = response.map_or((0, None), |response| (response.term, Some(response.body)));
        self.learn_term(term);
        match receipt.purpose {
            Purpose::Survey => self.handle_surveyed(from, term, body),
            Purpose::Fetch => self.handle_fetched(body),
            _ if receipt.term != self.term() => {}
            Purpose::Ballot => self.handle_ballot(from, body.filter(|_| !self.pledges.shuns(from))),
            Purpose::Append => self.handle_appended(from, body),
            Purpose::Beat { read_round } => self.handle_beaten(from, read_round, body),
            Purpose::Probe => self.handle_probed(from, body),
            Purpose::Pledge => self.handle_pledged(from, body),
            Purpose::TakeOver => self.has_handed_over &= matches!(body, Some(Response::Yes)),
        }
    }

    pub fn poll_calls(&mut self) -> Vec<Call> {
        // Nobody may hear of a term or a candidacy that a power cut could undo.
        if !self.saving.is_standing_saved() {
            return Vec::new();
        }
        self.replicate();
        self.hand_over_if_ready();
        std::mem::take(&mut self.calls)
    }

    /// Shortens the log. The snapshot must be of committed entries, and already on the disk.
    pub fn compact(&mut self, snapshot: Snapshot, keep: u64) {
        if snapshot.last.index > self.log.snapshot().last.index && self.log.holds(snapshot.last) {
            self.log.compact(snapshot, keep);
            self.saving.start_afresh();
        }
    }

    fn learn_term(&mut self, term: Term) {
        if term <= self.term() {
            return;
        }
        self.enter_term(term, None);
        match self.role {
            Role::Restarted(_) => {}
            // Most likely a voter has restarted, and ended the term. If another leads by now, this is refused.
            Role::Leader(_) => self.stand(),
            _ => self.follow(None),
        }
    }

    fn enter_term(&mut self, term: Term, vote: Option<NodeId>) {
        if term != self.term() {
            self.pledges.term_changed();
        }
        self.set_standing(Standing { term, vote, ..self.standing });
    }

    fn set_standing(&mut self, standing: Standing) {
        self.standing = standing;
        self.saving.standing_changed();
    }

    fn call(&mut self, to: NodeId, purpose: Purpose, body: Request) {
        let receipt = Receipt { to, term: self.term(), purpose };
        self.calls.push(Call { receipt, message: self.message(body) });
    }

    fn message<B>(&self, body: B) -> Message<B> {
        Message { term: self.term(), body }
    }

    fn draw(&mut self, range: std::ops::Range<u32>) -> u32 {
        // Knuth's 64-bit linear congruential generator. Only its high bits are good.
        self.random = self.random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        range.start + (self.random >> 33) as u32 % (range.end - range.start)
    }
}
