//! The local socket and the network's, and the bounds on their connections.

use std::{
    fs,
    os::unix::fs::{FileTypeExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use axum::Router;
use cairn_core::{Context, Result, ensure, error, escape_path};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::net::sockopt::set_socket_linger;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, UnixListener},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tower_service::Service;

use crate::{Settings, caller::Places};

/// Local users are counted apart from the network and from each other, so that none can shut the panel out.
const CONNECTIONS_PER_USER: usize = 64;
const CONNECTIONS_PER_ADDRESS: usize = 256;
const NETWORK_CONNECTIONS: usize = 2048;
/// For a handshake, and for the head of each request. It also ends idle connections.
const PATIENCE: Duration = Duration::from_secs(15);
const MAX_HEAD_BYTES: usize = 64 << 10;

/// Files in PEM.
pub struct Tls {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

/// Where a request came from.
#[derive(Clone, Copy, PartialEq)]
pub enum Peer {
    Local { uid: u32 },
    Loopback,
    Encrypted,
}

pub struct Listeners {
    local: Option<UnixListener>,
    network: Option<TcpListener>,
    tls: Option<TlsAcceptor>,
    places: Places,
}

pub fn check(listen: Option<std::net::SocketAddr>, has_tls: bool) -> Result<()> {
    let Some(address) = listen else { return Ok(()) };
    ensure!(
        address.ip().is_loopback() || has_tls,
        Invalid,
        "{address} is not a loopback address, so it needs TLS; pass --tls-cert and --tls-key"
    );
    Ok(())
}

impl Listeners {
    pub async fn open(settings: &Settings) -> Result<Self> {
        let tls = settings.tls.as_ref().map(Tls::acceptor).transpose()?;
        let network = match settings.listen {
            Some(address) => {
                Some(TcpListener::bind(address).await.context(|| format!("can't listen on {address}"))?)
            }
            None => None,
        };
        let bind = |path| bind_local(path).context(|| format!("can't listen on {}", escape_path(path)));
        Ok(Self {
            local: settings.socket.as_deref().map(bind).transpose()?,
            network,
            tls,
            places: Places::default(),
        })
    }

    pub fn url(&self) -> Option<String> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        Some(format!("{scheme}://{}", self.network.as_ref()?.local_addr().ok()?))
    }

    /// It never ends.
    pub async fn serve(&self, router: Router) {
        let local = async {
            while let Some(listener) = &self.local {
                pause_after_failure(self.accept_local(listener, router.clone()).await).await;
            }
        };
        let network = async {
            while let Some(listener) = &self.network {
                pause_after_failure(self.accept_remote(listener, router.clone()).await).await;
            }
        };
        tokio::join!(local, network);
    }

    async fn accept_local(&self, listener: &UnixListener, router: Router) -> std::io::Result<()> {
        let (stream, _) = listener.accept().await?;
        let uid = stream.peer_cred()?.uid();
        let Some(place) = self.places.take(format!("user {uid}"), CONNECTIONS_PER_USER) else {
            return Ok(());
        };
        tokio::spawn(async move {
            answer(stream, Peer::Local { uid }, router).await;
            drop(place);
        });
        Ok(())
    }

    async fn accept_remote(&self, listener: &TcpListener, router: Router) -> std::io::Result<()> {
        let ((mut stream, from), tls) = (listener.accept().await?, self.tls.clone());
        let own = self.places.take(from.ip().to_string(), CONNECTIONS_PER_ADDRESS);
        let Some(places) = own.zip(self.places.take("network".into(), NETWORK_CONNECTIONS)) else {
            return Ok(());
        };
        let _ = stream.set_nodelay(true);
        // HTTP/1.0, which proxies speak, ends a reply by closing the connection. So a failure must reset it, also that of
        // this process.
        set_socket_linger(&stream, Some(Duration::ZERO))?;
        tokio::spawn(async move {
            let is_cut_short = match tls {
                None => answer(&mut stream, Peer::Loopback, router).await,
                Some(tls) => match timeout(PATIENCE, tls.accept(&mut stream)).await {
                    Ok(Ok(stream)) => answer(stream, Peer::Encrypted, router).await,
                    _ => false,
                },
            };
            if !is_cut_short {
                let _ = set_socket_linger(&stream, None);
            }
            drop(places);
        });
        Ok(())
    }
}

/// A lack of file descriptors would otherwise spin the loop.
async fn pause_after_failure(accepted: std::io::Result<()>) {
    if let Err(error) = accepted {
        tracing::warn!(%error, "can't accept a connection");
        sleep(Duration::from_millis(100)).await;
    }
}

/// Returns whether a reply's body has failed midway.
async fn answer(stream: impl AsyncRead + AsyncWrite + Unpin, peer: Peer, router: Router) -> bool {
    let service = service_fn(move |mut request: hyper::Request<Incoming>| {
        request.extensions_mut().insert(peer);
        router.clone().call(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(MAX_HEAD_BYTES);
    let served = http.serve_connection(TokioIo::new(stream), service).await;
    served
        .inspect_err(|error| tracing::debug!(%error, "a connection ended early"))
        .is_err_and(|error| error.is_user())
}

/// Anyone may connect, since the kernel says who they are.
fn bind_local(path: &Path) -> std::io::Result<UnixListener> {
    fs::create_dir_all(path.with_file_name(""))?;
    let is_socket = fs::symlink_metadata(path).is_ok_and(|found| found.file_type().is_socket());
    if is_socket && std::os::unix::net::UnixStream::connect(path).is_err() {
        fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(path)?;
    fs::set_permissions(path, fs::Permissions::from_mode(0o666))?;
    Ok(listener)
}

/// The file's first items of one kind, which is called `what`: at least one, and `most` at most. What follows those isn't parsed.
fn read_pem<T: PemObject>(path: &Path, what: &str, most: usize) -> Result<Vec<T>> {
    let name = escape_path(path);
    let bytes = fs::read(path).context(|| format!("can't read {name}"))?;
    // An editor may have put a byte order mark before a file, and a chain is several files that were joined.
    let text = String::from_utf8_lossy(&bytes).replace('\u{feff}', "");
    // The older form says so in a header.
    let is_encrypted =
        text.contains("BEGIN ENCRYPTED PRIVATE KEY") || text.contains("Proc-Type: 4,ENCRYPTED");
    let cause = match T::pem_slice_iter(text.as_bytes()).take(most).collect::<Result<Vec<_>, _>>() {
        Ok(items) if !items.is_empty() => return Ok(items),
        _ if is_encrypted => {
            "its key is encrypted; write one without a passphrase with `openssl pkey`".into()
        }
        Err(cause) => cause.to_string(),
        _ if text.trim().is_empty() => "it is empty".into(),
        _ if !text.contains("-----BEGIN") => "it isn't PEM; if it is DER, convert it with `openssl`".into(),
        _ if !text.lines().any(|line| line.starts_with("-----BEGIN")) => {
            "its lines are indented; each must start in the first column".into()
        }
        _ => "it has only other things; see whether --tls-cert and --tls-key are swapped".to_owned(),
    };
    Err(error!(Invalid, "can't read a {what} from {name}: {cause}"))
}

impl Tls {
    fn acceptor(&self) -> Result<TlsAcceptor> {
        let chain: Vec<CertificateDer> = read_pem(&self.certificate, "certificate", usize::MAX)?;
        let key: PrivateKeyDer = read_pem(&self.key, "private key", 1)?.swap_remove(0);
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let config = rustls::ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|cause| error!(Invalid, "can't use the TLS certificate and its key: {cause}"))?;
        Ok(Arc::new(config).into())
    }
}

#[test]
fn only_loopback_goes_without_tls() {
    for (address, is_loopback) in
        [("127.0.0.1:1", true), ("[::1]:1", true), ("0.0.0.0:1", false), ("[::]:1", false)]
    {
        assert_eq!(check(address.parse().ok(), false).is_ok(), is_loopback, "{address}");
        assert!(check(address.parse().ok(), true).is_ok());
    }
}

#[test]
fn a_file_without_a_key_is_refused_with_the_cause() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let pem = |label| format!("-----BEGIN {label}-----\nAAAA\n-----END {label}-----\n");
    let read = |text: &str| {
        fs::write(&file, text).unwrap();
        read_pem::<PrivateKeyDer>(file.path(), "private key", 1)
    };
    let encrypted = pem("RSA PRIVATE KEY").replace("AAAA", "Proc-Type: 4,ENCRYPTED\n\nAAAA");
    for rest in ["", &encrypted, "-----BEGIN PRIVATE KEY-----\nAAAA\n"] {
        assert!(read(&(pem("PRIVATE KEY") + rest)).is_ok(), "{rest}");
    }
    for (text, cause) in [
        ("\n".to_owned(), "is empty"),
        ("0\u{82}\u{3}".into(), "DER"),
        (pem("PRIVATE KEY").replace("-----BEGIN", "  -----BEGIN"), "indented"),
        (pem("ENCRYPTED PRIVATE KEY"), "encrypted"),
        (encrypted, "encrypted"),
        (pem("CERTIFICATE"), "swapped"),
    ] {
        let error = read(&text).unwrap_err();
        assert!(error.message.contains(cause), "{error}");
    }
}
