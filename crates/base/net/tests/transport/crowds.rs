//! More callers than a server has memory or open files for.

use std::sync::Arc;

use cairn_core::{HostId, Principal};
use cairn_env::{Endpoint, Network};
use cairn_net::Server;
use futures::future::try_join_all;

use crate::{HOST, NODE, Peer, Service, authority, bulk, network};

#[tokio::test]
async fn replies_wait_for_room_and_small_calls_pass_them() {
    let peer = Peer::in_step().await;
    let hosts: Vec<_> = (0..40).map(|_| network(HOST)).collect();
    let calls =
        hosts.iter().flat_map(|host| [host; 3]).map(|host| host.call(&peer.endpoint, "read", bulk(0)));
    let calls = tokio::spawn(try_join_all(calls));
    // The pool of 256 MiB takes 31 of these, with their overhead.
    peer.until_held(|held| held >= 31).await;
    try_join_all(hosts.iter().map(|host| host.call(&peer.endpoint, "echo", bulk(10)))).await.unwrap();
    assert_eq!(*peer.service.held.borrow(), 31);
    peer.service.open.send_replace(true);
    assert_eq!(calls.await.unwrap().unwrap().len(), 120);
}

#[tokio::test]
async fn when_open_files_are_short_the_hosts_enrolled_first_get_them_and_nodes_still_get_in() {
    // This leaves 16 connections, and 12 of them for hosts.
    let server = Server::bind("127.0.0.1:0", &authority().issue(NODE)).await.unwrap().with_open_files(80);
    let to = Endpoint { address: server.address().unwrap().to_string().into(), node: None };
    let service = Arc::<Service>::default();
    tokio::spawn(server.serve(service.clone()));
    let host = |id| network(Principal::Host { id: HostId(id), credential: 1 });
    let hosts: Vec<_> = (10..22).map(host).collect();
    let mut held: Vec<_> = hosts.iter().map(|host| host.call(&to, "hold", bulk(0))).collect();
    service.held.subscribe().wait_for(|&held| held == 12).await.unwrap();

    let error = host(30).call(&to, "echo", bulk(1)).await.unwrap_err();
    assert!(error.code == cairn_core::ErrorCode::Crowded, "{error}");
    network(NODE).call(&to, "echo", bulk(1)).await.unwrap();
    host(1).call(&to, "echo", bulk(1)).await.unwrap();
    held.pop().unwrap().await.unwrap_err();
    service.open.send_replace(true);
    try_join_all(held).await.unwrap();
}

#[tokio::test]
async fn a_full_server_drops_its_oldest_silent_callers_and_no_others() {
    use tokio::{io::AsyncReadExt, net::TcpStream};
    // This leaves 16 connections.
    let server = Server::bind("127.0.0.1:0", &authority().issue(NODE)).await.unwrap().with_open_files(80);
    let to = Endpoint { address: server.address().unwrap().to_string().into(), node: None };
    let service = Arc::<Service>::default();
    tokio::spawn(server.serve(service.clone()));
    let host = network(HOST);
    let held = host.call(&to, "hold", bulk(0));
    service.held.subscribe().wait_for(|&held| held == 1).await.unwrap();
    let mut silent = Vec::new();
    for _ in 0..15 {
        silent.push(TcpStream::connect(&*to.address).await.unwrap());
    }

    network(NODE).call(&to, "echo", bulk(1)).await.unwrap();
    assert_eq!(silent[0].read(&mut [0]).await.unwrap(), 0);
    // Had the node waited for their time to run out, this one would have gone too.
    let still_open = silent.pop().unwrap().into_std().unwrap().peek(&mut [0]).unwrap_err();
    assert_eq!(still_open.kind(), std::io::ErrorKind::WouldBlock);
    service.open.send_replace(true);
    held.await.unwrap();
}
