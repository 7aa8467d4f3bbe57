//! What people and the schedule change: rules, holds, the list of snapshots, hosts and nodes (rule 41).
//!
//! A request can arrive twice, or long after its sender has asked again and gone on. So each change carries a
//! [`Ticket`], which counts once, and only with the leader that issued it. From level 6 the ledger notes the tickets that were
//! used, so a later leader gives a repeat its first answer too.
//!
//! # Rule 41: A change is applied once
//!
//! The leader takes changes one at a time. If a change has several commands, it tries them on a copy of the state
//! first. If a change rests on what its sender has read, its ticket lapses when anyone changes what is kept, or data
//! is found lost, and the sender reads again.
//!
//! Only the caller of a collection and the schedule empty the trash, once each, and only the admin may shorten the
//! grace period. A build below the cluster's level neither forgets snapshots nor sets rules. No build continues a
//! series that it can't read.

use std::time::Duration;

use cairn_core::{Result, ensure};
use cairn_env::Access;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{
    Command, LedgerClient, Outcome, leader_rpc,
    messages::{Submit, Submitted},
};

/// How long to go on deciding anew while others change the same things.
const PATIENCE: Duration = Duration::from_secs(300);
const PAUSE: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket {
    pub term: u64,
    pub number: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct GetTicket;
leader_rpc!(GetTicket, "ledger.ticket", Members, Ticket);

/// Commits some commands in order, or none if any would be refused. A repeat gets the first answer again.
///
/// The reply is `None` if the ticket no longer counts. This request has then changed nothing.
#[derive(Clone, Serialize, Deserialize)]
pub struct Change {
    pub ticket: Ticket,
    /// The commands rest on what the sender has read since it got the ticket. The ticket then lapses as soon as
    /// anyone else [changes what is kept](Command::changes_what_is_kept).
    pub rests_on_reading: bool,
    pub earlier: Vec<Command>,
    pub last: Submit,
}

impl crate::messages::LeaderRpc for Change {
    const METHOD: &'static str = "ledger.change";
    const ACCESS: Access = Access::Members;
    type Reply = Option<Submitted>;

    fn access(&self) -> Access {
        match self.last.command.access() {
            Access::Enrollers => Access::Enrollers,
            _ => Access::ManagersAndLeader,
        }
    }
}

impl Command {
    /// Whether it goes in a [`Change`]. The steps of a longer job don't: the ledger knows whose turn it is.
    pub fn is_change(&self) -> bool {
        matches!(
            self.access(),
            Access::Admin | Access::Enrollers | Access::Managers | Access::ManagersAndLeader
        ) && !matches!(
            self,
            Self::Adopt { .. }
                | Self::Fill { .. }
                | Self::FillSnapshots { .. }
                | Self::AdvanceFill(_)
                | Self::Verified { .. }
        )
    }
}

impl LedgerClient {
    /// Commits the commands in order, or none if any would be refused, and returns the last one's outcome. A leader
    /// can die between two of them, so put first what protects.
    pub async fn change(&self, commands: Vec<Command>) -> Result<Outcome> {
        let plan = || std::future::ready(Ok((commands.clone(), ())));
        Ok(self.until_changed(false, plan).await?.0)
    }

    /// The same for commands that `plan` works out from what it reads. It runs again if that has changed meanwhile.
    pub async fn decide<T, F>(&self, plan: impl FnMut() -> F) -> Result<T>
    where
        F: Future<Output = Result<(Vec<Command>, T)>>,
    {
        Ok(self.until_changed(true, plan).await?.1)
    }

    async fn until_changed<T, F>(
        &self,
        rests_on_reading: bool,
        mut plan: impl FnMut() -> F,
    ) -> Result<(Outcome, T)>
    where
        F: Future<Output = Result<(Vec<Command>, T)>>,
    {
        let mut first_lapse = None;
        loop {
            let ticket = self.ask(GetTicket).await?;
            if rests_on_reading {
                self.refresh_map().await?;
            }
            let (commands, value) = plan().await?;
            self.check_may_change(&commands).await?;
            if let Some(outcome) = self.send_change(ticket, rests_on_reading, commands).await? {
                return Ok((outcome, value));
            }
            ensure!(
                first_lapse.get_or_insert_with(Instant::now).elapsed() < PATIENCE,
                Unavailable,
                "others keep changing the policy or the list of snapshots; see `cairn audit`, and try again"
            );
            sleep(PAUSE).await;
        }
    }

    async fn send_change(
        &self,
        ticket: Ticket,
        rests_on_reading: bool,
        mut earlier: Vec<Command>,
    ) -> Result<Option<Outcome>> {
        let protects = earlier.iter().any(Command::protects);
        let Some(last) = earlier.pop() else { return Ok(Some(Outcome::Done)) };
        let (last, pending) = self.request_for(&earlier, last, None);
        let reply = self.ask(Change { ticket, rests_on_reading, earlier, last }).await?;
        let Some(submitted) = reply else { return Ok(None) };
        if protects && submitted.outcome.is_ok() {
            self.note_protection(submitted.is_lasting);
        }
        self.learn_outcome(pending, submitted).map(Some)
    }
}

#[test]
fn a_node_that_does_not_lead_refuses_an_enroller_no_enrolment() {
    use cairn_core::{Build, OperatorRole, Principal};

    use crate::messages::LeaderRpc;

    let admits = |command| {
        let last = Submit {
            command,
            map_version: 0,
            build: Build::this(),
            link: None,
            held_pieces: None,
            omits_lists: false,
        };
        let change =
            Change { ticket: Ticket { term: 1, number: 1 }, rests_on_reading: false, earlier: vec![], last };
        change.access().admits(Principal::Operator { id: 1, role: OperatorRole::Enrol(2) })
    };
    assert_eq!([Command::EnrolHosts(vec![]), Command::Forget(vec![])].map(admits), [true, false]);
}
