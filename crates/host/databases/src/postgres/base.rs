//! One backup of a PostgreSQL server, between `pg_backup_start` and `pg_backup_stop`.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Cursor, Read, Seek, SeekFrom},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use cairn_core::{Context, Result, ensure, error};
use cairn_walk::{Fed, Feed, Pass};
use parking_lot::Mutex;

use super::{
    Client, Session,
    files::{self, Archive, Bytes, Listed, Member},
    wal::Wal,
};
use crate::{
    Findings, Server, Settings,
    layout::{self, Database, Manifest},
};

/// The server ends a session that is silent for this long, and so lets go of the WAL if the cluster stalls.
const LONGEST_STALL: &str = "15min";
const SIGN_OF_LIFE: Duration = Duration::from_secs(30);
const LARGE_BYTES: u64 = 4 << 20;
const CONTROL_FILE: &str = "global/pg_control";

pub struct Base {
    session: Arc<Mutex<Session>>,
    data: PathBuf,
    /// The name of this version's folder in each tablespace.
    in_tablespace: String,
    findings: Arc<Findings>,
    ignores_unlogged: bool,
    /// Where its WAL begins, once it has started.
    start: u64,
}

impl Base {
    pub fn open(server: &Server, settings: &Settings, findings: Arc<Findings>) -> Result<Self> {
        let mut session = Client::of(server).open()?;
        let (data, in_tablespace, version, identity): (PathBuf, String, String, String) = session.row(
            "current_setting('data_directory'), format('PG_%s_%s', current_setting('server_version_num')::int / 10000, catalog_version_no),
             current_setting('server_version'), system_identifier::text",
            "FROM pg_control_system()",
        )?;
        let needed = "FROM pg_settings WHERE name IN ('max_prepared_transactions', 'max_locks_per_transaction', 'max_connections')";
        let options = session
            .rows::<(String,)>("format('--%s=%s', name, setting)", needed)?
            .into_iter()
            .map(|row| row.0)
            .collect();
        {
            let mut manifest = findings.0.lock();
            (manifest.server_version, manifest.identity, manifest.options) = (version, identity, options);
        }
        let (data, session) =
            (data.canonicalize().context(|| data.display())?, Arc::new(Mutex::new(session)));
        let base = Self {
            session,
            data,
            in_tablespace,
            findings,
            ignores_unlogged: settings.ignores_unlogged,
            start: 0,
        };
        base.list().map(|()| base)
    }

    fn list(&self) -> Result<()> {
        let databases = self.session.lock().databases()?.into_iter();
        self.findings.0.lock().databases =
            databases.map(|(name, folder)| (name, Database { folder, ..Database::default() })).collect();
        Ok(())
    }

    fn homes(&self) -> Result<Vec<PathBuf>> {
        Ok(files::homes(&self.data, &self.in_tablespace)?)
    }

    pub fn folder(&mut self) -> Result<Option<(PathBuf, Vec<String>)>> {
        let has_links = |folder: &str| {
            let mut entries = fs::read_dir(self.data.join(folder)).into_iter().flatten().flatten();
            entries.any(|entry| {
                entry.path().is_symlink()
                    && (!folder.is_empty() || entry.path().is_dir() && entry.file_name() != "pg_wal")
            })
        };
        let patterns = files::EMPTIED.iter().chain(&files::LEFT_OUT).map(|name| name.to_string()).collect();
        Ok((self.homes()?.len() == 1 && !has_links("") && !has_links("base"))
            .then(|| (self.data.clone(), patterns)))
    }

    pub fn start(&mut self) -> Result<()> {
        self.findings.0.lock().began = crate::now();
        let mut session = self.session.lock();
        session.run(&format!("SET idle_session_timeout = '{LONGEST_STALL}'"))?;
        // It goes with the session, however that ends.
        session.run(
            "SELECT pg_create_physical_replication_slot('cairn_base_' || pg_backend_pid(), true, true)",
        )?;
        (self.start,) = session.row("pg_backup_start('cairn', true) - '0/0'", "")?;
        drop(session);
        self.list()
    }

