//! Finds this machine's servers by their processes, wherever their sockets lie.

use std::{
    collections::BTreeSet,
    fmt, fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    str::FromStr,
};

use cairn_core::{Context, Result, ensure, error, escape_path};
use serde::{Deserialize, Serialize};

use crate::work;

/// Any user can run a program of these names, and root must not believe it unasked.
const SERVERS_USERS: [&str; 4] = ["mariadb", "mysql", "postgres", "root"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Mariadb,
    Postgresql,
}

impl FromStr for Kind {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "mariadb" => Ok(Self::Mariadb),
            "postgresql" => Ok(Self::Postgresql),
            _ => Err("write mariadb or postgresql"),
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::Mariadb { "mariadb" } else { "postgresql" })
    }
}

impl Kind {
    /// The tag of a server's snapshots, which gives each server its own series.
    pub fn tag(self, socket: &Path) -> String {
        format!("{self}:{}", socket.display())
    }

    pub(crate) fn of_tag(tag: &str) -> Option<(Self, PathBuf)> {
        let (kind, socket) = tag.split_once(':').filter(|(_, socket)| socket.starts_with('/'))?;
        Some((kind.parse().ok()?, socket.into()))
    }

    fn programs(self) -> [&'static str; 2] {
        if self == Self::Mariadb { ["mariadbd", "mysqld"] } else { ["postgres", "postmaster"] }
    }
}

/// A server that is running. Its socket is its name.
#[derive(Clone, Debug)]
pub struct Server {
    pub kind: Kind,
    pub socket: PathBuf,
    pub(crate) program: PathBuf,
    pub(crate) uid: u32,
    pub(crate) gid: u32,
}

/// A server's socket, and the server or the reason why it can't be saved.
pub type Found = (PathBuf, Result<Server>);

impl Server {
    pub fn at(kind: Kind, socket: &Path) -> Result<Self> {
        find(kind, &[socket.into()])?.pop().expect("each named socket has an answer").1
    }

    pub(crate) fn user_name(&self) -> Option<String> {
        Some(nix::unistd::User::from_uid(self.uid.into()).ok()??.name)
    }
}

/// The servers at the `named` sockets, or else all that share this process's `/run`, which those in containers don't.
pub fn find(kind: Kind, named: &[PathBuf]) -> Result<Vec<Found>> {
    ensure!(rustix::process::geteuid().is_root(), Denied, "only root can save or restore databases");
    let identity = |path: &Path| fs::metadata(path).map(|found| (found.dev(), found.ino())).ok();
    let (mut running, own_run) = (Vec::new(), identity("/run".as_ref()));
    for entry in fs::read_dir("/proc").context(|| "can't list the processes")? {
        let process = entry?.path();
        if !is_main_process(kind, &process) {
            continue;
        }
        // A process that ends meanwhile has no answer to any of these.
        let (Some((uid, gid)), Ok(program), Some(sockets)) =
            (ids_of(&process), fs::read_link(process.join("exe")), sockets_of(&process))
        else {
            continue;
        };
        // An upgrade may have replaced the program since it started.
        let text = program.to_string_lossy();
        let program = PathBuf::from(text.strip_suffix(" (deleted)").unwrap_or(&text));
        let is_here = identity(&process.join("root/run")) == own_run;
        let inside = |socket: &PathBuf| process.join("root").join(socket.strip_prefix("/").unwrap_or(socket));
        let is_ours =
            |socket: &PathBuf| identity(socket).is_some() && identity(socket) == identity(&inside(socket));
        let reachable = Vec::from_iter(sockets.iter().filter(|socket| is_ours(socket)).cloned());
        let socket = reachable.first().or(sockets.first()).cloned().unwrap_or_else(|| process.join("cwd"));
        if !work::is_own(&socket) {
            let socket = socket.canonicalize().unwrap_or(socket);
            running.push((Server { kind, socket, program, uid, gid }, reachable, is_here));
        }
    }
    let at = |socket: &PathBuf| {
        let real = socket.canonicalize().unwrap_or_else(|_| socket.clone());
        let found = running.iter().find(|(_, reachable, _)| reachable.contains(&real));
        let absent = || error!(NotRunning, "no {kind} server listens at {}; start it", escape_path(socket));
        (real.clone(), found.map(|(server, ..)| Server { socket: real, ..server.clone() }).ok_or_else(absent))
    };
    if !named.is_empty() {
        return Ok(named.iter().map(at).collect());
    }
    let judge = |(server, reachable, _): &(Server, Vec<PathBuf>, bool)| {
        let is_trusted = server.user_name().is_some_and(|name| SERVERS_USERS.contains(&&*name));
        let verdict = match () {
            () if reachable.is_empty() => {
                Err(error!(NotRunning, "this server has no socket that can be reached"))
            }
            () if !is_trusted => Err(error!(
                Denied,
                "this server belongs to user {}; name it in the job's `servers` if you trust it, or else in `skip`",
                server.uid
            )),
            () => Ok(server.clone()),
        };
        (server.socket.clone(), verdict)
    };
    let mut found = Vec::from_iter(running.iter().filter(|(.., is_here)| *is_here).map(judge));
    if kind == Kind::Postgresql {
        let stopped = crate::postgres::stopped_clusters()?;
        found.extend(stopped.iter().map(at).filter(|(_, server)| server.is_err()));
    }
    found.sort_by(|one, other| one.0.cmp(&other.0));
    Ok(found)
}

fn field_of(process: &Path, name: &str) -> Option<String> {
    let status = String::from_utf8_lossy(&fs::read(process.join("status")).ok()?).into_owned();
    Some(status.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.into())
}

fn is_main_process(kind: Kind, process: &Path) -> bool {
    let is_server = |process: &Path| {
        fs::read_to_string(process.join("comm")).is_ok_and(|name| kind.programs().contains(&name.trim_end()))
    };
    is_server(process)
        && !field_of(process, "PPid:").is_some_and(|it| is_server(&Path::new("/proc").join(it)))
}

fn ids_of(process: &Path) -> Option<(u32, u32)> {
    Some((field_of(process, "Uid:")?.parse().ok()?, field_of(process, "Gid:")?.parse().ok()?))
}

/// The sockets that it listens at, sorted.
fn sockets_of(process: &Path) -> Option<BTreeSet<PathBuf>> {
    let open = fs::read_dir(process.join("fd")).ok()?.flatten();
    let open = BTreeSet::from_iter(open.filter_map(|entry| fs::read_link(entry.path()).ok()));
    let table = String::from_utf8_lossy(&fs::read(process.join("net/unix")).ok()?).into_owned();
    let listening = |line: &str| {
        let (columns, path) = line.split_at(line.find(" /")?);
        let [_, _, _, "00010000", _, _, inode] = Vec::from_iter(columns.split_whitespace())[..] else {
            return None;
        };
        let path = PathBuf::from(&path[1..]);
        open.contains(Path::new(&format!("socket:[{inode}]"))).then(|| path.canonicalize().unwrap_or(path))
    };
    Some(table.lines().filter_map(listening).collect())
}
