//! Commits and recoveries each need most of all members, so two ledgers never both confirm (rule 43).

use std::time::Duration;

use cairn_core::{ErrorCode, NodeId, Principal, Result};
use cairn_ledger::{Command, Outcome, messages::GetStatus};
use cairn_ledger_client::LedgerClient;
use cairn_recovery::Wish;
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);

fn names(nodes: &[NodeId]) -> Vec<String> {
    nodes.iter().map(|node| format!("node{node}")).collect()
}

fn stop(cluster: &TestCluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.machine(node).process.lose_power());
}

async fn start(cluster: &TestCluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.restart(node));
    sleep(SECOND * 5).await;
}

async fn voters_first(cluster: &TestCluster) -> Vec<NodeId> {
    let status = cluster.reconnected().admin.ledger.ask(GetStatus).await.unwrap();
    let mut nodes = Vec::from_iter(status.map.members().map(|node| node.id));
    nodes.sort_by_key(|node| (*node != status.leader, !status.voters.contains(node)));
    nodes
}

/// An admin whose machine is called `name`, and who knows only these nodes.
fn admin_of(cluster: &TestCluster, name: &str, nodes: &[NodeId]) -> LedgerClient {
    let process = cluster.world.start(&format!("{name}.{:x}", cluster.world.dice().roll()), Principal::Admin);
    LedgerClient::new(
        process.env(),
        nodes.iter().map(|&node| cluster.machine(node).process.endpoint()).collect(),
    )
}

async fn hold(admin: &LedgerClient, name: &str) -> Result<Outcome> {
    admin
        .submit(Command::AddHold { name: name.into(), host: Some("web".into()), snapshots: Vec::new() })
        .await
}

fn wish(anew: bool, gone: &[NodeId]) -> Wish {
    Wish { anew, gone: names(gone) }
}

/// Small objects are stored on any three nodes, so only the ledger can stop a backup.
fn copies(nodes: usize) -> Blueprint {
    let mut blueprint = Blueprint::new(nodes);
    blueprint.settings.code = cairn_core::Code { data: 1, parity: 2 };
    blueprint
}

#[test]
fn three_voters_of_nine_nodes_confirm_nothing_while_the_six_recover_and_go_on() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, copies(9)).await;
        let (stranded, web) = (cluster.enrol("stranded").await, cluster.enrol("web").await);
        let nodes = voters_first(&cluster).await;
        let (three, six) = nodes.split_at(3);
        world.net().partition(&[names(three), vec!["stranded.*".into()]].concat(), &names(six));
        world.net().partition(&names(three), &["rescuer.*", "web.*"]);

        // The first of these begin before the leader has noticed the cut.
        let admin = admin_of(&cluster, "stranded", three);
        let tree = Tree::of(0..4);
        let (change, backup) = tokio::join!(biased; hold(&admin, "early"), stranded.back_up(&tree));
        assert_eq!([change.unwrap_err().code, backup.unwrap_err().code], [ErrorCode::TooFewNodes; 2]);
        assert_eq!(cluster.recover_with(wish(false, &[])).await, Ok(vec![]));
        web.back_up(&tree).await.unwrap();
        assert_eq!(hold(&admin, "late").await.unwrap_err().code, ErrorCode::TooFewNodes);
        assert!(!cluster.machine(three[0]).replica().unwrap().read().holds().0.contains_key("late"));

        admin.submit(Command::RevokeHost("web".into())).await.unwrap();
        assert!(admin.has_fragile_change(), "a revocation applies, and isn't confirmed");
    });
}

#[test]
fn a_hold_lasts_on_three_nodes_whose_ledger_the_others_never_had() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, copies(7)).await;
        cluster.enrol("web").await;
        let nodes = voters_first(&cluster).await;
        let (gone, left) = nodes.split_at(4);
        stop(&cluster, gone);
        assert_eq!(cluster.recover_with(wish(false, gone)).await, Ok(vec![]));
        let admin = admin_of(&cluster, "admin", left);
        hold(&admin, "case").await.unwrap();
        assert!(!admin.has_fragile_change());
    });
}

