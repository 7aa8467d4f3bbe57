//! An open writer, kept open by heartbeats.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use cairn_core::{Epoch, Error, ErrorKind, NodeId, Result, SourceId, WriterId, error};
use cairn_env::Task;
use tokio::{
    sync::{Notify, oneshot, watch},
    time::sleep,
};

use crate::LedgerClient;
use cairn_ledger::{
    Command, Grant, Group, History, Intent, Link, Opened, Outcome, Role, View,
    admission::{Activity, ReportActivity},
    messages::Heartbeat,
};

/// Cheap to clone. Dropping the last clone closes the writer, if the process lives long enough.
#[derive(Clone)]
pub struct Lease(Arc<Shared>);

struct Shared {
    ledger: LedgerClient,
    opened: Opened,
    /// The newest epoch heard of, or why the writer is no longer open.
    news: watch::Receiver<Result<Epoch>>,
    ended: AtomicBool,
    backup: Arc<BackupNews>,
    history: tokio::sync::Mutex<History>,
    _heartbeats: Task<()>,
}

/// What a backup's heartbeats carry besides, each way.
#[derive(Default)]
struct BackupNews {
    activity: OnceLock<Box<dyn Fn() -> Activity + Send + Sync>>,
    is_stopped: watch::Sender<bool>,
    contended: Notify,
    /// Set from when a heartbeat has waited out an outage in vain, until one is answered.
    outage: watch::Sender<Option<Error>>,
}

impl Lease {
    pub async fn open(ledger: &LedgerClient, role: Role) -> Result<Self> {
        Self::open_by(ledger, Command::Open { nonce: ledger.env().random(), role }).await
    }

    /// For a reader that was evicted. Its snapshot may have gone to the trash meanwhile.
    pub async fn read_on(ledger: &LedgerClient, snapshot: cairn_core::SnapshotId) -> Result<Self> {
        Self::open_by(ledger, Command::ReadOn { nonce: ledger.env().random(), snapshot }).await
    }

    /// The answer to a request whose nonce has had its writer, which its owner has ended.
    pub fn spent_nonce() -> cairn_core::Error {
        cairn_core::error!(SpentNonce, "this request was answered long ago; run the command again")
    }

    /// `nonce` must be random. It fails as `Stale` if the backup can wait, and no place is free.
    pub async fn open_backup(
        ledger: &LedgerClient,
        nonce: u64,
        source: SourceId,
        intent: Intent,
    ) -> Result<Self> {
        Self::open_by(ledger, Command::OpenBackup { nonce, source, intent }).await
    }

    async fn open_by(ledger: &LedgerClient, command: Command) -> Result<Self> {
        // A caller that is cancelled in mid-commit would leave a writer that nobody knows of, and that holds up
        // repair until its lease runs out. This task outlives the caller, and closes the writer by dropping it.
        let (client, (tell, opened)) = (ledger.clone(), oneshot::channel());
        ledger
            .env()
            .spawn(async move { drop(tell.send(Self::commit_open(&client, command).await)) })
            .detach();
        opened.await.unwrap_or_else(|_| Err(error!(Unavailable, "this process is stopping")))
    }

    async fn commit_open(ledger: &LedgerClient, command: Command) -> Result<Self> {
        let opened = match ledger.submit(command).await? {
            Outcome::Opened(opened) => opened,
            Outcome::NoPlace => return Err(error!(Stale, "as many backups run as the policy allows")),
            _ => return Err(unexpected()),
        };
        let interval = ledger.map().await?.settings.heartbeat_interval();
        let (tell, news) = watch::channel(Ok(opened.epoch));
        let backup = Arc::<BackupNews>::default();
        let heartbeats =
            ledger.env().spawn(beat(ledger.clone(), opened.writer, interval, tell, backup.clone()));
        let shared = Shared {
            ledger: ledger.clone(),
            opened: *opened,
            news,
            ended: false.into(),
            backup,
            history: Default::default(),
            _heartbeats: heartbeats,
        };
        Ok(Self(Arc::new(shared)))
    }

    pub fn writer(&self) -> WriterId {
        self.0.opened.writer
    }

    pub fn opened(&self) -> &Opened {
        &self.0.opened
    }

    pub fn ledger(&self) -> &LedgerClient {
        &self.0.ledger
    }

    /// The newest epoch heard of. It fails once the writer is known to be closed.
    pub fn epoch(&self) -> Result<Epoch> {
        self.0.news.borrow().clone()
    }

    /// Waits to hear of a later epoch, or that the writer is closed.
    pub async fn epoch_after(&self, epoch: Epoch) -> Result<Epoch> {
        let mut news = self.0.news.clone();
        if news.wait_for(|news| !matches!(news, Ok(heard) if *heard <= epoch)).await.is_err() {
            // The heartbeats end without news only with their process, so the waiter is about to go too.
            return std::future::pending().await;
        }
        self.epoch()
    }

    /// Waits to hear that the writer is closed.
    pub async fn lost(&self) -> Error {
        self.epoch_after(Epoch(u64::MAX)).await.expect_err("no epoch follows the last")
    }

    /// Has each heartbeat say how the backup is going. Only the first call counts.
    pub fn report_activity(&self, activity: impl Fn() -> Activity + Send + Sync + 'static) {
        self.0.backup.activity.get_or_init(|| Box::new(activity));
    }

