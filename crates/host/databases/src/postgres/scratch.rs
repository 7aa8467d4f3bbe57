//! A server of Cairn's own, which recovers a base and replays the WAL.
//!
//! It runs under a user id that owns nothing else, since the WAL can name a live tablespace's folder.

use std::{
    collections::BTreeSet,
    fs::{self, File, Permissions},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use cairn_core::{Context, Result, ensure, error};
use rustix::process::Signal;

use super::{
    Client, Session, files, literal, name,
    wal::{lsn_of, open_segment, parse_lsn},
};
use crate::{
    layout::{self, Database, Position},
    restore::{Export, Origin},
    work::{self, Daemon, Work},
};

/// The live server's own, which would have this one archive its WAL or follow a primary.
const SETTINGS_OF_LIVE: &str = "postgresql.auto.conf";
const DROPPING: &str = "it was being dropped at that time";
const SPARE: &str = "cairn-spare";
const OPTIONS: [&str; 13] = [
    "--listen_addresses=",
    "--port=5432",
    "--hot_standby=off",
    "--fsync=off",
    "--autovacuum=off",
    "--max_logical_replication_workers=0",
    "--dynamic_shared_memory_type=mmap",
    "--allow_in_place_tablespaces=on",
    "--restore_command=false",
    "--recovery_target_action=promote",
    "--recovery_target_inclusive=off",
    "--recovery_prefetch=off",
    "--jit=off",
];

/// What a database's dump doesn't say, or says only inside.
#[derive(Default)]
pub struct Particulars {
    /// The name that the dump gives it.
    pub dumped_as: String,
    pub owner: String,
    pub allows_connections: bool,
    /// The roles that its objects name.
    pub roles: Vec<String>,
    /// Each with its schema.
    pub extensions: Vec<(String, String)>,
    pub has_materialized_views: bool,
}

/// Dumps the `wanted` database, or each and the roles. `staging` gives the name that each is to be loaded under.
pub fn export(
    origin: &Origin,
    wanted: Option<&str>,
    work: &Work,
    staging: impl Fn(&str) -> String,
) -> Result<(Vec<Export>, Option<Vec<u8>>)> {
    let mut scratch = Scratch::recover(origin, wanted, work, None)?;
    // By then another database may have taken its name, as after a restore.
    if wanted.is_some_and(|wanted| {
        scratch.databases.iter().any(|(name, id)| name == wanted && !scratch.fetched.contains(id))
    }) {
        drop(scratch);
        scratch = Scratch::recover(origin, None, work, None)?;
    }
    let (Scratch { client, databases, .. }, folder) = (&scratch, work.folder("dumps")?);
    let is_wanted =
        |name: &str| wanted.map_or(!layout::is_copy(name) && name != "template0", |wanted| wanted == name);
    let mut session = match wanted {
        Some("template1") => client.open_at("postgres")?,
        Some(_) => client.open_at("template1")?,
        None => client
            .open()?
            .run(&format!("CREATE DATABASE {} TEMPLATE template0", name(SPARE)))
            .and_then(|()| client.open_at(SPARE))?,
    };
    let mut exports = Vec::new();
    for (database, id) in
        databases.iter().filter(|(name, id)| is_wanted(name) && !scratch.unsaved.contains(id))
    {
        let mut export = Export::new(database, folder.join(id));
        export.particulars =
            particulars(client, &mut session, (database, id), &staging(database)).or_else(|cause| {
                export.failure = Some(cause);
                session.run("SELECT").map(|()| Particulars::default())
            })?;
        let mut dump = client.command("pg_dump");
        dump.args([
            "--format=custom",
            "--compress=0",
            "--create",
            "--no-sync",
            "--dbname",
            &export.particulars.dumped_as,
        ]);
        export.failure = export.failure.or_else(|| work::output(dump.arg("--file").arg(&export.file)).err());
        exports.push(export);
    }
    for database in &scratch.dropping {
        exports.push(Export {
            failure: Some(error!(Invalid, "{DROPPING}")),
            ..Export::new(database, PathBuf::new())
        });
    }
    Ok((exports, wanted.is_none().then(|| roles_of(client, SPARE)).transpose()?))
}

fn particulars(
    client: &Client,
    session: &mut Session,
    (database, id): (&str, &str),
    dumped_as: &str,
) -> Result<Particulars> {
    let (owner, allows_connections) = session
        .row("pg_get_userbyid(datdba), datallowconn", &format!("FROM pg_database WHERE oid = {id}"))?;
    let roles = session.rows::<(String,)>(
        "rolname",
        &format!(
            "FROM pg_roles WHERE oid IN (SELECT refobjid FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass
                AND (dbid = {id} OR classid = 'pg_database'::regclass AND objid = {id}))"
        ),
    )?;
    // The dump then makes the database under this name, with all of its own settings and grants.
    session.run(&format!(
        "ALTER DATABASE {0} RENAME TO {1}; ALTER DATABASE {1} ALLOW_CONNECTIONS true",
        name(database),
        name(dumped_as)
    ))?;
    let mut inside = client.open_at(dumped_as)?;
    let extensions =
        inside.rows("extname, nspname", "FROM pg_extension JOIN pg_namespace n ON n.oid = extnamespace")?;
    let (has_materialized_views,) = inside.row("EXISTS (SELECT FROM pg_matviews WHERE ispopulated)", "")?;
    Ok(Particulars {
        dumped_as: dumped_as.into(),
        owner,
        allows_connections,
        roles: roles.into_iter().map(|row| row.0).collect(),
        extensions,
        has_materialized_views,
    })
}

