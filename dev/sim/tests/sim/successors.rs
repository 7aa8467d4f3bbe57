//! Recoveries from some of the nodes, and what becomes of the others when they return (rule 42).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::{ErrorKind, Level, NodeId, OperatorRole, Principal, SourceId};
use cairn_ledger::{
    Command, LOST_LEDGER_HOLD, NodeState, Policy, Role,
    level::{GetLevels, Hold},
    messages::GetStatus,
    successors::WhichPredecessors,
};
use cairn_ledger_client::LedgerClient;
use cairn_node::LEDGER_FOLDER;
use cairn_recovery::Wish;
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use cairn_store_client::messages::Read;
use cairn_world::Link;
use parking_lot::Mutex;
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(86_400);

pub fn stop(cluster: &TestCluster, nodes: &[u32]) {
    nodes.iter().for_each(|&node| cluster.machine(NodeId(node)).process.lose_power());
}

pub async fn start(cluster: &TestCluster, nodes: &[u32]) {
    nodes.iter().for_each(|&node| cluster.restart(NodeId(node)));
    sleep(SECOND * 5).await;
}

pub fn lose_ledger(cluster: &TestCluster, nodes: &[u32]) {
    stop(cluster, nodes);
    for &node in nodes {
        let folder = cluster.machine(NodeId(node)).drive.mount().folder(LEDGER_FOLDER).unwrap();
        folder.list().unwrap().iter().for_each(|name| folder.remove(name).unwrap());
    }
}

pub async fn submit(cluster: &TestCluster, command: Command) {
    cluster.reconnected().admin.ledger.submit(command).await.unwrap();
}

fn names(nodes: &[u32]) -> Vec<String> {
    nodes.iter().map(|node| format!("node{node}")).collect()
}

fn keep_last(keep_last: u32) -> Command {
    Command::SetPolicy(Policy { keep_last, ..Policy::default() })
}

#[test]
fn returning_nodes_bring_back_their_lock_holds_rules_revocations_and_groups() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(8)).await;
            let (host, stolen) = (cluster.enrol("web").await, cluster.enrol("stolen").await);
            submit(&cluster, keep_last(1)).await;
            cluster.enrol("spare").await;
            let (two, six) = ([1, 2], [3, 4, 5, 6, 7, 8]);
            sleep(SECOND).await;
            stop(&cluster, &two);
            sleep(SECOND * 5).await;
            let mut saved = Vec::new();
            for tree in [0..8, 8..16, 16..24].map(Tree::of) {
                saved.push((host.back_up(&tree).await.unwrap(), tree));
            }
            let hold = Command::AddHold { name: "case".into(), host: None, snapshots: vec![saved[0].0] };
            for command in [hold, keep_last(30), Command::SetLock(DAY), Command::RevokeHost("stolen".into())]
            {
                submit(&cluster, command).await;
            }
            stop(&cluster, &six);
            start(&cluster, &two).await;
            assert_eq!(cluster.recover(false).await, Ok(vec![]));
            cluster.give_up_the_absent().await;
            saved.push((host.back_up(&Tree::of(24..32)).await.unwrap(), Tree::of(24..32)));

            start(&cluster, &six).await;
            assert_eq!(cluster.recover(true).await, Ok(vec![]));
            assert!(cluster.ledger().recovery().is_none());
            for (snapshot, tree) in &saved {
                host.restore(*snapshot, tree).await.unwrap();
            }
            let ledger = cluster.ledger();
            assert_eq!(ledger.holds().on(&ledger.snapshots().get(saved[0].0).unwrap()), Some("case"));
            assert_eq!((ledger.lock().period, ledger.settings().policy.keep_last), (DAY, 30));
            assert_eq!(stolen.back_up(&Tree::of(0..1)).await.unwrap_err().kind, ErrorKind::Denied);
        });
    }
}

