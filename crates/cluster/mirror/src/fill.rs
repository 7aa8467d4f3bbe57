//! Copying a mirror into a cluster that was made for it. The packs go in the order of their ids, and the ledger remembers
//! how far that has come. The snapshots go last. The mirror's index isn't needed.

use bytes::Bytes;
use cairn_client::Cluster;
use cairn_core::{Entry, HostId, IdRange, Level, ObjectId, ObjectKind, ObjectRef, Result, ensure};
use cairn_format::pack::{PackBuilder, TARGET_BYTES, decode_header};
use cairn_ledger::{
    Adoption, Batch, Command, Lease, Recovery, Role,
    queries::{GetMirroring, GetRecovery},
};
use cairn_store::ObjectWriter;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Condition, Mirror, PackRow, Site, SnapshotRow, manifest::is_damage};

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

/// Finishes the fill, if one is under way.
pub async fn fill(cluster: &Cluster, mirror: &Mirror, mut show: impl FnMut(Filled)) -> Result<Filled> {
    let (ledger, site, manifest, mut filled) =
        (&cluster.ledger, &mirror.site, mirror.manifest(), Filled::default());
    let (recovery, (mirroring, _)) = (ledger.ask(GetRecovery).await?, ledger.ask(GetMirroring).await?);
    ensure!(
        recovery.as_ref().is_some_and(|(lineage, _)| lineage.predecessors.contains(&manifest.ledger)),
        Invalid,
        "this cluster doesn't wait to be filled from that mirror; make one that does with `cairn init --mirror`"
    );
    ensure!(
        manifest.client_level <= Level::NEWEST,
        Newer,
        "a later release wrote this mirror; upgrade Cairn"
    );
    let Some((_, Recovery::Adopting { next: mut first })) = recovery.filter(|_| mirroring.awaits_fill) else {
        return Ok(filled);
    };
    // The old cluster may have revoked, locked and pushed since `cairn init --mirror` read its hosts and settings.
    ledger.submit(Command::Inherit(site.remnant(&manifest).await?.into())).await?;
    let mut parts = site.rows::<PackRow>(&manifest.packs);
    while let Some(mut packs) = parts.try_next().await? {
        packs.retain(|pack| pack.id >= first);
        for packs in packs.chunks(PACKS_A_STEP) {
            let output = open_writer(cluster).await?;
            let copy = |&pack| cluster.env.spawn(copy_pack(site.clone(), output.clone(), pack));
            let mut copies = stream::iter(packs).map(copy).buffer_unordered(PACKS_AT_ONCE);
            let (mut batch, mut entries) = (Batch::default(), Vec::new());
            while let Some(copied) = copies.try_next().await? {
                filled.damaged_packs += u64::from(copied.is_empty());
                for (pack, listed) in copied {
                    filled.bytes += u64::from(pack.len);
                    batch.packs.push(pack);
                    entries.extend(listed);
                }
            }
            batch.segments = cairn_index::write_segments(&output, entries, IdRange::ALL).await?;
            let next = ObjectId(packs[packs.len() - 1].id.0.saturating_add(1));
            commit(&output, Adoption { batch, snapshots: Vec::new(), first, next: Some(next) }).await?;
            first = next;
            show(filled);
        }
    }
    let mut parts = site.rows::<SnapshotRow>(&manifest.snapshots);
    while let Some(rows) = parts.try_next().await? {
        let output = open_writer(cluster).await?;
        let store = async |SnapshotRow { record, bytes, .. }| {
            let stored = Bytes::from(record.encode());
            let object =
                output.put(ObjectKind::SnapshotRecord, stored.len(), |_| vec![stored.clone()]).await?;
            Result::<_>::Ok((record, object, bytes))
        };
        let snapshots: Vec<_> = stream::iter(rows).map(store).buffered(RECORDS_AT_ONCE).try_collect().await?;
        filled.snapshots += snapshots.len() as u64;
        commit(&output, Adoption { batch: Batch::default(), snapshots, first, next: Some(first) }).await?;
        show(filled);
    }
    let last = Adoption { batch: Batch::default(), snapshots: Vec::new(), first, next: None };
    commit(&open_writer(cluster).await?, last).await?;
    Ok(filled)
}

async fn open_writer(cluster: &Cluster) -> Result<ObjectWriter> {
    Ok(ObjectWriter::new(&cluster.objects, &Lease::open(&cluster.ledger, Role::Maintenance).await?, None))
}

async fn commit(output: &ObjectWriter, adoption: Adoption) -> Result<()> {
    let lease = output.lease();
    lease.ledger().submit(Command::Fill { writer: lease.writer(), adoption }).await?;
    lease.ledger().env().step("mirror.filled").await;
    lease.close().await
}

/// The cluster's packs that it has become. There is none if it is damaged.
async fn copy_pack(site: Site, output: ObjectWriter, row: PackRow) -> Result<Vec<(ObjectRef, Vec<Entry>)>> {
    // It may hold a forged chunk under a sound hash, and what was needed of it has been sent again.
    if row.condition == Condition::Damaged && row.unneeded.is_some() {
        return Ok(Vec::new());
    }
    let read = site.read(row.name(), row.len).await;
    let (listed, body) = match read.and_then(|body| Ok((decode_header(row.object(), &body)?, body))) {
        Err(error) if is_damage(&error) => {
            tracing::warn!(%error, "a pack of the mirror is left out");
            return Ok(Vec::new());
        }
        read => read?,
    };
    let (mut copied, mut listed) = (Vec::new(), listed.into_iter().peekable());
    while listed.peek().is_some() {
        let mut builder = PackBuilder::default();
        while builder.len() < TARGET_BYTES
            && let Some(Entry { chunk, place }) = listed.next().map(|listed| listed.entry)
        {
            builder.push(chunk, &body[place.offset as usize..place.range().end as usize], HostId(0));
        }
        let (object, pack) = output.put_pack(builder).await?;
        copied.push((object, pack.entries(object).collect()));
    }
    Ok(copied)
}
