//! A host's own record of the orders that it has begun or ended. It is never cleaned, since no clock could say when that is safe.

use cairn_core::{Context, Result, numbered};
use cairn_env::Disk;
use cairn_ledger::{Stage, TaskNote, Terms};

pub struct Record<'a> {
    disk: &'a dyn Disk,
    name: String,
}

impl<'a> Record<'a> {
    pub fn of(disk: &'a dyn Disk, terms: &Terms) -> Self {
        Self { disk, name: format!("{:08x}-{}", terms.id, hex::encode(&terms.digest()[..16])) }
    }

    /// A note that is damaged may have been an ending, and so counts as one.
    pub fn read(&self) -> Result<Option<TaskNote>> {
        let bytes = self.disk.read(&self.name).context(|| "can't read this host's record of orders")?;
        let damaged = |_| TaskNote { stage: Stage::Failed, ..TaskNote::default() };
        Ok(bytes.map(|bytes| numbered::decode(&bytes, "a note of an order").unwrap_or_else(damaged)))
    }

    /// The note is durable when this returns.
    pub fn write(&self, note: &TaskNote) -> Result<()> {
        self.disk
            .replace(&self.name, &numbered::encode(note))
            .context(|| "can't write this host's record of orders")
    }
}
