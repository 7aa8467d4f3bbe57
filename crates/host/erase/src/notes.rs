//! What a mirror is told of an erasure until the next push, so that a fill can repeat it.

use std::collections::BTreeSet;

use cairn_client::Cluster;
use cairn_core::{ErrorKind, Result, SnapshotId, envelope::Envelope, error};
use cairn_format::{
    keys::{HostKeys, Key},
    snapshot::SnapshotRecord,
};
use cairn_restore::read::SnapshotPath;

use crate::{Eraser, Report, history::History, versions};

const NOTE: Envelope = Envelope { name: "note of an erasure", magic: *b"CRME", version: 1 };

/// The host, a record that the erasure wrote and so has its paths in secret, the snapshots, and whether it was undone.
type Note = (String, SnapshotRecord, BTreeSet<SnapshotId>, bool);

impl Eraser {
    /// Call it while the erasure is in force. `None` if it is so nowhere.
    pub async fn note(&self, is_undo: bool) -> Result<Option<Vec<u8>>> {
        let (versions, _) = versions::list(&self.cluster.ledger, &self.admin, &self.host).await?;
        let (history, wanted) = (History::recorded(&versions), self.stored_paths());
        let current = versions.iter().filter(|it| !it.is_former());
        let erased = current.filter(|it| history.erasures_of(it).iter().any(|(paths, _)| *paths == wanted));
        let ids = BTreeSet::from_iter(erased.map(|it| it.id()));
        let written =
            versions.iter().find(|it| history.erasures_of(it).first().is_some_and(|it| it.0 == wanted));
        Ok(written.map(|it| NOTE.encode::<Note>(&(self.host.clone(), it.record().clone(), ids, is_undo))))
    }
}

/// Carries out the erasures that these notes, oldest first, leave in force. Gives the host, the paths and the outcome of each.
pub async fn repeat(
    cluster: &Cluster,
    admin: Key,
    notes: &[impl AsRef<[u8]>],
) -> Result<Vec<(String, Vec<SnapshotPath>, Report)>> {
    let mut erasers = Vec::<Eraser>::new();
    for note in notes {
        let (host, record, ids, is_undo): Note = NOTE.decode(note.as_ref())?;
        let (_, private) = record.open_all(&HostKeys::derive_for(&admin, &record.host, record.owner()))?;
        let is_admins = record.revision().is_some() && !record.is_forged_revision(&admin);
        let erasure = private.and_then(|it| it.erasure).filter(|_| is_admins);
        let erasure =
            erasure.ok_or_else(|| error!(Corrupt, "no `cairn erase` wrote a note in the mirror"))?;
        let paths = Result::<Vec<_>>::from_iter(erasure.paths.iter().map(|path| SnapshotPath::parse(path)))?;
        for earlier in erasers.iter_mut().filter(|it| it.paths == paths) {
            earlier.only.iter_mut().for_each(|only| only.retain(|id| !ids.contains(id)));
        }
        if !is_undo {
            erasers.push(Eraser { only: Some(ids), ..Eraser::new(cluster.clone(), admin, host, paths)? });
        }
    }
    let mut reports = Vec::new();
    for eraser in erasers.into_iter().filter(|it| it.only.as_ref().is_some_and(|only| !only.is_empty())) {
        match eraser.erase(false, |_| {}).await {
            // The mirror never got that host.
            Err(error) if error.is(ErrorKind::NotFound) => {}
            report => reports.push((eraser.host, eraser.paths, report?)),
        }
    }
    Ok(reports)
}