#[test]
fn returning_voters_bring_back_the_quota_and_revocation_of_a_host_that_was_recalled_without_them() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(7)).await;
        for name in ["web", "stolen"] {
            let host = cluster.enrol(name).await;
            for file in 0..8 {
                host.back_up(&Tree::of(file..file + 1)).await.unwrap();
            }
        }
        let role = OperatorRole::Restore(cluster.ledger().hosts().id_of("web").unwrap());
        let desk =
            cairn_ledger::OperatorSpec { nonce: 1, name: "desk".into(), role, folder: None, valid_for: None };
        let quota = Command::SetQuota { host: "web".into(), bytes: Some(1 << 30) };
        let voters = cluster.admin.ledger.ask(GetStatus).await.unwrap().voters;
        let voters = Vec::from_iter(voters.iter().map(|voter| voter.0));
        let followers = Vec::from_iter((1..=7).filter(|node| !voters.contains(node)));
        // They must have no note of what follows.
        stop(&cluster, &followers);
        for command in [quota, Command::AddOperator(desk), Command::RevokeHost("stolen".into())] {
            submit(&cluster, command).await;
        }
        stop(&cluster, &voters);
        start(&cluster, &followers).await;
        // With so many nodes away it lists the records that it finds, and can't end.
        let _ = cluster.recover(false).await;
        let recalled =
            Vec::from_iter(cluster.ledger().hosts().iter().map(|host| (host.name.clone(), host.revoked)));
        assert_eq!(recalled, [("web".into(), false), ("stolen".into(), false)]);

        start(&cluster, &voters).await;
        cluster.recover(true).await.unwrap();
        let ledger = cluster.ledger();
        let [web, stolen] = ["web", "stolen"].map(|name| ledger.hosts().named(name).unwrap());
        assert_eq!((web.quota, web.revoked, stolen.revoked), (Some(1 << 30), false, true));
        // The host has kept its number, so its credential and its operator's still count.
        assert_eq!(role, OperatorRole::Restore(web.id));
        assert_eq!(Vec::from_iter(ledger.operators().iter().map(|it| it.revoked)), [false]);
    });
}

#[test]
fn two_halves_that_were_each_recovered_keep_both_their_backups() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
            let (host, mut saved) = (cluster.enrol("web").await, Vec::new());
            cluster.enrol("spare").await;
            for (half, tree) in [([1, 2, 3], Tree::of(0..8)), ([4, 5, 6], Tree::of(8..16))] {
                stop(&cluster, &[1, 2, 3, 4, 5, 6]);
                start(&cluster, &half).await;
                assert_eq!(cluster.recover(true).await, Ok(vec![]));
                if cluster.ledger().recovery().is_some() {
                    cluster.give_up_the_absent().await;
                }
                saved.push((host.back_up(&tree).await.unwrap(), tree));
            }
            start(&cluster, &[1, 2, 3]).await;
            assert_eq!(cluster.recover(true).await, Ok(vec![]));
            assert!(cluster.ledger().recovery().is_none());
            for (snapshot, tree) in &saved {
                host.restore(*snapshot, tree).await.unwrap();
            }
        });
    }
}

#[test]
fn a_revocation_at_the_very_end_of_the_log_is_kept() {
    for voters in [2, 3] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(5)).await;
            let host = cluster.enrol("web").await;
            submit(&cluster, Command::RevokeHost("web".into())).await;
            sleep(SECOND).await;
            let leader = cluster.leader().unwrap().id.0;
            stop(&cluster, &[1, 2, 3, 4, 5]);
            start(&cluster, &Vec::from_iter((1..=5).filter(|&node| node != leader).take(voters))).await;
            assert_eq!(cluster.recover(false).await, Ok(vec![]));
            assert_eq!(host.back_up(&Tree::of(0..1)).await.unwrap_err().kind, ErrorKind::Denied);
            assert_eq!(
                cluster.ledger().holds().0.is_empty(),
                voters == 3,
                "only most voters show that no commit was lost"
            );
        });
    }
}

