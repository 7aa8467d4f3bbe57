//! Machines that the admin has given up, and backups that are in the way of a drain.

use cairn_core::{ErrorKind, NodeId, Principal};
use cairn_ledger::{
    Command, NodeState,
    messages::{GetStatus, NodeReport, Report, ToLeader},
    queries::ListAwaited,
};
use cairn_sim::{Backup, Blueprint, TestCluster, Tree};
use tokio::time::{sleep, timeout};

use super::{
    MINUTE, each_seed, first, healthy_with, ms,
    unreadable::{backed_up, one_too_many, switch_off},
};

/// What `cairn node drain` does with nodes that are down.
async fn give_up(cluster: &TestCluster, nodes: &[NodeId]) {
    for &node in nodes {
        cluster.admin.ledger.submit(Command::Drain(node)).await.unwrap();
        cluster.admin.ledger.submit(Command::GiveUp(node)).await.unwrap();
    }
}

/// Its pack of trees is too large to be stored as copies, so the nodes that take the data away take trees too.
fn with_coded_trees() -> Tree {
    let mut tree = Tree::of(0..20);
    tree.0.push(vec![1; 1100]);
    tree
}

async fn until_loss_is_known(cluster: &TestCluster) {
    let is_known = async || {
        let ledger = cluster.ledger();
        !ledger.map().has_moves() && !ledger.snapshots().damaged().is_empty()
    };
    cluster.until("the drains have ended, and the damage is known", is_known).await;
}

async fn until_removed(cluster: &TestCluster, nodes: &[NodeId]) {
    let state = |node| cluster.ledger().map().node(node).unwrap().state;
    cluster
        .until("they are removed", async || nodes.iter().all(|&node| state(node) == NodeState::Removed))
        .await;
}

#[test]
fn once_the_dead_are_given_up_the_next_backup_heals_the_old_snapshot_too() {
    each_seed(20, async |world| {
        let tree = with_coded_trees();
        let (cluster, host) = backed_up(&world, &tree).await;
        let (old, dead) =
            (cluster.ledger().snapshots().iter().next().unwrap().id, one_too_many(&cluster).await);
        switch_off(&cluster, &dead).await;
        give_up(&cluster, &dead).await;
        if world.dice().chance(0.5) {
            until_loss_is_known(&cluster).await;
            let collection = timeout(MINUTE * 2, cluster.collect()).await.expect("collection ends");
            assert!(collection.unwrap_err().message.contains(&format!("snapshot {old} of host web1")));
        }
        let new = host.back_up(&tree).await.unwrap();
        host.restore(new, &tree).await.unwrap();
        host.restore(old, &tree).await.unwrap();
        let is_clean = async || cluster.collect().await.is_ok() && cluster.is_healthy().await;
        cluster.until("the lost packs are retired", is_clean).await;
        until_removed(&cluster, &dead).await;
    });
}

#[test]
fn a_machine_that_was_given_up_brings_back_what_was_lost_and_then_leaves() {
    each_seed(20, async |world| {
        let tree = Tree::of(0..20);
        let (cluster, host) = backed_up(&world, &tree).await;
        let (old, dead) =
            (cluster.ledger().snapshots().iter().next().unwrap().id, one_too_many(&cluster).await);
        switch_off(&cluster, &dead).await;
        give_up(&cluster, &dead).await;
        until_loss_is_known(&cluster).await;
        sleep(MINUTE).await;
        cluster.restart(world.dice().pick(dead.clone()).unwrap());
        until_removed(&cluster, &dead).await;
        switch_off_for_good(&cluster, &dead);
        first(&cluster, MINUTE, healthy_with(6)).await.expect("nothing is lost");
        host.restore(old, &tree).await.unwrap();
    });
}

#[test]
fn a_report_that_outlives_its_sender_does_not_bring_a_node_back() {
    each_seed(3, async |world| {
        let (cluster, _) = backed_up(&world, &Tree::of(0..20)).await;
        let dead = one_too_many(&cluster).await;
        switch_off(&cluster, &dead).await;
        let report = NodeReport { position: cluster.ledger().position(), ..NodeReport::default() };
        give_up(&cluster, &dead).await;
        let stray = world.start("stray", Principal::Node(dead[0]));
        cluster.until("a node leads", async || cluster.leader().is_some()).await;
        let leader = cluster.leader().unwrap().process.endpoint();
        cairn_client::Cluster::connect(stray.env(), vec![leader]).ledger.ask(Report(report)).await.unwrap();
        sleep(ms(2000)).await;
        assert!(cluster.ledger().map().is_gone(dead[0]));
        until_loss_is_known(&cluster).await;
    });
}

