//! An account's restore points: the snapshots of its owner's time that hold its folder.

use cairn_core::{ErrorKind, Result};
use cairn_format::snapshot::Private;
use cairn_ledger::{Snapshot, Wholeness};
use cairn_reader::ChunkReader;
use cairn_restore::read::{Choice, SnapshotPath};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use utoipa::ToSchema;

use super::Scope;
use crate::text::Time;

const SNAPSHOTS_AT_ONCE: usize = 32;

#[derive(Serialize, ToSchema)]
pub struct Point {
    /// The snapshot's id.
    pub id: String,
    pub time: Time,
    pub job: Option<String>,
    /// Some of the folder's files were unreadable, changed while they were read, or had gone missing.
    pub incomplete: bool,
    /// The store has lost some of the snapshot's data, though perhaps none of this folder's.
    pub damaged: bool,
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
        let Private { job, contents, .. } = private.unwrap_or_default();
        let lacking =
            contents.flaws.iter().map(|flaw| &flaw.path).chain(contents.losses.iter().map(|loss| &loss.path));
        let mut lacking = lacking.filter_map(|path| SnapshotPath::parse(path).ok());
        let incomplete = details.flawed_files > contents.flaws.len() as u64
            || lacking.any(|path| folder.contains(&path) || path.contains(&folder));
        Ok(Some(Point {
            id: snapshot.id.to_string(),
            time: Time(snapshot.record.time),
            job,
            incomplete,
            damaged,
        }))
    }
}
