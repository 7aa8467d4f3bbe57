//! The web pages. They are rendered here and need no script, and `maud` escapes every value that goes into them.

mod audit;
mod chart;
mod files;
mod form;
mod hosts;
mod layout;
mod overview;
mod restores;
mod selections;
mod session;

use std::sync::Arc;

use axum::{
    Router,
    http::header,
    routing::{get, post},
};

pub use self::{overview::JobsCache, selections::Selections, session::failed};
use crate::Shared;

pub fn all() -> Router<Arc<Shared>> {
    Router::new()
        .route("/style.css", get(([(header::CONTENT_TYPE, "text/css")], include_str!("style.css"))))
        .route("/follow.js", get(([(header::CONTENT_TYPE, "text/javascript")], include_str!("follow.js"))))
        .route("/login", get(session::login_page).post(session::log_in))
        .route("/logout", post(session::log_out))
        .route("/", get(overview::home))
        .route("/jobs", get(overview::troubled_jobs))
        .route("/hosts", get(hosts::list))
        .route("/hosts/{name}", get(hosts::show))
        .route("/audit", get(audit::list))
        .route("/accounts", get(hosts::accounts))
        .route("/points", get(files::points))
        .route("/search", get(files::search))
        .route("/snapshots/{snapshot}/files", get(files::folder).post(files::turn_page))
        .route("/snapshots/{snapshot}/files/{selection}", get(files::folder_with_ticks))
        .route("/snapshots/{snapshot}/download", get(crate::routes::files::download))
        .route("/restores/new", post(restores::select))
        .route("/snapshots/{snapshot}/restore/{selection}", get(restores::confirm))
        .route("/restores", post(restores::begin))
        .route("/tasks/{id}", get(restores::task))
        .route("/tasks/{id}/cancel", post(restores::cancel))
        .route("/tasks/{id}/undo", post(restores::undo))
}
