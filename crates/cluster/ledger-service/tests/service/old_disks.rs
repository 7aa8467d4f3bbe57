//! More old disks at once than rule 20 bears. The ledger either finds its commits, or halts.

use cairn_core::{Code, NodeId, Principal};
use cairn_ledger::{Command, Role, keeping::GetRetention, lasting::IsLasting, messages::Status};
use cairn_ledger_client::LedgerClient;
use cairn_ledger_policy::Assess;
use cairn_world::Image;
use tokio::time::sleep;

use crate::{
    cluster::{Cluster, SECOND, seeds},
    for_each_seed,
};

fn images(cluster: &Cluster, nodes: &[NodeId]) -> Vec<(NodeId, Image)> {
    nodes.iter().map(|&node| (node, cluster.node(node).drive.image())).collect()
}

fn roll_back(cluster: &mut Cluster, images: &[(NodeId, Image)]) {
    for (node, image) in images {
        cluster.node(*node).process.crash();
        cluster.node(*node).drive.roll_back(image);
        cluster.restart(*node);
    }
}

async fn commit_many(cluster: &Cluster, prefix: &str, count: usize) -> Vec<String> {
    let facts: Vec<_> = (0..count).map(|number| format!("{prefix}{number}")).collect();
    for fact in &facts {
        cluster.commit(fact).await;
    }
    sleep(SECOND).await;
    facts
}

async fn assert_halts(cluster: &Cluster) {
    let status = cluster.until("the ledger halted", |status: &Status| status.summary.halted).await;
    assert!(!status.is_healthy());
    let reader = Command::Open { nonce: 1, role: Role::Reader { snapshot: None } };
    for command in [reader, Command::AddHosts(vec!["late".into()]), Command::EndRecovery] {
        let refusal = cluster.admin.submit(command).await.unwrap_err();
        assert!(refusal.message.contains("cairn recover"), "{refusal}");
    }
    let ledger = cluster.node(status.leader).replica.read();
    assert!(ledger.admit(Principal::Host { id: cairn_core::HostId(1), credential: 0 }).is_err());
    assert!(!ledger.has_say_over(ledger.id(), cairn_core::WriterId(0)));
}

/// The others make a quorum of witnesses without it, and answer sooner.
#[test]
fn one_voter_that_remembers_and_answers_outweighs_four_old_disks() {
    for_each_seed(40, async |world| {
        let mut cluster = Cluster::found(world, 5).await;
        let honest = cluster.world.dice().pick(cluster.ids()).unwrap();
        let images = images(&cluster, &cluster.ids().filter(|&node| node != honest).collect::<Vec<_>>());
        let facts = commit_many(&cluster, "fact", 10).await;

        cluster.node(honest).process.set_work_delay(SECOND / 5);
        roll_back(&mut cluster, &images);
        assert_eq!(cluster.facts().await, facts);
        cluster.assert_replicas_agree().await;
    });
}

#[test]
fn a_node_that_is_ahead_of_all_the_voters_halts_the_ledger() {
    for_each_seed(20, async |world| {
        let mut cluster = Cluster::found(world, 6).await;
        let images = images(&cluster, &cluster.status().await.voters);
        commit_many(&cluster, "fact", 20).await;
        roll_back(&mut cluster, &images);
        assert_halts(&cluster).await;
    });
}

/// By the time that it returns, the new history is the longer one.
#[test]
fn a_node_that_remembers_another_history_halts_the_ledger_and_applies_nothing_of_the_new() {
    for is_voter in [false, true] {
        for_each_seed(20, async |world| {
            let mut cluster = Cluster::found_with_log_bytes(world, 6, 1 << 20).await;
            let Status { mut voters, leader, .. } = cluster.status().await;
            let is_chosen = |node: &NodeId| *node != leader && voters.contains(node) == is_voter;
            let witness = cluster.ids().find(is_chosen).unwrap();
            voters.retain(|&node| node != witness);
            let images = images(&cluster, &voters);
            commit_many(&cluster, "lost", 10).await;

            cluster.ids().filter(|&node| node != witness).for_each(|node| cluster.node(node).process.crash());
            cluster.node(witness).process.pause();
            roll_back(&mut cluster, &images);
            commit_many(&cluster, "new", 20).await;
            cluster.node(witness).process.resume();
            assert_halts(&cluster).await;
            let ledger = cluster.node(witness).replica.read();
            assert!(ledger.hosts().iter().all(|host| host.name.starts_with("lost")));
        });
    }
}

/// Holds every snapshot of a new host, and says whether the hold was confirmed as lasting.
async fn hold(cluster: &Cluster, name: &str) -> bool {
    cluster.commit(name).await;
    let admin = LedgerClient::new(cluster.admin.env().clone(), seeds());
    let hold = Command::AddHold { name: name.into(), host: Some(name.into()), snapshots: Vec::new() };
    admin.submit(hold).await.unwrap();
    !admin.has_fragile_change()
}

/// Some voters miss the hold. Two that have it then return with old disks, and a third stays away.
#[test]
fn a_hold_is_called_lasting_only_if_it_outlasts_two_old_disks_and_an_absence() {
    for missing in [1, 2] {
        for_each_seed(10, async |world| {
            let mut cluster = Cluster::found(world, 5).await;
            cluster.admin.submit(Command::SetCode(Code { data: 1, parity: 2 })).await.unwrap();
            let mut nodes = Vec::from_iter(cluster.ids());
            nodes.sort_by_cached_key(|_| cluster.world.dice().roll());
            let images = images(&cluster, &nodes[..2]);
            nodes[5 - missing..].iter().for_each(|&node| cluster.node(node).process.crash());
            let is_lasting = hold(&cluster, "case").await;
            assert_eq!(is_lasting, missing == 1);

            nodes.iter().for_each(|&node| cluster.node(node).process.crash());
            roll_back(&mut cluster, &images);
            nodes[3..].iter().for_each(|&node| cluster.restart(node));
            let admin = LedgerClient::new(cluster.admin.env().clone(), seeds());
            let is_kept = admin.ask(GetRetention).await.unwrap().holds.0.contains_key("case");
            assert_eq!(is_kept, is_lasting);
        });
    }
}

#[test]
fn a_hold_lasts_with_one_voter_and_with_two_of_three_unless_the_code_bears_two_old_disks() {
    for_each_seed(3, async |world| assert!(hold(&Cluster::found(world, 1).await, "case").await));
    for_each_seed(3, async |world| {
        let mut cluster = Cluster::found(world, 3).await;
        for parity in [1, 2] {
            cluster.admin.submit(Command::SetCode(Code { data: 1, parity })).await.unwrap();
            assert!(hold(&cluster, &format!("all{parity}")).await);
            cluster.node(NodeId(3)).process.crash();
            assert_eq!(hold(&cluster, &format!("two{parity}")).await, parity == 1);
            assert_eq!(cluster.admin.ask(IsLasting).await.unwrap(), parity == 1);
            cluster.restart(NodeId(3));
            cluster.until_healthy().await;
            assert!(cluster.admin.ask(IsLasting).await.unwrap());
        }
    });
}
