//! Listing and cancelling the cluster's long tasks: collections, pushes and fills.

use cairn_core::{Result, error, escape};
use cairn_env::Access;
use cairn_upkeep::tasks::{CancelTask, ListTasks, ListedTask};
use serde::Serialize;

use crate::Call;

#[derive(Serialize)]
pub struct Task {
    pub id: String,
    /// Such as `collection`, `push` or `fill`.
    pub kind: String,
    /// Since the present leader took it up.
    pub age_seconds: u64,
    /// In words.
    pub progress: String,
}

/// Oldest first.
pub async fn list(call: &Call) -> Result<Vec<Task>> {
    call.credential()?.require(Access::Monitors)?;
    let task = |ListedTask { id, kind, age, progress }| Task {
        id: format!("{id:016x}"),
        kind: escape(&kind).to_string(),
        age_seconds: age.as_secs(),
        progress: escape(&progress).to_string(),
    };
    Ok(call.ledger()?.ask(ListTasks).await?.into_iter().map(task).collect())
}

/// Returns once the task has ended, with those that are left.
pub async fn cancel(call: &Call, id: &str) -> Result<Vec<Task>> {
    call.credential()?.require(Access::Managers)?;
    let id = u64::from_str_radix(id, 16).map_err(|_| error!(Invalid, "give an id from `cairn task list`"))?;
    call.ledger()?.ask(CancelTask(id)).await?;
    list(call).await
}
