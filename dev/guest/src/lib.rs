//! Boots Debian's kernel under QEMU, for tests that need real LVM, RAID, dm-crypt, ZFS, systemd or power cuts.
//!
//! A [`Machine`] is such a guest, and a [`Host`] is one that has Cairn and a cluster to back up to. The processor is
//! emulated, so the machine outside needs neither KVM nor root. For the same reason, count bytes there and never
//! seconds, and keep the data to tens of megabytes.

mod host;
mod machine;
mod qemu;

use std::{
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Result;
use cairn_lab::harness::Process;

pub use self::{
    host::Host,
    machine::{Ended, Machine},
};

/// The folder that `dev/guest/image build` has made, or `dev/guest/kernel`.
pub struct Image(PathBuf);

impl Image {
    /// The raw disk with Debian on it.
    pub fn root(&self) -> PathBuf {
        self.0.join("root")
    }

    /// If it or a program is missing, this says that the test is skipped.
    pub fn find() -> Result<Option<Self>> {
        let recipe = Path::new(env!("CARGO_MANIFEST_DIR")).join("image");
        let folder = match std::env::var_os("CAIRN_GUEST_IMAGE") {
            Some(folder) => PathBuf::from(folder),
            None => Process::run(Command::new(recipe).arg("path"))?.ok()?.stdout.trim_end().into(),
        };
        let probe = "hash qemu-system-x86_64 qemu-img socat setpriv strip";
        if !folder.exists() || Process::run(Command::new("bash").args(["-c", probe]))?.code != Some(0) {
            eprintln!("skipped: it takes QEMU, socat, and the image that `dev/guest/image build` makes");
            return Ok(None);
        }
        Ok(Some(Self(folder)))
    }
}
