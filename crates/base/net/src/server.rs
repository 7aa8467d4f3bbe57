//! Accepts connections.

use std::{collections::BTreeSet, convert::Infallible, io, net::SocketAddr, sync::Arc, time::Duration};

use cairn_core::{Context, Error, HostId, Principal, Result};
use cairn_env::{Handler, Intake};
use futures::future::select_all;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::timeout,
};

use crate::{
    Identity, TcpNetwork, addresses,
    budget::ServerBudget,
    first_release::Refusal,
    places::{AtWork, Places},
    refusal, serving,
    strangers::{Stranger, Strangers},
    tls,
};

/// Nine each for 3,000 hosts at their busiest, and five for 1,000 nodes. Further callers wait in the backlog.
const MAX_CONNECTIONS: usize = 32_768;
/// Disks, the ledger and calls to other nodes get a quarter of the open files, and at least this many.
const FEWEST_OWN_FILES: u64 = 64;
const FEWEST_CONNECTIONS: usize = 16;
/// A whole fleet may connect in the same instant, and a dropped SYN costs a second.
const BACKLOG: i32 = 4096;
/// How long a peer may stay without proving who it is.
const STRANGER_LIMIT: Duration = Duration::from_secs(10);
/// When the kernel starts to ask whether an idle caller's machine is still there.
const KEEPALIVE: Duration = Duration::from_secs(60);
/// Accepting fails while the process is out of file descriptors. This keeps that from spinning.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub struct Server {
    listeners: Vec<TcpListener>,
    acceptor: tls::Acceptor,
    most_connections: usize,
    at_work: AtWork,
    intake: Arc<Mutex<Intake>>,
}

impl Server {
    pub async fn bind(address: &str, identity: &Identity) -> Result<Self> {
        let acceptor = tls::acceptor(identity)?;
        let listeners = addresses::listen(address).await.context(|| format!("can't listen on {address}"))?;
        // Linux takes a second `listen` as a new backlog, and accepted sockets inherit the keepalive.
        for socket in listeners.iter().map(SockRef::from) {
            socket.listen(BACKLOG)?;
            socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
        }
        let open_files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let at_work = Box::new(BTreeSet::new);
        Ok(Self { listeners, acceptor, most_connections: 0, at_work, intake: Arc::default() }
            .with_open_files(open_files))
    }

    /// Takes this for the process's limit on open files.
    #[must_use]
    pub fn with_open_files(self, limit: u64) -> Self {
        let spare =
            usize::try_from(limit.saturating_sub(FEWEST_OWN_FILES.max(limit / 4))).unwrap_or(usize::MAX);
        Self { most_connections: spare.clamp(FEWEST_CONNECTIONS, MAX_CONNECTIONS), ..self }
    }

    /// When open files are short, prefers the hosts that `at_work` names at that moment.
    #[must_use]
    pub fn preferring(self, at_work: impl Fn() -> BTreeSet<HostId> + Send + Sync + 'static) -> Self {
        Self { at_work: Box::new(at_work), ..self }
    }

    /// Has `network` tell what this server takes in.
    #[must_use]
    pub fn beside(self, network: &TcpNetwork) -> Self {
        Self { intake: network.intake.clone(), ..self }
    }

    pub fn address(&self) -> Result<SocketAddr> {
        Ok(self.listeners[0].local_addr()?)
    }

    /// Serves for ever. Dropping the future closes every connection.
    pub async fn serve(mut self, handler: Arc<dyn Handler>) -> Infallible {
        let budget = Arc::new(ServerBudget::new());
        // The rest are for nodes, the admin, and callers that have yet to say who they are.
        let places = Places::new(self.most_connections - self.most_connections / 4, self.at_work);
        let (mut connections, mut strangers) = (JoinSet::new(), Strangers::default());
        loop {
            // The listeners take turns at being first, so that a crowd at one can't shut out the others.
            self.listeners.rotate_left(1);
            match select_all(self.listeners.iter().map(|listener| Box::pin(listener.accept()))).await.0 {
                Ok((socket, address)) => {
                    while connections.try_join_next().is_some() {}
                    while connections.len() >= self.most_connections {
                        tokio::select! {
                            _ = connections.join_next() => {}
                            // It may prove who it is in that very instant, and stay.
                            () = strangers.dismiss_oldest() => drop(timeout(ACCEPT_PAUSE, connections.join_next()).await),
                        }
                    }
                    let serving = serve_socket(
                        (socket, strangers.admit()),
                        self.acceptor.clone(),
                        handler.clone(),
                        budget.clone(),
                        places.clone(),
                        self.intake.clone(),
                    );
                    connections.spawn(async move {
                        let Err(error) = serving.await;
                        tracing::debug!(%address, %error, "connection ended");
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "can't accept a connection");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }
}

async fn serve_socket(
    (socket, mut stranger): (TcpStream, Stranger),
    acceptor: tls::Acceptor,
    handler: Arc<dyn Handler>,
    budget: Arc<ServerBudget>,
    places: Arc<Places>,
    intake: Arc<Mutex<Intake>>,
) -> io::Result<Infallible> {
    let (stream, peer) =
        stranger.unless_dismissed(timeout(STRANGER_LIMIT, tls::accept(&acceptor, socket))).await???;
    let handler = if tls::is_first_release(&stream) { Arc::new(Refusal) } else { handler };
    let serve = |stream| serving::serve(stream, peer, handler, budget.for_peer(peer), intake);
    if peer == Principal::Stranger {
        return stranger.unless_dismissed(timeout(STRANGER_LIMIT, serve(stream))).await??;
    }
    drop(stranger);
    match peer {
        Principal::Admin | Principal::Node(_) | Principal::Stranger => serve(stream).await,
        // Operators share the place of host 0, unless they restore for a host.
        Principal::Host { .. } | Principal::Operator { .. } => match places.take(peer.host()) {
            None => refusal::refuse(stream, &Error::crowded()).await,
            Some(mut place) => tokio::select! {
                ended = serve(stream) => ended,
                () = place.lost() => Err(io::Error::other("another host needs its place")),
            },
        },
    }
}
