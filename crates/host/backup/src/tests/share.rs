//! A file server for tests. Like libfuse by default, it numbers its inodes by path.

use std::{
    ffi::OsStr,
    time::{Duration, UNIX_EPOCH},
};

use fuser::{
    BackgroundSession, Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo,
    LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyDirectory, ReplyEntry, ReplyOpen, ReplyStatfs, Request,
};

use super::*;

type Seconds = Box<dyn Fn(&Path) -> Option<u64> + Send + Sync>;

pub struct Server {
    /// For how long the kernel may keep names and attributes.
    pub valid_for: Duration,
    /// If not, the mtime stands in, as over SFTP.
    pub has_ctimes: bool,
    /// Whether `stat` gives the numbers that the files have on the server, as over NFS.
    pub has_real_numbers: bool,
    /// A folder's time, as if all its changes fell within one second of a clock that is wrong.
    pub folders_second: Seconds,
    /// How far the server's clock is ahead of ours.
    pub lead: Duration,
    /// Reads of files and symlinks called `hung…` wait here, until they are dropped.
    pub unanswered: Arc<Mutex<Vec<ReplyData>>>,
    /// How often it was asked for its free space.
    pub space_requests: Arc<AtomicU64>,
    /// The request for that, counted from zero, whose answer waits here until it is dropped.
    pub unanswered_space_request: Arc<Mutex<(Option<u64>, Option<ReplyStatfs>)>>,
    /// By their inode numbers, from 1.
    pub paths: Mutex<Vec<(PathBuf, FileType)>>,
    /// What each handle had when it was opened.
    pub files: Mutex<Vec<Vec<u8>>>,
    pub listings: Mutex<Vec<Vec<(PathBuf, FileType)>>>,
}

impl Server {
    pub fn of(folder: &Path, valid_for: Duration) -> Self {
        let paths = Mutex::new(vec![(folder.into(), FileType::Directory)]);
        Self {
            valid_for,
            has_ctimes: true,
            has_real_numbers: false,
            folders_second: Box::new(|_| None),
            lead: Duration::ZERO,
            unanswered: Arc::default(),
            space_requests: Arc::default(),
            unanswered_space_request: Arc::default(),
            paths,
            files: Mutex::default(),
            listings: Mutex::default(),
        }
    }

    pub fn mount(self, point: &Path) -> Option<BackgroundSession> {
        let mounted = rig::keep_mounts_private()
            .map_err(Into::into)
            .and_then(|()| fuser::spawn_mount(self, point, &fuser::Config::default()));
        mounted.inspect_err(|cause| eprintln!("skipped: can't mount a FUSE file system: {cause}")).ok()
    }

    fn path(&self, inode: INodeNo) -> PathBuf {
        self.paths.lock()[inode.0 as usize - 1].0.clone()
    }

    fn number(&self, wanted: (PathBuf, FileType)) -> INodeNo {
        let mut paths = self.paths.lock();
        if !paths.contains(&wanted) {
            paths.push(wanted.clone());
        }
        INodeNo(paths.iter().position(|known| *known == wanted).unwrap() as u64 + 1)
    }

    fn attributes(&self, path: PathBuf) -> Option<FileAttr> {
        let found = path.symlink_metadata().ok()?;
        let (kind, mtime) = (kind_of(found.file_type()), found.modified().unwrap());
        let ctime = UNIX_EPOCH + Duration::new(found.ctime() as u64, found.ctime_nsec() as u32);
        let ctime = if self.has_ctimes { ctime } else { mtime };
        let fixed = (self.folders_second)(&path)
            .filter(|_| found.is_dir())
            .map(|at| UNIX_EPOCH + Duration::from_secs(at));
        let (mtime, ctime) = (fixed.unwrap_or(mtime + self.lead), fixed.unwrap_or(ctime + self.lead));
        #[rustfmt::skip]
        let attributes = FileAttr {
            ino: self.number((path, kind)), kind, size: found.len(), blocks: found.blocks(),
            atime: mtime, mtime, ctime, crtime: UNIX_EPOCH, perm: found.mode() as u16 & 0o7777,
            nlink: found.nlink() as u32, uid: found.uid(), gid: found.gid(), rdev: 0, blksize: 512, flags: 0,
        };
        Some(attributes)
    }
}

fn kind_of(kind: fs::FileType) -> FileType {
    match (kind.is_dir(), kind.is_symlink()) {
        (true, _) => FileType::Directory,
        (_, true) => FileType::Symlink,
        _ => FileType::RegularFile,
    }
}

fn handle_for<T>(all: &Mutex<Vec<T>>, new: T) -> FileHandle {
    let mut all = all.lock();
    all.push(new);
    FileHandle(all.len() as u64 - 1)
}

