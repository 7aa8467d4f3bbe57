//! What voters say to each other. Each request gets one response, and both carry the sender's term.

use std::sync::Arc;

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
    },
    Vote {
        last: EntryId,
        ticket: Ticket,
    },
    Append(Piece),
    /// The leader is alive, and has committed this much. The answer doesn't wait for entries to be synced.
    Beat {
        commit: EntryId,
    },
    /// Do you still lead, or stand?
    Probe,
    /// A restarted voter asks to be shown a term and a log. `as_voter`: it takes the receiver for a voter too.
    Survey {
        as_voter: bool,
    },
    /// A restarted voter catches up.
    Fetch(Cursor),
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
}
