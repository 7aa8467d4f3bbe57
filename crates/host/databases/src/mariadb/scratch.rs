//! A server of Cairn's own, which opens a volume's files and replays the log. It has no network, and touches no live file.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{BufWriter, Write},
    path::{Path, PathBuf},
};

use cairn_core::{Context, ErrorCode, Result, ensure, error};
use rustix::process::Signal;

use super::{
    Login, SYSTEM, Session,
    dump::Dumper,
    literal,
    load::Dump,
    name, names,
    objects::{Object, account},
    relay::{Databases, Relay},
    script::{HIDDEN, lack_of_hidden, making},
};
use crate::{
    Kind,
    layout::{self, Position},
    log,
    restore::{Export, Origin},
    work::{self, Daemon, Work},
};

const USER: &str = "cairn-scratch";
const RELAY_LOG: &str = "relay.000001";
const OPTIONS: [&str; 17] = [
    "--skip-networking",
    "--skip-log-bin",
    "--skip-slave-start",
    "--server-id=4294967295",
    "--event-scheduler=OFF",
    "--max-allowed-packet=1G",
    "--max-heap-table-size=16G",
    "--open-files-limit=65536",
    "--sql-mode=NO_DIR_IN_CREATE",
    "--innodb-flush-log-at-trx-commit=0",
    "--innodb-doublewrite=0",
    "--innodb-buffer-pool-load-at-startup=0",
    "--innodb-buffer-pool-dump-at-shutdown=0",
    "--innodb-use-native-aio=0",
    "--relay-log-purge=0",
    "--slave-transaction-retries=0",
    "--debug-no-sync",
];

/// Writes a dump of the `wanted` database, or of each.
pub fn export(origin: &Origin, wanted: Option<&str>, work: &Work) -> Result<Vec<Export>> {
    let folder = work.folder("dumps")?;
    if origin.manifest.volume.is_none() && origin.replay.is_none() {
        let saved =
            origin.manifest.databases.iter().filter(|(name, it)| it.is_saved() && is_wanted(name, wanted));
        return saved.map(|(name, _)| Ok(Export::new(name, fetch_dump(origin, name, &folder)?))).collect();
    }
    // Another database can bear on this one by a statement, which then fails, by a foreign key, or by a function that a view calls.
    let attempt = |only| dump_from(Scratch::recover(origin, only, work, None)?, origin, wanted, &folder);
    match attempt(wanted) {
        Err(cause) if cause.code == ErrorCode::Stale && wanted.is_some() => attempt(None),
        exported => exported,
    }
}

fn is_wanted(name: &str, wanted: Option<&str>) -> bool {
    wanted.map_or(!layout::is_copy(name), |wanted| wanted == name)
}

fn dump_from(
    mut scratch: Scratch,
    origin: &Origin,
    wanted: Option<&str>,
    folder: &Path,
) -> Result<Vec<Export>> {
    // The server shows a view's usual text only if its definer may read it, and it may not have the accounts.
    if let Some(database) = wanted.filter(|wanted| *wanted != SYSTEM) {
        let asked = format!(
            "SELECT DISTINCT definer FROM information_schema.views WHERE table_schema = {}",
            literal(database)
        );
        for definer in scratch.session.texts(&asked)? {
            let kind = if definer.ends_with('@') { "ROLE" } else { "USER" };
            scratch.session.run(&format!(
                "CREATE {kind} IF NOT EXISTS {0}; GRANT ALL ON *.* TO {0}",
                account(&definer)
            ))?;
        }
    }
    let (mut exports, mut dumper) = (Vec::new(), None);
    let mut present = scratch.session.databases()?;
    // The scratch server's own account is no part of the backup, so it goes before the accounts are dumped.
    present.sort_by_key(|name| name == SYSTEM);
    for database in present.iter().filter(|name| is_wanted(name, wanted) && !scratch.unsaved.contains(*name))
    {
        let mut open = dumper.take().map_or_else(|| Dumper::open(&scratch.login), Ok)?;
        if database == SYSTEM {
            scratch.session.run(&format!("DROP USER IF EXISTS {}@localhost", name(USER)))?;
        }
        let mut export = Export::new(database, folder.join(layout::file_name(database)));
        let mut out = BufWriter::new(File::create(&export.file)?);
        match open.dump(database, &mut out, &|| Ok(())).and_then(|_| Ok(out.flush()?)) {
            Ok(()) => dumper = Some(open),
            Err(cause) if cause.code == ErrorCode::Io => export.failure = Some(cause),
            Err(cause) => return Err(cause),
        }
        let stopped = format!(
            "SELECT name FROM mysql.event WHERE status = 'SLAVESIDE_DISABLED' AND db = {}",
            literal(database)
        );
        for event in scratch.session.texts(&stopped)?.into_iter().filter(|_| origin.replay.is_some()) {
            export.lacks.push(format!(
                "the state of the event {}, which is disabled; enable it if it should run",
                name(&event)
            ));
        }
        export.lacks.extend(
            scratch
                .unmade
                .iter()
                .chain(&scratch.lacks)
                .filter(|(its, _)| its == database)
                .map(|(_, lack)| lack.clone()),
        );
        exports.push(export);
    }
    Ok(exports)
}

