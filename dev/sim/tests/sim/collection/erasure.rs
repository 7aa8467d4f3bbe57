//! Garbage goes in the end, however little of it there is, and an unfinished backup's uploads stay.

use cairn_ledger::Acknowledgement;

use super::*;

const DAY_MS: i64 = 86_400_000;
const SECRET: u64 = Tree::FIRST_TINY_FILE;

fn skip_days(cluster: &TestCluster, days: i64) {
    cluster.machines().iter().for_each(|machine| machine.process.jump_clock(days * DAY_MS));
}

async fn gc(cluster: &TestCluster, options: Options) -> Result<Progress> {
    cairn_collect::collect(&cluster.admin.ledger, options, |_| {}).await
}

/// Leaves one tiny dead file among 200 live ones, far below any limit on waste.
async fn delete_a_secret(cluster: &TestCluster, host: &Host) -> Result<(SnapshotId, Tree)> {
    let (old, tree) = (host.back_up(&Tree::of((0..200).chain([SECRET]))).await?, Tree::of(0..200));
    let new = host.back_up(&tree).await?;
    cluster.forget(vec![old]).await.map(|()| (new, tree))
}

#[test]
fn daily_rounds_erase_a_deleted_file_within_thirty_days_through_restarts_and_not_long_before() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let ((kept, tree), mut days) = (delete_a_secret(cluster, &host).await?, 0);
        while !places_of_file(cluster, &host, SECRET).await?.is_empty() {
            days += 1;
            assert!(days < 30, "the file is still stored");
            skip_days(cluster, 1);
            if days == 15 {
                cluster.machines().iter().for_each(|machine| cluster.restart(machine.id));
                skip_days(cluster, days);
                cluster.until_healthy().await;
            }
            gc(cluster, Options::default()).await?;
        }
        assert!(days > 25, "erased on day {days}: the bound costs more copying than it must");
        assert_eq!(*cluster.ledger().garbage(), Default::default());
        host.restore(kept, &tree).await
    });
}

#[test]
fn a_purge_erases_it_at_once_and_then_has_nothing_to_copy() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let (kept, tree) = delete_a_secret(cluster, &host).await?;
        let purge = Options { purge: true, ..Options::default() };
        gc(cluster, Options::default()).await?;
        assert!(gc(cluster, Options { dry_run: true, ..purge }).await?.packs_retired > 0);
        assert_eq!(places_of_file(cluster, &host, SECRET).await?.len(), 1);
        gc(cluster, purge).await?;
        assert!(places_of_file(cluster, &host, SECRET).await?.is_empty());
        assert_eq!(gc(cluster, purge).await?.bytes_copied, 0);
        host.restore(kept, &tree).await
    });
}

#[test]
fn after_a_recovery_without_dates_the_first_round_erases_it() {
    scenario(Blueprint::new(3), async |cluster, host| {
        delete_a_secret(cluster, &host).await?;
        cluster.recover(true).await?;
        let cluster = &cluster.reconnected();
        cluster.until_healthy().await;
        assert_eq!(places_of_file(cluster, &host, SECRET).await?.len(), 1);
        gc(cluster, Options::default()).await?;
        assert!(places_of_file(cluster, &host, SECRET).await?.is_empty());
        Ok(())
    });
}

#[test]
fn a_backup_of_many_nights_keeps_its_uploads_until_it_is_given_up() {
    back_up_for_many_nights(|_| SourceId(1));
}

/// Without a job's name, other paths are another series.
#[test]
fn a_first_backup_keeps_its_uploads_though_its_paths_change_each_night() {
    back_up_for_many_nights(|night| SourceId(1000 + night));
}

