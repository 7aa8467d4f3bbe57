//! Restore points, their folders, and the search.

use axum::{
    extract::{Path, Query},
    response::Redirect,
};
use cairn_api::ls::{FileType, Listed};
use cairn_core::{Timestamp, escape};
use cairn_snapshot::read::SnapshotPath;
use maud::{Html, html};

use super::{
    form::{self, Posted, hidden},
    layout::{Page, Reload, badge, date, link, moment, page, sentence, table, text},
    restores, selections,
};
use crate::{
    caller::Caller,
    failure::Reply,
    reading::{Folder, STALE, Scope},
    routes::{
        ForAccount,
        files::{Place, Search},
    },
};

const FILES_PER_PAGE: usize = 200;

pub fn folder_link(scope: &Scope, snapshot: &str, path: &SnapshotPath) -> String {
    link(scope, &format!("/snapshots/{snapshot}/files"), &[("path", &path.to_json())])
}

fn download_link(scope: &Scope, snapshot: &str, path: &SnapshotPath) -> String {
    link(scope, &format!("/snapshots/{snapshot}/download"), &[("path", &path.to_json())])
}

fn name_of(path: &SnapshotPath) -> String {
    escape(path.components().last().unwrap_or(b"/"))
}

pub async fn points(caller: Caller, Query(query): Query<ForAccount>) -> Reply<Page> {
    let scope = caller.scope(query.account.as_deref()).await?;
    let (points, tasks) = (scope.points().await?, caller.server.tasks.list(scope.customer()?));
    let day = |time| date(time, "%A, %-d %B %Y");
    let content = html! {
        @if tasks.first().is_some_and(|task| !task.progress.has_ended()) { (restores::list(&scope, &tasks[..1])) }
        @if scope.may_be_stale() { p.note.warn { (sentence(STALE)) } }
        @if points.is_empty() {
            p.empty { "There is no backup of this folder yet. It will be listed here once the next backup has run." }
        } @else {
            p { "Choose a time at which your files were as you want them, or look for a file by its name." }
            (search_form(&scope, None, ""))
            h2 { "Restore points" }
            dl.days { @for points in points.chunk_by(|a, b| day(a.time.0) == day(b.time.0)) {
                dt { (day(points[0].time.0)) }
                dd { @for point in points {
                    a.button href=(folder_link(&scope, &point.id, &scope.top())) {
                        (date(point.time.0, "%H:%M %Z"))
                        @if let Some(job) = &point.job { span.quiet { (job) } }
                        @if point.damaged { (badge("bad", "damaged")) }
                        @if point.incomplete { (badge("warn", "incomplete")) }
                    }
                } }
            } }
        }
        @if !tasks.is_empty() { h2 { "Recent restores" } (restores::list(&scope, &tasks)) }
    };
    Ok(page(Some(&caller), &format!("Backups of {}", scope.top()), Reload::Never, content))
}

pub fn search_form(scope: &Scope, host: Option<&str>, name: &str) -> Html {
    html! {
        form.line role="search" action="/search" {
            @if let Some(customer) = &scope.customer { (hidden("account", &customer.account.name)) }
            @if let Some(host) = host { (hidden("host", host)) }
            label for="name" { "Find a file" }
            input #name type="search" name="name" value=(name) required placeholder="Part of its name";
            button { "Search" }
        }
    }
}

