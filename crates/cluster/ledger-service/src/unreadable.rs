//! Starting although a bad sector lies in one of Raft's files.
//!
//! The error may pass, and the file may have commits that no other node has. So it is given up only once a leader has shown
//! that it has a quorum without this node, which serves nothing yet, or all other nodes run and two have the ledger. Even then its bytes stay.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use cairn_core::{Context, Result};
use cairn_env::{Disk, Endpoint, Env};
use cairn_ledger::{LedgerClient, level::GetLevels, queries::GetPosition};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::Settings;

/// Enough for an election.
const PATIENCE: Duration = Duration::from_secs(15);
const ANSWER: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(500);

/// Says whether there was such a file, and it has gone.
pub async fn set_aside(env: &Env, settings: &Settings, disk: &Arc<dyn Disk>) -> Result<bool> {
    let is_other = |seed: &Endpoint| seed.address != settings.address;
    let others = Vec::from_iter(settings.seeds.iter().filter(|seed| is_other(seed)).cloned());
    let folder = disk.clone();
    let find = move || {
        let is_bad = |name: &&str| folder.read(name).is_err_and(|error| is_of_the_medium(&error));
        Vec::from_iter(cairn_raft::FILES.into_iter().filter(is_bad))
    };
    let names = env.blocking(find).await;
    if names.is_empty() || others.is_empty() {
        return Ok(false);
    }
    let ledger = LedgerClient::new(env.clone(), others.clone());
    let is_needless = async {
        tokio::select! {
            biased;
            () = until_all_have_loaded(env, &others, is_other) => true,
            position = ledger.ask(GetPosition) => position.is_ok(),
        }
    };
    if timeout(PATIENCE, is_needless).await != Ok(true) {
        tracing::error!(?names, "can't read the ledger's files, and too few other nodes answer; start those");
        return Ok(false);
    }
    tracing::warn!(?names, "can't read the ledger's files, so this node fetches it from the others");
    let folder = disk.clone();
    let rename = move || {
        names.iter().try_for_each(|name| folder.rename(name, &format!("{name}.unreadable")))?;
        folder.sync_dir()
    };
    env.blocking(rename)
        .await
        .context(|| "setting aside the ledger's files that can't be read")
        .map(|()| true)
}

/// After a power cut, two voters of three elect no leader until the third answers them.
/// The seeds may name nodes that have left, so those that answer say who the members are.
async fn until_all_have_loaded(env: &Env, seeds: &[Endpoint], is_other: impl Fn(&Endpoint) -> bool) {
    let ask = async |node: &Endpoint| timeout(ANSWER, env.call(node, &GetLevels)).await.ok()?.ok();
    loop {
        let answers = join_all(seeds.iter().map(&ask)).await.into_iter().flatten();
        let members =
            answers.flat_map(|levels| levels.members).map(|(_, member)| (member.address.clone(), member));
        let members = BTreeMap::from_iter(members.filter(|(_, member)| is_other(member)));
        let answers = Option::<Vec<_>>::from_iter(join_all(members.values().map(&ask)).await);
        if answers.is_some_and(|all| all.iter().filter(|levels| !levels.members.is_empty()).count() >= 2) {
            return;
        }
        sleep(PAUSE).await;
    }
}

/// Reads a note from the ledger's folder.
pub fn read_note(disk: &dyn Disk, name: &str) -> Result<Option<Vec<u8>>> {
    disk.read(name)
        .context(|| format!("reading `{name}` in the ledger's folder; if the error lasts, replace the disk"))
}

pub fn is_of_the_medium(error: &io::Error) -> bool {
    error.raw_os_error().is_some()
        && error.kind() != io::ErrorKind::PermissionDenied
        && !cairn_env::is_shortage(error)
}
