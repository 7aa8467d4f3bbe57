//! Puts small files in the order of their packs, where that is far from the order of their names.
//!
//! A backup of a cold spinning disk fills its packs in the order of that disk. In the order of names, each file would
//! then cost a node a seek. So such files are held back for a *stretch* of the walk, and given out sorted by place.
//! Folders close after that. Links don't wait, as no file with several names is held. See `journal/cold-restores.md`.

use std::{collections::HashMap, mem, sync::Arc};

use cairn_client::Located;
use cairn_core::{Error, ObjectId, Result};
use cairn_env::{Disk, Env};
use cairn_format::tree::{Entry, Kind};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};

use super::{
    held::{Held, may_hold},
    plan::{Batch, Closing, Write},
};

/// A file is a *jump* unless it lies at most this far after the last chunk wanted of its pack.
const NEAR_BYTES: u32 = 256 << 10;
/// Files are held once more than this share of about the last [`RECENT_FILES`] were jumps. Packs in the order of
/// names stay below it, however many nights wrote them, and their files reach the target folder by folder.
const JUMPS_TO_HOLD: f32 = 0.25;
/// Holding ends only below this share. A pack is read twice if only some of its files are held.
const JUMPS_TO_PASS: f32 = 0.05;
const RECENT_FILES: f32 = 256.0;
const REMEMBERED_PACKS: usize = 1 << 14;

pub type LocatedBatches = BoxStream<'static, Result<Located<Batch>>>;

/// A stretch ends once what it can't spill to `scratch` takes `most_bytes`. An error comes after all that was held
/// before it.
pub fn regroup(
    env: Env,
    batches: LocatedBatches,
    scratch: Arc<dyn Disk>,
    most_bytes: usize,
) -> LocatedBatches {
    let stretch = Stretch {
        held: Some(new_held(&env, &scratch)),
        env,
        scratch,
        most_bytes,
        batches,
        end: None,
        is_releasing: false,
        last_closings: Vec::new(),
        ends: HashMap::new(),
        jumps: 0.0,
        is_holding: false,
    };
    let next = |mut stretch: Stretch| async { Ok(stretch.next().await?.map(|batches| (batches, stretch))) };
    stream::try_unfold(stretch, next)
        .map_ok(|batches| stream::iter(batches).map(Ok::<_, Error>))
        .map_err(|error: Error| error)
        .try_flatten()
        .boxed()
}

fn new_held(env: &Env, scratch: &Arc<dyn Disk>) -> Held {
    Held::new(scratch.clone(), format!("restore-{:016x}", env.random()))
}

struct Stretch {
    env: Env,
    scratch: Arc<dyn Disk>,
    most_bytes: usize,
    batches: LocatedBatches,
    /// How those ended.
    end: Option<Result<()>>,
    /// `None` while a thread works on it.
    held: Option<Held>,
    is_releasing: bool,
    /// Those that have no entry to be held by.
    last_closings: Vec<Closing>,
    /// Where the last chunk that was wanted of each pack ends.
    ends: HashMap<ObjectId, u32>,
    jumps: f32,
    is_holding: bool,
}

impl Stretch {
    async fn next(&mut self) -> Result<Option<Vec<Located<Batch>>>> {
        let mut batches = match &self.end {
            _ if self.is_releasing => self.release().await?,
            Some(end) => return end.clone().map(|()| None),
            None => match self.batches.try_next().await {
                Ok(Some(located)) => vec![self.sift(located).await?],
                end => {
                    (self.end, self.is_releasing) = (Some(end.map(drop)), !self.held().is_empty());
                    Vec::new()
                }
            },
        };
        // A stretch claims all its memory from the start, as chunks that have been fetched can't make way. Sorting takes
        // half as much again.
        let withheld_bytes = match self.held() {
            held if held.is_empty() => 0,
            _ if self.is_holding => self.most_bytes * 3 / 2,
            held => held.slice_bytes + held.folder_bytes,
        };
        batches.iter_mut().for_each(|batch| batch.withheld_bytes = withheld_bytes as u64);
        Ok(Some(batches))
    }

    fn held(&self) -> &Held {
        self.held.as_ref().expect("no thread has it")
    }

    async fn on_a_thread<T: Send + 'static>(&mut self, job: fn(&mut Held) -> T) -> T {
        let mut held = self.held.take().expect("no thread has it");
        let outcome;
        (outcome, self.held) = self.env.blocking(move || (job(&mut held), Some(held))).await;
        outcome
    }

    async fn release(&mut self) -> Result<Vec<Located<Batch>>> {
        if let Some(page) = self.on_a_thread(Held::next_page).await? {
            return Ok(page);
        }
        (self.held, self.is_releasing) = (Some(new_held(&self.env, &self.scratch)), false);
        let batch = Batch { closings: mem::take(&mut self.last_closings), ..Batch::default() };
        Ok(vec![Located { batch, places: Vec::new(), withheld_bytes: 0 }])
    }

    /// Takes out of a batch what must wait for the end of the stretch.
    async fn sift(&mut self, mut located: Located<Batch>) -> Result<Located<Batch>> {
        self.count_jumps(&located);
        self.is_holding = self.jumps > if self.is_holding { JUMPS_TO_PASS } else { JUMPS_TO_HOLD };
        let held = self.held.as_mut().expect("no thread has it");
        if self.is_holding {
            hold_files(held, &mut located)?;
        }
        if held.is_empty() {
            return Ok(located);
        }
        for closing in mem::take(&mut located.batch.closings) {
            match closing {
                Closing::Folder(place, Some(entry @ Entry { kind: Kind::Directory(listing), .. })) => {
                    held.add_closing(place, entry, listing)?
                }
                Closing::Folder(..) => self.last_closings.push(closing),
                Closing::LostEntries(..) | Closing::Reached(..) => located.batch.closings.push(closing),
            }
        }
        if held.slice_bytes + held.folder_bytes >= self.most_bytes {
            self.is_releasing =
                held.folder_bytes > self.most_bytes / 4 * 3 || !self.on_a_thread(Held::spill).await;
        }
        Ok(located)
    }

    fn count_jumps(&mut self, Located { batch, places, .. }: &Located<Batch>) {
        if self.ends.len() > REMEMBERED_PACKS {
            self.ends.clear();
        }
        let mut places = places.iter();
        for write in &batch.writes {
            for (index, place) in places.by_ref().take(write.chunks().count()).flatten().enumerate() {
                let end = self.ends.insert(place.pack.id, place.range().end);
                if index == 0 && may_hold(write) {
                    let is_jump = end.is_none_or(|end| place.offset.wrapping_sub(end) > NEAR_BYTES);
                    self.jumps += (f32::from(is_jump) - self.jumps) / RECENT_FILES;
                }
            }
        }
    }
}

fn hold_files(held: &mut Held, Located { batch, places, .. }: &mut Located<Batch>) -> Result<()> {
    let mut all_spots = mem::take(places).into_iter();
    for write in mem::take(&mut batch.writes) {
        let spots = Vec::from_iter(all_spots.by_ref().take(write.chunks().count()));
        match (may_hold(&write), spots.first(), write) {
            (true, Some(&Some(first)), Write::Whole(destination, pieces)) => {
                batch.entry_bytes -= destination.entry.weight();
                held.add_file(destination, pieces, first, spots)?;
            }
            (_, _, write) => {
                batch.writes.push(write);
                places.extend(spots);
            }
        }
    }
    batch.chunks = batch.writes.iter().flat_map(Write::chunks).collect();
    Ok(())
}
