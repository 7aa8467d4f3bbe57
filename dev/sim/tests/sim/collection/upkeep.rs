//! A cluster that is left to itself, and one that is full.

use std::{sync::Arc, time::Duration};

use cairn_core::{ErrorKind, Result};
use cairn_format::chunk::{Chunk, ChunkKind};
use cairn_ledger::{Command, Policy, messages::GetStatus, queries::Summary};
use cairn_sim::{Blueprint, Host, TestCluster, Tree};
use tokio::time::sleep;

use super::{STEPS, scenario, start_collection};

const DAY_MS: i64 = 86_400_000;
/// A simulated night lasts this long. The wall clocks then skip to the next.
const NIGHT: Duration = Duration::from_secs(60);

async fn set_policy(cluster: &TestCluster, policy: Policy) -> Result<()> {
    cluster.admin.ledger.submit(Command::SetDailyFloor(0)).await?;
    cluster
        .admin
        .ledger
        .submit(Command::SetPolicy(Policy { collect_every: Some(NIGHT), ..policy }))
        .await
        .map(drop)
}

fn skip_a_day(cluster: &TestCluster) {
    cluster
        .machines()
        .iter()
        .for_each(|machine| machine.process.jump_clock(DAY_MS - NIGHT.as_millis() as i64));
}

async fn stored_bytes(cluster: &TestCluster) -> Result<u64> {
    Ok(cluster.admin.ledger.ask(GetStatus).await?.reports.values().map(|report| report.used_bytes).sum())
}

fn is_tree(chunk: &Chunk) -> bool {
    chunk.reference.kind == ChunkKind::Tree
}

/// What the listed snapshots need, worked out from their sources.
fn live_bytes<'a>(kept: impl Iterator<Item = (&'a Host, &'a Tree)>, counts: fn(&Chunk) -> bool) -> u64 {
    let chunks = kept
        .flat_map(|(host, tree)| tree.folders(&host.keys))
        .flat_map(|(folder, files)| files.into_iter().chain([folder]));
    let distinct: std::collections::BTreeMap<_, _> =
        chunks.filter(counts).map(|chunk| (chunk.id(), chunk)).collect();
    let mut stored = Vec::new();
    distinct.values().for_each(|chunk| chunk.seal_into(&mut stored).unwrap());
    stored.len() as u64
}

#[test]
fn over_sixty_nights_the_store_the_index_and_the_ledger_level_off() {
    play_nights(60, 7, 115, Nights::Level);
}

#[test]
fn they_level_off_with_a_grace_period_too() {
    play_nights(60, 7, 115, Nights::WithGrace);
}

#[test]
fn the_store_shrinks_with_live_data_that_dwindles() {
    play_nights(60, 7, 115, Nights::Dwindling);
}

#[test]
fn with_room_to_spare_they_level_off_at_more_waste() {
    play_nights(90, 6, 130, Nights::Level);
}

#[derive(Clone, Copy, PartialEq)]
enum Nights {
    /// A file that changes stays about as large.
    Level,
    /// The same, and a snapshot that has expired stays in the trash for a night.
    WithGrace,
    /// A file that changes becomes a tiny one.
    Dwindling,
}

/// `most_percent` of the live data allows for the waste, and for the index, headers and small packs. A seventh node is
/// full from the start, which keeps the limits on waste low.
fn play_nights(nights: usize, nodes: usize, most_percent: u64, kind: Nights) {
    const KEPT: usize = 7;
    let configure = Arc::new(|config: &mut cairn_node::Config| {
        config.store.capacity_bytes = (config.ledger.node.0 == 7).then_some(0);
    });
    scenario(Blueprint { nodes, configure, ..Blueprint::new(6) }, async |cluster, first| {
        let hosts = [first, cluster.enrol("db").await, cluster.enrol("mail").await];
        let mut trees: Vec<_> =
            (1..=3).map(|host| Tree::of((0..40).chain(1000 * host..1000 * host + 160))).collect();
        let (dice, mut history, mut sizes) = (cluster.world.dice(), Vec::new(), Vec::new());
        let nights_of_grace = usize::from(kind == Nights::WithGrace);
        let grace = Some(NIGHT / 2 * nights_of_grace as u32);
        set_policy(cluster, Policy { keep_daily: KEPT as u32, grace, ..Policy::default() }).await?;
        sleep(NIGHT / 2).await;
        for _ in 0..nights {
            let dawn = sleep(NIGHT);
            for (host, tree) in hosts.iter().zip(&mut trees) {
                for _ in 0..10 {
                    let file = &mut tree.0[10 + dice.below(40)][dice.below(4)];
                    *file = if kind == Nights::Dwindling {
                        dice.roll() / 8 * 8 + *file % 8
                    } else {
                        *file + 8000
                    };
                }
                history.push((host, tree.clone(), host.back_up(tree).await?));
            }
            dawn.await;
            let kept = history.iter().rev().take((KEPT + nights_of_grace) * hosts.len());
            let kept = kept.map(|(host, tree, _)| (*host, tree));
            let (live, live_trees) = (live_bytes(kept.clone(), |_| true), live_bytes(kept, is_tree));
            let (stored, ledger) = (stored_bytes(cluster).await?, cluster.ledger());
            // The record of who did what grows for years, up to a bound that has a test of its own.
            let state = ledger.encode().len() - cairn_core::numbered::encode(ledger.audit()).len();
            sizes.push([stored, Summary::of(&ledger).index_entries, state as u64]);
            println!(
                "{:?}, {:.3} times live data",
                sizes[sizes.len() - 1],
                stored as f64 / 1.5 / live as f64
            );
            // A chunk has a row in its pack's header and in each copy of the index. No percentage of a tiny one covers those.
            // The few trees lie in small packs of their own, whose three copies take twice the room of 4+2.
            let row_bytes = if kind == Nights::Dwindling {
                180 * Summary::of(&ledger).index_entries + live_trees
            } else {
                0
            };
            assert!(
                stored * 4 / 6 * 100 <= live * most_percent + row_bytes * 100,
                "{stored} bytes at 4+2 for {live} live ones"
            );
            skip_a_day(cluster);
        }
        for (what, measure) in ["store", "index", "ledger"].into_iter().zip(0..) {
            let peak = |nights: &[[u64; 3]]| nights.iter().map(|night| night[measure]).max().unwrap();
            let (earlier, later) = (peak(&sizes[nights / 3..nights * 2 / 3]), peak(&sizes[nights * 2 / 3..]));
            assert!(later * 100 <= earlier * 110, "the {what} grew from {earlier} to {later}");
        }
        assert_eq!(cluster.ledger().snapshots().count(), KEPT * hosts.len());
        for (host, tree, snapshot) in history.iter().rev().take(KEPT * hosts.len()) {
            host.restore(*snapshot, tree).await?;
        }
        Ok(())
    });
}

