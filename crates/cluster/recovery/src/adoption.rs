//! Listing, in the new ledger, every pack and snapshot that can still be read. It goes through the objects in
//! the order of their ids, and the ledger remembers how far it has come.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_core::{
    Context, Entry, Error, ErrorCode, ErrorKind, IdRange, ObjectId, ObjectKind, ObjectRef, Result,
};
use cairn_env::Backoff;
use cairn_format::{
    pack::{self, PackBuilder},
    snapshot::SnapshotRecord,
};
use cairn_ledger::{
    Adoption, Batch, Command, LOST_LEDGER_HOLD, LOST_SNAPSHOTS_HOLD, Lineage, Recovery, Role,
    keeping::GetRetention, queries::GetRecovery,
};
use cairn_ledger_client::Lease;
use cairn_reader::Cluster;
use cairn_store_client::{ObjectWriter, SMALL_OBJECT_BYTES, Scrutiny, ShardHeader};
use futures::{StreamExt, future::try_join_all, stream};
use tokio::time::sleep;

use super::survey::{ListShards, PAGE_SHARDS};

/// Pages grow from this size, so that progress and trouble both show at once.
const FIRST_PAGE_SHARDS: usize = 4;
const READS_AT_ONCE: usize = 64;
/// About 60 MB of entries.
const ENTRIES_PER_ADOPTION: usize = 1 << 20;
/// Keeps a command to a few MB as a rule.
const RECORD_BYTES_PER_ADOPTION: usize = 4 << 20;
/// Nodes have just restarted, and take a while to serve.
const ATTEMPTS: u32 = 8;
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(15));
/// A node notices within this time that a disk has died.
const DISK_FAULT_NOTICE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default)]
pub struct Adopted {
    pub packs: u64,
    pub snapshots: u64,
    /// Objects of which too little is left. Some were never whole.
    pub unreadable: u64,
}

enum Find {
    Pack(Vec<Entry>),
    Snapshot(SnapshotRecord),
    Unreadable,
    /// A record of which no copy passes its checksums.
    LostRecord,
}

/// Finishes the adoption, if one is under way. The figures are of this call alone. `size_of` gives the
/// size of a snapshot's files, which only a key reveals, or `None` if the record doesn't open.
pub async fn adopt(
    cluster: &Cluster,
    size_of: impl Fn(&SnapshotRecord) -> Option<u64>,
    mut show: impl FnMut(Adopted),
) -> Result<Adopted> {
    let lease = Lease::open(&cluster.ledger, Role::Maintenance).await?;
    let output = ObjectWriter::new(&cluster.objects, &lease, None);
    let (mut adopted, mut count, mut doubted_page) = (Adopted::default(), FIRST_PAGE_SHARDS, None);
    while let Some((lineage, Recovery::Adopting { next: first })) = cluster.ledger.ask(GetRecovery).await? {
        let (mut objects, mut next) = list(cluster, &lineage, ListShards { first, count }).await?;
        let can_grow = count < PAGE_SHARDS;
        count = PAGE_SHARDS.min(count * 4);
        // A pack is charged only if its host is known by then, and a backup's record follows its packs.
        match next.map(|next| ObjectId::new(next.writer(), 0)) {
            Some(whole) if whole > first => next = Some(whole),
            Some(_) if can_grow => continue,
            _ => {}
        }
        objects.retain(|(_, object)| next.is_none_or(|next| object.id < next));
        let (unreadable_before, mut has_lost_record) = (adopted.unreadable, false);
        let (mut packs, mut entries, mut snapshots, mut record_bytes) =
            (Vec::new(), Vec::new(), Vec::new(), 0);
        let finds =
            stream::iter(objects).map(async |(kind, object)| (object, read(cluster, kind, object).await));
        let mut finds = std::pin::pin!(finds.buffered(READS_AT_ONCE));
        while let Some((object, find)) = finds.next().await {
            let is_namesake = packs.last().is_some_and(|last: &ObjectRef| last.id == object.id);
            let is_full = entries.len() >= ENTRIES_PER_ADOPTION || record_bytes >= RECORD_BYTES_PER_ADOPTION;
            if is_full && !is_namesake {
                next = Some(object.id);
                break;
            }
            match find? {
                Find::Pack(_) if is_namesake => match copy_namesake(cluster, &output, object).await? {
                    true => adopted.packs += 1,
                    false => adopted.unreadable += 1,
                },
                Find::Pack(listed) => {
                    packs.push(object);
                    entries.extend(listed);
                }
                Find::Snapshot(record) => match size_of(&record) {
                    // The ledger believes what a record says of its host, and any host can store a record that it never commits.
                    None if record.owner().is_some() => adopted.unreadable += 1,
                    bytes => {
                        record_bytes += record.sealed.len();
                        snapshots.push((record, object, bytes.unwrap_or(0)));
                    }
                },
                Find::Unreadable => adopted.unreadable += 1,
                Find::LostRecord => (adopted.unreadable, has_lost_record) = (adopted.unreadable + 1, true),
            }
        }
        // What can't be read is given up for good. If a disk has just dropped off, the second listing fails.
        if adopted.unreadable > unreadable_before && doubted_page.replace(first) != Some(first) {
            adopted.unreadable = unreadable_before;
            sleep(DISK_FAULT_NOTICE).await;
            continue;
        }
        if has_lost_record {
            note_lost_record(cluster).await?;
        }
        adopted.packs += packs.len() as u64;
        adopted.snapshots += snapshots.len() as u64;
        let batch =
            Batch { packs, segments: cairn_index::write_segments(&output, entries, IdRange::ALL).await? };
        let adoption = Adoption { batch, snapshots, first, next };
        cluster.ledger.submit(Command::Adopt { writer: lease.writer(), adoption }).await?;
        cluster.env.step("recovery.adopted").await;
        show(adopted);
    }
    lease.close().await?;
    crate::holding::hold_recalled_hosts(&cluster.ledger).await?;
    Ok(adopted)
}

