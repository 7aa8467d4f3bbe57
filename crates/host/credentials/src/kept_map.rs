//! The pieces of the cluster's map, kept from one command to the next so that only changes are fetched.

use std::{fs, path::PathBuf};

use cairn_core::envelope::Envelope;
use cairn_ledger::map_pieces::MapPieces;

const PIECES: Envelope = Envelope { name: "kept map", magic: *b"CRMP", version: 1 };

/// It lies in the cache, so a file that is damaged or can't be written is passed over.
pub struct KeptMap(pub PathBuf);

impl KeptMap {
    pub fn read(&self) -> MapPieces {
        let pieces: Option<Vec<_>> = fs::read(&self.0).ok().and_then(|bytes| PIECES.decode(&bytes).ok());
        pieces.into_iter().flatten().collect()
    }

    pub fn save(&self, pieces: &MapPieces) {
        if *pieces != self.read() {
            let _ = fs::write(&self.0, PIECES.encode(&Vec::from_iter(pieces.bytes())));
        }
    }
}
