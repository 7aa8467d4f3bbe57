//! Taking bookmarks, and going on from one.
//!
//! A bookmark is taken between two steps, when no parcel is under way, so its parts fit together. A later run
//! loads it on *every* worker, the ones that never failed too. Nothing that happened after it survives, apart
//! from what was committed to the ledger.

use std::{sync::Arc, time::Duration};

use cairn_core::{NodeId, Result, Timestamp, envelope};
use cairn_env::wire;
use cairn_ledger::Node;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::timeout;

use crate::{
    bookmark::{BookmarkId, Label},
    coordinator::Coordinator,
    deputy::{self, CopyBookmark},
    job::Job,
    messages::{For, NoteEnd},
    share::{Share, Step},
};

/// How long the end of a round waits for a node to note it. Its disk may hang.
const END_PATIENCE: Duration = Duration::from_secs(1);

impl<J: Job> Coordinator<J> {
    /// Fills the shares from the bookmark that this run resumes, if any, and returns the notes in it.
    pub async fn load<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        let Some(id) = self.bookmark else { return Ok(None) };
        let mut parts = self.perform(&Load { id, workers: self.predecessors.clone() }).await?.concat();
        parts.sort();
        let notes = Vec::from_iter(parts.into_iter().flat_map(|(_, part)| part));
        envelope::decode(&notes, "a bookmark's notes").map(Some)
    }

    /// Says whether every worker has saved its share. If not, the last bookmark stays, and the run may go on.
    pub async fn save(&mut self, notes: &impl Serialize, taken: Timestamp) -> Result<bool> {
        self.steps_taken += 1;
        let (id, roster) = (BookmarkId { run: self.run, step: self.steps_taken }, &self.roster);
        let (workers, range_bits) =
            (roster.workers.iter().map(|peer| peer.node).collect(), roster.range_bits);
        let label = Label { id, ledger: self.ledger, workers, range_bits, worked: self.worked(), taken };
        // The notes may be too much for one message. So each worker keeps a part.
        let (notes, members) =
            (envelope::encode(notes), Vec::from_iter(roster.members().map(|peer| peer.node)));
        let mut parts = notes.chunks(notes.len() / members.len() + 1);
        let saves = roster.members().map(|peer| {
            let notes = parts.next().unwrap_or_default().to_vec();
            let step = Save { label: label.clone(), keep: self.bookmark, notes };
            self.perform_on::<Save>(peer, wire::encode(&step).into())
        });
        let is_whole = !try_join_all(saves).await?.contains(&false);
        if is_whole {
            self.bookmark = Some(id);
            let distance = deputy::distance(self.replica.read().map(), &members);
            if let Some(distance) = distance {
                self.perform(&CopyBookmark { id, distance }).await?;
            }
        }
        Ok(is_whole)
    }

    /// One node that hears of this is enough: no earlier bookmark counts while it answers. Each worker keeps `last_word`, in
    /// case it leads before the job's caller has heard of the end.
    pub async fn discard_bookmarks(mut self, last_word: Option<impl Serialize>) {
        let last_word = last_word.map(|word| envelope::encode(&word));
        self.steps_taken += 1;
        let step = wire::encode(&Tidy { keep: None, is_unfinished: false, last_word });
        join_all(self.roster.members().map(|peer| self.perform_on::<Tidy>(peer, step.clone().into()))).await;
        let up =
            Vec::from_iter(self.replica.read().map().storage_nodes().filter(|it| it.up).map(Node::endpoint));
        let request = For::<J, _>::from(NoteEnd(self.run));
        join_all(up.iter().map(|node| timeout(END_PATIENCE, self.env.call(node, &request)))).await;
    }
}

impl<J: Job> Share<J> {
    /// A coordinator that has been replaced, and doesn't know it yet, leaves its successor's bookmarks alone.
    fn keep_only(&self, keep: Option<BookmarkId>) -> Result<()> {
        let is_successors = |run| run > self.run && self.replica.read().has_issued(run);
        self.lasting.bookmarks.retain(|id| Some(id) == keep || is_successors(id.run))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Tidy {
    keep: Option<BookmarkId>,
    is_unfinished: bool,
    last_word: Option<Vec<u8>>,
}

impl Tidy {
    pub fn begin(keep: Option<BookmarkId>) -> Self {
        Self { keep, is_unfinished: true, last_word: None }
    }
}

impl<J: Job> Step<J> for Tidy {
    const NAME: &'static str = "tidy its bookmarks";
    type Report = ();

    async fn run(self, share: Arc<Share<J>>) -> Result<()> {
        if let Some(word) = self.last_word {
            *share.lasting.last_word.lock() = word;
        }
        let tidy = move |share: &Share<J>| {
            let tidied =
                share.keep_only(self.keep).and(share.lasting.bookmarks.note_unfinished(self.is_unfinished));
            // A full disk mustn't stop the round that would free it.
            tidied.unwrap_or_else(|error| tracing::debug!(%error, "can't tidy the bookmarks"));
            Ok(())
        };
        share.compute(tidy).await
    }
}

#[derive(Serialize, Deserialize)]
pub struct Save {
    label: Label,
    /// The last whole bookmark, which is needed until every worker has this one.
    keep: Option<BookmarkId>,
    notes: Vec<u8>,
}

impl<J: Job> Step<J> for Save {
    const NAME: &'static str = "save a bookmark";
    type Report = bool;

    async fn run(self, share: Arc<Share<J>>) -> Result<bool> {
        let save = move |share: &Share<J>| {
            let saved = share.keep_only(self.keep).and_then(|()| {
                share.lasting.bookmarks.write(&self.label, |frames| {
                    frames.write(&self.notes)?;
                    share.for_each_set(|set| set.save(frames))
                })
            });
            Ok(saved.inspect_err(|error| tracing::warn!(%error, "can't save a round's progress")).is_ok())
        };
        share.compute(save).await
    }
}

#[derive(Serialize, Deserialize)]
pub struct Load {
    id: BookmarkId,
    /// Those that took it, place by place.
    workers: Vec<NodeId>,
}

impl<J: Job> Step<J> for Load {
    const NAME: &'static str = "load a bookmark";
    /// The parts of the notes, each with the first place of the worker that kept it.
    type Report = Vec<(usize, Vec<u8>)>;

    async fn run(self, share: Arc<Share<J>>) -> Result<Vec<(usize, Vec<u8>)>> {
        let load = move |share: &Share<J>| {
            share.memory.abandon();
            let mut notes = Vec::new();
            for (place, &node) in self.workers.iter().enumerate() {
                if share.is_worker(place) && !self.workers[..place].contains(&node) {
                    let other = Some(node).filter(|&node| node != share.replica.node());
                    let (_, mut frames) = share.lasting.bookmarks.read(self.id, other)?;
                    notes.push((place, frames.read()?));
                    share.for_each_set(|set| set.load(&mut frames))?;
                }
            }
            Ok(notes)
        };
        share.compute(load).await
    }
}
