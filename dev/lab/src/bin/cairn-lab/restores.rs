//! Restores of hosting servers from cold modelled disks, onto one, and over an earlier restore.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use cairn_lab::{
    fleet::{Hosting, Large},
    harness::{Finished, Process},
    manifest::{Manifest, disk_usage},
    parallel,
    spindle::{FileSystem, Spindle, Work},
};

use crate::{
    disks::modelled,
    tools::{Selection, Source, Tool},
};

const DISK_BYTES: u64 = 32 << 30;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Step {
    /// The first host, from the store's cold disks into memory
    Host,
    /// One customer of that host
    Folder,
    /// That host, while the store's last node is dead
    NodeDown,
    /// All hosts at once
    Many,
    /// That host, from a warm store onto an empty modelled disk
    Onto,
    /// That host over an earlier restore, with everything warm
    Again,
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    selection: Selection,
    #[arg(long, value_delimiter = ',', default_value = "host,folder")]
    steps: Vec<Step>,
    #[arg(long, default_value_t = 1)]
    hosts: u64,
    /// Each host's small files
    #[arg(long, default_value_t = 63_000)]
    files: usize,
    #[arg(long, default_value_t = 0)]
    large_megabytes: usize,
    /// The nights of changes after the first backup
    #[arg(long, default_value_t = 0)]
    nights: u64,
    /// Make the first backup from a cold modelled disk, so that Cairn fills its packs in that disk's order
    #[arg(long)]
    from_spindle: bool,
    /// Each store's modelled disks. Cairn's nodes share them out
    #[arg(long, default_value_t = 1)]
    disks: usize,
    /// That of the hosts' disks
    #[arg(long, default_value = "ext4")]
    file_system: FileSystem,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// The folder to work below
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
}

/// Its fields are dropped in order, so the store stops before its disks go.
struct Store {
    tool: Box<dyn Tool>,
    disks: Vec<Spindle>,
    /// The newest of each host.
    snapshots: Vec<String>,
}

pub fn run(args: &Args) -> Result<()> {
    let scratch = tempfile::tempdir_in(&args.dir)?;
    let new_disk = |file_system| Spindle::new(scratch.path(), DISK_BYTES, file_system);
    let home = args.from_spindle.then(|| new_disk(args.file_system)).transpose()?;
    let names = Vec::from_iter((0..args.hosts).map(|host| format!("host{host}")));
    let roots = Vec::from_iter(
        names.iter().map(|name| home.as_ref().map_or(scratch.path(), |disk| &disk.folder).join(name)),
    );
    let sources = Vec::from_iter(names.iter().zip(&roots).map(|(host, path)| Source { host, path }));
    println!(
        "| Step | Tool | Seconds | Heads, s | Seeks | Reads | MB read | MB written | CPU, s | Peak, MiB |"
    );
    let mut stores = Vec::new();
    for (number, label) in args.selection.tools.iter().enumerate() {
        let disks = (0..args.disks).map(|_| new_disk(FileSystem::Ext4)).collect::<Result<Vec<_>>>()?;
        let mut tool = args.selection.start(label, &scratch.path().join(number.to_string()))?;
        tool.move_onto(&Vec::from_iter(disks.iter().map(|disk| disk.folder.as_path())))?;
        tool.enrol(&Vec::from_iter(names.iter().map(String::as_str)))?;
        tool.trust_timestamps(true);
        stores.push(Store { tool, disks, snapshots: vec![String::new(); sources.len()] });
    }
    for (host, &source) in sources.iter().enumerate() {
        let large_bytes = args.large_megabytes * 1_000_000;
        let mut server =
            Hosting::new(source.path, scratch.path(), host as u64, args.files, Large::Tables, large_bytes);
        for night in 0..=args.nights {
            server.advance(night)?;
            for (label, Store { tool, snapshots, .. }) in args.selection.tools.iter().zip(&mut stores) {
                let back_up = || tool.backup(source, night);
                snapshots[host] = match home.as_ref().filter(|_| night == 0) {
                    Some(disk) => {
                        let (backup, work) = disk.remount().and_then(|()| disk.modelled(back_up))?;
                        print_row("First backup", label, &[backup.process], work);
                        backup.snapshot
                    }
                    None => back_up()?.snapshot,
                };
            }
        }
    }
    for (label, store) in args.selection.tools.iter().zip(&stores) {
        let bytes: u64 = store.disks.iter().map(|disk| disk_usage(&disk.folder)).sum();
        println!("{label} has {} MB on its disks", bytes / 1_000_000);
    }
    for &step in &args.steps {
        for _ in 0..args.rounds {
            for (label, store) in args.selection.tools.iter().zip(&mut stores) {
                let disk = (step == Step::Onto).then(|| new_disk(args.file_system)).transpose()?;
                let folder = tempfile::tempdir_in(scratch.path())?;
                let Some((runs, work)) = measure(step, store, &sources, folder.path(), disk.as_ref())? else {
                    continue;
                };
                print_row(&format!("{step:?}"), label, &runs, work);
            }
        }
    }
    Ok(())
}

