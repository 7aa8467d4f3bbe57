//! The cluster and its hosts. Each reply is what the command of that name prints with `--json`.

use std::time::Duration;

use axum::{
    Json,
    extract::{Path, Query},
    response::IntoResponse,
};
use cairn_api::{audit, hosts, jobs, snapshots, status};
use cairn_core::{Result, error};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{
    caller::Caller,
    failure::{Failed, Reply},
    text::FilePath,
};

#[derive(Serialize, ToSchema)]
pub struct Status {
    #[serde(flatten)]
    health: status::Health,
    /// What an operator should know, with what to do about it.
    findings: Vec<status::Finding>,
}

#[derive(Serialize, ToSchema)]
pub struct Usage {
    stored_bytes: u64,
    quota_bytes: Option<u64>,
    snapshots: u64,
    /// The size of the files in each job's newest snapshot.
    newest_bytes: u64,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct JobFilter {
    /// With a host, each job comes with its recent runs, and not only the last.
    host: Option<String>,
    job: Option<String>,
    /// Only those whose last run or test restore failed.
    failed: Option<bool>,
    /// Only those that are failed, incomplete or late.
    troubled: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct Recent {
    host: Option<String>,
    /// Such as `2h`. The default is `24h`.
    within: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct SnapshotFilter {
    host: Option<String>,
    job: Option<String>,
    /// Only those made of this path, or of a folder above it.
    path: Option<FilePath>,
    /// Only so many of each job's newest.
    latest: Option<usize>,
}

impl Recent {
    fn within(&self) -> Result<Duration> {
        cairn_units::parse_duration(self.within.as_deref().unwrap_or("24h"))
            .map_err(|cause| error!(Invalid, "within: {cause}"))
    }
}

/// Shows the cluster's health, and what to do about it.
#[utoipa::path(
    get,
    path = "/v1/status",
    responses((status = OK, body = Status), (status = "default", body = Failed))
)]
pub async fn show_status(caller: Caller) -> Reply<Json<Status>> {
    let health = status::status(caller.fleet()?, status::Request::default()).await?;
    Ok(Json(Status { findings: health.findings.clone(), health }))
}

/// Lists the hosts.
#[utoipa::path(
    get,
    path = "/v1/hosts",
    responses((status = OK, body = [hosts::Listed]), (status = "default", body = Failed))
)]
pub async fn list_hosts(caller: Caller) -> Reply<Json<Vec<hosts::Listed>>> {
    Ok(Json(hosts::list(caller.fleet()?).await?))
}

/// Shows how much a host has in the store.
#[utoipa::path(
    get,
    path = "/v1/hosts/{name}/usage",
    responses((status = OK, body = Usage), (status = "default", body = Failed))
)]
pub async fn show_usage(caller: Caller, Path(name): Path<String>) -> Reply<Json<Usage>> {
    let found = hosts::usage(caller.fleet()?, Some(&name)).await?.pop();
    let hosts::HostUsage { stored_bytes, quota_bytes, snapshots, newest_bytes, .. } =
        found.ok_or_else(|| error!(NoSuchHost, "no host is called {name:?}"))?;
    Ok(Json(Usage { stored_bytes, quota_bytes, snapshots, newest_bytes }))
}

/// Lists jobs, with the reasons for their failures.
#[utoipa::path(
    get,
    path = "/v1/jobs",
    params(JobFilter),
    responses((status = OK, body = [jobs::Job]), (status = "default", body = Failed))
)]
pub async fn list_jobs(caller: Caller, Query(query): Query<JobFilter>) -> Reply<Json<Vec<jobs::Job>>> {
    let (failed, troubled) = (query.failed == Some(true), query.troubled == Some(true));
    let filter = jobs::Filter { failed, troubled, job: query.job, ..jobs::Filter::default() };
    Ok(Json(jobs::list(caller.fleet()?, query.host, &filter).await?))
}

/// Sums up the recent runs.
#[utoipa::path(
    get,
    path = "/v1/window",
    params(Recent),
    responses((status = OK, body = jobs::Window), (status = "default", body = Failed))
)]
pub async fn show_window(caller: Caller, Query(query): Query<Recent>) -> Reply<Json<jobs::Window>> {
    let request = jobs::WindowRequest { within: query.within()?, slowest: 10 };
    Ok(Json(jobs::window(caller.fleet()?, query.host, request).await?))
}

/// Lists whole snapshots, oldest first. For an account's, see `/v1/points`. While half of the nodes or more can't be reached,
/// the reply has the header `newer-may-exist`.
#[utoipa::path(
    get,
    path = "/v1/snapshots",
    params(SnapshotFilter),
    responses((status = OK, body = [snapshots::Listed]), (status = "default", body = Failed))
)]
pub async fn list_snapshots(caller: Caller, Query(query): Query<SnapshotFilter>) -> Reply<impl IntoResponse> {
    let SnapshotFilter { host, job, path, latest } = query;
    let request =
        snapshots::Request { host, job, path: path.map(|path| path.0), latest, ..Default::default() };
    let call = caller.fleet()?.another(drop);
    let listed = snapshots::list(&call, &request).await?;
    Ok((call.may_be_stale().then_some([("newer-may-exist", "true")]), Json(listed)))
}

/// Lists the audit record's recent events, oldest first.
#[utoipa::path(
    get,
    path = "/v1/audit",
    params(Recent),
    responses((status = OK, body = [audit::Listed]), (status = "default", body = Failed))
)]
pub async fn list_events(caller: Caller, Query(query): Query<Recent>) -> Reply<Json<Vec<audit::Listed>>> {
    let request = audit::Request { since: Some(query.within()?), host: query.host, by: None };
    Ok(Json(audit::list(caller.fleet()?, &request).await?))
}
