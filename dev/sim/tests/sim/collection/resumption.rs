//! A round that is interrupted goes on from its last bookmark.

use std::{cell::RefCell, time::Duration};

use cairn_core::{NodeId, Principal, Result, SnapshotId};
use cairn_ledger::{Command, Policy};
use cairn_node::MARKS_FOLDER;
use cairn_sim::{Backup, Blueprint, Host, Machine, TestCluster, Tree};
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep, timeout};

use super::{
    MEMBER, STEPS, leave_garbage, places_of_file, plant, scenario, sealed, start_collection, start_shaken,
};

const FAULT_GAP: Duration = Duration::from_secs(5);
const DOWNTIME: Duration = Duration::from_secs(1);
const HOSTS: u64 = 16;
const NIGHTS: u64 = 100;
/// More than there are nodes, so that the round gives way to them.
const BUSY_HOSTS: u64 = 10;

/// Three files that stay, and for the first backup of a pair three more that don't.
fn files(pair: u64, count: u64) -> Tree {
    Tree::of((0..count).map(|file| Tree::FIRST_TINY_FILE + pair * 6 + file))
}

/// Leaves so many half-dead packs, on such slow machines, that every phase of a round takes a while.
async fn fill(cluster: &TestCluster) -> Result<Vec<(Host, SnapshotId, Tree)>> {
    let history = async |number: u64| {
        let (host, mut kept) = (cluster.enrol(&format!("host{number}")).await, Vec::new());
        for pair in number * NIGHTS..(number + 1) * NIGHTS {
            let old = host.back_up(&files(pair, 6)).await?;
            kept.push((host.clone(), host.back_up(&files(pair, 3)).await?, files(pair, 3)));
            cluster.forget(vec![old]).await?;
        }
        Ok::<_, cairn_core::Error>(kept)
    };
    let kept = try_join_all((0..HOSTS).map(history)).await?.concat();
    cluster.machines().iter().for_each(|machine| slow_down(cluster, machine.id));
    Ok(kept)
}

fn slow_down(cluster: &TestCluster, node: NodeId) {
    cluster.machine(node).process.set_work_delay(Duration::from_millis(40));
}

/// Brings dead files back to life, so that every fence has something to rescue. It leaves the first pair alone.
async fn keep_reviving(cluster: &TestCluster, number: u64, kept: &RefCell<Vec<(Host, SnapshotId, Tree)>>) {
    let host = cluster.enrol(&format!("busy{number}")).await;
    for pair in (number..).step_by(BUSY_HOSTS as usize) {
        let backup =
            Backup { folder_time: cluster.world.dice().up_to(FAULT_GAP * 2), ..files(pair, 6).into() };
        if let Some(Ok(snapshot)) = host.start_backup(backup).1.await {
            kept.borrow_mut().push((host.clone(), snapshot, files(pair, 6)));
        }
    }
}

/// Every other fault hits the leader, and so the coordinator. Every third is a power cut.
async fn keep_killing(cluster: &TestCluster, faults: &mut u32) {
    loop {
        sleep(FAULT_GAP - DOWNTIME).await;
        let anyone = || cluster.world.dice().pick(cluster.machines()).unwrap();
        let victim = cluster.leader().filter(|_| faults.is_multiple_of(2)).unwrap_or_else(anyone);
        if faults.is_multiple_of(3) {
            victim.process.lose_power()
        } else {
            victim.process.crash()
        }
        *faults += 1;
        sleep(DOWNTIME).await;
        cluster.restart(victim.id);
        slow_down(cluster, victim.id);
    }
}

