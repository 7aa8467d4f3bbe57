//! What a worker keeps for a round of collection, beside its marks.

use cairn_core::Result;
use cairn_env::sorter::Sorter;
use cairn_mark::{FlatEntry, Job, Methods, Saved, Scratch, methods};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    moves::Move,
    usage::{Usage, Usages},
};

pub struct Collection {
    /// For the packs that this worker is keeper of.
    pub usage: Mutex<Usages>,
    /// For the victims that this worker empties.
    pub moves: Mutex<Sorter<Move>>,
    /// The copies of the unmarked chunks that lie in victims, in case a later mark reaches them.
    pub doomed: Mutex<Sorter<FlatEntry>>,
    /// The copies of the chunks that lie in any victim of a round with several batches.
    pub extract: Mutex<Sorter<FlatEntry>>,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Records {
    pub usage: Vec<Usage>,
    pub moves: Vec<Move>,
}

impl Job for Collection {
    /// The name changes with the records and the notes, so that a round's workers are all of its leader's kind.
    const METHODS: Methods = methods!("collection.v4");
    const RECALLS_TREES: bool = true;
    type Records = Records;

    fn new(scratch: &Scratch) -> Self {
        Self {
            usage: Mutex::default(),
            moves: scratch.set("moves").into(),
            doomed: scratch.set("doomed").into(),
            extract: scratch.set("extract").into(),
        }
    }

    fn take_in(&self, records: Records) -> Result<()> {
        self.usage.lock().add(records.usage);
        self.moves.lock().add(&records.moves)
    }

    /// The pattern names every field, so that a new set can't be left out of bookmarks.
    fn for_each_set(&self, mut act: impl FnMut(&mut dyn Saved) -> Result<()>) -> Result<()> {
        let Self { usage, moves, doomed, extract } = self;
        act(&mut *usage.lock())?;
        act(&mut *moves.lock())?;
        act(&mut *doomed.lock())?;
        act(&mut *extract.lock())
    }
}