/// Leaves a data folder of the whole server in `data`, and returns what that lacks.
pub fn recover_into(origin: &Origin, work: &Work, data: &Path) -> Result<Vec<String>> {
    let Scratch { mut session, daemon, unmade, mut lacks, .. } =
        Scratch::recover(origin, None, work, Some(data))?;
    let asked = "SELECT table_schema, table_name FROM information_schema.tables WHERE table_name REGEXP";
    let hidden = session.rows(&format!("{asked} '^{HIDDEN}'"))?;
    lacks.extend(hidden.into_iter().map(|[database, table]| (database, lack_of_hidden(&table))));
    session.run(&format!("DROP USER IF EXISTS {}@localhost", name(USER)))?;
    session.run("RESET SLAVE ALL")?;
    daemon.stop(Signal::TERM)?;
    Ok(unmade.iter().chain(&lacks).map(|(database, lack)| format!("in {database:?}, {lack}")).collect())
}

fn fetch_dump(origin: &Origin, database: &str, folder: &Path) -> Result<PathBuf> {
    let file = folder.join(layout::file_name(database));
    origin.base.copy(&layout::path_of(database), &mut File::create(&file)?).map(|()| file)
}

struct Scratch {
    login: Login,
    session: Session,
    daemon: Daemon,
    /// The databases that the base lacks, or that weren't fetched.
    unsaved: BTreeSet<String>,
    /// Each is a database, and an object of it that couldn't be made.
    unmade: Vec<(String, String)>,
    /// Likewise, values that it has otherwise than the live server had.
    lacks: Vec<(String, String)>,
}

impl Scratch {
    /// It fails as [`Stale`](ErrorCode::Stale) if `only` that database and its copies aren't enough.
    fn recover(origin: &Origin, only: Option<&str>, work: &Work, data: Option<&Path>) -> Result<Self> {
        let Origin { base, manifest, replay } = origin;
        let is_needed = |name: &str| {
            only.is_none_or(|only| {
                name == only || replay.is_some() && name.starts_with(&layout::start_of_copies(only))
            })
        };
        let needed = Vec::from_iter(
            manifest.databases.iter().filter(|(name, it)| it.failure.is_none() && is_needed(name)),
        );
        let own = work.folder("mariadb")?;
        let (data, ids) = (data.map_or(own.join("data"), Into::into), work::ids_of(&manifest.user)?);
        fs::create_dir_all(&data)?;
        let mut starts = Vec::from_iter(
            needed.iter().filter_map(|(name, it)| Some((it.position.clone()?, name.as_str()))),
        );
        starts.sort_by_key(|(position, _)| log::place(Kind::Mariadb, position));
        let positions: Vec<Position> =
            manifest.position.iter().chain(starts.iter().map(|(position, _)| position)).cloned().collect();
        let relay = replay
            .as_ref()
            .map(|replay| Relay::write(replay, &positions, &own.join(RELAY_LOG)))
            .transpose()?;
        fs::write(
            own.join("relay.index"),
            if relay.is_some() { format!("{}\n", own.join(RELAY_LOG).display()) } else { String::new() },
        )?;
        let password = crate::random_password();
        let user = format!("{}@localhost", name(USER));
        fs::write(
            own.join("first.sql"),
            format!(
                "CREATE OR REPLACE USER {user} IDENTIFIED BY '{password}';\nGRANT ALL ON *.* TO {user} WITH GRANT OPTION;\n"
            ),
        )?;
        if let Some(volume) = &manifest.volume {
            let folders = BTreeSet::from_iter(needed.iter().map(|(_, it)| &*it.folder).chain([
                SYSTEM,
                "performance_schema",
                "sys",
            ]));
            let is_wanted = |(name, is_folder): &(PathBuf, bool)| match is_folder {
                true => name.to_str().is_some_and(|name| folders.contains(name)),
                // These would make it a replica of the live server's primary.
                false => !name.extension().is_some_and(|it| it == "info" || it == "pid" || it == "index"),
            };
            let wanted =
                Vec::from_iter(base.names_in(volume)?.into_iter().filter(is_wanted).map(|(name, _)| name));
            base.fetch(volume, &wanted, &data)?;
        }
        [&own, &data].into_iter().try_for_each(|folder| work::give(folder, ids))?;
        let login = Login::new(&own.join("socket"), USER, Some(password));
        let place = |option: &str, path: &Path| format!("--{option}={}", path.display());
        let files = [place("datadir", &data), place("tmpdir", &own)];
        let start = |more: &[&str]| -> Result<(Session, Daemon)> {
            let mut command = work::command_as(&manifest.program, ids, "KILL");
            command.arg("--no-defaults").args(&files).args(&manifest.options).args(OPTIONS).args(more);
            let own_files = [
                ("socket", "socket"),
                ("pid-file", "pid"),
                ("init-file", "first.sql"),
                ("relay-log", "relay"),
                ("secure-file-priv", ""),
            ];
            command.args(own_files.map(|(option, file)| place(option, &own.join(file))));
            let mut daemon = Daemon::start(command, &own.join("log"), Signal::KILL)?;
            let session = daemon.until(|| match login.open() {
                Err(cause) if cause.code == ErrorCode::NotRunning => Ok(None),
                opened => opened.map(Some),
            })?;
            Ok((session, daemon))
        };
        if manifest.volume.is_none() {
            let mut install = work::command_as("mariadb-install-db", ids, "KILL");
            install.args([
                "--no-defaults",
                "--skip-test-db",
                "--skip-name-resolve",
                "--force",
                "--debug-no-sync",
            ]);
            work::output(install.args(&files).args(&manifest.options))
                .context(|| "can't set up a scratch server")?;
        } else if only.is_some() {
            // This lets recovery pass over the files that weren't fetched. It would also pass over damage, so it ends there.
            let (_, daemon) =
                start(&["--innodb-force-recovery=1"]).map_err(|cause| error!(Stale, "{cause}"))?;
            // It gives up on all new tables once it misses the file of one.
            ensure!(
                !daemon.said().contains("Cannot apply log"),
                Stale,
                "the recovery needs another database's files"
            );
            daemon.stop(Signal::TERM)?;
        }
        let (session, daemon) = start(&[])?;
        let unsaved = manifest
            .databases
            .keys()
            .filter(|name| !needed.iter().any(|(other, _)| other == name))
            .cloned()
            .collect();
        let mut scratch = Self { login, session, daemon, unsaved, unmade: Vec::new(), lacks: Vec::new() };
        if manifest.volume.is_none() {
            let (folder, mut saved) =
                (work.folder("fetched")?, Vec::from_iter(needed.iter().filter(|(_, it)| it.is_saved())));
            saved.sort_by_key(|(name, _)| *name != SYSTEM);
            let mut objects = Vec::new();
            for (database, _) in saved {
                let file = fetch_dump(origin, database, &folder)?;
                objects.extend(
                    scratch
                        .load(database, &file)
                        .context(|| format!("can't load {database:?} into the scratch server"))?,
                );
                fs::remove_file(file)?;
            }
            scratch.make(objects)?;
            ensure!(only.is_none() || scratch.unmade.is_empty(), Stale, "it depends on another database");
        }
        if let Some(relay) = relay {
            let databases = Databases {
                only,
                later: starts.iter().map(|(_, name)| *name).collect(),
                unsaved: &scratch.unsaved,
            };
            relay.apply(&mut scratch.session, &databases, manifest.volume.is_some())?;
            scratch.reload_accounts()?;
            let drawn = "the values that an ALTER TABLE in the log drew at random, which are drawn anew; a later backup has them";
            scratch.lacks.extend(relay.drawing.into_iter().map(|database| (database, drawn.into())));
            let has_parent_elsewhere = |[child, _]: &[String; 2]| Some(&**child) == only;
            ensure!(
                !scratch.session.foreign_keys_across()?.iter().any(has_parent_elsewhere),
                Stale,
                "it depends on another database"
            );
        }
        Ok(scratch)
    }

