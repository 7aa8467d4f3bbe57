//! Taking commands, and gathering them into batches.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{Result, ensure};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until},
};

use super::{Machine, Raft, State};
use crate::log::EntryId;

/// Further proposals wait their turn, so overload slows callers and doesn't swell the log.
pub(super) const MAX_UNDER_WAY: usize = 4096;
/// A command must fit in one message, with room to spare.
const MAX_COMMAND_BYTES: usize = 32 << 20;

impl<M: Machine> Raft<M> {
    /// Commits and applies a command. After `Unavailable` it may or may not commit later.
    ///
    /// A batch costs every node a sync or a wake-up, whatever its size. So the command waits for company until
    /// `spacing` has passed since the last batch.
    pub async fn propose(self: &Arc<Self>, command: Bytes, spacing: Duration) -> Result<M::Output> {
        ensure!(command.len() <= MAX_COMMAND_BYTES, Invalid, "the command is too large; split it");
        let _room = self.room.acquire().await;
        let (tell, output) = oneshot::channel();
        let (is_first, due) = {
            let mut state = self.state.lock();
            state.gathered.push((command, tell));
            (state.gathered.len() == 1, state.last_batch + spacing)
        };
        if due <= Instant::now() {
            self.drive(State::propose_gathered);
        } else if is_first {
            // A task of its own, since this caller may give up while others wait for the batch.
            let raft = self.clone();
            let sending = async move {
                sleep_until(due).await;
                raft.drive(State::propose_gathered);
            };
            self.env.spawn(sending).detach();
        }
        output.await.map_err(|_| self.not_leading())
    }
}

impl<O> State<O> {
    fn propose_gathered(&mut self) {
        // They are turned away once the heir leads, and can then be sent straight to it.
        if self.protocol.is_handing_over() {
            return;
        }
        for (command, tell) in self.gathered.drain(..) {
            self.last_batch = Instant::now();
            if let Some(index) = self.protocol.propose(command) {
                self.proposals.push_back((EntryId { term: self.protocol.term(), index }, tell));
            }
        }
    }
}
