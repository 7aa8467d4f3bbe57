//! Customers' databases, and each account's usage.

use axum::{
    Json,
    extract::{Path, Query},
    http::StatusCode,
};
use serde::Deserialize;
use utoipa::ToSchema;

use super::ForAccount;
use crate::{
    caller::Caller,
    databases::{Database, DatabaseOwner, DatabaseRestore, DatabaseTask},
    failure::{Failed, Reply},
    reading::AccountUsage,
};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DatabaseUndo {
    /// Any text that is new for each request.
    request_id: String,
}

/// Says that a database is this account's, and since when.
#[utoipa::path(
    put,
    path = "/v1/accounts/{name}/databases/{kind}/{database}",
    responses((status = NO_CONTENT), (status = "default", body = Failed))
)]
pub async fn register_database(
    caller: Caller,
    Path((name, kind, database)): Path<(String, String, String)>,
    Json(owner): Json<DatabaseOwner>,
) -> Reply<StatusCode> {
    caller.check_is_panel()?;
    caller
        .server
        .register_database(caller.server.accounts.get(&name)?, (&kind, database.clone()), owner)
        .await?;
    tracing::info!(person = caller.grant.person, account = name, database, "a database is registered");
    Ok(StatusCode::NO_CONTENT)
}

/// Says that a database is no longer this account's. Its drop is then no loss, and its last backup stays for 30 days.
#[utoipa::path(
    delete,
    path = "/v1/accounts/{name}/databases/{kind}/{database}",
    responses((status = NO_CONTENT), (status = "default", body = Failed))
)]
pub async fn unregister_database(
    caller: Caller,
    Path((name, kind, database)): Path<(String, String, String)>,
) -> Reply<StatusCode> {
    caller.check_is_panel()?;
    caller.server.unregister_databases(&name, Some((&kind, &database)))?;
    tracing::info!(person = caller.grant.person, account = name, database, "a database is unregistered");
    Ok(StatusCode::NO_CONTENT)
}

/// Gives the size of an account's files and databases, as their newest backups have them.
#[utoipa::path(
    get,
    path = "/v1/accounts/{name}/usage",
    responses((status = OK, body = AccountUsage), (status = "default", body = Failed))
)]
pub async fn show_account_usage(caller: Caller, Path(name): Path<String>) -> Reply<Json<AccountUsage>> {
    Ok(Json(caller.scope(Some(&name)).await?.usage().await?))
}

/// Lists an account's databases, with the times that each can go back to.
#[utoipa::path(
    get,
    path = "/v1/databases",
    params(ForAccount),
    responses((status = OK, body = [Database]), (status = "default", body = Failed))
)]
pub async fn list_databases(caller: Caller, Query(query): Query<ForAccount>) -> Reply<Json<Vec<Database>>> {
    Ok(Json(caller.scope(query.account.as_deref()).await?.databases(true).await?))
}

/// Begins a restore of one of an account's databases, in place.
#[utoipa::path(
    post,
    path = "/v1/database-restores",
    params(ForAccount),
    responses((status = ACCEPTED, body = DatabaseTask), (status = "default", body = Failed))
)]
pub async fn restore_database(
    caller: Caller,
    Query(query): Query<ForAccount>,
    Json(request): Json<DatabaseRestore>,
) -> Reply<(StatusCode, Json<DatabaseTask>)> {
    Ok((
        StatusCode::ACCEPTED,
        Json(caller.scope(query.account.as_deref()).await?.restore_database(request).await?),
    ))
}

/// Lists an account's restores of databases of the last week, newest first.
#[utoipa::path(
    get,
    path = "/v1/database-restores",
    params(ForAccount),
    responses((status = OK, body = [DatabaseTask]), (status = "default", body = Failed))
)]
pub async fn list_database_restores(
    caller: Caller,
    Query(query): Query<ForAccount>,
) -> Reply<Json<Vec<DatabaseTask>>> {
    Ok(Json(caller.scope(query.account.as_deref()).await?.database_tasks()?))
}

/// Shows how a restore of a database has gone.
#[utoipa::path(
    get,
    path = "/v1/database-restores/{id}",
    params(("id" = String, Path), ForAccount),
    responses((status = OK, body = DatabaseTask), (status = "default", body = Failed))
)]
pub async fn show_database_restore(
    caller: Caller,
    Path(id): Path<String>,
    Query(query): Query<ForAccount>,
) -> Reply<Json<DatabaseTask>> {
    Ok(Json(caller.scope(query.account.as_deref()).await?.database_task(&id)?))
}

/// Begins a task that puts back the database that a restore has replaced.
#[utoipa::path(
    post,
    path = "/v1/database-restores/{id}/undo",
    params(("id" = String, Path), ForAccount),
    responses((status = ACCEPTED, body = DatabaseTask), (status = "default", body = Failed))
)]
pub async fn undo_database_restore(
    caller: Caller,
    Path(id): Path<String>,
    Query(query): Query<ForAccount>,
    Json(request): Json<DatabaseUndo>,
) -> Reply<(StatusCode, Json<DatabaseTask>)> {
    let scope = caller.scope(query.account.as_deref()).await?;
    Ok((StatusCode::ACCEPTED, Json(scope.undo_database(&id, &request.request_id).await?)))
}
