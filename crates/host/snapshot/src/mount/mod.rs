//! A snapshot as a read-only FUSE file system.

mod listing;
mod point;

use std::{
    collections::HashMap,
    ffi::OsStr,
    os::unix::ffi::OsStrExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, UNIX_EPOCH},
};

use cairn_core::{Context, Error, Result};
use cairn_env::Task;
use cairn_format::{
    chunk::ChunkRef,
    tree::{Entry, Kind, Special, Time},
};
use fuser::{
    Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo, InitFlags,
    KernelConfig, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyDirectory, ReplyDirectoryPlus, ReplyEmpty,
    ReplyEntry, ReplyLseek, ReplyOpen, ReplyXattr, Request, Whence,
};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use self::listing::Listing;
pub use self::point::Unmounter;
use crate::random::{RandomReader, estimated_blocks, needs_counting};
use crate::read::{FirstNames, Identity, Tree};

/// A snapshot never changes, so the kernel may keep what it has learnt.
const VALID_FOR: Duration = Duration::from_secs(24 * 3600);
/// Every listing begins with these.
const DOTS: [&[u8]; 2] = [b".", b".."];
/// A snapshot keeps no count of a file's names. Programs that copy look for others only if it is above one, and bsdtar
/// stops looking once it has met that many. This is the most that ext4 allows.
const MANY_NAMES: u32 = 65_000;

pub struct Mounted {
    pub unmounter: Unmounter,
    /// Ends once the file system is unmounted, by anyone.
    pub serving: Task<std::io::Result<()>>,
}

/// Only the user who mounts may look inside, and may read everything. Set-id bits and devices have no effect.
pub fn mount(tree: Tree, name: String, mountpoint: &Path) -> Result<Mounted> {
    let root = Entry {
        name: Vec::new(),
        kind: Kind::Directory(tree.root),
        permissions: 0o555,
        uid: rustix::process::geteuid().as_raw(),
        gid: rustix::process::getegid().as_raw(),
        mtime: Time::default(),
        xattrs: Vec::new(),
        hard_link: None,
        stamp: None,
    };
    let env = tree.env.clone();
    let files = Files {
        reader: RandomReader::new(tree),
        inodes: Arc::new(Mutex::new([(INodeNo::ROOT, (Arc::new(root), u64::MAX / 2, None))].into())),
        links: Arc::default(),
        listings: Mutex::default(),
        next_handle: 1.into(),
        runtime: Handle::current(),
        skips_opens: false,
    };
    let cannot =
        || format!("can't mount on {mountpoint:?}, which takes a folder, /dev/fuse, and root or fusermount3");
    let (session, unmounter) = point::attach(files, name, mountpoint).context(cannot)?;
    Ok(Mounted { unmounter, serving: env.blocking(move || session.run()) })
}

/// The entries that the kernel knows, each with how many lookups it has yet to forget, and the listing that it was met in.
type Inodes = HashMap<INodeNo, (Arc<Entry>, u64, Option<ChunkRef>)>;

/// The inode of each file with several names that has been met.
type Links = Mutex<FirstNames<INodeNo>>;

struct Files {
    reader: Arc<RandomReader>,
    inodes: Arc<Mutex<Inodes>>,
    links: Arc<Links>,
    listings: Mutex<HashMap<FileHandle, Arc<tokio::sync::Mutex<Listing>>>>,
    next_handle: AtomicU64,
    runtime: Handle,
    /// Whether the kernel can open and close files without asking.
    skips_opens: bool,
}

impl Files {
    fn entry(&self, inode: INodeNo) -> Option<Arc<Entry>> {
        self.inodes.lock().get(&inode).map(|(entry, ..)| entry.clone())
    }

    fn listing_of(&self, inode: INodeNo) -> Option<ChunkRef> {
        if let Kind::Directory(node) = self.entry(inode)?.kind { Some(node) } else { None }
    }

    /// What is cached is answered at once, since waking another thread takes longer than that.
    fn answer<F: Future<Output = ()> + Send + 'static>(&self, work: impl FnOnce(Arc<RandomReader>) -> F) {
        let (mut work, _inside) = (Box::pin(work(self.reader.clone())), self.runtime.enter());
        if work.as_mut().now_or_never().is_none() {
            self.reader.tree.env.spawn(work).detach();
        }
    }

    /// Passes `add` each entry from `offset` on, with the next offset and its inode, until it says that it is full.
    fn list<R: Send + 'static>(
        &self,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: R,
        add: impl Fn(&mut R, u64, INodeNo, &Entry) -> bool + Send + 'static,
        end: fn(R, Result<(), Errno>),
    ) {
        let (Some(listing), Some(folder)) = (self.listings.lock().get(&handle).cloned(), self.entry(inode))
        else {
            return end(reply, Err(Errno::EBADF));
        };
        let links = self.links.clone();
        self.answer(async move |reader| {
            let mut listing = listing.lock().await;
            let first_needed = offset.saturating_sub(DOTS.len() as u64);
            for position in offset.. {
                let is_full = match position.checked_sub(DOTS.len() as u64) {
                    None => {
                        let dot = Entry { name: DOTS[position as usize].into(), ..(*folder).clone() };
                        add(&mut reply, position + 1, inode, &dot)
                    }
                    Some(index) => match listing.get(&reader, index, first_needed).await {
                        Ok(Some(entry)) => {
                            add(&mut reply, position + 1, inode_of(&links, inode, entry), entry)
                        }
                        Ok(None) => true,
                        Err(error) if position == offset => return end(reply, Err(failed(&error))),
                        // The entries so far count as looked up, so they must arrive. The next call fails.
                        Err(_) => true,
                    },
                };
                if is_full {
                    break;
                }
            }
            end(reply, Ok(()));
        });
    }
}