/// It may have been a confirmed snapshot's, unless the plan has shown that it knows them all. The note outlasts this run.
async fn note_lost_record(Cluster { ledger, .. }: &Cluster) -> Result<()> {
    if ledger.ask(GetRetention).await?.holds.0.contains_key(LOST_LEDGER_HOLD) {
        ledger
            .submit(Command::AddHold { name: LOST_SNAPSHOTS_HOLD.into(), host: None, snapshots: Vec::new() })
            .await?;
    }
    Ok(())
}

/// A host that went back in time may have given two packs one name, which only one can keep (rule 26). Nothing says which of them
/// snapshots rely on, so the other's chunks are stored anew. Says whether they could be read.
async fn copy_namesake(cluster: &Cluster, output: &ObjectWriter, pack: ObjectRef) -> Result<bool> {
    let read = async || {
        let compared =
            cluster.objects.read_compared(pack, &(0..pack.len).into(), Scrutiny::AllShards).await?;
        let bytes = compared.bytes.get(0..pack.len);
        Ok(PackBuilder::copying(&pack::decode_whole(pack, &bytes)?, &bytes, None))
    };
    let builder = match BACKOFF.retry(ATTEMPTS, read).await {
        Ok(builder) if !builder.is_empty() => builder,
        Err(error) if !gives_up(ObjectKind::Pack, &error) => return Err(error),
        _ => return Ok(false),
    };
    let (stored, copy) = output.put_pack(builder).await?;
    let segments = cairn_index::write_segments(output, copy.entries(stored).collect(), IdRange::ALL).await?;
    let (writer, batch) = (output.lease().writer(), Batch { packs: vec![stored], segments });
    cluster.ledger.submit(Command::Checkpoint { writer, batch, acknowledge: None }).await.map(|_| true)
}

/// Allows deletion again, once a check has passed, and says whether it did. While many nodes are away the cluster works, but keeps
/// the shards that only they could account for. `explain` is then told so.
pub async fn end(cluster: &Cluster, explain: impl FnOnce(String)) -> Result<bool> {
    match cluster.ledger.submit(Command::EndRecovery).await {
        Err(refusal) if refusal.code == ErrorCode::Held => {
            explain(refusal.message);
            Ok(false)
        }
        Err(error) => Err(error),
        Ok(_) if has_doubting_hold(cluster).await? => {
            cluster.ledger.submit(Command::ReleaseHold(LOST_SNAPSHOTS_HOLD.into())).await.map(|_| true)
        }
        Ok(_) => Ok(true),
    }
}

