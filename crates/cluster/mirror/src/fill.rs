//! Copying a mirror into a cluster that was made for it. The packs go in the order of their ids, and the ledger remembers
//! how far that has come. The snapshots go last. The mirror's index isn't needed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use cairn_core::{
    Entry, HostId, IdRange, Level, ObjectId, ObjectKind, ObjectRef, Result, SnapshotId, ensure,
};
use cairn_format::pack::{Listed, PackBuilder, TARGET_BYTES, decode_header};
use cairn_ledger::{
    Adoption, Batch, Command, Lease, MirroredSnapshot, Recovery, Remnant, Role, Scope, WriterPacks,
    keeping::GetRetention,
    queries::{GetMirroring, GetRecovery, ListHosts},
    team::{GetLock, ListOperators},
};
use cairn_reader::Cluster;
use cairn_store::ObjectWriter;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Condition, Manifest, Mirror, PackRow, Site, SnapshotRow, index::host_in, manifest::is_damage,
    site::SHORT_TAIL_BYTES,
};

/// Up to 2 GB, and a million entries. A stop wastes no more than that.
const PACKS_A_STEP: usize = 128;
const PACKS_AT_ONCE: usize = 4;
const RECORDS_AT_ONCE: usize = 64;

/// The figures are of one call alone.
#[derive(Clone, Copy, Debug, Default)]
pub struct Filled {
    pub bytes: u64,
    pub snapshots: u64,
    /// None of their chunks is taken, since without a key nobody can tell the good ones.
    pub damaged_packs: u64,
}

/// Does the work again from a later manifest, if pushes have removed the catalogue that it was reading.
async fn beside_pushes<T>(mirror: &Mirror, mut work: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    loop {
        let number = mirror.manifest().number;
        match work().await {
            Err(error) if mirror.was_overtaken(number, &error).await? => {}
            outcome => return outcome,
        }
    }
}

/// Finishes the fill, if one is under way.
pub async fn fill(cluster: &Cluster, mirror: &Mirror, mut show: impl FnMut(Filled)) -> Result<Filled> {
    let mut filled = Filled::default();
    beside_pushes(mirror, async || go_on(cluster, mirror, &mut filled, &mut show).await).await?;
    Ok(filled)
}

async fn go_on(
    cluster: &Cluster,
    mirror: &Mirror,
    filled: &mut Filled,
    mut show: impl FnMut(Filled),
) -> Result<()> {
    let (ledger, site, manifest) = (&cluster.ledger, &mirror.site, mirror.manifest());
    let (recovery, (mirroring, _)) = (ledger.ask(GetRecovery).await?, ledger.ask(GetMirroring).await?);
    // It may have pushed there while it waited for its check to pass.
    let is_own = manifest.ledger == ledger.map().await?.ledger;
    ensure!(
        recovery
            .as_ref()
            .is_some_and(|(lineage, _)| is_own || lineage.predecessors.contains(&manifest.ledger)),
        Invalid,
        "this cluster doesn't wait to be filled from that mirror; make one that does with `cairn init --mirror`"
    );
    ensure!(
        manifest.client_level <= Level::NEWEST,
        Newer,
        "a later release wrote this mirror; upgrade Cairn"
    );
    let Some((_, Recovery::Adopting { next: mut first })) = recovery.filter(|_| mirroring.awaits_fill) else {
        return Ok(());
    };
    // The old cluster may have revoked, locked and pushed since `cairn init --mirror` read its hosts and settings.
    if ledger.refresh_map().await?.level >= Level::FOURTH {
        inherit(cluster, site, &manifest).await?;
    }
    check_has_keys(cluster, site, &manifest).await?;
    let (copier, mut parts) =
        (Copier::new(cluster, mirror, Pass::First).await?, site.rows::<PackRow>(&manifest.packs));
    while let Some(mut packs) = parts.try_next().await? {
        packs.retain(|pack| pack.id >= first);
        for packs in packs.chunks(PACKS_A_STEP) {
            let output = open_writer(cluster).await?;
            let batch = copy_packs(&copier, &output, packs, filled).await?;
            let next = ObjectId(packs[packs.len() - 1].id.0.saturating_add(1));
            commit(&output, Adoption { batch, snapshots: Vec::new(), first, next: Some(next) }).await?;
            first = next;
            show(*filled);
        }
    }
    let mut parts = site.rows::<SnapshotRow>(&manifest.snapshots);
    while let Some(rows) = parts.try_next().await? {
        filled.snapshots += rows.len() as u64;
        copy_records(cluster, rows, first, Some(first)).await?;
        show(*filled);
    }
    let last = Adoption { batch: Batch::default(), snapshots: Vec::new(), first, next: None };
    commit(&open_writer(cluster).await?, last).await
}

