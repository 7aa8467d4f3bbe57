//! What this machine notes of each server, below the jobs' state folder.

use std::{
    fs::{self, DirBuilder, File},
    io::{ErrorKind::NotFound, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use cairn_core::{Context, Result, escape_path};
use cairn_sys::Lockable;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Kind, layout};

const NAME: &str = "server.json";

#[derive(Clone)]
pub struct State {
    pub kind: Kind,
    pub socket: PathBuf,
    folder: PathBuf,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    note: T,
}

impl State {
    pub fn open(state_dir: &Path, kind: Kind, socket: &Path) -> Result<Self> {
        let folder = state_dir.join("databases").join(crate::short_hash(kind.tag(socket)));
        let state = Self { kind, socket: socket.into(), folder };
        if !state.folder.join(NAME).exists() {
            state.write(NAME, &(kind, socket))?;
        }
        Ok(state)
    }

    /// Those of every server that this machine has dealt with.
    pub fn all(state_dir: &Path) -> Result<Vec<Self>> {
        let mut all = Vec::new();
        for folder in entries(&state_dir.join("databases"))? {
            all.extend(read(&folder.join(NAME))?.map(|(kind, socket)| Self { kind, socket, folder }));
        }
        Ok(all)
    }

    pub(crate) fn read<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        read(&self.folder.join(name))
    }

    pub(crate) fn read_all<T: DeserializeOwned>(&self, folder: &str) -> Result<Vec<T>> {
        let files = entries(&self.folder.join(folder))?.into_iter();
        let notes = files.filter(|file| file.extension().is_some_and(|it| it == "json"));
        notes.filter_map(|file| read(&file).transpose()).collect()
    }

    /// It is written whole or not at all, and durably.
    pub(crate) fn write(&self, name: &str, note: &impl Serialize) -> Result<()> {
        let path = self.folder.join(name);
        let write = || -> std::io::Result<()> {
            let folder = make_parent(&path)?;
            let mut draft = tempfile::NamedTempFile::new_in(folder)?;
            draft.write_all(&layout::to_json(&Versioned { version: layout::VERSION, note }))?;
            draft.as_file().sync_all()?;
            draft.persist(&path)?;
            File::open(folder)?.sync_all()
        };
        write().context(|| format!("can't write {}", escape_path(&path)))
    }

    pub(crate) fn remove(&self, name: &str) -> Result<()> {
        let path = self.folder.join(name);
        match fs::remove_file(&path) {
            Err(cause) if cause.kind() == NotFound => Ok(()),
            removed => Ok(removed.and_then(|()| File::open(make_parent(&path)?)?.sync_all())?),
        }
    }

    /// Keeps other restores from these databases. `None` while one has any of them.
    pub(crate) fn claim<'n>(&self, databases: impl IntoIterator<Item = &'n str>) -> Result<Option<Lockable>> {
        let file = Lockable::from(File::open(&self.folder)?);
        for name in databases {
            let hash = blake3::hash(name.as_bytes());
            if !file
                .claim_byte(u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes")))?
            {
                return Ok(None);
            }
        }
        Ok(Some(file))
    }
}

fn make_parent(path: &Path) -> std::io::Result<&Path> {
    let folder = path.parent().expect("it lies in the state folder");
    cairn_source::guarded::check_folder(folder)?;
    DirBuilder::new().recursive(true).mode(0o700).create(folder).map(|()| folder)
}

fn entries(folder: &Path) -> Result<Vec<PathBuf>> {
    match fs::read_dir(folder) {
        Err(cause) if cause.kind() == NotFound => Ok(Vec::new()),
        listed => listed.context(|| escape_path(folder))?.map(|entry| Ok(entry?.path())).collect(),
    }
}

fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    match fs::read(path) {
        Err(cause) if cause.kind() == NotFound => Ok(None),
        bytes => {
            let bytes = bytes.context(|| escape_path(path))?;
            layout::parse::<Versioned<T>>(&bytes, &escape_path(path).to_string()).map(|it| Some(it.note))
        }
    }
}
