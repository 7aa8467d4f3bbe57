//! A hosting server's hourly backup, with 0.1% of its files changed: of a still tree, and of one that goes on changing.
//! The floor lists each folder and takes each name's status, on one thread.

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use cairn_lab::harness::{ClusterSpec, LocalCluster};

use crate::spread;

const FILES_PER_FOLDER: usize = 10;
const BETWEEN_CHANGES: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    /// The programs to measure, in turns
    #[arg(long, required = true)]
    binary: Vec<PathBuf>,
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..))]
    files: u32,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Where to put the tree and the stores. It must be on ext4, XFS or Btrfs [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

pub fn run(args: &Args) -> Result<()> {
    let scratch = tempfile::tempdir_in(args.dir.clone().unwrap_or_else(std::env::temp_dir))?;
    let (tree, files) = (scratch.path().canonicalize()?.join("tree"), args.files as usize);
    (0..files).try_for_each(|number| replace(&tree, number))?;
    let mut programs = Vec::new();
    for binary in &args.binary {
        let variables = vec![("CAIRN_SETTLE_SECONDS".into(), "0".into())];
        let cluster = LocalCluster::start_in(
            scratch.path(),
            binary,
            ClusterSpec { variables, ..ClusterSpec::nodes(1) },
        )?;
        let host = cluster.host("web")?;
        host.backup(&tree)?;
        programs.push((binary, host, cluster, [Vec::new(), Vec::new()]));
    }
    let mut floors = Vec::new();
    for _ in 0..args.rounds {
        for is_busy in [false, true] {
            (0..files / 1000).try_for_each(|_| replace(&tree, fastrand::usize(..files)))?;
            for (_, host, _, runs) in &mut programs {
                let backup = host.start_backup(&tree, &[])?;
                let waiting = thread::spawn(|| backup.wait());
                while is_busy && !waiting.is_finished() {
                    replace(&tree, fastrand::usize(..files))?;
                    thread::sleep(BETWEEN_CHANGES);
                }
                runs[usize::from(is_busy)].push(waiting.join().expect("waiting doesn't panic")?);
            }
        }
        let start = Instant::now();
        walk(&tree)?;
        floors.push(start.elapsed().as_secs_f64());
    }
    println!("floor: {} s", spread(&floors));
    for (binary, _, _, runs) in &programs {
        for (state, runs) in ["still", "busy"].iter().zip(runs) {
            let seconds = spread(&Vec::from_iter(runs.iter().map(|run| run.cpu.as_secs_f64())));
            let peak = runs.iter().map(|run| run.peak_bytes >> 20).max().unwrap_or_default();
            let exits = Vec::from_iter(runs.iter().map(|run| run.code.unwrap_or(-1)));
            println!("{}, {state}: {seconds} s of processor, {peak} MiB, exits {exits:?}", binary.display());
        }
    }
    Ok(())
}

/// Gives the file a new version by a rename, as a site's cache or an update does.
fn replace(tree: &Path, number: usize) -> Result<()> {
    let folder = number / FILES_PER_FOLDER;
    let folder = tree.join(format!("part{}/site{}/dir{}", folder / 10_000, folder / 100, folder % 100));
    fs::create_dir_all(&folder)?;
    fs::write(folder.join("draft"), format!("{:300}", fastrand::u64(..)))?;
    Ok(fs::rename(folder.join("draft"), folder.join(format!("file-{}.txt", number % FILES_PER_FOLDER)))?)
}

fn walk(folder: &Path) -> Result<()> {
    fs::read_dir(folder)?.try_for_each(|entry| {
        let entry = entry?;
        if entry.metadata()?.is_dir() { walk(&entry.path()) } else { Ok(()) }
    })
}
