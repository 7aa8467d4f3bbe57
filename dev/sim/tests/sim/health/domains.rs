//! Nodes that share racks.

use std::sync::Arc;

use cairn_core::NodeId;
use cairn_ledger::{Command, Margin, SlotMove, messages::Status};
use cairn_ledger_policy::Assess;
use cairn_sim::{Backup, Blueprint, TestCluster, Tree};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{MINUTE, Racks, each_seed, first, healthy_with, in_racks, ms, outlive, unreadable::switch_off};

#[test]
fn six_nodes_outlive_a_rack_once_healthy_after_a_change_of_domains() {
    each_seed(40, async |world| {
        let racks: Racks = Arc::new(Mutex::new((1..=6).map(|node| (node, (node - 1) / 3)).collect()));
        let cluster = TestCluster::start(&world, in_racks(6, &racks)).await;
        let (host, tree) = (cluster.enrol("web1").await, Tree::of(0..20));
        sleep(ms(5000)).await;
        let snapshot = host.back_up(&tree).await.unwrap();
        for node in [3, 6] {
            racks.lock().insert(node, 2);
            cluster.restart(NodeId(node));
            first(&cluster, MINUTE, healthy_with(6)).await.expect("the cluster becomes healthy");
        }
        let lost = world.dice().pick([[1, 2], [4, 5], [3, 6]]).unwrap();
        outlive(&cluster, &lost).await;
        host.restore(snapshot, &tree).await.unwrap();
    });
}

/// A full node has kept room for the log.
#[test]
fn the_ledger_outlives_a_rack_once_healthy_after_a_drain_in_a_full_rack() {
    each_seed(3, async |world| {
        let mut blueprint =
            in_racks(9, &Arc::new(Mutex::new((1..=9).map(|node| (node, node % 3)).collect())));
        let place = blueprint.configure.clone();
        blueprint.configure = Arc::new(move |config| {
            place(config);
            config.store.capacity_bytes = (config.ledger.node.0 % 3 == 0).then_some(0);
        });
        let cluster = TestCluster::start(&world, blueprint).await;
        sleep(ms(5000)).await;
        assert_eq!(cluster.ledger().map().members().filter(|node| node.full).count(), 3);
        cluster.admin.ledger.submit(Command::Drain(NodeId(3))).await.unwrap();
        let status = first(&cluster, MINUTE, healthy_with(8)).await.expect("the cluster becomes healthy");
        let seats = |rack| status.voters.iter().filter(|node| node.0 % 3 == rack).count();
        outlive(&cluster, if seats(1) > seats(2) { &[1, 4, 7] } else { &[2, 5, 8] }).await;
    });
}

fn nine_in_three_racks() -> Blueprint {
    let mut blueprint = in_racks(9, &Arc::new(Mutex::new((1..=9).map(|node| (node, node % 3)).collect())));
    let place = blueprint.configure.clone();
    blueprint.configure = Arc::new(move |config| {
        place(config);
        config.store.evacuate_after = MINUTE;
    });
    blueprint
}

fn rack(number: usize) -> [u32; 3] {
    [[3, 6, 9], [1, 4, 7], [2, 5, 8]][number % 3]
}

/// In a long outage the rack's slots of older data go to the other racks too. A backup that is still open at the end
/// has a crowded group of its own.
#[test]
fn whatever_was_stored_before_or_during_an_outage_of_one_rack_survives_the_loss_of_another_once_healthy() {
    each_seed(30, async |world| {
        let cluster = TestCluster::start(&world, nine_in_three_racks()).await;
        sleep(ms(5000)).await;
        let (host, away) = (cluster.enrol("web1").await, world.dice().below(3));
        let trees = [Tree::of(0..20), Tree::of(20..40), Tree::of([Tree::FIRST_TINY_FILE])];
        let mut snapshots = vec![host.back_up(&trees[0]).await.unwrap()];
        switch_off(&cluster, &rack(away).map(NodeId)).await;
        for tree in &trees[1..] {
            snapshots.push(host.back_up(tree).await.unwrap());
        }
        let stuck = Backup { folder_time: MINUTE * 60, ..Tree::of(0..4).into() };
        let _stuck = cluster.enrol("stuck").await.start_backup(stuck);
        sleep(world.dice().pick([ms(1000), MINUTE * 2]).unwrap()).await;
        rack(away).into_iter().for_each(|node| cluster.restart(NodeId(node)));

        let status = first(&cluster, MINUTE * 2, healthy_with(9)).await.expect("the cluster becomes healthy");
        assert_eq!(status.margin(), Some(Margin { nodes: 2, domains: 1 }));
        outlive(&cluster, &rack(away + 1 + world.dice().below(2))).await;
        for (snapshot, tree) in snapshots.into_iter().zip(&trees) {
            host.restore(snapshot, tree).await.unwrap();
        }
    });
}

