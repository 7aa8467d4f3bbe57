//! One backup of a MariaDB server.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    fs,
    io::{BufWriter, Seek},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use cairn_core::{Context, ErrorCode, Result, ensure};
use cairn_walk::{Fed, Feed, Pass};

use super::{
    Login, Session,
    dump::{Dumper, lack_of_foreign, snapshot_position},
    name,
    tables::is_foreign_engine,
};
use crate::{
    Findings, Server, Settings,
    layout::{self, Database},
    work::Work,
};

/// What the files, or the statements in the log, depend on.
const SCRATCH_VARIABLES: &str = "'innodb_page_size', 'innodb_undo_tablespaces', 'innodb_data_file_path', 'lower_case_table_names',
    'innodb_default_row_format', 'innodb_strict_mode', 'innodb_compression_default', 'innodb_encrypt_tables', 'aria_block_size',
    'aria_encrypt_tables', 'character_set_server', 'collation_server', 'default_storage_engine', 'old_mode', 'plugin_dir',
    'plugin_maturity', 'file_key_management_filename', 'file_key_management_filekey', 'file_key_management_encryption_algorithm'";
/// A database that is locked is tried again after all the others, and one whose schema has changed at once.
const TRIES_WHILE_LOCKED: u32 = 3;
const TRIES_WHILE_CHANGING: u32 = 20;
const FREEZES: u32 = 3;
/// A smaller dump never touches the disk.
const SPOOL_BYTES: usize = 4 << 20;

pub struct Base {
    login: Login,
    session: Session,
    data: PathBuf,
    findings: Arc<Findings>,
    ignores_unlogged: bool,
    /// It holds the server still, and the server ends it if it does so for too long.
    freezer: Option<Session>,
}

impl Base {
    pub fn open(server: &Server, settings: &Settings, findings: Arc<Findings>) -> Result<Self> {
        let login = Login::of_root(server)?;
        let mut session = login.open()?;
        let [data, version, identity] = session.row("SELECT @@datadir, VERSION(), @@server_id")?;
        let variables =
            session.rows(&format!("SHOW GLOBAL VARIABLES WHERE variable_name IN ({SCRATCH_VARIABLES})"))?;
        let variables = variables.iter().filter(|[_, value]| !value.is_empty());
        let mut options = Vec::from_iter(variables.map(|[name, value]| format!("--loose-{name}={value}")));
        let plugins = session.texts(
            "SELECT DISTINCT plugin_library FROM information_schema.plugins WHERE plugin_library IS NOT NULL
             AND (plugin_type IN ('STORAGE ENGINE', 'ENCRYPTION', 'DATA TYPE', 'FTPARSER') OR plugin_name LIKE 'provider%')",
        )?;
        options.extend(plugins.iter().map(|library| format!("--plugin-load-add={library}")));
        {
            let mut manifest = findings.0.lock();
            (manifest.server_version, manifest.identity, manifest.options) = (version, identity, options);
        }
        let (data, ignores_unlogged) =
            (Path::new(&data).canonicalize().context(|| &data)?, settings.ignores_unlogged);
        let mut base = Self { login, session, data, findings, ignores_unlogged, freezer: None };
        base.list().map(|()| base)
    }

    /// The position comes first, so that the log makes any database that the list lacks.
    fn list(&mut self) -> Result<()> {
        let (began, position, mut databases) =
            (crate::now(), snapshot_position(&mut self.session)?, BTreeMap::new());
        let names = self.session.databases()?;
        let asked =
            "SELECT schema_name, BINARY CONVERT(schema_name USING filename) FROM information_schema.schemata";
        for [name, folder] in self.session.rows(asked)?.into_iter().filter(|[name, _]| names.contains(name)) {
            let files = fs::read_dir(self.data.join(&folder)).into_iter().flatten().flatten();
            let bytes = files.filter_map(|file| Some(fs::metadata(file.path()).ok()?.size())).sum();
            databases.insert(name, Database { folder, bytes, ..Database::default() });
        }
        let mut manifest = self.findings.0.lock();
        (manifest.began, manifest.position, manifest.databases) = (began, position, databases);
        Ok(())
    }

