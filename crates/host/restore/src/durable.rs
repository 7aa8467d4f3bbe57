//! Getting files onto the disk before they get their names, so that a power cut leaves no short file under one.
//!
//! A sync for each file would make a large restore wait for the disk once a file. A sync of the whole file system
//! would make a small one wait for what other programs have written. So the first few files are synced singly, and
//! the others share syncs of their file system. See `journal/safe-restores.md`.

use std::{
    fs::File,
    io,
    os::fd::{AsFd, BorrowedFd, IntoRawFd, OwnedFd},
    sync::{
        Arc, LazyLock, Once,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use cairn_core::{Context, Result};
use cairn_env::Env;
use rustix::{
    fs,
    io::Errno,
    process::{Resource, getrlimit},
};
use tokio::sync::{Semaphore, SemaphorePermit};

/// About a second's worth on a spinning disk.
const SINGLE_SYNCS: u64 = 32;

/// The disk is told to begin on a long file each time that this much has been written, so that the file's sync has little
/// to wait for.
pub const WRITE_BACK_BYTES: u64 = 16 << 20;

/// How many file systems may keep a descriptor. Each Btrfs subvolume counts as one, and folders are entered far ahead.
static DESCRIPTORS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(getrlimit(Resource::Nofile).current.unwrap_or(1 << 20) as usize / 8));

/// The calls that make data durable. Tests put their own in, to see the order and to fail them.
pub trait Syncs: Send + Sync {
    fn sync_one(&self, file: BorrowedFd) -> io::Result<()>;
    fn sync_all(&self, file_system: BorrowedFd) -> io::Result<()>;
    /// Keeps the next [`Self::sync_all`] from reporting any error that has happened so far.
    fn drop_old_errors(&self, _file_system: BorrowedFd) {}
}

pub struct Kernel;

impl Syncs for Kernel {
    fn sync_one(&self, file: BorrowedFd) -> io::Result<()> {
        match fs::fsync(file) {
            // The file system has no such call, or this is a folder that we may not read.
            Err(Errno::INVAL | Errno::NOTSUP | Errno::BADF) => Ok(()),
            synced => Ok(synced?),
        }
    }

    fn sync_all(&self, file_system: BorrowedFd) -> io::Result<()> {
        Ok(fs::syncfs(file_system)?)
    }

    /// `syncfs` reports any write error of the file system that no `syncfs` has reported yet, however old it is.
    fn drop_old_errors(&self, file_system: BorrowedFd) {
        let _ = fs::syncfs(file_system);
    }
}

/// One of the file systems beneath the target.
pub struct FileSystem {
    /// `None` with `--no-sync`.
    syncs: Option<Arc<dyn Syncs>>,
    /// `None` if only single syncs can be relied on.
    whole: Option<OwnedFd>,
    _descriptor: Option<SemaphorePermit<'static>>,
    /// From then on, a sync of all reports the errors of just the writes that follow.
    old_errors_dropped: Once,
    wanted: AtomicU64,
    begun: AtomicU64,
    /// The number of the last sync of all. The kernel reports an error only once, so it stays here.
    finished: tokio::sync::Mutex<Result<u64>>,
}

impl FileSystem {
    pub fn new(folder: BorrowedFd, syncs: Option<Arc<dyn Syncs>>) -> Arc<Self> {
        let descriptor =
            (syncs.is_some() && can_sync_all(folder)).then(|| DESCRIPTORS.try_acquire().ok()).flatten();
        let whole = descriptor.as_ref().and_then(|_| {
            fs::openat(folder, ".", fs::OFlags::RDONLY | fs::OFlags::CLOEXEC, fs::Mode::empty()).ok()
        });
        Arc::new(Self {
            syncs,
            whole,
            _descriptor: descriptor,
            old_errors_dropped: Once::new(),
            wanted: 0.into(),
            begun: 0.into(),
            finished: Ok(0).into(),
        })
    }

    /// Whether the folders beneath, on the same device, should use this too.
    pub fn is_worth_sharing(&self) -> bool {
        self.whole.is_some() || self.syncs.is_none()
    }

    /// So many files are about to be written. If they will need a sync of all anyway, none is synced singly.
    pub fn expect(&self, files: u64) {
        if files > SINGLE_SYNCS {
            self.drop_old_errors();
            self.wanted.fetch_max(SINGLE_SYNCS, SeqCst);
        }
    }

    fn drop_old_errors(&self) {
        if let (Some(syncs), Some(whole)) = (&self.syncs, &self.whole) {
            self.old_errors_dropped.call_once(|| syncs.drop_old_errors(whole.as_fd()));
        }
    }

    /// Whether a sync of all would report the errors of a file that is created from now on.
    pub fn covers_new_files(&self) -> bool {
        self.old_errors_dropped.is_completed()
    }

    /// Syncs a file or folder, or returns false if it must wait for a sync of all.
    pub fn sync_singly(&self, file: BorrowedFd) -> io::Result<bool> {
        let Some(syncs) = &self.syncs else { return Ok(true) };
        if self.whole.is_some() && self.wanted.fetch_add(1, SeqCst) >= SINGLE_SYNCS {
            self.drop_old_errors();
            return Ok(false);
        }
        syncs.sync_one(file).map(|()| true)
    }

    /// Has the disk begin on what was written. It is only advice, and the file's sync still reports any failure.
    pub fn start_sync(&self, file: &File) {
        if self.syncs.is_some() {
            cairn_sys::start_write_back(file);
        }
    }

    /// For what changes after the last sync of all.
    pub fn sync_now(&self, file: BorrowedFd) -> io::Result<()> {
        self.syncs.as_ref().map_or(Ok(()), |syncs| syncs.sync_one(file))
    }

    /// Like [`Self::sync_singly`], and closes the file. NFS and FUSE may report a failed write only then.
    ///
    /// `is_covered` is what [`Self::covers_new_files`] said before the file was created. If not, an error of its own may
    /// have been dropped with the old ones, and only a sync of the file itself still reports that.
    #[allow(unsafe_code)]
    pub fn close(&self, file: File, is_covered: bool) -> io::Result<bool> {
        let mut is_synced = self.sync_singly(file.as_fd())?;
        if !is_synced && !is_covered {
            is_synced = self.sync_now(file.as_fd()).map(|()| true)?;
        }
        // SAFETY: the descriptor is ours, and isn't used again. Linux frees it also if the call fails.
        match unsafe { libc::close(file.into_raw_fd()) } {
            0 => Ok(is_synced),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// The number of the first sync of all that covers what has been written. One that has begun may have passed it.
    pub fn next_sync(&self) -> u64 {
        self.begun.load(SeqCst) + 1
    }

    /// Returns once the sync with that number, or a later one, has ended. Those who wait together share one.
    pub async fn sync_all(self: &Arc<Self>, env: &Env, needed: u64) -> Result<()> {
        let mut finished = self.finished.lock().await;
        if finished.as_ref().is_ok_and(|&number| number < needed) {
            let (number, this) = (self.begun.fetch_add(1, SeqCst) + 1, self.clone());
            let synced = env.blocking(move || this.sync_what_was_put_off()).await;
            *finished = synced.map(|()| number).context(|| "can't sync the target");
        }
        finished.clone().map(drop)
    }

    /// Blocks. It does nothing if everything was synced singly.
    pub fn sync_what_was_put_off(&self) -> io::Result<()> {
        match (&self.syncs, &self.whole) {
            (Some(syncs), Some(whole)) if self.wanted.load(SeqCst) > SINGLE_SYNCS => {
                syncs.sync_all(whole.as_fd())
            }
            _ => Ok(()),
        }
    }
}

/// FUSE and SMB, for example, don't pass a sync of all on to their servers, and an overlay doesn't report the write
/// errors of the file system beneath it. The numbers are those of
/// `linux/magic.h`, and ZFS's own.
fn can_sync_all(folder: BorrowedFd) -> bool {
    // ext2 to ext4, XFS, Btrfs, F2FS, bcachefs, ZFS, tmpfs and NFS.
    const KNOWN: [u32; 8] =
        [0xef53, 0x5846_5342, 0x9123_683e, 0xf2f5_2010, 0xca45_1a4e, 0x2fc1_2fc1, 0x0102_1994, 0x6969];
    fs::fstatfs(folder).is_ok_and(|found| KNOWN.contains(&(found.f_type as u32)))
}
