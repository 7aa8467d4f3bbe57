//! Stores the changed chunks of large files as patches. `journal/patches.md` has the reasons and the figures.
//!
//! The [`Patcher`] of each section follows its place in the file's last version, with the help of [`landmarks`]. It
//! takes the chunks there from the [`BaseCache`], never from the nodes, looks for [`matching`] bytes, and asks the [`rules`]
//! whether a patch is worthwhile.

mod landmarks;
mod matching;
mod patcher;
mod rules;

use std::{
    mem,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicI64, Ordering::Relaxed},
    },
};

use cairn_core::ChunkId;
use cairn_format::tree::{Content, Extent};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use self::landmarks::Landmarks;
pub use self::patcher::{New, Patcher};
use super::{
    base_cache::{BaseCache, Need},
    cutter::Cutter,
    sharing::Privacy,
};

/// What the sections of one changed file share.
pub struct FilePatches {
    old: Extent,
    privacy: Privacy,
    /// What to add to an offset to get to the same content in `old`, as some section last found it.
    shift: AtomicI64,
    /// `None` unless the last backup found the file rewritten too.
    old_landmarks: OnceLock<Option<Landmarks>>,
    /// Whether it has changed other than at its end.
    is_rewritten: AtomicBool,
    /// Whether it has been seen to have something in common with `old`.
    is_related: AtomicBool,
    found: Mutex<Found>,
}

#[derive(Default)]
struct Found {
    landmarks: Landmarks,
    /// Cached bases that some section looked at and doesn't need, but that another may: a neighbour, or one that their
    /// content has moved to.
    doubtful: FxHashSet<ChunkId>,
    referred_to_at_ends: FxHashSet<ChunkId>,
    /// Whether some content has moved far.
    has_jumped: bool,
}

impl FilePatches {
    /// `None` if the file gets no patches.
    pub fn new(cutter: &Cutter, old: Option<Extent>, privacy: Privacy) -> Option<Self> {
        let old = old.filter(|old| cutter.bases.is_some() && cutter.may_have_patches(old))?;
        let (shift, old_landmarks, is_rewritten, is_related, found) = Default::default();
        Some(Self { old, privacy, shift, old_landmarks, is_rewritten, is_related, found })
    }

    fn is_worth_caching(&self) -> bool {
        self.is_rewritten.load(Relaxed) && self.is_related.load(Relaxed)
    }

    fn old_landmarks(&self, cache: &BaseCache) -> Option<&Landmarks> {
        self.old_landmarks.get_or_init(|| cache.get(&self.old.chunk?.id, Landmarks::decode)).as_ref()
    }

    /// Leaves the cache ready for the file's next version.
    pub fn finish(&self, cutter: &Cutter, content: &Content) {
        let Some(cache) = cutter.bases.filter(|_| !cutter.report.is_stopped()) else { return };
        let Found { mut landmarks, doubtful, referred_to_at_ends, has_jumped } =
            mem::take(&mut *self.found.lock());
        if !has_jumped {
            doubtful.difference(&referred_to_at_ends).for_each(|id| cache.remove(id));
        }
        let Some(new) = content.extent().filter(|&new| new != self.old).and_then(|new| new.node()) else {
            return;
        };
        if self.is_worth_caching() || self.old_landmarks(cache).is_some() {
            self.old_landmarks(cache).and_then(|old| old.previous).inspect(|id| cache.remove(id));
            landmarks.previous = self.old.chunk.map(|old| old.id);
            cache.add(&new.id, Need::Landmarks, || Some(landmarks.encode()));
        }
    }
}
