//! Passing a request on to the leader, for a caller that can't reach it.

use cairn_core::{ErrorKind, Principal, Result};
use cairn_ledger::messages::{LeaderRpc, Routed, ToLeader};

use crate::LedgerService;

impl LedgerService {
    /// The leader's answer. `None` if the caller had better go to the leader itself, or this node can't reach it either.
    pub(crate) async fn pass_on<R: LeaderRpc>(
        &self,
        peer: Principal,
        mut call: ToLeader<R>,
    ) -> Option<Result<Routed<R::Reply>>> {
        let leader = self.leader().filter(|leader| call.unreachable.as_ref() == Some(&leader.address))?;
        if !call.request.access().admits(peer) {
            return Some(Err(cairn_core::error!(Denied, "this credential may not do that")));
        }
        let is_allowed = call.signed.is_some() && call.may_be_passed_on_for(peer);
        if !is_allowed || call.is_passed_on {
            return None;
        }
        (call.unreachable, call.is_passed_on) = (None, true);
        let asking =
            async { self.env.call(&leader, &call).await?.fetch(&self.env, &leader, R::METHOD).await };
        let has_changed = |status: &cairn_raft::Status| status.leader.as_ref() != Some(&leader);
        let status = self.raft.status();
        tokio::select! {
            biased;
            reply = asking => match reply {
                Err(error) if error.is(ErrorKind::Unavailable) => None,
                Err(error) => Some(Err(error)),
                Ok(reply) => Some(Ok(self.whole_or_in_parts(peer, reply).await)),
            },
            _ = status.until(has_changed) => None,
        }
    }
}
