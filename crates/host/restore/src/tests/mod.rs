//! Restores of made-up snapshots, with no cluster.

mod harm;
mod planning;
mod regrouping;
mod schedules;

use std::{collections::HashMap, path::Path, sync::Arc};

use bytes::Bytes;
use cairn_core::Result;
use cairn_env::{Endpoint, Env, Network, OsRuntime, Payload, Runtime};
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::{HostKeys, Key},
    tree::{Content, Entry, Extent, HardLink, Kind, Time},
};
use cairn_snapshot::read::{Scope, SnapshotPath, Step};
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use rustix::process::{getegid, geteuid};

use super::{
    Notice, Overwrite, Problem, Progress, Tools,
    durable::{Kernel, Syncs},
    place::Place,
    plan::{Batch, Planner},
    pool::Pool,
    source::{Batches, Fetched, Source, Steps},
    target::Target,
};

const KEYS: HostKeys = HostKeys::new(Key([1; 32]), Key([2; 32]));
const FOLDER_MODE: u16 = 0o751;

fn entry(name: &[u8], kind: Kind) -> Entry {
    Entry {
        name: name.to_vec(),
        kind,
        permissions: 0o644,
        uid: geteuid().as_raw(),
        gid: getegid().as_raw(),
        mtime: Time::default(),
        xattrs: Vec::new(),
        hard_link: None,
        stamp: None,
    }
}

/// A snapshot, as the steps of its walk.
#[derive(Clone, Default)]
struct Script {
    /// `None` leaves a folder.
    entries: Vec<Option<Entry>>,
    /// The pieces of each file, by the chunk that its entry names.
    pieces: HashMap<ChunkRef, Vec<Extent>>,
    chunks: HashMap<ChunkRef, Bytes>,
}

impl Script {
    fn enter(mut self, name: &str) -> Self {
        let listing = Chunk::tree(&KEYS, Vec::new(), Bytes::new()).reference;
        let folder = entry(name.as_bytes(), Kind::Directory(listing));
        self.entries.push(Some(Entry { permissions: FOLDER_MODE, ..folder }));
        self
    }

    fn leave(mut self) -> Self {
        self.entries.push(None);
        self
    }

    fn file(self, name: &str, content: &[u8]) -> Self {
        self.name_of(name, content, None)
    }

    fn name_of(mut self, name: &str, content: &[u8], inode: Option<u64>) -> Self {
        let piece = |bytes: &[u8]| {
            let reference = ChunkRef::of_data(&KEYS, bytes);
            self.chunks.insert(reference, bytes.to_vec().into());
            Extent { len: bytes.len() as u64, chunk: Some(reference) }
        };
        let pieces: Vec<_> = content.chunks(256 << 10).map(piece).collect();
        let children = pieces.iter().filter_map(|piece| piece.chunk).collect();
        let top = Chunk::tree(&KEYS, children, Bytes::new()).reference;
        self.pieces.insert(top, pieces);
        let kind = Kind::File(Content::Extent(Extent { len: content.len() as u64, chunk: Some(top) }));
        let hard_link = inode.map(|inode| HardLink { device: 1, inode, digest: None });
        self.entries.push(Some(Entry { hard_link, ..entry(name.as_bytes(), kind) }));
        self
    }

    fn steps(&self, entries: &[Option<Entry>]) -> Steps {
        let mut steps = Vec::new();
        for entry in entries {
            steps.push(entry.clone().map_or(Step::Leave, Step::Entry));
            let top = entry.as_ref().and_then(|entry| entry.kind.extent()?.chunk);
            steps.extend(
                top.into_iter()
                    .flat_map(|top| self.pieces[&top].iter().map(|&piece| Step::Piece(piece.into()))),
            );
        }
        stream::iter(steps).map(Ok).boxed()
    }
}

struct Scripted {
    env: Env,
    script: Arc<Script>,
    /// Called in the midst of each thread's work.
    before_open: Box<dyn Fn() + Send + Sync>,
    progress: Arc<Progress>,
}

