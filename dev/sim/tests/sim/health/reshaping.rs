//! Drains and changes of the code, on nodes of unequal size. What is accepted must end, and redundancy must return.

use std::{
    cell::{Cell, RefCell},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use cairn_core::{ErrorKind, NodeId, Result};
use cairn_ledger::{Command, NodeState, Policy, messages::Status};
use cairn_ledger_policy::Assess;
use cairn_sim::{Blueprint, Machine, TestCluster, World};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::{
    MINUTE, each_seed, first,
    growth::{Customer, is_settled, until_moving, until_settled},
    ms,
    unreadable::switch_off,
};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// `bytes` gives each node's size by its number. Nothing that a refused backup stored is spared.
async fn start(
    world: &World,
    nodes: usize,
    code: &str,
    bytes: impl Fn(u32) -> u64 + Send + Sync + 'static,
    adjust: fn(&mut cairn_node::Config),
) -> TestCluster {
    let configure = move |config: &mut cairn_node::Config| {
        config.store.capacity_bytes = Some(bytes(config.ledger.node.0));
        adjust(config);
    };
    let mut blueprint = Blueprint { configure: Arc::new(configure), ..Blueprint::new(nodes) };
    blueprint.settings.code = code.parse().unwrap();
    blueprint.settings.policy = Policy { grace: Some(ms(0)), ..Policy::default() };
    TestCluster::start(world, blueprint).await
}

async fn submit(cluster: &TestCluster, command: Command) -> Result<()> {
    cluster.admin.ledger.submit(command).await.map(drop)
}

async fn set_code(cluster: &TestCluster, code: &str) -> Result<()> {
    submit(cluster, Command::SetCode(code.parse().unwrap())).await
}

async fn status(cluster: &TestCluster) -> Status {
    first(cluster, MINUTE * 5, |_| true).await.expect("the ledger answers")
}

/// Returns once the leader knows its size.
async fn add_node(cluster: &TestCluster) -> NodeId {
    let id = cluster.add_node().await.unwrap();
    let is_known = |status: &Status| status.usage().node(id).is_some();
    first(cluster, MINUTE * 5, is_known).await.expect("the node joins");
    sleep(ms(1000)).await;
    id
}

async fn store(cluster: &TestCluster, backups: usize) -> Customer {
    let mut customer = Customer::enrol(cluster).await;
    for _ in 0..backups {
        customer.back_up().await.unwrap();
    }
    sleep(ms(3000)).await;
    customer
}

/// Asks the nodes, and so doesn't take the word of `status` for it.
async fn assert_full_redundancy(cluster: &TestCluster) {
    let (packs, code): (Vec<_>, _) =
        (cluster.ledger().packs().iter().collect(), cluster.ledger().settings().code);
    cluster.admin.ledger.refresh_map().await.unwrap();
    for pack in cluster.admin.objects.survey(&packs, true).await.unwrap() {
        assert!(pack.is_complete() && pack.code.parity >= code.parity, "{pack:?} under {code}");
    }
}

#[test]
fn a_drain_or_a_code_that_cannot_fit_is_refused_until_there_is_room() {
    each_seed(1, async |world| {
        let size = |node| if node == 7 { 256 * KIB } else { 2 * MIB };
        let cluster = start(&world, 7, "4+2", size, |_| {}).await;
        let customer = store(&cluster, 50).await;
        until_settled(&cluster, 7).await;
        assert!(submit(&cluster, Command::Drain(NodeId(6))).await.unwrap_err().is(ErrorKind::Full));
        assert!(set_code(&cluster, "1+2").await.unwrap_err().is(ErrorKind::Full));
        add_node(&cluster).await;
        submit(&cluster, Command::Drain(NodeId(6))).await.unwrap();
        until_settled(&cluster, 7).await;
        customer.restore_all().await;
    });
}

#[test]
fn slots_that_a_small_replacement_cannot_hold_go_to_nodes_that_join_later() {
    each_seed(2, async |world| {
        let size = |node| if node == 7 { 256 * KIB } else { 4 * MIB };
        let cluster = start(&world, 6, "4+2", size, |_| {}).await;
        let customer = store(&cluster, 40).await;
        switch_off(&cluster, &[NodeId(6)]).await;
        add_node(&cluster).await;
        submit(&cluster, Command::Drain(NodeId(6))).await.unwrap();
        submit(&cluster, Command::GiveUp(NodeId(6))).await.unwrap();
        assert!(first(&cluster, MINUTE, Status::is_healthy).await.is_none(), "the replacement is too small");
        add_node(&cluster).await;
        until_settled(&cluster, 7).await;
        assert_full_redundancy(&cluster).await;
        customer.restore_all().await;
    });
}

#[test]
fn a_cancelled_drain_leaves_the_node_its_shards() {
    each_seed(2, async |world| {
        let slowly = |config: &mut cairn_node::Config| config.store.repair_bytes_per_second = 4 * KIB;
        let cluster = start(&world, 4, "1+2", |_| 16 * MIB, slowly).await;
        let (mut customer, node) = (store(&cluster, 10).await, NodeId(2));
        until_settled(&cluster, 4).await;
        let held = status(&cluster).await.reports[&node].used_bytes;
        submit(&cluster, Command::Drain(node)).await.unwrap();
        sleep(ms(3000)).await;
        assert!(cluster.ledger().map().has_moves());
        submit(&cluster, Command::CancelDrain(node)).await.unwrap();
        let status =
            first(&cluster, MINUTE / 2, |status| is_settled(status, 4)).await.expect("nothing is copied");
        assert!(status.map.is_active(node) && status.reports[&node].used_bytes > held * 3 / 4);
        customer.back_up().await.unwrap();
        assert_full_redundancy(&cluster).await;
        customer.restore_all().await;
    });
}

#[test]
fn a_taker_that_comes_back_empty_does_not_count_for_what_was_written_since_the_move_began() {
    each_seed(2, async |world| {
        let slowly = |config: &mut cairn_node::Config| config.store.repair_bytes_per_second = 200;
        let cluster = start(&world, 3, "1+2", |_| 1024 * MIB, slowly).await;
        // These make a group for each turn. The taker has the giver's place in the turns, so later backups reuse them.
        let mut customer = store(&cluster, 12).await;
        let taker = add_node(&cluster).await;
        submit(&cluster, Command::Drain(NodeId(3))).await.unwrap();
        customer.back_up().await.unwrap();
        cluster.machine(taker).process.lose_power();
        cluster.machine(taker).drive.wipe();
        cluster.restart(taker);
        sleep(MINUTE / 2).await;
        let packs: Vec<_> = cluster.ledger().packs().iter().collect();
        let states = cluster.admin.objects.survey(&packs, false).await.unwrap();
        assert!(states.iter().any(|pack| pack.sound == 2), "some shards lay only on the taker");
        assert_eq!(status(&cluster).await.margin().unwrap().nodes, 1);
    });
}

#[test]
fn a_cluster_shrinks_to_the_width_of_a_narrower_code_as_soon_as_recoding_has_ended() {
    each_seed(1, async |world| {
        let cluster = start(&world, 6, "3+3", |_| 16 * MIB, |_| {}).await;
        let customer = store(&cluster, 4).await;
        set_code(&cluster, "1+2").await.unwrap();
        first(&cluster, MINUTE * 5, |status| !status.map.is_recoding).await.expect("it ends");
        for members in (3..6).rev() {
            submit(&cluster, Command::Drain(NodeId(members as u32 + 1))).await.unwrap();
            until_settled(&cluster, members).await;
        }
        assert_full_redundancy(&cluster).await;
        customer.restore_all().await;
    });
}

/// The records' headers still have the old width.
#[test]
fn a_recovery_after_shrinking_invents_no_node_whether_or_not_the_ledger_is_remembered() {
    for is_remembered in [true, false] {
        each_seed(1, async |world| {
            let cluster = start(&world, 4, "1+3", |_| 16 * MIB, |_| {}).await;
            store(&cluster, 4).await;
            set_code(&cluster, "1+2").await.unwrap();
            first(&cluster, MINUTE * 5, |status| !status.map.is_recoding).await.expect("it ends");
            submit(&cluster, Command::Drain(NodeId(4))).await.unwrap();
            until_settled(&cluster, 3).await;
            sleep(MINUTE).await;
            cluster.machine(NodeId(4)).process.crash();
            for machine in cluster.machines().iter().take(3).filter(|_| !is_remembered) {
                machine.process.crash();
                let paths = machine.drive.files().into_iter().map(|(path, _)| path);
                paths
                    .filter(|path| path.starts_with(cairn_node::LEDGER_FOLDER))
                    .for_each(|path| machine.drive.lose_file(&path));
            }
            (1..=3).for_each(|node| cluster.restart(NodeId(node)));
            assert_eq!(cluster.recover(true).await, Ok(vec![]));
            let ledger = cluster.ledger();
            assert_eq!((ledger.map().members().count(), ledger.snapshots().count()), (3, 4));
            assert_eq!(ledger.settings().code.to_string(), "1+2");
            cluster.reconnected().until_healthy().await;
        });
    }
}

#[test]
fn recoding_lasts_until_slow_moves_have_made_room_and_the_old_packs_are_gone() {
    each_seed(1, async |world| {
        let slowly = |config: &mut cairn_node::Config| config.store.repair_bytes_per_second = 4 * KIB;
        let cluster = start(&world, 3, "1+2", |_| 2 * MIB, slowly).await;
        let mut customer = Customer::enrol(&cluster).await;
        customer.fill().await;
        let used = |status: &Status| status.reports.values().map(|report| report.used_bytes).sum::<u64>();
        let before = used(&status(&cluster).await);
        for _ in 0..3 {
            add_node(&cluster).await;
        }
        set_code(&cluster, "4+2").await.unwrap();
        first(&cluster, MINUTE * 30, |status| !status.map.is_recoding).await.expect("it ends");
        let packs: Vec<_> = cluster.ledger().packs().iter().collect();
        for pack in cluster.admin.objects.survey(&packs, false).await.unwrap() {
            let is_small = pack.header.unwrap().object.len as usize <= cairn_store_client::SMALL_OBJECT_BYTES;
            assert!(pack.code.data == 4 || is_small, "{pack:?}");
        }
        until_settled(&cluster, 6).await;
        assert!(used(&status(&cluster).await) < before * 3 / 4);
        customer.restore_all().await;
    });
}

#[test]
fn a_cluster_whose_nodes_are_all_full_gains_room_by_a_wider_code() {
    for smallest in [2 * MIB, MIB] {
        each_seed(2, async |world| {
            let size = move |node| if node == 6 { smallest } else { 2 * MIB };
            let cluster = start(&world, 6, "1+2", size, |_| {}).await;
            let mut customer = Customer::enrol(&cluster).await;
            customer.fill().await;
            until_settled(&cluster, 6).await;
            let used = |status: &Status| status.reports.values().map(|report| report.used_bytes).sum::<u64>();
            let before = used(&status(&cluster).await);
            set_code(&cluster, "4+2").await.unwrap();
            first(&cluster, MINUTE * 30, |status| !status.map.is_recoding).await.expect("it ends");
            assert!(used(&status(&cluster).await) < before * 3 / 4);
            customer.back_up().await.unwrap();
            customer.restore_all().await;
        });
    }
}

/// Six nodes at 2+2, each of which holds so many percent of what it may hold outside its reserve.
async fn nearly_full(world: &World, percents: [u64; 6]) -> (TestCluster, Customer) {
    let sizes = Arc::new([(); 6].map(|()| AtomicU64::new(16 * MIB)));
    let size = sizes.clone();
    let cluster = start(world, 6, "2+2", move |node| size[node as usize - 1].load(Relaxed), |_| {}).await;
    let customer = store(&cluster, 50).await;
    until_settled(&cluster, 6).await;
    for ((report, size), percent) in status(&cluster).await.reports.values().zip(&*sizes).zip(percents) {
        // A quarter of such a small node is its reserve.
        size.store(report.used_bytes * 100 / percent * 4 / 3, Relaxed);
    }
    cluster.machines().iter().for_each(|machine| cluster.restart(machine.id));
    sleep(MINUTE).await;
    until_settled(&cluster, 6).await;
    let full = status(&cluster).await.map.members().filter(|node| node.full).count();
    assert_eq!(full, percents.iter().filter(|&&percent| percent > 100).count());
    (cluster, customer)
}

#[test]
fn a_few_full_nodes_do_not_stop_a_change_to_a_wider_code() {
    for second in [99, 101] {
        each_seed(2, async |world| {
            let (cluster, mut customer) = nearly_full(&world, [101, second, 99, 99, 99, 99]).await;
            set_code(&cluster, "4+2").await.unwrap();
            let done = first(&cluster, MINUTE * 30, |status| !status.map.is_recoding).await;
            assert!(done.is_some(), "it ends");
            until_settled(&cluster, 6).await;
            assert!(status(&cluster).await.map.members().all(|node| !node.full));
            customer.back_up().await.unwrap();
            customer.restore_all().await;
        });
    }
}

#[test]
fn a_wider_code_is_refused_if_it_needs_a_reserve_that_is_spent() {
    each_seed(1, async |world| {
        let (cluster, _) = nearly_full(&world, [125, 101, 101, 101, 101, 101]).await;
        let fullest = status(&cluster).await.reports.into_values().next().unwrap();
        assert!(fullest.free_bytes * 7 < fullest.used_bytes, "it has spent over half of its reserve");
        let refusal = set_code(&cluster, "4+2").await.unwrap_err();
        assert!(refusal.to_string().contains("over half of its reserve"), "{refusal}");
    });
}

#[test]
fn recoding_stops_short_of_the_reserves_if_the_room_that_it_counted_on_has_gone() {
    each_seed(4, async |world| {
        let node_bytes = Arc::new(AtomicU64::new(16 * MIB));
        let size = node_bytes.clone();
        let cluster = start(&world, 6, "4+2", move |_| size.load(Relaxed), |_| {}).await;
        let customer = store(&cluster, 50).await;
        let mut stop = world.stop_at("collect.marked");
        set_code(&cluster, "1+2").await.unwrap();
        stop.reached().await.crash();
        drop(stop);
        node_bytes.store(2 * MIB, Relaxed);
        cluster.machines().iter().for_each(|machine| cluster.restart(machine.id));
        sleep(MINUTE * 10).await;
        let status = status(&cluster).await;
        assert!(status.map.is_recoding && status.map.members().any(|node| node.full));
        // A quarter of such a small node is its reserve, and the last batch may have taken some of it.
        let free: Vec<_> = status.reports.values().map(|report| report.free_bytes).collect();
        assert!(free.iter().all(|&bytes| bytes > MIB / 4), "{free:?}");
        customer.restore_all().await;
    });
}

#[test]
fn a_backup_waits_for_room_however_slowly_it_is_made_and_keeps_the_whole_code() {
    each_seed(1, async |world| {
        let slowly = |config: &mut cairn_node::Config| config.store.repair_bytes_per_second = 200;
        let cluster = start(&world, 6, "4+2", |_| 2 * MIB, slowly).await;
        let mut customer = Customer::enrol(&cluster).await;
        customer.fill().await;
        sleep(ms(5000)).await;
        let refused = status(&cluster).await;
        assert_eq!(refused.margin().unwrap().nodes, 2, "a refused backup leaves no narrow group behind");
        cluster.add_node().await.unwrap();
        until_moving(&cluster).await;
        let (began, groups) = (Instant::now(), cluster.ledger().map().groups.len());
        customer.back_up().await.unwrap();
        assert!(began.elapsed() > MINUTE * 5, "it outlasts a writer's usual patience");
        // The wait may take hours, in which the leader dissolves the groups that stayed empty.
        for group in cluster.ledger().map().standing_groups().filter(|group| group.id.0 as usize >= groups) {
            assert!([3, 6].contains(&group.slots.len()), "{group:?}");
        }
    });
}

/// Hosts that back up side by side until `story` ends. A backup may be refused only while `may_be_full`.
async fn under_load(cluster: &TestCluster, may_be_full: &Cell<bool>, story: impl Future<Output = ()>) {
    let is_over = Cell::new(false);
    let host = async |number: u64| {
        let mut customer = Customer::numbered(cluster, number).await;
        while !is_over.get() {
            let was_full = may_be_full.get();
            if let Err(error) = customer.back_up().await {
                assert!(error.is(ErrorKind::Full) && (was_full || may_be_full.get()), "{error}");
            }
            sleep(cluster.world.dice().up_to(MINUTE / 3)).await;
        }
        customer
    };
    let told = async {
        story.await;
        is_over.set(true);
    };
    let (customers, ()) = tokio::join!(biased; join_all((1..=4).map(host)), told);
    for customer in customers {
        assert!(customer.snapshots.len() > 1);
        customer.restore_all().await;
    }
}

#[test]
fn under_a_fleets_load_a_cluster_grows_fills_grows_by_one_loses_a_rack_and_shrinks() {
    each_seed(1, async |world| {
        let in_racks = |config: &mut cairn_node::Config| {
            let node = config.ledger.node.0;
            config.spec.domain = format!("rack{}", if node == 13 { 4 } else { node % 4 });
        };
        let cluster = start(&world, 3, "1+2", |_| 6 * MIB, in_racks).await;
        let may_be_full = Cell::new(false);
        let story = async {
            for (members, code) in [(6, "4+2"), (12, "8+3")] {
                while cluster.machines().len() < members {
                    add_node(&cluster).await;
                }
                set_code(&cluster, code).await.unwrap();
                until_settled(&cluster, members).await;
            }
            may_be_full.set(true);
            let mut filler = Customer { files_a_backup: 32, ..Customer::enrol(&cluster).await };
            filler.fill().await;
            add_node(&cluster).await;
            may_be_full.set(false);
            until_settled(&cluster, 13).await;
            filler.restore_all().await;
            cluster.forget(filler.snapshots.iter().map(|(snapshot, _)| *snapshot).collect()).await.unwrap();
            cluster.collect().await.unwrap();
            until_settled(&cluster, 13).await;

            // The rack never comes back, so the code has to be narrower before its nodes can be let go.
            let lost = [1, 5, 9].map(NodeId);
            switch_off(&cluster, &lost).await;
            set_code(&cluster, "4+2").await.unwrap();
            first(&cluster, MINUTE * 10, |status| !status.map.is_recoding).await.expect("it ends");
            for node in lost {
                submit(&cluster, Command::Drain(node)).await.unwrap();
                submit(&cluster, Command::GiveUp(node)).await.unwrap();
            }
            until_settled(&cluster, 10).await;
            for (members, node) in [(9, 12), (8, 11), (7, 10)] {
                submit(&cluster, Command::Drain(NodeId(node))).await.unwrap();
                until_settled(&cluster, members).await;
            }
        };
        under_load(&cluster, &may_be_full, story).await;
        assert_full_redundancy(&cluster).await;
    });
}

/// Asks for one change, which may be refused. Returns its name if it wasn't.
async fn change(cluster: &TestCluster) -> Option<&'static str> {
    let (dice, map) = (cluster.world.dice(), status(cluster).await.map);
    let leaving = dice.pick(map.members().filter(|node| node.state == NodeState::Draining));
    let (name, command) = match (dice.below(5), leaving) {
        (0, _) => {
            add_node(cluster).await;
            return Some("add");
        }
        (1 | 2, Some(node)) => ("cancel", Command::CancelDrain(node.id)),
        (1..=3, _) => ("drain", Command::Drain(dice.pick(map.active())?.id)),
        _ => ("code", Command::SetCode(dice.pick(["1+2", "2+2", "4+2", "3+3"])?.parse().unwrap())),
    };
    match submit(cluster, command).await {
        Ok(()) => Some(name),
        Err(error) => {
            assert!(error.is(ErrorKind::Invalid) || error.is(ErrorKind::Full), "{error}");
            None
        }
    }
}

