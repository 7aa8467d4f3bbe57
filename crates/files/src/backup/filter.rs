//! What a backup leaves out.

use std::{os::fd::BorrowedFd, path::Path};

use cairn_core::{Context, Result, ensure, error};
use ignore::gitignore::{Gitignore, GitignoreBuilder};

use super::inspect;

pub const CACHE_TAG_NAME: &[u8] = b"CACHEDIR.TAG";
const CACHE_TAG_SIGNATURE: &[u8; 43] = b"Signature: 8a477f597d28d172789f06886806bc55";

/// None of this applies to a path that the backup names.
#[derive(Default)]
pub struct Filter {
    pub patterns: Option<Patterns>,
    /// Leave out the content of directories with a `CACHEDIR.TAG`.
    pub skip_caches: bool,
    /// Save mount points as empty directories.
    pub one_file_system: bool,
}

pub struct Patterns(Gitignore);

impl Patterns {
    /// The patterns in `files`, and then `patterns`. The last that matches a path decides.
    pub fn new(patterns: &[String], files: &[impl AsRef<Path>]) -> Result<Option<Self>> {
        if patterns.is_empty() && files.is_empty() {
            return Ok(None);
        }
        let mut builder = GitignoreBuilder::new("/");
        builder.allow_unclosed_class(false);
        for file in files.iter().map(AsRef::as_ref) {
            let text =
                std::fs::read_to_string(file).context(|| format!("can't read the exclude file {file:?}"))?;
            for (number, line) in (1..).zip(
                text.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r')).map(str::trim),
            ) {
                if !line.is_empty() && !line.starts_with('#') {
                    add(&mut builder, line).context(|| format!("{file:?}, line {number}"))?;
                }
            }
        }
        patterns.iter().try_for_each(|pattern| add(&mut builder, pattern))?;
        let built =
            builder.build().map_err(|cause| error!(Invalid, "can't use the exclude patterns: {cause}"))?;
        Ok(Some(Self(built)))
    }

    pub(super) fn exclude(&self, path: &Path, is_directory: bool) -> bool {
        self.0.matched(path, is_directory).is_ignore()
    }
}

fn add(builder: &mut GitignoreBuilder, pattern: &str) -> Result<()> {
    let (negation, glob) = pattern.split_at(usize::from(pattern.starts_with('!')));
    // Blank, it would match everything: most likely a shell variable was unset.
    ensure!(!glob.trim().is_empty(), Invalid, "an exclude pattern is empty");
    ensure!(
        !glob.contains(['\0', '\r']),
        Invalid,
        "the exclude pattern {pattern:?} holds a control character; save exclude files as UTF-8, a pattern a line"
    );
    ensure!(
        !["./", "../", "~/"].iter().any(|start| glob.starts_with(start)),
        Invalid,
        "the exclude pattern {pattern:?} can never match, since patterns see absolute paths; begin it with / or a name"
    );
    // Git anchors every pattern that has a slash. Here only a leading one does, as in restic.
    let anchor = if glob.starts_with('/') { "" } else { "**/" };
    match builder.add_line(None, &format!("{negation}{anchor}{glob}")) {
        Ok(_) => Ok(()),
        Err(ignore::Error::Glob { err: cause, .. }) => {
            Err(error!(Invalid, "bad exclude pattern {pattern:?}: {cause}"))
        }
        Err(cause) => Err(error!(Invalid, "bad exclude pattern {pattern:?}: {cause}")),
    }
}

pub(super) fn is_tagged_as_cache(directory: BorrowedFd) -> bool {
    let mut start = [0; CACHE_TAG_SIGNATURE.len()];
    let read = inspect::open_file(directory, CACHE_TAG_NAME, false)
        .and_then(|tag| rustix::io::pread(tag, &mut start, 0));
    read.is_ok() && start == *CACHE_TAG_SIGNATURE
}