    /// Waits to hear that the admin wants the backup to end. The writer stays open for a last checkpoint.
    pub async fn until_stopped(&self) {
        let _ = self.0.backup.is_stopped.subscribe().wait_for(|&is_stopped| is_stopped).await;
    }

    /// Waits until the ledger has been out of reach for as long as any request would try, and still is.
    pub async fn until_outage_is_too_long(&self) -> Error {
        let mut outage = self.0.backup.outage.subscribe();
        let cause = outage.wait_for(Option::is_some).await.ok().and_then(|cause| cause.clone());
        cause.expect("the lease holds the sender")
    }

    /// Waits to hear that another backup wants a chunk that this one has claimed. Only one task may wait.
    pub async fn until_contended(&self) {
        self.0.backup.contended.notified().await;
    }

    /// Commits a command that must follow from all those that came this way before (rule 26). If it is cancelled or
    /// fails as `Unavailable`, later ones may be fenced.
    pub async fn commit(&self, command: Command) -> Result<()> {
        let mut history = self.0.history.lock().await;
        let link = Link::new(self.writer(), *history, &command);
        self.ledger().submit_linked(command, Some(link)).await?;
        *history = link.after;
        Ok(())
    }

    /// Groups that leave out the nodes in `avoid`.
    pub async fn grant(&self, avoid: Vec<NodeId>) -> Result<Grant> {
        match self.ledger().submit(Command::Grant { writer: self.writer(), avoid }).await? {
            Outcome::Granted(grant) => Ok(grant),
            _ => Err(unexpected()),
        }
    }

    /// See [`Command::Spread`].
    pub async fn spread(&self, avoid: Vec<NodeId>) -> Result<Vec<Group>> {
        match self.ledger().submit(Command::Spread { writer: self.writer(), avoid }).await? {
            Outcome::Groups(groups) => Ok(groups),
            _ => Err(unexpected()),
        }
    }

    /// See [`Command::Pin`].
    pub async fn pin(&self, snapshots: bool) -> Result<View> {
        match self.ledger().submit(Command::Pin { writer: self.writer(), snapshots }).await? {
            Outcome::View(view) => Ok(*view),
            _ => Err(unexpected()),
        }
    }

    /// Pins the listed segments, and returns them with the live packs. Both come from this node's replica, so the leader
    /// does nothing that grows with the store.
    pub async fn pin_segments(
        &self,
        replica: &cairn_ledger::Replica,
    ) -> Result<(Vec<cairn_core::SegmentRef>, cairn_ledger::Packs)> {
        loop {
            let pin = Command::Pin { writer: self.writer(), snapshots: false };
            let Outcome::View(view) = self.ledger().submit_for_no_lists(pin).await? else {
                return Err(unexpected());
            };
            replica.reach(view.position).await;
            let ledger = replica.copy();
            // The chunks of a pack that was retired since may have places that only later segments list.
            if ledger.last_retirement() <= view.position {
                return Ok((
                    ledger.segments_pinned_at(self.writer(), view.position)?,
                    ledger.packs().clone(),
                ));
            }
        }
    }

    pub async fn close(&self) -> Result<()> {
        self.ledger().submit(Command::Close(self.writer())).await?;
        // Only now, so that dropping the lease makes up for a call that was cancelled.
        self.note_ended();
        Ok(())
    }

    /// Notes that a command has ended the writer, so that it needs no closing.
    pub fn note_ended(&self) {
        self.0.ended.store(true, Ordering::Relaxed);
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        if !*self.ended.get_mut() {
            let (ledger, writer) = (self.ledger.clone(), self.opened.writer);
            self.ledger.env().spawn(async move { ledger.submit(Command::Close(writer)).await }).detach();
        }
    }
}

async fn beat(
    ledger: LedgerClient,
    writer: WriterId,
    interval: Duration,
    tell: watch::Sender<Result<Epoch>>,
    backup: Arc<BackupNews>,
) {
    loop {
        sleep(interval).await;
        let answer = match backup.activity.get() {
            Some(activity) => ledger.ask(ReportActivity(writer, activity())).await,
            None => ledger.ask(Heartbeat(writer)).await,
        };
        let outage = answer.as_ref().err().filter(|error| error.is(ErrorKind::Unavailable));
        backup.outage.send_if_modified(|known| {
            *known = outage.cloned();
            known.is_some()
        });
        match answer {
            Ok(pulse) => {
                if pulse.is_stopped {
                    backup.is_stopped.send_replace(true);
                }
                if pulse.is_contended {
                    backup.contended.notify_one();
                }
                if tell.borrow().as_ref().is_ok_and(|&epoch| epoch < pulse.epoch) {
                    tell.send_modify(|news| *news = Ok(pulse.epoch));
                }
                if ledger.known_map().is_some_and(|map| map.version < pulse.map_version) {
                    // The next heartbeat tries again.
                    let _ = ledger.refresh_map().await;
                }
            }
            Err(error) if error.is(ErrorKind::Unavailable) => {}
            Err(error) => {
                tell.send_modify(|news| *news = Err(error));
                return;
            }
        }
    }
}

/// The error for an [`Outcome`] of the wrong kind.
pub fn unexpected() -> Error {
    error!(Corrupt, "the ledger's answer doesn't fit the request; run the same version of Cairn everywhere")
}
