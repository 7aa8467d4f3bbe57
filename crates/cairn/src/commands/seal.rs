//! `cairn seal`, whose steps the packaged units take at shutdown and at boot.

use cairn_core::Result;
use cairn_source::seal;

use crate::{exit::Exit, output};

#[derive(clap::Subcommand)]
pub enum Step {
    /// At shutdown: list the volumes that are mounted
    Note,
    /// While they are unmounted: seal each before its device is removed
    CloseEach,
    /// After they are unmounted: seal those that are clean
    Close,
    /// After every process has ended: seal the root
    CloseRoot,
    /// At boot, before they are mounted: compare the volumes with their seals
    Check {
        /// Only the volume with this UUID
        uuid: Option<String>,
    },
    /// After they are mounted: let backups go on trusting those that passed
    Open,
}

pub fn run(step: Step) -> Result<Exit> {
    match step {
        Step::Note => seal::note()?,
        Step::CloseEach => seal::close_each()?,
        Step::Close => seal::close()?,
        Step::CloseRoot => seal::close_root()?,
        Step::Check { uuid } => seal::check(uuid.as_deref())?,
        Step::Open => {
            for (device, doubt) in seal::open()? {
                output::note(&match doubt {
                    None => format!("{device} is as it was sealed, so only its changed files will be read"),
                    Some(doubt) => format!("every file on {device} will be read once, as {doubt}"),
                });
            }
        }
    }
    Ok(Exit::Complete)
}