/// Kills, freezes or empties a node, best one that is giving or taking a slot. Returns the fault's name if it was.
async fn strike(cluster: &TestCluster) -> Option<&'static str> {
    let (dice, status) = (cluster.world.dice(), status(cluster).await);
    let slots = status.map.groups.iter().flat_map(|group| &group.slots);
    let moving = dice.pick(slots.filter(|slot| slot.filling.is_some()).flat_map(|slot| slot.holders()));
    let Machine { id, process, drive, .. } = cluster.machine(moving.unwrap_or(status.leader));
    let may_empty = status.margin().is_some_and(|margin| margin.nodes > 0)
        && status.ledger_margin().is_some_and(|margin| margin.nodes > 0);
    let name = match dice.below(3) {
        0 => {
            process.pause();
            sleep(dice.up_to(ms(8000))).await;
            process.resume();
            "freeze"
        }
        kind => {
            process.lose_power();
            let is_emptied = kind == 1 && may_empty;
            if is_emptied {
                drive.wipe();
            }
            sleep(dice.up_to(ms(2000))).await;
            cluster.restart(id);
            if is_emptied { "empty" } else { "kill" }
        }
    };
    // A second voter that restarts before the first has caught up would stop the ledger (rule 20).
    let is_back = |status: &Status| {
        status.map.members().all(|node| status.reports.get(&node.id).is_some_and(|report| report.caught_up))
    };
    sleep(ms(1500)).await;
    first(cluster, MINUTE * 5, is_back).await.expect("the node returns");
    moving.map(|_| name)
}

