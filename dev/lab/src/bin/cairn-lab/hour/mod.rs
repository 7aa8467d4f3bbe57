//! A hosting server's hourly backup on two cores, in little memory and from cold caches: of a still tree and of one that goes
//! on changing, first without the service that keeps the journal of changes and then with it.

pub mod machine;
mod tree;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use cairn_lab::{
    harness::{Client, Clock, ClusterSpec, Finished, LocalCluster, Process},
    manifest::Manifest,
    parallel,
};

use tempfile::TempDir;

use self::{
    machine::{Machine, Volume},
    tree::Tree,
};
use crate::tools::{Selection, Source};

#[derive(clap::Args)]
pub struct Args {
    /// The programs to measure, in turns. The first also runs the service
    #[arg(long, required_unless_present = "peers")]
    binary: Vec<PathBuf>,
    /// The sizes of the servers, which are measured one after another
    #[arg(long, default_value = "250000", value_delimiter = ',', value_parser = clap::value_parser!(u64).range(1..))]
    files: Vec<u64>,
    /// Between two backups [default: a thousandth of the files]
    #[arg(long)]
    changes: Option<u64>,
    /// Also time backups after this many changes, with the service and with no spot check due
    #[arg(long)]
    few_changes: Option<u64>,
    /// Also time these on still trees: restic, rustic or bupstash. Add @PATH to name a binary
    #[arg(long, value_delimiter = ',')]
    peers: Vec<String>,
    /// The peers run only on the server of this size
    #[arg(long, default_value_t = 2_500_000)]
    files_of_peers: u64,
    #[arg(long, default_value_t = 3)]
    rounds_of_peers: u32,
    /// During a busy backup
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    changes_a_second: u32,
    #[arg(long, default_value = "ext4", value_delimiter = ',', value_parser = ["ext4", "xfs", "btrfs"])]
    file_system: Vec<String>,
    /// The pairs of a still and a busy backup while the service runs
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    #[arg(long, default_value_t = 3)]
    rounds_without_service: u32,
    /// Let no time pass between the backups, so that no spot check is due
    #[arg(long)]
    no_spot_checks: bool,
    /// The processors for each backup, as `taskset` takes them
    #[arg(long, default_value = "0,1")]
    cores: String,
    /// For each backup, with the kernel's caches
    #[arg(long, default_value_t = 256)]
    mebibytes: u64,
    /// Where to put the volume's image. It takes about 1.7 KB for each file, and should be in memory
    #[arg(long, default_value = "/dev/shm")]
    image_dir: PathBuf,
    /// Where to put the stores and caches. They take about 1.3 KB for each file and program [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// At the end, restore each program's last snapshot account by account, and compare it
    #[arg(long)]
    restore: bool,
    /// Restore only every Nth account. All of 25 million files take hours of processor time
    #[arg(long, default_value = "1", value_name = "N")]
    restore_every: std::num::NonZeroUsize,
    /// Leave the volume mounted, and keep it and the stores in folders of this name. A run that finds them carries on with them
    #[arg(long, value_name = "NAME")]
    keep: Option<String>,
}

struct Program {
    host: Client,
    name: String,
    _cluster: LocalCluster,
}

/// The seconds of each run, by the file system, the kind of backup, the program and the number of files.
type Times = BTreeMap<(String, &'static str, String, u64), Vec<f64>>;

struct Server<'a> {
    args: &'a Args,
    machine: &'a Machine,
    programs: Vec<Program>,
    tree: Tree,
    volume: Volume,
    kind: &'a str,
    files: u64,
    times: &'a mut Times,
}

pub fn run(args: &Args) -> Result<()> {
    let (machine, mut times) = (Machine::new(&args.cores, args.mebibytes << 20)?, Times::new());
    let mut servers =
        args.file_system.iter().flat_map(|kind| args.files.iter().map(move |&files| (kind, files)));
    let measured = servers.try_for_each(|(kind, files)| measure(args, &machine, kind, files, &mut times));
    println!("\nvolume  backup                    files  program: the wall seconds of each run");
    for ((kind, state, program, files), seconds) in times {
        println!("{kind:7} {state:22} {files:8}  {program}: {seconds:.2?}");
    }
    measured
}

