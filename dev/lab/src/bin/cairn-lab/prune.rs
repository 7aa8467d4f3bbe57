//! Expiry in a store with many chunks.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use cairn_lab::{
    fleet::{noise, write},
    harness::Process,
    manifest::Manifest,
};

use crate::{
    spread,
    tools::{Selection, Source, Tool},
};

const HOSTS: u64 = 16;
const HOSTS_A_ROUND: u64 = 4;
const FILE_BYTES: u64 = 64 << 10;
/// The least that Cairn allows.
const CHUNK_BYTES: u32 = 128;

#[derive(clap::Args)]
pub struct Args {
    /// Cairn or rustic. Each in turn is filled, timed and removed, to save space
    #[command(flatten)]
    selection: Selection,
    /// How many real chunks of 128 bytes to store
    #[arg(long, default_value_t = 16 << 20)]
    chunks: u64,
    /// Before each, 4 of the 16 hosts rewrite every second file, and their old snapshots expire
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..=HOSTS / HOSTS_A_ROUND))]
    rounds: u64,
    /// Where to put the stores [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

pub fn run(mut args: Args) -> Result<()> {
    args.selection.chunk_size = Some(CHUNK_BYTES);
    let seed = fastrand::u64(..1 << 16) << 48;
    for label in &args.selection.tools {
        let folder = tempfile::tempdir_in(args.dir.clone().unwrap_or_else(std::env::temp_dir))?;
        let mut tool = args.selection.start(label, &folder.path().join("store"))?;
        tool.cut_at(CHUNK_BYTES.into())?;
        let files = args.chunks * u64::from(CHUNK_BYTES) / FILE_BYTES / HOSTS;
        let names: Vec<_> = (0..HOSTS).map(|host| format!("host{host}")).collect();
        tool.enrol(&names.iter().map(String::as_str).collect::<Vec<_>>())?;
        let path = &folder.path().canonicalize()?.join("source");
        let source = |host: u64| Source { host: &names[host as usize], path };
        let (mut first, began) = (Vec::new(), Instant::now());
        for host in 0..HOSTS {
            fill(path, seed | host << 32, files, 0)?;
            first.push(tool.backup(source(host), 0)?.snapshot);
            eprintln!("{label}: {} of {HOSTS} hosts stored after {:.0?}", host + 1, began.elapsed());
        }
        measure_marking(&mut *tool)?;

        let mut seconds = Vec::new();
        for (round, expired) in (0..args.rounds).zip(first.chunks(HOSTS_A_ROUND as usize)) {
            let (mut host, mut snapshot) = Default::default();
            for changed in round * HOSTS_A_ROUND..(round + 1) * HOSTS_A_ROUND {
                fill(path, seed | changed << 32, files, 1)?;
                (host, snapshot) = (changed, tool.backup(source(changed), 1)?.snapshot);
            }
            let (stored_bytes, cpu, began) = (tool.stored_bytes(), tool.server_cpu(), Instant::now());
            expire_thoroughly(&mut *tool, expired)?;
            seconds.push(began.elapsed().as_secs_f64());
            let cpu = tool.server_cpu() - cpu;
            println!(
                "{label}: {:.2?}, {cpu:.2?} on the nodes, {stored_bytes} to {} bytes",
                began.elapsed(),
                tool.stored_bytes()
            );
            let target = tempfile::tempdir_in(folder.path())?;
            let restored = tool.restore(source(host), &snapshot, target.path())?.0;
            Manifest::with(path, tool.detail())?.expect_same(&Manifest::with(&restored, tool.detail())?)?;
        }
        println!("{label}: expiry takes {} s", spread(&seconds));
    }
    Ok(())
}

/// With room on its disks, a plain round would leave this much garbage where it is. Builds without `--purge` don't.
fn expire_thoroughly(tool: &mut dyn Tool, snapshots: &[String]) -> Result<()> {
    match tool.local_cluster().map(|cluster| cluster.admin().clone()) {
        Some(admin) if admin.run(&["gc", "--help"])?.stdout.contains("--purge") => {
            Process::run(admin.command(&["forget"]).args(snapshots))?.ok()?;
            admin.json(&["gc", "--purge"]).map(drop)
        }
        _ => tool.expire(0, snapshots),
    }
}

fn fill(path: &Path, seed: u64, files: u64, night: u64) -> Result<()> {
    ensure!(files > 0, "that is too few chunks for {HOSTS} hosts");
    (0..files).try_for_each(|file| {
        let content = noise(seed | (file << 1) | (night & file), FILE_BYTES as usize);
        write(&path.join(format!("{}/{file}", file / 100)), &content)
    })
}

/// A dry run is the first mark and its join against the index.
fn measure_marking(tool: &mut dyn Tool) -> Result<()> {
    let Some(cluster) = tool.local_cluster() else { return Ok(()) };
    for _ in 0..3 {
        let (cpu, began) = (cluster.cpu(), Instant::now());
        let marked =
            cluster.admin().json(&["gc", "--dry-run"])?["references_marked"].as_f64().context("no count")?;
        let (elapsed, cpu) = (began.elapsed(), cluster.cpu() - cpu);
        let rate = marked / cpu.as_secs_f64() / 1e6;
        println!(
            "marked and joined {marked} chunks in {elapsed:.2?}: {cpu:.2?} on the nodes, {rate:.2} M a second per core"
        );
    }
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.node_pid(0)))?;
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("first node's {line}"));
    Ok(())
}
