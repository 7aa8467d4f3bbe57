//! A FUSE server that freezes in the middle of a read holds up neither the job's caller, nor its commands, nor its next run.

use std::{
    ffi::OsStr,
    io::Read,
    process::{Command, Stdio},
    sync::{Mutex, mpsc},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use cairn_lab::harness::wait_for;
use fuser::{
    BackgroundSession, Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo,
    LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, Request,
};

use super::Host;

/// It has one file. Once it has taken a read of that, it answers nothing more until it is thawed.
struct Server {
    freezing: mpsc::Sender<()>,
    thawing: Mutex<mpsc::Receiver<()>>,
}

#[rustfmt::skip]
fn attributes(ino: INodeNo) -> FileAttr {
    let kind = if ino.0 == 1 { FileType::Directory } else { FileType::RegularFile };
    FileAttr {
        ino, kind, size: 5000, blocks: 10, atime: UNIX_EPOCH, mtime: UNIX_EPOCH, ctime: UNIX_EPOCH, crtime: UNIX_EPOCH,
        perm: 0o755, nlink: 1, uid: 0, gid: 0, rdev: 0, blksize: 512, flags: 0,
    }
}

#[rustfmt::skip]
impl Filesystem for Server {
    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match name == "file" {
            true => reply.entry(&Duration::ZERO, &attributes(INodeNo(2)), Generation(0)),
            false => reply.error(Errno::ENOENT),
        }
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&Duration::ZERO, &attributes(inode));
    }

    fn readdir(&self, _: &Request, _: INodeNo, _: FileHandle, offset: u64, mut reply: ReplyDirectory) {
        let _ = offset == 0 && reply.add(INodeNo(2), 1, FileType::RegularFile, "file");
        reply.ok();
    }

    /// No signal ends the wait for a direct read.
    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(1), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        reply.ok();
    }

    fn read(
        &self, _: &Request, _: INodeNo, _: FileHandle, _: u64, _: u32, _: OpenFlags, _: Option<LockOwner>, reply: ReplyData,
    ) {
        let _ = (self.freezing.send(()), self.thawing.lock().unwrap().recv());
        reply.error(Errno::EIO);
    }
}

/// It thaws before it is unmounted.
struct Share {
    _thaw: mpsc::Sender<()>,
    frozen: mpsc::Receiver<()>,
    _mounted: BackgroundSession,
}

impl Share {
    fn at(host: &Host) -> Option<Self> {
        let ((freezing, frozen), (thaw, thawing)) = (mpsc::channel(), mpsc::channel());
        std::fs::create_dir(host.path("share")).unwrap();
        let server = Server { freezing, thawing: thawing.into() };
        let mounted = fuser::spawn_mount(server, host.path("share"), &fuser::Config::default());
        let mounted = mounted
            .inspect_err(|cause| eprintln!("skipped: can't mount a FUSE file system: {cause}"))
            .ok()?;
        Some(Self { _thaw: thaw, frozen, _mounted: mounted })
    }

    /// Signals the backup's whole process group once the server has frozen. Returns its exit code when its output has ended too.
    fn signal_when_frozen(&self, host: &Host, mut backup: Command, signal: &str) -> Result<Option<i32>> {
        std::os::unix::process::CommandExt::process_group(&mut backup, 0);
        let mut backup = backup.stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
        let mut output = backup.stdout.take().unwrap();
        let reader = std::thread::spawn(move || output.read_to_end(&mut Vec::new()));
        self.frozen.recv_timeout(Duration::from_secs(300))?;
        host.sh(&format!("kill -{signal} -- -{}", backup.id()))?;
        wait_for("the end of the output", || Ok(reader.is_finished().then_some(())))?;
        Ok(wait_for("the end of the backup", || Ok(backup.try_wait()?))?.code())
    }
}

const JOB: &str = "[[job]]\nname = 'a'\npaths = ['$W/share']\nafter = 'echo $CAIRN_RESULT >>$W/log'";

#[test]
fn a_killed_run_leaves_neither_its_lock_nor_its_output_open() -> Result<()> {
    let host = Host::new()?;
    let Some(share) = Share::at(&host) else { return Ok(()) };
    host.write_jobs(JOB)?;
    assert_eq!(share.signal_when_frozen(&host, host.command(&[]), "KILL")?, None);
    host.sh("flock --nonblock state/locks/a true").map(drop)
}

#[test]
fn a_stopped_run_runs_after_and_exits() -> Result<()> {
    let host = Host::new()?;
    let Some(share) = Share::at(&host) else { return Ok(()) };
    host.write_jobs(JOB)?;
    assert_eq!(share.signal_when_frozen(&host, host.command(&[]), "TERM")?, Some(1));
    assert_eq!(host.sh("cat log")?, "failed");
    Ok(())
}

#[test]
fn a_killed_backup_lets_go_of_the_lock_that_it_was_started_under() -> Result<()> {
    let host = Host::new()?;
    let Some(share) = Share::at(&host) else { return Ok(()) };
    let mut backup = host.shell(r#"exec flock --no-fork lock "$0" backup share"#);
    backup
        .arg(&host.client.binary)
        .env("CAIRN_CONFIG", &host.client.config)
        .env("CAIRN_CACHE_DIR", &host.client.cache);
    assert_eq!(share.signal_when_frozen(&host, backup, "KILL")?, None);
    host.sh("flock --nonblock lock true").map(drop)
}
