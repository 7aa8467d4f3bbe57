//! What every command shares: the global options, and the connection to the cluster.

use std::{ops::Deref, path::PathBuf, sync::Arc};

use cairn_api::{Call, Connection};
use cairn_core::Result;
use serde::Serialize;

use crate::output;

#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Global options")]
pub struct Options {
    /// The credential file, which holds the cluster's addresses and keys [default: /etc/cairn/credential.toml]
    #[arg(long, global = true, env = "CAIRN_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// The client's cache. No backup needs it, but it also notes how far the cluster had come [default: ~/.cache/cairn]
    #[arg(long, global = true, env = "CAIRN_CACHE_DIR", value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// Print one JSON value on standard output
    #[arg(long, global = true)]
    pub json: bool,
}

pub struct Context {
    call: Call,
    json: bool,
}

impl Context {
    pub fn new(Options { config, cache_dir, json }: Options) -> Self {
        let warn = |warning: &str| output::note(&format!("warning: {warning}"));
        let connection = Arc::new(Connection::new(config, cache_dir, warn));
        Self { call: Call::new(connection, |notice| output::note(&notice.to_string())), json }
    }

    pub fn json(&self) -> bool {
        self.json
    }

    /// Prints a command's result: `value` with `--json`, and otherwise the text.
    pub fn print(&self, value: &impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        if self.json() { output::print_json(value) } else { output::print(&text()) }
    }
}

impl Deref for Context {
    type Target = Call;

    fn deref(&self) -> &Call {
        &self.call
    }
}
