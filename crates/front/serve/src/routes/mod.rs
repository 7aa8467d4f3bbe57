//! The JSON API. Its description is made from the same functions and types that answer.

mod accounts;
pub mod files;
mod fleet;
mod restores;

use std::sync::Arc;

use axum::{Json, Router, routing::get};
use serde::Deserialize;
use utoipa::{
    IntoParams, OpenApi,
    openapi::security::{Http, HttpAuthScheme, SecurityScheme},
};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    Shared,
    failure::Failed,
    text::{FilePath, Time},
};

#[derive(OpenApi)]
#[openapi(
    info(title = "Cairn", description = "Browse and restore backups, and watch the fleet. On the local socket a token is optional."),
    components(schemas(Failed, FilePath, Time)),
    security(("token" = []))
)]
struct Description;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct ForAccount {
    /// Whose it is. A customer may leave it out.
    pub account: Option<String>,
}

pub fn all() -> Router<Arc<Shared>> {
    let (router, mut description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(accounts::whoami))
        .routes(routes!(accounts::list_accounts))
        .routes(routes!(accounts::register_account, accounts::remove_account))
        .routes(routes!(accounts::list_tokens, accounts::make_token))
        .routes(routes!(accounts::revoke_token))
        .routes(routes!(files::list_points))
        .routes(routes!(files::list_files))
        .routes(routes!(files::download))
        .routes(routes!(files::search))
        .routes(routes!(restores::restore))
        .routes(routes!(restores::list_tasks))
        .routes(routes!(restores::show_task))
        .routes(routes!(restores::cancel_task))
        .routes(routes!(restores::undo_task))
        .routes(routes!(fleet::show_status))
        .routes(routes!(fleet::list_hosts))
        .routes(routes!(fleet::show_usage))
        .routes(routes!(fleet::list_jobs))
        .routes(routes!(fleet::show_window))
        .routes(routes!(fleet::list_snapshots))
        .routes(routes!(fleet::list_events))
        .split_for_parts();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", scheme);
    router.route("/v1/openapi.json", get(Json(Arc::new(description))))
}
