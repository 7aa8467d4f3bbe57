//! Choosing a snapshot, and keeping it from collection while it is read (rule 7).

use std::{ops::RangeInclusive, str::FromStr, sync::Arc};

use cairn_client::{ChunkReader, Cluster};
use cairn_core::{Error, ErrorKind, Result, SnapshotId, ensure, error};
use cairn_env::Task;
use cairn_format::{
    keys::HostKeys,
    snapshot::{Details, Private, SnapshotRecord},
};
use cairn_ledger::{Role, Snapshot};
use cairn_ledger_client::{Lease, LedgerClient};
use parking_lot::Mutex;

use super::{SnapshotPath, Tree};

const ID_DIGITS: usize = 16;
/// A credential names the oldest nodes first, and the voters are usually among those.
const LIKELY_LEADERS: usize = 5;

/// A snapshot as a user names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    Latest,
    /// The ids that begin with the first `digits` hex digits of `first`.
    Prefix {
        first: SnapshotId,
        digits: usize,
    },
}

impl FromStr for Choice {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if text == "latest" {
            return Ok(Self::Latest);
        }
        let is_hex =
            (1..=ID_DIGITS).contains(&text.len()) && text.bytes().all(|digit| digit.is_ascii_hexdigit());
        let first = u64::from_str_radix(&format!("{text:0<ID_DIGITS$}"), 16).ok().filter(|_| is_hex);
        let first = first.ok_or_else(|| {
            error!(
                NoSuchSnapshot,
                "there is no snapshot {text:?}; give `latest` or an id from `cairn snapshots`"
            )
        })?;
        Ok(Self::Prefix { first: SnapshotId(first), digits: text.len() })
    }
}

impl Choice {
    /// Looks among the snapshots of `host`, or all that the credential may see.
    pub async fn find(self, ledger: &LedgerClient, host: Option<String>) -> Result<SnapshotId> {
        if let (Self::Prefix { first, digits: ID_DIGITS }, None) = (self, &host) {
            return Ok(first);
        }
        let matching = ledger.snapshots(host.clone(), self.ids()).await?;
        self.pick(matching.into_iter().map(|(snapshot, _)| snapshot).collect(), host.as_deref())
            .map(|found| found.id)
    }

    pub fn ids(self) -> RangeInclusive<SnapshotId> {
        let (first, digits) =
            if let Self::Prefix { first, digits } = self { (first, digits) } else { (SnapshotId(0), 0) };
        first..=SnapshotId(first.0 | u64::MAX.unbounded_shr(4 * digits as u32))
    }

    /// `matching` are the snapshots that have one of [`Choice::ids`], oldest first.
    pub fn pick(self, mut matching: Vec<Snapshot>, host: Option<&str>) -> Result<Snapshot> {
        let Self::Prefix { first, digits } = self else {
            return matching.pop().ok_or_else(|| {
                error!(NoSuchSnapshot, "{} has no snapshot yet", host.unwrap_or("this host"))
            });
        };
        let prefix = &first.to_string()[..digits];
        ensure!(!matching.is_empty(), NoSuchSnapshot, "there is no snapshot {prefix}; see `cairn snapshots`");
        ensure!(
            matching.len() == 1,
            Invalid,
            "{} snapshots begin with {prefix}; give more digits",
            matching.len()
        );
        Ok(matching.remove(0))
    }
}

/// A snapshot that stays readable, even if it is forgotten meanwhile.
pub struct Pinned {
    pub snapshot: Snapshot,
    pub details: Details,
    /// The default for a record of level 1.
    pub private: Private,
    pub tree: Tree,
    /// The lease, and the task that renews it.
    pin: Option<(Arc<Mutex<Lease>>, Task<()>)>,
}

impl Pinned {
    /// `keys_of` gives the keys that a record was sealed with.
    pub async fn open(
        cluster: &Cluster,
        id: SnapshotId,
        keys_of: impl FnOnce(&SnapshotRecord) -> Result<HostKeys>,
    ) -> Result<Self> {
        // The first node that is asked may well name another of these as the leader.
        if cluster.ledger.known_leader().is_none() {
            cluster
                .ledger
                .seeds()
                .iter()
                .take(LIKELY_LEADERS)
                .for_each(|seed| cluster.env.network().prepare(seed, 0));
        }
        let lease = Lease::open(&cluster.ledger, Role::Reader { snapshot: Some(id) }).await?;
        let answer = lease.opened().parent.as_ref().map(|parent| &parent.snapshot);
        if let Some(Err(lie)) = answer.map(|snapshot| snapshot.check_answers(&(id..=id), None)) {
            return lease.close().await.and(Err(lie));
        }
        Self::under(cluster, lease, id, keys_of).await
    }