pub async fn search(caller: Caller, Query(query): Query<Search>) -> Reply<Page> {
    let scope = caller.scope(query.account.as_deref()).await?;
    // A phone's keyboard adds a space, and people write `*.php`, or a path.
    let name =
        query.name.trim_end_matches('/').rsplit('/').next().unwrap_or_default().trim_matches([' ', '*']);
    let name = if name.is_empty() { &query.name } else { name };
    let matches = scope.search(name, query.host.clone()).await?;
    let rows = matches.found.iter().map(|found| {
        let snapshot = found.snapshot.to_string();
        [
            html! { a href=(folder_link(&scope, &snapshot, &found.path)) { (found.path) } " " @if found.gone { (badge("warn", "deleted since")) } },
            text(size_of(found.r#type, found.size)),
            text(moment(found.first)),
            text(moment(found.last)),
        ]
    });
    let if_empty = match matches.incomplete {
        true => "Nothing was found in the rest.",
        false => "No backup has a file with that in its name. Capital letters count.",
    };
    let content = html! {
        @if let Some(host) = &query.host { p { "On " (host) "." } }
        (search_form(&scope, query.host.as_deref(), name))
        @if matches.incomplete { p.note.warn { "Some backups couldn't be searched in full." } }
        @for problem in &matches.problems { p.note.warn { (sentence(problem)) } }
        @if matches.truncated { p.note.warn { "There are more matches. These are the newest versions of the first files." } }
        (table(["File", "Size", "First backup", "Last backup"], rows, if_empty))
    };
    Ok(page(Some(&caller), "Search", Reload::Never, content))
}

fn size_of(file_type: FileType, bytes: u64) -> String {
    match file_type {
        FileType::File => cairn_units::bytes(bytes),
        FileType::Directory => "Folder".into(),
        FileType::Symlink => "Link".into(),
        _ => "Special file".into(),
    }
}

pub async fn folder(caller: Caller, Path(snapshot): Path<String>, Query(place): Query<Place>) -> Reply<Page> {
    folder_page(caller, snapshot, place, None).await
}

pub async fn folder_with_ticks(
    caller: Caller,
    Path((snapshot, selection)): Path<(String, String)>,
    Query(place): Query<Place>,
) -> Reply<Page> {
    folder_page(caller, snapshot, place, Some(selection)).await
}

/// Goes to a folder's next page, and keeps what is ticked.
pub async fn turn_page(Query(place): Query<Vec<(String, String)>>, posted: Posted) -> Reply<Redirect> {
    let selection = selections::keep(&posted.scope().await?, &posted)?;
    let place = serde_urlencoded::to_string(place).expect("pairs of texts always encode");
    Ok(Redirect::to(&format!("/snapshots/{}/files/{selection}?{place}", posted.snapshot()?)))
}

async fn folder_page(
    caller: Caller,
    snapshot: String,
    place: Place,
    selection: Option<String>,
) -> Reply<Page> {
    let (scope, which, path) = place.find(&caller, snapshot).await?;
    let ticked = selection.map(|id| selections::get(&scope, &id)).transpose()?.unwrap_or_default();
    let Folder { snapshot, host, time, files, next, warnings, .. } =
        scope.list(&which, path.clone(), place.after, FILES_PER_PAGE).await?;
    let may_restore = scope.customer.is_some() && !caller.grant.read_only;
    let is_folder = files.first().is_none_or(|first| first.path != path);
    let content = html! {
        @if scope.customer.is_none() { p.quiet { "On " (host) "." } }
        (trail(&scope, &snapshot, &path))
        @for warning in &warnings { p.note.warn { (sentence(warning)) } }
        form method="post" action="/restores/new" {
            (form::fields_of(&scope))
            (hidden("snapshot", &snapshot))
            @for path in &ticked { (hidden("path", &form::path_value(path))) }
            @if !ticked.is_empty() { p.note { "Selected on earlier pages: " (ticked.len()) "." } }
            @if files.is_empty() {
                p.empty { (if warnings.is_empty() { "This folder was empty." } else { "There are no files to show." }) }
            } @else {
                ul.files { @for file in &files { (row(&scope, &snapshot, file, may_restore && is_folder)) } }
            }
            div.actions {
                @if may_restore && is_folder && !files.is_empty() { button.primary { "Restore selected…" } }
                @if may_restore { button form="whole" { "Restore this " (if is_folder { "folder" } else { "file" }) "…" } }
                @if is_folder { a.button href=(download_link(&scope, &snapshot, &path)) { "Download this folder" } }
                @if let Some(next) = next {
                    @let address = link(&scope, &format!("/snapshots/{snapshot}/files"), &[("path", &path.to_json()), ("after", &next.0.to_json())]);
                    @if may_restore { button formaction=(address) { "Next page" } } @else { a.button href=(address) { "Next page" } }
                }
            }
        }
        form #whole method="post" action="/restores/new" {
            (form::fields_of(&scope))
            (hidden("snapshot", &snapshot))
            (hidden("path", &form::path_value(&path)))
        }
    };
    Ok(page(Some(&caller), &format!("Files as of {}", moment(time.0)), Reload::Never, content))
}

/// The way from the top to this folder.
fn trail(scope: &Scope, snapshot: &str, path: &SnapshotPath) -> Html {
    let top = scope.top();
    let upwards = std::iter::successors(Some(path.clone()), |path| (*path != top).then(|| path.parent()));
    html! {
        nav.trail aria-label="Folders" { @for folder in Vec::from_iter(upwards).iter().rev() {
            @if folder == path { span aria-current="page" { (name_of(folder)) } }
            @else { span { a href=(folder_link(scope, snapshot, folder)) { (name_of(folder)) } } }
        } }
    }
}

fn row(scope: &Scope, snapshot: &str, file: &Listed, has_box: bool) -> Html {
    let (name, changed) = (name_of(&file.path), Timestamp(file.mtime.as_millisecond() as u64));
    html! {
        li {
            @if has_box { input type="checkbox" name="path" value=(form::path_value(&file.path)) aria-label={ "Select " (name) }; }
            span.name {
                @if file.r#type == FileType::Directory { a href=(folder_link(scope, snapshot, &file.path)) { bdi { (name) } "/" } }
                @else { bdi { (name) } }
                @if let Some(target) = &file.target { span.quiet { " → " (escape(target)) } }
                small.quiet { (size_of(file.r#type, file.size)) " · " (moment(changed)) }
            }
            @if matches!(file.r#type, FileType::File | FileType::Directory) {
                a href=(download_link(scope, snapshot, &file.path)) aria-label={ "Download " (name) } { "Download" }
            }
        }
    }
}
