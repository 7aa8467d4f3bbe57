//! Storing new chunks and committing new records, under one of the host's keys.

use cairn_client::{Draft, Options, Session};
use cairn_core::{Level, Result, SnapshotId};
use cairn_format::{
    chunk::{Chunk, ChunkKind},
    keys::HostKeys,
    revision::Revision,
    series::Totals,
    snapshot::{Public, SnapshotRecord, seal_note, seal_paths},
};
use cairn_ledger::{ERASURE_SOURCE, Revisions};

use crate::{
    Changed, Eraser, Progress,
    versions::{Content, Version},
};

/// Keeps a command well inside one entry of the log. That is thousands of records, so most erasures take one.
const COMMIT_BYTES: usize = 4 << 20;

pub struct Output<'a> {
    eraser: &'a Eraser,
    keys: HostKeys,
    dry_run: bool,
    is_undo: bool,
    /// It is opened only once there is something to store.
    session: Option<Session>,
    drafts: Vec<Draft>,
    draft_bytes: usize,
    /// These two go into the report with the next commit.
    changed: Vec<(SnapshotId, Changed)>,
    data_bytes: u64,
}

impl<'a> Output<'a> {
    pub fn new(eraser: &'a Eraser, keys: HostKeys, dry_run: bool, is_undo: bool) -> Self {
        let (session, drafts, draft_bytes, changed, data_bytes) = Default::default();
        Self { eraser, keys, dry_run, is_undo, session, drafts, draft_bytes, changed, data_bytes }
    }

    async fn session(&mut self) -> Result<&Session> {
        let session = match self.session.take() {
            Some(session) => session,
            None => {
                // All erasures are one series, and one mustn't take another for a run that has crashed.
                let options = Options {
                    can_be_read_again: false,
                    honour_claims: false,
                    ..Options::new(ERASURE_SOURCE)
                };
                Session::open(&self.eraser.cluster, self.keys, Options { verify_reuse: true, ..options })
                    .await?
            }
        };
        Ok(self.session.insert(session))
    }

    pub async fn store(&mut self, chunks: Vec<Chunk>) -> Result<()> {
        let data = chunks.iter().filter(|chunk| chunk.reference.kind == ChunkKind::Data);
        self.data_bytes += data.map(|chunk| chunk.content.len() as u64).sum::<u64>();
        if self.dry_run || chunks.is_empty() {
            return Ok(());
        }
        self.session().await?.store(chunks.into_iter().map(Into::into).collect()).await
    }

    /// Gives a snapshot this content. What hasn't been [stored](Self::store) here must be in the version `made_from`.
    pub async fn add(
        &mut self,
        old: &Version,
        made_from: SnapshotId,
        Content { details, public, private }: Content,
        progress: &mut Progress,
    ) -> Result<()> {
        if self.draft_bytes >= COMMIT_BYTES {
            self.commit(false, progress).await?;
        }
        let totals = Totals {
            files: old.details.files.abs_diff(details.files),
            bytes: old.details.bytes.abs_diff(details.bytes),
        };
        let is_forgotten = old.kept.in_trash.is_some();
        self.changed.push((old.id(), Changed { time: old.record().time, is_forgotten, totals }));
        if self.dry_run {
            return Ok(());
        }
        let (writer, root) = (self.session().await?.lease().writer(), details.root.id);
        let revision = Some(Revision::new(&self.eraser.admin, old.id(), writer, root));
        let public = Public { revision, is_numbered: true, ..public };
        let record = SnapshotRecord { root, ..old.record().clone() };
        let record = record.with_additions(&old.keys, &details, &public, &private);
        self.draft_bytes += size_of::<Draft>() + record.sealed.len();
        self.drafts.push(Draft { record, bytes: details.bytes, replaces: old.digest(), made_from });
        Ok(())
    }

    async fn commit(&mut self, is_last: bool, progress: &mut Progress) -> Result<()> {
        if let Some(session) = &self.session {
            let names = Vec::from_iter(self.eraser.paths.iter().map(ToString::to_string)).join(" ");
            let paths = seal_note(&self.keys.for_paths(), session.lease().writer().0, &names);
            let tells_host = !self.eraser.paths.is_empty()
                && self.eraser.cluster.ledger.map().await?.level >= Level::SEVENTH;
            let for_host = || seal_paths(&self.keys, session.lease().writer().0, &self.eraser.stored_paths());
            let paths_for_host = tells_host.then(for_host).unwrap_or_default();
            let terms =
                Revisions { is_last, is_undo: self.is_undo, paths, paths_for_host, ..Revisions::default() };
            let digests = Vec::from_iter(self.drafts.iter().map(|draft| draft.record.digest()));
            session.commit_revisions(std::mem::take(&mut self.drafts), terms).await?;
            progress.settled.extend(digests);
        }
        self.draft_bytes = 0;
        progress.report.changed.extend(self.changed.drain(..));
        progress.report.bytes_stored_whole += std::mem::take(&mut self.data_bytes);
        Ok(())
    }

    /// Commits the rest unless the work has failed, and ends the writer. Says whether any snapshot has changed.
    pub async fn end(mut self, mut outcome: Result<()>, progress: &mut Progress) -> Result<bool> {
        let has_changed = !self.changed.is_empty();
        if outcome.is_ok() && has_changed {
            outcome = self.commit(true, progress).await;
        }
        if let Some(session) = self.session.filter(|_| outcome.is_err() || !has_changed) {
            // If this fails, the lease runs out and salvage does the same.
            let _ = session.abandon().await;
        }
        outcome.map(|()| has_changed)
    }
}
