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

    fn next_name(&mut self, nodes: Nodes) -> Option<Option<&[u8]>> {
        while self.leaf.peek().is_none()
            && let Some(next) = self.ahead.pop()
        {
            let mut entries = match DirectoryNode::decode(&nodes(next)?).ok()? {
                DirectoryNode::Entries(entries) => entries,
                DirectoryNode::Amended(leaf) => leaf.apply(&nodes(leaf.base())?).ok()?,
                DirectoryNode::Branches(branches) => {
                    self.ahead.extend(branches.iter().rev().map(|branch| branch.node));
                    continue;
                }
            };
            // Each open folder keeps a leaf, and one entry's xattrs may take megabytes.
            entries.iter_mut().for_each(|entry| entry.xattrs = Vec::new());
            self.leaf = entries.into_iter().peekable();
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

/// The totals of `new`, given that `old` has `totals`.
pub fn count(nodes: Nodes, mut totals: Totals, old: Option<Kind>, new: Option<Kind>) -> Option<Totals> {
    // A tree may be deeper than the stack.
    let (mut open, mut pair) = (Vec::new(), [old, new]);
    loop {
        if pair[0] != pair[1] {
            for (kind, sign) in pair.iter().zip([-1i64 as u64, 1]) {
                if let Some(Kind::File(content)) = kind {
                    totals.files = totals.files.wrapping_add(sign);
                    totals.bytes = totals.bytes.wrapping_add(content.size().wrapping_mul(sign));
                }
            }
            open.push(pair.each_ref().map(|kind| Listing::of(kind.as_ref())));
        }
        let Some([old, new]) = open.last_mut() else { return Some(totals) };
        let name = old.next_name(nodes)?.into_iter().chain(new.next_name(nodes)?).min().map(<[u8]>::to_vec);
        pair = match name {
            Some(name) => [old.take(nodes, &name)?, new.take(nodes, &name)?],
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
