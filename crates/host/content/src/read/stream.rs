//! Saves a stream. One thread reads it into a [`Reserve`], and others cut its sections. See `journal/parallel-streams.md`.

use std::{
    io::{self, Read},
    thread,
};

use cairn_format::tree::{Content, Extent};
use parking_lot::Mutex;

use super::{reader::Reader, reserve::Reserve};
use crate::{
    cut::{self, StreamCut},
    store::Outbox,
};

/// Each thread after the first needs a section in memory. This allows three, which keep up with a pipe.
const MOST_AHEAD_BYTES: u64 = 64 << 20;
const MOST_THREADS: usize = 3;

impl<'a> Reader<'a> {
    /// Saves all that `stream` gives. `old` is what it most likely resembles.
    pub fn read_stream(
        &self,
        outbox: &mut Outbox<'a>,
        old: Option<Extent>,
        stream: &mut (dyn Read + Send),
        zeros_are_holes: bool,
    ) -> io::Result<Content> {
        let section_bytes = self.cutter.chunker.section_bytes();
        // The time of a new stream goes to compression, which has threads of its own, and needs the memory.
        let later_sections = old.map_or(0, |old| old.len.min(MOST_AHEAD_BYTES) / section_bytes);
        let helpers = later_sections.min(self.cores.clamp(1, MOST_THREADS) as u64 - 1);
        let outboxes = outbox.shared();
        let reserve = Reserve::new(section_bytes, helpers, outboxes.offered_bytes);
        let (cut, stream) =
            (StreamCut::new(self.cutter, old, zeros_are_holes), Mutex::new(self.pace.of(stream)));
        let cut_sections = |outbox: &mut Outbox<'a>| {
            let (_wanted, mut buffer) = (reserve.want(), Vec::new());
            loop {
                let (offset, mut bytes) = reserve.next_section();
                if !cut.add(outbox, offset, &mut bytes, &mut buffer)? {
                    return io::Result::Ok(());
                }
            }
        };
        let outcome = thread::scope(|scope| {
            thread::Builder::new().spawn_scoped(scope, || reserve.fill_from(&mut *stream.lock())).ok()?;
            let start =
                |_| thread::Builder::new().spawn_scoped(scope, || cut_sections(&mut outboxes.open())).ok();
            let helpers = Vec::from_iter((0..helpers).filter_map(start));
            let join = |helper: thread::ScopedJoinHandle<_>| helper.join().expect("cutting doesn't panic");
            Some(cut_sections(outbox).and_then(|()| helpers.into_iter().try_for_each(join)))
        });
        match outcome {
            Some(outcome) => outcome.map(|()| cut.finish(outbox)),
            // Under a tight limit on tasks, the writer must wait whenever the upload does.
            None => cut::read_to_end(self.cutter, outbox, old, &mut stream.into_inner(), zeros_are_holes),
        }
    }
}

#[test]
fn any_number_of_threads_give_the_same_content_and_the_same_failure() {
    use cairn_format::keys::{HostKeys, Key};

    struct ShortReads<'b>(&'b [u8]);
    impl Read for ShortReads<'_> {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            let len = fastrand::usize(1..=buffer.len());
            self.0.read(&mut buffer[..len])
        }
    }

    const SECTION_BYTES: usize = 128 * 512;
    let (counters, mut bytes) = (crate::report::Counters::default(), vec![0; 40 * SECTION_BYTES + 1]);
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    let setup = crate::stages::Setup::new(HostKeys::new(Key([1; 32]), Key([2; 32])), 128, &counters);
    let limits = super::reader::Limits { cores: MOST_THREADS, bytes_per_second: None };
    crate::stages::Setup { limits, ..setup }.run(|stages| {
        let (outbox, old) = (&mut stages.outboxes.open(), Some(Extent { len: 1 << 30, chunk: None }));
        for len in [0, 1, SECTION_BYTES, 9 * SECTION_BYTES - 1, 9 * SECTION_BYTES, bytes.len()] {
            let alone = cut::read_to_end(stages.cutter, outbox, None, &mut &bytes[..len], false).unwrap();
            assert_eq!(alone.size(), len as u64);
            let mut save =
                |stream: &mut (dyn Read + Send)| stages.reader.read_stream(outbox, old, stream, false);
            assert_eq!(save(&mut ShortReads(&bytes[..len])).unwrap(), alone);
            let failure = save(&mut ShortReads(&bytes[..len]).chain(std::fs::File::open("/").unwrap()));
            assert_eq!(failure.unwrap_err().kind(), io::ErrorKind::IsADirectory);
        }
    });
}
