//! Finds the files of a server that look alike in name, size and times, and whose folders have the same mtime too.
//!
//! Two trees of those can swap names, and leave no trace but in the folders above them. The walk has then met the same
//! tree twice, so each of its files is a twin. See `journal/recheck.md`.

use std::hash::{BuildHasher, RandomState};

use cairn_content::folder::Folder;
use cairn_source::inspect::Status;
use parking_lot::Mutex;

/// Files that share a slot pass for twins, which only costs a reading. Of a million files, one in nine does.
const SLOTS: u64 = 8 << 20;
const SLOTS_IN_A_BYTE: u64 = 4;
const ONCE: u8 = 1;
const TWICE: u8 = 2;

#[derive(Default)]
pub struct Twins {
    hasher: RandomState,
    /// It is empty until a server's file is saved.
    slots: Mutex<Vec<u8>>,
}

impl Twins {
    pub fn note_saved(&self, folder: &Folder, name: &[u8], status: &Status) {
        let ((byte, shift), mut slots) = (self.slot(folder, name, status), self.slots.lock());
        slots.resize((SLOTS / SLOTS_IN_A_BYTE) as usize, 0);
        let mark = if slots[byte] >> shift & ONCE == 0 { ONCE } else { TWICE };
        slots[byte] |= mark << shift;
    }

    pub fn may_have_twin(&self, folder: &Folder, name: &[u8], status: &Status) -> bool {
        let (byte, shift) = self.slot(folder, name, status);
        self.slots.lock().get(byte).is_some_and(|slots| slots >> shift & TWICE != 0)
    }

    fn slot(&self, folder: &Folder, name: &[u8], status: &Status) -> (usize, u64) {
        let times = [folder.status.mtime(), status.mtime(), status.stamp.ctime]
            .map(|time| (time.seconds, time.nanoseconds));
        let slot = self.hasher.hash_one((status.device, name, status.size, times)) % SLOTS;
        ((slot / SLOTS_IN_A_BYTE) as usize, slot % SLOTS_IN_A_BYTE * 2)
    }
}
