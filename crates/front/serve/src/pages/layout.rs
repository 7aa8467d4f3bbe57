//! What all pages share.

use std::ops::Range;

use cairn_core::Timestamp;
use cairn_env::Access;
use maud::{DOCTYPE, Html, html};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use super::form;
use crate::{caller::Caller, reading::Scope, text::Time};

pub type Page = axum::response::Html<String>;

#[derive(Clone, Copy, PartialEq)]
pub enum Reload {
    Never,
    /// The page shows something that is under way.
    Soon,
    /// The same, but it has controls. For as long as it has a part called `news`, only that and the heading are renewed.
    News,
    /// People leave it open, to watch.
    EachMinute,
}

impl Reload {
    fn seconds(self) -> Option<u32> {
        match self {
            Self::Never => None,
            Self::Soon | Self::News => Some(3),
            Self::EachMinute => Some(60),
        }
    }
}

pub fn page(caller: Option<&Caller>, title: &str, reload: Reload, content: Html) -> Page {
    let markup = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                @if let (Some(seconds), Some(caller)) = (reload.seconds(), caller) {
                    script src="/follow.js" data-seconds=(seconds) defer {}
                    // Without an address, a browser that has followed a link within the page only jumps there again.
                    noscript { meta http-equiv="refresh" content={ (seconds) "; url=" (caller.address) }; }
                }
                title { (title) " – Cairn" }
                link rel="icon" href="data:,";
                link rel="stylesheet" href="/style.css";
            }
            body {
                a.skip href="#main" { "Skip to the content" }
                header {
                    a.brand href="/" { "Cairn" }
                    @if let Some(caller) = caller { (navigation(caller)) }
                }
                main #main {
                    h1 { (title) }
                    @if caller.is_some_and(|caller| caller.fleet().is_ok()) { (as_of(Time::now())) }
                    (content)
                }
            }
        }
    };
    axum::response::Html(markup.into_string())
}

fn navigation(caller: &Caller) -> Html {
    html! {
        nav aria-label="Main" {
            @if let Ok(credential) = caller.fleet().and_then(|call| call.credential()) {
                a href="/" { "Overview" }
                @if credential.may(Access::Monitors) {
                    a href="/hosts" { "Hosts" }
                    a href="/jobs" { "Jobs" }
                    a href="/audit" { "Audit record" }
                } @else {
                    a href=(host_link(credential.name())) { "This host" }
                    a href="/jobs" { "Jobs" }
                    a href="/accounts" { "Accounts" }
                }
            } @else {
                a href="/points" { "Backups" }
            }
        }
        form method="post" action="/logout" {
            (form::proof(caller))
            span.quiet { (caller.grant.person) }
            button { "Sign out" }
        }
    }
}

/// An address with a query. Staff who act for an account go on doing so there.
pub fn link(scope: &Scope, path: &str, query: &[(&str, &str)]) -> String {
    let account = scope.customer.iter().map(|customer| ("account", customer.account.name.as_str()));
    let query = serde_urlencoded::to_string(Vec::from_iter(account.chain(query.iter().copied())));
    format!("{path}?{}", query.expect("pairs of texts always encode"))
}

pub fn host_link(name: &str) -> String {
    format!("/hosts/{}", utf8_percent_encode(name, NON_ALPHANUMERIC))
}

/// In the server's time zone.
pub fn date(time: Timestamp, format: &str) -> String {
    let time = i64::try_from(time.0).ok().and_then(|millis| jiff::Timestamp::from_millisecond(millis).ok());
    time.map_or("an unknown time".into(), |time| {
        time.to_zoned(jiff::tz::TimeZone::system()).strftime(format).to_string()
    })
}

pub fn moment(time: Timestamp) -> String {
    date(time, "%-d %b %Y, %H:%M %Z")
}

pub fn as_of(time: Time) -> Html {
    html! { p.quiet { "As of " (date(time.0, "%-d %b %Y, %H:%M:%S %Z")) "." } }
}

/// The rows of a long list that one page shows. The list may have shrunk since its address was made.
pub fn window(skip: usize, per_page: usize, total: usize) -> Range<usize> {
    let first = skip.min(total.saturating_sub(1) / per_page * per_page);
    first..total.min(first + per_page)
}

/// `address` lacks only the number of rows to skip.
pub fn pager(address: &str, shown: Range<usize>, per_page: usize, total: usize) -> Html {
    html! { @if shown.len() < total { p {
        (shown.start + 1) " to " (shown.end) " of " (total) ". "
        @if shown.start > 0 { a href={ (address) (shown.start.saturating_sub(per_page)) } { "Previous page" } " " }
        @if shown.end < total { a href={ (address) (shown.end) } { "Next page" } }
    } } }
}

pub fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// An error's message, which begins in lower case.
pub fn sentence(message: &str) -> String {
    let mut letters = message.trim_end_matches('.').chars();
    format!("{}{}.", letters.next().unwrap_or(' ').to_uppercase(), letters.as_str())
}

/// What a command has printed, without its colours.
pub fn plain(output: &str) -> String {
    anstream::adapter::strip_str(output).to_string()
}

/// A message without its closing advice, if that is for the command line.
pub fn without_commands(message: &str) -> &str {
    let is_for_terminal = |advice: &str| advice.contains("`cairn ") || advice.contains(" --");
    message
        .rsplit_once("; ")
        .filter(|(_, advice)| is_for_terminal(advice))
        .map_or(message, |(cause, _)| cause)
}

/// `tone` is `good`, `warn` or `bad`. The word says the same, for those who can't see the colour.
pub fn badge(tone: &str, word: &str) -> Html {
    html! { span class={ "badge " (tone) } { (word) } " " }
}

/// On a narrow screen each row becomes a card, in which the cells have their headings.
pub fn table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [Html; N]>,
    if_empty: &str,
) -> Html {
    let rows = Vec::from_iter(rows);
    html! {
        @if rows.is_empty() { p.empty { (if_empty) } } @else {
            table {
                thead { tr { @for heading in headings { th scope="col" { (heading) } } } }
                tbody { @for row in rows {
                    tr { @for (cell, heading) in row.iter().zip(headings) { td data-label=(heading) { (cell) } } }
                } }
            }
        }
    }
}

pub fn text(value: impl ToString) -> Html {
    html! { (value.to_string()) }
}

/// A part of a page that may fail while the rest is shown.
pub fn or_failure(part: cairn_core::Result<Html>) -> Html {
    part.unwrap_or_else(|error| html! { p.note.bad role="alert" { (sentence(&error.message)) } })
}
