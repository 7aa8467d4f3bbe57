//! How far this host has seen the ledger come, kept from one command to the next.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use cairn_core::envelope::Envelope;
use cairn_env::OsDisk;
use cairn_ledger::{Confirmed, Seen};

const SEEN: Envelope = Envelope { name: "note of the ledger last seen", magic: *b"CRNE", version: 1 };
/// A second file of the same kind, so backups leave it out too.
const CONFIRMED: Envelope = Envelope { version: 2, ..SEEN };

/// Every backup writes these notes. ext4 and XFS would send one that was emptied first to the disk as it is closed.
fn overwrite(path: &Path, bytes: &[u8]) -> io::Result<()> {
    OsDisk::at(path.with_file_name(""))?;
    let file = fs::File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(bytes, 0).and_then(|()| file.set_len(bytes.len() as u64))
}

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
            let _ = overwrite(&self.0, &SEEN.encode(&seen));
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
            let _ = overwrite(&self.path, &CONFIRMED.encode(confirmed));
        }
    }
}
