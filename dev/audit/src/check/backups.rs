//! P1, P2 and P5: what became of each backup, and how each command ended.

use super::{
    facts::Facts,
    verdict::{Claim, Verdict},
};
use crate::record::{Ending, Event, Lack, Record, Saved};

/// Only a backup with `--time` can be told this.
const DATE_REFUSED: &str = "in the future by the cluster's clock";

pub fn judge(record: &Record, facts: &Facts, verdict: &mut Verdict) {
    let (mut epoch_before, mut scattered_bytes, mut is_regrown) = (None, 0, false);
    for (position, event) in record.iter().enumerate() {
        match event {
            Event::Sending { .. } => epoch_before = epoch_of(position.checked_sub(1).map(|at| &record[at])),
            Event::Scattered { bytes } => scattered_bytes = *bytes,
            Event::Regrown => is_regrown = true,
            Event::BackedUp { tag, ending, saved } => {
                if facts.lack_by_tag.get(tag.as_str()) == Some(&Lack::MissingPath) && saved.is_some() {
                    verdict.expect(Claim::LackIsNamed, *ending == Ending::Flawed, || format!("backup {tag}"));
                } else if matches!(position.checked_sub(1).map(|at| &record[at]), Some(Event::Rewound)) {
                    match may_be_the_rewinds_doing(ending) {
                        true => verdict.count("rewound backup crashed", 1),
                        false => judge_ending("rewound backup", ending, verdict),
                    }
                } else if is_regrown
                    && *ending == Ending::Flawed
                    && saved.as_ref().is_some_and(names_missed_change)
                {
                    verdict.count("backup named a write whose mark a cut had dropped", 1);
                } else if facts.has_wrong_clocks
                    && matches!(ending, Ending::Failed(why) if why.contains(DATE_REFUSED))
                {
                    verdict.count("import refused by a leader whose clock was behind", 1);
                } else {
                    judge_ending("backup", ending, verdict);
                    judge_failure(&format!("backup {tag}"), ending, verdict);
                }
                let scattered_bytes = std::mem::take(&mut scattered_bytes);
                if let Some(saved) = saved {
                    is_regrown = false;
                    judge_complete(tag, saved, facts, verdict);
                    // Whole chunks, compressed, would come to half of the file.
                    if saved.bytes_new < scattered_bytes / 8 {
                        let restores = facts.restores(&saved.snapshot);
                        verdict.expect(Claim::PatchedRestores, restores, || saved.snapshot.clone());
                    }
                }
                let epochs = epoch_before.zip(epoch_of(record.get(position + 1)));
                if epochs.is_some_and(|(before, after)| after > before) && *ending != Ending::Killed {
                    let restores = saved.as_ref().is_some_and(|saved| facts.restores(&saved.snapshot));
                    let is_safe = restores || matches!(ending, Ending::Failed(_));
                    verdict.expect(Claim::SpanningIsSafe, is_safe, || format!("backup {tag}: {ending:?}"));
                }
            }
            Event::Restored { snapshot, ending, digest, failed_files } => {
                judge_ending("restore", ending, verdict);
                if !facts.expired.contains(snapshot.as_str()) {
                    judge_failure(&format!("restore of {snapshot}"), ending, verdict);
                }
                // One that failed without naming a file found no cluster, or no such snapshot any more.
                if *ending == Ending::Succeeded || *failed_files > 0 {
                    let is_exact = *failed_files == 0 && facts.is_exact(snapshot, digest.as_deref());
                    verdict.expect(Claim::RestoreIsExact, is_exact, || {
                        format!("{}: {ending:?}, {failed_files} files failed", facts.describe(snapshot))
                    });
                }
            }
            Event::Collected { ending, packs_retired, .. } => {
                judge_ending("gc", ending, verdict);
                verdict.expect(Claim::CollectionEnds, *ending == Ending::Succeeded, || format!("{ending:?}"));
                verdict.count("packs retired", *packs_retired);
            }
            Event::Unanswered { command, ending } => {
                judge_ending(command, ending, verdict);
                judge_failure(command, ending, verdict);
            }
            Event::Fault(what) => verdict.count(format!("fault: {what}"), 1),
            _ => {}
        }
    }
}

fn names_missed_change(saved: &Saved) -> bool {
    saved.disks.iter().any(|disk| disk.read_whole.as_deref() == Some("change_missed"))
}

fn epoch_of(event: Option<&Event>) -> Option<u64> {
    match event? {
        Event::Status(status) => Some(status.epoch),
        _ => None,
    }
}

fn judge_complete(tag: &str, saved: &Saved, facts: &Facts, verdict: &mut Verdict) {
    let restores = facts.restores(&saved.snapshot);
    verdict.expect(Claim::CompleteRestores, restores, || facts.describe(&saved.snapshot));
    if saved.volumes.iter().any(|volume| volume.source == "journal") {
        verdict.expect(Claim::GuidedRestores, restores, || facts.describe(&saved.snapshot));
    }
    verdict.count("retries that backups reported", saved.retries);
    verdict.count("complete backups that uploaded over 32 MiB", u64::from(saved.bytes_new > 32 << 20));
    let spared_bytes = saved.bytes_read.saturating_sub(saved.bytes_new);
    if spared_bytes > 0 && facts.sent_by_tag.get(tag).is_some_and(|sent| sent.cold) {
        verdict.expect(Claim::PresentIsReadable, restores, || saved.snapshot.clone());
        verdict.count("bytes that backups without cache or parent didn't upload", spared_bytes);
    }
}

fn judge_ending(command: &str, ending: &Ending, verdict: &mut Verdict) {
    verdict.expect(Claim::EndsExplicitly, !matches!(ending, Ending::Broke(_) | Ending::Flawed), || {
        format!("{command}: {ending:?}")
    });
    verdict.count(format!("{command} {}", ending.summary()), 1);
}

fn judge_failure(command: &str, ending: &Ending, verdict: &mut Verdict) {
    verdict.expect(Claim::FaultsAreBorne, !matches!(ending, Ending::Failed(_)), || {
        format!("{command}: {ending:?}")
    });
}

/// A rewound process's memory no longer fits its descriptors, which may kill it or make a library panic. That excuses
/// no hang, no other exit code, and no panic in Cairn's own code.
fn may_be_the_rewinds_doing(ending: &Ending) -> bool {
    let Ending::Broke(how) = ending else { return false };
    (how.starts_with("signal") || how.contains("panicked at")) && !how.contains("panicked at crates/")
}