#[test]
fn with_no_copy_or_an_old_one_everything_is_held_until_the_admin_releases_it() {
    for (level, has_old_copy) in
        [Level::FLOOR, Level::NEWEST].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        World::run(1, async |world| {
            let configure =
                Arc::new(move |config: &mut cairn_node::Config| config.ledger.newest_level = level);
            let cluster =
                TestCluster::start_at(level, &world, Blueprint { configure, ..Blueprint::new(6) }).await;
            let host = cluster.enrol("web").await;
            if has_old_copy {
                // A node that doesn't vote keeps this recovery's first state on its disk.
                cluster.recover(true).await.unwrap();
                cluster.reconnected().until_healthy().await;
            }
            let snapshot = host.back_up(&Tree::of(0..8)).await.unwrap();
            let status = cluster.reconnected().admin.ledger.ask(GetStatus).await.unwrap();
            let lost = cluster.admin.env.wall_clock();
            lose_ledger(&cluster, &Vec::from_iter(status.voters.iter().map(|voter| voter.0)));
            start(&cluster, &[1, 2, 3, 4, 5, 6]).await;
            assert_eq!(cluster.recover(false).await, Ok(vec![]));

            let cluster = cluster.reconnected();
            assert!(cluster.ledger().holds().0[LOST_LEDGER_HOLD].since >= lost);
            assert!(cluster.forget(vec![snapshot]).await.unwrap_err().message.contains(LOST_LEDGER_HOLD));
            submit(&cluster, Command::ReleaseHold(LOST_LEDGER_HOLD.into())).await;
            cluster.forget(vec![snapshot]).await.unwrap();
        });
    }
}

#[test]
fn a_snapshot_whose_record_is_only_on_absent_nodes_outlasts_a_recovery_with_no_ledger() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
        let (host, tree) = (cluster.enrol("web").await, Tree::of(0..8));
        let snapshot = host.back_up(&tree).await.unwrap();
        let ledger = cluster.ledger();
        let group = ledger.map().group(ledger.snapshots().get(snapshot).unwrap().object.group).unwrap();
        let (away, left): (Vec<_>, Vec<_>) = (1..=6).partition(|&node| group.slot_of(NodeId(node)).is_some());
        lose_ledger(&cluster, &[1, 2, 3, 4, 5, 6]);
        start(&cluster, &left).await;
        // Nobody remembers their names, so the admin takes them from the refusal.
        let refusal = cluster.recover_with(Wish::default()).await.unwrap_err().message;
        let gone = refusal.rsplit_once("--gone ").unwrap().1.split(',').map(Into::into).collect();
        let recovered = cluster.recover_with(Wish { anew: false, gone }).await;
        sleep(SECOND * 60).await;
        assert!(recovered.is_ok() && cluster.ledger().recovery().is_some());

        // They join the new ledger, as nodes with an emptied `data/` do, and so only their shards tell them apart.
        start(&cluster, &away).await;
        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        cluster.reconnected().enrol("web").await.restore(snapshot, &tree).await.unwrap();
    });
}

/// The three have a majority of the old ledger, and nothing but hosts can reach them. The admin wrongly declares them gone.
async fn recover_beside_old_majority(world: &World) -> (TestCluster, cairn_sim::Host) {
    let cluster = TestCluster::start(world, Blueprint::new(5)).await;
    let host = cluster.enrol("web").await;
    sleep(SECOND).await;
    [1, 2, 3].iter().for_each(|&node| cluster.machine(NodeId(node)).process.pause());
    world.net().partition(&names(&[1, 2, 3]), &names(&[4, 5]));
    assert_eq!(cluster.recover_with(Wish { anew: true, gone: names(&[1, 2, 3]) }).await, Ok(vec![]));
    cluster.give_up_the_absent().await;
    (cluster, host)
}

async fn resume_old_majority(cluster: &TestCluster) {
    [1, 2, 3].iter().for_each(|&node| cluster.machine(NodeId(node)).process.resume());
    sleep(SECOND * 30).await;
}

#[test]
fn a_host_that_reaches_the_successor_has_no_backup_confirmed_by_the_old_majority() {
    the_old_majority_confirms_no_backup(None);
}

