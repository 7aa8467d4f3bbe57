//! A server's local copy of one range of one segment: the head blocks as they are, and then a trailer.
//!
//! The file is never synced. Whatever a crash leaves of it fails a checksum, and is fetched again.

use std::{ops::Range, sync::Arc};

use cairn_core::{IdRange, Place, Result, SegmentRef, ensure, envelope::Envelope, error};
use cairn_env::{Disk, File};
use serde::{Deserialize, Serialize};

use super::filter::{Block, Filter};
use crate::{
    read::Segments,
    segment::{BLOCK_ENTRIES, Key, Layout, prefix_of},
};

const TRAILER: Envelope = Envelope { name: "index table", magic: *b"CRNT", version: 1 };
/// The file ends with the trailer's length.
const FOOTER_BYTES: u64 = 4;

/// What stays in RAM: 1.75 bytes an entry.
#[derive(Serialize, Deserialize)]
struct Trailer {
    name: String,
    layout: Layout,
    first_block: u32,
    /// The prefix of each block's first key.
    fences: Vec<u64>,
    filter: Filter,
}

pub(super) struct Table {
    /// It has all that the segment has in this range.
    pub range: IdRange,
    trailer: Trailer,
    file: Arc<dyn File>,
}

/// A segment as far as it concerns one served range.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Source {
    pub segment: SegmentRef,
    pub range: IdRange,
}

impl Source {
    pub fn new(segment: SegmentRef, served: IdRange) -> Self {
        Self { segment, range: if served.covers(segment.range) { segment.range } else { served } }
    }

    pub fn file_name(&self) -> String {
        let hash = blake3::Hash::from(self.segment.hash).to_hex();
        format!("{}-{}-{}", &hash[..32], self.range.bits, self.range.index)
    }
}

impl Table {
    /// Opens the local copy, after fetching it if there is no sound one.
    pub async fn load(reader: &Segments, disk: &Arc<dyn Disk>, source: Source) -> Result<Self> {
        let folder = disk.clone();
        if let Ok(table) = reader.env.blocking(move || Self::open(&*folder, source)).await {
            return Ok(table);
        }
        let header = reader.read_header(&source.segment).await?;
        let (layout, blocks) = (header.layout, header.blocks_of(source.range));
        let heads = reader.read_body(&source.segment, &header, layout.heads(blocks.clone())).await?;
        let describe = move || Ok((Trailer::describing(source, layout, blocks, &heads)?, heads));
        let (trailer, heads) = reader.blame(&source.segment, reader.env.compute(describe).await)?;
        let folder = disk.clone();
        let created =
            reader.env.blocking(move || Self::create(&*folder, source.range, trailer, &heads)).await;
        // Whatever the local disk says, it is no verdict on the segment.
        created.map_err(|error| error!(Io, "can't store an index table: {error}"))
    }

    fn create(disk: &dyn Disk, range: IdRange, trailer: Trailer, heads: &[u8]) -> Result<Self> {
        let mut end = TRAILER.encode(&trailer);
        end.extend((end.len() as u32).to_le_bytes());
        let file = disk.open_or_create(&trailer.name)?;
        file.write_at(heads, 0)?;
        file.write_at(&end, heads.len() as u64)?;
        file.set_size((heads.len() + end.len()) as u64)?;
        Ok(Self { range, trailer, file })
    }

    fn open(disk: &dyn Disk, source: Source) -> Result<Self> {
        let (name, cut_short) = (source.file_name(), || error!(Corrupt, "an index table is cut short"));
        let file = disk.open(&name)?;
        let end = file.size()?.checked_sub(FOOTER_BYTES).ok_or_else(cut_short)?;
        let mut footer = [0; FOOTER_BYTES as usize];
        file.read_at(&mut footer, end)?;
        let start = end.checked_sub(u32::from_le_bytes(footer).into()).ok_or_else(cut_short)?;
        let mut bytes = vec![0; (end - start) as usize];
        file.read_at(&mut bytes, start)?;
        let trailer: Trailer = TRAILER.decode(&bytes)?;
        ensure!(trailer.name == name, Corrupt, "index table {name} holds another segment");
        Ok(Self { range: source.range, trailer, file })
    }

    pub fn name(&self) -> &str {
        &self.trailer.name
    }

    #[inline]
    pub fn filter_block(&self, key: Key) -> &Block {
        self.trailer.filter.block(key)
    }

    /// Brings the fence where [`Self::read`] will start its search into the processor's cache.
    #[inline]
    pub fn prefetch(&self, key: Key) {
        let fences = &self.trailer.fences;
        std::hint::black_box(fences.get(guess(fences, prefix_of(key), self.range)).copied());
    }

    /// Reads the places of a key from disk. `buffer` is scratch space.
    pub fn read(&self, key: Key, buffer: &mut Vec<u8>, mut found: impl FnMut(Place)) -> Result<()> {
        let Trailer { layout, first_block, fences, .. } = &self.trailer;
        let (prefix, first) = (prefix_of(key), *first_block as usize);
        // A run of equal keys may begin in the block before the first that starts with it.
        let after = count_below(fences, prefix, self.range);
        let equal = fences[after..].iter().take_while(|&&fence| fence == prefix).count();
        let blocks = first + after.saturating_sub(1)..first + after + equal;
        buffer.resize(layout.heads(blocks.clone()).len(), 0);
        self.file.read_at(buffer, layout.heads(first..blocks.start).len() as u64)?;
        for block in layout.open_heads(blocks, buffer) {
            block?.places_of(key).for_each(&mut found);
        }
        Ok(())
    }
}

