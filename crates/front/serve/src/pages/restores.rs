//! Confirming a restore, watching it, and undoing it.

use axum::{
    extract::{Path, Query},
    response::Redirect,
};
use cairn_api::snapshot_choice::Which;
use cairn_core::error;
use maud::{Html, html};

use super::{
    files::folder_link,
    form::{self, Posted, hidden},
    layout::{Page, Reload, badge, count, link, moment, page, sentence, table, text, without_commands},
    selections,
};
use crate::{
    caller::Caller,
    failure::Reply,
    reading::Scope,
    routes::ForAccount,
    tasks::{Mode, Restore, State, Task, Undo},
};

const TASKS_SHOWN: usize = 10;

/// Each with its field's value, its name and what it does. The first is the default.
const MODES: [(Mode, &str, &str, &str); 4] = [
    (
        Mode::Merge,
        "merge",
        "Put the files back",
        "Deleted files return, and changed files get their old contents. Files that you have added since stay.",
    ),
    (Mode::Missing, "missing", "Bring back only deleted files", "No file that exists now is changed."),
    (
        Mode::Replace,
        "replace",
        "Make it exactly as it was",
        "As the first, and files that were added since are deleted, new mail included. Any that the backup would have left out stay, and are named.",
    ),
    (
        Mode::Beside,
        "beside",
        "Restore a copy",
        "The files go into a new folder, and nothing else is changed.",
    ),
];

pub async fn select(posted: Posted) -> Reply<Redirect> {
    let scope = posted.scope().await?;
    let address = format!("/snapshots/{}/restore/{}", posted.snapshot()?, selections::keep(&scope, &posted)?);
    Ok(Redirect::to(&link(&scope, &address, &[])))
}

pub async fn confirm(
    caller: Caller,
    Path((snapshot, selection)): Path<(String, String)>,
    Query(query): Query<ForAccount>,
) -> Reply<Page> {
    let scope = caller.scope(query.account.as_deref()).await?;
    let paths = selections::get(&scope, &selection)?;
    let first = paths
        .first()
        .ok_or_else(|| error!(Invalid, "nothing is selected; go back, and tick a file or a folder"))?;
    let snapshot = scope.choose(&Which { snapshot, ..Which::default() }, &paths).await?;
    let (id, (lacks, can_replace)) =
        (snapshot.id.to_string(), scope.preview(snapshot.clone(), &paths).await?);
    let begun = caller.server.tasks.get(scope.customer()?, &scope.task_id_of(&selection)?).ok();
    let chosen = begun.as_ref().map_or(MODES[0].0, |task| task.mode);
    let content = html! {
        @if let Some(task) = &begun {
            p.note.warn { "You have begun this restore already. " a href=(task_link(&scope, &task.id)) { "See how it went" } }
        }
        p { "From the backup of " strong { (moment(snapshot.record.time)) } ":" }
        ul { @for path in &paths { li { (path) } } }
        @for lack in &lacks { p.note.warn { (sentence(lack)) } }
        form method="post" action="/restores" {
            // Of two such fields, the first counts.
            @if begun.is_none() { (hidden("request_id", &selection)) }
            (form::fields_of(&scope))
            (hidden("snapshot", &id))
            @for path in &paths { (hidden("path", &form::path_value(path))) }
            fieldset {
                legend { "How should it be restored?" }
                @for (mode, value, name, effect) in MODES.into_iter().filter(|(mode, ..)| can_replace || *mode != Mode::Replace) {
                    label.choice {
                        input type="radio" name="mode" value=(value) checked[mode == chosen];
                        span { strong { (name) } small.quiet { (effect) } }
                    }
                }
            }
            p { "Whatever is overwritten or deleted is saved first, so that you can undo the restore for up to a week." }
            (without_undo())
            div.actions {
                button.primary { "Restore" }
                a.button href=(folder_link(&scope, &id, &first.parent().max(scope.top()))) { "Back" }
            }
        }
    };
    Ok(page(Some(&scope.caller), "Restore", Reload::Never, content))
}

fn without_undo() -> Html {
    html! {
        details {
            summary { "More options" }
            label.choice {
                input type="checkbox" name="without_undo";
                span { "Go without an undo point" small.quiet { "For when there is too much to save. What is overwritten is then lost." } }
            }
        }
    }
}

fn task_link(scope: &Scope, id: &str) -> String {
    link(scope, &format!("/tasks/{id}"), &[])
}

