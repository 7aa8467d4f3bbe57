//! What answers at a node's address, from the moment that its process has one.

use std::sync::{Arc, OnceLock};

use cairn_core::{Principal, Result, error};
use cairn_env::{Handler, Payload, Router};
use cairn_recovery::Witness;
use futures::future::BoxFuture;

/// Serve it before [`crate::Node::start`]. Reading the ledger's log can take long, and `cairn recover` would take a
/// node that says nothing meanwhile for gone.
pub struct Entrance {
    while_starting: Router,
    node: OnceLock<Arc<dyn Handler>>,
}

impl Entrance {
    pub fn new() -> Arc<Self> {
        let mut while_starting = Router::default();
        Witness::serve_while_starting(&mut while_starting);
        Arc::new(Self { while_starting, node: OnceLock::new() })
    }

    /// Passes all later requests to `node`.
    pub fn open(&self, node: Arc<dyn Handler>) {
        self.node.get_or_init(|| node);
    }
}

impl Handler for Entrance {
    fn handle(&self, peer: Principal, method: &str, request: Payload) -> BoxFuture<'static, Result<Payload>> {
        match self.node.get() {
            Some(node) => node.handle(peer, method, request),
            None if self.while_starting.method(method).is_some() => {
                self.while_starting.handle(peer, method, request)
            }
            None => Box::pin(std::future::ready(Err(error!(Unavailable, "the node is starting")))),
        }
    }
}
