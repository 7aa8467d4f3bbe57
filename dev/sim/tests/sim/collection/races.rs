//! Backups, restores and failures in the middle of a round.

use std::time::Duration;

use cairn_core::{ErrorKind, NodeId, SourceId};
use cairn_ledger::Role;
use cairn_ledger_client::Lease;
use cairn_sim::{Backup, Blueprint, Tree};
use tokio::time::sleep;

use super::{MEMBER, STEPS, leave_garbage, places_of_file, scenario, start_collection};

/// Proxmox Backup Server, 2025.
#[test]
fn a_child_is_marked_though_its_parent_is_forgotten_in_mid_mark() {
    for (step, commits_meanwhile) in STEPS.into_iter().flat_map(|step| [(step, false), (step, true)]) {
        scenario(Blueprint::new(3), async |cluster, host| {
            let parent = host.back_up(&Tree::of(0..24)).await?;
            let tree = Tree::of((0..12).chain(30..34));
            let (_, child) =
                host.start_backup(Backup { folder_time: Duration::from_secs(5), ..tree.clone().into() });
            sleep(Duration::from_secs(1)).await;
            let mut stop = cluster.world.stop_at(step);
            let collection = start_collection(cluster);
            stop.reached().await;
            cluster.forget(vec![parent]).await?;
            if commits_meanwhile {
                sleep(Duration::from_secs(30)).await;
            }
            drop(stop);
            collection.await?;
            cluster.collect().await?;
            let child = child.await.unwrap()?;
            cluster.collect().await?;
            assert_eq!(host.passes(), 2, "at {step}");
            assert!(places_of_file(cluster, &host, 16).await?.is_empty(), "at {step}");
            host.restore(child, &tree).await
        });
    }
}

/// Up to the condemning it reuses the victims' chunks. After that it uploads again what is about to be deleted
/// (xet-core 962).
#[test]
fn a_backup_of_dead_content_at_any_step_survives_the_round() {
    for step in STEPS {
        scenario(Blueprint::new(6), async |cluster, host| {
            let (other, kept, revived) = (cluster.enrol("db").await, Tree::of(0..4), Tree::of(4..20));
            let old = host.back_up(&Tree::of(0..40)).await?;
            let new = host.back_up(&kept).await?;
            cluster.forget(vec![old]).await?;
            let mut stop = cluster.world.stop_at(step);
            let collection = start_collection(cluster);
            stop.reached().await;
            let snapshot = other.back_up(&revived).await?;
            drop(stop);
            assert!(collection.await?.packs_retired > 0);
            assert!(places_of_file(cluster, &host, 32).await?.is_empty(), "at {step}");
            assert_eq!(places_of_file(cluster, &host, 8).await?.len(), 1, "at {step}");
            host.restore(new, &kept).await?;
            other.restore(snapshot, &revived).await
        });
    }
}

#[test]
fn a_member_that_loses_its_marks_makes_the_round_start_over() {
    for step in &STEPS[..6] {
        scenario(Blueprint::new(6), async |cluster, host| {
            let (old, tree) = (host.back_up(&Tree::of(0..200)).await?, Tree::of(0..100));
            let new = host.back_up(&tree).await?;
            cluster.forget(vec![old]).await?;
            let mut stop = cluster.world.stop_at(step);
            let collection = start_collection(cluster);
            stop.reached().await;
            // It is no voter, so the leader, and with it the coordinator, stays.
            cluster.restart(NodeId(6));
            sleep(Duration::from_secs(1)).await;
            drop(stop);
            collection.await?;
            assert_eq!(cluster.world.net().calls()["collection.v4.probe"], 2 * 6, "at {step}");
            assert!(places_of_file(cluster, &host, 160).await?.is_empty(), "at {step}");
            host.restore(new, &tree).await
        });
    }
}

/// kopia 1087, and borg 9748: the old leader wakes in mid-round, after another has done its own.
#[test]
fn two_collectors_may_overlap() {
    for step in STEPS {
        let mut blueprint = Blueprint::new(3);
        blueprint.settings.lease = Duration::from_secs(3600);
        scenario(blueprint, async |cluster, host| {
            let tree = Tree::of(0..40);
            let old = host.back_up(&tree).await?;
            host.back_up(&Tree::of(0..4)).await?;
            cluster.forget(vec![old]).await?;
            let mut stop = cluster.world.stop_at(step);
            let collection = start_collection(cluster);
            let sleeper = stop.reached().await;
            sleeper.pause();
            drop(stop);
            collection.await?;
            assert!(places_of_file(cluster, &host, 32).await?.is_empty(), "at {step}");
            let snapshot = host.back_up(&tree).await?;
            sleeper.resume();
            cluster.until_healthy().await;
            cluster.collect().await?;
            host.restore(snapshot, &tree).await
        });
    }
}

