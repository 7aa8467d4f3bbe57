//! What a recovery takes from the nodes' own notes and from other ledgers, when its best copy is old or missing (rule 42).

use std::time::Duration;

use cairn_core::{ErrorKind, Level, NodeId};
use cairn_ledger::{Command, LOST_SNAPSHOTS_HOLD, MirrorSchedule, NodeState, keeping::MayHaveBeenForgotten};
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use tokio::time::sleep;

use crate::successors::{lose_ledger, start, stop, submit};

const SECOND: Duration = Duration::from_secs(1);

fn quota(bytes: u64) -> Command {
    Command::SetQuota { host: "web".into(), bytes: Some(bytes) }
}

#[test]
fn revocations_rights_the_mirrors_schedule_and_usage_outlast_the_only_ssd() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint { disks: 1, ..Blueprint::new(1) }).await;
        let (host, stolen) = (cluster.enrol("web").await, cluster.enrol("stolen").await);
        for host in [&host, &stolen] {
            host.back_up(&Tree::of(0..8)).await.unwrap();
        }
        let schedule = MirrorSchedule {
            url: "s3://far".into(),
            every: SECOND * 86_400,
            delay: None,
            bytes_per_second: None,
        };
        let imports = |is_allowed| Command::AllowImports { host: "web".into(), is_allowed };
        let changes = [Command::RevokeHost("stolen".into()), Command::ScheduleMirror(Some(schedule.clone()))];
        for command in changes.into_iter().chain([true, false].map(imports)) {
            submit(&cluster, command).await;
            sleep(SECOND * 2).await;
        }
        let before = cluster.ledger();
        stop(&cluster, &[1]);
        cluster.machine(NodeId(1)).drive.wipe();
        start(&cluster, &[1]).await;
        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        assert_eq!(stolen.back_up(&Tree::of(0..1)).await.unwrap_err().kind, ErrorKind::Denied);
        let ledger = cluster.ledger();
        let web = ledger.hosts().named("web").unwrap();
        assert_eq!((web.may_import, &ledger.mirroring().schedule), (false, &Some(schedule)));
        assert_eq!(
            (ledger.settings(), ledger.map().client_level),
            (before.settings(), before.map().client_level)
        );
        assert_eq!(ledger.charges().of(web.id), before.charges().of(web.id));
    });
}

#[test]
fn a_removed_node_stays_removed() {
    // The removal is then known from the end of a log, or only from the notes.
    for emptied in [&[1, 2][..], &[1, 2, 4]] {
        World::run(1, async |world| {
            let mut blueprint = Blueprint::new(4);
            blueprint.settings.code = "1+1".parse().unwrap();
            let (cluster, drained) = (TestCluster::start(&world, blueprint).await, NodeId(3));
            let is_removed =
                async || cluster.ledger().map().node(drained).unwrap().state == NodeState::Removed;
            submit(&cluster, Command::Drain(drained)).await;
            cluster.until("it has left", is_removed).await;
            sleep(SECOND * 2).await;
            stop(&cluster, &[1, 2, 3, 4]);
            lose_ledger(&cluster, emptied);
            start(&cluster, &[1, 2, 4]).await;
            assert_eq!(cluster.recover(false).await, Ok(vec![]));
            assert!(is_removed().await);
        });
    }
}

#[test]
fn an_old_voters_copy_undoes_no_undelete_and_no_quota() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(5)).await;
        let snapshot = cluster.enrol("web").await.back_up(&Tree::of(0..8)).await.unwrap();
        submit(&cluster, quota(10)).await;
        submit(&cluster, Command::Forget(vec![snapshot])).await;
        for name in ["later", "last"] {
            cluster.enrol(name).await;
        }
        sleep(SECOND).await;
        stop(&cluster, &[5]);
        submit(&cluster, Command::Undelete(vec![snapshot])).await;
        submit(&cluster, quota(500)).await;
        sleep(SECOND * 2).await;
        lose_ledger(&cluster, &[1, 2, 3, 4]);
        start(&cluster, &[1, 2, 3, 4, 5]).await;
        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        let ledger = cluster.ledger();
        assert!(ledger.snapshots().get(snapshot).is_some());
        assert_eq!(ledger.hosts().named("web").unwrap().quota, Some(500));
    });
}

