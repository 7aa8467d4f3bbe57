//! An account's databases: choosing a time, watching the restore, and undoing it.

use axum::{
    extract::{Path, Query},
    response::Redirect,
};
use cairn_core::{Result, error};
use maud::{Html, html};

use super::{
    form::{self, Posted, hidden},
    layout::{Page, Reload, badge, date, link, moment, page, sentence, table, text},
};
use crate::{
    caller::Caller,
    databases::{Database, DatabaseRestore, DatabaseTask, DatabaseTaskState},
    failure::Reply,
    reading::Scope,
    routes::ForAccount,
    text::Time,
};

/// As a field for a date and a time writes it, in the server's zone.
const FIELD_FORMAT: &str = "%Y-%m-%dT%H:%M";

/// Nothing for an account without databases.
pub fn offer(scope: &Scope) -> Result<Html> {
    let has_any = !scope.registered_databases()?.is_empty();
    Ok(
        html! { @if has_any { p { a.button href=(link(scope, "/databases", &[])) { "Restore a database" } } } },
    )
}

fn task_link(scope: &Scope, id: &str) -> String {
    link(scope, &format!("/databases/tasks/{id}"), &[])
}

pub async fn list(caller: Caller, Query(query): Query<ForAccount>) -> Reply<Page> {
    let scope = caller.scope(query.account.as_deref()).await?;
    let (databases, tasks) = (scope.databases(true).await?, scope.database_tasks()?);
    let row = |task: &DatabaseTask| {
        [
            html! { a href=(task_link(&scope, &task.id)) { (moment(task.created.0)) } },
            text(&task.database),
            state(task),
        ]
    };
    let content = html! {
        @if databases.is_empty() { p.empty { "This account has no databases." } } @else {
            p { "A restore replaces the whole database. You can undo its last three restores for up to a week." }
        }
        @for (number, database) in databases.iter().enumerate() { (choices(&scope, number, database)) }
        @if !tasks.is_empty() {
            h2 { "Restores of the last week" }
            (table(["Begun", "Database", "State"], tasks.iter().map(row), ""))
        }
    };
    Ok(page(Some(&scope.caller), "Databases", Reload::Never, content))
}

fn choices(scope: &Scope, number: usize, Database { kind, name, points, windows, .. }: &Database) -> Html {
    let fields = || html! { (form::fields_of(scope)) (hidden("kind", kind)) (hidden("database", name)) };
    let (may_change, [point, time]) =
        (!scope.caller.grant.read_only, ["point", "time"].map(|it| format!("{it}{number}")));
    html! {
        h2 { (name) " " span.quiet { (kind) } }
        @if points.is_empty() { p.empty { "It will be listed here once the next backup has run." } } @else {
            form.actions method="post" action="/databases/restore" {
                (fields())
                label for=(point) { "From the backup of" }
                select #(point) name="snapshot" { @for point in points { option value=(point.id) { (moment(point.time.0)) } } }
                button disabled[!may_change] { "Restore" }
            }
        }
        @if !windows.is_empty() {
            form.actions method="post" action="/databases/restore" {
                (fields())
                label for=(time) { "As it was just before (" (date(Time::now().0, "%Z")) ")" }
                input #(time) type="datetime-local" name="to" required;
                button disabled[!may_change] { "Go back to this time" }
            }
            @for window in windows { @if let [first, last] = window[..] {
                p.quiet { "Any minute after " (moment(first.0)) ", up to " (moment(last.0)) "." }
            } }
        }
    }
}

pub async fn begin(posted: Posted) -> Reply<Redirect> {
    let given = |name| Some(posted.field(name)).filter(|value| !value.is_empty());
    let parse = |text: &str| {
        let advice = |problem| error!(Invalid, "that time can't be used: {problem}");
        cairn_units::parse_past_date(text).map(Time).map_err(advice)
    };
    let request = DatabaseRestore {
        request_id: posted.field("request_id").into(),
        kind: posted.field("kind").into(),
        database: posted.field("database").into(),
        snapshot: given("snapshot").map(Into::into),
        to: given("to").map(parse).transpose()?,
    };
    if request.snapshot.is_none() && request.to.is_none() {
        return Err(error!(
            Invalid,
            "choose a backup, or a time such as {}",
            date(Time::now().0, FIELD_FORMAT)
        )
        .into());
    }
    let scope = posted.scope().await?;
    Ok(Redirect::to(&task_link(&scope, &scope.restore_database(request).await?.id)))
}

fn state(task: &DatabaseTask) -> Html {
    match task.state {
        DatabaseTaskState::Running => badge("warn", "under way"),
        DatabaseTaskState::Done => badge("good", "done"),
        DatabaseTaskState::Incomplete => badge("warn", "incomplete"),
        DatabaseTaskState::Failed => badge("bad", "failed"),
    }
}

pub async fn task(caller: Caller, Path(id): Path<String>, Query(query): Query<ForAccount>) -> Reply<Page> {
    let scope = caller.scope(query.account.as_deref()).await?;
    let task = scope.database_task(&id)?;
    let content = html! {
        p { (state(&task)) "The database " strong { (task.database) } ", begun by " (task.person) " on " (moment(task.created.0)) "." }
        @if let Some(time) = task.restored_to { p { "It was put back to " strong { (moment(time.0)) } "." } }
        @if let Some(error) = &task.error { p.note.bad role="alert" { (sentence(&error.message)) } }
        @for lack in &task.lacks { p.note.warn { (sentence(&format!("it lacks this: {lack}"))) } }
        form.actions method="post" action={ "/databases/tasks/" (task.id) "/undo" } {
            (form::fields_of(&scope))
            @if task.can_undo && task.state != DatabaseTaskState::Running && !scope.caller.grant.read_only { button { "Undo" } }
            a.button href=(link(&scope, "/databases", &[])) { "All databases" }
        }
    };
    let reload = if task.state == DatabaseTaskState::Running { Reload::Soon } else { Reload::Never };
    Ok(page(Some(&scope.caller), if task.undoes.is_some() { "Undo" } else { "Restore" }, reload, content))
}

pub async fn undo(Path(id): Path<String>, posted: Posted) -> Reply<Redirect> {
    let scope = posted.scope().await?;
    Ok(Redirect::to(&task_link(&scope, &scope.undo_database(&id, posted.field("request_id")).await?.id)))
}