/// A folder below `parent`, with what removes it unless it is to be kept.
fn folder_in(parent: &Path, kept: Option<String>) -> Result<(PathBuf, Option<TempDir>)> {
    let removed = kept.is_none().then(|| tempfile::tempdir_in(parent)).transpose()?;
    let folder = removed.as_ref().map_or(parent.join(kept.unwrap_or_default()), |it| it.path().into());
    fs::create_dir_all(&folder)?;
    Ok((folder.canonicalize()?, removed))
}

fn measure(args: &Args, machine: &Machine, kind: &str, files: u64, times: &mut Times) -> Result<()> {
    let kept = args.keep.as_ref().map(|name| format!("{name}-{kind}-{files}"));
    let (scratch, _removed) = folder_in(&args.dir.clone().unwrap_or_else(std::env::temp_dir), kept.clone())?;
    let (image_folder, _removed) = folder_in(&args.image_dir, kept)?;
    let (mut clock, hours) = (Clock::new(true)?, scratch.join("hours"));
    clock.advance(fs::read_to_string(&hours).map_or(Ok(0), |text| text.parse())?)?;
    let socket = scratch.join("writes").display().to_string();
    let variables = [("CAIRN_SETTLE_SECONDS", "0"), ("CAIRN_WRITES_SOCKET", &socket)];
    let variables = Vec::from(variables.map(|(name, value)| (name.to_owned(), value.to_owned())));
    let mut programs = Vec::new();
    for (number, binary) in args.binary.iter().enumerate() {
        let spec = ClusterSpec { variables: clock.variables(), ..ClusterSpec::nodes(1) };
        let cluster = LocalCluster::start_at(&scratch.join(number.to_string()), binary, spec)?;
        let host = Client { variables: variables.clone(), ..cluster.host("web")? };
        programs.push(Program { host, name: binary.display().to_string(), _cluster: cluster });
    }
    let volume = Volume::new(&image_folder, kind, files, args.keep.is_some())?;
    let tree = Tree::at(volume.top.join("home"), files);
    let mut server = Server { args, machine, programs, tree, volume, kind, files, times };
    if !server.tree.top.exists() {
        let began = Instant::now();
        machine.emptying_caches(&server.volume, || server.tree.plant())?;
        println!("{files} files on {kind}, made in {:.0?}", began.elapsed());
    }
    println!(
        "backup                    wall s  processor s   MiB  exit   visited  rounds  sweeps  program, and its source of changes"
    );
    let changes = args.changes.unwrap_or(files / 1000);
    if !hours.exists() && !server.programs.is_empty() {
        server.make_first_backups()?;
        fs::write(&hours, "0")?;
    }
    let mut time_hour = |server: &mut Server, state: &'static str, is_busy: bool| {
        (!args.no_spot_checks).then(|| clock.advance(1)).transpose()?;
        fs::write(&hours, clock.hours().to_string())?;
        server.back_up(state, changes, is_busy)
    };
    for _ in 0..args.rounds_without_service {
        time_hour(&mut server, "still, with no service", false)?;
        time_hour(&mut server, "busy, with no service", true)?;
    }
    if let Some(first) = server.programs.first().filter(|_| args.rounds > 0 || args.restore) {
        let _service = server.volume.start_service(&first.host)?;
        time_hour(&mut server, "still, after a gap", false)?;
        for _ in 0..args.rounds {
            args.few_changes.map(|changes| server.back_up("few changes", changes, false)).transpose()?;
            time_hour(&mut server, "still", false)?;
            time_hour(&mut server, "busy", true)?;
        }
        server.programs.iter().filter(|_| args.restore).try_for_each(|program| server.restore(program))?;
    }
    if files == args.files_of_peers {
        args.peers.iter().try_for_each(|peer| server.time_peer(peer, &scratch, changes))?;
    }
    Ok(())
}