#[test]
fn a_small_backup_does_not_outrun_the_answer_of_a_distant_successor() {
    the_old_majority_confirms_no_backup(Some(Link { bytes_per_second: 1 << 30, delay: SECOND / 5 }));
}

fn the_old_majority_confirms_no_backup(successors_link: Option<Link>) {
    let went_on = std::cell::Cell::new(0);
    for seed in 1..=10 {
        World::run(seed, async |world| {
            let (cluster, host) = recover_beside_old_majority(&world).await;
            resume_old_majority(&cluster).await;
            if let Some(link) = successors_link {
                names(&[4, 5]).iter().for_each(|name| world.net().set_link(name, link));
            }
            // An old leader that keeps its place still carries out the recovery's request to halt.
            let is_halted = cluster.machine(NodeId(1)).replica().unwrap().read().is_halted();
            let refusal = host.back_up(&Tree::of(0..8)).await.unwrap_err();
            assert!(
                refusal.message.contains(if is_halted { "has halted" } else { "has replaced" }),
                "{refusal}"
            );
            went_on.update(|count| count + u32::from(!is_halted));
        });
    }
    assert!(went_on.get() > 0, "no run left the old ledger working");
}

#[test]
fn an_old_majority_that_was_drained_is_told_and_remembers_it() {
    World::run(1, async |world| {
        let (cluster, host) = recover_beside_old_majority(&world).await;
        let cluster = cluster.reconnected();
        for _ in 0..3 {
            let added = cluster.add_node().await.unwrap();
            world.net().partition(&names(&[1, 2, 3]), &names(&[added.0]));
            cluster.until("it has joined", async || cluster.ledger().map().is_active(added)).await;
        }
        for node in [1, 2, 3].map(NodeId) {
            submit(&cluster, Command::Drain(node)).await;
            submit(&cluster, Command::GiveUp(node)).await;
            let is_removed = async || cluster.ledger().map().node(node).unwrap().state == NodeState::Removed;
            cluster.until("it is removed", is_removed).await;
        }
        world.net().heal();
        resume_old_majority(&cluster).await;

        // From here on nobody can tell them again, or tell the host.
        stop(&cluster, &[4, 5, 6, 7, 8]);
        assert!(host.back_up(&Tree::of(0..8)).await.is_err());
        start(&cluster, &[1, 2, 3]).await;
        for node in [1, 2, 3].map(|node| cluster.machine(NodeId(node))) {
            let replaced =
                cluster.admin.env.call(&node.process.endpoint(), &WhichPredecessors).await.unwrap();
            assert!(replaced.contains(&node.replica().unwrap().read().id()));
        }
    });
}

#[test]
fn an_emptied_node_does_not_join_the_replaced_ledger() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let (cluster, _) = recover_beside_old_majority(&world).await;
            world.net().heal();
            resume_old_majority(&cluster).await;
            for node in [1, 2, 3] {
                lose_ledger(&cluster, &[node]);
                start(&cluster, &[node]).await;
            }
            cluster.reconnected().until_healthy().await;
        });
    }
}

#[test]
fn a_node_halts_a_ledger_that_has_gone_back_under_a_lock() {
    World::run(1, async |world| {
        let milestones = Arc::new(Mutex::new(BTreeMap::new()));
        let noted = milestones.clone();
        let configure = Arc::new(move |config: &mut cairn_node::Config| {
            config.ledger.seen = noted.lock().get(&config.ledger.node).cloned();
        });
        let cluster = TestCluster::start(&world, Blueprint { configure, ..Blueprint::new(6) }).await;
        submit(&cluster, Command::SetLock(DAY)).await;
        let voters = cluster.admin.ledger.ask(GetStatus).await.unwrap().voters;
        cluster.enrol("spare").await;
        let images = Vec::from_iter(voters.iter().map(|&id| (id, cluster.machine(id).drive.image())));
        for host in 0..30 {
            cluster.enrol(&format!("web{host}")).await;
        }
        // The only proof is the milestone of the node that doesn't vote, and so can't be the leader.
        let observer = (1..=6).map(NodeId).find(|node| !voters.contains(node)).unwrap();
        milestones.lock().insert(observer, cluster.ledger().milestone());
        stop(&cluster, &[1, 2, 3, 4, 5, 6]);
        images.iter().for_each(|(id, image)| cluster.machine(*id).drive.roll_back(image));
        start(&cluster, &[1, 2, 3, 4, 5, 6]).await;
        cluster.until("it halts", async || cluster.ledger().is_halted()).await;
    });
}

