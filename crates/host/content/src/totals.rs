//! Counts the files below a path of a saved tree. What two trees share is passed over by its id, so a night's totals
//! cost only as much as its changes.

use std::{
    ffi::OsStr,
    iter::Peekable,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    vec,
};

use cairn_format::{
    chunk::{Chunk, ChunkRef},
    series::Totals,
    tree::{DirectoryNode, Entry, Kind},
};
use rustc_hash::FxHashMap;

/// Gives a node of the new tree or of its parent. Every `None` in this file means that one couldn't be read.
pub type Nodes<'a> = &'a dyn Fn(ChunkRef) -> Option<Chunk>;

/// A stored directory, read once in the order of its names.
struct Listing {
    /// The next one is last.
    ahead: Vec<ChunkRef>,
    leaf: Peekable<vec::IntoIter<Entry>>,
}

impl Listing {
    /// Anything but a directory lists nothing.
    fn of(kind: Option<&Kind>) -> Self {
        let ahead = if let Some(Kind::Directory(top)) = kind { vec![*top] } else { Vec::new() };
        Self { ahead, leaf: Vec::new().into_iter().peekable() }
    }

    /// Reads the next node. The last leaf must be used up.
    fn descend(&mut self, nodes: Nodes) -> Option<()> {
        let Some(next) = self.ahead.pop() else { return Some(()) };
        let (mut entries, branches) = entries_or_branches(nodes, next)?;
        // Each open folder keeps a leaf, and one entry's xattrs may take megabytes.
        entries.iter_mut().for_each(|entry| entry.xattrs = Vec::new());
        self.leaf = entries.into_iter().peekable();
        self.ahead.extend(branches.into_iter().rev());
        Some(())
    }

    fn next_name(&mut self, nodes: Nodes) -> Option<Option<&[u8]>> {
        while self.leaf.peek().is_none() && !self.ahead.is_empty() {
            self.descend(nodes)?;
        }
        Some(self.leaf.peek().map(|entry| &entry.name[..]))
    }

    /// Passes over the entries before `name`.
    fn take(&mut self, nodes: Nodes, name: &[u8]) -> Option<Option<Kind>> {
        while self.next_name(nodes)?.is_some_and(|next| next < name) {
            self.leaf.next();
        }
        Some(self.leaf.next_if(|entry| entry.name == name).map(|entry| entry.kind))
    }
}

/// What one node of a directory has.
pub fn entries_or_branches(nodes: Nodes, node: ChunkRef) -> Option<(Vec<Entry>, Vec<ChunkRef>)> {
    Some(match DirectoryNode::decode(&nodes(node)?).ok()? {
        DirectoryNode::Entries(entries) => (entries, Vec::new()),
        DirectoryNode::Amended(leaf) => (leaf.apply(&nodes(leaf.base())?).ok()?, Vec::new()),
        DirectoryNode::Branches(branches) => {
            (Vec::new(), branches.iter().map(|branch| branch.node).collect())
        }
    })
}

/// The entries of an old and a new directory, paired by their names. They lack their xattrs.
pub struct Pairs {
    sides: [Listing; 2],
    skips_shared_nodes: bool,
}

impl Pairs {
    pub fn of(kinds: [Option<&Kind>; 2], skips_shared_nodes: bool) -> Self {
        Self { sides: kinds.map(Listing::of), skips_shared_nodes }
    }

    /// Gives `Some(None)` at the end.
    pub fn next(&mut self, nodes: Nodes) -> Option<Option<[Option<Entry>; 2]>> {
        let [old, new] = &mut self.sides;
        while self.skips_shared_nodes
            && old.leaf.len() + new.leaf.len() == 0
            && let Some((one, other)) = old.ahead.last().zip(new.ahead.last())
        {
            if one == other {
                old.ahead.pop();
                new.ahead.pop();
            } else {
                old.descend(nodes).and(new.descend(nodes))?;
            }
        }
        let order = match (old.next_name(nodes)?, new.next_name(nodes)?) {
            (None, None) => return Some(None),
            (Some(old), Some(new)) => old.cmp(new),
            (old, new) => new.cmp(&old),
        };
        Some(Some([old.leaf.next_if(|_| order.is_le()), new.leaf.next_if(|_| order.is_ge())]))
    }
}

/// Looks up paths in rising order, and so reads a folder once however many of them it holds.
pub struct Finder(Vec<(Vec<u8>, Option<Kind>, Listing)>);

impl Finder {
    pub fn new(root: ChunkRef) -> Self {
        let root = Some(Kind::Directory(root));
        Self(vec![(b"/".into(), root.clone(), Listing::of(root.as_ref()))])
    }