    /// The same for a version that an erasure has replaced, by its own id.
    pub async fn open_former(
        cluster: &Cluster,
        id: SnapshotId,
        keys_of: impl FnOnce(&SnapshotRecord) -> Result<HostKeys>,
    ) -> Result<Self> {
        let lease = Lease::read_on(&cluster.ledger, id).await?;
        let keys_of = |record: &SnapshotRecord| {
            ensure!(
                record.former_id() == id,
                Corrupt,
                "the node that leads answered with another version than {id}; stop it"
            );
            keys_of(record)
        };
        Self::under(cluster, lease, id, keys_of).await
    }

    async fn under(
        cluster: &Cluster,
        lease: Lease,
        id: SnapshotId,
        keys_of: impl FnOnce(&SnapshotRecord) -> Result<HostKeys>,
    ) -> Result<Self> {
        let parent = lease.opened().parent.clone();
        let Some(snapshot) = parent.and_then(|parent| cluster.ledger.as_readable(parent.snapshot)) else {
            let refusal = error!(
                Denied,
                "snapshot {id} lacks this credential's folder, or is newer than the credential"
            );
            return lease.close().await.and(Err(refusal));
        };
        let opened = keys_of(&snapshot.record).and_then(|keys| Ok((keys, snapshot.record.open_all(&keys)?)));
        let (keys, (details, private)) = match opened {
            Ok(opened) => opened,
            Err(refusal) => return lease.close().await.and(Err(refusal)),
        };
        let reader = ChunkReader::for_a_command(cluster, lease.opened().position);
        let tree = Tree { env: cluster.env.clone(), reader, keys, root: details.root };
        let lease = Arc::new(Mutex::new(lease));
        let keeper = cluster.env.spawn(keep_pinned(lease.clone(), id));
        Ok(Self { snapshot, details, private: private.unwrap_or_default(), tree, pin: Some((lease, keeper)) })
    }

    /// For a mirror, which keeps a forgotten snapshot for a while by itself.
    pub fn without_pin(snapshot: Snapshot, reader: ChunkReader, keys: HostKeys) -> Result<Self> {
        let (details, private) = snapshot.record.open_all(&keys)?;
        let tree = Tree { env: reader.env().clone(), reader, keys, root: details.root };
        Ok(Self { snapshot, details, private: private.unwrap_or_default(), tree, pin: None })
    }

    /// The paths that the backup was given.
    pub fn paths(&self) -> Vec<SnapshotPath> {
        self.details.paths.iter().filter_map(|path| SnapshotPath::parse(path).ok()).collect()
    }

    /// Lets go now. If the cluster can't be told, the lease runs out by itself.
    pub async fn release(self) {
        let Some((lease, keeper)) = self.pin else { return };
        drop(keeper);
        let lease = lease.lock().clone();
        let _ = tokio::time::timeout(std::time::Duration::from_secs(2), lease.close()).await;
    }
}

/// Pins again after each eviction. If the snapshot has left the trash in between, reading goes on for as long as its
/// chunks last: each is verified, so that is safe.
async fn keep_pinned(current: Arc<Mutex<Lease>>, id: SnapshotId) {
    let version_of = |lease: &Lease| lease.opened().parent.as_ref().map(|it| it.snapshot.record.former_id());
    let opened = version_of(&current.lock());
    loop {
        let lease = current.lock().clone();
        lease.lost().await;
        let mut renewed = Lease::read_on(lease.ledger(), id).await;
        // After an erasure the id means another tree than the one that is being read.
        if let (Ok(later), Some(former)) = (&renewed, opened)
            && version_of(later) != opened
        {
            let _ = later.close().await;
            renewed = Lease::read_on(lease.ledger(), former).await;
        }
        match renewed {
            Ok(renewed) => {
                *current.lock() = renewed;
                lease.ledger().env().step("reader.pinned_again").await;
            }
            Err(error) if error.is(ErrorKind::Unavailable) => {}
            Err(error) => {
                tracing::warn!("snapshot {id} is no longer kept from collection: {error}");
                return;
            }
        }
    }
}

#[test]
fn only_latest_and_hex_prefixes_name_snapshots() {
    assert_eq!("0aF".parse(), Ok(Choice::Prefix { first: SnapshotId(0x0af << 52), digits: 3 }));
    assert_eq!("latest".parse(), Ok(Choice::Latest));
    for text in ["", "+1", "newest", "00000000000000000", "é"] {
        assert!(text.parse::<Choice>().is_err(), "{text}");
    }
}
