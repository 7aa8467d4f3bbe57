//! A rolling upgrade from one level to the next, and replicas that disagree.
//!
//! A node with a lower `newest_level` stands for the older build: it reports that level, and refuses anything above it.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    sync::Arc,
    time::Duration,
};

use cairn_client::{Options, Session};
use cairn_core::{Level, NodeId, ObjectId, Position, Principal, SourceId, Timestamp};
use cairn_ledger::{Command, NodeState, Proposal, messages::GetStatus};
use cairn_ledger_policy::Assess;
use cairn_node::STORE_FOLDER;
use cairn_sim::{Backup, Blueprint, TestCluster, Tree, World};
use cairn_store_disk::ShardStore;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);

/// The level that the node's disk demands of a build.
fn level_on_disk(cluster: &TestCluster, node: NodeId) -> Level {
    let folder = cluster.machine(node).drive.copy().mount().folder("ledger").unwrap();
    Level(folder.read("identity").unwrap().unwrap()[4])
}

async fn shards_on(cluster: &TestCluster, node: NodeId) -> BTreeSet<ObjectId> {
    let folder = cluster.machine(node).drive.copy().mount().folder(STORE_FOLDER).unwrap();
    let shelf = ShardStore::open(&cluster.admin.env, folder).await.unwrap();
    shelf.list(.., usize::MAX).iter().map(|shard| shard.object.id).collect()
}

async fn roll(cluster: &TestCluster, old: Level, upgraded: &Mutex<BTreeSet<NodeId>>) {
    let dice = cluster.world.dice();
    // Nodes that restart later replay these moves.
    let added = cluster.add_node().await.unwrap();
    cluster.until("it has joined", async || cluster.ledger().map().is_active(added)).await;
    cluster.until_healthy().await;
    cluster.admin.ledger.submit(Command::Drain(NodeId(2))).await.unwrap();
    let is_removed = async || cluster.ledger().map().node(NodeId(2)).unwrap().state == NodeState::Removed;
    cluster.until("it is drained", is_removed).await;

    let mut waiting: BTreeSet<NodeId> = cluster.ledger().map().members().map(|node| node.id).collect();
    while let Some(node) = dice.pick(waiting.clone()) {
        cluster.until_healthy().await;
        assert_eq!(cluster.ledger().level(), old);
        assert!(cluster.machines().iter().all(|machine| level_on_disk(cluster, machine.id) == old));
        upgraded.lock().insert(node);
        waiting.remove(&node);
        cluster.machine(node).process.lose_power();
        cluster.restart(node);
        sleep(SECOND + dice.up_to(SECOND)).await;
    }
    cluster.until("the level rises", async || cluster.ledger().map().client_level == Level::NEWEST).await;
    cluster.until_healthy().await;
    cluster.admin.ledger.submit(Command::Evacuate(NodeId(3))).await.unwrap();
    sleep(SECOND * 15).await;
}

#[test]
fn no_backup_fails_while_nodes_of_two_levels_run_together() {
    for (seed, old) in (0..4).map(|seed| (seed, Level::FLOOR)) {
        World::run(seed, async |world| {
            let upgraded = Arc::new(Mutex::new(BTreeSet::new()));
            let builds = upgraded.clone();
            let configure = Arc::new(move |config: &mut cairn_node::Config| {
                let is_new = builds.lock().contains(&config.ledger.node);
                config.ledger.newest_level = if is_new { Level::NEWEST } else { old };
                config.ledger.log_bytes = 4000;
            });
            let cluster =
                TestCluster::start_at(old, &world, Blueprint { configure, ..Blueprint::new(8) }).await;
            let (is_over, kept) = (Cell::new(false), RefCell::new(Vec::new()));
            let back_up = async |number: u64| {
                let host = cluster.enrol(&format!("host{number}")).await;
                for night in (0..).take_while(|_| !is_over.get()) {
                    let has_risen = cluster.ledger().map().client_level == Level::NEWEST;
                    let private = has_risen.then_some(Tree::FIRST_PRIVATE_FILE + night);
                    let tree = Tree::of((0..10).map(|file| number * 3 + night * 2 + file).chain(private));
                    let backup = Backup { folder_time: SECOND, ..tree.clone().into() };
                    let snapshot = host.start_backup(backup).1.await.unwrap().unwrap();
                    match night % 2 {
                        0 => kept.borrow_mut().push((host.clone(), snapshot, tree, has_risen)),
                        _ => cluster.forget(vec![snapshot]).await.unwrap(),
                    }
                }
            };
            let collect = async {
                while !is_over.get() {
                    cluster.collect().await.unwrap();
                    sleep(SECOND * 10).await;
                }
            };
            let upgrade = async {
                roll(&cluster, old, &upgraded).await;
                is_over.set(true);
            };
            tokio::join!(join_all((0..3).map(back_up)), collect, upgrade);

            cluster.collect().await.unwrap();
            cluster.until_healthy().await;
            let (ledger, kept) = (cluster.ledger(), kept.into_inner());
            assert!(ledger.packs().lost().is_empty() && ledger.snapshots().last_loss().0 == 0);
            assert!(ledger.map().members().all(|node| level_on_disk(&cluster, node.id) == Level::NEWEST));
            assert_eq!(kept.iter().map(|kept| kept.3).collect::<BTreeSet<_>>().len(), 2, "both levels wrote");
            for (host, snapshot, tree, _) in kept {
                host.restore(snapshot, &tree).await.unwrap();
            }
        });
    }
}

