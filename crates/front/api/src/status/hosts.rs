//! Which hosts need a look.

use cairn_core::escape;
use cairn_format::{series::short_id, snapshot::Uploaded};
use cairn_ledger::{
    Host,
    fleet::{LateCheck, Trouble},
};
use serde::Serialize;
use utoipa::ToSchema;

use super::{Concern, Finding};

const JOBS_NAMED: usize = 5;

/// Names of hosts. A host whose backups have been failing for long is in two lists.
#[derive(Default, Serialize, ToSchema)]
pub struct Attention {
    pub failed: Vec<String>,
    pub incomplete: Vec<String>,
    pub old: Vec<String>,
    pub never: Vec<String>,
}

impl Attention {
    pub fn of(fleet: &[(Host, Trouble, Uploaded)]) -> Self {
        let names = |is_named: fn(&Host, &Trouble) -> bool| {
            let named = fleet.iter().filter(|(host, trouble, _)| !host.revoked && is_named(host, trouble));
            named.map(|(host, ..)| host.name.clone()).collect()
        };
        Self {
            failed: names(|_, trouble| trouble.failed.is_some()),
            incomplete: names(|_, trouble| trouble.is_incomplete),
            old: names(|_, trouble| trouble.is_old),
            never: names(|host, _| host.last_success.is_none()),
        }
    }
}

/// A job whose hours don't let its spot check go round in 28 days.
#[derive(Serialize, ToSchema)]
pub struct LateSpotCheck {
    pub host: String,
    /// Its id, since only its host and the admin can read its name.
    pub job: String,
    pub days_behind: u64,
}

impl LateSpotCheck {
    pub(super) fn of(LateCheck { host, source, days }: LateCheck) -> Self {
        Self { host, job: short_id(source), days_behind: days }
    }

    pub(super) fn finding(all: &[Self]) -> Option<Finding> {
        let name = |it: &Self| format!("job {} of {} by {} d", it.job, escape(&it.host), it.days_behind);
        let mut names = Vec::from_iter(all.iter().take(JOBS_NAMED).map(name));
        names.extend((all.len() > JOBS_NAMED).then(|| format!("{} more", all.len() - JOBS_NAMED)));
        let advice = "if that lasts, give the job longer hours, or run it once with `cairn run --now`";
        let message = format!("behind their 28 days: {}; {advice}", names.join(", "));
        (!all.is_empty()).then(|| Finding::new(Concern::LateSpotChecks, message))
    }
}
