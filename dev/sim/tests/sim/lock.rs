//! The trash and its lock (rule 35), and what a copy of a node's certificate is worth (rule 36).

use std::time::Duration;

use cairn_collect::Options;
use cairn_core::{Epoch, ErrorKind, NodeId, OperatorRole, Principal, SnapshotId, WriterId};
use cairn_ledger::{Actor, Command, OperatorSpec, Outcome, PackSet, Policy, queries::GetPosition};
use cairn_ledger_client::LedgerClient;
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use tokio::time::{Instant, sleep};

use crate::{
    collection::{plant, scenario, sealed},
    health::unreadable::{backed_up, one_too_many, switch_off},
};

const LOCK: Duration = Duration::from_secs(600);
const YEAR_MS: i64 = 365 * 86_400_000;

async fn submit(cluster: &TestCluster, command: Command) -> Outcome {
    cluster.admin.ledger.submit(command).await.unwrap()
}

fn is_kept(cluster: &TestCluster, snapshot: SnapshotId) -> bool {
    cluster.ledger().snapshots().get_kept(snapshot).is_some()
}

async fn purge(cluster: &TestCluster) {
    let options = Options { grace: Some(Duration::ZERO), purge: true, ..Options::default() };
    cairn_collect::collect(&cluster.admin.ledger, options, |_| {}).await.unwrap();
}

#[test]
fn whatever_the_admin_and_the_clocks_do_a_snapshot_outlasts_its_lock_and_then_goes() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let mut cluster = TestCluster::start(&world, Blueprint::new(4)).await;
            let (host, trees) = (cluster.enrol("web").await, [Tree::of(0..20), Tree::of(20..40)]);
            let (wanted, unwanted) =
                (host.back_up(&trees[0]).await.unwrap(), host.back_up(&trees[1]).await.unwrap());
            submit(&cluster, Command::SetLock(LOCK)).await;
            // The old lock also covers what is forgotten while it is being waited out.
            submit(&cluster, Command::SetLock(Duration::ZERO)).await;
            sleep(LOCK / 2).await;
            let (forgotten, dice) = (Instant::now(), world.dice());
            submit(&cluster, Command::Forget(vec![wanted, unwanted])).await;
            while forgotten.elapsed() < LOCK * 3 / 4 {
                match dice.below(4) {
                    0 => cluster.machines().iter().for_each(|machine| machine.process.jump_clock(YEAR_MS)),
                    1 => {
                        let leader = cluster.leader().unwrap();
                        leader.process.lose_power();
                        cluster.restart(leader.id);
                    }
                    2 => {
                        assert_eq!(cluster.recover(true).await, Ok(vec![]));
                        cluster = cluster.reconnected();
                    }
                    _ => drop(submit(&cluster, Command::SetLock(Duration::ZERO)).await),
                }
                purge(&cluster).await;
                sleep(dice.up_to(LOCK / 10)).await;
            }
            assert!(forgotten.elapsed() < LOCK && is_kept(&cluster, unwanted), "seed {seed}");
            submit(&cluster, Command::Undelete(vec![wanted])).await;
            host.restore(wanted, &trees[0]).await.unwrap();

            let packs = cluster.ledger().packs().count();
            sleep(LOCK).await;
            purge(&cluster).await;
            assert!(!is_kept(&cluster, unwanted) && cluster.ledger().packs().count() < packs, "seed {seed}");
            assert!(!cluster.ledger().is_locked());
            host.restore(wanted, &trees[0]).await.unwrap();
        });
    }
}

