//! A volume on a loop device, and a journal's service that follows no other.

use std::{
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
};

use cairn_changes::journal::Service;
use cairn_rig::Rig;
use rustix::mount::{MountFlags, UnmountFlags, mount, mount_bind, unmount};
use tempfile::{NamedTempFile, TempDir};

use crate::Tree;

/// Only the thread that made it, and those that this starts, see its mount.
pub struct Scratch {
    pub rig: Rig,
    pub top: PathBuf,
}

impl Scratch {
    /// `mkfs` is the kind with any options, as in `ext4 -b 1024`. `options` are the mount's. `None` if the test is skipped.
    pub fn new(mkfs: &str, options: &str) -> Option<Self> {
        let rig = Rig::with(&format!("mkfs.{}", mkfs.split(' ').next()?))?;
        rig.run(&format!(
            "truncate -s 320M image; mkfs.{mkfs} -q image >/dev/null; mount -o {options} image $M"
        ));
        let top = rig.run("echo $M").into();
        Some(Self { rig, top })
    }

    /// The tree lies in the folder `tree` of the volume.
    pub fn plant(&self, seed: u64) -> Tree {
        Tree::plant_beneath_overlay(&self.top, seed)
    }
}

impl Tree {
    /// Plants it in the folder `tree` of `volume`. The overlay's folders lie beside it, and its mount ends with the tree.
    pub fn plant_beneath_overlay(volume: &Path, seed: u64) -> Self {
        let [top, lower, work] = ["tree", "lower", "work"].map(|name| volume.join(name));
        [&top, &lower, &work].into_iter().try_for_each(fs::create_dir).unwrap();
        let (point, layers) = (tempfile::tempdir().unwrap(), [&lower, &top, &work].map(|it| it.display()));
        let options = format!("lowerdir={},upperdir={},workdir={}", layers[0], layers[1], layers[2]);
        mount(
            "overlay",
            point.path(),
            "overlay",
            MountFlags::empty(),
            &*std::ffi::CString::new(options).unwrap(),
        )
        .unwrap();
        let tree = Self::plant(&top, Some(point.path()), seed);
        unmount(point.path(), UnmountFlags::DETACH).unwrap();
        tree
    }
}

/// The journal's service, on a thread and with a mount of tracefs of its own. It stops when it is dropped.
pub struct Watcher {
    /// For [`cairn_changes::Sources::asking`].
    pub socket: PathBuf,
    /// Where tracefs is mounted.
    pub tracing: PathBuf,
    volumes: Vec<PathBuf>,
    running: Option<(Arc<AtomicBool>, JoinHandle<()>)>,
    _folder: TempDir,
}

impl Watcher {
    /// It follows the volumes of these folders, and no others. `None` if the test is skipped.
    pub fn start(volumes: &[&Path]) -> Option<Self> {
        assert!(!volumes.is_empty());
        let folder = tempfile::tempdir().unwrap();
        let [socket, tracing] = ["socket.journal", "tracing"].map(|name| folder.path().join(name));
        fs::create_dir(&tracing).unwrap();
        let mounted = cairn_rig::keep_mounts_private()
            .and_then(|()| mount("tracefs", &tracing, "tracefs", MountFlags::empty(), None));
        mounted.inspect_err(|cause| eprintln!("skipped: it takes tracefs: {cause}")).ok()?;
        let volumes = volumes.iter().map(|&folder| folder.into()).collect();
        let mut watcher = Self { socket, tracing, volumes, running: None, _folder: folder };
        watcher.restart();
        Some(watcher)
    }

    /// The folder of its trace buffer in tracefs.
    pub fn instance(&self) -> PathBuf {
        self.tracing.join("instances").join(Service::instance(&self.socket))
    }

    pub fn stop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            stop.store(true, Relaxed);
            thread.join().unwrap();
        }
    }

    pub fn restart(&mut self) {
        self.stop();
        let (service, stop) = (
            Service::start(&self.socket, &self.tracing, &self.volumes).unwrap(),
            Arc::new(AtomicBool::new(false)),
        );
        self.running = Some((stop.clone(), thread::spawn(move || service.run(&stop))));
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        self.stop();
        let _ = unmount(&self.tracing, UnmountFlags::DETACH);
    }
}

/// An event that doesn't come, though its switch seems to be on, as with a kernel that behaves otherwise.
pub struct SecretlyOff {
    real: File,
    switch: PathBuf,
    _shown: NamedTempFile,
}

impl SecretlyOff {
    pub fn new(switch: &Path) -> Self {
        let (mut real, mut shown) = (File::create(switch).unwrap(), NamedTempFile::new().unwrap());
        shown.write_all(b"1\n").unwrap();
        mount_bind(shown.path(), switch).unwrap();
        real.write_all(b"0").unwrap();
        Self { real, switch: switch.into(), _shown: shown }
    }

    /// Every event that is on in this trace buffer.
    pub fn all_of(instance: &Path) -> Vec<Self> {
        let events = fs::read_to_string(instance.join("set_event")).unwrap();
        let switch = |event: &str| instance.join("events").join(event.replace(':', "/")).join("enable");
        events.lines().map(|event| Self::new(&switch(event))).collect()
    }
}

impl Drop for SecretlyOff {
    fn drop(&mut self) {
        self.real.write_all(b"1").unwrap();
        unmount(&self.switch, UnmountFlags::DETACH).unwrap();
    }
}
