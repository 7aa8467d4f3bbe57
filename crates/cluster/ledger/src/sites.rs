//! Clusters that span sites. No I/O.
//!
//! A cluster has sites once it has a witness, and each outer domain is then one. Without a witness they are racks, which are near
//! each other, and whose shards are rebuilt elsewhere if they stay down.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{NodeId, Principal};
use serde::Serialize;

use crate::{ClusterMap, Counting, Electorate, Layout, Ledger, Node, NodeState, messages::Status, policy};

/// A site of up to this many nodes has no majority once one of them is down.
const SMALL_SITE_NODES: usize = 2;

/// What the loss of a site would cost. The worse sorts later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SiteLoss {
    /// All data stays readable, and backups and restores go on.
    Borne,
    /// Too few nodes with room would be left to write to, or some host has no path to them.
    StopsBackups,
    /// Too few voters or members would be left.
    StopsLedger,
    /// Some data may have too few shards elsewhere.
    LosesData,
}

impl ClusterMap {
    /// The witnesses that aren't leaving, whether they are up or not.
    pub fn witnesses(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.spec.is_witness && node.state == NodeState::Active)
    }

    pub fn is_witness(&self, node: NodeId) -> bool {
        self.node(node).is_some_and(|node| node.spec.is_witness)
    }

    pub fn has_sites(&self) -> bool {
        self.witnesses().next().is_some()
    }

    /// The storage nodes of each site. It is empty in a cluster without a witness.
    pub fn sites(&self) -> BTreeMap<&str, Vec<&Node>> {
        let mut sites = BTreeMap::<_, Vec<_>>::new();
        if self.has_sites() {
            self.storage_nodes().for_each(|node| sites.entry(node.spec.rack()).or_default().push(node));
        }
        sites
    }

    /// The members, oldest first, in the order in which a file should name them. The sites take turns, so that a short list still
    /// leads to the cluster after the loss of one.
    pub fn contacts(&self) -> Vec<&Node> {
        let (mut nodes, sites) = (Vec::from_iter(self.members()), self.sites());
        let turn = |node: &Node| sites.get(node.spec.rack())?.iter().position(|peer| peer.id == node.id);
        nodes.sort_by_cached_key(|node| turn(node).unwrap_or(0));
        nodes
    }

    /// The sites that have most of their nodes down, and more than one. That is taken for one outage, which will end.
    pub fn sites_away(&self) -> BTreeSet<&str> {
        let is_away = |nodes: &[&Node]| {
            let down = nodes.iter().filter(|node| !node.up).count();
            down > 1 && down * 2 > nodes.len()
        };
        self.sites().into_iter().filter(|(_, nodes)| is_away(nodes)).map(|(site, _)| site).collect()
    }
}

impl Electorate {
    /// Sites are counted if there is a witness, and enough of them to do without one. Where they are all small, and none has half of
    /// the nodes, counting nodes bears a site too, and more single failures.
    pub fn best_counting(&self) -> Counting {
        let sites = self.sites();
        let largest = sites.values().map(Vec::len).max().unwrap_or(0);
        let needs_sites = largest > SMALL_SITE_NODES || largest * 2 >= self.nodes.len();
        let has_witness = self.nodes.values().any(|spec| spec.is_witness);
        if has_witness && sites.len() >= 3 && needs_sites { Counting::Sites } else { Counting::Nodes }
    }

    /// Whether the node can leave now. One that is up can't, if the others that are up wouldn't be most.
    pub fn can_spare(&self, node: NodeId, is_up: impl Fn(NodeId) -> bool) -> bool {
        let mut rest = self.clone();
        rest.nodes.remove(&node).is_none() || !is_up(node) || rest.is_most(is_up)
    }

    /// The next step towards [`Self::best_counting`], unless the nodes that are up would be too few after it.
    pub fn next_counting(&self, is_up: impl Fn(NodeId) -> bool) -> Option<Counting> {
        let best = Some(self.best_counting()).filter(|&best| best != self.counting)?;
        let counting = if self.counting == Counting::Both { best } else { Counting::Both };
        Self { counting, ..self.clone() }.is_most(is_up).then_some(counting)
    }
}

impl Ledger {
    /// See [`Status::cut_off_hosts`].
    pub fn cut_off_hosts(&self) -> BTreeMap<String, Vec<String>> {
        let (mut cut_off, sites) = (BTreeMap::<_, Vec<_>>::new(), self.map().sites());
        for host in self.hosts().iter() {
            let is_admitted = |credential| self.admit(Principal::Host { id: host.id, credential }).is_ok();
            let noted = host.unreached_sites.iter().filter(|(credential, _)| is_admitted(**credential));
            for site in BTreeSet::from_iter(noted.flat_map(|(_, sites)| sites)) {
                if sites.contains_key(site.as_str()) {
                    cut_off.entry(site.clone()).or_default().push(host.name.clone());
                }
            }
        }
        cut_off
    }
}

impl Status {
    /// What it would cost to lose this site now, on top of all that is down or incomplete already.
    pub fn loss_of_site(&self, site: &str) -> SiteLoss {
        let is_lost = |node: NodeId| self.map.domain_of(node) == Some(site);
        // A node that can't reach the next leader keeps its data, but counts as down. The ledger's margin allows for the voters' paths.
        let ends = self.broken_paths.iter().filter(|ends| !ends.iter().any(|&end| is_lost(end))).flatten();
        let cut_off = BTreeSet::from_iter(ends.filter(|end| !self.voters.contains(end)));
        let mut loss = self.loss_of_nodes(is_lost);
        // Hosts never call the witness, so they don't miss it.
        if self.map.sites().contains_key(site) && self.cut_off_hosts.keys().any(|other| other != site) {
            loss = loss.max(SiteLoss::StopsBackups);
        }
        if cut_off.is_empty() {
            return loss;
        }
        loss.max(
            self.loss_of_nodes(|node| is_lost(node) || cut_off.contains(&node)).min(SiteLoss::StopsLedger),
        )
    }

    fn loss_of_nodes(&self, is_lost: impl Fn(NodeId) -> bool) -> SiteLoss {
        let mut after = self.clone();
        for node in after.map.nodes.iter_mut().filter(|node| is_lost(node.id)) {
            node.up = false;
            after.reports.remove(&node.id);
        }
        let Status { map, .. } = &after;
        let silent = map.members().map(|node| node.id).filter(|node| !after.reports.contains_key(node));
        let of_node = |node| after.condition_of_node(node);
        // The next backup counts too, or an empty cluster would seem to bear anything.
        let needs_site = |layout: &Layout| {
            layout.nodes.iter().filter(|&&node| map.is_up(node)).count() < layout.data_shards.into()
        };
        if map.standing_groups().any(|group| map.margin_of(group, of_node).is_none())
            || policy::groups::grant(&self.map, 0, &[], false).is_ok_and(|next| next.iter().any(needs_site))
        {
            SiteLoss::LosesData
        } else if after.ledger_margin().is_none() || !self.is_seated {
            // While the voters change, a commit needs most of the old ones and most of the new.
            SiteLoss::StopsLedger
        } else if policy::groups::grant(map, 0, &Vec::from_iter(silent), false).is_err() {
            SiteLoss::StopsBackups
        } else {
            SiteLoss::Borne
        }
    }
}
