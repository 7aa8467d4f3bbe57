//! A real S3 server on loopback, behind a front that counts requests, keeps the rules of object lock and injects faults.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use hyper::{Method, Request, Response, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use s3s::{
    Body,
    auth::SimpleAuth,
    service::{S3Service, S3ServiceBuilder},
};
use tempfile::TempDir;

pub const URL: &str = "s3://offsite/fleet one";
pub const KEY_ID: &str = "AKIAHUSHEDKEYID";
pub const KEY: &str = "hushed/secret+key";
pub const TOKEN: &str = "hushed-session/token";

#[derive(Clone, Copy)]
pub enum Quirk {
    HangsAtWrites,
    /// It allows no change of an object's lock, in the words that S3 has for a delete marker.
    FreezesLocks,
    /// A gateway answers the question about the bucket's lock with a 404 of its own.
    HidesLockBehindGateway,
    /// The quirk ends with that.
    RefusesOneProbe,
    /// In its reply to a bulk removal.
    RefusesUnaskedKey,
    RepeatsPage,
    /// With a reply that the library doesn't try again after.
    FailsAtOnce,
    /// It answers a request for a range with the status 200.
    GivesWrongStatus,
    /// Packs of over 500 kB can be listed, but not read.
    Archives,
    /// It takes no pack that would bring it to more bytes.
    HasQuota(u64),
    /// It takes no object of any kind that would. As Garage does, it says why only in the message.
    HasHardQuota(u64),
}

#[derive(Default)]
pub struct Front {
    pub quirk: Mutex<Option<Quirk>>,
    folder: PathBuf,
    /// One request in six then fails, is throttled, is slow, or succeeds and says that it failed.
    pub is_stormy: AtomicBool,
    /// Without it, writes that overlap may pass a quota together.
    pub writes_in_turn: AtomicBool,
    turn: tokio::sync::Mutex<()>,
    /// The bucket's default retention.
    pub lock_days: Mutex<Option<u32>>,
    /// Until when each object was locked by request, by its path.
    pub locks: Mutex<BTreeMap<String, String>>,
    /// The mode of the default retention, if not compliance.
    pub is_governance: AtomicBool,
    /// The mode of each of those locks, which can't be changed.
    modes: Mutex<BTreeMap<String, String>>,
    pub forbids_locking: AtomicBool,
    pub hides_lock: AtomicBool,
    /// The next request to extend a lock gets a gateway's 404.
    pub loses_locking: AtomicBool,
    pub lists_nothing: AtomicBool,
    pub forbids_removal: AtomicBool,
    /// As Amazon does, the refusal repeats the request.
    pub refuses_all: AtomicBool,
    /// Of the writes of packs that the server took.
    pub pack_bytes: AtomicU64,
    /// By method, and by the kind of fault.
    pub counts: Mutex<BTreeMap<String, u64>>,
    requests: AtomicU64,
}

pub struct S3 {
    pub front: Arc<Front>,
    port: u16,
    _runtime: tokio::runtime::Runtime,
    root: TempDir,
}

impl S3 {
    pub fn start() -> Result<Self> {
        let root = tempfile::tempdir()?;
        std::fs::create_dir(root.path().join("offsite"))?;
        let files = s3s_fs::FileSystem::new(root.path()).map_err(|error| anyhow::anyhow!("{error:?}"))?;
        let mut service = S3ServiceBuilder::new(files);
        service.set_auth(SimpleAuth::from_single(KEY_ID, KEY));
        let (service, front) =
            (service.build(), Arc::new(Front { folder: root.path().into(), ..Front::default() }));
        // The server's code isn't optimised, so its frames are large.
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .thread_stack_size(16 << 20)
            .enable_all()
            .build()?;
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))?;
        let (port, serving) = (listener.local_addr()?.port(), front.clone());
        runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (front, service, _) = (serving.clone(), service.clone(), socket.set_nodelay(true));
                let serve = service_fn(move |request| front.clone().serve(service.clone(), request));
                tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), serve));
            }
        });
        Ok(Self { front, port, _runtime: runtime, root })
    }

    /// Every variable that Cairn or its libraries read is set, so that none of the machine's own counts.
    pub fn variables(&self, has_keys: bool) -> Vec<(String, String)> {
        let (endpoint, key) =
            (format!("http://127.0.0.1:{}", self.port), |key| if has_keys { key } else { "" });
        let variables = [
            ("AWS_ENDPOINT_URL_S3", &*endpoint),
            ("AWS_REGION", "us-east-1"),
            ("AWS_ACCESS_KEY_ID", key(KEY_ID)),
            ("AWS_SECRET_ACCESS_KEY", key(KEY)),
            ("AWS_SESSION_TOKEN", key(TOKEN)),
            ("NO_PROXY", "127.0.0.1"),
        ];
        variables.map(|(name, value)| (name.into(), value.into())).into()
    }

    /// Where the server keeps the mirror's objects.
    pub fn folder(&self) -> PathBuf {
        self.root.path().join(URL.trim_start_matches("s3://"))
    }

    pub fn count(&self, what: &str) -> u64 {
        self.front.counts.lock().get(what).copied().unwrap_or(0)
    }
}

