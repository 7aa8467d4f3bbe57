//! What every command shares: the global options, the credential and the way to the cluster.

use std::{env, path::PathBuf, sync::OnceLock};

use cairn_client::Cluster;
use cairn_core::{Level, Result, ensure, error};
use cairn_env::Access;
use cairn_ledger::LedgerClient;
use serde::Serialize;

use crate::{
    credential::Credential,
    current_seeds,
    kept_map::KeptMap,
    known_nodes::KnownNodes,
    output,
    seen_ledger::{LastSnapshots, SeenLedger},
};

/// Where the credential is looked for when none is named.
const SYSTEM_CREDENTIAL: &str = "/etc/cairn/credential.toml";
const SYSTEM_CACHE: &str = "/var/cache/cairn";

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
    json: bool,
}

pub struct Context {
    options: Options,
    cache_dir: OnceLock<PathBuf>,
    credential: OnceLock<Result<Credential>>,
    connected: OnceLock<(LedgerClient, KnownNodes, SeenLedger, LastSnapshots, KeptMap)>,
}

impl Context {
    pub fn new(options: Options) -> Self {
        Self { options, cache_dir: OnceLock::new(), credential: OnceLock::new(), connected: OnceLock::new() }
    }

    pub fn json(&self) -> bool {
        self.options.json
    }

    /// Prints a command's result: `value` with `--json`, and otherwise the text.
    pub fn print(&self, value: &impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        if self.json() { output::print_json(value) } else { output::print(&text()) }
    }

    pub fn credential(&self) -> Result<&Credential> {
        let load = || match &self.options.config {
            Some(path) => Credential::load(path),
            None if std::fs::exists(SYSTEM_CREDENTIAL).is_ok_and(|exists| !exists) => Err(error!(
                Invalid,
                "no credential: set CAIRN_CONFIG, pass --config, or put one at {SYSTEM_CREDENTIAL}"
            )),
            None => Credential::load(SYSTEM_CREDENTIAL.as_ref()),
        };
        self.credential.get_or_init(load).as_ref().map_err(Clone::clone)
    }

    /// The folder may not exist yet.
    pub fn cache_dir(&self) -> PathBuf {
        let folder = |name| env::var_os(name).map(PathBuf::from).filter(|path| path.is_absolute());
        let choose = || {
            let own = || {
                Some(folder("XDG_CACHE_HOME").or_else(|| Some(folder("HOME")?.join(".cache")))?.join("cairn"))
            };
            let wanted = self.options.cache_dir.clone().or_else(own)?;
            let warn = |cause: &_| {
                output::note(&format!(
                    "warning: root's cache holds keys, so it is kept in {SYSTEM_CACHE}: {cause}"
                ))
            };
            cairn_backup::guarded::check_folder(&wanted).inspect_err(warn).ok().map(|()| wanted)
        };
        self.cache_dir.get_or_init(|| choose().unwrap_or_else(|| SYSTEM_CACHE.into())).clone()
    }

    pub fn cluster(&self) -> Result<Cluster> {
        Ok(Cluster::over(self.ledger()?))
    }

    /// For commands that need only the ledger.
    pub fn ledger(&self) -> Result<LedgerClient> {
        if let Some((ledger, ..)) = self.connected.get() {
            return Ok(ledger.clone());
        }
        let credential = self.credential()?;
        let known = KnownNodes(self.cache_dir().join(format!("nodes-{}", credential.fingerprint())));
        let ledger = LedgerClient::new(credential.env()?, known.before(credential.seeds()))
            .limited_to(credential.excerpts()?);
        let seen = SeenLedger(self.cache_dir().join(format!("ledger-{}", credential.fingerprint())));
        ledger.recall(seen.read());
        let last = LastSnapshots::read(
            self.cache_dir().join(format!("ledger-{}", credential.lasting_fingerprint())),
        );
        ledger.recall_confirmed(last.at_start.clone());
        let kept = KeptMap(self.cache_dir().join(format!("map-{}", credential.fingerprint())));
        ledger.keep_pieces(kept.read());
        Ok(self.connected.get_or_init(|| (ledger, known, seen, last, kept)).0.clone())
    }

    /// For questions that a leader of an earlier release doesn't know.
    pub async fn ledger_of_third_level(&self) -> Result<LedgerClient> {
        let ledger = self.ledger()?;
        let level = ledger.map().await?.level;
        ensure!(
            level >= Level::THIRD,
            Invalid,
            "this needs format level 3, and the cluster is at {level}; see `cairn level`"
        );
        Ok(ledger)
    }

    /// Keeps what the command has learnt of the cluster, for the next one.
    pub fn finish(&self) {
        if let Some((ledger, known, seen, last, kept)) = self.connected.get()
            && let Some(map) = ledger.known_map()
        {
            known.save(&map, ledger.known_leader());
            seen.save(ledger.seen());
            last.save(&ledger.confirmed());
            // A host's file is left to whatever deployed it.
            if self.credential().is_ok_and(|credential| credential.may(Access::Monitors)) {
                let path = self.options.config.clone().unwrap_or(SYSTEM_CREDENTIAL.into());
                if let Err(error) = current_seeds::update(&path, &map) {
                    tracing::debug!(%error, "can't update the credential's list of nodes");
                }
            }
            kept.save(&ledger.map_pieces());
        }
    }
}
