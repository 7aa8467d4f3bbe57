//! `cairn demo`. It drives this same binary through its command line, as a script would.

mod trees;

use std::{
    ffi::OsStr,
    path::{Path, PathBuf},
    process::Stdio,
    time::Instant,
};

use cairn_core::{Code, Context as _, Result, ensure, error};
use cairn_ledger::Settings;
use futures::future::try_join_all;
use serde::Serialize;
use serde_json::Value;
use tokio::process::Command;

use crate::{
    context::Context,
    exit::Exit,
    node::{local::LocalCluster, process::stop_signal},
    output, units,
};

const CODE: Code = Code { data: 4, parity: 2 };
const HOSTS: [&str; 4] = ["web1", "web2", "web3", "web4"];

#[derive(clap::Args)]
pub struct Args {
    /// What to back up. It needs about 2.5 times its size in TMPDIR [default: generated sample files]
    path: Option<PathBuf>,
}

#[derive(Serialize)]
struct Report {
    hosts: usize,
    files: u64,
    /// Over all hosts.
    bytes_total: u64,
    bytes_new: u64,
    bytes_sent: u64,
    backup_seconds: f64,
    unchanged_backup_seconds: f64,
    restores_compared: usize,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let stop = stop_signal()?;
    let scratch = trees::Scratch::new()?;
    let source = match args.path {
        Some(path) => path.canonicalize().context(|| output::path(&path))?,
        None => trees::write_sample(&scratch.path().join("sample"))?,
    };
    let holds_scratch = scratch.path().starts_with(&source);
    ensure!(
        !holds_scratch,
        Invalid,
        "the demo's own files would be in {}; set TMPDIR to a folder outside it",
        output::path(&source)
    );

    let plan = || (CODE.width(), Settings { code: CODE, ..Settings::default() });
    let mut cluster =
        LocalCluster::start(&scratch.path().join("cluster"), &[], plan, async { Ok(None) }).await?;
    let demo = Demo { scratch: scratch.path(), source: &source, context };
    let report = tokio::select! {
        biased;
        () = stop => Err(error!(Io, "interrupted")),
        report = demo.perform(&mut cluster) => report,
    };
    cluster.stop().await;
    context.print(&report?, || "Every restore equals the original.".into())?;
    Ok(Exit::Complete)
}

struct Demo<'a> {
    scratch: &'a Path,
    source: &'a Path,
    context: &'a Context,
}

impl Demo<'_> {
    async fn perform(&self, cluster: &mut LocalCluster) -> Result<Report> {
        cluster.ready().await?;
        self.tell(format!(
            "Started {} nodes with code {CODE} in {}.",
            cluster.nodes.len(),
            output::path(self.scratch)
        ))?;
        for host in HOSTS {
            let file = self.credential(host);
            let args = ["host".as_ref(), "add".as_ref(), host.as_ref(), "--out".as_ref(), file.as_ref()];
            self.cairn(&cluster.admin_file, "admin", &args).await?;
        }

        let (first, backup_seconds) = self.back_up_all().await?;
        let sum =
            |results: &[Value], field: &str| results.iter().filter_map(|result| result[field].as_u64()).sum();
        let (files, bytes_total, bytes_new) =
            (sum(&first[..1], "files"), sum(&first, "bytes_total"), sum(&first, "bytes_new"));
        let bytes_sent = sum(&first, "bytes_sent");
        self.tell(format!(
            "{} hosts backed up {} at once, {files} files each, in {backup_seconds:.2} s.\n  Of their {}, {} was new. Compressed and with parity, they sent {}.",
            HOSTS.len(), output::path(self.source), units::bytes(bytes_total), units::bytes(bytes_new), units::bytes(bytes_sent),
        ))?;
        let (second, unchanged_backup_seconds) = self.back_up_all().await?;
        let (read, sent) =
            (units::bytes(sum(&second, "bytes_read")), units::bytes(sum(&second, "bytes_sent")));
        self.tell(format!(
            "They did it again in {unchanged_backup_seconds:.2} s, reading {read} and sending {sent}."
        ))?;

        for node in cluster.nodes.iter_mut().rev().take(CODE.parity.into()) {
            node.process.kill().await?;
            self.tell(format!("Killed {}.", node.name))?;
        }
        for host in HOSTS {
            self.restore_and_compare(host).await?;
        }
        let (hosts, restores_compared) = (HOSTS.len(), HOSTS.len());
        Ok(Report {
            hosts,
            files,
            bytes_total,
            bytes_new,
            bytes_sent,
            backup_seconds,
            unchanged_backup_seconds,
            restores_compared,
        })
    }

    async fn back_up_all(&self) -> Result<(Vec<Value>, f64)> {
        let began = Instant::now();
        let back_up = async |host| {
            self.cairn(&self.credential(host), host, &["backup".as_ref(), self.source.as_ref()]).await
        };
        Ok((try_join_all(HOSTS.map(back_up)).await?, began.elapsed().as_secs_f64()))
    }

    async fn restore_and_compare(&self, host: &str) -> Result<()> {
        let (began, target) = (Instant::now(), self.scratch.join("restored"));
        let args = ["restore".as_ref(), "latest".as_ref(), target.as_ref()];
        self.cairn(&self.credential(host), &format!("{host}-empty"), &args).await?;
        let seconds = began.elapsed().as_secs_f64();
        trees::compare(self.source, &target.join(self.source.strip_prefix("/").unwrap_or(self.source)))?;
        trees::remove(&target)?;
        self.tell(format!("Restored {host} from an empty cache in {seconds:.2} s, and compared it."))
    }

    fn credential(&self, host: &str) -> PathBuf {
        self.scratch.join(format!("{host}.toml"))
    }

    async fn cairn(&self, credential: &Path, cache: &str, args: &[&OsStr]) -> Result<Value> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(args).args(["--json", "--config"]).arg(credential);
        command.arg("--cache-dir").arg(self.scratch.join("caches").join(cache));
        command.stdin(Stdio::null()).stdout(Stdio::piped()).kill_on_drop(true);
        let (ended, name) = (command.spawn()?.wait_with_output().await?, args[0].display());
        ensure!(
            ended.status.success(),
            Io,
            "the demo stopped, because `cairn {name}` ended with {}",
            ended.status
        );
        serde_json::from_slice(&ended.stdout)
            .map_err(|cause| error!(Corrupt, "`cairn {name}` printed no JSON: {cause}"))
    }

    fn tell(&self, progress: String) -> Result<()> {
        if self.context.json() {
            output::note(&progress);
            return Ok(());
        }
        output::print(&progress)
    }
}
