//! A volume on a loop device, its service, and the limits of a backup. All of it takes root.

use std::{
    ffi::OsStr,
    fs,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use cairn_lab::harness::{Client, Process, wait_for};
use rustix::process::Signal;

/// For a first backup and the peers. Without a limit they would fill the kernel's tables with inodes, and slow everything down.
const ROOMY_BYTES: u64 = 1 << 30;

/// Control groups of memory below this program's own: one for this program, one for a timed backup, and a roomy one.
pub struct Machine {
    own: PathBuf,
    groups: [PathBuf; 3],
    cores: String,
}

impl Machine {
    pub fn new(cores: &str, memory_bytes: u64) -> Result<Self> {
        let listed = fs::read_to_string("/proc/self/cgroup")?;
        let own = listed.lines().find_map(|line| line.split_once(":memory:"));
        let own =
            PathBuf::from(format!("/sys/fs/cgroup/memory{}", own.context("it takes cgroup version 1")?.1));
        let groups = ["lab", "backup", "roomy"]
            .map(|name| own.join(format!("cairn-hour-{}-{name}", std::process::id())));
        let machine = Self { own, groups, cores: cores.into() };
        machine.groups.iter().try_for_each(fs::create_dir)?;
        fs::write(machine.groups[0].join("cgroup.procs"), "0")?;
        fs::write(machine.groups[1].join("memory.limit_in_bytes"), memory_bytes.to_string())?;
        fs::write(machine.groups[2].join("memory.limit_in_bytes"), ROOMY_BYTES.to_string())?;
        Ok(machine)
    }

    /// Frees what this program and the backups have brought into the kernel's caches, and nothing of anybody else's.
    pub fn empty_caches(&self, folder: &Path) -> Result<()> {
        rustix::fs::syncfs(fs::File::open(folder)?)?;
        Ok(self.groups.iter().try_for_each(|group| fs::write(group.join("memory.force_empty"), "1"))?)
    }

    /// For work that goes over every file. Millions of cached inodes would slow each call down.
    pub fn emptying_caches<T: Send>(
        &self,
        volume: &Volume,
        work: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        thread::scope(|scope| {
            let worker = scope.spawn(work);
            while !worker.is_finished() {
                thread::sleep(Duration::from_secs(1));
                self.empty_caches(&volume.top)?;
            }
            worker.join().expect("the work doesn't panic")
        })
    }

    /// What `work` starts has a gibibyte of memory. If it `is_timed`, it runs on the backups' cores.
    pub fn roomy<T: Send>(&self, is_timed: bool, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let confined = || {
            let thread = fs::read_link("/proc/thread-self")?;
            if is_timed {
                run(
                    "taskset",
                    ["-pc".as_ref(), self.cores.as_ref(), thread.file_name().unwrap_or_default()],
                )?;
            }
            fs::write(self.groups[2].join("tasks"), "0")?;
            work()
        };
        thread::scope(|scope| scope.spawn(confined).join().expect("the work doesn't panic"))
    }

    pub fn confine(&self, command: &Command) -> Command {
        let mut confined = Command::new("sh");
        confined.args(["-c", r#"echo 0 >"$0/cgroup.procs" && exec taskset -c "$@""#]);
        confined.arg(&self.groups[1]).arg(&self.cores).arg(command.get_program()).args(command.get_args());
        confined.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
        confined
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        fs::write(self.own.join("cgroup.procs"), "0").ok();
        self.groups.iter().for_each(|group| _ = fs::remove_dir(group));
    }
}

pub struct Volume {
    pub top: PathBuf,
    /// The loop device's flag in sysfs, and what it was. Another user of the device would inherit it.
    rotational: Option<(String, Vec<u8>)>,
    folder: PathBuf,
    is_kept: bool,
}

impl Volume {
    /// Its blocks are small, so that many tiny files fit in memory. One that `is_kept` stays mounted, and is then taken as it is.
    pub fn new(folder: &Path, kind: &str, files: u64, is_kept: bool) -> Result<Self> {
        let [image, top] = ["image", "volume"].map(|name| folder.join(name));
        let mut volume = Self { top, rotational: None, folder: folder.into(), is_kept };
        if !image.exists() {
            fs::File::create(&image)?.set_len(files * 3000 + (512 << 20))?;
            let inodes = (files * 3 / 2 + 10_000).to_string();
            let options = match kind {
                "ext4" => vec!["-b", "1024", "-I", "256", "-N", &inodes],
                "xfs" => vec!["-b", "size=1024", "-i", "maxpct=50"],
                _ => vec![],
            };
            Process::run(Command::new(format!("mkfs.{kind}")).arg("-q").args(options).arg(&image))?.ok()?;
            fs::create_dir(&volume.top)?;
            run("mount", [image.as_os_str(), volume.top.as_os_str()])?;
        }
        // A loop device calls itself a spinning disk, and this one stands for NVMe.
        let device =
            Process::run(Command::new("findmnt").args(["-no", "SOURCE"]).arg(&volume.top))?.ok()?.stdout;
        let flag = format!("/sys/block/{}/queue/rotational", device.trim().trim_start_matches("/dev/"));
        volume.rotational = Some((flag.clone(), fs::read(&flag)?));
        fs::write(flag, "0")?;
        Ok(volume)
    }

    /// It follows no other volume.
    pub fn start_service(&self, host: &Client) -> Result<Service> {
        let tracing = self.folder.join("tracing");
        fs::create_dir_all(&tracing)?;
        run("mount", ["-ttracefs".as_ref(), "tracefs".as_ref(), tracing.as_os_str()])?;
        let socket = host.variables.iter().find(|(name, _)| name == "CAIRN_WRITES_SOCKET");
        let socket = PathBuf::from(&socket.context("the service needs a socket of its own")?.1)
            .with_added_extension("journal");
        fs::remove_file(&socket).ok();
        let mut command = host.command(&["watch-writes", "--only"]);
        let process = Process::start(command.arg(&self.top).arg("--tracing").arg(&tracing))?;
        let service = Service { process: Some(process), tracing };
        wait_for("the service", || Ok(socket.exists().then_some(())))?;
        Ok(service)
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        self.rotational.take().map(|(flag, was)| fs::write(flag, was));
        if !self.is_kept {
            run("umount", ["-l".as_ref(), self.top.as_os_str()]).ok();
        }
    }
}

pub struct Service {
    process: Option<Process>,
    tracing: PathBuf,
}

impl Drop for Service {
    /// It isn't killed, since it must remove its trace buffer.
    fn drop(&mut self) {
        let process = self.process.take().inspect(|process| process.signal(Signal::TERM));
        if let Some(Ok(ended)) = process.map(Process::wait) {
            println!(
                "the service took {:.2?} of processor time, and {} MiB",
                ended.cpu,
                ended.peak_bytes >> 20
            );
        }
        run("umount", [self.tracing.as_os_str()]).ok();
    }
}

fn run<const N: usize>(program: &str, args: [&OsStr; N]) -> Result<()> {
    Process::run(Command::new(program).args(args))?.ok().map(drop)
}
