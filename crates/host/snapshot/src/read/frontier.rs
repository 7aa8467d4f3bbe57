//! What a walk has still to yield: one list of finished steps and unread tree chunks. It does no I/O.
//!
//! Each round reads every unread chunk near the front in one batch and puts its contents in its place, so round
//! trips multiply with a tree's depth, not with its number of folders.

use std::{collections::VecDeque, mem};

use cairn_core::Result;
use cairn_format::{
    chunk::ChunkRef,
    tree::{Content, Entry, Kind, Region},
};

use super::{Depth, Node, Step, node::Listed};

/// How far ahead to read, in bytes of steps: some 30,000 entries.
pub const WINDOW_BYTES: usize = 8 << 20;
/// Each level of a wide tree leaves a window's worth of steps waiting. So the window halves, three times at most,
/// for each so many items in the list.
const CROWD_ITEMS: usize = 40_000;
/// With this much in the list, only the node that is needed next is read.
const MOST_WAITING_BYTES: usize = 4 * WINDOW_BYTES;
/// What an unread tree chunk is expected to grow into.
const UNREAD_BYTES: usize = 6 << 10;

/// What a patch's base takes in memory, with its share of the rest of the patch's row.
const BASE_BYTES: usize = 160;

enum Item {
    /// Boxed, as the list is copied about.
    Step(Box<Step>),
    Unread(Box<Node>),
}

pub struct Frontier {
    items: VecDeque<Item>,
    /// The memory of the steps among those, and how many are unread.
    step_bytes: usize,
    unread: usize,
    depth: Depth,
    /// Says whether a part of a folder is worth reading. What lies beneath the others is left out.
    filter: Box<dyn Fn(&ChunkRef) -> bool + Send + Sync>,
}