    pub fn folder(&mut self) -> Result<Option<(PathBuf, Vec<String>)>> {
        let [first, places @ ..] = self.session.row::<5>(
            "SELECT @@innodb_data_file_path, @@innodb_data_home_dir, @@innodb_log_group_home_dir, @@innodb_undo_directory,
                @@aria_log_dir_path",
        )?;
        let is_data = |place: &String| self.data.join(place).canonicalize().is_ok_and(|it| it == self.data);
        let leads_out = |file: fs::DirEntry| {
            file.file_type().is_ok_and(|it| it.is_symlink())
                || file.path().extension().is_some_and(|it| it == "isl")
        };
        let has_way_out = |database: &Database| {
            let folder = self.data.join(&database.folder);
            folder.is_symlink() || fs::read_dir(folder).into_iter().flatten().flatten().any(leads_out)
        };
        if first.contains('/')
            || !places.iter().all(is_data)
            || self.findings.0.lock().databases.values().any(has_way_out)
        {
            return Ok(None);
        }
        let logs = self.session.row::<2>("SELECT @@log_bin_basename, @@relay_log_basename")?;
        let logs = logs.iter().filter_map(|log| {
            Some(format!("{}.[0-9][0-9][0-9][0-9][0-9][0-9]*", Path::new(log).file_name()?.display()))
        });
        Ok(Some((self.data.clone(), logs.chain(["ibtmp1".into()]).collect())))
    }

    pub fn freeze(&mut self) -> Result<()> {
        let lacks = self.lacks_of_volume()?;
        self.make_checkpoint()?;
        let mut tries = 1;
        let mut freezer = loop {
            let mut freezer = self.login.open()?;
            let stages = [
                "SET lock_wait_timeout = 1, wait_timeout = 4",
                "BACKUP STAGE START",
                "BACKUP STAGE BLOCK_COMMIT",
            ];
            match stages.iter().try_for_each(|stage| freezer.run(stage)) {
                Err(cause) if cause.code == ErrorCode::Busy && tries < FREEZES => tries += 1,
                frozen => break frozen.map(|()| freezer)?,
            }
            drop(freezer);
            std::thread::sleep(Duration::from_secs(1));
        };
        // The server may keep the last second's commits in memory.
        freezer.run("FLUSH NO_WRITE_TO_BINLOG ENGINE LOGS")?;
        let (position, names) = (snapshot_position(&mut freezer)?, freezer.databases()?);
        let mut manifest = self.findings.0.lock();
        manifest.position = position;
        manifest.databases.retain(|name, _| names.contains(name));
        for database in names {
            if let Entry::Vacant(new) = manifest.databases.entry(database) {
                let folder = freezer
                    .text(&format!("SELECT BINARY CONVERT({} USING filename)", super::literal(new.key())))?;
                new.insert(Database { folder, ..Database::default() });
            }
        }
        for (database, lack) in lacks {
            manifest.databases.entry(database).and_modify(|it| it.lacks.push(lack));
        }
        self.freezer = Some(freezer);
        Ok(())
    }

    /// The recovery of one database then needs few others' files. Releases before 10.11.12 refuse, which costs a restore only time.
    fn make_checkpoint(&mut self) -> Result<()> {
        let (mut maker, session) = (self.login.open()?, &mut self.session);
        let mut status = |name: &str| {
            session
                .row(&format!("SHOW GLOBAL STATUS LIKE 'innodb_lsn_{name}'"))
                .map(|[_, digits]| digits.parse().unwrap_or(0u64))
        };
        let (id, wanted) = (maker.text("SELECT CONNECTION_ID()")?, status("current")?);
        let making = std::thread::spawn(move || {
            maker.run("SET STATEMENT max_statement_time = 600 FOR SET GLOBAL innodb_log_checkpoint_now = 1")
        });
        while !making.is_finished() && status("last_checkpoint")? < wanted {
            std::thread::sleep(Duration::from_millis(10));
        }
        // It goes on until the server has no changed page left, which a busy one never has.
        session.run(&format!("KILL CONNECTION {id}")).ok();
        Ok(())
    }

