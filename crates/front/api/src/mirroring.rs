//! Keeping a second copy in S3 or a folder, and filling a new cluster from one. All of this is for the admin.

use std::time::Duration;

use cairn_buckets::RealBuckets;
use cairn_core::{ErrorKind, Level, Result, SnapshotId, Timestamp, ensure, escape};
use cairn_ledger::{
    Command, MirrorSchedule,
    keeping::GetUsage,
    queries::{GetMirroring, ListMirrorDelays},
};
pub use cairn_mirror::push::{Phase, Progress};
use cairn_mirror::{Address, Buckets, push};
use serde::Serialize;
use tokio::sync::watch;

use crate::{
    Call, Topic,
    call::ask_if_known,
    check,
    json::as_text,
    mirrors::{self, Schedule},
};

const DEFAULT_INTERVAL: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, Default)]
pub struct Terms {
    /// How long the mirror keeps a snapshot that the cluster has forgotten. `None` is as before, or 14 days.
    pub delay: Option<Duration>,
    /// The most bytes a second that all nodes together send. `None` is as in the schedule, and `Some(None)` is no limit.
    pub limit_upload: Option<Option<u64>>,
    /// Agrees to lose the snapshots that a shorter delay drops.
    pub yes: bool,
}

#[derive(Clone)]
pub struct Push {
    pub address: Address,
    pub terms: Terms,
    /// Replaces every pack that holds a chunk which only forgotten snapshots need.
    pub purge: bool,
    /// Goes on even if the mirror is gone, has lost pushes, or has snapshots that this cluster never had.
    pub anew: bool,
    /// Makes it this cluster's mirror, after a fill or after a rehearsal has taken it.
    pub take_over: bool,
}

/// [`Progress`] says what each field means.
#[derive(Serialize)]
pub struct Pushed {
    pub url: String,
    pub manifest: u32,
    pub snapshots: u64,
    pub snapshots_added: u64,
    pub snapshots_left_out: u64,
    pub snapshots_dropped: u64,
    pub snapshots_unlisted: u64,
    #[serde(serialize_with = "as_text")]
    pub first_unlisted: Vec<SnapshotId>,
    pub bytes_sent: u64,
    pub bytes_stored: u64,
    pub objects_mended: u64,
    pub objects_removed: u64,
    pub refused_removal: Option<String>,
    pub held_back: Option<String>,
    pub nodes_left_out: Vec<String>,
    #[serde(serialize_with = "as_text")]
    pub locked_until: Option<Timestamp>,
    pub refused_lock: Option<String>,
    /// False if snapshots were left out, a purge couldn't erase all, or the bucket's lock couldn't be renewed.
    #[serde(skip)]
    pub is_complete: bool,
}

#[derive(Serialize)]
pub struct Scheduled {
    pub schedule: Option<Schedule>,
    /// The schedules of the other mirrors, which go on.
    pub others: Vec<Schedule>,
}

#[derive(Serialize)]
pub struct Filled {
    /// The fill has ended. Otherwise nothing is deleted until it has been run again.
    pub ok: bool,
    pub over_quota: Vec<String>,
    /// Snapshots that had been forgotten, and are in the trash.
    pub forgotten: u64,
    pub bytes_copied: u64,
    pub damaged_packs: u64,
    pub check: check::Report,
}

impl Terms {
    fn check(self) -> Result<()> {
        ensure!(
            self.limit_upload != Some(Some(0)),
            Invalid,
            "--limit-upload must be above 0; write `none` for no limit"
        );
        Ok(())
    }
}

