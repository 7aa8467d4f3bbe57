//! Multiplexing, back-pressure and cancellation.

use std::time::Duration;

use cairn_core::ErrorKind;
use cairn_env::{Endpoint, Network, Payload};
use futures::future::try_join_all;

use crate::{HOST, NODE, Peer, bulk, network};

#[tokio::test]
async fn calls_of_every_size_get_their_own_replies() {
    let (peer, network) = (Peer::in_step().await, network(HOST));
    let sizes = (0..300).map(|step| step * step * 3 + step).chain([Payload::MAX_BYTES - 8]);
    let requests: Vec<_> =
        sizes.map(|len| Payload { head: len.to_le_bytes().to_vec().into(), ..bulk(len) }).collect();
    let calls = requests.iter().map(|request| network.call(&peer.endpoint, "echo", request.clone()));
    for (reply, request) in try_join_all(calls).await.unwrap().iter().zip(&requests) {
        assert!(reply.head == request.head && reply.bulk == request.bulk);
    }
}

#[tokio::test]
async fn a_node_can_be_called_by_name() {
    let peer = Peer::start().await;
    let named =
        Endpoint { address: peer.endpoint.address.replace("127.0.0.1", "localhost").into(), node: None };
    network(HOST).call(&named, "echo", bulk(1)).await.unwrap();
}

#[tokio::test]
async fn errors_keep_their_kind_and_spare_the_connection() {
    let (peer, network) = (Peer::start().await, network(HOST));
    let error = network.call(&peer.endpoint, "such", bulk(0)).await.unwrap_err();
    assert_eq!((error.kind, &*error.message), (ErrorKind::NotFound, "no such"));
    let error = network.call(&peer.endpoint, "echo", bulk(Payload::MAX_BYTES + 1)).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Invalid);
    network.call(&peer.endpoint, "echo", bulk(1)).await.unwrap();
}

#[tokio::test]
async fn a_full_server_holds_shards_back_and_still_serves_small_calls_and_other_nodes() {
    let (peer, shard) = (Peer::in_step().await, bulk(4 << 20));
    let hosts: Vec<_> = (0..12).map(|_| network(HOST)).collect();
    let calls =
        hosts.iter().flat_map(|host| [host; 12]).map(|host| host.call(&peer.endpoint, "hold", shard.clone()));
    let mut calls = tokio::spawn(try_join_all(calls));
    // The hosts' pool of 256 MiB takes 63 of these, with their overhead.
    tokio::select! {
        () = peer.until_held(|held| held == 63) => {}
        ended = &mut calls => panic!("a call failed: {:?}", ended.unwrap().err()),
    }
    hosts[0].call(&peer.endpoint, "echo", bulk(10)).await.unwrap();
    network(NODE).call(&peer.endpoint, "echo", shard).await.unwrap();
    // Longer than the silence that fails a call.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(*peer.service.held.borrow(), 63);
    peer.service.open.send_replace(true);
    assert_eq!(calls.await.unwrap().unwrap().len(), 144);
}

#[tokio::test]
async fn abandoning_a_call_ends_its_handler_and_no_other() {
    let (peer, network) = (Peer::start().await, network(HOST));
    let [abandoned, kept] = [(); 2].map(|()| network.call(&peer.endpoint, "hold", bulk(0)));
    peer.until_held(|held| held == 2).await;
    drop(abandoned);
    peer.until_held(|held| held == 1).await;
    peer.service.open.send_replace(true);
    kept.await.unwrap();
}

#[tokio::test]
async fn a_caller_that_goes_away_leaves_nothing_running() {
    let (peer, network) = (Peer::start().await, network(HOST));
    let call = network.call(&peer.endpoint, "hold", bulk(1 << 20));
    peer.until_held(|held| held == 1).await;
    drop((network, call));
    peer.until_held(|held| held == 0).await;
}
