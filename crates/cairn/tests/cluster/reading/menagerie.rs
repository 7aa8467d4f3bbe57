//! A folder with every kind of file and attribute that Linux has.

use std::{
    ffi::OsStr,
    fs::{self, File, Permissions},
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, PermissionsExt, lchown, symlink},
    },
    path::Path,
};

use anyhow::Result;
use cairn_lab::fleet::{noise, write};
use rustix::fs::{
    AtFlags, CWD, FileType, Mode, Timespec, Timestamps, XattrFlags, lsetxattr, makedev, mknodat,
};

/// An ACL, as the kernel takes it, that lets user 1234 read and write.
pub fn acl() -> Vec<u8> {
    let entries: [(u16, u16, u32); 5] = [(1, 7, !0), (2, 6, 1234), (4, 5, !0), (0x10, 7, !0), (0x20, 5, !0)];
    let encode = |(tag, rights, id): (u16, u16, u32)| {
        [&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat()
    };
    [vec![2, 0, 0, 0], entries.into_iter().flat_map(encode).collect()].concat()
}

fn set_mode(path: &Path, mode: u32) -> Result<()> {
    Ok(fs::set_permissions(path, Permissions::from_mode(mode))?)
}

/// Adds what only root can make, if this is root.
pub fn populate(root: &Path) -> Result<()> {
    let at = |name: &str| root.join(name);
    let set = |name, xattr, value: &[u8]| lsetxattr(at(name), xattr, value, XattrFlags::empty());
    let files =
        [("empty", 0), ("tiny", 40), ("small", 5000), ("a/medium", 700_000), ("a/b/large", 5_000_000)];
    for (seed, (name, len)) in (0..).zip(files) {
        write(&at(name), &noise(seed, len))?;
        fs::hard_link(at(name), at(&format!("z-link-{seed}")))?;
    }
    for number in 0..700 {
        write(&at(&format!("crowd/{number}")), &noise(number, number as usize))?;
    }
    for name in [&b"not utf-8 \xff\xfe"[..], b"line\nbreak \x1b[2J", b"-dash", &[b'n'; 255]] {
        fs::write(root.join(OsStr::from_bytes(name)), name)?;
    }
    for (name, len, island) in [("sparse-small", 600_000, 300_000), ("sparse-large", 40 << 20, 20 << 20)] {
        let file = File::create(at(name))?;
        file.set_len(len)?;
        file.write_all_at(&noise(len, 8192), island)?;
    }
    File::create(at("all-hole"))?.set_len(3 << 20)?;
    fs::create_dir(at("empty-folder"))?;
    symlink("a//b/./large", at("relative"))?;
    symlink(format!("/nowhere/{}", "x".repeat(300)), at("dangling"))?;
    fs::hard_link(at("relative"), at("z-linked-symlink"))?;
    mknodat(CWD, at("fifo"), FileType::Fifo, Mode::from_raw_mode(0o640), 0)?;
    mknodat(CWD, at("socket"), FileType::Socket, Mode::from_raw_mode(0o755), 0)?;

    write(&at("shared/older-than-the-acl"), b"has none")?;
    set("shared", "system.posix_acl_default", &acl())?;
    write(&at("shared/heir/file"), b"inherits")?;
    set("small", "system.posix_acl_access", &acl())?;
    set("a/b/large", "user.comment", b"bytes \0\xff=")?;
    set("a", "user.empty", b"")?;
    write(&at("read-only/inner/file"), b"locked in")?;
    set("read-only/inner/file", "user.comment", b"set before the mode")?;
    write(&at("program"), &noise(9, 3000))?;
    if super::is_root() {
        mknodat(CWD, at("character"), FileType::CharacterDevice, Mode::RUSR, makedev(1, 3))?;
        mknodat(CWD, at("block"), FileType::BlockDevice, Mode::RUSR, makedev(240, 70_000))?;
        for name in ["program", "relative", "fifo", "a/b", "a/b/large"] {
            lchown(at(name), Some(1234), Some(5678))?;
        }
        let may_use_raw_sockets = [0x0200_0001u32, 1 << 13, 0, 0, 0].map(u32::to_le_bytes).concat();
        set("program", "security.capability", &may_use_raw_sockets)?;
        set("dangling", "trusted.note", b"on a symlink")?;
    }
    let modes =
        [("program", 0o6751), ("a", 0o3775), ("read-only/inner/file", 0o400), ("read-only/inner", 0o500)];
    for (name, mode) in modes.into_iter().chain([("read-only", 0o555), ("tiny", 0o666)]) {
        set_mode(&at(name), mode)?;
    }
    for (name, tv_sec) in [("tiny", -86_400), ("dangling", 1), ("a/b", 1 << 32), ("fifo", 1_234_567_890)] {
        let time = Timespec { tv_sec, tv_nsec: 123_456_789 };
        let times = Timestamps { last_access: time, last_modification: time };
        rustix::fs::utimensat(CWD, at(name), &times, AtFlags::SYMLINK_NOFOLLOW)?;
    }
    Ok(())
}
