//! Collection (rules 11-16), as `docs/collection.md` describes it. Read [`round`] first.

mod attempt;
mod batch;
mod carry;
mod copies;
mod fading;
mod fence;
mod notes;
mod plan;
mod progress;
mod room;
mod round;
mod schedule;
mod survey;
mod victims;

use std::sync::Arc;

use cairn_env::Router;

pub use self::progress::{Options, Phase, Progress};
pub(crate) use self::{
    attempt::{Attempt, collect},
    plan::Move,
    survey::Usage,
};
use crate::crew::Worker;

/// Has a node perform the steps that collection adds to marking.
pub(crate) fn serve(worker: &Arc<Worker>, router: &mut Router) {
    worker.serve::<fading::NoteCurrent>(router);
    worker.serve::<fading::NoteFading>(router);
    worker.serve::<survey::Tally>(router);
    worker.serve::<survey::Nominate>(router);
    worker.serve::<plan::BeginBatch>(router);
    worker.serve::<plan::Plan>(router);
    worker.serve::<carry::Carry>(router);
}
pub(crate) use self::progress::{Ending, Retired};
