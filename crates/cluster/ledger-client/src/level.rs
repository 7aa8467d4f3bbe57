//! Keeping a client from writing below the lowest level that this release serves (rule 25).

use std::time::Duration;

use cairn_core::{Level, Result, ensure};
use cairn_ledger::Command;

use crate::LedgerClient;

/// The hosts' level reaches the floor a moment after the last node's upgrade.
const LOOKS_BELOW_FLOOR: u32 = 20;
const LOOK_PAUSE: Duration = Duration::from_millis(250);

impl LedgerClient {
    /// The level that hosts may write. It is never below the floor.
    pub async fn level_to_write(&self) -> Result<Level> {
        let (mut map, mut looks) = (self.map().await?, 0);
        while map.client_level < Level::FLOOR {
            ensure!(
                looks < LOOKS_BELOW_FLOOR,
                LevelTooLow,
                "the cluster's hosts are at format level {}, which this release no longer writes; ask the admin to upgrade \
                 the nodes, or to run `cairn level raise --clients`",
                map.client_level
            );
            tokio::time::sleep(LOOK_PAUSE).await;
            (map, looks) = (self.refresh_map().await?, looks + 1);
        }
        Ok(map.client_level)
    }

    /// Nodes of an earlier release may still serve a store below the floor, where commands don't do what this build says.
    pub(crate) async fn check_may_change(&self, commands: &[Command]) -> Result<()> {
        let is_way_up = |command: &Command| matches!(command, Command::NoteLevelHold(_) | Command::Halt);
        if commands.iter().all(is_way_up) || self.map().await?.level >= Level::FLOOR {
            return Ok(());
        }
        let level = self.refresh_map().await?.level;
        ensure!(
            level >= Level::FLOOR,
            LevelTooLow,
            "this release changes no cluster below format level {}, and this one is at {level}; use the nodes' release for \
             this, or see `cairn level`",
            Level::FLOOR
        );
        Ok(())
    }
}
