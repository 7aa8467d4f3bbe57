//! A walk in the order of names that reads ahead.
//!
//! What is still to come is one list of finished steps and unread tree chunks. Each round reads every unread
//! chunk near the front in one batch and puts its contents in its place, so round trips multiply with a tree's
//! depth, not with its number of folders.

use std::collections::VecDeque;

use cairn_core::{Error, Result};
use cairn_env::Task;
use cairn_format::chunk::{Chunk, ChunkRef};
use tokio::sync::mpsc;

use super::{SnapshotPath, Tree};
use crate::tree::{Content, DirectoryNode, Entry, Extent, Kind};

/// How far ahead to read, in bytes of steps: some 25,000 entries.
const WINDOW_BYTES: usize = 8 << 20;
/// What an unread tree chunk is expected to grow into.
const UNREAD_BYTES: usize = 4 << 10;

pub enum Step {
    /// A folder is followed by its contents and a `Leave`. With [`Depth::Content`], a file that isn't inline is
    /// followed by pieces whose lengths add up to its size.
    Entry(Entry),
    Leave,
    /// A hole or a data chunk.
    Piece(Extent),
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

enum Item {
    Step(Step),
    Listing(ChunkRef),
    Extents(Extent),
}

impl Item {
    fn unread(&self) -> Option<ChunkRef> {
        match self {
            Self::Step(_) => None,
            Self::Listing(node) => Some(*node),
            Self::Extents(extent) => extent.node(),
        }
    }

    fn bytes(&self) -> usize {
        match self {
            Self::Step(Step::Entry(entry)) => size_of::<Self>() + entry.weight(),
            Self::Step(_) => size_of::<Self>(),
            _ => UNREAD_BYTES,
        }
    }

    fn of_extent(extent: Extent) -> Self {
        if extent.node().is_some() { Self::Extents(extent) } else { Self::Step(Step::Piece(extent)) }
    }
}

/// Says whether a tree chunk is worth reading. What lies beneath the others is left out.
type Filter = Box<dyn Fn(&ChunkRef) -> bool + Send + Sync>;

/// What is still to come. It does no I/O.
struct Frontier {
    items: VecDeque<Item>,
    depth: Depth,
    filter: Filter,
}

impl Frontier {
    fn new(depth: Depth) -> Self {
        Self { items: VecDeque::new(), depth, filter: Box::new(|_| true) }
    }

    fn add_listing(&self, node: ChunkRef, items: &mut Vec<Item>) {
        items.extend((self.filter)(&node).then_some(Item::Listing(node)));
    }

    fn add_entry(&self, entry: Entry, items: &mut Vec<Item>) {
        match entry.kind {
            Kind::Directory(node) => {
                items.push(Item::Step(Step::Entry(entry)));
                if self.depth != Depth::Shallow {
                    self.add_listing(node, items);
                }
                items.push(Item::Step(Step::Leave));
            }
            Kind::File(Content::Extent(extent)) if self.depth == Depth::Content => {
                items.extend([Item::Step(Step::Entry(entry)), Item::of_extent(extent)]);
            }
            _ => items.push(Item::Step(Step::Entry(entry))),
        }
    }

    fn take_steps(&mut self) -> Vec<Step> {
        let count = self.items.iter().take_while(|item| item.unread().is_none()).count();
        let step = |item| if let Item::Step(step) = item { Some(step) } else { None };
        self.items.drain(..count).filter_map(step).collect()
    }

    fn wanted(&self) -> Vec<ChunkRef> {
        let mut bytes = 0;
        let is_near = |item: &&Item| {
            bytes += item.bytes();
            bytes <= WINDOW_BYTES
        };
        self.items.iter().take_while(is_near).filter_map(Item::unread).collect()
    }

    /// Takes the answers for [`Frontier::wanted`].
    fn fill(&mut self, chunks: Vec<Result<Chunk>>) {
        let mut front = Vec::new();
        for chunk in chunks {
            loop {
                match self.items.pop_front().expect("each answer is for an unread item") {
                    step @ Item::Step(_) => {
                        front.push(step);
                        continue;
                    }
                    Item::Listing(_) => match chunk.and_then(|chunk| DirectoryNode::decode(&chunk)) {
                        Ok(DirectoryNode::Entries(entries)) => {
                            entries.into_iter().for_each(|entry| self.add_entry(entry, &mut front));
                        }
                        Ok(DirectoryNode::Branches(branches)) => {
                            branches.iter().for_each(|branch| self.add_listing(branch.node, &mut front));
                        }
                        Err(error) => front.push(Item::Step(Step::LostEntries(error))),
                    },
                    Item::Extents(extent) => match chunk.and_then(|chunk| extent.parts(&chunk)) {
                        Ok(parts) => front.extend(parts.into_iter().map(Item::of_extent)),
                        Err(error) => front.push(Item::Step(Step::LostPiece(extent.len, error))),
                    },
                }
                break;
            }
        }
        front.into_iter().rev().for_each(|item| self.items.push_front(item));
    }
}

/// Yields [`Step`]s, while a task of its own reads on.
pub struct Walk {
    rounds: mpsc::Receiver<Result<Vec<Step>>>,
    steps: std::vec::IntoIter<Step>,
    folder: SnapshotPath,
    /// The folder that the last step was the entry of.
    entering: Option<Vec<u8>>,
    _reading: Task<()>,
}

impl Walk {
    /// The contents of the folder at `path`, whose listing is `node`.
    pub fn inside(tree: &Tree, path: SnapshotPath, node: ChunkRef, depth: Depth) -> Self {
        Self::start(tree, path, Frontier::new(depth), vec![Item::Listing(node)])
    }

