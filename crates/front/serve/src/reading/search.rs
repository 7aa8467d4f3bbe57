//! Finding files by a part of their names, in all of a scope's snapshots.

use std::collections::HashMap;

use cairn_api::find::{self, Found};
use cairn_core::{ErrorKind, Result, ensure};
use cairn_env::Access;
use cairn_snapshot::read::Choice;
use serde::Serialize;
use tokio::sync::Semaphore;
use utoipa::ToSchema;

use super::{Scope, audit::is_refusal, rights};
use crate::{accounts::Owner, text::literal_pattern};

const MAX_MATCHES: usize = 200;
const MAX_PROBLEMS: usize = 5;
/// A search holds all its matches in memory, so few run at once.
static SEARCHES: Semaphore = Semaphore::const_new(2);

#[derive(Serialize, ToSchema)]
pub struct Matches {
    /// Each version of each file, by path.
    pub found: Vec<Found>,
    /// There were more, so these are the newest versions of the first files.
    pub truncated: bool,
    /// Some folders couldn't be searched, as the store has lost their listings, the credential lacks their key, or
    /// newer snapshots may be out of reach.
    pub incomplete: bool,
    /// The first reasons for that. An account gets none.
    pub problems: Vec<String>,
}

impl Scope {
    /// In `name`, `*` stands for any text and `?` for any one character, and all else for itself.
    pub async fn search(&self, name: &str, host: Option<String>) -> Result<Matches> {
        let is_name =
            (1..=255).contains(&name.len()) && !name.contains(|next: char| next == '/' || next.is_control());
        ensure!(is_name, Invalid, "give a part of a file's name, without its folder");
        let host = host.filter(|_| self.customer.is_none());
        ensure!(
            host.is_some() || !self.call.credential()?.may(Access::Monitors),
            Invalid,
            "say which host to search"
        );
        let top = self.top();
        let folder = literal_pattern(top.to_json().trim_end_matches('/'));
        let in_pattern = |next: char| match next {
            '*' | '?' => next.to_string(),
            _ => literal_pattern(&next.to_string()),
        };
        let request = find::Request {
            is_audited_by_caller: host.is_some() && self.call.credential()?.may(Access::Monitors),
            pattern: format!("{folder}/**/*{}*", String::from_iter(name.chars().map(in_pattern))),
            host,
            not_before: self.owner().map(|owner| owner.since.0).unwrap_or_default(),
            ..find::Request::default()
        };
        let _turn = SEARCHES.acquire().await;
        let what = format!("{name} in {top}");
        let (snapshot, report) = (
            self.any_snapshot(request.host.clone(), Choice::Latest).await?,
            find::find(&self.call, &request).await,
        );
        if is_refusal(&report) {
            self.record_refusal("search", snapshot.as_ref(), &what).await;
        } else {
            self.record("search", snapshot.as_ref(), &what).await?;
        }
        let find::Report { mut found, mut problems } = report?;
        found.retain(|found| top.contains(&found.path));
        put_newest_versions_first(&mut found);
        if let Some(owner) = self.owner() {
            found = self.in_open_folders(owner, found).await?;
        }
        let truncated = found.len() > MAX_MATCHES;
        found.truncate(MAX_MATCHES);
        found.sort_by(|a, b| (&a.path, a.first).cmp(&(&b.path, b.first)));
        let incomplete = !problems.is_empty() || self.may_be_stale();
        problems.truncate(if self.customer.is_some() { 0 } else { MAX_PROBLEMS });
        Ok(Matches { found, truncated, incomplete, problems })
    }

    /// The first matches that the owner could have found by listing folders.
    async fn in_open_folders(&self, owner: &Owner, found: Vec<Found>) -> Result<Vec<Found>> {
        let (listed, reader) = (self.snapshots_of(owner, Choice::Latest).await?, self.reader().await?);
        let (mut verdicts, mut kept) = (HashMap::new(), Vec::new());
        'matches: for found in found {
            let Some((snapshot, _)) = listed.iter().find(|(snapshot, _)| snapshot.id == found.snapshot)
            else {
                continue;
            };
            let mut place = (found.snapshot, self.top());
            for name in found.path.components().skip(self.top().components().count()) {
                if !verdicts.contains_key(&place) {
                    let is_open =
                        match rights::reach(owner, &self.tree_of(snapshot, &reader)?, &place.1).await {
                            Err(error) if error.is(ErrorKind::Denied) => false,
                            reached => reached.map(|_| true)?,
                        };
                    verdicts.insert(place.clone(), is_open);
                }
                if !verdicts[&place] {
                    continue 'matches;
                }
                place.1.push(name);
            }
            kept.push(found);
            if kept.len() > MAX_MATCHES {
                break;
            }
        }
        Ok(kept)
    }
}

/// Each path's newest version, then each one's second newest, and so on.
fn put_newest_versions_first(found: &mut Vec<Found>) {
    found.sort_by(|a, b| (&a.path, b.last).cmp(&(&b.path, a.last)));
    let ages = Vec::from_iter(found.chunk_by(|a, b| a.path == b.path).flat_map(|versions| 0..versions.len()));
    let mut aged = Vec::from_iter(ages.into_iter().zip(found.drain(..)));
    aged.sort_by_key(|(age, _)| *age);
    found.extend(aged.into_iter().map(|(_, version)| version));
}
