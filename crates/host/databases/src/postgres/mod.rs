//! PostgreSQL. A [`base`] is the server's [`files`], with the [`wal`] that makes them consistent, so it takes no lock in any
//! database. On the way back a [`scratch`] server recovers those, `pg_dump` takes each database out of it, and `pg_restore`
//! loads that under another name to be [`switch`]ed in.

mod base;
mod files;
mod scratch;
mod switch;
mod wal;

use std::{
    fs::File,
    io::{BufRead, BufReader, Read, Seek, Write},
    path::{Path, PathBuf},
    process::{Child, ChildStdout, Command, Stdio},
};

use cairn_core::{Context, Result, ensure, error};
use serde::{Deserialize, de::DeserializeOwned};

pub(crate) use self::{
    base::Base,
    scratch::{Particulars, export, recover_into},
    switch::Live,
    wal::Slot,
};
use crate::{Server, work};

/// No setting of a database or a role may stop these sessions, or make them find a customer's function.
const OPTIONS: &str = "-c search_path=pg_catalog -c statement_timeout=0 -c lock_timeout=0 -c idle_session_timeout=0 \
    -c idle_in_transaction_session_timeout=0 -c default_transaction_read_only=off -c standard_conforming_strings=on \
    -c synchronous_commit=local";

/// The sockets of the servers that Debian's tools know, and that aren't running.
pub fn stopped_clusters() -> Result<Vec<PathBuf>> {
    #[derive(Deserialize)]
    struct Cluster {
        socketdir: PathBuf,
        port: serde_json::Value,
        running: u8,
    }
    const LISTER: &str = "/usr/bin/pg_lsclusters";
    if !Path::new(LISTER).exists() {
        return Ok(Vec::new());
    }
    let listed = work::output(Command::new(LISTER).arg("--json")).context(|| LISTER)?;
    let all: Vec<Cluster> =
        serde_json::from_slice(&listed).map_err(|cause| error!(Io, "{LISTER}: {cause}"))?;
    let socket = |Cluster { socketdir, port, .. }: &Cluster| {
        let folder = socketdir.strip_prefix("/var").ok().filter(|it| it.starts_with("run"));
        let folder = folder.map_or(socketdir.clone(), |rest| Path::new("/").join(rest));
        folder.join(format!(".s.PGSQL.{}", port.to_string().trim_matches('"')))
    };
    Ok(all.iter().filter(|cluster| cluster.running == 0).map(socket).collect())
}

/// How to run the server's own client programs.
#[derive(Clone)]
pub(crate) struct Client {
    programs: PathBuf,
    ids: (u32, u32),
    host: String,
    port: String,
    user: Option<String>,
    password: Option<String>,
}

impl Client {
    /// As the server's own user, whom it knows by the socket.
    fn of(server: &Server) -> Self {
        let socket = server.socket.to_string_lossy();
        let (host, port) = socket.rsplit_once("/.s.PGSQL.").unwrap_or_default();
        let (programs, ids) = (server.program.with_file_name(""), (server.uid, server.gid));
        Self { programs, ids, host: host.into(), port: port.into(), user: None, password: None }
    }

    /// A session may outlive the thread that began it, and ends with its input.
    fn command(&self, program: &str) -> Command {
        let mut command = work::command_as(
            self.programs.join(program),
            self.ids,
            if program == "psql" { "clear" } else { "TERM" },
        );
        command.args(["--no-password", "--host", &self.host, "--port", &self.port]);
        command.envs([("PGOPTIONS", OPTIONS), ("PGAPPNAME", "cairn"), ("PGCONNECT_TIMEOUT", "30")]);
        command.envs(
            self.user
                .iter()
                .map(|user| ("PGUSER", user))
                .chain(self.password.iter().map(|it| ("PGPASSWORD", it))),
        );
        command
    }

    /// `database` is one of the server's own or of Cairn's, so its name is plain.
    fn open_at(&self, database: &str) -> Result<Session> {
        let (mut command, said) = (self.command("psql"), tempfile::tempfile()?);
        // Names then pass unconverted, whichever encoding each was written in.
        command.env("PGCLIENTENCODING", "SQL_ASCII").args([
            "-XAtq",
            "-v",
            "ON_ERROR_STOP=1",
            "--dbname",
            database,
        ]);
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(said.try_clone()?).spawn()?;
        let output = BufReader::new(child.stdout.take().expect("it is piped"));
        let mut session = Session { child, output, said, end: crate::random_hex(8) };
        let version = session.text("SHOW server_version_num")?;
        ensure!(
            version.parse().is_ok_and(|number: u32| number >= 150_000),
            Invalid,
            "this server is version {version}, and the job needs PostgreSQL 15 or later; save it with `dump` or `snapshot`"
        );
        Ok(session)
    }

    /// A session in `template1` keeps others from making databases, so that is the second choice.
    fn open(&self) -> Result<Session> {
        self.open_at("postgres").or_else(|cause| self.open_at("template1").map_err(|_| cause))
    }
}

/// A `psql`, which ends at its first error.
pub(crate) struct Session {
    child: Child,
    output: BufReader<ChildStdout>,
    said: File,
    /// The line that follows each answer.
    end: String,
}

impl Session {
    fn text(&mut self, sql: &str) -> Result<String> {
        self.bytes(sql.as_bytes()).map(|bytes| String::from_utf8_lossy(&bytes).trim_end().into())
    }

    fn bytes(&mut self, sql: &[u8]) -> Result<Vec<u8>> {
        let (input, mut answer) = (self.child.stdin.as_mut().expect("it is piped"), Vec::new());
        // If it has ended, its complaint says why.
        input.write_all(&[sql, format!(";\n\\echo {}\n", self.end).as_bytes()].concat()).ok();
        loop {
            let start = answer.len();
            if self.output.read_until(b'\n', &mut answer)? == 0 {
                let mut said = Vec::new();
                self.said.rewind().and_then(|()| self.said.read_to_end(&mut said))?;
                return Err(error!(Io, "PostgreSQL says: {}", work::last_lines(&said)));
            }
            if answer[start..].trim_ascii_end() == self.end.as_bytes() {
                answer.truncate(start);
                return Ok(answer);
            }
        }
    }

    fn run(&mut self, sql: &str) -> Result<()> {
        self.text(sql).map(drop)
    }

    /// Each row is made of the values of `columns`, as a tuple.
    fn rows<T: DeserializeOwned>(&mut self, columns: &str, rest: &str) -> Result<Vec<T>> {
        let json =
            self.text(&format!("SELECT coalesce(json_agg(json_build_array({columns})), '[]') {rest}"))?;
        serde_json::from_str(&json)
            .map_err(|cause| error!(Io, "PostgreSQL's answer can't be understood: {cause}"))
    }

    fn row<T: DeserializeOwned>(&mut self, columns: &str, rest: &str) -> Result<T> {
        self.rows(columns, rest)?.pop().ok_or_else(|| error!(Io, "PostgreSQL has no answer for {columns}"))
    }

    /// Each with its id, which names its folder. One that is half dropped is left out.
    fn databases(&mut self) -> Result<Vec<(String, String)>> {
        self.rows("datname, oid::text", "FROM pg_database WHERE datconnlimit <> -2")
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.child.stdin = None;
        self.child.wait().ok();
    }
}

fn name(text: &str) -> String {
    format!("\"{}\"", text.replace('"', "\"\""))
}

fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
