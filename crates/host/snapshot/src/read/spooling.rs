//! Where a long read may keep the chunks that it fetches before their turn.

use std::path::PathBuf;

use cairn_env::OsDisk;
use rustix::process::{Resource, getrlimit};

use super::Tree;

/// The numbers of tmpfs and ramfs in `linux/magic.h`.
const IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];

impl Tree {
    /// Prepares for a restore or an archive. It may spool to `folder`, which spares the nodes many seeks for an aged snapshot.
    /// It does without if that would take memory, or if a limit on the size of files could end the process.
    pub async fn begin_restore(&mut self, folder: PathBuf) {
        self.reader.begin_restore();
        let open = move || {
            let disk = OsDisk::at(&folder).ok()?;
            let is_on_disk = !IN_MEMORY.contains(&(rustix::fs::statfs(&folder).ok()?.f_type as u32));
            (is_on_disk && getrlimit(Resource::Fsize).current.is_none()).then_some(disk)
        };
        if let Some(disk) = self.env.blocking(open).await {
            self.reader = self.reader.spooling_to(disk).await;
        }
    }
}
