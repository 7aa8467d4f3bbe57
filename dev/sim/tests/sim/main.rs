//! The quick share of the simulation. `docs/testing.md` says how to run more.

mod admission;
mod changes;
mod collection;
mod costs;
mod cut_off;
mod following;
mod going_back;
mod health;
mod hosts;
mod keeping;
mod levels;
mod lock;
mod losses;
mod majority;
mod mirror;
mod nodes_notes;
mod old_programs;
mod outgrown;
mod overload;
mod pack_pages;
mod parity;
mod placement;
mod reach;
mod reading;
mod recovered_state;
mod recovery;
mod regressions;
mod restarts;
mod restoring;
mod reuse;
mod salvage;
mod seats;
mod silence;
mod sites;
mod slow;
mod successors;
mod uncommitted;
mod unmet;
mod upgrade;
mod waiting;

use cairn_sim::{Blueprint, TestCluster, Tree, World, features_of, simulate};

const QUICK_SEEDS: u64 = 28;

#[test]
fn the_first_seeds_keep_every_promise() {
    (0..QUICK_SEEDS).for_each(|seed| drop(simulate(seed)));
}

#[test]
fn some_storms_see_the_level_rise() {
    assert!([3, 10, 17].into_iter().any(|seed| simulate(seed).1.contains_key("the level was raised")));
}

#[test]
fn some_storms_see_packs_rewritten_and_patches_stacked() {
    let worn = (0..).filter(|&seed| features_of(seed).contains(&"seeds with worn packs"));
    let events = ["collect.worn_chosen", "backups with stacked patches"];
    let mut tallies = worn.take(8).map(|seed| simulate(seed).1);
    assert!(tallies.any(|tally| events.iter().all(|event| tally.contains_key(event))));
}

#[test]
fn a_seed_replays_exactly() {
    let first_with = |feature| (0..400).find(|&seed| features_of(seed).contains(&feature)).unwrap();
    let seeds = ["seeds with a lock", "seeds with sites", "seeds with journals"].map(first_with);
    for seed in std::collections::BTreeSet::from_iter((0..3).chain(seeds)) {
        assert_eq!(simulate(seed), simulate(seed));
    }
}

/// The example in `docs/testing.md`.
#[test]
fn a_backup_that_loses_power_can_be_made_again() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
        let (host, tree) = (cluster.enrol("web1").await, Tree::of(0..20));
        let mut stop = world.stop_at("backup.pack_stored");
        let _ = host.start_backup(tree.clone().into());
        stop.reached().await.lose_power();

        let snapshot = host.back_up(&tree).await.unwrap();
        host.restore(snapshot, &tree).await.unwrap();
    });
}

#[test]
fn a_backup_survives_a_power_cut_just_after_its_commit() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
        let (host, tree) = (cluster.enrol("web1").await, Tree::of(0..20));
        let snapshot = host.back_up(&tree).await.unwrap();
        for machine in cluster.machines() {
            machine.process.lose_power();
            cluster.restart(machine.id);
        }
        host.restore(snapshot, &tree).await.unwrap();
    });
}
