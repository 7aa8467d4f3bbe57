//! The real world: tokio, the system clock and a folder on a file system.

use std::{
    fs, io,
    num::NonZero,
    os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt},
    path::PathBuf,
    sync::{Arc, LazyLock},
    time::SystemTime,
};

use cairn_core::Timestamp;
use futures::future::BoxFuture;
use rustix::fs::FallocateFlags;

use crate::{Disk, File, Runtime, Space};

pub struct OsRuntime {
    tokio: tokio::runtime::Handle,
    cores: usize,
}

impl OsRuntime {
    /// Runs on the tokio runtime that the caller is in.
    pub fn current() -> Arc<Self> {
        Arc::new(Self { tokio: tokio::runtime::Handle::current(), cores: Self::count_cores() })
    }

    /// Asked once, since it reads several files.
    pub fn count_cores() -> usize {
        static CORES: LazyLock<usize> =
            LazyLock::new(|| std::thread::available_parallelism().map_or(1, NonZero::get));
        *CORES
    }
}

impl Runtime for OsRuntime {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.tokio.spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.tokio.spawn_blocking(work);
    }

    fn wall_clock(&self) -> Timestamp {
        Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
    }

    fn random(&self) -> u64 {
        getrandom::u64().expect("the system has a source of randomness")
    }

    fn cores(&self) -> usize {
        self.cores
    }

    /// If `CAIRN_STEP_HOOKS` names a folder with a file called after the step, the first process to reach
    /// the step renames that file to `STEP.hit`, writes its process id there and waits until it is removed.
    #[cfg(feature = "step-hooks")]
    fn step(&self, name: &'static str) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let Some(hooks) = std::env::var_os("CAIRN_STEP_HOOKS").map(PathBuf::from) else { return };
            let hit = hooks.join(format!("{name}.hit"));
            if fs::rename(hooks.join(name), &hit).is_ok() {
                fs::write(&hit, std::process::id().to_string()).expect("the hook folder is writable");
                while hit.exists() {
                    tokio::time::sleep(std::time::Duration::from_millis(10)).await;
                }
            }
        })
    }

    #[cfg(not(feature = "step-hooks"))]
    fn step(&self, _: &'static str) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }
}

/// A real folder, private to its owner.
pub struct OsDisk(PathBuf);

impl OsDisk {
    /// Opens the folder, creating it and its parents if need be.
    pub fn at(path: impl Into<PathBuf>) -> io::Result<Arc<Self>> {
        let path = path.into();
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        Ok(Arc::new(Self(path)))
    }

    fn file(&self, name: &str, create: bool) -> io::Result<Arc<dyn File>> {
        let mut options = fs::File::options();
        Ok(Arc::new(options.read(true).write(true).create(create).mode(0o600).open(self.0.join(name))?))
    }
}

impl Disk for OsDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.file(name, false)
    }

    fn open_or_create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.file(name, true)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.0.join(from), self.0.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(name))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.0)? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort();
        Ok(names)
    }

    fn sync_dir(&self) -> io::Result<()> {
        fs::File::open(&self.0)?.sync_all()
    }

    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        let folder = Self::at(self.0.join(name))?;
        self.sync_dir()?;
        Ok(folder)
    }

    fn space(&self) -> io::Result<Space> {
        let stat = rustix::fs::statvfs(&self.0)?;
        Ok(Space { total_bytes: stat.f_blocks * stat.f_frsize, free_bytes: stat.f_bavail * stat.f_frsize })
    }
}

impl File for fs::File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn punch_hole(&self, offset: u64, len: u64) -> io::Result<()> {
        Ok(rustix::fs::fallocate(self, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len)?)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}
