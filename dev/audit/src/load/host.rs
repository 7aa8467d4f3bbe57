//! One host of the fleet: it changes its files and backs them up, and some of its backups are killed or frozen.

use std::{
    fs,
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use rustix::process::Signal;
use serde::de::IgnoredAny;

use super::{
    Places,
    actor::{Actor, Backup},
    crash, files,
    mapped::Mapped,
    random_time,
};
use crate::{disk, record::Event};

const REST_BETWEEN_LARGE: Duration = Duration::from_secs(6);

pub fn run(places: &Places, credential: &Path, makes_large: bool, duration: Duration) -> Result<()> {
    let (actor, started) = (Actor::new(places, credential, None)?, Instant::now());
    let (source, cache) = (actor.work.join("source"), actor.cache());
    // Hosts differ in size and in pace.
    let names = 15 << fastrand::u8(..5);
    let longest_rest_millis = 300 << fastrand::u8(..5);
    files::change(&source, names, names)?;
    // A power cut may have left it. Under a limit on uploads it would take so long that it passed for a hang.
    let _ = fs::remove_file(source.join("large"));
    let mut mapped = Some(Mapped::open(&source.join("mapped"))?);
    let mut last_large = Instant::now();
    while started.elapsed() < duration {
        match fastrand::u8(..12) {
            _ if makes_large && last_large.elapsed() > REST_BETWEEN_LARGE => {
                back_up_large(&actor, &source, &cache)?;
                last_large = Instant::now();
            }
            0 | 1 => {
                let fresh = actor.scratch()?;
                files::change(fresh.path(), 80, 80)?;
                back_up(&actor, fresh.path(), None)?;
            }
            // A part has another parent than the whole, yet the same cache and the same chunks.
            2 if source.join(files::folder(0)).exists() => {
                back_up(&actor, &source.join(files::folder(0)), Some(&cache))?;
            }
            _ => {
                files::change(&source, names, fastrand::usize(..=names) >> fastrand::u8(..4))?;
                change_mapped(&actor, &source, &mut mapped)?;
                back_up(&actor, &source, Some(&cache))?;
            }
        }
        harm_cache(&actor, &cache)?;
        let snapshots = actor.list()?;
        match (fastrand::u8(..30), fastrand::choice(&snapshots)) {
            (1, Some(snapshot)) => {
                let (ending, _) = actor.ask::<IgnoredAny>(&["forget", &snapshot.id])?;
                actor.recorder.note(Event::Overstepped(ending))?;
            }
            (2..10, Some(snapshot)) => drop(actor.restore(snapshot)?),
            _ => {}
        }
        sleep(random_time(0..longest_rest_millis));
    }
    Ok(())
}

fn change_mapped(actor: &Actor, source: &Path, mapped: &mut Option<Mapped>) -> Result<()> {
    if fastrand::u8(..4) == 0 {
        return Ok(());
    }
    let mut open = mapped.take().map_or_else(|| Mapped::open(&source.join("mapped")), Ok)?;
    open.scribble();
    // Sometimes nothing has the file open any more when the backup comes.
    *mapped = Some(open).filter(|_| fastrand::u8(..5) > 0);
    actor.recorder.note(Event::Fault("file written through a mapping".into()))
}

pub fn harm_cache(actor: &Actor, cache: &Path) -> Result<()> {
    let copy = actor.work.join("old-cache");
    let (outcome, fault) = match fastrand::u8(..30) {
        _ if !cache.exists() => return Ok(()),
        0 => (fs::remove_dir_all(cache).map_err(Into::into), "cache removed"),
        1 => (disk::rot(cache).map(drop), "cache rotten"),
        2 | 3 if copy.exists() => (disk::replace_with_copy(cache, &copy), "cache old"),
        4 => return disk::replace_with_copy(&copy, cache),
        _ => return Ok(()),
    };
    outcome.and_then(|()| actor.recorder.note(Event::Fault(fault.into())))
}

/// Runs at full speed. If it is killed, the next takes up what it left in the cache and the store.
fn back_up_large(actor: &Actor, source: &Path, cache: &Path) -> Result<()> {
    files::make_large(&source.join("large"))?;
    let options = [&["--checkpoint-interval", any_interval()], &crash::LOGGING[..]].concat();
    actor.status()?;
    let mut backup = actor.start_backup(source, Some(cache), &options)?;
    if fastrand::u8(..3) > 0 {
        crash::await_some_packs(&mut backup.running)?;
        disturb(actor, &mut backup, "large backup")?;
    }
    let snapshot = actor.finish_backup(backup)?;
    actor.status()?;
    if snapshot.is_none() {
        sleep(random_time(0..3000));
        actor.finish_backup(actor.start_backup(source, Some(cache), &[])?)?;
    }
    Ok(fs::remove_file(source.join("large"))?)
}

fn any_interval() -> &'static str {
    ["200ms", "500ms", "2s", "30s"][fastrand::usize(..4)]
}

pub fn back_up(actor: &Actor, source: &Path, cache: Option<&Path>) -> Result<()> {
    back_up_by(actor, |options| actor.start_backup(source, cache, options)).map(drop)
}

/// `start` is given the options. Returns the snapshot's id, if the backup saved one.
pub fn back_up_by(actor: &Actor, start: impl FnOnce(&[&str]) -> Result<Backup>) -> Result<Option<String>> {
    let mut options = vec!["--checkpoint-interval", any_interval()];
    let is_slow = fastrand::u8(..3) == 0;
    if is_slow {
        options.extend(["--limit-upload", "300KB"]);
    }
    actor.status()?;
    let mut backup = start(&options)?;
    if fastrand::u8(..4) == 0 {
        backup.running.process.wait_for(random_time(0..if is_slow { 1500 } else { 100 }))?;
        disturb(actor, &mut backup, "backup")?;
    }
    let snapshot = actor.finish_backup(backup)?;
    actor.status().map(|_| snapshot)
}

fn disturb(actor: &Actor, backup: &mut Backup, kind: &str) -> Result<()> {
    let running = &mut backup.running;
    if running.process.has_ended()? {
        return Ok(());
    }
    let fault = if fastrand::bool() {
        running.stop_with(if fastrand::u8(..3) == 0 { Signal::TERM } else { Signal::KILL })?;
        "killed"
    } else {
        // Often for longer than a lease and a whole collection.
        running.process.signal(Signal::STOP)?;
        sleep(random_time(500..20_000));
        running.process.signal(Signal::CONT)?;
        "frozen"
    };
    actor.recorder.note(Event::Fault(format!("{kind} {fault}")))
}
