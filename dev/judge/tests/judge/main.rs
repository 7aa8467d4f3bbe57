//! Each source of changes against a full comparison, on real file systems.

mod faults;
mod stacks;
mod ways;

use std::time::Duration;

use cairn_changes::{Changes, Inodes, Source, Sources};
use cairn_judge::{Job, Scratch, Tree, Watcher};

/// The fields are dropped in this order, so the volume goes last.
struct Host {
    tree: Tree,
    watcher: Option<Watcher>,
    sources: Sources,
    scratch: Scratch,
}

impl Host {
    /// `None` if the test is skipped.
    fn new(mkfs: &str, options: &str, source: Source, seed: u64) -> Option<Self> {
        let scratch = Scratch::new(mkfs, options)?;
        let tree = scratch.plant(seed);
        let watcher = if source == Source::Journal { Some(Watcher::start(&[&scratch.top])?) } else { None };
        let socket = watcher.as_ref().map(|watcher| watcher.socket.clone()).unwrap_or_default();
        let sources = Sources::new(&scratch.rig.work.path().join("state"), Duration::ZERO).asking(&socket);
        Some(Self { tree, watcher, sources, scratch })
    }

    /// It has made its first backup.
    fn job(&self) -> Job {
        let mut job = Job::new(&self.sources, &self.tree.top);
        cairn_judge::wait_a_tick();
        assert_eq!(job.back_up().found, None);
        job
    }

    fn watcher(&mut self) -> &mut Watcher {
        self.watcher.as_mut().unwrap()
    }
}

#[track_caller]
fn by(source: Source, changes: Changes) -> Inodes {
    assert_eq!(changes.found.as_ref().map(|found| found.0), Some(source), "{changes}");
    changes.found.unwrap().1
}

fn seeds() -> std::ops::RangeInclusive<u64> {
    1..=std::env::var("CAIRN_SEEDS").map_or(1, |count| count.parse().unwrap())
}
