//! Replays the listings of an aged host under several designs for directories: `leaves FOLDER`.

use std::{collections::HashMap, str::Lines};

use cairn_core::ChunkId;
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::{HostKeys, Key},
    tree::{Content, DirectoryBuilder, DirectoryNode, Entry, Extent, Kind, OldLeaf, Stamp, Time},
};

const KEYS: HostKeys = HostKeys { fleet: Key([1; 32]), host: Key([2; 32]) };
/// A chunk's record in its pack, and its entry in the index.
const OVERHEAD_BYTES: usize = 40 + 45;

#[derive(Default)]
struct State {
    nodes: HashMap<ChunkId, Chunk>,
    folders: HashMap<String, ChunkRef>,
    /// The generator makes a night in a second, so each time is moved to the night that it was first seen in.
    nights: std::collections::BTreeMap<Time, i64>,
    night: i64,
    now: i64,
    sizes: HashMap<ChunkId, u64>,
    bytes: usize,
}

fn follow(state: &State, top: ChunkRef, builder: &mut DirectoryBuilder) {
    let node = state.nodes[&top.id].clone();
    let (entries, base) = match DirectoryNode::decode(&node).unwrap() {
        DirectoryNode::Branches(all) => return all.iter().for_each(|one| follow(state, one.node, builder)),
        DirectoryNode::Entries(entries) => (entries, None),
        DirectoryNode::Amended(leaf) => {
            let base = state.nodes[&leaf.base().id].clone();
            (leaf.apply(&base).unwrap(), Some(base))
        }
    };
    let first_name = entries.first().map(|entry| entry.name.clone()).unwrap_or_default();
    builder.follow(OldLeaf {
        first_name,
        node,
        base,
        now: Time { seconds: state.now + state.night * 86_400, nanoseconds: 0 },
    });
}

fn reach(state: &State, top: ChunkRef) -> (u64, u64) {
    let Some(node) = state.nodes.get(&top.id) else { return (0, state.sizes[&top.id]) };
    node.children.iter().map(|&child| reach(state, child)).fold((1, 0), |a, b| (a.0 + b.0, a.1 + b.1))
}

fn folder(amends: bool, state: &mut State, path: &str, lines: &mut Lines) -> ChunkRef {
    let (mut builder, mut nodes) = (DirectoryBuilder::default(), Vec::new());
    if let Some(&top) = state.folders.get(path).filter(|_| amends) {
        follow(state, top, &mut builder);
    }
    while let Some(line) = lines.next().filter(|line| !line.is_empty()) {
        let fields: Vec<&str> = line.split(' ').collect();
        let number = |at: usize| fields[at].parse::<u64>().unwrap();
        let [mtime, ctime] = [4, 6].map(|at| {
            let time = Time { seconds: number(at) as i64, nanoseconds: number(at + 1) as u32 };
            state.now = state.now.max(time.seconds + 1000);
            Time { seconds: time.seconds + *state.nights.entry(time).or_insert(state.night) * 86_400, ..time }
        });
        let chunk = ChunkRef::of_data(&KEYS, fields[1].as_bytes());
        state.sizes.insert(chunk.id, number(2));
        let kind = match fields[1] {
            "-" => Kind::Directory(folder(amends, state, &format!("{path}/{}", fields[0]), lines)),
            _ => Kind::File(Content::Extent(Extent { len: number(2).min(1 << 20), chunk: Some(chunk) })),
        };
        let (name, stamp, xattrs) = (fields[0].into(), Some(Stamp { inode: number(3), ctime }), Vec::new());
        let entry =
            Entry { name, kind, permissions: 0o644, uid: 0, gid: 0, mtime, xattrs, hard_link: None, stamp };
        builder.push(&KEYS, entry, &mut nodes);
    }
    let top = builder.finish(&KEYS, &mut nodes);
    for node in nodes {
        let mut sealed = Vec::new();
        node.seal_into(&mut sealed).unwrap();
        if state.nodes.insert(node.id(), node).is_none() {
            state.bytes += sealed.len() + OVERHEAD_BYTES;
        }
    }
    state.folders.insert(path.into(), top);
    top
}

fn main() {
    let root = std::env::args().nth(1).unwrap();
    for amends in [false, true] {
        let (mut state, mut nights) = (State::default(), Vec::new());
        for night in 0..=28 {
            let listing = std::fs::read_to_string(format!("{root}/night{night}")).unwrap();
            state.night = night;
            let top = folder(amends, &mut state, "", &mut listing.lines());
            nights.push((std::mem::take(&mut state.bytes) as u64, reach(&state, top)));
        }
        let mean = |week: &[(u64, (u64, u64))]| {
            week.iter().fold([0; 3], |sum, (bytes, (nodes, held))| {
                [sum[0] + bytes / 7000, sum[1] + nodes / 7, sum[2] + held / 7000]
            })
        };
        println!(
            "amends {amends}: [kB sent, nodes, kB of files held] {:?} in week one, {:?} in week four",
            mean(&nights[1..8]),
            mean(&nights[22..])
        );
    }
}
