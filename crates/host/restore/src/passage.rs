//! The name that a file has between losing its own and being judged.
//!
//! A kill may leave any file under it, also one that a program had just saved. So the name says which two files were expected
//! there, the draft and the file that was to go, and a later restore removes only those.

use std::{
    os::fd::BorrowedFd,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use cairn_core::envelope::{checksum, encode};
use cairn_source::inspect::Status;
use rustix::process::Pid;

use super::{
    abandoned::has_ended,
    displace::{ensure_unused, start_of},
};

/// The process id, a number and the two outlines follow.
const INFIX: &[u8] = b".cairn-swap-";
/// Encrypting file systems take only 143 bytes for a whole name.
const OWN_NAME_BYTES: usize = 80;

pub fn name_for(name: &[u8], expected: [&Status; 2]) -> Vec<u8> {
    static NEXT: AtomicU32 = AtomicU32::new(0);
    let ([one, other], number) = (expected.map(outline), NEXT.fetch_add(1, Relaxed));
    let rest = format!("{:x}-{number:x}-{one:x}-{other:x}", std::process::id());
    [start_of(name, OWN_NAME_BYTES), INFIX, rest.as_bytes()].concat()
}

pub fn is_one(name: &[u8]) -> bool {
    parse(name).is_some()
}

/// Whether it is such a name, of a process that has ended, and holds nobody's work.
pub fn is_litter(folder: BorrowedFd, name: &[u8]) -> bool {
    parse(name).is_some_and(|(pid, expected)| {
        Status::fresh_at(folder, name, false)
            .is_ok_and(|found| expected.contains(&outline(&found)) && has_ended(pid, found.stamp.ctime))
            && ensure_unused(folder, name).is_ok()
    })
}

fn parse(name: &[u8]) -> Option<(Pid, [u32; 2])> {
    let rest = name[name.iter().rposition(|&byte| byte == b'.')?..].strip_prefix(INFIX)?;
    let numbers = str::from_utf8(rest).ok()?.split('-').map(|digits| u32::from_str_radix(digits, 16).ok());
    let [pid, _, one, other] = numbers.collect::<Option<Vec<_>>>()?[..] else { return None };
    Some((Pid::from_raw(pid.try_into().ok()?)?, [one, other]))
}

/// Of what [`super::displace::differs`] compares.
fn outline(file: &Status) -> u32 {
    let time = file.mtime();
    checksum(&encode(&(file.file_type.as_raw_mode(), file.size, time.seconds, time.nanoseconds)))
}

#[test]
fn what_a_kill_leaves_is_litter_only_if_it_was_expected_there() -> std::io::Result<()> {
    let scene = tempfile::tempdir()?;
    let open = std::fs::File::open(&scene)?;
    let (folder, page) = (std::os::fd::AsFd::as_fd(&open), scene.path().join("page"));
    super::tests::write_apart(&page, "old");
    let alive = String::from_utf8(name_for(b"page", [&Status::at(folder, b"page", false)?; 2])).unwrap();
    // No process has an id above 2^22.
    let dead = alive.replacen(&format!("swap-{:x}", std::process::id()), "swap-400001", 1);
    [&alive, &dead].iter().try_for_each(|name| std::fs::hard_link(&page, scene.path().join(name)))?;
    assert_eq!([&alive, &dead].map(|name| is_litter(folder, name.as_bytes())), [false, true]);
    let writer = std::fs::File::options().append(true).open(&page)?;
    assert!(!is_litter(folder, dead.as_bytes()));
    drop(writer);
    super::tests::write_apart(&page, "fresh");
    assert!(!is_litter(folder, dead.as_bytes()));
    Ok(())
}
