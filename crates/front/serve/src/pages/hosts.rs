//! The hosts, each one's history and usage, and this host's accounts.

use std::{collections::HashMap, time::Duration};

use axum::extract::{Path, Query};
use cairn_api::{
    hosts,
    jobs::{self, Job, RunResult, TestResult},
    snapshots,
};
use cairn_core::{ErrorKind, error};
use cairn_env::Access;
use cairn_units::bytes;
use maud::{Html, html};
use serde::Deserialize;

use super::{
    files::{folder_link, search_form},
    layout::{
        Page, Reload, badge, host_link, link, moment, page, pager, plain, sentence, table, text, window,
    },
};
use crate::{
    caller::Caller,
    failure::Reply,
    reading::{STALE, Scope},
};

const ROWS_SHOWN: usize = 200;

#[derive(Deserialize)]
pub struct Narrowing {
    /// A part of a host's name.
    #[serde(default)]
    name: String,
    /// One of [`STATES`], or nothing for all hosts.
    #[serde(default)]
    state: String,
    /// A job's id.
    job: Option<String>,
    #[serde(default)]
    skip: usize,
}

fn has_failed_test(job: &Job) -> bool {
    job.test.as_ref().is_some_and(|test| test.result == TestResult::Failed)
}

/// Whether a host is in a state, given at least its troubled jobs.
type IsIn = fn(&hosts::Listed, &[&Job]) -> bool;

/// Each with its tone and its name.
const STATES: [(IsIn, &str, &str); 7] = [
    (|host, _| host.revoked, "", "revoked"),
    (|host, _| host.last_failure.is_some(), "bad", "failed"),
    (|_, jobs| jobs.iter().any(|job| !job.dismissed && has_failed_test(job)), "bad", "test failed"),
    (|host, _| host.incomplete, "warn", "incomplete"),
    (|host, _| host.old, "warn", "late"),
    (|_, jobs| jobs.iter().any(|job| !job.dismissed && job.mixed), "warn", "mixed"),
    (|host, _| host.last_success.is_none(), "warn", "no backup"),
];

fn host_badges(host: &hosts::Listed, jobs: &[&Job]) -> Html {
    badges(STATES.map(|(is_in, tone, name)| (is_in(host, jobs), tone, name)))
}

pub fn job_badges(job: &Job) -> Html {
    badges([
        (job.failed, "bad", "failed"),
        (has_failed_test(job), "bad", "test failed"),
        (job.incomplete, "warn", "incomplete"),
        (job.old, "warn", "late"),
        (job.mixed, "warn", "mixed"),
        (job.runs.is_empty(), "warn", "no backup yet"),
        (job.dismissed, "", "dismissed"),
    ])
}

/// Those that apply, or else that all is well.
fn badges<const N: usize>(states: [(bool, &str, &str); N]) -> Html {
    html! {
        @for (_, tone, word) in states.iter().filter(|state| state.0) { (badge(tone, word)) }
        @if !states.iter().any(|state| state.0) { (badge("good", "ok")) }
    }
}

/// Why a job needs a look.
pub fn why(job: &Job) -> String {
    let of_run = job.runs.last().and_then(|run| run.reason.as_deref());
    let of_test = job.test.as_ref().and_then(|test| test.reason.as_deref());
    let late = job.old.then_some("it has not succeeded on time; check the host and its timer");
    let mixed = job.mixed.then_some("its dumps may differ; see `cairn job confirm`");
    plain(&Vec::from_iter([of_run, of_test, late, mixed].into_iter().flatten()).join("\n"))
}

