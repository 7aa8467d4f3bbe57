//! Writing to a file or a device without taking room for zeros.

use std::{
    fs::File,
    io::{self, Write},
    mem,
    ops::Range,
    os::fd::{AsRawFd, BorrowedFd},
    path::Path,
};

use cairn_source::{inspect::Status, page_cache::Medium};
use rustix::fs::{
    FileType, OFlags, SeekFrom, fcntl_getfl, fdatasync, fstat, fstatfs, ftruncate, major, minor, seek, tell,
};

const FUSE_MAGIC: u32 = 0x6573_5546;
/// The smallest hole of a usual file system.
const BLOCK_BYTES: usize = 4096;
/// The largest chunk of a thin pool. No write changes what lies further from it.
const LARGEST_CHUNK_BYTES: u64 = 1 << 30;
/// How many skipped stretches wait to be read again: 16 MiB.
const MOST_SKIPPED: usize = 1 << 20;
const REREAD_BYTES: usize = 4 << 20;

/// Passes over the zeros that the output has already, so that a file stays sparse and a thin volume thin. It reads them
/// to find that out, as a discard doesn't promise zeros.
///
/// A part of a thin volume that has no room reads as zeros, until a write beside them gives it a used chunk. So a flush reads
/// all that was passed over on a device again, once the writes have arrived.
pub struct Thin<'a> {
    out: BorrowedFd<'a>,
    /// The same file, open for reading. A device's cache misses what was written through a partition, and is passed by.
    old: Medium,
    is_device: bool,
    offset: u64,
    buffer: Vec<u8>,
    /// What was passed over on a device, in order.
    skipped: Vec<Range<u64>>,
    /// Whether anything was written since those were last read again.
    has_written: bool,
}

impl<'a> Thin<'a> {
    /// `None` for a pipe, a file that is appended to, or one that can't be read. So too on FUSE, where a server that
    /// uploads as it is written to allows no seek, and may end the upload when any descriptor of the file is closed.
    pub fn over(out: BorrowedFd<'a>) -> Option<Self> {
        let kind = FileType::from_raw_mode(fstat(out).ok()?.st_mode);
        let is_plain = kind.is_file() && fstatfs(out).ok()?.f_type as u32 != FUSE_MAGIC;
        if !(is_plain || kind.is_block_device()) || fcntl_getfl(out).ok()?.contains(OFlags::APPEND) {
            return None;
        }
        let status = Status::of(out).ok()?;
        let device = format!(
            "/sys/dev/block/{}:{}",
            major(status.represented_device),
            minor(status.represented_device)
        );
        if kind.is_block_device() && lies_on_raid(device.as_ref()) {
            return None;
        }
        let old = File::open(format!("/proc/self/fd/{}", out.as_raw_fd())).ok()?;
        let old = Medium::new(old, &status).ok()?;
        Some(Self {
            out,
            old,
            is_device: kind.is_block_device(),
            offset: tell(out).ok()?,
            buffer: Vec::new(),
            skipped: Vec::new(),
            has_written: false,
        })
    }

    /// Writes the skipped zeros that are no longer there. That may in turn uncover more.
    fn confirm_skipped(&mut self) -> io::Result<()> {
        let end = self.offset;
        while !self.skipped.is_empty() && mem::take(&mut self.has_written) {
            fdatasync(self.out)?;
            let zeros = vec![0; REREAD_BYTES];
            for range in mem::take(&mut self.skipped) {
                self.offset = seek(self.out, SeekFrom::Start(range.start))?;
                while self.offset < range.end {
                    self.put(&zeros[..zeros.len().min((range.end - self.offset) as usize)])?;
                }
            }
            self.offset = seek(self.out, SeekFrom::Start(end))?;
        }
        self.skipped.retain(|range| range.end + LARGEST_CHUNK_BYTES > end);
        Ok(())
    }

    /// The length of the first blocks of `bytes` that are alike in being zeros or not, and whether they are.
    fn first_run(&self, bytes: &[u8]) -> (usize, bool) {
        let is_zero = |block: &[u8]| *block == [0; BLOCK_BYTES][..block.len()];
        let (first, rest) =
            bytes.split_at((BLOCK_BYTES - self.offset as usize % BLOCK_BYTES).min(bytes.len()));
        let alike = rest.chunks(BLOCK_BYTES).take_while(|block| is_zero(block) == is_zero(first));
        (first.len() + alike.map(<[u8]>::len).sum::<usize>(), is_zero(first))
    }

    /// Writes or skips the first of `bytes`, and returns how many.
    fn put(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (mut len, mut is_there) = self.first_run(bytes);
        if is_there {
            self.buffer.resize(len, 0);
            (len, is_there) = match self.old.read_at(&mut self.buffer, self.offset) {
                Ok(0) => (len, !self.is_device),
                Ok(read) => self.first_run(&self.buffer[..read]),
                // Writing mends a sector that can't be read.
                Err(_) => (len, false),
            };
        }
        if is_there {
            seek(self.out, SeekFrom::Current(len as i64))?;
            let range = self.offset..self.offset + len as u64;
            match self.skipped.last_mut() {
                Some(last) if last.end == range.start => last.end = range.end,
                _ => self.skipped.extend(self.is_device.then_some(range)),
            }
        } else {
            len = rustix::io::write(self.out, &bytes[..len])?;
            self.has_written = true;
        }
        self.offset += len as u64;
        Ok(len)
    }
}