fn refusal(status: u16, code: &str, rest: &str) -> Response<Body> {
    let body = format!("<?xml version=\"1.0\"?><Error><Code>{code}</Code>{rest}</Error>");
    Response::builder().status(status).body(body.into()).unwrap()
}

impl Front {
    pub fn bytes_stored(&self) -> u64 {
        super::bytes_in(&self.folder)
    }

    fn count(&self, what: &str) {
        *self.counts.lock().entry(what.into()).or_default() += 1;
    }

    /// The server checks the signature, and then finds that it has no such request.
    async fn serve_lock(&self, service: S3Service, request: Request<Incoming>) -> Response<Body> {
        let (head, body) = request.into_parts();
        let body = Body::from(body).store_all_limited(usize::MAX).await.unwrap_or_default();
        let (path, is_write) = (head.uri.path().replace("%20", " "), head.method == Method::PUT);
        let is_checked = head.headers.contains_key("content-md5");
        let verdict = service.call(Request::from_parts(head, body.clone().into())).await.unwrap();
        let Some(days) = self.lock_days.lock().filter(|_| verdict.status() == 501) else { return verdict };
        let (mut locks, reply) = (self.locks.lock(), |body: String| Response::new(body.into()));
        match *self.quirk.lock() {
            Some(Quirk::FreezesLocks) if is_write => return refusal(405, "MethodNotAllowed", ""),
            Some(Quirk::HidesLockBehindGateway) if path == "/offsite" => {
                return Response::builder().status(404).body("no route".to_owned().into()).unwrap();
            }
            _ => {}
        }
        if path == "/offsite" && self.hides_lock.load(Relaxed) {
            return refusal(403, "AccessDenied", "");
        }
        let default_mode = if self.is_governance.load(Relaxed) { "GOVERNANCE" } else { "COMPLIANCE" };
        if path == "/offsite" {
            return reply(format!(
                "<DefaultRetention><Mode>{default_mode}</Mode><Days>{days}</Days></DefaultRetention>"
            ));
        }
        let present = locks.get(&path).cloned().unwrap_or_default();
        let mode = self.modes.lock().entry(path.clone()).or_insert(default_mode.into()).clone();
        if !is_write {
            return reply(format!(
                "<Retention><Mode>{mode}</Mode><RetainUntilDate>{present}</RetainUntilDate></Retention>"
            ));
        }
        if path.contains("/packs/") && self.loses_locking.swap(false, Relaxed) {
            return Response::builder().status(404).body("no route".to_owned().into()).unwrap();
        }
        let body = String::from_utf8_lossy(&body);
        let until = body.split(['<', '>']).skip_while(|&part| part != "RetainUntilDate").nth(1).unwrap();
        if self.forbids_locking.load(Relaxed) || !is_checked || !body.contains(&mode) || *until < *present {
            return refusal(403, "AccessDenied", "");
        }
        locks.insert(path, until.into());
        reply(String::new())
    }

