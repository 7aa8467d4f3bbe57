//! Clusters over two sites, with a witness in a third place.

use std::collections::BTreeSet;

use cairn_core::{Code, NodeId, Principal};
use cairn_ledger::{SiteLoss, messages::Status};
use cairn_ledger_policy::Assess;
use cairn_world::Dice;
use tokio::time::{sleep, timeout};

use super::{
    Finale, Run, Scenario,
    audit::until_sound,
    catastrophe::{until_healthy, with_backups},
    faults::SECOND,
    good_news::domains,
    minority::{STRANDED, expect_powerless, names},
};
use crate::Tree;

const WITNESS_RACK: u32 = 2;

/// Of so many nodes, one is in the first site and the rest are in the second.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sites(u32);

impl Scenario {
    /// The last of the first nodes is the witness.
    pub(super) fn over_sites(self, dice: &Dice) -> Self {
        let shapes = [(4, 2, 2), (5, 2, 2), (6, 2, 3), (7, 3, 2), (8, 2, 2), (9, 3, 3)];
        let (storage_nodes, period, half) = shapes[dice.below(shapes.len())];
        let finale =
            [Finale::SiteLoss, Finale::SiteLoss, Finale::SiteLoss, Finale::Recovery, Finale::RackLoss];
        Self {
            nodes: storage_nodes + 1,
            racks: 2,
            sites: Some(Sites(period)),
            code: Code { data: half, parity: half },
            finale: dice.pick(finale).filter(|_| self.fault_gap.is_some() && !self.has_disaster),
            ..self
        }
    }

    pub(super) fn is_witness(&self, node: NodeId) -> bool {
        self.sites.is_some() && node.0 as usize == self.nodes
    }

    pub(super) fn rack(&self, node: NodeId) -> u32 {
        match self.sites {
            None => node.0 % self.racks,
            Some(_) if self.is_witness(node) => WITNESS_RACK,
            Some(Sites(period)) => (node.0 % period).min(1),
        }
    }
}

/// Each site in turn is cut off or loses power, if the status says that this is borne. Backups and restores must then go on.
pub async fn lose_each_site(run: &Run) {
    let (dice, cluster, net) = (&run.dice, &run.cluster, run.cluster.world.net());
    let stranded = cluster.enrol(STRANDED).await;
    let env = cluster.world.start(&format!("{STRANDED}.admin"), Principal::Admin).env();
    until_sound(run).await;
    let mut sites = domains(&until_healthy(run).await.map);
    sites.sort_by_cached_key(|_| dice.roll());
    for (turn, site) in (0..).zip(sites) {
        try_paths_again(run, &stranded).await;
        run.until_planner_rests().await;
        let status = until_healthy(run).await;
        if !is_borne(&status, &site) {
            let has_new_nodes = cluster.machines().len() > run.scenario.nodes;
            assert!(has_new_nodes, "P7: a healthy cluster doesn't bear the loss of {site:?}\n{status:?}");
            continue;
        }
        let (inside, outside): (Vec<_>, Vec<_>) =
            status.map.members().map(|node| node.id).partition(|node| site.contains(node));
        let is_cut = dice.chance(0.5);
        let story = async {
            sleep(SECOND + dice.up_to(SECOND)).await;
            if is_cut {
                run.note("fault: a site is cut off");
                let hosts = run.hosts.iter().map(|host| format!("{}.*", host.name));
                let others = Vec::from_iter(hosts.chain(names(&outside)).chain(["admin".into()]));
                net.partition(&[names(&inside), vec![format!("{STRANDED}.*")]].concat(), &others);
                expect_powerless(run, &stranded, &env).await;
            } else {
                run.note("fault: a site loses power");
                inside.iter().for_each(|&node| cluster.machine(node).process.lose_power());
                sleep(dice.up_to(SECOND * 8)).await;
            }
        };
        let work = async {
            with_backups(run, story).await;
            let backup = run.back_up(0, Tree::of(turn * 8..turn * 8 + 8).into()).await;
            backup.expect("nothing kills it").expect("P6: backups go on without a site");
            let backups = run.backups.lock().len();
            for index in [backups - 1, dice.below(backups), dice.below(backups)] {
                run.restore(index).await.transpose().expect("P1: restores go on without a site");
            }
        };
        timeout(SECOND * 200, Box::pin(work)).await.expect("P6: work waits for a site that may be lost");
        net.heal();
        inside.iter().filter(|_| !is_cut).for_each(|&node| cluster.restart(node));
    }
}

/// A host that a fault has kept from a site counts against it until that host begins another backup.
async fn try_paths_again(run: &Run, stranded: &crate::Host) {
    let cut_off = until_healthy(run).await.cut_off_hosts;
    let is_named = |host: &&crate::Host| cut_off.values().flatten().any(|name| *name == host.name);
    for host in run.hosts.iter().chain([stranded]).filter(is_named) {
        run.note("a host couldn't reach a site");
        let (_process, connection) = host.connect();
        let options = cairn_client::Options::new(cairn_core::SourceId(1));
        let session = cairn_client::Session::open(&connection, host.keys, options).await;
        session.expect("a healed cluster takes backups");
    }
    let status = until_healthy(run).await;
    assert!(status.cut_off_hosts.is_empty(), "P7: hosts that reach every site are said not to\n{status:?}");
}

fn is_borne(status: &Status, site: &BTreeSet<NodeId>) -> bool {
    let name = site.first().and_then(|&node| status.map.domain_of(node));
    name.is_some_and(|name| status.loss_of_site(name) == SiteLoss::Borne)
}

/// The nodes of each site whose loss the status says is borne.
pub fn said_to_be_borne(status: &Status) -> Vec<BTreeSet<NodeId>> {
    domains(&status.map).into_iter().filter(|site| status.map.has_sites() && is_borne(status, site)).collect()
}
