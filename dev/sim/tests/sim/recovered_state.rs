//! What a new ledger keeps of the old one, and what it says while it is being made.

use std::{sync::Arc, time::Duration};

use cairn_core::{ErrorKind, HostId, NodeId, Principal, SnapshotId, Timestamp};
use cairn_ledger::{
    Command, Ledger, NodeState, Wholeness, WriterPacks, messages::GetStatus, queries::GetLosses,
};
use cairn_node::LEDGER_FOLDER;
use cairn_recovery::Survey;
use cairn_sim::{Blueprint, Machine, TestCluster, Tree, World};
use tokio::time::{sleep, timeout};

use crate::{
    collection::{plant, scenario, sealed},
    health::unreadable::{backed_up, one_too_many, switch_off},
};

const SECOND: Duration = Duration::from_secs(1);

fn listed(cluster: &TestCluster) -> Vec<SnapshotId> {
    cluster.ledger().snapshots().iter().map(|snapshot| snapshot.id).collect()
}

/// The host of each live pack.
fn uploaders(ledger: &Ledger) -> Vec<Option<HostId>> {
    ledger.packs().iter().map(|(pack, _)| ledger.packs().of_writer(pack.writer()).unwrap().host).collect()
}

#[test]
fn a_snapshot_that_was_forgotten_while_a_node_was_away_stays_forgotten() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
        let host = cluster.enrol("web").await;
        let (unwanted, kept) =
            (host.back_up(&Tree::of(0..8)).await.unwrap(), host.back_up(&Tree::of(8..16)).await.unwrap());
        let ledger = cluster.ledger();
        let record = ledger.snapshots().get(unwanted).unwrap().object;
        let away = ledger.map().group(record.group).unwrap().slots[0].node;
        cluster.machine(away).process.lose_power();
        cluster.forget(vec![unwanted]).await.unwrap();
        cluster.collect().await.unwrap();
        assert_eq!(cluster.recover(true).await, Ok(vec![]));

        cluster.restart(away);
        assert_eq!(cluster.recover(true).await, Ok(vec![]));
        assert_eq!(listed(&cluster), [kept]);
    });
}

#[test]
fn packs_keep_their_hosts_and_their_rejection() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        for (name, files) in [("web", 0..8), ("db", 8..16)] {
            cluster.enrol(name).await.back_up(&Tree::of(files)).await.unwrap();
        }
        let (rejected, _) = cluster.ledger().packs().iter().next().unwrap();
        cluster.admin.ledger.submit(Command::Reject(vec![rejected])).await.unwrap();
        let before = uploaders(&cluster.ledger());
        assert!(before.contains(&Some(HostId(1))) && before.contains(&Some(HostId(2))));

        cluster.recover(true).await.unwrap();
        sleep(SECOND * 30).await;
        let ledger = cluster.ledger();
        assert_eq!(uploaders(&ledger), before);
        assert!(ledger.packs().lost().contains(&rejected) && !ledger.packs().may_be_found(rejected));
    });
}

#[test]
fn without_the_old_ledger_a_pack_is_its_snapshots_hosts_or_nobodys() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let host = cluster.enrol("web").await;
        host.back_up(&Tree::of(1..4)).await.unwrap();
        let mut stop = world.stop_at("backup.pack_stored");
        let _ = host.start_backup(Tree::of(9..12).into());
        stop.reached().await.crash();
        for machine in cluster.machines() {
            machine.process.crash();
            let paths = machine.drive.files().into_iter().map(|(path, _)| path);
            paths
                .filter(|path| path.starts_with(LEDGER_FOLDER))
                .for_each(|path| machine.drive.lose_file(&path));
        }
        cluster.machines().iter().for_each(|machine| cluster.restart(machine.id));

        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        let ledger = cluster.ledger();
        let mut hosts = uploaders(&ledger);
        hosts.dedup();
        assert_eq!(hosts, [ledger.hosts().named("web").map(|host| host.id), Some(WriterPacks::UNKNOWN_HOST)]);
        assert_eq!(ledger.snapshots().unverified().count(), 1, "nobody knows which packs are gone");
    });
}

