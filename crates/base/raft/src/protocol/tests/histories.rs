//! Every short history of outages, restarts and moves of seats, on the real protocol. `DEPTH` sets their length.
//!
//! Each step has one event, and changes at the same instant which nodes are away. The cluster then works for a while. No history
//! may lose a commit, or stop voters that rule 20 alone would let go on.

use cairn_world::Dice;

use super::{
    checker::Verdict,
    cluster::{Cluster, Weakening},
};

/// Enough for an election, and for the restart of a voter that waits for stragglers.
const TICKS_OF_WORK: usize = 45;

#[derive(Clone, Copy, Debug)]
enum Disk {
    Current,
    Old,
    Empty,
}

/// Nodes are numbered from the first leader on.
#[derive(Clone, Copy, Debug)]
enum Event {
    None,
    Crash(usize, Disk),
    Stop(usize, Disk),
    PowerCut,
    /// The admin vouches for the disks.
    TrustedPowerCut,
    /// The seats of those that are away go to the other nodes.
    MoveSeats,
}

#[derive(Clone, Debug)]
struct Step {
    event: Event,
    away: Vec<usize>,
}

fn all_steps(count: usize, voters: usize) -> Vec<Step> {
    let mut events = vec![Event::None, Event::PowerCut, Event::TrustedPowerCut, Event::MoveSeats];
    for disk in [Disk::Current, Disk::Old, Disk::Empty] {
        events.extend((0..count).flat_map(|node| [Event::Crash(node, disk), Event::Stop(node, disk)]));
    }
    let sets =
        (0..1usize << count).map(|bits| Vec::from_iter((0..count).filter(|node| bits >> node & 1 == 1)));
    let borne = sets.filter(|away| away.len() <= voters / 2);
    borne
        .flat_map(|away| {
            events.iter().map(move |&event| Step { event, away: away.clone() }).collect::<Vec<_>>()
        })
        .collect()
}

/// At first the followers are alike, so it only matters how many voters go, and whether the leader is among them.
fn first_steps(count: usize, voters: usize) -> Vec<Vec<Step>> {
    let sets = (1..=voters / 2).flat_map(|len| [0, 1].map(|first| Vec::from_iter(first..first + len)));
    let beginnings = sets.flat_map(|away| {
        let outage = Step { event: Event::None, away: away.clone() };
        let filled = vec![outage.clone(), Step { event: Event::MoveSeats, away }];
        [Some(vec![outage]), (count > voters).then_some(filled)]
    });
    beginnings.flatten().collect()
}

fn live(history: &[Step], (count, voters): (usize, usize), weakening: Weakening) -> Verdict {
    let mut cluster = Cluster::of_size(Dice::new(0), count, voters, weakening);
    cluster.calm()?;
    let leader = cluster.leader().expect("the cluster works");
    let real = |node: usize| if node < voters { (leader + node) % voters } else { node };
    let mut away = Vec::new();
    for step in history {
        let were_away = std::mem::replace(&mut away, Vec::from_iter(step.away.iter().copied().map(real)));
        match step.event {
            Event::None => {}
            Event::Crash(node, disk) | Event::Stop(node, disk) => {
                if let Event::Stop(..) = step.event {
                    cluster.leave(real(node)).and_then(|()| cluster.run_without_clocks())?;
                }
                cluster.crash(real(node));
                if !matches!(disk, Disk::Current) {
                    cluster.forget(real(node), matches!(disk, Disk::Empty));
                }
            }
            Event::PowerCut | Event::TrustedPowerCut => (0..count).for_each(|node| cluster.crash(node)),
            Event::MoveSeats => {
                let mut nodes = Vec::from_iter(0..count);
                nodes.sort_by_key(|node| were_away.contains(node));
                cluster.want_voters(&nodes[..voters])?;
            }
        }
        cluster.isolate(&away);
        cluster.take_images();
        if let Event::TrustedPowerCut = step.event {
            cluster.run_for(1).and_then(|()| cluster.trust_disks())?;
        }
        cluster.run_for(TICKS_OF_WORK)?;
    }
    cluster.go_on_if_possible_without(&away)?;
    cluster.isolate(&[]);
    cluster.calm()
}

/// Returns how many histories there are, or the first that fails.
fn explore(size: (usize, usize), depth: u32, weakening: Weakening) -> Result<usize, String> {
    let (steps, beginnings) = (all_steps(size.0, size.1), first_steps(size.0, size.1));
    let endings = steps.len().pow(depth);
    for (mut history, ending) in
        beginnings.iter().flat_map(|it| (0..endings).map(|ending| (it.clone(), ending)))
    {
        history.extend((0..depth).map(|place| steps[ending / steps.len().pow(place) % steps.len()].clone()));
        live(&history, size, weakening).map_err(|violation| format!("{history:?}: {violation}"))?;
    }
    Ok(beginnings.len() * endings)
}

fn check(count: usize, voters: usize) {
    let depth = std::env::var("DEPTH").map_or(1, |text| text.parse().expect("DEPTH is a number"));
    let histories = explore((count, voters), depth, Weakening::None).unwrap_or_else(|it| panic!("{it}"));
    println!("{histories} histories of {voters} voters among {count} nodes");
}

#[test]
fn three_voters_bear_every_history() {
    check(3, 3);
}

#[test]
fn three_voters_and_a_spare_bear_every_history() {
    check(4, 3);
}

#[test]
fn five_voters_bear_every_history() {
    check(5, 5);
}

#[test]
#[ignore = "it is slow"]
fn five_voters_and_a_spare_bear_every_history() {
    check(6, 5);
}

#[test]
fn some_history_catches_a_voter_that_trusts_its_disk() {
    assert!(explore((3, 3), 1, Weakening::NoRule20).is_err());
}