#[test]
fn a_removed_node_does_not_pass_its_own_refusal_on_to_a_caller() {
    each_seed(3, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(8)).await;
        let voters = cluster.admin.ledger.ask(GetStatus).await.unwrap().voters;
        let machine = cluster.machines().into_iter().find(|machine| !voters.contains(&machine.id)).unwrap();
        let leader = cluster.leader().unwrap().process.endpoint();
        machine.process.pause();
        cluster.until("it is marked down", async || !cluster.ledger().map().is_up(machine.id)).await;
        give_up(&cluster, &[machine.id]).await;
        until_removed(&cluster, &[machine.id]).await;
        machine.process.resume();

        let request = ToLeader { unreachable: Some(leader.address), ..ToLeader::new(None, GetStatus) };
        let answer = cluster.admin.env.call(&machine.process.endpoint(), &request).await;
        assert!(!answer.is_err_and(|error| error.is(ErrorKind::Denied)));
    });
}

/// The pack has one shard too few, and a live node that has one of them is drained.
#[test]
fn the_shards_of_a_lost_pack_move_with_their_slots() {
    each_seed(10, async |world| {
        let tree = Tree::of(0..20);
        let (cluster, host) = backed_up(&world, &tree).await;
        let (ledger, dead) = (cluster.ledger(), one_too_many(&cluster).await);
        switch_off(&cluster, &dead).await;
        give_up(&cluster, &dead).await;
        until_loss_is_known(&cluster).await;
        cluster.add_node().await.unwrap();
        cluster.until("it has joined", async || cluster.ledger().map().members().count() == 7).await;
        let leaving = ledger.map().groups[0].nodes().find(|node| !dead.contains(node)).unwrap();
        cluster.admin.ledger.submit(Command::Drain(leaving)).await.unwrap();
        until_removed(&cluster, &[leaving]).await;
        switch_off_for_good(&cluster, &[leaving]);

        cluster.restart(dead[0]);
        until_removed(&cluster, &dead).await;
        host.restore(ledger.snapshots().iter().next().unwrap().id, &tree).await.unwrap();
    });
}

fn switch_off_for_good(cluster: &TestCluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.machine(node).process.lose_power());
}

#[test]
fn collection_says_soon_that_it_needs_nodes_that_are_down() {
    each_seed(3, async |world| {
        let (cluster, _host) = backed_up(&world, &with_coded_trees()).await;
        switch_off(&cluster, &one_too_many(&cluster).await).await;
        let error = timeout(MINUTE * 2, cluster.collect()).await.expect("collection ends").unwrap_err();
        assert!(error.message.contains("cairn node drain"), "{error}");
    });
}

#[test]
fn a_drain_ends_while_a_backup_waits_for_its_source_and_that_backup_keeps_its_redundancy() {
    each_seed(30, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(7)).await;
        let (host, tree) = (cluster.enrol("stuck").await, Tree::of(0..12));
        let slow = Backup {
            folder_time: MINUTE * 5,
            flushes: true,
            checkpoint_interval: MINUTE * 10,
            ..tree.clone().into()
        };
        let (_process, backup) = host.start_backup(slow);
        sleep(MINUTE * 5 + ms(5000)).await;
        let ledger = cluster.ledger();
        assert!(ledger.packs().count() == 0 && !host.stored_chunks().is_empty(), "its pack is uncommitted");
        let leaving = world.dice().pick(ledger.writers().next().unwrap().groups[0].nodes()).unwrap();
        if world.dice().chance(0.5) {
            switch_off(&cluster, &[leaving]).await;
        }
        give_up(&cluster, &[leaving]).await;
        let status = first(&cluster, MINUTE, healthy_with(6)).await.expect("the drain ends");
        assert_eq!(status.summary.open_backups, 1);
        assert!(cluster.admin.ledger.ask(ListAwaited).await.unwrap().is_empty());

        let snapshot = backup.await.unwrap().unwrap();
        assert_eq!(host.passes(), 1);
        let others = status.map.members().map(|node| node.id);
        switch_off_for_good(
            &cluster,
            &others.skip(world.dice().below(5)).take(2).chain([leaving]).collect::<Vec<_>>(),
        );
        host.restore(snapshot, &tree).await.unwrap();
    });
}

#[test]
fn a_backup_that_moves_wait_for_is_named() {
    each_seed(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(7)).await;
        let host = cluster.enrol("frozen").await;
        let (process, _backup) = host.start_backup(Backup { folder_time: MINUTE, ..Tree::of(0..4).into() });
        sleep(ms(1000)).await;
        process.pause();
        let leaving = cluster.ledger().writers().next().unwrap().groups[0].slots[0].node;
        cluster.admin.ledger.submit(Command::Drain(leaving)).await.unwrap();
        let awaited = cluster.admin.ledger.ask(ListAwaited).await.unwrap();
        assert!(matches!(&awaited[..], [one] if one.host.as_deref() == Some("frozen") && one.holds_up_moves));
    });
}
