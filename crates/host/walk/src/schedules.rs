//! Runs the pool and the assembly under schedules that `shuttle` chooses. In each, the walk must end, and build
//! the tree that one thread would.

#![allow(clippy::duplicate_mod)]

#[expect(dead_code, reason = "no stored leaf is compared here")]
#[path = "assembly.rs"]
mod assembly;
#[path = "pool.rs"]
mod pool;

use std::{
    collections::HashSet,
    sync::{Arc, OnceLock},
};

use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::{HostKeys, Key},
    tree::{DirectoryBuilder, Entry, Kind, Time},
};

use self::{
    assembly::{Assembly, Slot, Target, Tools},
    pool::{Hand, Limits, Pool},
};
use super::{in_place, outline, shelf};

mod threads {
    use shuttle::{rand::Rng, sync::MutexGuard};
    pub use shuttle::{
        sync::Condvar,
        thread::{Scope, scope},
    };

    /// Few enough for a directory's runs to be paused.
    pub const MOST_RUNS_AHEAD: u64 = 2;

    pub struct Mutex<T>(shuttle::sync::Mutex<T>);

    impl<T> Mutex<T> {
        pub fn new(value: T) -> Self {
            Self(shuttle::sync::Mutex::new(value))
        }

        pub fn lock(&self) -> MutexGuard<'_, T> {
            self.0.lock().unwrap()
        }
    }

    /// Sometimes the system has no thread to give.
    pub fn spawn<'s>(scope: &'s Scope<'s, '_>, work: impl FnOnce() + Send + 's) -> bool {
        shuttle::rand::thread_rng().gen_bool(0.8).then(|| scope.spawn(work)).is_some()
    }

    pub fn wait<'m, T>(condition: &Condvar, guard: MutexGuard<'m, T>) -> MutexGuard<'m, T> {
        condition.wait(guard).unwrap()
    }
}

const KEYS: HostKeys = HostKeys::new(Key([1; 32]), Key([2; 32]));
/// How many runs a directory has at each depth. A run has a quick name, a slow one and a directory.
const RUNS: [u64; 3] = [4, 1, 0];

struct Listing {
    depth: usize,
    next_run: u64,
    assembly: Arc<Assembly<Listing>>,
}

enum Job {
    Run(Listing),
    Slow(Slot<Listing>, u64),
    Directory(Slot<Listing>, u64, usize),
}

fn entry(run: u64, letter: char, kind: Kind) -> Entry {
    let (name, mtime) = (format!("{run}{letter}").into(), Time::default());
    Entry {
        name,
        kind,
        permissions: 0,
        uid: 0,
        gid: 0,
        mtime,
        xattrs: Vec::new(),
        hard_link: None,
        stamp: None,
    }
}

fn link(run: u64, letter: char) -> Entry {
    entry(run, letter, Kind::Symlink(b"target".to_vec()))
}

fn build_in_order(depth: usize, nodes: &mut Vec<Chunk>) -> ChunkRef {
    let mut builder = DirectoryBuilder::default();
    for run in 0..RUNS[depth] {
        let directory = entry(run, 'c', Kind::Directory(build_in_order(depth + 1, nodes)));
        for entry in [link(run, 'a'), link(run, 'b'), directory] {
            builder.push(&KEYS, entry, nodes);
        }
    }
    builder.finish(&KEYS, nodes)
}

/// The steps of `Worker::take_run`, without the file system.
fn take_run(mut listing: Listing, hand: &Hand<Job>, tools: &mut Tools<Listing>) {
    let Listing { depth, next_run: number, .. } = listing;
    let is_last = number + 1 >= RUNS[depth];
    let mut run = listing.assembly.begin_run(number, 3, Default::default(), is_last);
    listing.next_run += 1;
    if !is_last && let Some(listing) = listing.assembly.clone().pace(number + 1, listing) {
        hand.push(Job::Run(listing));
    }
    let mut jobs = Vec::new();
    if number < RUNS[depth] {
        run.push(Some(link(number, 'a')));
        jobs = vec![Job::Slow(run.reserve(), number), Job::Directory(run.reserve(), number, depth + 1)];
    }
    run.close(tools);
    jobs.into_iter().for_each(|job| hand.push(job));
}

fn walk() {
    let (root, stored) = (Arc::new(OnceLock::new()), parking_lot::Mutex::new(HashSet::new()));
    let listing =
        |depth, target| Listing { depth, next_run: 0, assembly: Assembly::new(target, Default::default()) };
    Pool::run(Job::Run(listing(0, Target::Root(root.clone()))), Limits { busy: 3, waiting: 3 }, |hand| {
        // With this much work in sight, starting a thread never depends on the clock.
        hand.expect(1 << 40);
        hand.note_wait();
        let mut store = |nodes: Vec<Chunk>| stored.lock().extend(nodes.iter().map(Chunk::id));
        let tools = &mut Tools {
            keys: &KEYS,
            store: &mut store,
            resume: &|listing| hand.push(Job::Run(listing)),
            keep_outline: &|_, _, _| {},
        };
        while let Some(job) = hand.pop() {
            match job {
                Job::Run(listing) => take_run(listing, &hand, tools),
                Job::Slow(slot, run) => slot.fill(Some(link(run, 'b')), tools),
                Job::Directory(slot, run, depth) => {
                    let target = Target::Entry(slot, Box::new(move |kind| entry(run, 'c', kind)));
                    take_run(listing(depth, target), &hand, tools);
                }
            }
        }
    });
    let mut nodes = Vec::new();
    assert_eq!(root.get(), Some(&build_in_order(0, &mut nodes)));
    assert_eq!(stored.into_inner(), nodes.iter().map(Chunk::id).collect());
}

#[test]
fn every_random_schedule_ends_with_the_same_tree() {
    shuttle::check_random(walk, 1000);
}

/// These let one thread run on for long, which random schedules hardly do.
#[test]
fn every_schedule_with_few_switches_ends_with_the_same_tree() {
    shuttle::check_pct(walk, 1000, 4);
}

#[test]
fn the_leaves_that_wait_for_their_sketches_have_no_xattrs_and_are_built_as_ever() {
    let xattrs = vec![cairn_format::tree::Xattr { name: b"user.a".into(), value: vec![7; 60_000] }];
    let entries = || (10..74).map(|run| Entry { xattrs: xattrs.clone(), ..link(run, 'a') });
    let (mut plain, mut outlined) = (DirectoryBuilder::default(), DirectoryBuilder::default());
    outlined.leaves = Some(Vec::new());
    for entry in entries() {
        plain.push(&KEYS, entry.clone(), &mut Vec::new());
        assembly::push_entry(&mut outlined, &KEYS, entry, &mut Vec::new());
    }
    let waiting = Vec::from_iter(outlined.leaves.iter().flatten().flat_map(|(_, entries)| entries));
    assert!(waiting.len() > 32 && waiting.iter().all(|entry| entry.xattrs.is_empty()));
    assert_eq!(outlined.finish(&KEYS, &mut Vec::new()), plain.finish(&KEYS, &mut Vec::new()));
}
