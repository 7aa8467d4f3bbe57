//! What a person's change waits for after its commit: most of the members (rule 43), and if it protects data, enough voters'
//! disks ([`cairn_ledger::lasting`]).

use std::{sync::Arc, time::Duration};

use cairn_core::{Build, NodeId, Principal, Result};
use cairn_ledger::{Command, Outcome, changes::Ticket, lasting::IsLasting};
use tokio::time::{Instant, sleep};

use crate::LedgerService;

/// The ledger bears as many old disks as the code has parity, up to this many. Five voters can't bear more.
const MOST_OLD_DISKS: u8 = 2;
/// How long to wait for voters that are marked down. One that has just restarted is marked up within this time.
const PATIENCE_WITH_THE_DOWN: Duration = Duration::from_secs(2);
/// How long to wait for voters that are up. Neither wait bears on safety: its end only makes the answer "no".
const PATIENCE: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

impl LedgerService {
    pub(crate) async fn is_lasting(self: Arc<Self>, _: Principal, _: IsLasting) -> Result<bool> {
        self.raft.confirm().await?;
        Ok(self.until_lasting().await? && self.until_confirmed().await.is_ok())
    }

    /// As [`Self::change_in_turn`]. It also says whether the change protects data and is lasting.
    pub(crate) async fn change_and_confirm(
        self: &Arc<Self>,
        peer: Principal,
        build: Build,
        ticket: Ticket,
        rests_on_reading: bool,
        commands: Vec<Command>,
    ) -> Result<Option<(Result<Outcome>, bool)>> {
        let protects = commands.iter().any(Command::protects);
        // A thief must be shut out of the nodes that are left, however few.
        let only_revokes = commands.iter().all(Command::revokes);
        if !only_revokes && !matches!(commands[..], [Command::DeclareGone(_)]) {
            self.check_most_are_up().await?;
        }
        let outcome = match self.change_in_turn(peer, build, ticket, rests_on_reading, commands).await? {
            Some(Ok(outcome)) => outcome,
            unmade => return Ok(unmade.map(|refusal| (refusal, false))),
        };
        let is_lasting = protects && self.until_lasting().await?;
        match self.until_confirmed().await {
            Err(_) if only_revokes && self.status().leading.is_some() => Ok(Some((Ok(outcome), false))),
            confirmed => confirmed.map(|()| Some((Ok(outcome), is_lasting))),
        }
    }

    /// Waits until enough voters have synced all that this leader has applied, and says whether they did.
    async fn until_lasting(&self) -> Result<bool> {
        let (position, parity) = {
            let ledger = self.replica.read();
            (ledger.position(), ledger.settings().code.parity)
        };
        let (old_disks, began) = (parity.min(MOST_OLD_DISKS).into(), Instant::now());
        loop {
            let (holders, voters) = (self.raft.holders_of(position.0)?, self.status().voters);
            if voters.outlasts(old_disks, |node| holders.contains(&node)) {
                return Ok(true);
            }
            let is_up = |node: NodeId| self.replica.read().map().node(node).is_some_and(|node| node.up);
            let has_hope = voters.outlasts(old_disks, |node| holders.contains(&node) || is_up(node));
            if began.elapsed() > if has_hope { PATIENCE } else { PATIENCE_WITH_THE_DOWN } {
                return Ok(false);
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
