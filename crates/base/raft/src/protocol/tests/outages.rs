//! Schedules in which voters stay away: pledges, handovers, and the admin's word that disks are current.

use cairn_world::Dice;

use super::{
    cluster::{Cluster, Weakening},
    seeds,
};

const SIZES: [(usize, usize); 3] = [(3, 3), (5, 5), (7, 5)];

/// A cluster that works, with its voters in random order.
fn working(seed: u64, (count, voters): (usize, usize)) -> (Cluster, Vec<usize>, Dice) {
    let dice = Dice::new(seed);
    let mut cluster = Cluster::of_size(dice.clone(), count, voters, Weakening::None);
    cluster.calm().and_then(|()| cluster.run_for(5)).unwrap();
    let mut order = Vec::from_iter(0..voters);
    order.sort_by_cached_key(|_| dice.roll());
    (cluster, order, dice)
}

fn for_each_size(usual_seeds: u64, test: impl Fn(Cluster, &[usize], &[usize], Dice) -> Result<(), String>) {
    for (seed, size) in seeds(usual_seeds).flat_map(|seed| SIZES.map(|size| (seed, size))) {
        let (cluster, order, dice) = working(seed, size);
        let (absent, rest) = order.split_at(order.len() / 2);
        if let Err(violation) = test(cluster, absent, rest, dice) {
            panic!("seed {seed}, {size:?} nodes and voters: {violation}");
        }
    }
}

/// A voter that has left may run on.
#[test]
fn no_outage_breaks_safety() {
    let mut pledged_restarts = 0;
    for seed in seeds(600) {
        let mut cluster = Cluster::new(seed, Weakening::None);
        if let Err(violation) = cluster.outages(true).and_then(|()| cluster.calm()) {
            panic!("{violation}\nreplay: SEEDS={seed}..{} cargo test -p cairn-raft no_outage", seed + 1);
        }
        pledged_restarts += cluster.pledged_restarts;
    }
    println!("{pledged_restarts} voters rejoined by their pledges");
    assert!(pledged_restarts > 0);
}

/// After the storm, random nodes stay silent for good. The rest must commit wherever they would if there were no pledges.
#[test]
fn no_pledge_stops_voters_that_could_go_on_without_it() {
    let mut judged = 0;
    for seed in seeds(600) {
        let mut cluster = Cluster::new(seed, Weakening::None);
        let verdict = cluster.outages(false).and_then(|()| cluster.lose_any_that_can_be_spared());
        judged += usize::from(verdict.unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    }
    println!("{judged} outages had to be borne");
    assert!(judged > 0);
}

#[test]
fn each_weakening_of_the_pledges_is_caught() {
    for weakening in [Weakening::BrokenPledges, Weakening::TrustInOldDisks] {
        let first = (0..20_000).find(|&seed| Cluster::new(seed, weakening).outages(true).is_err());
        println!("{weakening:?}: {first:?}");
        assert!(first.is_some(), "{weakening:?} went unnoticed");
    }
}

#[test]
fn beside_absent_voters_each_other_may_be_stopped_and_return_with_any_disk() {
    for_each_size(40, |mut cluster, absent, rest, dice| {
        if dice.chance(0.5) {
            cluster.isolate(absent);
        } else {
            absent.iter().for_each(|&node| cluster.switch_off(node));
        }
        for &node in rest {
            cluster.commit_among(rest)?;
            cluster.run_for(10)?;
            cluster.stop(node)?;
            cluster.restart_with_any_disk(node, &dice);
        }
        cluster.commit_among(rest)
    });
}

/// This is why a silent voter isn't shut out, and keeps its seat if nobody can take that.
#[test]
fn silent_voters_may_return_just_as_others_fall_silent() {
    let flap = |cluster: &mut Cluster, absent: &[usize], rest: &[usize], takes_seats: bool| {
        cluster.isolate(absent);
        cluster.commit_among(rest)?;
        if takes_seats {
            cluster.want_voters(rest)?;
        }
        cluster.run_for(20)?;
        cluster.isolate(&rest[1..]);
        cluster.commit_among(&[absent, &rest[..1]].concat())
    };
    for_each_size(10, |mut cluster, absent, rest, _| flap(&mut cluster, absent, rest, false));
    for_each_size(1, |mut cluster, absent, rest, _| match flap(&mut cluster, absent, rest, true) {
        Ok(()) => Err("they went on without their seats".into()),
        Err(_) => Ok(()),
    });
}

#[test]
fn after_a_power_cut_a_bare_quorum_goes_on_at_the_admins_word() {
    for_each_size(10, |mut cluster, absent, rest, _| {
        absent.iter().for_each(|&node| cluster.switch_off(node));
        rest.iter().for_each(|&node| cluster.crash(node));
        assert!(cluster.commit_among(rest).is_err(), "they trusted their disks unasked");
        cluster.trust_disks()?;
        cluster.commit_among(rest)?;
        cluster.calm()
    });
}

#[test]
fn at_the_admins_word_dead_voters_return_just_as_others_die() {
    for_each_size(10, |mut cluster, absent, rest, _| {
        absent.iter().for_each(|&node| cluster.switch_off(node));
        cluster.commit_among(rest).and_then(|()| cluster.run_for(10))?;
        rest[1..].iter().for_each(|&node| cluster.switch_off(node));
        absent.iter().for_each(|&node| cluster.switch_on(node));
        cluster.run_for(5).and_then(|()| cluster.trust_disks())?;
        cluster.commit_among(&[absent, &rest[..1]].concat())
    });
}

#[test]
fn a_leader_that_stops_has_an_heir_before_any_timer_runs() {
    for_each_size(20, |mut cluster, _, _, _| {
        let leader = cluster.leader().expect("the cluster works");
        cluster.leave(leader)?;
        cluster.run_without_clocks()?;
        cluster.leader().filter(|&heir| heir != leader).map(drop).ok_or("nobody took over".into())
    });
}