#[test]
fn whatever_is_asked_of_unequal_nodes_under_faults_the_planner_comes_to_rest_with_full_redundancy() {
    let seen = RefCell::new(std::collections::BTreeSet::new());
    each_seed(6, async |world| {
        let sizes: Vec<u64> =
            (0..8).map(|_| [512 * KIB, 4 * MIB, 8 * MIB, 32 * MIB][world.dice().below(4)]).collect();
        let size = move |node: u32| {
            if node <= 3 { 16 * MIB } else { *sizes.get(node as usize - 4).unwrap_or(&(32 * MIB)) }
        };
        let slowly = |config: &mut cairn_node::Config| config.store.repair_bytes_per_second = 64 * KIB;
        let cluster = start(&world, 7, "4+2", size, slowly).await;
        let customer = store(&cluster, 15).await;
        // A drain can keep all backups waiting for room throughout ten rounds, so the faults go on until each host has had two.
        let is_load_met = || {
            let ledger = cluster.ledger();
            ledger.hosts().iter().all(|host| ledger.snapshots().of_host(host.id).count() > 1)
        };
        let story = async {
            for round in (0..).take_while(|&round| round < 10 || !is_load_met()) {
                assert!(round < 40, "the hosts get no backups through");
                let changed = change(&cluster).await;
                sleep(world.dice().up_to(ms(500))).await;
                let struck = strike(&cluster).await;
                seen.borrow_mut().extend([changed, struck].into_iter().flatten());
            }
        };
        under_load(&cluster, &Cell::new(true), story).await;
        // Backups may have filled the small nodes since a change was accepted. The admin adds as many large ones as
        // the code needs.
        let large = |status: &Status| {
            let sizes = status.map.active().filter_map(|node| status.reports.get(&node.id)?.usable_bytes);
            sizes.filter(|&bytes| bytes > 5 * MIB).count()
        };
        while large(&status(&cluster).await) < cluster.ledger().settings().code.width() {
            add_node(&cluster).await;
        }
        until_settled(&cluster, cluster.ledger().map().active().count()).await;
        let moving = first(&cluster, MINUTE / 2, |status| status.map.has_moves()).await;
        assert!(moving.is_none(), "the planner is at rest");
        assert_full_redundancy(&cluster).await;
        customer.restore_all().await;
    });
    assert_eq!(Vec::from_iter(seen.take()), ["add", "cancel", "code", "drain", "empty", "freeze", "kill"]);
}