/// A script that gives each role its attributes, and makes those that are missing.
pub fn roles_of(client: &Client, database: &str) -> Result<Vec<u8>> {
    let names = client
        .open_at(database)?
        .rows::<(String, String)>("quote_ident(rolname), rolname", "FROM pg_roles")?;
    let script = work::output(client.command("pg_dumpall").args(["--roles-only", "--database", database]))?;
    let mut script =
        String::from_utf8(script).map_err(|_| error!(Invalid, "a role's name or comment isn't UTF-8"))?;
    for (quoted, role) in names {
        script = script.replacen(
            &format!("\nCREATE ROLE {quoted};\n"),
            &format!("\n{};\n", making_role(&role)),
            1,
        );
    }
    Ok(script.into())
}

/// It leaves a role that exists as it is.
pub fn making_role(role: &str) -> String {
    let making = literal(&format!("CREATE ROLE {}", name(role)));
    format!(
        "DO {}",
        literal(&format!(
            "BEGIN IF to_regrole({}) IS NULL THEN EXECUTE {making}; END IF; END",
            literal(&name(role))
        ))
    )
}

/// Leaves a data folder of the whole server in `data`, and returns what that lacks.
pub fn recover_into(origin: &Origin, work: &Work, data: &Path) -> Result<Vec<String>> {
    let ids = work::ids_of(&origin.manifest.user)?;
    let Scratch { client, daemon, databases, unsaved, dropping, .. } =
        Scratch::recover(origin, None, work, Some(data))?;
    for (database, _) in databases.iter().filter(|(_, id)| unsaved.contains(id)) {
        client.open()?.run(&format!("DROP DATABASE {}", name(database)))?;
    }
    daemon.stop(Signal::INT)?;
    fs::rename(data.join(format!("{SETTINGS_OF_LIVE}.live")), data.join(SETTINGS_OF_LIVE)).ok();
    work::give(data, ids)?;
    Ok(dropping.iter().map(|name| format!("the database {name:?}, as {DROPPING}")).collect())
}

struct Scratch {
    client: Client,
    daemon: Daemon,
    /// Their names and ids, at the end of the recovery.
    databases: Vec<(String, String)>,
    /// The names of those that are half dropped then.
    dropping: Vec<String>,
    data: PathBuf,
    /// The ids of those that were fetched, and of those that the base lacks.
    fetched: BTreeSet<String>,
    unsaved: BTreeSet<String>,
}

impl Scratch {
    /// A recovery to a time stops only at the next commit, and `DROP DATABASE` does its harm before it commits.
    fn recover(origin: &Origin, only: Option<&str>, work: &Work, data: Option<&Path>) -> Result<Self> {
        let scratch = Self::recover_before(origin, only, work, data, None)?;
        let said = scratch.daemon.said();
        let stop =
            said.split_once("redo done at ").and_then(|(_, rest)| parse_lsn(rest.split_whitespace().next()?));
        if scratch.dropping.is_empty() || origin.replay.is_none() || stop.is_none() {
            return Ok(scratch);
        }
        let first = scratch.data.clone();
        drop(scratch);
        fs::remove_dir_all(first)?;
        Self::recover_before(origin, only, work, data, stop)
    }

