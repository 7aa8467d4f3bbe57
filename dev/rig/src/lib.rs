//! Real file systems to back up from, on loop devices.

use std::{cell::OnceCell, path::Path, process::Command};

use rustix::{
    mount::{MountPropagationFlags, mount_change},
    process::geteuid,
    thread::{CapabilitySet, UnshareFlags, capabilities, set_capabilities, unshare_unsafe},
};
use tempfile::TempDir;

/// Gives this thread, and all that it starts from now on, a mount namespace of its own. Call it before mounting anything.
/// A new namespace copies every mount that it can see, and a copy keeps a file system alive after it is unmounted.
#[allow(unsafe_code)]
pub fn keep_mounts_private() -> rustix::io::Result<()> {
    thread_local!(static OUTCOME: OnceCell<rustix::io::Result<()>> = const { OnceCell::new() });
    let enter = || {
        // SAFETY: the table of descriptors stays shared.
        unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?;
        mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)
    };
    OUTCOME.with(|outcome| *outcome.get_or_init(enter))
}

/// Runs `test` on a thread that can't mark a volume, so that its backups watch with inotify.
pub fn without_marks<T: Send>(test: impl FnOnce() -> T + Send) -> T {
    let run = || {
        let mut sets = capabilities(None).unwrap();
        sets.effective -= CapabilitySet::DAC_READ_SEARCH;
        set_capabilities(None, sets).unwrap();
        test()
    };
    std::thread::scope(|scope| scope.spawn(run).join().unwrap())
}

/// Runs `test` with each kind of watch. It gets an empty folder, on a volume of its own if that can be.
pub fn with_and_without_marks(test: impl Fn(&Path) + Sync) {
    let run = || match Rig::<Folder>::with("mount") {
        Some(rig) => {
            rig.run("mount -t tmpfs x $M");
            test(rig.host.mount_point());
        }
        None => test(tempfile::tempdir().unwrap().path()),
    };
    run();
    without_marks(run);
}

pub fn markable_volume<H: Host>(kind: &str) -> Option<Rig<H>> {
    cairn_sys::fanotify::Queue::new().inspect_err(|cause| eprintln!("skipped: no fanotify: {cause}")).ok()?;
    let rig = Rig::with(&format!("mkfs.{kind}"))?;
    rig.run(&format!("truncate -s 400M image; mkfs.{kind} -q image; mount image $M"));
    Some(rig)
}

/// Runs a shell script in `folder`, and returns its output.
pub fn shell(folder: &Path, script: &str) -> Option<String> {
    let output = Command::new("sh").args(["-ec", script]).current_dir(folder).output().unwrap();
    eprint!("{}", String::from_utf8_lossy(&output.stderr));
    output.status.success().then(|| String::from_utf8(output.stdout).unwrap().trim().into())
}

/// What a test keeps beside its mount point.
pub trait Host {
    fn new() -> Self;
    fn mount_point(&self) -> &Path;
}

/// A mount point and nothing else.
pub struct Folder(TempDir);

impl Host for Folder {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn mount_point(&self) -> &Path {
        self.0.path()
    }
}

/// A folder for images, and a host whose source is where they are mounted.
pub struct Rig<H: Host = Folder> {
    pub host: H,
    pub work: TempDir,
}

impl<H: Host> Rig<H> {
    pub fn with(programs: &str) -> Option<Self> {
        let work = tempfile::tempdir().unwrap();
        if !geteuid().is_root()
            || keep_mounts_private().is_err()
            || shell(work.path(), &format!("which {programs}; losetup -f")).is_none()
        {
            eprintln!("skipped: it takes root, loop devices and {programs}");
            return None;
        }
        Some(Self { host: H::new(), work })
    }

    /// `$M` is the mount point. `unmount` waits for it, since a process that another test is just starting has
    /// a copy of every open descriptor. `warm` caches its files, since in a container a new file that isn't cached gets
    /// no stamp. `gone DEVICE` waits until the file system on it has ended.
    /// Until then, mounting the device gives the old one again.
    pub fn run(&self, script: &str) -> String {
        let unmount = "unmount() { timeout 60 sh -c \"until umount $M; do sleep 0.1; done\"; }";
        let warm = "warm() { find $M -type f -exec cat {} + >/dev/null; }";
        let gone = "gone() { timeout 60 sh -c \"while ls -d /sys/fs/*/${1#/dev/} /sys/fs/btrfs/*/devices/${1#/dev/} 2>/dev/null | grep -q .; do sleep 0.1; done\"; }";
        let script =
            format!("M='{}'; {unmount}; {warm}; {gone}; {script}", self.host.mount_point().display());
        shell(self.work.path(), &script).unwrap_or_else(|| panic!("{script} failed"))
    }
}

impl<H: Host> Drop for Rig<H> {
    fn drop(&mut self) {
        self.run("umount -l $M || true; umount -l lower || true");
    }
}
