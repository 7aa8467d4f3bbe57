//! bupstash on a local folder, with one key for all hosts so that it stores shared chunks once, and a send
//! log for each.

use std::{
    ffi::OsStr,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Result, bail};
use cairn_lab::{
    harness::{Finished, Process},
    manifest::disk_usage,
};

use super::{Backup, Source, Tool};

pub struct Bupstash {
    binary: PathBuf,
    folder: PathBuf,
}

impl Bupstash {
    pub fn create(binary: PathBuf, folder: &Path) -> Result<Self> {
        let tool = Self { binary, folder: folder.into() };
        Process::run(tool.command(&["new-key", "-o"]).arg(folder.join("key")))?.ok()?;
        Process::run(&mut tool.command(&["init"]))?.ok()?;
        std::fs::create_dir(folder.join("logs"))?;
        Ok(tool)
    }

    fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        command
            .args(args)
            .env("BUPSTASH_REPOSITORY", self.folder.join("store"))
            .env("BUPSTASH_KEY", self.folder.join("key"));
        command.env("BUPSTASH_QUERY_CACHE", self.folder.join("queries"));
        command
    }
}

impl Tool for Bupstash {
    fn prefill(&self, _: u64) -> Result<()> {
        bail!("bupstash has no index to fill")
    }

    fn caches(&self) -> PathBuf {
        self.folder.join("logs")
    }

    fn backup(&self, source: Source, night: u64) -> Result<Backup> {
        let mut put = self.command(&["put", "--quiet", "--send-log"]);
        put.arg(self.caches().join(source.host));
        let process = Process::run(
            put.arg(format!("host={}", source.host)).arg(format!("night={night}")).arg(source.path),
        )?
        .ok()?;
        Ok(Backup { snapshot: process.stdout.trim().to_owned(), process })
    }

    fn back_up_output(&self, host: &str, command: &[&OsStr]) -> Result<Backup> {
        let mut put = self.command(&["put", "--quiet", "--exec", "--send-log"]);
        let process = Process::run(put.arg(self.caches().join(host)).args(command))?.ok()?;
        Ok(Backup { snapshot: process.stdout.trim().to_owned(), process })
    }

    fn dump(&self, _: &str, snapshot: &str, file: Option<&Path>) -> Command {
        let mut get = self.command(&["get", "--quiet"]);
        if let Some(name) = file.and_then(Path::file_name) {
            get.arg("--pick").arg(name);
        }
        get.arg(format!("id={snapshot}"));
        get
    }

    fn restore(&self, _: Source, snapshot: &str, folder: &Path) -> Result<(PathBuf, Finished)> {
        let target = folder.join("target");
        std::fs::create_dir_all(&target)?;
        let mut restore = self.command(&["restore", "--quiet", "--into"]);
        restore
            .arg(&target)
            .arg(format!("id={snapshot}"))
            .env("BUPSTASH_QUERY_CACHE", folder.join("queries"));
        Ok((target, Process::run(&mut restore)?.ok()?))
    }

    fn expire(&self, night: u64, _: &[String]) -> Result<()> {
        Process::run(&mut self.command(&["rm", "--quiet", "--allow-many", &format!("night={night}")]))?
            .ok()?;
        Process::run(&mut self.command(&["gc", "--quiet"]))?.ok().map(drop)
    }

    fn stored_bytes(&self) -> u64 {
        disk_usage(&self.folder.join("store"))
    }
}
