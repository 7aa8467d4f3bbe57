//! A host with a large database. Its first backup is stopped again and again and must carry on, while parts that it
//! has read already change. The database is then patched night after night, and those backups are stopped too.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use rustix::process::Signal;

use super::{Places, actor::Actor, crash, files, host, random_time};
use crate::record::Event;

/// Over 32 MiB, from which on a backup may read a file only in part.
const TABLE_PAGES: [usize; 2] = [4200, 1500];
const NIGHTS_A_DATABASE: usize = 12;
const MOST_STOPS: usize = 3;
/// The signatures get finer and coarser as their room changes.
const SIGNATURE_ROOM: [&str; 4] = ["1GB", "1GB", "2MB", "1MB"];

pub fn run(places: &Places, credential: &Path, duration: Duration) -> Result<()> {
    let (actor, started) = (Actor::new(places, credential, None)?, Instant::now());
    let cache = places.caches.join(&actor.host);
    while started.elapsed() < duration {
        let source = actor.scratch()?;
        let tables = [source.path().join("large"), source.path().join("small")];
        for (table, pages) in tables.iter().zip(TABLE_PAGES) {
            fs::write(table, files::pages(&mut fastrand::Rng::new(), pages))?;
        }
        files::make_unique(&source.path().join("logs"), 40)?;
        actor.recorder.note(Event::NewDatabase)?;
        for night in (0..NIGHTS_A_DATABASE).take_while(|_| started.elapsed() < duration) {
            let bytes = tables.iter().map(|table| files::scatter(table)).sum::<Result<u64>>()?;
            let stops = if night % 4 == 0 { fastrand::usize(1..=MOST_STOPS) } else { 0 };
            let room = ["--base-cache", SIGNATURE_ROOM[fastrand::usize(..SIGNATURE_ROOM.len())]];
            if stops > 0 {
                // A file that has only just changed is read again in any case.
                sleep(Duration::from_secs(2));
            }
            let mut was_stopped = false;
            for _ in 0..stops {
                was_stopped = stop_a_backup(&actor, source.path(), &cache, &room)?;
                if fastrand::u8(..3) == 0 {
                    edit_unseen(&tables[fastrand::usize(..tables.len())])?;
                }
                host::harm_cache(&actor, &cache)?;
            }
            if stops == 0 {
                actor.recorder.note(Event::Scattered { bytes })?;
            } else if was_stopped {
                actor.recorder.note(Event::Resuming { bytes })?;
            }
            actor.finish_backup(actor.start_backup(source.path(), Some(&cache), &room)?)?;
            sleep(random_time(0..1500));
        }
    }
    Ok(())
}

/// Says whether it was stopped before it had saved a snapshot.
fn stop_a_backup(actor: &Actor, source: &Path, cache: &Path, options: &[&str]) -> Result<bool> {
    let pace = ["--limit-read", "10MB", "--checkpoint-interval", "300ms"];
    let mut backup = actor.start_backup(source, Some(cache), &[options, &pace, &crash::LOGGING].concat())?;
    backup.running.process.wait_for(random_time(800..3000))?;
    backup.running.stop_with(if fastrand::bool() { Signal::TERM } else { Signal::KILL })?;
    Ok(actor.finish_backup(backup)?.is_none())
}

/// Changes the part that a stopped backup has read, and leaves the length and the modification time as they were.
fn edit_unseen(table: &Path) -> Result<()> {
    let file = File::options().write(true).open(table)?;
    let modified = file.metadata()?.modified()?;
    file.write_all_at(&files::noise(20), fastrand::u64(..1 << 20))?;
    Ok(file.set_modified(modified)?)
}
