//! What a round costs, and how it gives way to backups. Time is simulated, so it is the same in every run.

use std::{sync::Arc, time::Duration};

use cairn_collect::{Options, Progress};
use cairn_core::{Result, SourceId};
use cairn_ledger::{Lease, Role};
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::scenario;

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
