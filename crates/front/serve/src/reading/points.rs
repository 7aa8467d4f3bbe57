//! An account's restore points: the snapshots of its owner's time that hold its folder.

use cairn_core::{ErrorKind, Result};
use cairn_ledger::{Snapshot, Wholeness};
use cairn_reader::ChunkReader;
use cairn_snapshot::read::Choice;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use utoipa::ToSchema;

use super::{Lacks, Scope};
use crate::text::Time;

const SNAPSHOTS_AT_ONCE: usize = 32;

#[derive(Serialize, ToSchema)]
pub struct Point {
    /// The snapshot's id.
    pub id: String,
    pub time: Time,
    pub job: Option<String>,
    /// Some of the folder's files were unreadable, changed while they were read, or had gone missing. Or the backup
    /// saved only a part of the folder.
    pub incomplete: bool,
    /// The store has lost some of the snapshot's data, though perhaps none of this folder's.
    pub damaged: bool,
    /// Half of the nodes or more can't be reached, and may have snapshots that this list lacks.
    pub newer_may_exist: bool,
}

impl Scope {
    /// Newest first.
    pub async fn points(&self) -> Result<Vec<Point>> {
        let listed = self.snapshots_of(&self.customer()?.account.owner, Choice::Latest).await?;
        let reader = self.reader().await?;
        let looks = Vec::from_iter(
            listed.iter().rev().map(|(snapshot, wholeness)| self.point(snapshot, *wholeness, &reader)),
        );
        let found: Vec<_> = stream::iter(looks).buffered(SNAPSHOTS_AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }

    async fn point(
        &self,
        snapshot: &Snapshot,
        wholeness: Wholeness,
        reader: &ChunkReader,
    ) -> Result<Option<Point>> {
        let (folder, tree) = (self.top(), self.tree_of(snapshot, reader)?);
        let damaged = match tree.kind_at(&folder).await {
            Ok(None) => return Ok(None),
            Ok(Some(_)) => wholeness == Wholeness::Damaged,
            Err(error) if error.is(ErrorKind::Corrupt) => true,
            Err(error) => return Err(error),
        };
        let (details, private) = snapshot.record.open_all(&tree.keys)?;
        let private = private.unwrap_or_default();
        let (job, lacks) = (private.job.clone(), Lacks::new(&details, private));
        Ok(lacks.has_any_of(&folder).then(|| Point {
            id: snapshot.id.to_string(),
            time: Time(snapshot.record.time),
            job,
            incomplete: lacks.is_incomplete(&folder),
            damaged,
            newer_may_exist: self.may_be_stale(),
        }))
    }
}
