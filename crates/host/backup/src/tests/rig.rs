//! Real file systems to back up from, on loop devices.

use std::process::Command;

use rustix::process::geteuid;

use super::*;

/// Runs a shell script in `folder`, and returns its output.
pub fn shell(folder: &Path, script: &str) -> Option<String> {
    let output = Command::new("sh").args(["-ec", script]).current_dir(folder).output().unwrap();
    eprint!("{}", String::from_utf8_lossy(&output.stderr));
    output.status.success().then(|| String::from_utf8(output.stdout).unwrap().trim().into())
}

/// A folder for images, and a host whose source is where they are mounted.
pub struct Rig {
    pub host: Host,
    pub work: TempDir,
}

impl Rig {
    pub fn with(programs: &str) -> Option<Self> {
        let work = tempfile::tempdir().unwrap();
        if !geteuid().is_root() || shell(work.path(), &format!("which {programs}; losetup -f")).is_none() {
            eprintln!("skipped: it takes root, loop devices and {programs}");
            return None;
        }
        Some(Self { host: Host::new(), work })
    }

    /// `$M` is the mount point. `unmount` waits for it, since a process that another test is just starting has
    /// a copy of every open descriptor. `warm` caches its files, since in a container a new file that isn't cached gets
    /// no stamp. `gone DEVICE` waits until the file system on it has ended, which a copy of the mount in any other
    /// namespace puts off. Until then, mounting the device gives the old one again.
    pub fn run(&self, script: &str) -> String {
        let unmount = "unmount() { timeout 60 sh -c \"until umount $M; do sleep 0.1; done\"; }";
        let warm = "warm() { find $M -type f -exec cat {} + >/dev/null; }";
        let gone = "gone() { timeout 60 sh -c \"while ls -d /sys/fs/*/${1#/dev/} /sys/fs/btrfs/*/devices/${1#/dev/} 2>/dev/null | grep -q .; do sleep 0.1; done\"; }";
        let script =
            format!("M='{}'; {unmount}; {warm}; {gone}; {script}", self.host.source.path().display());
        shell(self.work.path(), &script).unwrap_or_else(|| panic!("{script} failed"))
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.run("umount -l $M || true; umount -l lower || true");
    }
}
