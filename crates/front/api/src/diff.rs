//! Comparing two snapshots.

use cairn_core::Result;
use cairn_snapshot::read::{self, Change, SnapshotPath};
use serde::{Serialize, Serializer};

use crate::{
    Call,
    json::as_text,
    snapshot_choice::{Purpose, Which},
};

#[derive(Clone)]
pub struct Request {
    pub old: Which,
    /// An id, the start of one, or `latest`. It is looked for where `old` is.
    pub new: String,
    /// Also list changes of only the mode, owner, time or xattrs.
    pub metadata: bool,
}

#[derive(Serialize)]
pub struct Difference {
    #[serde(serialize_with = "as_text")]
    pub path: SnapshotPath,
    #[serde(serialize_with = "by_name")]
    pub change: Change,
}

/// In the order of paths.
pub async fn compare(call: &Call, request: &Request) -> Result<Vec<Difference>> {
    // The date belongs to the side that says `latest`.
    let side = |snapshot: &str, other: &str| {
        let at = request.old.at.filter(|_| snapshot == "latest" || other != "latest");
        Which { snapshot: snapshot.into(), at, ..request.old.clone() }
    };
    let (old, new) = (&side(&request.old.snapshot, &request.new), &side(&request.new, &request.old.snapshot));
    // `latest` is read second, so that it means the latest of the other snapshot's series.
    let is_swapped = old.snapshot == "latest";
    let (first, second) = if is_swapped { (new, old) } else { (old, new) };
    let first = first.open(call, Purpose::Browse(&[])).await?;
    let compare = async {
        let second = second.open(call, Purpose::Compare(first.snapshot.record.source)).await?;
        let (old, new) = if is_swapped { (&second, &first) } else { (&first, &second) };
        let differences = read::diff(&old.tree, &new.tree).await;
        second.release().await;
        differences
    };
    let differences = compare.await;
    first.release().await;
    let wanted = differences?.into_iter().filter(|it| request.metadata || it.change != Change::Attributes);
    Ok(wanted.map(Into::into).collect())
}

impl From<read::Difference> for Difference {
    fn from(read::Difference { path, change }: read::Difference) -> Self {
        Self { path, change }
    }
}

fn by_name<S: Serializer>(change: &Change, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(match change {
        Change::Added => "added",
        Change::Removed => "removed",
        Change::Content => "content",
        Change::Type => "type",
        Change::Attributes => "attributes",
    })
}
