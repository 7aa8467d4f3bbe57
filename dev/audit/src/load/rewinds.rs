//! A virtual machine that goes back to a snapshot of its memory in mid-backup. It is saving a dump, whose rest then
//! comes out a little differently, so it gives the names of packs that it has stored to other bytes.

use std::{
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use rustix::process::Signal;

use super::{Places, actor::Actor, files, image::Image, random_time, stream::Stream};
use crate::record::Event;

/// For a backup to work off what it was fed, so that its threads all wait.
const SETTLING: Duration = Duration::from_secs(1);
/// A pack holds 8 MiB.
const PACK_BYTES: usize = 8 << 20;

pub fn run(places: &Places, credential: &Path, duration: Duration) -> Result<()> {
    let (actor, started) = (Actor::new(places, credential, None)?, Instant::now());
    let cache = actor.cache();
    while started.elapsed() < duration {
        // Mostly the image is from before the first pack, since a broken connection may use up a later name.
        let head = PACK_BYTES * 7 / 8 + PACK_BYTES * usize::from(fastrand::u8(..4) == 0);
        let dump = files::noise(head + PACK_BYTES);
        let mut first_rest = dump[head..].to_vec();
        first_rest[PACK_BYTES / 16] ^= 1;

        let mut stream = Stream::start(&actor, &dump, &cache)?;
        match stream.rewind(&dump[..head], &first_rest) {
            Ok(()) => {
                actor.recorder.note(Event::Rewound)?;
                stream.feed(&dump[head..])?;
            }
            Err(error) => {
                actor.recorder.note(Event::Fault(format!("no rewind, since {error}")))?;
                stream.backup.running.stop_with(Signal::KILL)?;
            }
        }
        stream.finish(&actor)?;

        // Whatever the rewound backup left in the cache and the index must not spoil the next.
        let mut stream = Stream::start(&actor, &dump, &cache)?;
        stream.feed(&dump)?;
        stream.finish(&actor)?;
    }
    Ok(())
}

impl Stream {
    /// Leaves the backup as it was after `head`, though it has gone on to store `rest`.
    fn rewind(&mut self, head: &[u8], rest: &[u8]) -> Result<()> {
        self.feed(head)?;
        sleep(SETTLING);
        let image = Image::save(self.backup.running.process.id()?)?;
        self.feed(rest)?;
        // Sometimes a collection begins meanwhile, whose epoch the backup acknowledges and then forgets.
        sleep(SETTLING + random_time(0..3000) / fastrand::u32(1..5));
        anyhow::ensure!(rustix::io::ioctl_fionread(&self.pipe)? == 0, "it hadn't taken what it was fed");
        self.backup.running.process.id()?;
        image.put_back()?;
        sleep(random_time(0..2000));
        Ok(())
    }
}
