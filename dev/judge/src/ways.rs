//! Every way in which a program is known to change a file or a folder.

use std::{
    fs::{self, File, Permissions},
    io::{self, Seek, Write},
    os::{
        fd::{AsFd, AsRawFd},
        unix::fs::{FileExt, PermissionsExt, chown, symlink},
    },
    path::Path,
    time::{Duration, SystemTime},
};

use rustix::fs::{
    self as calls, AtFlags, CWD, FallocateFlags as Allocate, IFlags, Mode, OFlags, RenameFlags, XattrFlags,
};

use crate::{
    Tree,
    calls::{BLOCK_BYTES, clone_block, open_by_handle, open_by_xfs_handle, write_by_ring},
    picture::open_quietly,
};

const BLOCK: u64 = BLOCK_BYTES as u64;
const XATTR: &str = "user.judge";

type Change = fn(&mut Tree) -> io::Result<()>;

pub struct Way {
    pub name: &'static str,
    /// Only a write through XFS's own kind of handle doesn't, which the manual lists as a limit.
    pub moves_stamp: bool,
    pub(crate) change: Change,
}

const fn way(name: &'static str, change: Change) -> Way {
    Way { name, moves_stamp: true, change }
}

/// *Held* means that the file was open or mapped before the source began.
pub static WAYS: [Way; 46] = [
    way("write", |tree| write(&tree.open_file(0)?, tree)),
    way("append", |tree| tree.open_file(libc::O_APPEND)?.write_all(&tree.noise().0[..99])),
    way("truncate", |tree| tree.open_file(0)?.set_len(tree.rng.u64(2 * BLOCK..5 * BLOCK))),
    way("open and truncate", |tree| tree.open_file(libc::O_TRUNC).map(drop)),
    way("direct write", |tree| tree.open_file(libc::O_DIRECT)?.write_all_at(&tree.noise().0, 0)),
    way("mapping", |tree| cairn_sys::write_through_mapping(tree.open_file(0)?.as_fd(), tree.rng.u8(..))),
    way("held mapping", |tree| with_noise(tree, |tree, value| tree.held().mapping.store(value))),
    way("held mapping without a descriptor", |tree| {
        with_noise(tree, |tree, value| tree.held().orphan.store(value))
    }),
    way("held write", |tree| held(tree)?.write_all_at(&tree.noise().0, 2 * BLOCK)),
    way("AIO", |tree| by_aio(&tree.open_file(libc::O_DIRECT)?, tree)),
    way("held AIO", |tree| by_aio(&tree.held().direct.try_clone()?, tree)),
    way("held io_uring", |tree| write_by_ring(&held(tree)?, &tree.noise())),
    way("held direct io_uring", |tree| write_by_ring(&tree.held().direct.try_clone()?, &tree.noise())),
    way("held splice", |tree| {
        let (from, mut to) = io::pipe()?;
        to.write_all(&tree.noise().0[..99])?;
        done(rustix::pipe::splice(
            from,
            None,
            held(tree)?,
            Some(&mut 0),
            99,
            rustix::pipe::SpliceFlags::empty(),
        ))
    }),
    way("held sendfile", |tree| {
        let mut to = held(tree)?;
        to.rewind()?;
        done(calls::sendfile(to, tree.open_file(0)?, None, 99))
    }),
    way("held copy_file_range", |tree| {
        done(calls::copy_file_range(tree.open_file(0)?, Some(&mut 0), held(tree)?, Some(&mut 0), BLOCK_BYTES))
    }),
    way("held punch", |tree| allocate(held(tree)?, Allocate::PUNCH_HOLE | Allocate::KEEP_SIZE, 2 * BLOCK)),
    way("held zeroing", |tree| allocate(held(tree)?, Allocate::ZERO_RANGE, 0)),
    way("collapse", |tree| allocate(tree.open_file(0)?, Allocate::COLLAPSE_RANGE, 0)),
    way("insert", |tree| allocate(tree.open_file(0)?, Allocate::INSERT_RANGE, 0)),
    way("allocate", |tree| {
        allocate(tree.open_file(0)?, Allocate::empty(), tree.rng.u64(5 * BLOCK..8 * BLOCK))
    }),
    way("held reflink", |tree| clone_block(&tree.open_file(0)?, &held(tree)?)),
    way("chmod", |tree| {
        fs::set_permissions(tree.file(), Permissions::from_mode(0o600 | tree.rng.u32(..0o100)))
    }),
    way("chown", |tree| chown(tree.file(), Some(tree.rng.u32(..100_000)), None)),
    way("utimes", |tree| {
        tree.open_file(0)?.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(tree.rng.u64(..1 << 30)))
    }),
    way("set an xattr", |tree| set_xattr(&tree.file(), tree)),
    way("remove an xattr", |tree| {
        let removed = (0..200).any(|_| calls::removexattr(tree.file(), XATTR).is_ok());
        removed.then_some(()).ok_or(io::ErrorKind::NotFound.into())
    }),
    way("ACL", |tree| {
        // Each entry has a tag, the permissions and an id: the owner, one more user, the group, the mask and the others.
        let entries = [(1, 7, !0), (2, 4, tree.rng.u64(1..9999)), (4, 4, !0), (16, 5, !0), (32, 5, !0)];
        let entries = entries.map(|(tag, permissions, id): (u64, u64, u64)| {
            (tag | permissions << 16 | id << 32).to_le_bytes()
        });
        let (acl, path) = (
            [&[2, 0, 0, 0], entries.as_flattened()].concat(),
            if tree.rng.bool() { tree.file() } else { tree.folder() },
        );
        done(calls::setxattr(path, "system.posix_acl_access", &acl, XattrFlags::empty()))
    }),
    way("chattr", |tree| toggle_flag(&tree.file())),
    way("chattr of a folder", |tree| toggle_flag(&tree.folder())),
    way("link", |tree| fs::hard_link(tree.file(), tree.new_name())),
    way("unlink", |tree| fs::remove_file(tree.spare_file()?)),
    way("rename", |tree| fs::rename(tree.file(), tree.new_name())),
    way("rename over", |tree| fs::rename(tree.file(), tree.spare_file()?)),
    way("exchange", |tree| {
        done(calls::renameat_with(CWD, tree.file(), CWD, tree.file(), RenameFlags::EXCHANGE))
    }),
    way("rename a folder", |tree| fs::rename(tree.folder(), tree.new_name())),
    way("mkdir", |tree| fs::create_dir(tree.new_name())),
    way("rmdir", |tree| {
        let removed = tree.folders[1..].iter().any(|folder| fs::remove_dir(folder).is_ok());
        removed.then_some(()).ok_or(io::ErrorKind::NotFound.into())
    }),
    way("create", |tree| {
        let name = tree.new_name();
        tree.create(&name).map(drop)
    }),
    way("symlink", |tree| symlink(tree.rng.u64(..).to_string(), tree.new_name())),
    way("mkfifo", |tree| done(calls::mknodat(CWD, tree.new_name(), calls::FileType::Fifo, Mode::RUSR, 0))),
    way("link a nameless file", |tree| {
        let file = File::from(calls::open(
            tree.folder(),
            OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC,
            Mode::RWXU,
        )?);
        write(&file, tree)?;
        let name = format!("/proc/self/fd/{}", file.as_raw_fd());
        done(calls::linkat(CWD, name, CWD, tree.new_name(), AtFlags::SYMLINK_FOLLOW))
    }),
    way("write by a name that is then removed", |tree| {
        let name = tree.new_name();
        fs::hard_link(tree.file(), &name)?;
        let file = File::options().write(true).open(&name)?;
        fs::remove_file(name).and_then(|()| write(&file, tree))
    }),
    way("write by a handle", |tree| write(&open_by_handle(&open_quietly(&tree.top)?, &tree.file())?, tree)),
    way("held write through an overlay", |tree| {
        write(&tree.held().overlaid.as_ref().ok_or(io::ErrorKind::Unsupported)?.try_clone()?, tree)
    }),
    Way {
        moves_stamp: false,
        ..way("write by an XFS handle", |tree| {
            open_by_xfs_handle(&open_quietly(&tree.top)?, &tree.open_file(0)?)?
                .write_all_at(&tree.noise().0[..8], 0)
        })
    },
];

