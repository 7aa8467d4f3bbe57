//! A host with a database server, which is written to while it and its log are saved. It goes back to chosen seconds.

use std::{
    fs::{self, File, Permissions},
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    process::Command,
    thread::sleep,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use serde::{
    Deserialize,
    de::{DeserializeOwned, IgnoredAny},
};
use tempfile::TempDir;

use super::Team;
use crate::{
    check::Claim,
    command::{Process, Running, run},
    load::{Actor, random_time, wait_until},
    record::{Ending, Event},
};

const LIVE: &str = "shop";
const COPY: &str = "shop_then";
const ROWS: u32 = 300;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Postgresql,
    Mariadb,
}

/// It listens only at a socket in its own folder.
struct Server {
    kind: Kind,
    process: Process,
    folder: TempDir,
}

struct Host<'a> {
    team: &'a Team,
    actor: Actor,
    server: Server,
    /// Whole seconds, each with the digest of the rows that had been committed before it.
    marks: Vec<(String, String)>,
}

#[derive(Deserialize)]
struct Restored {
    id: String,
}

pub fn postgresql(team: &Team) -> Result<()> {
    Host::set_up(team, Kind::Postgresql, "postgresql")?.play(Claim::PostgresqlRestores)
}

pub fn mariadb(team: &Team) -> Result<()> {
    Host::set_up(team, Kind::Mariadb, "mariadb")?.play(Claim::MariadbRestores)
}

impl<'a> Host<'a> {
    fn set_up(team: &'a Team, kind: Kind, name: &str) -> Result<Self> {
        let actor = team.enrol(&format!("solo-unannounced-{name}"))?;
        let server = Server::start(kind, File::create(actor.work.join("server.log"))?)?;
        server.ask(None, &format!("create database {LIVE}"))?;
        server.ask(Some(LIVE), "create table items (id int primary key, body text)")?;
        let socket = toml::Value::try_from(server.socket())?;
        let jobs = format!(
            "[[job]]\nname = 'base'\ndatabases = '{name}'\nservers = [{socket}]\n[[job]]\nname = 'log'\nlog_of = 'base'\n"
        );
        fs::write(actor.work.join("jobs.toml"), jobs)?;
        Ok(Self { team, actor, server, marks: Vec::new() })
    }

    fn play(mut self, claim: Claim) -> Result<()> {
        self.save("--logs")?;
        for round in self.team.rounds() {
            self.mark()?;
            if round % 3 == 1 {
                self.save("base")?;
            }
            self.mark()?;
            self.save("--logs")?;
            let (time, then) = fastrand::choice(self.marks.clone()).context("there are marks")?;
            match round % 2 {
                0 => self.restore_in_place(claim, &time, &then)?,
                _ => self.restore_beside(claim, &time, &then)?,
            }
        }
        Ok(())
    }

    /// Writes just before a whole second and just after it.
    fn mark(&mut self) -> Result<()> {
        self.server.write()?;
        let rows = self.server.digest(LIVE)?;
        let second =
            SystemTime::UNIX_EPOCH + Duration::from_secs(SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + 1);
        sleep(second.duration_since(SystemTime::now()).unwrap_or_default() + Duration::from_millis(20));
        self.marks.push((humantime::format_rfc3339_seconds(second).to_string(), rows));
        self.server.write()
    }

    /// Runs a job beside writes. A first try is often killed.
    fn save(&self, job: &str) -> Result<()> {
        let jobs = self.actor.work.join("jobs.toml");
        let arguments = ["run", job, "--jobs", &jobs.to_string_lossy()];
        if !self.marks.is_empty() && fastrand::u8(..3) == 0 {
            self.kill(&arguments, 30..700)?;
        }
        let mut running = self.start(&arguments)?;
        for _ in 0..10 {
            if !running.process.wait_for(random_time(0..200))? {
                self.server.write()?;
            }
        }
        finish::<IgnoredAny>(running, job).map(drop)
    }

    fn restore_beside(&self, claim: Claim, time: &str, then: &str) -> Result<()> {
        finish::<IgnoredAny>(self.start(&["db", "restore", LIVE, "--to", time, "--as", COPY])?, time)?;
        self.actor.probe(claim, &format!("a copy as of {time}"), then, &self.server.digest(COPY)?)?;
        self.server.ask(None, &format!("drop database {COPY}")).map(drop)
    }

    fn restore_in_place(&self, claim: Claim, time: &str, then: &str) -> Result<()> {
        let (restore, atomic) = (["db", "restore", LIVE, "--to", time], Claim::DatabaseSwapIsAtomic);
        let mut old = self.server.digest(LIVE)?;
        if fastrand::bool() {
            self.kill(&restore, 100..5000)?;
            let left = self.server.digest(LIVE)?;
            self.actor.probe(
                atomic,
                &format!("a killed restore to {time}"),
                true,
                left == old || left == then,
            )?;
            old = left;
        }
        let Restored { id } = finish(self.start(&restore)?, time)?;
        self.actor.probe(claim, &format!("the database as of {time}"), then, &self.server.digest(LIVE)?)?;
        finish::<IgnoredAny>(self.start(&["db", "undo", &id])?, "an undo")?;
        self.actor.probe(atomic, &format!("the undo of {id}"), old, self.server.digest(LIVE)?)
    }