fn print_row(step: &str, label: &str, runs: &[Finished], work: Work) {
    let Work { seconds, head_seconds, seeks, reads, .. } = work;
    let [read, written] = [work.read_bytes, work.write_bytes].map(|bytes| bytes / 1_000_000);
    let cpu: f64 = runs.iter().map(|run| run.cpu.as_secs_f64()).sum();
    let peak = runs.iter().map(|run| run.peak_bytes >> 20).max().unwrap_or(0);
    println!(
        "| {step} | {label} | {seconds:.2} | {head_seconds:.2} | {seeks} | {reads} | {read} | {written} | {cpu:.1} | {peak} |"
    );
}

/// Times the step, and compares what it restored with the source. `None` if the tool can't take it.
fn measure(
    step: Step,
    Store { tool, disks, snapshots }: &mut Store,
    sources: &[Source],
    folder: &Path,
    target: Option<&Spindle>,
) -> Result<Option<(Vec<Finished>, Work)>> {
    let dead = tool.local_cluster().map(|cluster| cluster.node_count() - 1).filter(|&last| last > 0);
    if step == Step::NodeDown {
        let Some((cluster, node)) = tool.local_cluster().zip(dead) else { return Ok(None) };
        cluster.kill(node)?;
    }
    let mut compared = Vec::from_iter(sources.iter().map(|source| source.path.to_owned()));
    let restore = |host: usize| {
        let folder = target.map_or(folder, |disk| &disk.folder).join(host.to_string());
        fs::create_dir_all(&folder)?;
        tool.restore(sources[host], &snapshots[host], &folder)
    };
    let hosts = Vec::from_iter(0..if step == Step::Many { sources.len() } else { 1 });
    let mut restore_all = || parallel::map(&hosts, hosts.len(), |&host| restore(host));
    if !matches!(step, Step::Onto | Step::Again) {
        disks.iter().try_for_each(Spindle::evict_files)?;
    }
    let (restored, work) = match (step, target) {
        (_, Some(disk)) => disk.modelled(restore_all)?,
        (Step::Again, _) => {
            let again = restore_all().and_then(|_| restore_all())?;
            let seconds = again[0].1.elapsed.as_secs_f64();
            (again, Work { seconds, ..Work::default() })
        }
        (Step::Folder, _) => {
            compared[0].push("home/customer0");
            let part = compared[0].to_str().context("the path isn't text")?;
            let Some(mut command) = tool.restore_part(&snapshots[0], part, folder) else {
                return Ok(None);
            };
            let (run, work) = modelled(disks, &mut || Process::run(&mut command)?.ok())?;
            (vec![(find_below(folder, "customer0")?.context("the folder wasn't restored")?, run)], work)
        }
        _ => modelled(disks, &mut restore_all)?,
    };
    for (source, (restored, _)) in compared.iter().zip(&restored) {
        Manifest::with(source, tool.detail())?.expect_same(&Manifest::with(restored, tool.detail())?)?;
    }
    if let Some((cluster, node)) = tool.local_cluster().zip(dead).filter(|_| step == Step::NodeDown) {
        cluster.restart(node)?;
        cluster.admin().wait_healthy()?;
    }
    Ok(Some((restored.into_iter().map(|(_, run)| run).collect(), work)))
}

/// Each tool has its own idea of where a part belongs.
fn find_below(folder: &Path, name: &str) -> Result<Option<PathBuf>> {
    if folder.join("www").is_dir() || folder.ends_with(name) {
        return Ok(Some(folder.into()));
    }
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if let Some(found) = path.is_dir().then(|| find_below(&path, name)).transpose()?.flatten() {
            return Ok(Some(found));
        }
    }
    Ok(None)
}
