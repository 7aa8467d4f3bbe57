//! The jobs for databases and `cairn db`, on real servers.

mod customers;
mod either;
mod known_issues;
mod mariadb;
mod postgres;
mod seeded;
mod swaps;

use std::{
    fs,
    io::Write,
    process::{Child, Command, Output, Stdio},
    thread,
};

use anyhow::{Result, ensure};
use cairn_lab::harness::{ClusterSpec, wait_for};
use rustix::process::Signal;
use serde_json::Value;

use super::Host;
use crate::manual::Page;

/// Runs its arguments where the servers' usual folders are the test's own. `/var/lib` is `$W/disk`.
const ENTER: &str = r#"mount --bind "$W/disk" /var/lib
    for path in /run /etc/mysql /etc/postgresql /var/log; do mount --bind "$W/apart$path" $path; done
    export TMPDIR=/run/tmp; unset PGHOST; cd /; exec "$@""#;

/// A host with Debian's layout, whose commands can't reach any server but the test's.
struct Machine(Host);

impl Machine {
    fn with(programs: &str) -> Result<Option<Self>> {
        Self::on_clock(programs, Vec::new())
    }

    /// The cluster, Cairn and the servers get these `variables`. The servers read them from the file `clock`.
    fn on_clock(programs: &str, variables: Vec<(String, String)>) -> Result<Option<Self>> {
        let lines = String::from_iter(variables.iter().map(|(name, value)| format!("{name}={value}\n")));
        let host = Host::of(ClusterSpec { variables, ..ClusterSpec::nodes(1).lease("8s") })?;
        let Some(host) = host.if_root_with(&format!("unshare {programs}"))? else { return Ok(None) };
        fs::write(host.path("clock"), lines)?;
        host.sh("mkdir -p bin disk apart/{run/tmp,etc/mysql,etc/postgresql,var/log}")?;
        let cairn = host.client.command(&[]);
        let settings = cairn
            .get_envs()
            .filter_map(|(name, value)| Some(format!("{}='{}'", name.display(), value?.display())));
        let words = [cairn.get_program()].into_iter().chain(cairn.get_args()).map(|word| format!("{word:?}"));
        let machine = Self(host);
        let line = Vec::from_iter(settings.chain(words)).join(" ");
        machine.install("real-cairn", &format!("exec env {line} \"$@\""))?;
        machine.install("cairn", "exec real-cairn \"$@\"")?;
        Ok(Some(machine))
    }

    fn install(&self, program: &str, script: &str) -> Result<()> {
        fs::write(self.0.path("script"), format!("#!/bin/bash\n{script}\n"))?;
        self.0.sh(&format!("install script bin/{program}")).map(drop)
    }

    /// As at a prompt, so without `-e` or `pipefail`.
    fn shell(&self, lines: &str) -> Command {
        let mut command = self.0.enter(Command::new("unshare"));
        command.args(["--mount", "bash", "-ec", ENTER, "-", "bash", "-c", lines]).stdin(Stdio::null());
        command
    }

    fn sh(&self, lines: &str) -> Result<String> {
        succeeded(self.shell(lines).output()?)
    }

    /// Runs lines that must fail, and returns what they say.
    fn fails(&self, lines: &str) -> Result<String> {
        failed(self.shell(lines).output()?)
    }

    fn spawn(&self, lines: &str) -> Result<Process> {
        let signal = if lines.contains("bin/postgres") { Signal::INT } else { Signal::TERM };
        Ok(Process(self.shell(&format!("exec >>$W/log 2>&1; exec {lines}")).spawn()?, signal))
    }

    /// Starts a server, and returns once `client` gets an answer from it.
    fn serve(&self, lines: &str, client: &str) -> Result<Process> {
        let mut server = self.spawn(lines)?;
        wait_for("the server", || {
            ensure!(server.0.try_wait()?.is_none(), "it has ended: {}", self.0.sh("tail log")?);
            Ok(self.ask(client, "select 1").ok())
        })?;
        Ok(server)
    }

    /// `client` reads the SQL.
    fn ask(&self, client: &str, sql: &str) -> Result<String> {
        let mut input = tempfile::NamedTempFile::new_in(self.0.path(""))?;
        input.write_all(sql.as_bytes())?;
        succeeded(self.shell(client).stdin(input.reopen()?).output()?)
    }

