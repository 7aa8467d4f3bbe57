//! What a backup or a person's change waits for after its commit: most of the members (rule 43), and for a backup or a change that
//! protects data, enough voters' disks ([`cairn_ledger::lasting`]).

use std::{sync::Arc, time::Duration};

use cairn_core::{Build, NodeId, Position, Principal, Result};
use cairn_ledger::{Command, Node, Outcome, changes::Ticket, lasting::IsLasting};
use cairn_raft::Voters;
use tokio::time::{Instant, sleep};

use crate::LedgerService;

/// The ledger bears as many old disks as the code has parity, up to this many. Five voters can't bear more.
const MOST_OLD_DISKS: u8 = 2;
/// How long to wait for voters that are marked down. One that has just restarted is marked up within this time.
const PATIENCE_WITH_THE_DOWN: Duration = Duration::from_secs(2);
/// How long to wait for voters that are up. Neither wait bears on safety: its end only makes the answer "no".
const PATIENCE: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How long all backups together wait for a slow voter, or for a node to take a dead one's seat.
const BACKUPS_PATIENCE: Duration = Duration::from_secs(10);
/// The last voter that a backup needs is mostly less than this behind the others.
const BACKUPS_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Lasting {
    /// All up to here outlasts the old disks.
    position: Position,
    /// The first position that doesn't, and since when backups have hoped for that.
    awaited: Option<(Position, Instant)>,
}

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

    /// Waits until most members have all that this leader has applied, and says whether that is lasting too. It waits for no voter
    /// that is down or slow, unless another node is about to take a seat.
    pub(crate) async fn confirm_backup(&self) -> Result<bool> {
        let position = self.replica.read().position();
        self.until_confirmed().await?;
        let mut lasting = self.lasting.lock().await;
        while lasting.position < position {
            let latest = self.replica.read().position();
            let earlier = lasting.awaited.map(|(awaited, _)| awaited);
            for tried in [latest, position].into_iter().chain(earlier) {
                if self.has_lasted(tried)? {
                    *lasting = Lasting { position: tried.max(lasting.position), awaited: None };
                    break;
                }
            }
            if lasting.position < position {
                let is_hoped_for = self.may_last(|node| node.up && node.slow.is_none());
                lasting.awaited.take_if(|_| !is_hoped_for);
                if !is_hoped_for
                    || lasting.awaited.get_or_insert((position, Instant::now())).1.elapsed()
                        > BACKUPS_PATIENCE
                {
                    return Ok(false);
                }
                sleep(BACKUPS_POLL_INTERVAL).await;
            }
        }
        Ok(true)
    }

    /// Waits until enough voters have synced all that this leader has applied, and says whether they did.
    async fn until_lasting(&self) -> Result<bool> {
        let (position, began) = (self.replica.read().position(), Instant::now());
        while !self.has_lasted(position)? {
            if began.elapsed() > if self.may_last(|node| node.up) { PATIENCE } else { PATIENCE_WITH_THE_DOWN }
            {
                return Ok(false);
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(true)
    }

    fn has_lasted(&self, position: Position) -> Result<bool> {
        let holders = self.raft.holders_of(position.0)?;
        Ok(self.outlasts(&self.status().voters, |node| holders.contains(&node)))
    }

    /// Whether enough voters are worth waiting for, or will be once the seats have moved.
    fn may_last(&self, is_awaited: fn(&Node) -> bool) -> bool {
        let voters = self.status().voters;
        let is_up = |node| self.replica.read().map().node(node).is_some_and(is_awaited);
        self.outlasts(&voters, is_up) || {
            let wanted = self.wanted_voters(self.replica.read().map(), &voters.current);
            !wanted.is_empty() && self.outlasts(&Voters::settled(wanted), is_up)
        }
    }

    fn outlasts(&self, voters: &Voters, has_synced: impl Fn(NodeId) -> bool) -> bool {
        let (old_disks, seats) = {
            let ledger = self.replica.read();
            (
                ledger.settings().code.parity.min(MOST_OLD_DISKS),
                crate::voters::seats_that_were_filled(&ledger),
            )
        };
        // Two old disks would still name five voters, and could go on with the two that have lost their seats.
        (old_disks < MOST_OLD_DISKS || voters.current.len() >= seats)
            && voters.outlasts(old_disks.into(), has_synced)
    }
}
