//! Calls between voters.

use std::{sync::Arc, time::Duration};

use cairn_core::{ErrorKind, LedgerId, Principal, Result, ensure, error};
use cairn_env::{Endpoint, rpc};
use serde::{Deserialize, Serialize};
use tokio::{sync::oneshot, time::timeout};

use super::{Machine, Raft, Status};
use crate::{
    log::Index,
    message::{Message, Request, Response},
    protocol::Call,
};

const CATCH_UP_RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub struct Letter {
    ledger: LedgerId,
    /// The sender's.
    address: Arc<str>,
    message: Message<Request>,
}
rpc!(Letter, "raft.message", Nodes, Message<Response>);

#[derive(Serialize, Deserialize)]
pub struct GetReadIndex(LedgerId);
rpc!(GetReadIndex, "raft.read_index", Nodes, Index);

impl<M: Machine> Raft<M> {
    /// On any node: waits until the machine has all that was committed before this call.
    pub async fn catch_up(self: &Arc<Self>) {
        loop {
            let leader = self.status.now().leader;
            let ledger = self.state.lock().ledger;
            let index = match (&leader, ledger) {
                (Some(leader), _) if leader.node == Some(self.settings.node) => self.read_index().await,
                (Some(leader), Some(ledger)) => {
                    // The call to a frozen leader would outlast the election of the next.
                    let is_deposed =
                        |status: &Status| status.leader.as_ref().is_some_and(|now| now.node != leader.node);
                    let request = GetReadIndex(ledger);
                    tokio::select! {
                        biased;
                        index = self.env.call(leader, &request) => index,
                        _ = self.status.until(is_deposed) => continue,
                    }
                }
                _ => Err(self.not_leading()),
            };
            match index {
                Ok(index) => return self.reach(index).await,
                Err(_) => drop(
                    timeout(CATCH_UP_RETRY_PAUSE, self.status.until(|status| status.leader != leader)).await,
                ),
            }
        }
    }

    /// Refuses any ledger but this node's. A node with an empty disk belongs to the first that it meets.
    pub(super) async fn meet(&self, theirs: LedgerId) -> Result<()> {
        let (known, has_withdrawn) = {
            let state = self.state.lock();
            (state.ledger, state.has_withdrawn)
        };
        ensure!(
            !has_withdrawn,
            Unavailable,
            "node {} belongs to a ledger that has been replaced",
            self.settings.node
        );
        let ours = match known {
            Some(ours) => ours,
            None => {
                let storage = self.storage.clone();
                let ours = self.env.blocking(move || storage.adopt(theirs)).await?;
                *self.state.lock().ledger.insert(ours)
            }
        };
        ensure!(
            ours == theirs,
            Denied,
            "node {} belongs to ledger {ours}, not {theirs}; one of them was replaced by `cairn recover`",
            self.settings.node
        );
        Ok(())
    }

    pub(super) async fn call_peer(
        self: Arc<Self>,
        ledger: Option<LedgerId>,
        to: Option<Endpoint>,
        call: Call,
    ) {
        let mut response = None;
        if let (Some(ledger), Some(to)) = (ledger, to) {
            let letter = Letter { ledger, address: self.settings.address.clone(), message: call.message };
            match self.env.call(&to, &letter).await {
                Ok(answer) => response = Some(answer),
                Err(error) if error.is(ErrorKind::Unavailable) => {}
                Err(error) => tracing::debug!(peer = %call.receipt.to, %error, "a voter refused a call"),
            }
        }
        self.drive(|state| {
            // A survey can name voters that this node has never heard of.
            if let Some(Message { body: Response::Surveyed(report), .. }) = &response {
                for (&node, address) in report.voters.current.iter().chain(&report.voters.outgoing) {
                    state.addresses.entry(node).or_insert_with(|| address.clone());
                }
            }
            state.protocol.handle_response(call.receipt, response);
        });
    }

    pub(super) async fn serve_peer(
        self: Arc<Self>,
        peer: Principal,
        letter: Letter,
    ) -> Result<Message<Response>> {
        let Principal::Node(from) = peer else { return Err(error!(Denied, "only nodes take part in Raft")) };
        self.meet(letter.ledger).await?;
        ensure!(!self.stopped.initialized(), Unavailable, "node {} is stopping", self.settings.node);
        let (tell, saved) = oneshot::channel();
        let response = self.drive(|state| {
            state.addresses.insert(from, letter.address);
            // With a failed disk it would only pile up entries that it can't acknowledge.
            state.disk_failure.is_none().then(|| {
                let (response, barrier) = state.protocol.handle_request(from, letter.message);
                state.responses.push((barrier, tell));
                response
            })
        });
        let response = saved.await.ok().and(response);
        response.ok_or_else(|| error!(Unavailable, "node {} can't save the ledger's log", self.settings.node))
    }

    pub(super) async fn serve_read_index(
        self: Arc<Self>,
        _: Principal,
        request: GetReadIndex,
    ) -> Result<Index> {
        self.meet(request.0).await?;
        self.read_index().await
    }
}
