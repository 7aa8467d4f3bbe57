//! Having every worker of a run perform a step.

use std::{marker::PhantomData, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{Context, LedgerId, NodeId, Position, Result, WriterId};
use cairn_env::{Env, wire};
use cairn_ledger::Replica;
use futures::{
    FutureExt,
    future::{select_all, try_join_all},
};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{
    bookmark::{BookmarkId, Label},
    calls::call,
    job::Job,
    messages::{For, Perform, SendAhead},
    parts,
    roster::{Peer, Roster},
    share::{Share, Step},
};

/// The handle on one run. The workers drop their shares when the run's writer closes.
pub struct Coordinator<J> {
    pub(crate) env: Env,
    pub(crate) replica: Replica,
    pub(crate) ledger: LedgerId,
    pub(crate) run: WriterId,
    pub(crate) roster: Roster,
    pub(crate) steps_taken: u64,
    /// The newest that every worker has.
    pub(crate) bookmark: Option<BookmarkId>,
    /// The workers that took the bookmark which this run resumes, in the places of those that load it.
    pub(crate) predecessors: Vec<NodeId>,
    /// The view of which every worker has the table.
    pub(crate) table_at: Option<Position>,
    formed: Instant,
    /// By the runs whose bookmark this one loaded.
    worked_before: Duration,
    job: PhantomData<J>,
}

impl<J: Job> Coordinator<J> {
    /// Tells the workers of each other. `resumed` is the bookmark that they all have.
    pub(crate) async fn form(
        env: Env,
        replica: Replica,
        run: WriterId,
        roster: Roster,
        resumed: Option<&Label>,
    ) -> Result<Self> {
        let ledger = replica.read().id();
        let mut coordinator = Self {
            env,
            replica,
            ledger,
            run,
            roster: roster.clone(),
            steps_taken: 0,
            bookmark: resumed.map(|label| label.id),
            predecessors: resumed.map(|label| label.workers.clone()).unwrap_or_default(),
            table_at: None,
            formed: Instant::now(),
            worked_before: resumed.map_or(Duration::ZERO, |label| label.worked),
            job: PhantomData,
        };
        coordinator.perform(&roster).await?;
        Ok(coordinator)
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// For how long the round has worked, in this run and in those that it goes on from.
    pub fn worked(&self) -> Duration {
        self.worked_before + self.formed.elapsed()
    }

    /// Returns every worker's report. All the parcels of the step have then arrived.
    pub async fn perform<S: Step<J>>(&mut self, step: &S) -> Result<Vec<S::Report>> {
        self.perform_and(step, |_, report| report).await
    }

    /// The same for a step that sends no parcels, and that some workers may fail.
    pub async fn try_on_each<S: Step<J>>(&mut self, step: &S) -> Result<Vec<(NodeId, Result<S::Report>)>> {
        self.perform_and(step, |node, report| Ok((node, report))).await
    }

    /// `judge` sees each worker's outcome, and its first error ends the step.
    pub async fn perform_and<S: Step<J>, T>(
        &mut self,
        step: &S,
        judge: impl Fn(NodeId, Result<S::Report>) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.steps_taken += 1;
        let (this, bulk) = (&*self, Bytes::from(wire::encode(step)));
        let workers = || this.roster.members();
        // A worker that has done its part still serves the others, with its shards and its index.
        let failures = workers().map(|peer| Box::pin(this.replica.until_failed(peer.node)));
        let reports = workers()
            .map(|peer| this.perform_on::<S>(peer, bulk.clone()).map(|report| judge(peer.node, report)));
        tokio::select! {
            biased;
            reports = try_join_all(reports) => reports,
            (error, ..) = select_all(failures) => Err(error),
        }
    }

    /// Has one worker perform the step whose number is `steps_taken`.
    pub(crate) async fn perform_on<S: Step<J>>(&self, peer: &Peer, step: Bytes) -> Result<S::Report> {
        let (to, number) = (peer.share, self.steps_taken);
        let performing = async {
            let (ahead, (offset, last)) = parts::cut(step);
            for (offset, part) in ahead {
                call(&self.env, &peer.endpoint, &For::<J, _>::from(SendAhead { to, number, offset }), part)
                    .await?;
            }
            let request = For::<J, _>::from(Perform { to, number, offset, name: S::NAME.into() });
            wire::decode(&call(&self.env, &peer.endpoint, &request, last).await?.1, S::NAME)
        };
        let performing =
            async { performing.await.context(|| format!("node {}", self.replica.name_of(peer.node))) };
        self.replica.wait_on(peer.node, J::PURPOSE(S::NAME), performing).await
    }
}

impl<J: Job> Step<J> for Roster {
    const NAME: &'static str = "take the roster";
    type Report = ();

    async fn run(self, share: Arc<Share<J>>) -> Result<()> {
        share.learn_roster(self);
        Ok(())
    }
}

/// Says whether to give way to backups from now on. A run starts at full speed.
#[derive(Serialize, Deserialize)]
pub struct GiveWay(pub bool);

impl<J: Job> Step<J> for GiveWay {
    const NAME: &'static str = "set its pace";
    type Report = ();

    async fn run(self, share: Arc<Share<J>>) -> Result<()> {
        share.pace.tolerate(if self.0 { share.roster().size() } else { usize::MAX });
        Ok(())
    }
}
