//! The backup of a container, whose files Proxmox shows in a folder.
//!
//! A snapshot must have the owners, ACLs and capabilities as the container sees them, and Proxmox offers to run the backup as
//! the container's root for that. But that user could then read the key. So a process of the machine's own root reads the files,
//! in a new user namespace with the container's ids. The kernel translates for it, and no other user has any power there.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Stdio,
};

use cairn_core::{Context, Result, ensure, error};
use cairn_jobs::{Files, Input};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::Command,
};

use crate::{
    ANSWER, Caller, Storage,
    guest::{self, Guest, PerlString},
};

/// The folder with the container's files, beside its configuration.
pub const ROOT: &str = "root";
/// With this option, the command first prints an empty line, which shows that it is in its namespace.
pub const AWAITS_IDS: &str = "awaits-ids";

#[derive(Deserialize, Serialize)]
pub struct Request {
    guest: Guest,
    directory: PathBuf,
    excludes: Vec<PerlString>,
    /// `None` once this process has them, and for a container that has the machine's ids.
    ids: Option<Ids>,
}

/// As `/proc` shows them.
#[derive(Deserialize, Serialize)]
struct Ids {
    uid_map: String,
    gid_map: String,
}

/// Proxmox's patterns start at the container's root, or else at any folder in it. They have no braces.
fn pattern_below(root: &Path, pattern: &str) -> String {
    let (sign, pattern) = pattern.strip_prefix('!').map_or(("", pattern), |rest| ("!", rest));
    let anywhere = if pattern.starts_with('/') { "" } else { "/**/" };
    format!("{sign}{}{anywhere}{}", root.display(), pattern.replace('{', "\\{").replace('}', "\\}"))
}

impl Storage<'_> {
    pub(crate) async fn save_container(&self, mut request: Request, caller: &impl Caller) -> Result<Value> {
        if let Some(ids) = request.ids.take() {
            return self.save_with_ids(&ids, request, caller).await;
        }
        let Request { guest, directory, excludes, .. } = request;
        let (folder, beside) = (guest.folder(), tempfile::Builder::new().prefix("cairn-proxmox-").tempdir()?);
        for (name, bytes) in guest.files() {
            use std::{io::Write, os::unix::fs::OpenOptionsExt};
            fs::File::options()
                .write(true)
                .create_new(true)
                .mode(0o600)
                .open(beside.path().join(name))?
                .write_all(&bytes)?;
        }
        fs::create_dir(beside.path().join(ROOT))?;
        // Proxmox mounts only the volumes that are to be saved, so all that lies below the directory is wanted.
        let root = folder.join(ROOT);
        let files = Files {
            exclude: excludes.iter().map(|pattern| pattern_below(&root, &pattern.text())).collect(),
            paths: vec![folder.clone(), root.clone()],
            read_from: vec![(folder, beside.path().into()), (root, directory)],
            ..Files::default()
        };
        guest::conclude(&guest, &self.save(&guest, Input::Files(files), caller).await?)
    }

    async fn save_with_ids(&self, ids: &Ids, request: Request, caller: &impl Caller) -> Result<Value> {
        let mut command = Command::new("unshare");
        command.args(["--user", "--keep-caps", "--"]).arg(std::env::current_exe()?);
        command
            .args(["proxmox", self.id, &format!("--{AWAITS_IDS}"), "--cache-dir"])
            .arg(self.call.cache_dir());
        command.args(self.call.config().iter().flat_map(|file| [Path::new("--config"), file]));
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().context(|| "can't run unshare")?;
        let (mut input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are pipes");
        let (mut lines, process) = (BufReader::new(output).lines(), child.id().unwrap_or_default());
        ensure!(
            lines.next_line().await?.is_some(),
            Io,
            "can't make a user namespace for the container's ids"
        );
        for (file, map) in [("uid_map", &ids.uid_map), ("gid_map", &ids.gid_map)] {
            fs::write(format!("/proc/{process}/{file}"), map)
                .context(|| "can't take on the container's ids")?;
        }
        let request = serde_json::json!(crate::Request::SaveContainer(request));
        input.write_all(format!("{request}\n").as_bytes()).await?;
        let line = tokio::select! {
            line = lines.next_line() => line.map_err(Into::into),
            cause = caller.stopped() => Err(cause),
        };
        drop(input);
        child.wait().await?;
        let answer = line?.and_then(|line| serde_json::from_str(line.strip_prefix(ANSWER)?).ok());
        answer.ok_or_else(|| error!(Io, "the container's backup has failed"))
    }
}
