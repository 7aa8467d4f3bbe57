//! The file that has, for each inode of one volume, its print and the number of the last scan in which that changed.
//!
//! All jobs share it. If an inode's number is no later than a mark, then every scan since that mark has seen the same print,
//! whoever made those scans and whatever became of their backups. An inode that the file lacks counts as changed, so damage
//! only costs visits, and nothing needs a sync.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io::{self, BufReader, BufWriter, Read, Write},
    os::{fd::AsFd, unix::fs::DirBuilderExt},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use cairn_core::envelope;
use cairn_source::trust::volume::hash;
use cairn_sys::Lockable;
use rustix::time::ClockId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{Row, clock};
use crate::{
    Why, journal, unique_number,
    volume::{Kind, Volume},
};

/// Raise this when prints are made otherwise, or the file's format changes.
const VERSION: u32 = 1;
/// The marks of older scans are refused.
const SCANS_REMEMBERED: usize = 4096;
const ROWS_IN_A_BLOCK: usize = 4096;
const MOST_BLOCK_BYTES: u32 = 1 << 20;
/// How long a scan waits for another job's scan of the same volume.
const PATIENCE: Duration = Duration::from_secs(300);
/// The table of a volume that hasn't been scanned for this long is deleted.
const KEPT_FOR: Duration = Duration::from_secs(35 * 86400);

/// One scan. Its number could recur if an older copy of the table came back, but its id can't.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub(super) number: u32,
    id: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Header {
    version: u32,
    life: u64,
    key: u64,
    pub mark: Mark,
    /// The ids of the scans before, the newest last.
    earlier: Vec<u64>,
    /// In nanoseconds since 1970.
    made_at: i64,
    journal: Option<journal::Mark>,
}

impl Header {
    pub fn age(&self) -> Duration {
        Duration::from_nanos(clock(ClockId::Realtime).abs_diff(self.made_at))
    }
}

/// The scan's id, and for each inode its distance from the one before in the block, its print and its scan.
type Block = (u64, Vec<(u64, [u8; 8], u32)>);

#[derive(Clone, Copy)]
pub struct Stored {
    inode: u64,
    pub print: u64,
    pub scan: u32,
}

pub struct Table {
    path: PathBuf,
    life: u64,
}

impl Table {
    pub fn of(state: &Path, volume: &Volume) -> Result<Self, Why> {
        let name = match volume.kind {
            Kind::Xfs => cairn_sys::xfs::file_system_id(volume.folder.as_fd()).map(hash),
            _ => rustix::fs::fstatvfs(&volume.folder).map(|found| found.f_fsid),
        };
        let name = name.map_err(Why::cannot("identify the volume"))?;
        Ok(Self { path: state.join(format!("{name:016x}.prints")), life: volume.life })
    }

    /// Of the last scan that has ended.
    pub fn latest(&self) -> Option<Header> {
        self.open().map(|(header, _)| header)
    }

    fn open(&self) -> Option<(Header, BufReader<File>)> {
        let mut file = BufReader::new(File::open(&self.path).ok()?);
        let is_current =
            |it: &Header| (it.version, it.life) == (VERSION, self.life) && it.mark.number < u32::MAX;
        Some((read_block(&mut file).filter(is_current)?, file))
    }

    /// Waits until no other scan is renewing the table.
    pub fn renew(&self, journal: Option<journal::Mark>) -> Result<(Earlier, Draft), Why> {
        let lock = self.lock().map_err(cannot_write(&self.path))?;
        let (earlier, file) = self.open().unzip();
        let mut ids =
            Vec::from_iter(earlier.iter().flat_map(|it| it.earlier.iter().copied().chain([it.mark.id])));
        ids.drain(..ids.len().saturating_sub(SCANS_REMEMBERED));
        let header = Header {
            version: VERSION,
            life: self.life,
            key: earlier.as_ref().map_or_else(unique_number, |it| it.key),
            mark: Mark { number: earlier.as_ref().map_or(0, |it| it.mark.number + 1), id: unique_number() },
            earlier: ids,
            made_at: clock(ClockId::Realtime),
            journal,
        };
        let out = File::create(self.path.with_extension("draft")).map_err(cannot_write(&self.path))?;
        let out = BufWriter::with_capacity(MOST_BLOCK_BYTES as usize, out);
        let mut draft =
            Draft { path: self.path.clone(), out, header, rows: Vec::new(), last: 0, _lock: lock };
        write_block(&mut draft.out, &draft.header).map_err(cannot_write(&self.path))?;
        Ok((Earlier { header: earlier, file, rows: Vec::new() }, draft))
    }

