//! Telling dead and frozen peers from busy ones.

use std::time::Duration;

use cairn_core::ErrorKind;
use cairn_env::Network;
use futures::FutureExt;
use tokio::time::{sleep, timeout};

use crate::{HOST, Peer, bulk, network};

#[tokio::test]
async fn a_peer_that_dies_fails_its_calls() {
    let (peer, network) = (Peer::start().await, network(HOST));
    let call = network.call(&peer.endpoint, "hold", bulk(0));
    peer.until_held(|held| held == 1).await;
    let service = peer.service.clone();
    drop(peer);
    assert_eq!(call.await.unwrap_err().kind, ErrorKind::Unavailable);
    drop(service);
}

#[tokio::test]
async fn a_frozen_peer_fails_a_call_then_fails_at_once_and_is_used_again_when_it_thaws() {
    let (peer, network) = (Peer::start().await, network(HOST));
    let echo = |len| network.call(&peer.endpoint, "echo", bulk(len));
    echo(0).await.unwrap();
    let frozen = peer.freeze();
    assert_eq!(echo(0).await.unwrap_err().kind, ErrorKind::Unavailable);
    for len in [0, 1 << 20] {
        assert_eq!(echo(len).now_or_never().unwrap().unwrap_err().kind, ErrorKind::Unavailable);
    }
    drop(frozen);
    while echo(0).await.is_err() {
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn callers_who_give_up_early_still_learn_that_a_peer_is_frozen() {
    let (peer, network) = (Peer::start().await, network(HOST));
    network.call(&peer.endpoint, "echo", bulk(0)).await.unwrap();
    let _frozen = peer.freeze();
    let refusal = loop {
        if let Ok(reply) =
            timeout(Duration::from_millis(20), network.call(&peer.endpoint, "echo", bulk(0))).await
        {
            break reply.unwrap_err();
        }
        sleep(Duration::from_millis(300)).await;
    };
    assert_eq!(refusal.kind, ErrorKind::Unavailable);
}

#[tokio::test]
async fn our_own_pause_is_not_blamed_on_the_peer() {
    let (peer, network) = (Peer::start().await, network(HOST));
    let call = network.call(&peer.endpoint, "hold", bulk(0));
    peer.until_held(|held| held == 1).await;
    // Both stand still, as when the whole machine is paused, and we wake first.
    let frozen = peer.freeze();
    std::thread::sleep(Duration::from_secs(3));
    sleep(Duration::from_millis(50)).await;
    drop(frozen);
    peer.service.open.send_replace(true);
    call.await.unwrap();
}
