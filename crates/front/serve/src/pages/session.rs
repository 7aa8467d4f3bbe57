//! Signing in and out, and the page for a request that failed.

use std::sync::Arc;

use axum::{
    Extension, Form,
    extract::State,
    http::{StatusCode, header},
    response::{IntoResponse, Redirect, Response},
};
use cairn_core::Error;
use maud::html;
use serde::Deserialize;

use super::{
    form::Posted,
    layout::{Page, Reload, page, sentence, without_commands},
};
use crate::{
    Shared,
    caller::{COOKIE, Caller},
    failure::Reply,
    listening::Peer,
    tokens::Role,
};

#[derive(Deserialize)]
pub struct Login {
    token: String,
}

pub async fn login_page() -> Page {
    login_form("")
}

fn login_form(problem: &str) -> Page {
    let content = html! {
        @if !problem.is_empty() { p.note.bad role="alert" { (sentence(problem)) } }
        p { "Open your backups from your hosting panel, or enter a token that you were given." }
        form.line method="post" action="/login" {
            label for="token" { "Token" }
            input #token type="password" name="token" required autofocus autocomplete="off";
            button.primary { "Sign in" }
        }
    };
    page(None, "Sign in", Reload::Never, content)
}

/// A panel's own page may post here.
pub async fn log_in(
    State(server): State<Arc<Shared>>,
    Extension(peer): Extension<Peer>,
    Form(login): Form<Login>,
) -> Reply<Response> {
    let stored = server.tokens.check(login.token.trim())?;
    let is_customer = stored.token.grant.role == Role::Customer;
    let secret = if is_customer { login.token.trim().into() } else { stored.session(&server.secret()) };
    Caller::with_token(&server, stored)?;
    let secure = if peer == Peer::Encrypted { "; Secure" } else { "" };
    let cookie = format!("{COOKIE}={secret}; Path=/; HttpOnly; SameSite=Lax{secure}");
    Ok(([(header::SET_COOKIE, cookie)], Redirect::to("/")).into_response())
}

pub async fn log_out(Posted { caller, .. }: Posted) -> Reply<Response> {
    let (tokens, id) = (&caller.server.tokens, caller.token_id.as_deref().unwrap_or_default());
    // A customer's token was made for this visit. Staff sign in with theirs again.
    if caller.grant.role == Role::Customer {
        tokens.revoke(id)?
    } else {
        tokens.end_sessions(id)?
    }
    Ok(([(header::SET_COOKIE, format!("{COOKIE}=; Path=/; Max-Age=0"))], Redirect::to("/login"))
        .into_response())
}

pub fn failed(status: StatusCode, error: &Error) -> Page {
    let title = match status {
        StatusCode::UNAUTHORIZED => return login_form(&error.message),
        StatusCode::FORBIDDEN => "That isn't allowed",
        StatusCode::NOT_FOUND => "That wasn't found",
        StatusCode::SERVICE_UNAVAILABLE => "The backups can't be reached just now",
        _ => "That didn't work",
    };
    let message =
        if status == StatusCode::FORBIDDEN { &error.message } else { without_commands(&error.message) };
    let content = html! {
        p.note.bad role="alert" { (sentence(message)) }
        p { a href="/" { "Back to the start" } }
        p.quiet { "Error code: " (error.code.name()) }
    };
    page(None, title, Reload::Never, content)
}
