//! A mirror's objects. Each ends in a hash of its name and its body, so anyone can verify it without a key or a manifest.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{Context, Error, ErrorCode, ErrorKind, ObjectId, ObjectRef, Result, ensure, error};
use cairn_env::Env;
use cairn_format::pack::{self, Listed};
use cairn_store_client::Pace;
use futures::{Stream, TryStreamExt};
use tokio::time::timeout;

use crate::{Access, Address, Bucket, Buckets, Kind, Name, patience::Patience};

/// Marks the error of a write, also when it comes from another node, or an earlier release.
const HASH_BYTES: u32 = 16;
/// Twice the largest that is written.
const MAX_BODY_BYTES: u32 = 64 << 20;
/// Holds the header of a pack of large files' chunks. That of small files takes a second read, or a longer guess.
pub const SHORT_TAIL_BYTES: u32 = 32 << 10;
/// The bucket repeats only the writes that it knows to have failed.
const WRITE_ATTEMPTS: u32 = 3;
/// A mount whose server is down never answers.
const OPEN_LIMIT: Duration = Duration::from_secs(120);
/// A push then begins another attempt.
const PATIENCE: Duration = Duration::from_secs(60);
const PATIENCE_OF_A_COMMAND: Duration = Duration::from_secs(300);

/// Cheap to clone. Lengths here are those of bodies.
#[derive(Clone)]
pub struct Site {
    pub env: Env,
    pub address: Address,
    pub(crate) bucket: Arc<dyn Bucket>,
    pub(crate) patience: Arc<Patience>,
    pace: Option<Arc<Pace>>,
}

fn hash<'a>(name: Name, body: impl IntoIterator<Item = &'a Bytes>) -> Bytes {
    let mut hasher = blake3::Hasher::new();
    hasher.update(name.to_string().as_bytes()).update(&[0]);
    body.into_iter().for_each(|part| _ = hasher.update(part));
    Bytes::copy_from_slice(&hasher.finalize().as_bytes()[..HASH_BYTES as usize])
}

fn body_len(stored: u64) -> u32 {
    stored.saturating_sub(HASH_BYTES.into()).try_into().unwrap_or(u32::MAX)
}

impl Site {
    pub async fn open(
        env: &Env,
        buckets: Arc<dyn Buckets>,
        address: &Address,
        access: Option<Access>,
        may_create: bool,
    ) -> Result<Self> {
        let named = address.clone();
        let opening =
            timeout(OPEN_LIMIT, env.blocking(move || buckets.open(&named, access.as_ref(), may_create)));
        let bucket = opening.await.map_err(|_| error!(Unavailable, "{address} doesn't answer"))??;
        let patience = Patience::new(bucket.clone(), PATIENCE, false).into();
        Ok(Self { env: env.clone(), address: address.clone(), bucket, patience, pace: None })
    }

    /// For a restore, or whatever else a user has asked to read. It waits as long as for a cluster.
    #[must_use]
    pub fn for_a_command(self) -> Self {
        Self { patience: Patience::new(self.bucket.clone(), PATIENCE_OF_A_COMMAND, true).into(), ..self }
    }

    #[must_use]
    pub(crate) fn limited(self, bytes_per_second: Option<u64>) -> Self {
        Self { pace: bytes_per_second.map(|rate| Arc::new(Pace::new(rate))), ..self }
    }

