//! Cairn 0.1.0, whose messages could not grow. Its connections are accepted only to say that it must be upgraded.

use cairn_core::{Error, ErrorKind, Principal, Result};
use cairn_env::{Handler, Payload};
use futures::future::{self, BoxFuture};

/// The name that it gives in a handshake.
pub(crate) const PROTOCOL: &[u8] = b"cairn/1";

/// Answers every request of that release.
pub(crate) struct Refusal;

impl Handler for Refusal {
    fn handle(&self, peer: Principal, _: &str, _: Payload) -> BoxFuture<'static, Result<Payload>> {
        // An old node must take this one for dead: its index takes `Invalid` for damage. An old command must stop
        // and show the text, above all `cairn recover`, which would leave a dead node's shards out.
        let kind =
            if matches!(peer, Principal::Node(_)) { ErrorKind::Unavailable } else { ErrorKind::Invalid };
        let message = concat!(
            "this is Cairn 0.1.0, and a node runs ",
            env!("CARGO_PKG_VERSION"),
            ", which it can't talk to; upgrade Cairn here, and on every node without waiting for \"healthy\""
        );
        Box::pin(future::ready(Err(Error::new(kind, message))))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cairn_core::{NodeId, envelope};
    use cairn_env::{Endpoint, Network, Router};
    use tokio::net::{TcpListener, TcpStream};
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;
    use crate::{
        Authority, Identity, Server, TcpNetwork,
        frame::{self, FrameWriter, Kind},
        tls,
    };

    const NODE: Principal = Principal::Node(NodeId(1));

    fn identity(principal: Principal) -> Identity {
        Authority::from_seed(&[1; 32]).issue(principal)
    }

    #[tokio::test]
    async fn an_old_command_is_told_to_upgrade_and_an_old_node_finds_a_dead_one() {
        let server = Server::bind("127.0.0.1:0", &identity(NODE)).await.unwrap();
        let address = server.address().unwrap();
        tokio::spawn(server.serve(Arc::new(Router::default())));
        // The kinds as that release numbers them.
        for (principal, kind) in [(Principal::Admin, 7u8), (NODE, 0)] {
            let own = identity(principal);
            let mut config = (**tls::connector(&own.authority, Some(&own)).unwrap().0.config()).clone();
            config.alpn_protocols = vec![PROTOCOL.into()];
            let (connector, socket) = (
                tls::Side(TlsConnector::from(Arc::new(config)), None),
                TcpStream::connect(address).await.unwrap(),
            );
            let (mut reader, writer) = tokio::io::split(tls::connect(&connector, socket).await.unwrap().0);
            let mut writer = FrameWriter::new(writer, frame::STALL_LIMIT);
            writer.write(Kind::Request, 1, "ledger.get_status", Payload::default()).await.unwrap();
            writer.flush().await.unwrap();
            let failure = loop {
                let header = frame::read_header(&mut reader).await.unwrap();
                if header.kind == Kind::Failure {
                    break frame::read_body(&mut reader, header, |_| {}).await.unwrap().1.head;
                }
            };
            let (found, message): (u8, String) = envelope::decode(&failure, "a failure").unwrap();
            assert!(found == kind && message.contains("upgrade Cairn"), "{found}: {message}");
        }
    }

    #[tokio::test]
    async fn an_old_node_is_unavailable_and_named_as_old() {
        let mut config = (**tls::acceptor(&identity(NODE)).unwrap().0.config()).clone();
        config.alpn_protocols = vec![PROTOCOL.into()];
        let (acceptor, listener) = (
            tls::Side(TlsAcceptor::from(Arc::new(config)), None),
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
        );
        let endpoint = Endpoint { address: listener.local_addr().unwrap().to_string().into(), node: None };
        tokio::spawn(async move { tls::accept(&acceptor, listener.accept().await?.0).await.map(drop) });
        let network = TcpNetwork::new(&identity(Principal::Admin)).unwrap();
        let error = network.call(&endpoint, "ledger.get_status", Payload::default()).await.unwrap_err();
        assert!(error.is(ErrorKind::Unavailable) && error.is_from_first_release(), "{error}");
    }
}
