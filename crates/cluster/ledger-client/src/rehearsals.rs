//! Keeping a client out of a rehearsal: a cluster that was filled from the mirror of one that still runs.
//!
//! Both accept the same credentials, and a credential may still name the address of a machine that has since been lent to the
//! rehearsal. So before a client first asks a filled cluster for anything, it looks for the original at its other addresses.
//! A cluster that is recorded as a rehearsal it passes over even if the original doesn't answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
    time::Duration,
};

use cairn_core::{ErrorCode, ErrorKind, LedgerId, Result, error};
use cairn_env::{Endpoint, Env, rpc};
use futures::future::{join_all, select_ok};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::LedgerClient;
use cairn_ledger::{Ledger, messages::WhoLeads};

/// Each dead address costs a filled cluster's clients up to this much.
const PATIENCE: Duration = Duration::from_secs(3);
/// How long a client that has never used a filled cluster waits for the original, which its maker may have missed.
const ORIGINALS_GRACE: Duration = Duration::from_secs(30);
/// How long the maker of a cluster looks for the original, which may be electing a leader.
const MAKERS_PATIENCE: Duration = Duration::from_secs(10);
/// A server's client outlasts a rehearsal, and a disaster too.
const VERDICT_LIFE: Duration = Duration::from_secs(600);

/// Asks any node where its cluster came from, and which of these addresses aren't its nodes'. `None` if it wasn't filled.
#[derive(Serialize, Deserialize)]
pub struct WhichOrigin(Vec<Arc<str>>);
rpc!(WhichOrigin, "ledger.origin", Members, Option<Origin>);

#[derive(Serialize, Deserialize)]
pub struct Origin {
    /// The cluster's first ledger.
    founding: LedgerId,
    ledger: LedgerId,
    predecessors: BTreeSet<LedgerId>,
    others: Vec<Arc<str>>,
    is_rehearsal: bool,
}

impl WhichOrigin {
    /// `founding` is from the node's certificate.
    pub fn answer(self, founding: u64, ledger: &Ledger) -> Option<Origin> {
        (founding != 0).then(|| {
            let mut others = self.0;
            others.retain(|address| ledger.map().nodes.iter().all(|node| node.spec.address != *address));
            Origin {
                founding: LedgerId(founding),
                ledger: ledger.id(),
                predecessors: ledger.lineage().predecessors.clone(),
                others,
                is_rehearsal: ledger.mirroring().is_rehearsal,
            }
        })
    }
}

type Verdict = tokio::sync::Mutex<Option<(Instant, Result<()>)>>;

#[derive(Default)]
pub(crate) struct Rehearsals {
    verdicts: Mutex<BTreeMap<Arc<str>, Arc<Verdict>>>,
    /// When the client began to wait for an original.
    waiting_since: OnceLock<Instant>,
}

/// What is at an address that a filled cluster doesn't know.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Sighting {
    /// One of its own nodes, under another address.
    Same,
    Other,
    /// A disaster leaves this, and so does a restart.
    NoLeader,
    Original,
}

impl Rehearsals {
    /// Fails as `Unavailable` if `node` belongs to a rehearsal, so that it is passed over like one that is down.
    pub async fn check(&self, client: &LedgerClient, node: &Endpoint) -> Result<()> {
        let known = self.verdicts.lock().entry(node.address.clone()).or_default().clone();
        let mut known = known.lock().await;
        if let Some((_, verdict)) = known.as_ref().filter(|(since, _)| since.elapsed() < VERDICT_LIFE) {
            return verdict.clone();
        }
        let verdict = self.find_original(client, node).await?.map_or(Ok(()), |original| {
            let refusal = error!(
                Unavailable,
                "{} is passed over, since its cluster is a rehearsal beside the one at {original}; if it has replaced that, \
                 stop the old nodes and run `cairn mirror push --take-over`, or name only the new ones in the credential's `nodes`",
                node.address
            );
            tracing::warn!("{refusal}");
            Err(refusal)
        });
        known.insert((Instant::now(), verdict)).1.clone()
    }

