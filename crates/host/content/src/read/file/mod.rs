//! Reads a new or changed file, and finds out whether it held still meanwhile.

mod growth;

use std::{
    io::{self, Read},
    mem,
    ops::Range,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::ffi::OsStrExt,
    },
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

use bytes::Bytes;
use cairn_client::Reread;
use cairn_format::tree::{Content, Entry, Extent, Kind, SMALL_HOLE_BYTES, Time};
use crc_fast::{CrcAlgorithm, Digest};
use rustix::{
    fs::{FileType, SeekFrom, seek},
    io::Errno,
};

use super::{
    content::{FileContent, Span, without},
    heads::Head,
    reader::{Reader, Wanted},
    unchanged::{self, Kept, Unchanged},
};
use crate::{
    access,
    cut::{self, FileCut, Section, sharing::Privacy},
    folder::Folder,
    report::Flaw,
    resume::Version,
    store::Outbox,
};
use cairn_source::{
    device_writes::Writes,
    guarded,
    inspect::{self, Status},
    page_cache::Medium,
    prefetch::Prefetch,
    selection::names_a_descriptor,
    trust::Assurance,
};

/// Files up to this size go inside their directory's node. See `journal/tiny-files.md`.
const INLINE_BYTES: u64 = 256;
/// How much a second read takes at a time.
const REREAD_BYTES: u64 = 256 << 10;
/// The kernel's limit on a path, with its NUL.
const PATH_MAX: usize = 4096;
/// Databases and disk images have whole sectors, and logs don't.
const SECTOR_BYTES: u64 = 512;
/// A file that has been idle this long is unlikely to be written to while it is read, and isn't worth room in the cache.
const LOG_IDLE_SECONDS: i64 = 120;

/// A regular file, or a block device.
pub struct OpenFile<'a> {
    reader: &'a Reader<'a>,
    content: FileContent<'a>,
    name: Vec<u8>,
    folder: Arc<Folder>,
    /// From before the first read.
    status: Status,
    /// When it was opened. What it gains later is left to [`growth`].
    size: u64,
    assurance: Assurance,
    /// The device to watch, if no ctime would show a write, and its count from before the first read.
    writes: Option<(u64, Writes)>,
    /// `None` if nothing could tell a later backup that it is still the same.
    version: Option<Version>,
    old: Option<Extent>,
    unchanged: Option<Unchanged<'a>>,
    cut: FileCut<'a>,
    has_changed: AtomicBool,
}

/// A range of a file, and what was read there.
#[derive(Clone)]
pub struct Part {
    pub range: Range<u64>,
    pub content: Content,
    /// Of the bytes that were read. How those are cut depends on what the cluster holds just then.
    checksum: u64,
    /// What the file system said were holes. Space that is allocated but unwritten counts as a hole only until
    /// it is cached, so a second read that asked again would sum other bytes.
    holes: Vec<Range<u64>>,
    /// It was read by a backup that was stopped.
    is_recalled: bool,
    /// It was read while a direct write may have been on its way.
    awaits_direct_write: bool,
    /// What was kept of the last version without being read.
    unread: Vec<Range<u64>>,
}

