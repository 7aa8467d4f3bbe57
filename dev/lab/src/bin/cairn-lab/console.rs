//! The fleet's web pages at their worst: many jobs, all of which have failed.

use std::{fs, process, time::Instant};

use anyhow::{Context, Result};
use cairn_core::SourceId;
use cairn_credentials::credential::Credential;
use cairn_format::snapshot::seal_note;
use cairn_lab::harness::{ClusterSpec, LocalCluster, Process, wait_for};
use cairn_ledger::Command;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};

use crate::index::connect;

const HOSTS_AT_ONCE: usize = 32;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 2000)]
    hosts: usize,
    /// Jobs of each host
    #[arg(long, default_value_t = 27)]
    jobs: u64,
    /// Runs of each job
    #[arg(long, default_value_t = 1)]
    runs: u64,
}

pub fn run(args: &Args) -> Result<()> {
    let cluster = LocalCluster::start(crate::cairn_binary()?, ClusterSpec::nodes(1))?;
    let (admin, path) = (cluster.admin(), |name: &str| cluster.path(name).display().to_string());
    let names = Vec::from_iter((0..args.hosts).map(|number| format!("host{number}")));
    fs::write(path("names"), names.join("\n"))?;
    admin.run(&["host", "import", &path("names"), "--out-dir", &path("hosts")])?.ok()?;
    let fail_jobs = async |name: &String| {
        let config = cluster.path(&format!("hosts/{name}.toml"));
        let (store, keys) = (connect(&config)?, Credential::load(&config)?.keyring()?);
        for run in 0..args.runs {
            let failure = |job| Command::NoteFailure {
                source: SourceId(job),
                writer: None,
                label: seal_note(&keys, 0, &format!("job{job}\n{name}\n/srv/{job}")),
                reason: seal_note(&keys, run, "the disk is not mounted"),
            };
            try_join_all((0..args.jobs).map(|job| store.ledger.submit(failure(job)))).await?;
        }
        anyhow::Ok(())
    };
    tokio::runtime::Runtime::new()?
        .block_on(stream::iter(&names).map(Ok).try_for_each_concurrent(HOSTS_AT_ONCE, fail_jobs))?;

    let token = admin.run(&["serve", "token", "lab", "--state-dir", &path("state")])?.ok()?.stdout;
    let all_jobs = format!("Show all {}", args.hosts as u64 * args.jobs);
    // Each round has a new server, which has read nothing yet.
    for round in 1..=3 {
        let socket = path(&format!("socket{round}"));
        let _server = Process::start(&mut admin.command(&[
            "serve",
            "--state-dir",
            &path("state"),
            "--socket",
            &socket,
        ]))?;
        wait_for("the server", || Ok(fs::exists(&socket)?.then_some(())))?;
        for (page, words) in [
            ("/", &*all_jobs),
            ("/", &all_jobs),
            ("/jobs", "not mounted"),
            ("/hosts", "host0"),
            ("/hosts/host0", "not mounted"),
        ] {
            let (began, mut curl) = (Instant::now(), process::Command::new("curl"));
            curl.args([
                "-sSf",
                "--unix-socket",
                &socket,
                "--cookie",
                &format!("cairn_token={}", token.trim()),
            ]);
            curl.arg(format!("http://localhost{page}"));
            let mut has_loaded = || {
                anyhow::Ok(
                    String::from_utf8(curl.output().context("can't run curl")?.stdout)?.contains(words),
                )
            };
            wait_for(page, || Ok(has_loaded()?.then_some(())))?;
            println!("round {round}: {page} took {:.2?}", began.elapsed());
        }
    }
    Ok(())
}
