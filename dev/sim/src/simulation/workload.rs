//! What hosts and the admin do during the storm, and what each may be told.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};

use cairn_client::{ChunkReader, Options, Session};
use cairn_core::{Error, Result, SnapshotId, SourceId, Timestamp};
use cairn_format::series::Doubt;
use cairn_world::Process;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Run, going_back::keep_going_back, guarding::keep_forgetting, wear};
use crate::{Backup, Tree, cluster::PATIENCE};

/// Few enough that hosts keep meeting each other's files, and files that were just collected.
const FILES: usize = 48;
const CROWD_FILES: usize = 2000;
/// They are dated in the 1970s, which no clock of a storm goes back to.
const SPAN_OF_IMPORTS: Duration = Duration::from_secs(10 * 365 * 86_400);
const SECOND: Duration = Duration::from_secs(1);

/// A backup that was started.
#[derive(Clone)]
pub struct Saved {
    pub host: usize,
    pub tree: Tree,
    /// Set once it was reported complete.
    pub snapshot: Option<SnapshotId>,
    /// Set just before the admin asks to forget it.
    pub forgotten: bool,
    is_import: bool,
    expires_nothing: bool,
}

impl Saved {
    pub fn of(host: usize, backup: &Backup) -> Self {
        let (is_import, expires_nothing) = (backup.date.is_some(), backup.doubt.is_some());
        Self { host, tree: backup.tree.clone(), snapshot: None, forgotten: false, is_import, expires_nothing }
    }
}

pub async fn work(run: &Run) {
    let hosts = join_all((0..run.hosts.len()).map(async |host| match host < run.scenario.hosts {
        true => keep_backing_up(run, host, || run.is_stormy()).await,
        false => keep_going_back(run, host).await,
    }));
    let all =
        async { tokio::join!(biased; hosts, keep_reading(run), keep_collecting(run), keep_forgetting(run)) };
    timeout_at(run.storm_ends + PATIENCE, all).await.expect("every client finishes once the faults end");
}

impl Run {
    /// Exposes a client to the storm until it ends.
    pub(super) async fn expose<T>(&self, (process, outcome): (Process, impl Future<Output = T>)) -> T {
        self.clients.lock().push(process.clone());
        let outcome = outcome.await;
        self.clients.lock().retain(|other| other.name() != process.name());
        outcome
    }

    /// Whether the admin or the policy may have removed that backup's snapshot by now.
    pub(super) fn may_be_gone(&self, index: usize) -> bool {
        let backups = self.backups.lock();
        // An import may expire as it arrives, and takes no backup's place.
        let is_fellow = |other: &Saved| other.host == backups[index].host && !other.is_import;
        let is_rival = |other: &&Saved| is_fellow(other) && !other.expires_nothing;
        // A host's first backup is the first of its day, and a run lasts no week. Only damage can make it give way.
        let is_floor = self.scenario.daily_floor != Some(0)
            && backups.iter().position(is_fellow) == Some(index)
            && !self.has_wrong_clock.load(Relaxed)
            && !self.is_ruined();
        let newer = backups[index + 1..].iter().filter(is_rival).count();
        // A backup whose process was killed may commit its snapshot later still, after its successor's.
        let unheard =
            backups[..index].iter().filter(is_rival).filter(|other| other.snapshot.is_none()).count();
        let may_expire = |kept: u32| backups[index].is_import || newer + unheard >= kept as usize;
        backups[index].forgotten || !is_floor && self.scenario.keep_last.is_some_and(may_expire)
    }

    pub(super) async fn back_up(&self, host: usize, backup: Backup) -> Option<Result<SnapshotId>> {
        let index = {
            let mut backups = self.backups.lock();
            backups.push(Saved::of(host, &backup));
            backups.len() - 1
        };
        let (began, tree) = (Instant::now(), backup.tree.clone());
        let outcome = self.expose(self.hosts[host].start_backup(backup)).await;
        if let Some(Ok(snapshot)) = outcome {
            self.backups.lock()[index].snapshot = Some(snapshot);
            if tree.0.iter().flatten().any(|&file| Tree::is_stacked(file)) {
                self.count("backups with stacked patches");
            }
            self.judge_backup(began, host, &tree, snapshot).await;
        }
        outcome
    }

    /// `None` if the restore was killed, or the snapshot has rightly gone.
    pub(super) async fn restore(&self, index: usize) -> Option<Result<()>> {
        let saved = self.backups.lock()[index].clone();
        let snapshot = saved.snapshot?;
        let outcome = self.expose(self.hosts[saved.host].start_restore(snapshot, &saved.tree)).await?;
        let is_unlisted =
            |error: &Error| error.message.starts_with(&format!("there is no snapshot {snapshot}"));
        (!(outcome.as_ref().is_err_and(is_unlisted) && self.may_be_gone(index))).then_some(outcome)
    }

    /// The snapshots that must be listed.
    pub(super) fn promised(&self) -> BTreeSet<SnapshotId> {
        let kept = self.complete_backups().into_iter().filter(|&index| !self.may_be_gone(index));
        kept.filter_map(|index| self.backups.lock()[index].snapshot).collect()
    }

    /// Picks snapshots that the admin is about to forget.
    pub(super) fn doom_some(&self) -> Vec<SnapshotId> {
        let doomed = self.complete_backups().into_iter().filter(|_| self.dice.chance(0.5));
        doomed.filter_map(|index| self.doom(index)).collect()
    }

    pub(super) fn doom(&self, index: usize) -> Option<SnapshotId> {
        let saved = &mut self.backups.lock()[index];
        saved.forgotten = true;
        saved.snapshot
    }

