//! `cairn serve`

use std::{ffi::OsString, net::SocketAddr, path::PathBuf, time::Duration};

use cairn_core::Result;
use cairn_serve::{
    Server, Settings, Tls, UndoLimits,
    tokens::{Grant, Role, Tokens},
};

use crate::{context::Context, exit::Exit, node::process::stop_signal, units};

const SYSTEM_STATE: &str = "/var/lib/cairn-serve";
const SYSTEM_SOCKET: &str = "/run/cairn-serve/socket";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    /// Where accounts, tokens, tasks and undo points are kept [default: /var/lib/cairn-serve for root, or else ~/.local/state/cairn-serve]
    #[arg(long, global = true, env = "CAIRN_SERVE_STATE_DIR", value_name = "DIR")]
    state_dir: Option<PathBuf>,
    /// A local socket, on which users are known by their ids [default without --listen: /run/cairn-serve/socket]
    #[arg(long, value_name = "PATH")]
    socket: Option<PathBuf>,
    /// An address for the API and the pages, such as 127.0.0.1:7480. Callers need a token
    #[arg(long, env = "CAIRN_SERVE_LISTEN", value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// The certificate chain for --listen, in PEM. Any address but loopback needs one
    #[arg(long, env = "CAIRN_SERVE_TLS_CERT", value_name = "FILE", requires_all = ["tls_key", "listen"])]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, env = "CAIRN_SERVE_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// A name that this machine's backups have or had, as from their --machine. Accounts open no other machine's
    #[arg(long, value_name = "NAME", env = "CAIRN_MACHINE", value_delimiter = ',', value_parser = units::parse_name)]
    machine: Vec<String>,
    /// The largest folder that may be downloaded as an archive
    #[arg(long, env = "CAIRN_SERVE_MAX_ARCHIVE", value_name = "SIZE", default_value = "4GiB", value_parser = units::parse_bytes)]
    max_archive: u64,
    /// The most that one restore may save as its undo point
    #[arg(long, env = "CAIRN_SERVE_MAX_UNDO", value_name = "SIZE", default_value = "1GiB", value_parser = units::parse_bytes)]
    max_undo: u64,
    /// The most that all undo points may take in the state folder
    #[arg(long, env = "CAIRN_SERVE_UNDO_SPACE", value_name = "SIZE", default_value = "5GiB", value_parser = units::parse_bytes)]
    undo_space: u64,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a token for an operator or a panel. A panel makes its customers' tokens through the API
    Token {
        /// Who the audit record will name
        person: String,
        /// Let it also register accounts, and make customers' tokens
        #[arg(long)]
        panel: bool,
        /// Let it browse and download, but not restore
        #[arg(long, conflicts_with = "panel")]
        read_only: bool,
        /// How long it lasts, up to a year
        #[arg(long, value_name = "DURATION", default_value = "12h", value_parser = units::parse_duration)]
        valid_for: Duration,
    },
    /// Carry out one restore as its customer. The server starts this
    #[command(hide = true)]
    Worker,
}

impl Args {
    pub fn runs_server(&self) -> bool {
        self.action.is_none()
    }
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let home = std::env::home_dir().filter(|_| !rustix::process::geteuid().is_root());
    let state_dir = args
        .state_dir
        .or(home.map(|home| home.join(".local/state/cairn-serve")))
        .unwrap_or(SYSTEM_STATE.into());
    match args.action {
        Some(Action::Worker) => cairn_serve::worker::run(context).await?,
        Some(Action::Token { person, panel, read_only, valid_for }) => {
            let grant = Grant::staff(person, if panel { Role::Panel } else { Role::Operator }, read_only);
            let issued = Tokens::open(&state_dir)?.issue(grant, valid_for)?;
            context.print(&issued, || issued.token.clone())?;
        }
        None => {
            let socket = args.socket.or(args.listen.is_none().then(|| SYSTEM_SOCKET.into()));
            let settings = Settings {
                state_dir,
                socket: socket.clone(),
                listen: args.listen,
                tls: args.tls_cert.zip(args.tls_key).map(|(certificate, key)| Tls { certificate, key }),
                machines: args.machine,
                max_archive_bytes: args.max_archive,
                undo: UndoLimits { bytes_each: args.max_undo, bytes_in_all: args.undo_space },
                worker_arguments: worker_arguments(context),
            };
            let (stop, server) = (stop_signal()?, Server::open(context.heard_by(drop), settings).await?);
            let (url, socket) = (server.url(), socket.as_deref().map(cairn_core::escape_path));
            let places = Vec::from_iter(url.iter().chain(&socket).cloned()).join(" and ");
            context.print(&serde_json::json!({ "url": url, "socket": socket }), || {
                format!("listening on {places}")
            })?;
            crate::output::finish()?;
            server.run(stop).await;
        }
    }
    Ok(Exit::Complete)
}

fn worker_arguments(context: &Context) -> Vec<OsString> {
    let mut words = vec!["serve".into(), "worker".into(), "--cache-dir".into(), context.cache_dir().into()];
    words.extend(context.config().into_iter().flat_map(|file| ["--config".into(), file.into()]));
    words
}
