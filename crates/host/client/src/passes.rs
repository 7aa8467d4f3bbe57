//! A backup from start to end: it makes passes over its source until one is committed (rule 4).
//!
//! The command line and the simulator both run this loop. They differ only in their [`Source`].
//!
//! # Rule 4: A closed writer can't commit
//!
//! The ledger refuses commits from a writer that it has closed. The client then opens a new writer and makes its pass
//! again, which checks every reference. If it can't read its source again, it fails.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{Error, ErrorCode, ErrorKind, Result, SnapshotId, SourceId, WriterId, error};
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::HostKeys,
    snapshot::{Details, Private, Public, seal_note},
};
use cairn_ledger::{Cause, Command, Figures, Wholeness, messages::Heartbeat, stopped};
use cairn_ledger_client::LedgerClient;
use futures::FutureExt;

pub use crate::session::CachedTrees;
use crate::{ChunkReader, Cluster, Options, Session, Totals, Waits, waits::Wait};

/// Each pass keeps what the last one uploaded, so only a cluster in deep trouble uses these up.
const MOST_PASSES: u64 = 8;
/// Enough for a last checkpoint, and little enough for someone who pressed Ctrl-C.
const ABANDON_PATIENCE: Duration = Duration::from_secs(10);
/// Without the parent's trees a backup only has to read its files again, so it waits little for them.
const PARENT_PATIENCE: Duration = Duration::from_secs(3);
/// A cluster that doesn't answer may be why the backup failed. It then shows the run as failed, without a reason.
const NOTE_PATIENCE: Duration = Duration::from_secs(2);

/// What a backup reads.
pub trait Source {
    /// Whether [`Source::read`] may be called a second time.
    fn can_be_read_again(&self) -> bool;
    /// Waits for whatever the host rations, before each pass takes its place in the cluster. With that place it must wait for no other backup.
    fn await_turn(&self) -> impl Future<Output = ()> {
        async {}
    }
    /// Gives the session every chunk of the snapshot that the parent doesn't vouch for.
    fn read(&self, attempt: &Arc<Attempt>) -> impl Future<Output = Result<Details>>;
    /// What the record says besides, of the pass that has just given `details`.
    fn additions(
        &self,
        attempt: &Attempt,
        details: &Details,
    ) -> impl Future<Output = Result<(Public, Private)>>;
    /// The host's own copies of the parent's trees, for use once [`Source::read`] has ended.
    fn cached_trees(&self) -> Option<CachedTrees> {
        None
    }
    /// The run's figures so far, which travel with its commit. `totals` are those of all passes.
    fn figures(&self, _totals: Totals) -> Option<Figures> {
        None
    }
    /// Why the backup was interrupted, for the caller and for the ledger's record of the run.
    fn interruption(&self) -> Error {
        interrupted()
    }
}

/// One pass's session, and its view of the parent snapshot.
pub struct Attempt {
    pub session: Session,
    keys: HostKeys,
    /// Reads the parent, and gives up soon.
    pub reader: ChunkReader,
}

/// The pinned snapshot that a pass may take unchanged files from.
#[derive(Clone, Copy)]
pub struct Parent {
    pub root: ChunkRef,
    /// If not, some of its chunks may be lost (rule 18).
    pub is_whole: bool,
}

/// What the cluster took.
pub struct Summary {
    /// Absent after a dry run.
    pub snapshot: Option<SnapshotId>,
    /// Over all passes. `retries` counts the passes made again too.
    pub totals: Totals,
    pub waits: Waits,
}

impl Attempt {
    async fn open(cluster: &Cluster, keys: HostKeys, options: Options) -> Result<Self> {
        let session = Session::open(cluster, keys, options).await?;
        let reader = ChunkReader::with_patience(cluster, session.lease().opened().position, PARENT_PATIENCE);
        Ok(Self { session, keys, reader })
    }

    pub fn parent(&self) -> Option<Parent> {
        let parent = self.session.parent()?;
        let root = parent.snapshot.record.open(&self.keys).ok()?.root;
        Some(Parent { root, is_whole: parent.wholeness == Wholeness::Whole })
    }

    /// Those of the parent's tree chunks that can be read.
    pub async fn fetch(&self, references: &[ChunkRef]) -> Vec<Chunk> {
        let _waiting = self.session.stopwatch().begin(Wait::Parent);
        let reads = self.reader.read(&self.keys, references).await.unwrap_or_default();
        for (reference, read) in references.iter().zip(&reads) {
            // The pass may well build the same node again, and the index doesn't know that it is gone.
            if read.as_ref().is_err_and(|error| !error.is(ErrorKind::Unavailable)) {
                self.session.distrust(reference.id);
            }
        }
        reads.into_iter().flatten().collect()
    }

    /// `earlier` is what the passes before this one uploaded.
    async fn save(
        self: &Arc<Self>,
        source: &impl Source,
        options: &Options,
        earlier: Totals,
    ) -> Result<Option<SnapshotId>> {
        let details = source.read(self).await?;
        let (public, private) = source.additions(self, &details).await?;
        let additions = (Public { uploaded: earlier.uploaded, ..public }, private);
        let figures = || {
            let mut totals = earlier;
            totals += self.session.totals();
            source.figures(totals)
        };
        match options.dry_run {
            true => self.session.flush().await.map(|()| None),
            false => self.session.commit_with(&details, additions, figures).await.map(Some),
        }
    }
}