impl Frontier {
    pub fn new(depth: Depth, filter: impl Fn(&ChunkRef) -> bool + Send + Sync + 'static) -> Self {
        Self { items: VecDeque::new(), step_bytes: 0, unread: 0, depth, filter: Box::new(filter) }
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn push_step(&mut self, step: Step) {
        self.step_bytes += bytes_of_step(&step);
        self.items.push_back(Item::Step(step.into()));
    }

    fn push_unread(&mut self, node: Node) {
        self.unread += 1;
        self.items.push_back(Item::Unread(node.into()));
    }

    pub fn push_listing(&mut self, listing: ChunkRef) {
        if (self.filter)(&listing) {
            self.push_unread(Node::Listing(listing));
        }
    }

    /// Adds an entry, and what lies beneath it.
    pub fn push_entry(&mut self, entry: Entry) {
        match entry.kind {
            Kind::Directory(listing) => {
                self.push_step(Step::Entry(entry));
                if self.depth != Depth::Shallow {
                    self.push_listing(listing);
                }
                self.push_step(Step::Leave);
            }
            Kind::File(Content::Extent(extent)) if self.depth == Depth::Content => {
                self.push_step(Step::Entry(entry));
                self.push_region(extent.into());
            }
            _ => self.push_step(Step::Entry(entry)),
        }
    }

    fn push_region(&mut self, region: Region) {
        match Node::of_region(&region) {
            Some(node) => self.push_unread(node),
            None => self.push_step(Step::Piece(region)),
        }
    }

    /// The next step, unless a round must be read first.
    pub fn pop_step(&mut self) -> Option<Step> {
        match self.items.pop_front()? {
            Item::Step(step) => {
                self.step_bytes -= bytes_of_step(&step);
                Some(*step)
            }
            unread => {
                self.items.push_front(unread);
                None
            }
        }
    }

    /// What to read in the next round.
    pub fn wanted(&self) -> Vec<Node> {
        let (mut bytes, mut nodes) = (0, Vec::new());
        let window_bytes = WINDOW_BYTES >> (self.items.len() / CROWD_ITEMS).min(3);
        let most_nodes = if self.step_bytes > MOST_WAITING_BYTES { 1 } else { self.unread };
        for item in &self.items {
            bytes += match item {
                Item::Step(step) => bytes_of_step(step),
                Item::Unread(node) => {
                    nodes.push((**node).clone());
                    UNREAD_BYTES
                }
            };
            if bytes >= window_bytes || nodes.len() == most_nodes {
                break;
            }
        }
        nodes
    }

    /// About how much the list grows by taking this in.
    pub fn bytes_of(listed: &Listed) -> usize {
        match listed {
            Listed::Entries(entries) => entries.iter().map(|entry| size_of::<Step>() + entry.weight()).sum(),
            Listed::Branches(branches) => branches.len() * size_of::<Node>(),
            Listed::Extents(extents) => extents
                .iter()
                .map(|region| size_of::<Step>() + region.chunks().skip(1).count() * BASE_BYTES)
                .sum(),
        }
    }

    /// Takes the answers for [`Frontier::wanted`]. `None` leaves a node unread.
    pub fn fill(&mut self, answers: Vec<Result<Option<Listed>>>) {
        let (mut answers, mut rest) = (answers.into_iter(), mem::take(&mut self.items));
        while answers.len() > 0
            && let Some(item) = rest.pop_front()
        {
            let Item::Unread(node) = item else {
                self.items.push_back(item);
                continue;
            };
            self.unread -= 1;
            match (answers.next(), *node) {
                (None | Some(Ok(None)), node) => self.push_unread(node),
                (Some(Ok(Some(Listed::Entries(entries)))), _) => {
                    entries.into_iter().for_each(|e| self.push_entry(e))
                }
                (Some(Ok(Some(Listed::Branches(parts)))), _) => {
                    parts.into_iter().for_each(|p| self.push_listing(p))
                }
                (Some(Ok(Some(Listed::Extents(parts)))), _) => {
                    parts.into_iter().for_each(|p| self.push_region(p))
                }
                (Some(Err(error)), Node::Listing(_)) => self.push_step(Step::LostEntries(error)),
                (Some(Err(error)), Node::Extents(_, region)) => {
                    self.push_step(Step::LostPiece(region.len, error))
                }
            }
        }
        // The rest has an item for each level above, and isn't touched.
        mem::replace(&mut self.items, rest).into_iter().rev().for_each(|item| self.items.push_front(item));
    }
}

fn bytes_of_step(step: &Step) -> usize {
    size_of::<Step>() + if let Step::Entry(entry) = step { entry.weight() } else { 0 }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use cairn_format::{
        chunk::Chunk,
        keys::{HostKeys, Key},
        tree::{DirectoryBuilder, Time},
    };

    use super::*;
    use crate::read::node::Decoded;

    const KEYS: HostKeys = HostKeys::new(Key([1; 32]), Key([2; 32]));

    fn entry(number: usize, kind: Kind) -> Entry {
        let (name, mtime) = (format!("{number:04}").into_bytes(), Time::default());
        Entry {
            name,
            kind,
            permissions: 0o755,
            uid: 0,
            gid: 0,
            mtime,
            xattrs: Vec::new(),
            hard_link: None,
            stamp: None,
        }
    }

    /// Each folder has 100 leaves of long symlinks, and the next folder comes first in the first of those.
    #[test]
    fn nested_wide_folders_leave_little_waiting_at_each_level() {
        let [top, first, other] =
            [0, 1, 2].map(|byte| Chunk::tree(&KEYS, Vec::new(), vec![byte].into()).reference);
        let answer = |node: Node| match node.reference() {
            node if node == top => Listed::Branches([vec![first], vec![other; 99]].concat()),
            node if node == first => Listed::Entries(vec![entry(0, Kind::Directory(top))]),
            _ => Listed::Entries(vec![entry(1, Kind::Symlink(vec![b'x'; 4000])); 15]),
        };
        let mut frontier = Frontier::new(Depth::Entries, |_| true);
        frontier.push_listing(top);
        for _ in 0..60 {
            frontier.fill(frontier.wanted().into_iter().map(|node| Ok(Some(answer(node)))).collect());
        }
        assert!(frontier.step_bytes < 6 * WINDOW_BYTES, "{} bytes", frontier.step_bytes);
    }

    /// If each round went through all the levels above it, this would take hours.
    #[test]
    fn a_chain_of_half_a_million_folders_is_walked() {
        let listing = Chunk::tree(&KEYS, Vec::new(), Vec::new().into()).reference;
        let mut frontier = Frontier::new(Depth::Entries, |_| true);
        frontier.push_listing(listing);
        for _ in 0..500_000 {
            assert_eq!(frontier.wanted().len(), 1);
            frontier.fill(vec![Ok(Some(Listed::Entries(vec![entry(0, Kind::Directory(listing))])))]);
            assert!(matches!(frontier.pop_step(), Some(Step::Entry(_))));
        }
    }

    /// A folder with `width` folders, each with `width` folders, `depth` times over.
    fn bush(width: usize, depth: usize, nodes: &mut Vec<Chunk>) -> ChunkRef {
        let mut builder = DirectoryBuilder::default();
        if depth > 0 {
            let below = bush(width, depth - 1, nodes);
            for number in 0..width {
                builder.push(&KEYS, entry(number, Kind::Directory(below)), nodes);
            }
        }
        builder.finish(&KEYS, nodes)
    }

    #[test]
    fn a_hundred_thousand_folders_take_few_rounds_and_little_memory() {
        let mut nodes = Vec::new();
        let mut frontier = Frontier::new(Depth::Entries, |_| true);
        frontier.push_listing(bush(10, 5, &mut nodes));
        let nodes: HashMap<_, _> = nodes.into_iter().map(|node| (node.id(), node)).collect();
        let (mut rounds, mut folders, mut most_items) = (0, 0, 0);
        while !frontier.items.is_empty() {
            // Some answers are put off, as when nodes are large.
            let answer = |(number, node): (usize, Node)| {
                let Decoded::Listed(listed) = node.decode(&nodes[&node.reference().id])? else {
                    unreachable!("a first backup amends nothing")
                };
                Ok((number % 8 != 7).then_some(listed))
            };
            frontier.fill(frontier.wanted().into_iter().enumerate().map(answer).collect());
            most_items = most_items.max(frontier.items.len());
            folders += std::iter::from_fn(|| frontier.pop_step())
                .filter(|step| matches!(step, Step::Entry(_)))
                .count();
            rounds += 1;
        }
        assert_eq!(folders, 111_110);
        assert!(rounds < 1000, "{rounds} rounds");
        assert!(most_items * size_of::<Step>() < 5 * WINDOW_BYTES, "{most_items} items");
    }
}
