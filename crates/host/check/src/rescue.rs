//! Saving the sound chunks of rejected packs.
//!
//! The cluster neither mends nor copies such a pack, since a node can't tell which of its bytes are right. The admin's
//! check can, and stores again what snapshots need. Only those that need a wrong chunk then stay damaged.

use std::collections::HashSet;

use bytes::Bytes;
use cairn_core::{ErrorKind, HostId, IdRange, Result};
use cairn_format::pack::PackBuilder;
use cairn_ledger::{Batch, Command, PackSet, Role};
use cairn_ledger_client::Lease;
use cairn_store_client::ObjectWriter;

use super::{
    chunk_set::ChunkSet,
    context::Check,
    records::{Sets, StoredCopy, fingerprint, pages},
};

/// `wrong` has the packs that are about to be rejected. The chunks that are safe again go to `saved`.
pub async fn rescue(check: &Check<'_>, sets: &mut Sets, wrong: &PackSet, saved: &mut ChunkSet) -> Result<()> {
    if !wrong.is_empty() {
        for page in pages(&mut sets.copies) {
            let mut copies = page?;
            copies.retain(|copy| wrong.contains(&copy.pack().id) && copy.need.reference().is_some());
            sets.rejected.add(&copies)?;
        }
    }
    let mut output = None;
    'packs: for page in pages(&mut sets.rejected) {
        for copies in page?.chunk_by(|a, b| a.pack() == b.pack()) {
            match save(check, &mut output, copies).await {
                Ok(chunks) => saved.add(&chunks)?,
                Err(error) => {
                    tracing::warn!(%error, "can't store the sound chunks of a bad pack again; check again");
                    break 'packs;
                }
            }
        }
    }
    if let Some(output) = output {
        output.lease().close().await?;
    }
    Ok(())
}

/// The copies are all in one pack. The writer is opened for the first chunk that is sound.
async fn save(
    check: &Check<'_>,
    output: &mut Option<ObjectWriter>,
    copies: &[StoredCopy],
) -> Result<Vec<u64>> {
    let (cluster, source) = (check.cluster, copies[0].pack());
    let (needs, keys) = (Vec::from_iter(copies.iter().map(|copy| copy.need)), check.keys.clone());
    let ids = Vec::from_iter(needs.iter().map(|need| need.id()));
    let verify = move |number: usize, stored: Bytes| needs[number].verify(&keys, &stored).map(|()| stored);
    let outcomes = check.reader.read_with(&ids, verify).await?;

    let uploader = check.view.packs.of_writer(source.id.writer()).and_then(|packs| packs.host);
    let listed = match uploader {
        Some(_) => Vec::new(),
        None => cluster.objects.read_pack_header(source).await.unwrap_or_default(),
    };
    let (mut pack, mut saved, mut pushed) = (PackBuilder::default(), Vec::new(), HashSet::new());
    for (copy, outcome) in copies.iter().zip(outcomes) {
        let (Some(reference), Ok(stored)) = (copy.need.reference(), outcome) else { continue };
        if pushed.insert(reference.id) {
            let at = listed.binary_search_by_key(&copy.entry().place, |listed| listed.entry.place);
            let origin = uploader.or(at.ok().map(|at| listed[at].origin));
            pack.push(reference.id, &stored, origin.unwrap_or(HostId(0)));
        }
        saved.push(fingerprint(&reference));
    }
    if pack.is_empty() {
        return Ok(saved);
    }

    let output = match output {
        Some(output) => output,
        None => {
            let lease = Lease::open(&cluster.ledger, Role::Maintenance).await?;
            output.insert(ObjectWriter::new(&cluster.objects, &lease, None))
        }
    };
    let (stored, pack) = output.put_pack(pack).await?;
    let segments = cairn_index::write_segments(output, pack.entries(stored).collect(), IdRange::ALL).await?;
    let charges = pack.bytes_by_origin().into_iter().map(|(host, bytes)| (stored.id, host, bytes));
    match cluster.ledger.submit(Command::Charge(charges.collect())).await {
        // Under a lock only nodes may charge a host.
        Err(error) if error.is(ErrorKind::Denied) => {}
        outcome => drop(outcome?),
    }
    let (writer, batch) = (output.lease().writer(), Batch { packs: vec![stored], segments });
    cluster.ledger.submit(Command::Checkpoint { writer, batch, acknowledge: None }).await.map(|_| saved)
}
