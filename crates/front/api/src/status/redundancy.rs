//! What the cluster can lose, and what keeps it from bearing more.

use cairn_core::{Timestamp, escape};
use cairn_ledger::{Margin, NodeState, PackCondition, messages::Status, queries::Awaited};
use cairn_ledger_policy::{Assess, domains::Domains};
use cairn_units as units;
use serde::Serialize;
use utoipa::ToSchema;

use super::{Concern, Finding, SiteRow, sites};
use crate::json::as_text;

/// The findings name this many writers. `waiting_for` names them all.
const WRITERS_SHOWN: usize = 10;

#[derive(Serialize, ToSchema)]
pub struct Resilience {
    /// What can be lost now without losing data. `None` if some data may be unreadable already.
    pub bears: Option<Losses>,
    /// The condition of the packs that are worst off.
    #[schema(value_type = String)]
    pub data: PackCondition,
    /// What can be lost now without stopping backups and restores.
    #[schema(value_type = Option<Object>)]
    pub ledger_bears: Option<Margin>,
    pub layout_bears_domain: bool,
    /// Empty unless the cluster has a witness.
    pub sites: Vec<SiteRow>,
    /// Nodes that were drained while down, and whose return could bring back lost packs.
    pub gone_nodes: Vec<String>,
    pub waiting_for: Vec<Wait>,
}

#[derive(Serialize, ToSchema)]
pub struct Losses {
    pub disks: usize,
    pub nodes: usize,
    pub domains: usize,
}

/// A host's backup, a node or a job of the cluster that holds up other work.
#[derive(Serialize, ToSchema)]
pub struct Wait {
    pub host: Option<String>,
    pub node: Option<String>,
    /// What the node has yet to do.
    pub to: Option<String>,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub began: Timestamp,
    pub holds_up: Vec<&'static str>,
}

pub(super) struct Redundancy<'a> {
    pub status: &'a Status,
    /// Empty for a host, which mustn't learn the names of others.
    pub awaited: Vec<Awaited>,
}

