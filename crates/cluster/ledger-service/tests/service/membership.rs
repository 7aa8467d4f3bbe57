//! Voters follow the list of nodes, and no node mixes two ledgers.

use cairn_core::{ErrorKind, LedgerId, NodeId, WriterId};
use cairn_ledger::{
    Command, Ledger, NodeSpec, Settings,
    messages::{GetStatus, Routed, Status, Succeed, ToLeader},
};
use cairn_ledger_service as service;
use tokio::time::sleep;

use crate::{
    cluster::{Cluster, SECOND, VOTER_PATIENCE, spec},
    for_each_seed,
};

#[test]
fn voters_follow_as_every_node_is_replaced() {
    for_each_seed(20, async |world| {
        let mut cluster = Cluster::found(world, 1).await;
        let mut facts = Vec::new();
        for voters in [1, 3, 3, 5, 5, 5, 5, 5] {
            facts.push(format!("added{}", cluster.add_node().await));
            cluster.commit(facts.last().unwrap()).await;
            cluster.until("the voters had grown", |status| status.voters.len() == voters).await;
        }
        for (node, voters) in cluster.ids().zip([5, 5, 5, 5, 3, 3, 1, 1]) {
            cluster.admin.submit(Command::Drain(node)).await.unwrap();
            let has_left = |status: &Status| status.voters.len() == voters && !status.voters.contains(&node);
            cluster.until("the drained node had left the voters", has_left).await;
            cluster.node(node).process.crash();
            if voters == 1 {
                // The crashed nodes may still be members, and half of them by now.
                cluster.admin.submit(Command::DeclareGone(vec![node])).await.unwrap();
            }
            facts.push(format!("drained{node}"));
            cluster.commit(facts.last().unwrap()).await;
        }
        cluster.restart(NodeId(9));
        assert_eq!(cluster.facts().await, facts);
    });
}

#[test]
fn a_voter_that_restarts_while_another_is_replaced_counts_again() {
    for_each_seed(10, async |world| {
        let mut cluster = Cluster::found(world, 4).await;
        let Status { leader, voters, .. } = cluster.status().await;
        let followers: Vec<_> = voters.into_iter().filter(|&node| node != leader).collect();
        let (restarted, drained) = (followers[0], followers[1]);
        // It hears the old voters from the leader, and then waits for a witness that will never answer.
        let name = |node| [cluster.node(node).process.name().clone()];
        cluster.world.net().partition(&name(restarted), &name(drained));
        cluster.restart(restarted);
        sleep(SECOND).await;
        cluster.admin.submit(Command::Drain(drained)).await.unwrap();
        cluster.until("it was removed", |status| status.map.members().all(|node| node.id != drained)).await;
        cluster.node(drained).process.crash();
        cluster.assert_replicas_agree().await;

        // Only with its vote do the other two make a quorum.
        cluster.node(leader).process.crash();
        cluster.commit("fact").await;
    });
}

#[test]
fn a_dead_voter_keeps_its_seat_for_a_while_and_then_returns_as_an_observer() {
    for_each_seed(5, async |world| {
        let mut cluster = Cluster::found(world, 6).await;
        let dead = cluster.world.dice().pick(cluster.status().await.voters).unwrap();
        cluster.node(dead).process.crash();
        sleep(VOTER_PATIENCE - SECOND).await;
        assert!(cluster.status().await.voters.contains(&dead));
        let voters =
            cluster.until("it had lost its seat", |status| !status.voters.contains(&dead)).await.voters;
        assert_eq!(voters.len(), 5);

        cluster.restart(dead);
        cluster.commit("fact").await;
        cluster.assert_replicas_agree().await;
        assert_eq!(cluster.status().await.voters, voters);
    });
}

#[test]
fn voters_spread_over_failure_domains() {
    for_each_seed(5, async |world| {
        let cluster = Cluster::found(world, 7).await;
        for node in (1..=5).map(NodeId) {
            let crowded = NodeSpec { domain: "one-rack".into(), ..spec(node) };
            cluster.admin.submit(Command::AddNode(crowded)).await.unwrap();
        }
        let is_spread =
            |status: &Status| status.voters.len() == 5 && status.voters.ends_with(&[NodeId(6), NodeId(7)]);
        cluster.until("the other racks had a voter each", is_spread).await;
    });
}

async fn grow_to_three_and_commit(cluster: &mut Cluster) {
    for _ in 0..2 {
        cluster.add_node().await;
    }
    cluster.until("there were three voters", |status| status.voters.len() == 3).await;
    cluster.commit("fact").await;
}

#[test]
fn a_disk_from_before_the_cluster_grew_does_not_lead_alone() {
    for_each_seed(20, async |world| {
        let mut cluster = Cluster::found(world, 1).await;
        let image = cluster.nodes[0].drive.image();
        grow_to_three_and_commit(&mut cluster).await;
        cluster.nodes.iter().for_each(|node| node.process.lose_power());
        cluster.nodes[0].drive.roll_back(&image);
        cluster.ids().for_each(|node| cluster.restart(node));
        assert_eq!(cluster.facts().await, ["fact"]);
        cluster.assert_replicas_agree().await;
    });
}

