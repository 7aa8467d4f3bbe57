//! What a cluster's status comes to, where that depends on the groups that would be chosen next. No I/O.

use std::collections::BTreeSet;

use cairn_core::NodeId;
use cairn_ledger::{
    Layout, Margin, SiteLoss,
    messages::{NodeReport, Status},
};

use crate::{capacity::Capacity, domains::Domains, groups, usage::Usage};

pub trait Assess {
    /// What all stored data can lose now. `None` if some of it may be unreadable. With nothing stored, it is
    /// that of the first group to come.
    fn margin(&self) -> Option<Margin>;

    /// What it would cost to lose this site now, on top of all that is down or incomplete already.
    fn loss_of_site(&self, site: &str) -> SiteLoss;

    /// What is left for the packs of backups, once parity and the claim are taken off.
    fn room_bytes(&self, capacity: &Capacity) -> u64;

    fn usage(&self) -> Usage;

    /// Whether all nodes are up and caught up, and the ledger and every object have their full redundancy.
    /// That includes surviving the loss of a failure domain, if the layout of the nodes allows it.
    fn is_healthy(&self) -> bool;
}

impl Assess for Status {
    fn margin(&self) -> Option<Margin> {
        let of_node = |node| self.condition_of_node(node);
        let margins = self.map.standing_groups().map(|group| self.map.margin_of(group, of_node));
        margins.reduce(|least, next| Some(least?.min(next?))).unwrap_or_else(|| {
            let wide = groups::grant(&self.map, 0, &[], true).ok()?.remove(0);
            Margin::of(&self.map, wide.nodes.into_iter().map(|node| [node]), wide.data_shards.into())
        })
    }

    fn loss_of_site(&self, site: &str) -> SiteLoss {
        let is_lost = |node: NodeId| self.map.domain_of(node) == Some(site);
        // A node that can't reach the next leader keeps its data, but counts as down. The ledger's margin allows for the voters' paths.
        let ends = self.broken_paths.iter().filter(|ends| !ends.iter().any(|&end| is_lost(end))).flatten();
        let cut_off = BTreeSet::from_iter(ends.filter(|end| !self.voters.contains(end)));
        let mut loss = loss_of_nodes(self, is_lost);
        // Hosts never call the witness, so they don't miss it.
        if self.map.sites().contains_key(site) && self.cut_off_hosts.keys().any(|other| other != site) {
            loss = loss.max(SiteLoss::StopsBackups);
        }
        if cut_off.is_empty() {
            return loss;
        }
        loss.max(
            loss_of_nodes(self, |node| is_lost(node) || cut_off.contains(&node)).min(SiteLoss::StopsLedger),
        )
    }

    fn room_bytes(&self, capacity: &Capacity) -> u64 {
        let map = &self.map;
        let (code, active) = (map.settings.code, map.members().filter(|node| map.is_active(node.id)).count());
        let width = code.width().min(active).max(1) as u64;
        let data = width.saturating_sub(code.parity.into()).max(1);
        (capacity.total_bytes.saturating_sub(capacity.stored_bytes) / width * data)
            .saturating_sub(self.claimed_bytes)
    }

    fn usage(&self) -> Usage {
        Usage::of(&self.map, self.reports.iter().map(|(&node, report)| (node, report)))
    }

    fn is_healthy(&self) -> bool {
        let is_sound = |report: &NodeReport| {
            report.failure().is_none()
                && report.caught_up
                // Until then, the loss of one node could put the list of snapshots in doubt.
                && report.unmet.is_empty()
                && report.index_loaded
                && !report.differs
                && report.missing_shards == Some(0)
        };
        let parity = self.map.settings.code.parity;
        self.map.members().all(|node| node.up && self.reports.get(&node.id).is_some_and(is_sound))
            && self.is_seated
            && self.broken_paths.is_empty()
            && self.electorate().best_counting() == self.map.counting
            && self.map.storage_nodes().count() > parity.into()
            && self.map.standing_groups().all(|group| group.code().parity >= parity)
            && !self.map.has_moves()
            && Domains::of(&self.map).are_used_in_full()
            && self.summary.lost_packs == 0
            && self.summary.damaged_snapshots == 0
            && !self.summary.recovering
    }
}

fn loss_of_nodes(status: &Status, is_lost: impl Fn(NodeId) -> bool) -> SiteLoss {
    let mut after = status.clone();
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
        || groups::grant(&status.map, 0, &[], false).is_ok_and(|next| next.iter().any(needs_site))
    {
        SiteLoss::LosesData
    } else if after.ledger_margin().is_none() || !status.is_seated {
        // While the voters change, a commit needs most of the old ones and most of the new.
        SiteLoss::StopsLedger
    } else if groups::grant(map, 0, &Vec::from_iter(silent), false).is_err() {
        SiteLoss::StopsBackups
    } else {
        SiteLoss::Borne
    }
}
