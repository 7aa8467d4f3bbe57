//! Puts directories together from entries that are finished in any order, on any thread.
//!
//! A directory's names are dealt out in runs. Each entry of a run has a [`Slot`]; when the last is filled, the
//! run goes to the directory's builder, and the last run in turn fills the directory's own slot. Nothing
//! recurses, so a tree may be deeper than the stack.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::{Arc, OnceLock},
};

use cairn_core::ChunkId;
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::HostKeys,
    tree::{Branch, DirectoryBuilder, DirectoryNode, Entry, Kind, OldLeaf},
};
use rustc_hash::FxHashSet;

use super::{
    in_place::Compared,
    outline::{Outliner, Sketch},
    shelf::{Kept, Shelf},
    threads::{MOST_RUNS_AHEAD, Mutex},
};

/// How many of the parent's leaves a directory remembers. It covers those around the current run.
const REUSABLE_LEAVES: usize = 128;
/// New nodes are stored once the directory's lock is given back, unless they come to more than this.
const UNSTORED_BYTES: usize = 2 << 20;

/// A directory that is being built. `C` is the job that deals out its next run.
pub struct Assembly<C>(Mutex<State<C>>, Arc<Shelf>);

/// An entry, and its xattrs apart.
type Waiting = (Entry, Kept);

struct State<C> {
    builder: DirectoryBuilder,
    outliner: Outliner,
    reusable: VecDeque<ChunkId>,
    /// A branch is read before all its leaves and built after them, so none is forgotten. Thousands of names have one.
    reusable_branches: FxHashSet<ChunkId>,
    next_run: u64,
    early_runs: BTreeMap<u64, Finished>,
    paused: Option<C>,
    target: Option<Target<C>>,
}

/// Where a finished directory goes.
pub enum Target<C> {
    /// Its entry lacks only the listing.
    Entry(Slot<C>, Box<dyn FnOnce(Kind) -> Entry + Send>),
    Root(Arc<OnceLock<ChunkRef>>),
}

/// The nodes that were read of the stored directory since the last run.
#[derive(Default)]
pub struct LatelyRead {
    /// The leaves that need not be stored, should the builder produce them again.
    pub reusable: Vec<ChunkId>,
    /// And the nodes above them.
    pub reusable_branches: Vec<ChunkId>,
    /// Those that it may amend.
    pub leaves: Vec<OldLeaf>,
}

#[derive(Default)]
struct Finished {
    entries: Vec<Option<Waiting>>,
    /// If there is one, `entries` are only those that it has in doubt.
    compared: Option<Compared>,
    /// A run that has these has nothing else.
    unread: Vec<(Branch, Sketch)>,
    old: LatelyRead,
    is_last: bool,
}

struct Run<C> {
    directory: Arc<Assembly<C>>,
    number: u64,
    /// With the number of slots still open.
    state: Mutex<(Finished, usize)>,
}

/// The place of one entry. It must be filled, if only with `None`.
pub struct Slot<C> {
    run: Arc<Run<C>>,
    index: usize,
}

/// A run, in the hands of the thread that was dealt it.
pub struct OpenRun<C> {
    run: Arc<Run<C>>,
    entries: Vec<Option<Waiting>>,
}

/// What finishing an entry may need.
pub struct Tools<'t, C> {
    pub keys: &'t HostKeys,
    pub store: &'t mut dyn FnMut(Vec<Chunk>),
    pub resume: &'t dyn Fn(C),
    /// It gets a node's id, its outline, and whether the node is new.
    pub keep_outline: &'t dyn Fn(ChunkId, Vec<u8>, bool),
}

impl<C> Assembly<C> {
    pub fn new(target: Target<C>, shelf: Arc<Shelf>) -> Arc<Self> {
        Arc::new(Self(
            Mutex::new(State {
                builder: DirectoryBuilder::default(),
                outliner: Outliner::default(),
                reusable: VecDeque::new(),
                reusable_branches: FxHashSet::default(),
                next_run: 0,
                early_runs: BTreeMap::new(),
                paused: None,
                target: Some(target),
            }),
            shelf,
        ))
    }

    /// Call this before the first run, if the folder's nodes are to get outlines.
    pub fn make_outlines(&self) {
        self.0.lock().builder.leaves = Some(Vec::new());
    }

    fn shelve(&self, mut entry: Entry) -> Waiting {
        let xattrs = self.1.keep(mem::take(&mut entry.xattrs));
        (entry, xattrs)
    }

    pub fn begin_run(
        self: &Arc<Self>,
        number: u64,
        len: usize,
        old: LatelyRead,
        is_last: bool,
    ) -> OpenRun<C> {
        let state = Mutex::new((Finished { old, is_last, ..Finished::default() }, 1));
        OpenRun {
            run: Arc::new(Run { directory: self.clone(), number, state }),
            entries: Vec::with_capacity(len),
        }
    }

    /// Gives back the job that deals out run `number`, or keeps it until the earlier ones have caught up.
    pub fn pace(&self, number: u64, job: C) -> Option<C> {
        let mut state = self.0.lock();
        if number < state.next_run + MOST_RUNS_AHEAD {
            return Some(job);
        }
        state.paused = Some(job);
        None
    }

