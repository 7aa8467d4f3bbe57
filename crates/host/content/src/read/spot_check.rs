//! Compares a share of the files whose stamps haven't moved with what the parent snapshot holds of them (rule 28).

use std::{
    io::{self, Read},
    ops::Range,
    os::fd::{AsFd, OwnedFd},
    sync::atomic::Ordering::Relaxed,
};

use cairn_format::tree::{Content, Entry, Kind};
use cairn_source::{inspect::Status, page_cache::Medium, trust::Stripes, unchanged::list};

use super::{content::FileContent, reader::Reader};

/// In mean chunks, which makes 8 MiB.
const STRIPE_CHUNKS: usize = 128;
/// The first page of a swap file ends with this.
const SWAP_MAGIC: &[u8] = b"SWAPSPACE2";
const PAGE_SIZES: [usize; 3] = [4 << 10, 16 << 10, 64 << 10];
/// The files with the quotas of users, groups and projects begin with these.
const QUOTA_MAGICS: [u32; 3] = [0xd9c0_1f11, 0xd9c0_1927, 0xd9c0_3f14];

impl Reader<'_> {
    /// The pieces in which an unchanged file is compared.
    pub fn stripes(&self, status: &Status) -> Stripes<'_> {
        self.trust.stripes(status.stamp.inode, status.size, self.stripe_bytes())
    }

    pub fn stripe_bytes(&self) -> u64 {
        (STRIPE_CHUNKS * self.cutter.chunker.mean_bytes()) as u64
    }

    /// Whether any stripe of a file with this inode and size is due.
    pub fn is_due(&self, inode: u64, size: u64) -> bool {
        self.trust.stripes(inode, size, self.stripe_bytes()).due().next().is_some()
    }

    pub fn is_to_be_checked(&self, status: &Status) -> bool {
        self.is_due(status.stamp.inode, status.size)
    }

    /// Whether it is this file's turn to be checked, and it has other bytes than `old` under the same stamp.
    /// A file that can't be compared keeps its saved version, and the next backup reads it or names it.
    pub fn finds_unseen_change(
        &self,
        status: &Status,
        old: &Entry,
        open: impl FnOnce() -> io::Result<OwnedFd>,
    ) -> bool {
        let Kind::File(saved) = &old.kind else { return false };
        if !self.is_to_be_checked(status) {
            return false;
        }
        if let Some(&differs) = self.checked_links.lock().get(&status.identity()) {
            return differs;
        }
        let compared = open().and_then(|file| self.differs(file, status, saved));
        let has_failed = !matches!(compared, Ok(false));
        self.report.observer.counters().failed_checks.fetch_add(has_failed.into(), Relaxed);
        let differs = compared.unwrap_or_else(|error| {
            tracing::debug!(%error, inode = status.stamp.inode, "an unchanged file couldn't be compared");
            if !self.trust.note_unchecked(status) {
                self.trust.spot_check.hold();
            }
            false
        });
        if status.has_other_names {
            self.checked_links.lock().insert(status.identity(), differs);
        }
        differs
    }

    fn differs(&self, file: OwnedFd, status: &Status, saved: &Content) -> io::Result<bool> {
        let has_stamp = |file: &dyn AsFd| {
            Status::fresh_of(file.as_fd())
                .is_ok_and(|now| now.device == status.device && now.is_unchanged_since(status))
        };
        if !has_stamp(&file) {
            return Ok(false);
        }
        let mut file = Medium::new(file.into(), status)?;
        file.has_own_pages = self.trust.has_own_pages(status.device);
        let mut content = FileContent::new(self, file, status, status.size, true);
        content.is_read_whole = false;
        let mut verdicts = self.stripes(status).due().map(|stripe| {
            let verdict = self.stripe_differs(&content, saved, &stripe);
            self.trust.spot_check.note_checked(&stripe);
            verdict
        });
        // An ordinary write may have come meanwhile. The next backup saves that.
        verdicts
            .find(|verdict| !matches!(verdict, Ok(false)))
            .filter(|_| !self.is_written_by_kernel(&content, status.size) && has_stamp(&*content.file))
            .unwrap_or(Ok(false))
    }

    /// A region belongs to the stripe in which it begins.
    fn stripe_differs(
        &self,
        content: &FileContent,
        saved: &Content,
        stripe: &Range<u64>,
    ) -> io::Result<bool> {
        let take = |bytes: &mut dyn Read, len: u64| {
            let mut found = vec![0; len as usize];
            self.report.observer.counters().bytes_checked.fetch_add(len, Relaxed);
            bytes.read_exact(&mut found).map(|()| found)
        };
        let extent = match saved {
            Content::Extent(extent) => *extent,
            Content::Inline(saved) => {
                let all = 0..saved.len() as u64;
                let differs = |bytes: &mut dyn Read| Ok(take(bytes, all.end)? != *saved);
                return content.read(std::slice::from_ref(&all), || false, differs);
            }
        };
        let mut regions = Vec::new();
        let is_listed = self.cutter.parent.visit_extents(extent, stripe.clone(), |offset, region| {
            if stripe.contains(&offset) && region.node().is_none() && region.content_id().is_some() {
                regions.push((offset, region.clone()));
            }
        });
        if !is_listed {
            return Err(io::Error::other("the list of its saved chunks can't be read"));
        }
        for batch in regions.chunks(STRIPE_CHUNKS).take_while(|_| !self.report.is_stopped()) {
            let mut stretches = Vec::new();
            batch
                .iter()
                .for_each(|(offset, region)| list::append(&mut stretches, *offset..offset + region.len));
            let differs = |bytes: &mut dyn Read| {
                batch.iter().try_fold(false, |differs, (_, region)| {
                    Ok(differs | !region.holds(&self.cutter.keys, &take(bytes, region.len)?))
                })
            };
            if content.read(&stretches, || false, differs)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The kernel writes to swap files and quota files all day, and moves no timestamp. They are known by their headers,
    /// which show in a volume's snapshot and after `swapoff` too.
    fn is_written_by_kernel(&self, content: &FileContent, size: u64) -> bool {
        let mut head = vec![0; size.min(PAGE_SIZES[2] as u64) as usize];
        let stretch = 0..head.len() as u64;
        self.report.observer.counters().bytes_checked.fetch_add(stretch.end, Relaxed);
        let was_read = content.read(&[stretch], || false, |bytes| bytes.read_exact(&mut head)).is_ok();
        let is_swap =
            PAGE_SIZES.iter().filter_map(|&len| head.get(..len)).any(|page| page.ends_with(SWAP_MAGIC));
        was_read && (is_swap || QUOTA_MAGICS.iter().any(|magic| head.starts_with(&magic.to_le_bytes())))
    }
}
