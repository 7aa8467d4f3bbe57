//! Folders that the kernel encrypts. The numbers are those of `linux/fscrypt.h`.

use std::os::fd::BorrowedFd;

use rustix::{
    fs::{Mode, OFlags, openat},
    io::Errno,
    ioctl::{Opcode, Updater, ioctl, opcode},
};

/// `struct fscrypt_get_policy_ex_arg`. A policy begins with its version, and ends with its key's name.
#[repr(C)]
struct Policy {
    size: u64,
    bytes: [u8; 24],
}

/// `struct fscrypt_get_key_status_arg`.
#[derive(Default)]
#[repr(C)]
struct KeyStatus {
    kind: [u32; 2],
    name: [u8; 32],
    reserved: [u32; 6],
    status: u32,
    more: [u32; 15],
}

const GET_POLICY: Opcode = opcode::read_write::<[u8; 9]>(b'f', 22);
const GET_KEY_STATUS: Opcode = opcode::read_write::<KeyStatus>(b'f', 26);
const PRESENT: u32 = 2;

/// Whether the key of an encrypted folder is away, so that it lists scrambled names. `None` if that can't be found out.
pub fn is_locked(folder: BorrowedFd) -> Option<bool> {
    let mut policy = Policy { size: 24, bytes: [0; 24] };
    // SAFETY: that is the argument's layout, and the kernel writes no more than its `size`.
    let has_policy = unsafe { ioctl(folder, Updater::<GET_POLICY, _>::new(&mut policy)) }.is_ok();
    let is_first_version = policy.bytes[0] == 0;
    let (kind, name) = if is_first_version { (1, &policy.bytes[4..12]) } else { (2, &policy.bytes[8..]) };
    let mut key = KeyStatus { kind: [kind, 0], ..KeyStatus::default() };
    key.name[..name.len()].copy_from_slice(name);
    // SAFETY: that is the argument's layout.
    let is_known =
        has_policy && unsafe { ioctl(folder, Updater::<GET_KEY_STATUS, _>::new(&mut key)) }.is_ok();
    if is_known && (key.status == PRESENT || !is_first_version) {
        return Some(key.status != PRESENT);
    }
    // The first version's key may be in any process's keyring, so only its use tells. This file never gets a name.
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::EXCL | OFlags::CLOEXEC;
    match openat(folder, ".", flags, Mode::empty()) {
        Ok(_) => Some(false),
        Err(errno) => (errno == Errno::NOKEY).then_some(true),
    }
}
