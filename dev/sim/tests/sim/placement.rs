//! In a large ledger, the nodes that don't vote have only the placement.

use std::{sync::Arc, time::Duration};

use cairn_core::{Code, Level, NodeId, SnapshotId};
use cairn_ledger::{
    Command, LOST_LEDGER_HOLD, Ledger, Policy,
    messages::{GetStatus, Routed, ToLeader},
    queries::ListSnapshots,
};
use cairn_sim::{Blueprint, Host, TestCluster, Tree, World};
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const PART_FILE: &str = "ledger/part";

struct Split {
    cluster: TestCluster,
    host: Host,
    first: SnapshotId,
    voters: Vec<NodeId>,
    observer: NodeId,
}

impl Split {
    async fn start(world: &World) -> Self {
        Self::founded_at(Level::NEWEST, world).await
    }

    /// Every pack has a shard on every node. The observer's log has the first state, as a former voter's has an old one.
    async fn founded_at(level: Level, world: &World) -> Self {
        let mut blueprint = Blueprint::new(6);
        blueprint.settings.code = Code { data: 1, parity: 5 };
        blueprint.configure = Arc::new(|config| {
            (config.ledger.snapshots_on_every_node, config.ledger.voter_patience) = (0, SECOND * 20);
        });
        let cluster = TestCluster::start_at(level, world, blueprint).await;
        cluster.until("the level has risen", async || cluster.ledger().level() == Level::NEWEST).await;
        let host = cluster.enrol("web").await;
        let first = host.back_up(&Tree::of(0..4)).await.unwrap();
        cluster.enrol("db").await;
        let voters = Vec::from_iter(cluster.admin.ledger.ask(GetStatus).await.unwrap().voters);
        let observer = (1..=6).map(NodeId).find(|node| !voters.contains(node)).unwrap();
        let split = Self { cluster, host, first, voters, observer };
        split.until_observer_agrees().await;
        split
    }

    fn observed(&self) -> Ledger {
        self.cluster.machine(self.observer).replica().map(|replica| replica.copy()).unwrap_or_default()
    }

    /// By then it has saved that too.
    async fn until_observer_agrees(&self) {
        let agrees = async || self.observed() == self.cluster.ledger().placement();
        self.cluster.until("the observer has the placement, and nothing else", agrees).await;
        sleep(SECOND).await;
    }

    /// The nodes restart with their shards.
    async fn lose_ledgers(&self, nodes: &[NodeId]) {
        for machine in nodes.iter().map(|&node| self.cluster.machine(node)) {
            machine.process.lose_power();
            let paths = machine.drive.files().into_iter().map(|(path, _)| path);
            paths.filter(|path| path.starts_with("ledger")).for_each(|path| machine.drive.lose_file(&path));
        }
        nodes.iter().for_each(|&node| self.cluster.restart(node));
        sleep(SECOND * 5).await;
    }

    fn whole_fetches(&self) -> usize {
        self.cluster.world.steps()["raft.part_fetched"]
    }
}

#[test]
fn a_restarted_observer_fetches_only_what_it_missed_unless_its_file_is_damaged() {
    World::run(1, async |world| {
        let split @ Split { cluster, host, observer, .. } = &Split::start(&world).await;
        for round in 0..24 {
            host.back_up(&Tree::of(round..round + 2)).await.unwrap();
        }
        split.until_observer_agrees().await;
        let before = split.whole_fetches();
        for (round, is_damaged) in (100..).zip([false, false, false, true, false]) {
            cluster.machine(*observer).process.crash();
            host.back_up(&Tree::of(round..round + 2)).await.unwrap();
            if is_damaged {
                cluster.machine(*observer).drive.rot(PART_FILE, 40);
            }
            cluster.restart(*observer);
            split.until_observer_agrees().await;
            assert_eq!(split.whole_fetches(), before + usize::from(round >= 103));
        }
        // The voters make their changes again from their logs.
        cluster.machines().iter().for_each(|machine| machine.process.crash());
        cluster.machines().iter().for_each(|machine| cluster.restart(machine.id));
        cluster.until_healthy().await;
        split.until_observer_agrees().await;
        assert_eq!(split.whole_fetches(), before + 1);
    });
}

#[test]
fn an_observer_uses_nothing_of_its_file_until_a_voter_has_answered() {
    World::run(1, async |world| {
        let split @ Split { cluster, observer, .. } = &Split::start(&world).await;
        cluster.machine(*observer).process.crash();
        world.net().isolate(&format!("node{observer}"));
        cluster.restart(*observer);
        sleep(SECOND * 10).await;
        assert_eq!(split.observed().records().count(), 0);
        world.net().heal();
        split.until_observer_agrees().await;
    });
}

