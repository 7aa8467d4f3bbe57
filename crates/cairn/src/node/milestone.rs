//! A note of how far the ledger has come. It lies beside `data/`, so that it can tell when that has gone back.

use std::{
    convert::Infallible,
    fs, io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_core::envelope::Envelope;
use cairn_env::Env;
use cairn_ledger::{Milestone, Replica};

const MILESTONE: Envelope = Envelope { name: "ledger milestone", magic: *b"CRNM", version: 1 };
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
        MILESTONE.decode(&fs::read(&self.0).ok()?).ok()
    }

    /// Start it once the replica has caught up, and so has been compared with the last milestone.
    pub async fn follow(&self, env: &Env, replica: &Replica) -> Infallible {
        loop {
            let (file, milestone) = (self.clone(), replica.read().milestone());
            let position = milestone.position;
            let _ = env.blocking(move || file.write(&milestone)).await;
            tokio::time::sleep(PAUSE).await;
            replica.until(|ledger| ledger.position() > position).await;
        }
    }

    /// In place, since a process that is killed between truncating and writing would leave nothing.
    fn write(&self, milestone: &Milestone) -> io::Result<()> {
        let file = fs::File::options().write(true).create(true).truncate(false).mode(0o600).open(&self.0)?;
        let bytes = MILESTONE.encode(milestone);
        file.write_all_at(&bytes, 0)?;
        file.set_len(bytes.len() as u64)
    }
}