    /// Lists a database's files, and notes what they show. `None` if it has been dropped.
    fn survey(&self, name: &str, homes: &[PathBuf]) -> Result<Option<Vec<Listed>>> {
        let mut database = self.findings.0.lock().databases[name].clone();
        let mut files = files::of_database(&self.data, homes, &database.folder)?;
        if files.is_empty() {
            let is_listed = self.session.lock().databases()?.iter().any(|(_, id)| *id == database.folder);
            ensure!(!is_listed, NoSuchFile, "its folder is empty or missing");
        }
        (database.is_gone, database.bytes) =
            (files.is_empty(), files.iter().map(|file| file.found.size()).sum());
        if files::remove_unlogged(&mut files) > 0 && !self.ignores_unlogged {
            database.lacks = vec!["the rows of its unlogged tables, which no recovery keeps".into()];
        }
        let large = files.iter().filter(|file| file.found.size() >= LARGE_BYTES);
        database.large_files = large.map(|file| (file.path.clone(), file.found.size())).collect();
        self.findings.0.lock().databases.insert(name.into(), database);
        Ok((!files.is_empty()).then_some(files))
    }

    fn names(&self) -> Vec<String> {
        self.findings.0.lock().databases.keys().cloned().collect()
    }

    /// For a backup that reads the files from a volume's snapshot.
    pub fn survey_all(&self) -> Result<()> {
        let homes = self.homes()?;
        for name in self.names() {
            if let Err(cause) = self.survey(&name, &homes) {
                self.note_failure(&name, cause.message);
            }
        }
        Ok(())
    }

    fn note_failure(&self, name: &str, cause: String) {
        self.findings.0.lock().databases.entry(name.into()).and_modify(|it| it.failure = Some(cause));
    }

    /// Returns [`layout::LAST_FILES`]. Call [`Self::close`] once that has been read.
    pub fn stop(&mut self) -> Result<Bytes> {
        // A backup of a standby ends where this file says, so it is read after all others.
        let control = loop {
            let [first, second] =
                [(); 2].map(|()| fs::read(self.data.join(CONTROL_FILE)).context(|| CONTROL_FILE));
            if first? == *second.as_ref().map_err(Clone::clone)? {
                break second?;
            }
        };
        let mut session = self.session.lock();
        let (label, stop): (String, u64) =
            session.row("labelfile, lsn - '0/0'", "FROM pg_backup_stop(false)")?;
        let wal = loop {
            // A standby may have restarted its replay before that point.
            match Wal::now(&mut session)? {
                wal if wal.end >= stop => break wal,
                _ => std::thread::sleep(Duration::from_millis(100)),
            }
        };
        self.findings.0.lock().position = Some(wal.position_of_end());
        let whole = |name: PathBuf, bytes: Vec<u8>| {
            Ok((name, Some((bytes.len() as u64, Box::new(Cursor::new(bytes)) as Bytes))))
        };
        let histories = wal
            .histories
            .iter()
            .map(|(file, text)| whole(Path::new("pg_wal").join(file), text.clone().into()));
        let small = Vec::from_iter(
            [whole(CONTROL_FILE.into(), control), whole("backup_label".into(), label.into())]
                .into_iter()
                .chain(histories),
        );
        let ranges = wal.ranges_from(self.start / wal.page_bytes * wal.page_bytes).into_iter();
        Ok(self.keeping_alive(Archive::of(
            small.into_iter().chain(ranges.map(move |range| segment(&wal, range))),
        )))
    }

    /// It fails if the WAL may have been reused while it was read.
    pub fn close(&mut self) -> Result<()> {
        let own = "FROM pg_replication_slots WHERE slot_name = 'cairn_base_' || pg_backend_pid()";
        let (status,): (String,) = self.session.lock().row("wal_status", own)?;
        ensure!(
            status != "lost",
            Io,
            "the server has let go of the WAL that this backup needs; raise max_slot_wal_keep_size"
        );
        self.session.lock().run(&format!("SELECT pg_drop_replication_slot(slot_name) {own}"))
    }

    fn keeping_alive(&self, bytes: impl Read + Send + 'static) -> Bytes {
        Box::new(KeepingAlive { bytes, session: self.session.clone(), last: None })
    }

