//! Collection (rules 11-16), as `docs/design/collection.md` describes it. Read [`round`] first, and then [`attempt`].
//!
//! The coordinator's stages are in [`choose`] and [`batch`], and the workers' steps in [`lifetimes`], [`tally`],
//! [`nominate`], [`plan`] and [`carry`].
//!
//! # Rule 11: Choose
//!
//! A first mark chooses the victims among the packs of settled writers, and their live chunks are copied forward. A
//! pack whose garbage is about to turn 30 days old is a victim whatever that costs. A pack that makes restores slow is
//! a victim within a budget.
//!
//! A grace period spares what crashed backups uploaded. That is only policy, and no backup relies on it. When the code
//! is narrowed, the copies inherit the grace period.
//!
//! # Rule 12: Condemn
//!
//! Condemning the victims raises the epoch. They stay readable. A collector that takes over condemns them anew.
//!
//! # Rule 13: Drain
//!
//! The collector waits until each open backup has acknowledged that epoch, or has been evicted.
//!
//! # Rule 14: Mark again
//!
//! The second mark starts from the snapshots that are listed, pinned or in the trash (rule 35), at one position after
//! the drain. Every marked chunk that has no verified, sound copy outside the victims is rescued.
//!
//! If a tree or a segment can't be read, the attempt stops. The next attempt may leave out the snapshots of such a
//! tree, if it spares every pack in their hosts' bounds (rule 33), and every chunk of a lost pack.
//!
//! # Rule 15: Retire
//!
//! One step retires the victims that weren't pinned at that same position. The ledger refuses it if another collector
//! has taken over, or if a pack has been lost since. The pinned victims are withdrawn, and become the next round's
//! victims.

mod attempt;
mod batch;
mod bookmarks;
mod broken;
mod carry;
mod choose;
mod copies;
mod deadline;
mod erasure;
mod fence;
mod grace;
mod job;
mod lifetimes;
mod moves;
mod nominate;
mod notes;
mod open_trees;
mod plan;
mod progress;
mod remnants;
mod room;
mod round;
mod tally;
mod unpushed;
mod uploads;
mod usage;
mod victims;
mod wear;

use cairn_mark::Steps;

pub use self::progress::{Options, Phase, Progress};
pub(crate) use self::{
    attempt::collect,
    job::Collection,
    progress::{Ending, Retired},
    remnants::{has_room as has_room_for_remnants, lost_bytes},
    round::{Attempt, Notices},
};

pub(crate) fn steps() -> Steps<Collection> {
    Steps::default()
        .with::<lifetimes::EndLayer>()
        .with::<broken::MarkLost>()
        .with::<tally::Tally>()
        .with::<nominate::Nominate>()
        .with::<plan::BeginBatch>()
        .with::<plan::Plan>()
        .with::<carry::Carry>()
}
