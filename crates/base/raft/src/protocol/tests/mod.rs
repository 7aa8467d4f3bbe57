//! Steps the protocol and its real storage through hostile schedules. `SEEDS=FIRST..END` sets the seeds.

mod checker;
mod cluster;
mod histories;
mod outages;

use cairn_core::NodeId;
use cairn_world::Dice;
use cluster::{Cluster, Weakening};

use super::{Protocol, Saved};
use crate::{
    log::{EntryId, Snapshot},
    message::{Message, Request, Response},
    voters::Voters,
};

fn seeds(usual: u64) -> std::ops::Range<u64> {
    std::env::var("SEEDS").map_or(0..usual, |text| {
        let (first, end) = text.split_once("..").expect("SEEDS reads like 0..100");
        first.parse().unwrap()..end.parse().unwrap()
    })
}

#[test]
fn no_schedule_breaks_safety_or_progress() {
    let (mut elections, mut commits) = (0, 0);
    for seed in seeds(2000) {
        let mut cluster = Cluster::new(seed, Weakening::None);
        if let Err(violation) = cluster.storm().and_then(|()| cluster.calm()) {
            panic!("{violation}\nreplay: SEEDS={seed}..{} cargo test -p cairn-raft no_schedule", seed + 1);
        }
        let milestones = cluster.checker.milestones();
        (elections, commits) = (elections + milestones.0, commits + milestones.1);
    }
    println!("{elections} elections, {commits} commits");
}

/// The calm after a storm brings every node back, so it can't show a voter that waits for a dismissed one.
#[test]
fn a_restarted_voter_follows_a_change_of_voters() {
    for seed in seeds(20) {
        for (count, voters) in [(4, 3), (5, 3), (7, 5)] {
            // From before its survey until after its fence.
            for turns in 0..4 * count {
                let mut cluster = Cluster::of_size(Dice::new(seed), count, voters, Weakening::None);
                let replaced = cluster.replace_voters_during_restart(voters, turns);
                if let Err(violation) = replaced.and_then(|()| cluster.calm()) {
                    panic!("seed {seed}, {voters} voters of {count}, cut after {turns} turns: {violation}");
                }
            }
        }
    }
}

#[test]
fn plain_raft_is_safe_on_honest_disks() {
    for seed in seeds(200) {
        assert_eq!(
            Cluster::new(seed, Weakening::NoRule20).with_honest_disks().storm(),
            Ok(()),
            "seed {seed}"
        );
    }
}

#[test]
fn each_weakening_is_caught() {
    for weakening in [Weakening::NoRule20, Weakening::NoFence, Weakening::EmptyWitnesses, Weakening::NoSync] {
        let violations = (0..20_000).map(|seed| (seed, Cluster::new(seed, weakening).storm()));
        let first = violations.filter_map(|(seed, verdict)| Some((seed, verdict.err()?))).next();
        println!("{weakening:?}: {first:?}");
        assert!(first.is_some(), "{weakening:?} went unnoticed");
    }
}

/// A restarted voter's survey relies on this: whoever may still be asked for a vote has shown the term before it. The
/// schedules that break without it are too rare for the storm.
#[test]
fn a_promise_lapses_at_a_restart() {
    let (voter, candidate, last) = (NodeId(1), NodeId(2), EntryId { term: 0, index: 1 });
    let start = |seed| {
        let voters = Voters::settled((1..=3).map(|node| (NodeId(node), "".into())).collect());
        let saved = Saved::replay(Snapshot::new(last, voters, Default::default()), []);
        let mut protocol = Protocol::new(voter, saved, [], seed);
        // As at the end of its recovery.
        protocol.lose_leader();
        protocol
    };
    let ask = |protocol: &mut Protocol, term, body| {
        protocol.handle_request(candidate, Message { term, body }).0.body
    };
    let mut before = start(1);
    let Response::Promised(ticket) = ask(&mut before, 5, Request::PreVote { last, is_heir: false }) else {
        panic!("no promise")
    };
    assert!(matches!(ask(&mut start(2), 6, Request::Vote { last, ticket }), Response::Refused));
    assert!(matches!(ask(&mut before, 6, Request::Vote { last, ticket }), Response::Yes));
}
