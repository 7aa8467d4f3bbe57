//! Starting although a bad sector lies in one of Raft's files.
//!
//! The error may pass, and the file may have commits that no other node has. So it is given up only once a leader has shown
//! that it has a quorum without this node, which serves nothing yet, or every majority of the voters has one that runs with its
//! ledger. Even then its bytes stay.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use cairn_core::{Context, NodeId, Principal, Result};
use cairn_env::{Disk, Endpoint, Env, rpc};
use cairn_ledger::queries::GetPosition;
use cairn_ledger_client::LedgerClient;
use cairn_raft::{Members, Voters};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{LedgerService, Settings};

/// Enough for an election.
const PATIENCE: Duration = Duration::from_secs(15);
const ANSWER: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(500);

/// Answered with the voters that the node knows. It knows none if its disk is empty.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetVoters;
rpc!(GetVoters, "ledger.voters", Nodes, Voters);

impl LedgerService {
    pub(crate) async fn get_voters(self: Arc<Self>, _: Principal, _: GetVoters) -> Result<Voters> {
        Ok(Voters::clone(&self.status().voters))
    }
}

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
            () = until_every_quorum_has_loaded(env, &others, settings.node) => true,
            position = ledger.ask(GetPosition) => position.is_ok(),
        }
    };
    if timeout(PATIENCE, is_needless).await != Ok(true) {
        tracing::error!(
            ?names,
            "can't read the ledger's files, and too few other voters answer; start those, or if they are \
             gone for good, move these files out of data/ledger and run `cairn recover`"
        );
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

/// After a power cut, the voters that run may elect no leader until this one answers them.
/// The seeds may name nodes that have left, so those that answer say who the voters are.
async fn until_every_quorum_has_loaded(env: &Env, seeds: &[Endpoint], me: NodeId) {
    let ask = async |node: &Endpoint| timeout(ANSWER, env.call(node, &GetVoters)).await.ok()?.ok();
    let mut named = Members::new();
    loop {
        let voters =
            named.iter().map(|(&node, address)| Endpoint { address: address.clone(), node: Some(node) });
        let asked = Vec::from_iter(voters.chain(seeds.iter().cloned()));
        let mut loaded = BTreeMap::new();
        for (endpoint, answer) in asked.iter().zip(join_all(asked.iter().map(&ask)).await) {
            let Some(voters) = answer else { continue };
            named.extend(voters.outgoing.clone().into_iter().chain(voters.current.clone()));
            loaded.extend(endpoint.node.filter(|&node| voters.contains(node)).map(|node| (node, voters)));
        }
        named.remove(&me);
        let is_covered = |voters: &Voters| voters.is_witnessed(me, |node| loaded.contains_key(&node));
        if loaded.len() >= 2 && loaded.values().all(is_covered) {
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