    /// With `stop`, it ends just after the last commit before that place in the WAL.
    fn recover_before(
        origin: &Origin,
        only: Option<&str>,
        work: &Work,
        data: Option<&Path>,
        stop: Option<u64>,
    ) -> Result<Self> {
        let Origin { manifest, replay, .. } = origin;
        let own = work.folder("postgres")?;
        let data = data.map_or(own.join("data"), Into::into);
        // A session needs another database than the one that it renames.
        let other = if only == Some("template1") { "postgres" } else { "template1" };
        let is_needed = |name: &str| only.is_none_or(|only| name == only || name == other);
        let (needed, absent): (Vec<_>, Vec<_>) =
            manifest.databases.iter().partition(|(name, it)| it.is_saved() && is_needed(name));
        fetch(origin, &needed, &absent, &data)?;
        let mut options = Vec::from_iter(manifest.options.iter().cloned().chain(OPTIONS.map(String::from)));
        // The WAL also changes the databases that aren't here. Cairn has checked every page of those that are.
        options.extend((!absent.is_empty()).then(|| "--ignore_invalid_pages=on".into()));
        let last_file = replay.iter().flat_map(|replay| replay.pieces.last()).map(|piece| &piece.file).next();
        let last_file = last_file.or(manifest.position.as_ref().map(|position| &position.file));
        let timeline = last_file.and_then(|file| u32::from_str_radix(file.get(..8)?, 16).ok()).unwrap_or(1);
        options.push(format!("--recovery_target_timeline={timeline}"));
        // The server refuses to start if the WAL ends before this time, or before the files are consistent.
        let target = replay.as_ref().map(|replay| cairn_units::rfc3339(replay.target).replace('Z', "+00"));
        options.extend(match stop {
            Some(stop) => Some(format!("--recovery_target_lsn={}", after_last_commit(origin, &data, stop)?)),
            None => target.map(|time| format!("--recovery_target_time={time}")),
        });
        for (file, text) in [("config", ""), ("hba", "local all all trust\n"), ("ident", "")] {
            fs::write(own.join(file), text)?;
            options.push(format!("--{file}_file={}", own.join(file).display()));
        }
        let id = 0x7000_0000
            + u32::from_str_radix(&crate::random_hex(3), 16).expect("those are hexadecimal digits");
        [&own, &data].into_iter().try_for_each(|folder| work::give(folder, (id, id)))?;
        ensure!(
            manifest.program.exists(),
            NotFound,
            "this backup needs PostgreSQL {} at {:?}; install it",
            manifest.server_version,
            manifest.program
        );
        let mut command = work::command_as(&manifest.program, (id, id), "QUIT");
        command.arg("-D").arg(&data).arg("-k").arg(&own).args(options);
        let mut daemon = Daemon::start(command, &own.join("log"), Signal::QUIT)?;
        let (programs, user) = (manifest.program.with_file_name(""), Some(manifest.user.clone()));
        let client = Client {
            programs,
            ids: (0, 0),
            host: own.to_string_lossy().into(),
            port: "5432".into(),
            user,
            password: None,
        };
        let is_ready = || {
            fs::read_to_string(data.join("postmaster.pid"))
                .is_ok_and(|text| text.lines().nth(7).is_some_and(|it| it.trim() == "ready"))
        };
        daemon
            .until(|| Ok((is_ready() && !data.join("recovery.signal").exists()).then_some(())))
            .context(|| "can't recover the backup")?;
        let mut tries = 0..100;
        let databases = daemon.until(|| match client.open_at(other).or_else(|_| client.open()) {
            // It ends its recovery with a checkpoint.
            Err(cause) if cause.message.contains("the database system is") || tries.next().is_some() => {
                Ok(None)
            }
            session => session?.databases().map(Some),
        })?;
        let mut session = client.open_at(other).or_else(|_| client.open())?;
        let dropping = session
            .rows::<(String,)>("datname", "FROM pg_database WHERE datconnlimit = -2")?
            .into_iter()
            .map(|row| row.0);
        let dropping =
            dropping.filter(|name| only.map_or(!layout::is_copy(name), |only| name == only)).collect();
        let ids = |all: &[(&String, &Database)], keep: fn(&Database) -> bool| {
            all.iter().filter(|(_, it)| keep(it)).map(|(_, it)| it.folder.clone()).collect()
        };
        Ok(Self {
            client,
            daemon,
            databases,
            dropping,
            data,
            fetched: ids(&needed, |_| true),
            unsaved: ids(&absent, |it| it.failure.is_some()),
        })
    }
}

