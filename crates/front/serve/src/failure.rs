//! Errors as HTTP replies, and the headers and the time limit that every reply has.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Request, State},
    http::{HeaderValue, Method, StatusCode, Uri, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use cairn_core::{Error, ErrorKind, error};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use utoipa::ToSchema;

use crate::{Shared, caller::Caller, pages};

/// Until the head of the reply. A download may then take longer.
const TIME_LIMIT: Duration = Duration::from_secs(60);
const SLOW_PAGE: Duration = Duration::from_secs(2);
/// An election takes less.
const LEADER_PATIENCE: Duration = Duration::from_secs(8);
/// No page has a script within it, or loads anything from elsewhere.
const CONTENT_POLICY: &str = "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'self'; img-src data:; form-action 'self'; base-uri 'none'; frame-ancestors 'none'";

pub type Reply<T> = Result<T, Failure>;

#[derive(Clone)]
pub struct Failure(pub StatusCode, pub Error);

#[derive(Serialize, ToSchema)]
pub struct Failed {
    error: Reason,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Reason {
    /// One of the manual's error codes, such as `no_such_path`.
    pub code: String,
    /// For people. Its wording may change.
    pub message: String,
}

impl From<Error> for Reason {
    fn from(error: Error) -> Self {
        Self { code: error.code.name().into(), message: error.message }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = match error.kind {
            ErrorKind::Invalid => StatusCode::BAD_REQUEST,
            ErrorKind::Denied => StatusCode::FORBIDDEN,
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::Stale => StatusCode::CONFLICT,
            ErrorKind::Full => StatusCode::INSUFFICIENT_STORAGE,
            ErrorKind::Unavailable | ErrorKind::Fenced | ErrorKind::Removed => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            ErrorKind::Corrupt | ErrorKind::Io | ErrorKind::Newer => StatusCode::INTERNAL_SERVER_ERROR,
        };
        match error.code {
            cairn_core::ErrorCode::BadToken => Self(StatusCode::UNAUTHORIZED, error),
            cairn_core::ErrorCode::Busy => Self(StatusCode::TOO_MANY_REQUESTS, error),
            _ => Self(status, error),
        }
    }
}

/// [`finish`] gives it a body, since only that knows whether a program or a person has asked.
impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.0, axum::Extension(self.1)).into_response()
    }
}

pub async fn no_such_route(_: Caller, address: Uri) -> Failure {
    let advice = if is_api(address.path()) { "; /v1/openapi.json describes the API" } else { "" };
    error!(NotFound, "there is nothing at this address{advice}").into()
}

pub fn is_api(path: &str) -> bool {
    path == "/v1" || path.starts_with("/v1/")
}

/// Surrounds every route.
pub async fn finish(State(server): State<Arc<Shared>>, request: Request, next: Next) -> Response {
    let is_api = is_api(request.uri().path());
    let is_page = !is_api && request.method() == Method::GET;
    // The overview waits for the status, which names the nodes that don't answer.
    let may_give_up = is_page && request.uri().path() != "/";
    let unavailable = |message: &str| Failure::from(error!(Unavailable, "{message}")).into_response();
    let mut response = tokio::select! {
        response = next.run(request) => response,
        () = sleep(TIME_LIMIT) => unavailable("the backup store didn't answer within a minute; try again"),
        () = outage(&server), if may_give_up => {
            unavailable("the backup store has no leader, or can't be reached; this page keeps trying")
        }
    };
    if response.status() == StatusCode::FORBIDDEN {
        response = Failure::from(server.heed(error_of(response).await)).into_response();
    }
    let status = response.status();
    if status.is_client_error() || status.is_server_error() {
        let error = error_of(response).await;
        response = match is_api {
            true => (status, Json(Failed { error: error.into() })).into_response(),
            false => (status, pages::failed(status, &error)).into_response(),
        };
    }
    let challenge = (status == StatusCode::UNAUTHORIZED).then_some((header::WWW_AUTHENTICATE, "Bearer"));
    let always = [
        (header::CONTENT_SECURITY_POLICY, CONTENT_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
        (header::REFERRER_POLICY, "no-referrer"),
    ];
    let retry = (is_page && status == StatusCode::SERVICE_UNAVAILABLE).then_some((header::REFRESH, "10"));
    for (name, value) in always.into_iter().chain(challenge).chain(retry) {
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    }
    response
}

/// Ends if a page is slow, and the leader doesn't answer the simplest question either.
async fn outage(server: &Shared) {
    sleep(SLOW_PAGE).await;
    if timeout(LEADER_PATIENCE, async { server.call.ledger()?.refresh_map().await }).await.is_ok() {
        std::future::pending().await
    }
}

/// The router refuses a malformed request by itself, in plain text.
async fn error_of(mut response: Response) -> Error {
    if let Some(error) = response.extensions_mut().remove() {
        return error;
    }
    let status = response.status();
    match axum::body::to_bytes(response.into_body(), 4096).await {
        Ok(text) if !text.is_empty() => {
            let text = String::from_utf8_lossy(&text);
            error!(
                Invalid,
                "{}",
                text.replacen("Failed to deserialize query string", "the address is wrong", 1)
            )
        }
        _ => error!(Invalid, "{status}"),
    }
}
