//! What visitors have ticked. An address can't hold it, and a page that answers a form can't be gone back to.

use std::collections::{HashMap, VecDeque};

use cairn_core::{Result, error};
use cairn_credentials::credential::random_secret;
use cairn_snapshot::read::SnapshotPath;
use parking_lot::Mutex;

use super::form::Posted;
use crate::{reading::Scope, text::digest};

const KEPT_PER_ACCOUNT: usize = 16;

/// The newest of each tenure, with their ids.
#[derive(Default)]
pub struct Selections(Mutex<HashMap<String, VecDeque<Selection>>>);

type Selection = (String, Vec<SnapshotPath>);

/// Returns the id of the form's paths.
pub fn keep(scope: &Scope, posted: &Posted) -> Result<String> {
    let (id, paths) = (digest(&random_secret()), posted.paths()?.into_iter().map(|path| path.0).collect());
    let mut all = scope.caller.server.selections.0.lock();
    let own = all.entry(scope.customer()?.account.tenure.clone()).or_default();
    own.push_front((id.clone(), paths));
    own.truncate(KEPT_PER_ACCOUNT);
    Ok(id)
}

pub fn get(scope: &Scope, id: &str) -> Result<Vec<SnapshotPath>> {
    let all = scope.caller.server.selections.0.lock();
    let found = all.get(&scope.customer()?.account.tenure).into_iter().flatten().find(|(its, _)| its == id);
    let gone = || error!(NotFound, "this selection is no longer kept; choose the files again");
    Ok(found.ok_or_else(gone)?.1.clone())
}
