//! Checking that snapshots are whole, in the cluster or in a mirror.
//!
//! A check blocks on its scratch disk, so a server gives it a thread of its own.

use cairn_check::{Options, Plan, check_in_steps};
use cairn_core::{Context, Error, ObjectId, Result, SnapshotId, ensure, escape_path};
use cairn_env::OsDisk;
use cairn_format::{keys::HostKeys, snapshot::SnapshotRecord};
use cairn_mirror::{Address, Manifest, Name};
use cairn_reader::Cluster;
use cairn_snapshot::read::SnapshotPath;
use serde::Serialize;

use crate::{
    Call, Topic,
    json::as_text,
    mirrors::{self, ANY_ID},
};

/// A host's credential checks that host's snapshots. The admin's checks all, and the whole index.
#[derive(Clone, Copy, Default)]
pub struct Request {
    /// The share of the packs, from 0 to 1, whose chunks are all read and verified.
    pub read_share: f64,
    /// Checks only the next share of the store, from where the last such check ended.
    pub share: Option<f64>,
    /// Goes on from where the same check was interrupted, if it was.
    pub resume: bool,
}

/// [`cairn_check::Report`] says what each count means.
#[derive(Serialize)]
pub struct Report {
    pub ok: bool,
    pub share: Option<[f64; 2]>,
    pub snapshots: u64,
    pub chunks: u64,
    pub packs: u64,
    pub bytes_read: u64,
    pub degraded_packs: u64,
    pub rotten_records: u64,
    pub lost_packs: u64,
    #[serde(serialize_with = "as_text")]
    pub index_error: Option<Error>,
    pub bad_packs: Vec<BadPack>,
    pub damaged_snapshots: Vec<DamagedSnapshot>,
    pub unchecked_packs: u64,
    pub unchecked_snapshots: Vec<DamagedSnapshot>,
    /// Something is wrong that the return of silent nodes wouldn't mend.
    #[serde(skip)]
    pub has_damage: bool,
}

#[derive(Serialize)]
pub struct BadPack {
    #[serde(serialize_with = "as_text")]
    pub pack: ObjectId,
    #[serde(serialize_with = "as_text")]
    pub error: Error,
    /// Only the admin learns these hosts' names.
    pub published_by: Vec<String>,
    pub marked_lost: bool,
}

#[derive(Serialize)]
pub struct DamagedSnapshot {
    #[serde(serialize_with = "as_text")]
    pub id: SnapshotId,
    pub host: String,
    /// The first of the `path_count` files that lack bytes, and folders that lack entries.
    #[serde(serialize_with = "as_text")]
    pub paths: Vec<SnapshotPath>,
    pub path_count: u64,
}

#[derive(Serialize)]
pub struct MirrorReport {
    /// Its `ok` and `has_damage` cover the bad objects too.
    #[serde(flatten)]
    pub report: Report,
    pub manifest_lacks_copy: bool,
    pub bad_objects: Vec<BadObject>,
}

#[derive(Serialize)]
pub struct BadObject {
    #[serde(serialize_with = "as_text")]
    pub name: Name,
    #[serde(serialize_with = "as_text")]
    pub error: Error,
    /// Whether the next push will know of it.
    pub reported: bool,
    #[serde(skip)]
    pub why_unreported: Option<Error>,
}

pub async fn check(call: &Call, request: Request) -> Result<Report> {
    ensure!(
        call.credential()?.excerpts()?.is_none(),
        Denied,
        "a check reads whole snapshots, and this credential opens only one folder"
    );
    examine(call, &call.cluster()?, request).await
}

