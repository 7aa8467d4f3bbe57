//! The work that waits in the pool.

use std::{io, sync::Arc};

use cairn_content::read::{OpenFile, Part};
use parking_lot::Mutex;

use super::{assembly, found::Found, listing::Listing, scout::Territory, shelf::Kept};
use cairn_source::patterns::Progress;

/// A larger file gets jobs of its own.
pub const SMALL_FILE_BYTES: u64 = 256 << 10;

pub type Slot<'a> = assembly::Slot<Box<Listing<'a>>>;

pub enum Job<'a> {
    Root,
    /// Takes the next run of a directory's names.
    Run(Box<Listing<'a>>),
    /// The old entry's xattrs wait apart.
    Directory(Slot<'a>, Box<Found<'a>>, Kept, Progress, Option<Arc<Territory<'a>>>),
    BigFile(Slot<'a>, Box<Found<'a>>),
    Pipe(Slot<'a>, Box<Found<'a>>),
    /// Reads the section at this offset.
    Section(Arc<BigFile<'a>>, u64),
}

pub struct BigFile<'a> {
    pub file: OpenFile<'a>,
    pub found: Found<'a>,
    /// The device in whose line it has its turn.
    pub turn: Option<u64>,
    pub state: Mutex<Sections<'a>>,
}

pub struct Sections<'a> {
    pub read: Vec<io::Result<Part>>,
    pub unread_bytes: u64,
    pub slot: Option<Slot<'a>>,
}