    fn job(&self, name: &str) -> Command {
        let mut command = self.shell(&format!("exec cairn run --jobs=$W/jobs.toml {name}"));
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    fn back_up(&self) -> Result<()> {
        succeeded(self.job("bases").output()?).map(drop)
    }

    fn save_log(&self) -> Result<()> {
        succeeded(self.job("--logs").output()?).map(drop)
    }

    /// Runs lines that must exit with 3, and returns what they say.
    fn lacks(&self, lines: &str) -> Result<String> {
        incomplete(self.shell(lines).output()?)
    }

    /// `more` are further keys for the job that saves the bases.
    fn write_jobs(&self, engine: &Engine, more: &str) -> Result<()> {
        let volume = self.0.path("image").exists();
        self.0.write_jobs(&format!(
            "[[job]]\nname = 'log'\nlog_of = 'bases'\n[[job]]\nname = 'bases'\ndatabases = '{}'\nvolume = {volume}\n{more}",
            engine.kind
        ))
    }

    /// Puts the servers' files on Btrfs.
    fn add_volume(&self) -> Result<()> {
        self.0.sh("rmdir disk")?;
        self.0.mount("btrfs")
    }

    /// Whether the newest backup was read from a volume's snapshot.
    fn used_volume(&self) -> Result<bool> {
        Ok(self.sh("cairn ls latest / --job bases")?.contains("var"))
    }

    /// The id of the restore.
    fn restore(&self, words: &str) -> Result<String> {
        let restored: Value = serde_json::from_str(&self.sh(&format!("cairn db restore --json {words}"))?)?;
        Ok(restored["id"].as_str().unwrap_or_default().into())
    }

    /// Runs `cairn` with `words`. The `options` tell strace at which system call to kill it.
    fn run_until_killed(&self, options: &str, words: &str) -> Result<Output> {
        let cairn = self.0.sh("sed -n 's/^exec env//p' bin/real-cairn | sed 's/\"$@\"//'")?;
        let (settings, program) = cairn.split_at(cairn.find(" \"/").unwrap());
        Ok(self
            .shell(&format!(
                "exec env {settings} strace -f -b execve -o /dev/null {options} {program} {words}"
            ))
            .output()?)
    }

    /// Starts the job, and returns once the cluster has stalled under it. [`Self::resume`] ends the stall.
    fn stalled_job(&self, name: &str) -> Result<Child> {
        let (cluster, step) = (&self.0._cluster, "backup.pack_stored");
        cluster.hooks().arm(step)?;
        let job = self.job(name).spawn()?;
        cluster.hooks().reached(step)?;
        cluster.freeze(0);
        cluster.hooks().release(step).map(|()| job)
    }

    fn resume(&self, job: Child) -> Result<Output> {
        self.0._cluster.thaw(0);
        Ok(job.wait_with_output()?)
    }
}

/// A time that lies after all that has been committed, and before all that will be.
fn between_seconds() -> Result<String> {
    let second = jiff::Timestamp::now().as_second() + 1;
    wait_for("the next second", || {
        Ok((jiff::Timestamp::now().as_millisecond() > second * 1000 + 20).then_some(()))
    })?;
    Ok(jiff::Timestamp::from_second(second)?.to_string())
}

fn incomplete(ended: Output) -> Result<String> {
    let said = String::from_utf8_lossy(&ended.stderr).into_owned();
    ensure!(ended.status.code() == Some(3), "{}: {said}", ended.status);
    Ok(said)
}

fn succeeded(ended: Output) -> Result<String> {
    ensure!(ended.status.success(), "{}: {}", ended.status, String::from_utf8_lossy(&ended.stderr));
    Ok(String::from_utf8_lossy(&ended.stdout).trim().into())
}

fn failed(ended: Output) -> Result<String> {
    let said = String::from_utf8_lossy(&ended.stderr).into_owned();
    ensure!(ended.status.code() == Some(1), "{}: {said}", ended.status);
    Ok(said)
}

/// It has the signal that ends it cleanly.
struct Process(Child, Signal);

impl Process {
    fn stop(mut self) -> Result<()> {
        rustix::process::kill_process(rustix::process::Pid::from_child(&self.0), self.1)?;
        Ok(self.0.wait().map(drop)?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // PostgreSQL would leave its shared memory behind if it were killed.
        let signal = if self.1 == Signal::INT { Signal::QUIT } else { Signal::KILL };
        if let Ok(None) = self.0.try_wait() {
            let _ = rustix::process::kill_process(rustix::process::Pid::from_child(&self.0), signal);
        }
        let _ = self.0.wait();
    }
}

/// What the tests of both kinds of server need to know of one.
struct Engine {
    kind: &'static str,
    programs: &'static str,
    folder: &'static str,
    /// It reads SQL, in the database that follows it if there is one.
    client: &'static str,
    create: fn(&Machine) -> Result<Process>,
    start: fn(&Machine) -> Result<Process>,
    /// A query for the databases' names.
    databases: &'static str,
}

impl Engine {
    /// `None` where the test can't run.
    fn machine(&self, has_volume: bool) -> Result<Option<(Machine, Process)>> {
        let Some(machine) = Machine::with(&format!("mkfs.btrfs {}", self.programs))? else { return Ok(None) };
        if has_volume {
            machine.add_volume()?;
        }
        machine.write_jobs(self, "")?;
        let server = (self.create)(&machine)?;
        Ok(Some((machine, server)))
    }

    fn sql(&self, machine: &Machine, database: &str, text: &str) -> Result<String> {
        machine.ask(&format!("{} {database}", self.client), text)
    }

    /// Each gets a table `t` with the row 1.
    fn add_databases(&self, machine: &Machine, names: &[&str]) -> Result<()> {
        names.iter().try_for_each(|name| {
            self.sql(machine, "", &format!("create database {name}"))?;
            self.sql(machine, name, "create table t (a int primary key); insert into t values (1)").map(drop)
        })
    }

    fn rows(&self, machine: &Machine, database: &str) -> Result<String> {
        Ok(self.sql(machine, database, "select a from t order by a")?.replace('\n', " "))
    }

    /// Those that restores have made.
    fn copies(&self, machine: &Machine) -> Result<Vec<String>> {
        let all = self.sql(machine, "", self.databases)?;
        Ok(all.lines().filter(|name| name.starts_with("cairn-")).map(String::from).collect())
    }
}