/// Takes in what the mirror has and the cluster lacks, once [`fill`] has ended and until a check has passed.
///
/// It asks the cluster's index, so it doesn't matter why chunks were left out: a pack was away, or known as damaged, or the
/// fill began in another mirror or at an earlier push.
pub async fn top_up(cluster: &Cluster, mirror: &Mirror, mut show: impl FnMut(Filled)) -> Result<Filled> {
    let mut filled = Filled::default();
    beside_pushes(mirror, async || take_the_rest(cluster, mirror, &mut filled, &mut show).await).await?;
    Ok(filled)
}

async fn take_the_rest(
    cluster: &Cluster,
    mirror: &Mirror,
    filled: &mut Filled,
    mut show: impl FnMut(Filled),
) -> Result<()> {
    let (ledger, site, manifest) = (&cluster.ledger, &mirror.site, mirror.manifest());
    if ledger.refresh_map().await?.level < Level::FOURTH {
        tracing::warn!("below format level 4 a fill can't take what it has left out; see `cairn level`");
        return Ok(());
    }
    inherit(cluster, site, &manifest).await?;
    let copier = Copier::new(cluster, mirror, Pass::TopUp).await?;
    let mut parts = site.rows::<PackRow>(&manifest.packs);
    filled.damaged_packs = 0;
    while let Some(packs) = parts.try_next().await? {
        for packs in packs.chunks(PACKS_A_STEP) {
            let output = open_writer(cluster).await?;
            let batch = copy_packs(&copier, &output, packs, filled).await?;
            let is_news = !batch.packs.is_empty();
            commit(&output, Adoption { batch, snapshots: Vec::new(), first: ObjectId(0), next: None })
                .await?;
            if is_news {
                show(*filled);
            }
        }
    }
    let listed = async || {
        let all = ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
        Result::<_>::Ok(BTreeSet::from_iter(all.into_iter().map(|(snapshot, _)| snapshot.id)))
    };
    let (mut parts, before) = (site.rows::<SnapshotRow>(&manifest.snapshots), listed().await?);
    while let Some(mut rows) = parts.try_next().await? {
        // The ledger passes over those that it has forgotten.
        rows.retain(|row| !before.contains(&row.record.id()));
        copy_records(cluster, rows, ObjectId(0), None).await?;
    }
    filled.snapshots = listed().await?.difference(&before).count() as u64;
    Ok(())
}

/// What the mirror protects, and a fill couldn't take over because the cluster was below level 4. Ask it last, since the level may
/// have risen meanwhile.
pub async fn missed_protections(cluster: &Cluster, mirror: &Mirror) -> Result<BTreeSet<String>> {
    let compare = async || {
        let (site, manifest) = (&mirror.site, mirror.manifest());
        if cluster.ledger.refresh_map().await?.level >= Level::FOURTH {
            return inherit(cluster, site, &manifest).await.map(|()| BTreeSet::new());
        }
        protections_lacked(cluster, site, &manifest, &legacy(cluster, site, &manifest).await?).await
    };
    beside_pushes(mirror, compare).await
}

/// The last that the mirror has heard from the cluster's predecessors.
pub(crate) async fn legacy(cluster: &Cluster, site: &Site, manifest: &Manifest) -> Result<Remnant> {
    site.latest_remnant_for(Some(cluster.ledger.map().await?.ledger), manifest).await
}

/// The `cairn init` of 0.4.0 drops the hosts' own keys, and the cluster would then refuse their backups.
async fn check_has_keys(cluster: &Cluster, site: &Site, manifest: &Manifest) -> Result<()> {
    let (hosts, old) = (cluster.ledger.ask(ListHosts).await?, legacy(cluster, site, manifest).await?.hosts);
    ensure!(
        !hosts.iter().any(|host| old.get(host.id).is_some_and(|original| host.has_lost_keys_of(original))),
        Invalid,
        "an older release of Cairn made this cluster, and left out the keys of the mirror's hosts; upgrade the nodes, \
         empty them, and run this release's `cairn init --mirror`"
    );
    Ok(())
}

