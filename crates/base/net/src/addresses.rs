//! From names to sockets, for callers and listeners.

use std::{
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use socket2::SockRef;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream, lookup_host},
    time::{sleep, timeout},
};

/// A slow name server is not a silent peer. The resolver takes 5 s to pass over each one that is dead.
const LOOKUP_LIMIT: Duration = Duration::from_secs(12);
/// The head start of each address over the next, as RFC 8305 advises.
const HEAD_START: Duration = Duration::from_millis(250);
/// The last address starts by then, however many there are, and so before the peer counts as silent.
const ALL_HEAD_STARTS: Duration = Duration::from_millis(750);

pub(crate) async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    let lookup = timeout(LOOKUP_LIMIT, lookup_host(address)).await;
    Ok(lookup.map_err(|_| io::Error::other("looking up its name takes too long"))??.collect())
}

/// Connects to the first address that answers. One that drops packets doesn't hold up the rest.
pub(crate) async fn connect(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let head_start = HEAD_START.min(ALL_HEAD_STARTS / addresses.len().max(1) as u32);
    let (mut untried, mut attempts) = (addresses.iter(), FuturesUnordered::new());
    let mut failure = io::Error::other("its name has no address");
    loop {
        attempts.extend(untried.next().map(|&address| TcpStream::connect(address)));
        tokio::select! {
            biased;
            attempt = attempts.next() => match attempt {
                Some(Ok(socket)) => return Ok(socket),
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = sleep(head_start), if untried.len() > 0 => {}
        }
    }
}

/// At least one listener.
pub(crate) async fn listen(address: &str) -> io::Result<Vec<TcpListener>> {
    let addresses = resolve(address).await?;
    let Some(port) = port_for_all_interfaces(address, &addresses) else {
        return listen_on_each(addresses).await;
    };
    tracing::info!(address, "this machine takes the name for loopback, so listening on every interface");
    let on_both_families = || {
        let socket = TcpSocket::new_v6()?;
        SockRef::from(&socket).set_only_v6(false)?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv6Addr::UNSPECIFIED, port).into())?;
        socket.listen(1)
    };
    match on_both_families() {
        Err(error) if error.kind() != io::ErrorKind::AddrInUse => {
            TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).await
        }
        listener => listener,
    }
    .map(|listener| vec![listener])
}

/// A caller may know the name by any one of its addresses. Those that this machine lacks are passed over.
async fn listen_on_each(addresses: Vec<SocketAddr>) -> io::Result<Vec<TcpListener>> {
    let (mut listeners, mut failure) = (Vec::new(), io::Error::other("its name has no address"));
    for (at, address) in addresses.iter().enumerate() {
        if addresses[..at].contains(address) {
            continue;
        }
        match TcpListener::bind(address).await {
            Ok(listener) => listeners.push(listener),
            // Another process would get some of our callers.
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => return Err(error),
            Err(error) => failure = error,
        }
    }
    if listeners.is_empty() { Err(failure) } else { Ok(listeners) }
}

/// Debian maps a machine's own name to 127.0.1.1, and some cloud images to 127.0.0.1. Other machines know the name
/// by an address that this one can't tell. A number or `localhost` is taken at its word.
fn port_for_all_interfaces(address: &str, resolved: &[SocketAddr]) -> Option<u16> {
    let name = address.rsplit_once(':')?.0.trim_end_matches('.').to_ascii_lowercase();
    let is_literal =
        address.parse::<SocketAddr>().is_ok() || name.split('.').all(|part| part.parse::<u32>().is_ok());
    let means_loopback =
        name.split(['.', '-']).any(|label| label.starts_with("localhost") || label == "loopback");
    let loopback = resolved.iter().find(|address| address.ip().is_loopback())?;
    (!is_literal && !means_loopback).then_some(loopback.port())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_machines_own_name_on_loopback_opens_every_interface() {
        let port = |name, resolved: &str| port_for_all_interfaces(name, &[resolved.parse().unwrap()]);
        assert_eq!(port("store1:7440", "127.0.1.1:7440"), Some(7440));
        assert_eq!(port("store1.example.org:7440", "127.0.0.1:7440"), Some(7440));
        assert_eq!(port("store1:7440", "10.0.0.1:7440"), None);
        for name in [
            "localhost:1",
            "LOCALHOST.:1",
            "a.localhost:1",
            "ip6-loopback:1",
            "127.0.1.1:1",
            "127.1:1",
            "[::1]:1",
        ] {
            assert_eq!(port(name, "127.0.0.1:1"), None, "{name}");
        }
    }

    #[tokio::test]
    async fn every_address_that_this_machine_has_gets_a_listener() {
        let [first, foreign, second] =
            ["127.0.0.1:0", "192.0.2.1:0", "127.0.0.2:0"].map(|text| text.parse().unwrap());
        assert_eq!(listen_on_each(vec![first, foreign, first, second]).await.unwrap().len(), 2);
        assert!(listen_on_each(vec![foreign]).await.is_err());
    }

    #[tokio::test]
    async fn an_address_that_drops_packets_or_refuses_is_passed_over() {
        let bound = || {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
            socket
        };
        let (refusing, full, good) = (bound(), bound().listen(0).unwrap(), bound().listen(8).unwrap());
        // Linux drops the first packet of a connection while the listener's backlog is full.
        let _queued = TcpStream::connect(full.local_addr().unwrap()).await.unwrap();
        let addresses = [full.local_addr(), refusing.local_addr(), good.local_addr()].map(Result::unwrap);
        assert_eq!(connect(&addresses).await.unwrap().peer_addr().unwrap(), addresses[2]);
        assert!(connect(&addresses[1..2]).await.is_err());
    }
}