#[test]
fn a_merge_keeps_the_other_sides_audit_record_and_later_quota() {
    World::run(1, async |world| {
        let (cluster, old) = (TestCluster::start(&world, Blueprint::new(6)).await, [1, 2, 3, 4]);
        cluster.enrol("web").await;
        submit(&cluster, quota(10)).await;
        sleep(SECOND * 2).await;
        stop(&cluster, &old);
        assert_eq!(cluster.recover(true).await, Ok(vec![]));
        stop(&cluster, &[5, 6]);
        start(&cluster, &old).await;
        submit(&cluster, quota(500)).await;
        start(&cluster, &[5, 6]).await;
        assert_eq!(cluster.recover(true).await, Ok(vec![]));
        let ledger = cluster.ledger();
        let events = Vec::from_iter(ledger.audit().trails.values().flat_map(|trail| &trail.events));
        assert_eq!(
            [10, 500].map(|bytes| events.iter().filter(|it| it.command == quota(bytes)).count()),
            [1, 1]
        );
        assert_eq!(ledger.hosts().named("web").unwrap().quota, Some(500));
    });
}

#[test]
fn the_doubt_about_missing_snapshots_lasts_until_the_recovery_ends() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        cluster.enrol("web").await.back_up(&Tree::of(0..8)).await.unwrap();
        stop(&cluster, &[1]);
        cluster.machine(NodeId(1)).drive.wipe();
        start(&cluster, &[1]).await;
        let wish = cairn_recovery::Wish { anew: false, gone: vec!["all-others".into()] };
        let begin = async || {
            cairn_recovery::take_over(&cluster.admin.env, cluster.seeds(), &wish, Clone::clone, |_| Ok(()))
                .await
        };
        begin().await.unwrap();
        assert_eq!(cairn_recovery::may_lack_snapshots(&begin().await.unwrap().unwrap()).await, Ok(true));
        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        assert!(
            cluster.ledger().recovery().is_none()
                && !cluster.ledger().holds().0.contains_key(LOST_SNAPSHOTS_HOLD)
        );
    });
}

#[test]
fn a_recovery_asks_the_node_that_has_a_dead_members_address() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(5)).await;
        stop(&cluster, &[4]);
        let spec = |node| {
            cluster
                .machine(NodeId(1))
                .replica()
                .unwrap()
                .read()
                .map()
                .node(NodeId(node))
                .unwrap()
                .spec
                .clone()
        };
        submit(&cluster, Command::AddNode(cairn_ledger::NodeSpec { address: spec(5).address, ..spec(4) }))
            .await;
        sleep(SECOND).await;
        let seeds = vec![cluster.machine(NodeId(1)).process.endpoint()];
        let survey = cairn_recovery::Survey::hold(&cluster.admin.env, seeds).await.unwrap();
        assert!(survey.endpoints().iter().any(|node| node.node == Some(NodeId(5))));
    });
}

#[test]
fn a_persons_hold_is_not_taken_for_the_doubt_that_has_its_name() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        let snapshots = vec![cluster.enrol("web").await.back_up(&Tree::of(0..8)).await.unwrap()];
        submit(&cluster, Command::AddHold { name: LOST_SNAPSHOTS_HOLD.into(), host: None, snapshots }).await;
        assert_eq!(cluster.recover(true).await, Ok(vec![]));
        let ledger = cluster.ledger();
        assert!(ledger.holds().0.contains_key(LOST_SNAPSHOTS_HOLD) && !ledger.may_lack_snapshots());
    });
}

#[test]
fn a_disk_that_is_mounted_late_is_given_the_notes_and_asked_for_them() {
    for is_late_for_the_change in [true, false] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, Blueprint { disks: 1, ..Blueprint::new(1) }).await;
            let (machine, host) = (cluster.machine(NodeId(1)), cluster.enrol("web").await);
            host.back_up(&Tree::of(0..8)).await.unwrap();
            let mount = async |is_mounted| {
                machine.disks[0].set_mounted(is_mounted);
                sleep(SECOND * 120).await;
            };
            mount(!is_late_for_the_change).await;
            submit(&cluster, Command::SetLock(SECOND * 86_400)).await;
            sleep(SECOND * 2).await;
            mount(true).await;
            stop(&cluster, &[1]);
            machine.drive.wipe();
            mount(is_late_for_the_change).await;
            start(&cluster, &[1]).await;
            sleep(SECOND * 120).await;
            mount(true).await;
            assert_eq!(cluster.recover(false).await, Ok(vec![]));
            assert_eq!(cluster.ledger().lock().period, SECOND * 86_400, "{is_late_for_the_change}");
        });
    }
}