    fn lock(&self) -> io::Result<Lockable> {
        let folder = self.path.with_file_name("");
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        for file in fs::read_dir(&folder)?.flatten() {
            let age = file.metadata().ok().and_then(|found| found.modified().ok()?.elapsed().ok());
            if age > Some(KEPT_FOR)
                && file.path().extension().is_some_and(|it| it == "prints" || it == "draft")
            {
                let _ = fs::remove_file(file.path());
            }
        }
        let (lock, start) = (Lockable::from(File::create(self.path.with_extension("lock"))?), Instant::now());
        loop {
            match lock.try_lock() {
                Err(TryLockError::WouldBlock) if start.elapsed() < PATIENCE => {
                    thread::sleep(PATIENCE / 10_000)
                }
                Err(TryLockError::WouldBlock) => {
                    return Err(io::Error::other("another backup's scan doesn't end"));
                }
                locked => return locked.map(|()| lock).map_err(io::Error::from),
            }
        }
    }
}

fn cannot_write(path: &Path) -> impl FnOnce(io::Error) -> Why {
    move |cause| Why::Failed(format!("can't write {}: {cause}", path.display()))
}

/// The table as it was. It ends at its first damaged block.
pub struct Earlier {
    header: Option<Header>,
    file: Option<BufReader<File>>,
    /// The rest of the current block, backwards.
    rows: Vec<Stored>,
}

impl Earlier {
    /// Whether that scan is among those that have led to this table.
    pub fn has(&self, mark: Mark) -> bool {
        self.header.as_ref().is_some_and(|header| {
            let mut ids = header.earlier.iter().chain([&header.mark.id]).rev();
            header.mark.number.checked_sub(mark.number).and_then(|back| ids.nth(back as usize))
                == Some(&mark.id)
        })
    }

    pub fn journal(&self) -> Option<journal::Mark> {
        self.header.as_ref()?.journal
    }

    /// Gives `passed` the inodes before this one, and returns this one's row.
    pub fn advance_to(&mut self, inode: u64, mut passed: impl FnMut(u64)) -> Option<Stored> {
        loop {
            if self.rows.is_empty() {
                self.next_block()?;
            }
            match self.rows.pop_if(|row| row.inode <= inode)? {
                row if row.inode == inode => return Some(row),
                row => passed(row.inode),
            }
        }
    }

    fn next_block(&mut self) -> Option<()> {
        let (mut file, id) = (self.file.take()?, self.header.as_ref()?.mark.id);
        let (_, rows) = read_block::<Block>(&mut file).filter(|block| block.0 == id)?;
        let mut inode = 0u64;
        self.rows.extend(rows.into_iter().map(|(distance, print, scan)| {
            inode = inode.wrapping_add(distance);
            Stored { inode, print: u64::from_le_bytes(print), scan }
        }));
        self.rows.reverse();
        self.file = Some(file);
        Some(())
    }
}

/// The table as it will be. No other scan of the volume runs while this exists.
pub struct Draft {
    path: PathBuf,
    out: BufWriter<File>,
    header: Header,
    rows: Vec<(u64, [u8; 8], u32)>,
    last: u64,
    _lock: Lockable,
}

impl Draft {
    pub fn key(&self) -> u64 {
        self.header.key
    }

    pub fn number(&self) -> u32 {
        self.header.mark.number
    }

    pub fn add(&mut self, row: Row, scan: u32) -> Result<(), Why> {
        if row.inode <= self.last {
            return Err(Why::damaged("the order of the inodes"));
        }
        let distance = if self.rows.is_empty() { row.inode } else { row.inode - self.last };
        self.rows.push((distance, row.print.to_le_bytes(), scan));
        self.last = row.inode;
        if self.rows.len() == ROWS_IN_A_BLOCK {
            self.end_block().map_err(cannot_write(&self.path))
        } else {
            Ok(())
        }
    }

    fn end_block(&mut self) -> io::Result<()> {
        write_block(&mut self.out, &(self.header.mark.id, &self.rows)).map(|()| self.rows.clear())
    }

    pub fn keep(mut self) -> Result<Mark, Why> {
        let written = self.end_block().and_then(|()| self.out.flush());
        written
            .and_then(|()| fs::rename(self.path.with_extension("draft"), &self.path))
            .map_err(cannot_write(&self.path))?;
        Ok(self.header.mark)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let _ = fs::remove_file(self.path.with_extension("draft"));
    }
}

fn write_block(out: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    let body = envelope::encode(value);
    let frame = [body.len() as u32, envelope::checksum(&body)].map(u32::to_le_bytes);
    out.write_all(frame.as_flattened()).and_then(|()| out.write_all(&body))
}

fn read_block<T: DeserializeOwned>(file: &mut impl Read) -> Option<T> {
    let mut frame = [[0; 4]; 2];
    file.read_exact(frame.as_flattened_mut()).ok()?;
    let [len, checksum] = frame.map(u32::from_le_bytes);
    let mut body = vec![0; (len <= MOST_BLOCK_BYTES).then_some(len)? as usize];
    file.read_exact(&mut body).ok().filter(|()| envelope::checksum(&body) == checksum)?;
    envelope::decode(&body, "a block of prints").ok()
}
