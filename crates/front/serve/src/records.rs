//! A folder of small JSON files, each of which is replaced whole and synced. Each names its own [`Birth`], so one that a
//! restore has put back is known as a copy.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind::NotFound, Read},
    marker::PhantomData,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use cairn_core::{Context, Result, ensure, error, escape_path};
use cairn_credentials::settings_file::{write_private, write_private_with};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::birth::{Birth, is_younger_than_its_bytes};

const VERSION: u32 = 1;

pub struct Records<T> {
    folder: PathBuf,
    holds: PhantomData<T>,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    /// 0.7.0 and earlier wrote none.
    birth: Option<Birth>,
    record: T,
}

pub struct Found<T> {
    pub record: T,
    /// The server didn't write this file, so it may say what has since been withdrawn.
    pub is_copy: bool,
}

/// Whether it can name a record, and so is safe as a file's name.
pub fn is_key(text: &str) -> bool {
    let is_plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    is_plain && (1..=64).contains(&text.len()) && !text.starts_with('.')
}

/// Makes a folder that only this user can enter. Whoever could write there could give themselves a token.
pub fn make_private_folder(folder: &Path) -> Result<()> {
    cairn_source::guarded::check_folder(folder)
        .and_then(|()| DirBuilder::new().recursive(true).mode(0o700).create(folder))
        .context(|| {
            format!("can't keep the server's state in {}; choose another --state-dir", escape_path(folder))
        })
}

impl<T: Serialize + DeserializeOwned> Records<T> {
    pub fn open(folder: PathBuf) -> Result<Self> {
        make_private_folder(&folder)?;
        Ok(Self { folder, holds: PhantomData })
    }

    fn file(&self, key: &str) -> Result<PathBuf> {
        ensure!(
            is_key(key),
            Invalid,
            "a name has 1 to 64 letters, digits, dots, dashes and underscores, and no dot first"
        );
        Ok(self.folder.join(format!("{key}.json")))
    }

    /// Also from a copy.
    pub fn get(&self, key: &str) -> Result<Option<T>> {
        Ok(self.find(key)?.map(|found| found.record))
    }

    pub fn find(&self, key: &str) -> Result<Option<Found<T>>> {
        self.read(key, |_| Ok(true))
    }

    /// `judge` says whether a file that names no birth is a copy.
    fn read(&self, key: &str, judge: fn(&File) -> io::Result<bool>) -> Result<Option<Found<T>>> {
        let (file, mut bytes) = (self.file(key)?, Vec::new());
        let opened = match File::open(&file).and_then(|mut it| it.read_to_end(&mut bytes).map(|_| it)) {
            Err(error) if error.kind() == NotFound => return Ok(None),
            read => read.context(|| escape_path(&file))?,
        };
        let damaged = |cause| error!(Corrupt, "{} is damaged ({cause}); move it away", escape_path(&file));
        let Versioned { version, birth, record } = serde_json::from_slice(&bytes).map_err(damaged)?;
        ensure!(version <= VERSION, Newer, "a later release wrote {}; upgrade Cairn", escape_path(&file));
        let is_copy = match birth {
            Some(noted) => Birth::of(&opened).map(|birth| birth != noted),
            None => judge(&opened),
        };
        let is_copy = is_copy.context(|| escape_path(&file))?;
        Ok(Some(Found { record: serde_json::from_value(record).map_err(damaged)?, is_copy }))
    }

    /// Writes the records of 0.7.0 and earlier again, with their births. It does so only once for a folder, so any such record
    /// that turns up later is a copy. Call it under the server's lock, before anything is read.
    pub fn adopt_earlier(&self) -> Result<()> {
        let done = self.folder.with_extension("adopted");
        if done.try_exists().context(|| escape_path(&done))? {
            return Ok(());
        }
        for key in self.keys()? {
            // One that can't be read is logged whenever all are.
            if let Ok(Some(Found { record, is_copy: false })) = self.read(&key, is_younger_than_its_bytes) {
                self.put(&key, &record)?;
            }
        }
        write_private(&done, "")
    }

    pub fn put(&self, key: &str, record: &T) -> Result<()> {
        write_private_with(&self.file(key)?, |draft| {
            let versioned = Versioned { version: VERSION, birth: Some(Birth::of(draft)?), record };
            Ok(serde_json::to_string(&versioned).expect("our types always serialise"))
        })
    }

    /// It succeeds also if there is no such record.
    pub fn remove(&self, key: &str) -> Result<()> {
        match fs::remove_file(self.file(key)?) {
            Err(error) if error.kind() == NotFound => Ok(()),
            removed => Ok(removed.and_then(|()| File::open(&self.folder)?.sync_all())?),
        }
    }

    /// By key. One that can't be read is logged and left out, so that it shuts out nobody else.
    pub fn all(&self) -> Result<Vec<T>> {
        Ok(self.find_all()?.into_iter().map(|found| found.record).collect())
    }

    /// As [`Self::all`].
    pub fn find_all(&self) -> Result<Vec<Found<T>>> {
        let read = |key: &String| self.find(key).inspect_err(|error| tracing::warn!("{error}")).ok()?;
        Ok(self.keys()?.iter().filter_map(read).collect())
    }

    pub fn keys(&self) -> Result<Vec<String>> {
        let mut keys = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            let name = entry?.file_name();
            keys.extend(name.to_str().and_then(|name| name.strip_suffix(".json")).map(String::from));
        }
        keys.sort();
        Ok(keys)
    }
}