#[test]
fn garbage_is_freed_though_nodes_die_far_more_often_than_a_round_takes() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let kept = RefCell::new(fill(cluster).await?);
        let backups = join_all((1..=BUSY_HOSTS).map(|number| keep_reviving(cluster, number, &kept)));

        let collection = async {
            sleep(Duration::from_secs(2)).await;
            start_collection(cluster).await
        };
        let (began, mut faults) = (Instant::now(), 0);
        let done = tokio::select! {
            biased;
            done = timeout(Duration::from_secs(900), collection) => done.expect("the round ends")?,
            () = keep_killing(cluster, &mut faults) => unreachable!(),
            _ = backups => unreachable!(),
        };
        println!("{done:?} after {:?} and {faults} faults", began.elapsed());
        assert!(faults >= 10, "the round is too short to show anything");
        assert!(done.packs_retired >= HOSTS * NIGHTS, "{done:?}");
        for machine in cluster.machines().iter().filter(|machine| machine.process.is_crashed()) {
            cluster.restart(machine.id);
        }
        assert!(places_of_file(cluster, &host, Tree::FIRST_TINY_FILE + 5).await?.is_empty());
        for (host, snapshot, tree) in &kept.take() {
            host.restore(*snapshot, tree).await?;
        }
        Ok(())
    });
}

fn count(cluster: &TestCluster, step: &str) -> usize {
    cluster.world.steps().get(step).copied().unwrap_or(0)
}

/// A leader finishes a round unasked only if that had the policy's grace period.
async fn do_without_grace(cluster: &TestCluster) -> Result<()> {
    let policy = Policy { grace: Some(Duration::ZERO), ..Policy::default() };
    cluster.admin.ledger.submit(Command::SetPolicy(policy)).await.map(drop)
}

fn bookmarks(machine: &Machine) -> Vec<(String, u64)> {
    machine.drive.files().into_iter().filter(|(path, _)| path.starts_with(MARKS_FOLDER)).collect()
}

/// The victims are offered again between the two coordinators, and a backup reuses them just then.
#[test]
fn a_backup_of_dead_content_between_two_attempts_survives_the_round() {
    for step in &STEPS[1..] {
        scenario(Blueprint::new(6), async |cluster, host| {
            let (other, revived) = (cluster.enrol("db").await, Tree::of(100..140));
            let (kept, tree) = leave_garbage(cluster, &host).await?;
            let collection = start_shaken(cluster).await;
            let (mut stop, mut resumed) =
                (cluster.world.stop_at(step), cluster.world.stop_at("collect.resumed"));
            stop.reached().await;
            let leader = cluster.leader().unwrap();
            leader.process.lose_power();
            cluster.restart(leader.id);
            resumed.reached().await;
            let snapshot = other.back_up(&revived).await?;
            drop((stop, resumed));
            collection.await?;
            assert!(places_of_file(cluster, &host, 160).await?.is_empty(), "at {step}");
            for machine in cluster.machines() {
                let left = bookmarks(&machine);
                let is_only_the_note =
                    matches!(&left[..], [(path, 0)] if path.contains("bookmark-ended-by-"));
                assert!(left.is_empty() || is_only_the_note, "at {step}: {left:?}");
            }
            host.restore(kept, &tree).await?;
            other.restore(snapshot, &revived).await
        });
    }
}

#[test]
fn a_round_starts_over_if_a_members_bookmark_is_missing_or_rotten_or_the_member_and_its_deputys_copy_stay_away()
 {
    let harms: [fn(&Machine, &str, u64); 4] = [
        |machine, path, _| machine.drive.lose_file(path),
        |machine, path, _| machine.drive.rot(path, 0),
        |machine, path, size| machine.drive.rot(path, size - 1),
        |_, _, _| {},
    ];
    for (case, harm) in harms.into_iter().enumerate() {
        scenario(Blueprint::new(6), async |cluster, host| {
            let (kept, tree) = leave_garbage(cluster, &host).await?;
            let collection = start_shaken(cluster).await;
            let mut stop = cluster.world.stop_at("collect.bookmarked");
            stop.reached().await;
            let member = cluster.machine(MEMBER);
            member.process.crash();
            let files =
                bookmarks(&member).into_iter().filter(|(path, size)| *size > 0 && !path.contains("-of-"));
            assert_eq!(files.map(|(path, size)| harm(&member, &path, size)).count(), 1);
            if case < 3 {
                cluster.restart(MEMBER);
            } else {
                for machine in cluster.machines() {
                    let copies = bookmarks(&machine).into_iter().filter(|(path, _)| path.ends_with("-of-6"));
                    copies.for_each(|(path, _)| machine.drive.lose_file(&path));
                }
            }
            drop(stop);
            collection.await?;
            assert_eq!(count(cluster, "collect.resumed"), 0, "case {case}");
            assert!(places_of_file(cluster, &host, 160).await?.is_empty(), "case {case}");
            host.restore(kept, &tree).await
        });
    }
}