#[test]
fn half_of_the_nodes_recover_only_by_naming_enough_of_the_others() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, copies(6)).await;
        let host = cluster.enrol("web").await;
        let nodes = voters_first(&cluster).await;
        let (old, (gone, left)) = (cluster.ledger().id(), nodes.split_at(3));
        stop(&cluster, gone);
        for (named, code) in [
            (vec![], ErrorCode::TooFewNodes),
            (names(&left[..1]), ErrorCode::TooFewNodes),
            (vec!["typo".into()], ErrorCode::NoSuchNode),
        ] {
            assert_eq!(cluster.recover_with(Wish { anew: false, gone: named }).await.unwrap_err().code, code);
        }
        start(&cluster, gone).await;
        cluster.until_healthy().await;
        assert_eq!(cluster.ledger().id(), old, "a refusal changes nothing");

        stop(&cluster, gone);
        assert_eq!(cluster.recover_with(wish(true, &gone[..1])).await, Ok(vec![]));
        host.back_up(&Tree::of(0..4)).await.unwrap();
        // Its successor needn't be told again.
        assert_eq!(cluster.recover_with(wish(true, &[])).await, Ok(vec![]));
    });
}

#[test]
fn a_ledger_that_has_a_leader_goes_on_without_the_gone_and_counts_them_again_once_they_return() {
    for count in [2, 6] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(count)).await;
            cluster.enrol("web").await;
            let nodes = voters_first(&cluster).await;
            let (old, (left, gone)) = (cluster.ledger().id(), nodes.split_at(count / 2));
            let admin = admin_of(&cluster, "admin", left);
            stop(&cluster, gone);
            assert_eq!(hold(&admin, "case").await.unwrap_err().code, ErrorCode::TooFewNodes);
            assert_eq!(
                cluster.recover_with(wish(false, &[])).await.unwrap_err().code,
                ErrorCode::TooFewNodes
            );
            assert_eq!(cluster.recover_with(wish(false, gone)).await, Ok(vec![]));
            hold(&admin, "case").await.unwrap();
            assert_eq!(cluster.ledger().id(), old);

            start(&cluster, gone).await;
            cluster.until("all count", async || cluster.ledger().electorate().nodes.len() == count).await;
        });
    }
}

/// The ledger has no leader when the recovery would halt it, and finds one just before the seals or just after.
#[test]
fn what_a_reviving_ledger_confirms_during_a_recovery_is_kept() {
    for step in ["recovery.halt_asked", "recovery.planned"] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, copies(9)).await;
            cluster.enrol("web").await;
            let nodes = voters_first(&cluster).await;
            let three = &nodes[..3];
            world.net().partition(&names(three), &["rescuer.*"]);
            three.iter().for_each(|&node| cluster.machine(node).process.pause());
            let mut stop = world.stop_at(step);
            let revival = async {
                stop.reached().await;
                three.iter().for_each(|&node| cluster.machine(node).process.resume());
                let outcome = hold(&admin_of(&cluster, "other", three), "case").await;
                drop(stop);
                outcome.is_ok()
            };
            let (recovered, is_confirmed) =
                tokio::join!(biased; cluster.recover_with(wish(false, &[])), revival);
            assert_eq!(recovered, Ok(vec![]));
            assert_eq!(is_confirmed, step == "recovery.halt_asked");
            assert_eq!(cluster.ledger().holds().0.contains_key("case"), is_confirmed);
        });
    }
}

#[test]
fn a_seal_outlasts_a_restart_and_a_stopped_recovery_goes_on_without_anew() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, copies(9)).await;
        let host = cluster.enrol("web").await;
        let nodes = voters_first(&cluster).await;
        stop(&cluster, &nodes[..4]);
        let mut step = world.stop_at("recovery.sealed");
        let (_, recovery) = cluster.start_recovery_with(wish(false, &nodes[..1]));
        tokio::select! {
            biased;
            process = step.reached() => process.crash(),
            outcome = recovery => panic!("{outcome:?}"),
        }
        drop(step);
        start(&cluster, &nodes).await;
        let refusal = hold(&admin_of(&cluster, "admin", &nodes[..4]), "case").await.unwrap_err();
        assert_eq!(refusal.code, ErrorCode::TooFewNodes);
        assert_eq!(cluster.recover_with(wish(false, &[])).await, Ok(vec![]));
        host.back_up(&Tree::of(0..4)).await.unwrap();
    });
}