#[test]
fn expiry_waits_for_the_grace_period_and_a_longer_lock_covers_what_has_expired() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let (old, _) = (host.back_up(&Tree::of(0..8)).await?, host.back_up(&Tree::of(8..16)).await?);
        submit(cluster, Command::SetDailyFloor(0)).await;
        let policy = Policy { keep_last: 1, collect_every: Some(LOCK / 10), ..Policy::default() };
        submit(cluster, Command::SetPolicy(policy)).await;
        sleep(LOCK / 5).await;
        assert!(is_kept(cluster, old), "a mistyped rule can be undone, by default");
        submit(cluster, Command::SetPolicy(Policy { grace: Some(LOCK), ..policy })).await;
        sleep(LOCK * 7 / 10).await;
        assert!(cluster.ledger().snapshots().get(old).is_none() && is_kept(cluster, old));
        submit(cluster, Command::SetLock(LOCK * 2)).await;
        sleep(LOCK).await;
        assert!(is_kept(cluster, old));
        sleep(LOCK / 2).await;
        assert!(!is_kept(cluster, old));
        let ledger = cluster.ledger();
        let of_cluster =
            ledger.audit().trails[&Actor::Cluster].events.iter().map(|event| event.snapshots.clone());
        assert_eq!(Vec::from_iter(of_cluster), vec![Some(("web".into(), vec![old])); 2]);
        Ok(())
    });
}

#[test]
fn a_copy_of_any_nodes_certificate_destroys_nothing_under_a_lock() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let snapshot = host.back_up(&Tree::of(0..8)).await?;
        submit(cluster, Command::SetLock(LOCK)).await;
        let (writer, epoch, ledger) = (WriterId(1), Epoch(0), cluster.ledger());
        let packs: PackSet = ledger.packs().iter().map(|(pack, _)| pack).collect();
        let steps = [
            Command::Condemn { collector: writer, victims: packs },
            Command::Retire { collector: writer, epoch, survivors: None },
            Command::Swap { writer, inputs: Vec::new(), outputs: Vec::new() },
            Command::MoveSlots(Vec::new()),
        ];
        for step in steps.clone() {
            assert_eq!(
                cluster.admin.ledger.submit(step).await.map_err(|error| error.kind),
                Err(ErrorKind::Denied)
            );
        }
        let leader = cluster.leader().unwrap();
        for node in ledger.map().members() {
            let thief = cluster.world.start(&format!("thief{}", node.id), Principal::Node(node.id));
            let thief = LedgerClient::new(thief.env(), vec![leader.process.endpoint()]);
            let before = thief.ask(GetPosition).await?;
            let moved = cairn_ledger::NodeSpec { address: "thief:1".into(), ..node.spec.clone() };
            let others = [
                Command::Reject(ledger.packs().iter().map(|(pack, _)| pack).collect()),
                Command::Forget(vec![snapshot]),
                Command::Discard { grace: Duration::ZERO },
                Command::SetLock(Duration::ZERO),
                Command::SetPolicy(Policy::default()),
                Command::Drain(node.id),
                Command::Filled { node: node.id, as_of: before },
                Command::AddNode(moved),
            ];
            for command in steps.iter().cloned().chain(others) {
                assert!(thief.submit(command.clone()).await.is_err(), "{command:?}");
            }
            assert_eq!(thief.ask(GetPosition).await?, before, "something was logged");
        }
        Ok(())
    });
}

/// The verdict is false, and a forged copy stands ready to take the true one's place.
#[test]
fn a_pack_that_the_admin_rejects_is_never_offered_again_and_outlasts_the_lock() {
    for rejected_at in [None, Some("collect.copied"), Some("collect.rescued")] {
        scenario(Blueprint::new(6), async |cluster, host| {
            let (forger, tree) = (cluster.enrol("forger").await, Tree::of([8]));
            let good = plant(cluster, &host, &[sealed(&host, 8), sealed(&host, 16)]).await?;
            let snapshot = host.back_up(&tree).await?;
            let mut forgery = [sealed(&forger, 8)];
            forgery[0].1[100] ^= 1;
            plant(cluster, &forger, &forgery).await?;
            submit(cluster, Command::SetLock(LOCK)).await;
            let reject = async || drop(submit(cluster, Command::Reject(vec![good])).await);
            if let Some(step) = rejected_at {
                let mut stop = cluster.world.stop_at(step);
                tokio::join!(purge(cluster), async {
                    stop.reached().await;
                    reject().await;
                    drop(stop);
                });
            } else {
                reject().await;
            }
            submit(cluster, Command::MarkFound(vec![good])).await;
            submit(cluster, Command::SetLock(LOCK * 2)).await;
            submit(cluster, Command::SetLock(Duration::ZERO)).await;
            sleep(LOCK * 3 / 2).await;
            reject().await;
            assert_eq!(cluster.recover(true).await, Ok(vec![]));
            let cluster = &cluster.reconnected();
            purge(cluster).await;
            let ledger = cluster.ledger();
            assert!(ledger.packs().is_live(good) && !ledger.packs().is_offered(good), "{rejected_at:?}");
            host.restore(snapshot, &tree).await?;

            sleep(LOCK).await;
            purge(cluster).await;
            assert!(!cluster.ledger().packs().is_live(good), "{rejected_at:?}");
            Ok(())
        });
    }
}

