//! The nodes last seen. With them a backup goes straight to the leader, and a credential or an emptied node
//! still finds the cluster after every node that its file names has been replaced.

use std::{collections::BTreeMap, fs, path::PathBuf};

use cairn_core::envelope::Envelope;
use cairn_env::{Endpoint, OsDisk};
use cairn_ledger::ClusterMap;

use crate::settings_file::SEEDS;

const KNOWN_NODES: Envelope = Envelope { name: "list of known nodes", magic: *b"CRNK", version: 1 };

/// The file is a hint and no more: one that is damaged or can't be written is passed over.
pub struct KnownNodes(pub PathBuf);

impl KnownNodes {
    fn read(&self) -> Vec<Endpoint> {
        fs::read(&self.0).ok().and_then(|bytes| KNOWN_NODES.decode(&bytes).ok()).unwrap_or_default()
    }

    /// The known nodes, and then those of `seeds` that add an address.
    pub fn before(&self, mut seeds: Vec<Endpoint>) -> Vec<Endpoint> {
        let known = self.read();
        seeds.retain(|seed| known.iter().all(|known| known.address != seed.address));
        [known, seeds].concat()
    }

    /// The same, and at last the other `seeds`. A known node answers only under its own number, and after a fill another may
    /// have its address.
    pub fn before_all(&self, seeds: Vec<Endpoint>) -> Vec<Endpoint> {
        let mut all = self.before(seeds.clone());
        all.extend(Vec::from_iter(seeds.into_iter().filter(|seed| !all.contains(seed))));
        all
    }

    pub fn save(&self, map: &ClusterMap, leader: Option<Endpoint>) {
        // The racks take turns, so that a silent one costs the next command one wait and not many.
        let (mut nodes, mut turns) = (map.contacts(), BTreeMap::<_, usize>::new());
        nodes.sort_by_cached_key(|node| {
            *turns.entry(node.spec.rack()).and_modify(|turn| *turn += 1).or_default()
        });
        let mut endpoints: Vec<_> = nodes.into_iter().map(|node| node.endpoint()).collect();
        endpoints.sort_by_key(|node| leader.as_ref().is_none_or(|leader| leader.address != node.address));
        endpoints.truncate(SEEDS);
        if endpoints != self.read() {
            let folder = OsDisk::at(self.0.with_file_name(""));
            let _ = folder.and_then(|_| fs::write(&self.0, KNOWN_NODES.encode(&endpoints)));
        }
    }
}
