//! Writing to a file or a device without taking room for zeros.

use std::{
    fs::File,
    io::{self, Write},
    os::fd::{AsRawFd, BorrowedFd},
};

use cairn_source::{inspect::Status, page_cache::Medium};
use rustix::fs::{FileType, OFlags, SeekFrom, fcntl_getfl, fstat, fstatfs, ftruncate, seek, tell};

const FUSE_MAGIC: u32 = 0x6573_5546;
/// The smallest hole of a usual file system.
const BLOCK_BYTES: usize = 4096;

/// Passes over the zeros that the output has already, so that a file stays sparse and a thin volume thin. It reads them
/// to find that out, as a discard doesn't promise zeros.
pub struct Thin<'a> {
    out: BorrowedFd<'a>,
    /// The same file, open for reading. A device's cache misses what was written through a partition, and is passed by.
    old: Medium,
    is_device: bool,
    offset: u64,
    buffer: Vec<u8>,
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
        let old = File::open(format!("/proc/self/fd/{}", out.as_raw_fd())).ok()?;
        let old = Medium::new(old, &Status::of(out).ok()?).ok()?;
        Some(Self {
            out,
            old,
            is_device: kind.is_block_device(),
            offset: tell(out).ok()?,
            buffer: Vec::new(),
        })
    }

    /// The length of the first blocks of `bytes` that are alike in being zeros or not, and whether they are.
    fn first_run(&self, bytes: &[u8]) -> (usize, bool) {
        let is_zero = |block: &[u8]| *block == [0; BLOCK_BYTES][..block.len()];
        let (first, rest) =
            bytes.split_at((BLOCK_BYTES - self.offset as usize % BLOCK_BYTES).min(bytes.len()));
        let alike = rest.chunks(BLOCK_BYTES).take_while(|block| is_zero(block) == is_zero(first));
        (first.len() + alike.map(<[u8]>::len).sum::<usize>(), is_zero(first))
    }
}

impl Write for Thin<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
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
        } else {
            len = rustix::io::write(self.out, &bytes[..len])?;
        }
        self.offset += len as u64;
        Ok(len)
    }

    /// Gives a file that ends in zeros its length.
    fn flush(&mut self) -> io::Result<()> {
        if !self.is_device && (fstat(self.out)?.st_size as u64) < self.offset {
            ftruncate(self.out, self.offset)?;
        }
        Ok(())
    }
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