#[test]
fn nodes_that_were_given_up_stay_so_through_a_recovery_and_can_still_bring_their_packs_back() {
    World::run(1, async |world| {
        let tree = Tree::of(0..20);
        let (cluster, host) = backed_up(&world, &tree).await;
        let away = one_too_many(&cluster).await;
        switch_off(&cluster, &away).await;
        for command in away.iter().flat_map(|&node| [Command::Drain(node), Command::GiveUp(node)]) {
            cluster.admin.ledger.submit(command).await.unwrap();
        }
        let (old, snapshots) = (cluster.ledger(), listed(&cluster));
        assert_eq!(cluster.recover(true).await.as_ref(), Ok(&snapshots));
        sleep(SECOND * 60).await;
        let new = cluster.ledger();
        assert!(away.iter().all(|&node| new.map().is_gone(node)));
        assert_eq!((new.level(), new.map().client_level), (old.level(), old.map().client_level));
        assert_eq!(new.hosts().jobs(), old.hosts().jobs());

        away.iter().for_each(|&node| cluster.restart(node));
        assert_eq!(cluster.recover(true).await, Ok(vec![]));
        host.restore(snapshots[0], &tree).await.unwrap();
    });
}

#[test]
fn a_collection_that_spans_a_recovery_says_so_at_once() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        cluster.enrol("web").await.back_up(&Tree::of(0..8)).await.unwrap();
        let mut stop = world.stop_at("collect.marked");
        let recovery = async {
            stop.reached().await;
            cluster.recover(true).await.unwrap();
        };
        let (collected, ()) = tokio::join!(biased; timeout(SECOND * 20, cluster.collect()), recovery);
        let error = collected.expect("it ends soon").unwrap_err();
        assert!(error.is(ErrorKind::Denied) && error.message.contains("`cairn recover`"), "{error}");
    });
}

#[test]
fn a_node_that_has_yet_to_open_its_log_is_waited_for() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        cluster.restart(NodeId(2));
        let slow = cluster.machine(NodeId(2));
        slow.process.set_work_delay(SECOND * 5);
        let seeds = cluster.machines().iter().map(|machine| machine.process.endpoint()).collect();
        let survey = Survey::hold(&cluster.admin.env, seeds).await.unwrap();
        assert_eq!(survey.endpoints().len(), 3);
    });
}

#[test]
fn a_recovery_that_was_stopped_after_moving_one_node_goes_on_without_anew() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
        let snapshot = cluster.enrol("web").await.back_up(&Tree::of(0..8)).await.unwrap();
        let ((process, outcome), mut stop) =
            (cluster.start_recovery(true), world.stop_at("recovery.planned"));
        // The old ledger mustn't be halted, but keep its majority.
        world.net().set_without_ledger(process.name(), true);
        let cut_off = async {
            stop.reached().await;
            world.net().set_without_ledger(process.name(), false);
            (1..6).for_each(|node| world.net().cut(process.name(), &format!("node{node}")));
            drop(stop);
        };
        assert!(tokio::join!(biased; outcome, cut_off).0.is_err());

        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        assert_eq!(listed(&cluster), [snapshot]);
    });
}

#[test]
fn a_recovery_with_too_few_nodes_to_write_changes_nothing() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        cluster.enrol("web").await.back_up(&Tree::of(0..8)).await.unwrap();
        let old = cluster.ledger().id();
        [NodeId(2), NodeId(3)].iter().for_each(|&node| cluster.machine(node).process.crash());
        let error = timeout(SECOND * 5, cluster.recover(true)).await.expect("it ends soon").unwrap_err();
        assert!(error.message.contains("empty data/"), "{error}");
        assert_eq!(cluster.ledger().id(), old);

        cluster.machine(NodeId(2)).drive.wipe();
        cluster.restart(NodeId(2));
        assert_eq!(cluster.recover(true).await, Ok(vec![]));
        assert_eq!(listed(&cluster).len(), 1);
    });
}