    fn kill(&self, arguments: &[&str], after_millis: std::ops::Range<u64>) -> Result<()> {
        match self.start(arguments)?.finish_within::<IgnoredAny>(random_time(after_millis))?.0 {
            Ending::Succeeded => Ok(()),
            Ending::Killed => {
                self.actor.recorder.note(Event::Fault(format!("a database's `{}` killed", arguments[0])))
            }
            ending => bail!("{arguments:?}: {ending:?}"),
        }
    }

    fn start(&self, arguments: &[&str]) -> Result<Running> {
        let mut command = self.team.places.command(&self.actor.credential, &self.actor.cache());
        command.args(arguments).arg("--state-dir").arg(self.actor.work.join("state"));
        Running::start(command.env("TMPDIR", self.server.folder.path()))
    }
}

fn finish<T: DeserializeOwned>(running: Running, what: &str) -> Result<T> {
    match running.finish()? {
        (Ending::Succeeded, Some(output)) => Ok(output),
        (ending, _) => bail!("{what}: {ending:?}"),
    }
}

impl Server {
    fn start(kind: Kind, log: File) -> Result<Self> {
        // The server's user may be unable to reach the audit's own folder.
        let folder = tempfile::tempdir()?;
        fs::set_permissions(&folder, Permissions::from_mode(0o1777))?;
        let (at, data) = (folder.path().display(), folder.path().join("data"));
        let mut server = match kind {
            Kind::Postgresql => {
                let as_postgres = |program: &str| {
                    let mut command = Command::new("setpriv");
                    command.args(["--reuid=postgres", "--regid=postgres", "--init-groups"]).current_dir("/");
                    command.arg(postgresql_programs()?.join(program));
                    command.arg("-D").arg(&data);
                    anyhow::Ok(command)
                };
                run(as_postgres("initdb")?.args(["--no-sync", "--wal-segsize=1"]))?;
                let mut server = as_postgres("postgres")?;
                server.args(["-h", "", "-k"]).arg(folder.path());
                server
            }
            Kind::Mariadb => {
                let as_mysql = |program: &str| {
                    let mut command = Command::new(program);
                    command.args(["--no-defaults", "--user=mysql", "--innodb-log-file-size=8M"]);
                    command.arg(format!("--datadir={}", data.display())).env("TMPDIR", folder.path());
                    command
                };
                run(as_mysql("mariadb-install-db").arg("--skip-test-db"))?;
                let mut server = as_mysql("mariadbd");
                server.args(["--skip-networking", "--log-bin=binlog", "--binlog-format=ROW"]);
                server.arg(format!("--socket={at}/socket"));
                server
            }
        };
        let mut server = Self { kind, process: Process::start(server.stderr(log))?, folder };
        wait_until(|| Ok(server.ask(None, "select 1").is_ok() || server.process.has_ended()?))?;
        Ok(server)
    }

    fn socket(&self) -> PathBuf {
        self.folder.path().join(if self.kind == Kind::Postgresql { ".s.PGSQL.5432" } else { "socket" })
    }

    fn ask(&self, database: Option<&str>, sql: &str) -> Result<Vec<u8>> {
        let output = match self.kind {
            Kind::Postgresql => Command::new("psql")
                .args(["-XAtq", "-Upostgres", "-d", database.unwrap_or("postgres"), "-c", sql, "-h"])
                .arg(self.folder.path())
                .output(),
            Kind::Mariadb => Command::new("mariadb")
                .args(["--no-defaults", "-N", "-e", sql, "-S"])
                .arg(self.socket())
                .args(database)
                .output(),
        };
        let output = output.context("can't run the database's client")?;
        ensure!(output.status.success(), "{sql:.60}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(output.stdout)
    }

    /// Commits one transaction, which replaces some rows and changes another.
    fn write(&self) -> Result<()> {
        let first = fastrand::u32(..ROWS);
        let (last, body) = (first + fastrand::u32(..20), || format!("repeat('{:x}', 40)", fastrand::u64(..)));
        let rows = Vec::from_iter((first..=last).map(|id| format!("({id}, {})", body()))).join(", ");
        let sql = format!(
            "begin; delete from items where id between {first} and {last} + 2; insert into items values {rows}; \
             update items set body = {} where id = {}; commit",
            body(),
            fastrand::u32(..ROWS)
        );
        self.ask(Some(LIVE), &sql).map(drop)
    }

    fn digest(&self, database: &str) -> Result<String> {
        let rows = self.ask(Some(database), "select id, body from items order by id")?;
        Ok(blake3::hash(&rows).to_hex()[..32].to_owned())
    }
}

impl Drop for Server {
    /// PostgreSQL takes its other processes with it only if it is told to end.
    fn drop(&mut self) {
        let _ =
            self.process.signal(Signal::QUIT).and_then(|()| self.process.wait_for(Duration::from_secs(30)));
    }
}

/// Debian keeps each version's programs out of the path.
fn postgresql_programs() -> Result<PathBuf> {
    let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    versions.map(|version| version.path().join("bin")).max().context("install PostgreSQL")
}
