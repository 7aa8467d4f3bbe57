//! The shards on the simulated disks at one moment. It reads copies of the drives, and asks no node.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cairn_core::{ChunkId, GroupId, NodeId, ObjectId};
use cairn_env::Env;
use cairn_format::pack::decode_header;
use cairn_ledger::ClusterMap;
use cairn_node::STORE_FOLDER;
use cairn_store_client::ShardHeader;
use cairn_store_disk::ShardStore;
use cairn_world::Drive;

use crate::Machine;

/// A drive, and the folder on it that may hold shards.
pub struct Store {
    pub drive: Drive,
    /// `None` if the whole drive is for shards.
    pub folder: Option<&'static str>,
    /// The drive with its journals.
    home: Option<Drive>,
}

impl Store {
    pub fn all_of(machine: &Machine) -> Vec<Self> {
        let disks = machine.disks.iter().map(|drive| Self {
            drive: drive.clone(),
            folder: None,
            home: Some(machine.drive.clone()),
        });
        disks.chain([Self { drive: machine.drive.clone(), folder: Some(STORE_FOLDER), home: None }]).collect()
    }

    /// The path and size of each.
    pub fn files(&self) -> Vec<(String, u64)> {
        let files = self.drive.files().into_iter();
        files.filter(|(path, _)| path.starts_with(self.folder.unwrap_or_default())).collect()
    }

    pub fn copy(&self) -> Self {
        Self { drive: self.drive.copy(), folder: self.folder, home: self.home.as_ref().map(Drive::copy) }
    }

    /// Whether it has a shard that only its journal would keep through a power cut.
    pub async fn rests_on_journal(&self, env: &Env) -> bool {
        let (all, synced) = (self.copy(), Self { home: None, ..self.copy() });
        synced.drive.roll_back(&self.drive.image());
        synced.open(env).await.list(.., usize::MAX).len() < all.open(env).await.list(.., usize::MAX).len()
    }

    /// Call it on a copy, since opening a shelf tidies it.
    pub async fn open(&self, env: &Env) -> Arc<ShardStore> {
        let top = self.drive.mount();
        let folder = self.folder.map_or(Ok(top.clone()), |name| top.folder(name)).expect("the copy works");
        let home = self.home.as_ref().and_then(|home| home.mount().folder(STORE_FOLDER).ok());
        ShardStore::open_with(env, folder, home).await.expect("the copy works")
    }
}

/// What a file of the drive holds.
pub fn content(drive: &Drive, path: &str) -> Option<Vec<u8>> {
    let (folders, name) = path.rsplit_once('/')?;
    let folder = folders.split('/').try_fold(drive.copy().mount(), |above, name| above.folder(name));
    folder.ok()?.read(name).ok()?
}

struct Shard {
    node: NodeId,
    header: ShardHeader,
    shelf: Arc<ShardStore>,
}

/// A host that went back in time may have given an object's id to another, in another group (rule 26).
type Name = (ObjectId, GroupId);

pub struct Census(BTreeMap<Name, Vec<Shard>>);

/// Where a reader can find one object's shards.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spread {
    needed: usize,
    slots: BTreeSet<(u8, NodeId)>,
}

impl Spread {
    pub fn outlives(&self, lost: &BTreeSet<NodeId>) -> bool {
        let left = self.slots.iter().filter(|(_, node)| !lost.contains(node));
        left.map(|(slot, _)| slot).collect::<BTreeSet<_>>().len() >= self.needed
    }
}

impl Census {
    /// The drives are copied before this returns. Only reading the copies takes time.
    pub fn take(env: &Env, machines: &[Machine]) -> impl Future<Output = Self> + use<> {
        let mut copies = Vec::new();
        for machine in machines {
            let stores =
                Store::all_of(machine).into_iter().filter(|store| store.drive.mount().space().is_ok());
            copies.extend(stores.map(|store| (machine.id, store.copy())));
        }
        let env = env.clone();
        async move {
            let mut shards: BTreeMap<_, Vec<_>> = BTreeMap::new();
            for (node, store) in copies {
                let shelf = store.open(&env).await;
                for header in shelf.list(.., usize::MAX) {
                    shards.entry((header.object.id, header.object.group)).or_default().push(Shard {
                        node,
                        header,
                        shelf: shelf.clone(),
                    });
                }
            }
            Self(shards)
        }
    }

    /// A shard counts only on a node that the map names for its slot, since readers look nowhere else.
    pub fn spread(&self, map: &ClusterMap, object: Name) -> Spread {
        let shards = self.0.get(&object).map_or(&[][..], Vec::as_slice);
        let mut slots = BTreeSet::new();
        for Shard { node, header, .. } in shards {
            let group = map.group(header.object.group);
            let slot = group
                .and_then(|group| group.slot_of(*node))
                .map(|slot| slot as u8)
                .filter(|&slot| header.fits(slot));
            slots.extend(slot.map(|slot| (slot, *node)));
        }
        Spread { needed: shards.first().map_or(1, |shard| shard.header.code.data.into()), slots }
    }

    /// The slots of which some node has a shard.
    pub fn slots_of(&self, object: Name) -> BTreeSet<u8> {
        let headers = self.0.get(&object).into_iter().flatten().map(|shard| shard.header);
        headers
            .flat_map(|header| (0..header.code.width() as u8).filter(move |&slot| header.fits(slot)))
            .collect()
    }

    /// The chunks that a pack's header lists, if all its data shards are here.
    pub async fn chunks_of(&self, pack: Name) -> Option<BTreeSet<ChunkId>> {
        let shards = self.0.get(&pack)?;
        let (ShardHeader { object, code, .. }, mut bytes) = (shards[0].header, Vec::new());
        for slot in 0..code.data {
            let Shard { header, shelf, .. } = shards.iter().find(|shard| shard.header.fits(slot))?;
            bytes.extend(shelf.read(vec![(*header, 0..header.payload_len())]).await.pop()?.ok()?);
        }
        let listed = decode_header(object, &bytes[..object.len as usize]).ok()?;
        Some(listed.iter().map(|listed| listed.entry.chunk).collect())
    }
}
