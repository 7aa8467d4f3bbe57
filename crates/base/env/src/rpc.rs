//! Typed requests, and their dispatch. Each crate declares its own messages.

use std::{collections::BTreeMap, future::Future, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{NodeId, OperatorRole, Principal, Result, envelope, error};
use futures::{FutureExt, future::BoxFuture};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::wire;

/// Who may make a call. A handler may narrow this further.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Also a peer without a certificate.
    Anyone,
    /// Whoever has a certificate, a monitor too. Never use it for a change or for stored bytes.
    Members,
    /// `Writers`, and operators who restore or support.
    Readers,
    /// Hosts, the admin and nodes.
    Writers,
    /// Operators who monitor or manage, the admin and nodes.
    Monitors,
    /// `Managers` and hosts. The handler keeps a host to what is its own.
    ManagersAndHosts,
    /// Operators who manage, and the admin.
    Managers,
    /// `Managers`, and the leader's own jobs. Only for ledger commands, where the leader turns other nodes away.
    ManagersAndLeader,
    /// The admin, and the leader's own jobs. Only for ledger commands too.
    Leader,
    /// The admin and nodes.
    Trusted,
    Nodes,
    /// Operators who enrol, and the admin.
    Enrollers,
    Admin,
}

impl Access {
    pub fn admits(self, peer: Principal) -> bool {
        let role = peer.operator_role();
        let (is_host, is_node) = (matches!(peer, Principal::Host { .. }), matches!(peer, Principal::Node(_)));
        let manages = peer == Principal::Admin || role == Some(OperatorRole::Manage);
        match self {
            Self::Anyone => true,
            Self::Members => peer != Principal::Stranger,
            Self::Readers => {
                Self::Writers.admits(peer)
                    || matches!(role, Some(OperatorRole::Restore(_) | OperatorRole::Support(_)))
            }
            Self::Writers => is_host || peer.is_trusted(),
            Self::Monitors => peer.sees_all_hosts(),
            Self::ManagersAndHosts => manages || is_host,
            Self::Managers => manages,
            Self::ManagersAndLeader => manages || is_node,
            Self::Leader | Self::Trusted => peer.is_trusted(),
            Self::Nodes => is_node,
            Self::Enrollers => peer == Principal::Admin || matches!(role, Some(OperatorRole::Enrol(_))),
            Self::Admin => peer == Principal::Admin,
        }
    }
}

/// A request. The network may lose, delay or repeat it, so its handler must bear that.
pub trait Rpc: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Such as `"store.put"`. A change that [`wire`] doesn't allow takes a new name.
    const METHOD: &'static str;
    const ACCESS: Access;
    /// Set for long lists of chunks, which postcard encodes over ten times as fast. Then *any* change to the request
    /// or the reply takes a new name.
    const IS_FROZEN: bool = false;
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// Encodes the request `R`, or its reply.
pub(crate) fn encode<R: Rpc>(message: &impl Serialize) -> Bytes {
    if R::IS_FROZEN { envelope::encode(message) } else { wire::encode(message) }.into()
}

pub(crate) fn decode<R: Rpc, T: DeserializeOwned>(head: &[u8]) -> Result<T> {
    if R::IS_FROZEN {
        envelope::decode(head, "a message").map_err(|cause| wire::not_understood(R::METHOD, cause))
    } else {
        wire::decode(head, R::METHOD)
    }
}

/// Declares a request: `rpc!(Put, "store.put", Members, ());`. A last argument `frozen` sets [`Rpc::IS_FROZEN`].
#[macro_export]
macro_rules! rpc {
    ($request:ty, $method:literal, $access:ident, $reply:ty) => {
        $crate::rpc!(@ $request, $method, $access, $reply, false);
    };
    ($request:ty, $method:literal, $access:ident, $reply:ty, frozen) => {
        $crate::rpc!(@ $request, $method, $access, $reply, true);
    };
    (@ $request:ty, $method:literal, $access:ident, $reply:ty, $is_frozen:literal) => {
        impl $crate::Rpc for $request {
            const METHOD: &'static str = $method;
            const ACCESS: $crate::Access = $crate::Access::$access;
            const IS_FROZEN: bool = $is_frozen;
            type Reply = $reply;
        }
    };
}

/// Where to call.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Endpoint {
    /// `host:port`.
    pub address: Arc<str>,
    /// The node that must answer. `None` accepts any node of the cluster.
    pub node: Option<NodeId>,
}

