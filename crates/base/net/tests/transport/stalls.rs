//! Connections that stop carrying requests, while replies still get through.

use std::time::Duration;

use cairn_core::ErrorKind;
use cairn_env::{Endpoint, Network};
use tokio::{
    io::{AsyncReadExt, copy},
    net::{TcpListener, TcpStream},
    sync::watch,
    time::{sleep, timeout},
};

use crate::{HOST, Peer, bulk, network};

/// A way to `peer`. Each connection carries `bytes` towards it, and the rest only once the switch is on.
async fn choked(peer: &Peer, bytes: u64) -> (Endpoint, watch::Sender<bool>) {
    let (listener, switch) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), watch::Sender::new(false));
    let endpoint = Endpoint { address: listener.local_addr().unwrap().to_string().into(), node: None };
    let (address, is_on) = (peer.endpoint.address.clone(), switch.clone());
    tokio::spawn(async move {
        loop {
            let (mut from_caller, mut to_caller) = listener.accept().await.unwrap().0.into_split();
            let (mut from_peer, mut to_peer) = TcpStream::connect(&*address).await.unwrap().into_split();
            let mut is_on = is_on.subscribe();
            tokio::spawn(async move { copy(&mut from_peer, &mut to_caller).await });
            tokio::spawn(async move {
                copy(&mut (&mut from_caller).take(bytes), &mut to_peer).await?;
                is_on.wait_for(|&is_on| is_on).await.unwrap();
                copy(&mut from_caller, &mut to_peer).await
            });
        }
    });
    (endpoint, switch)
}

#[tokio::test]
async fn a_request_that_never_arrives_fails_though_the_peer_shows_life_for_another() {
    let (peer, network, sound) = (Peer::in_step().await, network(HOST), network(HOST));
    let (way, _switch) = choked(&peer, 8 << 10).await;
    let _waiting = network.call(&way, "hold", bulk(0));
    let long = sound.call(&peer.endpoint, "hold", bulk(0));
    peer.until_held(|held| held == 2).await;
    let lost = timeout(Duration::from_secs(60), network.call(&way, "echo", bulk(12 << 10))).await;
    assert_eq!(lost.expect("the call hangs").unwrap_err().kind, ErrorKind::Unavailable);
    network.call(&way, "echo", bulk(1)).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    peer.service.open.send_replace(true);
    long.await.unwrap();
}

#[tokio::test]
async fn uploads_of_dead_hosts_make_way_for_one_that_goes_on() {
    let (peer, shard) = (Peer::in_step().await, bulk(31 << 20));
    let ((dead_way, _never), (slow_way, switch)) =
        (choked(&peer, 100_000).await, choked(&peer, 100_000).await);
    // They ask for three times the room that there is, and are cut off only after 45 s each.
    let hosts = Vec::from_iter((0..24).map(|_| network(HOST)));
    let _uploads = Vec::from_iter(hosts.iter().map(|host| host.call(&dead_way, "hold", shard.clone())));
    sleep(Duration::from_secs(2)).await;
    let live = network(HOST).call(&slow_way, "echo", shard.clone());
    // By then this one has had to make way too.
    sleep(Duration::from_secs(12)).await;
    switch.send_replace(true);
    let reply = timeout(Duration::from_secs(50), live).await.expect("it waits for the dead");
    assert!(reply.unwrap().bulk == shard.bulk);
}
