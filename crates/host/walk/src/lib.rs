//! The Scan and Build stages, which are one walk: a [`pool`] of threads runs jobs that list a [`directory`] or read its [`files`],
//! and their results meet in the [`assembly`] of each directory.
//!
//! Where a volume can tell which inodes have changed, [`following`] them gives each look a [`guide`] to the few names that
//! need a visit. On a cold spinning disk a [`scout`] goes ahead of it.
//!
//! If folders changed meanwhile, more [`looks`] follow, each over the tree that the last one built. They are [`rounds`] where that
//! can be, and else a search, which judges the changed folders' names [`again`] with what the pass remembers of [`moves`].
//! A last look reads busy [`databases`] together with their logs.

mod again;
mod archives;
mod assembly;
pub mod coverage;
mod crossings;
mod databases;
mod departures;
mod directory;
mod files;
mod following;
mod forerunner;
mod found;
mod guide;
mod identity;
mod in_place;
mod index;
mod itinerary;
mod job;
mod line;
mod links;
mod listing;
mod looks;
pub mod moment;
mod moves;
mod names;
mod neighbours;
mod old;
mod outline;
mod pool;
mod read_ahead;
mod readings;
mod rounds;
#[cfg(test)]
mod schedules;
mod scope;
mod scout;
mod seeing;
mod shelf;
mod sight;
mod stream;
mod threads;
mod twins;
mod worker;

use std::{
    path::PathBuf,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use cairn_changes::{Follower, Inodes};
use cairn_content::{
    report::{Counters, Flaw},
    stages::Stages,
    totals::Differences,
};
use cairn_core::{Context, Result, error};
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    tree::Entry,
};

use self::{
    assembly::Target,
    following::Following,
    job::Job,
    line::Line,
    looks::{Look, Next, Outcome, Schedule},
    moment::Moment,
    moves::Moves,
    old::OldTrees,
    pool::{Limits, Pool},
    read_ahead::ReadAhead,
    readings::Readings,
    scout::Scout,
    worker::{Step, Worker},
};
pub use self::{
    following::{Guidance, VolumeReport},
    index::Index,
    scope::Scope,
    stream::{Streams, save_folder, save_streams},
};

/// Each walking thread holds about 2 MB of buffers.
const MOST_THREADS: usize = 16;
/// As many requests as a SATA disk sorts. The scout's threads hold no buffers while they wait.
const DISK_QUEUE: usize = 32;

/// The tree that a walk built, and what it met on the way.
pub struct Walked<'a> {
    /// The listing of `/`. Every chunk that it needs has been given to the pass's destination.
    pub root: ChunkRef,
    /// No folder changed while the walk ran.
    pub held_still: bool,
    /// The files of several streams, each of which can be lost by itself. Those that failed are here too.
    pub dumps: Vec<PathBuf>,
    /// How the changes of each volume were found.
    pub volumes: Vec<(VolumeReport, Option<Follower>)>,
    pub differences: Differences,
    trees: OldTrees<'a>,
}

impl Walked<'_> {
    /// A node of the new tree or of its parent. `None` if it can't be read.
    pub fn node(&self, node: ChunkRef) -> Option<Chunk> {
        self.trees.chunk(node)
    }
}