#[test]
fn a_snapshot_with_a_long_list_of_paths_does_not_hold_up_a_narrower_code() {
    crate::collection::scenario(Blueprint::new(6), async |cluster, host| {
        let (_process, connection) = host.connect();
        let paths = Vec::from_iter((0..3000).map(|_| cluster.world.dice().bytes(40)));
        let options = cairn_client::Options::new(host.keys.source(&paths));
        let session = cairn_client::Session::open(&connection, host.keys, options).await?;
        let tree = cairn_format::chunk::Chunk::tree(&host.keys, Vec::new(), "root".into());
        let (root, tags) = (tree.reference, Vec::new());
        session.store(vec![tree.into()]).await?;
        let details =
            cairn_format::snapshot::Details { root, paths, tags, files: 0, bytes: 0, flawed_files: 0 };
        session.commit(&details).await?;
        set_code(cluster, "2+2").await?;
        first(cluster, MINUTE * 5, |status| !status.map.is_recoding).await.expect("it ends");
        Ok(())
    });
}

#[test]
fn a_record_under_the_wide_code_moves_to_the_narrower_one_and_a_recovery_finds_it_there() {
    use cairn_format::snapshot::{Details, SnapshotRecord};
    crate::collection::scenario(Blueprint::new(6), async |cluster, host| {
        let tree = cairn_sim::Tree::of(0..4);
        let first = host.back_up(&tree).await?;
        let paths = Vec::from_iter((0..3000).map(|_| cluster.world.dice().bytes(40)));
        let details =
            Details { paths, ..cluster.ledger().snapshots().get(first).unwrap().record.open(&host.keys)? };
        let (_process, connection) = host.connect();
        let role = cairn_ledger::Role::Backup { source: host.keys.source(&details.paths) };
        let lease = cairn_ledger_client::Lease::open(&connection.ledger, role).await?;
        let (opened, output) =
            (lease.opened(), cairn_store_client::ObjectWriter::new(&connection.objects, &lease, None));
        let snapshot =
            SnapshotRecord::seal(&host.keys, opened.writer, opened.host.clone(), opened.time, &details)
                .with_additions(&host.keys, &details, &Default::default(), &Default::default());
        // This build would store it as copies, if it knew it for a record.
        let (id, stored) = (snapshot.id(), snapshot.encode());
        let record =
            output.put(cairn_core::ObjectKind::Pack, stored.len(), |_| vec![stored.clone().into()]).await?;
        assert_eq!(cluster.ledger().map().group(record.group).unwrap().data_shards, 4);
        let (batch, checked_loss, bytes, reliance, figures) = Default::default();
        lease
            .commit(Command::Finish { batch, snapshot, record, checked_loss, bytes, reliance, figures })
            .await?;

        set_code(cluster, "2+2").await?;
        cluster.until("the change ends", async || !cluster.ledger().map().is_recoding).await;
        for machine in cluster.machines() {
            machine.process.lose_power();
            let folder = machine.drive.mount().folder(cairn_node::LEDGER_FOLDER)?;
            folder.list()?.iter().try_for_each(|name| folder.remove(name))?;
            cluster.restart(machine.id);
        }
        sleep(ms(1000)).await;
        assert_eq!(cluster.recover(true).await, Ok(vec![]));
        assert!(cluster.ledger().snapshots().get(id).is_some());
        Ok(())
    });
}
