//! The nodes change, and the ledger's voters with them.

use cairn_core::{Code, NodeId};
use cairn_ledger::{Command, NodeState, messages::Status, queries::ListHosts};
use cairn_ledger_policy::Assess;
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use tokio::time::{sleep, timeout};

use super::{MINUTE, Racks, each_seed, first, healthy_with, in_racks, ms, outlive};

async fn grow_and_lose(world: World, from: usize, to: usize, lost: &[u32]) {
    let cluster = TestCluster::start(&world, Blueprint::new(from)).await;
    cluster.enrol("before").await;
    // Seats are reviewed at intervals, so the nodes must arrive at any point of one.
    sleep(world.dice().up_to(ms(1000))).await;
    // Slow disks draw out each step of a change of voters.
    let work_delay = ms(world.dice().pick([1, 30, 300]).unwrap());
    for _ in from..to {
        let node = cluster.add_node().await.unwrap();
        cluster.machine(node).process.set_work_delay(work_delay);
    }
    first(&cluster, MINUTE, healthy_with(to)).await.expect("the cluster becomes healthy");
    outlive(&cluster, lost).await;
    let hosts = cluster.admin.ledger.ask(ListHosts).await.unwrap();
    assert!(hosts.iter().map(|host| &host.name).eq(["before", "after"]));
}

#[test]
fn a_cluster_that_has_just_grown_to_three_outlives_its_first_node() {
    each_seed(100, async |world| grow_and_lose(world, 1, 3, &[1]).await);
}

#[test]
fn a_cluster_that_has_just_grown_to_five_outlives_two_of_its_first_nodes() {
    each_seed(100, async |world| grow_and_lose(world, 3, 5, &[1, 2]).await);
}

/// Disks slower than the voters' never have the very latest commit.
#[test]
fn a_cluster_that_grows_under_load_becomes_healthy() {
    each_seed(10, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        for _ in 0..16 {
            let (ledger, dice) = (cluster.admin.ledger.clone(), world.dice().fork());
            let load = async move {
                loop {
                    let _ = ledger.submit(Command::Forget(Vec::new())).await;
                    sleep(dice.up_to(ms(20))).await;
                }
            };
            cluster.admin.ledger.env().spawn(load).detach();
        }
        for _ in 0..2 {
            let node = cluster.add_node().await.unwrap();
            cluster.machine(node).process.set_work_delay(ms(100));
        }
        first(&cluster, MINUTE / 2, healthy_with(5)).await.expect("the cluster becomes healthy");
        outlive(&cluster, &[1, 2]).await;
    });
}

#[test]
fn a_spare_node_with_a_full_disk_holds_up_no_drain() {
    each_seed(3, async |world| {
        let cluster = TestCluster::start(&world, Blueprint { nodes: 7, ..Blueprint::new(3) }).await;
        cluster.machine(NodeId(6)).drive.fill();
        cluster.admin.ledger.submit(Command::Drain(NodeId(2))).await.unwrap();
        first(&cluster, MINUTE * 3, healthy_with(6)).await.expect("the drain ends");
    });
}

/// Grows, drains or changes domains, with a restart or an emptied disk meanwhile.
#[test]
fn any_change_of_nodes_is_safe_once_healthy() {
    each_seed(200, async |world| {
        let (dice, racks) = (world.dice().fork(), Racks::default());
        let from = 1 + dice.below(6);
        let mut blueprint = in_racks(from, &racks);
        blueprint.settings.code = Code::default_for(if from < 3 { 1 } else { 3 });
        racks.lock().extend((1..=9).map(|node| (node, dice.below(4) as u32)));
        let cluster = TestCluster::start(&world, blueprint).await;
        let (host, tree) = (cluster.enrol("before").await, Tree::of(0..3));
        let snapshot = if from >= 3 && dice.chance(0.5) { host.back_up(&tree).await.ok() } else { None };
        sleep(ms(2000) + dice.up_to(ms(1000))).await;
        let slow = |node| {
            cluster.machine(node).process.set_work_delay(ms(dice.pick([1, 1, 30, 300]).unwrap()));
        };
        (1..=from as u32).map(NodeId).for_each(slow);
        let mut story = format!("{from} nodes");
        let total = from + dice.below(3).max(3usize.saturating_sub(from));
        for _ in from..total {
            slow(cluster.add_node().await.unwrap());
        }
        let joined = |status: &Status| status.map.members().count() == total;
        first(&cluster, MINUTE, joined).await.expect("they join");
        let mut nodes: Vec<_> = (1..=total as u32).map(NodeId).collect();
        let mut drained = None;
        if total > 3 && dice.chance(0.5) {
            let node = nodes[dice.below(total)];
            if cluster.admin.ledger.submit(Command::Drain(node)).await.is_ok() {
                nodes.retain(|&other| other != node);
                drained = Some(node);
            }
        }
        story += &format!(" to {total}, drained {drained:?}");
        if dice.chance(0.8) {
            sleep(dice.up_to(ms(dice.pick([100, 500, 2000]).unwrap()))).await;
            let node = nodes[dice.below(nodes.len())];
            let machine = cluster.machine(node);
            machine.process.lose_power();
            // A sole voter's disk can't be spared.
            let is_wiped = (from >= 3 || node.0 > 1) && dice.chance(0.5);
            if is_wiped {
                machine.drive.wipe();
            }
            if dice.chance(0.3) {
                racks.lock().insert(node.0, dice.below(4) as u32);
            }
            cluster.restart(node);
            slow(node);
            story += &format!(", restarted {node} (wiped: {is_wiped})");
        }
        if let Some(node) = drained {
            let is_gone = |status: &Status| status.map.node(node).unwrap().state == NodeState::Removed;
            assert!(first(&cluster, MINUTE * 3, is_gone).await.is_some(), "never drained: {story}");
            cluster.machine(node).process.lose_power();
        }
        let status = first(&cluster, MINUTE * 3, healthy_with(nodes.len())).await;
        let status = status.unwrap_or_else(|| panic!("never healthy: {story}"));
        if dice.chance(0.1) {
            sleep(ms(10_000)).await;
            let flicker = first(&cluster, ms(3000), |status| !status.is_healthy()).await;
            return assert!(flicker.is_none(), "flickers: {story}: {flicker:?}");
        }
        let (mut voters, is_wiped) = (status.voters.clone(), dice.chance(0.4));
        story += &format!("; voters {voters:?}, leader {}; wiped: {is_wiped}; lost", status.leader);
        for _ in 0..if nodes.len() >= 5 { 2 } else { 1 } {
            let machine = cluster.machine(voters.remove(dice.below(voters.len())));
            machine.process.lose_power();
            story += &format!(" {}", machine.id);
            if is_wiped {
                machine.drive.wipe();
                cluster.restart(machine.id);
            }
        }
        assert!(timeout(MINUTE, cluster.enrol("after")).await.is_ok(), "the ledger stopped: {story}");
        if let Some(snapshot) = snapshot {
            assert_eq!(host.restore(snapshot, &tree).await.ok(), Some(()), "{story}");
        }
    });
}