    /// An address of the cluster that `node`'s was filled from, unless that is lost.
    async fn find_original(&self, client: &LedgerClient, node: &Endpoint) -> Result<Option<Arc<str>>> {
        let seeds = client.seeds().into_iter().map(|seed| seed.address).filter(|it| *it != node.address);
        let (env, question) = (client.env(), WhichOrigin(seeds.collect()));
        let filled = match env.call(node, &question).await {
            Ok(Some(filled)) => filled,
            Err(error) if error.is(ErrorKind::Unavailable) || error.code == ErrorCode::WrongCluster => {
                return Err(error);
            }
            // Any other refusal meets the caller's own request too.
            Ok(None) | Err(_) => return Ok(None),
        };
        let is_new =
            ![filled.founding, filled.ledger].into_iter().any(|ledger| client.seen().has_used(ledger));
        loop {
            let looks = Vec::from_iter(
                filled.others.iter().map(|address| look_at(env, address.clone(), &filled, node)),
            );
            match join_all(looks).await.into_iter().max() {
                Some((Sighting::Original, address)) => return Ok(Some(address)),
                Some((Sighting::Other | Sighting::NoLeader, address)) if filled.is_rehearsal => {
                    return Ok(Some(address));
                }
                Some((Sighting::NoLeader, address)) if is_new => {
                    if self.waiting_since.get_or_init(Instant::now).elapsed() >= ORIGINALS_GRACE {
                        tracing::warn!(
                            "turning to {}, whose cluster was filled from a mirror, since no other answers at {address}; \
                             take the addresses of the cluster that isn't meant out of `nodes` in the credential",
                            node.address
                        );
                        return Ok(None);
                    }
                }
                _ => return Ok(None),
            }
            sleep(PATIENCE / 6).await;
        }
    }
}

impl LedgerClient {
    /// Whether any node that it knows has a leader. A cluster that is made from the mirror is then a rehearsal.
    pub async fn finds_leader(&self, mirrors_owner: LedgerId) -> bool {
        let ask = async |node: Endpoint| {
            while self.env().call(&node, &WhoLeads).await?.is_none() {
                sleep(PATIENCE / 6).await;
            }
            let origin = self.env().call(&node, &WhichOrigin(Vec::new())).await.ok().flatten();
            cairn_core::ensure!(
                origin.is_none_or(|it| !it.is_rehearsal || it.ledger == mirrors_owner),
                Unavailable,
                "it is a rehearsal itself"
            );
            Result::<_>::Ok(())
        };
        let members = self
            .known_map()
            .into_iter()
            .flat_map(|map| Vec::from_iter(map.members().map(|it| it.endpoint())));
        let asking = Vec::from_iter(self.seeds().into_iter().chain(members).map(|node| Box::pin(ask(node))));
        !asking.is_empty()
            && timeout(MAKERS_PATIENCE, select_ok(asking)).await.is_ok_and(|found| found.is_ok())
    }

    /// Whether the cluster was made from a mirror. The nodes' certificates say so, which outlast any loss of the ledger.
    pub async fn was_made_for_fill(&self) -> Result<bool> {
        let ask = async |node: Endpoint| self.env().call(&node, &WhichOrigin(Vec::new())).await;
        let asking = Vec::from_iter(self.map().await?.members().map(|node| Box::pin(ask(node.endpoint()))));
        Ok(!asking.is_empty() && select_ok(asking).await?.0.is_some())
    }
}

/// `node` is one of the `filled` cluster's.
async fn look_at(env: &Env, address: Arc<str>, filled: &Origin, node: &Endpoint) -> (Sighting, Arc<str>) {
    let other = Endpoint { address, node: None };
    let look = async {
        let is_earlier =
            |it: &Origin| it.founding != filled.founding && filled.predecessors.contains(&it.founding);
        match env.call(&other, &WhichOrigin(Vec::new())).await {
            Ok(Some(origin)) if origin.founding == filled.founding => Sighting::Same,
            Ok(Some(origin)) if !is_earlier(&origin) => Sighting::Other,
            _ if follows_stranger(env, &other, node).await == Some(true) => Sighting::Original,
            _ => Sighting::NoLeader,
        }
    };
    (timeout(PATIENCE, look).await.unwrap_or(Sighting::NoLeader), other.address)
}

/// Whether `other` has a leader that is no member of `node`'s cluster. It may itself be one, under another address.
async fn follows_stranger(env: &Env, other: &Endpoint, node: &Endpoint) -> Option<bool> {
    let leader = env.call(other, &WhoLeads).await.ok()??;
    Some(!env.call(node, &WhichOrigin(vec![leader.address])).await.ok()??.others.is_empty())
}