async fn inherit(cluster: &Cluster, site: &Site, manifest: &Manifest) -> Result<()> {
    cluster.ledger.submit(Command::Inherit(legacy(cluster, site, manifest).await?.into())).await.map(drop)
}

pub(crate) async fn protections_lacked(
    cluster: &Cluster,
    site: &Site,
    manifest: &Manifest,
    remnant: &Remnant,
) -> Result<BTreeSet<String>> {
    let ledger = &cluster.ledger;
    let (mut parts, mut series) = (site.rows::<SnapshotRow>(&manifest.snapshots), BTreeSet::new());
    while let Some(rows) = parts.try_next().await? {
        series.extend(rows.iter().map(|row| Scope::Job(row.host, row.record.source)));
    }
    let (hosts, (operators, _)) = (ledger.ask(ListHosts).await?, ledger.ask(ListOperators).await?);
    let ((lock, _), retention) = (ledger.ask(GetLock).await?, ledger.ask(GetRetention).await?);
    Ok(remnant.protections_beyond(&hosts, &operators, &lock, &retention, &series))
}

/// `first` and `next` are those of an [`Adoption`], which stands in below level 5. It has no place for a row's host, and lists
/// forgotten snapshots again.
async fn copy_records(
    cluster: &Cluster,
    rows: Vec<SnapshotRow>,
    first: ObjectId,
    next: Option<ObjectId>,
) -> Result<()> {
    let output = open_writer(cluster).await?;
    let store = async |SnapshotRow { record, host, bytes, forgotten }| {
        let stored = Bytes::from(record.encode());
        let object = output.put(ObjectKind::SnapshotRecord, stored.len(), |_| vec![stored.clone()]).await?;
        Result::<_>::Ok(MirroredSnapshot { record, object, bytes, host, forgotten })
    };
    let snapshots: Vec<_> = stream::iter(rows).map(store).buffered(RECORDS_AT_ONCE).try_collect().await?;
    if cluster.ledger.refresh_map().await?.level >= Level::FIFTH {
        return end_step(&output, Command::FillSnapshots { writer: output.lease().writer(), snapshots })
            .await;
    }
    let snapshots = snapshots.into_iter().map(|it| (it.record, it.object, it.bytes)).collect();
    commit(&output, Adoption { batch: Batch::default(), snapshots, first, next }).await
}

#[derive(Clone, Copy, PartialEq)]
enum Pass {
    First,
    TopUp,
}

struct Copier {
    cluster: Cluster,
    site: Site,
    pass: Pass,
    /// By source, the host that is charged for a chunk, and blamed if it is forged.
    uploaders: BTreeMap<u32, HostId>,
}

impl Copier {
    async fn new(cluster: &Cluster, mirror: &Mirror, pass: Pass) -> Result<Arc<Self>> {
        let (mut parts, mut uploaders) = (mirror.site.rows(&mirror.manifest().snapshots), BTreeMap::new());
        let mut note = |source, host| {
            // Writers of two generations may have the same low bits.
            let known = uploaders.entry(source).or_insert(host);
            *known = if *known == host { host } else { WriterPacks::UNKNOWN_HOST };
        };
        while let Some(rows) = parts.try_next().await? {
            for SnapshotRow { record, host, .. } in rows {
                note(record.writer.0 as u32, host);
            }
        }
        for (host, sources) in mirror.site.uploaders(&mirror.manifest()).await? {
            sources.into_iter().for_each(|source| note(source, host));
        }
        Ok(Arc::new(Self { cluster: cluster.clone(), site: mirror.site.clone(), pass, uploaders }))
    }
}

async fn copy_packs(
    copier: &Arc<Copier>,
    output: &ObjectWriter,
    packs: &[PackRow],
    filled: &mut Filled,
) -> Result<Batch> {
    let copy = |&pack| copier.cluster.env.spawn(copy_pack(copier.clone(), output.clone(), pack));
    let mut copies = stream::iter(packs).map(copy).buffer_unordered(PACKS_AT_ONCE);
    let (mut batch, mut entries, mut charges) = (Batch::default(), Vec::new(), Vec::new());
    while let Some(copied) = copies.try_next().await? {
        filled.damaged_packs += u64::from(copied.is_none());
        for Copied { pack, listed, bytes_by_origin } in copied.unwrap_or_default() {
            charges.extend(bytes_by_origin.into_iter().map(|(host, bytes)| (pack.id, host, bytes)));
            filled.bytes += u64::from(pack.len);
            batch.packs.push(pack);
            entries.extend(listed);
        }
    }
    let ledger = &copier.cluster.ledger;
    if !charges.is_empty() && ledger.map().await?.level >= Level::FOURTH {
        ledger.submit(Command::Charge(charges)).await?;
    }
    batch.segments = cairn_index::write_segments(output, entries, IdRange::ALL).await?;
    Ok(batch)
}

