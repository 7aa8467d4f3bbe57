//! The names in a directory, in order and in bounded memory.

use std::{mem::MaybeUninit, os::fd::BorrowedFd};

use cairn_content::limit::Limit;
use cairn_source::mounts::calls::timed;
use rustix::{
    fs::{FileType, RawDir, SeekFrom},
    io::{Errno, Result},
};

/// Nearly a million names. A directory that holds more is read again for each page, which needs no scratch
/// space on a host whose disk may be full.
const PAGE_BYTES: Limit<usize> = Limit { usual: 32 << 20, small: 1 << 20 };
/// What one `getdents` call may return.
const READ_BYTES: usize = 32 << 10;

/// What follows each name in a page: its inode and its type.
const HINT_BYTES: usize = 9;

/// What a listing says of a name. It may be out of date, and at a mount point it describes what lies beneath.
#[derive(Clone, Copy)]
pub struct Hint {
    /// Zero if it isn't known.
    pub inode: u64,
    pub file_type: FileType,
}

impl Hint {
    pub const NONE: Self = Self { inode: 0, file_type: FileType::Unknown };
}

/// The next names of a directory.
#[derive(Default)]
pub struct Page {
    bytes: Vec<u8>,
    /// Where each name lies in `bytes`, the last name first.
    spans: Vec<(u32, u32)>,
    /// The first name that didn't fit.
    next: Option<Vec<u8>>,
    most_bytes: usize,
}

