//! A walk in the order of names that reads ahead.

use std::{
    collections::HashSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use cairn_core::{Error, Result};
use cairn_env::Task;
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    tree::{Entry, Kind, Region},
};
use tokio::sync::mpsc;

use super::{
    Node, SnapshotPath, Tree,
    frontier::{Frontier, WINDOW_BYTES},
    node::{Listed, read_nodes},
};

/// How many steps are handed over at a time, and how many such lots wait while the next round is read.
const LOT_STEPS: usize = 512;
const LOTS_AHEAD: usize = 32;
/// Ends a lot of entries with large xattrs or long symlinks.
const LOT_BYTES: usize = 256 << 10;

pub enum Step {
    /// A folder is followed by its contents and a `Leave`. With [`Depth::Content`], a file that isn't inline is
    /// followed by pieces whose lengths add up to its size.
    Entry(Entry),
    Leave,
    /// A hole, a data chunk or a patch.
    Piece(Region),
    /// So many bytes of the file, whose list of chunks can't be read.
    LostPiece(u64, Error),
    /// Some or all entries of the present folder.
    LostEntries(Error),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    /// Folders seem empty.
    Shallow,
    Entries,
    Content,
}

/// Yields [`Step`]s, while a task of its own reads on.
pub struct Walk {
    lots: mpsc::Receiver<Result<Vec<Step>>>,
    steps: std::vec::IntoIter<Step>,
    folder: SnapshotPath,
    /// The folder that the last step was the entry of.
    entering: Option<Vec<u8>>,
    /// The folders that seem empty.
    hollow: HashSet<SnapshotPath>,
    _reading: Task<()>,
}

impl Walk {
    /// The contents of the folder at `path`, whose listing is `node`.
    pub fn inside(tree: &Tree, path: SnapshotPath, node: ChunkRef, depth: Depth) -> Self {
        let mut frontier = Frontier::new(depth, |_| true);
        frontier.push_listing(node);
        Self::start(tree, path, frontier)
    }

    /// An entry of the folder at `folder`, and all beneath it.
    pub fn from_entry(tree: &Tree, folder: SnapshotPath, entry: Entry, depth: Depth) -> Self {
        let mut frontier = Frontier::new(depth, |_| true);
        frontier.push_entry(entry);
        Self::start(tree, folder, frontier)
    }

    /// The entries in those parts of the tree's folders that `filter` accepts.
    pub fn filtered(tree: &Tree, filter: impl Fn(&ChunkRef) -> bool + Send + Sync + 'static) -> Self {
        let mut frontier = Frontier::new(Depth::Entries, filter);
        frontier.push_listing(tree.root);
        Self::start(tree, SnapshotPath::root(), frontier)
    }

    /// All that is at or beneath `paths`, and the folders that lead there. No paths means the whole tree.
    pub async fn selected(tree: &Tree, paths: &[SnapshotPath], depth: Depth) -> Result<Self> {
        let mut paths = paths.to_vec();
        paths.sort();
        paths.dedup_by(|later, earlier| earlier.contains(later));
        if paths.first().is_none_or(|path| *path == SnapshotPath::root()) {
            return Ok(Self::inside(tree, SnapshotPath::root(), tree.root, depth));
        }
        let mut frontier = Frontier::new(depth, |_| true);
        let mut open: Vec<Vec<u8>> = Vec::new();
        for mut folders in futures::future::try_join_all(paths.iter().map(|path| tree.resolve(path))).await? {
            let last = folders.pop().expect("only / has no components");
            let shared = open.iter().zip(&folders).take_while(|(name, folder)| **name == folder.name).count();
            open.drain(shared..).for_each(|_| frontier.push_step(Step::Leave));
            for folder in folders.drain(shared..) {
                open.push(folder.name.clone());
                frontier.push_step(Step::Entry(folder));
            }
            frontier.push_entry(last);
        }
        open.iter().for_each(|_| frontier.push_step(Step::Leave));
        Ok(Self::start(tree, SnapshotPath::root(), frontier))
    }

    fn start(tree: &Tree, folder: SnapshotPath, frontier: Frontier) -> Self {
        let (send, lots) = mpsc::channel(LOTS_AHEAD);
        let reading = tree.env.spawn(read_ahead(tree.clone(), frontier, send));
        Self {
            lots,
            steps: Vec::new().into_iter(),
            folder,
            entering: None,
            hollow: HashSet::new(),
            _reading: reading,
        }
    }

    /// Has these folders seem empty.
    pub fn without_contents_of(self, folders: impl Iterator<Item = SnapshotPath>) -> Self {
        Self { hollow: folders.collect(), ..self }
    }

    /// Fails only if the cluster can't be asked. Damage is a step.
    pub async fn next(&mut self) -> Result<Option<Step>> {
        // How many folders deep the walk is in one that is to seem empty.
        let mut hidden = 0;
        if let Some(name) = self.entering.take() {
            self.folder.push(&name);
            hidden = usize::from(self.hollow.contains(&self.folder));
        }
        loop {
            let step = self.steps.next();
            match &step {
                Some(step) if hidden > usize::from(matches!(step, Step::Leave)) => {
                    hidden +=
                        usize::from(matches!(step, Step::Entry(Entry { kind: Kind::Directory(_), .. })));
                    hidden -= usize::from(matches!(step, Step::Leave));
                    continue;
                }
                Some(Step::Entry(Entry { name, kind: Kind::Directory(_), .. })) => {
                    self.entering = Some(name.clone())
                }
                Some(Step::Leave) => self.folder.pop(),
                Some(_) => {}
                None => {
                    let Some(lot) = self.lots.recv().await else { return Ok(None) };
                    self.steps = lot?.into_iter();
                    continue;
                }
            }
            return Ok(step);
        }
    }

    /// The folder that the last step lay in. After `Leave`, that is the one returned to.
    pub fn folder(&self) -> &SnapshotPath {
        &self.folder
    }
}

async fn read_ahead(tree: Tree, mut frontier: Frontier, lots: mpsc::Sender<Result<Vec<Step>>>) {
    while !frontier.is_empty() {
        let (mut steps, mut bytes) = (Vec::new(), 0);
        while steps.len() < LOT_STEPS
            && bytes < LOT_BYTES
            && let Some(step) = frontier.pop_step()
        {
            bytes += if let Step::Entry(entry) = &step { entry.weight() } else { 0 };
            steps.push(step);
        }
        if steps.is_empty() {
            match read_round(&tree, frontier.wanted()).await {
                Ok(answers) => frontier.fill(answers),
                Err(error) => return drop(lots.send(Err(error)).await),
            }
        } else if lots.send(Ok(steps)).await.is_err() {
            return;
        }
    }
}

/// If the nodes turn out far larger than usual, some are left for a later round, but never the first.
async fn read_round(tree: &Tree, nodes: Vec<Node>) -> Result<Vec<Result<Option<Listed>>>> {
    let decoded_bytes = Arc::new(AtomicUsize::new(0));
    let so_far = decoded_bytes.clone();
    let has_room = move |number| number == 0 || so_far.load(Ordering::Relaxed) <= 2 * WINDOW_BYTES;
    let count = move |_: &Chunk, listed| {
        decoded_bytes.fetch_add(Frontier::bytes_of(&listed), Ordering::Relaxed);
        listed
    };
    read_nodes(&tree.reader, nodes.into_iter().map(|node| (tree.keys, node)).collect(), has_room, count).await
}
