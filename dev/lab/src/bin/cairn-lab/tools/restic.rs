//! restic and rustic on a local folder, with a cache for each host unless the store is one of tiny chunks.
//!
//! rustic is given its master key, which spares it the derivation from a password. restic has no such option.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use anyhow::{Context, Result};
use cairn_lab::{
    fleet::{noise, write},
    harness::{Finished, Process},
    manifest::disk_usage,
};
use serde_json::Value;

use super::{Backup, Source, Tool};

const PASSWORD: &str = "benchmark";
const FILL_CHUNK_BYTES: u64 = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Flavour {
    Restic,
    Rustic,
}

pub struct Restic {
    flavour: Flavour,
    binary: PathBuf,
    folder: PathBuf,
    /// A cache holds the whole index, so those of a fleet don't fit one disk once the store is large. Sharing one
    /// favours the peer: it is always current, and always in the page cache.
    shares_cache: AtomicBool,
}

impl Restic {
    pub fn create(flavour: Flavour, binary: PathBuf, folder: &Path) -> Result<Self> {
        let tool = Self { flavour, binary, folder: folder.into(), shares_cache: AtomicBool::new(false) };
        Process::run(tool.with_password(&tool.binary).arg("init"))?.ok()?;
        if flavour == Flavour::Rustic {
            let key = Process::run(tool.with_password(&tool.binary).args(["cat", "masterkey"]))?.ok()?;
            fs::write(folder.join("key"), key.stdout)?;
        }
        Ok(tool)
    }

    fn with_password(&self, binary: &Path) -> Command {
        let mut command = Command::new(binary);
        command.arg("-r").arg(self.folder.join("store")).arg("--no-cache");
        command.env("RESTIC_PASSWORD", PASSWORD).env("RUSTIC_PASSWORD", PASSWORD);
        command
    }

    /// rustic on this store, whichever of the two made it.
    fn rustic(&self) -> Command {
        self.with_password(if self.flavour == Flavour::Rustic { &self.binary } else { Path::new("rustic") })
    }

    fn command(&self, cache: &Path) -> Command {
        let mut command = Command::new(&self.binary);
        command.arg("-r").arg(self.folder.join("store")).arg("--cache-dir").arg(cache);
        match self.flavour {
            Flavour::Restic => command.arg("--quiet").env("RESTIC_PASSWORD", PASSWORD),
            Flavour::Rustic => command.arg("--no-progress").env("RUSTIC_KEY_FILE", self.folder.join("key")),
        };
        command
    }

    fn run_backup(&self, host: &str, words: &[&OsStr]) -> Result<Backup> {
        let mut backup = self.command(&self.cache(host));
        let process = Process::run(backup.args(["backup", "--json", "--host", host]).args(words))?.ok()?;
        let summary: Value = process.json()?;
        let snapshot = summary[if self.flavour == Flavour::Restic { "snapshot_id" } else { "id" }].as_str();
        Ok(Backup { snapshot: snapshot.context("the backup named no snapshot")?.to_owned(), process })
    }

    fn cache(&self, host: &str) -> PathBuf {
        self.caches().join(if self.shares_cache.load(Relaxed) { "shared" } else { host })
    }
}

impl Tool for Restic {
    /// Real chunks, cut by rustic's fixed-size chunker. The store's own chunker is then put back.
    fn prefill(&self, chunks: u64) -> Result<()> {
        let (config, filler) = (self.folder.join("store/config"), self.folder.join("filler"));
        let original = fs::read(&config)?;
        fs::create_dir(&filler)?;
        for piece in 0..(chunks * FILL_CHUNK_BYTES).div_ceil(1 << 20) {
            File::create(filler.join(piece.to_string()))?.write_all(&noise(piece, 1 << 20))?;
        }
        self.cut_at(FILL_CHUNK_BYTES)?;
        Process::run(self.rustic().args(["backup", "--host", "filler"]).arg(&filler))?.ok()?;
        fs::write(config, original)?;
        fs::remove_dir_all(&filler)?;

        // One backup fills the cache, or the first night's hosts would all race to.
        write(&filler.join("small"), b"small")?;
        self.backup(Source { host: "warmer", path: &filler }, 0).map(drop)
    }

    fn cut_at(&self, chunk_bytes: u64) -> Result<()> {
        self.shares_cache.store(true, Relaxed);
        let size = chunk_bytes.to_string();
        Process::run(self.rustic().args([
            "config",
            "--set-chunker",
            "fixed_size",
            "--set-chunk-size",
            &size,
        ]))?
        .ok()
        .map(drop)
    }

    fn caches(&self) -> PathBuf {
        self.folder.join("caches")
    }

    fn backup(&self, source: Source, _: u64) -> Result<Backup> {
        self.run_backup(source.host, &[source.path.as_os_str()])
    }

    fn back_up_list(&self, host: &str, list: &Path) -> Result<Backup> {
        anyhow::ensure!(self.flavour == Flavour::Restic, "rustic takes no list of paths");
        self.run_backup(host, &["--files-from-verbatim".as_ref(), list.as_os_str()])
    }

    fn back_up_output(&self, host: &str, command: &[&OsStr]) -> Result<Backup> {
        let line = command.join(OsStr::new(" "));
        let words = match self.flavour {
            Flavour::Restic => [&["--stdin-from-command".as_ref(), "--".as_ref()], command].concat(),
            // With a parent, it would take the output to be unchanged.
            Flavour::Rustic => {
                vec!["--force".as_ref(), "--stdin-command".as_ref(), line.as_os_str(), "-".as_ref()]
            }
        };
        self.run_backup(host, &words)
    }

    fn dump(&self, host: &str, snapshot: &str, file: Option<&Path>) -> Command {
        let (mut dump, file) = (self.command(&self.cache(host)), file.unwrap_or("/stdin".as_ref()));
        match self.flavour {
            Flavour::Restic => dump.args(["dump", "--no-lock", snapshot]).arg(file),
            Flavour::Rustic => dump.args(["dump", &format!("{snapshot}:{}", file.display())]),
        };
        dump
    }

    fn restore(&self, source: Source, snapshot: &str, folder: &Path) -> Result<(PathBuf, Finished)> {
        let (mut restore, target) = (self.command(&folder.join("cache")), folder.join("target"));
        restore.args(["restore", snapshot]);
        if self.flavour == Flavour::Restic {
            restore.args(["--no-lock", "--target"]);
        }
        let finished = Process::run(restore.arg(&target))?.ok()?;
        Ok((target.join(source.path.strip_prefix("/")?), finished))
    }

    fn expire(&self, _: u64, snapshots: &[String]) -> Result<()> {
        let cache = self.folder.join("admin-cache");
        Process::run(self.command(&cache).arg("forget").args(snapshots))?.ok()?;
        let immediately = (self.flavour == Flavour::Rustic).then_some("--instant-delete");
        Process::run(self.command(&cache).arg("prune").args(immediately))?.ok().map(drop)
    }

    fn stored_bytes(&self) -> u64 {
        disk_usage(&self.folder.join("store"))
    }
}
