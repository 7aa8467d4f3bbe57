//! The cluster's health, and the jobs that need a look.

use std::{sync::Arc, time::Duration};

use axum::{
    extract::Query,
    response::{IntoResponse, Redirect, Response},
};
use cairn_api::{
    Call, Severity,
    jobs::{self, Job, Period},
    status::{self, Health},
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
    layout::{Page, Reload, badge, count, host_link, moment, or_failure, page, sentence, table, text},
};
use crate::{caller::Caller, failure::Reply, tokens::Role};

const JOBS_ON_OVERVIEW: usize = 10;
const JOBS_PER_PAGE: usize = 100;
/// How long a page waits for the jobs before it says that they are loading.
const PATIENCE: Duration = Duration::from_secs(2);
/// For how long all who watch share one reading of the jobs. It outlasts a page's reload.
const FRESH_FOR: Duration = Duration::from_secs(15);
const READING_LIMIT: Duration = Duration::from_secs(60);

struct Jobs {
    /// Failed ones first, and then the most recent.
    troubled: Vec<Job>,
    hours: Vec<Period>,
}

type Reading = watch::Receiver<Option<(Instant, Result<Arc<Jobs>>)>>;

/// However many people watch, the leader is asked for the fleet's jobs once at a time.
#[derive(Default)]
pub struct JobsCache(Mutex<Option<Reading>>);

impl JobsCache {
    /// `None` while they are being read.
    async fn get(&self, call: &Call) -> Option<Result<Arc<Jobs>>> {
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
    let (hours, mut troubled) = jobs::periods(call, None, Duration::from_secs(3600), 24).await?;
    troubled.sort_by_key(|job| std::cmp::Reverse((job.failed, job.runs.last().map(|run| run.time))));
    Ok(Jobs { troubled, hours })
}

fn loading() -> Html {
    html! { progress aria-label="Loading" {} p.quiet role="status" { "Reading the jobs. This page updates itself." } }
}

pub async fn home(caller: Caller) -> Reply<Response> {
    if caller.grant.role == Role::Customer {
        return Ok(Redirect::to("/points").into_response());
    }
    let call = caller.fleet()?;
    let (health, jobs) =
        tokio::join!(status::status(call, status::Request::default()), caller.server.jobs.get(call));
    let reload = if jobs.is_none() && health.is_ok() { Reload::Soon } else { Reload::Never };
    let content = or_failure(health.map(|health| {
        html! {
            (summary(&health))
            (jobs.map_or_else(loading, |jobs| or_failure(jobs.map(|jobs| recent(&jobs)))))
            h2 { "Nodes" }
            (nodes(&health))
        }
    }));
    Ok(page(Some(&caller), "Overview", reload, content).into_response())
}

fn summary(health: &Health) -> Html {
    let never = health.hosts.as_ref().map_or(&[][..], |hosts| &hosts.never);
    html! {
        dl.tiles {
            div { dt { "Cluster" } dd { @if health.healthy { (badge("good", "Healthy")) } @else { (badge("bad", "Not healthy")) } } }
            div { dt { "Used" } dd { (bytes(health.space.used_bytes)) } }
            div { dt { "Free" } dd { (bytes(health.space.free_bytes)) } }
            div { dt { "Snapshots" } dd { (health.snapshots) } }
            div { dt { "Backups running" } dd { (health.open_backups) } }
            div { dt { "Backups waiting" } dd { (health.waiting_backups) } }
        }
        @for finding in &health.findings {
            p.note.bad[finding.severity == Severity::Warning].warn[finding.severity == Severity::Note] { (sentence(&finding.message)) }
        }
        @if !never.is_empty() {
            p.note.warn {
                (count(never.len() as u64, "host")) " never finished a backup: "
                @for name in never.iter().take(10) { a href=(host_link(name)) { (name) } " " }
                @if never.len() > 10 { a href="/hosts" { "and more" } }
            }
        }
    }
}

fn recent(jobs: &Jobs) -> Html {
    html! {
        h2 { "Failed and late jobs" }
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
    table(["Host", "Job", "State", "Last run", "Reason"], rows, "No job has failed, and none is late.")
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
    skip: usize,
}

pub async fn troubled_jobs(caller: Caller, Query(Paging { skip }): Query<Paging>) -> Reply<Page> {
    let title = "Failed and late jobs";
    let Some(jobs) = caller.server.jobs.get(caller.fleet()?).await.transpose()? else {
        return Ok(page(Some(&caller), title, Reload::Soon, loading()));
    };
    let next = skip.saturating_add(JOBS_PER_PAGE);
    let content = html! {
        (job_table(jobs.troubled.iter().skip(skip).take(JOBS_PER_PAGE)))
        @if next < jobs.troubled.len() { p { a href={ "/jobs?skip=" (next) } { "Next page" } } }
    };
    Ok(page(Some(&caller), title, Reload::Never, content))
}