pub async fn list(
    caller: Caller,
    Query(Narrowing { name, state, skip, .. }): Query<Narrowing>,
) -> Reply<Page> {
    let mut hosts = hosts::list(caller.fleet()?).await?;
    let Some(jobs) = caller.server.jobs.get(caller.fleet()?).await.transpose()? else {
        return Ok(page(Some(&caller), "Hosts", Reload::Soon, super::overview::loading()));
    };
    let mut troubled = HashMap::<_, Vec<_>>::new();
    jobs.troubled.iter().for_each(|job| troubled.entry(job.host.as_str()).or_default().push(job));
    let jobs_of = |host: &hosts::Listed| troubled.get(host.name.as_str()).map_or(&[][..], Vec::as_slice);
    hosts.retain(|host| host.name.to_lowercase().contains(&name.trim().to_lowercase()));
    if let Some((is_in, ..)) = STATES.iter().find(|(.., name)| *name == state) {
        hosts.retain(|host| is_in(host, jobs_of(host)) && host.revoked == (state == "revoked"));
    }
    hosts.sort_by_cached_key(|host| {
        let is_well =
            !host.old && !host.incomplete && host.last_success.is_some() && jobs_of(host).is_empty();
        (host.revoked, host.last_failure.is_none(), is_well, host.name.clone())
    });
    let shown = window(skip, ROWS_SHOWN, hosts.len());
    let address = link(
        &Scope::new(caller.clone(), None),
        "/hosts",
        &[("name", &name), ("state", &state), ("skip", "")],
    );
    let rows = hosts[shown.clone()].iter().map(|host| {
        [
            html! { a href=(host_link(&host.name)) { (host.name) } },
            host_badges(host, jobs_of(host)),
            text(host.last_success.map_or("Never".into(), moment)),
            text(bytes(host.uploaded.sum())),
            text(host.version.as_deref().unwrap_or_default()),
        ]
    });
    let content = html! {
        form.line role="search" {
            label for="name" { "Find a host" }
            input #name type="search" name="name" value=(name);
            label for="state" { "State" }
            select #state name="state" {
                option value="" { "any" }
                @for (.., word) in STATES { option selected[word == state] { (word) } }
            }
            button { "Search" }
        }
        (table(["Host", "State", "Last backup", "Last upload", "Release"], rows, "There is no such host. The admin enrols one with `cairn host add`."))
        (pager(&address, shown.clone(), ROWS_SHOWN, hosts.len()))
    };
    Ok(page(Some(&caller), "Hosts", Reload::Never, content))
}

/// With a job, only that one's history.
pub async fn show(
    caller: Caller,
    Path(name): Path<String>,
    Query(Narrowing { job, .. }): Query<Narrowing>,
) -> Reply<Page> {
    let (call, scope, host) = (caller.fleet()?, caller.scope(None).await?, Some(name.clone()));
    let (credential, filter) =
        (call.credential()?, jobs::Filter { job: job.clone(), ..jobs::Filter::default() });
    let mut jobs = jobs::list(call, host.clone(), &filter).await?;
    jobs.sort_by_cached_key(|job| (!job.failed, why(job).is_empty(), job.job.clone()));
    let usage =
        if credential.may(Access::Monitors) { hosts::usage(call, Some(&name)).await?.pop() } else { None };
    if job.is_some() && jobs.is_empty() {
        return Err(error!(NotFound, "this host has no such job").into());
    }
    let all = if credential.may(Access::Monitors) { hosts::list(call).await? } else { Vec::new() };
    let latest = job.is_none().then_some(1);
    let listing = call.another(drop);
    let mut snapshots = snapshots::list(
        &listing,
        &snapshots::Request { host, job: job.clone(), latest, ..Default::default() },
    )
    .await?;
    // A credential may read a job's name, and yet have no key to its snapshots.
    let names = HashMap::<_, _>::from_iter(jobs.iter().map(|job| (&job.id, &job.job)));
    for snapshot in &mut snapshots {
        snapshot.job = names.get(&snapshot.job).map_or(&snapshot.job, |name| name).clone();
    }
    let is_in_other_group = |group| all.iter().any(|host| host.name == name && host.group != group);
    let can_search = snapshots.iter().any(|snapshot| snapshot.can_open)
        || credential.has_keys() && !credential.group().is_some_and(is_in_other_group);
    let snapshots = html! {
        @if credential.group().is_some_and(is_in_other_group) {
            p.note { "This host is outside this console's group, so its files and the names of its jobs can't be read here." }
        }
        @if listing.may_be_stale() { p.note.warn { (sentence(STALE)) } }
        (snapshot_table(&scope, &snapshots))
    };
    if let (Some(_), Some(job)) = (job, jobs.first()) {
        let content = html! {
            p { (job_badges(job)) "On " a href=(host_link(&name)) { (name) } " " span.quiet { (job.paths) } }
            @if !why(job).is_empty() { p.note.warn.output { (why(job)) } }
            h2 { "Recent runs" } (run_table(job))
            h2 { "Snapshots" } (snapshots)
        };
        return Ok(page(Some(&caller), &format!("Job {}", job.job), Reload::Never, content));
    }
    let rows = jobs.iter().map(|job| {
        [
            html! { a href=(link(&scope, &host_link(&name), &[("job", &job.id)])) { (job.job) } },
            job_badges(job),
            text(job.runs.last().map_or("Never".into(), |run| moment(run.time))),
            text(
                job.runs
                    .iter()
                    .rfind(|run| run.snapshot.is_some())
                    .and_then(|run| run.bytes)
                    .map(bytes)
                    .unwrap_or_default(),
            ),
            text(why(job)),
        ]
    });
    let content = html! {
        @for host in all.iter().filter(|host| host.name == name) { p { (host_badges(host, &Vec::from_iter(&jobs))) } }
        @if let Some(usage) = usage {
            dl.tiles {
                div { dt { "Stored" } dd { (bytes(usage.stored_bytes)) } }
                div { dt { "Quota" } dd { (usage.quota_bytes.map_or("None".into(), bytes)) } }
                div { dt { "Size of its files" } dd { (bytes(usage.newest_bytes)) } }
                div { dt { "Snapshots" } dd { (usage.snapshots) } }
            }
        }
        h2 { "Jobs and guests" }
        (table(["Job", "State", "Last run", "Size", "Reason"], rows, "This host has not run a backup yet."))
        h2 { "Each job's newest snapshot" }
        (snapshots)
        @if can_search { (search_form(&scope, Some(&name), "")) }
    };
    Ok(page(Some(&caller), &format!("Host {name}"), Reload::Never, content))
}