fn done<T>(result: rustix::io::Result<T>) -> io::Result<()> {
    result.map(drop).map_err(io::Error::from)
}

fn held(tree: &mut Tree) -> io::Result<File> {
    tree.held().file.try_clone()
}

fn write(file: &File, tree: &mut Tree) -> io::Result<()> {
    file.write_all_at(&tree.noise().0[..99], 7)
}

fn with_noise(tree: &mut Tree, store: fn(&mut Tree, u64)) -> io::Result<()> {
    let value = tree.rng.u64(..);
    store(tree, value);
    Ok(())
}

fn by_aio(file: &File, tree: &mut Tree) -> io::Result<()> {
    let block = tree.noise();
    tree.aio.write(file, &block)
}

fn allocate(file: File, how: Allocate, offset: u64) -> io::Result<()> {
    done(calls::fallocate(file, how, offset, BLOCK))
}

/// A long value doesn't fit in the inode.
fn set_xattr(path: &Path, tree: &mut Tree) -> io::Result<()> {
    let len = if tree.rng.bool() { 8 } else { 600 };
    done(calls::setxattr(path, XATTR, &tree.noise().0[..len], XattrFlags::empty()))
}

fn toggle_flag(path: &Path) -> io::Result<()> {
    let file = open_quietly(path)?;
    done(calls::ioctl_setflags(&file, calls::ioctl_getflags(&file)? ^ IFlags::NODUMP))
}