    /// `earlier` is the parent snapshot's.
    pub fn into_feed(self, earlier: Manifest) -> impl Feed {
        Archives {
            base: self,
            earlier,
            step: Step::Start,
            homes: Vec::new(),
            waiting: Vec::new(),
            current: None,
        }
    }
}

/// Only the first page and the range are needed. Zeros in place of the rest take no room.
fn segment(wal: &Wal, (name, from, to): (String, u64, u64)) -> io::Result<Member> {
    let (mut file, mut first) =
        (File::open(wal.folder.join(&name))?, vec![0; wal.page_bytes.min(from) as usize]);
    file.read_exact_at(&mut first, 0)?;
    file.seek(SeekFrom::Start(from))?;
    let bytes = Cursor::new(first).chain(io::repeat(0)).take(from).chain(file.take(to - from));
    Ok((Path::new("pg_wal").join(name), Some((wal.segment_bytes, Box::new(bytes)))))
}

struct KeepingAlive<R> {
    bytes: R,
    session: Arc<Mutex<Session>>,
    last: Option<Instant>,
}

impl<R: Read> Read for KeepingAlive<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.last.is_none_or(|last| last.elapsed() > SIGN_OF_LIFE) {
            self.session.lock().run("SELECT").map_err(io::Error::other)?;
            self.last = Some(Instant::now());
        }
        self.bytes.read(buffer)
    }
}

#[derive(Clone, Copy)]
enum Step {
    Start,
    Databases,
    Close,
    Done,
}

struct Archives {
    base: Base,
    earlier: Manifest,
    step: Step,
    homes: Vec<PathBuf>,
    waiting: Vec<String>,
    /// The database whose archive is being read.
    current: Option<String>,
}

impl Archives {
    fn archive_of(&mut self, name: &str, pass: &Pass) -> Result<Option<Fed>> {
        let (base, file) = (&self.base, layout::file_name(name));
        let Some(files) = base.survey(name, &self.homes)? else { return Ok(None) };
        let stamp = files::stamp(&base.data, &self.homes, &files)?;
        let earlier = self.earlier.databases.get(name).filter(|it| it.is_saved() && it.stamp.is_some());
        let is_unchanged = earlier.is_some_and(|earlier| earlier.stamp == stamp) && pass.can_keep(&file);
        base.findings.0.lock().databases.entry(name.into()).and_modify(|it| it.stamp = stamp);
        let archive = || base.keeping_alive(Archive::of(files::members(&base.data, files)));
        Ok(Some(if is_unchanged { Fed::Kept(file) } else { Fed::New(file, archive()) }))
    }
}

impl Feed for Archives {
    fn next(&mut self, pass: &Pass) -> Result<Option<Fed>> {
        self.current = None;
        match self.step {
            Step::Start => {
                self.base.start()?;
                (self.step, self.homes, self.waiting) =
                    (Step::Databases, self.base.homes()?, self.base.names());
                self.waiting.reverse();
                let (manifest, data) = (self.base.findings.0.lock(), &self.base.data);
                let ids = BTreeSet::from_iter(manifest.databases.values().map(|it| &*it.folder));
                let files = files::members(data, files::of_server(data, &self.homes, &ids)?);
                Ok(Some(Fed::New(layout::SERVER_FILES.into(), self.base.keeping_alive(Archive::of(files)))))
            }
            Step::Databases => {
                while let Some(name) = self.waiting.pop() {
                    match self.archive_of(&name, pass) {
                        Ok(None) => {}
                        Ok(fed) => return Ok(fed.inspect(|_| self.current = Some(name))),
                        Err(cause) => self.base.note_failure(&name, cause.message),
                    }
                }
                self.step = Step::Close;
                Ok(Some(Fed::New(layout::LAST_FILES.into(), self.base.stop()?)))
            }
            Step::Close => {
                self.step = Step::Done;
                self.base.close().map(|()| Some(self.base.findings.last_file()))
            }
            Step::Done => Ok(None),
        }
    }

    fn note_failure(&mut self, cause: io::Error) -> Result<()> {
        let name =
            self.current.as_ref().ok_or_else(|| error!(Io, "can't read the server's files: {cause}"))?;
        self.base.note_failure(name, cause.to_string());
        self.base.session.lock().run("SELECT")
    }
}
