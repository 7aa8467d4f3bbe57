//! The map in pieces, so that a host fetches only those that have changed since it last asked. No I/O.
//!
//! A piece is named by its hash. So the leader remembers nothing about its callers, and what a host has kept does no harm
//! after an election or a recovery, or if it has rotted: it just isn't asked for.

use std::collections::BTreeMap;

use bytes::Bytes;
use cairn_core::{NodeId, Result, error};
use cairn_env::wire;
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, Group, Node, leader_rpc};

/// Some kilobytes. A night's new groups then change a piece or two, and old ones that have dissolved never change again.
const ITEMS_A_PIECE: usize = 64;

pub type PieceName = [u8; 16];

/// Asks for the map, by one who holds these pieces.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetMapChanges(pub Vec<PieceName>);
leader_rpc!(GetMapChanges, "ledger.map_changes", Members, MapChanges);

/// All the pieces of a map, in order.
#[derive(Serialize, Deserialize)]
pub struct MapChanges(Vec<Change>);

#[derive(Serialize, Deserialize)]
enum Change {
    /// The caller's piece with this number.
    Held(u32),
    New(Bytes),
}

#[derive(Serialize, Deserialize)]
enum Piece {
    /// It comes first, and has empty lists.
    Rest(ClusterMap),
    RangeServers(Vec<Vec<NodeId>>),
    Nodes(Vec<Node>),
    Groups(Vec<Group>),
}

#[derive(Default, PartialEq)]
pub struct MapPieces(Vec<(PieceName, Bytes)>);

fn named(piece: Bytes) -> (PieceName, Bytes) {
    (*blake3::hash(&piece).as_bytes().first_chunk().expect("a hash has 32 bytes"), piece)
}

impl MapPieces {
    pub fn of(mut map: ClusterMap) -> Self {
        let (nodes, groups) = (std::mem::take(&mut map.nodes), std::mem::take(&mut map.groups));
        let servers = Piece::RangeServers(std::mem::take(&mut map.range_servers));
        let nodes = nodes.chunks(ITEMS_A_PIECE).map(|nodes| Piece::Nodes(nodes.to_vec()));
        let groups = groups.chunks(ITEMS_A_PIECE).map(|groups| Piece::Groups(groups.to_vec()));
        let pieces = [Piece::Rest(map), servers].into_iter().chain(nodes).chain(groups);
        pieces.map(|piece| wire::encode(&piece).into()).collect()
    }

    pub fn bytes(&self) -> impl Iterator<Item = &Bytes> {
        self.0.iter().map(|(_, bytes)| bytes)
    }

    pub fn names(&self) -> Vec<PieceName> {
        self.0.iter().map(|(name, _)| *name).collect()
    }

    pub fn changes_from(&self, held: &[PieceName]) -> MapChanges {
        let numbers: BTreeMap<_, _> = held.iter().zip(0..).collect();
        let change = |(name, bytes): &(_, Bytes)| match numbers.get(name) {
            Some(&number) => Change::Held(number),
            None => Change::New(bytes.clone()),
        };
        MapChanges(self.0.iter().map(change).collect())
    }

    /// The pieces and the map that the leader's answer to our [`names`](Self::names) stands for.
    pub fn changed(&self, changes: MapChanges) -> Result<(Self, ClusterMap)> {
        let piece = |change| match change {
            Change::Held(number) => self.0.get(number as usize).cloned(),
            Change::New(bytes) => Some(named(bytes)),
        };
        let pieces = changes.0.into_iter().map(piece).collect::<Option<_>>();
        let pieces = Self(pieces.ok_or_else(|| error!(Invalid, "the leader left out a piece of the map"))?);
        let mut map = ClusterMap::default();
        for bytes in pieces.bytes() {
            match wire::decode(bytes, "a piece of the map")? {
                Piece::Rest(rest) => map = rest,
                Piece::RangeServers(servers) => map.range_servers = servers,
                Piece::Nodes(nodes) => map.nodes.extend(nodes),
                Piece::Groups(groups) => map.groups.extend(groups),
            }
        }
        Ok((pieces, map))
    }
}

impl FromIterator<Bytes> for MapPieces {
    fn from_iter<I: IntoIterator<Item = Bytes>>(pieces: I) -> Self {
        Self(pieces.into_iter().map(named).collect())
    }
}

#[test]
fn a_change_costs_its_own_pieces_and_a_rotten_piece_is_fetched_again() {
    use cairn_core::{GroupId, LedgerId};

    use crate::{NodeSpec, Settings, Slot, genesis};

    let node = |n| NodeSpec {
        name: format!("n{n}"),
        address: "backup.example.net:7440".into(),
        domain: format!("n{n}"),
        is_witness: false,
    };
    let mut map =
        genesis(LedgerId(1), Settings::default(), (0..200).map(node).collect()).unwrap().map().clone();
    let group = |id: u32| {
        let slots = (0..11).map(|slot| Slot::new(NodeId(1 + (id + slot) % 200), None)).collect();
        Group { id: GroupId(id), data_shards: 8, slots }
    };
    map.groups = (0..9000).map(group).collect();
    let fetch = |held: &MapPieces, map: &ClusterMap| {
        let changes = MapPieces::of(map.clone()).changes_from(&held.names());
        let bytes = wire::encode(&held.names()).len() + wire::encode(&changes).len();
        let (pieces, fetched) = held.changed(changes).unwrap();
        assert_eq!(fetched, *map);
        (pieces, bytes)
    };
    let (held, whole_bytes) = fetch(&MapPieces::default(), &map);
    map.groups.extend((9000..9020).map(group));
    map.groups[17].slots.clear();
    map.set_health(NodeId(100), false, false).unwrap();
    let (held, changed_bytes) = fetch(&held, &map);
    println!(
        "{whole_bytes} bytes at first, {changed_bytes} after changes, {} after none",
        fetch(&held, &map).1
    );
    assert!(changed_bytes * 30 < whole_bytes);
    let rot = |(number, bytes): (usize, &Bytes)| if number == 9 { bytes.slice(1..) } else { bytes.clone() };
    fetch(&held.bytes().enumerate().map(rot).collect(), &map);
}