/// A leader before 0.8.0 takes a shorter delay without asking, whatever that drops.
async fn check_leader_would_ask(call: &Call, address: &Address, terms: Terms) -> Result<()> {
    let (ledger, url) = (call.ledger()?, address.to_string());
    let Some(delay) = terms.delay.filter(|_| !terms.yes) else { return Ok(()) };
    match ledger.ask(ListMirrorDelays).await {
        Err(error) if error.is(ErrorKind::Newer) => {}
        answer => return answer.map(drop),
    }
    let is_harmless = match mirrors::open(call, address).await {
        Ok(mirror) => delay >= mirror.manifest().delay,
        // It may be new, or only the nodes may reach it.
        Err(_) => ledger.ask(push::ListMirrors).await?.iter().all(|known| known.name != url),
    };
    ensure!(
        is_harmless,
        NotConfirmed,
        "with that delay {} may drop forgotten snapshots that have no other copy, and the leader's release can't say \
         which; upgrade the nodes first, leave out --delay, or pass --yes",
        escape(&url)
    );
    Ok(())
}

/// Brings a mirror up to date, and waits for that. For S3 it lends the nodes the keys in this process's environment.
pub async fn push(
    call: &Call,
    Push { address, terms, purge, anew, take_over }: Push,
    mut show: impl FnMut(&Progress),
) -> Result<Pushed> {
    call.credential()?.admin()?;
    terms.check()?;
    check_leader_would_ask(call, &address, terms).await?;
    let (ledger, url) = (call.ledger()?, address.to_string());
    let options = push::Options {
        access: if matches!(address, Address::S3 { .. }) { RealBuckets.own_access()? } else { None },
        delay: terms.delay,
        bytes_per_second: terms.limit_upload.map(|limit| limit.unwrap_or(u64::MAX)),
        may_drop: terms.yes,
        purge,
        anew,
        take_over,
        ..push::Options::to(address)
    };
    let mut interruption = None;
    let show = |progress: &Progress| {
        if let Some(cause) = &progress.interruption
            && interruption.replace(cause.clone()).as_ref() != Some(cause)
        {
            call.warn(Topic::Mirror, format!("the push was interrupted, and tries again: {}", escape(cause)));
        }
        show(progress);
    };
    let done = push::push(&ledger, options, show).await?;
    let has_not_erased = purge && (done.held_back.is_some() || done.refused_removal.is_some());
    Ok(Pushed {
        is_complete: done.snapshots_left_out == 0 && !has_not_erased && done.refused_lock.is_none(),
        url,
        manifest: done.manifest,
        snapshots: done.snapshots,
        snapshots_added: done.snapshots_added,
        snapshots_left_out: done.snapshots_left_out,
        snapshots_dropped: done.snapshots_dropped,
        snapshots_unlisted: done.snapshots_unlisted,
        first_unlisted: done.first_unlisted,
        bytes_sent: done.bytes_sent,
        bytes_stored: done.bytes_stored,
        objects_mended: done.objects_mended,
        objects_removed: done.objects_removed,
        refused_removal: done.refused_removal,
        held_back: done.held_back,
        nodes_left_out: done.nodes_left_out,
        locked_until: done.locked_until,
        refused_lock: done.refused_lock,
    })
}