fn guess(fences: &[u64], prefix: u64, range: IdRange) -> usize {
    ((u128::from(prefix << range.bits) * fences.len() as u128) >> 64) as usize
}

/// How many of the sorted fences are below a prefix in `range`. Ids are uniform, so the search starts from a
/// guess, and touches two or three cache lines where bisection would miss ten times.
fn count_below(fences: &[u64], prefix: u64, range: IdRange) -> usize {
    let (guess, mut reach) = (guess(fences, prefix, range), 4);
    loop {
        let (start, end) = (guess.saturating_sub(reach), fences.len().min(guess + reach));
        if (start == 0 || fences[start] < prefix) && (end == fences.len() || fences[end - 1] >= prefix) {
            return start + fences[start..end].partition_point(|&fence| fence < prefix);
        }
        reach *= 4;
    }
}

impl Trailer {
    fn describing(source: Source, layout: Layout, blocks: Range<usize>, heads: &[u8]) -> Result<Self> {
        let mut filter = Filter::sized_for(blocks.len() * BLOCK_ENTRIES);
        let mut fences = Vec::with_capacity(blocks.len());
        for block in layout.open_heads(blocks.clone(), heads) {
            let block = block?;
            fences.extend(block.keys().next().map(prefix_of));
            block.keys().for_each(|key| filter.insert(key));
        }
        Ok(Self { name: source.file_name(), layout, first_block: blocks.start as u32, fences, filter })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use cairn_core::{Entry, Principal};
    use cairn_world::{Drive, World};
    use proptest::{prelude::*, sample::Index};

    use super::{super::reads::read_with_patience, *};
    use crate::segment::{
        Header, key_of,
        tests::{numbered, set_of, stored},
        within,
    };

    /// Every fifth chunk has forty places, so some run across blocks.
    fn entries() -> Vec<Entry> {
        let copies = |n| (0..if n % 5 == 0 { 40 } else { 1 }).map(move |copy| (n, copy));
        set_of(
            (0..150).flat_map(copies).map(|(n, copy)| Entry { place: numbered(copy).place, ..numbered(n) }),
        )
    }

    fn write(disk: &dyn Disk, range: IdRange) -> Source {
        let (segment, bytes) = stored(&entries(), IdRange::ALL, 1);
        let (header, source) = (Header::decode(&segment, &bytes).unwrap(), Source::new(segment, range));
        let blocks = header.blocks_of(range);
        let heads = header.in_object(header.layout.heads(blocks.clone()));
        let heads = &bytes[heads.start as usize..heads.end as usize];
        let trailer = Trailer::describing(source, header.layout, blocks, heads).unwrap();
        Table::create(disk, range, trailer, heads).unwrap();
        source
    }

    fn read_all(disk: &dyn Disk, source: Source) -> Result<Vec<Entry>> {
        let (table, mut found) = (Table::open(disk, source)?, Vec::new());
        let mut chunks: Vec<_> = within(&entries(), source.range).iter().map(|entry| entry.chunk).collect();
        chunks.dedup();
        for chunk in
            chunks.into_iter().filter(|chunk| table.filter_block(key_of(chunk)).may_hold(key_of(chunk)))
        {
            table.read(key_of(&chunk), &mut Vec::new(), |place| found.push(Entry { chunk, place }))?;
        }
        Ok(found)
    }

    #[test]
    fn reads_that_are_spread_over_threads_find_the_same_places() {
        World::run(0, async |world| {
            let (env, disk) = (world.start("server", Principal::Admin).env(), Drive::new(1).mount());
            let table = Arc::new(Table::open(&*disk, write(&*disk, IdRange::ALL)).unwrap());
            let mut keys: Vec<Key> = entries().iter().map(|entry| key_of(&entry.chunk)).collect();
            keys.dedup();
            let keys: Arc<[Key]> = keys.into();
            for patience in [Duration::ZERO, Duration::MAX] {
                let reads = (0..keys.len()).map(|at| (table.clone(), at)).collect();
                let found = read_with_patience(&env, &keys, reads, patience).await.ok().unwrap();
                let expected = entries().into_iter().map(|entry| (key_of(&entry.chunk), entry.place));
                assert!(found.into_iter().map(|(at, place)| (keys[at], place)).eq(expected));
            }
        });
    }

    proptest! {
        #[test]
        fn a_table_gives_every_place_in_its_range(bits in 0..6u8, index: u32) {
            let (disk, range) = (Drive::new(1).mount(), IdRange { bits, index: index % (1 << bits) });
            assert_eq!(read_all(&*disk, write(&*disk, range)).unwrap(), within(&entries(), range));
        }

        #[test]
        fn the_search_is_right_for_skewed_fences(mut fences: Vec<u64>, shift in 0..64u32, prefix: u64) {
            fences.iter_mut().for_each(|fence| *fence >>= shift);
            fences.sort_unstable();
            for prefix in fences.iter().copied().chain([prefix]) {
                assert_eq!(count_below(&fences, prefix, IdRange::ALL), fences.partition_point(|&fence| fence < prefix));
            }
        }

        #[test]
        fn any_changed_byte_is_refused(at: Index, flip in 1u8..) {
            let disk = Drive::new(1).mount();
            let source = write(&*disk, IdRange::ALL);
            let mut bytes = disk.read(&source.file_name()).unwrap().unwrap();
            *at.get_mut(&mut bytes) ^= flip;
            disk.replace(&source.file_name(), &bytes).unwrap();
            assert!(read_all(&*disk, source).is_err());
        }
    }
}
