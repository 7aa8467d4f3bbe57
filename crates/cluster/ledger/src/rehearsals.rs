//! Keeping a client out of a rehearsal: a cluster that was filled from the mirror of one that still runs.
//!
//! Both accept the same credentials, and a credential may still name the address of a machine that has since been lent to the
//! rehearsal. So before a client first asks a filled cluster for anything, it looks for the original at its other addresses.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cairn_core::{ErrorCode, ErrorKind, LedgerId, Result, error};
use cairn_env::{Endpoint, Env, rpc};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::{Ledger, messages::WhoLeads};

/// Each dead address costs a filled cluster's clients up to this much.
const PATIENCE: Duration = Duration::from_secs(3);
/// A server's client outlasts a rehearsal, and a disaster too.
const VERDICT_LIFE: Duration = Duration::from_secs(600);

/// Asks any node where its cluster came from, and which of these addresses aren't its members'. `None` if it wasn't filled.
#[derive(Serialize, Deserialize)]
pub struct WhichOrigin(Vec<Arc<str>>);
rpc!(WhichOrigin, "ledger.origin", Members, Option<Origin>);

#[derive(Serialize, Deserialize)]
pub struct Origin {
    /// The cluster's first ledger.
    founding: LedgerId,
    predecessors: BTreeSet<LedgerId>,
    others: Vec<Arc<str>>,
}

impl WhichOrigin {
    /// `founding` is from the node's certificate.
    pub fn answer(self, founding: u64, ledger: &Ledger) -> Option<Origin> {
        (founding != 0).then(|| {
            let mut others = self.0;
            others.retain(|address| ledger.map().members().all(|node| node.spec.address != *address));
            Origin {
                founding: LedgerId(founding),
                predecessors: ledger.lineage().predecessors.clone(),
                others,
            }
        })
    }
}

type Verdict = tokio::sync::Mutex<Option<(Instant, Result<()>)>>;

/// What a client has found out about each address.
#[derive(Default)]
pub(crate) struct Rehearsals(Mutex<BTreeMap<Arc<str>, Arc<Verdict>>>);

impl Rehearsals {
    /// Fails as `Unavailable` if `node` belongs to a rehearsal, so that it is passed over like one that is down.
    pub async fn check(
        &self,
        env: &Env,
        node: &Endpoint,
        seeds: impl FnOnce() -> Vec<Endpoint>,
    ) -> Result<()> {
        let known = self.0.lock().entry(node.address.clone()).or_default().clone();
        let mut known = known.lock().await;
        if let Some((_, verdict)) = known.as_ref().filter(|(since, _)| since.elapsed() < VERDICT_LIFE) {
            return verdict.clone();
        }
        let verdict = find_original(env, node, seeds()).await?.map_or(Ok(()), |original| {
            let refusal = error!(
                Unavailable,
                "{} is passed over, since its cluster was filled from the mirror of one that still runs at {original}; stop \
                 the nodes of the cluster that isn't meant, or take them out of `nodes` in the credential",
                node.address
            );
            tracing::warn!("{refusal}");
            Err(refusal)
        });
        known.insert((Instant::now(), verdict)).1.clone()
    }
}

/// An address of the cluster that `node`'s was filled from, unless that is lost. A few nodes without a leader are what a disaster leaves.
async fn find_original(env: &Env, node: &Endpoint, seeds: Vec<Endpoint>) -> Result<Option<Arc<str>>> {
    let addresses =
        Vec::from_iter(seeds.into_iter().map(|seed| seed.address).filter(|it| *it != node.address));
    let filled = match env.call(node, &WhichOrigin(addresses.clone())).await {
        Ok(Some(filled)) => filled,
        Err(error) if error.is(ErrorKind::Unavailable) || error.code == ErrorCode::WrongCluster => {
            return Err(error);
        }
        // A node of 0.5.0 doesn't know the question, and any other refusal meets the caller's own request too.
        Ok(None) | Err(_) => return Ok(None),
    };
    let examine = |address: &Arc<str>| {
        let (other, filled) = (Endpoint { address: address.clone(), node: None }, &filled);
        timeout(PATIENCE, async move {
            let is_earlier =
                |it: Origin| it.founding != filled.founding && filled.predecessors.contains(&it.founding);
            let is_original =
                env.call(&other, &WhichOrigin(Vec::new())).await.ok().map(|it| it.is_none_or(is_earlier));
            let has_leader =
                is_original != Some(false) && follows_stranger(env, &other, node).await == Some(true);
            (has_leader || is_original == Some(true)).then_some((has_leader, other.address))
        })
    };
    let answers = join_all(Vec::from_iter(filled.others.iter().map(examine))).await;
    let originals = Vec::from_iter(answers.into_iter().flatten().flatten());
    let filled_nodes = 1 + addresses.len().saturating_sub(filled.others.len());
    let are_many = originals.len() >= filled_nodes;
    Ok(originals
        .into_iter()
        .max()
        .filter(|(has_leader, _)| *has_leader || are_many)
        .map(|(_, address)| address))
}

/// Whether `other` has a leader that is no member of `node`'s cluster. It may itself be one, under another address.
async fn follows_stranger(env: &Env, other: &Endpoint, node: &Endpoint) -> Option<bool> {
    let leader = env.call(other, &WhoLeads).await.ok()??;
    Some(!env.call(node, &WhichOrigin(vec![leader.address])).await.ok()??.others.is_empty())
}
