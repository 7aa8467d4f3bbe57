//! Notices a pass that is stuck in a mount which has fallen silent since it was entered, or in one file of it.

use std::{path::Path, sync::Arc};

use cairn_core::{Error, error};
use cairn_env::Env;

use super::{Mounts, PATIENCE_FOR_A_FILE};

impl Mounts {
    /// Never returns otherwise. The error has the backup make a new pass, which names the mount or the file. The threads of
    /// the old one are left behind.
    pub async fn stall<P: PartialEq>(
        self: &Arc<Self>,
        env: &Env,
        may_be_inside: impl Fn(&Path) -> bool,
        progress: impl Fn() -> P,
    ) -> Error {
        loop {
            let (before, mounts) = (progress(), self.clone());
            tokio::time::sleep(self.patience).await;
            self.look_again(&may_be_inside);
            let find = move || {
                mounts
                    .find_fallen_silent()
                    .or_else(|| mounts.find_hung(mounts.patience * PATIENCE_FOR_A_FILE))
            };
            if progress() == before
                && let Some(path) = env.blocking(find).await
            {
                return error!(Stale, "the file system at {path:?} has stopped answering");
            }
        }
    }
}
