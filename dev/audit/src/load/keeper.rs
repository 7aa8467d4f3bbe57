//! The admin. Only it collects, and forgets the snapshots of hosts that aren't solo, so its record alone says what may be gone at each point.

use std::{
    collections::HashSet,
    fs,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, de::IgnoredAny};
use tempfile::TempDir;

use super::{
    Places, actor::Actor, both, crash::Crash, each_at_once, files, random_time, series, stream::Stream,
    wait_until,
};
use crate::{
    check::ROUNDS_TO_FREE,
    manifest::{ChunkPrefix, parse_prefix},
    record::{Ending, Event, Snapshot, Status, is_solo},
};

/// A restore that can't end its pin within this time leaves it behind, and a forgotten snapshot then stays for 15 leases.
const RELEASE_PATIENCE: Duration = Duration::from_secs(2);
/// It allows for leases of up to 20 seconds.
const PIN_PATIENCE: Duration = Duration::from_secs(320);
const RESTORES_AT_ONCE: usize = 8;
const CRASHES_AT_ONCE: usize = 6;
const LARGE_CRASHES_AT_ONCE: usize = 2;
/// Far more than a pipe holds, so the backup has opened its writer once it has been fed.
const SPANNING_BYTES: usize = 20 << 20;
const REUSES_A_CYCLE: usize = 2;
/// So that a backlog of restores doesn't make collections rare.
const MAX_EXPIRED_AT_ONCE: usize = 96;

#[derive(clap::Args)]
pub struct KeeperOptions {
    #[command(flatten)]
    pub places: Places,
    /// The admin's credential
    #[arg(long)]
    pub admin: PathBuf,
    /// The credential of a host that is the keeper's alone
    #[arg(long)]
    pub host: PathBuf,
}

pub struct Keeper {
    actor: Actor,
    last_dump: Mutex<HashSet<ChunkPrefix>>,
}

#[derive(Deserialize)]
struct CollectionReport {
    packs_retired: u64,
    snapshots_pinned: u64,
}

#[derive(Deserialize)]
struct CheckReport {
    degraded_packs: u64,
}

impl Keeper {
    pub fn new(options: &KeeperOptions) -> Result<Self> {
        let actor = Actor::new(&options.places, &options.host, Some(&options.admin))?;
        Ok(Self { actor, last_dump: Mutex::default() })
    }

    pub fn run(&self, duration: Duration) -> Result<()> {
        let started = Instant::now();
        while started.elapsed() < duration {
            wait_until(|| Ok(self.discard()? || started.elapsed() >= duration))?;
            series::back_up_and_expire(&self.actor)?;
            // A collection without grace may rightly remove what a crashed backup stored.
            let mut sources = if self.is_quiet()? { self.crash_backups()? } else { Vec::new() };
            for _ in 0..REUSES_A_CYCLE {
                self.expire()?;
                let dead = sources.split_off(sources.len().saturating_sub(CRASHES_AT_ONCE / REUSES_A_CYCLE));
                self.collect_while_reusing(&dead)?;
            }
        }
        Ok(())
    }

    /// Puts P2, P3 and P4 to the test once the faults have ended, since those may have spoilt each earlier try.
    pub fn test_the_index(&self) -> Result<()> {
        wait_until(|| {
            let is_quiet = self.is_quiet()?;
            if is_quiet {
                each_at_once(&self.crash_backups()?, |source| self.reuse(source))?;
            }
            Ok(is_quiet)
        })
    }

    /// Shows that unneeded content goes, once the load has ended, since a busy machine may have spoilt each earlier try.
    pub fn test_discarding(&self) -> Result<()> {
        wait_until(|| self.discard())?;
        (0..ROUNDS_TO_FREE).try_for_each(|_| self.collect("0s").and_then(|_| self.dump()))
    }

    /// Puts P5 to the test, whatever was drawn. A backup reuses chunks that no snapshot needs, and stays open until
    /// collection has condemned them.
    pub fn span_a_collection(&self) -> Result<()> {
        let (actor, dump) = (self.actor.with_record("spanning")?, files::noise(SPANNING_BYTES));
        let open = |cache: &TempDir| {
            let mut stream = Stream::start(&actor, &dump, cache.path())?;
            stream.feed(&dump).map(|()| stream)
        };
        let caches = [actor.scratch()?, actor.scratch()?];
        let first = open(&caches[0])?.finish(&actor)?;
        let listed = self.actor.list()?.into_iter().filter(|row| Some(&row.id) == first.as_ref());
        self.forget(self.restore_all(&Vec::from_iter(listed))?)?;

        let before = actor.status()?.map(|status| status.epoch);
        let stream = open(&caches[1])?;
        let has_risen = || Ok(self.actor.status()?.map(|status| status.epoch) > before);
        let collect = || wait_until(|| self.collect("0s").and_then(|_| has_risen()));
        both(collect, || {
            wait_until(has_risen)?;
            stream.finish(&actor)?;
            actor.status().map(drop)
        })
    }

