//! The cluster's health, and the jobs that need a look.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use axum::{
    extract::Query,
    response::{IntoResponse, Redirect, Response},
};
use cairn_api::{
    Call, Severity,
    jobs::{self, Job, Period},
    nodes,
    status::{self, Concern, Finding, Health},
};
use cairn_core::{Result, error};
use cairn_units::bytes;
use maud::{Html, html};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::{
    chart,
    hosts::{job_badges, why},
    layout::{
        Page, Reload, as_of, badge, count, host_link, moment, or_failure, page, pager, sentence, table, text,
        window,
    },
};
use crate::{caller::Caller, failure::Reply, text::Time, tokens::Role};

const JOBS_ON_OVERVIEW: usize = 10;
/// Planning a drain takes time, and one at a time is enough.
const DRAINS_PLANNED: usize = 1;
const JOBS_PER_PAGE: usize = 100;
/// How long a page waits for the jobs before it says that they are loading.
const PATIENCE: Duration = Duration::from_secs(2);
/// For how long all who watch share one reading of the jobs. It outlasts a page's reload.
const FRESH_FOR: Duration = Duration::from_secs(15);
const READING_LIMIT: Duration = Duration::from_secs(60);

pub struct Jobs {
    read: Time,
    /// Failed ones first, and then the most recent.
    pub troubled: Vec<Job>,
    hours: Vec<Period>,
    last_hour: Period,
}

type Reading = watch::Receiver<Option<(Instant, Result<Arc<Jobs>>)>>;

/// However many people watch, the leader is asked for the fleet's jobs once at a time.
#[derive(Default)]
pub struct JobsCache(Mutex<Option<Reading>>);

impl JobsCache {
    /// `None` while they are being read.
    pub async fn get(&self, call: &Call) -> Option<Result<Arc<Jobs>>> {
        let mut reading = {
            let mut last = self.0.lock();
            last.take_if(|reading| {
                reading.borrow().as_ref().is_some_and(|(ended, _)| ended.elapsed() > FRESH_FOR)
            });
            last.get_or_insert_with(|| begin_reading(call.clone())).clone()
        };
        let ended = timeout(PATIENCE, reading.wait_for(Option::is_some)).await.ok()?.ok()?;
        ended.as_ref().map(|(_, jobs)| jobs.clone())
    }
}

fn begin_reading(call: Call) -> Reading {
    let (sender, reading) = watch::channel(None);
    tokio::spawn(async move {
        let read = timeout(READING_LIMIT, read_jobs(&call)).await;
        let jobs = read
            .unwrap_or_else(|_| Err(error!(Unavailable, "the cluster didn't list its jobs within a minute")));
        sender.send_replace(Some((Instant::now(), jobs.map(Arc::new))));
    });
    reading
}

async fn read_jobs(call: &Call) -> Result<Jobs> {
    let read = Time::now();
    let jobs::Periods { each: hours, latest: last_hour, mut troubled } =
        jobs::periods(call, None, Duration::from_secs(3600), 24).await?;
    troubled.sort_by_key(|job| std::cmp::Reverse((job.failed, job.runs.last().map(|run| run.time))));
    Ok(Jobs { read, troubled, hours, last_hour })
}

pub fn loading() -> Html {
    html! { progress aria-label="Loading" {} p.quiet role="status" { "Reading the jobs. This page updates itself." } }
}

pub async fn home(caller: Caller) -> Reply<Response> {
    if caller.grant.role == Role::Customer {
        return Ok(Redirect::to("/points").into_response());
    }
    let call = caller.fleet()?;
    let (health, jobs) =
        tokio::join!(status::status(call, status::Request::default()), caller.server.jobs.get(call));
    let reload = if jobs.is_none() && health.is_ok() { Reload::Soon } else { Reload::EachMinute };
    let mut obstacles = Vec::new();
    for node in health
        .iter()
        .flat_map(|health| &health.nodes)
        .filter(|node| node.state == "down")
        .take(DRAINS_PLANNED)
    {
        obstacles.extend(nodes::obstacle_to_drain(call, &node.name).await.ok());
    }
    let content = or_failure(health.map_err(|error| caller.server.heed(error)).map(|health| {
        html! {
            (summary(&health, jobs.as_ref().and_then(|jobs| jobs.as_deref().ok()), &obstacles))
            (jobs.map_or_else(loading, |jobs| or_failure(jobs.map(|jobs| recent(&jobs)))))
            h2 { "Nodes" }
            (nodes(&health))
        }
    }));
    Ok(page(Some(&caller), "Overview", reload, content).into_response())
}

/// The command line has a label for each.
fn words_of(finding: &Finding) -> String {
    let subject = match finding.concern {
        Concern::LostPacks => "lost: ",
        Concern::LateSpotChecks => "spot checks are ",
        Concern::MirrorFailed => "the last push to the mirror failed ",
        Concern::DiskFailed | Concern::DiskWorn | Concern::Slow | Concern::LedgerDiffers => "node ",
        _ => "",
    };
    sentence(&format!("{subject}{}", finding.message))
}