#[test]
fn a_snapshot_whose_packs_the_admin_rejects_under_a_lock_survives_purges_and_drains() {
    scenario(Blueprint::new(8), async |cluster, host| {
        let tree = Tree::of(0..20);
        let snapshot = host.back_up(&tree).await?;
        submit(cluster, Command::SetLock(LOCK * 100)).await;
        let packs = Vec::from_iter(cluster.ledger().packs().iter().map(|(pack, _)| pack));
        submit(cluster, Command::Reject(packs.clone())).await;
        submit(cluster, Command::Forget(vec![snapshot])).await;
        for node in [NodeId(8), NodeId(7)] {
            submit(cluster, Command::Drain(node)).await;
            let is_removed = async || cluster.ledger().map().members().all(|member| member.id != node);
            cluster.until("the node is drained", is_removed).await;
            purge(cluster).await;
        }
        assert!(packs.iter().all(|&pack| cluster.ledger().packs().is_live(pack)));
        submit(cluster, Command::Undelete(vec![snapshot])).await;
        host.restore(snapshot, &tree).await
    });
}

#[test]
fn a_recovery_without_some_nodes_cannot_end_while_a_locked_snapshot_needs_them() {
    World::run(1, async |world| {
        let (cluster, _) = backed_up(&world, &Tree::of(0..20)).await;
        let all = cluster.ledger().snapshots().iter().map(|snapshot| snapshot.id).collect();
        let away = one_too_many(&cluster).await;
        submit(&cluster, Command::SetLock(LOCK * 100)).await;
        submit(&cluster, Command::Forget(all)).await;
        switch_off(&cluster, &away).await;
        assert_eq!(cluster.recover(true).await.map_err(|error| error.kind), Err(ErrorKind::Denied));
        assert!(cluster.ledger().recovery().is_some());
    });
}

#[test]
fn operators_and_the_record_survive_a_recovery_and_a_clock_set_back_prolongs_no_credential() {
    scenario(Blueprint::new(3), async |cluster, _| {
        let add = async |cluster: &TestCluster, name: &str, valid_for| {
            let spec = OperatorSpec {
                nonce: 1,
                name: name.into(),
                role: OperatorRole::Manage,
                folder: None,
                valid_for,
            };
            let Outcome::Operator(principal) = submit(cluster, Command::AddOperator(spec)).await else {
                panic!()
            };
            principal
        };
        let operators = [
            add(cluster, "ann", None).await,
            add(cluster, "bob", None).await,
            add(cluster, "cy", Some(LOCK)).await,
        ];
        submit(cluster, Command::RevokeOperator("bob".into())).await;
        let before = cluster.ledger().audit().trails[&Actor::Admin].events.clone();
        cluster.recover(true).await?;
        let cluster = cluster.reconnected();
        let is_admitted = async |principal| {
            let process = cluster.world.start(&format!("operator{}", cluster.world.dice().roll()), principal);
            let seeds = vec![cluster.leader().unwrap().process.endpoint()];
            LedgerClient::new(process.env(), seeds).submit(Command::Forget(Vec::new())).await.is_ok()
        };
        let admitted = async || futures::future::join_all(operators.map(&is_admitted)).await;
        assert_eq!(admitted().await, [true, false, true]);
        assert_eq!(cluster.ledger().audit().trails[&Actor::Admin].events.take(before.len()), before);
        // The old ledger may have issued the next number, and nobody could revoke that one.
        assert!(!is_admitted(Principal::Operator { id: 4, role: OperatorRole::Manage }).await);
        assert!(is_admitted(add(&cluster, "di", None).await).await);

        cluster.machines().iter().for_each(|machine| machine.process.jump_clock(-YEAR_MS));
        sleep(LOCK).await;
        assert_eq!(admitted().await, [true, false, false]);
        Ok(())
    });
}

