//! More old disks at once than rule 20 bears. The ledger either finds its commits, or halts.

use cairn_core::{NodeId, Principal};
use cairn_ledger::{Command, Role, messages::Status};
use cairn_world::Image;
use tokio::time::sleep;

use crate::{
    cluster::{Cluster, SECOND},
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
