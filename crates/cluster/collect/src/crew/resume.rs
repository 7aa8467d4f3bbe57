//! Taking bookmarks, and going on from one.
//!
//! A bookmark is taken between two steps, when no parcel is under way, so its parts fit together. A later crew
//! loads it on *every* member, the ones that never failed too. Nothing that happened after it survives, apart
//! from what was committed to the ledger.

use std::{sync::Arc, time::Duration};

use cairn_client::Cluster;
use cairn_core::{Result, Timestamp, WriterId, envelope};
use cairn_env::wire;
use cairn_ledger::View;
use cairn_upkeep::clock::agreed_time;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::sleep;

use super::{
    Crew, Roster, Share, Step,
    bookmark::{BookmarkId, Label},
    muster::{Verdict, judge},
};

/// How often to look for a member that a bookmark needs.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Crew {
    /// Enlists the members of the newest bookmark, or if there is none, the nodes that answer. It also says
    /// whether a round was interrupted.
    pub async fn muster(cluster: &Cluster, run: WriterId, view: &View) -> Result<(Self, bool)> {
        let mut awaited = None;
        loop {
            let (members, answers) = Self::call_up(cluster, run, false).await?;
            // A node that was down when the last round ended never saw it end.
            let was_interrupted =
                answers.values().filter(|kept| kept.was_interrupted).count() * 2 > answers.len();
            let (now, map) = (agreed_time(&cluster.ledger).await?, cluster.ledger.map().await?);
            let nodes: Vec<_> = map.members().map(|node| node.id).collect();
            let (roster, label) = match judge(&answers, map.ledger, &nodes, now) {
                Verdict::Resume(label) => {
                    let member = |node| members.iter().find(|member| member.node == node).cloned();
                    let members: Option<_> = label.members.iter().copied().map(member).collect();
                    let members = members.expect("every member has answered");
                    (Roster { members, range_bits: label.range_bits }, Some(label))
                }
                Verdict::StartOver => (Roster::new(members, view)?, None),
                Verdict::Wait(node) => {
                    if awaited.replace(node) != Some(node) {
                        tracing::info!(%node, "collection waits for a node that holds some of its marks");
                    }
                    sleep(POLL_INTERVAL).await;
                    continue;
                }
            };
            let mut crew = Self::form(cluster, run, roster).await?;
            let bookmark = label.map(|label| label.id);
            (crew.bookmark, crew.worked_before) =
                (bookmark, label.map_or(Duration::ZERO, |label| label.worked));
            crew.perform(&Tidy { keep: bookmark, is_unfinished: true, last_word: None }).await?;
            return Ok((crew, was_interrupted || bookmark.is_some()));
        }
    }

    /// Fills the shares from the bookmark that [`Crew::muster`] found, and returns the notes in it.
    pub async fn load<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        let Some(id) = self.bookmark else { return Ok(None) };
        envelope::decode(&self.perform(&Load(id)).await?.concat(), "a bookmark's notes").map(Some)
    }

    /// Says whether every member has saved its share. If not, the last bookmark stays, and the run may go on.
    pub async fn save(&mut self, notes: &impl Serialize, taken: Timestamp) -> Result<bool> {
        self.steps_taken += 1;
        let (id, Roster { members, range_bits }) =
            (BookmarkId { run: self.run, step: self.steps_taken }, &self.roster);
        let nodes = members.iter().map(|member| member.node).collect();
        let worked = self.worked_before + self.formed.elapsed();
        let label = Label { id, ledger: self.ledger, members: nodes, range_bits: *range_bits, worked, taken };
        // The notes list every victim, which may be too much for one message. So each member keeps a part.
        let notes = envelope::encode(notes);
        let mut parts = notes.chunks(notes.len() / members.len() + 1);
        let saves = members.iter().map(|member| {
            let notes = parts.next().unwrap_or_default().to_vec();
            let step = Save { label: label.clone(), keep: self.bookmark, notes };
            member.perform::<Save>(&self.env, id.step, wire::encode(&step).into())
        });
        let is_whole = !try_join_all(saves).await?.contains(&false);
        if is_whole {
            self.bookmark = Some(id);
        }
        Ok(is_whole)
    }

    /// One member that hears of this is enough: no bookmark is whole after that. Each keeps `last_word`, in
    /// case it leads before the round's caller has heard of the end.
    pub async fn discard_bookmarks(mut self, last_word: Option<impl Serialize>) {
        let last_word = last_word.map(|word| envelope::encode(&word));
        self.steps_taken += 1;
        let step = wire::encode(&Tidy { keep: None, is_unfinished: false, last_word });
        let members = self.roster.members.iter();
        join_all(
            members.map(|member| member.perform::<Tidy>(&self.env, self.steps_taken, step.clone().into())),
        )
        .await;
    }
}

impl Share {
    /// A coordinator that has been replaced, and doesn't know it yet, leaves its successor's bookmarks alone.
    fn keep_only(&self, keep: Option<BookmarkId>) -> Result<()> {
        let is_successors = |run| run > self.run && self.replica.read().has_issued(run);
        self.bookmarks.retain(|id| Some(id) == keep || is_successors(id.run))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Tidy {
    keep: Option<BookmarkId>,
    is_unfinished: bool,
    last_word: Option<Vec<u8>>,
}

impl Step for Tidy {
    const METHOD: &'static str = "collect.tidy";
    type Report = ();

    async fn run(self, share: Arc<Share>) -> Result<()> {
        if let Some(word) = self.last_word {
            *share.last_word.lock() = word;
        }
        let tidy = move |share: &Share| {
            share.keep_only(self.keep).and(share.bookmarks.note_unfinished(self.is_unfinished))
        };
        // A full disk mustn't stop the round that would free it.
        if let Err(error) = share.compute(tidy).await {
            tracing::debug!(%error, "can't tidy the bookmarks");
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub struct Save {
    label: Label,
    /// The last whole bookmark, which is needed until every member has this one.
    keep: Option<BookmarkId>,
    notes: Vec<u8>,
}

impl Step for Save {
    const METHOD: &'static str = "collect.save";
    type Report = bool;

    async fn run(self, share: Arc<Share>) -> Result<bool> {
        let save = move |share: &Share| {
            share.keep_only(self.keep)?;
            share.bookmarks.write(&self.label, |frames| {
                frames.write(&self.notes)?;
                frames.write(&envelope::encode(&Vec::from_iter(share.usage.lock().values())))?;
                share.for_each_set(|set| set.save(frames))
            })
        };
        let saved = share.compute(save).await;
        Ok(saved.inspect_err(|error| tracing::warn!(%error, "can't save a round's progress")).is_ok())
    }
}

#[derive(Serialize, Deserialize)]
pub struct Load(BookmarkId);

impl Step for Load {
    const METHOD: &'static str = "collect.load";
    type Report = Vec<u8>;

    async fn run(self, share: Arc<Share>) -> Result<Vec<u8>> {
        let load = move |share: &Share| {
            share.memory.abandon();
            let (_, mut frames) = share.bookmarks.read(self.0)?;
            let notes = frames.read()?;
            share.add_usage(envelope::decode(&frames.read()?, "a bookmark's tally")?);
            share.for_each_set(|set| set.load(&mut frames))?;
            Ok(notes)
        };
        share.compute(load).await
    }
}
