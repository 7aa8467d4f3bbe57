//! Turning packs of the mirror into packs of the cluster.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cairn_core::{Entry, ErrorKind, HostId, IdRange, ObjectId, ObjectRef, Result};
use cairn_format::pack::{Listed, PackBuilder, TARGET_BYTES, decode_header};
use cairn_ledger::{Batch, Command, Role, WriterPacks};
use cairn_ledger_client::Lease;
use cairn_reader::Cluster;
use cairn_store_client::ObjectWriter;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::{
    Condition, Kind, Mirror, PackRow, Site, SnapshotRow, index::host_in, manifest::is_damage,
    site::SHORT_TAIL_BYTES,
};

const PACKS_AT_ONCE: usize = 4;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Pass {
    First,
    /// Only packs that have a chunk which the index lacks are copied.
    TopUp,
}

pub(super) struct Copier {
    cluster: Cluster,
    site: Site,
    pass: Pass,
    /// By source, the host that is charged for a chunk, and blamed if it is forged.
    uploaders: BTreeMap<u32, HostId>,
}

impl Copier {
    pub(super) async fn new(cluster: &Cluster, mirror: &Mirror, pass: Pass) -> Result<Arc<Self>> {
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

/// Returns the copies, and the packs that were left out as damaged.
pub(super) async fn copy_packs(
    copier: &Arc<Copier>,
    output: &ObjectWriter,
    packs: &[PackRow],
) -> Result<(Batch, Vec<ObjectId>)> {
    let copy = |pack: PackRow| {
        copier
            .cluster
            .env
            .spawn(copy_pack(copier.clone(), output.clone(), pack).map_ok(move |copied| (pack.id, copied)))
    };
    let mut damaged = Vec::new();
    let mut copies = stream::iter(packs.to_vec()).map(copy).buffer_unordered(PACKS_AT_ONCE);
    let (mut batch, mut entries, mut charges) = (Batch::default(), Vec::new(), Vec::new());
    while let Some((source, copied)) = copies.try_next().await? {
        damaged.extend(copied.is_none().then_some(source));
        for Copied { pack, listed, bytes_by_origin } in copied.unwrap_or_default() {
            charges.extend(bytes_by_origin.into_iter().map(|(host, bytes)| (pack.id, host, bytes)));
            batch.packs.push(pack);
            entries.extend(listed);
        }
    }
    let ledger = &copier.cluster.ledger;
    if !charges.is_empty() {
        ledger.submit(Command::Charge(charges)).await?;
    }
    batch.segments = cairn_index::write_segments(output, entries, IdRange::ALL).await?;
    Ok((batch, damaged))
}

pub(super) fn bytes_of(batch: &Batch) -> u64 {
    batch.packs.iter().map(|pack| u64::from(pack.len)).sum()
}

pub(super) async fn open_writer(cluster: &Cluster) -> Result<ObjectWriter> {
    Ok(ObjectWriter::new(&cluster.objects, &Lease::open(&cluster.ledger, Role::Maintenance).await?, None))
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
    // A push would go on relying on it. One that is missing it notices by itself.
    if read.as_ref().is_err_and(|error| error.is(ErrorKind::Corrupt))
        && let Err(error) = site.suspect(Kind::Pack, row.id).await
    {
        cluster.ledger.submit(Command::NoteRottenInMirror(row.id)).await?;
        tracing::warn!(%error, "can't note a damaged pack in the mirror; `cairn check --mirror --read-data` does that");
    }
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