    pub fn find(&mut self, nodes: Nodes, path: &Path) -> Option<Option<Kind>> {
        let shared =
            self.0.iter().zip(path).take_while(|((name, ..), wanted)| name == wanted.as_bytes()).count();
        self.0.truncate(shared.max(1));
        for name in path.iter().skip(self.0.len()).map(OsStrExt::as_bytes) {
            let kind = self.0.last_mut()?.2.take(nodes, name)?;
            self.0.push((name.into(), kind.clone(), Listing::of(kind.as_ref())));
        }
        Some(self.0.last()?.1.clone())
    }
}

pub fn is_empty_folder(nodes: Nodes, kind: &Kind) -> bool {
    matches!(kind, Kind::Directory(_)) && Listing::of(Some(kind)).next_name(nodes) == Some(None)
}

/// Takes the old file, if there is one, out of `totals`, and adds the new one.
pub fn add_difference(totals: &mut Totals, kinds: [Option<&Kind>; 2]) {
    for (kind, sign) in kinds.into_iter().zip([-1i64 as u64, 1]) {
        if let Some(Kind::File(content)) = kind {
            totals.files = totals.files.wrapping_add(sign);
            totals.bytes = totals.bytes.wrapping_add(content.size().wrapping_mul(sign));
        }
    }
}

/// Either may be a difference, which wraps around if it is negative.
pub fn sum(one: Totals, other: Totals) -> Totals {
    Totals { files: one.files.wrapping_add(other.files), bytes: one.bytes.wrapping_add(other.bytes) }
}

/// By some new listings: an older one, and how much more they have below them than that.
#[derive(Default)]
pub struct Differences(FxHashMap<ChunkRef, (Option<ChunkRef>, Totals)>);

impl Differences {
    pub fn note(&mut self, [old, new]: [Option<ChunkRef>; 2], difference: Totals) {
        self.0.extend(new.filter(|_| old != new).map(|new| (new, (old, difference))));
    }

    /// Like [`count`], but it reads nothing if the known differences lead from `old` to `new`.
    pub fn count(
        &self,
        nodes: Nodes,
        totals: Totals,
        old: Option<Kind>,
        new: Option<Kind>,
    ) -> Option<Totals> {
        let (mut reached, mut sum_so_far) = (new.clone(), totals);
        for _ in 0..self.0.len() {
            let Some(Kind::Directory(listing)) = &reached else { break };
            let Some(&(older, difference)) = self.0.get(listing) else { break };
            (reached, sum_so_far) = (older.map(Kind::Directory), sum(sum_so_far, difference));
            if reached == old {
                return Some(sum_so_far);
            }
        }
        count(nodes, totals, old, new)
    }
}

/// The totals of `new`, given that `old` has `totals`.
pub fn count(nodes: Nodes, mut totals: Totals, old: Option<Kind>, new: Option<Kind>) -> Option<Totals> {
    // A tree may be deeper than the stack.
    let (mut open, mut pair) = (Vec::new(), [old, new]);
    loop {
        if pair[0] != pair[1] {
            let kinds = pair.each_ref().map(Option::as_ref);
            add_difference(&mut totals, kinds);
            open.push(Pairs::of(kinds, true));
        }
        let Some(pairs) = open.last_mut() else { return Some(totals) };
        pair = match pairs.next(nodes)? {
            Some(entries) => entries.map(|entry| entry.map(|entry| entry.kind)),
            None => open.pop().map(|_| [None, None])?,
        };
    }
}

/// Calls `visit` with each path of the tree `old` that `new` lacks, or where it has a folder that differs.
pub fn each_diminished(
    nodes: Nodes,
    old: ChunkRef,
    new: ChunkRef,
    mut visit: impl FnMut(&Path),
) -> Option<()> {
    let mut open = vec![[old, new].map(|root| Listing::of(Some(&Kind::Directory(root))))];
    let mut folder = PathBuf::from("/");
    while let Some([old, new]) = open.last_mut() {
        let Some(name) = old.next_name(nodes)?.map(<[u8]>::to_vec) else {
            open.pop();
            folder.pop();
            continue;
        };
        let pair = [old.take(nodes, &name)?, new.take(nodes, &name)?];
        if pair[0] != pair[1] && matches!(pair[1], None | Some(Kind::Directory(_))) {
            folder.push(OsStr::from_bytes(&name));
            visit(&folder);
            open.push(pair.each_ref().map(|kind| Listing::of(kind.as_ref().filter(|_| pair[1].is_some()))));
        }
    }
    Some(())
}
