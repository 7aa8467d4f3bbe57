//! Lets a voter restart while only a bare quorum runs, such as two of three (rule 20).
//!
//! A restarted voter asks so many witnesses because it may have formed a quorum with the absent voters, and forgotten that. A
//! *pledge* rules this out beforehand. The voter tells the others that run how far its log has come, and from then on it neither
//! counts an absent voter's word nor gives one its own. Whatever it may forget is then known to one of those others, so they are
//! witnesses enough, if each still holds the pledge.
//!
//! A pledge is held in memory, and only in its term. Every restart ends the term at one of its holders, so it serves one restart at
//! most.
//!
//! Only a process that is about to stop pledges, and it stays bound until it has. So a pledge never stops a ledger that would go on
//! without it. A voter that runs on can't pledge, since the absent voters may return at any moment, and be needed.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::NodeId;

use super::{Protocol, Purpose, Role};
use crate::{
    log::Term,
    message::{Pledge, Request, Response},
};

#[derive(Default)]
pub(super) struct Pledges {
    own: Option<Own>,
    /// The pledges that other voters have made in this term.
    pub held: BTreeMap<NodeId, Pledge>,
    /// The voters that answer the leader of this term, if it can do without none of them.
    pub bare_quorum: Option<BTreeSet<NodeId>>,
    /// This process is about to stop.
    pub is_leaving: bool,
    /// Only a test sets this, to show that the shunning is needed.
    #[cfg(test)]
    pub is_broken: bool,
}

struct Own {
    pledge: Pledge,
    /// The holders that have yet to accept it, and whether a call to each is under way.
    untold: BTreeMap<NodeId, bool>,
}

impl Pledges {
    pub fn term_changed(&mut self) {
        self.held.clear();
        self.bare_quorum = None;
    }

    /// Whether this voter has pledged to have no part in a quorum with that one.
    pub fn shuns(&self, node: NodeId) -> bool {
        #[cfg(test)]
        if self.is_broken {
            return false;
        }
        self.calls_absent(node)
    }

    pub fn calls_absent(&self, node: NodeId) -> bool {
        self.own.as_ref().is_some_and(|own| own.pledge.absent.contains(&node))
    }

    /// Whether a pledge of this term has yet to reach a holder.
    pub fn is_untold(&self, term: Term) -> bool {
        self.own.as_ref().is_some_and(|own| own.pledge.term == term && !own.untold.is_empty())
    }
}

impl Protocol {
    /// It takes a leader of this term, since only then does every set of witnesses show this term to the next restart.
    pub(super) fn pledge_if_leaving(&mut self) {
        let Pledges { own: None, bare_quorum: Some(quorum), is_leaving: true, .. } = &self.pledges else {
            return;
        };
        let (me, voters) = (self.me, self.log.voters());
        let is_true_of_log = quorum.contains(&me)
            && quorum.iter().all(|&node| voters.contains(node))
            && voters.is_quorum(|node| quorum.contains(&node))
            && self.are_voters_settled();
        let last = match self.role {
            _ if !is_true_of_log => return,
            // Nobody else has counted the rest of its log.
            Role::Leader(_) => self.log.id_at(self.commit).expect("the log reaches back to the commit"),
            Role::Follower { leader: Some(_) } => self.log.last(),
            _ => return,
        };
        let others = voters.nodes().filter(|&node| node != me);
        let (holders, absent): (BTreeSet<_>, _) = others.partition(|node| quorum.contains(node));
        let untold = holders.iter().map(|&node| (node, false)).collect();
        let pledge = Pledge { term: self.term(), last, voters: voters.clone(), holders, absent };
        self.pledges.own = Some(Own { pledge, untold });
        self.tell_pledge();
    }

    pub(super) fn tell_pledge(&mut self) {
        let term = self.term();
        let Some(own) = self.pledges.own.as_mut().filter(|own| own.pledge.term == term) else { return };
        let unasked = own.untold.iter_mut().filter_map(|(&node, is_asked)| {
            (!std::mem::replace(is_asked, true)).then(|| (node, Request::Pledge(own.pledge.clone())))
        });
        for (node, request) in Vec::from_iter(unasked) {
            self.call(node, Purpose::Pledge, request);
        }
    }

    pub(super) fn handle_pledge(&mut self, from: NodeId, pledge: Pledge) -> Response {
        self.pledges.held.insert(from, pledge);
        Response::Yes
    }

    pub(super) fn handle_pledged(&mut self, from: NodeId, response: Option<Response>) {
        let Some(Own { untold, .. }) = &mut self.pledges.own else { return };
        if let Some(Response::Yes) = response {
            untold.remove(&from);
        } else if let Some(is_asked) = untold.get_mut(&from) {
            *is_asked = false;
        }
    }
}