#[test]
fn a_round_keeps_its_marks_though_a_member_stays_away() {
    for step in &STEPS[1..6] {
        scenario(Blueprint::new(6), async |cluster, host| {
            let (kept, tree) = leave_garbage(cluster, &host).await?;
            let collection = start_shaken(cluster).await;
            let (mut stop, mut resumed) =
                (cluster.world.stop_at(step), cluster.world.stop_at("collect.resumed"));
            stop.reached().await;
            cluster.machine(MEMBER).process.crash();
            drop(stop);
            resumed.reached().await;
            // Some of what this brings back to life is in the part of the id space that the deputy has taken over.
            let revived = Tree::of(100..140);
            let snapshot = host.back_up(&revived).await?;
            drop(resumed);
            collection.await?;
            assert_eq!(count(cluster, "collect.deputy_stood_in"), 1, "at {step}");
            assert!(*step == "collect.marked" || count(cluster, "collect.marked") == 1, "at {step}");
            assert!(places_of_file(cluster, &host, 160).await?.is_empty(), "at {step}");
            host.restore(kept, &tree).await?;
            host.restore(snapshot, &revived).await
        });
    }
}

#[test]
fn a_new_leader_goes_on_from_the_bookmark_though_nobody_waits() {
    scenario(Blueprint::new(6), async |cluster, host| {
        do_without_grace(cluster).await?;
        let (kept, tree) = leave_garbage(cluster, &host).await?;
        let collection = start_shaken(cluster).await;
        let mut stop = cluster.world.stop_at("collect.copied");
        stop.reached().await;
        drop(collection);
        for machine in cluster.machines() {
            machine.process.lose_power();
            cluster.restart(machine.id);
        }
        cluster.until("the round ends", async || count(cluster, "collect.retired") == 1).await;
        sleep(Duration::from_secs(60)).await;
        assert_eq!(["collect.resumed", "collect.retired"].map(|step| count(cluster, step)), [1, 1]);
        assert!(places_of_file(cluster, &host, 160).await?.is_empty());
        host.restore(kept, &tree).await
    });
}

#[test]
fn a_fault_after_the_retirement_of_victims_that_shared_a_chunk_costs_no_new_mark() {
    scenario(Blueprint::new(6), async |cluster, host| {
        for garbage in [16, 24] {
            plant(cluster, &host, &[sealed(&host, 8), sealed(&host, garbage)]).await?;
        }
        let kept = host.back_up(&Tree::of([8])).await?;
        let (mut copied, mut retired) =
            (cluster.world.stop_at("collect.copied"), cluster.world.stop_at("collect.retired"));
        let collection = start_shaken(cluster).await;
        // By then a bookmark is due.
        copied.reached().await;
        sleep(Duration::from_secs(2)).await;
        drop(copied);
        retired.reached().await;
        let (leader, marks) = (cluster.leader().unwrap(), count(cluster, "collect.marked"));
        leader.process.lose_power();
        cluster.restart(leader.id);
        drop(retired);
        collection.await?;
        assert!(
            count(cluster, "collect.resumed") > 0 && places_of_file(cluster, &host, 16).await?.is_empty()
        );
        assert_eq!(count(cluster, "collect.marked"), marks);
        host.restore(kept, &Tree::of([8])).await
    });
}

