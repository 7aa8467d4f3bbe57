//! How far this host has seen the ledger come, kept from one command to the next.

use std::{fs, path::PathBuf};

use cairn_core::envelope::Envelope;
use cairn_env::OsDisk;
use cairn_ledger::{Confirmed, Seen};

const SEEN: Envelope = Envelope { name: "note of the ledger last seen", magic: *b"CRNE", version: 1 };
/// A second file of the same kind, so backups leave it out too.
const CONFIRMED: Envelope = Envelope { version: 2, ..SEEN };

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

/// The same for the host's last snapshot. It names its ledgers, so one file serves whatever addresses the credential has.
pub struct LastSnapshots {
    path: PathBuf,
    pub at_start: Confirmed,
}

impl LastSnapshots {
    pub fn read(path: PathBuf) -> Self {
        let at_start =
            fs::read(&path).ok().and_then(|bytes| CONFIRMED.decode(&bytes).ok()).unwrap_or_default();
        Self { path, at_start }
    }

    pub fn save(&self, confirmed: &Confirmed) {
        if *confirmed != self.at_start {
            let folder = OsDisk::at(self.path.with_file_name(""));
            let _ = folder.and_then(|_| fs::write(&self.path, CONFIRMED.encode(confirmed)));
        }
    }
}