    /// An entry of the folder at `folder`, and all beneath it.
    pub fn from_entry(tree: &Tree, folder: SnapshotPath, entry: Entry, depth: Depth) -> Self {
        let (frontier, mut items) = (Frontier::new(depth), Vec::new());
        frontier.add_entry(entry, &mut items);
        Self::start(tree, folder, frontier, items)
    }

    /// The entries in those parts of the tree's folders that `filter` accepts.
    pub fn filtered(tree: &Tree, filter: impl Fn(&ChunkRef) -> bool + Send + Sync + 'static) -> Self {
        let frontier = Frontier { filter: Box::new(filter), ..Frontier::new(Depth::Entries) };
        Self::start(tree, SnapshotPath::root(), frontier, vec![Item::Listing(tree.root)])
    }

    /// All that is at or beneath `paths`, and the folders that lead there. No paths means the whole tree.
    pub async fn selected(tree: &Tree, paths: &[SnapshotPath], depth: Depth) -> Result<Self> {
        let mut paths = paths.to_vec();
        paths.sort();
        paths.dedup_by(|later, earlier| earlier.contains(later));
        if paths.first().is_none_or(|path| *path == SnapshotPath::root()) {
            return Ok(Self::inside(tree, SnapshotPath::root(), tree.root, depth));
        }
        let (frontier, mut items) = (Frontier::new(depth), Vec::new());
        let mut open: Vec<Vec<u8>> = Vec::new();
        for mut folders in futures::future::try_join_all(paths.iter().map(|path| tree.resolve(path))).await? {
            let last = folders.pop().expect("only / has no components");
            let shared = open.iter().zip(&folders).take_while(|(name, folder)| **name == folder.name).count();
            items.extend(open.drain(shared..).map(|_| Item::Step(Step::Leave)));
            for folder in folders.drain(shared..) {
                open.push(folder.name.clone());
                items.push(Item::Step(Step::Entry(folder)));
            }
            frontier.add_entry(last, &mut items);
        }
        items.extend(open.iter().map(|_| Item::Step(Step::Leave)));
        Ok(Self::start(tree, SnapshotPath::root(), frontier, items))
    }

    fn start(tree: &Tree, folder: SnapshotPath, mut frontier: Frontier, items: Vec<Item>) -> Self {
        frontier.items = items.into();
        let (send, rounds) = mpsc::channel(1);
        let reading = tree.env.spawn(read_ahead(tree.clone(), frontier, send));
        Self { rounds, steps: Vec::new().into_iter(), folder, entering: None, _reading: reading }
    }

    /// Fails only if the cluster can't be asked. Damage is a step.
    pub async fn next(&mut self) -> Result<Option<Step>> {
        if let Some(name) = self.entering.take() {
            self.folder.push(&name);
        }
        loop {
            let step = self.steps.next();
            match &step {
                Some(Step::Entry(Entry { name, kind: Kind::Directory(_), .. })) => {
                    self.entering = Some(name.clone())
                }
                Some(Step::Leave) => self.folder.pop(),
                Some(_) => {}
                None => {
                    let Some(round) = self.rounds.recv().await else { return Ok(None) };
                    self.steps = round?.into_iter();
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

async fn read_ahead(tree: Tree, mut frontier: Frontier, rounds: mpsc::Sender<Result<Vec<Step>>>) {
    loop {
        let steps = frontier.take_steps();
        if (!steps.is_empty() && rounds.send(Ok(steps)).await.is_err()) || frontier.items.is_empty() {
            return;
        }
        match tree.read(&frontier.wanted()).await {
            Ok(chunks) => frontier.fill(chunks),
            Err(error) => return drop(rounds.send(Err(error)).await),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use cairn_format::keys::{HostKeys, Key};

    use super::*;
    use crate::tree::{DirectoryBuilder, Time};

    const KEYS: HostKeys = HostKeys { fleet: Key([1; 32]), host: Key([2; 32]) };

    /// A folder with `width` folders, each with `width` folders, `depth` times over.
    fn bush(width: usize, depth: usize, nodes: &mut Vec<Chunk>) -> ChunkRef {
        let mut builder = DirectoryBuilder::default();
        if depth > 0 {
            let below = bush(width, depth - 1, nodes);
            for number in 0..width {
                let entry = Entry {
                    name: format!("{number:04}").into_bytes(),
                    kind: Kind::Directory(below),
                    permissions: 0o755,
                    uid: 0,
                    gid: 0,
                    mtime: Time::default(),
                    xattrs: Vec::new(),
                    hard_link: None,
                    stamp: None,
                };
                builder.push(&KEYS, entry, nodes);
            }
        }
        builder.finish(&KEYS, nodes)
    }

    #[test]
    fn a_hundred_thousand_folders_take_few_rounds_and_little_memory() {
        let mut nodes = Vec::new();
        let mut frontier = Frontier::new(Depth::Entries);
        frontier.items.push_back(Item::Listing(bush(10, 5, &mut nodes)));
        let nodes: HashMap<_, _> = nodes.into_iter().map(|node| (node.id(), node)).collect();
        let (mut rounds, mut folders, mut most_items) = (0, 0, 0);
        while !frontier.items.is_empty() {
            frontier.fill(frontier.wanted().iter().map(|node| Ok(nodes[&node.id].clone())).collect());
            most_items = most_items.max(frontier.items.len());
            folders += frontier.take_steps().iter().filter(|step| matches!(step, Step::Entry(_))).count();
            rounds += 1;
        }
        assert_eq!(folders, 111_110);
        assert!(rounds < 111, "{rounds} rounds");
        assert!(most_items * size_of::<Item>() < 5 * WINDOW_BYTES, "{most_items} items");
    }
}