    pub fn close(&self) -> Result<()> {
        let is_settled =
            |status: Status| status.healthy && status.unsettled_writers == 0 && !status.collecting;
        // A cluster that has lost a pack has failed the audit, and won't become healthy by waiting.
        wait_until(|| {
            Ok(self.actor.status()?.is_some_and(|status| status.lost_packs > 0 || is_settled(status)))
        })?;
        self.actor.recorder.note(Event::Closing)?;
        let snapshots = self.actor.list()?;
        self.dump()?;
        let restored = self.restore_all(&snapshots)?;
        self.check_until_mended()?;
        self.actor.expect_no_doubt()?;
        self.forget(restored)?;
        // The first round without a pinned snapshot may still find victims that the check pins.
        let started = Instant::now();
        while self.collect("0s")?.is_some_and(|report| report.snapshots_pinned > 0)
            && started.elapsed() < PIN_PATIENCE
        {
            sleep(RELEASE_PATIENCE);
        }
        self.collect("0s")?;
        self.actor.list()?;
        self.dump()?;
        self.actor.recorder.note(Event::Emptied)
    }

    /// Makes sure that a listed snapshot needs a pack which is erasure-coded.
    pub fn back_up_a_full_pack(&self) -> Result<()> {
        let source = self.actor.scratch()?;
        fs::write(source.path().join("noise"), files::noise(9 << 20))?;
        self.actor.finish_backup(self.actor.start_backup(source.path(), None, &[])?).map(drop)
    }

    /// Reading everything finds the rot, which the nodes must then mend.
    fn check_until_mended(&self) -> Result<()> {
        let mut counts = Vec::new();
        wait_until(|| {
            let (ending, report) = self.actor.ask::<CheckReport>(&["check", "--read-data"])?;
            counts.extend(report.map(|report| report.degraded_packs));
            let is_over = ending != Ending::Succeeded || counts.last() == Some(&0);
            self.actor.recorder.note(Event::Checked(ending)).map(|()| is_over)
        })?;
        let (Some(&degraded_at_first), Some(&degraded)) = (counts.first(), counts.last()) else {
            return Ok(());
        };
        self.actor.recorder.note(Event::AwaitedMending { degraded_at_first, degraded })
    }

    /// Leaves garbage that the next collections have no excuse to keep. Says whether it could, which a fault may prevent.
    fn discard(&self) -> Result<bool> {
        let source = self.actor.scratch()?;
        files::make_unshared(source.path(), 20)?;
        let id = self.actor.finish_backup(self.actor.start_backup(source.path(), None, &[])?)?;
        let Some(snapshot) = self.actor.list()?.into_iter().find(|row| Some(&row.id) == id.as_ref()) else {
            return Ok(false);
        };
        let started = Instant::now();
        let is_discarded = self.actor.restore(&snapshot)?
            && started.elapsed() < RELEASE_PATIENCE
            && self.forget(vec![snapshot.id.clone()])?;
        if is_discarded {
            self.actor.recorder.note(Event::Discarded(snapshot.id))?;
        }
        Ok(is_discarded)
    }

    /// A round outlives a `gc` command that failed, so only one that succeeds shows that the last round is over.
    fn is_quiet(&self) -> Result<bool> {
        let is_quiet =
            self.collect("0s")?.is_some() && self.actor.status()?.is_some_and(|status| !status.collecting);
        if is_quiet {
            self.actor.recorder.note(Event::Quiet)?;
        }
        Ok(is_quiet)
    }

    /// Crashes backups, watches the index until it has what they stored, and returns the small ones' files.
    fn crash_backups(&self) -> Result<Vec<TempDir>> {
        self.dump()?;
        let crash = |number| match number {
            ..CRASHES_AT_ONCE => Crash::of_small(&self.actor),
            _ => Crash::of_large(&self.actor),
        };
        let crashes = each_at_once(0..CRASHES_AT_ONCE + LARGE_CRASHES_AT_ONCE, crash)?;
        wait_until(|| {
            self.actor.status()?;
            self.dump()?;
            let dump = self.last_dump.lock();
            Ok(crashes.iter().flat_map(|crash| &crash.stored).all(|chunk| dump.contains(chunk)))
        })?;
        // The grace period must spare them.
        if fastrand::u8(..3) == 0 {
            self.collect("24h")?;
            self.dump()?;
        }
        let mut sources =
            crashes.into_iter().map(|crash| crash.bury(&self.actor)).collect::<Result<Vec<_>>>()?;
        sources.truncate(CRASHES_AT_ONCE);
        Ok(sources)
    }

