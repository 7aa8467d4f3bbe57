//! Changes files in many ways, and sees that the journal shows each.
//!
//! It tests the kernel, on a file system of its own that lies in memory and is mounted nowhere. A file on one of the host's volumes
//! would make a read-only remount fail, and would wait for the thaw of a freeze. All of it goes with the process.

use std::{
    fs::{File, Permissions},
    io,
    os::{
        fd::{AsFd, OwnedFd},
        unix::fs::{FileExt, MetadataExt, PermissionsExt},
    },
    path::Path,
    process::Command,
    time::SystemTime,
};

use cairn_format::tree::Time;
use cairn_source::trust::Clock;
use rustix::{
    fs::{self as calls, AtFlags, FallocateFlags, IFlags, MemfdFlags, Mode, OFlags, XattrFlags},
    mount::{self, FsMountFlags, FsOpenFlags, FsPickFlags, MountAttrFlags},
};

use super::{Journal, Question};
use crate::{
    Why,
    volume::{Kind, Volume},
};

const BLOCK: usize = 4096;
const XATTR: &str = "user.cairn";

type Way = (&'static str, fn(&File) -> io::Result<()>);

const CHANGES_OF_FILES: [Way; 13] = [
    ("an append", |file| file.write_all_at(&[1; 4 * BLOCK], 0)),
    ("a write", |file| file.write_all_at(&[2; 10], 7)),
    ("a direct write", write_directly),
    ("a write through a mapping", |file| cairn_sys::write_through_mapping(file.as_fd(), 4)),
    ("a truncation", |file| file.set_len(3 * BLOCK as u64)),
    ("an allocation", |file| Ok(calls::fallocate(file, FallocateFlags::empty(), 0, 5 * BLOCK as u64)?)),
    ("a new hole", |file| {
        Ok(calls::fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, BLOCK as u64)?)
    }),
    ("a new mode", |file| file.set_permissions(Permissions::from_mode(0o700))),
    ("a new group", |file| std::os::unix::fs::fchown(file, None, Some(rustix::process::getegid().as_raw()))),
    ("a new mtime", |file| file.set_modified(SystemTime::UNIX_EPOCH)),
    ("a new xattr", |file| Ok(calls::fsetxattr(file, XATTR, b"1", XattrFlags::empty())?)),
    ("the removal of an xattr", |file| Ok(calls::fremovexattr(file, XATTR)?)),
    ("a new flag", |file| Ok(calls::ioctl_setflags(file, calls::ioctl_getflags(file)? ^ IFlags::NODUMP)?)),
];

const CHANGES_OF_NAMES: [Way; 6] = [
    ("a new file", |folder| create(folder, "one").map(drop)),
    ("a new link", |folder| Ok(calls::linkat(folder, "one", folder, "two", AtFlags::empty())?)),
    ("a rename", |folder| Ok(calls::renameat(folder, "two", folder, "three")?)),
    ("the removal of a file", |folder| Ok(calls::unlinkat(folder, "three", AtFlags::empty())?)),
    ("a new folder", |folder| Ok(calls::mkdirat(folder, "four", Mode::RWXU)?)),
    ("the removal of a folder", |folder| Ok(calls::unlinkat(folder, "four", AtFlags::REMOVEDIR)?)),
];

fn create(folder: &File, name: &str) -> io::Result<File> {
    let flags = OFlags::CREATE | OFlags::EXCL | OFlags::RDWR | OFlags::CLOEXEC;
    Ok(calls::openat(folder, name, flags, Mode::RUSR | Mode::WUSR)?.into())
}

fn write_directly(file: &File) -> io::Result<()> {
    let (flags, room) = (calls::fcntl_getfl(file)?, [3; 2 * BLOCK]);
    calls::fcntl_setfl(file, flags | OFlags::DIRECT)?;
    let written = file.write_all_at(&room[room.as_ptr().align_offset(BLOCK)..][..BLOCK], 0);
    calls::fcntl_setfl(file, flags).map_err(io::Error::from).and(written)
}

