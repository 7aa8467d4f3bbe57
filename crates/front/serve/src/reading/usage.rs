//! How much an account has in its newest backups.

use cairn_api::snapshot_choice::Which;
use cairn_core::{ErrorCode, Result};
use cairn_format::tree::{Entry, Kind};
use cairn_snapshot::read::{Depth, Step, Walk};
use serde::Serialize;
use utoipa::ToSchema;

use super::Scope;
use crate::text::Time;

#[derive(Default, Serialize, ToSchema)]
pub struct AccountUsage {
    /// That of the newest restore point. An account without one has no files.
    time: Option<Time>,
    /// Regular files, and their sizes before compression and deduplication.
    files: u64,
    bytes: u64,
    /// The registered databases that have a backup, and their sizes on the server's disk.
    databases: u64,
    database_bytes: u64,
}

impl Scope {
    pub async fn usage(&self) -> Result<AccountUsage> {
        let mut usage = AccountUsage::default();
        for newest in self.databases(false).await?.iter().filter_map(|database| database.points.first()) {
            (usage.databases, usage.database_bytes) =
                (usage.databases + 1, usage.database_bytes + newest.bytes);
        }
        let (latest, top) = (Which { snapshot: "latest".into(), ..Which::default() }, self.top());
        let (opened, home) = match self.pin_and_find(&latest, &top).await {
            Err(error) if matches!(error.code, ErrorCode::NoSuchSnapshot | ErrorCode::NoSuchPath) => {
                return Ok(usage);
            }
            found => found?,
        };
        let Some(home) = home else { return Ok(usage) };
        let mut walk = Walk::from_entry(&opened.tree, top.parent(), home, Depth::Entries);
        while let Some(step) = walk.next().await? {
            match step {
                Step::Entry(file @ Entry { kind: Kind::File(_), .. }) => {
                    (usage.files, usage.bytes) = (usage.files + 1, usage.bytes.saturating_add(file.size()));
                }
                Step::LostEntries(error) => return Err(error),
                _ => {}
            }
        }
        Ok(AccountUsage { time: Some(Time(opened.snapshot.record.time)), ..usage })
    }
}