impl Filesystem for Server {
    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match self.attributes(self.path(parent).join(name)) {
            Some(found) => reply.entry(&self.valid_for, &found, Generation(0)),
            None => reply.error(Errno::ENOENT),
        }
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        match self.attributes(self.path(inode)).filter(|found| found.ino == inode) {
            Some(found) if self.has_real_numbers => {
                let ino = self.path(inode).symlink_metadata().map_or(inode, |real| INodeNo(real.ino()));
                reply.attr(&self.valid_for, &FileAttr { ino, ..found })
            }
            Some(found) => reply.attr(&self.valid_for, &found),
            None => reply.error(Errno::ENOENT),
        }
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let (number, waiting) = &mut *self.unanswered_space_request.lock();
        if *number == Some(self.space_requests.fetch_add(1, Relaxed)) {
            return *waiting = Some(reply);
        }
        reply.statfs(0, 0, 0, 0, 0, 512, 255, 0);
    }

    fn readlink(&self, _: &Request, inode: INodeNo, reply: ReplyData) {
        if file_name(&self.path(inode)).starts_with("hung") {
            return self.unanswered.lock().push(reply);
        }
        match self.path(inode).read_link() {
            Ok(target) => reply.data(target.as_os_str().as_bytes()),
            Err(_) => reply.error(Errno::ENOENT),
        }
    }

    fn open(&self, _: &Request, inode: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        match fs::read(self.path(inode)) {
            Ok(bytes) => {
                // No signal ends the wait for a direct read.
                let is_direct = self.path(inode).ends_with("hung-direct");
                let flags = if is_direct { FopenFlags::FOPEN_DIRECT_IO } else { FopenFlags::empty() };
                reply.opened(handle_for(&self.files, bytes), flags)
            }
            Err(_) => reply.error(Errno::ENOENT),
        }
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        if file_name(&self.path(inode)).starts_with("hung") {
            return self.unanswered.lock().push(reply);
        }
        let files = self.files.lock();
        let rest = files[handle.0 as usize].get(offset as usize..).unwrap_or_default();
        reply.data(&rest[..rest.len().min(len as usize)]);
    }

    fn opendir(&self, _: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let Ok(names) = fs::read_dir(self.path(inode)) else { return reply.error(Errno::ENOENT) };
        let names = names.flatten().map(|name| (name.path(), kind_of(name.file_type().unwrap())));
        reply.opened(handle_for(&self.listings, names.collect()), FopenFlags::empty());
    }

    fn readdir(&self, _: &Request, _: INodeNo, handle: FileHandle, offset: u64, mut reply: ReplyDirectory) {
        let listing = self.listings.lock()[handle.0 as usize].clone();
        for (next, (path, kind)) in (1..).zip(listing).skip(offset as usize) {
            if reply.add(self.number((path.clone(), kind)), next, kind, path.file_name().unwrap()) {
                break;
            }
        }
        reply.ok();
    }
}

#[test]
fn a_share_that_leaves_the_first_question_after_the_probes_unanswered_is_named() {
    let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
    host.write("share/beneath", "");
    let server = Server::of(served.path(), Duration::ZERO);
    let unanswered = server.unanswered_space_request.clone();
    unanswered.lock().0 = Some(1);
    let Some(_mounted) = server.mount(&host.path("share")) else { return };
    let source = Arc::new(Source::files(&[host.path("")], Filter::default()).unwrap());
    let stuck_source = source.clone();
    let stuck = std::thread::spawn(move || drop(Host::new().try_back_up(&stuck_source)));
    while unanswered.lock().1.is_none() {
        assert!(!stuck.is_finished());
        std::thread::sleep(Duration::from_millis(5));
    }
    let hung = source.as_files().unwrap().mounts.find_hung(Duration::ZERO);
    unanswered.lock().1 = None;
    stuck.join().unwrap();
    assert_eq!(hung, Some(host.path("share")));
    let flaws = host.try_back_up(&source).unwrap().flaws;
    assert!(flaws.len() == 1 && flaws[0].starts_with("share: "), "{flaws:?}");
}

#[test]
fn a_server_is_not_asked_for_its_free_space_for_each_file() {
    let requests = [1, 20].map(|files| {
        let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
        for number in 0..files {
            fs::write(served.path().join(number.to_string()), noise(number, 600 << 10)).unwrap();
        }
        let server = Server::of(served.path(), Duration::ZERO);
        let requests = server.space_requests.clone();
        let _mounted = server.mount(host.source.path())?;
        assert_eq!(host.back_up().read.len() as u64, files);
        Some(requests.load(Relaxed))
    });
    // Each look at the folder may ask.
    assert!(requests[1] <= requests[0].map(|one| one + 5), "{requests:?}");
}

#[test]
fn a_process_whose_read_the_server_never_answers_can_still_exit() {
    use std::{
        io::Read,
        process::{Command, Stdio},
        thread,
    };

    use super::{Filter, Host, Source};

    const SHARE: &str = "CAIRN_TEST_MUTE_SHARE";
    if let Some(share) = std::env::var_os(SHARE) {
        cairn_sys::supervise(|| {}).unwrap();
        let source = Source::files(&[share.into()], Filter::default()).unwrap();
        thread::spawn(move || drop(Host::new().try_back_up(&source)));
        std::io::stdin().read_to_end(&mut Vec::new()).unwrap();
        cairn_sys::dismiss_supervisor(3);
        std::process::exit(3);
    }
    for plant in ["echo content >hung-direct", "ln -s target hung-link"] {
        let [served, share, scratch] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        rig::shell(served.path(), plant).unwrap();
        let server = Server::of(served.path(), Duration::ZERO);
        let unanswered = server.unanswered.clone();
        let Some(_mounted) = server.mount(share.path()) else { return };
        let mut backup = Command::new(std::env::current_exe().unwrap())
            .args(["--exact", "tests::share::a_process_whose_read_the_server_never_answers_can_still_exit"])
            .envs([(SHARE, share.path()), ("TMPDIR", scratch.path())])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        while unanswered.lock().is_empty() {
            assert_eq!(backup.try_wait().unwrap(), None);
            thread::sleep(Duration::from_millis(5));
        }
        let (send, ended) = std::sync::mpsc::channel();
        thread::spawn(move || send.send(backup.wait_with_output().unwrap().status.code()));
        let code = ended.recv_timeout(Duration::from_secs(120));
        unanswered.lock().clear();
        assert_eq!(code, Ok(Some(3)));
    }
}