#[test]
fn no_node_serves_a_credential_that_the_ledger_has_not_issued() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let id = (1 << 24) + 1;
        let host = Principal::Host { id: cairn_core::HostId(id), credential: 0 };
        for peer in [host, Principal::Operator { id, role: OperatorRole::Manage }] {
            for machine in cluster.machines() {
                let process = world.start(&format!("drill.{:x}", world.dice().roll()), peer);
                let ledger = LedgerClient::new(process.env(), vec![machine.process.endpoint()]);
                assert_eq!(ledger.map().await.unwrap_err().kind, ErrorKind::Denied);
            }
        }
    });
}

#[test]
fn a_node_that_joins_takes_up_the_hold_on_the_level() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let env = &cluster.admin.env;
        for machine in cluster.machines() {
            env.call(&machine.process.endpoint(), &Hold(Some(Level::NEWEST))).await.unwrap();
        }
        let added = cluster.machine(cluster.add_node().await.unwrap()).process.endpoint();
        let holds = async || {
            env.call(&added, &GetLevels).await.is_ok_and(|it| it.support.held == Some(Level::NEWEST))
        };
        cluster.until("it holds the level", holds).await;
    });
}

#[test]
fn an_image_of_the_first_node_from_before_the_others_joined_gives_way_to_them() {
    for seed in 0..10 {
        World::run(seed, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
            let image = cluster.machine(NodeId(1)).drive.image();
            for _ in 0..5 {
                let added = cluster.add_node().await.unwrap();
                cluster.until("it has joined", async || cluster.ledger().map().is_active(added)).await;
                cluster.until_healthy().await;
            }
            let host = cluster.enrol("web").await;
            stop(&cluster, &[1, 2, 3, 4, 5, 6]);
            cluster.machine(NodeId(1)).drive.roll_back(&image);
            start(&cluster, &[1]).await;
            start(&cluster, &[2, 3, 4, 5, 6]).await;
            cluster.reconnected().until_healthy().await;
            host.back_up(&Tree::of(0..8)).await.unwrap();
        });
    }
}

#[test]
fn a_snapshot_that_was_purged_while_a_node_was_off_stays_gone_when_the_ledger_is_lost() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let host = cluster.enrol("web").await;
        let purged = host.back_up(&Tree::of(0..8)).await.unwrap();
        let kept = host.back_up(&Tree::of(8..16)).await.unwrap();
        sleep(SECOND).await;
        stop(&cluster, &[3]);
        cluster.forget(vec![purged]).await.unwrap();
        sleep(SECOND * 5).await;
        lose_ledger(&cluster, &[1, 2, 3]);
        start(&cluster, &[1, 2, 3]).await;
        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        assert_eq!(Vec::from_iter(cluster.ledger().snapshots().iter().map(|it| it.id)), [kept]);
    });
}

#[test]
fn a_purge_outlasts_the_loss_of_every_data_folder_if_the_disks_for_shards_are_left() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint { disks: 1, ..Blueprint::new(3) }).await;
        let host = cluster.enrol("web").await;
        let purged = host.back_up(&Tree::of(0..8)).await.unwrap();
        let kept = host.back_up(&Tree::of(8..16)).await.unwrap();
        sleep(SECOND).await;
        stop(&cluster, &[3]);
        cluster.forget(vec![purged]).await.unwrap();
        sleep(SECOND * 5).await;
        stop(&cluster, &[1, 2]);
        cluster.machines().iter().for_each(|machine| machine.drive.wipe());
        start(&cluster, &[1, 2, 3]).await;
        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        assert_eq!(Vec::from_iter(cluster.ledger().snapshots().kept().map(|it| it.id)), [kept]);
    });
}

