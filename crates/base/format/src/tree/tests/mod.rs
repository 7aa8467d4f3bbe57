mod amending;
mod layering;

use std::collections::HashMap;

use cairn_core::ChunkId;
use proptest::{collection, prelude::*, sample::Index};

use super::*;
use crate::keys::Key;

const KEYS: HostKeys = HostKeys::new(Key([1; 32]), Key([2; 32]));

fn data(number: u64) -> Extent {
    Extent { len: 8, chunk: Some(Chunk::data(&KEYS, number.to_le_bytes().to_vec().into()).reference) }
}

fn entry(name: &[u8], kind: Kind) -> Entry {
    Entry {
        name: name.to_vec(),
        kind,
        permissions: 0o644,
        uid: 1000,
        gid: 100,
        mtime: Time { seconds: 1_700_000_000, nanoseconds: 5 },
        xattrs: Vec::new(),
        hard_link: None,
        stamp: None,
    }
}

fn file(number: u64) -> Entry {
    entry(format!("file-{number:08}").as_bytes(), Kind::File(Content::Extent(data(number))))
}

type Nodes = HashMap<ChunkId, Chunk>;

fn by_id(nodes: Vec<Chunk>) -> Nodes {
    nodes.into_iter().map(|node| (node.id(), node)).collect()
}

fn build_directory(entries: impl IntoIterator<Item = Entry>) -> (ChunkRef, Nodes) {
    let (mut builder, mut nodes) = (DirectoryBuilder::default(), Vec::new());
    entries.into_iter().for_each(|entry| builder.push(&KEYS, entry, &mut nodes));
    (builder.finish(&KEYS, &mut nodes), by_id(nodes))
}

fn build_file(extents: impl IntoIterator<Item = Extent>) -> (Extent, Nodes) {
    let (mut builder, mut nodes) = (FileBuilder::default(), Vec::new());
    extents.into_iter().for_each(|extent| builder.push(&KEYS, extent, &mut nodes));
    (builder.finish(&KEYS, &mut nodes).unwrap(), by_id(nodes))
}

fn list(top: ChunkRef, nodes: &Nodes) -> Vec<Entry> {
    match DirectoryNode::decode(&nodes[&top.id]).unwrap() {
        DirectoryNode::Entries(entries) => entries,
        DirectoryNode::Amended(leaf) => leaf.apply(&nodes[&leaf.base().id]).unwrap(),
        DirectoryNode::Branches(branches) => branches.iter().flat_map(|b| list(b.node, nodes)).collect(),
    }
}

fn flatten(extent: Extent, nodes: &Nodes) -> Vec<Extent> {
    let Some(node) = extent.node() else { return vec![extent] };
    extent
        .parts(&nodes[&node.id])
        .unwrap()
        .into_iter()
        .flat_map(|part| flatten(part.extent().unwrap(), nodes))
        .collect()
}

fn any_time() -> impl Strategy<Value = Time> {
    (any::<i64>(), 0..1_000_000_000u32).prop_map(|(seconds, nanoseconds)| Time { seconds, nanoseconds })
}

fn any_entries() -> impl Strategy<Value = Vec<Entry>> {
    let text = || collection::vec(b'0'..=255, 1..20);
    let kind = prop_oneof![
        any::<u64>().prop_map(|number| Kind::File(Content::Extent(data(number)))),
        (1..1u64 << 62).prop_map(|len| Kind::File(Content::Extent(Extent { len, chunk: None }))),
        text().prop_map(|bytes| Kind::File(Content::Inline(bytes))),
        text().prop_map(Kind::Symlink),
        any::<(u32, u32)>().prop_map(|(major, minor)| Kind::Special(Special::BlockDevice { major, minor })),
    ];
    let xattrs = collection::vec((text(), text()).prop_map(|(name, value)| Xattr { name, value }), 0..2);
    let stamp = proptest::option::of((any::<u64>(), any_time()));
    let fields = (kind, 0..0o7777u16, any::<(u32, u32, Option<(u64, u64)>)>(), any_time(), xattrs, stamp);
    collection::btree_map(text(), fields, 0..60).prop_map(|entries| {
        let entries = entries.into_iter();
        entries
            .map(|(name, (kind, permissions, (uid, gid, link), mtime, xattrs, stamp))| {
                let hard_link = link.map(|(device, inode): (u64, u64)| HardLink {
                    device,
                    inode,
                    digest: inode.is_multiple_of(2).then_some([device as u8; 16]),
                });
                let stamp = stamp.map(|(inode, ctime)| Stamp { inode, ctime });
                Entry { name, kind, permissions, uid, gid, mtime, xattrs, hard_link, stamp }
            })
            .collect()
    })
}

