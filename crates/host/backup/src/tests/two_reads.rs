//! Files that change on their server while they are read, with no sign in their attributes.

use std::{
    ffi::OsStr,
    thread,
    time::{Duration, UNIX_EPOCH},
};

use fuser::{
    Config, FileAttr, FileHandle, Filesystem, FopenFlags, Generation, INodeNo, LockOwner, OpenFlags,
    ReplyAttr, ReplyData, ReplyEntry, ReplyOpen, Request, Session, SessionACL,
};

use super::{rig::Rig, *};

const LEN: u64 = 400_000;

/// Every name leads to one file of root's, which says that it has [`LEN`] bytes. Each read finds another version.
struct Server {
    true_len: u64,
    flags: FopenFlags,
    version: AtomicU64,
}

fn attributes(ino: INodeNo) -> FileAttr {
    FileAttr {
        ino,
        size: LEN,
        blocks: LEN.div_ceil(512),
        atime: UNIX_EPOCH,
        mtime: UNIX_EPOCH,
        ctime: UNIX_EPOCH,
        crtime: UNIX_EPOCH,
        kind: if ino == INodeNo::ROOT { fuser::FileType::Directory } else { fuser::FileType::RegularFile },
        perm: 0o755,
        nlink: 1,
        uid: 0,
        gid: 0,
        rdev: 0,
        blksize: 4096,
        flags: 0,
    }
}

impl Filesystem for Server {
    fn lookup(&self, _: &Request, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
        reply.entry(&Duration::from_secs(60), &attributes(INodeNo(2)), Generation(0));
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&Duration::from_secs(60), &attributes(inode));
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), self.flags);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let len = self.true_len.saturating_sub(offset).min(len.into());
        reply.data(&noise(self.version.fetch_add(1, Relaxed), len as usize));
    }
}

/// Of a backup by a user who may only read the file, and to whom the kernel doesn't show its cache.
fn flaws_on(true_len: u64, flags: FopenFlags) -> Option<Vec<String>> {
    use std::os::unix::fs::PermissionsExt;

    let mut rig = Rig::with("umount").filter(|_| Path::new("/dev/fuse").exists())?;
    let mut config = Config::default();
    config.acl = SessionACL::All;
    let session =
        Session::new(Server { true_len, flags, version: 1.into() }, rig.host.path(""), &config).unwrap();
    thread::spawn(move || session.run());
    fs::set_permissions(&rig.host.cache, fs::Permissions::from_mode(0o777)).unwrap();
    let as_nobody = || {
        rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(65534)).unwrap();
        rig.host.back_up_only(&["table"], Filter::default()).flaws
    };
    thread::scope(|scope| Some(scope.spawn(as_nobody).join().unwrap()))
}

#[test]
fn the_second_read_goes_to_the_server() {
    let Some(flaws) = flaws_on(LEN, FopenFlags::empty()) else { return };
    assert_eq!(flaws, ["table: changed while it was read"]);
}

#[test]
fn a_file_that_is_longer_than_its_cached_size_is_read_twice() {
    let Some(flaws) = flaws_on(LEN + 12, FopenFlags::FOPEN_DIRECT_IO) else { return };
    assert_eq!(flaws, ["table: changed while it was read"]);
}
