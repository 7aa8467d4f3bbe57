//! Runs the real programs through drawn hours, and compares each snapshot of a still tree with one that has read everything.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use cairn_changes::journal::Service;
use cairn_judge::{SecretlyOff, Tree, wait_a_tick};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::Value;

#[derive(clap::Args)]
pub struct Args {
    /// An empty folder on a scratch volume of ext4 or XFS
    folder: PathBuf,
    /// The credential of a throwaway cluster's admin, who forgets snapshots. The backups use the host's usual one
    #[arg(long)]
    admin: PathBuf,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 20)]
    hours: u32,
    /// The volume is LVM's, so the second job takes snapshots of it
    #[arg(long)]
    snapshots: bool,
    /// From the third hour on, the journal secretly gets no events. The run must then fail
    #[arg(long)]
    plant_miss: bool,
    /// Where tracefs is mounted
    #[arg(long, default_value = "/sys/kernel/tracing")]
    tracing: PathBuf,
}

struct Host<'a> {
    args: &'a Args,
    work: tempfile::TempDir,
    service: Option<Child>,
}

impl Host<'_> {
    fn path(&self, name: &str) -> PathBuf {
        self.work.path().join(name)
    }

    fn cairn(&self, words: &[&str]) -> Command {
        let mut command = Command::new("cairn");
        command.env("CAIRN_SETTLE_SECONDS", "0").env("CAIRN_WRITES_SOCKET", self.path("socket"));
        command.env("CAIRN_CACHE_DIR", self.path("cache")).env("CAIRN_STATE_DIR", self.path("state"));
        command.args(words).stdout(Stdio::piped());
        command
    }

    fn output(mut command: Command) -> String {
        let output = command.stderr(Stdio::inherit()).output().unwrap();
        assert!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stdout));
        String::from_utf8(output.stdout).unwrap()
    }

    fn stop_service(&mut self, signal: Signal) {
        if let Some(mut service) = self.service.take() {
            kill_process(Pid::from_child(&service), signal).unwrap();
            service.wait().unwrap();
        }
    }

    fn start_service(&mut self) {
        let socket = self.path("socket.journal");
        let _ = fs::remove_file(&socket);
        let mut command = self.cairn(&["watch-writes", "--only"]);
        self.service =
            Some(command.arg(&self.args.folder).arg("--tracing").arg(&self.args.tracing).spawn().unwrap());
        while !socket.exists() {
            assert!(self.service.as_mut().unwrap().try_wait().unwrap().is_none(), "the service has ended");
            thread::sleep(Duration::from_millis(20));
        }
    }

    /// What differs between the snapshot and a full reading of the tree.
    fn differences(&self, snapshot: &str, top: &Path) -> String {
        let mut reading = self.cairn(&["backup", "--force", "--json"]);
        reading
            .arg(top)
            .env("CAIRN_CACHE_DIR", self.path("other cache"))
            .env("CAIRN_WRITES_SOCKET", self.path("none"));
        let report: Value = serde_json::from_str(&Self::output(reading)).unwrap();
        let diff =
            Self::output(self.cairn(&["diff", "--metadata", snapshot, report["snapshot"].as_str().unwrap()]));
        diff.lines().filter(|line| line.contains(top.to_str().unwrap())).collect::<Vec<_>>().join("\n")
    }
}

impl Drop for Host<'_> {
    fn drop(&mut self) {
        // A service that was killed has left its trace buffer behind.
        if self.service.is_none() {
            self.start_service();
        }
        self.stop_service(Signal::TERM);
    }
}

/// Returns whether every snapshot was right.
pub fn run(args: &Args) -> bool {
    let (mut tree, mut random) =
        (Tree::plant_beneath_overlay(&args.folder, args.seed), fastrand::Rng::with_seed(args.seed));
    let (top, mut host) =
        (tree.top.clone(), Host { args, work: tempfile::tempdir().unwrap(), service: None });
    let name =
        |job: usize| format!("{job}-{}", host.work.path().file_name().unwrap().display()).replace('.', "");
    let (names, jobs) = ([0, 1].map(name), host.path("jobs.toml").display().to_string());
    let job = |number: usize| {
        format!(
            "[[job]]\nname = '{}'\npaths = [{top:?}]\nsnapshot = {}\n",
            names[number],
            args.snapshots && number == 1
        )
    };
    fs::write(&jobs, job(0) + &job(1)).unwrap();
    host.start_service();
    let (mut latest, mut usual_time, mut _blinds) = ([None::<String>, None], Duration::ZERO, Vec::new());
    let (mut sources, mut ways) = (BTreeMap::<String, u32>::new(), BTreeMap::<_, u32>::new());
    for hour in 0..args.hours {
        if args.plant_miss && hour == 2 {
            let instance = Service::instance(&host.path("socket.journal"));
            _blinds = SecretlyOff::all_of(&args.tracing.join("instances").join(instance));
        }
        let mut change = || *ways.entry(tree.change_at_random().name).or_default() += 1;
        (0..random.u8(1..12)).for_each(|_| change());
        wait_a_tick();
        let (job, event) =
            (random.usize(..2), if args.plant_miss || hour < 2 { 99 } else { random.u8(..12) });
        match event {
            0 => host.stop_service(Signal::KILL),
            1 if latest[job].is_some() => {
                let mut forget = host.cairn(&["forget", &latest[job].take().unwrap(), "--config"]);
                forget.arg(&args.admin);
                Host::output(forget);
            }
            _ if host.service.is_none() => host.start_service(),
            _ => {}
        }
        let (is_busy, began) = ((2..7).contains(&event), Instant::now());
        let mut command = host.cairn(&["run", "--json", "--jobs", &jobs, &names[job]]);
        let mut backup = std::os::unix::process::CommandExt::process_group(&mut command, 0).spawn().unwrap();
        let mut fault_at = (2..5).contains(&event).then(|| usual_time.mul_f64(random.f64()));
        while is_busy && backup.try_wait().unwrap().is_none() {
            change();
            thread::sleep(usual_time / 20);
            match fault_at.take_if(|time| began.elapsed() > *time) {
                Some(_) if event == 2 => host.stop_service(Signal::KILL),
                Some(_) => _ = kill_process_group(Pid::from_child(&backup), Signal::KILL),
                None => {}
            }
        }
        let ended = backup.wait_with_output().unwrap();
        let outcomes: Value = serde_json::from_slice(&ended.stdout).unwrap_or_default();
        let report = &outcomes[0]["backup"];
        println!(
            "hour {hour}, job {job}, event {event}: {}, {} rounds, {}",
            ended.status, report["rounds"], report["volumes"]
        );
        let is_killed = (3..5).contains(&event) && ended.status.code().is_none();
        let has_ended_well = ended.status.success() || is_busy && ended.status.code() == Some(3);
        assert!(is_killed || has_ended_well, "{}", String::from_utf8_lossy(&ended.stdout));
        let Some(snapshot) = report["snapshot"].as_str() else { continue };
        latest[job] = Some(snapshot.into());
        if !is_busy {
            usual_time = began.elapsed();
            *sources
                .entry(report["volumes"][0]["source"].as_str().unwrap_or_default().into())
                .or_default() += 1;
            let differences = host.differences(snapshot, &top);
            if !differences.is_empty() {
                println!("the snapshot differs from a full reading:\n{differences}");
                return false;
            }
        }
    }
    Host::output(host.cairn(&["run", "--clean", "--jobs", &jobs]));
    println!("{} ways were drawn, and these snapshots equal a full reading: {sources:?}", ways.len());
    sources.contains_key("journal")
}
