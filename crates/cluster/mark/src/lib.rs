//! Marking what snapshots need, spread over the nodes, for any [`Job`] that goes on from the marks.
//!
//! A [`Coordinator`] enlists the [`Worker`] of each node on a [`Roster`]. Each worker owns a stretch of the id space,
//! and keeps a [`Share`]: the trees that it has visited, the chunks marked there, and the job's own state. The
//! coordinator has all workers perform one [`Step`] at a time, and during a step they send each other [`Parcel`]s.
//!
//! A share is soft state, and every message names the exact share that it is for. So when a worker restarts, fails or
//! leaves, the run fails. It never goes on with fewer marks. The next run may resume from a bookmark, in
//! which a deputy stands in for a worker that stays away.

mod batches;
mod bookmark;
mod budget;
mod calls;
mod choice;
mod coordinator;
mod deputy;
mod enlist;
mod job;
mod join;
mod marks;
mod memory;
mod messages;
mod pace;
mod parts;
mod records;
mod resume;
mod roster;
mod sets;
mod share;
mod table;
mod walk;
mod worker;

pub use self::{
    bookmark::Frames,
    budget::{Budget, ENDLESS},
    coordinator::{Coordinator, GiveWay},
    enlist::Enlistment,
    job::{Job, Methods, Parcel},
    join::{Extract, Join, Slice, Stretch},
    marks::{LAYERS, Layers, Marks},
    pace::is_nearly_full,
    records::{FlatEntry, FlatPlace, Located},
    roster::Roster,
    sets::{PAGE_RECORDS, Saved, Scratch, Search},
    share::{Share, Step, Wave},
    table::PackTable,
    worker::{Steps, Worker},
};
