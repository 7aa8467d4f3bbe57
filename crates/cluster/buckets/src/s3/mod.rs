//! A mirror in S3.
//!
//! S3 is reached only with keys that were given in so many words. Without them the library would ask the machine's
//! metadata service, so it is never built without them.

mod listings;
mod locks;

use std::{collections::HashSet, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{Error, ErrorKind, Result, Timestamp, ensure, error};
use cairn_mirror::{Access, Bucket, ObjectLock, Secret};
use futures::{
    StreamExt, TryStreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use object_store::{
    BackoffConfig, ClientOptions, GetOptions, ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig,
    RetryError,
    aws::{AmazonS3, AmazonS3Builder, Checksum},
    client::{HttpError, HttpErrorKind},
    list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore},
    path::{self, Path},
    prefix::PrefixStore,
};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use self::locks::Locks;
use super::{SHORT_LIMIT, limit_for};

/// With the pauses between them, the retries of one request take about half a minute.
const RETRIES: usize = 12;
/// Each pause is drawn from between the first and `base` times the last, so they grow only if that is above e.
const BACKOFF: BackoffConfig = BackoffConfig {
    init_backoff: Duration::from_millis(100),
    max_backoff: Duration::from_secs(6),
    base: 5.0,
};
/// A read fails soon, since its caller tries again, and has to tell a rotten object from an outage.
const RETRYING_READS: RetryConfig = RetryConfig {
    max_retries: 5,
    backoff: BackoffConfig { max_backoff: Duration::from_millis(400), ..BACKOFF },
    retry_timeout: Duration::from_secs(45),
};
/// Any request but a write may take as long as it likes, but not fall silent.
const SILENCE_LIMIT: Duration = Duration::from_secs(60);
/// A write is begun again once it has taken so many times as long as the slowest before it, or as its own last try.
const WRITE_SLACK: u32 = 4;
/// Writes of this size go one at a time until the first has ended, and has shown how wide the line is.
const PACK_BYTES: usize = 8 << 20;
/// How many of them then share the line.
const PACKS_AT_ONCE: u32 = 4;
/// What S3 puts on a page unless it is told otherwise.
const PAGE_KEYS: usize = 1000;
/// Delete markers can fill a page, so a sound listing may have many in a row that show nothing.
const MAX_EMPTY_PAGES: u32 = 10_000;
/// The library doesn't ask again for a page that was cut off.
const PAGE_ATTEMPTS: u32 = 3;
/// After so many in a row, the next push removes the rest.
const MAX_FAILED_REMOVALS: u32 = 40;
/// How a server says that the bucket or its disk is full.
const NO_ROOM: [&str; 3] = ["QuotaExceeded", "StorageFull", "507 Insufficient Storage"];
/// Garage's code for a full bucket is `AccessDenied`. This is in its message, whether the quota is of bytes or of objects.
const NO_ROOM_IN_MESSAGE: &str = "quota is reached";

/// Each takes a connection, which keeps a buffer of up to 400 KB for as long as it stays open. A client may take 64 MiB on one
/// core, and 128 MiB on two.
fn reads_at_once(cores: usize) -> usize {
    match cores {
        1 => 16,
        2 => 48,
        _ => 96,
    }
}

pub struct S3 {
    store: PrefixStore<AmazonS3>,
    reading: PrefixStore<AmazonS3>,
    writing: PrefixStore<AmazonS3>,
    listing: AmazonS3,
    /// Empty, or with a `/` at its end.
    prefix: String,
    errors: Errors,
    reads: Semaphore,
    slowest_write: Mutex<Duration>,
    /// It is closed once a pack has been written.
    first_pack: Semaphore,
    locks: Locks,
}

impl S3 {
    pub fn open(bucket: &str, prefix: &str, access: &Access, cores: usize) -> Result<Self> {
        let Access { endpoint, region, key_id, key, token } = access;
        let secrets: Arc<[_]> = [key_id, key].into_iter().chain(token).cloned().collect();
        // The library panics at what can't go in a header or a URL.
        ensure!(
            secrets
                .iter()
                .map(|secret| &secret.0)
                .chain(region)
                .all(|text| text.bytes().all(|byte| byte.is_ascii_graphic())),
            Invalid,
            "the AWS_ variables may hold only ASCII, and no spaces"
        );
        let region = region.as_deref().unwrap_or("us-east-1");
        let endpoint = endpoint.clone().unwrap_or_else(|| format!("https://s3.{region}.amazonaws.com"));
        let parsed = endpoint.parse::<hyper::Uri>().ok().filter(|_| !endpoint.contains(['@', '?', '#']));
        ensure!(
            parsed.is_some_and(|uri| matches!(uri.scheme_str(), Some("http" | "https")))
                && url::Url::parse(&endpoint).is_ok(),
            Invalid,
            "write AWS_ENDPOINT_URL as https://HOST or http://HOST:PORT, with no user or password, and AWS_REGION as us-east-1 is"
        );
        let client = ClientOptions::new().with_allow_http(endpoint.starts_with("http://"));
        let retry = RetryConfig { max_retries: RETRIES, backoff: BACKOFF, ..RetryConfig::default() };
        let mut builder = AmazonS3Builder::new()
            .with_endpoint(&endpoint)
            .with_http_connector(listings::Connector)
            .with_region(region)
            .with_bucket_name(bucket)
            .with_access_key_id(&key_id.0)
            .with_secret_access_key(&key.0)
            // The library panics at a reply to a bulk removal that names a key which it didn't ask for.
            .with_disable_bulk_delete(true)
            // A bucket with object lock refuses a write that has no checksum.
            .with_checksum_algorithm(Checksum::SHA256);
        if let Some(token) = token {
            builder = builder.with_token(&token.0);
        }
        let errors = Errors { secrets };
        let prefix = Path::parse(prefix).map_err(|cause| error!(Invalid, "{cause}"))?;
        let build = |client, retry| {
            builder
                .clone()
                .with_client_options(client)
                .with_retry(retry)
                .build()
                .map_err(|cause| errors.convert(cause))
        };
        let until_silent = client.clone().with_timeout_disabled().with_read_timeout(SILENCE_LIMIT);
        let listing = build(until_silent.clone(), retry.clone())?;
        Ok(Self {
            locks: Locks::new(&endpoint, bucket, region, access, &until_silent, errors.clone())?,
            store: PrefixStore::new(listing.clone(), prefix.clone()),
            reading: PrefixStore::new(build(until_silent, RETRYING_READS)?, prefix.clone()),
            writing: PrefixStore::new(build(client.with_timeout_disabled(), retry)?, prefix.clone()),
            listing,
            prefix: if prefix.as_ref().is_empty() { String::new() } else { format!("{prefix}/") },
            errors,
            reads: Semaphore::new(reads_at_once(cores)),
            slowest_write: Mutex::default(),
            first_pack: Semaphore::new(1),
        })
    }

    /// A proxy may put a page of its own in place of S3's 404. Only the server can answer a listing, so that shows whose word it was.
    async fn judge<T>(&self, answer: object_store::Result<T>) -> Result<T> {
        if let Err(cause @ object_store::Error::NotFound { path, .. }) = &answer
            && !says_object_is_gone(cause)
            && self.is_unlisted(path).await
        {
            return Err(error!(NotFound, "the bucket has no {path}"));
        }
        answer.map_err(|cause| self.errors.convert(cause))
    }

    /// A key comes before all others that begin with it.
    async fn is_unlisted(&self, key: &str) -> bool {
        self.first_page(key).await.is_ok_and(|page| match page.result.objects.first() {
            Some(found) => found.location.as_ref() != key,
            None => page.page_token.is_none(),
        })
    }

    async fn first_page(&self, prefix: &str) -> object_store::Result<PaginatedListResult> {
        let one_key = PaginatedListOptions { max_keys: Some(1), ..Default::default() };
        self.listing.list_paginated(Some(prefix), one_key).await
    }
}

/// A listing that is under way.
struct Pages {
    store: AmazonS3,
    errors: Errors,
    folder: String,
    /// What to ask for next, unless it has ended.
    next: Option<PaginatedListOptions>,
    /// Each page's token and first key, and each key that was stepped over.
    seen: HashSet<(&'static str, String)>,
    empty_pages: u32,
}

impl Pages {
    async fn next(&mut self) -> Result<Option<Vec<(String, u64)>>> {
        let Some(mut asked) = self.next.take() else { return Ok(None) };
        let mut failures = 0;
        let page = loop {
            match self.store.list_paginated(Some(&self.folder), asked.clone()).await {
                Ok(page) => break page,
                // One foreign key that the library can't parse spoils its page. So close in on it, and step over it.
                Err(object_store::Error::InvalidPath {
                    source: path::Error::EmptySegment { path } | path::Error::BadSegment { path, .. },
                }) => match asked.max_keys.unwrap_or(PAGE_KEYS) {
                    1 => {
                        self.note("stray", &path)?;
                        asked = PaginatedListOptions { offset: Some(path), ..Default::default() };
                    }
                    keys => asked.max_keys = Some(keys / 2),
                },
                Err(cause) => {
                    failures += 1;
                    if failures == PAGE_ATTEMPTS || !broke_off_in_body(&cause) {
                        return Err(self.errors.convert(cause));
                    }
                }
            }
        };
        let objects = page.result.objects;
        self.empty_pages = if objects.is_empty() { self.empty_pages + 1 } else { 0 };
        ensure!(
            self.empty_pages < MAX_EMPTY_PAGES,
            Invalid,
            "the S3 server's listing shows nothing, and never ends"
        );
        objects.first().map_or(Ok(()), |first| self.note("key", first.location.as_ref()))?;
        if let Some(token) = page.page_token {
            self.note("token", &token)?;
            self.next = Some(PaginatedListOptions { page_token: Some(token), ..Default::default() });
        }
        Ok(Some(objects.into_iter().map(|found| (found.location.into(), found.size)).collect()))
    }

    fn note(&mut self, what: &'static str, text: &str) -> Result<()> {
        ensure!(
            self.seen.insert((what, text.into())),
            Invalid,
            "the S3 server repeats a page of its listing, which would never end; have the server mended"
        );
        Ok(())
    }
}

/// The text of the first element of that name in one of S3's short answers.
fn element<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    xml.split_once(&format!("<{name}>"))?.1.split('<').next().map(str::trim)
}

fn causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error as &dyn std::error::Error), |cause| cause.source())
}

