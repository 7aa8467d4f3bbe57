//! `cairn serve`: the JSON API and the web pages. It can do what its credential can, and lends a part of that to each caller.
//!
//! A request has a [`caller`], who gets a [`reading::Scope`]: one account's folder, or all that the credential opens.
//! The [`routes`] and the [`pages`] only render what a scope gives. This process never opens a customer's files. Each
//! restore is one of the [`tasks`], and runs in a [`worker`] process that has the customer's ids.

mod accounts;
mod birth;
mod caller;
mod failure;
mod listening;
mod pages;
mod reading;
mod records;
mod routes;
mod tasks;
mod text;
pub mod tokens;
pub mod worker;

use std::{ffi::OsString, fs::File, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use axum::{Router, extract::DefaultBodyLimit, middleware};
use cairn_api::Call;
use cairn_core::{Error, ErrorCode, ErrorKind, Result, error, escape_path};

use crate::{accounts::Accounts, caller::Places, listening::Listeners, tasks::Tasks, tokens::Tokens};
pub use crate::{listening::Tls, tasks::UndoLimits};

/// Enough for a restore that names a thousand paths.
const MAX_BODY_BYTES: usize = 256 << 10;
/// How often expired tokens, tasks and undo points are removed.
const SWEEP_EVERY: Duration = Duration::from_secs(600);
/// How often a server that has undo points asks for its host's erasures.
const ERASURES_EVERY: Duration = Duration::from_secs(60);

pub struct Settings {
    /// Holds the accounts, tokens, tasks and undo points.
    pub state_dir: PathBuf,
    pub socket: Option<PathBuf>,
    pub listen: Option<SocketAddr>,
    pub tls: Option<Tls>,
    /// The names that this machine's backups were given with `--machine`.
    pub machines: Vec<String>,
    pub max_archive_bytes: u64,
    pub undo: UndoLimits,
    /// The arguments that make this program call [`worker::run`] with the same credential.
    pub worker_arguments: Vec<OsString>,
}

/// What all requests share.
struct Shared {
    call: Call,
    settings: Settings,
    accounts: Accounts,
    tokens: Tokens,
    tasks: Tasks,
    places: Places,
    jobs: pages::JobsCache,
    selections: pages::Selections,
}

impl Shared {
    /// A hash of the credential, which outlasts a restart.
    fn secret(&self) -> String {
        text::digest(&self.call.credential().expect("the server has opened with it").render())
    }

    /// Every failure passes through here. After a recovery, the next request must meet the new ledger, and after a rotation, use the new key.
    fn heed(&self, error: Error) -> Error {
        if error.code == ErrorCode::Revoked && self.call.follow_rotation() {
            return error!(Unavailable, "this server's key has just been replaced; try again");
        }
        if (error.kind, error.code) != (ErrorKind::Denied, ErrorCode::Stale) {
            return error;
        }
        tracing::warn!(%error, "connecting anew");
        self.call.begin_anew();
        error!(Unavailable, "the backup store has just been recovered; try again")
    }
}

/// A server whose sockets are open, and that answers once it is run.
pub struct Server {
    shared: Arc<Shared>,
    listeners: Listeners,
    _lock: File,
}

impl Server {
    /// It needs no node, so that it can say what is wrong while the cluster is down.
    pub async fn open(call: Call, settings: Settings) -> Result<Self> {
        listening::check(settings.listen, settings.tls.is_some())?;
        call.credential()?;
        let state = &settings.state_dir;
        let (accounts, tokens) = (Accounts::open(state)?, Tokens::open(state)?);
        let lock = File::create(state.join("lock"))?;
        lock.try_lock().map_err(|_| {
            error!(
                Invalid,
                "another server uses {}; stop it, or give this one its own --state-dir",
                escape_path(state)
            )
        })?;
        accounts.adopt_earlier()?;
        tokens.adopt_earlier()?;
        // Or a worker might make the cache, which would then be a customer's.
        let _ = cairn_env::OsDisk::at(call.cache_dir());
        let (tasks, listeners) = (Tasks::open(state, settings.undo)?, Listeners::open(&settings).await?);
        let shared = Arc::new(Shared {
            call,
            settings,
            accounts,
            tokens,
            tasks,
            places: Places::default(),
            jobs: Default::default(),
            selections: Default::default(),
        });
        Ok(Self { shared, listeners, _lock: lock })
    }

    /// Where it listens, unless that is only the local socket.
    pub fn url(&self) -> Option<String> {
        self.listeners.url()
    }

    /// Answers until `stop` ends, and then cancels the tasks that are under way.
    pub async fn run(self, stop: impl Future<Output = ()>) {
        let shared = &self.shared;
        let router = Router::new()
            .merge(routes::all())
            .merge(pages::all())
            .fallback(failure::no_such_route)
            .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
            .layer(middleware::from_fn_with_state(shared.clone(), failure::finish))
            .with_state(shared.clone());
        let sweep = async {
            loop {
                let swept = shared.tokens.sweep(|id| shared.tasks.needs_token(id));
                if let Err(error) = swept.and(shared.tasks.sweep(&shared.accounts)) {
                    tracing::warn!(%error, "can't remove what has expired");
                }
                shared.call.finish();
                tokio::time::sleep(SWEEP_EVERY).await;
            }
        };
        let erasures = async {
            loop {
                if let Err(error) = shared.tasks.heed_erasures(&shared.call).await {
                    tracing::warn!(error = %shared.heed(error), "can't tell whether undo points hold erased files");
                }
                tokio::time::sleep(ERASURES_EVERY).await;
            }
        };
        tokio::select! {
            () = erasures => {}
            () = self.listeners.serve(router) => {}
            () = sweep => {}
            () = stop => {}
        }
        shared.tasks.cancel_all().await;
    }
}
