//! What makes a node more like a machine of its own: a file system that can lose power, and paths that can be cut. It needs root.

// No library here wraps `unshare` or this `ioctl` safely.
#![allow(unsafe_code)]

use std::{
    fs::{self, File},
    io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    process::Command,
    thread::sleep,
};

use anyhow::{Result, ensure};

use crate::command::{POLL, run};

/// The image is sparse.
const IMAGE_SIZE: &str = "8G";
const EXT4_IOC_SHUTDOWN: libc::Ioctl = 0x8004_587d;
const NO_LOG_FLUSH: u32 = 2;

/// Gives this process and its children a network and mounts of their own. No other thread may run yet.
pub fn isolate() -> Result<()> {
    // SAFETY: it takes no pointer, and these flags leave the table of descriptors alone.
    let code = unsafe { libc::unshare(libc::CLONE_NEWNET | libc::CLONE_NEWNS) };
    ensure!(code == 0, "this run needs root: {}", io::Error::last_os_error());
    run(Command::new("mount").args(["--make-rslave", "/"]))?;
    run(Command::new("ip").args(["link", "set", "lo", "up"]))
}

/// An ext4 in a file, which lies beside the folder at which it is mounted.
pub struct Volume(pub PathBuf);

impl Volume {
    pub fn create(folder: &Path) -> Result<Self> {
        fs::create_dir(folder)?;
        File::create(folder.with_extension("ext4"))?;
        run(Command::new("mkfs.ext4")
            .args(["-q", "-m0", "-Jsize=8"])
            .arg(folder.with_extension("ext4"))
            .arg(IMAGE_SIZE))?;
        let volume = Self(folder.into());
        volume.mount().map(|()| volume)
    }

    fn mount(&self) -> Result<()> {
        run(Command::new("mount")
            .arg("-oloop,noatime,discard")
            .arg(self.0.with_extension("ext4"))
            .arg(&self.0))
    }

    pub fn sync(&self) -> Result<()> {
        Ok(rustix::fs::syncfs(File::open(&self.0)?)?)
    }

    /// Drops all that wasn't synced. Its node must be dead.
    pub fn cut_power(&self) -> Result<()> {
        let root = File::open(&self.0)?;
        // SAFETY: this request reads one `u32`, which outlives the call.
        let code = unsafe { libc::ioctl(root.as_raw_fd(), EXT4_IOC_SHUTDOWN, &NO_LOG_FLUSH) };
        ensure!(code == 0, "can't shut {:?} down: {}", self.0, io::Error::last_os_error());
        drop(root);
        // Another thread's child has a copy of each descriptor until it has begun its program.
        let unmount = || run(Command::new("umount").arg(&self.0));
        if !(0..500).any(|_| unmount().inspect_err(|_| sleep(POLL)).is_ok()) {
            unmount()?;
        }
        self.mount()?;
        // What was written and then lost would otherwise stay in the image.
        run(Command::new("fstrim").arg(&self.0))
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        let _ = run(Command::new("umount").arg("--lazy").arg(&self.0));
    }
}

/// What happens to the calls on a path.
#[derive(Clone, Copy, Debug)]
pub enum Cut {
    Dropped,
    Reset,
    AnswersLost,
    Lossy,
    ResetAtRandom,
}

/// Each path is the group id of the processes that call, and the port that they call.
pub fn cut(paths: &[(u32, u16)], how: Cut) -> Result<()> {
    let (side, action) = match how {
        Cut::Dropped => ("dport", "drop"),
        Cut::Reset => ("dport", "reject with tcp reset"),
        Cut::AnswersLost => ("sport", "drop"),
        Cut::Lossy => ("dport", "numgen random mod 100 < 15 drop"),
        Cut::ResetAtRandom => ("dport", "numgen random mod 100 < 2 reject with tcp reset"),
    };
    // On loopback only the socket tells who calls, so its connection is marked as the packet leaves. It keeps that
    // mark, so each cut has another.
    let (mark, mut marks, mut rules) = (fastrand::u32(1..), String::new(), String::new());
    for (group, port) in paths {
        marks += &format!("meta skgid {group} ip daddr 127.0.0.1 tcp dport {port} ct mark set {mark}\n");
        rules += &format!("ct mark {mark} tcp {side} {port} {action}\n");
    }
    let table = format!(
        "table ip audit {{\nchain leaving {{\ntype filter hook output priority 0\n{marks}}}\n\
         chain arriving {{\ntype filter hook input priority 0\n{rules}}}\n}}\n"
    );
    run(Command::new("nft").arg(table))
}

pub fn heal() -> Result<()> {
    run(Command::new("nft").arg("delete table ip audit"))
}
