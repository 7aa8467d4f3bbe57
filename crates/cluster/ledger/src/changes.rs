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
//! is found lost, and the sender reads again. A change that only forgets snapshots outlasts those that concern only other hosts.
//!
//! Only the caller of a collection and the schedule empty the trash, once each, and only the admin may shorten the
//! grace period. A build below the cluster's level neither forgets snapshots nor sets rules. No build continues a
//! series that it can't read.

use cairn_env::Access;
use serde::{Deserialize, Serialize};

use crate::{
    Command, leader_rpc,
    messages::{Submit, Submitted},
};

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