#[test]
fn a_copy_of_the_ledger_from_before_a_purge_does_not_bring_the_snapshot_back() {
    for was_in_trash in [false, true] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
            let host = cluster.enrol("web").await;
            let purged = host.back_up(&Tree::of(0..8)).await.unwrap();
            let kept = host.back_up(&Tree::of(8..16)).await.unwrap();
            if was_in_trash {
                submit(&cluster, Command::Forget(vec![purged])).await;
            }
            sleep(SECOND * 5).await;
            stop(&cluster, &[3]);
            cluster.forget(vec![purged]).await.unwrap();
            sleep(SECOND * 5).await;
            lose_ledger(&cluster, &[1, 2]);
            start(&cluster, &[1, 2]).await;
            start(&cluster, &[3]).await;
            assert_eq!(cluster.recover(false).await, Ok(vec![]));
            assert_eq!(Vec::from_iter(cluster.ledger().snapshots().kept().map(|it| it.id)), [kept]);
        });
    }
}

#[test]
fn a_ledger_that_went_back_and_has_passed_the_position_of_a_purge_does_not_bring_the_snapshot_back() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let host = cluster.enrol("web").await;
        let purged = host.back_up(&Tree::of(0..8)).await.unwrap();
        let kept = host.back_up(&Tree::of(8..16)).await.unwrap();
        sleep(SECOND * 5).await;
        let images = Vec::from_iter(cluster.machines().iter().map(|machine| machine.drive.image()));
        cluster.forget(vec![purged]).await.unwrap();
        sleep(SECOND * 5).await;
        let passed = cluster.ledger().position();
        stop(&cluster, &[1, 2, 3]);
        for (machine, image) in cluster.machines().iter().zip(images) {
            machine
                .drive
                .roll_back(&image.with_folder_of(&machine.drive.image(), cairn_node::FORGOTTEN_FOLDER));
        }
        for _ in 0..5 {
            stop(&cluster, &[1, 2, 3]);
            start(&cluster, &[1, 2, 3]).await;
        }
        assert!(cluster.ledger().position() > passed && cluster.ledger().snapshots().get(purged).is_some());
        assert_eq!(cluster.recover(true).await, Ok(vec![]));
        assert_eq!(Vec::from_iter(cluster.ledger().snapshots().kept().map(|it| it.id)), [kept]);
    });
}

#[test]
fn a_node_that_is_cut_off_serves_no_reads_to_a_revoked_host() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let (_process, connection) = cluster.enrol("web").await.connect();
        let leader = cluster.leader().unwrap().id;
        let node = cluster.machines().into_iter().find(|machine| machine.id != leader).unwrap();
        let read = async |env: &cairn_env::Env| {
            env.call(&node.process.endpoint(), &Read(Vec::new())).await.map(drop).map_err(|error| error.kind)
        };
        sleep(SECOND).await;
        assert_eq!(read(&connection.env).await, Ok(()));
        let others = Vec::from_iter((1..=3).filter(|&other| other != node.id.0));
        world.net().partition(&names(&[node.id.0]), &names(&others));
        submit(&cluster, Command::RevokeHost("web".into())).await;
        sleep(SECOND * 2).await;
        assert_eq!(read(&connection.env).await, Err(ErrorKind::Unavailable));
        assert_eq!(read(&cluster.admin.env).await, Ok(()), "the admin can't be revoked");
    });
}

#[test]
fn a_nodes_certificate_opens_no_backup() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let open = Command::Open { nonce: 1, role: Role::Backup { source: SourceId::default() } };
        for machine in cluster.machines() {
            let copy = world.start(&format!("copy{}", machine.id), Principal::Node(machine.id));
            let ledger = LedgerClient::new(copy.env(), vec![machine.process.endpoint()]);
            assert_eq!(ledger.submit(open.clone()).await.unwrap_err().kind, ErrorKind::Denied);
        }
        submit(&cluster, open).await;
    });
}

