//! Who is believed to be whom.

use std::{sync::Arc, time::Duration};

use cairn_core::{ErrorKind, NodeId, Principal, envelope};
use cairn_env::{Endpoint, Network};
use cairn_net::{Authority, Identity, TcpNetwork};
use tokio::{
    io::{AsyncReadExt, copy_bidirectional},
    net::{TcpListener, TcpStream},
    sync::oneshot,
    time::sleep,
};

use crate::{HOST, NODE, Peer, authority, bulk, network};

async fn who(network: &TcpNetwork, endpoint: &Endpoint) -> Result<Principal, ErrorKind> {
    let reply = network.call(endpoint, "who", bulk(0)).await.map_err(|error| error.kind)?;
    Ok(envelope::decode(&reply.head, "principal").unwrap())
}

#[tokio::test]
async fn a_server_sees_the_principal_of_the_certificate() {
    let peer = Peer::start().await;
    for principal in [HOST, NODE, Principal::Admin] {
        assert_eq!(who(&network(principal), &peer.endpoint).await, Ok(principal));
    }
}

#[tokio::test]
async fn a_stranger_may_send_only_a_little() {
    let peer = Peer::start().await;
    let stranger = TcpNetwork::stranger(&authority().issue(HOST).authority).unwrap();
    assert_eq!(who(&stranger, &peer.endpoint).await, Ok(Principal::Stranger));
    assert!(stranger.call(&peer.endpoint, "echo", bulk(2000)).await.is_err());
}

#[tokio::test]
async fn neither_a_host_nor_the_admin_can_serve_as_a_node() {
    for principal in [HOST, Principal::Admin] {
        let peer = Peer::with(authority().issue(principal)).await;
        assert_eq!(who(&network(HOST), &peer.endpoint).await, Err(ErrorKind::Denied));
    }
}

#[tokio::test]
async fn a_call_for_one_node_never_reaches_another() {
    let (peer, network) = (Peer::start().await, network(HOST));
    let node = |id| Endpoint { node: Some(NodeId(id)), ..peer.endpoint.clone() };
    assert_eq!(who(&network, &node(2)).await, Err(ErrorKind::Unavailable));
    assert_eq!(who(&network, &node(1)).await, Ok(HOST));
}

#[tokio::test]
async fn another_clusters_certificate_is_refused_by_either_side() {
    let peer = Peer::start().await;
    let foreign = Authority::from_seed(&[2; 32]).issue(Principal::Admin);
    assert_eq!(who(&TcpNetwork::new(&foreign).unwrap(), &peer.endpoint).await, Err(ErrorKind::Denied));
    let trusting = Identity { authority: authority().issue(HOST).authority, ..foreign };
    assert!(who(&TcpNetwork::new(&trusting).unwrap(), &peer.endpoint).await.is_err());
}

#[tokio::test]
async fn nodes_of_another_founding_are_refused_by_either_side_and_hosts_by_neither() {
    for (own, theirs) in [(7, 7), (7, 0), (0, 7), (7, 8)] {
        let peer = Peer::with(authority().issue_in(own, NODE)).await;
        let node = TcpNetwork::new(&authority().issue_in(theirs, NODE)).unwrap();
        assert_eq!(who(&node, &peer.endpoint).await.is_ok(), own == theirs);
        let host = TcpNetwork::new(&authority().issue_in(theirs, HOST)).unwrap();
        assert_eq!(who(&host, &peer.endpoint).await, Ok(HOST));
    }
}

#[tokio::test]
async fn a_certificate_is_no_use_without_its_key() {
    let borrowed = Identity { private_key: authority().issue(HOST).private_key, ..authority().issue(NODE) };
    assert!(TcpNetwork::new(&borrowed).is_err_and(|error| error.is(ErrorKind::Invalid)));
}

/// The old machine vanished without closing its connections, so only a write shows that they are dead.
#[tokio::test]
async fn a_node_that_takes_a_dead_ones_address_is_reached() {
    let (old, new) = (Peer::start().await, Peer::with(authority().issue(Principal::Node(NodeId(2)))).await);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address: Arc<str> = listener.local_addr().unwrap().to_string().into();
    let (replace, replaced) = oneshot::channel();
    let [old_address, new_address] = [&old, &new].map(|peer| peer.endpoint.address.to_string());
    tokio::spawn(async move {
        let (mut caller, mut node) = (listener.accept().await?.0, TcpStream::connect(old_address).await?);
        tokio::select! {
            biased;
            _ = replaced => {}
            _ = copy_bidirectional(&mut caller, &mut node) => {}
        }
        caller.read_u8().await?;
        drop(caller);
        copy_bidirectional(&mut listener.accept().await?.0, &mut TcpStream::connect(new_address).await?).await
    });

    let (network, node) = (network(HOST), |id| Endpoint { address: address.clone(), node: Some(NodeId(id)) });
    assert_eq!(who(&network, &node(1)).await, Ok(HOST));
    replace.send(()).unwrap();
    for _ in 0..200 {
        if who(&network, &node(2)).await == Ok(HOST) {
            return;
        }
        sleep(Duration::from_millis(25)).await;
    }
    panic!("the dead connection is still in use");
}
