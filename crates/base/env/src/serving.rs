//! What a handler may ask of the transport that carries its request.

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;

/// One request, as its transport sees it.
pub trait Exchange: Send + Sync {
    /// Waits for room, which is then held until the reply has left.
    fn reserve_reply(&self, bytes: usize) -> BoxFuture<'_, ()>;
    fn connection_age(&self) -> Duration;
}

tokio::task_local! {
    static CURRENT: Arc<dyn Exchange>;
}

/// A transport runs each handler inside this. Tasks that the handler starts are outside.
pub async fn within<T>(exchange: Arc<dyn Exchange>, handling: impl Future<Output = T>) -> T {
    CURRENT.scope(exchange, handling).await
}

/// A handler whose reply is far larger than its request calls this once, before it takes the memory.
pub async fn reserve_reply(bytes: usize) {
    if let Ok(exchange) = CURRENT.try_with(Arc::clone) {
        exchange.reserve_reply(bytes).await;
    }
}

/// For how long the caller has been connected. It is zero on a transport without connections.
pub fn connection_age() -> Duration {
    CURRENT.try_with(|exchange| exchange.connection_age()).unwrap_or_default()
}