/// Whether the recovery that is under way has found that snapshots may be missing, in its plan or in its adoption.
pub async fn may_lack_snapshots(cluster: &Cluster) -> Result<bool> {
    let recovery = cluster.ledger.ask(GetRecovery).await?;
    Ok(recovery.is_some_and(|(lineage, _)| lineage.may_lack_snapshots) || has_doubting_hold(cluster).await?)
}

async fn has_doubting_hold(Cluster { ledger, .. }: &Cluster) -> Result<bool> {
    Ok(ledger.ask(GetRetention).await?.holds.note_lost_snapshots())
}

/// The next packs and snapshot records that have shards enough, and where the ones after them start.
async fn list(
    cluster: &Cluster,
    lineage: &Lineage,
    page: ListShards,
) -> Result<(Vec<(ObjectKind, ObjectRef)>, Option<ObjectId>)> {
    let map = cluster.ledger.map().await?;
    // Every node that the groups were drawn from must answer, or its snapshots would be passed over unnoticed.
    let witnesses = map.members().filter(|node| lineage.witnesses.contains(&node.id));
    let pages = try_join_all(witnesses.map(async |node| {
        let listed = BACKOFF.retry(ATTEMPTS, async || cluster.env.call(&node.endpoint(), &page).await).await;
        listed.context(|| format!("node {} must be up, or else use --anew", node.spec.name))
    }))
    .await?;
    let next = pages.iter().filter_map(|listed| listed.get(page.count - 1)).map(|last| last.object.id).min();
    let next = next.filter(|next| lineage.has_inherited(next.writer()));
    let mut slots: BTreeMap<_, BTreeSet<u8>> = BTreeMap::new();
    for ShardHeader { object, kind, code, slot, .. } in pages.into_iter().flatten().filter(|header| {
        next.is_none_or(|next| header.object.id < next)
            && header.kind != ObjectKind::Segment
            && lineage.has_inherited(header.object.id.writer())
            && (header.ledger == map.ledger || lineage.predecessors.contains(&header.ledger))
            && map.group(header.object.group).is_some_and(|group| group.data_shards == header.code.data)
    }) {
        slots.entry((object, kind, code.data)).or_default().insert(slot);
    }
    slots.retain(|&(.., needed), slots| slots.len() >= needed.into());
    let mut objects = Vec::from_iter(slots);
    // Of two packs with one name, the first keeps it. One that was acknowledged had all its shards.
    objects.sort_by_key(|((object, ..), slots)| {
        let width = map.group(object.group).map_or(0, |group| group.slots.len());
        (object.id, width.saturating_sub(slots.len()))
    });
    Ok((objects.into_iter().map(|((object, kind, _), _)| (kind, object)).collect(), next))
}

async fn read(cluster: &Cluster, kind: ObjectKind, object: ObjectRef) -> Result<Find> {
    let attempt = async || {
        if kind == ObjectKind::Pack {
            let listed = cluster.objects.read_pack_header(object).await?;
            return Ok(Find::Pack(listed.iter().map(|listed| listed.entry).collect()));
        }
        match SnapshotRecord::decode(&cluster.objects.read(object, 0..object.len).await?) {
            // It was stored like that, so it was never committed.
            Err(error) if gives_up(kind, &error) => Ok(Find::Unreadable),
            decoded => decoded.map(Find::Snapshot),
        }
    };
    // A fill from a mirror stores the records of earlier generations, and a change of the code those of earlier writers.
    let may_have_stored = |writer| {
        writer == object.id.writer()
            || Lineage::is_earlier(writer, object.id.writer())
            || (writer < object.id.writer() && object.len as usize > SMALL_OBJECT_BYTES)
    };
    match BACKOFF.retry(ATTEMPTS, attempt).await {
        Ok(Find::Snapshot(record)) if !may_have_stored(record.revised_by().unwrap_or(record.writer)) => {
            Ok(Find::Unreadable)
        }
        Err(error) if gives_up(kind, &error) => {
            Ok(if kind == ObjectKind::Pack { Find::Unreadable } else { Find::LostRecord })
        }
        found => found,
    }
}

fn gives_up(kind: ObjectKind, error: &Error) -> bool {
    match error.kind {
        ErrorKind::NotFound | ErrorKind::Corrupt | ErrorKind::Invalid => true,
        // If a snapshot needs this pack, the check will say so. Nothing would notice a missing snapshot.
        ErrorKind::Unavailable => kind == ObjectKind::Pack,
        _ => false,
    }
}
