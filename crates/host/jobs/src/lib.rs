//! A host's jobs: the [`Job`] that says what to save, the [`file`] that lists them, and the [`Runner`].
//!
//! Nothing here parses a command line or prints. Results are values, and whatever happens on the way goes to a [`Listener`].

mod clock;
mod compare;
mod dumps;
pub mod file;
mod guests;
mod identity;
mod listener;
mod model;
mod night;
mod path_list;
mod place;
mod process;
mod runner;
mod save;
mod script;
mod shares;
mod timetable;
mod tries;
mod turn;
mod unlisted;
mod unread;
pub mod values;
mod watcher;

pub use self::{
    clock::{Hours, StopTime, stop_at},
    dumps::Names,
    guests::{GuestOutcome, Guests, Holding},
    listener::{Listener, Notice, Progress},
    model::{Dump, Files, Input, Job, Options, Snapshot, Verbosity},
    night::{Night, NightReport, Verdict},
    process::Attendance,
    runner::{Ending, Outcome, Runner},
    save::Report,
    script::Script,
    timetable::{Period, Timetable},
    turn::lock_alone,
    unread::FileOfJobs,
    watcher::{Archive, NamedFlaw},
};
pub use cairn_content::flaws;