/// `obstacles` says for the first nodes that are down what keeps them from being drained.
fn summary(health: &Health, jobs: Option<&Jobs>, obstacles: &[Option<String>]) -> Html {
    let attention = health.hosts.iter().flat_map(|hosts| {
        [
            (&hosts.failed, "failed", "failed"),
            (&hosts.incomplete, "made an incomplete backup", "incomplete"),
            (&hosts.old, "didn't back up on time", "late"),
            (&hosts.never, "never finished a backup", "no backup"),
        ]
    });
    let troubled = BTreeSet::from_iter(attention.clone().flat_map(|(names, ..)| names)).len();
    html! {
        dl.tiles {
            div { dt { "Cluster" } dd { @if health.healthy { (badge("good", "Healthy")) } @else { (badge("bad", "Not healthy")) } } }
            @if health.hosts.is_some() { div { dt { "Hosts" } dd {
                @if troubled == 0 { (badge("good", "All well")) }
                @else { (badge("bad", &format!("{troubled} need{} a look", if troubled == 1 { "s" } else { "" }))) }
            } } }
            @if let Some(Jobs { last_hour: hour, .. }) = jobs { div { dt { "In the last hour" } dd {
                (badge(if hour.complete > 0 { "good" } else { "" }, &format!("{} complete", hour.complete)))
                @if hour.incomplete > 0 { (badge("warn", &format!("{} incomplete", hour.incomplete))) }
                (badge(if hour.failed > 0 { "bad" } else { "" }, &format!("{} failed", hour.failed)))
            } } }
            div { dt { "Used" } dd { (bytes(health.space.used_bytes)) } }
            div { dt { "Free" } dd { (bytes(health.space.free_bytes)) } }
            div { dt { "Snapshots" } dd { (health.snapshots) } }
            div { dt { "Backups running" } dd { (health.open_backups) } }
            div { dt { "Backups waiting" } dd { (health.waiting_backups) } }
            @for mirror in health.mirror.iter().chain(&health.other_mirrors) { div { dt { "Mirror" } dd {
                @if mirror.snapshots_behind == 0 { (badge("good", "Up to date")) }
                @else { (badge("warn", &format!("Lacks {}", count(mirror.snapshots_behind, "snapshot")))) }
            } } }
        }
        @for mirror in health.mirror.iter().chain(&health.other_mirrors) { p.quiet {
            "Last push to the mirror" @if !health.other_mirrors.is_empty() { " " (mirror.url) } ": " (mirror.last_push.map_or("never".into(), moment)) "."
            @if let Some(since) = mirror.behind_since { " The first snapshot that it lacks is of " (moment(since)) "." }
        } }
        @for (place, node) in health.nodes.iter().filter(|node| node.state == "down").enumerate() {
            p.note.bad {
                "Node " (node.name) " is down. "
                @match obstacles.get(place) {
                    Some(None) => "Start it, or drain it if it is gone for good.",
                    Some(Some(obstacle)) => { "Start it. If it is gone for good, it can't be drained yet: " (obstacle) "." }
                    None => "Start it.",
                }
            }
        }
        @for finding in &health.findings {
            p.note.bad[finding.severity == Severity::Warning].warn[finding.severity == Severity::Note] { (words_of(finding)) }
        }
        @for (names, trouble, state) in attention.filter(|(names, ..)| !names.is_empty()) {
            p.note.warn {
                (count(names.len() as u64, "host")) " " (trouble) ": "
                @for name in names.iter().take(10) { a href=(host_link(name)) { (name) } " " }
                @if names.len() > 10 { "and more. " }
                a href={ "/hosts?state=" (state.replace(' ', "+")) } { "Show these hosts" }
            }
        }
    }
}

fn recent(jobs: &Jobs) -> Html {
    html! {
        h2 { "Failed and late jobs" }
        (as_of(jobs.read))
        (job_table(jobs.troubled.iter().take(JOBS_ON_OVERVIEW)))
        @if jobs.troubled.len() > JOBS_ON_OVERVIEW { p { a href="/jobs" { "Show all " (jobs.troubled.len()) } } }
        h2 { "The last 24 hours" }
        (chart::of(&jobs.hours))
    }
}

fn job_table<'a>(jobs: impl Iterator<Item = &'a Job>) -> Html {
    let rows = jobs.map(|job| {
        [
            html! { a href=(host_link(&job.host)) { (job.host) } },
            text(&job.job),
            job_badges(job),
            text(job.runs.last().map_or("Never".into(), |run| moment(run.time))),
            text(why(job)),
        ]
    });
    table(
        ["Host", "Job", "State", "Last run", "Reason"],
        rows,
        "No job has failed, and none has missed its schedule.",
    )
}

fn nodes(health: &Health) -> Html {
    let size = |size: Option<u64>| text(size.map_or("Unknown".into(), bytes));
    let rows = health.nodes.iter().map(|node| {
        let tone = match node.state {
            "up" => "good",
            "down" | "failed" | "full" => "bad",
            _ => "warn",
        };
        [
            text(&node.name),
            badge(tone, node.state),
            text(node.role),
            text(&node.address),
            size(node.used_bytes),
            size(node.free_bytes),
        ]
    });
    table(["Node", "State", "Role", "Address", "Used", "Free"], rows, "")
}

#[derive(Deserialize)]
pub struct Paging {
    #[serde(default)]
    pub skip: usize,
}

pub async fn troubled_jobs(caller: Caller, Query(Paging { skip }): Query<Paging>) -> Reply<Page> {
    let title = "Failed and late jobs";
    let jobs = match caller.server.jobs.get(caller.fleet()?).await {
        Some(Ok(jobs)) => jobs,
        Some(Err(error)) => {
            let failure = or_failure(Err(caller.server.heed(error)));
            return Ok(page(Some(&caller), title, Reload::Soon, failure));
        }
        None => return Ok(page(Some(&caller), title, Reload::Soon, loading())),
    };
    let shown = window(skip, JOBS_PER_PAGE, jobs.troubled.len());
    let content = html! {
        p.quiet { "The jobs were read on " (moment(jobs.read.0)) "." }
        (job_table(jobs.troubled[shown.clone()].iter()))
        (pager("/jobs?skip=", shown, JOBS_PER_PAGE, jobs.troubled.len()))
    };
    Ok(page(Some(&caller), title, Reload::EachMinute, content))
}