    /// Returns the objects that are still to be made.
    fn load(&mut self, database: &str, file: &Path) -> Result<Vec<(String, Object)>> {
        let (mut dump, mut session) = (Dump::open(file)?, self.login.open()?);
        let definition = dump.header.definition.clone();
        let (collation, comment) = (literal(&definition.collation), literal(&definition.comment));
        session.run(&format!(
            "CREATE DATABASE IF NOT EXISTS {} COLLATE {collation} COMMENT {comment}",
            name(database)
        ))?;
        for table in dump.header.tables.iter().filter(|_| database == SYSTEM) {
            session.run(&format!("DROP TABLE IF EXISTS {}", names(SYSTEM, &table.name)))?;
        }
        self.lacks.extend(dump.load(&mut session, database)?.into_iter().map(|lack| (database.into(), lack)));
        if database == SYSTEM {
            self.reload_accounts()?;
        }
        Ok(definition.objects.into_iter().map(|object| (database.into(), object)).collect())
    }

    /// The tables of accounts may have been replaced, and the server's own account with them. Its first session keeps its rights.
    fn reload_accounts(&mut self) -> Result<()> {
        let password = literal(self.login.password.as_deref().unwrap_or_default());
        self.session.run("FLUSH PRIVILEGES")?;
        self.session.run(&format!(
            "GRANT ALL ON *.* TO {}@localhost IDENTIFIED BY {password} WITH GRANT OPTION",
            name(USER)
        ))
    }

    /// A view may read any database, so these come after all tables, and go round until no more of them can be made.
    fn make(&mut self, mut objects: Vec<(String, Object)>) -> Result<()> {
        let mut session = self.login.open()?;
        loop {
            let count = objects.len();
            self.unmade.clear();
            objects.retain(|(database, object)| {
                let script = making(database, object, &object.create.0, false);
                let failure = session.run(&format!("BEGIN NOT ATOMIC {script} END")).err();
                failure
                    .map(|cause| {
                        self.unmade.push((database.clone(), format!("{}: {cause}", object.describe())))
                    })
                    .is_some()
            });
            if objects.is_empty() || objects.len() == count {
                return Ok(());
            }
        }
    }
}
