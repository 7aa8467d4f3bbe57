//! A server of one read-only export. A client that breaks the protocol or stalls loses its connection, and no other's.

mod handshake;
#[cfg(test)]
mod tests;
mod transmission;

use std::{convert::Infallible, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{Result, error};
use tokio::{
    io::{AsyncRead, AsyncWrite, BufReader},
    net::UnixListener,
    sync::Semaphore,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::protocol::MAX_PAYLOAD_BYTES;

/// A guest takes one, and a copy about four.
const MAX_CONNECTIONS: usize = 64;
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(10);
/// The replies that all connections together may be making or sending, beyond a little for each. One gets half of that.
const ALL_IN_FLIGHT_BYTES: usize = 2 * MAX_PAYLOAD_BYTES as usize;
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_secs(1);

/// Bytes that never change. Every range that it is asked for lies within them, and isn't empty.
pub trait Export: Send + Sync + 'static {
    /// A client asks for this name, or for the empty one.
    fn name(&self) -> &str;
    fn size(&self) -> u64;
    fn read(&self, offset: u64, len: u32) -> impl Future<Output = Result<Bytes>> + Send;
    /// The first offset in `range` that is in a hole, or else that is in data. A hole reads as zeros.
    fn seek(&self, range: Range<u64>, wants_hole: bool) -> impl Future<Output = Result<Option<u64>>> + Send;
}

/// Serves until it is dropped, which closes every connection.
pub async fn serve(listener: &UnixListener, export: Arc<impl Export>) -> Infallible {
    let (mut connections, room) = (JoinSet::new(), Arc::new(Semaphore::new(ALL_IN_FLIGHT_BYTES)));
    loop {
        let accepted = listener.accept().await;
        while connections.try_join_next().is_some() {}
        match accepted {
            Ok(_) if connections.len() >= MAX_CONNECTIONS => {
                tracing::warn!("an NBD client is turned away, since {MAX_CONNECTIONS} others are connected")
            }
            Ok((stream, _)) => {
                let ((from, to), export, room) = (stream.into_split(), export.clone(), room.clone());
                connections.spawn(async move {
                    if let Err(error) = converse(from, to, export, room).await {
                        tracing::warn!("the connection of an NBD client has ended: {error}");
                    }
                });
            }
            Err(error) => {
                tracing::warn!("can't accept an NBD client: {error}");
                sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
            }
        }
    }
}

async fn converse(
    from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    export: Arc<impl Export>,
    room: Arc<Semaphore>,
) -> Result<()> {
    let mut from = BufReader::new(from);
    let terms = timeout(HANDSHAKE_PATIENCE, handshake::negotiate(&mut from, &mut to, &*export)).await;
    match terms.map_err(|_| error!(Unavailable, "its handshake took over {HANDSHAKE_PATIENCE:?}"))?? {
        Some(terms) => transmission::serve(from, to, export, terms, room).await,
        None => Ok(()),
    }
}
