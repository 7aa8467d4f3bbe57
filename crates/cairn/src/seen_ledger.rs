//! How far this host has seen the ledger come, kept from one command to the next.

use std::{fs, path::PathBuf};

use cairn_core::envelope::Envelope;
use cairn_env::OsDisk;
use cairn_ledger::Seen;

const SEEN: Envelope = Envelope { name: "note of the ledger last seen", magic: *b"CRNE", version: 1 };

/// It lies in the cache, so a file that is damaged or can't be written is passed over.
pub struct SeenLedger(pub PathBuf);

impl SeenLedger {
    pub fn read(&self) -> Seen {
        fs::read(&self.0).ok().and_then(|bytes| SEEN.decode(&bytes).ok()).unwrap_or_default()
    }

    pub fn save(&self, seen: Seen) {
        // Another command may have seen more since this one began.
        let saved = self.read();
        let seen = saved.clone().and(seen);
        if seen != saved {
            let _ =
                OsDisk::at(self.0.with_file_name("")).and_then(|_| fs::write(&self.0, SEEN.encode(&seen)));
        }
    }
}