impl Redundancy<'_> {
    pub fn resilience(&self) -> Resilience {
        let (status, domains) = (self.status, Domains::of(&self.status.map));
        // A node has one shard of an object at most, so one of its disks costs no more than all of it.
        let losses = |Margin { nodes, domains }| Losses { disks: nodes, nodes, domains };
        let wait = |writer: &Awaited| {
            let (node, to) = writer.node.clone().unzip();
            Wait { host: writer.host.clone(), node, to, began: writer.began, holds_up: holds_up(writer) }
        };
        Resilience {
            bears: status.margin().filter(|_| !self.has_lost_data()).map(losses),
            data: status.condition_of_data(),
            ledger_bears: status.ledger_margin(),
            layout_bears_domain: domains.can_bear_a_loss() && domains.can_seat(status.voters.len()),
            sites: SiteRow::all(status),
            gone_nodes: self.gone().into_iter().map(Into::into).collect(),
            waiting_for: self.awaited.iter().map(wait).collect(),
        }
    }

    pub fn findings(&self) -> Vec<Finding> {
        let (status, map) = (self.status, &self.status.map);
        let has_margin = status.margin().is_some_and(|margin| margin.nodes > 0);
        let mut lines =
            vec![(if has_margin { Concern::Redundancy } else { Concern::NoRedundancy }, self.data_margin())];
        if let Some(margin) = status.ledger_margin().filter(|&margin| self.is_below_data(margin)) {
            let (nodes, domains) = (count(margin.nodes, "node"), count(margin.domains, "domain"));
            lines.push((
                Concern::LedgerMargin,
                format!("backups and restores go on through the loss of only {nodes} or {domains}"),
            ));
        }
        lines.extend(self.domains().map(|text| (Concern::Domains, text)));
        lines.extend(sites::findings(&SiteRow::all(status)));
        lines.extend(sites::broken_paths(status));
        lines.extend(sites::cut_off_hosts(status));
        let silent = map.members().filter(|node| node.state == NodeState::Draining && !node.up);
        lines.extend(silent.map(|node| {
            let name = escape(&node.spec.name);
            (
                Concern::DrainingWhileDown,
                format!("{name} is down; if it is gone for good, run `cairn node drain {name}` again"),
            )
        }));
        if !self.gone().is_empty() {
            let names = escape(self.gone().join(", "));
            lines
                .push((Concern::GoneNodes, format!("{names}; starting one again may bring back lost packs")));
        }
        for writer in self.awaited.iter().take(WRITERS_SHOWN) {
            let whose = match (&writer.host, &writer.node) {
                (_, Some((node, to))) => escape(format!("node {node} to {to}")).to_string(),
                (Some(host), None) => format!("the backup of {}", escape(host)),
                (None, None) => "a job of the cluster".into(),
            };
            let (began, what) = (units::local_time(writer.began), holds_up(writer).join(", "));
            lines.push((Concern::Waiting, format!("{whose}, begun {began}: {what}")));
        }
        if self.awaited.len() > WRITERS_SHOWN {
            lines.push((
                Concern::MoreWaiting,
                format!("and {} more; see `--json`", self.awaited.len() - WRITERS_SHOWN),
            ));
        }
        lines.into_iter().map(|(concern, message)| Finding::new(concern, message)).collect()
    }

    fn data_margin(&self) -> String {
        let (code, members) = (self.status.map.settings.code, self.status.map.storage_nodes().count());
        match self.status.margin() {
            _ if members <= code.parity.into() => {
                let width = code.width();
                format!(
                    "code {code} is {width} nodes wide, and the cluster has {members}; see `cairn node invite`"
                )
            }
            None if self.status.map.members().all(|node| node.up)
                && self.status.condition_of_data() >= PackCondition::InDoubt =>
            {
                format!(
                    "code {code}; some data may be unreadable until the nodes have counted and rebuilt their shards"
                )
            }
            None => format!(
                "code {code}; some data may be unreadable; start the nodes that are down, or drain those that are \
                 gone for good"
            ),
            Some(Margin { nodes: 0, .. }) => {
                format!("code {code}; losing one more disk or node may lose data")
            }
            Some(Margin { nodes, domains }) => {
                let or = if domains == 0 {
                    "but not of a whole domain".into()
                } else {
                    format!("or of {}", count(domains, "domain"))
                };
                let data = if self.has_lost_data() { "what isn't lost" } else { "all data" };
                format!(
                    "code {code}; {data} survives the loss of any {} or {}, {or}",
                    count(nodes, "disk"),
                    count(nodes, "node")
                )
            }
        }
    }

    /// A recovery lists no lost packs, and knows only of damaged snapshots.
    fn has_lost_data(&self) -> bool {
        self.status.summary.lost_packs > 0 || self.status.summary.damaged_snapshots > 0
    }

    fn is_below_data(&self, ledger: Margin) -> bool {
        self.status.margin().is_some_and(|data| ledger.nodes < data.nodes || ledger.domains < data.domains)
    }

    fn domains(&self) -> Option<String> {
        let (map, domains) = (&self.status.map, Domains::of(&self.status.map));
        let code = map.settings.code;
        if !domains.can_bear_a_loss() && map.sites().len() == 2 && code.parity < code.data {
            return Some(format!(
                "code {code} can't survive the loss of one of two sites; that takes as much parity as data, such as \
                 `cairn code set 3+3`"
            ));
        }
        if !domains.can_bear_a_loss() {
            // With too few nodes for any redundancy, the line above says all there is to say.
            return (code.parity > 0 && map.storage_nodes().count() > code.parity.into()).then(|| {
                let needed = code.width().div_ceil(code.parity.into());
                format!(
                    "these nodes can never survive the loss of a domain; code {code} needs {} nodes in at least \
                     {needed} domains, counting at most {} of each",
                    code.width(),
                    code.parity
                ) + if domains.can_bear_a_server() { "; data is spread over their servers instead" } else { "" }
            });
        }
        let voters = self.status.voters.len();
        if domains.crowded().next().is_none() {
            return (!domains.can_seat(voters)).then(|| {
                format!(
                    "one domain has most of the ledger's {voters} voters, so its loss stops backups and restores; \
                     add a node to another domain"
                )
            });
        }
        let is_stuck = !map.has_moves() && domains.plan(&self.status.usage(), |_| true).is_empty();
        let outlook = if is_stuck {
            "it is spread out once other domains have nodes up with room"
        } else {
            "it is being spread out"
        };
        Some(format!("some data has too many shards in one domain; {outlook}"))
    }

    fn gone(&self) -> Vec<&str> {
        self.status.map.gone().map(|node| node.spec.name.as_str()).collect()
    }
}

fn holds_up(writer: &Awaited) -> Vec<&'static str> {
    let waits = [
        (writer.holds_up_moves, "moves"),
        (writer.holds_up_collection, "collection"),
        (writer.awaits_salvage, "salvage"),
        (writer.holds_up_mirror, "mirror"),
    ];
    waits.into_iter().filter_map(|(does, what)| does.then_some(what)).collect()
}

fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}
