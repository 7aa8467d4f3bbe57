//! Cuts a walk into batches of work. Nothing here does I/O.

use std::{
    collections::{HashMap, hash_map},
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use cairn_core::Error;
use cairn_format::chunk::ChunkRef;

use super::draft::Draft;
use crate::{
    read::{Identity, SnapshotPath, Step},
    tree::{Content, Entry, Extent, Kind},
};

/// A batch ends once it holds this much content. Larger ones merge more reads; smaller ones spread better.
pub const BATCH_BYTES: u64 = 2 << 20;
/// Ends a batch of tiny files, which costs a system call's time for each rather than memory.
const BATCH_STEPS: usize = 512;
/// A longer file is spread over batches, and written as a draft.
const WHOLE_FILE_BYTES: u64 = 1 << 20;

/// An entry, and the folder that it goes in.
pub struct Destination {
    pub folder: Arc<SnapshotPath>,
    pub entry: Entry,
    /// Set for the first name of a file that may have more.
    pub original: Option<Arc<Original>>,
}

impl Destination {
    pub fn path(&self) -> SnapshotPath {
        self.folder.join(&self.entry.name)
    }

    pub fn note_restored(&self) {
        if let Some(original) = &self.original {
            original.is_restored.store(true, Ordering::Release);
        }
    }
}

/// The name that a file's other names are linked to.
pub struct Original {
    pub folder: Arc<SnapshotPath>,
    pub name: Box<[u8]>,
    /// Until this is set, whatever has that name isn't the snapshot's.
    pub is_restored: AtomicBool,
}

pub enum Piece {
    Hole(u64),
    /// Takes the next of the batch's chunks.
    Data(Extent),
    Lost(u64, Error),
}

#[expect(clippy::large_enum_variant, reason = "nearly all are the large one")]
pub enum Write {
    /// Anything but a folder or a long file.
    Whole(Destination, Vec<Piece>),
    /// One or more pieces of a long file, from an offset on.
    Part(Arc<Draft>, u64, Vec<Piece>),
}

/// Work that must wait for all the writes before it.
pub enum Closing {
    Link(Destination, Arc<Original>),
    /// Adding to a folder changes its time, and its own mode or default ACL may get in the way.
    Folder(Destination),
    LostEntries(Arc<SnapshotPath>, Error),
}

/// Folders are made in the order of batches, and so are closings. Writes need no order.
#[derive(Default)]
pub struct Batch {
    pub folders: Vec<(Arc<SnapshotPath>, Vec<u8>)>,
    pub chunks: Vec<ChunkRef>,
    pub writes: Vec<Write>,
    pub closings: Vec<Closing>,
    content_bytes: u64,
    entry_bytes: usize,
    steps: usize,
}

impl Batch {
    /// About how much memory it takes before its chunks are read.
    pub fn planned_bytes(&self) -> usize {
        let writes =
            self.writes.capacity() * size_of::<Write>() + self.closings.capacity() * size_of::<Closing>();
        writes + self.entry_bytes + self.chunks.capacity() * (size_of::<ChunkRef>() + size_of::<Piece>())
    }

    /// The long file that goes on in the next batch, or else ends this one.
    pub fn last_draft(&self) -> Option<Arc<Draft>> {
        if let Write::Part(draft, ..) = self.writes.last()? { Some(draft.clone()) } else { None }
    }
}

/// The file whose pieces are arriving.
struct Current {
    /// `None` if the pieces are those of a second name, and needn't be read.
    write: Option<Write>,
    offset: u64,
    size: u64,
}

pub struct Planner {
    batch: Batch,
    folder: Arc<SnapshotPath>,
    open_folders: Vec<Destination>,
    current: Option<Current>,
    originals: HashMap<Identity, Arc<Original>>,
}

impl Planner {
    pub fn new() -> Self {
        Self {
            batch: Batch::default(),
            folder: Arc::new(SnapshotPath::root()),
            open_folders: Vec::new(),
            current: None,
            originals: HashMap::new(),
        }
    }

    /// Takes the next step of a walk from `/`, and returns a batch if that fills it.
    pub fn push(&mut self, step: Step) -> Option<Batch> {
        self.batch.steps += 1;
        match step {
            Step::Entry(entry) => self.push_entry(entry),
            Step::Leave => {
                let left = self.open_folders.pop().expect("a walk leaves only what it entered");
                self.folder = left.folder.clone();
                self.batch.closings.push(Closing::Folder(left));
            }
            Step::Piece(hole @ Extent { chunk: None, .. }) => {
                self.push_piece(hole.len, Piece::Hole(hole.len))
            }
            Step::Piece(data) => self.push_piece(data.len, Piece::Data(data)),
            Step::LostPiece(len, error) => self.push_piece(len, Piece::Lost(len, error)),
            Step::LostEntries(error) => {
                self.batch.closings.push(Closing::LostEntries(self.folder.clone(), error))
            }
        }
        if self.batch.content_bytes + (self.batch.entry_bytes as u64) < BATCH_BYTES
            && self.batch.steps < BATCH_STEPS
        {
            return None;
        }
        match &mut self.current {
            Some(Current { write: Some(Write::Whole(..)), .. }) => return None,
            // A part without pieces could arrive after the file is finished, and begin it again.
            Some(Current { write: Some(Write::Part(draft, start, pieces)), offset, .. })
                if !pieces.is_empty() =>
            {
                let part = Write::Part(draft.clone(), mem::replace(start, *offset), mem::take(pieces));
                self.batch.writes.push(part);
            }
            _ => {}
        }
        Some(mem::take(&mut self.batch))
    }

    pub fn finish(self) -> Batch {
        self.batch
    }

    fn push_entry(&mut self, entry: Entry) {
        self.batch.entry_bytes += entry.weight();
        let mut destination = Destination { folder: self.folder.clone(), entry, original: None };
        let size = match destination.entry.kind {
            Kind::Directory(_) => {
                self.batch.folders.push((self.folder.clone(), destination.entry.name.clone()));
                self.folder = Arc::new(destination.path());
                return self.open_folders.push(destination);
            }
            Kind::File(Content::Extent(extent)) => extent.len,
            _ => 0,
        };
        let write = match self.earlier_name(&mut destination) {
            Some(original) => {
                self.batch.closings.push(Closing::Link(destination, original));
                None
            }
            None if size <= WHOLE_FILE_BYTES => Some(Write::Whole(destination, Vec::new())),
            None => Some(Write::Part(Arc::new(Draft::new(destination)), 0, Vec::new())),
        };
        self.advance(Current { write, offset: 0, size });
    }

    /// Remembers the destination if it is the first name of its file.
    fn earlier_name(&mut self, destination: &mut Destination) -> Option<Arc<Original>> {
        match self.originals.entry(Identity::of(&destination.entry)?) {
            hash_map::Entry::Occupied(known) => Some(known.get().clone()),
            hash_map::Entry::Vacant(place) => {
                let (folder, name) = (destination.folder.clone(), destination.entry.name[..].into());
                let original = Arc::new(Original { folder, name, is_restored: false.into() });
                destination.original = Some(place.insert(original).clone());
                None
            }
        }
    }

    fn push_piece(&mut self, len: u64, piece: Piece) {
        let mut current = self.current.take().expect("a walk's pieces follow their file");
        if let Some(Write::Whole(_, pieces) | Write::Part(_, _, pieces)) = &mut current.write {
            if let Piece::Data(extent) = &piece {
                self.batch.chunks.extend(extent.chunk);
                self.batch.content_bytes += len;
            }
            // Most files have one piece, and a vector would make room for four.
            pieces.reserve_exact(usize::from(pieces.is_empty()));
            pieces.push(piece);
        }
        current.offset += len;
        self.advance(current);
    }

    fn advance(&mut self, current: Current) {
        if current.offset < current.size {
            self.current = Some(current);
        } else {
            self.batch.writes.extend(current.write);
        }
    }
}