    async fn serve(
        self: Arc<Self>,
        service: S3Service,
        request: Request<Incoming>,
    ) -> Result<Response<Body>, Infallible> {
        let (method, headers) = (request.method().clone(), request.headers());
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type"));
        self.count(if is_listing { "LIST" } else { method.as_str() });
        if self.refuses_all.load(Relaxed) {
            let echo = format!(
                "<AWSAccessKeyId>{KEY_ID}</AWSAccessKeyId><CanonicalRequest>{headers:?}</CanonicalRequest>"
            );
            return Ok(refusal(403, "SignatureDoesNotMatch", &echo));
        }
        if matches!(request.uri().query(), Some("object-lock" | "retention")) {
            return Ok(self.serve_lock(service, request).await);
        }
        let takes_turn = method == Method::PUT && self.writes_in_turn.load(Relaxed);
        let _turn = if takes_turn { Some(self.turn.lock().await) } else { None };
        let is_pack = request.uri().path().contains("/packs/");
        let len = headers.get("content-length").and_then(|len| len.to_str().ok()?.parse().ok()).unwrap_or(0);
        let (quirk, reply) = (*self.quirk.lock(), |body: &str| Ok(Response::new(body.to_owned().into())));
        let is_large = || {
            let stored = self.folder.join(request.uri().path()[1..].replace("%20", " ")).metadata();
            stored.is_ok_and(|stored| stored.len() > 500_000)
        };
        match quirk {
            Some(Quirk::HangsAtWrites) if method == Method::PUT => std::future::pending().await,
            Some(Quirk::RefusesOneProbe)
                if method == Method::PUT && request.uri().path().contains("/probes/") =>
            {
                *self.quirk.lock() = None;
                return Ok(refusal(403, "AccessDenied", ""));
            }
            Some(Quirk::RefusesUnaskedKey) if method == Method::POST => {
                return reply(
                    "<DeleteResult><Error><Key></Key><Code>AccessDenied</Code><Message>no</Message></Error></DeleteResult>",
                );
            }
            Some(Quirk::RepeatsPage) if is_listing => {
                return reply(
                    "<ListBucketResult><NextContinuationToken>t</NextContinuationToken></ListBucketResult>",
                );
            }
            Some(Quirk::GivesWrongStatus) if request.headers().contains_key("range") => {
                let mut answer = service.call(request.map(Body::from)).await.unwrap();
                if answer.status() == 206 {
                    *answer.status_mut() = hyper::StatusCode::OK;
                }
                return Ok(answer);
            }
            Some(Quirk::FailsAtOnce) => return Ok(refusal(400, "RequestTimeout", "")),
            Some(Quirk::Archives) if method == Method::GET && is_pack && is_large() => {
                return Ok(refusal(403, "InvalidObjectState", ""));
            }
            Some(quota @ (Quirk::HasQuota(bytes) | Quirk::HasHardQuota(bytes)))
                if method == Method::PUT
                    && (is_pack || matches!(quota, Quirk::HasHardQuota(_)))
                    && self.bytes_stored() + len > bytes =>
            {
                // A reply before the body has been read would look like a broken connection.
                let _ = Body::from(request.into_body()).store_all_limited(usize::MAX).await;
                return Ok(match quota {
                    Quirk::HasQuota(_) => refusal(403, "QuotaExceeded", ""),
                    _ => refusal(
                        403,
                        "AccessDenied",
                        "<Message>Forbidden: Bucket size quota is reached</Message>",
                    ),
                });
            }
            _ => {}
        }
        let is_checked =
            headers.keys().any(|name| name == "content-md5" || name.as_str().starts_with("x-amz-checksum-"));
        if method == Method::PUT
            && !(is_checked && headers.get("if-none-match").is_some_and(|tag| tag == "*"))
        {
            self.count("write that object lock refuses");
            return Ok(refusal(400, "InvalidRequest", ""));
        }
        if matches!(method, Method::POST | Method::DELETE) && self.forbids_removal.load(Relaxed) {
            return Ok(refusal(403, "AccessDenied", ""));
        }
        if is_listing && self.lists_nothing.load(Relaxed) {
            return Ok(Response::new("<ListBucketResult></ListBucketResult>".to_owned().into()));
        }
        let draw = blake3::hash(&self.requests.fetch_add(1, Relaxed).to_le_bytes()).as_bytes()[0] % 24;
        let fault = ["error", "throttled", "slow", "lost reply"]
            .get(usize::from(draw))
            .filter(|_| self.is_stormy.load(Relaxed));
        fault.inspect(|fault| self.count(fault));
        match fault.copied() {
            Some("error") => return Ok(refusal(500, "InternalError", "")),
            Some("throttled") => return Ok(refusal(503, "SlowDown", "")),
            Some("slow") => tokio::time::sleep(Duration::from_millis(400)).await,
            _ => {}
        }
        let is_pack = method == Method::PUT && is_pack;
        let reply =
            service.call(request.map(Body::from)).await.unwrap_or_else(|_| refusal(500, "InternalError", ""));
        self.pack_bytes.fetch_add(if is_pack && reply.status().is_success() { len } else { 0 }, Relaxed);
        Ok(if fault == Some(&"lost reply") { refusal(500, "InternalError", "") } else { reply })
    }
}