#[test]
fn an_observer_whose_placement_is_wrong_deletes_nothing_until_it_has_fetched_it_again() {
    World::run(1, async |world| {
        let split @ Split { cluster, observer, .. } = &Split::start(&world).await;
        let replica = cluster.machine(*observer).replica().unwrap().clone();
        replica.confirm().await.unwrap();

        // The voters undo a commit without telling anyone, and so the observer alone has it.
        let (before, fetches) = (cluster.ledger(), split.whole_fetches());
        cluster.admin.ledger.submit(Command::SetQuota { host: "db".into(), bytes: Some(1) }).await.unwrap();
        split.until_observer_agrees().await;
        for &voter in &split.voters {
            cluster.machine(voter).replica().unwrap().advance(|ledger| {
                let position = std::mem::replace(ledger, before.clone()).position();
                ledger.skip_to(position);
            });
        }
        // The voters send the whole placement as of their last anchor.
        for _ in 0..64 {
            cluster.admin.ledger.submit(Command::MARK).await.unwrap();
        }
        sleep(SECOND).await;
        replica.confirm().await.unwrap_err();
        cluster.until("the observer is right again", async || replica.confirm().await.is_ok()).await;
        assert!(split.whole_fetches() > fetches);
        split.until_observer_agrees().await;
    });
}

#[test]
fn an_observer_that_gets_a_seat_takes_the_catalog_and_the_voter_that_it_replaced_gives_it_up() {
    World::run(1, async |world| {
        let mut split = Split::start(&world).await;
        let (cluster, old) = (split.cluster.clone(), split.voters[0]);
        cluster.machine(old).process.lose_power();
        cluster
            .until("the observer has the whole ledger", async || split.observed() == cluster.ledger())
            .await;
        split.host.back_up(&Tree::of(4..8)).await.unwrap();
        // The catalog comes before the seat. A voter that returned in between would keep its own.
        let is_seated =
            async || cluster.admin.ledger.ask(GetStatus).await.is_ok_and(|it| !it.voters.contains(&old));
        cluster.until("the observer has the seat", is_seated).await;

        split.observer = old;
        cluster.restart(old);
        split.until_observer_agrees().await;
        // Its old log is of no more use, and may take long to apply.
        let restores = world.steps()["raft.restoring"];
        cluster.restart(old);
        split.until_observer_agrees().await;
        assert_eq!(world.steps()["raft.restoring"], restores);
        split.host.restore(split.first, &Tree::of(0..4)).await.unwrap();
    });
}

#[test]
fn a_recovery_without_any_voter_keeps_what_the_placement_protects_and_holds_every_snapshot() {
    World::run(1, async |world| {
        let split @ Split { cluster, host, first, voters, .. } = &Split::start(&world).await;
        let hold = Command::AddHold { name: "case".into(), host: None, snapshots: vec![*first] };
        for command in [hold, Command::SetLock(SECOND * 900), Command::RevokeHost("db".into())] {
            cluster.admin.ledger.submit(command).await.unwrap();
        }
        split.until_observer_agrees().await;
        split.lose_ledgers(voters).await;

        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        let ledger = cluster.ledger();
        assert_eq!(ledger.lock().period, SECOND * 900);
        assert!(ledger.hosts().named("db").unwrap().revoked);
        assert!(
            ["case", LOST_LEDGER_HOLD].iter().all(|&name| ledger.holds().0[name].snapshots.contains(first))
        );
        host.restore(*first, &Tree::of(0..4)).await.unwrap();
    });
}

#[test]
fn a_recovery_without_any_voter_keeps_the_usage_that_quotas_count() {
    World::run(1, async |world| {
        let split @ Split { cluster, voters, .. } = &Split::start(&world).await;
        let usage = |ledger: Ledger| ledger.charges().of(ledger.hosts().named("web").unwrap().id);
        let before = usage(cluster.ledger());
        assert!(before > 0);
        split.lose_ledgers(voters).await;

        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        assert_eq!(usage(cluster.ledger()), before);
    });
}

