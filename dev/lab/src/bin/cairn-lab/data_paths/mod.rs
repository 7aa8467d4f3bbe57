//! The bulk paths of one client, beside their floors and the peers: first backups by two hosts, restores and dumps of a large file or of a tree, and the
//! backups of a table whose pages are rewritten, as a file and as a command's output.
//!
//! The tools take turns, and every restore and dump is compared with its source.

pub mod floors;
mod shapes;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use cairn_lab::{
    fleet::Content,
    harness::{Finished, Process},
    manifest::{Detail, Manifest, disk_usage},
};
use fastrand::Rng;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use self::floors::{Floors, SAMPLE_BYTES};
use crate::{
    spread,
    tools::{Selection, Source, Tool},
};

const HOST: &str = "server";
const SECOND_HOST: &str = "twin";
const FILE: &str = "table";
const HEADER_BYTES: u64 = 32;
const MIB: usize = 1 << 20;
const PAGE_BYTES: usize = 8 << 10;
/// How many pages a chunk touches, on average.
const PAGES_IN_A_CHUNK: i32 = 9;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    selection: Selection,
    /// What to measure
    #[arg(long, value_delimiter = ',', default_value = "random,rows,table,dump")]
    parts: Vec<Part>,
    /// For the part `sample`: a file of real data, or a folder
    #[arg(long)]
    sample: Option<PathBuf>,
    /// The size of the file
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u32).range((SAMPLE_BYTES / MIB) as i64..))]
    mebibytes: u32,
    /// How often each first backup, restore and dump is timed
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    runs: u64,
    /// The backups of the table after its first
    #[arg(long, default_value_t = 22, value_parser = clap::value_parser!(u64).range(1..))]
    rounds: u64,
    /// The percentage of the table's pages that each round rewrites. An hourly round has 0.083
    #[arg(long, default_value_t = 2.0)]
    percent: f64,
    /// The cores that each client may use. Cairn's nodes may use all
    #[arg(long, default_value_t = 4)]
    cores: usize,
    /// Where to put the file, the stores and the restores [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Part {
    /// A new file that doesn't compress
    Random,
    /// A new file of text
    Rows,
    /// A copy of `--sample`
    Sample,
    /// 9,600 small files in chains of 80 folders
    Deep,
    /// 40,000 small files in one folder
    Flat,
    /// 20,000 small files in 5,000 folders, each named in a list
    List,
    /// 3,000 SQLite databases with their logs. It needs sqlite3
    Databases,
    /// A file that changes
    Table,
    /// The same from a command
    Dump,
}

/// The processes that were timed, by the path that they took and then by tool.
#[derive(Default)]
struct Timings(BTreeMap<&'static str, BTreeMap<String, Vec<Finished>>>);

impl Timings {
    fn note(&mut self, path: &'static str, label: &str, process: Finished) {
        self.0.entry(path).or_default().entry(label.into()).or_default().push(process);
    }

    fn print(&self, title: &str, path: &str, gigabytes: f64, floor: Option<f64>) {
        let said = floor.map(|floor| format!(": the processor's floor is {floor:.2} s a GB"));
        println!("{title}, {path}{}", said.unwrap_or_default());
        for (label, runs) in self.0.get(path).into_iter().flatten() {
            let wall = Vec::from_iter(runs.iter().map(|run| run.elapsed.as_secs_f64() / gigabytes));
            let cpu = Vec::from_iter(runs.iter().map(|run| run.cpu.as_secs_f64() / gigabytes));
            let peak = runs.iter().map(|run| run.peak_bytes >> 20).max().unwrap_or(0);
            println!("  {} s a GB; processor {}; {peak} MiB: {label}", spread(&wall), spread(&cpu));
        }
    }
}

struct Bench<'a> {
    args: &'a Args,
    scratch: &'a Path,
    root: PathBuf,
    file: PathBuf,
    /// If it exists, it names the files that are saved, in place of their folder.
    list: PathBuf,
}

pub fn run(args: &Args) -> Result<()> {
    ensure!((0.0..=100.0).contains(&args.percent), "--percent is from 0 to 100");
    let folder = tempfile::tempdir_in(args.dir.clone().unwrap_or_else(std::env::temp_dir))?;
    let scratch = &folder.path().canonicalize()?;
    let (root, list) = (scratch.join("data"), scratch.join("list"));
    let bench = Bench { args, scratch, file: root.join(FILE), root, list };
    let tree = |make: &dyn Fn(&Path) -> Result<()>| bench.clear().and_then(|()| make(&bench.file));
    args.parts.iter().try_for_each(|part| match part {
        Part::Random => bench.generate(Content::Media).and_then(|_| bench.new_data("random bytes")),
        Part::Rows => bench.generate(Content::Text).and_then(|_| bench.new_data("rows")),
        Part::Sample => bench.copy_sample().and_then(|()| bench.new_data("the sample")),
        Part::Deep => tree(&shapes::deep).and_then(|()| bench.new_data("deep folders")),
        Part::Flat => tree(&shapes::flat).and_then(|()| bench.new_data("one folder")),
        Part::List => tree(&|top| shapes::listed(top, &bench.list)).and_then(|()| bench.new_data("a list")),
        Part::Databases => tree(&shapes::databases).and_then(|()| bench.new_data("databases")),
        Part::Table => bench.changing_file("a changed table", false),
        Part::Dump => bench.changing_file("a changed dump", true),
    })
}