pub fn walk<'a>(stages: &'a Stages<'a>, scope: &'a Scope<'a>, cores: usize) -> Result<Walked<'a>> {
    let moves = Moves::new(stages.parent.cache.map(|cache| cache.folder()));
    let mut walk = Walk {
        stages,
        scope,
        cores,
        readings: Readings::new(moves.pass_start, stages.parent.cache),
        moves,
        has_lost_guides: false,
        following: Following::new(
            stages,
            scope,
            Limits {
                busy: cores.min(MOST_THREADS) as u32,
                waiting: if cores == 1 { 4 } else { MOST_THREADS as u32 },
            },
        ),
        read_ahead: ReadAhead::default(),
        old_trees: OldTrees::new(stages),
    };
    let mut root = walk.look(stages.parent.parent.map(|parent| parent.root))?;
    if stages.only_counts() {
        return Ok(Walked {
            root,
            held_still: false,
            dumps: Vec::new(),
            volumes: Vec::new(),
            differences: Differences::default(),
            trees: walk.old_trees,
        });
    }
    let (mut schedule, mut look, mut last_sweeps_trouble) = (Schedule::default(), Look::First, Vec::new());
    let counters = stages.report.observer.counters();
    let mut unsettled = loop {
        let restless = walk.moves.restless();
        if look == Look::Sweep {
            last_sweeps_trouble.clone_from(&restless);
        }
        walk.moves.end_look(scope.filter.patterns.as_ref());
        let allows_round = walk.moves.rounds.allow_another(counters.bytes_read.load(Relaxed))
            && walk.following.has_journals_for_all();
        look = match schedule.after(look, Outcome { allows_round, ..walk.moves.outcome() }) {
            Next::Look(next) => next,
            Next::Proved => break Vec::new(),
            Next::Searched => break walk.moves.uncaught(),
            Next::Doubted if walk.following.may_guide() => {
                tracing::debug!("the guided search has proved nothing, so every folder is searched");
                walk.following.give_up();
                (schedule, walk.has_lost_guides) = (Schedule::default(), true);
                Look::Sweep
            }
            Next::Doubted => break [walk.moves.uncaught(), or_root(last_sweeps_trouble)].concat(),
            Next::GiveUp => break restless,
        };
        match walk.look_again(look, root)? {
            Some(next) => root = next,
            None => break or_root(restless),
        }
    };
    let with_databases = walk.settle_databases(root)?;
    root = with_databases.unwrap_or(root);
    unsettled.sort();
    unsettled.dedup();
    unsettled.iter().for_each(|path| stages.report.flaw(path, Flaw::KeptMoving));
    walk.old_trees.begin_later_look();
    stages.report.verdict()?;
    let differences = walk.following.take_in(&|node| walk.old_trees.chunk(node), root)?;
    let (held_still, dumps, volumes) = (look == Look::First, Vec::new(), Vec::new());
    let walked = Walked { root, held_still, dumps, volumes, differences, trees: walk.old_trees };
    std::mem::take(&mut walk.moves.databases).report(&walked, with_databases.is_some(), stages.report);
    walk.moves.crossings.name_missing(stages, scope, &walked);
    walk.moves.links.name_split_files(&walked, &walk.following, stages.report);
    Ok(Walked { volumes: walk.following.finish(), ..walked })
}

/// A doubt must be named even if it has no place.
fn or_root(paths: Vec<PathBuf>) -> Vec<PathBuf> {
    if paths.is_empty() { vec![PathBuf::from("/")] } else { paths }
}

struct Walk<'a> {
    stages: &'a Stages<'a>,
    scope: &'a Scope<'a>,
    cores: usize,
    moves: Moves,
    following: Following<'a>,
    /// The next sweep can't go by what the guided looks have visited.
    has_lost_guides: bool,
    readings: Readings,
    read_ahead: ReadAhead,
    old_trees: OldTrees<'a>,
}