#[test]
fn a_new_leader_finishes_a_round_that_nobody_waits_for() {
    scenario(Blueprint::new(3), async |cluster, host| {
        cluster.forget(vec![host.back_up(&Tree::of(0..20)).await?]).await?;
        let mut stop = cluster.world.stop_at("collect.condemned");
        let collection = start_collection(cluster);
        stop.reached().await.crash();
        drop(collection);
        cluster.until("the packs are gone", async || cluster.ledger().packs().count() == 0).await;
        Ok(())
    });
}

/// restic 3219.
#[test]
fn a_backup_that_renews_its_lease_but_never_acknowledges_is_evicted() {
    scenario(Blueprint::new(3), async |cluster, host| {
        cluster.forget(vec![host.back_up(&Tree::of(0..20)).await?]).await?;
        let (_process, connection) = host.connect();
        let lease = Lease::open(&connection.ledger, Role::Backup { source: SourceId(1) }).await?;
        let done = cluster.collect().await?;
        assert!(done.backups_evicted == 1 && done.packs_retired > 0);
        assert!(lease.lost().await.is(ErrorKind::Fenced));
        Ok(())
    });
}

/// borg 9870.
#[test]
fn a_long_backup_moves_from_epoch_to_epoch_whatever_the_clocks_say() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let tree = Tree::of(0..80);
        cluster.forget(vec![host.back_up(&Tree::of(0..100)).await?]).await?;
        let (process, backup) =
            host.start_backup(Backup { folder_time: Duration::from_secs(10), ..tree.clone().into() });
        sleep(Duration::from_secs(15)).await;
        for years in [5, -9, 7, -2, 4] {
            cluster.leader().unwrap().process.jump_clock(years * 31_536_000_000);
            process.jump_clock(-years * 31_536_000_000);
            let done = cluster.collect().await?;
            assert_eq!((done.packs_pinned, done.backups_evicted), (2, 0), "a pack of data and one of trees");
            sleep(Duration::from_secs(20)).await;
        }
        let snapshot = backup.await.unwrap()?;
        assert_eq!((host.passes(), cluster.collect().await?.packs_retired), (2, 2));
        host.restore(snapshot, &tree).await
    });
}

#[test]
fn a_restore_survives_its_chunks_moving_and_its_snapshot_being_forgotten() {
    for delay_ms in (0..40).step_by(2) {
        let mut blueprint = Blueprint::new(3);
        blueprint.settings.lease = Duration::from_secs(60);
        scenario(blueprint, async |cluster, host| {
            let (old, tree) = (host.back_up(&Tree::of(0..80)).await?, Tree::of(0..20));
            let new = host.back_up(&tree).await?;
            let (process, restore) = host.start_restore(new, &tree);
            while !cluster.ledger().writers().any(|writer| writer.parent == Some(new)) {
                sleep(Duration::from_millis(1)).await;
            }
            sleep(Duration::from_millis(delay_ms)).await;
            process.pause();
            cluster.forget(vec![old, new]).await?;
            assert!(cluster.collect().await?.packs_retired > 0);
            process.resume();
            restore.await.unwrap()
        });
    }
}

/// A worker makes the table of packs from its own replica, unless that doesn't have the view.
#[test]
fn the_table_of_packs_is_sent_only_to_a_worker_that_cannot_make_it() {
    for has_view in [true, false] {
        scenario(Blueprint::new(6), async |cluster, host| {
            let (kept, tree) = leave_garbage(cluster, &host).await?;
            let mut stop = cluster.world.stop_at("collect.marked");
            let collection = start_collection(cluster);
            stop.reached().await;
            if !has_view {
                cluster.machine(MEMBER).replica().unwrap().views().keep(&Default::default());
            }
            drop(stop);
            collection.await?;
            assert_eq!(cluster.world.steps().get("collect.table_sent"), (!has_view).then_some(&1));
            assert!(places_of_file(cluster, &host, 160).await?.is_empty());
            host.restore(kept, &tree).await
        });
    }
}