/// `interrupt` ends the backup early, with a checkpoint.
pub async fn back_up(
    cluster: &Cluster,
    keys: HostKeys,
    options: Options,
    source: &impl Source,
    interrupt: impl Future<Output = ()>,
) -> Result<Summary> {
    let mut writer = None;
    let saved = make_passes(cluster, keys, options.clone(), source, interrupt, &mut writer).await;
    let saved = saved
        .map_err(|cause| if cause.code == ErrorCode::Interrupted { source.interruption() } else { cause });
    if let (Err(cause), false, None) = (&saved, options.dry_run, options.intent.date) {
        note_failure(&cluster.ledger, &keys, options.source, options.intent.label, writer, cause).await;
    }
    saved
}

/// Tells the ledger why a job has made no snapshot, and says whether it could.
pub async fn note_failure(
    ledger: &LedgerClient,
    keys: &HostKeys,
    source: SourceId,
    label: Bytes,
    writer: Option<WriterId>,
    cause: &Error,
) -> bool {
    let reason = seal_note(keys, ledger.env().random(), &cause.message);
    let note = ledger.submit(Command::NoteFailure { source, writer, label, reason });
    let is_noted = tokio::time::timeout(NOTE_PATIENCE, note).await.is_ok_and(|noted| noted.is_ok());
    if is_noted && writer.is_none() {
        note_figures(ledger, source, None, Figures { cause: Some(cause_of(cause)), ..Figures::default() })
            .await;
    }
    is_noted
}

/// Adds to what the ledger has noted of a run that has failed, if it can.
pub async fn note_figures(
    ledger: &LedgerClient,
    source: SourceId,
    writer: Option<WriterId>,
    figures: Figures,
) {
    if ledger.known_map().is_some() {
        let note = ledger.submit(Command::NoteRun { source, writer, figures });
        let _ = tokio::time::timeout(NOTE_PATIENCE, note).await;
    }
}

pub fn cause_of(error: &Error) -> Cause {
    match error.kind {
        _ if matches!(error.code, ErrorCode::Stopped | ErrorCode::Interrupted) => Cause::Stopped,
        ErrorKind::Io | ErrorKind::Invalid | ErrorKind::NotFound => Cause::Host,
        ErrorKind::Denied | ErrorKind::Newer => Cause::Refused,
        ErrorKind::Full => Cause::Full,
        ErrorKind::Unavailable
        | ErrorKind::Fenced
        | ErrorKind::Stale
        | ErrorKind::Corrupt
        | ErrorKind::Removed => Cause::Cluster,
    }
}

/// Leaves the last pass's writer in `writer`.
async fn make_passes(
    cluster: &Cluster,
    keys: HostKeys,
    mut options: Options,
    source: &impl Source,
    interrupt: impl Future<Output = ()>,
    writer: &mut Option<WriterId>,
) -> Result<Summary> {
    let mut interrupt = pin!(interrupt);
    options.can_be_read_again = source.can_be_read_again();
    options.trusts_unassessed_parent = options.can_be_read_again && !options.dry_run;
    let (mut totals, mut passes) = (Totals::default(), 0);
    loop {
        unless(&mut interrupt, source.await_turn().map(Ok)).await?;
        options.cached_trees = source.cached_trees();
        let attempt = Arc::new(unless(&mut interrupt, Attempt::open(cluster, keys, options.clone())).await?);
        *writer = Some(attempt.session.lease().writer());
        let saving = async {
            tokio::select! {
                biased;
                () = attempt.session.lease().until_stopped() => Err(stopped()),
                saved = attempt.save(source, &options, totals) => saved,
            }
        };
        let saved = unless(&mut interrupt, saving).await;
        if !matches!(saved, Ok(Some(_))) {
            // If this fails, the lease runs out and salvage does the same.
            let _ = tokio::time::timeout(ABANDON_PATIENCE, attempt.session.abandon()).await;
        }
        totals += attempt.session.totals();
        passes += 1;
        match saved {
            Ok(snapshot) => return Ok(Summary { snapshot, totals, waits: options.stopwatch.waits() }),
            Err(cause) if !matches!(cause.kind, ErrorKind::Fenced | ErrorKind::Stale) => return Err(cause),
            Err(cause) if !source.can_be_read_again() => {
                return Err(error!(
                    Fenced,
                    "{cause}, and a stream can't be read twice; run the backup again"
                ));
            }
            Err(cause) if passes == MOST_PASSES => {
                return Err(error!(Fenced, "gave up after {passes} attempts: {cause}; see `cairn status`"));
            }
            Err(cause) => tracing::info!(%cause, "checking the source again, as a new writer"),
        }
        // A node may have refused the writer before the ledger could say why it was closed.
        let heartbeat = cluster.ledger.ask(Heartbeat(attempt.session.lease().writer()));
        let answer = unless(&mut interrupt, heartbeat.map(Ok)).await?;
        if answer.map_or_else(|error| error.code == ErrorCode::Stopped, |pulse| pulse.is_stopped) {
            return Err(stopped());
        }
        totals.retries += 1;
        (options.honour_claims, options.trusts_unassessed_parent) = (false, false);
    }
}

pub fn interrupted() -> Error {
    error!(Interrupted, "interrupted; the next backup reuses what was uploaded")
}

async fn unless<T>(interrupt: impl Future<Output = ()>, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        result = work => result,
        () = interrupt => Err(interrupted()),
    }
}
