//! Reads the cluster from a thread that may block.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    io::{self, Read, Write},
    os::unix::ffi::OsStringExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use cairn_core::{Context, Result, SnapshotId, Timestamp, error};
use cairn_credentials::{Connection, credential::Credential};
use cairn_format::tree::{Entry, Kind as EntryKind};
use cairn_ledger::Wholeness;
use cairn_reader::Cluster;
use cairn_snapshot::read::{Depth, Pinned, SnapshotPath, Step, Walk, write_file, write_tar};
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;

use crate::{Kind, layout};

#[derive(Clone)]
pub struct Store {
    cluster: Cluster,
    credential: Arc<Credential>,
    runtime: Handle,
}

/// A snapshot of a server, or of its log.
#[derive(Clone, Debug)]
pub struct Saved {
    pub id: SnapshotId,
    /// By the cluster's clock.
    pub time: Timestamp,
    /// No later than its job began to read, by both the cluster's clock and the host's.
    pub began: Timestamp,
    pub kind: Kind,
    pub socket: PathBuf,
    pub job: String,
    pub machine: String,
    pub is_log: bool,
    pub is_flawed: bool,
    pub is_damaged: bool,
    /// Those that it holds, with their sizes on the server's disk.
    pub databases: BTreeMap<String, u64>,
}

impl Store {
    /// Call it in a task. The other functions need a thread outside any.
    pub fn new(connection: &Connection) -> Result<Self> {
        let credential = Arc::new(connection.credential()?.clone());
        Ok(Self { cluster: connection.cluster()?, credential, runtime: Handle::current() })
    }

    /// Oldest first.
    pub fn list(&self, host: Option<&str>) -> Result<Vec<Saved>> {
        let all = self.cluster.ledger.snapshots(host.map(Into::into), SnapshotId(0)..=SnapshotId(u64::MAX));
        let mut found = Vec::new();
        for (snapshot, wholeness) in self.runtime.block_on(all)? {
            let (record, public) = (&snapshot.record, snapshot.public());
            let opened = self.credential.keys_for(record).and_then(|keys| record.open_all(&keys));
            let Ok((details, Some(private))) = opened else { continue };
            let Some((kind, socket)) = details.tags.iter().find_map(|tag| Kind::of_tag(tag)) else {
                continue;
            };
            let database = |part: &cairn_format::series::Part| {
                let file =
                    str::from_utf8(&part.path).ok()?.strip_prefix(layout::FOLDER)?.strip_prefix('/')?;
                Some((layout::name_of_file(file), part.totals?.bytes.checked_sub(crate::base::LEAST_BYTES)?))
            };
            found.push(Saved {
                id: snapshot.id,
                time: record.time,
                began: private.prepared.unwrap_or(record.time).min(record.time),
                kind,
                socket,
                databases: private.contents.parts.iter().filter_map(database).collect(),
                job: private.job.unwrap_or_default(),
                machine: private.machine,
                is_log: public.is_log,
                is_flawed: public.is_flawed,
                is_damaged: wholeness == Wholeness::Damaged,
            });
        }
        Ok(found)
    }

    pub(crate) fn open(&self, id: SnapshotId) -> Result<Opened> {
        let pinned = Pinned::open(&self.cluster, id, |record| self.credential.keys_for(record));
        Ok(Opened {
            pinned: Some(self.runtime.block_on(pinned)?),
            runtime: self.runtime.clone(),
            thread: std::thread::current().id(),
        })
    }
}

/// A snapshot that stays readable until this is dropped.
pub(crate) struct Opened {
    pinned: Option<Pinned>,
    runtime: Handle,
    /// The one that opened it.
    thread: std::thread::ThreadId,
}

fn parsed(path: &Path) -> Result<SnapshotPath> {
    SnapshotPath::parse(path.as_os_str().as_encoded_bytes())
}

impl Opened {
    fn pinned(&self) -> &Pinned {
        self.pinned.as_ref().expect("only dropping takes it")
    }

    pub fn id(&self) -> SnapshotId {
        self.pinned().snapshot.id
    }

    pub fn copy(&self, path: &Path, out: &mut impl Write) -> Result<()> {
        let (tree, path) = (&self.pinned().tree, parsed(path)?);
        let copy = async {
            match tree.resolve(&path).await?.pop() {
                Some(file @ Entry { kind: EntryKind::File(_), .. }) => {
                    write_file(tree, path.parent(), file, out).await
                }
                _ => Err(error!(NoSuchPath, "it is no file")),
            }
        };
        self.runtime.block_on(copy).context(|| format!("can't read {path} of snapshot {}", self.id()))
    }