/// A request or reply on its way: an encoded message, and bulk bytes beside it.
#[derive(Clone, Debug, Default)]
pub struct Payload {
    pub head: Bytes,
    pub bulk: Bytes,
}

impl Payload {
    /// The most that the two parts may hold together. Larger things travel in pages.
    pub const MAX_BYTES: usize = 64 << 20;

    pub fn size(&self) -> usize {
        self.head.len() + self.bulk.len()
    }
}

pub trait Network: Send + Sync {
    /// Sends one request. It fails as `Unavailable` at once if the peer is dead, and within about a second
    /// and a half if it is frozen or cut off. It waits for as long as a live peer works on the request.
    /// Dropping the future abandons the reply, but the request may still be carried out.
    fn call(
        &self,
        to: &Endpoint,
        method: &'static str,
        request: Payload,
    ) -> BoxFuture<'static, Result<Payload>>;

    /// Says that a request with so much bulk will probably follow, so that its handshake needn't wait for it.
    fn prepare(&self, _to: &Endpoint, _bulk_bytes: usize) {}

    fn intake(&self) -> Intake {
        Intake::default()
    }

    /// Proof, for any member, that this process's principal wrote `message`.
    fn sign(&self, _message: &[u8]) -> Option<Vec<u8>> {
        None
    }

    /// Who made this proof for `message`, if a member did.
    fn signer(&self, _message: &[u8], _proof: &[u8]) -> Option<Principal> {
        None
    }
}

/// The bytes of large messages that a process has received so far, and the sum of the times for which it awaited each
/// request's. A request that waits for the process to make room doesn't count meanwhile.
#[derive(Clone, Copy, Debug, Default)]
pub struct Intake {
    pub bytes: u64,
    pub time: Duration,
}

/// The serving side of a [`Network`].
pub trait Handler: Send + Sync {
    fn handle(&self, peer: Principal, method: &str, request: Payload) -> BoxFuture<'static, Result<Payload>>;
}

type Route = Box<dyn Fn(Principal, Payload) -> BoxFuture<'static, Result<Payload>> + Send + Sync>;

/// Dispatches requests by method, after checking [`Rpc::ACCESS`].
#[derive(Default)]
pub struct Router {
    routes: BTreeMap<&'static str, (Access, Route)>,
}

impl Router {
    /// The method of that name, if it is served here.
    pub fn method(&self, name: &str) -> Option<&'static str> {
        self.routes.get_key_value(name).map(|(&method, _)| method)
    }

    /// Serves `R` with a method of `service`: `router.on(&store, Store::list)`.
    pub fn on<S, R, F>(
        &mut self,
        service: &Arc<S>,
        serve: impl Fn(Arc<S>, Principal, R) -> F + Send + Sync + 'static,
    ) where
        S: Send + Sync + 'static,
        R: Rpc,
        F: Future<Output = Result<R::Reply>> + Send + 'static,
    {
        self.on_bulk(service, move |service, peer, request: R, _| {
            serve(service, peer, request).map(|reply| Ok((reply?, Bytes::new())))
        });
    }

    /// Like [`Router::on`], with bulk bytes both ways.
    pub fn on_bulk<S, R, F>(
        &mut self,
        service: &Arc<S>,
        serve: impl Fn(Arc<S>, Principal, R, Bytes) -> F + Send + Sync + 'static,
    ) where
        S: Send + Sync + 'static,
        R: Rpc,
        F: Future<Output = Result<(R::Reply, Bytes)>> + Send + 'static,
    {
        let service = service.clone();
        let route: Route = Box::new(move |peer, Payload { head, bulk }| {
            let serving = decode::<R, R>(&head).map(|request| serve(service.clone(), peer, request, bulk));
            Box::pin(async move {
                let (reply, bulk) = serving?.await?;
                Ok(Payload { head: encode::<R>(&reply), bulk })
            })
        });
        assert!(self.routes.insert(R::METHOD, (R::ACCESS, route)).is_none(), "{} is served twice", R::METHOD);
    }
}

impl Handler for Router {
    fn handle(&self, peer: Principal, method: &str, request: Payload) -> BoxFuture<'static, Result<Payload>> {
        let refusal = match self.routes.get(method) {
            Some((access, route)) if access.admits(peer) => return route(peer, request),
            Some(_) => error!(Denied, "this credential may not call {method}"),
            None => wire::not_understood(method, "a node doesn't know that request"),
        };
        Box::pin(std::future::ready(Err(refusal)))
    }
}
