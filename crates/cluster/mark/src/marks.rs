//! A worker's marks, in layers. A job that walks from its roots in several turns gives each turn a layer, and so can tell
//! which turn first reached a chunk. That takes no lookup and no copy: the turn's set of new marks becomes the layer.

use cairn_core::Result;
use cairn_env::sorter::Sorter;

use crate::{
    bookmark::Frames,
    sets::{PAGE_RECORDS, Saved, Scratch},
};

pub const LAYERS: usize = 16;
/// What a layer keeps in RAM, so that all together take what one other set does.
const LAYER_BYTES: usize = 2 << 20;

/// Every method may wait for the disk. A mark may be in several layers.
pub struct Marks([Sorter<u64>; LAYERS]);

/// The marks of some stretch of the id space, each layer sorted.
pub struct Layers(Vec<Vec<u64>>);

impl Marks {
    pub(crate) fn new(scratch: &Scratch) -> Self {
        Self(std::array::from_fn(|layer| scratch.set(&format!("marks-{layer}"))))
    }

    pub(crate) fn absorb(&mut self, new: Sorter<u64>, layer: usize) -> Result<()> {
        let marks = &mut self.0[layer];
        if marks.is_empty() {
            *marks = new;
        } else {
            let mut next_key = Some(0);
            while let Some(key) = next_key {
                let page;
                (page, next_key) = new.page(key, PAGE_RECORDS)?;
                marks.add(&page)?;
            }
        }
        marks.shed(LAYER_BYTES)
    }

    /// Those of the sorted `marks` that no layer has.
    pub fn unknown(&self, mut marks: Vec<u64>) -> Result<Vec<u64>> {
        for layer in &self.0 {
            let known = layer.find(&marks)?;
            marks.retain(|mark| known.binary_search(mark).is_err());
        }
        Ok(marks)
    }

    /// Those of the sorted `marks` that each layer has.
    pub fn among(&self, marks: &[u64]) -> Result<Layers> {
        self.0.iter().map(|layer| layer.find(marks)).collect::<Result<_>>().map(Layers)
    }

    pub(crate) fn between(&self, first: u64, last: u64) -> Result<Layers> {
        self.0.iter().map(|layer| layer.between(first, last)).collect::<Result<_>>().map(Layers)
    }
}

impl From<Vec<u64>> for Layers {
    /// Sorted marks, as the first layer.
    fn from(marks: Vec<u64>) -> Self {
        Self(vec![marks])
    }
}

impl Layers {
    /// The first layer that has this mark.
    pub fn first_with(&self, mark: u64) -> Option<usize> {
        self.0.iter().position(|layer| layer.binary_search(&mark).is_ok())
    }

    pub fn layer(&self, number: usize) -> &[u64] {
        &self.0[number]
    }

    /// All the marks, sorted and distinct.
    pub fn merged(self) -> Vec<u64> {
        let mut marks = self.0.concat();
        // The stable sort only has to merge the layers.
        marks.sort();
        marks.dedup();
        marks
    }
}

impl Saved for Marks {
    fn save(&mut self, frames: &mut Frames) -> Result<()> {
        self.0.iter_mut().try_for_each(|layer| layer.save(frames))
    }

    fn load(&mut self, frames: &mut Frames) -> Result<()> {
        self.0.iter_mut().try_for_each(|layer| layer.load(frames).and_then(|()| layer.shed(LAYER_BYTES)))
    }
}
