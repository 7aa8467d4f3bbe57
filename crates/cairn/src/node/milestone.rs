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

const MILESTONE: Envelope = Envelope { name: "ledger milestone", magic: *b"CRNM", version: 2 };
/// Gathers the commits of a busy ledger into few writes.
const PAUSE: Duration = Duration::from_millis(200);

/// Any earlier milestone is true as well, and none proves nothing. So the file is never synced, and one that is
/// damaged or can't be written is passed over.
#[derive(Clone)]
pub struct MilestoneFile(PathBuf);

impl MilestoneFile {
    pub fn of(node_dir: &Path) -> Self {
        Self(node_dir.join("milestone"))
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
            let position = milestone.position;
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