#[test]
fn a_recovery_from_an_old_catalog_and_a_later_placement_undoes_no_undelete() {
    World::run(1, async |world| {
        let split @ Split { cluster, host, first, voters, .. } = &Split::start(&world).await;
        cluster.admin.ledger.submit(Command::Forget(vec![*first])).await.unwrap();
        // A log notes that an entry is committed only with a later one.
        sleep(SECOND).await;
        cluster.enrol("mail").await;
        split.until_observer_agrees().await;
        cluster.machine(voters[0]).process.crash();
        cluster.admin.ledger.submit(Command::Undelete(vec![*first])).await.unwrap();
        split.until_observer_agrees().await;
        split.lose_ledgers(&voters[1..]).await;
        cluster.restart(voters[0]);
        sleep(SECOND * 5).await;

        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        assert!(cluster.ledger().snapshots().get(*first).is_some(), "it is in the trash again");
        host.restore(*first, &Tree::of(0..4)).await.unwrap();
    });
}

#[test]
fn a_copy_from_before_the_upgrade_costs_a_recovery_none_of_the_noted_hosts() {
    World::run(1, async |world| {
        let split @ Split { cluster, voters, observer, .. } = &Split::founded_at(Level::FOURTH, &world).await;
        cluster.admin.ledger.submit(Command::RevokeHost("web".into())).await.unwrap();
        split.until_observer_agrees().await;
        sleep(SECOND * 5).await;
        cluster.machine(*observer).process.crash();
        split.lose_ledgers(voters).await;
        cluster.restart(*observer);
        sleep(SECOND * 5).await;

        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        let ledger = cluster.ledger();
        let revoked = ["web", "db"].map(|name| ledger.hosts().named(name).map(|host| host.revoked));
        assert_eq!(revoked, [Some(true), Some(false)]);
    });
}

#[test]
fn a_recovery_without_any_voter_uses_the_placement_that_a_restarted_node_has_saved() {
    World::run(1, async |world| {
        let split @ Split { cluster, host, first, voters, observer } = &Split::start(&world).await;
        let hold = Command::AddHold { name: "case".into(), host: None, snapshots: vec![*first] };
        for command in [hold, Command::SetLock(SECOND * 900), Command::SetDailyFloor(30)] {
            cluster.admin.ledger.submit(command).await.unwrap();
        }
        split.until_observer_agrees().await;
        let kept = |ledger: Ledger| {
            let usage = ledger.charges().of(ledger.hosts().named("web").unwrap().id);
            (
                ledger.lock().period,
                ledger.holds().0.get("case").cloned(),
                ledger.retention().daily_floor,
                usage,
            )
        };
        let before = kept(cluster.ledger());
        cluster.machine(*observer).process.lose_power();
        split.lose_ledgers(voters).await;
        cluster.restart(*observer);
        sleep(SECOND * 5).await;

        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        assert_eq!(kept(cluster.ledger()), before);
        host.restore(*first, &Tree::of(0..4)).await.unwrap();
    });
}

#[test]
fn a_recovery_without_a_catalog_names_a_snapshot_whose_record_is_lost_and_waits_for_the_admin() {
    World::run(1, async |world| {
        let split @ Split { cluster, host, voters, observer, .. } = &Split::start(&world).await;
        let lost = host.back_up(&Tree::of(4..8)).await.unwrap();
        split.until_observer_agrees().await;
        for machine in cluster.machines() {
            machine.process.lose_power();
            let paths = machine.drive.files().into_iter().map(|(path, _)| path);
            paths.filter(|path| path.starts_with("store")).for_each(|path| machine.drive.lose_file(&path));
        }
        cluster.restart(*observer);
        split.lose_ledgers(voters).await;

        for _ in 0..2 {
            let refusal = cluster.recover(false).await.unwrap_err();
            assert!(refusal.message.contains(&lost.to_string()), "{refusal}");
        }
        cluster
            .reconnected()
            .admin
            .ledger
            .submit(Command::ReleaseHold(LOST_LEDGER_HOLD.into()))
            .await
            .unwrap();
        assert_eq!(cluster.recover(false).await, Ok(vec![]));
    });
}

#[test]
fn a_recovery_with_no_ledger_and_no_placement_keeps_the_protections_that_a_node_has_noted() {
    World::run(1, async |world| {
        let split @ Split { cluster, host, first, .. } = &Split::start(&world).await;
        let hold = Command::AddHold { name: "case".into(), host: Some("web".into()), snapshots: vec![] };
        let policy = Command::SetPolicy(Policy { keep_daily: 9, ..Policy::default() });
        for command in [hold, policy, Command::SetLock(SECOND * 900)] {
            cluster.admin.ledger.submit(command).await.unwrap();
        }
        split.until_observer_agrees().await;
        split.lose_ledgers(&Vec::from_iter((1..=6).map(NodeId))).await;

        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        let ledger = cluster.ledger();
        assert_eq!((ledger.lock().period, ledger.retention().fleet.keep_daily), (SECOND * 900, 9));
        assert_eq!(ledger.holds().on(&ledger.snapshots().get(*first).unwrap()), Some("case"));
        assert!(ledger.holds().0[LOST_LEDGER_HOLD].snapshots.contains(first));
        host.restore(*first, &Tree::of(0..4)).await.unwrap();
    });
}

