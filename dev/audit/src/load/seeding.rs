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

use super::{Places, actor::Actor, files, host, random_time};
use crate::record::Event;

/// The first is over 32 MiB, so it has two sections. A backup carries on from the end of a file or a section.
const TABLE_PAGES: [usize; 6] = [4200, 300, 300, 300, 300, 300];
const NIGHTS_A_DATABASE: usize = 12;
const MOST_STOPS: usize = 3;
/// The signatures get finer and coarser as their room changes.
const SIGNATURE_ROOM: [&str; 4] = ["1GB", "1GB", "2MB", "1MB"];

pub fn run(places: &Places, credential: &Path, duration: Duration) -> Result<()> {
    let (actor, started) = (Actor::new(places, credential, None)?, Instant::now());
    let cache = actor.cache();
    while started.elapsed() < duration {
        let source = actor.scratch()?;
        let mut tables: Vec<_> =
            (0..TABLE_PAGES.len()).map(|table| source.path().join(format!("table{table}"))).collect();
        fastrand::shuffle(&mut tables);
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
                tables.iter().filter(|_| fastrand::u8(..6) == 0).try_for_each(|table| edit_unseen(table))?;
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
    let pace = ["--limit-read", "14MB", "--checkpoint-interval", "300ms"];
    let mut backup = actor.start_backup(source, Some(cache), &[options, &pace].concat())?;
    backup.running.process.wait_for(random_time(800..3300))?;
    backup.running.stop_with(if fastrand::bool() { Signal::TERM } else { Signal::KILL })?;
    Ok(actor.finish_backup(backup)?.is_none())
}

/// Changes a part that a stopped backup may have read, and leaves the length and the modification time as they were.
fn edit_unseen(table: &Path) -> Result<()> {
    let file = File::options().write(true).open(table)?;
    let modified = file.metadata()?.modified()?;
    file.write_all_at(&files::noise(20), fastrand::u64(..1 << 20))?;
    Ok(file.set_modified(modified)?)
}