#[test]
fn a_purge_whose_round_another_job_has_finished_still_hears_of_a_killed_backups_uploads() {
    scenario(Blueprint::new(6), async |cluster, host| {
        do_without_grace(cluster).await?;
        leave_garbage(cluster, &host).await?;
        let (other, second) = (cluster.enrol("db").await, Duration::from_secs(1));
        let backup =
            Backup { folder_time: second, checkpoint_interval: second, ..Tree::of(1000..1200).into() };
        let (process, _outcome) = other.start_backup(backup);
        sleep(second * 5).await;
        process.crash();
        let options = cairn_collect::Options { grace: Some(Duration::ZERO), purge: true, dry_run: false };
        let ask = || cluster.admin.ledger.ask(cairn_collect::Collect { ticket: 7, options });
        let (mut marking, mut stop) =
            (cluster.world.stop_at("collect.marking"), cluster.world.stop_at("collect.copied"));
        // Nobody asks again until a new leader has finished the round.
        ask().await?;
        marking.reached().await;
        cluster.restart(MEMBER);
        sleep(second).await;
        drop(marking);
        stop.reached().await;
        for machine in cluster.machines() {
            machine.process.lose_power();
            cluster.restart(machine.id);
        }
        cluster.until("the round ends", async || count(cluster, "collect.retired") > 0).await;
        sleep(second * 60).await;
        assert!(
            count(cluster, "collect.resumed") > 0 && !places_of_file(cluster, &other, 1000).await?.is_empty()
        );
        let report = ask().await?;
        assert!(report.outcome == Some(Ok(())) && report.progress.packs_deferred > 0);
        Ok(())
    });
}

#[test]
fn a_collection_frees_what_was_forgotten_before_it_though_an_older_round_had_marked_that() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let (kept, _) = leave_garbage(cluster, &host).await?;
        let collection = start_shaken(cluster).await;
        let mut stop = cluster.world.stop_at("collect.copied");
        stop.reached().await;
        drop(collection);
        let leader = cluster.leader().unwrap().id;
        cluster.restart(leader);
        cluster.forget(vec![kept]).await?;
        cluster.collect().await?;
        assert_eq!((count(cluster, "collect.resumed"), cluster.ledger().packs().count()), (1, 0));
        Ok(())
    });
}

#[test]
fn a_jump_of_the_clocks_does_not_make_a_short_round_wait_long_for_a_dead_member() {
    scenario(Blueprint::new(6), async |cluster, host| {
        leave_garbage(cluster, &host).await?;
        let collection = start_shaken(cluster).await;
        let mut stop = cluster.world.stop_at("collect.marked");
        stop.reached().await;
        cluster.machines().iter().for_each(|machine| machine.process.jump_clock(86_400_000));
        let mut later = cluster.world.stop_at("collect.bookmarked");
        drop(stop);
        later.reached().await;
        cluster.machine(MEMBER).process.crash();
        drop(later);
        let done = timeout(Duration::from_secs(60), collection).await.expect("the wait ends")?;
        assert!(done.packs_retired > 0);
        Ok(())
    });
}

#[test]
fn the_bookmark_of_a_round_that_has_ended_starts_no_other() {
    scenario(Blueprint::new(6), async |cluster, host| {
        leave_garbage(cluster, &host).await?;
        let mut stop = cluster.world.stop_at("collect.bookmarked");
        let collection = start_shaken(cluster).await;
        stop.reached().await;
        let voters = cluster.admin.ledger.ask(cairn_ledger::messages::GetStatus).await?.voters;
        let away = voters.into_iter().find(|&voter| voter != cluster.leader().unwrap().id).unwrap();
        cluster.machine(away).process.crash();
        drop(stop);
        collection.await?;
        cluster.restart(away);
        cluster.until_healthy().await;
        let epoch = cluster.ledger().epoch();
        let leads = async || {
            let leader = cluster.leader().map(|leader| leader.id);
            if let Some(other) = leader.filter(|&leader| leader != away) {
                cluster.machine(other).process.crash();
                sleep(FAULT_GAP).await;
                cluster.restart(other);
                sleep(FAULT_GAP).await;
            }
            leader == Some(away)
        };
        cluster.until("that node leads", leads).await;
        sleep(FAULT_GAP * 6).await;
        assert_eq!(cluster.ledger().epoch(), epoch);
        Ok(())
    });
}

