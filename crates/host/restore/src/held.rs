//! The files and folders that wait for the end of a stretch, sorted by place. They spill to a scratch file, so all here
//! may block.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use cairn_client::Located;
use cairn_core::{Place as Spot, Result, envelope};
use cairn_env::{
    Disk,
    sorter::{Record, Sorter},
};
use cairn_format::{
    chunk::ChunkRef,
    tree::{Content, Entry, Extent, Kind, Region, Time, Xattr},
};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{
    place::Place,
    plan::{Batch, Closing, Destination, Piece, Write},
};

/// Enough for a file of one chunk whose name has some 60 bytes.
const SLICE_BYTES: usize = 176;
/// How many slices become batches at a time. A batch takes three times their memory.
const PAGE_SLICES: usize = 4096;
/// The key of the first closing. Files come before it.
const CLOSINGS: u64 = 1 << 63;
/// A spill leaves the scratch disk this much, as other programs use it too.
const SPARE_BYTES: u64 = 256 << 20;
/// What an entered folder takes in memory, with the allocator's share and a usual name.
const FOLDER_BYTES: usize = size_of::<Place>() + 64;

/// A part of an encoded [`Item`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Slice {
    key: u64,
    item: u32,
    part: u16,
    len: u16,
    bytes: [u8; SLICE_BYTES],
}

impl Record for Slice {
    fn key(&self) -> u64 {
        self.key
    }
}

/// What writing a file, or closing a folder, needs of its entry.
#[derive(Serialize, Deserialize)]
struct Item {
    folder: usize,
    name: Vec<u8>,
    access: (u16, u32, u32),
    mtime: (i64, u32),
    xattrs: Vec<Xattr>,
    body: Body,
}

#[derive(Serialize, Deserialize)]
enum Body {
    File(Vec<HeldPiece>),
    Folder(ChunkRef),
}

#[derive(Serialize, Deserialize)]
struct HeldPiece {
    len: u64,
    /// `None` for a hole.
    chunk: Option<(ChunkRef, Option<Spot>)>,
    is_porous: bool,
}

pub struct Held {
    scratch: Arc<dyn Disk>,
    name: String,
    slices: Sorter<Slice>,
    items: u32,
    /// The folders that items name by number.
    folders: Vec<Arc<Place>>,
    /// The memory of the slices that haven't spilled, and that of the folders, which can't.
    pub slice_bytes: usize,
    pub folder_bytes: usize,
    /// Where the next page starts.
    next_key: Option<u64>,
}

/// Whether [`Held`] can describe the write. Its other names would wait for a file that has several, and the drafts
/// of a database for its last part, or its logs.
pub fn may_hold(write: &Write) -> bool {
    let is_plain = |piece: &Piece| {
        matches!(piece, Piece::Hole(_)) || piece.region().is_some_and(|region| region.extent().is_some())
    };
    let entered = write.destination().folder.entered.get();
    entered.is_none_or(|folder| !folder.has_databases.load(Relaxed))
        && matches!(write, Write::Whole(Destination { original: None, is_named: false, is_part: false, has_database: false, .. }, pieces) if pieces.iter().all(is_plain))
}

