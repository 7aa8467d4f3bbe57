//! The made-up history of the store: which chunks each night's snapshots have, and where they lie. No I/O.
//!
//! A series is a row of folders, each with the chunks of 256 packs. The first night brings 44, and every later night two
//! more. One of those two is gone the night after, so its packs die whole. Every other folder changes each ninth night, when
//! some more of its packs lose a third of their chunks. So 28 nights make 25,088 packs, a mark meets two or three references
//! for each chunk, and a night's expiry kills one pack in a hundred and thins as many.

use std::ops::{Range, RangeInclusive};

use cairn_core::{HostId, ObjectId, WriterId};
use cairn_format::pack::PackBuilder;

use crate::index::id_of;

pub const CHUNKS_A_PACK: u64 = 9;
const PACKS_A_FOLDER: u64 = 256;
const CHUNKS_A_FOLDER: u64 = PACKS_A_FOLDER * CHUNKS_A_PACK;
const FIRST_FOLDERS: u64 = 44;
const NIGHTS_A_CHANGE: u64 = 9;
/// A change thins this many more of each [`STRIPE_PACKS`].
const THINNED_PACKS: u64 = 4;
const STRIPE_PACKS: u64 = 16;

#[derive(Clone, Copy, clap::Args)]
pub struct History {
    /// Each has 25,088 packs after 28 nights
    #[arg(long, default_value_t = 2000)]
    pub series: u64,
    /// Each day that is played then expires the oldest
    #[arg(long, default_value_t = 31)]
    pub nights: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Folder {
    /// Within its series.
    number: u64,
    first_chunk: u64,
}

/// The number of the first folder that a night brings, which is how many the nights before it have brought.
fn first_folder(night: u64) -> u64 {
    if night == 0 { 0 } else { FIRST_FOLDERS + 2 * (night - 1) }
}

impl History {
    pub fn chunks(self) -> u64 {
        self.series * first_folder(self.nights) * CHUNKS_A_FOLDER
    }

    pub fn folders(self, series: u64) -> impl Iterator<Item = Folder> {
        let count = first_folder(self.nights);
        (0..count)
            .map(move |number| Folder { number, first_chunk: (series * count + number) * CHUNKS_A_FOLDER })
    }

    /// The writer of that night's packs.
    pub fn writer(self, series: u64, night: u64) -> WriterId {
        WriterId(1 + night * self.series + series)
    }

    pub fn packs_written_on(night: u64) -> u32 {
        ((first_folder(night + 1) - first_folder(night)) * PACKS_A_FOLDER) as u32
    }

    pub fn pack_of(self, chunk: u64) -> ObjectId {
        let (folder, count) = (chunk / CHUNKS_A_FOLDER, first_folder(self.nights));
        let night = Folder { number: folder % count, first_chunk: 0 }.first_night();
        let earlier_packs = (folder / count * count + first_folder(night)) * PACKS_A_FOLDER;
        ObjectId::new(self.writer(folder / count, night), (chunk / CHUNKS_A_PACK - earlier_packs) as u32)
    }

    /// What that pack holds.
    pub fn pack(self, id: ObjectId) -> PackBuilder {
        let (night, series) = ((id.writer().0 - 1) / self.series, (id.writer().0 - 1) % self.series);
        let folder = series * first_folder(self.nights) + first_folder(night);
        let first = (folder * PACKS_A_FOLDER + u64::from(id.sequence())) * CHUNKS_A_PACK;
        let mut pack = PackBuilder::default();
        (first..first + CHUNKS_A_PACK).for_each(|chunk| pack.push(id_of(chunk), &stored(chunk), HostId(0)));
        pack
    }
}

/// A chunk's bytes. The first says that it is no tree.
pub fn stored(chunk: u64) -> [u8; 16] {
    u128::from(chunk).to_be_bytes()
}

impl Folder {
    fn first_night(self) -> u64 {
        self.number.checked_sub(FIRST_FOLDERS).map_or(0, |later| later / 2 + 1)
    }

    /// How often it has changed by that night, if that night's snapshot has it.
    pub fn version(self, night: u64) -> Option<u64> {
        let age = night.checked_sub(self.first_night())?;
        let is_passing = self.number >= FIRST_FOLDERS && self.number.is_multiple_of(2);
        (age == 0 || !is_passing).then_some((age + self.number % NIGHTS_A_CHANGE) / NIGHTS_A_CHANGE)
    }

    /// The numbers of all the chunks that it began with.
    pub fn chunks(self) -> Range<u64> {
        self.first_chunk..self.first_chunk + CHUNKS_A_FOLDER
    }

    /// Whether a snapshot of any of these nights has the chunk.
    pub fn keeps(self, chunk: u64, mut nights: RangeInclusive<u64>) -> bool {
        nights.any(|night| self.version(night).is_some_and(|version| is_in_version(chunk, version)))
    }
}

pub fn is_in_version(chunk: u64, version: u64) -> bool {
    !chunk.is_multiple_of(3) || chunk / CHUNKS_A_PACK % STRIPE_PACKS >= version * THINNED_PACKS
}

#[test]
fn an_expiry_kills_one_pack_in_a_hundred_and_thins_as_many() {
    let (history, mut packs, mut dead, mut thinned) = (History { series: 3, nights: 28 }, 0, 0, 0);
    for folder in history.folders(2) {
        for first in folder.chunks().step_by(CHUNKS_A_PACK as usize) {
            let body = history.pack(history.pack_of(first)).finish().take_body().concat();
            assert!(body.starts_with(&stored(first)));
            let chunks = first..first + CHUNKS_A_PACK;
            let count = |oldest| chunks.clone().filter(|&chunk| folder.keeps(chunk, oldest..=27)).count();
            packs += 1;
            dead += u32::from(count(1) > 0 && count(2) == 0);
            thinned += u32::from(count(2) > 0 && count(2) < count(1));
        }
    }
    assert_eq!((packs, dead, thinned), (25_088, 256, 320));
}