fn count_lookup(inodes: &Mutex<Inodes>, inode: INodeNo, entry: &Entry, listing: Option<ChunkRef>) {
    inodes.lock().entry(inode).or_insert_with(|| (Arc::new(entry.clone()), 0, listing)).1 += 1;
}

impl Filesystem for Files {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> std::io::Result<()> {
        // A kernel that lacks one is only slower.
        for capability in [InitFlags::FUSE_DO_READDIRPLUS, InitFlags::FUSE_PARALLEL_DIROPS] {
            let _ = config.add_capabilities(capability);
        }
        self.skips_opens = config.add_capabilities(InitFlags::FUSE_NO_OPEN_SUPPORT).is_ok();
        Ok(())
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let Some(listing) = self.listing_of(parent) else { return reply.error(Errno::ENOTDIR) };
        let (inodes, links, name) = (self.inodes.clone(), self.links.clone(), name.as_bytes().to_vec());
        self.answer(async move |reader| match reader.find(listing, &name).await {
            Ok(Some(entry)) => {
                let attributes =
                    attributes(inode_of(&links, parent, &entry), &entry, reader.blocks(&entry).await);
                count_lookup(&inodes, attributes.ino, &entry, Some(listing));
                reply.entry(&VALID_FOR, &attributes, Generation(0));
            }
            Ok(None) => reply.error(Errno::ENOENT),
            Err(error) => reply.error(failed(&error)),
        });
    }

    fn forget(&self, _: &Request, inode: INodeNo, count: u64) {
        let mut inodes = self.inodes.lock();
        if let Some((_, lookups, _)) = inodes.get_mut(&inode) {
            *lookups = lookups.saturating_sub(count);
            if *lookups == 0 {
                inodes.remove(&inode);
            }
        }
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let Some(entry) = self.entry(inode) else { return reply.error(Errno::ENOENT) };
        self.answer(async move |reader| {
            reply.attr(&VALID_FOR, &attributes(inode, &entry, reader.blocks(&entry).await));
        });
    }

    fn readlink(&self, _: &Request, inode: INodeNo, reply: ReplyData) {
        match self.entry(inode).as_deref() {
            Some(Entry { kind: Kind::Symlink(target), .. }) => reply.data(target),
            _ => reply.error(Errno::EINVAL),
        }
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        match self.skips_opens {
            true => reply.error(Errno::ENOSYS),
            false => reply.opened(FileHandle(0), FopenFlags::FOPEN_KEEP_CACHE),
        }
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let Some((entry, _, listing)) = self.inodes.lock().get(&inode).cloned() else {
            return reply.error(Errno::EINVAL);
        };
        self.answer(async move |reader| {
            let Kind::File(content) = &entry.kind else { return reply.error(Errno::EINVAL) };
            if let Some(listing) = listing.filter(|_| offset == 0) {
                reader.note_opening(listing, &entry);
            }
            match reader.read(content, offset, len).await {
                Ok(bytes) => reply.data(&bytes),
                Err(error) => reply.error(failed(&error)),
            }
        });
    }

    fn lseek(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        let entry = self.entry(inode);
        self.answer(async move |reader| {
            let Some(Entry { kind: Kind::File(content), .. }) = entry.as_deref() else {
                return reply.error(Errno::EINVAL);
            };
            let (size, wants_hole) = (content.size(), matches!(whence, Whence::Hole));
            match reader.seek(content, offset..size, wants_hole).await {
                Ok(Some(found)) => reply.offset(found),
                // The file's end counts as a hole.
                Ok(None) if wants_hole && offset < size => reply.offset(size),
                Ok(None) => reply.error(Errno::ENXIO),
                Err(error) => reply.error(failed(&error)),
            }
        });
    }

    fn opendir(&self, _: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let Some(node) = self.listing_of(inode) else { return reply.error(Errno::ENOTDIR) };
        let handle = FileHandle(self.next_handle.fetch_add(1, Ordering::Relaxed));
        let listing = Listing::new(node);
        self.listings.lock().insert(handle, Arc::new(listing.into()));
        reply.opened(handle, FopenFlags::empty());
    }

