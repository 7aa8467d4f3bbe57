//! The backup tools that benchmarks compare, behind one interface.

mod bupstash;
mod cairn;
mod restic;

use std::{
    ffi::OsStr,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Result, bail};
use cairn_lab::{
    harness::{ClusterSpec, Finished, LocalCluster},
    manifest::Detail,
};

/// What a host backs up.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub host: &'a str,
    pub path: &'a Path,
}

pub struct Backup {
    pub snapshot: String,
    pub process: Finished,
}

pub trait Tool: Send + Sync {
    /// Untimed set-up, such as credentials.
    fn enrol(&self, _hosts: &[&str]) -> Result<()> {
        Ok(())
    }

    /// Has the store and its hosts run this `cairn` from now on.
    fn upgrade(&mut self, _binary: &Path) -> Result<()> {
        bail!("only Cairn can be upgraded")
    }

    /// Adds this many chunks to the store's index, untimed.
    fn prefill(&self, chunks: u64) -> Result<()>;

    /// Has later backups make chunks of this size, if the store wasn't created so.
    fn cut_at(&self, _chunk_bytes: u64) -> Result<()> {
        Ok(())
    }

    /// The folder that holds the hosts' caches. It is missing or empty until the first backup.
    fn caches(&self) -> PathBuf;

    /// Whether later backups are told that the source's timestamps hold. The peers always assume so.
    fn trust_timestamps(&mut self, _trusts: bool) {}

    /// Starts the service that records written sectors, or else keeps the journal of one volume, if the tool has one.
    fn watch_writes(&mut self, _volume: Option<&Path>) -> Result<()> {
        Ok(())
    }

    fn backup(&self, source: Source, night: u64) -> Result<Backup>;

    /// Saves the paths that a file has on its lines.
    fn back_up_list(&self, _host: &str, _list: &Path) -> Result<Backup> {
        bail!("only Cairn and restic take a list of paths")
    }

    /// Has the tool run a command, and save what that prints.
    fn back_up_output(&self, host: &str, command: &[&OsStr]) -> Result<Backup>;

    /// The command that prints a `file` at the top of the saved folder, or else the saved output.
    fn dump(&self, host: &str, snapshot: &str, file: Option<&Path>) -> Command;

    /// Restores below `folder` with an empty cache, and returns where the source's files are.
    fn restore(&self, source: Source, snapshot: &str, folder: &Path) -> Result<(PathBuf, Finished)>;

    /// Drops the snapshots of one night, and frees their space.
    fn expire(&self, night: u64, snapshots: &[String]) -> Result<()>;

    /// Whether expiry runs inside the window. Peers are given a time of their own for it.
    fn expires_during_backups(&self) -> bool {
        false
    }

    /// How closely its restores are compared.
    fn detail(&self) -> Detail {
        Detail::Contents
    }

    fn stored_bytes(&self) -> u64;

    fn server_cpu(&self) -> Duration {
        Duration::ZERO
    }

    fn local_cluster(&mut self) -> Option<&mut LocalCluster> {
        None
    }
}

#[derive(clap::Args, Default)]
pub struct Selection {
    /// The tools to run, in turn: cairn (one node), cairn:NODES, remote (see --config), restic, rustic or
    /// bupstash. Add @PATH to name a binary
    #[arg(long, value_delimiter = ',', default_value = "cairn")]
    pub tools: Vec<String>,
    /// The admin credential of a running cluster, for the tool "remote"
    #[arg(long)]
    config: Option<PathBuf>,
    /// The mean chunk size of Cairn's stores, in bytes
    #[arg(long)]
    pub chunk_size: Option<u32>,
    /// The erasure code of Cairn's stores with several nodes
    #[arg(long)]
    code: Option<String>,
}

impl Selection {
    /// Makes an empty store for one tool in `folder`.
    pub fn start(&self, label: &str, folder: &Path) -> Result<Box<dyn Tool>> {
        std::fs::create_dir_all(folder)?;
        let (name, binary) =
            label.split_once('@').map_or((label, None), |(name, path)| (name, Some(PathBuf::from(path))));
        let (name, nodes) = name.split_once(':').unwrap_or((name, "1"));
        let binary = match (binary, name) {
            (Some(binary), _) => binary,
            (None, "cairn" | "remote") => crate::cairn_binary()?,
            (None, peer) => peer.into(),
        };
        Ok(match (name, &self.config) {
            ("cairn", _) => {
                let code = self.code.clone().filter(|_| nodes != "1");
                let spec =
                    ClusterSpec { chunk_size: self.chunk_size, code, ..ClusterSpec::nodes(nodes.parse()?) };
                Box::new(cairn::Cairn::local(LocalCluster::start_in(folder, &binary, spec)?))
            }
            ("remote", Some(config)) => Box::new(cairn::Cairn::remote(&binary, config, folder)),
            ("remote", None) => bail!("the tool \"remote\" needs --config"),
            ("restic", _) => Box::new(restic::Restic::create(restic::Flavour::Restic, binary, folder)?),
            ("rustic", _) => Box::new(restic::Restic::create(restic::Flavour::Rustic, binary, folder)?),
            ("bupstash", _) => Box::new(bupstash::Bupstash::create(binary, folder)?),
            _ => bail!("there is no tool called {name:?}; see --help"),
        })
    }
}