/// Only nodes of an earlier release leave it there, so the host is handed such a map.
#[test]
fn a_host_tells_how_to_reach_the_floor_and_writes_nothing_below_it() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let host = cluster.enrol("web1").await;
        let (_process, connection) = host.connect();
        let mut map = cluster.ledger().map().clone();
        map.client_level = Level::FIFTH;
        connection.ledger.learn_map(map);
        let refusal = Session::open(&connection, host.keys, Options::new(SourceId(1))).await.err().unwrap();
        assert!(refusal.message.contains("cairn level raise --clients"), "{refusal}");
        assert!(cluster.ledger().writers().all(|writer| !writer.is_backup()));
    });
}

#[test]
fn a_replica_that_differs_is_reported_and_deletes_nothing() {
    for victim in ["the leader", "another voter", "an observer"] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(8)).await;
            let (host, tree) = (cluster.enrol("web1").await, Tree::of(0..20));
            let mut snapshots = Vec::new();
            for files in (0..8).map(|n| 100 * n..100 * n + 9) {
                snapshots.push((host.back_up(&Tree::of(files.clone())).await.unwrap(), Tree::of(files)));
            }
            sleep(SECOND * 100).await;
            let status = async || cluster.admin.ledger.ask(GetStatus).await.unwrap();
            let before = status().await;
            let is_victim = |node: &NodeId| match victim {
                "the leader" => *node == before.leader,
                "another voter" => *node != before.leader && before.voters.contains(node),
                _ => !before.voters.contains(node),
            };
            let node = before.map.members().map(|node| node.id).find(is_victim).unwrap();
            let held = shards_on(&cluster, node).await;
            assert!(!held.is_empty());

            // This replica alone believes that its node's slots have moved and been filled.
            let mut wrong = cluster.ledger();
            let filled =
                (1..=8).map(|node| Command::Filled { node: NodeId(node), as_of: Position(u64::MAX) });
            for command in [Command::Evacuate(node)].into_iter().chain(filled) {
                let proposal = Proposal::new(Principal::Admin, Timestamp(0), command);
                wrong.apply(Position(wrong.position().0 + 1), proposal).unwrap();
                cluster.admin.ledger.submit(Command::Forget(Vec::new())).await.unwrap();
            }
            let replica = cluster.machine(node).replica().unwrap().clone();
            replica.reach(wrong.position()).await;
            replica.advance(|ledger| {
                wrong.skip_to(ledger.position());
                *ledger = wrong;
            });
            cluster.admin.ledger.submit(Command::Forget(Vec::new())).await.unwrap();
            sleep(SECOND * 100).await;

            assert!(shards_on(&cluster, node).await.is_superset(&held), "{victim} deleted shards");
            let after = status().await;
            let differing = after.reports.iter().filter(|(_, report)| report.differs).map(|(&node, _)| node);
            assert_eq!(differing.collect::<Vec<_>>(), [node], "{victim}");
            assert!(!after.is_healthy(), "{victim}");

            // The way out that the manual gives.
            let machine = cluster.machine(node);
            machine.process.crash();
            let files = machine.drive.files().into_iter().filter(|(path, _)| path.starts_with("ledger/"));
            files.for_each(|(path, _)| machine.drive.lose_file(&path));
            cluster.restart(node);
            cluster.until_healthy().await;
            snapshots.push((host.back_up(&tree).await.unwrap(), tree));
            cluster.collect().await.unwrap();
            for (snapshot, tree) in snapshots {
                host.restore(snapshot, &tree).await.unwrap();
            }
        });
    }
}

#[test]
fn collection_and_restores_work_when_every_view_takes_many_parts() {
    World::run(1, async |world| {
        let configure = Arc::new(|config: &mut cairn_node::Config| config.ledger.part_bytes = 100);
        let cluster = TestCluster::start(&world, Blueprint { configure, ..Blueprint::new(3) }).await;
        let (host, tree) = (cluster.enrol("web1").await, Tree::of(0..20));
        let forgotten = host.back_up(&Tree::of(100..120)).await.unwrap();
        let dead: Vec<_> = cluster.ledger().packs().iter().map(|(pack, _)| pack).collect();
        let snapshot = host.back_up(&tree).await.unwrap();
        cluster.forget(vec![forgotten]).await.unwrap();
        cluster.collect().await.unwrap();
        assert!(dead.iter().all(|&pack| !cluster.ledger().packs().is_live(pack)));
        host.restore(snapshot, &tree).await.unwrap();
    });
}
