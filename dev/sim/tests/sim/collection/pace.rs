//! What a round costs, and how it gives way to backups. Time is simulated, so it is the same in every run.

use std::{sync::Arc, time::Duration};

use cairn_collect::{Options, Progress};
use cairn_core::{ObjectKind, Result, SourceId};
use cairn_format::pack::TARGET_BYTES;
use cairn_ledger::{Command, Policy, Role};
use cairn_ledger_client::Lease;
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use cairn_store_client::ObjectWriter;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{places_of_file, plant, scenario, sealed};

async fn time_a_dry_run(cluster: &TestCluster) -> Result<(Duration, Progress)> {
    let began = Instant::now();
    let done = cairn_collect::collect(
        &cluster.admin.ledger,
        Options { dry_run: true, ..Default::default() },
        |_| {},
    )
    .await?;
    Ok((began.elapsed(), done))
}

fn assert_last_is_slower([quiet @ .., busy]: [Duration; 4], least: f64) {
    let is_paced = |&quiet: &Duration| quiet.mul_f64(least) < busy && busy < quiet * 12;
    assert!(quiet.iter().all(is_paced), "{quiet:?}, then {busy:?}");
}

/// Only a round's work is paced. On idle machines it is the smaller part, beside messages and polls.
#[test]
fn a_round_slows_down_only_beside_more_backups_than_nodes_and_still_ends() {
    for work_millis in [0, 30] {
        // Of the marking, and of whole rounds. One round is so short that the network's jitter shows in it.
        let totals = Mutex::new([[Duration::ZERO; 4]; 2]);
        for seed in 1..=20 {
            World::run(seed, async |world| {
                let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
                let host = cluster.enrol("web").await;
                host.back_up(&Tree::of(0..200)).await.unwrap();
                for machine in cluster.machines().iter().filter(|_| work_millis > 0) {
                    machine.process.set_work_delay(Duration::from_millis(work_millis));
                }
                // The first round reads every tree, and later ones remember the lists. Only the pace may differ here.
                time_a_dry_run(&cluster).await.unwrap();
                sleep(Duration::from_secs(10)).await;
                let steps = Arc::new(Mutex::new(Vec::new()));
                let noted = steps.clone();
                world.on_step(move |_, step| {
                    noted.lock().extend(step.starts_with("collect.mark").then(Instant::now))
                });
                let ((_process, connection), mut backups, mut times) =
                    (host.connect(), Vec::new(), Vec::new());
                for source in (0..4).map(SourceId) {
                    backups.push(Lease::open(&connection.ledger, Role::Backup { source }).await.unwrap());
                    times.push(time_a_dry_run(&cluster).await.unwrap().0);
                    assert_eq!(world.steps().contains_key("collect.paced"), backups.len() > 3);
                }
                // From the end of the first wave of marking to the end of the last, a round does little but work.
                let marking = Vec::from_iter(steps.lock().chunks(2).map(|round| round[1] - round[0]));
                for (times, totals) in [marking, times].into_iter().zip(&mut *totals.lock()) {
                    totals.iter_mut().zip(&times).for_each(|(total, time)| *total += *time);
                    assert_last_is_slower(times.try_into().unwrap(), 1.0);
                }
            });
        }
        let [marking, rounds] = totals.into_inner();
        assert_last_is_slower(marking, 2.0);
        assert_last_is_slower(rounds, if work_millis == 0 { 1.5 } else { 2.0 });
    }
}

#[test]
fn a_mark_from_remembered_lists_is_quicker_and_finds_the_same() {
    scenario(Blueprint::new(3), async |cluster, host| {
        host.back_up(&Tree::of(0..200)).await?;
        let (cold_time, cold) = time_a_dry_run(cluster).await?;
        sleep(Duration::from_secs(10)).await;
        let (warm_time, warm) = time_a_dry_run(cluster).await?;
        assert_eq!((cold.trees_marked, cold.references_marked), (51, 250));
        assert_eq!(warm, cold);
        assert!(warm_time < cold_time, "{cold_time:?}, then {warm_time:?}");
        Ok(())
    });
}

