//! TLS settings and handshakes.

use std::{io, sync::Arc, time::Duration};

use cairn_core::{Error, Principal, Result, error};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    pki_types::UnixTime,
    server::{NoServerSessionStorage, WebPkiClientVerifier},
    time_provider::TimeProvider,
    version::TLS13,
};
use tokio::{io::BufReader, net::TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::{
    Identity, crypto, first_release,
    identity::{ANY_NODE, Founding, founding_of, parse_pem, principal_of},
};

/// The wire format's name and version, agreed during the handshake. Messages can grow without changing it.
const PROTOCOL: &[u8] = b"cairn/2";
/// How much one system call moves each way. By itself rustls reads one 16 KiB record at a time.
const SOCKET_BUFFER_BYTES: usize = 128 << 10;

pub(crate) type Stream = TlsStream<BufReader<TcpStream>>;

/// One side's settings, and its founding if it is a node.
#[derive(Clone)]
pub(crate) struct Side<T>(pub T, pub Option<Founding>);
pub(crate) type Connector = Side<TlsConnector>;
pub(crate) type Acceptor = Side<TlsAcceptor>;

/// Certificates are judged at a fixed instant, so that no wrong clock can lock anyone out. What ends a
/// certificate is the ledger, which nodes consult on every request.
pub(crate) const FIXED_TIME: UnixTime = UnixTime::since_unix_epoch(Duration::from_secs(1 << 30));

#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(FIXED_TIME)
    }
}

fn unusable(cause: impl std::fmt::Display) -> Error {
    error!(Invalid, "the certificates and private key don't fit together ({cause})")
}

pub(crate) fn roots(authority: &str) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    roots.add(parse_pem(authority, "authority")?).map_err(unusable)?;
    Ok(roots)
}

/// Without an identity, the caller is a stranger.
pub(crate) fn connector(authority: &str, identity: Option<&Identity>) -> Result<Connector> {
    let builder = ClientConfig::builder_with_details(crypto::provider(), Arc::new(FixedTime))
        .with_protocol_versions(&[&TLS13])
        .map_err(unusable)?
        .with_root_certificates(roots(authority)?);
    let mut config = match identity {
        None => builder.with_no_client_auth(),
        Some(Identity { certificate, private_key, .. }) => builder
            .with_client_auth_cert(
                vec![parse_pem(certificate, "certificate")?],
                parse_pem(private_key, "private_key")?,
            )
            .map_err(unusable)?,
    };
    config.alpn_protocols = vec![PROTOCOL.into()];
    config.resumption = Resumption::disabled();
    Ok(Side(Arc::new(config).into(), identity.map_or(Ok(None), Identity::founding)?))
}

pub(crate) fn acceptor(identity: &Identity) -> Result<Acceptor> {
    let roots = Arc::new(roots(&identity.authority)?);
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, crypto::provider());
    let mut config = ServerConfig::builder_with_details(crypto::provider(), Arc::new(FixedTime))
        .with_protocol_versions(&[&TLS13])
        .map_err(unusable)?
        .with_client_cert_verifier(verifier.allow_unauthenticated().build().map_err(unusable)?)
        .with_single_cert(
            vec![parse_pem(&identity.certificate, "certificate")?],
            parse_pem(&identity.private_key, "private_key")?,
        )
        .map_err(unusable)?;
    config.alpn_protocols = vec![PROTOCOL.into(), first_release::PROTOCOL.into()];
    // Each backup is a new process, which has no session to resume.
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(Side(Arc::new(config).into(), identity.founding()?))
}

pub(crate) async fn connect(connector: &Connector, socket: TcpStream) -> io::Result<(Stream, Principal)> {
    let name = ANY_NODE.try_into().expect("it is a DNS name");
    established(connector.0.connect(name, buffered(socket)?).await?.into(), connector.1)
}

pub(crate) async fn accept(acceptor: &Acceptor, socket: TcpStream) -> io::Result<(Stream, Principal)> {
    established(acceptor.0.accept(buffered(socket)?).await?.into(), acceptor.1)
}

fn buffered(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    Ok(BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket))
}

fn established(mut stream: Stream, own: Option<Founding>) -> io::Result<(Stream, Principal)> {
    match &mut stream {
        Stream::Client(stream) => stream.get_mut().1.set_buffer_limit(Some(SOCKET_BUFFER_BYTES)),
        Stream::Server(stream) => stream.get_mut().1.set_buffer_limit(Some(SOCKET_BUFFER_BYTES)),
    }
    // rustls compares versions only if both sides name one.
    if stream.get_ref().1.alpn_protocol().is_none() {
        return Err(io::Error::other("it names no version of Cairn's protocol"));
    }
    let peer = match stream.get_ref().1.peer_certificates() {
        Some([certificate, ..])
            if own.zip(founding_of(certificate)).is_some_and(|(own, theirs)| own != theirs) =>
        {
            let refusal = rustls::CertificateError::ApplicationVerificationFailure;
            return Err(io::Error::other(rustls::Error::InvalidCertificate(refusal)));
        }
        Some([certificate, ..]) => principal_of(certificate),
        _ => Some(Principal::Stranger),
    };
    Ok((stream, peer.ok_or_else(|| io::Error::other("its certificate names no principal"))?))
}

/// Whether a connection failed because one side refused the other's certificate.
pub(crate) fn is_distrust(error: &io::Error) -> bool {
    use rustls::{
        AlertDescription::*,
        Error::{AlertReceived, InvalidCertificate},
    };
    matches!(
        error.get_ref().and_then(|inner| inner.downcast_ref()),
        Some(InvalidCertificate(_) | AlertReceived(BadCertificate | DecryptError | UnknownCA))
    )
}

pub(crate) fn is_first_release(stream: &Stream) -> bool {
    stream.get_ref().1.alpn_protocol() == Some(first_release::PROTOCOL)
}

/// Whether a connection failed because the node knows only the protocol before this one.
pub(crate) fn is_unknown_protocol(error: &io::Error) -> bool {
    use rustls::{AlertDescription::NoApplicationProtocol, Error::AlertReceived};
    matches!(
        error.get_ref().and_then(|inner| inner.downcast_ref()),
        Some(AlertReceived(NoApplicationProtocol))
    )
}