async fn open_writer(cluster: &Cluster) -> Result<ObjectWriter> {
    Ok(ObjectWriter::new(&cluster.objects, &Lease::open(&cluster.ledger, Role::Maintenance).await?, None))
}

async fn commit(output: &ObjectWriter, adoption: Adoption) -> Result<()> {
    end_step(output, Command::Fill { writer: output.lease().writer(), adoption }).await
}

async fn end_step(output: &ObjectWriter, command: Command) -> Result<()> {
    let lease = output.lease();
    lease.ledger().submit(command).await?;
    lease.ledger().env().step("mirror.filled").await;
    lease.close().await
}

struct Copied {
    pack: ObjectRef,
    listed: Vec<Entry>,
    bytes_by_origin: BTreeMap<HostId, u32>,
}

/// The cluster's packs that it has become, unless it is damaged.
async fn copy_pack(copier: Arc<Copier>, output: ObjectWriter, row: PackRow) -> Result<Option<Vec<Copied>>> {
    let Copier { ref cluster, ref site, pass, ref uploaders } = *copier;
    // It may hold a forged chunk under a sound hash, so it gives only what no other pack has.
    if pass == Pass::First && row.condition == Condition::Damaged && row.unneeded.is_some() {
        return Ok(None);
    }
    let mut lacking = None;
    if pass == Pass::TopUp {
        let Some(listed) = unless_damaged(site.read_pack_header(row.object(), SHORT_TAIL_BYTES).await)?
        else {
            return Ok(None);
        };
        let ids: Vec<_> = listed.iter().map(|listed| listed.entry.chunk).collect();
        let places = cluster.index.locate(cluster.ledger.position(), &ids).await?;
        let absent = ids.into_iter().zip(places).filter(|(_, places)| places.is_empty()).map(|(id, _)| id);
        if lacking.insert(BTreeSet::from_iter(absent)).is_empty() {
            return Ok(Some(Vec::new()));
        }
    }
    let read = site.read(row.name(), row.len).await;
    let Some((mut listed, body)) =
        unless_damaged(read.and_then(|body| Ok((decode_header(row.object(), &body)?, body))))?
    else {
        return Ok(None);
    };
    // A sound pack goes whole, since the cluster's copy of one of its chunks may be a forged one.
    if let Some(lacking) = lacking.filter(|_| row.condition == Condition::Damaged) {
        listed.retain(|listed| lacking.contains(&listed.entry.chunk));
    }
    // Trees get packs of their own, which are closed to other hosts.
    let holds_tree =
        |listed: &Listed| cairn_format::chunk::is_tree(&body[listed.entry.place.offset as usize..]);
    let (trees, data): (Vec<_>, Vec<_>) = listed.into_iter().partition(holds_tree);
    let (mut copied, mut listed) = (Vec::new(), data.into_iter().chain(trees).peekable());
    while let Some(are_trees) = listed.peek().map(holds_tree) {
        let mut builder = PackBuilder::default();
        while builder.len() < TARGET_BYTES
            && let Some(Listed { entry: Entry { chunk, place }, origin: HostId(source) }) =
                listed.next_if(|listed| holds_tree(listed) == are_trees)
        {
            let host =
                uploaders.get(&source).copied().or(host_in(source)).unwrap_or(WriterPacks::UNKNOWN_HOST);
            builder.push(chunk, &body[place.offset as usize..place.range().end as usize], host);
        }
        let (object, pack) = output.put_pack(builder).await?;
        copied.push(Copied {
            pack: object,
            listed: pack.entries(object).collect(),
            bytes_by_origin: pack.bytes_by_origin(),
        });
    }
    Ok(Some(copied))
}

fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if is_damage(&error) => {
            tracing::warn!(%error, "a pack of the mirror is left out");
            Ok(None)
        }
        read => read.map(Some),
    }
}