    /// Fails as `Stale` if the name is taken by other bytes.
    pub(crate) async fn create(&self, name: Name, mut parts: Vec<Bytes>) -> Result<()> {
        let (len, body) = (parts.iter().map(Bytes::len).sum::<usize>(), parts.clone());
        let hash = self.env.compute(move || hash(name, &body)).await;
        parts.push(hash.clone());
        let attempt = async || {
            if let Some(pace) = &self.pace {
                pace.admit(len).await;
            }
            if self.bucket.create(name.to_string(), parts.clone()).await? {
                return Ok(());
            }
            // It may be ours, from a write whose reply was lost. S3 also says this while another write is under way.
            let found = self.len(name).await?;
            ensure!(found.is_some(), Unavailable, "another write of it is under way");
            let end = len as u32..len as u32 + HASH_BYTES;
            let is_ours = found == Some(len as u32) && self.bucket.read(name.to_string(), end).await? == hash;
            ensure!(is_ours, Stale, "another push has written it");
            Ok(())
        };
        let mut outcome = attempt().await;
        for _ in 1..WRITE_ATTEMPTS {
            if outcome.as_ref().is_err_and(|error| error.is(ErrorKind::Unavailable)) {
                outcome = attempt().await;
            }
        }
        let told_apart = |error: Error| {
            if error.is(ErrorKind::Full) { error.with_code(ErrorCode::MirrorFull) } else { error }
        };
        // A leader of release 0.4.0 knows a full mirror by the words "to the mirror".
        outcome.map_err(told_apart).context(|| format!("can't write {name} to the mirror"))
    }

    /// Whether the mirror had no room, and not some disk of a node.
    pub(crate) fn was_full(error: &Error) -> bool {
        error.code == ErrorCode::MirrorFull
    }

    /// `None` if there is no such object.
    pub async fn len(&self, name: Name) -> Result<Option<u32>> {
        let len = self.patience.ask(Some(name), || self.bucket.len(name.to_string())).await;
        Ok(len.context(|| self.reading(name))?.map(body_len))
    }

    /// Fails unless it can be read, which its length doesn't show.
    pub async fn touch(&self, name: Name) -> Result<()> {
        self.read_part(name, 0..1).await.map(drop)
    }

    /// A whole body, verified.
    pub async fn read(&self, name: Name, len: u32) -> Result<Bytes> {
        ensure!(len <= MAX_BODY_BYTES, Corrupt, "{name} is longer than any object of a mirror");
        let mut body = self.read_part(name, 0..len + HASH_BYTES).await?;
        let (stored, hashed) = (body.split_off(len as usize), body.clone());
        let is_sound = self.env.compute(move || hash(name, [&hashed]) == stored).await;
        ensure!(is_sound, Corrupt, "{name} doesn't match its hash");
        Ok(body)
    }

    /// Nothing verifies these bytes.
    pub(crate) async fn read_part(&self, name: Name, range: Range<u32>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        self.patience.read(name, range).await.context(|| self.reading(name))
    }

    pub(crate) async fn read_pack_header(&self, pack: ObjectRef, likely_len: u32) -> Result<Vec<Listed>> {
        let name = Name::Object(Kind::Pack, pack.id);
        ensure!(pack.len <= MAX_BODY_BYTES, Corrupt, "{name} is longer than any object of a mirror");
        let mut tail = self.read_part(name, pack.len.saturating_sub(likely_len)..pack.len).await?;
        let len = pack::header_len(pack, &tail)?;
        if len as usize > tail.len() {
            tail = self.read_part(name, pack.len - len..pack.len).await?;
        }
        pack::decode_header(pack, &tail)
    }

    /// Only ever a hint.
    pub(crate) fn list(&self, folder: &'static str) -> impl Stream<Item = Result<(Name, u32)>> + use<> {
        let named =
            async |(name, len): (String, u64)| Ok(Name::parse(&name).map(|name| (name, body_len(len))));
        self.bucket.list(folder).try_filter_map(named)
    }

    /// The same for a folder with few objects. It waits out an outage.
    pub(crate) async fn list_all(&self, folder: &'static str) -> Result<Vec<Name>> {
        self.patience.ask(None, || self.list(folder).map_ok(|(name, _)| name).try_collect()).await
    }

    /// Leaves word for the next push that an object is damaged.
    pub async fn suspect(&self, kind: Kind, id: ObjectId) -> Result<()> {
        self.create(Name::Suspect(kind, id), Vec::new()).await
    }

    fn reading(&self, name: Name) -> String {
        format!("can't read {name} from the mirror")
    }
}
