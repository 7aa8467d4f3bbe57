//! A test restore: all of a snapshot's listings, and a random sample of its files, read and then thrown away.

use std::{collections::BTreeMap, io, mem, ops::Range};

use cairn_core::{Context, Result};
use cairn_format::{
    series::Totals,
    tree::{Kind, Region},
};

use super::{Depth, SnapshotPath, Step, Tree, Walk, write_file};

/// About 8 MiB.
const PIECES_AT_ONCE: usize = 128;

/// Reads at most `most`, and says how much that came to. Each chunk is verified against its id, as in any restore.
pub async fn restore_sample(tree: &Tree, most: Totals) -> Result<Totals> {
    // The files that drew the lowest numbers are an even sample, however many follow.
    let mut chosen = BTreeMap::new();
    let mut walk = Walk::inside(tree, SnapshotPath::root(), tree.root, Depth::Entries);
    while let Some(step) = walk.next().await? {
        match step {
            Step::Entry(entry) if matches!(entry.kind, Kind::File(_)) => {
                chosen.insert(tree.env.random(), (walk.folder().clone(), entry));
                if chosen.len() as u64 > most.files {
                    chosen.pop_last();
                }
            }
            Step::LostEntries(error) | Step::LostPiece(_, error) => {
                return Err(error).context(|| format!("can't list {}", walk.folder()));
            }
            _ => {}
        }
    }
    // The smallest go first, so that one large file doesn't use up all the bytes.
    let mut chosen: Vec<_> = chosen.into_values().collect();
    chosen.sort_by_key(|(_, entry)| entry.size());
    let mut done = Totals::default();
    for (folder, entry) in chosen {
        let (size, room) = (entry.size(), most.bytes - done.bytes);
        done = Totals { files: done.files + 1, bytes: done.bytes + size.min(room) };
        match entry.kind.extent().filter(|_| size > room) {
            None => write_file(tree, folder, entry, &mut io::sink()).await?,
            // The stretch goes on at the file's start, so that every byte is as likely to be read.
            Some(extent) => {
                let start = tree.env.random() % size;
                for stretch in [start..start + room, 0..(start + room).saturating_sub(size)] {
                    read_stretch(tree, extent.to_owned().into(), stretch)
                        .await
                        .context(|| folder.join(&entry.name))?;
                }
            }
        }
        if done.bytes == most.bytes {
            break;
        }
    }
    Ok(done)
}

/// Reads and verifies the pieces of a file that `wanted` touches.
async fn read_stretch(tree: &Tree, file: Region, wanted: Range<u64>) -> Result<()> {
    let (mut rest, mut offset, mut pieces) = (vec![file], 0, Vec::new());
    while let Some(region) = rest.pop().filter(|_| offset < wanted.end) {
        let is_wanted = region.chunk.is_some() && offset + region.len > wanted.start;
        if let Some(node) = region.node().filter(|_| is_wanted) {
            rest.extend(region.parts(&tree.reader.read_one(&tree.keys, node).await?)?.into_iter().rev());
            continue;
        }
        offset += region.len;
        pieces.extend(is_wanted.then_some(region));
        if pieces.len() == PIECES_AT_ONCE {
            verify(tree, &mem::take(&mut pieces)).await?;
        }
    }
    verify(tree, &pieces).await
}

async fn verify(tree: &Tree, pieces: &[Region]) -> Result<()> {
    let mut chunks = tree.read(&Vec::from_iter(pieces.iter().flat_map(Region::chunks))).await?.into_iter();
    pieces.iter().try_for_each(|piece| piece.bytes(&tree.keys, &mut chunks).map(drop))
}
