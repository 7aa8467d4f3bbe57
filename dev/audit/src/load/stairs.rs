//! A host whose folder gains one tiny file a backup, so that the long files behind them come at each position in turn.
//! Each snapshot is restored many times at once, since a fault at such a position may also need a race.

use std::{
    fs,
    ops::Range,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Result;

use super::{Places, actor::Actor, each_at_once, files};
use crate::record::Event;

/// Work is likely to be cut at round numbers of entries. The folders above count too, so a flight ends at one.
const ROUND_COUNTS: [usize; 3] = [512, 256, 1024];
const STEPS_A_FLIGHT: usize = 14;
const TINY_BYTES: Range<usize> = 0..200;
const LONG_BYTES: Range<usize> = 1_100_000..2_200_000;
const RESTORES_AT_ONCE: usize = 6;
const RESTORES_IN_TURN: usize = 2;

pub fn run(places: &Places, credential: &Path, duration: Duration) -> Result<()> {
    let (actor, started) = (Actor::new(places, credential, None)?, Instant::now());
    let cache = actor.cache();
    let tops = || ROUND_COUNTS.into_iter().chain([fastrand::usize(STEPS_A_FLIGHT..1100)]);
    for top in std::iter::repeat_with(tops).flatten() {
        let source = actor.scratch()?;
        let (source, bottom) = (source.path(), top - STEPS_A_FLIGHT);
        add_tiny(source, 'a', 0..bottom)?;
        let between = fastrand::usize(..300);
        add_tiny(source, 'c', 0..between)?;
        for step in 0..STEPS_A_FLIGHT {
            if started.elapsed() >= duration {
                return Ok(());
            }
            add_tiny(source, 'a', bottom + step..bottom + step + 1)?;
            add_tiny(source, 'c', between + step..between + step + 1)?;
            for name in ["b", "d"] {
                fs::write(source.join(name), long_content())?;
            }
            back_up_and_restore(&actor, source, &cache)?;
        }
    }
    Ok(())
}

/// What compresses well arrives sooner, and may overtake the tiny files before it.
fn long_content() -> Vec<u8> {
    let mut bytes = vec![b'.'; fastrand::usize(LONG_BYTES)];
    let incompressible = bytes.len() >> fastrand::u8(..8);
    fastrand::fill(&mut bytes[..incompressible]);
    bytes
}

fn add_tiny(folder: &Path, prefix: char, numbers: Range<usize>) -> Result<()> {
    for number in numbers {
        fs::write(folder.join(format!("{prefix}{number}")), files::noise(fastrand::usize(TINY_BYTES)))?;
    }
    Ok(())
}

fn back_up_and_restore(actor: &Actor, source: &Path, cache: &Path) -> Result<()> {
    actor.status()?;
    let id = actor.finish_backup(actor.start_backup(source, Some(cache), &[])?)?;
    actor.status()?;
    let Some(snapshot) = actor.list()?.into_iter().find(|row| Some(&row.id) == id.as_ref()) else {
        return Ok(());
    };
    let restore = |_| (0..RESTORES_IN_TURN).try_for_each(|_| actor.restore(&snapshot).map(drop));
    each_at_once(0..RESTORES_AT_ONCE, restore)?;
    actor.recorder.note(Event::Fault("long files moved by one entry".into()))
}
