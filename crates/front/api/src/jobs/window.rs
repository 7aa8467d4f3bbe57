//! The runs of the last night as a whole.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_core::{Result, Timestamp};
use cairn_ledger::{Ending, Figures, Run, queries::ListHosts};
use serde::Serialize;
use utoipa::ToSchema;

use super::{Millis, Spent, found, means_fleet};
use crate::{Call, json::as_text};

#[derive(Clone, Copy)]
pub struct WindowRequest {
    /// Counts the runs that ended within this time.
    pub within: Duration,
    /// How many of the slowest hosts to name.
    pub slowest: usize,
}

/// Without a run, it has no beginning or end.
#[derive(Serialize, ToSchema)]
pub struct Window {
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = Option<String>)]
    pub began: Option<Timestamp>,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = Option<String>)]
    pub ended: Option<Timestamp>,
    pub seconds: Option<f64>,
    pub hosts: usize,
    pub runs: u64,
    pub complete: u64,
    pub incomplete: u64,
    pub failed: u64,
    pub bytes_uploaded: u64,
    #[serde(rename = "spent_seconds")]
    pub spent: Spent,
    pub tests: usize,
    pub tests_failed: usize,
    /// Enrolled hosts that had no run.
    pub silent_hosts: BTreeSet<String>,
    pub slowest: Vec<SlowHost>,
    /// Runs that ended earlier weren't counted.
    #[serde(skip)]
    pub since: Timestamp,
}

#[derive(Serialize, ToSchema)]
pub struct SlowHost {
    pub host: String,
    pub runs: u64,
    #[serde(rename = "seconds")]
    #[schema(value_type = f64)]
    pub took: Millis,
    pub bytes_uploaded: u64,
    /// The largest of [`Spent::parts`].
    pub mostly: Option<&'static str>,
}

/// Hosts give the figures, so no sum may overflow.
#[derive(Default)]
struct Sum {
    runs: u64,
    incomplete: u64,
    failed: u64,
    millis: u64,
    bytes_uploaded: u64,
    spent: Spent,
}

impl Sum {
    fn add(&mut self, run: &Run) {
        self.runs += 1;
        self.incomplete += u64::from(matches!(run.ending, Ending::Incomplete(_)));
        self.failed += u64::from(run.ending == Ending::Failed);
        let Some(Figures { millis, bytes_uploaded, profile, .. }) = &run.figures else { return };
        self.millis = self.millis.saturating_add(*millis);
        self.bytes_uploaded = self.bytes_uploaded.saturating_add(*bytes_uploaded);
        self.spent = self.spent.plus(profile.as_ref().map(|all| all.spent).unwrap_or_default());
    }

    fn mostly(&self) -> Option<&'static str> {
        let parts = self.spent.parts().into_iter().filter(|(_, millis)| millis.0 > 0);
        parts.max_by_key(|&(part, millis)| (millis, part)).map(|(part, _)| part)
    }
}

pub async fn window(
    call: &Call,
    host: Option<String>,
    WindowRequest { within, slowest }: WindowRequest,
) -> Result<Window> {
    let (is_fleet, now) = (means_fleet(call, host.as_deref())?, call.ledger()?.env().wall_clock());
    let since = Timestamp(now.0.saturating_sub(within.as_millis().try_into().unwrap_or(u64::MAX)));
    let enrolled = if is_fleet { call.ledger()?.ask(ListHosts).await? } else { Vec::new() };
    let jobs = found::fetch(call, host, since).await?;
    let runs = || jobs.iter().flat_map(|job| job.runs().map(move |(run, _)| (&*job.host, run)));
    let runs = || runs().filter(|(_, run)| run.time >= since);
    let (mut all, mut by_host) = (Sum::default(), BTreeMap::<&str, Sum>::new());
    for (host, run) in runs() {
        all.add(run);
        by_host.entry(host).or_default().add(run);
    }
    let began =
        |run: &Run| Timestamp(run.time.0.saturating_sub(run.figures.as_ref().map_or(0, |its| its.millis)));
    let span = runs().map(|(_, run)| began(run)).min().zip(runs().map(|(_, run)| run.time).max());
    let silent = enrolled.iter().filter(|host| !host.revoked && !by_host.contains_key(&*host.name));
    let silent: BTreeSet<_> = silent.map(|host| host.name.clone()).collect();
    let tests =
        || jobs.iter().filter_map(|job| job.listed.job.test.as_ref()).filter(|test| test.time >= since);
    let (tested, tests_failed) = (tests().count(), tests().filter(|test| test.failure.is_some()).count());
    let (hosts, mut by_time) = (by_host.len(), Vec::from_iter(by_host));
    by_time.sort_by_key(|(_, sum)| Reverse(sum.millis));
    by_time.truncate(slowest);

    let Sum { runs, incomplete, failed, bytes_uploaded, spent, .. } = all;
    let complete = runs - incomplete - failed;
    let slow = |(host, sum): (&str, Sum)| SlowHost {
        host: host.into(),
        runs: sum.runs,
        took: Millis(sum.millis),
        bytes_uploaded: sum.bytes_uploaded,
        mostly: sum.mostly(),
    };
    Ok(Window {
        began: span.map(|(began, _)| began),
        ended: span.map(|(_, ended)| ended),
        seconds: span.map(|(began, ended)| ended.since(began).as_secs_f64()),
        hosts,
        runs,
        complete,
        incomplete,
        failed,
        bytes_uploaded,
        spent,
        tests: tested,
        tests_failed,
        silent_hosts: silent,
        slowest: by_time.into_iter().map(slow).collect(),
        since,
    })
}