#[test]
fn nothing_expires_without_rules_and_a_leaders_wild_clock_pushes_nothing_out() {
    scenario(Blueprint::new(3), async |cluster, host| {
        set_policy(cluster, Policy::default()).await?;
        let mut snapshots = Vec::new();
        for night in 0..10 {
            skip_a_day(cluster);
            if night >= 5 {
                cluster.leader().unwrap().process.jump_clock(40 * DAY_MS);
            }
            snapshots.push(host.back_up(&Tree::of([night])).await?);
            sleep(NIGHT).await;
        }
        assert_eq!(cluster.ledger().snapshots().count(), 10);
        set_policy(cluster, Policy { keep_daily: 3, ..Policy::default() }).await?;
        sleep(NIGHT * 2).await;
        let listed: Vec<_> = cluster.ledger().snapshots().iter().map(|snapshot| snapshot.id).collect();
        assert_eq!(listed, [&snapshots[2..5], &snapshots[7..]].concat());
        Ok(())
    });
}

/// Every pack is half live, so nothing can be freed without copying first.
#[test]
fn a_full_cluster_collects_its_way_out() {
    let configure = Arc::new(|config: &mut cairn_node::Config| config.store.capacity_bytes = Some(12 << 20));
    scenario(Blueprint { configure, ..Blueprint::new(3) }, async |cluster, host| {
        let (mut kept, mut expiring, mut refusals) = (Vec::new(), Vec::new(), 0);
        let both = |turn: u64| turn * 16..turn * 16 + 16;
        let refused = loop {
            let turn = kept.len() as u64;
            let half = Tree::of(both(turn).take(8));
            let pair = async {
                Ok::<_, cairn_core::Error>((
                    host.back_up(&Tree::of(both(turn))).await?,
                    host.back_up(&half).await?,
                ))
            };
            match pair.await {
                Ok((whole, snapshot)) => {
                    expiring.push(whole);
                    kept.push((snapshot, half));
                }
                // Two packs may cross the line in another order on each node. Their shards then go, and leave a little room.
                Err(error) if error.is(ErrorKind::Full) && refusals < 2 => refusals += 1,
                Err(error) => break error,
            }
        };
        assert!(refused.is(ErrorKind::Full), "{refused}");
        cluster
            .until("all nodes are full", async || cluster.ledger().map().members().all(|node| node.full))
            .await;
        let full_bytes = stored_bytes(cluster).await?;
        cluster.forget(expiring).await?;
        cluster.collect().await?;
        assert!(cluster.world.steps()["collect.retired"] > 2, "the copies can't have fitted all at once");
        cluster
            .until("half is free", async || stored_bytes(cluster).await.unwrap() < full_bytes * 53 / 100)
            .await;
        cluster
            .until("no node is full", async || cluster.ledger().map().members().all(|node| !node.full))
            .await;
        host.back_up(&Tree::of(100_000..100_016)).await?;
        for (snapshot, tree) in &kept {
            host.restore(*snapshot, tree).await?;
        }
        Ok(())
    });
}

#[test]
fn the_status_shows_a_collection_at_every_step_of_its_round() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let is_collecting = async || {
            cluster
                .admin
                .ledger
                .ask(cairn_ledger::messages::GetStatus)
                .await
                .map(|status| status.summary.collecting)
        };
        for (night, step) in (0..).zip(STEPS) {
            let old = host.back_up(&Tree::of(night * 100..night * 100 + 40)).await?;
            host.back_up(&Tree::of(night * 100..night * 100 + 10)).await?;
            cluster.forget(vec![old]).await?;
            assert!(!is_collecting().await?);
            let (mut stop, collection) = (cluster.world.stop_at(step), start_collection(cluster));
            stop.reached().await;
            assert!(is_collecting().await?, "{step}");
            drop(stop);
            collection.await?;
        }
        Ok(())
    });
}
