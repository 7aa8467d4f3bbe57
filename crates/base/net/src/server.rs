//! Accepts connections.

use std::{convert::Infallible, io, net::SocketAddr, sync::Arc, time::Duration};

use cairn_core::{Context, Principal, Result};
use cairn_env::Handler;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;

use crate::{Identity, addresses, budget::ServerBudget, first_release::Refusal, serving, tls};

/// Nine each for 3,000 hosts at their busiest, and five for 1,000 nodes. Further callers wait in the backlog.
const MAX_CONNECTIONS: usize = 32_768;
/// A whole fleet may connect in the same instant, and a dropped SYN costs a second.
const BACKLOG: i32 = 4096;
/// How long a peer may stay without proving who it is.
const STRANGER_LIMIT: Duration = Duration::from_secs(10);
/// When the kernel starts to ask whether an idle caller's machine is still there.
const KEEPALIVE: Duration = Duration::from_secs(60);
/// Accepting fails while the process is out of file descriptors. This keeps that from spinning.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub struct Server {
    listener: TcpListener,
    acceptor: TlsAcceptor,
}

impl Server {
    pub async fn bind(address: &str, identity: &Identity) -> Result<Self> {
        let acceptor = tls::acceptor(identity)?;
        let listener = addresses::listen(address).await.context(|| format!("can't listen on {address}"))?;
        // Linux takes a second `listen` as a new backlog, and accepted sockets inherit the keepalive.
        let socket = SockRef::from(&listener);
        socket.listen(BACKLOG)?;
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
        Ok(Self { listener, acceptor })
    }

    pub fn address(&self) -> Result<SocketAddr> {
        Ok(self.listener.local_addr()?)
    }

    /// Serves for ever. Dropping the future closes every connection.
    pub async fn serve(self, handler: Arc<dyn Handler>) -> Infallible {
        let budget = Arc::new(ServerBudget::new());
        let mut connections = JoinSet::new();
        loop {
            while connections.try_join_next().is_some() {}
            if connections.len() >= MAX_CONNECTIONS {
                connections.join_next().await;
            }
            match self.listener.accept().await {
                Ok((socket, address)) => {
                    let serving =
                        serve_socket(socket, self.acceptor.clone(), handler.clone(), budget.clone());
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
    socket: TcpStream,
    acceptor: TlsAcceptor,
    handler: Arc<dyn Handler>,
    budget: Arc<ServerBudget>,
) -> io::Result<Infallible> {
    let (stream, peer) = timeout(STRANGER_LIMIT, tls::accept(&acceptor, socket)).await??;
    let handler = if tls::is_first_release(&stream) { Arc::new(Refusal) } else { handler };
    let serving = serving::serve(stream, peer, handler, budget.for_peer(peer));
    if peer == Principal::Stranger { timeout(STRANGER_LIMIT, serving).await? } else { serving.await }
}