impl<'a> OpenFile<'a> {
    pub fn open(reader: &'a Reader<'a>, wanted: Wanted) -> io::Result<Self> {
        let Wanted { folder, name, stand_in, file_type, follows_symlink, old } = wanted;
        let location = stand_in.as_ref().map_or(&name[..], |path| path.as_os_str().as_bytes());
        let file = inspect::open_file(folder.descriptor()?.as_fd(), location, follows_symlink)?;
        let status = status_of(&folder, file.as_fd())?;
        if status.file_type != file_type {
            return Err(io::Error::other("it was replaced by another kind of file"));
        }
        if follows_symlink && stand_in.is_none() {
            guarded::check_opened(&folder.path_of(&name), &status)?;
        }
        reader.report.observer.reading(&|| folder.path_of(&name));
        let mut file = Medium::new(file.into(), &status)?;
        let (size, assurance) = match file_type {
            FileType::BlockDevice => (
                seek(&*file, SeekFrom::End(0))?,
                Assurance { size: true, is_local: true, shows_access: true, ..Assurance::default() },
            ),
            _ => (status.size, reader.trust.settle(&file, &status)),
        };
        file.has_own_pages = assurance.has_own_pages;
        if assurance.is_generated && !status.is_readable_by_all() {
            // Reading `/proc/kmsg` takes its messages from the log's owner, and `/proc/kcore` is terabytes long.
            return Err(io::Error::other("it is a private file of the kernel; exclude it, or use -x"));
        }
        let size = if assurance.is_generated { 0 } else { size };
        // An inline file has no chunk unless it grows, so nothing is asked about it.
        let is_readable = || {
            assurance.shows_access
                && access::is_readable_by_all(&file, &status)
                && (!follows_symlink || access::is_own_name(&folder, &name, &status))
        };
        let is_public = size > INLINE_BYTES && folder.is_public() && is_readable();
        let privacy = match follows_symlink && names_a_descriptor(&folder.path_of(&name)) {
            // It is a stream, though it comes from a file.
            true => Privacy::Everything,
            false => reader.cutter.privacy_of_file(size, is_public),
        };
        let cut = FileCut::new(reader.cutter, old, privacy).with_other_names(status.has_other_names);
        let watched = match file_type {
            FileType::BlockDevice => Some(status.represented_device),
            _ => assurance.direct_write_deadline.map(|_| status.device),
        };
        let writes = watched.and_then(|device| Some((device, Writes::to(device)?)));
        let version = assurance
            .stamp_scope
            .filter(|_| reader.resumption.is_some() && size > INLINE_BYTES)
            .map(|scope| {
                let (path, times) = (folder.path_hash.of(&name), [status.stamp.ctime, status.mtime()]);
                let times = times.map(|time| (time.seconds, time.nanoseconds));
                // Chunks are named as at level 6 ever since, so a rise of the level needn't undo a stopped backup's reading.
                let naming = (is_public, cairn_core::Level::SIXTH);
                Version::of(&(path, scope, status.stamp.inode, times, size, naming))
            });
        let unchanged = assurance.is_local.then(|| Unchanged::of(reader, &file, &status, old)).flatten();
        let mut content = FileContent::new(reader, file, &status, size, assurance.is_local);
        // Under a limit, a wide sweep would take the whole disk for seconds at a time.
        content.is_read_whole =
            !reader.pace.is_limited() && unchanged.as_ref().is_none_or(Unchanged::keeps_nothing);
        Ok(Self {
            reader,
            content,
            name,
            folder,
            status,
            size,
            assurance,
            writes,
            version,
            old,
            unchanged,
            cut,
            has_changed: false.into(),
        })
    }

    pub fn status(&self) -> &Status {
        &self.status
    }

    /// Whether [`Self::finish`] found another status than it was opened with.
    pub fn has_changed(&self) -> bool {
        self.has_changed.load(Relaxed)
    }

    pub fn has_changed_by_now(&self) -> bool {
        status_of(&self.folder, self.content.file.as_fd())
            .is_ok_and(|now| !now.is_unchanged_since(&self.status))
    }

