//! Reads a new or changed regular file, and finds out whether it held still meanwhile.

use std::{
    fs::File,
    io::{self, Read},
    ops::Range,
    os::{
        fd::AsFd,
        unix::{ffi::OsStrExt, fs::FileExt},
    },
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use cairn_client::Reread;
use rustix::{
    fs::{FileType, SeekFrom, seek},
    io::Errno,
};

use super::{
    folder::Folder,
    inspect::{self, Status},
    outbox::Outbox,
    pass::{Flaw, Pass},
    section::{self, Section},
};
use crate::tree::{Content, Entry, Extent, FileBuilder, Kind};

/// Files up to this size go inside their directory's node. See `journal/tiny-files.md`.
const INLINE_BYTES: u64 = 256;
/// The kernel's limit on a path, with its NUL.
const PATH_MAX: usize = 4096;

pub struct OpenFile {
    file: File,
    name: Vec<u8>,
    path: Arc<FilePath>,
    /// From before the first read. Only this many bytes are saved, however the file grows.
    status: Status,
    /// Whether any write since then shows in the ctime.
    writes_show: bool,
    old: Option<Extent>,
}

/// A range of a file, and what was read there.
pub type Part = (Range<u64>, Content);

impl OpenFile {
    pub fn open(
        pass: &Pass,
        folder: &Arc<Folder>,
        name: Vec<u8>,
        follow: bool,
        old: Option<Extent>,
    ) -> io::Result<Self> {
        let file = inspect::open_file(folder.descriptor()?.as_fd(), &name, follow)?;
        let status = Status::of(file.as_fd())?;
        if status.file_type != FileType::RegularFile {
            return Err(io::Error::other("it was replaced by another kind of file"));
        }
        let path = Arc::new(FilePath(folder.path_of(&name)));
        pass.observer.reading(&path.0);
        let file = File::from(file);
        let writes_show = pass.file_systems.writes_show(&pass.clock, &file, &status);
        Ok(Self { file, name, path, status, writes_show, old })
    }

    pub fn size(&self) -> u64 {
        self.status.size
    }

    /// The section that begins at `start`, or a run of sections that are one hole.
    pub fn range_from(&self, pass: &Pass, start: u64) -> Range<u64> {
        let section_bytes = pass.chunker.section_bytes();
        let data = self.next_data(start..self.size()).start;
        start..(data - data % section_bytes).max(start + section_bytes).min(self.size())
    }

    /// The first stretch of `range` that isn't a hole. It is empty if there is none.
    fn next_data(&self, range: Range<u64>) -> Range<u64> {
        if !self.status.may_have_holes {
            return range;
        }
        let start = match seek(&self.file, SeekFrom::Data(range.start)) {
            Ok(start) if start < range.end => start.max(range.start),
            Ok(_) | Err(Errno::NXIO) => return range.end..range.end,
            Err(_) => return range,
        };
        start
            ..seek(&self.file, SeekFrom::Hole(start)).map_or(range.end, |end| end.clamp(start + 1, range.end))
    }

    /// Without an outbox nothing is stored.
    pub fn read<'a>(
        &self,
        pass: &'a Pass<'a>,
        outbox: Option<&mut Outbox<'a>>,
        buffer: &mut Vec<u8>,
        range: Range<u64>,
    ) -> io::Result<Content> {
        if self.size() <= INLINE_BYTES {
            let mut bytes = vec![0; self.size() as usize];
            let read = section::fill(Span(&self.file, range), &mut bytes)?;
            pass.observer.counters().bytes_read.fetch_add(read as u64, Relaxed);
            bytes.truncate(read);
            return Ok(Content::Inline(bytes));
        }
        let can_reopen = self.path.0.as_os_str().len() < PATH_MAX;
        let mut section = Section {
            pass,
            old: pass.old_content(self.old, &range),
            outbox,
            source: can_reopen.then(|| self.path.clone() as _),
            offset: range.start,
            builder: FileBuilder::default(),
        };
        while section.offset < range.end {
            let data = self.next_data(section.offset..range.end);
            if data.start > section.offset {
                section.add_hole(data.start - section.offset);
            }
            section.add_data(Span(&self.file, data.clone()), buffer)?;
            if section.offset < data.end {
                break;
            }
        }
        Ok(section.finish().into())
    }

    /// `parts` cover the file, in order. `None` if it was unreadable.
    pub fn finish<'a>(
        &self,
        pass: &'a Pass<'a>,
        outbox: &mut Outbox<'a>,
        buffer: &mut Vec<u8>,
        parts: io::Result<Vec<Part>>,
    ) -> Option<Entry> {
        let flaw = |flaw| pass.flaw(&self.path.0, flaw);
        let xattrs = inspect::xattrs_of(self.file.as_fd());
        let parts = parts.map_err(|cause| flaw(cause.into())).ok()?;
        let content = match &parts[..] {
            [(_, whole)] => whole.clone(),
            _ => section::join(pass, outbox, parts.iter().filter_map(|(_, content)| content.extent())).into(),
        };
        let verdict = self.judge(pass, buffer, &content, &parts).map_err(|cause| flaw(cause.into())).ok()?;
        let stamped = verdict == Verdict::Untouched && content.size() == self.size() && xattrs.is_ok();
        match (verdict, &xattrs) {
            (Verdict::Torn, _) => flaw(Flaw::ChangedWhileRead),
            (_, &Err(cause)) => flaw(Flaw::XattrsUnreadable(cause.into())),
            _ => {}
        }
        pass.count(1, 0);
        Some(self.status.entry(self.name.clone(), Kind::File(content), xattrs.unwrap_or_default(), stamped))
    }

    fn judge<'a>(
        &self,
        pass: &'a Pass<'a>,
        buffer: &mut Vec<u8>,
        content: &Content,
        parts: &[Part],
    ) -> io::Result<Verdict> {
        let after = Status::of(self.file.as_fd())?;
        if after.is_unchanged_since(&self.status) {
            if self.writes_show {
                return Ok(Verdict::Untouched);
            }
            // The last backup's read serves as the other one.
            if self.old.is_some() && self.old == content.extent() {
                return Ok(Verdict::Consistent);
            }
        }
        // If a second read finds the same bytes, the file held them all at once, between the two reads.
        for (range, content) in parts {
            if after.size < self.size() || self.read(pass, None, buffer, range.clone())? != *content {
                return Ok(Verdict::Torn);
            }
        }
        Ok(Verdict::Consistent)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Untouched,
    /// It may have been written to, like a log, but not where it was read.
    Consistent,
    Torn,
}

/// Reads a range without moving the file's position, which threads share.
struct Span<'f>(&'f File, Range<u64>);

impl Read for Span<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self(file, range) = self;
        let len = (range.end - range.start).min(buffer.len() as u64) as usize;
        let read = if len == 0 { 0 } else { file.read_at(&mut buffer[..len], range.start)? };
        range.start += read as u64;
        Ok(read)
    }
}

/// It may lead elsewhere by the time it is read again. The session checks the bytes.
struct FilePath(PathBuf);

impl Reread for FilePath {
    fn reread(&self, offset: u64, len: usize) -> Option<Bytes> {
        let file = File::from(inspect::open_file(rustix::fs::CWD, self.0.as_os_str().as_bytes(), true).ok()?);
        let mut bytes = vec![0; len];
        file.read_exact_at(&mut bytes, offset).ok().map(|()| bytes.into())
    }
}
