//! Restores on this host.

use axum::{
    Json,
    extract::{Path, Query},
    http::StatusCode,
};

use super::ForAccount;
use crate::{
    caller::Caller,
    failure::{Failed, Reply},
    tasks::{Restore, Task, Undo},
};

/// Begins a restore into an account's folder, as its user.
#[utoipa::path(
    post,
    path = "/v1/restores",
    params(ForAccount),
    responses((status = ACCEPTED, body = Task), (status = "default", body = Failed))
)]
pub async fn restore(
    caller: Caller,
    Query(query): Query<ForAccount>,
    Json(request): Json<Restore>,
) -> Reply<(StatusCode, Json<Task>)> {
    Ok((StatusCode::ACCEPTED, Json(caller.scope(query.account.as_deref()).await?.restore(request).await?)))
}

/// Lists an account's tasks of the last week, newest first.
#[utoipa::path(
    get,
    path = "/v1/tasks",
    params(ForAccount),
    responses((status = OK, body = [Task]), (status = "default", body = Failed))
)]
pub async fn list_tasks(caller: Caller, Query(query): Query<ForAccount>) -> Reply<Json<Vec<Task>>> {
    Ok(Json(caller.server.tasks.list(caller.scope(query.account.as_deref()).await?.customer()?)))
}

/// Shows how far a task has come.
#[utoipa::path(
    get,
    path = "/v1/tasks/{id}",
    params(("id" = String, Path), ForAccount),
    responses((status = OK, body = Task), (status = "default", body = Failed))
)]
pub async fn show_task(
    caller: Caller,
    Path(id): Path<String>,
    Query(query): Query<ForAccount>,
) -> Reply<Json<Task>> {
    Ok(Json(caller.server.tasks.get(caller.scope(query.account.as_deref()).await?.customer()?, &id)?))
}

/// Has a task stop soon. What it has restored stays, and can be undone.
#[utoipa::path(
    post,
    path = "/v1/tasks/{id}/cancel",
    params(("id" = String, Path), ForAccount),
    responses((status = OK, body = Task), (status = "default", body = Failed))
)]
pub async fn cancel_task(
    caller: Caller,
    Path(id): Path<String>,
    Query(query): Query<ForAccount>,
) -> Reply<Json<Task>> {
    caller.check_may_change()?;
    Ok(Json(caller.server.tasks.cancel(caller.scope(query.account.as_deref()).await?.customer()?, &id)?))
}

/// Begins a task that puts back what another has changed.
#[utoipa::path(
    post,
    path = "/v1/tasks/{id}/undo",
    params(("id" = String, Path), ForAccount),
    responses((status = ACCEPTED, body = Task), (status = "default", body = Failed))
)]
pub async fn undo_task(
    caller: Caller,
    Path(id): Path<String>,
    Query(query): Query<ForAccount>,
    Json(request): Json<Undo>,
) -> Reply<(StatusCode, Json<Task>)> {
    Ok((StatusCode::ACCEPTED, Json(caller.scope(query.account.as_deref()).await?.undo(&id, request).await?)))
}