#[test]
fn voters_that_went_back_in_time_do_not_overwrite_the_saved_placement() {
    World::run(1, async |world| {
        let split @ Split { cluster, host, voters, observer, .. } = &Split::start(&world).await;
        let pass_an_anchor = async || {
            for _ in 0..64 {
                cluster.admin.ledger.submit(Command::MARK).await.unwrap();
            }
            split.until_observer_agrees().await;
        };
        pass_an_anchor().await;
        let images = Vec::from_iter(voters.iter().map(|&voter| cluster.machine(voter).drive.image()));
        host.back_up(&Tree::of(4..8)).await.unwrap();
        pass_an_anchor().await;
        let usage = |ledger: Ledger| ledger.charges().of(ledger.hosts().named("web").unwrap().id);
        let (before, fetches) = (usage(cluster.ledger()), split.whole_fetches());

        cluster.machines().iter().for_each(|machine| machine.process.lose_power());
        voters.iter().zip(&images).for_each(|(&voter, image)| cluster.machine(voter).drive.roll_back(image));
        cluster.machines().iter().for_each(|machine| cluster.restart(machine.id));
        cluster
            .until("the observer has the earlier placement", async || split.whole_fetches() > fetches)
            .await;
        sleep(SECOND * 5).await;
        cluster.machine(*observer).process.lose_power();
        cluster.restart(*observer);
        sleep(SECOND * 5).await;

        // Only the saved placement knows what the second backup was charged.
        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        assert_eq!(usage(cluster.ledger()), before);
    });
}

#[test]
fn an_observer_sends_an_earlier_releases_listing_to_the_leader() {
    World::run(1, async |world| {
        let Split { cluster, observer, .. } = &Split::start(&world).await;
        let listing = ListSnapshots { host: None, ids: SnapshotId(0)..=SnapshotId(u64::MAX), only: None };
        let request = ToLeader { level: Level::FLOOR, ..ToLeader::new(None, listing) };
        let answer = cluster.admin.env.call(&cluster.machine(*observer).process.endpoint(), &request).await;
        assert!(matches!(answer, Ok(Routed::Redirect(Some(_)))));
    });
}

#[test]
fn a_recovery_with_every_voter_behind_a_cut_holds_everything_also_after_the_merge() {
    World::run(1, async |world| {
        let mut blueprint = Blueprint::new(11);
        blueprint.configure = Arc::new(|config| config.ledger.snapshots_on_every_node = 0);
        let cluster = TestCluster::start(&world, blueprint).await;
        let (host, tree) = (cluster.enrol("web").await, Tree::of(0..4));
        let snapshot = host.back_up(&tree).await.unwrap();
        cluster.enrol("db").await;
        sleep(SECOND * 5).await;
        let voters = cluster.admin.ledger.ask(GetStatus).await.unwrap().voters;
        let side = |votes| {
            let nodes = (1..=11).map(NodeId).filter(|node| voters.contains(node) == votes);
            Vec::from_iter(nodes.map(|node| format!("node{node}")))
        };
        world.net().partition(&side(true), &[side(false), vec!["rescuer.*".into()]].concat());
        // It replaces the ledger, but can end only if the shards happen to lie on its side.
        let wish = cairn_recovery::Wish { anew: true, gone: side(true)[..1].to_vec() };
        if let Err(refusal) = cluster.recover_with(wish).await {
            assert!(refusal.message.contains("whose records weren't found"), "{refusal:?}");
        }

        world.net().heal();
        assert_eq!(cluster.recover(true).await, Ok(vec![]));
        assert!(cluster.ledger().holds().0[LOST_LEDGER_HOLD].snapshots.contains(&snapshot));
        host.restore(snapshot, &tree).await.unwrap();
    });
}

#[test]
fn a_node_that_is_slow_to_restart_in_a_recovery_causes_no_hold() {
    World::run(1, async |world| {
        let Split { cluster, observer, .. } = Split::start(&world).await;
        let mut halted = world.stop_at("recovery.halted");
        let delay = async {
            halted.reached().await;
            cluster.machine(observer).process.crash();
            drop(halted);
            sleep(SECOND * 8).await;
            cluster.restart(observer);
        };
        assert_eq!(tokio::join!(cluster.recover(true), delay).0, Ok(vec![]));
        assert!(cluster.ledger().holds().0.is_empty());
    });
}
