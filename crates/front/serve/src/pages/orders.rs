//! The orders for hosts, and each host's part in one. No page gives an order, so that a stolen token can't.

use std::time::Duration;

use axum::extract::{Path, Query};
use cairn_api::orders::{self, HostState, HostsPart, Listed, State};
use cairn_units::bytes;
use maud::{Html, html};

use super::{
    layout::{Page, Reload, badge, host_link, moment, page, pager, table, text, window},
    overview::Paging,
};
use crate::{caller::Caller, failure::Reply};

const HOSTS_PER_PAGE: usize = 200;

fn state_of(order: &Listed) -> Html {
    let tone = match order.state {
        State::Done => "good",
        State::Failed => "bad",
        _ => "warn",
    };
    badge(tone, order.state.name())
}

fn time_left(order: &Listed) -> String {
    let rounded = |seconds: u64| Duration::from_secs(if seconds < 120 { seconds } else { seconds / 60 * 60 });
    order
        .seconds_left
        .map(|seconds| format!("About {}", cairn_units::period(rounded(seconds))))
        .unwrap_or_default()
}

pub async fn list(caller: Caller) -> Reply<Page> {
    let all = orders::list(caller.fleet()?, None).await?;
    let rows = all.iter().rev().map(|order| {
        [
            html! { a href={ "/orders/" (order.id) } { (order.kind) " " (order.job.as_deref().unwrap_or(&order.id)) } },
            state_of(order),
            text(format!("{}%: {}", order.percent, order.counts())),
            text(time_left(order)),
            text(format!("{} by {}", moment(order.placed), order.by)),
        ]
    });
    let content = table(
        ["Order", "State", "Progress", "Time left", "Given"],
        rows,
        "No order has been given. See `cairn order --help`.",
    );
    Ok(page(Some(&caller), "Orders", Reload::Often, content))
}

pub async fn show(
    caller: Caller,
    Path(id): Path<String>,
    Query(Paging { skip }): Query<Paging>,
) -> Reply<Page> {
    let mut order = orders::list(caller.fleet()?, Some(orders::parse_id(&id)?)).await?.remove(0);
    let tone = |part: &HostsPart| match part.state {
        HostState::Failed | HostState::Refused | HostState::Silent => "bad",
        HostState::Done => "good",
        _ => "warn",
    };
    order.hosts.sort_by_key(|part| tone(part) != "bad");
    let shown = window(skip, HOSTS_PER_PAGE, order.hosts.len());
    let rows = order.hosts[shown.clone()].iter().map(|part| {
        let id = |id: Option<cairn_core::SnapshotId>| text(id.map(|id| id.to_string()).unwrap_or_default());
        [
            html! { a href=(host_link(&part.host)) { (part.host) } },
            badge(tone(part), part.state.name()),
            id(part.snapshot),
            html! { @if part.bytes > 0 { (bytes(part.bytes)) @if part.bytes_total > 0 { " of " (bytes(part.bytes_total)) } } },
            id(part.saved),
            text(part.reason.as_deref().map(super::layout::plain).unwrap_or_default()),
        ]
    });
    let content = html! {
        dl.tiles {
            div { dt { "State" } dd { (state_of(&order)) } }
            div { dt { "Done" } dd { (order.percent) "%" } }
            @if order.seconds_left.is_some() { div { dt { "Time left" } dd { (time_left(&order)) } } }
        }
        progress aria-label="Progress" value=(order.percent) max="100" {}
        p { "Hosts: " (order.counts()) "." }
        p.quiet {
            (order.kind) " " (order.job.as_deref().unwrap_or_default()) " " (order.paths.join(" ")) " " (order.options.join(" "))
            br; "Given by " (order.by) " on " (moment(order.placed)) ". No host begins after " (moment(order.expires)) "."
        }
        (table(["Host", "State", "Snapshot", "Restored", "Saved", "Reason"], rows, ""))
        (pager(&format!("/orders/{}?skip=", order.id), shown.clone(), HOSTS_PER_PAGE, order.hosts.len()))
    };
    let reload = if order.state == State::Open { Reload::Often } else { Reload::Never };
    Ok(page(Some(&caller), &format!("Order {}", order.id), reload, content))
}
