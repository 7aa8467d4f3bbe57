//! P7: what expiry keeps, what listings admit to, and what `healthy` says can be borne. The drills test whether
//! it can.

use super::{
    facts::Facts,
    verdict::{Claim, Verdict},
};
use crate::record::{Event, Record, Status};

pub fn judge(record: &Record, facts: &Facts, verdict: &mut Verdict) {
    // Those that the last expiry had to keep, until a listing or a `forget` follows it.
    let mut protected = Vec::<&String>::new();
    for event in record {
        match event {
            Event::Expired { keep_last, series } => {
                protected = series.iter().rev().filter(|id| !facts.is_lacking(id)).take(*keep_last).collect();
            }
            Event::Forgetting(_) => protected.clear(),
            Event::Listed { snapshots, .. } => {
                for id in protected.drain(..) {
                    verdict.expect(
                        Claim::GoodOutlastsWorse,
                        snapshots.iter().any(|row| row.id == *id),
                        || id.clone(),
                    );
                }
                for row in snapshots.iter().filter(|row| facts.is_lacking(&row.id)) {
                    verdict.expect(Claim::LackIsNamed, row.incomplete, || format!("{row:?}"));
                }
            }
            Event::Status(status) if status.healthy => {
                verdict
                    .expect(Claim::HealthyHasFullMargin, has_full_margin(status), || format!("{status:?}"));
            }
            _ => {}
        }
    }
}

fn has_full_margin(status: &Status) -> bool {
    let parity = status.code.split_once('+').and_then(|(_, parity)| parity.parse().ok());
    status.bears.zip(parity).is_some_and(|(bears, parity): (_, usize)| {
        bears.disks.min(bears.nodes) >= parity && bears.domains >= status.layout_bears_domain.into()
    })
}
