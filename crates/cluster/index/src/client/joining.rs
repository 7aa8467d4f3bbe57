//! Joining a writer's lookups while the servers have a queue.
//!
//! A server spends far more on a request than on a key, and a batch of a backup has only a few keys for each server. So
//! the longer lookups queue, the further apart a writer sends them, and those that arise meanwhile go together. The least
//! time that a lookup has taken counts as distance, and holds none back.

use std::{collections::BTreeMap, time::Duration};

use cairn_core::{ChunkId, Epoch, WriterId};
use futures::future::join_all;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until},
};

use super::{IndexClient, Lookups};

/// Lookups are this many times the time in the queues apart, so that servers are relieved before they are saturated.
const SPACING_FACTOR: u32 = 2;
/// No timer is finer, and hardly any lookup would join.
const SHORTEST_SPACING: Duration = Duration::from_millis(4);
/// A backup fills its own memory for content in this time.
const LONGEST_SPACING: Duration = Duration::from_millis(100);
const LOOKUPS_AVERAGED: u32 = 4;

/// All that a lookup says besides its ids: the writer, its epoch, and whether it claims.
pub(super) type Terms = (WriterId, Epoch, bool);

#[derive(Default)]
pub(super) struct Departures {
    least_time: Option<Duration>,
    queue_time: Duration,
    /// When the next lookup may leave, and those that wait for that.
    next: BTreeMap<Terms, (Instant, Vec<Passenger>)>,
}

type Passenger = (Vec<ChunkId>, oneshot::Sender<Lookups>);

impl Departures {
    fn note_time(&mut self, took: Duration) {
        let least = *self.least_time.insert(self.least_time.map_or(took, |least| least.min(took)));
        self.queue_time = (self.queue_time * (LOOKUPS_AVERAGED - 1) + (took - least)) / LOOKUPS_AVERAGED;
    }

    /// Returns those that have waited.
    fn depart(&mut self, terms: Terms) -> Vec<Passenger> {
        let (spacing, now) = ((self.queue_time * SPACING_FACTOR).min(LONGEST_SPACING), Instant::now());
        let waiting = self.next.remove(&terms).map(|(_, waiting)| waiting);
        self.next.retain(|_, (due, waiting)| now < *due || !waiting.is_empty());
        self.next.extend((spacing >= SHORTEST_SPACING).then(|| (terms, (now + spacing, Vec::new()))));
        waiting.unwrap_or_default()
    }
}

impl IndexClient {
    pub(super) async fn look_up_in_turn(&self, terms: Terms, ids: &[ChunkId]) -> Lookups {
        let joined = {
            let mut departures = self.departures.lock();
            match departures.next.get_mut(&terms) {
                Some((due, waiting)) if Instant::now() < *due || !waiting.is_empty() => {
                    if waiting.is_empty() {
                        // It is a task of its own, since any caller may stop waiting.
                        self.env.spawn(self.clone().look_up_together(terms, *due)).detach();
                    }
                    let (reply, answers) = oneshot::channel();
                    waiting.push((ids.to_vec(), reply));
                    Some(answers)
                }
                _ => {
                    departures.depart(terms);
                    None
                }
            }
        };
        if let Some(answers) = joined
            && let Ok(answers) = answers.await
        {
            return answers;
        }
        self.look_up_timed(terms, ids).await
    }

    async fn look_up_together(self, terms: Terms, due: Instant) {
        sleep_until(due).await;
        let (batches, mut replies): (Vec<_>, Vec<_>) =
            self.departures.lock().depart(terms).into_iter().unzip();
        let (ids, given_up) = (batches.concat(), join_all(replies.iter_mut().map(oneshot::Sender::closed)));
        let Lookups { answers, contended } = tokio::select! {
            biased;
            _ = given_up => return,
            lookups = self.look_up_timed(terms, &ids) => lookups,
        };
        let mut answers = answers.into_iter();
        for (batch, reply) in batches.iter().zip(replies) {
            let _ = reply.send(Lookups { answers: answers.by_ref().take(batch.len()).collect(), contended });
        }
    }

    async fn look_up_timed(&self, (writer, epoch, claim): Terms, ids: &[ChunkId]) -> Lookups {
        let began = Instant::now();
        let mut lookups = self.ask_patiently(writer, epoch, ids, claim).await;
        self.departures.lock().note_time(began.elapsed());
        if claim {
            self.confirm(writer, ids, &mut lookups, began.elapsed()).await;
        }
        lookups
    }
}