impl Write for Thin<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.skipped.len() >= MOST_SKIPPED {
            self.confirm_skipped()?;
        }
        self.put(bytes)
    }

    /// Gives a file that ends in zeros its length.
    fn flush(&mut self) -> io::Result<()> {
        if !self.is_device && (fstat(self.out)?.st_size as u64) < self.offset {
            ftruncate(self.out, self.offset)?;
        }
        self.confirm_skipped()
    }
}

/// A read sees one copy, and the others may differ where nothing was ever written. `device` is its folder in sysfs. A thin
/// pool answers for its unused parts itself, whatever it lies on.
fn lies_on_raid(device: &Path) -> bool {
    let disk = if device.join("partition").exists() { device.join("..") } else { device.into() };
    let [name, id] =
        ["dm/name", "dm/uuid"].map(|file| std::fs::read_to_string(disk.join(file)).unwrap_or_default());
    let mut below = disk.join("slaves").read_dir().into_iter().flatten().flatten();
    disk.join("md").exists()
        || ["_rimage_", "_mimage_"].iter().any(|leg| name.contains(leg))
        || !id.trim_end().ends_with("pool") && below.any(|device| lies_on_raid(&device.path()))
}

/// Asks for the errors that NFS and FUSE report only when a file is closed. Some FUSE servers take no write after this.
pub fn close_copy_of(out: BorrowedFd) -> io::Result<()> {
    Ok(nix::unistd::close(out.try_clone_to_owned()?)?)
}

#[test]
fn zeros_take_no_room_and_old_bytes_beneath_them_are_cleared() -> io::Result<()> {
    use std::os::{
        fd::AsFd,
        unix::fs::{FileExt, MetadataExt},
    };

    let file = tempfile::NamedTempFile::new_in("/dev/shm").or_else(|_| tempfile::NamedTempFile::new())?;
    file.as_file().write_all_at(&[7; 5000], 1 << 20)?;
    let mut bytes = vec![0; 8 << 20];
    (bytes[4095], bytes[3 << 20]) = (1, 2);
    let mut thin = Thin::over(file.as_fd()).unwrap();
    bytes.chunks(100_001).try_for_each(|part| thin.write_all(part))?;
    thin.flush()?;
    assert!(std::fs::read(file.path())? == bytes);
    assert!(file.as_file().metadata()?.blocks() * 512 < 1 << 20);
    assert!(Thin::over(File::options().append(true).open(file.path())?.as_fd()).is_none());
    Ok(())
}

#[test]
fn zeros_that_a_write_beside_them_has_uncovered_are_written() -> io::Result<()> {
    use std::{
        os::{fd::AsFd, unix::fs::FileExt},
        process::Command,
    };

    let pool = tempfile::NamedTempFile::new()?;
    pool.as_file().set_len(1 << 20)?;
    let attached = Command::new("losetup").args(["--find", "--show"]).arg(pool.path()).output();
    let Some(attached) = attached.ok().filter(|attached| attached.status.success()) else {
        eprintln!("skipped: it takes a loop device");
        return Ok(());
    };
    let device = String::from_utf8_lossy(attached.stdout.trim_ascii()).into_owned();
    let out = File::options().write(true).open(&device)?;
    // It goes once it is closed.
    Command::new("losetup").args(["--detach", &device]).status()?;
    let mut bytes = vec![0; 1 << 20];
    bytes[20_480] = 1;
    let mut thin = Thin::over(out.as_fd()).unwrap();
    thin.write_all(&bytes)?;
    // So does a pool that doesn't zero its chunks, when that write reaches it.
    [0, 24_576].into_iter().try_for_each(|offset| pool.as_file().write_all_at(&[7; 20_480], offset))?;
    thin.flush().and_then(|()| out.sync_all())?;
    assert!(std::fs::read(pool.path())? == bytes);
    assert!(Status::of(pool.as_fd())?.allocated_bytes < 512 << 10);
    Ok(())
}

#[test]
fn a_volume_lies_on_raid_unless_a_thin_pool_is_in_between() -> io::Result<()> {
    let volume = tempfile::tempdir()?;
    assert!(!lies_on_raid(volume.path()));
    std::fs::create_dir_all(volume.path().join("slaves/dm-1/slaves/md0/md"))?;
    assert!(lies_on_raid(volume.path()));
    std::fs::create_dir(volume.path().join("slaves/dm-1/dm"))?;
    std::fs::write(volume.path().join("slaves/dm-1/dm/uuid"), "LVM-abc-tpool\n")?;
    assert!(!lies_on_raid(volume.path()));
    Ok(())
}