#[test]
fn data_that_was_written_while_a_rack_was_full_is_not_called_healthy_until_it_is_spread() {
    each_seed(3, async |world| {
        let (mut blueprint, is_full) = (nine_in_three_racks(), Arc::new(Mutex::new(true)));
        let (place, still_full) = (blueprint.configure.clone(), is_full.clone());
        blueprint.configure = Arc::new(move |config| {
            place(config);
            config.store.capacity_bytes = (config.ledger.node.0 % 3 == 0 && *still_full.lock()).then_some(0);
        });
        let cluster = TestCluster::start(&world, blueprint).await;
        sleep(ms(5000)).await;
        let (host, tree) = (cluster.enrol("web1").await, Tree::of(0..20));
        let snapshot = host.back_up(&tree).await.unwrap();
        assert!(first(&cluster, MINUTE, Status::is_healthy).await.is_none());
        let status = first(&cluster, MINUTE, |_| true).await.unwrap();
        assert_eq!(status.margin(), Some(Margin { nodes: 2, domains: 0 }));

        *is_full.lock() = false;
        rack(0).into_iter().for_each(|node| cluster.restart(NodeId(node)));
        first(&cluster, MINUTE, healthy_with(9)).await.expect("the cluster becomes healthy");
        outlive(&cluster, &rack(1)).await;
        host.restore(snapshot, &tree).await.unwrap();
    });
}

/// No other node is free to take the slot.
#[test]
fn a_slot_goes_back_if_the_node_that_it_was_moving_to_dies() {
    each_seed(3, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(7)).await;
        let (host, tree) = (cluster.enrol("web1").await, Tree::of(0..20));
        let snapshot = host.back_up(&tree).await.unwrap();
        let group = cluster.ledger().map().groups[0].clone();
        let to = (1..=7).map(NodeId).find(|&node| group.slot_of(node).is_none()).unwrap();
        cluster.machine(to).process.lose_power();
        let step = SlotMove { group: group.id, slot: 0, from: Some(group.slots[0].node), to };
        cluster.admin.ledger.submit(Command::MoveSlots(vec![step])).await.unwrap();
        cluster.admin.ledger.submit(Command::Drain(to)).await.unwrap();
        first(&cluster, MINUTE, healthy_with(6)).await.expect("the drain ends");
        assert_eq!(cluster.ledger().map().groups[0], group);
        host.restore(snapshot, &tree).await.unwrap();
    });
}

#[test]
fn restarts_of_the_others_do_not_put_off_the_rebuilding_of_a_dead_node() {
    each_seed(1, async |world| {
        let cluster = TestCluster::start(&world, nine_in_three_racks()).await;
        cluster.enrol("web1").await.back_up(&Tree::of(0..20)).await.unwrap();
        let holders = || Vec::from_iter(cluster.ledger().map().groups.iter().flat_map(|group| group.nodes()));
        let dead = holders()[0];
        switch_off(&cluster, &[dead]).await;
        sleep(ms(40_000)).await;
        assert!(holders().contains(&dead));
        for node in (1..=9).map(NodeId).filter(|&node| node != dead) {
            cluster.machine(node).process.lose_power();
            cluster.restart(node);
        }
        sleep(ms(45_000)).await;
        assert!(!holders().contains(&dead));
    });
}
