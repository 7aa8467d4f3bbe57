//! Expiring and collecting as often as the policy says.

use std::time::Duration;

use cairn_core::{Result, Timestamp};
use cairn_ledger::{Actor, Command, Event, Ledger, Replica};
use cairn_ledger_client::LedgerClient;
use cairn_upkeep::{clock::agreed_time, hours, retention};
use tokio::time::{Instant, timeout};

/// How soon to ask again if the nodes couldn't tell the time.
const CLOCK_PAUSE: Duration = Duration::from_secs(5);
/// The longest that the schedule trusts the wall clock not to have been corrected.
const LONGEST_NAP: Duration = Duration::from_secs(600);
/// How soon an expiry that has failed is tried again.
const RETRY_PAUSE: Duration = Duration::from_secs(60);

/// Runs while this node leads. `collect` runs one round.
///
/// Expiry has a timer of its own, since a `cairn gc` stands in for a round but applies no rules.
pub async fn follow<F: Future>(client: &LedgerClient, replica: &Replica, collect: impl Fn() -> F) {
    let (mut expired, mut collected): (Option<Instant>, Option<Instant>) = (None, None);
    // It is read once for each schedule, or every change of the policy would put expiry off.
    let (mut expiry_date, mut has_failed) = (None, false);
    loop {
        expiry_date.take_if(|_| replica.read().settings().policy.collect_every.is_none());
        replica.until(|ledger| ledger.settings().policy.collect_every.is_some()).await;
        let (policy, dates, zone) = {
            let ledger = replica.read();
            let dates = (*expiry_date.get_or_insert_with(|| last_expired(&ledger)), ledger.last_collected());
            (ledger.settings().policy, dates, retention::time_zone(ledger.time_zone()))
        };
        let Some(every) = policy.collect_every else { continue };
        let now = agreed_time(client).await.ok();
        let wait = |began: Option<Instant>, date: Option<Timestamp>| {
            // The wall clock only bridges a change of leader. A date in the future says nothing.
            let elapsed = match (began, now) {
                (Some(began), _) => began.elapsed(),
                (None, Some(now)) => date.filter(|&date| date <= now).map_or(every, |date| now.since(date)),
                (None, None) => every.saturating_sub(CLOCK_PAUSE),
            };
            match (policy.collect_at, now) {
                (None, _) => every.saturating_sub(elapsed),
                (Some(at), Some(now)) => hours::wait(at, zone.clone(), now, every, elapsed),
                (Some(_), None) => CLOCK_PAUSE,
            }
        };
        let (mut until_expiry, until_round) = (wait(expired, dates.0), wait(collected, dates.1));
        if let Some(tried) = expired.filter(|_| has_failed) {
            // It is still due, so it waits only for the pause, and for the policy's hours.
            until_expiry =
                until_expiry.min(wait(None, None).max(RETRY_PAUSE.saturating_sub(tried.elapsed())));
        }
        if !until_expiry.is_zero() && !until_round.is_zero() {
            let changed = replica.until(|ledger| ledger.settings().policy != policy);
            let _ = timeout(until_expiry.min(until_round).min(LONGEST_NAP), changed).await;
            continue;
        }
        expired = Some(Instant::now());
        let outcome = expire(client, replica).await;
        has_failed = outcome.inspect_err(|error| tracing::error!(%error, "can't expire snapshots")).is_err();
        if until_round.is_zero() {
            if let Err(error) = discard(client, replica).await {
                tracing::error!(%error, "can't empty the trash");
            }
            collected = expired;
            collect().await;
        }
    }
}

/// When something last expired, or the policy was last set.
fn last_expired(ledger: &Ledger) -> Option<Timestamp> {
    let trails = ledger.audit().trails.iter().filter(|(actor, _)| !matches!(actor, Actor::Host(_)));
    let latest = trails.filter_map(|(actor, trail)| {
        let counts = |event: &&Event| match event.command {
            Command::Forget(_) => *actor == Actor::Cluster,
            Command::SetPolicy(_) => true,
            _ => false,
        };
        trail.events.iter().rev().find(counts)
    });
    latest.max_by_key(|event| event.position).map(|event| event.time).or(ledger.last_collected())
}

async fn expire(client: &LedgerClient, replica: &Replica) -> Result<()> {
    let judge = || async {
        let rules = retention::stored(client).await?;
        // The schedule may have been ended since it fell due.
        let is_wanted = rules.can_expire() && replica.read().settings().policy.collect_every.is_some();
        if is_wanted { retention::expired(client, replica, rules).await } else { Ok(Vec::new()) }
    };
    let verdicts = retention::expire(client, judge).await?;
    if !verdicts.is_empty() {
        let snapshots = verdicts.iter().filter(|verdict| verdict.reasons.is_empty()).count();
        tracing::info!(snapshots, "expired snapshots by policy");
    }
    Ok(())
}

async fn discard(client: &LedgerClient, replica: &Replica) -> Result<()> {
    let grace = {
        let ledger = replica.read();
        let has_trash = ledger.snapshots().forgotten().next().is_some();
        has_trash.then(|| ledger.settings().policy.grace())
    };
    let Some(grace) = grace else { return Ok(()) };
    client.submit(Command::Discard { grace }).await.map(drop)
}
