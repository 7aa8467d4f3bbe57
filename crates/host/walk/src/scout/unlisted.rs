//! A folder that the scout has found and not yet examined, and how it looks at one.

use std::{
    os::fd::{AsFd, OwnedFd},
    sync::Arc,
};

use cairn_content::{folder::Folder, limit::Limit};
use cairn_format::chunk::ChunkRef;
use cairn_source::{inspect, patterns::Progress};
use rustix::fs::OFlags;

use super::Scout;
use crate::{
    guide::Guide,
    names::{Hint, Page},
    old::OldListing,
    scope::Standing,
    sight::{Seen, Sight, Site},
};

/// A larger folder takes several rounds.
pub const PAGE_BYTES: Limit<usize> = Limit { usual: 4 << 20, small: 8 << 10 };
/// Every thread can hold the names of a smaller folder at once.
const LARGE_BYTES: Limit<u64> = Limit { usual: 128 << 10, small: 256 };

pub struct Unlisted<'a> {
    pub folder: Arc<Folder>,
    standing: Standing<'a>,
    pub progress: Progress,
    old: Option<ChunkRef>,
    pub guide: Option<Arc<Guide>>,
    /// Where its first block lies, or else a number that roughly rises with that.
    pub address: u64,
    /// Whether this batch has had the kernel cache its next names and their inodes.
    pub is_swept: bool,
    /// How far it has been examined, if it is large or has been begun.
    pub listing: Option<Box<(Page, OldListing)>>,
}

impl<'a> Unlisted<'a> {
    pub fn new(
        folder: Arc<Folder>,
        standing: Standing<'a>,
        progress: Progress,
        (old, guide): (Option<ChunkRef>, Option<Arc<Guide>>),
    ) -> Self {
        Self { folder, standing, progress, old, guide, address: 0, is_swept: false, listing: None }
    }

    pub fn is_large(&self) -> bool {
        self.folder.status.size > LARGE_BYTES.get() || self.listing.is_some()
    }

    pub fn at<T>(&self, work: impl FnOnce(&Site<'_, 'a>) -> T) -> Option<T> {
        let Self { folder, standing, progress, .. } = self;
        let descriptor = &folder.descriptor().ok()?;
        let (directory, standing) = (descriptor.as_fd(), *standing);
        Some(work(&Site {
            folder,
            descriptor,
            directory,
            standing,
            progress,
            was_saved: false,
            guided: None,
        }))
    }
}

impl<'a> Scout<'_, 'a> {
    /// The walk may be listing the same folder, and a descriptor has only one position.
    pub(super) fn open(&self, each: &Unlisted) -> Option<OwnedFd> {
        let descriptor = each.folder.descriptor().ok().filter(|_| !self.stages.report.is_stopped())?;
        inspect::open(descriptor.as_fd(), b".", OFlags::DIRECTORY).ok()
    }

    /// Those of its next names that the walk is likely to visit.
    pub(super) fn list(&self, each: &mut Unlisted) -> Option<Box<(Page, OldListing)>> {
        let mut listing = self.list_all(each)?;
        if let Some(guide) = &each.guide {
            listing.0.retain(|name, hint| guide.may_visit(self.stages, &each.folder, name, hint));
        }
        Some(listing)
    }

    fn list_all(&self, each: &mut Unlisted) -> Option<Box<(Page, OldListing)>> {
        let descriptor = each.folder.descriptor().ok().filter(|_| !self.stages.report.is_stopped())?;
        if let Some(mut listing) = each.listing.take() {
            return listing.0.turn(self.open(each)?.as_fd()).ok().map(|_| listing);
        }
        let names = match self.scope.chosen_names(descriptor.as_fd(), each.standing) {
            Some(chosen) => chosen,
            None => Page::first_of(self.open(each)?.as_fd(), PAGE_BYTES.get()).ok()?,
        };
        Some(Box::new((names, OldListing::new(each.old))))
    }

    /// `None` for all that the walk will leave out, and for other mounts.
    pub(super) fn see(&self, site: &Site<'_, 'a>, name: &[u8], hint: Hint) -> Option<Seen<'a>> {
        if self.stages.report.is_stopped() || self.scope.mounts.at(site.directory, name).is_some() {
            return None;
        }
        let Ok(Sight::Seen(seen)) = self.scope.see(site, name, hint) else { return None };
        (seen.status.device == site.folder.status.device).then_some(seen)
    }
}
