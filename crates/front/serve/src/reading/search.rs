//! Finding files by a part of their names, in all of a scope's snapshots.

use std::collections::HashMap;

use cairn_api::find::{self, Found};
use cairn_core::{ErrorKind, Result, ensure};
use cairn_env::Access;
use cairn_restore::read::Choice;
use serde::Serialize;
use tokio::sync::Semaphore;
use utoipa::ToSchema;

use super::{Scope, rights};
use crate::{accounts::Owner, text::literal_pattern};

const MAX_MATCHES: usize = 200;
/// A search holds all its matches in memory, so few run at once.
static SEARCHES: Semaphore = Semaphore::const_new(2);

#[derive(Serialize, ToSchema)]
pub struct Matches {
    /// Each version of each file, by path.
    pub found: Vec<Found>,
    /// There were more. Give more of the name.
    pub truncated: bool,
    /// Some folders couldn't be searched, as the store has lost their listings.
    pub incomplete: bool,
}

impl Scope {
    /// `name` is plain text, and no pattern.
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
        let request = find::Request {
            pattern: format!("{folder}/**/*{}*", literal_pattern(name)),
            host,
            not_before: self.owner().map(|owner| owner.since.0).unwrap_or_default(),
            ..find::Request::default()
        };
        let _turn = SEARCHES.acquire().await;
        self.record("search", None, &format!("{name} in {top}")).await?;
        let find::Report { mut found, problems } = find::find(&self.call, &request).await?;
        found.retain(|found| top.contains(&found.path));
        if let Some(owner) = self.owner() {
            found = self.in_open_folders(owner, found).await?;
        }
        let truncated = found.len() > MAX_MATCHES;
        found.truncate(MAX_MATCHES);
        Ok(Matches { found, truncated, incomplete: !problems.is_empty() })
    }

    /// The first matches whose folders the owner could list.
    async fn in_open_folders(&self, owner: &Owner, found: Vec<Found>) -> Result<Vec<Found>> {
        let (listed, reader) = (self.snapshots_of(owner, Choice::Latest).await?, self.reader().await?);
        let (mut verdicts, mut kept) = (HashMap::new(), Vec::new());
        for found in found {
            let Some((snapshot, _)) = listed.iter().find(|(snapshot, _)| snapshot.id == found.snapshot)
            else {
                continue;
            };
            let place = (found.snapshot, found.path.parent());
            if !verdicts.contains_key(&place) {
                let is_open = match rights::reach(owner, &self.tree_of(snapshot, &reader)?, &place.1).await {
                    Err(error) if error.is(ErrorKind::Denied) => false,
                    reached => reached.map(|_| true)?,
                };
                verdicts.insert(place.clone(), is_open);
            }
            kept.extend(verdicts[&place].then_some(found));
            if kept.len() > MAX_MATCHES {
                break;
            }
        }
        Ok(kept)
    }
}