#[test]
fn a_node_that_restarts_while_it_is_seated_counts_once_healthy() {
    each_seed(200, async |world| {
        let dice = world.dice().fork();
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        sleep(dice.up_to(ms(1000))).await;
        let jitter = ms(dice.pick([1, 20, 100]).unwrap());
        for node in [cluster.add_node().await.unwrap(), cluster.add_node().await.unwrap()] {
            cluster.machine(node).process.set_work_delay(ms(dice.pick([1, 100]).unwrap()));
        }
        first(&cluster, MINUTE, |status| status.map.members().count() == 3).await.expect("they join");
        sleep(dice.up_to(ms(600))).await;
        cluster.machine(NodeId(3)).process.lose_power();
        if dice.chance(0.5) {
            cluster.machine(NodeId(3)).drive.wipe();
        }
        cluster.restart(NodeId(3));
        world.net().set_weather(cairn_world::Weather { jitter, ..Default::default() });
        first(&cluster, MINUTE, healthy_with(3)).await.expect("the cluster becomes healthy");
        outlive(&cluster, &[1]).await;
    });
}

#[test]
fn a_voter_back_from_a_long_absence_leaves_the_cluster_healthy() {
    each_seed(24, async |world| {
        let (dice, racks) = (world.dice().fork(), Racks::default());
        let nodes = 3 + dice.below(5);
        racks.lock().extend((1..=7).map(|node| (node, dice.below(3) as u32)));
        let cluster = TestCluster::start(&world, in_racks(nodes, &racks)).await;
        sleep(ms(5000)).await;
        let away = dice.pick(first(&cluster, MINUTE, Status::is_healthy).await.unwrap().voters).unwrap();
        cluster.machine(away).process.lose_power();
        sleep(ms(119_000) + dice.up_to(ms(5000))).await;
        cluster.restart(away);
        first(&cluster, MINUTE, Status::is_healthy).await.expect("the cluster becomes healthy");
        let flicker = first(&cluster, ms(3000), |status| !status.is_healthy()).await;
        assert!(flicker.is_none(), "flickers: {flicker:?}");
    });
}

#[test]
fn a_drained_voter_may_go_while_another_restarts() {
    each_seed(100, async |world| {
        let dice = world.dice().fork();
        let nodes = 4 + dice.below(3);
        let cluster = TestCluster::start(&world, Blueprint { nodes, ..Blueprint::new(3) }).await;
        for machine in cluster.machines() {
            machine.process.set_work_delay(ms(dice.pick([1, 30, 300]).unwrap()));
        }
        let drained = NodeId(1 + dice.below(3) as u32);
        cluster.admin.ledger.submit(Command::Drain(drained)).await.unwrap();
        let is_gone = |status: &Status| status.map.node(drained).unwrap().state == NodeState::Removed;
        let status = first(&cluster, MINUTE, is_gone).await.expect("the drain ends");
        cluster.machine(drained).process.lose_power();
        let other = dice.pick(status.voters).unwrap();
        cluster.machine(other).process.lose_power();
        if dice.chance(0.5) {
            cluster.restart(other);
        }
        timeout(MINUTE, cluster.enrol("after")).await.expect("the ledger commits");
    });
}
