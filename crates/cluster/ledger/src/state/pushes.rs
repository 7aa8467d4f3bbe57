//! When pushes to the mirror are due, and what one has achieved.

use std::time::Duration;

use cairn_core::{Numbered, Position, Timestamp};

#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct MirrorSchedule {
    pub url: String,
    pub every: Duration,
    /// `None` keeps the mirror's own.
    pub delay: Option<Duration>,
    pub bytes_per_second: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Pushed {
    pub manifest: u32,
    pub began: Timestamp,
    /// The mirror has the snapshots that were listed here, but for `left_out` damaged ones.
    pub position: Position,
    pub left_out: u64,
}
