//! Reading one file of a snapshot, or a folder as a tar archive.

use std::io::{self, Write};

use cairn_core::{Result, ensure, error, escape};
use cairn_format::{
    series::FlawedFile,
    tree::{Entry, Kind},
};
use cairn_jobs::flaws::is_of_earlier_snapshots;
use cairn_restore::sqlite::saved_logs;
use cairn_snapshot::read::{Pinned, SnapshotPath, write_file, write_tar};

use crate::{
    Call,
    snapshot_choice::{Purpose, Which, shortcomings},
};

#[derive(Clone)]
pub struct Request {
    pub which: Which,
    pub path: SnapshotPath,
}

/// A file or folder that has been found, and of which nothing is written yet.
pub struct Dump {
    pinned: Pinned,
    path: SnapshotPath,
    /// `None` for a folder.
    file: Option<Entry>,
}

impl Dump {
    pub async fn open(call: &Call, Request { which, path }: &Request) -> Result<Self> {
        let mut pinned = which.open(call, Purpose::Browse(std::slice::from_ref(path))).await?;
        pinned.tree.begin_restore(call.cache_dir()).await;
        let path = path.behind(&pinned.links()).unwrap_or_else(|| path.clone());
        let refusal = match pinned.tree.resolve(&path).await.map(|mut entries| entries.pop()) {
            Ok(file @ Some(Entry { kind: Kind::File(_), .. })) => return Ok(Self { pinned, path, file }),
            Ok(None | Some(Entry { kind: Kind::Directory(_), .. })) => {
                return Ok(Self { pinned, path, file: None });
            }
            Ok(Some(_)) => error!(Invalid, "{path} is neither a file nor a folder; see `cairn ls --long`"),
            Err(error) => error,
        };
        pinned.release().await;
        Err(refusal)
    }

    /// Where it lies in the snapshot, behind any symlink that the backup was given.
    pub fn path(&self) -> &SnapshotPath {
        &self.path
    }

    /// `None` for a folder, as the size of its archive isn't known beforehand.
    pub fn file_size(&self) -> Option<u64> {
        self.file.as_ref().map(Entry::size)
    }

    /// The logs that the snapshot has beside this file, if it is an SQLite database. A dump leaves them out.
    pub async fn lacking_logs(&self) -> Result<Vec<SnapshotPath>> {
        match self.file {
            Some(_) => saved_logs(&self.pinned.tree, &self.path).await,
            None => Ok(Vec::new()),
        }
    }

    /// For an output that holds something, which a dump that stopped would leave half overwritten. It reads all once.
    pub async fn verify(&self) -> Result<()> {
        let is_within = |flaw: &FlawedFile| {
            !is_of_earlier_snapshots(&flaw.problem)
                && SnapshotPath::parse(&flaw.path).is_ok_and(|it| self.path.contains(&it))
        };
        if let Some(FlawedFile { path, problem }) =
            shortcomings(&self.pinned, &[]).flaws.into_iter().find(is_within)
        {
            return Err(error!(
                Invalid,
                "the backup couldn't save {} soundly: {}",
                escape(path),
                escape(problem)
            ));
        }
        ensure!(
            !self.pinned.private.contents.has_unnamed_bad_copies,
            Invalid,
            "it may be one of the files that the backup couldn't save soundly, which are too many for it to name"
        );
        self.write_to(&mut io::sink()).await
    }

    /// It blocks whenever `out` does, so a server gives it a thread of its own.
    pub async fn write_to(&self, out: &mut impl Write) -> Result<()> {
        let tree = &self.pinned.tree;
        match self.file.clone() {
            Some(file) => write_file(tree, self.path.parent(), file, out).await,
            None => {
                write_tar(
                    tree,
                    &self.pinned.covered_paths().await?,
                    std::slice::from_ref(&self.path),
                    &SnapshotPath::root(),
                    out,
                )
                .await
            }
        }
    }

    /// Releases the snapshot at once. If a dump is only dropped, that takes until its lease ends.
    pub async fn close(self) {
        self.pinned.release().await;
    }
}
