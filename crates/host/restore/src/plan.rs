//! Cuts a walk into batches of work. Nothing here does I/O.

use std::{
    collections::HashMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use cairn_client::Wants;
use cairn_core::{ChunkId, Error};
use cairn_format::{
    chunk::ChunkRef,
    tree::{Content, Entry, Kind, Region, SMALL_HOLE_BYTES},
};
use cairn_snapshot::read::{FirstNames, Identity, Scope, SnapshotPath, Step};
use cairn_source::inspect::Status;
use parking_lot::Mutex;

use super::{
    draft::{Draft, Ready},
    old::Mark,
    place::Place,
    progress::{Notice, Remark},
    sqlite,
};
pub(super) use cairn_snapshot::read::BATCH_BYTES;

/// Ends a batch of tiny files, which costs a system call's time for each rather than memory.
const BATCH_STEPS: usize = 512;
/// A longer file is spread over batches.
pub const WHOLE_FILE_BYTES: u64 = 1 << 20;

/// An entry, and the folder that it goes in.
#[derive(Clone)]
pub struct Destination {
    pub folder: Arc<Place>,
    pub entry: Entry,
    /// Whether it is a file whose own path the backup was given.
    pub is_named: bool,
    /// For a name like that of an SQLite log, whether the restore has its database too.
    pub has_database: bool,
    /// Whether its draft waits for the other parts of [a database](super::databases).
    pub is_part: bool,
    /// Set for the first name of a file that may have more.
    pub original: Option<Arc<Original>>,
}

impl Destination {
    pub fn path(&self) -> SnapshotPath {
        self.folder.path().join(&self.entry.name)
    }

    pub fn note_restored(&self) {
        self.original.iter().for_each(|original| original.note_restored());
    }

    /// Notes which file has this name's content, for any further names.
    pub fn note_file(&self, file: &Status) {
        self.original.iter().for_each(|original| _ = original.mark.lock().get_or_insert(Mark::of(file)));
    }

    pub fn note_damaged(&self) {
        if let Some(original) = &self.original {
            original.is_damaged.store(true, Ordering::Relaxed);
        }
    }

    /// Makes this a name that others may be linked to.
    fn make_original(&mut self) -> Arc<Original> {
        let (folder, name) = (self.folder.clone(), self.entry.name[..].into());
        let (mark, is_restored, is_damaged, copy) = Default::default();
        self.original.insert(Arc::new(Original { folder, name, mark, is_restored, is_damaged, copy })).clone()
    }
}

/// The name that a file's other names are linked to.
pub struct Original {
    pub folder: Arc<Place>,
    pub name: Box<[u8]>,
    /// Of the file that was restored. A user may give its name to another at any time.
    mark: Mutex<Option<Mark>>,
    /// Until this is set, whatever has that name isn't the snapshot's.
    is_restored: AtomicBool,
    /// The store lacks some of its bytes, so a copy would too.
    pub is_damaged: AtomicBool,
    /// The last name that couldn't be linked to this one.
    pub copy: Mutex<Option<Arc<Original>>>,
}

impl Original {
    pub fn note_restored(&self) {
        self.is_restored.store(true, Ordering::Relaxed);
    }

    /// Whether that is the file which has its content.
    pub fn is(&self, file: &Status) -> bool {
        *self.mark.lock() == Some(Mark::of(file))
    }

    /// For the file that has just got its name by a link. FUSE may give each name its own inode.
    pub fn note_linked(&self, file: &Status) {
        let now = Mark::of(file);
        self.mark.lock().iter_mut().filter(|mark| mark.outline == now.outline).for_each(|mark| *mark = now);
    }

    /// This name and its last copy, as far as they have been restored.
    pub fn restored_names(self: &Arc<Self>) -> impl Iterator<Item = (Arc<Self>, Mark)> + use<> {
        self.written_names().filter(|(name, _)| name.is_restored())
    }

    /// The same, with those that are still drafts.
    pub fn written_names(self: &Arc<Self>) -> impl Iterator<Item = (Arc<Self>, Mark)> + use<> {
        let names = [self.clone()].into_iter().chain(self.copy.lock().clone());
        names.filter_map(|name| Some((name.clone(), (*name.mark.lock())?)))
    }

    pub fn is_restored(&self) -> bool {
        self.is_restored.load(Ordering::Relaxed)
    }
}

/// A further name of a file. It must wait for all the writes before it.
pub struct Link {
    pub destination: Destination,
    pub original: Arc<Original>,
}

impl Link {
    /// Makes it a file of its own, which later names may be linked to.
    pub fn into_copy(mut self) -> Destination {
        *self.original.copy.lock() = Some(self.destination.make_original());
        self.destination
    }
}

pub enum Piece {
    Hole(u64),
    /// Takes the next of the batch's chunks, as many as it needs.
    Data(Region),
    /// The same, but its blocks of zeros become holes. See [`SMALL_HOLE_BYTES`].
    Porous(Region),
    Lost(u64, Error),
    /// The old file was found to have these bytes at this offset.
    Present(Box<Piece>),
}

impl Piece {
    pub fn len(&self) -> u64 {
        match self {
            Self::Hole(len) | Self::Lost(len, _) => *len,
            Self::Data(region) | Self::Porous(region) => region.len,
            Self::Present(piece) => piece.len(),
        }
    }

    /// What must be fetched for it.
    pub fn region(&self) -> Option<&Region> {
        if let Self::Data(region) | Self::Porous(region) = self { Some(region) } else { None }
    }
}

#[expect(clippy::large_enum_variant, reason = "nearly all are the large one")]
pub enum Write {
    /// Anything but a folder or a long file.
    Whole(Destination, Vec<Piece>),
    /// One or more pieces of a long file, from an offset on.
    Part(Arc<Draft>, u64, Vec<Piece>),
}

impl Write {
    /// Those of its batch's chunks that it takes.
    pub fn chunks(&self) -> impl Iterator<Item = ChunkRef> {
        let (Self::Whole(_, pieces) | Self::Part(_, _, pieces)) = self;
        pieces.iter().filter_map(Piece::region).flat_map(Region::chunks)
    }

    pub fn destination(&self) -> &Destination {
        match self {
            Self::Whole(destination, _) => destination,
            Self::Part(draft, ..) => &draft.destination,
        }
    }
}

/// Work that must wait for all the writes and links before it.
pub enum Closing {
    /// Adding to a folder changes its time, and its own mode or default ACL may get in the way.
    /// The target itself has no entry if it stands for `/`.
    Folder(Arc<Place>, Option<Entry>),
    /// All the names before this one are done, so their databases needn't wait for the folder.
    Reached(Arc<Place>, Vec<u8>),
    LostEntries(Arc<Place>, Error),
}

pub type Folders = Vec<(Arc<Place>, Entry)>;

/// Folders are entered in the order of batches, and links and closings follow it too. Writes need no order.
#[derive(Default)]
pub struct Batch {
    pub folders: Folders,
    pub chunks: Vec<ChunkRef>,
    pub writes: Vec<Write>,
    pub links: Vec<Link>,
    pub closings: Vec<Closing>,
    /// The long files whose last parts were checked against the target, in place of being written.
    pub checked: Vec<Arc<Draft>>,
    pub notices: Vec<Notice>,
    pub content_bytes: u64,
    pub entry_bytes: usize,
    pub steps: usize,
}

impl Batch {
    pub fn is_full(&self) -> bool {
        self.content_bytes + self.entry_bytes as u64 >= BATCH_BYTES || self.steps >= BATCH_STEPS
    }

    /// Its memory once it has been written, while it waits for a sync.
    pub fn waiting_bytes(&self) -> usize {
        size_of::<Self>()
            + self.writes.len() * size_of::<Ready>()
            + self.closings.capacity() * (size_of::<Closing>() + size_of::<Place>())
            + self.links.capacity() * size_of::<Link>()
            + self.entry_bytes
    }
}

impl Wants for Batch {
    fn chunks(&self) -> Vec<ChunkId> {
        self.chunks.iter().map(|chunk| chunk.id).collect()
    }

    fn memory_bytes(&self) -> usize {
        let writes = self.writes.capacity() * size_of::<Write>()
            + self.closings.capacity() * size_of::<Closing>()
            + self.links.capacity() * size_of::<Link>();
        writes + self.entry_bytes + self.chunks.capacity() * (size_of::<ChunkRef>() + size_of::<Piece>())
    }
}

/// The file whose pieces are arriving.
struct Current {
    /// `None` if the pieces are those of a second name, and needn't be read.
    write: Option<Write>,
    offset: u64,
    size: u64,
    has_small_hole: bool,
}

pub struct Planner {
    batch: Batch,
    scope: Scope,
    folder: Arc<Place>,
    open_folders: Vec<Entry>,
    current: Option<Current>,
    originals: FirstNames<Arc<Original>>,
    /// By a hash of each device and inode with several names: a hash of the first name's bytes, and that name.
    first_bytes: HashMap<u64, (u64, Arc<Original>)>,
    /// For each open folder, the last file's name and those before it that it begins with. In the order of names, these
    /// include the database of any log that comes next.
    stems: Vec<(usize, Vec<u8>)>,
    /// Whether no folder was entered or left since the last file.
    follows_file: bool,
}

impl Planner {
    /// `top` is the entry of the folder that the target stands for.
    pub fn new(root: Arc<Place>, top: Option<Entry>, scope: Scope) -> Self {
        Self {
            batch: Batch::default(),
            scope,
            folder: root,
            open_folders: top.into_iter().collect(),
            current: None,
            originals: FirstNames::default(),
            first_bytes: HashMap::new(),
            stems: Vec::new(),
            follows_file: false,
        }
    }

    /// Takes the next step of a walk from `/`, and returns a batch if that fills it.
    pub fn push(&mut self, step: Step) -> Option<Batch> {
        self.batch.steps += 1;
        match step {
            Step::Entry(entry) => self.push_entry(entry),
            Step::Leave => {
                let parent = self.folder.parent.clone().expect("a walk leaves only what it entered");
                let left = mem::replace(&mut self.folder, parent);
                self.scope.leave();
                self.follows_file = false;
                while self.stems.pop_if(|(depth, _)| *depth == left.depth).is_some() {}
                self.batch.closings.push(Closing::Folder(left, self.open_folders.pop()));
            }
            Step::Piece(hole @ Region { chunk: None, .. }) => {
                self.push_piece(hole.len, Piece::Hole(hole.len))
            }
            // A region of an image has its small holes within it.
            Step::Piece(data)
                if data.overlay.is_some()
                    || self.current.as_ref().is_some_and(|file| file.has_small_hole) =>
            {
                self.push_piece(data.len, Piece::Porous(data))
            }
            Step::Piece(data) => self.push_piece(data.len, Piece::Data(data)),
            Step::LostPiece(len, error) => self.push_piece(len, Piece::Lost(len, error)),
            Step::LostEntries(error) => {
                self.batch.closings.push(Closing::LostEntries(self.folder.clone(), error))
            }
        }
        if !self.batch.is_full() {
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
        if let Some((_, last)) = self.stems.last().filter(|_| self.follows_file) {
            self.batch.closings.push(Closing::Reached(self.folder.clone(), last.clone()));
        }
        Some(mem::take(&mut self.batch))
    }

    pub fn finish(mut self) -> Batch {
        self.batch.closings.push(Closing::Folder(self.folder, self.open_folders.pop()));
        self.batch
    }

    /// Plans a file whose turn in the walk has passed. Its pieces follow as steps.
    pub fn push_late(&mut self, destination: Destination) {
        self.push_file(destination, None);
    }

    fn push_entry(&mut self, entry: Entry) {
        self.batch.entry_bytes += entry.weight();
        if let Kind::Directory(_) = entry.kind {
            if mem::take(&mut self.follows_file) {
                self.batch.closings.push(Closing::Reached(self.folder.clone(), entry.name.clone()));
            }
            self.folder = self.folder.child(&entry.name, self.scope.enter(&entry.name));
            self.batch.entry_bytes += entry.weight();
            self.batch.folders.push((self.folder.clone(), entry.clone()));
            return self.open_folders.push(entry);
        }
        let is_named = matches!(entry.kind, Kind::File(_)) && self.scope.is_named(&entry.name);
        let (folder, has_database) = (self.folder.clone(), self.follows_database(&entry.name));
        let mut destination =
            Destination { folder, entry, is_named, has_database, is_part: false, original: None };
        let original =
            self.originals.earlier(Identity::all_of(&destination.entry), || destination.make_original());
        self.compare_with_first_name(&destination);
        self.push_file(destination, original);
    }

    fn follows_database(&mut self, name: &[u8]) -> bool {
        let (here, (database, _)) = (self.folder.depth, sqlite::split(name));
        while self.stems.pop_if(|(depth, stem)| *depth == here && !name.starts_with(stem)).is_some() {}
        let mut stems = self.stems.iter().rev().take_while(|(depth, _)| *depth == here);
        let follows = stems.any(|(_, stem)| stem == database);
        self.stems.push((here, name.into()));
        self.follows_file = true;
        follows
    }

    /// A server may make inode numbers up, so a backup can't call it a flaw if two names with one number differ.
    fn compare_with_first_name(&mut self, destination: &Destination) {
        let Destination { entry, original: Some(original), .. } = destination else { return };
        let (Some(link), hasher) = (entry.hard_link, BuildHasherDefault::<DefaultHasher>::new()) else {
            return;
        };
        let bytes = match (&entry.kind, link.digest) {
            (Kind::File(Content::Inline(bytes)), _) => hasher.hash_one(bytes),
            (Kind::File(_), Some(digest)) => hasher.hash_one(digest),
            _ => return,
        };
        let inode = hasher.hash_one((link.device, link.inode));
        let (known, first) = self.first_bytes.entry(inode).or_insert_with(|| (bytes, original.clone()));
        if *known != bytes {
            let remark = Remark::DiffersFrom(first.folder.path().join(&first.name));
            self.batch.notices.push(Notice::Remark(destination.path(), remark));
        }
    }

    fn push_file(&mut self, destination: Destination, original: Option<Arc<Original>>) {
        let size = destination.entry.kind.extent().map_or(0, |extent| extent.len);
        let write = match original {
            Some(original) => {
                self.batch.links.push(Link { destination, original });
                None
            }
            None if size <= WHOLE_FILE_BYTES => Some(Write::Whole(destination, Vec::new())),
            None => Some(Write::Part(Arc::new(Draft::new(destination)), 0, Vec::new())),
        };
        self.advance(Current { write, offset: 0, size, has_small_hole: false });
    }

    fn push_piece(&mut self, len: u64, piece: Piece) {
        let mut current = self.current.take().expect("a walk's pieces follow their file");
        current.has_small_hole |= matches!(piece, Piece::Hole(..SMALL_HOLE_BYTES));
        if let Some(Write::Whole(_, pieces) | Write::Part(_, _, pieces)) = &mut current.write {
            if let Some(region) = piece.region() {
                self.batch.chunks.extend(region.chunks());
                self.batch.content_bytes += region.opened_bytes();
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