fn count(cluster: &TestCluster, step: &str) -> usize {
    cluster.world.steps().get(step).copied().unwrap_or(0)
}

/// A backup's lone pack is full, and has no patience.
async fn hurry(writer: &ObjectWriter) -> Result<()> {
    let bytes = bytes::Bytes::from(vec![7; TARGET_BYTES]);
    writer.put(ObjectKind::Pack, bytes.len(), |_| vec![bytes.clone()]).await.map(drop)
}

#[test]
fn copying_gives_way_only_to_backups_that_wait_for_the_disks_and_only_while_the_round_is_in_time() {
    for (is_hurried, is_late) in [(false, false), (true, false), (true, true)] {
        scenario(Blueprint::new(3), async |cluster, host| {
            // So many victims make several lots to copy.
            let pack = |number: u64| [0, 1].map(|at| sealed(&host, 8 * (2 * number + at)));
            for number in 0..60 {
                plant(cluster, &host, &pack(number)).await?;
            }
            let tree = Tree::of((0..60).map(|number| 16 * number));
            let kept = host.back_up(&tree).await?;
            let ((_process, connection), mut backups) = (host.connect(), Vec::new());
            for source in (0..4).map(SourceId) {
                backups.push(Lease::open(&connection.ledger, Role::Backup { source }).await?);
            }
            let (mut marked, mut planning) =
                (cluster.world.stop_at("collect.marked"), cluster.world.stop_at("collect.read_index"));
            let collection = super::start_collection(cluster);
            marked.reached().await;
            if is_late {
                let policy = Policy { collect_every: Some(Duration::from_secs(40)), ..Policy::default() };
                cluster.admin.ledger.submit(Command::SetPolicy(policy)).await?;
                sleep(Duration::from_secs(30)).await;
            }
            drop(marked);
            planning.reached().await;
            if is_hurried {
                hurry(&ObjectWriter::new(&connection.objects, &backups[0], None)).await?;
            }
            drop(planning);
            assert!(collection.await?.bytes_copied > 0);
            assert_eq!(count(cluster, "collect.hurried") > 0, is_late);
            assert_eq!(count(cluster, "collect.limited") > 0, is_hurried && !is_late);
            host.restore(kept, &tree).await
        });
    }
}

#[test]
fn later_batches_read_the_extract_and_keep_what_backups_have_revived_meanwhile() {
    let configure = |config: &mut cairn_node::Config| config.store.capacity_bytes = Some(4 << 20);
    scenario(Blueprint { configure: Arc::new(configure), ..Blueprint::new(3) }, async |cluster, host| {
        // Every eighth file is large. Each night's pack keeps one of its four.
        let files = |nights: std::ops::Range<u64>, each: u64| {
            Tree::of(nights.flat_map(|night| (0..each).map(move |file| (night * 4 + file) * 8)))
        };
        let mut old = Vec::new();
        while cluster
            .admin
            .ledger
            .ask(cairn_ledger::messages::GetStatus)
            .await?
            .reports
            .values()
            .all(|report| report.free_bytes > 7 << 18)
        {
            old.push(host.back_up(&files(old.len() as u64..old.len() as u64 + 1, 4)).await?);
            sleep(Duration::from_secs(2)).await;
        }
        let nights = old.len() as u64;
        let (tree, revived) = (files(0..nights, 1), files(0..nights, 2));
        let kept = host.back_up(&tree).await?;
        cluster.forget(old).await?;
        let (mut retired, collection) =
            (cluster.world.stop_at("collect.retired"), super::start_collection(cluster));
        retired.reached().await;
        let snapshot = host.back_up(&revived).await?;
        drop(retired);
        collection.await?;
        assert_eq!(count(cluster, "collect.read_index"), 1);
        assert!(count(cluster, "collect.read_extract") >= 1, "{nights} nights fit into one batch");
        assert!(places_of_file(cluster, &host, 24).await?.is_empty());
        host.restore(kept, &tree).await?;
        host.restore(snapshot, &revived).await
    });
}
