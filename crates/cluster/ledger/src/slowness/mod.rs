//! Slow is a kind of down (rule 31).
//!
//! Each node [`Meters`] its parts, and reports the totals. The leader's [`Judge`] compares the nodes, and its verdict
//! goes into the map as [`crate::Node::slow`]. Whatever has a choice of nodes then prefers the others, and
//! requests that are under way leave it, as they do one that goes down (`LedgerClient::until_verdict`).
//!
//! # Rule 31: Slowness changes preferences only
//!
//! The verdict changes which nodes are preferred, and never what counts as stored. A client's own deadlines cover only
//! what the leader can't see, such as one network path or one disk of many, and mark no node as slow. Any node passes a
//! host's request on to a leader that the host can't reach.

mod judge;
mod meters;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use self::{
    judge::{Judge, MOST_TRIAL_BYTES, Trial},
    meters::{Busy, Meters, Readings, Total},
};

/// What may make a node slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    /// Its work is counted in wake-ups, and its time is how late they were.
    Processor,
    /// Its work is counted in bytes of shards, and its time is how long each took to arrive.
    Link,
    /// Its work is counted in bytes of shards, and its time is how long each disk had any to write.
    Disks,
    /// Its work is counted in blocks of the index, and its time is how long any was being read.
    Ssd,
}

impl Part {
    pub const ALL: [Self; 4] = [Self::Processor, Self::Link, Self::Disks, Self::Ssd];

    pub fn name(self) -> &'static str {
        match self {
            Self::Processor => "processor",
            Self::Link => "link",
            Self::Disks => "disks",
            Self::Ssd => "ssd",
        }
    }
}