/// The two voters' copy has five members, of which they and one other node would be most.
#[test]
fn nodes_that_keep_no_log_remember_how_many_members_there_are() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, copies(5)).await;
        cluster.enrol("web").await;
        let stale = voters_first(&cluster).await[3..].to_vec();
        sleep(SECOND).await;
        stop(&cluster, &stale);
        let mut added = Vec::new();
        for _ in 0..4 {
            added.push(cluster.add_node().await.unwrap());
            cluster
                .until("it has joined", async || cluster.ledger().map().is_active(added[added.len() - 1]))
                .await;
        }
        sleep(SECOND).await;
        stop(&cluster, &Vec::from_iter(cluster.machines().iter().map(|machine| machine.id)));
        start(&cluster, &[&stale[..], &added[..1]].concat()).await;
        let refusal = cluster.recover_with(wish(false, &[])).await.unwrap_err();
        assert!(refusal.message.starts_with("only 3 of 9 nodes"), "{refusal}");
    });
}

#[test]
fn a_minority_cannot_become_most_by_taking_in_nodes_that_were_invited_before() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, copies(6)).await;
        let nodes = voters_first(&cluster).await;
        world.net().isolate("node7");
        cluster.add_node().await.unwrap();
        stop(&cluster, &nodes[3..]);
        world.net().heal();
        sleep(SECOND * 60).await;
        assert_eq!(cluster.ledger().electorate().nodes.len(), 6);
        start(&cluster, &nodes[3..4]).await;
        cluster.until("it has joined", async || cluster.ledger().electorate().nodes.len() == 7).await;
    });
}

#[test]
fn commits_share_their_rounds_and_in_a_large_cluster_those_are_few() {
    for (nodes, most_calls) in [(9, 8 * 10), (40, 39 * 2)] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, copies(nodes)).await;
            let mut hosts = Vec::new();
            for number in 0..30 {
                hosts.push(cluster.enrol(&format!("web{number}")).await);
            }
            let calls = || world.net().calls().get("ledger.acknowledge").copied().unwrap_or(0);
            let (before, tree) = (calls(), Tree::of(0..1));
            futures::future::try_join_all(hosts.iter().map(|host| host.back_up(&tree))).await.unwrap();
            assert!(calls() - before <= most_calls, "{} calls", calls() - before);
        });
    }
}

/// Two nodes that are emptied, or have disks from a cluster of three, can't know that they are two of seven. The credential does.
#[test]
fn nodes_that_have_forgotten_the_others_are_not_taken_for_most() {
    for is_emptied in [true, false] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, copies(3)).await;
            let pair = [NodeId(1), NodeId(2)];
            let images = pair.map(|node| cluster.machine(node).drive.image());
            for _ in 0..4 {
                let added = cluster.add_node().await.unwrap();
                cluster.until("it has joined", async || cluster.ledger().map().is_active(added)).await;
            }
            cluster.until_healthy().await;
            let others = Vec::from_iter((3..=7).map(NodeId));
            world.net().partition(&[names(&pair), vec!["rescuer.*".into()]].concat(), &names(&others));
            stop(&cluster, &pair);
            for (node, image) in pair.into_iter().zip(&images) {
                let machine = cluster.machine(node);
                machine.disks.iter().for_each(|disk| disk.wipe());
                if is_emptied { machine.drive.wipe() } else { machine.drive.roll_back(image) }
            }
            start(&cluster, &pair).await;

            let refusal = cluster.recover_with(wish(false, &[])).await.unwrap_err();
            assert!(refusal.message.starts_with("only 2 of 7 nodes"), "{refusal}");
            stop(&cluster, &others);
            let advice = refusal.message.rsplit_once("--gone ").unwrap().1;
            let gone = advice.split(',').map(String::from).collect();
            assert_eq!(cluster.recover_with(Wish { anew: false, gone }).await, Ok(vec![]));
        });
    }
}

#[test]
fn the_ledger_is_said_to_bear_only_losses_that_leave_most_of_the_nodes() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, copies(9)).await;
        let nodes = voters_first(&cluster).await;
        let bears = async || {
            sleep(SECOND * 5).await;
            let status = cluster.admin.ledger.ask(GetStatus).await.unwrap();
            status.ledger_margin().map(|margin| margin.nodes)
        };
        assert_eq!(bears().await, Some(2));
        stop(&cluster, &nodes[5..]);
        assert_eq!(bears().await, Some(0), "all voters are up, and each is needed");
        stop(&cluster, &nodes[4..5]);
        assert_eq!(bears().await, None);
        assert_eq!(cluster.recover_with(wish(false, &nodes[4..])).await, Ok(vec![]));
        assert_eq!(bears().await, Some(1));
    });
}

