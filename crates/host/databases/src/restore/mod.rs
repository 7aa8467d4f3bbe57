//! The way back. A restore [chooses](choice) a base, turns it into a dump of each database, loads those beside the [`live`] ones, and
//! has the server swap them. What it replaces stays in the server under another name, so that it can be undone.

mod choice;
mod live;
pub mod record;

use std::{
    fs::File,
    path::{Path, PathBuf},
};

use cairn_core::{Context, Error, ErrorCode, Result, Timestamp, ensure, error, escape_path};
use serde::{Deserialize, Serialize};

pub use self::choice::Series;
use self::{
    live::Live,
    record::{Record, Swap},
};
use crate::{
    Kind, Server, State, Store,
    layout::{self, Manifest},
    log::Replay,
    mariadb, postgres,
    store::Opened,
    work::{self, Work},
};

/// If the log doesn't fit one base, an earlier one may do.
const MOST_BASES_TRIED: usize = 3;

/// Which snapshots may be used.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Source {
    pub host: Option<String>,
    pub server: Option<String>,
    pub machine: Option<String>,
    /// The names that this machine's backups were made under.
    pub own_machines: Vec<String>,
    /// The start of a base's id.
    pub snapshot: Option<String>,
    /// For a customer: only this machine's bases that began after this.
    pub since: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Target {
    /// With all that was committed before this second.
    Time(Timestamp),
    /// The last whole second of the saved log.
    Latest,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Request {
    pub source: Source,
    /// `None` is the whole server.
    pub database: Option<String>,
    pub to: Option<Target>,
    /// Another name for the database.
    pub name: Option<String>,
    /// The socket of another server.
    pub into: Option<PathBuf>,
    /// A new folder for the whole server's files, in place of a live server.
    pub folder: Option<PathBuf>,
    /// The customer's user or role.
    pub user: Option<String>,
    /// A new one is drawn if it has none.
    pub id: Option<String>,
    pub state_dir: PathBuf,
    pub scratch: Option<PathBuf>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Restored {
    /// For an undo. A restore into a folder has none.
    pub id: Option<String>,
    pub snapshot: Option<String>,
    /// The moment that the data is from, as RFC 3339 writes it.
    pub time: Option<String>,
    pub databases: Vec<RestoredDatabase>,
    /// The restore is whole only if this is empty.
    pub lacks: Vec<String>,
    pub notes: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RestoredDatabase {
    pub name: String,
    /// The database that has what this one had before.
    pub kept_as: Option<String>,
}

/// A base, and the log that leads on from it.
pub(crate) struct Origin {
    pub base: Opened,
    pub manifest: Manifest,
    pub replay: Option<Replay>,
}

/// A dump of one database, in the scratch folder.
pub(crate) struct Export {
    pub name: String,
    pub file: PathBuf,
    /// Why the file is of no use.
    pub failure: Option<Error>,
    pub lacks: Vec<String>,
    pub particulars: postgres::Particulars,
}

impl Export {
    pub fn new(name: &str, file: PathBuf) -> Self {
        Self { name: name.into(), file, failure: None, lacks: Vec::new(), particulars: Default::default() }
    }
}

/// What a process is asked to do.
#[derive(Clone, Serialize, Deserialize)]
pub enum Errand {
    Restore(Box<Request>),
    /// Puts back what the restore `id` has replaced. This is a restore too, and can itself be undone as `new_id`.
    Undo {
        state_dir: PathBuf,
        id: String,
        user: Option<String>,
        new_id: String,
    },
}

impl Errand {
    pub fn carry_out(self, store: &Store) -> Result<Restored> {
        ensure!(rustix::process::geteuid().is_root(), Denied, "only root can restore databases");
        match self {
            Self::Restore(request) => restore(store, &request),
            Self::Undo { state_dir, id, user, new_id } => undo(&state_dir, &id, user.as_deref(), new_id),
        }
    }
}

pub fn new_id() -> String {
    crate::random_hex(4)
}

/// Fails unless the database and the user or role can be a customer's.
pub fn check_customers(server: &Server, database: &str, user: &str) -> Result<()> {
    let own: &[_] = match server.kind {
        Kind::Mariadb => &[mariadb::SYSTEM, "sys", "information_schema", "performance_schema"],
        Kind::Postgresql => &["postgres", "template0", "template1"],
    };
    let is_own = own.iter().any(|name| name.eq_ignore_ascii_case(database)) || layout::is_copy(database);
    ensure!(!is_own, Invalid, "{database:?} belongs to the server or to Cairn, and can't be a customer's");
    Live::open(server)?.check_user(user)
}

fn restore(store: &Store, request: &Request) -> Result<Restored> {
    let database = request.database.as_deref();
    let series = Series::choose(store, &request.source, database)?;
    let kind = series.newest().kind;
    for name in request.database.iter().chain(&request.name) {
        let is_fit = !name.is_empty() && name.len() < if kind == Kind::Mariadb { 193 } else { 64 };
        ensure!(is_fit && !layout::is_copy(name), Invalid, "no database can be restored as {name:?}");
        let is_fixed = if kind == Kind::Mariadb {
            ["sys", "performance_schema", "information_schema"].contains(&&**name)
        } else {
            name == "template0"
        };
        ensure!(!is_fixed, Invalid, "{name} is the same in every server, and can't be restored");
    }
    let is_renamed = request.name.as_deref().is_some_and(|name| Some(name) != database);
    ensure!(
        !is_renamed || request.name.as_deref() != Some(mariadb::SYSTEM),
        Invalid,
        "no other database can take the place of `mysql`"
    );
    let mut origins = series.origins(store, database, request.to)?.take(MOST_BASES_TRIED).peekable();
    let socket = request.into.as_ref().unwrap_or(&series.newest().socket);
    let server = request.folder.is_none().then(|| Server::at(kind, socket)).transpose()?;
    let work = Work::new(&work::scratch_or_default(request.scratch.as_deref()))?;
    loop {
        let origin = origins.next().expect("there is one, or the last has ended the loop")?;
        let restored = match (&server, &request.folder) {
            (Some(server), _) => into_server(server, &origin, request, &work),
            (None, folder) => into_folder(kind, &origin, folder.as_deref().expect("it has no server"), &work),
        };
        match restored {
            Err(cause) if cause.code == ErrorCode::Stale && origins.peek().is_some() => {
                tracing::info!(%cause, "trying an earlier base")
            }
            restored => {
                let time = Some(cairn_units::rfc3339(
                    origin.replay.as_ref().map_or(origin.manifest.ended, |replay| replay.target),
                ));
                let mut restored =
                    Restored { snapshot: Some(origin.base.id().to_string()), time, ..restored? };
                let wanted = |name: &str| database.map_or(!layout::is_copy(name), |wanted| wanted == name);
                for (name, saved) in origin.manifest.databases.iter().filter(|(name, _)| wanted(name)) {
                    restored.lacks.extend(
                        saved
                            .failure
                            .iter()
                            .map(|cause| format!("the database {name:?}, which wasn't saved: {cause}")),
                    );
                    restored.lacks.extend(saved.lacks.iter().map(|lack| format!("in {name:?}, {lack}")));
                }
                restored.lacks.sort();
                restored.lacks.dedup();
                return Ok(restored);
            }
        }
    }
}

/// The folder appears only once it is whole.
fn into_folder(kind: Kind, origin: &Origin, folder: &Path, work: &Work) -> Result<Restored> {
    let folder = std::path::absolute(folder)?;
    ensure!(
        folder.symlink_metadata().is_err(),
        Invalid,
        "{} exists; name a new folder",
        escape_path(&folder)
    );
    let beside = Work::new(folder.parent().unwrap_or(&folder))?;
    let data = beside.folder("data")?;
    let lacks = match kind {
        Kind::Mariadb => mariadb::recover_into(origin, work, &data)?,
        Kind::Postgresql => postgres::recover_into(origin, work, &data)?,
    };
    rustix::fs::syncfs(File::open(&data)?).map_err(std::io::Error::from)?;
    let (here, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::NOREPLACE);
    rustix::fs::renameat_with(here, &data, here, &folder, flags)
        .map_err(std::io::Error::from)
        .context(|| escape_path(&folder))?;
    File::open(folder.parent().unwrap_or(&folder))?.sync_all()?;
    Ok(Restored { lacks, ..Restored::default() })
}

fn into_server(server: &Server, origin: &Origin, request: &Request, work: &Work) -> Result<Restored> {
    let (id, wanted) = (request.id.clone().unwrap_or_else(new_id), request.database.as_deref());
    let (mut live, mut restored) = (Live::open(server)?, Restored::default());
    request.user.iter().try_for_each(|user| live.check_user(user))?;
    let name_of = |database: &str| request.name.as_deref().unwrap_or(database).to_owned();
    let staging = |database: &str| layout::name_of_copy(&name_of(database), "new", &id);
    let (mut exports, roles) = match server.kind {
        Kind::Mariadb => mariadb::export(origin, wanted, work).map(|exports| (exports, None)),
        Kind::Postgresql => postgres::export(origin, wanted, work, staging),
    }
    // The log has other customers' statements, which its errors may quote.
    .map_err(|cause| {
        match request.user.as_ref().filter(|_| !matches!(cause.code, ErrorCode::NoCluster | ErrorCode::Full))
        {
            Some(_) => {
                tracing::warn!(%cause, "a customer's restore has failed");
                Error {
                    message: "this backup can't be recovered; choose another time, or ask for support".into(),
                    ..cause
                }
            }
            None => cause,
        }
    })?;
    for Export { name, failure, .. } in exports.extract_if(.., |export| export.failure.is_some()) {
        let cause = failure.expect("it was chosen for that");
        ensure!(
            wanted.is_none(),
            Corrupt,
            "the backup's copy of {name:?} can't be read, so try an earlier one: {cause}"
        );
        restored.lacks.push(format!("the database {name:?}, whose copy can't be read: {cause}"));
    }
    ensure!(
        !exports.is_empty(),
        NoSuchPath,
        "there was no database {:?} at that time",
        wanted.unwrap_or_default()
    );
    let swap = |export: &Export| {
        let name = name_of(&export.name);
        Swap {
            staging: staging(&export.name),
            has_next: true,
            kept: layout::name_of_copy(&name, "old", &id),
            name,
            ..Swap::default()
        }
    };
    let next_roles = roles.map(|script| String::from_utf8_lossy(&script).into());
    let swaps = exports.iter().map(swap).collect();
    let mut record =
        Record { id, time: crate::now(), user: request.user.clone(), swaps, next_roles, ..Record::default() };
    let present = live.databases()?;
    if let Some(name) = request.name.as_ref().filter(|name| Some(name.as_str()) != wanted) {
        ensure!(
            !present.contains(name),
            Invalid,
            "the server already has a database {name:?}; choose another name"
        );
    }
    let others = present
        .iter()
        .filter(|name| wanted.is_none() && !layout::is_copy(name) && !record.names().any(|it| it == *name));
    restored.notes.extend(others.map(|name| format!("the database {name:?} is left as it is")));
    let load = |live: &mut Live, record: &mut Record| {
        for export in &exports {
            let at = record
                .swaps
                .iter()
                .position(|swap| swap.name == name_of(&export.name))
                .expect("each has a swap");
            let mut swap = record.swaps[at].clone();
            let notes = match live.stage(record, &mut swap, export, work) {
                // One customer's database mustn't keep all others from coming back.
                Err(cause) if wanted.is_none() && record.swaps.len() > 1 => {
                    live.drop_copy(&swap.staging)?;
                    record.swaps.remove(at);
                    restored
                        .lacks
                        .push(format!("the database {:?}, which is left as it is: {cause}", export.name));
                    continue;
                }
                staged => staged.context(|| format!("database {:?}", export.name))?,
            };
            restored.notes.extend(notes);
            restored.lacks.extend(
                export.lacks.iter().chain(&swap.lacks).map(|lack| format!("in {:?}, {lack}", export.name)),
            );
            record.swaps[at] = swap;
            std::fs::remove_file(&export.file)?;
        }
        Ok(())
    };
    let switched =
        switch(server, &State::open(&request.state_dir, server.kind, &server.socket)?, &mut record, load)?;
    Ok(Restored { lacks: [restored.lacks, switched.lacks].concat(), notes: restored.notes, ..switched })
}

fn undo(state_dir: &Path, id: &str, user: Option<&str>, new_id: String) -> Result<Restored> {
    let mut found = None;
    for state in State::all(state_dir)? {
        found = found.or(state.restores()?.iter().any(|record| record.id == id).then_some(state));
    }
    let unknown = || error!(NotFound, "there is no restore {id:?} that can be undone; see `cairn db list`");
    let state = found.ok_or_else(unknown)?;
    let server = Server::at(state.kind, &state.socket)?;
    state.settle(&server)?;
    state.tidy(&server).ok();
    let earlier =
        state.restores()?.into_iter().find(|record| record.id == id && record.is_done).ok_or_else(unknown)?;
    let back = |swap: Swap| Swap {
        kept: layout::name_of_copy(&swap.name, "old", &new_id),
        name: swap.name,
        staging: swap.kept,
        has_next: swap.existed,
        next: swap.former,
        untouched: swap.untouched,
        ..Swap::default()
    };
    let (swaps, user, undoes) =
        (earlier.swaps.into_iter().map(back).collect(), user.map(Into::into), Some(earlier.id));
    let mut record = Record {
        id: new_id,
        time: crate::now(),
        user,
        undoes,
        swaps,
        next_roles: earlier.former_roles,
        ..Record::default()
    };
    let check = |live: &mut Live, record: &mut Record| {
        let present = live.databases()?;
        ensure!(
            state.restores()?.iter().any(|record| record.id == id),
            NotFound,
            "restore {id} has just been undone"
        );
        let gone = record.swaps.iter().find(|swap| swap.has_next && !present.contains(&swap.staging));
        gone.map_or(Ok(()), |swap| {
            Err(error!(NotFound, "the database {} with the former state has been dropped", swap.staging))
        })
    };
    switch(&server, &state, &mut record, check)
}

/// `load` makes the staging databases.
fn switch(
    server: &Server,
    state: &State,
    record: &mut Record,
    load: impl FnOnce(&mut Live, &mut Record) -> Result<()>,
) -> Result<Restored> {
    state.settle(server)?;
    // That makes room. What fails is tried again, and told, at the end.
    state.tidy(server).ok();
    let busy = || error!(Busy, "another restore is working on this database; try again when it has ended");
    let (claim, mut live) = (state.claim(record.names())?.ok_or_else(busy)?, Live::open(server)?);
    record.write(state)?;
    let switched = load(&mut live, record).and_then(|()| live.prepare(record)).and_then(|()| {
        record.is_switching = true;
        record.write(state)?;
        live.switch(record)
    });
    let settled = Live::open(server).and_then(|mut live| record.settle(state, &mut live));
    match (switched, settled) {
        (_, Ok(true)) => {}
        // Only a log that doesn't fit its base is a reason to try another.
        (Err(cause), Ok(false)) if cause.code == ErrorCode::Stale => {
            return Err(error!(Io, "{cause}; nothing was changed"));
        }
        (Err(cause), Ok(false)) => {
            return Err(Error { message: format!("{cause}; nothing was changed"), ..cause });
        }
        (switched, settled) => {
            let cause =
                switched.and(settled).err().unwrap_or_else(|| error!(Io, "the server hasn't switched"));
            return Err(error!(
                Io,
                "{cause}; the next restore or backup of this server finishes or reverses this one"
            ));
        }
    }
    let mut restored = Restored { id: Some(record.id.clone()), ..Restored::default() };
    for swap in &record.swaps {
        restored
            .lacks
            .extend(live.compare(record, swap)?.iter().map(|lack| format!("in {:?}, {lack}", swap.name)));
        restored.databases.push(RestoredDatabase {
            name: swap.name.clone(),
            kept_as: swap.existed.then(|| swap.kept.clone()),
        });
    }
    drop(claim);
    state.tidy(server).unwrap_or_else(|cause| {
        restored.notes.push(format!("can't clear up after earlier restores: {cause}"))
    });
    Ok(restored)
}
