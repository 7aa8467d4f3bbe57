//! Each operation on a cluster, as a typed request and reply. The commands parse and render, and call this.
//!
//! - An operation takes a [`Call`]: a [`Connection`], which many calls may share, and a listener for its [`Notice`]s.
//! - A reply serialises to the JSON that `--json` prints. Fields that are skipped there serve other renderings.
//! - A change that needs a person's consent has two steps: one makes a plan and changes nothing, and one carries it out.
//! - Long operations report their progress to a callback, and long replies are read piece by piece.
//! - Operations run as tasks of any Tokio runtime. Those that block say so, and need a thread of their own.
//! - Nothing here knows of a terminal, of arguments or of signals, and nothing ends the process.

#![deny(clippy::exit, clippy::print_stderr, clippy::print_stdout)]

pub mod audit;
mod call;
pub mod check;
pub mod code;
pub mod diff;
pub mod dump;
pub mod erase;
pub mod find;
pub mod forecast;
pub mod forget;
pub mod gc;
pub mod holds;
mod host_labels;
pub mod hosts;
pub mod index;
pub mod jobs;
mod json;
pub mod level;
pub mod ls;
pub mod mirroring;
pub mod mirrors;
pub mod nodes;
mod notice;
pub mod operators;
pub mod policy;
pub mod recover;
pub mod restore;
pub mod rules;
pub mod running;
pub mod snapshot_choice;
pub mod snapshots;
pub mod status;
pub mod tasks;
pub mod undelete;

pub use cairn_credentials::Connection;
pub use call::Call;
pub use notice::{Notice, Severity, Topic};
