//! A host's side of an order, from fetching it to reporting its end.

use std::sync::Arc;

use cairn_core::{Error, ErrorKind, HostId, Result, SnapshotId, ensure, error};
use cairn_env::{Access, Disk};
use cairn_format::{keys::Keyring, series::Totals, snapshot::seal_note};
use cairn_ledger::{
    Command, OrderId, OrderKind, Stage, TaskNote, Terms,
    admission::Turn,
    ordering::{AskOrderTurn, FetchOrders, Fetched, READY_PULSE, RUNNING_PULSE},
};
use cairn_ledger_client::LedgerClient;
use futures::{
    FutureExt,
    channel::oneshot,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{Subject, record::Record};

/// Gives the reason, once the work must stop.
pub type Stop = Shared<BoxFuture<'static, Error>>;

/// One host's part of an order whose signature is sound.
pub struct Errand {
    pub terms: Terms,
    pub subject: Subject,
    pub snapshot: Option<SnapshotId>,
}

/// What does the work.
pub trait Hands {
    /// Refuses what the host's own settings don't allow. It changes nothing.
    fn check(&self, errand: &Errand) -> Result<()>;
    fn waits(&self, _errand: &Errand, _hosts_ahead: u64) {}
    /// After a crash it is called again for the same errand. It must end soon after `stop`.
    fn carry_out(&self, errand: &Errand, progress: &Progress, stop: Stop)
    -> impl Future<Output = Result<()>>;
}

type Gauge = Box<dyn Fn() -> Totals + Send>;

/// How far the work has come.
#[derive(Default)]
pub struct Progress {
    saved: Mutex<Option<SnapshotId>>,
    gauge: Mutex<Option<Gauge>>,
}

/// How a task has ended.
#[derive(Debug)]
pub struct Ended {
    pub order: OrderId,
    pub kind: OrderKind,
    pub note: TaskNote,
}

pub struct Taker {
    pub ledger: LedgerClient,
    pub host: HostId,
    pub keys: Keyring,
    /// The folder of its record. Only one taker may use it at a time.
    pub disk: Arc<dyn Disk>,
}

impl Progress {
    /// The first snapshot stands, since a later try saves only what the first has left.
    pub fn note_saved(&self, snapshot: SnapshotId) {
        self.saved.lock().get_or_insert(snapshot);
    }

    pub fn follow(&self, gauge: impl Fn() -> Totals + Send + 'static) {
        *self.gauge.lock() = Some(Box::new(gauge));
    }

    fn note(&self, stage: Stage) -> TaskNote {
        let done = self.gauge.lock().as_ref().map(|gauge| gauge()).unwrap_or_default();
        TaskNote { stage, done, saved: *self.saved.lock(), reason: Default::default() }
    }
}

impl Taker {
    /// Takes the host's open orders, oldest first. After an error or an `interruption`, the next call carries on.
    pub async fn take_all(
        &self,
        hands: &impl Hands,
        interruption: Stop,
        mut ended: impl FnMut(Ended),
    ) -> Result<()> {
        for fetched in unless(&interruption, self.ledger.ask(FetchOrders)).await? {
            let (order, kind) = (fetched.order.terms.id, fetched.order.terms.kind);
            let Some(note) = self.take(&fetched, hands, &interruption).await? else { break };
            ended(Ended { order, kind, note: note.clone() });
            unless(&interruption, self.tell(order, note)).await?;
        }
        Ok(())
    }

    /// `None` if another machine with this credential is at work on it.
    async fn take(
        &self,
        fetched: &Fetched,
        hands: &impl Hands,
        interruption: &Stop,
    ) -> Result<Option<TaskNote>> {
        let ledger = unless(interruption, self.ledger.map()).await?.ledger;
        let ending = |note: TaskNote, cause: &Error| TaskNote {
            reason: seal_note(&self.keys, self.ledger.env().random(), &cause.message),
            ..note
        };
        let refusal = TaskNote { stage: Stage::Refused, ..TaskNote::default() };
        // Only what is signed enters the record, so a node can't fill that.
        let errand = match self.verify(fetched, ledger) {
            Ok(errand) => errand,
            Err(cause) => return Ok(Some(ending(refusal, &cause))),
        };
        let record = Record::of(&*self.disk, &errand.terms);
        let earlier = record.read()?;
        if earlier.as_ref().is_some_and(|note| note.stage.has_ended()) {
            return Ok(earlier);
        }
        let now = self.ledger.env().wall_clock();
        if earlier.is_none()
            && fetched.assignment.note.stage == Stage::Running
            && fetched.assignment.is_live(now)
        {
            return Ok(None);
        }
        let saved = earlier.as_ref().and_then(|note| note.saved).or(fetched.assignment.note.saved);
        let progress = Progress { saved: saved.into(), gauge: Mutex::default() };
        let prepare = async {
            fetched.lapse.map_or(Ok(()), |lapse| Err(lapse.error(errand.terms.id)))?;
            hands.check(&errand)?;
            unless(interruption, self.await_turn(&errand, hands, &progress)).await
        };
        let note = match prepare.await {
            Err(cause) if cause.is(ErrorKind::Unavailable) || interruption.peek().is_some() => {
                return Err(cause);
            }
            Err(cause) if earlier.is_some() => ending(progress.note(Stage::Failed), &cause),
            Err(cause) => ending(refusal, &cause),
            Ok(()) => match self.work(&errand, hands, &progress, interruption).await {
                Ok(()) => progress.note(Stage::Done),
                Err(cause) if interruption.peek().is_some() => {
                    return record.write(&progress.note(Stage::Running)).and(Err(cause));
                }
                Err(cause) => ending(progress.note(Stage::Failed), &cause),
            },
        };
        // The ledger must hear of the end even from a host whose disk is full.
        if let Err(error) = record.write(&note) {
            tracing::warn!("{error}");
        }
        Ok(Some(note))
    }

    fn verify(
        &self,
        Fetched { order, assignment, .. }: &Fetched,
        ledger: cairn_core::LedgerId,
    ) -> Result<Errand> {
        let (terms, task) = (&order.terms, &assignment.task);
        let signer = self.ledger.env().network().signer(&terms.message(), &order.proof);
        ensure!(
            signer.is_some_and(|signer| Access::Orderers.admits(signer) && signer == order.by)
                && terms.cover(task),
            Denied,
            "it lacks the signature of an operator who may give orders; the node that leads may be in the wrong hands"
        );
        ensure!(
            task.host == self.host && terms.ledger == ledger,
            Denied,
            "it was signed for another host or cluster"
        );
        let subject = Subject::of(task, &self.keys).ok_or_else(|| {
            error!(Denied, "this host's credential lacks the key that the order was made for")
        })?;
        Ok(Errand { terms: terms.clone(), subject, snapshot: task.snapshot })
    }

    async fn tell(&self, order: OrderId, note: TaskNote) -> Result<()> {
        self.ledger.submit(Command::NoteTask { order, note }).await.map(drop)
    }

    async fn await_turn(&self, errand: &Errand, hands: &impl Hands, progress: &Progress) -> Result<()> {
        let (id, mut told) = (errand.terms.id, None::<Instant>);
        while let Turn::Wait { ahead, ask_again_in } = self.ledger.ask(AskOrderTurn(id)).await? {
            if told.is_none_or(|told| told.elapsed() >= READY_PULSE) {
                self.tell(id, progress.note(Stage::Ready)).await?;
                hands.waits(errand, ahead);
                told = Some(Instant::now());
            }
            sleep(ask_again_in.min(READY_PULSE)).await;
        }
        // A node could hold an order back for as long as it likes, so the host's own clock has the last word.
        let is_on_time = self.ledger.env().wall_clock() < errand.terms.expires;
        ensure!(is_on_time, Stopped, "order {id:08x} has expired by this host's clock");
        Record::of(&*self.disk, &errand.terms).write(&progress.note(Stage::Running))?;
        self.tell(id, progress.note(Stage::Running)).await
    }

    /// The ledger refuses a pulse once the order is cancelled, or its signer revoked.
    async fn work(
        &self,
        errand: &Errand,
        hands: &impl Hands,
        progress: &Progress,
        interruption: &Stop,
    ) -> Result<()> {
        let (refused, refusal) = oneshot::channel();
        let refusal = refusal.map(|cause| cause.unwrap_or_else(|_| error!(Stopped, "the order has ended")));
        let stop = futures::future::select(refusal, interruption.clone()).map(|first| first.factor_first().0);
        let mut work = Box::pin(hands.carry_out(errand, progress, stop.boxed().shared()));
        let pulses = async {
            loop {
                sleep(RUNNING_PULSE).await;
                match self.tell(errand.terms.id, progress.note(Stage::Running)).await {
                    Err(cause) if !cause.is(ErrorKind::Unavailable) => return cause,
                    _ => {}
                }
            }
        };
        tokio::select! {
            biased;
            done = &mut work => done,
            cause = pulses => {
                let _ = refused.send(cause.clone());
                work.await.map_err(|_| cause)
            }
        }
    }
}

async fn unless<T>(stop: &Stop, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        cause = stop.clone() => Err(cause),
        done = work => done,
    }
}