impl Server<'_> {
    /// The second is followed by the day's scan, which the third can build on.
    fn make_first_backups(&self) -> Result<()> {
        let _service = self.volume.start_service(&self.programs[0].host)?;
        for (number, Program { host, name, .. }) in self.programs.iter().enumerate() {
            for state in &["first", "second", "third"][..if number == 0 { 3 } else { 1 }] {
                self.machine.empty_caches(&self.volume.top)?;
                print(
                    state,
                    name,
                    &self.machine.roomy(false, || host.start_backup(&self.tree.top, &[])?.wait()?.ok())?,
                );
            }
        }
        Ok(())
    }

    fn back_up(&mut self, state: &'static str, changes: u64, is_busy: bool) -> Result<()> {
        (0..changes).try_for_each(|_| self.tree.change())?;
        for program in &self.programs {
            self.machine.empty_caches(&self.volume.top)?;
            let mut command = program.host.command(&["backup", "--json"]);
            let backup = Process::start(&mut self.machine.confine(command.arg(&self.tree.top)))?;
            let waiting = thread::spawn(|| backup.wait());
            while is_busy && !waiting.is_finished() {
                self.tree.change()?;
                thread::sleep(Duration::from_secs(1) / self.args.changes_a_second);
            }
            let finished = waiting.join().expect("waiting doesn't panic")?;
            print(state, &program.name, &finished);
            let key = (self.kind.into(), state, program.name.clone(), self.files);
            self.times.entry(key).or_default().push(finished.elapsed.as_secs_f64());
        }
        Ok(())
    }

    fn time_peer(&mut self, name: &str, scratch: &Path, changes: u64) -> Result<()> {
        let (store, top) = (tempfile::tempdir_in(scratch)?, self.tree.top.clone());
        let (peer, source) =
            (Selection::default().start(name, store.path())?, Source { host: "web", path: &top });
        peer.enrol(&[source.host])?;
        print("first", name, &self.machine.roomy(false, || peer.backup(source, 0))?.process);
        for hour in 1..=self.args.rounds_of_peers {
            (0..changes).try_for_each(|_| self.tree.change())?;
            self.machine.empty_caches(&self.volume.top)?;
            let finished = self.machine.roomy(true, || peer.backup(source, hour.into()))?.process;
            print("still", name, &finished);
            let key = (self.kind.into(), "still", name.into(), self.files);
            self.times.entry(key).or_default().push(finished.elapsed.as_secs_f64());
        }
        Ok(())
    }

    /// The last backup builds on all earlier ones, so it lacks any change that they have missed.
    fn restore(&self, Program { host, name, .. }: &Program) -> Result<()> {
        let (top, began) = (&self.tree.top, Instant::now());
        let last = self.machine.roomy(false, || host.start_backup(top, &[])?.wait())?;
        print("last", name, &last);
        let snapshot = last.snapshot()?;
        let accounts = fs::read_dir(top)?.map(|it| Ok(it?.path())).collect::<Result<Vec<_>>>()?;
        let listed = Process::run(host.command(&["ls", &snapshot]).arg(top))?.ok()?.stdout;
        ensure!(listed.lines().count() == accounts.len(), "the snapshot has other accounts");
        let accounts = Vec::from_iter(accounts.into_iter().step_by(self.args.restore_every.get()));
        let compare = |account: &PathBuf| {
            let folder = tempfile::tempdir_in(&self.args.image_dir)?;
            let (cold, target) =
                (Client { cache: folder.path().join("cache"), ..host.clone() }, folder.path().join("target"));
            Process::run(cold.command(&["restore", &snapshot]).arg(&target).arg("--path").arg(account))?
                .ok()?;
            let restored = Manifest::of(&target.join(account.strip_prefix("/")?))?;
            Manifest::of(account)?.expect_same(&restored).with_context(|| account.display().to_string())
        };
        self.machine
            .emptying_caches(&self.volume, || parallel::map(&accounts, parallel::cores(), compare))?;
        println!("{} accounts restored equal in {:.0?}: {name}", accounts.len(), began.elapsed());
        Ok(())
    }
}

fn print(state: &str, program: &str, run: &Finished) {
    let report = run.json().unwrap_or_default();
    let (wall, processor, peak) = (run.elapsed.as_secs_f64(), run.cpu.as_secs_f64(), run.peak_bytes >> 20);
    let [visited, rounds, sweeps] =
        ["names_visited", "rounds", "sweeps"].map(|count| report[count].to_string());
    let (code, volume) = (run.code.unwrap_or(-1), &report["volumes"][0]);
    println!(
        "{state:22} {wall:9.2} {processor:12.2} {peak:5} {code:5} {visited:>9} {rounds:>7} {sweeps:>7}  {program}, {} of {} inodes {}",
        volume["source"], volume["changed_inodes"], volume["reasons"]
    );
    eprint!("{}", run.stderr);
}