    fn random_file(&self) -> u64 {
        self.dice.below(FILES) as u64
    }

    fn complete_backups(&self) -> Vec<usize> {
        let backups = self.backups.lock();
        (0..backups.len())
            .filter(|&index| backups[index].snapshot.is_some() && !backups[index].forgotten)
            .collect()
    }
}

pub async fn keep_backing_up(run: &Run, host: usize, goes_on: impl Fn() -> bool) {
    let dice = &run.dice;
    let last = run.backups.lock().iter().rfind(|saved| saved.host == host).map(|saved| saved.tree.clone());
    let mut tree = last.unwrap_or_else(|| Tree(vec![Vec::new(); 1 + dice.below(4)]));
    tree.0.retain(|folder| folder.iter().all(|&file| file < FILES as u64));
    while goes_on() {
        for folder in tree.0.iter_mut().filter(|folder| folder.is_empty() || dice.chance(0.5)) {
            folder.retain(|_| dice.chance(0.4));
            folder.extend((0..=dice.below(3)).map(|_| run.random_file()));
        }
        let mut tree = tree.clone();
        // A base is mostly the parent's, and sometimes another host's, or one that is being collected.
        let version = run.backups.lock().len() as u8;
        if !version.is_multiple_of(3) {
            tree.0.iter_mut().take(1).flatten().for_each(|file| *file = Tree::patched(*file, version));
        }
        if run.scenario.is_worn && host == wear::HOST {
            tree.0.push(wear::files().collect());
        }
        if run.scenario.has_crowds && dice.chance(0.3) {
            let first = Tree::FIRST_TINY_FILE + dice.below(3 * CROWD_FILES) as u64;
            tree.0.push((first..).take(CROWD_FILES).collect());
        }
        if run.scenario.has_crowds && dice.chance(0.1) {
            tree.0.push(vec![Tree::HUGE_FILE]);
        }
        let backup = Backup {
            tree,
            folder_time: dice.up_to(if dice.chance(0.3) { SECOND / 50 } else { SECOND * 2 }),
            checkpoint_interval: if dice.chance(0.5) { SECOND / 2 } else { SECOND * 30 },
            limit_bytes_per_second: dice.chance(0.15).then_some(200_000),
            verify_reuse: dice.chance(0.2),
            flushes: dice.chance(if run.scenario.collects { 0.3 } else { 0.8 }),
            has_strays: !run.scenario.collects,
            date: (run.scenario.has_imports && run.is_stormy() && dice.chance(0.4))
                .then(|| Timestamp(dice.up_to(SPAN_OF_IMPORTS).as_millis() as u64)),
            doubt: (run.scenario.has_pipes && !version.is_multiple_of(4)).then_some(Doubt::Pipe),
            is_stream: false,
        };
        let completed = if backup.date.is_some() { "imports completed" } else { "backups completed" };
        match run.back_up(host, backup).await {
            Some(Ok(_)) => run.count(completed),
            Some(Err(error)) => {
                run.bear("a backup", &error);
                run.count("backups refused");
            }
            None => run.count("backups killed"),
        }
        sleep(dice.up_to(SECOND * 2)).await;
    }
}

async fn keep_reading(run: &Run) {
    while run.is_stormy() {
        sleep(run.dice.up_to(SECOND * 3)).await;
        let began = tokio::time::Instant::now();
        let (event, outcome) = match run.dice.pick(run.complete_backups()) {
            Some(index) if run.dice.chance(0.7) => ("restores during faults", run.restore(index).await),
            _ => ("probes of the index", probe(run).await),
        };
        match outcome {
            Some(Ok(())) => run.count(event),
            Some(Err(error)) => run.bear_in_reader(&format!("P1, P2: one of the {event}"), began, &error),
            None => {}
        }
    }
}

/// P2: what a writer is told is present can be read for as long as that writer is open.
async fn probe(run: &Run) -> Option<Result<()>> {
    let (keys, (process, connection)) = (run.hosts[0].keys, run.hosts[0].connect());
    let files: Vec<_> = (0..6).map(|_| Tree::file(&keys, run.random_file()).reference).collect();
    let wait = run.dice.up_to(SECOND * 3);
    let outcome = process.run_to_exit(async move {
        let session = Session::open(&connection, keys, Options::new(SourceId(0))).await?;
        let held = session.holds(&files).await?;
        let present: Vec<_> =
            files.into_iter().zip(held).filter_map(|(file, held)| held.then_some(file)).collect();
        sleep(wait).await;
        let position = session.lease().pin(false).await?.position;
        let read = ChunkReader::new(&connection, position).read(&keys, &present).await;
        session.lease().pin(false).await?;
        session.abandon().await?;
        read?.into_iter().try_for_each(|chunk| chunk.map(drop))
    });
    run.expose((process, outcome)).await
}

async fn keep_collecting(run: &Run) {
    while run.scenario.collects && run.is_stormy() {
        sleep(run.dice.up_to(SECOND * 3)).await;
        let doomed = run.doom_some();
        // The two race, so that snapshots also vanish in the middle of a round.
        let forgetting = async {
            sleep(run.dice.up_to(SECOND / 5)).await;
            run.cluster.forget(doomed).await
        };
        let (forgotten, collected) = tokio::join!(biased; forgetting, run.cluster.collect());
        match forgotten.and(collected) {
            Ok(_) => run.count("collections during faults"),
            Err(error) => run.bear("a collection", &error),
        }
    }
}