    fn lacks_of_volume(&mut self) -> Result<Vec<(String, String)>> {
        let (mut lacks, asked) = (Vec::new(), "SELECT table_schema, table_name, engine FROM information_schema.tables
            WHERE table_schema NOT IN ('information_schema', 'performance_schema', 'sys') AND engine <> 'InnoDB'");
        for [database, table, engine] in self.session.rows(asked)? {
            if is_foreign_engine(&engine) {
                lacks.push((database, lack_of_foreign(&table, &engine)));
            } else if engine == "MEMORY" && !self.ignores_unlogged {
                lacks.push((
                    database,
                    format!("the rows of the MEMORY table {}, which no volume holds", name(&table)),
                ));
            }
        }
        Ok(lacks)
    }

    pub fn thaw(&mut self) -> Result<()> {
        let ended = self.freezer.take().expect("it was frozen").run("BACKUP STAGE END");
        ended.context(|| "the server didn't stay still until the volume's snapshot was made")
    }

    pub fn into_feed(self, work: Work) -> Result<impl Feed> {
        let spool = work.folder("spool")?;
        Ok(Dumps { base: self, spool, _work: work, dumper: None, waiting: None, is_done: false })
    }
}

/// Each dump goes to a spool first, so that no lock waits for the cluster.
struct Dumps {
    base: Base,
    spool: PathBuf,
    _work: Work,
    dumper: Option<Dumper>,
    /// Each has how often it was found locked, and changing.
    waiting: Option<VecDeque<(String, u32, u32)>>,
    is_done: bool,
}

impl Dumps {
    fn dump(&mut self, database: &str, pass: &Pass) -> Result<Option<Fed>> {
        let mut dumper = self.dumper.take().map_or_else(|| Dumper::open(&self.base.login), Ok)?;
        let spool = tempfile::spooled_tempfile_in(SPOOL_BYTES, &self.spool);
        let mut out = BufWriter::with_capacity(128 << 10, zstd::Encoder::new(spool, -1)?);
        let dumped = dumper.dump(database, &mut out, &|| pass.verdict())?;
        let mut spool = out.into_inner().map_err(|cause| cause.into_error())?.finish()?;
        spool.rewind()?;
        self.dumper = Some(dumper);
        self.base.findings.0.lock().databases.entry(database.into()).and_modify(|it| {
            (it.is_gone, it.position, it.lacks) = (!dumped.exists, dumped.position, dumped.lacks);
        });
        let rows = zstd::Decoder::new(spool)?;
        Ok(dumped.exists.then(|| Fed::New(layout::file_name(database), Box::new(rows))))
    }
}

impl Feed for Dumps {
    fn next(&mut self, pass: &Pass) -> Result<Option<Fed>> {
        if self.waiting.is_none() {
            self.base.list()?;
            self.waiting =
                Some(self.base.findings.0.lock().databases.keys().map(|name| (name.clone(), 1, 1)).collect());
        }
        while let Some((database, locked, changing)) = self.waiting.as_mut().and_then(VecDeque::pop_front) {
            let cause = match self.dump(&database, pass) {
                Ok(None) => continue,
                Ok(fed) => return Ok(fed),
                Err(cause) => pass.verdict().map(|()| cause)?,
            };
            let waiting = self.waiting.get_or_insert_default();
            match cause.code {
                ErrorCode::Stale if changing < TRIES_WHILE_CHANGING => {
                    waiting.push_front((database, locked, changing + 1))
                }
                ErrorCode::Busy | ErrorCode::NotRunning if locked < TRIES_WHILE_LOCKED => {
                    waiting.push_back((database, locked + 1, changing));
                }
                _ => {
                    _ = self
                        .base
                        .findings
                        .0
                        .lock()
                        .databases
                        .entry(database)
                        .and_modify(|it| it.failure = Some(cause.message))
                }
            }
        }
        if std::mem::replace(&mut self.is_done, true) {
            return Ok(None);
        }
        self.dumper = None;
        let manifest = self.base.findings.0.lock();
        let cause = manifest.databases.values().find_map(|it| it.failure.clone()).unwrap_or_default();
        ensure!(
            manifest.databases.values().any(Database::is_saved),
            Io,
            "no database could be saved: {cause}"
        );
        drop(manifest);
        Ok(Some(self.base.findings.last_file()))
    }
}
