//! What a scan has learnt and read.

use cairn_format::tree::{BLOCK_BYTES, Layer, Print};

use super::{blocks::Blocks, wear::Looks};

/// What was learnt of one section.
#[derive(Clone, Copy, Default)]
pub struct Section {
    pub start: u64,
    pub len: u64,
    /// The blocks that may differ from the parent's. Without a bitmap that is all.
    pub marked: Blocks,
    /// Those that the server says are zeros, if it was asked. They aren't read.
    pub zeros: Blocks,
    /// Those that are read, unless they are zeros.
    pub wanted: Blocks,
    /// Whether the spot check is due for all of it.
    pub has_turn: bool,
    /// It has none if they are known to find nothing to do.
    pub looks: Looks,
}

impl Section {
    pub fn all(&self) -> Blocks {
        Blocks::first(self.len.div_ceil(BLOCK_BYTES as u64) as usize)
    }

    pub fn read(&self) -> Blocks {
        self.wanted.without(&self.zeros)
    }

    /// The blocks whose content isn't known.
    pub fn unseen(&self) -> Blocks {
        self.all().without(&self.wanted).without(&self.zeros)
    }
}

/// Sections in their order, and the blocks that were read of them.
pub struct Batch {
    pub sections: Vec<Section>,
    /// The blocks lie back to back at its start.
    pub bytes: Vec<u8>,
    /// One for each block. A block of zeros has none.
    pub prints: Vec<Option<Print>>,
}

/// One section's part of a batch.
#[derive(Clone, Copy)]
pub struct Piece<'b> {
    pub section: &'b Section,
    bytes: &'b [u8],
    prints: &'b [Option<Print>],
}

/// The bytes and the print of a block, unless it is zeros.
pub type Content<'b> = Option<(&'b [u8], Print)>;

impl Batch {
    pub fn bytes_read(&self) -> u64 {
        (self.prints.len() * BLOCK_BYTES) as u64
    }

    pub fn pieces(&self) -> impl Iterator<Item = Piece<'_>> {
        self.sections.iter().scan(0, |end, section| {
            let blocks = *end..*end + section.read().count();
            *end = blocks.end;
            let bytes = &self.bytes[blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES];
            Some(Piece { section, bytes, prints: &self.prints[blocks] })
        })
    }

    /// Adds each marked block that isn't zeros, with its place.
    pub fn sum_marked(&self, sum: &mut blake3::Hasher) {
        for piece @ Piece { section, .. } in self.pieces() {
            for (number, content) in piece.blocks(section.marked) {
                if let Some((_, print)) = content {
                    sum.update(&(section.start + (number * BLOCK_BYTES) as u64).to_le_bytes()).update(&print);
                }
            }
        }
    }
}

impl<'b> Piece<'b> {
    pub fn has_no_data(&self) -> bool {
        self.prints.iter().all(Option::is_none)
    }

    /// The number and the content of each of these blocks. None of them may be [unseen](Section::unseen).
    pub fn blocks(self, blocks: Blocks) -> impl Iterator<Item = (usize, Content<'b>)> {
        let mut read =
            self.section.read().iter().zip(self.bytes.chunks(BLOCK_BYTES).zip(self.prints)).peekable();
        blocks.iter().map(move |number| {
            while read.next_if(|(other, _)| *other < number).is_some() {}
            let found = read.next_if(|(other, _)| *other == number);
            assert!(found.is_some() || self.section.zeros.contains(number), "an unseen block isn't zeros");
            (number, found.and_then(|(_, (bytes, print))| Some((bytes, (*print)?))))
        })
    }

    /// The content of a wanted block that isn't as the parent has it. Without a layer, that has only zeros.
    pub fn changed_block(self, known: Option<&Layer>) -> Option<Content<'b>> {
        if known.is_none() && self.has_no_data() {
            return None;
        }
        let before =
            |number: usize| known.and_then(|it| it.map.slots[number].chunk().map(|_| it.prints[number]));
        let mut blocks = self.blocks(self.section.wanted);
        blocks
            .find(|&(number, content)| content.map(|(_, print)| print) != before(number))
            .map(|(_, content)| content)
    }
}
