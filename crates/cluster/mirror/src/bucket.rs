//! The seam to S3 or a folder, and how one is named.

use std::{fmt, ops::Range, str::FromStr, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{Error, Result, Timestamp, ensure, error};
use futures::{future::BoxFuture, stream::BoxStream};
use serde::{Deserialize, Serialize};

/// Objects that appear whole or not at all, and never change. A passing failure is `Unavailable`.
pub trait Bucket: Send + Sync {
    /// Stores an object durably. It changes nothing, and returns false, if the name is taken.
    fn create(&self, name: String, parts: Vec<Bytes>) -> BoxFuture<'_, Result<bool>>;

    /// An object that ends before the range does is `Corrupt`.
    fn read(&self, name: String, range: Range<u32>) -> BoxFuture<'_, Result<Bytes>>;

    fn len(&self, name: String) -> BoxFuture<'_, Result<Option<u64>>>;

    /// The names and lengths below a folder, in any order. It may be out of date.
    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64)>>;

    /// Names that are gone already are no error.
    fn remove(&self, names: Vec<String>) -> BoxFuture<'_, Result<()>>;

    /// Clears away what writes for this manifest and earlier ones have left unfinished, which no listing shows.
    fn tidy(&self, _committed: u32) -> BoxFuture<'_, Result<()>> {
        Box::pin(async { Ok(()) })
    }

    /// The lock that each new object gets, if there is one. It is `Denied` if we may not know.
    fn object_lock(&self) -> BoxFuture<'_, Result<Option<ObjectLock>>> {
        Box::pin(async { Ok(None) })
    }

    /// Has an object locked until that time at least. One that is gone is no error.
    fn lock_until(&self, _name: String, _lock: ObjectLock, _until: Timestamp) -> BoxFuture<'_, Result<()>> {
        Box::pin(async { Err(error!(Invalid, "it has no object lock")) })
    }
}

/// A bucket's default retention.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ObjectLock {
    pub period: Duration,
    /// If not, it is in governance mode.
    pub is_compliance: bool,
}

pub trait Buckets: Send + Sync + fmt::Debug {
    /// What this process was given to reach S3 with, if anything.
    fn own_access(&self) -> Result<Option<Access>>;

    /// It may block. A folder that isn't there is made only if `may_create`.
    fn open(&self, address: &Address, access: Option<&Access>, may_create: bool) -> Result<Arc<dyn Bucket>>;
}

/// Where a mirror is. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Address {
    S3 { bucket: String, prefix: String },
    Folder(String),
}

/// S3 allows a key 1,024 bytes, of which the mirror's own names need 40.
const MAX_ADDRESS_BYTES: usize = 900;

impl FromStr for Address {
    type Err = Error;

    /// No refusal repeats the text, in case someone has put a secret in it.
    fn from_str(text: &str) -> Result<Self> {
        let tidy = |path: &str| {
            let parts: Vec<_> = path.split('/').filter(|part| !part.is_empty()).collect();
            let is_plain = |part: &&str| !matches!(*part, "." | "..") && !part.contains(char::is_control);
            ensure!(
                parts.iter().all(is_plain) && text.len() <= MAX_ADDRESS_BYTES,
                Invalid,
                "a mirror's path may have {MAX_ADDRESS_BYTES} bytes, and no `.`, `..` or control character"
            );
            Ok(parts.join("/"))
        };
        if let Some(path) = text.strip_prefix("file:///") {
            let path = tidy(path)?;
            ensure!(!path.is_empty(), Invalid, "give the mirror a folder of its own");
            return Ok(Self::Folder(format!("/{path}")));
        }
        let rest = text.strip_prefix("s3://");
        let rest =
            rest.ok_or_else(|| error!(Invalid, "write a mirror as s3://BUCKET/PREFIX or file:///FOLDER"))?;
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        ensure!(
            bucket.starts_with(|first: char| first.is_ascii_alphanumeric())
                && bucket.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
                && !prefix.contains(['?', '@']),
            Invalid,
            "write only s3://BUCKET/PREFIX; keys and options go in AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, \
             AWS_ENDPOINT_URL and AWS_REGION"
        );
        Ok(Self::S3 { bucket: bucket.into(), prefix: tidy(prefix)? })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::S3 { bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
            Self::Folder(path) => write!(f, "file://{path}"),
        }
    }
}

/// What it takes to reach S3. It travels only inside TLS, and is never stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Access {
    /// `None` is Amazon's.
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub key_id: Secret,
    pub key: Secret,
    pub token: Option<Secret>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("(secret)")
    }
}

#[test]
fn an_address_has_one_spelling_and_a_refusal_repeats_none_of_it() {
    for (text, tidied) in
        [("s3://b", "s3://b/"), ("s3://b//x/y/", "s3://b/x/y"), ("file:////a b/", "file:///a b")]
    {
        let address: Address = text.parse().unwrap();
        assert_eq!((address.to_string(), tidied.parse()), (tidied.into(), Ok(address)));
    }
    for text in [
        "hush",
        "s3://id:hush@b/x",
        "s3://id/hush@b",
        "s3://b/x?key=hush",
        "file://hush",
        "file:///hush/..",
        "file:///",
    ] {
        assert!(!text.parse::<Address>().unwrap_err().message.contains("hush"), "{text}");
    }
}
