//! Sections of other disks that were saved as layers over an erased one. They keep its chunks alive, though they show other
//! blocks in their place.

use cairn_client::ChunkReader;
use cairn_core::{Result, error};
use cairn_format::{
    chunk::{Chunk, Sharing},
    keys::HostKeys,
    tree::{BLOCK_BYTES, BlockChunk, Layer, Slot},
};

use crate::survey::Chunks;

/// The chunks of a section with the same bytes that hides no erased block, its one layer last. There are none if it hides none now.
///
/// `shown` gathers the erased chunks that a disk which stays shows in full, such as a template's. Those are its own content,
/// also once it has overwritten them. The inner error means that the section can't be read.
pub async fn flatten(
    reader: &ChunkReader,
    keys: &HostKeys,
    (top, len): (&Chunk, u64),
    erased: &Chunks,
    shown: &mut Chunks,
) -> Result<Result<Vec<Chunk>>> {
    let (mut layer, mut named) = match Layer::decode(top, len, None) {
        Ok(layer) => (layer.clone(), layer.map.chunks),
        Err(cause) => return Ok(Err(cause)),
    };
    while let Some(below) = layer.below {
        let node = reader.read(keys, &[below.node]).await?.remove(0);
        match node.and_then(|node| Layer::decode(&node, len, Some(below.depth))) {
            Ok(lower) => {
                layer = layer.over(&lower);
                named.extend(lower.map.chunks);
            }
            Err(cause) => return Ok(Err(cause)),
        }
    }
    let mut live = vec![Vec::new(); layer.map.chunks.len()];
    for slot in &layer.map.slots {
        if let &Slot::Data { chunk, block } = slot
            && let Err(at) = live[usize::from(chunk)].binary_search(&block)
        {
            live[usize::from(chunk)].insert(at, block);
        }
    }
    let id = |chunk: &BlockChunk| chunk.reference.id.prefix();
    let whole =
        layer.map.chunks.iter().zip(&live).filter(|(chunk, live)| live.len() == usize::from(chunk.blocks));
    shown.extend(whole.map(|(chunk, _)| id(chunk)).filter(|id| erased.contains(id)));
    let must_go = |chunk: &BlockChunk| erased.contains(&id(chunk)) && !shown.contains(&id(chunk));
    if !named.iter().any(must_go) {
        return Ok(Ok(Vec::new()));
    }
    let partial = Vec::from_iter((0..live.len()).filter(|&at| must_go(&layer.map.chunks[at])));
    let wanted = Vec::from_iter(partial.iter().map(|&at| layer.map.chunks[at].reference));
    let mut chunks = Vec::new();
    for (&at, old) in partial.iter().zip(reader.read(keys, &wanted).await?) {
        match old.and_then(|old| only_blocks(keys, &old, &live[at])) {
            Ok(new) => {
                let chunk = &mut layer.map.chunks[at];
                (chunk.reference, chunk.blocks) = (new.reference, live[at].len() as u8);
                chunks.push(new);
            }
            Err(cause) => return Ok(Err(cause)),
        }
    }
    for slot in &mut layer.map.slots {
        if let Slot::Data { chunk, block } = slot
            && partial.binary_search(&usize::from(*chunk)).is_ok()
        {
            *block = live[usize::from(*chunk)].partition_point(|earlier| *earlier < *block) as u8;
        }
    }
    chunks.push(layer.encode(keys));
    Ok(Ok(chunks))
}

fn only_blocks(keys: &HostKeys, old: &Chunk, blocks: &[u8]) -> Result<Chunk> {
    let block = |&number: &u8| old.content.chunks(BLOCK_BYTES).nth(number.into());
    let content = Option::<Vec<_>>::from_iter(blocks.iter().map(block))
        .ok_or_else(|| error!(Corrupt, "chunk {} is shorter than its tree says", old.id()))?
        .concat();
    Ok(Chunk {
        reference: Sharing::Private.name(keys, &content),
        children: Vec::new(),
        content: content.into(),
    })
}
