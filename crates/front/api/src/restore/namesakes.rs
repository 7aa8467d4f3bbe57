//! A guest's name may have been another guest's at an earlier date.

use cairn_core::{Result, SnapshotId, error};
use cairn_format::series::is_called;
use cairn_ledger::Snapshot;
use cairn_snapshot::read::{Choice, SnapshotPath};

use crate::{Call, Topic, mirrors, snapshot_choice::Which};

/// If `which` has a date, the snapshot from then of the guest that was last saved in `folder`, and the folder that it had. `None`
/// if the name alone leads to the same guest.
pub async fn follow(
    call: &Call,
    which: &Which,
    folder: &SnapshotPath,
) -> Result<Option<(Which, SnapshotPath)>> {
    let (credential, all) = (call.credential()?, SnapshotId(0)..=SnapshotId(u64::MAX));
    let is_one_host = which.host.is_some() || !credential.opens_many_hosts();
    let (Some(at), Choice::Latest, true) = (which.at, which.choice()?, is_one_host) else { return Ok(None) };
    let listed: Vec<Snapshot> = match mirrors::open_if_named(call, which.mirror.as_ref()).await? {
        None => {
            call.ledger()?.snapshots(which.host.clone(), all).await?.into_iter().map(|(it, _)| it).collect()
        }
        Some(mirror) => {
            let rows = mirrors::snapshots(call, &mirror, which.host.as_deref(), all).await?;
            rows.into_iter().filter(|row| row.forgotten.is_none()).map(Into::into).collect()
        }
    };
    // The recipe stands for the UUID and the tags.
    let open = |Snapshot { id, record, .. }: &Snapshot| {
        let (details, private) = record.open_all(&credential.keys_for(record).ok()?).ok()?;
        let private = private.filter(|private| !private.disks.is_empty() && !private.is_stream)?;
        let is_of_job =
            which.job.as_ref().is_none_or(|job| is_called(job, private.job.as_deref(), record.source));
        let folder = SnapshotPath::parse(details.paths.first()?).ok()?;
        is_of_job.then_some((*id, folder, private.recipe, details.tags))
    };
    let until = |time| listed.iter().rev().filter(move |it| it.record.time <= time).filter_map(open);
    let Some((_, _, recipe, tags)) = listed.iter().rev().filter_map(open).find(|(_, its, ..)| its == folder)
    else {
        return Ok(None);
    };
    let by_name = until(at).find(|(_, its, ..)| its == folder);
    match (until(at).find(|(_, _, its, _)| *its == recipe), by_name) {
        (Some((own, ..)), Some((named, ..))) if own == named => Ok(None),
        (Some((id, then, ..)), _) => {
            call.note(Topic::OtherSeries, format!("using snapshot {id}, which has this guest as {then}"));
            Ok(Some((Which { snapshot: id.to_string(), at: None, ..which.clone() }, then)))
        }
        (None, Some((id, .., its_tags))) if its_tags == tags => Err(error!(
            NoSuchSnapshot,
            "this guest has no snapshot from then, when another guest seems to have had its name; for that one, give snapshot {id}"
        )),
        (None, Some((id, ..))) => {
            call.warn(
                Topic::OtherSeries,
                format!("snapshot {id} has other tags, and may be of another guest of this name"),
            );
            Ok(None)
        }
        (None, None) => Ok(None),
    }
}