    /// Runs round after round for as long as the backups of `dead` are open, so that faults often meet one.
    fn collect_while_reusing(&self, dead: &[TempDir]) -> Result<()> {
        let is_over = AtomicBool::new(false);
        let collect = || {
            self.collect_and_watch()?;
            while !is_over.load(Ordering::Relaxed) {
                self.expire()?;
                self.collect_and_watch()?;
            }
            Ok(())
        };
        both(collect, || {
            let outcome = each_at_once(dead, |source| self.reuse(source));
            is_over.store(true, Ordering::Relaxed);
            outcome.map(drop)
        })
    }

    /// Backs up content that the index has and no snapshot needs, while it is being collected. New content at a
    /// low rate keeps the backup open, with nothing but the index's word for the rest, until the round has ended.
    fn reuse(&self, source: &TempDir) -> Result<()> {
        files::make_unique(&source.path().join("new"), fastrand::usize(..60))?;
        sleep(random_time(0..3000) / fastrand::u32(1..30));
        let options = ["--limit-upload", "400KB", "--checkpoint-interval", "500ms"];
        self.actor.finish_backup(self.actor.start_backup(source.path(), None, &options)?).map(drop)
    }

    /// Forgets snapshots, the parents of running backups too, but each only once it has been restored.
    fn expire(&self) -> Result<()> {
        let mut snapshots = self.actor.list()?;
        // One in sixteen stays to the end, through every collection.
        snapshots.retain(|snapshot| {
            !is_solo(&snapshot.host) && !snapshot.id.ends_with('0') && fastrand::u8(..3) > 0
        });
        fastrand::shuffle(&mut snapshots);
        snapshots.truncate(MAX_EXPIRED_AT_ONCE);
        self.forget(self.restore_all(&snapshots)?)?;
        self.actor.list().map(drop)
    }

    /// Returns the ids of those that were restored.
    fn restore_all(&self, snapshots: &[Snapshot]) -> Result<Vec<String>> {
        let (queue, restored) = (Mutex::new(snapshots.iter()), Mutex::new(Vec::new()));
        let next = || queue.lock().next();
        each_at_once(0..RESTORES_AT_ONCE, |_| {
            while let Some(snapshot) = next() {
                if self.actor.restore(snapshot)? {
                    restored.lock().push(snapshot.id.clone());
                }
            }
            Ok(())
        })?;
        Ok(restored.into_inner())
    }

    /// Says whether it succeeded.
    fn forget(&self, ids: Vec<String>) -> Result<bool> {
        if ids.is_empty() {
            return Ok(true);
        }
        self.actor.recorder.note(Event::Forgetting(ids.clone()))?;
        let arguments: Vec<&str> = ["forget"].into_iter().chain(ids.iter().map(String::as_str)).collect();
        match self.actor.ask::<IgnoredAny>(&arguments)?.0 {
            Ending::Succeeded => self.actor.recorder.note(Event::Forgot(ids)).map(|()| true),
            ending => self.actor.note_unanswered("forget", ending).map(|()| false),
        }
    }

    /// Returns its report, if it succeeded.
    fn collect(&self, grace: &str) -> Result<Option<CollectionReport>> {
        self.actor.recorder.note(Event::Collecting)?;
        let (ending, report) = self.actor.ask::<CollectionReport>(&["gc", "--grace", grace])?;
        let (succeeded, packs_retired) =
            (ending == Ending::Succeeded, report.as_ref().map_or(0, |r| r.packs_retired));
        self.actor.recorder.note(Event::Collected { ending, packs_retired, had_grace: grace != "0s" })?;
        Ok(report.filter(|_| succeeded))
    }

    fn collect_and_watch(&self) -> Result<()> {
        let is_over = AtomicBool::new(false);
        // Noted before the first dump can be, which might otherwise pass for one of a quiet time.
        self.actor.recorder.note(Event::Collecting)?;
        let collect = || {
            // Some backups are to be ahead of the round.
            sleep(random_time(0..500));
            let outcome = self.collect("0s");
            is_over.store(true, Ordering::Relaxed);
            outcome
        };
        both(collect, || wait_until(|| self.dump().map(|()| is_over.load(Ordering::Relaxed))))?;
        self.dump()
    }

    fn dump(&self) -> Result<()> {
        let (Ending::Succeeded, Some(ids)) = self.actor.ask::<Vec<String>>(&["index", "dump"])? else {
            return Ok(());
        };
        let dump = ids.iter().map(|id| parse_prefix(id)).collect::<Result<HashSet<_>>>()?;
        let mut last = self.last_dump.lock();
        let (added, removed) =
            (dump.difference(&last).copied().collect(), last.difference(&dump).copied().collect());
        *last = dump;
        self.actor.recorder.note(Event::Dumped { added, removed })
    }
}