    /// If this finishes the directory, returns its entry and the slot for that.
    fn add(&self, number: u64, run: Finished, tools: &mut Tools<C>) -> Option<(Slot<C>, Entry)> {
        let mut guard = self.0.lock();
        let state = &mut *guard;
        let (mut nodes, mut unstored_bytes, mut top) = (Vec::new(), 0, None);
        let mut next = Some(run);
        if number != state.next_run {
            state.early_runs.extend(next.map(|run| (number, run)));
            return None;
        }
        while let Some(Finished { entries, compared, unread, old, is_last }) = next {
            state.reusable.drain(..state.reusable.len().saturating_sub(REUSABLE_LEAVES));
            state.reusable.extend(old.reusable);
            state.reusable_branches.extend(old.reusable_branches);
            old.leaves.into_iter().for_each(|leaf| state.builder.follow(leaf));
            let is_old = |id| {
                state.reusable.iter().rev().any(|old| *old == id) || state.reusable_branches.contains(&id)
            };
            let mut upper_nodes = Vec::new();
            let mut keep_new = |built: &mut Vec<Chunk>| {
                upper_nodes.extend(built.iter().filter(|node| DirectoryNode::has_branches(node)).cloned());
                for node in built.drain(..).filter(|node| !is_old(node.id())) {
                    unstored_bytes += node.content.len();
                    nodes.push(node);
                }
                if unstored_bytes > UNSTORED_BYTES {
                    (tools.store)(mem::take(&mut nodes));
                    unstored_bytes = 0;
                }
            };
            let mut built = Vec::new();
            let entries =
                entries.into_iter().flatten().map(|(entry, xattrs)| Entry { xattrs: xattrs.take(), ..entry });
            let mut push = |builder: &mut DirectoryBuilder, entry, built: &mut Vec<Chunk>| {
                push_entry(builder, tools.keys, entry, built);
                keep_new(built);
            };
            let builder = &mut state.builder;
            match compared {
                None => entries.for_each(|entry| push(builder, entry, &mut built)),
                Some(compared) => {
                    if let Some(entries) = compared.settle(entries, (builder, tools.keys, &mut built)) {
                        entries.for_each(|entry| push(builder, entry, &mut built));
                    }
                }
            }
            for (leaf, sketch) in unread {
                state.outliner.add(leaf.node.id, sketch);
                builder.keep_unread(tools.keys, leaf, &mut built);
            }
            if is_last {
                builder.end_last_leaf(tools.keys, &mut built);
            }
            let leaves = builder.leaves.as_mut().map(mem::take).unwrap_or_default();
            top = is_last.then(|| mem::take(builder).finish(tools.keys, &mut built));
            keep_new(&mut built);
            // Most folders have a single leaf, and nothing above it.
            if !is_last || !upper_nodes.is_empty() {
                leaves.into_iter().for_each(|(leaf, entries)| state.outliner.sketch(leaf, &entries));
            }
            for node in upper_nodes {
                if let Some(outline) = state.outliner.outline(&node) {
                    (tools.keep_outline)(node.id(), outline, !is_old(node.id()));
                }
            }
            state.next_run += 1;
            next = state.early_runs.remove(&state.next_run);
        }
        let (paused, target) = (state.paused.take(), top.and_then(|_| state.target.take()));
        drop(guard);
        paused.map(tools.resume);
        (tools.store)(nodes);
        match (target?, top?) {
            (Target::Entry(slot, entry), top) => Some((slot, entry(Kind::Directory(top)))),
            (Target::Root(root), top) => {
                root.get_or_init(|| top);
                None
            }
        }
    }
}

/// The leaves that end with this entry wait for their sketches until the run ends. Those need no xattrs, which may take megabytes.
pub fn push_entry(builder: &mut DirectoryBuilder, keys: &HostKeys, entry: Entry, built: &mut Vec<Chunk>) {
    let earlier = builder.leaves.as_ref().map_or(0, Vec::len);
    builder.push(keys, entry, built);
    let ended = builder.leaves.iter_mut().flat_map(|leaves| &mut leaves[earlier..]);
    ended.flat_map(|(_, entries)| entries).for_each(|entry| entry.xattrs = Vec::new());
}

impl<C> OpenRun<C> {
    pub fn push(&mut self, entry: Option<Entry>) {
        self.entries.push(entry.map(|entry| self.run.directory.shelve(entry)));
    }

    /// From now on, the run gets only the entries that are in doubt there.
    pub fn build_on(&mut self, compared: Compared) {
        self.run.state.lock().0.compared = Some(compared);
    }

    pub fn keep_unread(&mut self, leaves: Vec<(Branch, Sketch)>) {
        self.run.state.lock().0.unread = leaves;
    }

    /// Keeps the next place for an entry that another job will finish.
    pub fn reserve(&mut self) -> Slot<C> {
        self.run.state.lock().1 += 1;
        self.entries.push(None);
        Slot { run: self.run.clone(), index: self.entries.len() - 1 }
    }

    /// No slot may be filled before this is called.
    pub fn close(self, tools: &mut Tools<C>) {
        self.run.state.lock().0.entries = self.entries;
        Slot { run: self.run, index: 0 }.fill(None, tools);
    }
}

impl<C> Slot<C> {
    pub fn fill(mut self, mut entry: Option<Entry>, tools: &mut Tools<C>) {
        loop {
            let waiting = entry.map(|entry| self.run.directory.shelve(entry));
            let mut state = self.run.state.lock();
            if waiting.is_some() {
                state.0.entries[self.index] = waiting;
            }
            state.1 -= 1;
            if state.1 > 0 {
                return;
            }
            let finished = mem::take(&mut state.0);
            drop(state);
            let Some((slot, directory)) = self.run.directory.add(self.run.number, finished, tools) else {
                return;
            };
            (self, entry) = (slot, Some(directory));
        }
    }
}
