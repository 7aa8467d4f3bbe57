//! The recent runs, summed by the period in which they ended.

use std::time::Duration;

use cairn_core::{Result, Timestamp};
use cairn_ledger::Ending;

use super::{Job, found};
use crate::Call;

#[derive(Default)]
pub struct Period {
    pub began: Timestamp,
    pub complete: u64,
    pub incomplete: u64,
    pub failed: u64,
    pub bytes_uploaded: u64,
    pub longest: Duration,
    /// Some job has run so often since that the ledger may no longer keep all its runs of this period.
    pub is_partial: bool,
}

/// The last `count` periods, oldest first. The last is the present one. It counts only the runs that the ledger still keeps.
/// The same reading gives the jobs that need a look, each with only its last run.
pub async fn periods(
    call: &Call,
    host: Option<String>,
    length: Duration,
    count: u64,
) -> Result<(Vec<Period>, Vec<Job>)> {
    let (now, millis) = (call.ledger()?.env().wall_clock(), (length.as_millis() as u64).max(1));
    let first = (now.0 / millis + 1).saturating_sub(count);
    let empty = |number| Period { began: Timestamp(number * millis), ..Period::default() };
    let mut periods = Vec::from_iter((first..first + count).map(empty));
    let jobs = found::fetch(call, host, Timestamp(first * millis)).await?;
    // The oldest run may have been spared while later ones went.
    let crowded = jobs.iter().map(|job| &job.listed.job).filter(|job| job.may_have_dropped_runs());
    let whole_from = crowded.filter_map(|job| job.runs.get(1)).map(|run| run.time).max();
    periods.iter_mut().for_each(|period| period.is_partial = Some(period.began) < whole_from);
    for (run, _) in jobs.iter().flat_map(found::Found::runs) {
        let place = (run.time.0 / millis).checked_sub(first);
        let Some(period) = place.and_then(|place| periods.get_mut(place as usize)) else { continue };
        match run.ending {
            Ending::Complete(_) => period.complete += 1,
            Ending::Incomplete(_) => period.incomplete += 1,
            Ending::Failed => period.failed += 1,
        }
        if let Some(figures) = &run.figures {
            period.bytes_uploaded = period.bytes_uploaded.saturating_add(figures.bytes_uploaded);
            period.longest = period.longest.max(Duration::from_millis(figures.millis));
        }
    }
    let troubled = jobs.into_iter().filter(|job| job.listed.needs_a_look()).map(|mut job| {
        let runs = &mut job.listed.job.runs;
        runs.drain(..runs.len().saturating_sub(1));
        Job::of(&job)
    });
    Ok((periods, troubled.collect()))
}
