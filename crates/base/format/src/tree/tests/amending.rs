//! Directories that are built beside their last version.

use std::collections::{BTreeMap, HashSet};

use super::*;

const DAY: i64 = 24 * 3600;

/// A folder, and the store that its versions are saved in.
#[derive(Default)]
struct Folder {
    entries: BTreeMap<Vec<u8>, Entry>,
    nodes: Nodes,
    top: Option<ChunkRef>,
    day: i64,
}

impl Folder {
    fn saved_with(count: u64) -> Self {
        let mut folder = Self::default();
        (0..count).for_each(|number| folder.put(file(number)));
        folder.save();
        folder
    }

    fn now(&self) -> Time {
        Time { seconds: self.day * DAY, nanoseconds: 0 }
    }

    fn put(&mut self, entry: Entry) {
        let stamp = Some(Stamp { inode: 1, ctime: self.now() });
        self.entries.insert(entry.name.clone(), Entry { stamp, ..entry });
    }

    fn rename(&mut self, number: usize, suffix: u8) {
        let name = self.entries.keys().nth(number).unwrap().clone();
        let mut entry = self.entries.remove(&name).unwrap();
        entry.name.push(suffix);
        self.put(entry);
    }

    fn old_leaves(&self, top: ChunkRef) -> Vec<OldLeaf> {
        let node = self.nodes[&top.id].clone();
        if let DirectoryNode::Branches(branches) = DirectoryNode::decode(&node).unwrap() {
            return branches.iter().flat_map(|branch| self.old_leaves(branch.node)).collect();
        }
        let first_name =
            list(top, &self.nodes).into_iter().next().map(|entry| entry.name).unwrap_or_default();
        let base = Amendment::of(&node).map(|leaf| self.nodes[&leaf.base().id].clone());
        vec![OldLeaf { first_name, node, base, now: self.now() }]
    }

    /// The top node, if each plain leaf that is unchanged is kept whole.
    fn build_keeping(&self) -> ChunkRef {
        let (mut builder, mut nodes) = (DirectoryBuilder::default(), Vec::new());
        let mut leaves = self.top.map(|top| self.old_leaves(top)).unwrap_or_default().into_iter().peekable();
        let mut entries = self.entries.values().cloned().peekable();
        while let Some(old) = leaves.next() {
            let is_its = |entry: &Entry| leaves.peek().is_none_or(|next| entry.name < next.first_name);
            let own = Vec::from_iter(entries.clone().take_while(is_its));
            entries.by_ref().take(own.len()).for_each(drop);
            if old.base.is_none() && !own.is_empty() && own == list(old.node.reference, &self.nodes) {
                builder.keep(&KEYS, old, own, &mut nodes);
            } else {
                builder.follow(old);
                own.into_iter().for_each(|entry| builder.push(&KEYS, entry, &mut nodes));
            }
        }
        entries.for_each(|entry| builder.push(&KEYS, entry, &mut nodes));
        builder.finish(&KEYS, &mut nodes)
    }

    /// Checks that it reads back, and returns the bytes of the new nodes.
    fn save(&mut self) -> usize {
        let (mut builder, mut nodes) = (DirectoryBuilder::default(), Vec::new());
        let mut old = self.top.map(|top| self.old_leaves(top)).unwrap_or_default().into_iter().peekable();
        old.next().into_iter().for_each(|first| builder.follow(first));
        for entry in self.entries.values() {
            std::iter::from_fn(|| old.next_if(|old| old.first_name <= entry.name))
                .for_each(|old| builder.follow(old));
            builder.push(&KEYS, entry.clone(), &mut nodes);
        }
        let kept = self.build_keeping();
        let top = *self.top.insert(builder.finish(&KEYS, &mut nodes));
        assert_eq!(kept, top);
        nodes.retain(|node| self.nodes.insert(node.id(), node.clone()).is_none());
        assert!(list(top, &self.nodes).iter().eq(self.entries.values()));
        self.day += 1;
        nodes.iter().map(Chunk::most_stored_bytes).sum()
    }

    /// All that collection would keep for the last version.
    fn kept(&self) -> HashSet<ChunkRef> {
        let (mut kept, mut ahead) = (HashSet::new(), Vec::from_iter(self.top));
        while let Some(chunk) = ahead.pop() {
            kept.insert(chunk);
            ahead.extend(self.nodes.get(&chunk.id).iter().flat_map(|node| &node.children));
        }
        kept
    }
}