    /// Has the disk begin on a small file, unless a stopped backup has read it. Its pages go when the result does.
    pub fn prefetch(&self) -> Option<Prefetch> {
        let is_wanted = self.size > 0 && self.recall(&(0..self.size)).is_none();
        is_wanted.then(|| Prefetch::new(&self.content.file, self.size))?
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// The section that begins at `start`, or a run of sections that are one hole.
    pub fn range_from(&self, start: u64) -> Range<u64> {
        self.first_of(start..self.size)
    }

    fn first_of(&self, Range { start, end }: Range<u64>) -> Range<u64> {
        let section_bytes = self.reader.cutter.chunker.section_bytes();
        let data = self.next_data(start..end).start;
        start..(data - data % section_bytes).max(start + section_bytes).min(end)
    }

    /// Divides `rest` as [`Self::range_from`] does.
    fn ranges_of(&self, mut rest: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        std::iter::from_fn(move || {
            (!rest.is_empty()).then(|| self.first_of(rest.clone())).inspect(|first| rest.start = first.end)
        })
    }

    /// The first stretch of `range` that isn't a hole. It is empty if there is none.
    fn next_data(&self, range: Range<u64>) -> Range<u64> {
        if !self.assurance.holes || !self.status.may_have_holes() {
            return range;
        }
        let start = match seek(&*self.content.file, SeekFrom::Data(range.start)) {
            Ok(start) if start < range.end => start.max(range.start),
            Ok(_) | Err(Errno::NXIO) => return range.end..range.end,
            Err(_) => return range,
        };
        start
            ..seek(&*self.content.file, SeekFrom::Hole(start))
                .map_or(range.end, |end| end.clamp(start + 1, range.end))
    }

    /// The holes to save as such. Each ends a chunk, and a table with compressed pages has one in every page. So only
    /// the first small one is listed, which tells a restore to make holes of the zeros that stand for the others.
    fn holes_in(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        let (mut holes, mut offset, mut has_small_hole) = (Vec::new(), range.start, false);
        let small_bytes = SMALL_HOLE_BYTES.min(self.reader.cutter.chunker.mean_bytes() as u64);
        while offset < range.end {
            let data = self.next_data(offset..range.end);
            let hole = offset..data.start;
            // One at either end may go on in the next section.
            let is_small =
                hole.end - hole.start < small_bytes && range.start < hole.start && hole.end < range.end;
            if !(hole.is_empty() || is_small && mem::replace(&mut has_small_hole, true)) {
                holes.push(hole);
            }
            offset = data.end;
        }
        holes
    }

    pub fn read(&self, outbox: &mut Outbox<'a>, buffer: &mut Vec<u8>, range: Range<u64>) -> io::Result<Part> {
        let awaits_direct_write =
            self.assurance.direct_write_deadline.is_some_and(|end| Instant::now() < end);
        let holes = if range.end <= INLINE_BYTES { Vec::new() } else { self.holes_in(&range) };
        if let Some((extent, checksum)) = self.recall(&range) {
            let content = Content::Extent(extent);
            return Ok(Part {
                range,
                content,
                checksum,
                holes,
                unread: Vec::new(),
                is_recalled: true,
                awaits_direct_write,
            });
        }
        let mut sum = Digest::new(CrcAlgorithm::Crc64Nvme);
        let (content, unread) = match range.end {
            ..=INLINE_BYTES => (self.read_inline(range.end, &mut sum)?, Vec::new()),
            _ => self.read_section(outbox, buffer, &range, &holes, &mut sum)?,
        };
        let checksum = sum.finalize();
        if let Some(resumption) = &self.reader.resumption {
            // If the file is written to from its opening on, it won't have this version again.
            let version = self.version.as_ref().filter(|_| self.assurance.writes_show && unread.is_empty());
            // A resumed backup must see a thin image's header for itself.
            let version = version.filter(|_| {
                range.start > 0 || !self.reader.thin_images.has(|| self.folder.path_of(&self.name))
            });
            resumption.note(version, &range, content.extent(), checksum);
        }
        Ok(Part { range, content, checksum, holes, unread, is_recalled: false, awaits_direct_write })
    }

    fn read_inline(&self, size: u64, sum: &mut Digest) -> io::Result<Content> {
        let mut all = vec![0; size as usize];
        let fill = |bytes: &mut dyn Read| cut::fill(Summed(bytes, sum), &mut all);
        let read = self.content.read(&between(&(0..size), &[]), || false, fill)?;
        self.reader.report.observer.counters().bytes_read.fetch_add(read as u64, Relaxed);
        all.truncate(read);
        Ok(Content::Inline(all))
    }

    /// Also returns what it kept of the last version without reading it.
    fn read_section(
        &self,
        outbox: &mut Outbox<'a>,
        buffer: &mut Vec<u8>,
        range: &Range<u64>,
        holes: &[Range<u64>],
        sum: &mut Digest,
    ) -> io::Result<(Content, Vec<Range<u64>>)> {
        let unchanged = self.unchanged.as_ref().filter(|_| !self.content.is_read_whole);
        unchanged.inspect(|unchanged| unchanged.fetch_ahead(&self.content, range));
        let mut section = self.cut.section(outbox, range);
        let can_reopen = self.folder.path_bytes + self.name.len() < PATH_MAX;
        section.source = can_reopen.then(|| Arc::new(FilePath(self.folder.location_of(&self.name))) as _);
        section.zeros_are_holes = !self.assurance.holes && self.status.allocated_bytes < self.size;
        let plan = |unchanged: &Unchanged| unchanged.plan(&section, &between(range, holes));
        let kept = self.unchanged.as_ref().map(plan).unwrap_or_default();
        let unread = unchanged::unread(&kept);
        let stretches = stretches(range, holes, &unread);
        let is_at_start = stretches.first().is_some_and(|first| first.start == 0);
        let cut = |bytes: &mut dyn Read| {
            let start = match is_at_start {
                true => self.reader.screen_start(&self.content.file, &self.status, bytes)?,
                false => Vec::new(),
            };
            let mut head = Head::new(start.chain(bytes), is_at_start);
            self.cut_around(&mut section, buffer, range.end, holes, &kept, Summed(&mut head, sum))?;
            if is_at_start {
                self.reader.thin_images.note(|| self.folder.path_of(&self.name), &head.bytes);
            }
            Ok(())
        };
        self.content.read(&stretches, || self.seems_to_grow(), cut)?;
        unchanged.inspect(|_| {
            self.content.release(range.start..range.end.next_multiple_of(self.content.file.alignment()))
        });
        Ok((section.finish().into(), unread))
    }

    fn recall(&self, range: &Range<u64>) -> Option<(Extent, u64)> {
        self.reader.resumption.as_ref()?.recall(self.version.as_ref()?, range)
    }

    /// Whether it is likely to be a log in use, which only a second look can tell from a file that was overwritten.
    fn seems_to_grow(&self) -> bool {
        let Ok(now) = Status::of(self.content.file.as_fd()) else { return false };
        let idle_seconds = jiff::Timestamp::now().as_second().saturating_sub(now.stamp.ctime.seconds);
        let has_just_grown = idle_seconds < LOG_IDLE_SECONDS
            && self.old.is_none_or(|old| old.len != self.size)
            && !self.size.is_multiple_of(SECTOR_BYTES);
        has_just_grown || now.size > self.size
    }

    /// `bytes` are those that are read, up to `end`.
    fn cut_around(
        &self,
        section: &mut Section,
        buffer: &mut Vec<u8>,
        end: u64,
        holes: &[Range<u64>],
        mut kept: &[Kept],
        mut bytes: impl Read,
    ) -> io::Result<()> {
        for hole in holes.iter().chain([&(end..end)]) {
            if let Some(unchanged) = &self.unchanged {
                unchanged.add(section, &mut kept, hole.start, &mut bytes, buffer)?;
            }
            section.add_data(bytes.by_ref().take(hole.start - section.offset), buffer)?;
            if section.offset < hole.start {
                break;
            }
            section.add_hole(hole.end - hole.start);
        }
        Ok(())
    }

    /// `range` begins where a section does.
    fn read_all(&self, outbox: &mut Outbox<'a>, range: Range<u64>) -> io::Result<Vec<Part>> {
        let mut buffer = Vec::new();
        self.ranges_of(range).map(|range| self.read(outbox, &mut buffer, range)).collect()
    }

    /// `parts` cover the file, in order. The caller counts the file and reports its flaw, if it keeps the entry.
    pub fn finish(&self, outbox: &mut Outbox<'a>, parts: &[Part]) -> io::Result<(Entry, Option<Flaw>)> {
        let xattrs = inspect::xattrs_and_flags_of(self.content.file.as_fd());
        let find_miss = |unchanged: &Unchanged| {
            unchanged.find_miss(&self.content.file, || self.folder.path_of(&self.name))
        };
        let miss = self.unchanged.as_ref().and_then(find_miss);
        // After a miss, nothing that was kept of the file can be believed.
        let whole = miss.as_ref().map(|_| self.read_all(outbox, 0..self.size)).transpose()?;
        let (content, verdict) = self.judge(outbox, whole.as_deref().unwrap_or(parts))?;
        // What an earlier backup read may be older than a write that came just before the comparison.
        let is_current = verdict == Verdict::Untouched || !parts.iter().any(|part| part.is_recalled);
        let is_sound = |unchanged: &&Unchanged| {
            is_current && (verdict != Verdict::Torn || unchanged.shows_every_write())
        };
        let is_unchecked = self.unchanged.as_ref().is_some_and(Unchanged::has_turns_left)
            && whole.as_deref().unwrap_or(parts).iter().any(|part| !part.unread.is_empty());
        self.unchanged.as_ref().filter(is_sound).inspect(|unchanged| unchanged.save(content.extent()));
        let stamped = verdict == Verdict::Untouched
            && (!is_unchecked || self.reader.trust.note_unchecked(&self.status))
            && content.size() == self.size
            && xattrs.is_ok();
        let flaw = match (verdict, &xattrs) {
            (Verdict::Torn, _) => Some(Flaw::ChangedWhileRead),
            (_, &Err(cause)) => Some(Flaw::XattrsUnreadable(cause.into())),
            _ => None,
        };
        // Any other content wasn't made of this file's sections, or of all of them.
        let digest = self.cut.digest().filter(|_| content.extent().is_some_and(|all| all.len == self.size));
        let digest = digest.filter(|_| !parts.iter().any(|part| part.is_recalled));
        let mut entry =
            self.status.entry(self.name.clone(), Kind::File(content), xattrs.unwrap_or_default(), stamped);
        if let Verdict::Grown { mtime } = verdict {
            entry.mtime = mtime;
        }
        // A miss concerns the earlier snapshots, and must not hide what is wrong with this copy.
        let flaw = match (miss, flaw) {
            (Some(miss), Some(flaw)) => {
                self.reader.report.flaw(&self.folder.path_of(&self.name), miss);
                Some(flaw)
            }
            (miss, flaw) => miss.or(flaw),
        };
        Ok((entry.with_link_digest(digest), flaw))
    }

    fn judge(&self, outbox: &mut Outbox<'a>, parts: &[Part]) -> io::Result<(Content, Verdict)> {
        let has_more = self.assurance.is_generated
            || (!self.assurance.size
                && self.content.file.read_at(&mut [0], self.size).is_ok_and(|read| read > 0));
        let after = status_of(&self.folder, self.content.file.as_fd())?;
        self.has_changed.store(!after.is_unchanged_since(&self.status), Relaxed);
        if has_more && after.size == self.status.size {
            // Its size is made up, or else is one that a share has cached.
            let (file, mut sums) = (&self.content.file, [0, 1].map(|_| Digest::new(CrcAlgorithm::Crc64Nvme)));
            let mut bytes = Span::of(file, 0..u64::MAX);
            let content = cut::read_to_end(
                self.reader.cutter,
                outbox,
                self.old,
                &mut Summed(&mut bytes, &mut sums[0]),
                false,
            )?;
            if self.assurance.is_generated {
                return Ok((content, Verdict::Consistent));
            }
            file.forget(&(0..content.size().next_multiple_of(file.alignment())));
            io::copy(&mut Summed(&mut Span::of(file, 0..content.size()), &mut sums[1]), &mut io::sink())?;
            let is_same = sums[0].finalize() == sums[1].finalize();
            return Ok((content, if is_same { Verdict::Consistent } else { Verdict::Torn }));
        }
        if after.size > self.status.size {
            return Ok(match self.follow_growth(outbox, parts, after.size)? {
                Some((parts, mtime)) => (self.join(outbox, &parts), Verdict::Grown { mtime }),
                None => (self.join(outbox, parts), Verdict::Torn),
            });
        }
        let content = self.join(outbox, parts);
        if after.is_unchanged_since(&self.status) && self.assurance.writes_show {
            return Ok((content, Verdict::Untouched));
        }
        let unread = parts.iter().flat_map(|part| &part.unread);
        if self.unchanged.as_ref().is_some_and(|unchanged| !unchanged.still_holds(&self.content.file, unread))
        {
            return Ok((content, Verdict::Torn));
        }
        let no_write_began = after.is_unchanged_since(&self.status) && self.assurance.later_writes_show;
        if after.is_unchanged_since(&self.status) {
            let is_idle_device = || {
                self.writes.as_ref().is_some_and(|(device, then)| Writes::to(*device).as_ref() == Some(then))
            };
            // The last backup's read serves as the other one.
            let is_as_before = self.old.is_some() && self.old == content.extent();
            if is_as_before || is_idle_device() {
                return Ok((content, Verdict::Consistent));
            }
        }
        // If a second read finds the same bytes, the file held them all at once, between the two reads.
        // For a large file that was surely overwritten, the chance of that isn't worth the disk's time.
        let is_overwritten = after.file_type == FileType::RegularFile
            && after.size == self.status.size
            && after.mtime() != self.status.mtime();
        for part in parts.iter().filter(|part| !no_write_began || part.awaits_direct_write) {
            let is_cold =
                || !self.content.missing(&stretches(&part.range, &part.holes, &part.unread)).is_empty();
            let is_futile = is_overwritten && self.content.is_large && is_cold();
            if after.size < self.status.size || is_futile || !self.still_holds(part, false)? {
                return Ok((content, Verdict::Torn));
            }
        }
        Ok((content, Verdict::Consistent))
    }

    fn join(&self, outbox: &mut Outbox<'a>, parts: &[Part]) -> Content {
        match parts {
            [whole] if whole.range.end <= INLINE_BYTES => whole.content.clone(),
            _ => self.cut.finish(outbox, parts.iter().filter_map(|part| part.content.extent())),
        }
    }

    fn still_holds(&self, part: &Part, has_grown: bool) -> io::Result<bool> {
        let Part { range, holes, .. } = part;
        let mut block = vec![0; (range.end - range.start).min(REREAD_BYTES) as usize];
        for hole in holes {
            let mut data = self.next_data(hole.clone());
            while !data.is_empty() {
                let read = cut::fill(Span::of(&self.content.file, data.clone()), &mut block)?;
                if read == 0 || !cut::is_zero(&block[..read]) {
                    return Ok(false);
                }
                data = self.next_data(data.start + read as u64..hole.end);
            }
        }
        Ok(self.sum_again(part, has_grown)? == part.checksum)
    }

    /// The checksum that `part` would have if it were read now.
    fn sum_again(&self, part: &Part, has_grown: bool) -> io::Result<u64> {
        let Part { range, holes, unread, .. } = part;
        let mut block = vec![0; (range.end - range.start).min(REREAD_BYTES) as usize];
        let mut sum = Digest::new(CrcAlgorithm::Crc64Nvme);
        let add_up = |bytes: &mut dyn Read| {
            while !self.reader.report.is_stopped()
                && let read @ 1.. = cut::fill(Summed(bytes, &mut sum), &mut block)?
            {
                self.reader.report.observer.counters().bytes_read.fetch_add(read as u64, Relaxed);
            }
            Ok(())
        };
        if !self.assurance.size {
            // The cache of a share would only repeat the first read.
            self.content
                .file
                .forget(&(range.start..range.end.next_multiple_of(self.content.file.alignment())));
        }
        let stretches = stretches(range, holes, unread);
        // A log was kept in the cache for this. A direct write that has landed since would have dropped those pages.
        match part.awaits_direct_write && !has_grown {
            true => self.content.read_from_disk(&stretches, add_up),
            false => self.content.read(&stretches, || false, add_up),
        }?;
        Ok(sum.finalize())
    }
}

/// A share's cache may have the size of a file that this one has replaced, and ends each read there.
fn status_of(folder: &Folder, file: BorrowedFd) -> rustix::io::Result<Status> {
    if folder.ground().has_foreign_clock() { Status::fresh_of(file) } else { Status::of(file) }
}

/// What is read of `range`.
fn stretches(range: &Range<u64>, holes: &[Range<u64>], unread: &[Range<u64>]) -> Vec<Range<u64>> {
    let mut gaps = [holes, unread].concat();
    gaps.sort_by_key(|gap| gap.start);
    between(range, &gaps)
}

/// What is left of `range` without the sorted `gaps`.
fn between(range: &Range<u64>, gaps: &[Range<u64>]) -> Vec<Range<u64>> {
    without(std::slice::from_ref(range), gaps)
}

#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Untouched,
    /// It may have been written to, but has held all that was read at once.
    Consistent,
    /// The same, at a greater size than it was opened with.
    Grown {
        mtime: Time,
    },
    Torn,
}

/// Adds all that is read to a checksum.
struct Summed<'s>(&'s mut dyn Read, &'s mut Digest);

impl Read for Summed<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|&read| self.1.update(&buffer[..read]))
    }
}

/// It may lead elsewhere by the time it is read again. The session checks the bytes.
struct FilePath(PathBuf);

impl Reread for FilePath {
    fn reread(&self, offset: u64, len: usize) -> Option<Bytes> {
        let file = inspect::open_file(rustix::fs::CWD, self.0.as_os_str().as_bytes(), true).ok()?;
        let status = Status::of(file.as_fd()).ok()?;
        let (file, mut bytes) = (Medium::new(file.into(), &status).ok()?, vec![0; len]);
        let range = offset..offset + len as u64;
        let missing = file.missing(&range);
        file.forgo_read_ahead();
        let read = Span::of(&file, range).read_exact(&mut bytes);
        file.evict(&missing);
        read.ok().map(|()| bytes.into())
    }
}