/// The library doesn't repeat a request whose reply has begun, and is then cut off or makes no sense.
fn broke_off_in_body(error: &object_store::Error) -> bool {
    let mut failures = causes(error).filter_map(|cause| cause.downcast_ref::<HttpError>());
    failures.any(|failure| failure.kind() == HttpErrorKind::Decode)
}

fn got_no_answer(error: &object_store::Error) -> bool {
    causes(error).filter_map(|cause| cause.downcast_ref::<RetryError>()).any(|error| error.status().is_none())
}

/// A gateway that has no way to the server says 404 too, with no code or with one of its own.
fn says_object_is_gone(error: &object_store::Error) -> bool {
    causes(error).any(|cause| element(&cause.to_string(), "Code").is_some_and(|code| code == "NoSuchKey"))
}

/// The only way for the library's errors to come out.
#[derive(Clone)]
struct Errors {
    secrets: Arc<[Secret]>,
}

impl Errors {
    fn convert(&self, cause: object_store::Error) -> Error {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        let kind = match cause {
            NotFound { .. } if says_object_is_gone(&cause) => ErrorKind::NotFound,
            PermissionDenied { .. } | Unauthenticated { .. } => ErrorKind::Denied,
            _ => ErrorKind::Unavailable,
        };
        let (mut text, root) =
            (cause.to_string(), causes(&cause).last().map(ToString::to_string).unwrap_or_default());
        if !text.contains(&root) {
            text = format!("{text}: {root}");
        }
        let is_over_quota = element(&text, "Message").is_some_and(|said| said.contains(NO_ROOM_IN_MESSAGE));
        let text = self.without_secrets(&text);
        if is_over_quota {
            return error!(Full, "{text}; the bucket's {NO_ROOM_IN_MESSAGE}");
        }
        if text.contains("InvalidObjectState") {
            return error!(
                Denied,
                "it has been archived, so no restore can read it; bring the mirror's objects back to a class that needs no thawing, and take them out of the bucket's lifecycle rule"
            );
        }
        if text.contains("RequestTimeTooSkewed") {
            return error!(Denied, "{text}; set this machine's clock right");
        }
        if NO_ROOM.iter().any(|code| text.contains(code)) {
            return Error::new(ErrorKind::Full, text);
        }
        // A listing's refusal has no kind of its own.
        match text.contains("403 Forbidden") || kind == ErrorKind::Denied {
            true => error!(Denied, "{text}; check the keys, what they are allowed, and this machine's clock"),
            false => Error::new(kind, text),
        }
    }

