//! Renewing the bucket's object lock. That runs from when an object was written, and a pack may be needed for years.

use std::time::Duration;

use cairn_core::{Context, ErrorKind, Result, Timestamp};
use futures::{StreamExt, stream};

use crate::{Manifest, Name, PackRow, Site};

const REQUESTS_AT_ONCE: usize = 64;
/// After so many, the others would fail too.
const MAX_FAILURES: usize = 100;
/// S3 refuses a node whose clock is further off.
const CLOCK_SLACK: Duration = Duration::from_secs(15 * 60);

/// Once less than half of the bucket's period is left, locks all that the manifest names for a whole one. What later pushes
/// write is locked for longer by itself. Returns until when all is locked, if the bucket has a lock.
pub async fn renew(
    site: &Site,
    manifest: &Manifest,
    packs: &[PackRow],
    now: Timestamp,
) -> Result<Option<Timestamp>> {
    let lock = match site.patience.ask(None, || site.bucket.object_lock()).await {
        // Narrow keys are common, and no cause for alarm unless there is a lock that pushes have kept up.
        Err(error) if error.is(ErrorKind::Denied) => {
            let notes = site.list_all(Name::LOCKED).await?;
            let is_relied_on = matches!(notes.iter().max(), Some(&Name::Locked(_, until)) if until > now);
            let advice = || "earlier pushes have renewed it, so allow s3:GetBucketObjectLockConfiguration, also at any gateway";
            return if is_relied_on { Err(error).context(advice) } else { Ok(None) };
        }
        lock => lock?,
    };
    let Some(lock) = lock else { return forget_if_shorter(site, manifest.number, now).await.map(|()| None) };
    let notes = site.list_all(Name::LOCKED).await?;
    let is_recent =
        |until: &Timestamp| (lock.period / 2..lock.period + CLOCK_SLACK).contains(&until.since(now));
    // An older note may stay where the bucket forbids removal. It says nothing of what was written under another period.
    if let Some(&Name::Locked(1.., until)) = notes.iter().max()
        && is_recent(&until)
    {
        return Ok(Some(until));
    }
    // S3 may keep only whole seconds.
    let until = Timestamp((now.0 / 1000 + lock.period.as_secs()) * 1000);
    let ids = site.list_all(Name::ID).await?;
    let lists = manifest.objects().map(|(kind, id, _)| Name::Object(kind, id)).chain(ids);
    let names =
        Vec::from_iter(lists.chain(Manifest::names(manifest.number)).chain(packs.iter().map(PackRow::name)));
    let extend = |name: Name| async move {
        let outcome = site.patience.ask(None, || site.bucket.lock_until(name.to_string(), lock, until)).await;
        outcome.context(|| format!("can't extend the lock of {name}")).err()
    };
    // One object that is refused mustn't leave the others unlocked.
    let failures =
        stream::iter(names).map(extend).buffer_unordered(REQUESTS_AT_ONCE).filter_map(std::future::ready);
    if let Some(failure) = failures.take(MAX_FAILURES).collect::<Vec<_>>().await.into_iter().next() {
        return Err(failure);
    }
    let note = Name::Locked(manifest.number, until);
    site.create(note, Vec::new()).await?;
    // The bucket may forbid that.
    let _ = site.bucket.remove(notes.iter().filter(|&&old| old != note).map(Name::to_string).collect()).await;
    Ok(Some(until))
}

/// What is written while the bucket's default retention is off, or shorter, isn't locked for as long as the notes say. So they
/// go, and the next push that finds a retention locks everything.
pub async fn forget_if_shorter(site: &Site, manifest: u32, now: Timestamp) -> Result<()> {
    let mut notes = site.list_all(Name::LOCKED).await?;
    notes.retain(|note| matches!(note, &Name::Locked(_, until) if until > now));
    let Some(&Name::Locked(_, until)) = notes.iter().max() else { return Ok(()) };
    let lock = site.patience.ask(None, || site.bucket.object_lock()).await?;
    if lock.is_some_and(|lock| until.since(now) < lock.period + CLOCK_SLACK) {
        return Ok(());
    }
    let removal = site.bucket.remove(notes.iter().map(Name::to_string).collect()).await;
    if removal.is_err() {
        site.create(Name::Locked(manifest, Timestamp(0)), Vec::new()).await?;
    }
    removal.context(|| "it has no default retention now, and the note that all is locked can't be removed")
}