/// Each file keeps its header, so that a database stays one.
fn overwrite(path: &Path) -> Result<()> {
    let stat = path.symlink_metadata()?;
    if stat.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| overwrite(&entry?.path()))?;
    } else if stat.is_file() {
        let mut file = File::options().read(true).write(true).open(path)?;
        let header_bytes = io::copy(&mut (&file).take(HEADER_BYTES), &mut io::sink())?;
        io::copy(&mut io::repeat(b'x').take(stat.len() - header_bytes), &mut file)?;
    }
    Ok(())
}

impl Bench<'_> {
    fn gigabytes(&self) -> f64 {
        disk_usage(&self.root) as f64 / 1e9
    }

    fn clear(&self) -> Result<()> {
        fs::remove_dir_all(&self.root).ok();
        fs::remove_file(&self.list).ok();
        Ok(fs::create_dir(&self.root)?)
    }

    fn copy_sample(&self) -> Result<()> {
        let sample = self.args.sample.as_ref().context("this part needs --sample")?;
        ensure!(
            sample.is_dir() || sample.metadata()?.len() >= SAMPLE_BYTES as u64,
            "the sample needs 32 MiB"
        );
        self.clear()?;
        Process::run(Command::new("cp").arg("-aH").args([sample, &self.file]))?.ok().map(drop)
    }

    fn source(&self) -> Source<'_> {
        Source { host: HOST, path: &self.root }
    }

    /// In pieces, since a child's peak of memory is never below this process's.
    fn generate(&self, content: Content) -> Result<File> {
        self.clear()?;
        let (mut file, mut rng) = (File::create(&self.file)?, Rng::new());
        (0..self.args.mebibytes).try_for_each(|_| file.write_all(&content.bytes(&mut rng, MIB)))?;
        file.sync_all()?;
        Ok(file)
    }

    /// Starts each tool on an empty store, and confines the clients that `work` runs to their cores.
    fn with_tools(&self, work: impl FnOnce(&[(&str, Box<dyn Tool>)]) -> Result<()>) -> Result<()> {
        let (stores, mut tools) = (tempfile::tempdir_in(self.scratch)?, Vec::new());
        for (number, label) in self.args.selection.tools.iter().enumerate() {
            let tool = self.args.selection.start(label, &stores.path().join(number.to_string()))?;
            tool.enrol(&[HOST, SECOND_HOST])?;
            tools.push((label.as_str(), tool));
        }
        let (all, mut few) = (sched_getaffinity(None)?, CpuSet::new());
        (0..CpuSet::MAX_CPU)
            .filter(|&core| all.is_set(core))
            .take(self.args.cores)
            .for_each(|core| few.set(core));
        sched_setaffinity(None, &few)?;
        work(&tools)?;
        Ok(sched_setaffinity(None, &all)?)
    }

    /// Also returns where in `folder` the files are.
    fn restore(&self, tool: &dyn Tool, snapshot: &str, folder: &Path) -> Result<(PathBuf, Finished)> {
        fs::remove_dir_all(folder.join("cache")).ok();
        let (restored, mut process) = tool.restore(self.source(), snapshot, folder)?;
        // Cairn syncs what it has restored, and the peers don't.
        process.elapsed += Process::run(Command::new("sync").arg("-f").arg(&restored))?.ok()?.elapsed;
        // A folder that only leads to a listed file keeps the time that a restore's renames give it.
        let detail = if self.list.exists() { Detail::Contents } else { tool.detail() };
        let manifest = |path: &Path| Manifest::with(path, detail);
        manifest(&self.file)?.expect_same(&manifest(&restored.join(FILE))?)?;
        Ok((restored, process))
    }

    /// Pipes the command's output to `cksum`, and checks that it is the file's. The reader's time is counted too.
    fn drain(&self, command: &Command) -> Result<Finished> {
        let mut piped = Command::new("sh");
        piped.args(["-c", r#""$@" | cksum"#, "sh"]).arg(command.get_program()).args(command.get_args());
        piped.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
        let process = Process::run(&mut piped)?.ok()?;
        let right = Process::run(Command::new("sh").args(["-c", r#"cksum <"$0""#]).arg(&self.file))?.ok()?;
        ensure!(process.stdout == right.stdout, "`{}` gave other bytes: {}", process.command, process.stderr);
        Ok(process)
    }

    fn new_data(&self, title: &str) -> Result<()> {
        let (mut timings, is_file) = (Timings::default(), self.file.is_file());
        for _ in 0..self.args.runs {
            self.with_tools(|tools| {
                for (label, tool) in tools {
                    let back_up = |host| match self.list.exists() {
                        true => tool.back_up_list(host, &self.list),
                        false => tool.backup(Source { host, ..self.source() }, 0),
                    };
                    let backup = back_up(HOST)?;
                    timings.note("first backup", label, backup.process);
                    timings.note("a second host's", label, back_up(SECOND_HOST)?.process);
                    timings.note("unchanged backup", label, back_up(HOST)?.process);
                    let folder = tempfile::tempdir_in(self.scratch)?;
                    let mut restore = |path| -> Result<PathBuf> {
                        let (restored, process) = self.restore(&**tool, &backup.snapshot, folder.path())?;
                        timings.note(path, label, process);
                        Ok(restored)
                    };
                    restore("restore")?;
                    overwrite(&restore("restore over unchanged files")?)?;
                    restore("restore over changed files")?;
                    if is_file {
                        timings.note(
                            "dump",
                            label,
                            self.drain(&tool.dump(HOST, &backup.snapshot, Some(&self.file)))?,
                        );
                    }
                }
                if !is_file {
                    return Ok(());
                }
                let copy = tempfile::NamedTempFile::new_in(self.scratch)?;
                let mut dd = Command::new("dd");
                dd.args([format!("if={}", self.file.display()), format!("of={}", copy.path().display())]);
                timings.note("restore", "dd", Process::run(dd.args(["bs=1M", "conv=fsync"]))?.ok()?);
                timings.note("dump", "cat", self.drain(Command::new("cat").arg(&self.file))?);
                Ok(())
            })?;
        }
        let floors = is_file.then(|| Floors::measure(&self.file)).transpose()?;
        let floor = |of: fn(&Floors) -> f64| floors.as_ref().map(of);
        for (path, floor) in [
            ("first backup", floor(|it| it.first_backup)),
            ("a second host's", floor(|it| it.second_host)),
            ("unchanged backup", None),
            ("restore", floor(|it| it.restore)),
            ("restore over unchanged files", None),
            ("restore over changed files", floor(|it| it.restore)),
            ("dump", floor(|it| it.dump)),
        ] {
            timings.print(title, path, self.gigabytes(), floor);
        }
        Ok(())
    }

    /// Returns the size of the new pages, each compressed by itself.
    fn rewrite_pages(&self, file: &File) -> Result<usize> {
        let (pages, mut rng) = (self.args.mebibytes as usize * MIB / PAGE_BYTES, Rng::new());
        let (mut compressor, mut bytes) = (zstd::bulk::Compressor::new(zstd::DEFAULT_COMPRESSION_LEVEL)?, 0);
        for _ in 0..(pages as f64 * self.args.percent / 100.0).ceil() as usize {
            let page = Content::Text.bytes(&mut rng, PAGE_BYTES);
            file.write_all_at(&page, (rng.usize(..pages) * PAGE_BYTES) as u64)?;
            bytes += compressor.compress(&page)?.len();
        }
        file.sync_all()?;
        Ok(bytes)
    }

    fn changing_file(&self, title: &str, is_piped: bool) -> Result<()> {
        let (file, mut timings) = (self.generate(Content::Text)?, Timings::default());
        let back_up = |tool: &dyn Tool, round| match is_piped {
            true => tool.back_up_output(HOST, &["cat".as_ref(), self.file.as_os_str()]),
            false => tool.backup(self.source(), round),
        };
        self.with_tools(|tools| {
            let first = |(_, tool): &(_, Box<dyn Tool>)| back_up(&**tool, 0).map(|_| tool.stored_bytes());
            let (first_bytes, mut new_bytes) = (tools.iter().map(first).collect::<Result<Vec<_>>>()?, 0);
            for round in 1..=self.args.rounds {
                new_bytes += self.rewrite_pages(&file)?;
                if is_piped {
                    timings.note("backup", "cat", self.drain(Command::new("cat").arg(&self.file))?);
                }
                for ((label, tool), first_bytes) in tools.iter().zip(&first_bytes) {
                    let backup = back_up(&**tool, round)?;
                    timings.note("backup", label, backup.process);
                    if round < self.args.rounds {
                        continue;
                    }
                    let growth = tool.stored_bytes().saturating_sub(*first_bytes) as f64 / new_bytes as f64;
                    println!(
                        "{title}: the store grew by {growth:.2} times the compressed new pages: {label}"
                    );
                    for _ in 0..self.args.runs {
                        let read = match is_piped {
                            true => self.drain(&tool.dump(HOST, &backup.snapshot, None)),
                            false => self
                                .restore(
                                    &**tool,
                                    &backup.snapshot,
                                    tempfile::tempdir_in(self.scratch)?.path(),
                                )
                                .map(|(_, process)| process),
                        };
                        timings.note("reading it back", label, read?);
                    }
                }
            }
            Ok(())
        })?;
        let (floors, new) = (Floors::measure(&self.file)?, self.args.percent / 100.0);
        let in_chunks = 1.0 - (1.0 - new).powi(PAGES_IN_A_CHUNK);
        timings.print(title, "backup", self.gigabytes(), Some(floors.changed(is_piped, in_chunks, new)));
        timings.print(
            title,
            "reading it back",
            self.gigabytes(),
            Some(if is_piped { floors.dump } else { floors.restore }),
        );
        Ok(())
    }
}
