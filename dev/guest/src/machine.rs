//! A guest with its disks, which outlast its restarts.

use std::{
    cell::RefCell,
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use cairn_lab::harness::Process;
use tempfile::TempDir;

use crate::{Image, qemu::Qemu};

const DISK_BYTES: u64 = 4 << 30;
const CONSOLE_LINES_SHOWN: usize = 80;

/// Its root is `/dev/vda`, and its empty disks begin at `/dev/vdb`. Dropping it removes everything.
pub struct Machine {
    qemu: RefCell<Qemu>,
    image: Image,
    disks: usize,
    ports: Vec<u16>,
    options: Vec<String>,
    folder: TempDir,
}

#[derive(Debug)]
pub struct Ended {
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Machine {
    /// In the guest, these `ports` of 127.0.0.1 lead to the same ones outside.
    pub fn boot(image: Image, disks: usize, ports: &[u16]) -> Result<Self> {
        Self::boot_from(&image.root(), image, disks, ports, Vec::new())
    }

    /// `root` is a raw disk's path or NBD URI, and is only read. QEMU gets the `options` after its own.
    pub fn boot_from(
        root: &Path,
        image: Image,
        disks: usize,
        ports: &[u16],
        options: Vec<String>,
    ) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("cairn-guest-").tempdir()?;
        let (path, share) = (folder.path(), folder.path().join("share"));
        fs::create_dir(&share)?;
        fs::write(share.join("agent"), include_str!("../agent"))?;
        fs::write(share.join("ports"), String::from_iter(ports.iter().map(|port| format!("{port}\n"))))?;
        let mut overlay = Command::new("qemu-img");
        overlay.args(["create", "-f", "qcow2", "-F", "raw", "-b"]).arg(root).arg(path.join("root"));
        Process::run(&mut overlay)?.ok()?;
        for disk in 0..disks {
            File::create(path.join(format!("disk{disk}")))?.set_len(DISK_BYTES)?;
        }
        let qemu = Qemu::boot(&image, path, disks, ports, &options).with_context(|| console(path))?.into();
        Ok(Self { qemu, image, disks, ports: ports.into(), options, folder })
    }

    /// The folder that the guest can read as `/share`.
    pub fn share(&self) -> PathBuf {
        self.folder.path().join("share")
    }

    /// Runs a script as root under `bash -euo pipefail`, whatever its exit code. What it starts with `&` goes on.
    pub fn run(&self, script: &str) -> Result<Ended> {
        let (mut qemu, began) = (self.qemu.borrow_mut(), Instant::now());
        let ended = qemu.send(script).and_then(|()| qemu.answer());
        if std::env::var_os("CAIRN_GUEST_TRACE").is_some() {
            eprintln!("{:.1?} {script}\n{ended:?}", began.elapsed());
        }
        ended.with_context(|| format!("{script}\n{}", console(self.folder.path())))
    }

    /// Runs a script that must succeed, and returns its output, trimmed.
    pub fn sh(&self, script: &str) -> Result<String> {
        let Ended { code, stdout, stderr } = self.run(script)?;
        ensure!(code == 0, "{script}\nexited with {code}:\n{stdout}{stderr}{}", console(self.folder.path()));
        Ok(stdout.trim().into())
    }

    pub fn wait_until(&self, condition: &str) -> Result<()> {
        self.sh(&format!("until {condition}; do sleep 0.2; done")).map(drop)
    }

    /// Writes a file and its folder durably.
    pub fn write(&self, path: &str, text: &str) -> Result<()> {
        let quoted = text.replace('\'', r"'\''");
        self.sh(&format!("printf %s '{quoted}' | install -D -m 600 /dev/stdin '{path}'; sync -f '{path}'"))
            .map(drop)
    }

    /// Loses the guest's memory, and boots it again. The empty disks keep every write that reached them, so this
    /// doesn't test flushes or their order.
    pub fn cut_power(&self) -> Result<()> {
        let (mut qemu, folder) = (self.qemu.borrow_mut(), self.folder.path());
        qemu.kill();
        *qemu = Qemu::boot(&self.image, folder, self.disks, &self.ports, &self.options)
            .with_context(|| console(folder))?;
        Ok(())
    }

    /// Has systemd shut the guest down, and boots it again.
    pub fn restart(&self) -> Result<()> {
        self.shut_down()?;
        self.cut_power()
    }

    /// Like [`Self::restart`], but in between another system boots, runs the script, and loses its power. It has the
    /// guest's disks under their usual names, and the guest's root after those.
    pub fn restart_after_rescue(&self, script: &str) -> Result<()> {
        self.shut_down()?;
        let disks =
            (0..self.disks).map(|disk| (format!("disk{disk}"), "raw")).chain([("root".into(), "qcow2")]);
        let drive = |(name, format): (String, &str)| {
            let path = self.folder.path().join(name);
            ["-drive".into(), format!("file={},format={format},if=virtio,cache=unsafe", path.display())]
        };
        let (image, drives) = (Image(self.image.0.clone()), disks.flat_map(drive).collect());
        Self::boot_from(&image.root(), image, 0, &[], drives)?.sh(script)?;
        self.cut_power()
    }

    fn shut_down(&self) -> Result<()> {
        self.qemu.borrow_mut().send("systemctl poweroff")?;
        self.qemu.borrow().wait_for_end().with_context(|| console(self.folder.path()))
    }
}

/// The last of what the kernel and QEMU have said.
fn console(folder: &Path) -> String {
    let bytes = fs::read(folder.join("console")).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let lines = Vec::from_iter(text.lines());
    format!("The console ends with:\n{}", lines[lines.len().saturating_sub(CONSOLE_LINES_SHOWN)..].join("\n"))
}

#[test]
fn a_boot_that_ends_in_emergency_mode_fails_and_shows_why() -> Result<()> {
    let Some(image) = Image::find()? else { return Ok(()) };
    let machine = Machine::boot(image, 1, &[])?;
    machine.sh("echo /dev/vdb /blank ext4 defaults >>/etc/fstab; sync")?;
    let said = format!("{:#}", machine.cut_power().unwrap_err());
    assert!(said.contains("mount: /blank") && said.contains("The guest is in emergency mode"), "{said}");
    Ok(())
}