proptest! {
    #[test]
    fn directories_round_trip(entries in any_entries()) {
        let (top, nodes) = build_directory(entries.clone());
        assert_eq!(list(top, &nodes), entries);
    }

    /// Damage in the store fails the chunk's own checks. These are the bytes of a faulty or hostile writer.
    #[test]
    fn a_node_cut_short_is_refused_and_a_changed_one_stays_safe(entries in any_entries(), at: Index, flip in 1u8..) {
        for node in build_directory(entries).1.into_values() {
            let at = at.index(node.content.len());
            assert!(DirectoryNode::decode(&Chunk { content: node.content.slice(..at), ..node.clone() }).is_err());
            let mut content = node.content.to_vec();
            content[at] ^= flip;
            if let Ok(DirectoryNode::Entries(entries)) = DirectoryNode::decode(&Chunk { content: content.into(), ..node }) {
                assert!(entries.iter().all(|entry| row::is_safe_name(&entry.name)));
                assert!(entries.is_sorted_by(|a, b| a.name < b.name));
            }
        }
    }

    #[test]
    fn files_round_trip_and_refuse_any_change(holes in collection::vec(any::<bool>(), 2..400), at: Index, flip in 1u8..) {
        let extent = |(number, &hole)| if hole { Extent { len: number + 1, chunk: None } } else { data(number) };
        let extents: Vec<_> = (0..).zip(&holes).map(extent).collect();
        let (whole, nodes) = build_file(extents.clone());
        assert_eq!(flatten(whole, &nodes), extents);
        let top = nodes[&whole.node().unwrap().id].clone();
        let mut content = top.content.to_vec();
        content[at.index(top.content.len())] ^= flip;
        // Rows without a patch read the same under the tag that allows patches.
        let expected = (content[1] == b'P').then(|| whole.parts(&top).unwrap());
        assert_eq!(whole.parts(&Chunk { content: content.into(), ..top }).ok(), expected);
    }
}

#[test]
fn unsafe_repeated_and_unsorted_names_are_refused() {
    let cases: [&[&[u8]]; 7] =
        [&[b""], &[b"."], &[b".."], &[b"a/b"], &[b"a\0"], &[b"a", b"a"], &[b"b", b"a"]];
    for names in cases {
        let (top, nodes) =
            build_directory(names.iter().map(|name| entry(name, Kind::Special(Special::Fifo))));
        assert!(DirectoryNode::decode(&nodes[&top.id]).is_err(), "{names:?}");
    }
}

#[test]
fn one_insertion_into_a_huge_directory_or_file_rewrites_a_few_nodes() {
    let numbers = |skipped| (0..50_000).filter(move |&number| number != skipped);
    let added = |old: Nodes, new: &Nodes| new.keys().filter(|id| !old.contains_key(id)).count();
    let (top, nodes) = build_directory(numbers(u64::MAX).map(file));
    assert!(added(build_directory(numbers(777).map(file)).1, &nodes) <= 8);
    assert!(list(top, &nodes).into_iter().eq(numbers(u64::MAX).map(file)));
    assert!(added(build_file(numbers(777).map(data)).1, &build_file(numbers(u64::MAX).map(data)).1) <= 8);
}

#[test]
fn golden_bytes() {
    let stamp = Some(Stamp { inode: 3, ctime: Time { seconds: 1, nanoseconds: 2 } });
    let (top, nodes) =
        build_directory([Entry { stamp, ..file(1) }, entry(b"file-link", Kind::Symlink(b"x".into()))]);
    assert_eq!(
        nodes[&top.id].content,
        &b"\x01E\x02\
           \x00\x0dfile-00000001\x00\x08\x01\xa4\x03\xe8\x07\x64\x80\xc4\x9f\xd5\x0c\x0a\x01\x06\x02\x04\x00\
           \x05\x04link\x04\x01x\x00\x00\x00\x00\x00"[..]
    );
}