/// Has the cluster push to this mirror by itself, beside any others. What isn't given stays as it is.
pub async fn schedule(
    call: &Call,
    address: Address,
    every: Option<Duration>,
    terms: Terms,
) -> Result<Scheduled> {
    call.credential()?.admin()?;
    terms.check()?;
    let is_too_short = every.is_some_and(|every| every < Duration::from_secs(1));
    ensure!(!is_too_short, Invalid, "--every must be at least 1s; --off ends the schedule");
    let (ledger, url) = (call.ledger()?, address.to_string());
    let (level, (earlier, _)) = (ledger.refresh_map().await?.level, ledger.ask(GetMirroring).await?);
    let others = Vec::from_iter(earlier.schedules().filter(|other| other.url != url).cloned());
    if let Some(other) = others.first() {
        ensure!(
            level >= Level::SEVENTH,
            LevelTooLow,
            "{} is scheduled already, and a second schedule needs format level 7; see `cairn level`, and until then run \
             `cairn mirror push` for this mirror from a timer of your own",
            escape(&other.url)
        );
    }
    let own = earlier.schedule_of(&url);
    let every = every.or(own.map(|own| own.every)).unwrap_or(DEFAULT_INTERVAL);
    let bytes_per_second = terms.limit_upload.unwrap_or(own.and_then(|own| own.bytes_per_second));
    let scheduled_delay = own.and_then(|own| own.delay);
    if let Some(delay) = terms.delay {
        ensure!(
            level >= Level::EIGHTH || scheduled_delay <= Some(delay),
            LevelTooLow,
            "a schedule's delay can be shortened only from format level 8; see `cairn level`, or end the schedule, push \
             with that delay, and set the schedule again"
        );
        check_leader_would_ask(call, &address, terms).await?;
        match ask_if_known(&ledger, ListMirrorDelays).await?.get(&url) {
            Some(present) if present.is_none_or(|present| delay < present) => {
                // Only a push can tell which snapshots would go.
                call.inform(Topic::Mirror, "pushing now, to give the mirror that delay");
                let plain = push::Options::to(address);
                let options =
                    push::Options { delay: Some(delay), bytes_per_second, may_drop: terms.yes, ..plain };
                if let Some(why) = push::push(&ledger, options, |_| {}).await?.held_back {
                    call.warn(
                        Topic::Mirror,
                        format!("forgotten data may stay beyond the delay, since {why}"),
                    );
                }
            }
            None if level >= Level::EIGHTH => {
                ledger
                    .submit(Command::SetMirrorDelay { name: url.clone(), delay, may_shorten: true })
                    .await?;
            }
            _ => {}
        }
    }
    let schedule = MirrorSchedule { url, every, delay: terms.delay.or(scheduled_delay), bytes_per_second };
    ledger.submit(Command::ScheduleMirror(Some(schedule.clone()))).await?;
    Ok(Scheduled { schedule: Some(schedule.into()), others: others.into_iter().map(Into::into).collect() })
}

/// Ends this mirror's schedule. Without an address it ends the only one.
pub async fn end_schedule(call: &Call, address: Option<Address>) -> Result<Scheduled> {
    call.credential()?.admin()?;
    let (ledger, url) = (call.ledger()?, address.map(|address| address.to_string()));
    let all = Vec::from_iter(ledger.ask(GetMirroring).await?.0.schedules().cloned());
    ledger.env().step("mirror.schedules_read").await;
    let names = escape(Vec::from_iter(all.iter().map(|it| &*it.url)).join(", "));
    ensure!(url.is_some() || all.len() <= 1, Invalid, "name the mirror whose schedule is to end: {names}");
    let (mut ended, others): (Vec<_>, Vec<_>) =
        all.into_iter().partition(|it| url.as_ref().is_none_or(|url| it.url == *url));
    match ended.pop() {
        // Another schedule may have been set since this one looked.
        Some(schedule) if ledger.refresh_map().await?.level >= Level::SEVENTH => {
            ledger.submit(Command::EndMirrorSchedule(schedule.url)).await?;
        }
        Some(_) => _ = ledger.submit(Command::ScheduleMirror(None)).await?,
        None => ensure!(others.is_empty(), NotFound, "only these mirrors are scheduled: {names}"),
    }
    Ok(Scheduled { schedule: None, others: others.into_iter().map(Into::into).collect() })
}

#[derive(Serialize)]
pub struct Forgotten {
    pub forgotten: String,
}

/// Stops telling a mirror that no longer exists of erasures and revocations.
pub async fn forget(call: &Call, name: &str) -> Result<Forgotten> {
    call.credential()?.admin()?;
    let ledger = call.ledger()?;
    let name = name.parse::<Address>().map_or_else(|_| name.into(), |address| address.to_string());
    let known = Vec::from_iter(ledger.ask(push::ListMirrors).await?.into_iter().map(|mirror| mirror.name));
    ensure!(!known.is_empty(), NotFound, "the cluster knows no mirror");
    ensure!(
        known.contains(&name),
        NotFound,
        "the cluster knows only these mirrors: {}",
        escape(known.join(", "))
    );
    ensure!(
        ledger.ask(GetMirroring).await?.0.schedule_of(&name).is_none(),
        Invalid,
        "that mirror has a schedule; end it first with `cairn mirror schedule URL --off`"
    );
    ledger.submit(Command::KnowMirror { name: name.clone(), known: None }).await?;
    Ok(Forgotten { forgotten: name })
}