#[test]
fn a_recovered_node_that_goes_back_to_an_old_disk_never_lets_two_ledgers_confirm() {
    for cut_voters in [3, 2] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, copies(7)).await;
            cluster.enrol("web").await;
            let mut four = voters_first(&cluster).await;
            let three = Vec::from_iter(four.drain(5 - cut_voters..8 - cut_voters));
            let (moved, image) = (&four[..1], cluster.machine(four[0]).drive.image());
            stop(&cluster, &three);
            let recovery = cluster.recover_with(wish(true, &[])).await.map_err(|refusal| refusal.code);

            stop(&cluster, &four);
            cluster.machine(moved[0]).drive.roll_back(&image);
            start(&cluster, &[&three, moved].concat()).await;
            let confirms = hold(&admin_of(&cluster, "stranded", &three), "case").await.is_ok();
            let expected =
                if cut_voters == 3 { (Err(ErrorCode::TooFewNodes), true) } else { (Ok(vec![]), false) };
            assert_eq!((recovery, confirms), expected);
        });
    }
}

#[test]
fn emptied_nodes_are_not_taken_for_most_though_the_credential_names_no_others() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, copies(7)).await;
        let nodes = Vec::from_iter((1..=7).map(NodeId));
        let (pair, others) = nodes.split_at(2);
        world.net().partition(&[names(pair), vec!["rescuer.*".into()]].concat(), &names(others));
        stop(&cluster, pair);
        for machine in pair.iter().map(|&node| cluster.machine(node)) {
            machine.disks.iter().chain([&machine.drive]).for_each(|disk| disk.wipe());
        }
        start(&cluster, pair).await;
        let (admin, wish) = (admin_of(&cluster, "rescuer", pair), Wish::default());
        let recovery =
            cairn_recovery::take_over(admin.env(), admin.seeds(), &wish, Clone::clone, |_| Ok(())).await;
        assert_eq!(recovery.err().map(|refusal| refusal.code), Some(ErrorCode::TooFewNodes));

        stop(&cluster, others);
        let wish = Wish { anew: false, gone: vec!["all-others".into()] };
        cairn_recovery::take_over(admin.env(), admin.seeds(), &wish, Clone::clone, |_| Ok(())).await.unwrap();
    });
}

#[test]
fn in_a_store_from_level_4_a_majority_that_missed_a_recovery_confirms_nothing() {
    World::run(1, async |world| {
        let cluster = TestCluster::start_at(cairn_core::Level::FOURTH, &world, copies(9)).await;
        cluster.enrol("web").await;
        let nodes = voters_first(&cluster).await;
        let (three, six) = nodes.split_at(3);
        world.net().partition(&names(three), &[names(six), vec!["rescuer.*".into()]].concat());
        assert_eq!(cluster.recover_with(wish(true, &[])).await, Ok(vec![]));
        let change = hold(&admin_of(&cluster, "stranded", three), "case").await;
        assert!(change.is_err());
    });
}

#[test]
fn nodes_that_have_only_their_shards_are_not_taken_for_most() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, copies(7)).await;
        cluster.enrol("web").await.back_up(&Tree::of(0..4)).await.unwrap();
        let nodes = Vec::from_iter((1..=7).map(NodeId));
        let (three, four) = nodes.split_at(3);
        world.net().partition(&[names(three), vec!["rescuer.*".into()]].concat(), &names(four));
        crate::successors::lose_ledger(&cluster, &[1, 2, 3]);
        start(&cluster, three).await;
        let (admin, wish) = (admin_of(&cluster, "rescuer", three), Wish::default());
        let recovery =
            cairn_recovery::take_over(admin.env(), admin.seeds(), &wish, Clone::clone, |_| Ok(())).await;
        assert_eq!(recovery.err().map(|refusal| refusal.code), Some(ErrorCode::TooFewNodes));
    });
}

#[test]
#[should_panic = "open bug unconfirmed-backup-is-listed-later"]
fn a_backup_that_failed_for_lack_of_nodes_is_not_listed_later() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, copies(9)).await;
        let (host, nodes) = (cluster.enrol("web").await, voters_first(&cluster).await);
        let mut stored = world.stop_at("backup.record_stored");
        let (_process, backup) = host.start_backup(Tree::of(0..4).into());
        stored.reached().await;
        stop(&cluster, &nodes[3..]);
        drop(stored);
        assert_eq!(backup.await.unwrap().unwrap_err().code, ErrorCode::TooFewNodes);
        start(&cluster, &nodes[3..]).await;
        cluster.until_healthy().await;
        let listed = cluster.ledger().snapshots().iter().count();
        assert_eq!(listed, 0, "open bug unconfirmed-backup-is-listed-later");
    });
}
