//! Taking what crashed backups uploaded through a change to a narrower code.
//!
//! The change can't end beside such packs, and a drain or a rack's redundancy may be waiting for that. Yet they are in
//! grace. So they are copied whole, the copies get their grace, and the round that follows takes the originals.

use std::time::Duration;

use cairn_core::{ErrorKind, GroupId, HostId, IdRange, ObjectId, ObjectRef, Result, ensure};
use cairn_format::pack::{self, Pack, PackBuilder};
use cairn_ledger::{Batch, Command, Ledger, Replica, Role};
use cairn_ledger_client::Lease;
use cairn_reader::Cluster;
use cairn_store_client::{ObjectWriter, Redundancy, Scrutiny};
use cairn_upkeep::{clock::agreed_time, recoding::has_room_for};
use futures::{StreamExt, TryStreamExt, stream};

use super::grace;

/// The nodes' room is looked at again after this many packs.
const PACKS_A_COMMIT: usize = 16;
const PACKS_AT_ONCE: usize = 4;

type Packs = Vec<(ObjectId, GroupId)>;

/// What can't be copied now keeps its grace, and waits for a later round.
pub async fn recode(cluster: &Cluster, replica: &Replica, grace: Duration) -> Result<()> {
    let ledger = replica.read().clone();
    if !ledger.map().is_recoding {
        return Ok(());
    }
    let now = agreed_time(&cluster.ledger).await?;
    let find = move || {
        let (map, packs) = (ledger.map(), ledger.packs());
        let is_due = |&(pack, group): &(ObjectId, GroupId)| {
            map.group(group).is_some_and(|group| group.is_too_wide(map.settings.code))
                && !packs.is_withdrawn(pack)
        };
        let writers = grace::spared_writers(&ledger, now, grace).into_iter();
        let due = writers.map(|writer| Packs::from_iter(packs.written_by(writer).filter(is_due)));
        Vec::from_iter(due.filter(|packs| !packs.is_empty()))
    };
    for packs in cluster.env.compute(find).await {
        if let Err(error) = recode_writer(cluster, replica, &packs).await {
            let writer = packs[0].0.writer();
            tracing::warn!(%error, %writer, "can't yet store an unfinished backup under the new code");
        }
    }
    Ok(())
}

async fn recode_writer(cluster: &Cluster, replica: &Replica, packs: &[(ObjectId, GroupId)]) -> Result<()> {
    let lease = Lease::open(&cluster.ledger, Role::Maintenance).await?;
    let output = ObjectWriter::new(&cluster.objects, &lease, None);
    let copying = async {
        for lot in packs.chunks(PACKS_A_COMMIT) {
            let ledger = replica.read().clone();
            ensure!(
                has_room_for(&ledger, ledger.settings().code),
                Full,
                "too few nodes are up and have room"
            );
            recode_lot(cluster, &ledger, &output, lot).await?;
        }
        Ok(())
    };
    let outcome = copying.await;
    outcome.and(lease.close().await)
}

async fn recode_lot(
    cluster: &Cluster,
    ledger: &Ledger,
    output: &ObjectWriter,
    lot: &[(ObjectId, GroupId)],
) -> Result<()> {
    let states = cluster.objects.survey(lot, false).await?;
    let copies = lot.iter().zip(states).map(|(&(pack, _), state)| copy(cluster, ledger, output, pack, state));
    let copies: Vec<_> = stream::iter(Vec::from_iter(copies)).buffered(PACKS_AT_ONCE).try_collect().await?;
    let (mut packs, mut entries, mut charges) = (Vec::new(), Vec::new(), Vec::new());
    for (stored, pack) in copies.into_iter().flatten() {
        packs.push(stored);
        entries.extend(pack.entries(stored));
        charges.extend(pack.bytes_by_origin().into_iter().map(|(host, bytes)| (stored.id, host, bytes)));
    }
    let batch = Batch { packs, segments: cairn_index::write_segments(output, entries, IdRange::ALL).await? };
    let (copier, originals) = (output.lease().writer(), lot.iter().map(|&(pack, _)| pack).collect());
    cluster.ledger.submit(Command::Charge(charges)).await?;
    cluster.ledger.submit(Command::Checkpoint { writer: copier, batch, acknowledge: None }).await?;
    cluster.ledger.submit(Command::HandOnGrace { copier, originals }).await.map(drop)
}

/// `None` if no backup could reuse the pack either.
async fn copy(
    cluster: &Cluster,
    ledger: &Ledger,
    output: &ObjectWriter,
    id: ObjectId,
    state: Redundancy,
) -> Result<Option<(ObjectRef, Pack)>> {
    if !ledger.packs().is_sound(id) || state.is_gone() {
        return Ok(None);
    }
    let header = state.header.ok_or_else(|| cairn_core::error!(Unavailable, "pack {id} is out of reach"))?;
    let host = ledger.packs().of_writer(id.writer()).and_then(|packs| packs.host);
    match read(cluster, header.object, host).await {
        Ok(pack) if pack.is_empty() => Ok(None),
        Ok(pack) => output.put_pack(pack).await.map(Some),
        Err(error) if matches!(error.kind, ErrorKind::Corrupt | ErrorKind::Invalid) => {
            tracing::warn!(%error, pack = %id, "can't copy a pack of an unfinished backup");
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

/// Rule 27: a copy would bury a wrong data shard under new parity.
async fn read(cluster: &Cluster, pack: ObjectRef, host: Option<HostId>) -> Result<PackBuilder> {
    let compared = cluster.objects.read_compared(pack, &(0..pack.len).into(), Scrutiny::OneSpare).await?;
    let bytes = compared.bytes.get(0..pack.len);
    let listed = cluster.ledger.judge_newer(pack::decode_whole(pack, &bytes)).await?;
    Ok(PackBuilder::copying(&listed, &bytes, host))
}
