//! A real S3 server on loopback, which runs until the audit ends.

use std::{fs, net::TcpListener, path::Path, sync::OnceLock, thread};

use anyhow::{Result, anyhow};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use s3s::{auth::SimpleAuth, service::S3ServiceBuilder};

pub const URL: &str = "s3://offsite/audit";
const KEY_ID: &str = "audit";
const KEY: &str = "only-for-loopback";
/// The server's code isn't optimised, so its frames are large.
const STACK_BYTES: usize = 16 << 20;

static ENDPOINT: OnceLock<String> = OnceLock::new();

/// Call it once, before any node starts.
pub fn start(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder.join("offsite"))?;
    let mut service =
        S3ServiceBuilder::new(s3s_fs::FileSystem::new(folder).map_err(|error| anyhow!("{error:?}"))?);
    service.set_auth(SimpleAuth::from_single(KEY_ID, KEY));
    let (service, listener) = (service.build(), TcpListener::bind("127.0.0.1:0")?);
    listener.set_nonblocking(true)?;
    ENDPOINT.set(format!("http://{}", listener.local_addr()?)).map_err(|_| anyhow!("S3 runs already"))?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(2).thread_stack_size(STACK_BYTES).enable_all().build()?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    thread::spawn(move || {
        runtime.block_on(async {
            loop {
                let Ok((socket, _)) = listener.accept().await else { continue };
                let _ = socket.set_nodelay(true);
                tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service.clone()));
            }
        })
    });
    Ok(())
}

/// What every child is given, so that no endpoint or key of the machine's own counts.
pub fn variables() -> impl Iterator<Item = (&'static str, &'static str)> {
    ENDPOINT.get().into_iter().flat_map(|endpoint| {
        [
            ("AWS_ENDPOINT_URL_S3", endpoint.as_str()),
            ("AWS_REGION", "us-east-1"),
            ("AWS_ACCESS_KEY_ID", KEY_ID),
            ("AWS_SECRET_ACCESS_KEY", KEY),
            ("AWS_SESSION_TOKEN", ""),
            ("NO_PROXY", "127.0.0.1"),
        ]
    })
}
