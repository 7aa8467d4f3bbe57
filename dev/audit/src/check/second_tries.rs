//! P1, where a backup builds on its host's past: after a rewind, after a stop, after many nights of patches, and by a bitmap.

use super::{
    facts::Facts,
    verdict::{Claim, Verdict},
};
use crate::record::{Event, Record};

/// From this many patched nights of one database on, its patches count as old.
pub const MANY_NIGHTS: usize = 4;

pub fn judge(record: &Record, facts: &Facts, verdict: &mut Verdict) {
    // What was noted since the last backup ended, about the next.
    let mut preface = None;
    let (mut follows_rewind, mut patched_nights) = (false, None);
    for event in record {
        match event {
            Event::Started => (preface, follows_rewind, patched_nights) = (None, false, None),
            Event::NewDatabase => patched_nights = Some(0),
            Event::Rewound
            | Event::Running(_)
            | Event::Resuming { .. }
            | Event::Scattered { .. }
            | Event::Exported { .. } => preface = Some(event),
            Event::BackedUp { tag, saved, .. } => {
                let is_rewound = matches!(preface, Some(Event::Rewound));
                let restores = saved.as_ref().is_some_and(|saved| facts.restores(&saved.snapshot));
                let mut expect = |claim, holds| verdict.expect(claim, holds, || format!("backup {tag}"));
                match (preface.take(), saved) {
                    (_, Some(_)) if is_rewound || follows_rewind => expect(Claim::RewoundIsSafe, restores),
                    (Some(&Event::Resuming { bytes }), Some(saved)) if saved.bytes_read < bytes => {
                        expect(Claim::ResumedRestores, restores);
                    }
                    (Some(&Event::Exported { data_bytes }), Some(saved))
                        if saved.bytes_read < data_bytes / 2 =>
                    {
                        expect(Claim::BitmapRestores, restores);
                    }
                    (Some(&Event::Running(claim)), Some(saved))
                        if saved.disks.iter().any(|disk| disk.read_whole.is_none()) =>
                    {
                        expect(claim, restores);
                    }
                    // Old patches are larger than young ones. Whole chunks, compressed, would still come to half.
                    (Some(&Event::Scattered { bytes }), Some(saved)) if saved.bytes_new < bytes / 3 => {
                        patched_nights = patched_nights.map(|nights| nights + 1);
                        if patched_nights >= Some(MANY_NIGHTS) {
                            expect(Claim::LongPatchedRestores, restores);
                        }
                    }
                    _ => {}
                }
                follows_rewind = is_rewound;
            }
            _ => {}
        }
    }
}