pub async fn begin(posted: Posted) -> Reply<Redirect> {
    let chosen = MODES.iter().find(|(_, value, ..)| *value == posted.field("mode"));
    let request = Restore {
        request_id: posted.field("request_id").into(),
        snapshot: posted.field("snapshot").into(),
        at: None,
        paths: posted.paths()?,
        mode: chosen.ok_or_else(|| error!(Invalid, "choose how it should be restored"))?.0,
        without_undo: !posted.field("without_undo").is_empty(),
    };
    let scope = posted.scope().await?;
    Ok(Redirect::to(&task_link(&scope, &scope.restore(request).await?.id)))
}

pub async fn cancel(Path(id): Path<String>, posted: Posted) -> Reply<Redirect> {
    let scope = posted.scope().await?;
    scope.caller.check_may_change()?;
    Ok(Redirect::to(&task_link(&scope, &scope.caller.server.tasks.cancel(scope.customer()?, &id)?.id)))
}

pub async fn undo(Path(id): Path<String>, posted: Posted) -> Reply<Redirect> {
    let (scope, without_undo) = (posted.scope().await?, !posted.field("without_undo").is_empty());
    let request = Undo { request_id: posted.field("request_id").into(), without_undo };
    Ok(Redirect::to(&task_link(&scope, &scope.undo(&id, request).await?.id)))
}

/// Its tone, and its state in words.
fn standing(task: &Task) -> (&'static str, String) {
    let (tone, words) = match task.progress.state {
        _ if task.is_cancelling && !task.progress.has_ended() => ("warn", "is being cancelled"),
        State::Queued => ("warn", "is waiting for its turn"),
        State::Preparing => ("warn", "is being prepared"),
        State::Restoring => ("warn", "is under way"),
        State::Done => ("good", "finished"),
        State::Incomplete => ("warn", "finished with problems"),
        State::Failed => ("bad", "failed"),
        State::Cancelled => ("warn", "was cancelled"),
    };
    (tone, format!("{} {words}", if task.undoes.is_some() { "Undo" } else { "Restore" }))
}

/// The newest, and all that can still be undone.
pub fn list(scope: &Scope, tasks: &[Task]) -> Html {
    let shown = tasks.iter().enumerate().filter(|(place, task)| *place < TASKS_SHOWN || task.can_undo);
    let rows = shown.map(|(_, task)| {
        let (tone, words) = standing(task);
        let what = html! {
            @for path in task.paths.iter().take(1) { (path.0) }
            @if task.paths.len() > 1 { " and " (task.paths.len() - 1) " more" }
        };
        [
            html! { a href=(task_link(scope, &task.id)) { (moment(task.created.0)) } },
            what,
            text(&task.person),
            badge(tone, &words),
        ]
    });
    table(["Begun", "Files", "By", "Result"], rows, "")
}

/// What a task has done so far.
fn news(scope: &Scope, task: &Task) -> Html {
    let progress = &task.progress;
    let is_broken_off = matches!(progress.state, State::Failed | State::Cancelled);
    html! {
        @if let Some(reason) = &progress.error { p.note.bad role="alert" { (sentence(without_commands(&reason.message))) } }
        @if is_broken_off && progress.has_written { p.note.warn {
            @if progress.target.is_some() { "The copy is incomplete. Your other files weren't changed." }
            @else { "It stopped partway, so some files may have been changed or removed already. Run it again to finish it." }
            @if progress.files > 0 { " At least " (count(progress.files, "file")) " had been put in place." }
            @if progress.deleted > 0 { " At least " (count(progress.deleted, "item")) " had been removed." }
        } }
        @if task.is_erased {
            p.note.warn {
                "Files that its undo point held have been erased from the backups. "
                @if task.can_undo { "The point will be removed once that erasure is final, so undo it now if you need them." }
                @else { "So the point has been removed." }
            }
        }
        @if let Some(undo) = &task.undone_by {
            p.note.warn {
                (if is_undone(scope, task) { "This has been undone since. " } else { "An undo of this has been taken back. " })
                a href=(task_link(scope, undo)) { "See the undo" }
            }
        }
        @if progress.state == State::Cancelled && !progress.has_written { p.note.good { "No file was changed." } }
        @if !progress.has_ended() {
            @let total = progress.total_bytes.filter(|_| progress.has_written);
            progress aria-label="Progress" value=[total.map(|_| progress.bytes)] max=[total] {}
            p.quiet {
                "This page updates itself. You can close it, and the work goes on."
                @let visit = scope.caller.token_id.as_deref().filter(|_| scope.caller.grant.role == crate::tokens::Role::Customer);
                @if visit.is_some_and(|token| scope.caller.server.tasks.depends_on(task, token)) {
                    " But if you sign out before it has begun, it is cancelled."
                }
            }
        }
        @if progress.has_written && !is_broken_off {
            p.note.good[progress.state == State::Done] role="status" {
                @if !progress.has_ended() { (cairn_units::bytes(progress.bytes)) " read, and " }
                (count(progress.files, "file")) " in place"
                @if task.undoes.is_none() && progress.has_ended() { " (" (cairn_units::bytes(progress.bytes)) ")" }
                @if progress.deleted > 0 { ", and " (count(progress.deleted, "item")) " removed" } "."
            }
        }
        @if progress.needs_restart {
            p.note.warn { "Restart any program that had these files open. Until then, what it writes to them may be lost." }
        }
        p {
            @if task.undoes.is_some() { "Back to how it was before the files were last changed here:" }
            @else { "From the backup of " strong { (moment(task.snapshot_time.0)) } ":" }
        }
        ul { @for path in &task.paths { li { (path.0) } } }
        p.quiet {
            "Begun by " (task.person) " on " (moment(task.created.0))
            @for (.., name, _) in MODES.iter().filter(|(mode, ..)| *mode == task.mode && task.undoes.is_none()) { ": " (name) } "."
        }
        @if let Some(target) = &progress.target { p { "The copy's folder is " strong { (target.0) } "." } }
        @if progress.problem_count > 0 {
            h2 { (count(progress.problem_count, "problem")) }
            ul { @for problem in &progress.problems { li { (without_commands(problem)) } } }
            @if progress.problem_count > progress.problems.len() as u64 { p { "These are only the first " (progress.problems.len()) "." } }
        }
    }
}