impl Source for Scripted {
    fn env(&self) -> &Env {
        &self.env
    }

    fn keys(&self) -> &HostKeys {
        &KEYS
    }

    fn steps_of(&self, file: Entry) -> Steps {
        self.script.steps(&[Some(file)])
    }

    fn fetch(&self, batches: Batches) -> Fetched {
        let script = self.script.clone();
        let fetch = move |batch: Batch| {
            let stored = batch.chunks.iter().map(|chunk| Ok(script.chunks[chunk].clone())).collect();
            (batch, stored)
        };
        batches.map_ok(fetch).boxed()
    }

    fn open(&self, reference: ChunkRef, stored: &[u8]) -> Result<Chunk> {
        (self.before_open)();
        Ok(Chunk { reference, children: Vec::new(), content: stored.to_vec().into() })
    }

    fn read_late(&self, chunk: ChunkRef) -> Result<Chunk> {
        self.open(chunk, &self.script.chunks[&chunk])
    }
}

struct NoNetwork;

impl Network for NoNetwork {
    fn call(&self, _: &Endpoint, method: &'static str, _: Payload) -> BoxFuture<'static, Result<Payload>> {
        panic!("a scripted restore called {method}")
    }
}

impl Scripted {
    fn new(runtime: Arc<dyn Runtime>, script: Arc<Script>) -> Self {
        let env = Env::new(runtime, Arc::new(NoNetwork));
        Self { env, script, before_open: Box::new(|| ()), progress: Arc::default() }
    }

    /// Returns the problems, as lines.
    async fn restore(self, target: &Path, scope: Scope, syncs: Arc<dyn Syncs>) -> Result<Vec<String>> {
        let (steps, progress, mut lines) =
            (self.script.steps(&self.script.entries), self.progress.clone(), Vec::new());
        let target = Target::open(target, 0, Some(syncs))?;
        run(self, target, progress, steps, scope, |Problem { path, error }| {
            lines.push(format!("{path}: {error}"))
        })
        .await?;
        Ok(lines)
    }
}

async fn run(
    source: impl Source,
    target: Arc<Target>,
    progress: Arc<Progress>,
    steps: Steps,
    scope: Scope,
    mut report: impl FnMut(Problem),
) -> Result<()> {
    let (tools, root) = (Tools::new(target, progress, Overwrite::IfChanged, false), Place::root());
    let report = |notice| match notice {
        Notice::Problem(problem) => report(problem),
        Notice::Remark(..) => {}
        Notice::Planned(_) | Notice::TwinOfExcluded(_) => panic!("this is no dry run, and excludes nothing"),
    };
    Pool::new(source, tools.into(), &root, None)?.run(Planner::new(root, None, scope), steps, report).await
}

/// Restores on real threads, as if `chosen` had been given with `--path`.
async fn restore(script: &Script, target: &Path, chosen: &str) -> Vec<String> {
    let scope = Scope::new(&[], &[SnapshotPath::parse(chosen.as_bytes()).unwrap()]);
    let source = Scripted::new(OsRuntime::current(), script.clone().into());
    source.restore(target, scope, Arc::new(Kernel)).await.unwrap()
}

/// The regular files beneath `root`, by path.
fn files_in(root: &Path) -> Vec<std::path::PathBuf> {
    let walk = ignore::WalkBuilder::new(root).standard_filters(false).sort_by_file_name(Ord::cmp).build();
    let is_file = |found: &ignore::DirEntry| found.file_type().is_some_and(|kind| kind.is_file());
    walk.flatten().filter(is_file).map(ignore::DirEntry::into_path).collect()
}

/// Another test may start a process just now, and that would have our descriptors for a moment, and so count as a writer.
pub(super) fn write_apart(file: &Path, text: &str) {
    let mut shell = std::process::Command::new("sh");
    assert!(shell.args(["-c", r#"printf %s "$1" >"$0""#]).arg(file).arg(text).status().unwrap().success());
}
