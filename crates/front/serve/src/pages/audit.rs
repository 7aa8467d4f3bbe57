//! The audit record, newest first.

use std::sync::Arc;

use axum::extract::Query;
use cairn_api::audit;
use maud::html;
use parking_lot::Mutex;
use serde::Deserialize;

use super::layout::{Page, Reload, host_link, link, moment, page, pager, sentence, table, text, window};
use crate::{caller::Caller, failure::Reply, reading::Scope};

const EVENTS_PER_PAGE: usize = 200;
/// One expiry may name thousands of snapshots.
const DETAILS_SHOWN: usize = 8;

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Narrowing {
    by: String,
    host: String,
    skip: usize,
}

pub async fn list(caller: Caller, Query(Narrowing { by, host, skip }): Query<Narrowing>) -> Reply<Page> {
    let given = |text: &str| Some(text.trim().to_owned()).filter(|text| !text.is_empty());
    let (request, notes) = (
        audit::Request { by: given(&by), host: given(&host), since: None },
        Arc::new(Mutex::new(Vec::new())),
    );
    let heard = notes.clone();
    let events =
        audit::list(&caller.fleet()?.another(move |notice| heard.lock().push(notice.message)), &request)
            .await?;
    let shown = window(skip, EVENTS_PER_PAGE, events.len());
    let rows = events.iter().rev().skip(shown.start).take(shown.len()).map(|event| {
        let (details, more) = event.details.split_at(event.details.len().min(DETAILS_SHOWN));
        [
            text(moment(event.time)),
            text(&event.by),
            text(&event.action),
            html! { @if let Some(host) = &event.host { a href=(host_link(host)) { (host) } } },
            html! { (details.join(" ")) @if !more.is_empty() { " and " (more.len()) " more" } },
        ]
    });
    let address =
        link(&Scope::new(caller.clone(), None), "/audit", &[("by", &by), ("host", &host), ("skip", "")]);
    let content = html! {
        form.line role="search" {
            label for="by" { "Done by" }
            input #by type="search" name="by" value=(by);
            label for="host" { "Host" }
            input #host type="search" name="host" value=(host);
            button { "Search" }
        }
        @for note in notes.lock().iter().take(3) { p.note.warn { (sentence(note)) } }
        (table(["Time", "By", "Action", "Host", "Details"], rows, "The record has no such event."))
        (pager(&address, shown.clone(), EVENTS_PER_PAGE, events.len()))
    };
    Ok(page(Some(&caller), "Audit record", Reload::Never, content))
}
