//! A leaf that is stored as its difference from an earlier one, its *base*, so that a changed name costs its own row
//! and not its neighbours'. A base is always a plain leaf, so no chain ever forms.

use cairn_core::{Result, error};
use serde::{Deserialize, Serialize};

use super::{
    DirectoryNode, Entry, Tag, Time,
    row::{Previous, Row},
};
use crate::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::HostKeys,
};

/// A base serves for this long after its newest change. That bounds how long a former name lives on in it, and a
/// leaf that has been still for longer is unlikely to change again soon enough to repay an amendment.
const BASE_SECONDS: i64 = 14 * 24 * 3600;
/// What a node costs beside its stored form: its record in a pack, and its entry in the index.
const NODE_OVERHEAD_BYTES: u64 = 85;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Amendment(Chunk);

#[derive(Serialize, Deserialize)]
struct Body<'a> {
    history: History,
    /// A bit for each entry of the base, the lowest first.
    kept: &'a [u8],
    #[serde(borrow)]
    edits: Vec<Edit<'a>>,
}

/// The amendments that a base has had. Only backups read it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct History {
    count: u32,
    cost_bytes: u32,
}

/// A new or changed entry, as its difference from the base's entry with the number `like`.
#[derive(Serialize, Deserialize)]
struct Edit<'a> {
    like: u32,
    /// Whether it has that entry's chunk. Otherwise it takes the node's next child, if it needs one.
    borrows: bool,
    #[serde(borrow)]
    row: Row<'a>,
}

impl Amendment {
    /// `None` for any other kind of node.
    pub fn of(node: &Chunk) -> Option<Self> {
        let has_base = node.children.first().is_some_and(|base| base.kind == ChunkKind::Tree);
        (Tag::Amended.marks(node) && has_base).then(|| Self(node.clone()))
    }

    pub fn node(&self) -> &Chunk {
        &self.0
    }

    pub fn base(&self) -> ChunkRef {
        self.0.children[0]
    }

    /// The leaf's entries, given the chunk that [`Self::base`] names.
    pub fn apply(&self, base: &Chunk) -> Result<Vec<Entry>> {
        let body: Body = Tag::Amended.decode_body(&self.0)?;
        let entries = match DirectoryNode::decode(base)? {
            DirectoryNode::Entries(old) => body.apply(old, &self.0.children[1..]),
            _ => None,
        };
        entries.ok_or_else(|| error!(Corrupt, "tree {} doesn't fit the leaf that it amends", self.0.id()))
    }
}

impl Body<'_> {
    fn apply(self, old: Vec<Entry>, children: &[ChunkRef]) -> Option<Vec<Entry>> {
        let kept = Some(self.kept).filter(|kept| kept.len() == old.len().div_ceil(8))?;
        let (mut children, mut entries) = (children.iter().copied(), Vec::new());
        for Edit { like, borrows, row } in self.edits {
            let like = old.get(like as usize)?;
            let child = || if borrows { like.chunk() } else { children.next() };
            entries.push(row.entry(&like.name, &Previous::default().then(like), child)?);
        }
        let is_kept = |number: usize| kept[number / 8] >> (number % 8) & 1 == 1;
        entries
            .extend(old.into_iter().enumerate().filter_map(|(number, old)| is_kept(number).then_some(old)));
        entries.sort_by(|a, b| a.name.cmp(&b.name));
        (entries.is_sorted_by(|a, b| a.name < b.name) && children.next().is_none()).then_some(entries)
    }
}

/// A leaf of the directory as it was last saved. All that it refers to must be safe to refer to again.
pub struct OldLeaf {
    pub first_name: Vec<u8>,
    pub node: Chunk,
    /// If `node` is an amendment.
    pub base: Option<Chunk>,
    /// By the clock that stamps files.
    pub now: Time,
}

impl OldLeaf {
    /// An amendment that lists `entries`, unless their `plain` leaf is the better choice.
    pub(super) fn amend(&self, keys: &HostKeys, entries: &[Entry], plain: &Chunk) -> Option<Chunk> {
        let base = Some(self.base.as_ref().unwrap_or(&self.node)).filter(|base| base.id() != plain.id())?;
        let DirectoryNode::Entries(old) = DirectoryNode::decode(base).ok()? else { return None };
        let newest = old.iter().filter_map(|entry| entry.stamp).map(|stamp| stamp.ctime.seconds).max()?;
        if !(0..BASE_SECONDS).contains(&self.now.seconds.saturating_sub(newest)) {
            return None;
        }
        if would_keep_more(&old, entries) {
            return None;
        }
        let history = match self.base {
            Some(_) => Tag::Amended.decode_body::<Body>(&self.node).ok()?.history,
            None => History::default(),
        };
        let (mut kept, mut edits, mut children) =
            (vec![0; old.len().div_ceil(8)], Vec::new(), vec![base.reference]);
        for entry in entries {
            let near = old.partition_point(|old| old.name <= entry.name).saturating_sub(1);
            if old[near] == *entry {
                kept[near / 8] |= 1 << (near % 8);
                continue;
            }
            let lender =
                entry.chunk().and_then(|chunk| old.iter().position(|old| old.chunk() == Some(chunk)));
            let like = lender.unwrap_or(near);
            children.extend(entry.chunk().filter(|_| lender.is_none()));
            let row = Row::of(entry, &old[like].name, &Previous::default().then(&old[like]));
            edits.push(Edit { like: like as u32, borrows: lender.is_some(), row });
        }
        let mut body = Body { history, kept: &kept, edits };
        let same = Tag::Amended.encode_body(keys, children, &body);
        if same.id() == self.node.id() {
            return Some(same);
        }
        body.history = history.after(cost_of(&same), cost_of(plain))?;
        Some(Tag::Amended.encode_body(keys, same.children, &body))
    }
}

impl History {
    /// Amendments grow. `None` once the next would cost more than the mean night since the base was written.
    fn after(self, cost_bytes: u64, plain_bytes: u64) -> Option<Self> {
        let (count, spent) = (self.count.checked_add(1)?, u64::from(self.cost_bytes));
        let is_worthwhile =
            cost_bytes <= plain_bytes / 2 && cost_bytes * u64::from(count) <= plain_bytes + spent;
        is_worthwhile.then_some(Self { count, cost_bytes: (spent + cost_bytes).try_into().ok()? })
    }
}

fn cost_of(node: &Chunk) -> u64 {
    node.most_stored_bytes() as u64 + NODE_OVERHEAD_BYTES
}

/// Whether the base would keep content or attributes that the leaf no longer has. Whoever may read the leaf could open
/// those, and nodes would take their loss for the snapshot's.
fn would_keep_more(old: &[Entry], entries: &[Entry]) -> bool {
    let lives_on = |old: &Entry| {
        entries
            .iter()
            .any(|entry| entry.kind == old.kind && (old.xattrs.is_empty() || entry.xattrs == old.xattrs))
    };
    !old.iter().all(lives_on)
}
