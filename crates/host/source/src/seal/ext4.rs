//! What the superblock of ext4 proves. A writable mount counts itself there, durably, before it allows any write.
//!
//! The offsets are those of the kernel's `struct ext4_super_block`.

use std::fs;

use super::{
    Kind, Label,
    raw::{RawDevice, field},
};
use crate::trust::volume;

const MOUNT_COUNT: usize = 0x34;
const MAGIC: usize = 0x38;
const STATE: usize = 0x3a;
const LAST_CHECK: usize = 0x40;
const COMPATIBLE_FEATURES: usize = 0x5c;
const INCOMPATIBLE_FEATURES: usize = 0x60;
const UUID: usize = 0x68;

const VALID_WITHOUT_ERRORS: u16 = 1;
const HAS_JOURNAL: u8 = 4;
const NEEDS_RECOVERY: u8 = 4;

fn superblock(device: &RawDevice) -> Option<Vec<u8>> {
    device.read(1024, 1024).filter(|block| u16::from_le_bytes(field(block, MAGIC)) == 0xef53)
}

pub fn label(device: &RawDevice) -> Option<Label> {
    let block = superblock(device)?;
    let kind = Kind::Ext4 {
        mounts: u16::from_le_bytes(field(&block, MOUNT_COUNT)),
        checked_at: u32::from_le_bytes(field(&block, LAST_CHECK)),
    };
    Some(Label { uuid: u128::from_be_bytes(field(&block, UUID)), kind })
}

/// A volume that is frozen looks clean too, so the caller must know that it is unmounted or read-only.
pub fn clean_state(device: &RawDevice) -> Option<u64> {
    let block = superblock(device)?;
    let is_clean = u16::from_le_bytes(field(&block, STATE)) == VALID_WITHOUT_ERRORS
        && block[COMPATIBLE_FEATURES] & HAS_JOURNAL != 0
        && block[INCOMPATIBLE_FEATURES] & NEEDS_RECOVERY == 0;
    is_clean.then(|| volume::hash(block))
}

pub fn is_read_only(device: &str) -> bool {
    fs::read_to_string(format!("/proc/fs/ext4/{device}/options"))
        .is_ok_and(|options| options.starts_with("ro\n"))
}
