//! A credential, its cache, and the way to its cluster.

use std::{env, path::PathBuf, sync::OnceLock};

use cairn_core::{ErrorCode, Result, error};
use cairn_env::Access;
use cairn_ledger::LedgerClient;
use cairn_reader::Cluster;
use parking_lot::Mutex;

use crate::{
    credential::Credential,
    current_seeds,
    kept_map::KeptMap,
    key_files::{SYSTEM_CREDENTIAL, key_files},
    known_nodes::KnownNodes,
    seen_ledger::{LastSnapshots, SeenLedger},
};

const SYSTEM_CACHE: &str = "/var/cache/cairn";

type Connected = (LedgerClient, KnownNodes, SeenLedger, LastSnapshots, KeptMap);

/// Each part is opened when it is first needed. Many tasks may use one connection at once.
pub struct Connection {
    config: Option<PathBuf>,
    wanted_cache_dir: Option<PathBuf>,
    warn: fn(&str),
    cache_dir: OnceLock<PathBuf>,
    credential: OnceLock<Result<Credential>>,
    connected: Mutex<Option<Connected>>,
}

impl Connection {
    /// `None` stands for the default place. `warn` is told if the cache has to be kept elsewhere.
    pub fn new(config: Option<PathBuf>, cache_dir: Option<PathBuf>, warn: fn(&str)) -> Self {
        Self {
            config,
            wanted_cache_dir: cache_dir,
            warn,
            cache_dir: OnceLock::new(),
            credential: OnceLock::new(),
            connected: Mutex::default(),
        }
    }

    /// The credential file, unless it is the default one.
    pub fn config(&self) -> Option<&std::path::Path> {
        self.config.as_deref()
    }

    /// The [files that hold Cairn's own keys](key_files), with this connection's credential.
    pub fn key_files(&self) -> Vec<PathBuf> {
        key_files(self.config())
    }

    pub fn credential(&self) -> Result<&Credential> {
        let load = || match &self.config {
            Some(path) => Credential::load(path),
            None if std::fs::exists(SYSTEM_CREDENTIAL).is_ok_and(|exists| !exists) => Err(error!(
                BadCredential,
                "no credential: set CAIRN_CONFIG, pass --config, or put one at {SYSTEM_CREDENTIAL}"
            )),
            None => Credential::load(SYSTEM_CREDENTIAL.as_ref()),
        };
        self.credential
            .get_or_init(load)
            .as_ref()
            .map_err(|error| error.clone().with_code(ErrorCode::BadCredential))
    }

    /// The folder may not exist yet.
    pub fn cache_dir(&self) -> PathBuf {
        let folder = |name| env::var_os(name).map(PathBuf::from).filter(|path| path.is_absolute());
        let choose = || {
            let own = || {
                Some(folder("XDG_CACHE_HOME").or_else(|| Some(folder("HOME")?.join(".cache")))?.join("cairn"))
            };
            let wanted = self.wanted_cache_dir.clone().or_else(own)?;
            let warn = |cause: &_| {
                (self.warn)(&format!("root's cache holds keys, so it is kept in {SYSTEM_CACHE}: {cause}"))
            };
            cairn_source::guarded::check_folder(&wanted).inspect_err(warn).ok().map(|()| wanted)
        };
        self.cache_dir.get_or_init(|| choose().unwrap_or_else(|| SYSTEM_CACHE.into())).clone()
    }

    pub fn cluster(&self) -> Result<Cluster> {
        Ok(Cluster::over(self.ledger()?))
    }

    /// For commands that need only the ledger.
    pub fn ledger(&self) -> Result<LedgerClient> {
        if let Some((ledger, ..)) = &*self.connected.lock() {
            return Ok(ledger.clone());
        }
        let credential = self.credential()?;
        let known = KnownNodes(self.cache_dir().join(format!("nodes-{}", credential.fingerprint())));
        let ledger = LedgerClient::new(credential.env()?, known.before_all(credential.seeds()))
            .avoiding_rehearsals()
            .limited_to(credential.excerpts()?);
        let seen = SeenLedger(self.cache_dir().join(format!("ledger-{}", credential.fingerprint())));
        ledger.recall(seen.read());
        let last = LastSnapshots::read(
            self.cache_dir().join(format!("ledger-{}", credential.lasting_fingerprint())),
        );
        ledger.recall_confirmed(last.at_start.clone());
        let kept = KeptMap(self.cache_dir().join(format!("map-{}", credential.fingerprint())));
        ledger.keep_pieces(kept.read());
        Ok(self.connected.lock().get_or_insert((ledger, known, seen, last, kept)).0.clone())
    }

    /// Has later work begin as a new command would. A client is bound to the first ledger that it meets.
    pub fn begin_anew(&self) {
        *self.connected.lock() = None;
    }

    /// Keeps what the command has learnt of the cluster, for the next one.
    pub fn finish(&self) {
        if let Some((ledger, known, seen, last, kept)) = &*self.connected.lock()
            && let Some(map) = ledger.known_map()
        {
            seen.save(ledger.seen());
            last.save(&ledger.confirmed());
            // A server that has been idle knows less than the backups that share its cache.
            if seen.read().has_later_map_than(&map) {
                return;
            }
            known.save(&map, ledger.known_leader());
            // A host's file is left to whatever deployed it.
            if self.credential().is_ok_and(|credential| credential.may(Access::Monitors)) {
                let path = self.config.clone().unwrap_or(SYSTEM_CREDENTIAL.into());
                if let Err(error) = current_seeds::update(&path, &map) {
                    tracing::debug!(%error, "can't update the credential's list of nodes");
                }
            }
            kept.save(&ledger.map_pieces());
        }
    }
}