/// Each undo may have been undone in its turn.
fn is_undone(scope: &Scope, task: &Task) -> bool {
    let next = |id: &String| scope.caller.server.tasks.get(scope.customer().ok()?, id).ok()?.undone_by;
    std::iter::successors(task.undone_by.clone(), next).count() % 2 == 1
}

fn retry_form(scope: &Scope, task: &Task) -> Html {
    html! {
        form method="post" action="/restores" {
            (form::fields_of(scope))
            (hidden("snapshot", &task.snapshot))
            @for path in &task.paths { (hidden("path", &form::path_value(&path.0))) }
            @for (_, value, ..) in MODES.iter().filter(|(mode, ..)| *mode == task.mode) { (hidden("mode", value)) }
            div.actions { button.primary { "Try again" } }
            (without_undo())
        }
    }
}

/// Undoes `task`, if its point is still kept.
fn undo_form(scope: &Scope, task: &Task, label: &str, effect: &str) -> Html {
    html! { @if task.can_undo {
        form method="post" action={ "/tasks/" (task.id) "/undo" } {
            (form::fields_of(scope))
            p.quiet { (effect) }
            div.actions { button { (label) } }
            (without_undo())
        }
    } }
}

pub async fn task(caller: Caller, Path(id): Path<String>, Query(query): Query<ForAccount>) -> Reply<Page> {
    let scope = caller.scope(query.account.as_deref()).await?;
    let task = caller.server.tasks.get(scope.customer()?, &id)?;
    let first = task.undoes.as_ref().and_then(|id| caller.server.tasks.get(scope.customer().ok()?, id).ok());
    let (progress, may_change) = (&task.progress, !caller.grant.read_only);
    let content = html! {
        div id=[(!progress.has_ended()).then_some("news")] { (news(&scope, &task)) }
        @if may_change && !progress.has_ended() && !task.is_cancelling {
            form method="post" action={ "/tasks/" (task.id) "/cancel" } { (form::fields_of(&scope)) button { "Cancel" } }
        }
        @if may_change && progress.has_ended() {
            @if task.undoes.is_none() && matches!(progress.state, State::Failed | State::Cancelled) { (retry_form(&scope, &task)) }
            @if let Some(first) = &first {
                @if let Some(later) = first.undone_by.as_ref().filter(|undo| **undo != task.id) {
                    p.note.good { "Another undo has done the rest. " a href=(task_link(&scope, later)) { "See that undo" } }
                }
                (undo_form(&scope, first, "Undo again", "This goes on with what the undo has left."))
            }
            @if task.undoes.is_some() {
                (undo_form(&scope, &task, "Take back this undo", "This returns the files to how they were before the undo. It leaves those that have changed since, and names them."))
            } @else {
                (undo_form(&scope, &task, "Undo this", "An undo leaves the files that have changed since, and names them."))
            }
        }
        p { a href=(link(&scope, "/points", &[])) { "Back to the backups" } }
    };
    let reload = if progress.has_ended() { Reload::Never } else { Reload::News };
    Ok(page(Some(&caller), &standing(&task).1, reload, content))
}