fn cannot_test(cause: io::Error) -> Why {
    Why::Untested(cause.to_string())
}

/// Returns its mount.
fn make_scratch(kind: Kind) -> io::Result<OwnedFd> {
    // These are the least sizes that the programs take. Only XFS's log of 64 MiB is really written.
    let (name, options, mebibytes): (_, &[_], u64) = match kind {
        Kind::Xfs => ("xfs", &[], 300),
        _ => ("ext4", &["-b", "4096", "-I", "256"], 16),
    };
    let image = File::from(calls::memfd_create("cairn-test-of-journal", MemfdFlags::CLOEXEC)?);
    image.set_len(mebibytes << 20)?;
    let (_open, device) = cairn_sys::attach_to_loop_device(image.as_fd())?;
    // A job that cron runs has no such folders in its path.
    let mut path = std::env::var_os("PATH").unwrap_or_default();
    path.push(if path.is_empty() { "/usr/sbin:/sbin" } else { ":/usr/sbin:/sbin" });
    let mut mkfs = Command::new(format!("mkfs.{name}"));
    mkfs.env("PATH", path).arg("-q").args(options).arg(&device);
    let made = cairn_sys::launcher::output(mkfs)
        .map_err(|cause| io::Error::other(format!("can't run mkfs.{name}: {cause}")))?;
    if !made.status.success() {
        let said = String::from_utf8_lossy(&made.stderr);
        return Err(io::Error::other(format!(
            "mkfs.{name} failed: {}",
            said.lines().next().unwrap_or_default()
        )));
    }
    let context = mount::fsopen(name, FsOpenFlags::FSOPEN_CLOEXEC)?;
    mount::fsconfig_set_string(&context, "source", &device)?;
    mount::fsconfig_create(&context)?;
    Ok(mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?)
}

fn make_times_lazy(top: &File) -> io::Result<()> {
    let context = mount::fspick(top, "", FsPickFlags::FSPICK_EMPTY_PATH | FsPickFlags::FSPICK_CLOEXEC)?;
    Ok(mount::fsconfig_set_flag(&context, "lazytime").and_then(|()| mount::fsconfig_reconfigure(&context))?)
}

/// The service learns the result.
pub fn test_each_way(socket: &Path, kind: Kind) -> Result<(), Why> {
    let scratch = make_scratch(kind).map_err(cannot_test)?;
    let volume = &Volume::of(scratch.as_fd())?;
    let (journal, top) = (Journal { socket, volume, is_scratch: true }, &volume.folder);
    let first = journal.mark(None)?.mark;
    let test_file = |name| {
        let file = create(top, name).map_err(cannot_test)?;
        CHANGES_OF_FILES.into_iter().try_for_each(|way| test(&journal, &file, way))
    };
    let result = test_file("eager")
        .and_then(|()| CHANGES_OF_NAMES.into_iter().try_for_each(|way| test(&journal, top, way)))
        // Any remount can turn this on.
        .and_then(|()| make_times_lazy(top).map_err(cannot_test))
        .and_then(|()| test_file("lazy"));
    journal.ask(Question::Tested(first, result.is_ok())).and(result)
}

/// Afterwards no event of an earlier change can pass for the next one's, and a write gets another ctime.
fn come_to_rest(file: &File) -> io::Result<()> {
    let found = file.sync_all().and_then(|()| file.metadata())?;
    Clock::default().has_left(Time { seconds: found.ctime(), nanoseconds: found.ctime_nsec() as u32 });
    Ok(())
}

fn test(journal: &Journal, file: &File, (way, change): Way) -> Result<(), Why> {
    let inode = come_to_rest(file).and_then(|()| file.metadata()).map_err(cannot_test)?.ino();
    let mark = journal.mark(None)?.mark;
    change(file).map_err(|cause| Why::Untested(format!("{way} fails: {cause}")))?;
    journal.since(mark)?.whole()?.contains(inode).then_some(()).ok_or_else(|| Why::Unseen(way.into()))
}
