//! The jobs of the whole fleet, for reports and metrics.

use cairn_core::{HostId, Principal, Result, SourceId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{
    Ledger,
    fleet::{Age, ListedJob},
    leader_rpc,
    queries::Query,
};

/// A job takes 7 KiB at most.
const PAGE_JOBS: usize = 2048;

/// One page of the jobs of all hosts that aren't revoked, each with its host's name. The page after the last is empty.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListFleetJobs {
    pub after: Option<(HostId, SourceId)>,
    /// Runs that ended earlier are left out, but for each job's last.
    pub since: Timestamp,
    pub age: Age,
    /// The first host that isn't wanted.
    #[serde(default)]
    pub end: Option<HostId>,
    /// Whether the revoked hosts come too. A leader of 0.7.0 or earlier passes over it.
    #[serde(default)]
    pub with_revoked: bool,
}
leader_rpc!(ListFleetJobs, "ledger.fleet_jobs", Monitors, Vec<(String, ListedJob)>);

impl Query for ListFleetJobs {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Self::Reply> {
        ledger.check_not_halted()?;
        let first = self.after.map(|(host, _)| host);
        let hosts = ledger
            .hosts()
            .iter()
            .filter(|host| (self.with_revoked || !host.revoked) && Some(host.id) >= first);
        let hosts = hosts.filter(|host| self.end.is_none_or(|end| host.id < end));
        let jobs =
            hosts.flat_map(|host| ledger.sources(host.id).into_iter().map(move |source| (host, source)));
        let page = jobs.filter(|&(host, source)| Some((host.id, source)) > self.after).take(PAGE_JOBS);
        let listed = page.map(|(host, source)| {
            let mut listed = ledger.listed_job(host.id, source, self.age);
            let runs = &mut listed.job.runs;
            let earlier = runs.iter().take_while(|run| run.time < self.since).count();
            runs.drain(..earlier.min(runs.len().saturating_sub(1)));
            (host.name.clone(), listed)
        });
        Ok(listed.collect())
    }
}

impl Ledger {
    pub fn jobs_of(&self, host: HostId, age: Age) -> Vec<ListedJob> {
        self.sources(host).into_iter().map(|source| self.listed_job(host, source, age)).collect()
    }
}

impl ListedJob {
    pub fn has_failed_test(&self) -> bool {
        !self.job.is_dismissed && self.job.test.as_ref().is_some_and(|test| test.failure.is_some())
    }

    pub fn needs_a_look(&self) -> bool {
        self.trouble != Default::default() || self.has_failed_test()
    }
}
