//! One aged server's cold night on its own spinning disk, beside the peers and the floors.
//!
//! All tools read the same blocks in turn, and keep their caches on that disk. Their stores lie elsewhere.

mod floor;

use std::{
    fs::{self, File},
    num::NonZeroUsize,
    os::unix::fs::{FileExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
};

use anyhow::Result;
use cairn_lab::{
    fleet::{Hosting, Large},
    manifest::Manifest,
    spindle::{FileSystem, Spindle, Work},
};

use self::floor::{Floor, State};
use crate::{
    hour::machine::Machine,
    percentile,
    tools::{Selection, Source, Tool},
};

/// The disk is this many times as large as its files.
const ROOM_FACTOR: u64 = 8;
const MEAN_FILE_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Night {
    /// Nothing is cached, and timestamps hold
    Cold,
    /// The same, but the disk has stayed mounted, so its inodes can be scanned. It takes ext4 and cgroup version 1
    Evicted,
    /// Like `cold`, but each large file was written a moment ago
    InUse,
    /// The disk was mounted anew, with no sign of a clean end
    Crash,
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    selection: Selection,
    #[arg(long, default_value = "ext4")]
    file_system: FileSystem,
    /// How many small files the server has
    #[arg(long, default_value_t = 63_000)]
    files: usize,
    /// Divide their sizes by this, so that more of them fit in memory. The disk keeps its size
    #[arg(long, default_value = "1")]
    shrink: NonZeroUsize,
    #[arg(long, default_value = "tables")]
    large: Large,
    #[arg(long, default_value_t = 1100)]
    large_megabytes: usize,
    /// The nights that are backed up at full speed before the timed ones
    #[arg(long, default_value_t = 4)]
    history: u64,
    /// The timed nights, in turn
    #[arg(long, value_delimiter = ',', default_value = "cold,cold,cold")]
    nights: Vec<Night>,
    /// Run `cairn watch-writes`, for ext4 or XFS. Its record ends with the mount, so the caches are emptied without a new
    /// one, and every tool and floor finds the inodes in memory. Use it with `--files 0`
    #[arg(long)]
    watch_writes: bool,
    /// Keep the journal of changes, as the package does. Use it with `--nights evicted`
    #[arg(long, conflicts_with = "watch_writes")]
    journal: bool,
    /// Also time a restore of the last night onto an empty disk
    #[arg(long)]
    restore: bool,
    /// By default it is new for each run
    #[arg(long)]
    seed: Option<u64>,
    /// Where to put the disk's image, the stores and the restores. Allow four times the server's size
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
}

/// One timed step.
#[derive(Default)]
struct Figures {
    step: &'static str,
    tool: String,
    work: Work,
    cpu_seconds: f64,
    peak_bytes: u64,
    growth_bytes: u64,
}

pub fn run(args: &Args) -> Result<()> {
    let scratch = tempfile::tempdir_in(&args.dir)?;
    let machine =
        args.nights.contains(&Night::Evicted).then(|| Machine::new("", u64::MAX >> 1)).transpose()?;
    // The databases run as another user.
    fs::set_permissions(scratch.path(), PermissionsExt::from_mode(0o755))?;
    let large_bytes = args.large_megabytes * 1_000_000;
    let disk_bytes = (ROOM_FACTOR * (args.files as u64 * MEAN_FILE_BYTES + large_bytes as u64)).max(32 << 30);
    let mut disk = Spindle::new(scratch.path(), disk_bytes.next_multiple_of(1 << 30), args.file_system)?;
    disk.keeps_mount = args.watch_writes;
    let (root, seed) = (disk.folder.join("server"), args.seed.unwrap_or_else(|| fastrand::u64(..1 << 32)));
    let mut server = Hosting::new(&root, scratch.path(), seed, args.files, args.large, large_bytes);
    server.shrink = args.shrink.get();
    let source = Source { host: "server", path: &root };
    let mut tools = Vec::new();
    for (number, label) in args.selection.tools.iter().enumerate() {
        let mut tool = args.selection.start(label, &scratch.path().join(number.to_string()))?;
        let cache = disk.folder.join(format!("cache{number}"));
        fs::create_dir(&cache)?;
        let _ = fs::remove_dir(tool.caches());
        symlink(cache, tool.caches())?;
        tool.enrol(&[source.host])?;
        tool.trust_timestamps(true);
        if args.watch_writes || args.journal {
            tool.watch_writes(args.journal.then_some(&disk.folder))?;
        }
        tools.push((label, tool));
    }
    let mut state = State::default();
    for night in 0..args.history.max(1) {
        server.advance(night)?;
        rustix::fs::syncfs(File::open(&root)?)?;
        tools.iter().try_for_each(|(_, tool)| tool.backup(source, night).map(drop))?;
    }
    state.update(&root)?;
    println!("seed {seed}; {:.0} MB of files", cairn_lab::manifest::disk_usage(&root) as f64 / 1e6);

    let (mut all, mut snapshots) = (Vec::new(), Vec::new());
    let mut note = |figures: Figures| {
        print_row(&[&figures]);
        all.push(figures);
    };
    for (night, &kind) in (args.history.max(1)..).zip(&args.nights) {
        server.advance(night)?;
        let changes = state.update(&root)?;
        let (step, floors): (_, &[Floor]) = match kind {
            Night::Cold => ("cold", &[Floor::ChangedFiles, Floor::ChangedPieces]),
            // Measuring a floor takes a new mount.
            Night::Evicted => ("evicted", &[]),
            Night::InUse => ("in use", &[Floor::ChangedFiles]),
            Night::Crash => ("crash", &[Floor::AllFiles]),
        };
        for floor in floors {
            let work = floor.measure(&disk, &root, &changes)?;
            note(Figures { step, tool: floor.name().into(), work, ..Figures::default() });
        }
        snapshots.clear();
        for (label, tool) in &mut tools {
            // Only a new mount empties the caches of XFS, and Cairn takes one for a crash unless told otherwise.
            tool.trust_timestamps(kind != Night::Crash);
            match machine.as_ref().filter(|_| kind == Night::Evicted) {
                // An inode goes only after its pages have, and the device's pages after that.
                Some(machine) => {
                    (0..3).try_for_each(|_| machine.empty_caches(&root).and(disk.evict_device()))?
                }
                None => disk.remount()?,
            }
            if kind == Night::InUse {
                write_to_large_files(&root.join("var/lib"))?;
            }
            let stored_bytes = tool.stored_bytes();
            let (backup, work) = disk.modelled(|| tool.backup(source, night))?;
            note(Figures {
                step,
                tool: label.to_string(),
                work,
                cpu_seconds: backup.process.cpu.as_secs_f64(),
                peak_bytes: backup.process.peak_bytes,
                growth_bytes: tool.stored_bytes().saturating_sub(stored_bytes),
            });
            let folder = tempfile::tempdir_in(scratch.path())?;
            expect_same(&**tool, &root, &tool.restore(source, &backup.snapshot, folder.path())?.0)?;
            snapshots.push(backup.snapshot);
        }
    }
    for ((label, tool), snapshot) in tools.iter().zip(&snapshots).filter(|_| args.restore) {
        let target = Spindle::new(scratch.path(), disk_bytes.next_multiple_of(1 << 30), args.file_system)?;
        let ((_, process), work) = target.modelled(|| tool.restore(source, snapshot, &target.folder))?;
        let (cpu_seconds, peak_bytes) = (process.cpu.as_secs_f64(), process.peak_bytes);
        note(Figures {
            step: "restore",
            tool: label.to_string(),
            work,
            cpu_seconds,
            peak_bytes,
            growth_bytes: 0,
        });
    }
    summarise(&all);
    Ok(())
}

fn expect_same(tool: &dyn Tool, root: &Path, restored: &Path) -> Result<()> {
    let both = cairn_lab::parallel::map(&[root, restored], 2, |tree| Manifest::with(tree, tool.detail()))?;
    both[0].expect_same(&both[1])
}

/// Leaves the first page of each dirty, with the bytes that it had.
fn write_to_large_files(folder: &Path) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let stat = path.symlink_metadata()?;
        if stat.is_dir() {
            write_to_large_files(&path)?;
        } else if stat.len() > 1 << 20 {
            let (file, mut page) = (File::options().read(true).write(true).open(path)?, [0; 4096]);
            file.read_exact_at(&mut page, 0).and_then(|()| file.write_all_at(&page, 0))?;
        }
    }
    Ok(())
}

