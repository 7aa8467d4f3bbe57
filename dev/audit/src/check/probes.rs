//! The claims that an event names itself.

use super::{
    facts::Facts,
    verdict::{Claim, Verdict},
};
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
                // These restores begin after the erasure has ended. Others may overlap it, and get either version.
                let is_later = matches!(claim, Claim::ErasedIsGone | Claim::FillRestores);
                let erased = facts.erased.get(snapshot.as_str()).filter(|_| is_later);
                let holds = holds && erased.is_none_or(|&erased| digest.as_deref() == Some(erased));
                verdict.expect(*claim, holds, || format!("{}: {ending:?}", facts.describe(snapshot)));
            }
            _ => {}
        }
    }
}
