//! The demo's files: making a sample, comparing a restore, and clearing up.

use std::{
    fs::{self, Permissions},
    io::{self, Read},
    os::unix::fs::{MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
};

use cairn_core::{Context, Result, ensure};

use crate::output;

/// A temporary folder that goes away even if a restore left read-only folders in it.
pub struct Scratch(PathBuf);

impl Scratch {
    pub fn new() -> Result<Self> {
        let folder = tempfile::Builder::new()
            .prefix("cairn-demo-")
            .permissions(Permissions::from_mode(0o700))
            .tempdir();
        Ok(Self(
            folder
                .and_then(|folder| folder.keep().canonicalize())
                .context(|| "can't make a temporary folder")?,
        ))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if let Err(error) = remove(&self.0) {
            tracing::warn!("{error}");
        }
    }
}

pub fn remove(root: &Path) -> Result<()> {
    let remove = || {
        let mut folders = vec![root.to_owned()];
        while let Some(folder) = folders.pop() {
            fs::set_permissions(&folder, Permissions::from_mode(0o700))?;
            for entry in fs::read_dir(folder)? {
                let entry = entry?;
                folders.extend(entry.file_type()?.is_dir().then(|| entry.path()));
            }
        }
        fs::remove_dir_all(root)
    };
    remove().context(|| format!("can't remove {}", output::path(root)))
}

/// Small text files, a few large ones that don't compress, and a link.
pub fn write_sample(root: &Path) -> Result<PathBuf> {
    let write = || {
        for site in 0..20 {
            let folder = root.join(format!("site{site}"));
            fs::create_dir_all(&folder)?;
            for page in 1..=100 {
                let text: String = (0..page * 4)
                    .map(|line| format!("<p>Line {line} of page {page} on site {site}</p>\n"))
                    .collect();
                fs::write(folder.join(format!("page{page}.html")), text)?;
            }
        }
        for video in 0..4u8 {
            let noise = blake3::Hasher::new().update(&[video]).finalize_xof();
            io::copy(
                &mut noise.take(12 << 20),
                &mut fs::File::create(root.join(format!("video{video}.bin")))?,
            )?;
        }
        symlink("site0", root.join("current"))
    };
    write().context(|| "can't write the sample files")?;
    Ok(root.to_owned())
}

/// Fails at the first difference in names, kinds, modes, times, link targets or bytes.
pub fn compare(original: &Path, restored: &Path) -> Result<()> {
    let mut pairs = vec![(original.to_owned(), restored.to_owned())];
    while let Some((original, restored)) = pairs.pop() {
        let describe = |path| Description::of(path).context(|| output::path(path));
        let expected = describe(&original)?;
        let is_equal = expected == describe(&restored)?;
        ensure!(
            is_equal,
            Corrupt,
            "{} differs from its restore; did it change during the demo?",
            output::path(&original)
        );
        pairs.extend(expected.children.iter().map(|name| (original.join(name), restored.join(name))));
    }
    Ok(())
}

#[derive(PartialEq)]
struct Description {
    mode: u32,
    modified: (i64, i64),
    children: Vec<std::ffi::OsString>,
    target: Option<PathBuf>,
    contents: Option<blake3::Hash>,
}

impl Description {
    fn of(path: &Path) -> io::Result<Self> {
        let stat = path.symlink_metadata()?;
        let mut children = Vec::new();
        if stat.is_dir() {
            children = fs::read_dir(path)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>()?;
            children.sort();
        }
        let hash = || io::Result::Ok(blake3::Hasher::new().update_reader(fs::File::open(path)?)?.finalize());
        Ok(Self {
            mode: stat.mode(),
            modified: (stat.mtime(), stat.mtime_nsec()),
            children,
            target: stat.is_symlink().then(|| path.read_link()).transpose()?,
            contents: stat.is_file().then(hash).transpose()?,
        })
    }
}
