//! What a voter does before its process stops, so that the others needn't find that out by their timeouts. Safety depends on none of it.

use std::collections::BTreeSet;

use cairn_core::NodeId;

use super::{Protocol, Purpose, Role};
use crate::message::{Request, Response};

impl Protocol {
    /// A leader hands over to one of the `heirs`. A voter that the others can't do without [pledges](super::pledges) instead.
    pub fn leave(&mut self, heirs: BTreeSet<NodeId>) {
        self.note_bare_quorum();
        self.pledges.is_leaving = true;
        self.pledge_if_leaving();
        let voters = self.log.voters();
        let heirs = BTreeSet::from_iter(heirs.into_iter().filter(|&it| it != self.me && voters.contains(it)));
        if let (Role::Leader(leader), None) = (&mut self.role, &self.pledges.bare_quorum) {
            leader.heirs = heirs;
        }
    }

    /// Whether the process may stop now, at no needless cost to the others.
    pub fn has_left(&self) -> bool {
        let awaits_heir = self.has_handed_over && self.leader().is_none();
        !(self.is_handing_over() || awaits_heir || self.pledges.is_untold(self.term()))
    }

    /// Such a leader takes no command, so that an heir can catch up with its log.
    pub fn is_handing_over(&self) -> bool {
        matches!(&self.role, Role::Leader(leader) if !leader.heirs.is_empty())
    }

    pub(super) fn hand_over_if_ready(&mut self) {
        let Role::Leader(leader) = &self.role else { return };
        let last = self.log.last().index;
        if let Some(&heir) =
            leader.heirs.iter().find(|&&heir| self.commit == last && leader.has_sent(heir, last))
        {
            self.call(heir, Purpose::TakeOver, Request::TakeOver);
            self.resign();
            self.has_handed_over = true;
        }
    }

    pub(super) fn handle_take_over(&mut self, from: NodeId) -> Response {
        if self.leader() != Some(from) || self.resigned_ticks > 0 {
            return Response::Refused;
        }
        self.inherited_term = Some(self.term());
        self.stand_as(true);
        Response::Yes
    }
}
