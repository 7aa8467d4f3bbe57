//! A note of how far the ledger has come. It lies beside `data/`, so that it can tell when that has gone back.

use std::{
    convert::Infallible,
    fs, io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_core::envelope::{self, Envelope};
use cairn_env::Env;
use cairn_ledger::Milestone;
use cairn_node::Node;

use super::settings::{MILESTONE_FILE, MILESTONE_OWNER_FILE, noted_founding};

const MILESTONE: Envelope = Envelope { name: "ledger milestone", magic: *b"CRNM", version: 2 };
/// Gathers the commits of a busy ledger into few writes.
const PAUSE: Duration = Duration::from_millis(200);

/// Any earlier milestone is true as well, and none proves nothing. So the file is never synced, and one that is
/// damaged or can't be written is passed over.
#[derive(Clone)]
pub struct MilestoneFile(PathBuf);

impl MilestoneFile {
    /// `founding` is from the node's certificate. A rehearsal's milestone names the real ledger as replaced, and would halt it.
    /// So a node of a filled cluster notes whose the milestone is, and any other node removes it.
    pub fn claim(node_dir: &Path, founding: u64) -> Self {
        let (milestone, note) = (node_dir.join(MILESTONE_FILE), node_dir.join(MILESTONE_OWNER_FILE));
        let owner = noted_founding(node_dir).unwrap_or(0);
        if owner != founding {
            // 0.5.0 wrote no such note.
            let is_own = |seen: Milestone| owner == 0 && seen.lineage().any(|ledger| ledger.0 == founding);
            if !Self(milestone.clone()).read().is_some_and(is_own) {
                let _ = fs::remove_file(&milestone);
            }
            let _ = fs::write(note, founding.to_string());
        }
        Self(milestone)
    }

    pub fn read(&self) -> Option<Milestone> {
        let bytes = fs::read(&self.0).ok()?;
        match MILESTONE.open_versioned(&bytes).ok()? {
            (1, body) => envelope::decode(body, MILESTONE.name).ok(),
            (_, body) => {
                let (mut milestone, entry): (Milestone, _) = envelope::decode(body, MILESTONE.name).ok()?;
                milestone.entry = entry;
                Some(milestone)
            }
        }
    }

    /// Start it once the replica has caught up, and so has been compared with the last milestone.
    pub async fn follow(&self, env: &Env, node: &Node) -> Infallible {
        loop {
            let (file, milestone) = (self.clone(), node.milestone());
            let position = fully_noted(&milestone);
            let _ = env.blocking(move || file.write(&milestone)).await;
            tokio::time::sleep(PAUSE).await;
            node.replica().until(|ledger| ledger.position() > position).await;
        }
    }

    /// In place, since a process that is killed between truncating and writing would leave nothing.
    fn write(&self, milestone: &Milestone) -> io::Result<()> {
        let file = fs::File::options().write(true).create(true).truncate(false).mode(0o600).open(&self.0)?;
        let bytes = MILESTONE.encode(&(milestone, milestone.entry));
        file.write_all_at(&bytes, 0)?;
        file.set_len(bytes.len() as u64)
    }
}

/// Raft learns of an applied entry a moment after the replica, and a milestone from that moment must be written again.
fn fully_noted(milestone: &Milestone) -> cairn_core::Position {
    milestone
        .entry
        .map_or(milestone.position, |(_, index)| milestone.position.min(cairn_core::Position(index)))
}

#[test]
fn a_milestone_whose_entry_lags_does_not_cover_the_last_commit() {
    let mut milestone = cairn_ledger::Ledger::default().milestone();
    (milestone.position, milestone.entry) = (cairn_core::Position(7), Some((2, 6)));
    assert_eq!(fully_noted(&milestone).0, 6);
}
