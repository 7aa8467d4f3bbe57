//! The sites of a cluster that has a witness, and whether each could be lost now.

use std::collections::BTreeSet;

use cairn_core::escape;
use cairn_ledger::{SiteLoss, messages::Status};
use cairn_ledger_policy::Assess;
use serde::Serialize;
use utoipa::ToSchema;

use super::Concern;

const HOSTS_NAMED: usize = 10;

#[derive(Serialize, ToSchema)]
pub struct SiteRow {
    pub name: String,
    pub nodes: usize,
    pub nodes_up: usize,
    /// Most of its nodes are down, and their shards aren't rebuilt elsewhere unasked.
    pub away: bool,
    /// What its loss would cost now: `borne`, `stops_backups`, `stops_ledger` or `loses_data`.
    #[schema(value_type = String)]
    pub loss: SiteLoss,
}

impl SiteRow {
    /// The witness's place is among them. There are none in a cluster without a witness.
    pub fn all(status: &Status) -> Vec<Self> {
        let map = &status.map;
        if !map.has_sites() {
            return Vec::new();
        }
        let away = map.sites_away();
        let row = |site: &str| {
            let nodes = || map.members().filter(|node| node.spec.rack() == site);
            Self {
                name: site.into(),
                nodes: nodes().count(),
                nodes_up: nodes().filter(|node| node.up && status.reports.contains_key(&node.id)).count(),
                away: away.contains(site),
                loss: status.loss_of_site(site),
            }
        };
        BTreeSet::from_iter(map.members().map(|node| node.spec.rack())).into_iter().map(row).collect()
    }
}

pub(super) fn findings(sites: &[SiteRow]) -> Vec<(Concern, String)> {
    let mut lines = Vec::new();
    for site in sites {
        let name = escape(&site.name);
        if site.away {
            let advice = format!(
                "its shards are rebuilt elsewhere only if you run `cairn node rebuild --site {name}`"
            );
            lines.push((Concern::SiteAway, format!("{name} is away; {advice}")));
        }
        let cost = match site.loss {
            SiteLoss::Borne => continue,
            _ if site.nodes_up == 0 => continue,
            SiteLoss::StopsBackups => {
                "would stop backups, since too few other nodes can take writes, or be reached"
            }
            SiteLoss::StopsLedger => "may stop backups and restores, since too few other nodes could vote",
            SiteLoss::LosesData => "may lose data, since some has too few shards elsewhere",
        };
        lines.push((Concern::SiteAtRisk, format!("losing {name} now {cost}")));
    }
    if lines.is_empty() && !sites.is_empty() && sites.iter().all(|site| site.loss == SiteLoss::Borne) {
        let names = escape(Vec::from_iter(sites.iter().map(|site| site.name.as_str())).join(", "));
        lines.push((
            Concern::Sites,
            format!("backups and restores go on through the loss of any one of {names}"),
        ));
    }
    lines
}

pub(super) fn broken_paths(status: &Status) -> Option<(Concern, String)> {
    let name = |node| Some(escape(&status.map.node(node)?.spec.name));
    let describe = |&[from, to]: &[_; 2]| Some(format!("{} to {}", name(from)?, name(to)?));
    let paths = Vec::from_iter(status.broken_paths.iter().filter_map(describe)).join(", ");
    (!paths.is_empty()).then(|| {
        (Concern::SiteAtRisk, format!("no call gets through from {paths}; check their firewalls and routes"))
    })
}

pub(super) fn cut_off_hosts(status: &Status) -> impl Iterator<Item = (Concern, String)> {
    status.cut_off_hosts.iter().map(|(site, hosts)| {
        let named = escape(hosts[..hosts.len().min(HOSTS_NAMED)].join(", "));
        let (more, site) = (hosts.len().saturating_sub(HOSTS_NAMED), escape(site));
        let others = if more > 0 { format!(" and {more} more hosts") } else { String::new() };
        let advice = "check their firewalls and routes, and back up again";
        (Concern::SiteAtRisk, format!("the last backups of {named}{others} couldn't reach {site}; {advice}"))
    })
}
