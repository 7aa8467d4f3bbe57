//! The claims that an event names itself.

use super::{facts::Facts, verdict::Verdict};
use crate::record::{Ending, Event, Record};

pub fn judge(record: &Record, facts: &Facts, verdict: &mut Verdict) {
    for event in record {
        match event {
            Event::Probed { claim, what, expected, got } => {
                verdict.expect(*claim, got == expected, || {
                    format!("{what}: expected {expected}, and got {got}")
                });
            }
            Event::RestoredFor { claim, snapshot, ending, digest } => {
                let holds = *ending == Ending::Succeeded && facts.is_exact(snapshot, digest.as_deref());
                verdict.expect(*claim, holds, || format!("{}: {ending:?}", facts.describe(snapshot)));
            }
            _ => {}
        }
    }
}