/// Each night stores one more file, and crashes.
fn back_up_for_many_nights(source_in: fn(u64) -> SourceId) {
    scenario(Blueprint::new(6), async |cluster, host| {
        let stored = async || {
            let mut count = 0;
            for file in 0..12 {
                count += places_of_file(cluster, &host, file).await?.len() as u64;
            }
            Result::<u64>::Ok(count)
        };
        for night in 0..12 {
            plant_for(cluster, &host, source_in(night), &[sealed(&host, night)], 1).await?;
            // From the fifth night on, the host is off for two days of three.
            for _ in 0..if night < 4 { 1 } else { 3 } {
                gc(cluster, Options::default()).await?;
                skip_days(cluster, 1);
            }
            assert_eq!(stored().await?, night + 1);
        }
        // Another job's success says nothing of this one.
        host.back_up(&Tree::of([100])).await?;
        gc(cluster, Options::default()).await?;
        assert_eq!(stored().await?, 12);
        skip_days(cluster, 5);
        gc(cluster, Options::default()).await?;
        assert_eq!(stored().await?, 0);
        Ok(())
    });
}

#[test]
fn a_purge_is_not_thorough_while_a_writer_pins_a_forgotten_snapshot() {
    for is_assessment in [false, true] {
        scenario(Blueprint::new(6), async |cluster, host| {
            let old = host.back_up(&Tree::of([1, SECRET])).await?;
            let role = if is_assessment { Role::Maintenance } else { Role::Reader { snapshot: Some(old) } };
            let lease = Lease::open(&cluster.admin.ledger, role).await?;
            lease.pin(is_assessment).await?;
            cluster.forget(vec![old]).await?;
            let purge = Options { purge: true, ..Options::default() };
            let done = gc(cluster, purge).await?;
            assert!(done.snapshots_pinned == 1 && !done.is_thorough());
            assert_eq!(places_of_file(cluster, &host, SECRET).await?.len(), 1);
            lease.close().await?;
            assert!(gc(cluster, purge).await?.is_thorough());
            assert!(places_of_file(cluster, &host, SECRET).await?.is_empty());
            Ok(())
        });
    }
}

/// Each backup wants only the pack's live chunks, and would go on using it for as long as it is offered.
#[test]
fn a_pack_goes_though_a_backup_that_wants_it_runs_during_every_round() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let (kept, tree) = delete_a_secret(cluster, &host).await?;
        let pack = places_of_file(cluster, &host, SECRET).await?[0].pack.id;
        for pinned in [1, 0] {
            let (_process, connection) = host.connect();
            let lease = Lease::open(&connection.ledger, Role::Backup { source: SourceId(1) }).await?;
            let pins = cluster.ledger().packs().is_offered(pack).then_some(pack).into_iter().collect();
            let mut stop = cluster.world.stop_at("collect.condemned");
            let backup = async {
                stop.reached().await;
                let acknowledge = Some(Acknowledgement { epoch: cluster.ledger().epoch(), pins });
                let checkpoint =
                    Command::Checkpoint { writer: lease.writer(), batch: Batch::default(), acknowledge };
                connection.ledger.submit(checkpoint).await.map(|_| drop(stop))
            };
            let (done, ()) =
                tokio::try_join!(gc(cluster, Options { purge: true, ..Options::default() }), backup)?;
            assert_eq!(done.packs_pinned, pinned);
            lease.close().await?;
        }
        assert!(places_of_file(cluster, &host, SECRET).await?.is_empty());
        host.restore(kept, &tree).await
    });
}

#[test]
fn a_purge_erases_what_a_backup_that_has_just_been_killed_had_stored() {
    // The purge begins before the backup is evicted, while it awaits salvage, or in between.
    for pause_ms in [0, 2000, 4800, 5000, 5100, 5200, 5300] {
        scenario(Blueprint::new(3), async |cluster, host| {
            let (second, tree) = (Duration::from_secs(1), Tree::of(0..200));
            let backup =
                cairn_sim::Backup { folder_time: second, checkpoint_interval: second, ..tree.into() };
            let (process, _outcome) = host.start_backup(backup);
            sleep(second * 5).await;
            assert_eq!(places_of_file(cluster, &host, 0).await?.len(), 1);
            process.crash();
            sleep(Duration::from_millis(pause_ms)).await;
            let done =
                gc(cluster, Options { grace: Some(Duration::ZERO), purge: true, dry_run: false }).await?;
            assert!(done.is_thorough() && cluster.ledger().packs().count() == 0, "{pause_ms}: {done:?}");
            Ok(())
        });
    }
}
