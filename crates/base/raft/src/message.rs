//! What voters say to each other. Each request gets one response, and both carry the sender's term.

use std::{collections::BTreeSet, sync::Arc};

use cairn_core::NodeId;
use serde::{Deserialize, Serialize};

use crate::{
    log::{EntryId, Index, Term},
    transfer::{Cursor, Piece},
    voters::Voters,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message<B> {
    pub term: Term,
    pub body: B,
}

/// Comes with a voter's promise, and is random for each start. So no promise outlives a restart.
pub type Ticket = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Would you vote for me in the next term?
    PreVote {
        last: EntryId,
        /// The leader has asked the sender to take over, so nobody need stay loyal to it.
        #[serde(default)]
        is_heir: bool,
    },
    Vote {
        last: EntryId,
        ticket: Ticket,
    },
    Append(Piece),
    /// The leader is alive, and has committed this much. The answer doesn't wait for entries to be synced.
    Beat {
        commit: EntryId,
        /// The voters that answer the leader, if it can do without none of them.
        #[serde(default)]
        bare_quorum: Option<BTreeSet<NodeId>>,
    },
    /// Do you still lead, or stand?
    Probe,
    /// A restarted voter asks to be shown a term and a log. `as_voter`: it takes the receiver for a voter too.
    Survey {
        as_voter: bool,
    },
    /// A restarted voter catches up.
    Fetch(Cursor),
    Pledge(Pledge),
    /// The leader is about to stop, and the receiver has all of its log.
    TakeOver,
}

/// A voter's word that it has no part in a quorum with the `absent` voters, for as long as its process runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pledge {
    pub term: Term,
    /// It has vouched for no entry after this.
    pub last: EntryId,
    pub voters: Arc<Voters>,
    pub holders: BTreeSet<NodeId>,
    pub absent: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    /// No; or the request's term is over; or this voter has restarted and doesn't count yet.
    Refused,
    /// The answer to a vote, a beat or a probe.
    Yes,
    Promised(Ticket),
    /// The log is the sender's up to here, durably.
    Matched(Index),
    Resume(Cursor),
    Surveyed(Report),
    Fetched {
        last: EntryId,
        piece: Piece,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub is_witness: bool,
    pub last: EntryId,
    pub voters: Arc<Voters>,
    /// What an earlier process of the voter that asks has pledged in this term.
    #[serde(default)]
    pub pledge: Option<Pledge>,
}