impl Held {
    /// No other file in `scratch` begins with `name`.
    pub fn new(scratch: Arc<dyn Disk>, name: String) -> Self {
        // It spills only when it is told to, so that a full disk can't leave half an item in it.
        let slices = Sorter::new(scratch.clone(), name.clone(), usize::MAX);
        Self {
            scratch,
            name,
            slices,
            items: 0,
            folders: Vec::new(),
            slice_bytes: 0,
            folder_bytes: 0,
            next_key: Some(0),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.items == 0
    }

    /// `spots` are those of its chunks, and `first` is the first of them.
    pub fn add_file(
        &mut self,
        to: Destination,
        pieces: Vec<Piece>,
        first: Spot,
        spots: Vec<Option<Spot>>,
    ) -> Result<()> {
        let mut spots = spots.into_iter();
        let piece = |piece: &Piece| HeldPiece {
            len: piece.len(),
            chunk: piece.region().and_then(|region| Some((region.chunk?, spots.next()?))),
            is_porous: matches!(piece, Piece::Porous(_)),
        };
        // The pack's id, the block in it, and a count that keeps equal files from all sharing one page. Writers whose ids
        // differ only in the bits that are lost merely have their packs mixed.
        let key = first.pack.id.0 << 24
            | u64::from(first.offset >> 12 & 0xfff) << 12
            | u64::from(self.items & 0xfff);
        self.add(key % CLOSINGS, to.folder, to.entry, Body::File(pieces.iter().map(piece).collect()))
    }

    pub fn add_closing(&mut self, folder: Arc<Place>, entry: Entry, listing: ChunkRef) -> Result<()> {
        self.folder_bytes +=
            FOLDER_BYTES + folder.entered.get().map_or(0, |entered| entered.names.lock().memory_bytes());
        self.add(CLOSINGS + u64::from(self.items), folder, entry, Body::Folder(listing))
    }

    fn add(&mut self, key: u64, folder: Arc<Place>, entry: Entry, body: Body) -> Result<()> {
        if self.folders.last().is_none_or(|last| !Arc::ptr_eq(last, &folder)) {
            self.folders.push(folder);
            self.folder_bytes += size_of::<Arc<Place>>();
        }
        let Entry { name, permissions, uid, gid, mtime, xattrs, kind: _, hard_link: _, stamp: _ } = entry;
        let (access, mtime) = ((permissions, uid, gid), (mtime.seconds, mtime.nanoseconds));
        let encoded =
            envelope::encode(&Item { folder: self.folders.len() - 1, name, access, mtime, xattrs, body });
        for (part, bytes) in (0..).zip(encoded.chunks(SLICE_BYTES)) {
            let mut slice =
                Slice { key, item: self.items, part, len: bytes.len() as u16, bytes: [0; SLICE_BYTES] };
            slice.bytes[..bytes.len()].copy_from_slice(bytes);
            self.slices.add(&[slice])?;
            self.slice_bytes += size_of::<Slice>();
        }
        self.items += 1;
        Ok(())
    }

    /// Moves the slices to the scratch file, or returns false and keeps them.
    pub fn spill(&mut self) -> bool {
        let has_room =
            self.scratch.space().is_ok_and(|space| space.free_bytes > self.slice_bytes as u64 + SPARE_BYTES);
        let has_spilled = has_room && self.items < u32::MAX / 2 && self.slices.shed(0).is_ok();
        self.slice_bytes *= usize::from(!has_spilled);
        // The file holds names and keys, and stays open. Without a name it goes however the restore ends.
        let names = self.scratch.list().unwrap_or_default();
        names
            .iter()
            .filter(|name| name.starts_with(&self.name))
            .for_each(|name| _ = self.scratch.remove(name));
        has_spilled
    }

    /// The next batches: the files by place, and then the closings in their order. `None` after the last.
    pub fn next_page(&mut self) -> Result<Option<Vec<Located<Batch>>>> {
        let Some(first_key) = self.next_key else { return Ok(None) };
        self.slices.sort();
        let slices;
        (slices, self.next_key) = self.slices.page(first_key, PAGE_SLICES)?;
        let mut page: Vec<Located<Batch>> = Vec::new();
        for parts in slices.chunk_by(|a, b| a.item == b.item) {
            let encoded = Vec::from_iter(parts.iter().map(|slice| &slice.bytes[..slice.len.into()])).concat();
            if page.last().is_none_or(|last| last.batch.is_full()) {
                page.push(Located { batch: Batch::default(), places: Vec::new(), withheld_bytes: 0 });
            }
            self.unpack(
                envelope::decode(&encoded, "a restore's scratch file")?,
                page.last_mut().expect("there is one"),
            );
        }
        Ok(Some(page))
    }

    fn unpack(&self, item: Item, Located { batch, places, .. }: &mut Located<Batch>) {
        let Item {
            folder,
            name,
            access: (permissions, uid, gid),
            mtime: (seconds, nanoseconds),
            xattrs,
            body,
        } = item;
        let kind = match &body {
            Body::File(pieces) => Kind::File(Content::Extent(Extent {
                len: pieces.iter().map(|piece| piece.len).sum(),
                chunk: None,
            })),
            Body::Folder(listing) => Kind::Directory(*listing),
        };
        let (folder, mtime) = (self.folders[folder].clone(), Time { seconds, nanoseconds });
        let entry = Entry { name, kind, permissions, uid, gid, mtime, xattrs, hard_link: None, stamp: None };
        batch.steps += 1;
        batch.entry_bytes += entry.weight();
        let Body::File(pieces) = body else {
            return batch.closings.push(Closing::Folder(folder, Some(entry)));
        };
        batch.content_bytes += entry.size();
        let piece = |HeldPiece { len, chunk, is_porous }| {
            let Some((chunk, spot)) = chunk else { return Piece::Hole(len) };
            batch.chunks.push(chunk);
            places.push(spot);
            let region = Region::from(Extent { len, chunk: Some(chunk) });
            if is_porous { Piece::Porous(region) } else { Piece::Data(region) }
        };
        let pieces = pieces.into_iter().map(piece).collect();
        batch.writes.push(Write::Whole(
            Destination {
                folder,
                entry,
                is_named: false,
                has_database: false,
                is_part: false,
                original: None,
            },
            pieces,
        ));
    }
}
