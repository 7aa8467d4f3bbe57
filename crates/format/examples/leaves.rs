//! Replays the listings of an aged host under several designs for directories: `leaves FOLDER`.

use std::{
    collections::{HashMap, HashSet},
    str::Lines,
};

use cairn_core::ChunkId;
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::{HostKeys, Key},
    tree::{Content, DirectoryBuilder, Entry, Extent, Kind, Stamp, Time},
};

const KEYS: HostKeys = HostKeys { fleet: Key([1; 32]), host: Key([2; 32]) };
/// A chunk's record in its pack, and its entry in the index.
const OVERHEAD_BYTES: usize = 40 + 45;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Design {
    Released,
    ShortAlways,
    ShortWhereChanged,
    /// As the last, without the keys of data chunks. Only private chunks could do without them.
    ShortWithoutKeys,
    /// A big folder is an old listing and one node of all edits since.
    Edits,
}

#[derive(Default)]
struct Base {
    entries: Vec<Entry>,
    top: Option<ChunkRef>,
    spent: usize,
    nights: usize,
}

#[derive(Default)]
struct State {
    parent: HashSet<ChunkId>,
    tonight: HashSet<ChunkId>,
    folders: HashSet<String>,
    bases: HashMap<String, Base>,
    bytes: usize,
    dead_bytes: u64,
}

fn cost(design: Design, node: &Chunk) -> usize {
    let mut sealed = Vec::new();
    node.seal_into(&mut sealed).unwrap();
    let data = node.children.iter().filter(|child| child.kind == ChunkKind::Data).count();
    sealed.len() + OVERHEAD_BYTES - if design == Design::ShortWithoutKeys { 32 * data } else { 0 }
}

fn build(entries: &[Entry], unchanged: &dyn Fn(&ChunkId) -> bool) -> (ChunkRef, Vec<Chunk>) {
    let (mut builder, mut nodes) = (DirectoryBuilder::default(), Vec::new());
    entries.iter().for_each(|entry| builder.push_beside(&KEYS, entry.clone(), unchanged, &mut nodes));
    (builder.finish_beside(&KEYS, unchanged, &mut nodes), nodes)
}

/// `None` if writing the folder anew is cheaper in the long run.
fn edit(base: &mut Base, entries: &[Entry], dead_bytes: &mut u64) -> Option<Vec<Chunk>> {
    let old: HashMap<_, _> = base.entries.iter().map(|entry| (&entry.name, entry)).collect();
    let changed: Vec<_> =
        entries.iter().filter(|entry| old.get(&entry.name) != Some(entry)).cloned().collect();
    let [had, has] =
        [&base.entries[..], entries].map(|all| HashSet::<_>::from_iter(all.iter().filter_map(Entry::chunk)));
    let mut content: Vec<u8> = build(&changed, &|_| true)
        .1
        .iter()
        .filter(|node| node.content[1] == b'E')
        .flat_map(|leaf| leaf.content.to_vec())
        .collect();
    let names: HashSet<_> = entries.iter().map(|entry| &entry.name).collect();
    content.extend(
        base.entries
            .chunks(8)
            .map(|eight| eight.iter().fold(0, |bits, old| bits << 1 | u8::from(names.contains(&old.name)))),
    );
    let children =
        changed.iter().filter_map(Entry::chunk).filter(|chunk| !had.contains(chunk)).chain(base.top);
    let node = Chunk::tree(&KEYS, children.collect(), content.into());
    let bytes = cost(Design::Edits, &node);
    if base.top.is_none() || bytes * base.nights > base.spent {
        return None;
    }
    (base.spent, base.nights) = (base.spent + bytes, base.nights + 1);
    let dead = base.entries.iter().filter(|old| old.chunk().is_some_and(|chunk| !has.contains(&chunk)));
    *dead_bytes += dead.map(Entry::size).sum::<u64>();
    Some(vec![node])
}

fn folder(design: Design, state: &mut State, path: &str, lines: &mut Lines) -> ChunkRef {
    let mut entries = Vec::new();
    while let Some(line) = lines.next().filter(|line| !line.is_empty()) {
        let fields: Vec<&str> = line.split(' ').collect();
        let number = |at: usize| fields[at].parse::<u64>().unwrap();
        let time = |at| Time { seconds: number(at) as i64, nanoseconds: number(at + 1) as u32 };
        let chunk = Some(ChunkRef::of_data(&KEYS, fields[1].as_bytes()));
        let kind = match fields[1] {
            "-" => Kind::Directory(folder(design, state, &format!("{path}/{}", fields[0]), lines)),
            _ => Kind::File(Content::Extent(Extent { len: number(2), chunk })),
        };
        let (name, stamp) = (fields[0].into(), Some(Stamp { inode: number(3), ctime: time(6) }));
        let (mtime, xattrs) = (time(4), Vec::new());
        entries.push(Entry {
            name,
            kind,
            permissions: 0o644,
            uid: 0,
            gid: 0,
            mtime,
            xattrs,
            hard_link: None,
            stamp,
        });
    }
    let is_new = state.folders.insert(path.into());
    let (mut top, mut nodes) = build(&entries, &|id| match design {
        Design::Released | Design::Edits => true,
        Design::ShortAlways => false,
        _ => is_new || state.parent.contains(id),
    });
    let new_bytes = |nodes: &[Chunk]| -> usize {
        nodes.iter().filter(|node| !state.parent.contains(&node.id())).map(|node| cost(design, node)).sum()
    };
    if design == Design::Edits && entries.len() > 64 {
        let base = state.bases.entry(path.into()).or_default();
        match edit(base, &entries, &mut state.dead_bytes) {
            Some(edits) => (top, nodes) = (edits[0].reference, edits),
            None => *base = Base { entries, top: Some(top), spent: new_bytes(&nodes), nights: 1 },
        }
    }
    state.bytes += new_bytes(&nodes);
    state.tonight.extend(nodes.iter().map(Chunk::id));
    top
}

fn main() {
    let root = std::env::args().nth(1).unwrap();
    use Design::*;
    for design in [Released, ShortAlways, ShortWhereChanged, ShortWithoutKeys, Edits] {
        let (mut state, mut nights) = (State::default(), Vec::new());
        for night in 0..=28 {
            let listing = std::fs::read_to_string(format!("{root}/night{night}")).unwrap();
            folder(design, &mut state, "", &mut listing.lines());
            state.parent = std::mem::take(&mut state.tonight);
            nights.push(std::mem::take(&mut state.bytes) / 1000);
        }
        let [first, fourth] = [&nights[1..8], &nights[22..]].map(|week| week.iter().sum::<usize>() / 7);
        println!(
            "{design:?}: night 0 {} kB, week one {first} kB, week four {fourth} kB, {} nodes, {} kB deleted but held",
            nights[0],
            state.parent.len(),
            state.dead_bytes / 28_000
        );
    }
}