    /// S3's refusals repeat the request, with its key's id and its token. So of a body only the code is kept.
    fn without_secrets(&self, text: &str) -> String {
        let text =
            self.secrets.iter().fold(text.to_owned(), |text, secret| text.replace(&secret.0, "(secret)"));
        let Some((head, _)) = text.split_once('<') else { return text };
        let code = element(&text, "Code");
        format!("{head}{}", code.filter(|code| code.chars().all(char::is_alphanumeric)).unwrap_or_default())
    }
}

impl Bucket for S3 {
    fn create(&self, name: String, parts: Vec<Bytes>) -> BoxFuture<'_, Result<bool>> {
        Box::pin(async move {
            let (path, payload) = (name.into(), PutPayload::from_iter(parts));
            // The library shows no progress of an upload, so only the earlier ones tell a thin line from a lost answer.
            let alone = if payload.content_length() >= PACK_BYTES {
                self.first_pack.acquire().await.ok()
            } else {
                None
            };
            let longest = limit_for(payload.content_length());
            let mut limit = (*self.slowest_write.lock() * WRITE_SLACK).clamp(SHORT_LIMIT, longest);
            let (written, began) = loop {
                let (began, put) = (Instant::now(), PutMode::Create.into());
                match timeout(limit, self.writing.put_opts(&path, payload.clone(), put)).await {
                    Ok(written) => break (written, began),
                    Err(_) if limit < longest => limit = longest.min(limit * WRITE_SLACK),
                    Err(_) => return Err(error!(Unavailable, "S3 hasn't answered in {} s", limit.as_secs())),
                }
            };
            match written {
                Ok(_) => {
                    let mut slowest = self.slowest_write.lock();
                    *slowest = slowest.max(began.elapsed() * if alone.is_some() { PACKS_AT_ONCE } else { 1 });
                    if alone.is_some() {
                        self.first_pack.close();
                    }
                    Ok(true)
                }
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                Err(cause) => Err(self.errors.convert(cause)),
            }
        })
    }

    fn read(&self, name: String, range: Range<u32>) -> BoxFuture<'_, Result<Bytes>> {
        Box::pin(async move {
            let _turn = self.reads.acquire().await;
            let path = name.into();
            let read = self.reading.get_range(&path, range.start.into()..range.end.into()).await;
            let is_short = match &read {
                Ok(bytes) => bytes.len() != range.len(),
                // The refusal of a range has no kind of its own.
                Err(cause @ object_store::Error::Generic { .. }) if !got_no_answer(cause) => {
                    self.reading.head(&path).await.is_ok_and(|found| found.size < range.end.into())
                }
                Err(_) => false,
            };
            ensure!(!is_short, Corrupt, "it is cut short");
            self.judge(read).await
        })
    }

    fn len(&self, name: String) -> BoxFuture<'_, Result<Option<u64>>> {
        Box::pin(async move {
            let path = name.into();
            let found = match self.store.head(&path).await {
                // Only the answer to a read has a body, which shows whose word it is.
                Err(object_store::Error::NotFound { .. }) => {
                    let first_byte = GetOptions { range: Some((0..1).into()), ..GetOptions::default() };
                    self.store.get_opts(&path, first_byte).await.map(|read| read.meta)
                }
                found => found,
            };
            match self.judge(found).await {
                Err(error) if error.is(ErrorKind::NotFound) => Ok(None),
                found => Ok(Some(found?.size)),
            }
        })
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64)>> {
        let pages = Pages {
            store: self.listing.clone(),
            errors: self.errors.clone(),
            folder: format!("{}{folder}/", self.prefix),
            next: Some(PaginatedListOptions::default()),
            seen: HashSet::new(),
            empty_pages: 0,
        };
        let turn = async |mut pages: Pages| {
            Result::<_>::Ok(pages.next().await?.map(|page| (stream::iter(page).map(Ok), pages)))
        };
        let prefix = self.prefix.clone();
        let within = move |(key, len): (String, u64)| {
            std::future::ready(Ok(key.strip_prefix(&prefix).map(|name| (name.into(), len))))
        };
        stream::try_unfold(pages, turn).try_flatten().try_filter_map(within).boxed()
    }

    fn object_lock(&self) -> BoxFuture<'_, Result<Option<ObjectLock>>> {
        Box::pin(self.locks.of_bucket(async { self.first_page(&self.prefix).await.is_ok() }))
    }

    fn lock_until(&self, name: String, lock: ObjectLock, until: Timestamp) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            match self.locks.extend(&format!("{}{name}", self.prefix), lock, until).await {
                // An object that was removed is a delete marker, which allows no such request.
                Err(error) if error.is(ErrorKind::Denied) && matches!(self.len(name).await, Ok(None)) => {
                    Ok(())
                }
                extended => extended,
            }
        })
    }

    fn remove(&self, names: Vec<String>) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let mut removals =
                self.store.delete_stream(stream::iter(names).map(|name| Ok(name.into())).boxed());
            let (mut outcome, mut failures_in_a_row) = (Ok(()), 0);
            // One object that is refused mustn't keep the others. But in an outage each takes half a minute.
            while failures_in_a_row < MAX_FAILED_REMOVALS
                && let Some(removed) = removals.next().await
            {
                match self.judge(removed).await {
                    Err(error) if !error.is(ErrorKind::NotFound) => {
                        failures_in_a_row += u32::from(error.is(ErrorKind::Unavailable));
                        outcome = outcome.and(Err(error));
                    }
                    _ => failures_in_a_row = 0,
                }
            }
            outcome
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::AsyncReadExt,
        net::{TcpListener, TcpStream},
    };

    use super::*;

    async fn silent_server(cores: usize) -> (TcpListener, S3) {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (endpoint, secret) =
            (Some(format!("http://{}", server.local_addr().unwrap())), Secret("test".into()));
        let access = Access { endpoint, region: None, key_id: secret.clone(), key: secret, token: None };
        (server, S3::open("bucket", "", &access, cores).unwrap())
    }

    async fn next_request(server: &TcpListener) -> (TcpStream, [u8; 4]) {
        let (mut connection, mut method) = (server.accept().await.unwrap().0, [0; 4]);
        connection.read_exact(&mut method).await.unwrap();
        (connection, method)
    }

    #[tokio::test]
    async fn reads_that_get_no_answer_open_no_more_connections() {
        for (cores, most) in [(1, 16), (8, 96)] {
            let (server, bucket) = silent_server(cores).await;
            let reads = futures::future::join_all((0..most + 20).map(|_| bucket.read("pack".into(), 0..1)));
            let mut open = Vec::new();
            let count = async {
                while open.len() < most {
                    open.push(server.accept().await.unwrap().0);
                }
                // Any other kind of request goes at once, and so comes after all the reads that have begun.
                tokio::select! {
                    (_, method) = next_request(&server) => method,
                    len = bucket.len("pack".into()) => panic!("nothing answers, and yet: {len:?}"),
                }
            };
            tokio::select! {
                method = count => assert_eq!(&method, b"HEAD"),
                _ = reads => panic!("nothing answers"),
            }
        }
    }

    #[tokio::test]
    async fn a_large_write_that_gets_no_answer_is_begun_again_and_given_longer_each_time() {
        let (server, bucket) = silent_server(1).await;
        let waiting = async {
            let mut open = Vec::new();
            for minutes in [2, 8] {
                open.push(timeout(Duration::from_secs(100), next_request(&server)).await.unwrap());
                tokio::time::pause();
                tokio::time::sleep(Duration::from_secs(minutes * 60)).await;
                tokio::time::resume();
            }
            timeout(Duration::from_secs(100), next_request(&server)).await.unwrap().1
        };
        tokio::select! {
            written = bucket.create("pack".into(), vec![vec![0; 1 << 17].into()]) => panic!("{written:?}"),
            method = waiting => assert_eq!(&method, b"PUT "),
        }
    }

    #[tokio::test]
    async fn the_first_pack_goes_alone_and_its_time_sets_the_limit_of_the_others() {
        use tokio::io::AsyncWriteExt;
        let (server, bucket) = silent_server(1).await;
        let pack = || bucket.create("pack".into(), vec![vec![0; PACK_BYTES].into()]);
        let serving = async {
            let (mut first, _) = next_request(&server).await;
            first.read_exact(&mut vec![0; PACK_BYTES]).await.unwrap();
            assert!(
                futures::poll!(std::pin::pin!(server.accept())).is_pending(),
                "a second pack shares the line"
            );
            tokio::time::pause();
            tokio::time::advance(Duration::from_secs(40)).await;
            tokio::time::resume();
            first
                .write_all(
                    b"HTTP/1.1 200 OK\r\netag: \"1\"\r\nconnection: close\r\ncontent-length: 0\r\n\r\n",
                )
                .await
                .unwrap();
            let _both = [next_request(&server).await, next_request(&server).await];
        };
        tokio::select! {
            written = futures::future::join3(pack(), pack(), pack()) => panic!("{written:?}"),
            () = serving => assert!(*bucket.slowest_write.lock() >= Duration::from_secs(160)),
        }
    }

    /// A known issue.
    #[tokio::test]
    #[should_panic = "open bug packs-sent-twice-when-starved-node"]
    async fn a_pack_is_sent_once_over_a_line_that_takes_minutes_for_it() {
        use tokio::io::AsyncWriteExt;
        let (server, bucket) = silent_server(1).await;
        let serving = async {
            let (mut line, _) = next_request(&server).await;
            let carrying = async {
                for _ in 0..8 {
                    line.read_exact(&mut vec![0; PACK_BYTES / 8]).await?;
                    tokio::time::pause();
                    tokio::time::advance(Duration::from_secs(40)).await;
                    tokio::time::resume();
                }
                line.write_all(b"HTTP/1.1 200 OK\r\netag: \"1\"\r\ncontent-length: 0\r\n\r\n").await
            };
            // Only a second request ends this.
            tokio::join!(carrying, next_request(&server)).0
        };
        tokio::select! {
            written = bucket.create("pack".into(), vec![vec![0; PACK_BYTES].into()]) => assert_eq!(written, Ok(true)),
            _ = serving => panic!("open bug packs-sent-twice-when-starved-node"),
        }
    }

    #[tokio::test]
    async fn only_the_servers_own_word_shows_that_an_object_is_gone() {
        let page = |key| {
            let row =
                format!("<Key>{key}</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified>");
            Some(format!("<ListBucketResult><Contents>{row}</Contents></ListBucketResult>"))
        };
        let goes_on = "<ListBucketResult><NextContinuationToken>a</NextContinuationToken></ListBucketResult>";
        expect_verdicts([
            ("<Error><Code>NoSuchKey</Code></Error>", None, true),
            ("<html>no route</html>", None, false),
            ("", None, false),
            ("<Error><Code>NoRoute</Code></Error>", None, false),
            ("", page("pack"), false),
            ("", Some(goes_on.into()), false),
            ("", page("pack2"), true),
            ("<html>not found</html>", Some("<ListBucketResult></ListBucketResult>".into()), true),
        ])
        .await;
    }

    #[tokio::test]
    async fn a_page_of_html_does_not_pass_for_an_empty_listing() {
        expect_verdicts([("<html>no route</html>", Some("<html>welcome</html>".into()), false)]).await;
    }

    /// Each case has the body of a 404, that of the listing if there is one, and whether the object should count as gone.
    async fn expect_verdicts(cases: impl IntoIterator<Item = (&str, Option<String>, bool)>) {
        use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
        for (refusal, listing, is_gone) in cases {
            let (server, bucket) = silent_server(1).await;
            let serving = async {
                loop {
                    let (mut connection, method) = next_request(&server).await;
                    let mut head = BufReader::new(&mut connection).lines();
                    let is_listing = head.next_line().await.unwrap().unwrap().contains("list-type=2");
                    while head.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
                    let (status, body) = match &listing {
                        Some(page) if is_listing => ("200 OK", page.as_str()),
                        _ => ("404 Not Found", refusal),
                    };
                    let (len, body) = (body.len(), if &method == b"HEAD" { "" } else { body });
                    let reply = format!(
                        "HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {len}\r\n\r\n{body}"
                    );
                    connection.write_all(reply.as_bytes()).await.unwrap();
                }
            };
            let asking = async {
                let is_listed = listing.as_ref().is_some_and(|page| page.starts_with("<ListBucketResult>"));
                // A gateway's page doesn't show that there is no lock. It is a refusal to say, once the server has answered.
                let (lock, is_servers_word) = (bucket.object_lock().await, refusal.contains("NoSuchKey"));
                assert_eq!(
                    [matches!(lock, Ok(None)), lock.is_err_and(|error| error.is(ErrorKind::Denied))],
                    [is_servers_word, is_listed && !is_servers_word],
                    "{refusal:?}, {listing:?}"
                );
                assert!(is_listed || bucket.list("packs").next().await.is_some_and(|first| first.is_err()));
                let read = bucket.read("pack".into(), 0..1).await.unwrap_err().is(ErrorKind::NotFound);
                [
                    read,
                    bucket.len("pack".into()).await == Ok(None),
                    bucket.remove(vec!["pack".into()]).await.is_ok(),
                ]
            };
            tokio::select! {
                verdicts = asking => assert_eq!(verdicts, [is_gone; 3], "{refusal:?}, {listing:?}"),
                () = serving => {}
            }
        }
    }

    #[tokio::test]
    async fn a_small_write_that_gets_no_answer_fails_within_minutes() {
        let (server, bucket) = silent_server(1).await;
        let waiting = async {
            let _request = next_request(&server).await;
            tokio::time::pause();
            tokio::time::sleep(Duration::from_secs(300)).await;
        };
        tokio::select! {
            written = bucket.create("probe".into(), vec!["x".into()]) => {
                assert!(written.unwrap_err().is(ErrorKind::Unavailable))
            }
            () = waiting => panic!("it still waits"),
        }
    }
}