/// Copies a mirror into a cluster that was made for that, and then checks all of it. `read_share` is as for a check,
/// and like a check it blocks.
pub async fn fill(call: &Call, address: &Address, read_share: f64) -> Result<Filled> {
    call.credential()?.admin()?;
    let (cluster, figures) = (call.cluster()?, watch::Sender::default());
    let work = fill_and_check(call, &cluster, address, read_share, &figures);
    cairn_mirror::as_task(&cluster, figures.subscribe(), Box::pin(work)).await
}

async fn fill_and_check(
    call: &Call,
    cluster: &cairn_reader::Cluster,
    address: &Address,
    read_share: f64,
    figures: &watch::Sender<cairn_mirror::Filled>,
) -> Result<Filled> {
    let how = check::Request { read_share, ..Default::default() };
    let mirror = &mirrors::open(call, address).await?;
    let show = |latest @ cairn_mirror::Filled { bytes, snapshots, packs_left, jobs_left, .. }| {
        figures.send_replace(latest);
        let mut line = format!("copied {} and {snapshots} snapshots", cairn_units::bytes(bytes));
        if packs_left > 0 {
            line = format!(
                "copied {}; {packs_left} packs are left, and the newest snapshots of {jobs_left} jobs",
                cairn_units::bytes(bytes)
            );
        }
        call.inform(Topic::FillProgress, line)
    };
    let lent = if matches!(address, Address::S3 { .. }) { RealBuckets.own_access()? } else { None };
    let cairn_mirror::Filled { mut bytes, mut damaged_packs, .. } =
        cairn_mirror::fill(cluster, mirror, lent, show).await?;
    let mut report = check::examine(call, cluster, how).await?;
    // The check doesn't look in the trash. Since an earlier run the mirror may have become another, or have had a push.
    if report.has_damage || damaged_packs > 0 || bytes == 0 {
        call.inform(Topic::FillProgress, "looking in the mirror for what the cluster lacks");
        let more = cairn_mirror::top_up(cluster, mirror, show).await?;
        (bytes, damaged_packs) = (bytes + more.bytes, more.damaged_packs);
        if more.bytes + more.snapshots > 0 {
            report = check::examine(call, cluster, how).await?;
        }
    }
    cairn_mirror::inherit_protections(cluster, mirror).await?;
    let mut over_quota = cluster.ledger.ask(GetUsage).await?;
    let forgotten: u64 = over_quota.iter().map(|host| host.forgotten).sum();
    if forgotten > 0 {
        call.note(Topic::ForgottenSnapshot, format!("{forgotten} snapshots that had been forgotten are in the trash, until a collection after the grace period; \
             see `cairn undelete --list`"
        ));
    }
    over_quota
        .retain(|host| host.quota_bytes.is_some_and(|quota| host.stored_bytes >= quota + host.excused_bytes));
    let over_quota = Vec::from_iter(over_quota.into_iter().map(|host| host.name));
    for host in over_quota.iter().map(escape) {
        call.warn(Topic::OverQuota, format!("host {host} can't back up, since it is over its quota with what the mirror had kept; raise that \
             with `cairn host set {host} --quota`, until collection has freed what it no longer needs"
        ));
    }
    if report.ok || report.has_damage {
        cairn_mirror::note_checked(cluster).await?;
    }
    let ok = report.ok;
    if ok {
        cluster.ledger.submit(Command::EndRecovery).await?;
    }
    Ok(Filled { ok, over_quota, forgotten, bytes_copied: bytes, damaged_packs, check: report })
}