fn run_table(job: &Job) -> Html {
    let rows = job.runs.iter().rev().map(|run| {
        [
            text(moment(run.time)),
            badges([
                (run.result == RunResult::Failed, "bad", "failed"),
                (run.result == RunResult::Incomplete, "warn", "incomplete"),
            ]),
            text(run.took.map(|took| cairn_units::period(Duration::from_millis(took.0))).unwrap_or_default()),
            text(run.bytes_uploaded.map(bytes).unwrap_or_default()),
            text(plain(run.reason.as_deref().unwrap_or_default())),
        ]
    });
    table(["Ended", "Result", "Took", "Uploaded", "Reason"], rows, "No run is recorded.")
}

fn snapshot_table(scope: &Scope, snapshots: &[snapshots::Listed]) -> Html {
    let rows = snapshots.iter().rev().take(ROWS_SHOWN).map(|snapshot| {
        let (id, time) = (snapshot.id.to_string(), moment(snapshot.time));
        [
            html! { @if snapshot.can_open { a href=(folder_link(scope, &id, &scope.top())) { (time) } } @else { (time) } },
            text(&snapshot.job),
            badges([(snapshot.damaged, "bad", "damaged"), (snapshot.incomplete, "warn", "incomplete")]),
            text(bytes(snapshot.bytes)),
            text(id),
        ]
    });
    html! {
        (table(["Made", "Job", "State", "Size", "Id"], rows, "There is no snapshot."))
        @if snapshots.len() > ROWS_SHOWN { p.quiet { "These are the newest " (ROWS_SHOWN) " of " (snapshots.len()) "." } }
    }
}

pub async fn accounts(caller: Caller) -> Reply<Page> {
    caller.fleet()?;
    let rows = caller.server.accounts.all_checked().await?.into_iter().map(|(check, account)| {
        let is_closed = check.as_ref().is_err_and(|error| error.is(ErrorKind::Denied));
        [
            html! { a href={ "/points?account=" (account.name) } { (account.name) } },
            badges([(is_closed, "bad", "closed"), (check.is_err() && !is_closed, "warn", "not answering")]),
            text(&account.owner.folder.0),
            text(moment(account.owner.since.0)),
        ]
    });
    let content = table(
        ["Account", "State", "Folder", "Its owner's since"],
        rows,
        "No account is registered. The panel registers them through the API.",
    );
    Ok(page(Some(&caller), "Accounts", Reload::Never, content))
}
