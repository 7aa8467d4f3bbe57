//! Raft, extended so that a voter may return with an old or empty disk (rule 20).
//!
//! [`Raft`] runs one node over `Env` and `Disk`, and feeds a [`Machine`]. Every decision is made by
//! `protocol::Protocol`, which has no I/O and no clock. Nothing here knows what the commands mean.

mod driver;
mod log;
mod message;
mod protocol;
mod storage;
mod transfer;
mod voters;

pub use driver::{Machine, Raft, Settings, Status, StatusBoard};
pub use log::{EntryId, Index, Term};
pub use protocol::Start;
pub use storage::{FILES, Genesis, stored_level, stored_state};
pub use voters::{Members, Voters};
