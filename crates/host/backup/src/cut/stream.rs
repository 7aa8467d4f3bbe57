//! Cuts content whose length isn't known beforehand.
//!
//! Threads take turns at the stream, a section each. One that gets its whole section quickly passes the turn on, and cuts
//! from its buffer. Otherwise it keeps the turn and cuts the bytes as they come, so a slow stream takes little memory, and
//! nothing waits in a buffer for a writer that has stalled. See `journal/parallel-streams.md`.

use std::{
    io::{self, Read},
    thread,
    time::{Duration, Instant},
};

use cairn_format::tree::{Content, Extent};
use parking_lot::Mutex;

use super::{cutter::Cutter, file::FileCut, sharing::Privacy};
use crate::store::Outbox;

/// For the buffers of all threads. That is three sections of the usual size.
const BUFFER_BYTES: u64 = 96 << 20;
/// One thread keeps up with a stream that takes longer for a section.
const TIME_TO_BUFFER: Duration = Duration::from_millis(60);

/// What it takes to cut a stream on several threads.
#[derive(Clone, Copy)]
pub struct Parallel<'p> {
    pub threads: usize,
    /// Waits until a read wouldn't block, and says whether that came before the deadline.
    pub is_ready_by: &'p (dyn Fn(Instant) -> bool + Sync),
}

impl Parallel<'_> {
    pub const NONE: Self = Self { threads: 1, is_ready_by: &|_| false };
}

struct Turn<'t> {
    stream: &'t mut (dyn Read + Send),
    /// `None` once the stream has ended or failed.
    offset: Option<u64>,
}

/// Saves all that `stream` gives, as private chunks.
pub fn read_to_end<'a>(
    cutter: &'a Cutter<'a>,
    outbox: &mut Outbox<'a>,
    old: Option<Extent>,
    stream: &mut (dyn Read + Send),
    zeros_are_holes: bool,
    parallel: Parallel,
) -> io::Result<Content> {
    let section_bytes = cutter.chunker.section_bytes();
    let threads = parallel.threads.min((BUFFER_BYTES / section_bytes) as usize);
    // A dump begins with its accounts, in a text that is otherwise known, and no other host has the same one.
    let file = FileCut::new(cutter, old, Privacy::Everything);
    let (turn, sections) = (Mutex::new(Turn { stream, offset: Some(0) }), Mutex::new(Vec::new()));
    // Returns whether more may follow.
    let cut_next = |outbox: &mut Outbox<'a>, ahead: &mut [u8], scratch: &mut Vec<u8>| -> io::Result<bool> {
        let mut turn = turn.lock();
        let Some(offset) = turn.offset.take() else { return Ok(false) };
        let (end, buffered) = (offset + section_bytes, read_promptly(turn.stream, ahead, parallel)?);
        let mut kept_turn = Some(turn);
        if let Some(mut turn) = kept_turn.take_if(|_| buffered as u64 == section_bytes) {
            turn.offset = Some(end);
        }
        let mut section = file.section(outbox, &(offset..end));
        section.zeros_are_holes = zeros_are_holes;
        match kept_turn {
            Some(mut turn) => {
                let rest = (&mut turn.stream).take(section_bytes - buffered as u64);
                section.add_data(ahead[..buffered].chain(rest), scratch)?;
                turn.offset = (section.offset == end).then_some(end);
            }
            None => section.add_data(&*ahead, scratch)?,
        }
        let len = section.offset - offset;
        let extent = section.finish();
        sections.lock().extend(extent.map(|extent| (offset, extent)));
        cutter.report.count(0, len);
        Ok(len == section_bytes)
    };
    let cut_rest = |outbox: &mut Outbox<'a>| -> io::Result<()> {
        // The kernel zeroes the buffer, so only the pages that are used take memory.
        let (mut ahead, mut scratch) =
            (vec![0; if threads > 1 { section_bytes as usize } else { 0 }], Vec::new());
        while cut_next(outbox, &mut ahead, &mut scratch)? {}
        Ok(())
    };
    // A stream of one section needs neither a thread nor a buffer.
    if cut_next(outbox, &mut [], &mut Vec::new())? {
        let outboxes = outbox.shared();
        thread::scope(|scope| {
            let start =
                |_| thread::Builder::new().spawn_scoped(scope, || cut_rest(&mut outboxes.open())).ok();
            let others = Vec::from_iter((1..threads).filter_map(start));
            cut_rest(outbox)?;
            others.into_iter().try_for_each(|other| other.join().expect("cutting doesn't panic"))
        })?;
    }
    let mut sections = sections.into_inner();
    sections.sort_unstable_by_key(|&(offset, _)| offset);
    Ok(file.finish(outbox, sections.into_iter().map(|(_, section)| section)))
}

/// Reads as much of `buffer` as comes within [`TIME_TO_BUFFER`].
fn read_promptly(stream: &mut dyn Read, buffer: &mut [u8], parallel: Parallel) -> io::Result<usize> {
    let (deadline, mut filled) = (Instant::now() + TIME_TO_BUFFER, 0);
    while filled < buffer.len()
        && (parallel.is_ready_by)(deadline)
        && let read @ 1.. = stream.read(&mut buffer[filled..])?
    {
        filled += read;
    }
    Ok(filled)
}

#[test]
fn any_number_of_threads_give_the_same_content_and_the_same_failure() {
    use cairn_format::keys::{HostKeys, Key};

    const SECTION_BYTES: usize = 128 * 512;
    let (counters, mut bytes) = (crate::Counters::default(), vec![0; 9 * SECTION_BYTES + 1]);
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    crate::stages::Setup::new(HostKeys::new(Key([1; 32]), Key([2; 32])), 128, &counters).run(|stages| {
        let cut = |stream: &mut (dyn Read + Send), parallel| {
            read_to_end(stages.cutter, &mut stages.outboxes.open(), None, stream, false, parallel)
        };
        for is_ready_by in [&(|_| true) as &(dyn Fn(Instant) -> bool + Sync), &|_| fastrand::bool()] {
            let parallel = Parallel { threads: 3, is_ready_by };
            for len in [0, SECTION_BYTES, 9 * SECTION_BYTES - 1, 9 * SECTION_BYTES, bytes.len()] {
                let (first, second) = bytes[..len].split_at(len / 2);
                let content = cut(&mut first.chain(second), parallel).unwrap();
                assert_eq!(content.size(), len as u64);
                assert_eq!(content, cut(&mut &bytes[..len], Parallel::NONE).unwrap());
                let failure = cut(&mut bytes[..len].chain(std::fs::File::open("/").unwrap()), parallel);
                assert_eq!(failure.unwrap_err().kind(), io::ErrorKind::IsADirectory);
            }
        }
    });
}
