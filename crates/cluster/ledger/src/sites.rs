//! Clusters that span sites. No I/O.
//!
//! A cluster has sites once it has a witness, and each outer domain is then one. Without a witness they are racks, which are near
//! each other, and whose shards are rebuilt elsewhere if they stay down.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{NodeId, Principal};
use serde::Serialize;

use crate::{ClusterMap, Counting, Electorate, Ledger, Node, NodeState};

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
