//! Connections that nobody uses.

use std::time::Duration;

use cairn_env::{Endpoint, Network};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
    time::{self, timeout},
};

use crate::*;

/// Passes connections on to `peer`, and counts those that it has opened and those that have closed.
async fn counting_relay(peer: &Peer) -> (Endpoint, watch::Receiver<(usize, usize)>) {
    let (listener, target) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), peer.endpoint.address.clone());
    let endpoint = Endpoint { address: listener.local_addr().unwrap().to_string().into(), node: None };
    let (count, counts) = watch::channel((0, 0));
    tokio::spawn(async move {
        loop {
            let (mut near, _) = listener.accept().await.unwrap();
            count.send_modify(|(opened, _)| *opened += 1);
            let _ = copy_bidirectional(&mut near, &mut TcpStream::connect(&*target).await.unwrap()).await;
            count.send_modify(|(_, closed)| *closed += 1);
        }
    });
    (endpoint, counts)
}

async fn skip(seconds: u64) {
    time::pause();
    time::sleep(Duration::from_secs(seconds)).await;
    time::resume();
}

#[tokio::test]
async fn an_idle_connection_closes_and_the_next_call_opens_another() {
    let (peer, network) = (Peer::in_step().await, network(HOST));
    let (endpoint, mut counts) = counting_relay(&peer).await;
    for _ in 0..4 {
        network.call(&endpoint, "echo", bulk(1)).await.unwrap();
        skip(30).await;
    }
    assert_eq!(*counts.borrow(), (1, 0));

    skip(60).await;
    timeout(Duration::from_secs(30), counts.wait_for(|&counts| counts == (1, 1))).await.unwrap().unwrap();
    network.call(&endpoint, "echo", bulk(1)).await.unwrap();
    assert_eq!(*counts.borrow(), (2, 1));
}
