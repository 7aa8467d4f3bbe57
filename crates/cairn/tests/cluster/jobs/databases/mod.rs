//! The manual's recipes for databases, run as they are printed, on real servers.

mod mariadb;
mod postgres;

use std::{
    fs,
    io::Write,
    os::unix::process::CommandExt,
    process::{Child, Command, Output, Stdio},
    thread,
};

use anyhow::{Result, ensure};
use cairn_lab::harness::wait_for;

use super::Host;
use crate::manual::Page;

/// Runs its arguments where the servers' usual folders are the test's own. `/var/lib` is `$W/disk`.
const ENTER: &str = r#"mount --bind "$W/disk" /var/lib
    for path in /run /etc/mysql /etc/postgresql /var/log; do mount --bind "$W/apart$path" $path; done
    unset PGHOST; cd /; exec "$@""#;

/// A host with Debian's layout, whose commands can't reach any server but the test's.
struct Machine(Host);

impl Machine {
    fn with(programs: &str) -> Result<Option<Self>> {
        let Some(host) = Host::as_root_with(&format!("unshare {programs}"))? else { return Ok(None) };
        host.sh("mkdir -p bin disk apart/{run,etc/mysql,etc/postgresql,var/log}")?;
        let cairn = host.client.command(&[]);
        let settings =
            cairn.get_envs().filter_map(|(name, value)| Some(format!("{}={:?}", name.display(), value?)));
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
        Ok(Process(self.shell(&format!("exec >>$W/log 2>&1; exec {lines}")).spawn()?))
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

    fn job(&self) -> Command {
        let mut command = self.shell("exec cairn run --jobs=$W/jobs.toml");
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    fn back_up(&self) -> Result<()> {
        succeeded(self.job().output()?).map(drop)
    }

    /// From now on `cairn dump` ends as at damaged data, after the bytes that `filter` lets through.
    fn break_dumps(&self, filter: &str) -> Result<()> {
        self.install("cairn", &format!("real-cairn \"$@\" | {filter}; exit 1"))
    }
}

/// Fails unless `test` panics with "known issue". Unlike `should_panic`, this can be skipped where it can't run.
fn known_issue(programs: &str, test: impl FnOnce(&Machine) -> Result<()>) {
    let Some(machine) = Machine::with(programs).unwrap() else { return };
    let ended = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| test(&machine)));
    let panic = ended.expect_err("the bug didn't show");
    let said = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    assert!(said.is_some_and(|said| said.contains("known issue")), "it failed for another cause: {said:?}");
}

fn succeeded(ended: Output) -> Result<String> {
    ensure!(ended.status.success(), "{}: {}", ended.status, String::from_utf8_lossy(&ended.stderr));
    Ok(String::from_utf8_lossy(&ended.stdout).trim().into())
}

fn failed(ended: Output) -> Result<String> {
    let said = String::from_utf8_lossy(&ended.stderr).into_owned();
    ensure!(!ended.status.success(), "it exits 0: {said}");
    Ok(said)
}

/// A section of the guide to databases, whose steps restore the newest snapshot.
fn guide(heading: &str) -> Page {
    Page::read("docs/run.md").section(heading).replace("SNAPSHOT", "latest")
}

struct Process(Child);

impl Process {
    fn stop(mut self) -> Result<()> {
        rustix::process::kill_process(
            rustix::process::Pid::from_child(&self.0),
            rustix::process::Signal::TERM,
        )?;
        Ok(self.0.wait().map(drop)?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// What the test under a write load needs to know of a kind of server.
struct Database {
    heading: &'static str,
    folder: &'static str,
    /// It reads SQL, in the database that follows it if there is one.
    client: &'static str,
    create: fn(&Machine) -> Result<Process>,
    start: fn(&Machine) -> Result<Process>,
    /// Brings `shop` back from the recipe's snapshot, as the guide says.
    restore: fn(&Machine, Process) -> Result<Process>,
}

impl Database {
    /// Each transaction adds the next row to both tables. This fails if a row is missing, or a transaction is torn.
    fn transactions(&self, machine: &Machine) -> Result<u64> {
        let counts = "select count(*), max(id), (select count(*) from b), (select max(id) from b) from a;";
        let counts = machine.ask(&format!("{} shop", self.client), counts)?;
        let counts = counts.split_whitespace().map(str::parse).collect::<Result<Vec<u64>, _>>()?;
        ensure!(counts == [counts[0]; 4], "the tables disagree: {counts:?}");
        Ok(counts[0])
    }

    fn survives(&self, machine: &Machine) -> Result<()> {
        machine.0.sh("rmdir disk")?;
        machine.0.mount("btrfs")?;
        machine.sh("mkdir /var/lib/{mysql,postgresql}")?;
        let (server, in_shop) = ((self.create)(machine)?, format!("{} shop", self.client));
        machine.ask(self.client, "create database shop")?;
        machine.ask(
            &in_shop,
            "create table a (id int primary key, pad text); create table b (id int primary key);",
        )?;
        let mut load = machine.shell(&in_shop).stdin(Stdio::piped()).spawn()?;
        let (mut sql, pad) = (load.stdin.take().unwrap(), "x".repeat(500));
        let mut transact = move |id| {
            writeln!(sql, "begin; insert into a values ({id}, '{pad}'); insert into b values ({id}); commit;")
        };
        let (stop, stopped) = std::sync::mpsc::channel::<()>();
        let writer = thread::spawn(move || {
            let goes_on = |_: &u64| stopped.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty);
            (1..).take_while(goes_on).try_for_each(&mut transact)
        });
        let mut last = 200;
        let mut back_up = |jobs: &str| -> Result<u64> {
            let committed =
                wait_for("writes", || Ok(self.transactions(machine).ok().filter(|now| *now > last)))?;
            machine.0.write_jobs(jobs)?;
            machine.back_up()?;
            last = self.transactions(machine)?;
            Ok(committed)
        };
        let (volumes, dumps) = (Page::read("docs/volumes.md"), guide(self.heading));
        let (of_volume, of_dumps) = (volumes.block_with("/var/lib/postgresql"), dumps.blocks("toml")[0]);
        // The second of the volume takes what is unchanged from the first.
        let (_, in_dump, in_volume) = (back_up(of_volume)?, back_up(of_dumps)?, back_up(of_volume)?);
        drop(stop);
        writer.join().unwrap()?;
        assert!(load.wait()?.success() && self.transactions(machine)? > in_volume);
        machine.ask(&in_shop, "drop table b")?;
        server.stop()?;

        let steps = volumes.replace("saved=/var/lib/mysql", &format!("saved={}", self.folder));
        let steps = steps.replace("SNAPSHOT", "latest");
        // The first run ends between its two moves.
        machine.install("mv", "/bin/mv \"$@\"; exit 1")?;
        machine.fails(steps.block_with("mv -T"))?;
        machine.0.sh("rm bin/mv")?;
        machine.sh(steps.block_with("mv -T"))?;
        let server = (self.start)(machine)?;
        assert!(self.transactions(machine)? >= in_volume);
        machine.ask(&in_shop, "drop table b")?;

        let server = (self.restore)(machine, server)?;
        assert!(self.transactions(machine)? >= in_dump);
        server.stop()
    }
}
