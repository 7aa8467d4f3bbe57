//! Restore points and their files.

use axum::{
    Json,
    extract::{Path, Query},
    response::Response,
};
use cairn_api::snapshot_choice::Which;
use cairn_core::Result;
use cairn_snapshot::read::SnapshotPath;
use serde::Deserialize;
use utoipa::IntoParams;

use super::ForAccount;
use crate::{
    caller::Caller,
    failure::{Failed, Reply},
    reading::{Folder, MAX_PAGE, Matches, Point, Scope},
    text::{FilePath, Time},
};

/// An unknown name is refused, since a panel that misspelt `account` would get the whole host.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct Place {
    /// Read as this account. A customer may leave it out. Without it, staff read all that the credential can.
    account: Option<String>,
    /// The default is the account's folder, or else `/`.
    path: Option<FilePath>,
    /// Makes `latest` the newest snapshot from this time or earlier.
    at: Option<Time>,
    /// Whose snapshot `latest` means, if the credential opens several hosts.
    host: Option<String>,
    /// Which job's snapshot `latest` means.
    job: Option<String>,
    /// For a listing: the `next` of the page before.
    pub after: Option<FilePath>,
    /// For a listing: how many entries to give, up to 1,000.
    limit: Option<usize>,
}

impl Place {
    pub async fn find(&self, caller: &Caller, snapshot: String) -> Result<(Scope, Which, SnapshotPath)> {
        let scope = caller.scope(self.account.as_deref()).await?;
        let (host, job, at) = (self.host.clone(), self.job.clone(), self.at.map(|at| at.0));
        let path = self.path.clone().map_or_else(|| scope.top(), |path| path.0);
        Ok((scope, Which { snapshot, host, job, at, ..Which::default() }, path))
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct Search {
    /// A part of a file's or folder's name. `*` stands for any text, and `?` for any one character. Case counts.
    pub name: String,
    /// Search as this account. A customer may leave it out.
    pub account: Option<String>,
    /// Which host, if the credential opens several.
    pub host: Option<String>,
}

/// Lists an account's restore points, newest first.
#[utoipa::path(
    get,
    path = "/v1/points",
    params(ForAccount),
    responses((status = OK, body = [Point]), (status = "default", body = Failed))
)]
pub async fn list_points(caller: Caller, Query(query): Query<ForAccount>) -> Reply<Json<Vec<Point>>> {
    Ok(Json(caller.scope(query.account.as_deref()).await?.points().await?))
}

/// Lists a folder. The snapshot is an id, the start of one, or `latest`.
#[utoipa::path(
    get,
    path = "/v1/snapshots/{snapshot}/files",
    params(("snapshot" = String, Path), Place),
    responses((status = OK, body = Folder), (status = "default", body = Failed))
)]
pub async fn list_files(
    caller: Caller,
    Path(snapshot): Path<String>,
    Query(place): Query<Place>,
) -> Reply<Json<Folder>> {
    let (scope, which, path) = place.find(&caller, snapshot).await?;
    Ok(Json(scope.list(&which, path, place.after, place.limit.unwrap_or(MAX_PAGE)).await?))
}

/// Gives a file's bytes, or a folder as a tar archive.
///
/// If the store fails midway, the connection is broken off.
#[utoipa::path(
    get,
    path = "/v1/snapshots/{snapshot}/download",
    params(("snapshot" = String, Path), Place),
    responses((status = OK, content_type = "application/octet-stream"), (status = "default", body = Failed))
)]
pub async fn download(
    caller: Caller,
    Path(snapshot): Path<String>,
    Query(place): Query<Place>,
) -> Reply<Response> {
    let (scope, which, path) = place.find(&caller, snapshot).await?;
    Ok(scope.download(&which, path).await?)
}

/// Finds files by a part of their names, in all restore points.
#[utoipa::path(
    get,
    path = "/v1/search",
    params(Search),
    responses((status = OK, body = Matches), (status = "default", body = Failed))
)]
pub async fn search(caller: Caller, Query(query): Query<Search>) -> Reply<Json<Matches>> {
    Ok(Json(caller.scope(query.account.as_deref()).await?.search(&query.name, query.host).await?))
}