/// The worker that misses the end has its own part of the bookmark, and the copy of the other's.
#[test]
fn a_deputy_does_not_resume_a_round_that_has_ended_without_it() {
    scenario(Blueprint::new(3), async |cluster, host| {
        leave_garbage(cluster, &host).await?;
        let leader = cluster.leader().unwrap().id;
        let others = Vec::from_iter(cluster.machines().iter().map(|it| it.id).filter(|&it| it != leader));
        let (worker, bystander) = (others[0], others[1]);
        let mut marking = cluster.world.stop_at("collect.marking");
        let collection = start_collection(cluster);
        marking.reached().await;
        cluster.machine(bystander).process.pause();
        let mut bookmarked = cluster.world.stop_at("collect.bookmarked");
        drop(marking);
        bookmarked.reached().await;
        cluster.machine(bystander).process.resume();
        cluster.until("it is up", async || cluster.ledger().map().is_up(bystander)).await;
        sleep(FAULT_GAP).await;
        cluster.machine(worker).process.pause();
        drop(bookmarked);
        collection.await?;
        assert_eq!(count(cluster, "collect.deputy_stood_in"), 1);

        cluster.machine(worker).process.crash();
        cluster.restart(worker);
        cluster.until_healthy().await;
        let resumptions = count(cluster, "collect.resumed");
        cluster.machine(leader).process.lose_power();
        cluster.collect().await?;
        assert_eq!(count(cluster, "collect.resumed"), resumptions);
        Ok(())
    });
}

/// Otherwise each crash leaves copies on the disks for a lease, beside those that the next attempt makes.
#[test]
fn a_node_that_restarts_gives_up_its_uncommitted_copies_without_waiting_for_the_lease() {
    let mut blueprint = Blueprint::new(6);
    blueprint.settings.lease = Duration::from_secs(3600);
    scenario(blueprint, async |cluster, host| {
        leave_garbage(cluster, &host).await?;
        let mut step = cluster.world.stop_at("collect.copy_stored");
        let _collection = start_collection(cluster);
        step.reached().await.crash();
        drop(step);
        let dead = cluster.machines().into_iter().find(|machine| machine.process.is_crashed()).unwrap().id;
        let ledger = cluster.ledger();
        let left = Vec::from_iter(ledger.writers().filter(|writer| writer.owner == Principal::Node(dead)));
        assert!(!left.is_empty());
        cluster.restart(dead);
        cluster
            .until("its writers have settled", async || {
                left.iter().all(|writer| cluster.ledger().is_settled(writer.id))
            })
            .await;
        Ok(())
    });
}

/// An attempt takes a bookmark after its first step, so the first crashes bring the round to its copying. Each later one comes
/// after copies were committed, and before a bookmark could say so.
#[test]
fn a_run_of_crashes_does_not_fill_the_store_with_copies() {
    let configure =
        std::sync::Arc::new(|config: &mut cairn_node::Config| config.store.capacity_bytes = Some(12 << 20));
    scenario(Blueprint { configure, ..Blueprint::new(3) }, async |cluster, host| {
        let fullest = async || {
            let reports = cluster.admin.ledger.ask(cairn_ledger::messages::GetStatus).await.unwrap().reports;
            reports.into_values().max_by_key(|report| report.used_bytes).unwrap()
        };
        let mut kept = Vec::new();
        while fullest().await.used_bytes < 8_400_000 {
            let first = kept.len() as u64 * 16;
            let (old, half) = (host.back_up(&Tree::of(first..first + 16)).await?, Tree::of(first..first + 8));
            kept.push((host.back_up(&half).await?, half));
            cluster.forget(vec![old]).await?;
            sleep(DOWNTIME).await;
        }
        let stops = |steps: [&'static str; 2]| steps.map(|step| cluster.world.stop_at(step));
        let ([mut one, mut other], collection) =
            (stops(["collect.marking", "collect.carried"]), start_collection(cluster));
        for _ in 0..27 {
            tokio::select! { biased; _ = one.reached() => {}, _ = other.reached() => {} }
            sleep(DOWNTIME).await;
            assert!(!fullest().await.full);
            cluster.restart(cluster.leader().unwrap().id);
            [one, other] = stops(["collect.bookmarked", "collect.carried"]);
        }
        host.back_up(&Tree::of([9000])).await?;
        drop((one, other));
        assert!(collection.await?.packs_retired > 0);
        try_join_all(kept.iter().map(|(snapshot, tree)| host.restore(*snapshot, tree))).await.map(drop)
    });
}