#[test]
fn a_recovery_keeps_jobs_that_take_many_messages() {
    World::run(1, async |world| {
        let configure = Arc::new(|config: &mut cairn_node::Config| config.ledger.part_bytes = 1 << 20);
        let cluster = TestCluster::start(&world, Blueprint { configure, ..Blueprint::new(1) }).await;
        let note = bytes::Bytes::from(vec![1; cairn_format::snapshot::MAX_NOTE_BYTES]);
        for source in (0..1500).map(cairn_core::SourceId) {
            let (label, reason) = (note.clone(), note.clone());
            let failure = Command::NoteFailure { source, writer: None, label, reason };
            cluster.admin.ledger.submit(failure).await.unwrap();
        }
        let old = cluster.ledger();
        assert!(
            cairn_env::wire::encode(&old.remnant()).len() < 10_000,
            "every node sends this in one message"
        );
        cluster.recover(true).await.unwrap();
        assert!(world.net().calls()["ledger.part"] > 1);
        assert!(cluster.ledger().hosts().jobs() == old.hosts().jobs());
    });
}

#[test]
fn a_recovery_vouches_for_the_snapshots_only_if_it_finds_every_pack() {
    for is_lost in [false, true] {
        scenario(Blueprint::new(3), async move |cluster, host| {
            host.back_up(&Tree::of([1])).await?;
            let images: Vec<_> = cluster.machines().iter().map(|machine| machine.drive.image()).collect();
            plant(cluster, &host, &[sealed(&host, 1), sealed(&host, 8)]).await?;
            sleep(SECOND).await;
            for (machine, image) in cluster.machines().iter().zip(&images).filter(|_| is_lost) {
                machine.process.crash();
                let paths = machine.drive.files().into_iter().map(|(path, _)| path);
                for path in paths.filter(|path| !path.starts_with(LEDGER_FOLDER)) {
                    if !machine.drive.put_back(&path, image) {
                        machine.drive.lose_file(&path);
                    }
                }
                cluster.restart(machine.id);
            }
            cluster.recover(true).await?;
            sleep(SECOND * 30).await;
            assert_eq!(cluster.ledger().snapshots().unverified().count(), usize::from(is_lost));
            Ok(())
        });
    }
}

#[test]
fn a_snapshot_on_unverified_copies_is_not_called_whole_before_or_after_a_recovery_and_garbage_keeps_its_date()
{
    scenario(Blueprint::new(3), async |cluster, host| {
        let lost = plant(cluster, &host, &[sealed(&host, 8)]).await?;
        let snapshot = host.back_up(&Tree::of([8])).await?;
        plant(cluster, &host, &[sealed(&host, 8), sealed(&host, 16)]).await?;
        let admin = &cluster.admin.ledger;
        admin.submit(Command::Reject(vec![lost])).await?;
        let first_loss = admin.ask(GetLosses { parent: None }).await?.last_loss;
        let unverified = async |cluster: &TestCluster| {
            let summary = async || cluster.admin.ledger.ask(GetStatus).await.unwrap().summary;
            cluster.until("the loss is assessed", async || !summary().await.is_assessing).await;
            summary().await.unverified_snapshots
        };
        assert_eq!(unverified(cluster).await, 1);
        assert_eq!(admin.snapshots(None, snapshot..=snapshot).await?[0].1, Wholeness::Unassessed);
        // The lost pack goes, and with it all that would show a later assessment that there is a doubt.
        cluster.collect().await?;
        sleep(SECOND * 30).await;
        assert!(!cluster.ledger().packs().is_live(lost));
        let (dated, _) = cluster.ledger().packs().iter().next().unwrap();
        admin.submit(Command::NoteGarbage { packs: vec![dated], seen: Timestamp(7) }).await?;

        cluster.recover(true).await?;
        let cluster = &cluster.reconnected();
        assert_eq!(unverified(cluster).await, 1);
        assert_eq!(cluster.ledger().garbage().since(dated), Some(Timestamp(7)));
        for (loss, left) in [(first_loss, 1), (cluster.ledger().snapshots().last_loss(), 0)] {
            cluster.admin.ledger.submit(Command::Verified { loss, snapshots: vec![snapshot] }).await?;
            assert_eq!(unverified(cluster).await, left);
        }
        Ok(())
    });
}