#[test]
fn a_restart_in_a_quiet_cluster_brings_back_no_lock_or_grace_and_costs_an_hour_of_them_at_most() {
    let hours = |count| Duration::from_hours(count);
    for (lock, grace) in [(LOCK, Duration::ZERO), (Duration::ZERO, LOCK), (hours(3), Duration::ZERO)] {
        scenario(Blueprint::new(1), async |cluster, host| {
            let snapshot = host.back_up(&Tree::of(0..8)).await?;
            submit(cluster, Command::SetPolicy(Policy { grace: Some(grace), ..Policy::default() })).await;
            submit(cluster, Command::SetLock(lock)).await;
            submit(cluster, Command::Forget(vec![snapshot])).await;
            let (before, after) = if lock > LOCK { (hours(2), hours(1)) } else { (LOCK, Duration::ZERO) };
            sleep(before + LOCK / 10).await;
            cluster.restart(cluster.leader().unwrap().id);
            sleep(after + LOCK / 10).await;
            submit(cluster, Command::Discard { grace }).await;
            assert!(!is_kept(cluster, snapshot), "{lock:?} {grace:?}");
            Ok(())
        });
    }
}

#[test]
fn under_a_lock_a_restore_goes_on_whichever_two_nodes_are_down() {
    World::run(1, async |world| {
        let mut blueprint = Blueprint::new(6);
        blueprint.settings.code = "4+2".parse().unwrap();
        let cluster = TestCluster::start(&world, blueprint).await;
        let (host, tree) = (cluster.enrol("web").await, Tree::of(0..20));
        let snapshot = host.back_up(&tree).await.unwrap();
        submit(&cluster, Command::SetLock(LOCK)).await;
        for pair in (1..=6).flat_map(|one| (1..one).map(move |other| [NodeId(one), NodeId(other)])) {
            cluster.until_healthy().await;
            pair.iter().for_each(|&node| cluster.machine(node).process.crash());
            host.restore(snapshot, &tree).await.unwrap();
            pair.iter().for_each(|&node| cluster.restart(node));
        }
        // During an election the index moves to other servers, so its two go once more while a third node leads.
        let servers = loop {
            cluster.until_healthy().await;
            let (map, leader) = (cluster.ledger().map().clone(), cluster.leader().unwrap().id);
            let serves = |&node: &NodeId| map.ranges_served_by(node).next().is_some();
            if !serves(&leader) {
                break Vec::from_iter((1..=6).map(NodeId).filter(serves));
            }
            cluster.stop(leader).await;
            cluster.restart(leader);
        };
        servers.iter().for_each(|&node| cluster.machine(node).process.crash());
        host.restore(snapshot, &tree).await.unwrap();
        assert!(world.net().calls().contains_key("index.search"), "an index server always answered");
    });
}

#[test]
fn a_rejected_pack_that_no_snapshot_needs_leaves_a_locked_cluster_healthy() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let pack = plant(cluster, &host, &[sealed(&host, 8)]).await?;
        submit(cluster, Command::SetLock(LOCK * 100)).await;
        submit(cluster, Command::Reject(vec![pack])).await;
        sleep(Duration::from_secs(20)).await;
        purge(cluster).await;
        sleep(Duration::from_secs(20)).await;
        assert!(cluster.is_healthy().await && cluster.ledger().packs().is_live(pack));
        Ok(())
    });
}
