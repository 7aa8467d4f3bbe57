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
    files, random_time,
};
use crate::record::Event;

pub fn run(places: &Places, credential: &Path, duration: Duration) -> Result<()> {
    let (actor, started) = (Actor::new(places, credential, None)?, Instant::now());
    let (source, cache) = (actor.work.join("source"), places.caches.join(&actor.host));
    // Hosts differ in size and in pace.
    let names = 15 << fastrand::u8(..5);
    let longest_rest_millis = 300 << fastrand::u8(..5);
    files::change(&source, names, names)?;
    while started.elapsed() < duration {
        if fastrand::u8(..6) == 0 {
            let fresh = actor.scratch()?;
            files::change(fresh.path(), 80, 80)?;
            back_up(&actor, fresh.path(), None)?;
        } else {
            files::change(&source, names, fastrand::usize(..=names) >> fastrand::u8(..4))?;
            back_up(&actor, &source, Some(&cache))?;
        }
        let snapshots = actor.list()?;
        match (fastrand::u8(..30), fastrand::choice(&snapshots)) {
            (0, _) if cache.exists() => fs::remove_dir_all(&cache)?,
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

fn back_up(actor: &Actor, source: &Path, cache: Option<&Path>) -> Result<()> {
    let interval = ["200ms", "500ms", "2s", "30s"][fastrand::usize(..4)];
    let mut options = vec!["--checkpoint-interval", interval];
    let is_slow = fastrand::u8(..3) == 0;
    if is_slow {
        options.extend(["--limit-upload", "300KB"]);
    }
    actor.status()?;
    let mut backup = actor.start_backup(source, cache, &options)?;
    disturb(actor, &mut backup, random_time(0..if is_slow { 1500 } else { 100 }))?;
    actor.finish_backup(backup)?;
    actor.status().map(drop)
}

fn disturb(actor: &Actor, backup: &mut Backup, after: Duration) -> Result<()> {
    let running = &mut backup.running;
    if fastrand::u8(..4) > 0 || running.process.wait_for(after)? {
        return Ok(());
    }
    let fault = if fastrand::bool() {
        running.stop_with(if fastrand::u8(..3) == 0 { Signal::TERM } else { Signal::KILL })?;
        "backup killed"
    } else {
        // Often for longer than a lease and a whole collection.
        running.process.signal(Signal::STOP)?;
        sleep(random_time(500..20_000));
        running.process.signal(Signal::CONT)?;
        "backup frozen"
    };
    actor.recorder.note(Event::Fault(fault.into()))
}
