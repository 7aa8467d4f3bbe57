//! The recent runs, summed by the period in which they ended.

use std::time::Duration;

use cairn_core::{Result, Timestamp};
use cairn_ledger::{Ending, Run};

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

pub struct Periods {
    /// Oldest first. The last is the present one.
    pub each: Vec<Period>,
    /// One whole period, up to now.
    pub latest: Period,
    /// The jobs that need a look, each with only its last run.
    pub troubled: Vec<Job>,
}

impl Period {
    fn add(&mut self, run: &Run) {
        match run.ending {
            Ending::Complete(_) => self.complete += 1,
            Ending::Incomplete(_) => self.incomplete += 1,
            Ending::Failed => self.failed += 1,
        }
        if let Some(figures) = &run.figures {
            self.bytes_uploaded = self.bytes_uploaded.saturating_add(figures.bytes_uploaded);
            self.longest = self.longest.max(Duration::from_millis(figures.millis));
        }
    }
}

/// The last `count` periods. It counts the runs that the ledger still keeps, also those of hosts that have since been revoked.
pub async fn periods(call: &Call, host: Option<String>, length: Duration, count: u64) -> Result<Periods> {
    let (now, millis) = (call.ledger()?.env().wall_clock(), (length.as_millis() as u64).max(1));
    let first = (now.0 / millis + 1).saturating_sub(count);
    let empty = |number| Period { began: Timestamp(number * millis), ..Period::default() };
    let mut periods = Vec::from_iter((first..first + count).map(empty));
    let jobs = found::fetch_with(call, host, Timestamp(first * millis), true).await?;
    // The oldest run may have been spared while later ones went.
    let crowded = jobs.iter().map(|job| &job.listed.job).filter(|job| job.may_have_dropped_runs());
    let whole_from = crowded.filter_map(|job| job.runs.get(1)).map(|run| run.time).max();
    periods.iter_mut().for_each(|period| period.is_partial = Some(period.began) < whole_from);
    let mut latest = Period { began: Timestamp(now.0.saturating_sub(millis)), ..Period::default() };
    for (run, _) in jobs.iter().flat_map(found::Found::runs) {
        let place = (run.time.0 / millis).checked_sub(first);
        let of_clock = place.and_then(|place| periods.get_mut(place as usize));
        of_clock
            .into_iter()
            .chain((run.time >= latest.began).then_some(&mut latest))
            .for_each(|period| period.add(run));
    }
    let troubled =
        jobs.into_iter().filter(|job| !job.is_revoked && job.listed.needs_a_look()).map(|mut job| {
            let runs = &mut job.listed.job.runs;
            runs.drain(..runs.len().saturating_sub(1));
            Job::of(&job)
        });
    Ok(Periods { each: periods, latest, troubled: troubled.collect() })
}
