//! The rest of the [`History`], written to a running cluster: the index of its planted packs, its trees and its snapshots.
//!
//! The data chunks are made up, so `cairn check` can't read these snapshots.

use std::{collections::HashMap, sync::Arc};

use anyhow::{Result, ensure};
use bytes::Bytes;
use cairn_client::{ChunkReader, Cluster};
use cairn_core::{Entry, HostId, ObjectKind, ObjectRef, Place, WriterId};
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::Key,
    pack::PackBuilder,
    snapshot::{Details, SnapshotRecord},
};
use cairn_ledger::{Batch, Command, Ledger, Reliance, Role, queries::GetPosition};
use cairn_ledger_client::Lease;
use cairn_store_client::ObjectWriter;

use super::history::{CHUNKS_A_PACK, Folder, History, is_in_version, stored};
use crate::{
    index::{id_of, write_index},
    round::KEYS,
};

const CHUNKS_A_LEAF: usize = 144;

/// `planned` is the ledger that the nodes were planted with.
pub async fn index(store: &Cluster, history: History, planned: Arc<Ledger>, part: (u64, u64)) -> Result<()> {
    let (pack_len, len) = (history.pack(history.pack_of(0)).len() as u32, stored(0).len() as u32);
    let entry = move |chunk| {
        let id = history.pack_of(chunk);
        let pack =
            ObjectRef { id, group: planned.packs().group_of(id).expect("it is of this plan"), len: pack_len };
        Entry {
            chunk: id_of(chunk),
            place: Place { pack, offset: (chunk % CHUNKS_A_PACK) as u32 * len, len },
        }
    };
    write_index(store, history.chunks(), part, false, 0, entry).await
}

/// Makes the series' snapshots, in order.
pub async fn snapshots(store: Cluster, history: History, series: u64) -> Result<()> {
    let mut known = HashMap::new();
    for night in 0..history.nights {
        let (root, trees) =
            tokio::task::block_in_place(|| trees(history.folders(series), night, &mut known))?;
        back_up(&store, series, history.writer(series, night), root, trees).await?;
    }
    Ok(())
}

/// The night's root, and a pack with the trees that aren't `known`.
fn trees(
    all: impl Iterator<Item = Folder>,
    night: u64,
    known: &mut HashMap<(Folder, u64), ChunkRef>,
) -> Result<(ChunkRef, PackBuilder)> {
    let mut pack = PackBuilder::default();
    let mut tree = |children: &[ChunkRef]| {
        let (chunk, mut sealed) = (Chunk::tree(&KEYS, children.to_vec(), "tree".into()), Vec::new());
        chunk.seal_into(&mut sealed)?;
        pack.push(chunk.id(), &sealed, HostId(0));
        anyhow::Ok(chunk.reference)
    };
    let mut folders = Vec::new();
    for folder in all {
        let Some(version) = folder.version(night) else { continue };
        if let std::collections::hash_map::Entry::Vacant(unknown) = known.entry((folder, version)) {
            let data = |chunk| ChunkRef { kind: ChunkKind::Data, id: id_of(chunk), key: Key([0; 32]) };
            let chunks = Vec::from_iter(folder.chunks().filter(|&it| is_in_version(it, version)).map(data));
            let leaves: Vec<_> = chunks.chunks(CHUNKS_A_LEAF).map(&mut tree).collect::<Result<_>>()?;
            unknown.insert(tree(&leaves)?);
        }
        folders.push(known[&(folder, version)]);
    }
    Ok((tree(&folders)?, pack))
}

async fn back_up(
    store: &Cluster,
    series: u64,
    planter: WriterId,
    root: ChunkRef,
    trees: PackBuilder,
) -> Result<()> {
    let paths = vec![format!("/{series}").into_bytes()];
    let lease = Lease::open(&store.ledger, Role::Backup { source: KEYS.source(&paths) }).await?;
    let output = ObjectWriter::new(&store.objects, &lease, None);
    let (stored, pack) = output.put_pack(trees).await?;
    let delta = cairn_index::write_delta(&output, pack.entries(stored).collect()).await?;
    let batch = Batch { packs: vec![stored], segments: vec![delta] };

    let details = Details { root, paths, tags: Vec::new(), files: 0, bytes: 0, flawed_files: 0 };
    let opened = lease.opened();
    let snapshot = SnapshotRecord::seal(&KEYS, opened.writer, opened.host.clone(), opened.time, &details);
    let encoded = Bytes::from(snapshot.encode());
    let record = output.put(ObjectKind::SnapshotRecord, encoded.len(), |_| vec![encoded.clone()]).await?;
    let reliance = Some(Reliance { trusts_parent: false, writers: [planter, opened.writer].into() });
    let checked_loss = opened.last_loss;
    lease
        .commit(Command::Finish { batch, snapshot, record, checked_loss, bytes: 0, reliance, figures: None })
        .await?;
    lease.note_ended();
    Ok(())
}

/// Reads a pack's worth of each folder after a purge. What the nights after the `expired` ones have must be right, and all else gone.
/// Returns how many chunks were right, and how many gone.
pub async fn verify(store: Cluster, history: History, series: u64, expired: u64) -> Result<[u64; 2]> {
    let sample = |folder: Folder| {
        let first = fastrand::u64(folder.chunks().start..folder.chunks().end - CHUNKS_A_PACK);
        (first..first + CHUNKS_A_PACK).map(move |chunk| (folder, chunk))
    };
    let chunks = Vec::from_iter(history.folders(series).flat_map(sample));
    let ids = Vec::from_iter(chunks.iter().map(|&(_, chunk)| id_of(chunk)));
    let reader = ChunkReader::new(&store, store.ledger.ask(GetPosition).await?);
    let mut counts = [0; 2];
    for ((folder, chunk), bytes) in
        chunks.into_iter().zip(reader.read_with(&ids, |_, bytes| Ok(bytes)).await?)
    {
        let expected = folder.keeps(chunk, expired..=history.nights - 1).then(|| stored(chunk).to_vec());
        ensure!(
            bytes.as_deref().ok() == expected.as_deref(),
            "chunk {chunk} of series {series} gave {bytes:?}"
        );
        counts[usize::from(expected.is_none())] += 1;
    }
    Ok(counts)
}