#[test]
fn what_a_working_ledger_confirms_during_a_recovery_is_kept() {
    for step in ["recovery.approved", "recovery.planned"] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
            let snapshot = cluster.enrol("web").await.back_up(&Tree::of(0..8)).await.unwrap();
            let mut stop = world.stop_at(step);
            let meanwhile = async {
                stop.reached().await;
                let forgotten = cluster.forget(vec![snapshot]).await;
                drop(stop);
                forgotten.is_ok()
            };
            let (recovered, was_confirmed) = tokio::join!(biased; cluster.recover(true), meanwhile);
            assert_eq!(recovered, Ok(vec![]));
            assert_eq!(listed(&cluster).is_empty(), was_confirmed, "at {step}");
            assert_eq!(was_confirmed, step == "recovery.approved");
        });
    }
}

#[test]
fn an_old_majority_that_was_drained_behind_a_cut_is_taken_back_with_its_backups() {
    World::run(1, async |world| {
        let mut blueprint = Blueprint::new(13);
        blueprint.settings.code = cairn_core::Code { data: 4, parity: 2 };
        let cluster = TestCluster::start(&world, blueprint).await;
        let (host, tree) = (cluster.enrol("web").await, Tree::of(0..20));
        sleep(SECOND * 60).await;
        let voters = cluster.admin.ledger.ask(GetStatus).await.unwrap().voters;
        // The others keep no ledger on their disks, so after a restart they remember none.
        let others = cluster.machines().into_iter().map(|it| it.id).filter(|node| !voters.contains(node));
        let away = Vec::from_iter(voters.iter().copied().take(3).chain(others.take(4)));
        let (far, near): (Vec<_>, Vec<_>) =
            cluster.machines().into_iter().partition(|it| away.contains(&it.id));
        let names =
            |machines: &[Machine]| Vec::from_iter(machines.iter().map(|it| it.process.name().clone()));
        let (far_names, near_names) = (names(&far), names(&near));
        world.net().partition(&far_names, &near_names);
        // The hosts reach both sides, so the backup comes first.
        near.iter().for_each(|machine| machine.process.crash());
        let snapshot = host.back_up(&tree).await.unwrap();
        far.iter().for_each(|machine| machine.process.crash());
        near.iter().for_each(|machine| cluster.restart(machine.id));
        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        cluster.give_up_the_absent().await;
        let cluster = cluster.reconnected();
        for command in away.iter().flat_map(|&node| [Command::Drain(node), Command::GiveUp(node)]) {
            cluster.admin.ledger.submit(command).await.unwrap();
        }
        let is_removed = |&node| cluster.ledger().map().node(node).unwrap().state == NodeState::Removed;
        cluster.until("they are removed", async || away.iter().all(is_removed)).await;

        away.iter().for_each(|&node| cluster.restart(node));
        world.net().heal();
        sleep(SECOND * 20).await;
        let rescuer = world.start("rescuer", Principal::Admin).env();
        let refusal = Survey::hold(&rescuer, vec![near[0].process.endpoint()]).await.err().unwrap();
        assert!(
            far_names.iter().all(|name| refusal.message.contains(&format!("--node {name}"))),
            "{refusal}"
        );
        assert_eq!(cluster.recover(true).await, Ok(vec![]));
        host.restore(snapshot, &tree).await.unwrap();
    });
}

#[test]
fn a_recovery_that_cannot_halt_a_working_ledger_replaces_nothing() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(7)).await;
        sleep(SECOND * 60).await;
        let (old, (process, outcome)) = (cluster.ledger().id(), cluster.start_recovery(true));
        world.net().cut(process.name(), cluster.leader().unwrap().process.name());
        let error = outcome.await.unwrap_err();
        assert!(error.message.contains("reaches the leader"), "{error}");
        assert_eq!(cluster.ledger().id(), old);
    });
}
