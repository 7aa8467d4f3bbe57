//! Reading trees. Each node is read once, however many snapshots share it.

use cairn_client::ChunkReader;
use cairn_core::{ChunkId, Error, Result};
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::HostKeys,
    series::Totals,
    tree::{Amendment, DirectoryNode, Entry, Kind},
};
use rustc_hash::{FxHashMap, FxHashSet};

/// A scan holds one such batch for each level of the tree.
const NODES_AT_ONCE: usize = 256;

/// What holds for a node and all below it.
#[derive(Clone, Copy, Default)]
pub struct Facts {
    pub totals: Totals,
    pub has_match: bool,
    pub has_unreadable: bool,
}

pub struct Scan {
    reader: ChunkReader,
    keys: HostKeys,
    /// Whether to work out [`Facts::totals`], which reads the bases of amendments again.
    counts: bool,
    facts: FxHashMap<ChunkId, Facts>,
    /// Why the first unreadable node was.
    pub trouble: Option<Error>,
}

/// All of one folder.
#[derive(Default)]
pub struct Listing {
    pub entries: Vec<Entry>,
    /// What the bases of its amendments list. The folder may no longer have those names.
    pub in_bases: Vec<Entry>,
}

impl Listing {
    pub fn get(&self, name: &[u8]) -> Option<&Entry> {
        self.entries.binary_search_by(|entry| entry.name[..].cmp(name)).ok().map(|at| &self.entries[at])
    }
}

pub fn sum(one: Totals, other: Totals) -> Totals {
    Totals { files: one.files.saturating_add(other.files), bytes: one.bytes.saturating_add(other.bytes) }
}

fn subtrees(node: &Chunk) -> impl Iterator<Item = ChunkRef> {
    node.children.iter().copied().filter(|child| child.kind == ChunkKind::Tree)
}

impl Scan {
    pub fn new(reader: &ChunkReader, keys: HostKeys, counts: bool) -> Self {
        Self { reader: reader.clone(), keys, counts, facts: FxHashMap::default(), trouble: None }
    }

    pub fn of(&self, chunk: ChunkRef) -> Facts {
        self.facts.get(&chunk.id).copied().unwrap_or_default()
    }

    pub fn totals_of(&self, entry: &Entry) -> Totals {
        match &entry.kind {
            Kind::File(content) => Totals { files: 1, bytes: content.size() },
            Kind::Directory(top) => self.of(*top).totals,
            Kind::Symlink(_) | Kind::Special(_) => Totals::default(),
        }
    }

    /// Shows `matches` each node at and below these that it hasn't met yet. A tree may be deeper than the stack.
    pub async fn visit(
        &mut self,
        tops: Vec<ChunkRef>,
        mut matches: impl FnMut(&Chunk) -> Result<bool>,
    ) -> Result<()> {
        // Each level has some nodes, and those of their children that are still to be read.
        let mut levels: Vec<(Vec<Chunk>, _)> = vec![(Vec::new(), tops)];
        while let Some((nodes, below)) = levels.last_mut() {
            let mut batch = FxHashSet::default();
            while batch.len() < NODES_AT_ONCE
                && let Some(next) = below.pop()
            {
                batch.extend((!self.facts.contains_key(&next.id)).then_some(next));
            }
            if batch.is_empty() {
                let nodes = std::mem::take(nodes);
                levels.pop();
                let bases = if self.counts { self.bases_of(&nodes).await? } else { FxHashMap::default() };
                for node in nodes {
                    let facts = matches(&node).map(|has_match| self.sum_up(&node, &bases, has_match));
                    self.note(node.id(), facts);
                }
                continue;
            }
            let (batch, mut nodes) = (Vec::from_iter(batch), Vec::new());
            for (read, wanted) in self.reader.read(&self.keys, &batch).await?.into_iter().zip(batch) {
                match read {
                    Ok(node) => nodes.push(node),
                    Err(cause) => self.note(wanted.id, Err(cause)),
                }
            }
            let below = nodes.iter().flat_map(subtrees).collect();
            levels.push((nodes, below));
        }
        Ok(())
    }

    fn note(&mut self, node: ChunkId, facts: Result<Facts>) {
        let facts = facts.unwrap_or_else(|cause| {
            self.trouble.get_or_insert(cause);
            Facts { has_unreadable: true, ..Facts::default() }
        });
        self.facts.insert(node, facts);
    }

    fn sum_up(&self, node: &Chunk, bases: &FxHashMap<ChunkId, Result<Chunk>>, has_match: bool) -> Facts {
        let mut facts = Facts { has_match, ..Facts::default() };
        for below in subtrees(node).map(|child| self.of(child)) {
            facts.totals = sum(facts.totals, below.totals);
            facts.has_match |= below.has_match;
            facts.has_unreadable |= below.has_unreadable;
        }
        // The nodes of a file are no listings, and count for nothing.
        if self.counts
            && let Ok(Some(entries)) = entries_of(node, bases)
        {
            facts.totals = entries.iter().map(|entry| self.totals_of(entry)).fold(Totals::default(), sum);
        }
        facts
    }

    async fn bases_of(&self, nodes: &[Chunk]) -> Result<FxHashMap<ChunkId, Result<Chunk>>> {
        let bases = Vec::from_iter(nodes.iter().filter_map(Amendment::of).map(|leaf| leaf.base()));
        let reads = self.reader.read(&self.keys, &bases).await?;
        Ok(bases.iter().map(|base| base.id).zip(reads).collect())
    }

    /// The inner error means that this folder can't be read, and the outer one that nothing can.
    pub async fn list(&self, top: ChunkRef) -> Result<Result<Listing>> {
        let (mut listing, mut ahead) = (Listing::default(), vec![top]);
        while !ahead.is_empty() {
            let batch = ahead.split_off(ahead.len().saturating_sub(NODES_AT_ONCE));
            let nodes: Vec<_> = match self.reader.read(&self.keys, &batch).await?.into_iter().collect() {
                Ok(nodes) => nodes,
                Err(cause) => return Ok(Err(cause)),
            };
            let bases = self.bases_of(&nodes).await?;
            for node in &nodes {
                match entries_of(node, &bases) {
                    Ok(Some(entries)) => listing.entries.extend(entries),
                    Ok(None) => ahead.extend(&node.children),
                    Err(cause) => return Ok(Err(cause)),
                }
            }
            let old_leaves = bases.values().flatten().filter_map(|base| entries_of(base, &bases).ok()?);
            listing.in_bases.extend(old_leaves.flatten());
        }
        listing.entries.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(Ok(listing))
    }
}

/// `None` if the node only leads to other nodes of its folder. `bases` must have its base, if it is an amendment.
fn entries_of(node: &Chunk, bases: &FxHashMap<ChunkId, Result<Chunk>>) -> Result<Option<Vec<Entry>>> {
    Ok(match DirectoryNode::decode(node)? {
        DirectoryNode::Entries(entries) => Some(entries),
        DirectoryNode::Amended(leaf) => Some(leaf.apply(&bases[&leaf.base().id].clone()?)?),
        DirectoryNode::Branches(_) => None,
    })
}
