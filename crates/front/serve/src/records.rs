//! A folder of small JSON files, each of which is replaced whole and synced.

use std::{
    fs::{self, DirBuilder, File},
    io::ErrorKind::NotFound,
    marker::PhantomData,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use cairn_core::{Context, Result, ensure, error, escape_path};
use cairn_credentials::settings_file::write_private;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

const VERSION: u32 = 1;

pub struct Records<T> {
    folder: PathBuf,
    holds: PhantomData<T>,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    record: T,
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

    pub fn get(&self, key: &str) -> Result<Option<T>> {
        let file = self.file(key)?;
        let bytes = match fs::read(&file) {
            Err(error) if error.kind() == NotFound => return Ok(None),
            read => read.context(|| escape_path(&file))?,
        };
        let damaged = |cause| error!(Corrupt, "{} is damaged ({cause}); move it away", escape_path(&file));
        let Versioned { version, record } = serde_json::from_slice(&bytes).map_err(damaged)?;
        ensure!(version <= VERSION, Newer, "a later release wrote {}; upgrade Cairn", escape_path(&file));
        serde_json::from_value(record).map(Some).map_err(damaged)
    }

    pub fn put(&self, key: &str, record: &T) -> Result<()> {
        let text = serde_json::to_string(&Versioned { version: VERSION, record });
        write_private(&self.file(key)?, &text.expect("our types always serialise"))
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
        let read = |key: &String| self.get(key).inspect_err(|error| tracing::warn!("{error}")).ok()?;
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
