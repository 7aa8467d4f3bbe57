//! Records that a pass sets aside for a while, in bounded memory.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use cairn_core::envelope::Envelope;
use serde::{Serialize, de::DeserializeOwned};

use crate::limit::Limit;

const RECORD: Envelope = Envelope { name: "scratch record", magic: *b"CRSP", version: 1 };
/// Enough for an ordinary night of a million files, which then writes nothing.
const MEMORY_BYTES: Limit<usize> = Limit { usual: 4 << 20, small: 4 << 10 };
/// Once there is a file, memory only has to gather writes.
const WRITE_BYTES: Limit<usize> = Limit { usual: 128 << 10, small: 128 };

/// What doesn't fit in memory goes to a file without a name, which only its owner could read and a crash removes.
pub struct Spool {
    folder: Option<PathBuf>,
    file: Option<File>,
    written_bytes: u32,
    unwritten: Vec<u8>,
}

impl Spool {
    pub fn new(folder: Option<&Path>) -> Self {
        Self { folder: folder.map(Path::to_owned), file: None, written_bytes: 0, unwritten: Vec::new() }
    }

    /// Returns where the record is, or `None` if there is no room for it.
    pub fn push(&mut self, record: &impl Serialize) -> Option<u32> {
        let room = if self.file.is_some() { WRITE_BYTES.get() } else { MEMORY_BYTES.get() };
        if self.unwritten.len() >= room && self.write().is_none() {
            self.folder = None;
            return None;
        }
        let record = RECORD.encode(record);
        let offset = self.written_bytes + self.unwritten.len() as u32;
        offset.checked_add(u32::try_from(4 + record.len()).ok()?)?;
        self.unwritten.extend((record.len() as u32).to_le_bytes());
        self.unwritten.extend(record);
        Some(offset)
    }

    fn write(&mut self) -> Option<()> {
        let folder = self.folder.as_ref()?;
        self.file = self.file.take().or_else(|| tempfile::tempfile_in(folder).ok());
        self.file.as_ref()?.write_all_at(&self.unwritten, self.written_bytes.into()).ok()?;
        self.written_bytes += self.unwritten.len() as u32;
        self.unwritten.clear();
        self.unwritten.shrink_to(2 * WRITE_BYTES.get());
        Some(())
    }

    /// `None` if the disk has lost or changed it.
    pub fn get<T: DeserializeOwned>(&self, offset: u32) -> Option<T> {
        let len = u32::from_le_bytes(*self.read(offset, 4)?.first_chunk()?);
        RECORD.decode(&self.read(offset + 4, len as usize)?).ok()
    }

    fn read(&self, offset: u32, len: usize) -> Option<Vec<u8>> {
        match offset.checked_sub(self.written_bytes) {
            Some(start) => Some(self.unwritten.get(start as usize..)?.get(..len)?.to_vec()),
            // No record comes near this length, so it is a damaged one.
            None if len > 4 << 20 => None,
            None => {
                let mut bytes = vec![0; len];
                self.file.as_ref()?.read_exact_at(&mut bytes, offset.into()).ok().map(|()| bytes)
            }
        }
    }
}

#[test]
fn records_come_back_from_memory_and_from_the_file_but_never_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let [mut roomy, mut cramped] = [Some(folder.path()), None].map(Spool::new);
    let offsets: Vec<_> = (0..1000u32).map(|number| roomy.push(&number).unwrap()).collect();
    assert!(offsets.iter().zip(0u32..).all(|(&offset, number)| roomy.get(offset) == Some(number)));
    assert!(roomy.unwritten.capacity() <= 2 * WRITE_BYTES.get());
    roomy.file.as_ref().unwrap().write_all_at(&[0xff], u64::from(offsets[1]) - 1).unwrap();
    roomy.file.as_ref().unwrap().write_all_at(&[0xff; 4], offsets[1].into()).unwrap();
    assert_eq!([0, 1, 2].map(|at| roomy.get::<u32>(offsets[at])), [None, None, Some(2)]);

    let offsets: Vec<_> = (0..1000u32).map_while(|number| cramped.push(&number)).collect();
    assert!((100..1000).contains(&offsets.len()) && cramped.get(offsets[99]) == Some(99u32));
}
