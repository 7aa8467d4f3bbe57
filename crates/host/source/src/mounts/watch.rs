//! Notices a pass that is stuck in a mount which has fallen silent since it was entered.

use std::sync::Arc;

use cairn_core::{Error, error};
use cairn_env::Env;

use super::Mounts;

impl Mounts {
    /// Never returns otherwise. The error has the backup make a new pass, which names the mount. The threads of
    /// the old one are left behind.
    pub async fn stall<P: PartialEq>(self: &Arc<Self>, env: &Env, progress: impl Fn() -> P) -> Error {
        loop {
            let (before, mounts) = (progress(), self.clone());
            tokio::time::sleep(self.patience).await;
            if progress() == before
                && let Some(path) = env.blocking(move || mounts.find_fallen_silent()).await
            {
                return error!(Stale, "the file system at {path:?} has stopped answering");
            }
        }
    }
}