#[test]
fn a_recovery_doubts_its_list_if_one_of_a_disks_volumes_has_vanished() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint { disks: 1, ..Blueprint::new(1) }).await;
        let (disk, host) = (cluster.machine(NodeId(1)).disks[0].clone(), cluster.enrol("web").await);
        // Each start begins a volume.
        for files in [0..8, 8..16] {
            host.back_up(&Tree::of(files)).await.unwrap();
            stop(&cluster, &[1]);
            start(&cluster, &[1]).await;
        }
        lose_ledger(&cluster, &[1]);
        let volumes = disk.files().into_iter().map(|(path, _)| path).filter(|path| path.ends_with(".volume"));
        disk.lose_file(&volumes.max().unwrap());
        for _ in 0..2 {
            start(&cluster, &[1]).await;
            assert!(cluster.plan_recovery(|plan| plan.shards > 0 && plan.may_lack_snapshots).await);
            stop(&cluster, &[1]);
        }
    });
}

#[test]
#[should_panic = "open bug recovery-lists-the-trash"]
fn a_forgotten_snapshot_stays_off_the_list_though_the_ledger_is_lost() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        let snapshot = cluster.enrol("web").await.back_up(&Tree::of(0..8)).await.unwrap();
        submit(&cluster, Command::Forget(vec![snapshot])).await;
        sleep(SECOND * 5).await;
        lose_ledger(&cluster, &[1]);
        start(&cluster, &[1]).await;
        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        let is_listed = cluster.ledger().snapshots().get(snapshot).is_some();
        assert_eq!(
            cluster.reconnected().admin.ledger.ask(MayHaveBeenForgotten(snapshot)).await,
            Ok(is_listed)
        );
        assert!(!is_listed, "open bug recovery-lists-the-trash");
    });
}

#[test]
fn a_recovery_doubts_its_list_if_a_volume_was_cut_short() {
    assert!(doubts_after_a_cut(Noted::FromTheStart));
}

#[test]
fn a_recovery_doubts_its_list_if_a_volume_of_the_release_before_was_cut_short() {
    assert!(doubts_after_a_cut(Noted::AtTheUpgrade));
}

#[test]
#[should_panic = "open bug volume-cut-before-upgrade"]
fn a_recovery_doubts_its_list_if_a_volume_was_cut_short_before_the_upgrade() {
    assert!(doubts_after_a_cut(Noted::AfterTheCut), "open bug volume-cut-before-upgrade");
}

/// When the node first notes the lengths of its volumes.
#[derive(PartialEq)]
enum Noted {
    FromTheStart,
    AtTheUpgrade,
    AfterTheCut,
}

fn doubts_after_a_cut(noted: Noted) -> bool {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        let (drive, host) = (cluster.machine(NodeId(1)).drive, cluster.enrol("web").await);
        host.back_up(&Tree::of(0..8)).await.unwrap();
        let (image, files) = (drive.image(), drive.files());
        let snapshot = host.back_up(&Tree::of(8..16)).await.unwrap();
        let volumes = || files.iter().map(|(path, _)| path).filter(|path| path.ends_with(".volume"));
        if noted == Noted::AtTheUpgrade {
            // The upgrade, and the first start of this release.
            stop(&cluster, &[1]);
            volumes().for_each(|path| drive.lose_file(&path.replace(".volume", ".expected")));
            start(&cluster, &[1]).await;
        }
        lose_ledger(&cluster, &[1]);
        for path in volumes() {
            drive.put_back(path, &image);
            if noted == Noted::AfterTheCut {
                drive.lose_file(&path.replace(".volume", ".expected"));
            }
            // A table that covers the lost end would show the cut too.
            drive.lose_file(&path.replace(".volume", ".table"));
        }
        start(&cluster, &[1]).await;
        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        let ledger = cluster.ledger();
        assert!(ledger.snapshots().get(snapshot).is_none());
        ledger.may_lack_snapshots()
    })
}

#[test]
fn in_a_store_from_level_5_a_removed_node_stays_removed() {
    World::run(1, async |world| {
        let mut blueprint = Blueprint::new(4);
        blueprint.settings.code = "1+1".parse().unwrap();
        let (cluster, drained) = (TestCluster::start_at(Level::FIFTH, &world, blueprint).await, NodeId(3));
        let is_removed = async || cluster.ledger().map().node(drained).unwrap().state == NodeState::Removed;
        submit(&cluster, Command::Drain(drained)).await;
        cluster.until("it has left", is_removed).await;
        sleep(SECOND * 2).await;
        lose_ledger(&cluster, &[1, 2, 3, 4]);
        start(&cluster, &[1, 2, 3, 4]).await;
        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        assert!(is_removed().await);
    });
}