#[test]
fn an_undelete_and_a_quota_at_the_very_end_of_the_log_are_kept_and_a_shortened_lock_stays_so() {
    for is_quota_last in [false, true] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(5)).await;
            let snapshot = cluster.enrol("web").await.back_up(&Tree::of(0..8)).await.unwrap();
            sleep(SECOND * 5).await;
            let quota = Command::SetQuota { host: "web".into(), bytes: Some(1 << 30) };
            let mut last = [quota, Command::Undelete(vec![snapshot])];
            last.rotate_left(is_quota_last.into());
            let first = [Command::SetLock(DAY * 365), Command::SetLock(DAY), Command::Forget(vec![snapshot])];
            for command in first.into_iter().chain(last) {
                submit(&cluster, command).await;
            }
            let leader = cluster.leader().unwrap().id.0;
            sleep(SECOND).await;
            stop(&cluster, &[1, 2, 3, 4, 5]);
            start(&cluster, &Vec::from_iter((1..=5).filter(|&node| node != leader).take(3))).await;
            assert_eq!(cluster.recover(false).await, Ok(vec![]));
            let ledger = cluster.ledger();
            assert!(ledger.snapshots().get(snapshot).is_some());
            assert_eq!(ledger.hosts().named("web").unwrap().quota, Some(1 << 30));
            assert_eq!((ledger.lock().period, ledger.lock().in_force(ledger.age())), (DAY, DAY * 365));
        });
    }
}

#[test]
fn a_node_that_missed_a_recovery_brings_back_no_released_hold_and_causes_no_other() {
    for level in [Level::FLOOR, Level::NEWEST] {
        World::run(1, async |world| {
            let configure =
                Arc::new(move |config: &mut cairn_node::Config| config.ledger.newest_level = level);
            let cluster =
                TestCluster::start_at(level, &world, Blueprint { configure, ..Blueprint::new(6) }).await;
            let host = cluster.enrol("web").await;
            let erased = host.back_up(&Tree::of(0..8)).await.unwrap();
            submit(&cluster, Command::AddHold { name: "case".into(), host: None, snapshots: vec![erased] })
                .await;
            host.back_up(&Tree::of(8..16)).await.unwrap();
            let away = cluster.admin.ledger.ask(GetStatus).await.unwrap().voters.first().unwrap().0;
            stop(&cluster, &[away]);
            host.back_up(&Tree::of(16..24)).await.unwrap();
            assert_eq!(cluster.recover(true).await, Ok(vec![]));
            submit(&cluster, Command::ReleaseHold("case".into())).await;
            cluster.reconnected().forget(vec![erased]).await.unwrap();

            start(&cluster, &[away]).await;
            assert_eq!(cluster.recover(true).await, Ok(vec![]));
            let ledger = cluster.ledger();
            assert_eq!(Vec::from_iter(ledger.holds().0.keys()), Vec::<&String>::new());
            assert!(ledger.snapshots().get_kept(erased).is_none());
        });
    }
}

#[test]
fn a_recovery_with_no_ledger_keeps_to_a_level_that_every_node_supports() {
    World::run(1, async |world| {
        let configure = Arc::new(|config: &mut cairn_node::Config| {
            config.ledger.newest_level =
                if config.ledger.node == NodeId(1) { Level::NEWEST } else { Level::FLOOR };
        });
        let cluster =
            TestCluster::start_at(Level::FLOOR, &world, Blueprint { configure, ..Blueprint::new(3) }).await;
        cluster.enrol("web").await.back_up(&Tree::of(0..8)).await.unwrap();
        lose_ledger(&cluster, &[1, 2, 3]);
        start(&cluster, &[1, 2, 3]).await;
        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        assert_eq!(cluster.ledger().level(), Level::FLOOR);
    });
}

