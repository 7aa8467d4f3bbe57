//! Collection (rules 11-16), as `docs/collection.md` describes it. Read [`round`] first.

mod carry;
mod copies;
mod fence;
mod plan;
mod progress;
mod round;
mod survey;
mod victims;

use std::sync::Arc;

use cairn_env::Router;

pub use self::progress::{Options, Phase, Progress};
pub(crate) use self::{plan::Move, round::collect, survey::Usage};
use crate::crew::Worker;

/// Has a node perform the steps that collection adds to marking.
pub(crate) fn serve(worker: &Arc<Worker>, router: &mut Router) {
    worker.serve::<survey::Tally>(router);
    worker.serve::<survey::Nominate>(router);
    worker.serve::<plan::Plan>(router);
    worker.serve::<carry::Carry>(router);
}