/// Each run of the log's job ends with a commit, so only the last run's pieces can have a later one. `data` has the WAL.
fn after_last_commit(Origin { manifest, replay, .. }: &Origin, data: &Path, stop: u64) -> Result<String> {
    let (wal, base) = (data.join("pg_wal"), manifest.position.clone().unwrap_or_default());
    let (segment_bytes, pieces) =
        (fs::metadata(wal.join(&base.file))?.len(), replay.iter().flat_map(|it| &it.pieces));
    let (last, timeline_of) =
        (pieces.clone().next_back(), |file: &str| u32::from_str_radix(file.get(..8)?, 16).ok());
    let timeline = timeline_of(last.map_or(&base.file, |last| &last.file));
    let run = pieces.filter(|piece| {
        last.is_some_and(|last| last.before == piece.before) && timeline_of(&piece.file) == timeline
    });
    let first = run.map(|piece| Position { file: piece.file.clone(), offset: piece.from }).take(1);
    let start = first
        .chain([base])
        .map(|position| lsn_of(&position, segment_bytes))
        .max()
        .unwrap_or_default()
        .min(stop);
    let text = |lsn: u64| format!("{:X}/{:X}", lsn >> 32, lsn & 0xffff_ffff);
    if start == stop {
        return Ok(text(stop));
    }
    let mut command = work::command_as(manifest.program.with_file_name("pg_waldump"), (0, 0), "TERM");
    command.args([
        "--rmgr=Transaction",
        "--timeline",
        &timeline.unwrap_or(1).to_string(),
        "--start",
        &text(start),
        "--end",
        &text(stop),
    ]);
    let records = work::output(command.arg("--path").arg(wal)).context(|| "can't find the last commit")?;
    let records = String::from_utf8_lossy(&records);
    let commits = records.lines().filter(|line| line.contains(", desc: COMMIT"));
    let places = commits.filter_map(|line| parse_lsn(line.split_once(", lsn: ")?.1.split(',').next()?));
    Ok(text(places.filter(|&lsn| lsn < stop).max().map_or(start, |lsn| lsn + 1)))
}

/// Fills `data` with the server's own files, those of the `needed` databases, and the WAL.
fn fetch(
    Origin { base, manifest, replay }: &Origin,
    needed: &[(&String, &Database)],
    absent: &[(&String, &Database)],
    data: &Path,
) -> Result<()> {
    let saved = |file: &str| Path::new(layout::FOLDER).join(file);
    if let Some(volume) = &manifest.volume {
        let is_absent = |id: &Path| absent.iter().any(|(_, it)| !it.is_gone && id == Path::new(&it.folder));
        let databases = base.names_in(&volume.join("base"))?.into_iter().filter(|(id, _)| !is_absent(id));
        let others = base
            .names_in(volume)?
            .into_iter()
            .map(|(name, _)| name)
            .filter(|name| name != "base" && name != "log");
        base.fetch(
            volume,
            &Vec::from_iter(others.chain(databases.map(|(id, _)| Path::new("base").join(id)))),
            data,
        )?;
    } else {
        base.unpack_file(&saved(layout::SERVER_FILES), |name| Some(data.join(name)))?;
        for (name, database) in needed {
            base.unpack_file(&layout::path_of(name), |file| {
                Some(data.join(files::place_in_database(file, &database.folder)?))
            })?;
        }
    }
    base.unpack_file(&saved(layout::LAST_FILES), |name| Some(data.join(name)))?;
    let folders = absent.iter().map(|(_, it)| Path::new("base").join(&it.folder));
    for folder in folders.chain(files::EMPTIED.map(PathBuf::from)).chain(["pg_wal/archive_status".into()]) {
        fs::create_dir_all(data.join(folder))?;
    }
    // The server would otherwise write zeros up to each page that the WAL changes.
    for (file, size) in absent.iter().flat_map(|(_, it)| &it.large_files) {
        fs::create_dir_all(data.join(file.parent().unwrap_or(file)))?;
        File::options().write(true).create(true).truncate(false).open(data.join(file))?.set_len(*size)?;
    }
    if let Some(replay) = replay {
        let (wal, last) = (data.join("pg_wal"), manifest.position.clone().unwrap_or_default().file);
        let segment_bytes = File::open(wal.join(last))?.metadata()?.len();
        for piece in &replay.pieces {
            replay
                .snapshot
                .copy(&piece.path(), &mut open_segment(&wal, &piece.file, piece.from, segment_bytes)?)?;
        }
        replay.heads.iter().try_for_each(|(file, text)| fs::write(wal.join(file), text))?;
    }
    fs::rename(data.join(SETTINGS_OF_LIVE), data.join(format!("{SETTINGS_OF_LIVE}.live"))).ok();
    fs::write(data.join("recovery.signal"), "")?;
    Ok(fs::set_permissions(data, Permissions::from_mode(0o700))?)
}
