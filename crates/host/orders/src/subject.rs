//! The part of a task that only its host and the operators can read.

use cairn_core::{Result, ensure};
use cairn_format::{
    keys::{HostKeys, Keyring},
    snapshot::{open_note, seal_note},
};
use cairn_ledger::{OrderId, Task};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Subject {
    /// The name that the job has in the host's file.
    pub job: String,
    /// None means all of the job.
    pub paths: Vec<String>,
}

impl Subject {
    /// Encrypts it into `task`.
    pub fn seal_into(&self, task: &mut Task, keys: &HostKeys, order: OrderId) -> Result<()> {
        let text = Vec::from_iter([&self.job].into_iter().chain(&self.paths).map(String::as_str)).join("\0");
        task.subject = seal_note(keys, order.into(), &text);
        // A note is cut to fit, and the start of a path would name another.
        let is_whole = open_note(keys, &task.subject).is_some_and(|sealed| sealed == text);
        ensure!(
            is_whole,
            Invalid,
            "the job's name and the paths may take 480 bytes; name a folder above, or give two orders"
        );
        Ok(())
    }

    pub fn of(task: &Task, keys: &Keyring) -> Option<Self> {
        let text = keys.open_note(&task.subject)?;
        let mut parts = text.split('\0').map(String::from);
        Some(Self { job: parts.next()?, paths: parts.collect() })
    }
}