impl Walk<'_> {
    fn look(&self, old: Option<ChunkRef>) -> Result<ChunkRef> {
        let Self { stages, scope, moves, following, read_ahead, old_trees, readings, cores, .. } = self;
        let (root, fallen_mounts) = (Arc::new(OnceLock::new()), scope.mounts.fallen());
        // A single core may stand for a tight limit on memory or on tasks.
        let (busy_threads, waiting_threads) =
            ((*cores).clamp(2, MOST_THREADS), if *cores == 1 { 4 } else { DISK_QUEUE });
        let limits = match stages.walks_in_order {
            true => Limits { busy: 1, waiting: 1 },
            false => Limits { busy: busy_threads as u32, waiting: waiting_threads.min(MOST_THREADS) as u32 },
        };
        let scout = Scout {
            stages,
            scope,
            following,
            old_trees,
            read_ahead,
            readings,
            busy_threads,
            waiting_threads,
        };
        let (line, shelf) = (&Line::new(), &old_trees.shelf);
        let started = AtomicUsize::new(0);
        Pool::run(Job::Root, limits, |hand| {
            // Two cores have half the memory, but as many threads to wait for a cold disk.
            let is_extra = started.fetch_add(1, Relaxed) >= busy_threads;
            let divisor = if is_extra && busy_threads == 2 { 4 } else { 1 };
            let mut worker = Worker {
                stages,
                scope,
                moves,
                following,
                read_ahead,
                old_trees,
                readings,
                scout,
                line,
                shelf,
                territory: None,
                last_step: Step::now(),
                hand: &hand,
                outbox: stages.outboxes.open_smaller(divisor),
                buffer: Vec::new(),
                names_visited: 0.into(),
            };
            while let Some(job) = hand.pop() {
                if scope.mounts.fallen() != fallen_mounts {
                    stages.report.fail(error!(Stale, "a file system has stopped answering"));
                }
                match job {
                    Job::Root => {
                        let entered = worker.enter_root(old, Target::Root(root.clone()));
                        entered.context(|| "can't read /").unwrap_or_else(|error| stages.report.fail(error));
                    }
                    Job::Run(listing) => worker.take_run(listing),
                    Job::Directory(slot, mut found, old_xattrs, progress, territory) => {
                        found.old = found.old.map(|old| Entry { xattrs: old_xattrs.take(), ..old });
                        worker.territory = territory;
                        worker.enter(slot, *found, progress);
                    }
                    Job::BigFile(slot, found) => worker.open_big_file(slot, *found),
                    Job::Pipe(slot, found) => worker.read_pipe(slot, *found),
                    Job::Section(file, offset) => worker.read_section(file, offset),
                }
            }
            stages.report.observer.counters().names_visited.fetch_add(worker.names_visited.get(), Relaxed);
        });
        old_trees.save_outlines();
        stages.report.verdict().and(shelf.verdict())?;
        Ok(*root.get().expect("every slot was filled"))
    }

    /// A sweep must have begun before the volumes are asked, so that each later change disturbs it.
    fn guide_again(&mut self, last: ChunkRef) {
        let further = match self.moves.look {
            Look::First | Look::Quick => return,
            Look::Round => {
                self.has_lost_guides |= !self.following.guide_round(self.moves.rounds.begin());
                return;
            }
            Look::Finish => self.moves.links.changed_inodes(),
            Look::Sweep | Look::Recheck => {
                self.following.ask_again();
                Inodes::new()
            }
        };
        let has_all = self.following.guide_again(&|node| self.old_trees.chunk(node), last, &further);
        if std::mem::take(&mut self.has_lost_guides) || !has_all {
            self.moves.forget_itinerary();
        }
    }

    /// `None` if there are none, or the tree couldn't be read back.
    fn settle_databases(&mut self, last: ChunkRef) -> Result<Option<ChunkRef>> {
        let folders = self.moves.databases.folders();
        if folders.is_empty() || self.old_trees.has_lost_node() {
            return Ok(None);
        }
        self.moves.lead_only_to(&folders);
        self.moves.databases.are_due = true;
        self.look_again(Look::Finish, last)
    }

    /// `None` if the tree at `last` couldn't be read back, for want of room in the cache.
    fn look_again(&mut self, look: Look, last: ChunkRef) -> Result<Option<ChunkRef>> {
        self.old_trees.begin_later_look();
        if look == Look::Round {
            // The later it starts, the fewer changes can disturb it.
            self.following.take_in_look(&|node| self.old_trees.chunk(node), last, false);
        }
        // Otherwise one change would seem to disturb every look until the clock ticks.
        Moment::now().wait_for_next_tick();
        // This pause varies, so that no rhythm of renames keeps in step.
        thread::sleep(Duration::from_micros(u64::from(self.moves.number) * 1237 % 3000));
        self.moves.begin(look, self.following.may_guide());
        self.guide_again(last);
        if look == Look::Recheck || self.moves.databases.are_due {
            // It compares each file that it reads with the version that is saved.
            self.stages.parent.reload_cache();
        }
        let Counters { files, bytes, rounds, sweeps, .. } = self.stages.report.observer.counters();
        rounds.fetch_add((look == Look::Round).into(), Relaxed);
        sweeps.fetch_add((look == Look::Sweep).into(), Relaxed);
        let totals = [files, bytes].map(|counter| (counter, counter.load(Relaxed)));
        let root = self.look(Some(last))?;
        tracing::debug!(?look, "looked again at the folders that changed");
        if self.old_trees.has_lost_node() {
            tracing::warn!("folders changed during the backup, and looking again needs room for the cache");
            totals.iter().for_each(|(counter, total)| counter.store(*total, Relaxed));
            return Ok(None);
        }
        Ok(Some(root))
    }
}
