//! Keeps a device busy with several reads at once, and hands on their inodes in order.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::mpsc::{Receiver, Sender, channel},
    thread,
};

use super::Row;
use crate::Why;

/// No disk has larger sectors.
pub const ALIGNMENT: usize = 4096;
/// No span is longer, and a reader is given about this much at a time.
pub const BATCH_BYTES: usize = 1 << 20;
/// XFS's inodes lie in pieces of 32 KiB, so it takes several reads at once to reach the speed of a flash disk.
const READERS: usize = 8;

pub trait Device: Sync {
    fn read_into(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;

    /// Reads into a part of `room` that suits direct I/O.
    fn read_aligned<'a>(&self, offset: u64, len: usize, room: &'a mut Vec<u8>) -> Result<&'a [u8], Why> {
        if room.len() < len + ALIGNMENT {
            room.resize(len + ALIGNMENT, 0);
        }
        let start = room.as_ptr().align_offset(ALIGNMENT);
        let bytes = &mut room[start..][..len];
        self.read_into(offset, bytes).map_err(Why::cannot("read the volume's device"))?;
        Ok(bytes)
    }
}

impl Device for File {
    fn read_into(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(bytes, offset)
    }
}

/// Inodes that lie side by side on the device.
#[derive(Clone, Debug, PartialEq)]
pub struct Span {
    pub offset: u64,
    pub len: usize,
    pub first_inode: u64,
    /// XFS has a bit for each inode that is in use. In ext4 the inodes themselves say so.
    pub in_use: Vec<u64>,
}

type Rows = Result<Vec<Row>, Why>;

/// `rows` runs on the readers' threads, and `each` on this one. Returns the bytes read.
pub fn read(
    device: &impl Device,
    spans: impl Iterator<Item = Result<Span, Why>>,
    rows: impl Fn(&Span, &[u8], &mut Vec<Row>) + Sync,
    mut each: impl FnMut(Row) -> Result<(), Why>,
) -> Result<u64, Why> {
    let work = |batches: Receiver<Vec<Span>>, results: Sender<Rows>| {
        let mut room = Vec::new();
        for batch in batches {
            let mut found = Vec::new();
            let read = batch.iter().try_for_each(|span| {
                device
                    .read_aligned(span.offset, span.len, &mut room)
                    .map(|bytes| rows(span, bytes, &mut found))
            });
            if results.send(read.map(|()| found)).is_err() {
                return;
            }
        }
    };
    thread::scope(|scope| {
        let mut readers = Vec::<(Sender<Vec<Span>>, Receiver<Rows>)>::new();
        let (mut spans, mut read_bytes, mut given, mut taken) = (spans.fuse(), 0, 0, 0);
        loop {
            let (mut batch, mut len) = (Vec::new(), 0);
            while given - taken < 2 * READERS
                && len < BATCH_BYTES
                && let Some(span) = spans.next().transpose()?
            {
                len += span.len;
                batch.push(span);
            }
            if !batch.is_empty() {
                if given < READERS {
                    let ((give, batches), (results, take)) = (channel(), channel());
                    let reader = thread::Builder::new().spawn_scoped(scope, move || work(batches, results));
                    reader.map_err(Why::cannot("start a thread"))?;
                    readers.push((give, take));
                }
                readers[given % READERS].0.send(batch).expect("a reader waits for as long as we do");
                (given, read_bytes) = (given + 1, read_bytes + len as u64);
            } else if taken < given {
                let found = readers[taken % READERS].1.recv().expect("a reader answers each batch")?;
                found.into_iter().try_for_each(&mut each)?;
                taken += 1;
            } else {
                return Ok(read_bytes);
            }
        }
    })
}