fn summarise(all: &[Figures]) {
    println!(
        "\n| Step | Tool | Seconds | Head, s | Seeks | MB read | MB written | CPU, s | Peak, MiB | Growth, MB |"
    );
    let is_alike = |a: &Figures, b: &Figures| (a.step, &a.tool) == (b.step, &b.tool);
    for (at, first) in all.iter().enumerate() {
        if !all[..at].iter().any(|earlier| is_alike(earlier, first)) {
            print_row(&all.iter().filter(|other| is_alike(other, first)).collect::<Vec<_>>());
        }
    }
}

/// Seconds with their range, and the medians of the rest.
fn print_row(runs: &[&Figures]) {
    let at = |share, figure: fn(&Figures) -> f64| percentile(runs.iter().map(|run| figure(run)), share);
    let [median, least, most] = [0.5, 0.0, 1.0].map(|share| at(share, |run| run.work.seconds));
    println!(
        "| {} | {} | {median:.1} ({least:.1}-{most:.1}) | {:.1} | {:.0} | {:.0} | {:.1} | {:.1} | {:.0} | {:.1} |",
        runs[0].step,
        runs[0].tool,
        at(0.5, |run| run.work.head_seconds),
        at(0.5, |run| run.work.seeks as f64),
        at(0.5, |run| run.work.read_bytes as f64 / 1e6),
        at(0.5, |run| run.work.write_bytes as f64 / 1e6),
        at(0.5, |run| run.cpu_seconds),
        at(0.5, |run| run.peak_bytes as f64 / f64::from(1 << 20)),
        at(0.5, |run| run.growth_bytes as f64 / 1e6),
    );
}
