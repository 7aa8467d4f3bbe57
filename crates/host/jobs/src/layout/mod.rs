//! Saves how the machine's disks are laid out, as a script that lays out empty ones in the same way, with the same ids.
//!
//! [`found`] asks the system's own tools, and [`script`] writes the commands. See `journal/booting-a-dead-server.md`.

mod found;
mod script;

use cairn_core::{Context, Result};
use cairn_env::{Disk, OsDisk};

/// The script lies here, so that the job saves it like any other file.
pub const FOLDER: &str = "/var/lib/cairn-layout";
const NAME: &str = "rebuild";

/// Brings the script up to date. A container has no disks, and gets none. It blocks.
pub fn save() -> Result<()> {
    let write = || -> Result<()> {
        let folder = OsDisk::at(FOLDER)?;
        let Some(machine) = found::Machine::read()? else { return Ok(()) };
        let script = script::of(&machine);
        if folder.read(NAME)?.is_none_or(|old| old != script.as_bytes()) {
            folder.replace(NAME, script.as_bytes())?;
        }
        Ok(())
    };
    write().context(|| "may lack the disks' present layout")
}