    fn readdir(&self, _: &Request, inode: INodeNo, handle: FileHandle, offset: u64, reply: ReplyDirectory) {
        let add = |reply: &mut ReplyDirectory, next, inode, entry: &Entry| {
            reply.add(inode, next, type_of(entry), OsStr::from_bytes(&entry.name))
        };
        let end = |reply: ReplyDirectory, outcome: Result<(), Errno>| match outcome {
            Ok(()) => reply.ok(),
            Err(errno) => reply.error(errno),
        };
        self.list(inode, handle, offset, reply, add, end);
    }

    /// Hands over the attributes with the names, which spares `ls -l` and `find` a search of the folder for each.
    fn readdirplus(
        &self,
        _: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        reply: ReplyDirectoryPlus,
    ) {
        let (inodes, listing) = (self.inodes.clone(), self.listing_of(inode));
        let add = move |reply: &mut ReplyDirectoryPlus, next, inode, entry: &Entry| {
            let name = OsStr::from_bytes(&entry.name);
            if DOTS.contains(&&entry.name[..]) || needs_counting(entry) {
                return reply.add_without_attr(inode, next, type_of(entry), name);
            }
            let attributes = attributes(inode, entry, estimated_blocks(entry));
            let is_full = reply.add(next, name, &VALID_FOR, &attributes, Generation(0));
            if !is_full {
                count_lookup(&inodes, inode, entry, listing);
            }
            is_full
        };
        let end = |reply: ReplyDirectoryPlus, outcome: Result<(), Errno>| match outcome {
            Ok(()) => reply.ok(),
            Err(errno) => reply.error(errno),
        };
        self.list(inode, handle, offset, reply, add, end);
    }

    fn releasedir(&self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.listings.lock().remove(&handle);
        reply.ok();
    }

    fn getxattr(&self, _: &Request, inode: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        let entry = self.entry(inode);
        match entry.iter().flat_map(|entry| entry.real_xattrs()).find(|xattr| xattr.name == name.as_bytes()) {
            Some(xattr) => reply_within(room, &xattr.value, reply),
            None => reply.error(Errno::ENODATA),
        }
    }

    fn listxattr(&self, _: &Request, inode: INodeNo, room: u32, reply: ReplyXattr) {
        let entry = self.entry(inode);
        let names = entry
            .iter()
            .flat_map(|entry| entry.real_xattrs())
            .flat_map(|xattr| xattr.name.iter().chain(&[0]));
        reply_within(room, &names.copied().collect::<Vec<_>>(), reply);
    }
}

/// No room at all asks for the size.
fn reply_within(room: u32, bytes: &[u8], reply: ReplyXattr) {
    match room as usize {
        0 => reply.size(bytes.len() as u32),
        room if room < bytes.len() => reply.error(Errno::ERANGE),
        _ => reply.data(bytes),
    }
}

fn failed(error: &Error) -> Errno {
    tracing::error!("{error}");
    Errno::EIO
}

/// A hash, so that only files with several names need a table. Those are joined as a restore joins them.
fn inode_of(links: &Links, parent: INodeNo, entry: &Entry) -> INodeNo {
    let described = [&parent.0.to_le_bytes(), &entry.name[..]].concat();
    let hash =
        u64::from_le_bytes(*blake3::hash(&described).as_bytes().first_chunk().expect("a hash has 32 bytes"));
    let own = INodeNo(hash.max(INodeNo::ROOT.0 + 1));
    let identities = Identity::all_of(entry);
    links.lock().earlier(identities, || own).unwrap_or(own)
}

fn type_of(entry: &Entry) -> FileType {
    match entry.kind {
        Kind::File(_) => FileType::RegularFile,
        Kind::Directory(_) => FileType::Directory,
        Kind::Symlink(_) => FileType::Symlink,
        Kind::Special(Special::Fifo) => FileType::NamedPipe,
        Kind::Special(Special::Socket) => FileType::Socket,
        Kind::Special(Special::CharacterDevice { .. }) => FileType::CharDevice,
        Kind::Special(Special::BlockDevice { .. }) => FileType::BlockDevice,
    }
}

fn attributes(inode: INodeNo, entry: &Entry, blocks: u64) -> FileAttr {
    let Time { seconds, nanoseconds } = entry.mtime;
    let span = Duration::from_secs(seconds.unsigned_abs());
    let whole = if seconds < 0 { UNIX_EPOCH.checked_sub(span) } else { UNIX_EPOCH.checked_add(span) };
    let time = whole
        .and_then(|whole| whole.checked_add(Duration::from_nanos(nanoseconds.into())))
        .unwrap_or(UNIX_EPOCH);
    let rdev = match entry.kind {
        Kind::Special(Special::CharacterDevice { major, minor } | Special::BlockDevice { major, minor }) => {
            rustix::fs::makedev(major, minor) as u32
        }
        _ => 0,
    };
    FileAttr {
        ino: inode,
        size: entry.size(),
        blocks,
        atime: time,
        mtime: time,
        ctime: time,
        crtime: time,
        kind: type_of(entry),
        perm: entry.permissions,
        nlink: if entry.hard_link.is_some() { MANY_NAMES } else { 1 },
        uid: entry.uid,
        gid: entry.gid,
        rdev,
        blksize: 128 << 10,
        flags: 0,
    }
}