impl Page {
    pub fn of<'a>(sorted_names: impl DoubleEndedIterator<Item = &'a [u8]>) -> Self {
        let mut page = Self::default();
        sorted_names.rev().for_each(|name| page.add(name, Hint::NONE));
        page
    }

    /// `directory` must be freshly opened.
    pub fn first(directory: BorrowedFd) -> Result<Self> {
        Self::first_of(directory, PAGE_BYTES.get())
    }

    pub fn first_of(directory: BorrowedFd, page_bytes: usize) -> Result<Self> {
        Self::read(directory, &[], page_bytes)
    }

    pub fn len(&self) -> usize {
        self.spans.len()
    }

    pub fn is_finished(&self) -> bool {
        self.spans.is_empty() && self.next.is_none()
    }

    pub fn is_last(&self) -> bool {
        self.next.is_none()
    }

    /// Reads the next page, if all of this one was taken. Returns whether it did.
    pub fn turn(&mut self, directory: BorrowedFd) -> Result<bool> {
        let Some(from) = self.next.take_if(|_| self.spans.is_empty()) else { return Ok(false) };
        let page_bytes = std::mem::take(self).most_bytes;
        rustix::fs::seek(directory, SeekFrom::Start(0))?;
        *self = Self::read(directory, &from, page_bytes)?;
        Ok(true)
    }

    /// Whether the directory is known not to have this name. None may have been taken yet.
    pub fn lacks(&self, wanted: &[u8]) -> bool {
        self.next.as_deref().is_none_or(|next| wanted < next)
            && self.spans.binary_search_by(|&span| wanted.cmp(name(&self.bytes, span))).is_err()
    }

    pub fn peek(&self) -> Option<&[u8]> {
        self.spans.last().map(|&span| name(&self.bytes, span))
    }

    /// Any of the names that are left. `number` is below [`Self::len`].
    pub fn get(&self, number: usize) -> (&[u8], Hint) {
        let (start, len) = self.spans[number];
        let hint = self.bytes[(start + len) as usize..].first_chunk::<HINT_BYTES>();
        let [inode @ .., kind] = *hint.expect("a hint follows each name");
        let file_type = FileType::from_raw_mode(u32::from(kind) << 12);
        (name(&self.bytes, (start, len)), Hint { inode: u64::from_le_bytes(inode), file_type })
    }

    /// The names that are left, in order.
    pub fn ahead(&self) -> impl Iterator<Item = (&[u8], Hint)> {
        (0..self.len()).rev().map(|number| self.get(number))
    }

    pub fn retain(&mut self, is_wanted: impl Fn(&[u8], Hint) -> bool) {
        let wanted = (0..self.len()).filter(|&number| {
            let (name, hint) = self.get(number);
            is_wanted(name, hint)
        });
        self.spans = wanted.map(|number| self.spans[number]).collect();
    }

    /// Takes the next names, which the caller knows already.
    pub fn take_hints(&mut self, count: usize) -> Vec<Hint> {
        let hints = Vec::from_iter(self.ahead().take(count).map(|(_, hint)| hint));
        self.skip(count);
        hints
    }

    pub fn skip(&mut self, count: usize) {
        self.spans.truncate(self.len().saturating_sub(count));
    }

    pub fn pop(&mut self) -> Option<(Vec<u8>, Hint)> {
        let (name, hint) = self.get(self.len().checked_sub(1)?);
        let name = name.to_vec();
        self.spans.pop().map(|_| (name, hint))
    }

    fn read(directory: BorrowedFd, from: &[u8], page_bytes: usize) -> Result<Self> {
        let mut page = Self { most_bytes: page_bytes, ..Self::default() };
        let mut buffer = [MaybeUninit::uninit(); READ_BYTES];
        let mut reader = RawDir::new(directory, &mut buffer);
        while let Some(entry) = if reader.is_buffer_empty() { timed(|| reader.next()) } else { reader.next() }
        {
            let entry = match entry {
                // The directory was removed, so it was empty.
                Err(Errno::NOENT) => break,
                entry => entry?,
            };
            let found = entry.file_name().to_bytes();
            let fits = found >= from && page.next.as_deref().is_none_or(|next| found < next);
            if fits && found != b"." && found != b".." {
                page.add(found, Hint { inode: entry.ino(), file_type: entry.file_type() });
                if page.bytes.len() + size_of_val(&page.spans[..]) > page_bytes {
                    page.shed();
                }
            }
        }
        let Self { bytes, spans, .. } = &mut page;
        spans.sort_unstable_by(|&a, &b| name(bytes, b).cmp(name(bytes, a)));
        // A name that is removed and created again during the listing can be returned twice.
        spans.dedup_by_key(|span| name(bytes, *span));
        Ok(page)
    }

    fn add(&mut self, name: &[u8], hint: Hint) {
        self.spans.push((self.bytes.len() as u32, name.len() as u32));
        self.bytes.extend_from_slice(name);
        self.bytes.extend(hint.inode.to_le_bytes());
        self.bytes.push((hint.file_type.as_raw_mode() >> 12) as u8);
    }

    /// Leaves the last quarter of the names to a later page.
    fn shed(&mut self) {
        let Self { bytes, spans, .. } = self;
        let mut order = spans.clone();
        let first_shed = order.select_nth_unstable_by_key(spans.len() * 3 / 4, |&span| name(bytes, span)).1;
        let next = name(bytes, *first_shed).to_vec();
        spans.retain(|&span| name(bytes, span) < &next[..]);
        let mut end = 0;
        for (start, len) in spans {
            let len = *len + HINT_BYTES as u32;
            bytes.copy_within(*start as usize..(*start + len) as usize, end as usize);
            (*start, end) = (end, end + len);
        }
        bytes.truncate(end as usize);
        self.next = Some(next);
    }
}

fn name(bytes: &[u8], (start, len): (u32, u32)) -> &[u8] {
    &bytes[start as usize..][..len as usize]
}

#[test]
fn small_pages_together_give_every_name_once_and_in_order() {
    use std::{
        fs::File,
        os::{fd::AsFd, unix::fs::MetadataExt},
    };

    let folder = tempfile::tempdir().unwrap();
    let mut expected: Vec<Vec<u8>> = (0..1000u32).map(|number| number.pow(2).to_string().into()).collect();
    for name in &expected {
        File::create(folder.path().join(str::from_utf8(name).unwrap())).unwrap();
    }
    expected.sort();
    let (mut found, mut next, mut pages) = (Vec::new(), Some(Vec::new()), 0);
    while let Some(from) = next {
        let mut page = Page::read(File::open(folder.path()).unwrap().as_fd(), &from, 1000).unwrap();
        while let Some((name, hint)) = page.pop() {
            let metadata = folder.path().join(str::from_utf8(&name).unwrap()).metadata().unwrap();
            assert_eq!((hint.inode, hint.file_type), (metadata.ino(), FileType::RegularFile));
            found.push(name);
        }
        (next, pages) = (page.next, pages + 1);
    }
    assert_eq!(found, expected);
    assert!(pages > 10);
}
