//! Stores the changed chunks of large files as patches. `journal/patches.md` has the reasons and the figures.
//!
//! The [`Patcher`] of each section follows its place in the file's last version, with the help of [`landmarks`]. It
//! takes the [`Signatures`] of the chunks there, looks for [`matching`] blocks, and asks the [`rules`] whether a patch is
//! worthwhile. One that is must pass a [`rehearsal`]. It also signs what is stored, so that the next backup can copy
//! from that: from a whole chunk, or from the literals of a patch.

mod in_place;
mod landmarks;
mod matching;
mod patcher;
mod rehearsal;
mod rules;

use std::{
    mem,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicI64, Ordering::Relaxed},
    },
};

use cairn_format::tree::{Content, Extent};
use parking_lot::Mutex;

use self::landmarks::Landmarks;
pub use self::patcher::{New, Patcher};
use super::{
    cutter::Cutter,
    sharing::Privacy,
    signatures::{Hint, Signatures},
};

/// What the sections of one file share.
pub struct FilePatches {
    /// The last version, if it was large enough to be signed.
    old: Option<Extent>,
    privacy: Privacy,
    /// What to add to an offset to get to the same content in `old`, as some section last found it.
    shift: AtomicI64,
    old_landmarks: OnceLock<Option<Landmarks>>,
    landmarks: Mutex<Landmarks>,
    /// Whether some section has taken the place of one in `old`.
    is_successor: AtomicBool,
}

impl FilePatches {
    pub fn new(cutter: &Cutter, old: Option<Extent>, privacy: Privacy) -> Self {
        let old = old.filter(|old| cutter.is_large(old.len));
        let (shift, old_landmarks, landmarks, is_successor) = Default::default();
        Self { old, privacy, shift, old_landmarks, landmarks, is_successor }
    }

    fn old_landmarks(&self, signatures: &Signatures) -> Option<&Landmarks> {
        let load = || Landmarks::decode(&signatures.hint(Hint::Landmarks, &self.old?.chunk?.id)?);
        self.old_landmarks.get_or_init(load).as_ref()
    }

    /// Leaves the landmarks for the file's next version.
    pub fn finish(&self, cutter: &Cutter, content: &Content) {
        let Some(signatures) = cutter.signatures.filter(|_| !cutter.report.is_stopped()) else { return };
        let Some(new) = content.extent().filter(|new| cutter.is_large(new.len)).and_then(|new| new.node())
        else {
            return;
        };
        let replaces = self.old.filter(|_| self.is_successor.load(Relaxed)).and_then(|old| old.chunk);
        let landmarks = mem::take(&mut *self.landmarks.lock());
        signatures.store_hint(Hint::Landmarks, &new.id, replaces.map(|old| old.id), landmarks.encode());
    }
}