    pub fn json<T: DeserializeOwned>(&self, path: &Path) -> Result<T> {
        let mut bytes = Vec::new();
        self.copy(path, &mut bytes)?;
        layout::parse(&bytes, &format!("{path:?} of snapshot {}", self.id()))
    }

    pub fn manifest(&self) -> Result<layout::Manifest> {
        self.json(&Path::new(layout::FOLDER).join(layout::MANIFEST))
    }

    /// The names in a folder, each with whether it is a folder too.
    pub fn names_in(&self, folder: &Path) -> Result<Vec<(PathBuf, bool)>> {
        let (tree, path) = (&self.pinned().tree, parsed(folder)?);
        self.runtime.block_on(async {
            let Some(EntryKind::Directory(node)) = tree.kind_at(&path).await? else {
                return Err(error!(NoSuchPath, "snapshot {} has no folder {path}", self.id()));
            };
            let (mut walk, mut names) = (Walk::inside(tree, path, node, Depth::Shallow), Vec::new());
            while let Some(step) = walk.next().await? {
                match step {
                    Step::Entry(Entry { name, kind, .. }) => {
                        names
                            .push((OsString::from_vec(name).into(), matches!(kind, EntryKind::Directory(_))));
                    }
                    Step::LostEntries(cause) => return Err(cause),
                    _ => {}
                }
            }
            Ok(names)
        })
    }

    /// Unpacks a file that is a tar archive. `place` says where each of its entries goes.
    pub fn unpack_file(&self, path: &Path, place: impl Fn(&Path) -> Option<PathBuf> + Send) -> Result<()> {
        unpack(|out| self.copy(path, out), place)
    }

    /// Recreates `paths`, which lie in `folder`, in `target`.
    pub fn fetch(&self, folder: &Path, paths: &[PathBuf], target: &Path) -> Result<()> {
        let (pinned, folder) = (self.pinned(), folder.strip_prefix("/").unwrap_or(folder));
        let chosen = paths.iter().map(|path| parsed(&Path::new("/").join(folder).join(path)));
        let chosen = chosen.collect::<Result<Vec<_>>>()?;
        let write = |out: &mut io::PipeWriter| {
            self.runtime.block_on(write_tar(
                &pinned.tree,
                &pinned.paths(),
                &chosen,
                &SnapshotPath::root(),
                out,
            ))
        };
        unpack(write, |name| Some(target.join(name.strip_prefix(folder).ok()?)))
    }
}

impl Drop for Opened {
    fn drop(&mut self) {
        let Some(pinned) = self.pinned.take() else { return };
        let releasing = self.runtime.spawn(pinned.release());
        // A backup that fails drops its source in a task, where nothing may block.
        if std::thread::current().id() == self.thread {
            self.runtime.block_on(releasing).ok();
        }
    }
}

/// Only files and folders are made, so that no link leads a scratch server to live files.
fn unpack(
    write: impl FnOnce(&mut io::PipeWriter) -> Result<()>,
    place: impl Fn(&Path) -> Option<PathBuf> + Send,
) -> Result<()> {
    let (reader, mut writer) = io::pipe()?;
    let read = move || -> io::Result<()> {
        let mut archive = tar::Archive::new(io::BufReader::with_capacity(1 << 20, reader));
        for entry in archive.entries()? {
            let mut entry = entry?;
            let (name, kind) = (entry.path()?.into_owned(), entry.header().entry_type());
            if !name.components().all(|part| matches!(part, std::path::Component::Normal(_))) {
                return Err(io::Error::other(format!("the backup has a file called {name:?}")));
            }
            let Some(path) = place(&name) else { continue };
            std::fs::create_dir_all(if kind.is_dir() { &path } else { path.parent().unwrap_or(&path) })?;
            if kind.is_file() {
                io::copy(&mut entry, &mut std::fs::File::create(path)?)?;
            } else if let Some(first) =
                entry.link_name()?.filter(|_| kind.is_hard_link()).and_then(|it| place(&it))
            {
                std::fs::copy(first, path)?;
            }
        }
        archive.into_inner().read_to_end(&mut Vec::new()).map(drop)
    };
    std::thread::scope(|scope| {
        let unpacking = scope.spawn(read);
        let written = write(&mut writer);
        drop(writer);
        match (written, unpacking.join().expect("unpacking doesn't panic")) {
            (Err(cause), Ok(())) => Err(cause),
            // The writer's own failure is a broken pipe then.
            (Err(cause), Err(_)) if !cause.is(cairn_core::ErrorKind::Io) => Err(cause),
            (_, unpacked) => unpacked.context(|| "can't unpack the backup"),
        }
    })
}