#[test]
fn a_merge_names_the_host_whose_key_both_sides_rotated() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
        for name in ["both", "left", "right"] {
            cluster.enrol(name).await;
        }
        sleep(SECOND * 2).await;
        for (half, own) in [([1, 2, 3], "left"), ([4, 5, 6], "right")] {
            stop(&cluster, &[1, 2, 3, 4, 5, 6]);
            start(&cluster, &half).await;
            assert_eq!(cluster.recover(true).await, Ok(vec![]));
            for name in ["both", own] {
                cluster.reconnected().rotate(name).await;
            }
        }
        start(&cluster, &[1, 2, 3]).await;
        assert_eq!(cluster.plan_recovery(|plan| plan.rotated_apart.clone()).await, ["both"]);
    });
}

#[test]
fn a_recovery_doubts_its_list_once_more_nodes_are_empty_than_the_code_has_parity() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
        cluster.enrol("web").await.back_up(&Tree::of(0..8)).await.unwrap();
        sleep(SECOND * 2).await;
        for emptied in [2, 3] {
            stop(&cluster, &[1, 2, 3, 4, 5, 6]);
            for machine in cluster.machines() {
                let paths = machine.drive.files().into_iter().map(|(path, _)| path);
                let lost = paths.filter(|path| machine.id.0 <= emptied || path.starts_with(LEDGER_FOLDER));
                lost.for_each(|path| machine.drive.lose_file(&path));
            }
            start(&cluster, &[1, 2, 3, 4, 5, 6]).await;
            assert_eq!(cluster.plan_recovery(|plan| plan.may_lack_snapshots).await, emptied > 2);
        }
    });
}

#[test]
fn a_recovery_doubts_the_copies_of_voters_who_may_have_missed_a_commit() {
    for are_replaced in [false, true] {
        World::run(1, async |world| {
            let (cluster, two, four) =
                (TestCluster::start(&world, Blueprint::new(6)).await, [1, 2], [3, 4, 5, 6]);
            let doubts = async || {
                cluster.plan_recovery(|plan| [plan.may_lack_protections, plan.may_lack_snapshots]).await
            };
            let host = cluster.enrol("web").await;
            sleep(SECOND * 2).await;
            stop(&cluster, &two);
            sleep(SECOND * 5).await;
            host.back_up(&Tree::of(0..8)).await.unwrap();
            assert_eq!(doubts().await, [false; 2]);
            stop(&cluster, &four);
            start(&cluster, &two).await;
            if are_replaced {
                four.iter().for_each(|&node| cluster.machine(NodeId(node)).drive.wipe());
                start(&cluster, &four).await;
                // What a node has written since it was emptied doesn't make it an old one.
                stop(&cluster, &four);
                start(&cluster, &four).await;
            }
            assert_eq!(doubts().await, [true; 2]);
        });
    }
}

#[test]
fn a_recovery_counts_a_node_as_lost_if_one_of_its_disks_or_journals_is() {
    let losses: [fn(&cairn_sim::Machine); 4] = [
        |_| {},
        |machine| {
            for disk in &machine.disks {
                disk.files()
                    .iter()
                    .filter(|(path, _)| path.starts_with("volumes"))
                    .for_each(|(path, _)| disk.lose_file(path));
            }
        },
        |machine| machine.disks[0].wipe(),
        |machine| {
            let volumes = machine.disks[0].mount().folder("volumes").unwrap();
            volumes.replace("00000001-0000000000000001.journalled", &[]).unwrap();
        },
    ];
    for (number, lose) in losses.into_iter().enumerate() {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, Blueprint { disks: 2, ..Blueprint::new(1) }).await;
            cluster.enrol("web").await.back_up(&Tree::of(0..8)).await.unwrap();
            sleep(SECOND * 2).await;
            stop(&cluster, &[1]);
            cluster.machine(NodeId(1)).drive.wipe();
            lose(&cluster.machine(NodeId(1)));
            start(&cluster, &[1]).await;
            assert_eq!(cluster.plan_recovery(|plan| plan.may_lack_snapshots).await, number > 0);
        });
    }
}