#[test]
fn a_recovery_doubts_its_list_if_it_meets_a_rotten_record_that_no_ledger_accounts_for() {
    // Without a table, the node doesn't even list the record.
    for (keeps_ledger, has_table) in [(false, false), (false, true), (true, true)] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
            let (drive, host) = (cluster.machine(NodeId(1)).drive, cluster.enrol("web").await);
            let snapshot = host.back_up(&Tree::of(0..8)).await.unwrap();
            let sealed = cluster.ledger().snapshots().get(snapshot).unwrap().record.sealed.clone();
            host.back_up(&Tree::of(8..16)).await.unwrap();
            if has_table {
                cluster.restart(NodeId(1));
                cluster
                    .until("it has a table", async || {
                        drive.files().iter().any(|(path, _)| path.ends_with(".table"))
                    })
                    .await;
                sleep(SECOND).await;
            }
            stop(&cluster, &[1]);
            rot_record(&drive, &sealed);
            if !keeps_ledger {
                lose_ledger(&cluster, &[1]);
            }
            start(&cluster, &[1]).await;

            let (env, wish) = (&cluster.admin.env, cairn_recovery::Wish { anew: true, gone: Vec::new() });
            let new = cairn_recovery::take_over(env, cluster.seeds(), &wish, Clone::clone, |_| Ok(())).await;
            let new = new.unwrap().unwrap();
            cairn_recovery::adopt(&new, |_| Some(0), drop).await.unwrap();
            assert_eq!(cluster.ledger().snapshots().get(snapshot).is_some(), keeps_ledger);
            assert_eq!(cairn_recovery::may_lack_snapshots(&new).await, Ok(!keeps_ledger));
            assert_eq!(cairn_recovery::end(&new, drop).await, Ok(true));
            assert!(!cluster.ledger().holds().0.contains_key(LOST_SNAPSHOTS_HOLD));
        });
    }
}

fn rot_record(drive: &cairn_world::Drive, sealed: &[u8]) {
    let (path, _) = drive.files().into_iter().find(|(path, _)| path.ends_with(".volume")).unwrap();
    let (folders, name) = path.rsplit_once('/').unwrap();
    let folder = folders.split('/').fold(drive.mount(), |disk, name| disk.folder(name).unwrap());
    let bytes = folder.read(name).unwrap().unwrap();
    drive.rot(&path, bytes.windows(sealed.len()).position(|it| it == sealed).unwrap() as u64);
}

#[test]
fn a_record_whose_every_copy_is_rotten_is_stored_again_from_the_ledger() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        let id = cluster.enrol("web").await.back_up(&Tree::of(0..8)).await.unwrap();
        let snapshot = || cluster.ledger().snapshots().get(id).unwrap();
        let reads =
            async || cluster.admin.objects.read(snapshot().object, 0..snapshot().object.len).await.is_ok();
        rot_record(&cluster.machine(NodeId(1)).drive, &snapshot().record.sealed);
        assert!(!reads().await);
        sleep(SECOND * 600).await;
        assert!(reads().await);
    });
}

/// A known issue. The second recovery halts a working ledger, and so knows every snapshot.
#[test]
#[should_panic = "open bug old-doubt-taints-later-recoveries"]
fn the_doubt_of_a_recovery_that_has_ended_is_not_the_next_ones() {
    for was_in_doubt in [false, true] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
            cluster.enrol("web").await.back_up(&Tree::of(0..8)).await.unwrap();
            sleep(SECOND * 2).await;
            lose_ledger(&cluster, &[1, 2, 3]);
            cluster.machines().iter().filter(|_| was_in_doubt).for_each(|machine| machine.drive.wipe());
            start(&cluster, &[1, 2, 3]).await;
            assert_eq!(cluster.recover(false).await, Ok(vec![]));
            assert_eq!(cluster.ledger().may_lack_snapshots(), was_in_doubt);
            assert!(cluster.ledger().recovery().is_none());

            let cluster = cluster.reconnected();
            cluster.until_healthy().await;
            assert_eq!(cluster.recover(true).await, Ok(vec![]));
            let doubts = cluster.ledger().may_lack_snapshots();
            assert!(was_in_doubt || !doubts);
            assert!(!doubts, "open bug old-doubt-taints-later-recoveries");
        });
    }
}