#[test]
fn scattered_renames_cost_a_fraction_of_their_leaves_and_a_still_night_nothing() {
    let mut folder = Folder::saved_with(3000);
    let whole: usize = folder.nodes.values().map(Chunk::most_stored_bytes).sum();
    let mut spent = 0;
    for night in 0..10 {
        (night..3000).step_by(31).for_each(|number| folder.rename(number, b'S'));
        spent += folder.save();
    }
    assert!(spent / 10 < whole / 4, "{spent} in ten nights, for a folder of {whole}");
    assert_eq!(folder.save(), 0);
}

#[test]
fn a_base_keeps_nothing_of_a_file_that_is_deleted_or_replaced() {
    let chunk = Some(crate::chunk::Sharing::Private.name(&KEYS, b"a secret"));
    let private = |len| Kind::File(Content::Extent(Extent { len, chunk }));
    let tree = Kind::Directory(build_directory([file(1001)]).0);
    let inline = Kind::File(Content::Inline(b"a secret".into()));
    for kind in [inline, private(8), file(1002).kind, private(1 << 20), tree] {
        for is_replaced in [false, true] {
            let (mut folder, doomed) = (Folder::saved_with(100), entry(b"file-00000050x", kind.clone()));
            folder.put(doomed.clone());
            folder.top = None;
            folder.save();
            folder.entries.remove(&doomed.name);
            if is_replaced {
                folder.put(entry(&doomed.name, file(1003).kind));
            }
            folder.save();
            for node in folder.kept().iter().filter_map(|chunk| folder.nodes.get(&chunk.id)) {
                if let DirectoryNode::Entries(entries) = DirectoryNode::decode(node).unwrap() {
                    assert!(entries.iter().all(|entry| entry.kind != kind));
                }
            }
        }
    }
}

#[test]
fn a_base_keeps_no_xattr_that_was_removed() {
    let mut folder = Folder::saved_with(11);
    let xattrs = vec![crate::tree::Xattr { name: b"user.token".into(), value: b"a secret".into() }];
    folder.put(Entry { xattrs, ..file(3) });
    folder.top = None;
    folder.save();
    folder.put(file(3));
    folder.save();
    assert_eq!(Amendment::of(&folder.nodes[&folder.top.unwrap().id]), None);
}

#[test]
fn leaves_stay_near_their_usual_size_as_a_folder_grows_and_shrinks() {
    let mut folder = Folder::saved_with(30);
    let leaves = |folder: &Folder| folder.old_leaves(folder.top.unwrap()).len();
    for night in 0..100 {
        (0..20).for_each(|number| folder.put(file(30 + night * 20 + number)));
        folder.save();
    }
    assert!((30..130).contains(&leaves(&folder)), "{}", leaves(&folder));
    for night in 0..19 {
        folder.entries.retain(|name, _| envelope::checksum(name) % 20 != night);
        folder.save();
    }
    assert!(leaves(&folder) < folder.entries.len() / 3, "{}", leaves(&folder));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn any_history_reads_back(nights in collection::vec((any_entries(), collection::vec(any::<(Index, bool)>(), 0..20), 0..4usize), 1..8)) {
        let mut folder = Folder::saved_with(200);
        for (added, changes, share) in nights {
            added.into_iter().take(share * share * share).for_each(|entry| folder.put(entry));
            for (at, removes) in changes {
                let number = at.index(folder.entries.len());
                let name = folder.entries.keys().nth(number).unwrap().clone();
                if removes { drop(folder.entries.remove(&name)) } else { folder.rename(number, b'S') }
            }
            folder.save();
        }
    }

    #[test]
    fn a_changed_amendment_stays_safe_and_none_is_a_base(at: Index, flip in 1u8..) {
        let mut folder = Folder::saved_with(11);
        folder.rename(3, b'S');
        folder.save();
        let node = folder.nodes[&folder.top.unwrap().id].clone();
        let leaf = Amendment::of(&node).unwrap();
        assert!(leaf.apply(&node).is_err());
        let mut content = node.content.to_vec();
        content[at.index(node.content.len())] ^= flip;
        let changed = Amendment::of(&Chunk { content: content.into(), ..node });
        if let Some(Ok(entries)) = changed.map(|changed| changed.apply(&folder.nodes[&leaf.base().id])) {
            assert!(entries.iter().all(|entry| row::is_safe_name(&entry.name)));
            assert!(entries.is_sorted_by(|a, b| a.name < b.name));
        }
    }
}

#[test]
fn golden_amendment() {
    let mut folder = Folder::saved_with(11);
    folder.rename(3, b'S');
    folder.save();
    assert_eq!(folder.nodes[&folder.top.unwrap().id].content, &b"\x01A\x01\xe4\x01\x02\xf7\x07\x01\x03\x01\x0d\x01S\x00\x08\x00\x00\x00\x01\x00\x80\xc6\x0a\x00\x00"[..]);
}
