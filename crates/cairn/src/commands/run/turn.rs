//! Keeps two runs of one job apart. One's `after` would undo the other's `before`, while that is still reading.

use std::{
    fs::{DirBuilder, File, TryLockError},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::PathBuf,
    time::Duration,
};

use cairn_sys::Lockable;

use crate::output;

const POLL: Duration = Duration::from_millis(100);

/// Waits until no other run has the job. Its lock lies in the first of the folders that can be written, and a full
/// disk is no reason not to back up.
pub async fn wait(job: &str, folders: [PathBuf; 2]) -> Option<Lockable> {
    let open = |folder: &PathBuf| {
        let locks = folder.join("locks");
        DirBuilder::new().recursive(true).mode(0o700).create(&locks).ok()?;
        File::options().append(true).create(true).mode(0o600).open(locks.join(job)).ok()
    };
    let Some(file) = folders.iter().find_map(open).map(Lockable::from) else {
        output::note(&format!(
            "warning: {job}: can't write to {:?}, so another run of it isn't noticed",
            folders[0]
        ));
        return None;
    };
    let is_taken = || matches!(file.try_lock(), Err(TryLockError::WouldBlock));
    if is_taken() {
        output::note(&format!("{job}: waiting for another run of this job to end"));
        while is_taken() {
            tokio::time::sleep(POLL).await;
        }
    }
    Some(file)
}
