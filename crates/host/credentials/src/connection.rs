//! A credential, its cache, and the way to its cluster.

use std::{env, path::PathBuf, sync::OnceLock};

use cairn_core::{ErrorCode, HostId, Result, error};
use cairn_env::Access;
use cairn_ledger_client::LedgerClient;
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

/// A credential, and any that has replaced it. It stays, since tasks may still be using it.
struct Loaded {
    credential: Credential,
    next: OnceLock<Box<Loaded>>,
}

impl Loaded {
    fn newest(&self) -> &Self {
        self.next.get().map_or(self, |next| next.newest())
    }
}

/// Each part is opened when it is first needed. Many tasks may use one connection at once.
pub struct Connection {
    config: Option<PathBuf>,
    wanted_cache_dir: Option<PathBuf>,
    warn: fn(&str),
    cache_dir: OnceLock<PathBuf>,
    credential: OnceLock<Result<Loaded>>,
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

    fn load(&self) -> Result<Loaded> {
        let credential = match &self.config {
            Some(path) => Credential::load(path),
            None if std::fs::exists(SYSTEM_CREDENTIAL).is_ok_and(|exists| !exists) => Err(error!(
                BadCredential,
                "no credential: set CAIRN_CONFIG, pass --config, or put one at {SYSTEM_CREDENTIAL}"
            )),
            None => Credential::load(SYSTEM_CREDENTIAL.as_ref()),
        };
        Ok(Loaded { credential: credential?, next: OnceLock::new() })
    }

    fn loaded(&self) -> Result<&Loaded> {
        let first = self.credential.get_or_init(|| self.load()).as_ref();
        first.map(Loaded::newest).map_err(|error| error.clone().with_code(ErrorCode::BadCredential))
    }

    pub fn credential(&self) -> Result<&Credential> {
        Ok(&self.loaded()?.credential)
    }

    /// Has later work use the file's credential, if that is by now another one of the same host. It says whether it is.
    pub fn follow_rotation(&self) -> bool {
        let (Ok(old), Ok(new)) = (self.loaded(), self.load()) else { return false };
        let [before, now] = [old, &new].map(|it| &it.credential);
        let host_of = |it: &Credential| it.principal().ok().map(|it| it.host()).filter(|&it| it != HostId(0));
        let is_rotated = host_of(before).is_some_and(|host| host_of(now) == Some(host))
            && before.lasting_fingerprint() != now.lasting_fingerprint();
        if is_rotated {
            let _ = old.next.set(new.into());
            self.begin_anew();
        }
        is_rotated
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
