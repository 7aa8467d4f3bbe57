//! Collection (rules 11-16), as `docs/collection.md` describes it. Read [`round`] first, and then [`attempt`].
//!
//! The coordinator's stages are in [`choose`] and [`batch`], and the workers' steps in [`lifetimes`], [`tally`],
//! [`nominate`], [`plan`] and [`carry`].

mod attempt;
mod batch;
mod bookmarks;
mod broken;
mod carry;
mod choose;
mod copies;
mod erasure;
mod fence;
mod grace;
mod job;
mod lifetimes;
mod moves;
mod nominate;
mod notes;
mod plan;
mod progress;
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
