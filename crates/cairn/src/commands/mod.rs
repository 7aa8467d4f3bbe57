//! One file for each subcommand, with its `Args` and its `run`.

mod completions;
mod host;

use cairn_core::Result;

use crate::{Exit, context::Context};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Enrol, list and revoke hosts (admin only)
    Host(host::Args),

    /// Print a completion script for a shell
    Completions(completions::Args),
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<Exit> {
        match self {
            Self::Host(args) => host::run(args, context).await,

            Self::Completions(args) => completions::run(args),
        }
    }

    /// Whether the command runs a node, which takes every core and logs what it does.
    pub fn is_server(&self) -> bool {
        false
    }
}