#[test]
fn a_disk_from_before_the_cluster_grew_waits_for_the_others_to_boot() {
    for_each_seed(20, async |world| {
        let mut cluster = Cluster::found(world, 1).await;
        let image = cluster.nodes[0].drive.image();
        grow_to_three_and_commit(&mut cluster).await;
        let seen = cluster.nodes[0].replica.read().milestone();
        cluster.nodes.iter().for_each(|node| node.process.lose_power());
        cluster.nodes[0].drive.roll_back(&image);
        cluster.nodes[0] = cluster.boot_after(Some(seen), NodeId(1), cluster.nodes[0].drive.clone());
        tokio::time::sleep(std::time::Duration::from_secs(10)).await;
        [2, 3].into_iter().for_each(|node| cluster.restart(NodeId(node)));
        cluster.commit("later").await;
        assert_eq!(cluster.facts().await, ["fact", "later"]);
        cluster.assert_replicas_agree().await;
    });
}

#[test]
fn observers_keep_up_without_a_disk() {
    for_each_seed(2, async |world| {
        let cluster = Cluster::found(world, 60).await;
        let voters = cluster.status().await.voters;
        let observers = || cluster.ids().filter(|node| !voters.contains(node)).map(|node| cluster.node(node));
        let files: Vec<_> = observers().map(|node| node.drive.files()).collect();
        observers().for_each(|node| node.drive.fail_syncs(usize::MAX));
        for fact in 0..100 {
            cluster.commit(&format!("fact{fact}")).await;
        }
        cluster.assert_replicas_agree().await;
        assert!(observers().map(|node| node.drive.files()).eq(files), "an observer wrote to its disk");
    });
}

#[test]
fn nodes_and_clients_of_another_ledger_are_refused() {
    for_each_seed(5, async |world| {
        let mut cluster = Cluster::found(world, 5).await;
        let other =
            cairn_ledger::genesis(LedgerId(8), Settings::default(), cluster.ids().map(spec).collect())
                .unwrap();
        let stray = NodeId(5);
        cluster.node(stray).process.crash();
        service::found(cluster.node(stray).drive.mount(), &other, stray).unwrap();
        cluster.restart(stray);
        cluster.commit("fact").await;
        let status = cluster.until("it was down", |status| !status.map.node(stray).unwrap().up).await;
        assert!(*cluster.node(stray).replica.read() == other);

        let request = ToLeader::new(Some(other.id()), GetStatus);
        let leader = cluster.node(status.leader).process.endpoint();
        assert!(
            cluster.admin.env().call(&leader, &request).await.is_err_and(|error| error.is(ErrorKind::Denied))
        );
    });
}

#[test]
fn an_emptied_node_whose_seeds_are_all_gone_is_found_by_the_leader() {
    for_each_seed(5, async |world| {
        let mut cluster = Cluster::found(world, 12).await;
        for seed in (1..=6).map(NodeId) {
            cluster.admin.submit(Command::Drain(seed)).await.unwrap();
            cluster.until("it was removed", |status| status.map.members().all(|node| node.id != seed)).await;
            cluster.node(seed).process.crash();
        }
        let voters = cluster.status().await.voters;
        let observer = cluster.ids().skip(6).find(|node| !voters.contains(node)).unwrap();
        cluster.node(observer).process.crash();
        cluster.node(observer).drive.wipe();
        cluster.restart(observer);
        sleep(SECOND * 10).await;
        cluster.assert_replicas_agree().await;
    });
}

#[test]
fn a_majority_that_was_only_cut_off_stops_serving_once_it_meets_its_successor() {
    for_each_seed(10, async |world| {
        let mut cluster = Cluster::found(world, 5).await;
        let names: Vec<_> = cluster.nodes.iter().map(|node| node.process.name().clone()).collect();
        cluster.world.net().partition(&names[..2], &names[2..]);
        let mut remnant = cluster.nodes[0].replica.read().remnant();
        remnant.predecessors.insert(std::mem::replace(&mut remnant.map.ledger, LedgerId(8)));
        remnant.map.nodes[2..].iter_mut().for_each(|node| node.up = false);
        let successor = Ledger::succeeding(remnant, &Default::default(), WriterId(0)).unwrap();
        let successor = Succeed::pieces(&successor).remove(0);
        let env = cluster.admin.env().clone();
        for node in [NodeId(1), NodeId(2)] {
            env.call(&cluster.node(node).process.endpoint(), &successor).await.unwrap();
            cluster.restart(node);
        }
        let served = async || {
            sleep(SECOND * 5).await;
            let mut ledgers = Vec::new();
            for node in &cluster.nodes {
                let request = ToLeader::new(None, GetStatus);
                if let Ok(Routed::Served(status)) = env.call(&node.process.endpoint(), &request).await {
                    ledgers.push(status.map.ledger);
                }
            }
            ledgers
        };
        assert_eq!(served().await, [LedgerId(8), LedgerId(7)]);
        cluster.world.net().heal();
        assert_eq!(served().await, [LedgerId(8)]);
    });
}

#[test]
fn a_node_that_has_moved_gets_a_seat_and_keeps_one_with_an_empty_disk() {
    for_each_seed(4, async |world| {
        let mut cluster = Cluster::found(world, 6).await;
        for is_voter in [true, false] {
            let Status { leader, voters, .. } = cluster.status().await;
            let moved =
                cluster.ids().find(|node| *node != leader && voters.contains(node) == is_voter).unwrap();
            let spec = NodeSpec { address: format!("elsewhere{moved}").into(), ..spec(moved) };
            cluster.new_addresses.insert(moved, spec.address.clone());
            cluster.nodes[moved.0 as usize - 1].drive = cluster.world.drive();
            cluster.restart(moved);
            cluster.admin.submit(Command::AddNode(spec)).await.unwrap();
            if !is_voter {
                cluster.admin.submit(Command::Drain(leader)).await.unwrap();
            }
            cluster.until("it had a seat", |status| status.voters.contains(&moved)).await;
            cluster.until_healthy().await;
        }
    });
}
