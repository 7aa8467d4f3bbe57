//! The transport, over real loopback sockets.

mod crowds;
mod flow;
mod idle;
mod silence;
mod stalls;
mod trust;

use std::sync::{Arc, mpsc};

use bytes::Bytes;
use cairn_core::{HostId, NodeId, Principal, Result, envelope, error};
use cairn_env::{Endpoint, Handler, Payload};
use cairn_net::{Authority, Identity, Server, TcpNetwork};
use futures::future::BoxFuture;
use tokio::{runtime::Runtime, sync::watch};

const NODE: Principal = Principal::Node(NodeId(1));
const HOST: Principal = Principal::Host { id: HostId(7), credential: 3 };

fn authority() -> Authority {
    Authority::from_seed(&[1; 32])
}

fn network(principal: Principal) -> Arc<TcpNetwork> {
    TcpNetwork::new(&authority().issue(principal)).unwrap()
}

fn bulk(len: usize) -> Payload {
    Payload { head: Bytes::new(), bulk: vec![len as u8; len].into() }
}

/// `echo` returns the request, `who` the caller, and `hold` waits until `open` is set. So does `read`, with room
/// for a reply of 8 MiB.
#[derive(Default)]
struct Service {
    open: watch::Sender<bool>,
    /// How many `hold` requests are being served.
    held: watch::Sender<usize>,
}

struct Held(watch::Sender<usize>);

impl Drop for Held {
    fn drop(&mut self) {
        self.0.send_modify(|held| *held -= 1);
    }
}

impl Handler for Service {
    fn handle(&self, peer: Principal, method: &str, request: Payload) -> BoxFuture<'static, Result<Payload>> {
        let (method, mut open, held) = (method.to_owned(), self.open.subscribe(), self.held.clone());
        Box::pin(async move {
            match &*method {
                "echo" => Ok(request),
                "who" => Ok(Payload { head: envelope::encode(&peer).into(), bulk: Bytes::new() }),
                "hold" | "read" => {
                    if method == "read" {
                        cairn_env::serving::reserve_reply(8 << 20).await;
                    }
                    held.send_modify(|held| *held += 1);
                    let _held = Held(held);
                    open.wait_for(|&open| open).await.unwrap();
                    Ok(Payload::default())
                }
                _ => Err(error!(NotFound, "no {method}")),
            }
        })
    }
}

/// Starts a server on the current runtime.
async fn serve(identity: Identity) -> (Endpoint, Arc<Service>) {
    let (server, service) =
        (Server::bind("127.0.0.1:0", &identity).await.unwrap(), Arc::<Service>::default());
    let endpoint = Endpoint { address: server.address().unwrap().to_string().into(), node: None };
    tokio::spawn(server.serve(service.clone()));
    (endpoint, service)
}

/// A server on a thread of its own, so that it can be frozen alone.
struct Peer {
    endpoint: Endpoint,
    service: Arc<Service>,
    runtime: Option<Runtime>,
}

impl Peer {
    async fn start() -> Self {
        Self::with(authority().issue(NODE)).await
    }

    async fn with(identity: Identity) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (endpoint, service) = runtime.spawn(serve(identity)).await.unwrap();
        Self { endpoint, service, runtime: Some(runtime) }
    }

    /// On the test's own thread. A busy machine then can't starve the server alone, which callers would rightly
    /// take for silence.
    async fn in_step() -> Self {
        let (endpoint, service) = serve(authority().issue(NODE)).await;
        Self { endpoint, service, runtime: None }
    }

    /// The server stands still until the result is dropped.
    fn freeze(&self) -> mpsc::Sender<()> {
        let ((thaw, thawed), (frozen, has_frozen)) = (mpsc::channel(), mpsc::channel());
        self.runtime.as_ref().unwrap().spawn(async move { (frozen.send(()), thawed.recv()) });
        has_frozen.recv().unwrap();
        thaw
    }

    async fn until_held(&self, condition: impl Fn(usize) -> bool) {
        self.service.held.subscribe().wait_for(|&held| condition(held)).await.unwrap();
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
