//! One backup of one server, by whichever method suits it.

use std::{
    collections::BTreeSet,
    io::Cursor,
    path::{Path, PathBuf},
    sync::Arc,
};

use cairn_backup::{Contents, Source};
use cairn_core::{Result, SnapshotId};
use cairn_walk::{Fed, Streams};
use parking_lot::Mutex;

use crate::{
    Kind, Server, Store,
    layout::{self, Manifest},
    mariadb, postgres,
    work::{self, Work},
};

/// Each database counts as this much larger when losses are judged, so that a small one may be emptied without an alarm.
pub(crate) const LEAST_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// Where a database's dump waits for the cluster.
    pub scratch: Option<PathBuf>,
    /// Whether it is as it should be that unlogged tables, and MEMORY tables on a volume, come back empty. It is off because their
    /// rows would go unsaved without a word. Turn it on if they hold only caches. See `journal/databases.md`.
    pub ignores_unlogged: bool,
}

/// The manifest, while it is filled in.
#[derive(Default)]
pub struct Findings(pub(crate) Mutex<Manifest>);

impl Findings {
    pub(crate) fn finish(&self) -> Vec<u8> {
        let mut manifest = self.0.lock();
        manifest.ended = crate::now();
        layout::to_json(&*manifest)
    }

    pub(crate) fn last_file(&self) -> Fed {
        Fed::New(layout::MANIFEST.into(), Box::new(Cursor::new(self.finish())))
    }
}

impl Contents for Findings {
    fn parts(&self) -> (PathBuf, Vec<(PathBuf, u64)>) {
        let manifest = self.0.lock();
        let saved = manifest.databases.iter().filter(|(name, it)| it.is_saved() && !layout::is_copy(name));
        (
            layout::FOLDER.into(),
            saved.map(|(name, it)| (layout::path_of(name), LEAST_BYTES + it.bytes)).collect(),
        )
    }

    fn flaws(&self) -> Vec<(PathBuf, String)> {
        let flaw = |(name, database): (&String, &layout::Database)| {
            let lacks = || format!("it is saved without {}", database.lacks.join("; "));
            let failure = database.failure.as_ref().map(|cause| format!("it isn't saved: {cause}"));
            Some((layout::path_of(name), failure.or((!database.lacks.is_empty()).then(lacks))?))
        };
        self.0.lock().databases.iter().filter(|(name, _)| !layout::is_copy(name)).filter_map(flaw).collect()
    }
}

enum Method {
    Mariadb(Box<mariadb::Base>),
    Postgres(postgres::Base),
}

/// It holds no lock in the server until it is frozen or read.
pub struct Base {
    method: Method,
    findings: Arc<Findings>,
    work: Work,
}

impl Base {
    pub fn open(server: &Server, settings: &Settings) -> Result<Self> {
        let work = Work::new(&work::scratch_or_default(settings.scratch.as_deref()))?;
        let findings = Arc::new(Findings(Mutex::new(Manifest {
            version: layout::VERSION,
            program: server.program.clone(),
            user: server.user_name().unwrap_or_default(),
            ..Manifest::default()
        })));
        let method = match server.kind {
            Kind::Mariadb => Method::Mariadb(mariadb::Base::open(server, settings, findings.clone())?.into()),
            Kind::Postgresql => Method::Postgres(postgres::Base::open(server, settings, findings.clone())?),
        };
        Ok(Self { method, findings, work })
    }

    pub fn databases(&self) -> BTreeSet<String> {
        self.findings.0.lock().databases.keys().cloned().collect()
    }

    pub fn findings(&self) -> Arc<Findings> {
        self.findings.clone()
    }

    /// The folder that holds all of the server's data, if one does, and patterns of what a backup of it leaves out.
    pub fn folder(&mut self) -> Result<Option<(PathBuf, Vec<String>)>> {
        match &mut self.method {
            Method::Mariadb(base) => base.folder(),
            Method::Postgres(base) => base.folder(),
        }
    }

    /// Readies the server for a snapshot of its volume. It fails rather than keep anyone waiting.
    pub fn freeze(&mut self) -> Result<()> {
        match &mut self.method {
            Method::Mariadb(base) => base.freeze(),
            Method::Postgres(base) => base.start(),
        }
    }

    /// Returns a folder to be saved as [`layout::FOLDER`] beside the snapshot of `data`. If it fails, that snapshot is of no use.
    pub fn thaw(&mut self, data: &Path) -> Result<PathBuf> {
        let folder = self.work.folder("base")?;
        match &mut self.method {
            Method::Mariadb(base) => base.thaw()?,
            Method::Postgres(base) => {
                std::io::copy(
                    &mut base.stop()?,
                    &mut std::fs::File::create(folder.join(layout::LAST_FILES))?,
                )?;
                base.close().and_then(|()| base.survey_all())?;
            }
        }
        self.findings.0.lock().volume = Some(data.into());
        std::fs::write(folder.join(layout::MANIFEST), self.findings.finish())?;
        Ok(folder)
    }

    /// Saves it without a volume. `parent` is the snapshot that the backup will follow.
    pub fn into_source(self, store: &Store, parent: Option<SnapshotId>) -> Result<Source> {
        let streams = match self.method {
            Method::Mariadb(base) => Streams::Fed(Box::new(base.into_feed(self.work)?)),
            Method::Postgres(base) => {
                let read = |parent| store.open(parent).and_then(|it| it.manifest()).ok();
                Streams::Fed(Box::new(base.into_feed(parent.and_then(read).unwrap_or_default())))
            }
        };
        Ok(Source::streams(layout::FOLDER.as_ref(), streams)?.holding(self.findings))
    }
}