/// Checks a cluster that the connection may not lead to yet, as after a recovery.
pub async fn examine(call: &Call, cluster: &Cluster, request: Request) -> Result<Report> {
    ensure!(
        request.share.is_none_or(|share| share > 0.0 && share <= 1.0),
        Invalid,
        "a share must be above 0% and at most 100%"
    );
    let (credential, cache) = (call.credential()?, call.cache_dir());
    let keys_of = |record: &_| credential.keys_for(record);
    let options = prepare(call, request.read_share, &keys_of)?;
    let plan = Plan {
        share: request.share.unwrap_or(1.0),
        resumes: request.resume,
        few_packs: Plan::FEW_PACKS,
        packs_a_step: Plan::PACKS_A_STEP,
        folder: OsDisk::at(&cache)?,
        name: format!("checked-{}", credential.fingerprint()),
    };
    check_in_steps(cluster, options, plan).await.map(Report::from)
}

/// `read_share` is as in [`Request`].
pub async fn check_mirror(call: &Call, address: &Address, read_share: f64) -> Result<MirrorReport> {
    let (credential, mirror) = (call.credential()?, mirrors::open(call, address).await?);
    let snapshots =
        mirrors::snapshots(call, &mirror, None, ANY_ID).await?.into_iter().map(Into::into).collect();
    let keys_of = |record: &_| credential.keys_for(record);
    let options = prepare(call, read_share, &keys_of)?;
    let (report, bad) = cairn_check::check_mirror(&mirror, snapshots, options).await?;
    let [_, copy] = Manifest::names(mirror.manifest().number);
    let lacks_copy = mirror.site.len(copy).await?.is_none();
    if lacks_copy {
        call.warn(Topic::ManifestLacksCopy, format!("{copy} is missing, so the manifest has no spare; unless a push is just ending, run `cairn mirror push`"
        ));
    }
    let mut report = Report::from(report);
    report.ok &= bad.is_empty();
    report.has_damage |= !bad.is_empty();
    let object = |cairn_check::BadObject { name, error, unreported }| BadObject {
        name,
        error,
        reported: unreported.is_none(),
        why_unreported: unreported,
    };
    Ok(MirrorReport {
        report,
        manifest_lacks_copy: lacks_copy,
        bad_objects: bad.into_iter().map(object).collect(),
    })
}

fn prepare<'a>(
    call: &Call,
    read_share: f64,
    keys_of: &'a dyn Fn(&SnapshotRecord) -> Result<HostKeys>,
) -> Result<Options<'a>> {
    ensure!((0.0..=1.0).contains(&read_share), Invalid, "the share to read must be from 0% to 100%");
    let credential = call.credential()?;
    // It would take the snapshots that it has no key to for damaged ones.
    ensure!(
        credential.group().is_none(),
        Denied,
        "a support operator can't check; use the host's credential, or the admin's"
    );
    let cache = call.cache_dir();
    // Its files hold the keys of chunks, and must go however the check ends.
    let scratch = OsDisk::for_scratch(&cache);
    let scratch =
        scratch.context(|| format!("can't make room to work in {}; set --cache-dir", escape_path(&cache)))?;
    Ok(Options { is_admin: credential.admin().is_ok(), read_share, keys_of, scratch })
}

impl From<cairn_check::Report> for Report {
    fn from(report: cairn_check::Report) -> Self {
        let pack = |cairn_check::BadPack { pack, error, culprits, is_marked_lost }| BadPack {
            pack,
            error,
            published_by: culprits,
            marked_lost: is_marked_lost,
        };
        let snapshot = |cairn_check::DamagedSnapshot { id, host, paths, path_count }| DamagedSnapshot {
            id,
            host,
            paths,
            path_count,
        };
        Self {
            ok: report.is_clean(),
            has_damage: report.has_damage(),
            share: report.share,
            snapshots: report.snapshots,
            chunks: report.chunks,
            packs: report.packs,
            bytes_read: report.bytes_read,
            degraded_packs: report.degraded_packs,
            rotten_records: report.rotten_records,
            lost_packs: report.lost_packs,
            index_error: report.index_error,
            unchecked_packs: report.unchecked_packs,
            bad_packs: report.bad_packs.into_iter().map(pack).collect(),
            damaged_snapshots: report.damaged_snapshots.into_iter().map(snapshot).collect(),
            unchecked_snapshots: report.unchecked_snapshots.into_iter().map(snapshot).collect(),
        }
    }
}
