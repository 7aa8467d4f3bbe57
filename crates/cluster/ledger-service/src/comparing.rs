//! Comparing replicas (rule 22). The leader commits a mark, and finds the digest that most voters have there. Each
//! node compares its own with that: before it deletes anything, and now and then besides.
//!
//! # Rule 22: Only a confirmed replica may delete
//!
//! A node deletes nothing until most voters have confirmed a digest of its replica, taken after it chose what to
//! delete. The leader's replica is confirmed in the same way before a collection uses its second mark. A worker uses
//! its own list of the live packs only if that list has the leader's digest.
//!
//! A digest has one sum for the placement and one for the catalog, and a node compares those that it has.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::{Position, Principal, Result, ensure, error};
use cairn_env::{Endpoint, rpc};
use cairn_ledger::{
    Command,
    digests::{Digest, Mark, Verdict, divergence},
    leader_rpc,
    messages::{Routed, ToLeader},
};
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::LedgerService;

/// How soon a difference is reported when no node has anything to delete.
const INTERVAL: Duration = Duration::from_secs(30);
/// How often every row is hashed, and not only those that have changed.
const WHOLE_INTERVAL: Duration = Duration::from_secs(1800);
/// Marks are spaced so that hashing takes about a twentieth of one core, within these bounds.
const REST_PER_HASH: u32 = 20;
const SHORTEST_REST: Duration = Duration::from_millis(100);
const LONGEST_REST: Duration = Duration::from_secs(30);
/// How long a voter may take to reach a mark and hash its state.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Asks for the voters' digest at a mark at this position or later.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Compare(Position);
leader_rpc!(Compare, "ledger.compare", Nodes, Agreed);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Agreed {
    position: Position,
    /// `None` if voters differ and no majority of them agrees. Then no replica can be trusted.
    digest: Option<Digest>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetDigest(Position);
rpc!(GetDigest, "ledger.digest", Nodes, Digest);

/// The leader's last comparison, and when the next may begin. Its lock makes many requests share one mark.
pub(crate) type LastComparison = tokio::sync::Mutex<Option<(Agreed, Instant)>>;

impl LedgerService {
    pub(crate) async fn keep_comparing(self: Arc<Self>) {
        self.caught_up().await;
        let digests = self.replica.digests();
        let mut wanted = digests.wanted.subscribe();
        // A position of one interval ago is most often covered by a mark that another node has asked for.
        let (mut earlier, mut due) = (self.replica.read().position(), Instant::now() + INTERVAL);
        let mut hashed_all = Instant::now();
        loop {
            if hashed_all.elapsed() > WHOLE_INTERVAL {
                digests.hash_all_again();
                hashed_all = Instant::now();
            }
            let last = *digests.verdict.borrow();
            let asked =
                async { *wanted.wait_for(|&at| at > last.position).await.expect("we hold the sender") };
            let mut from = tokio::select! {
                biased;
                () = sleep_until(due) => {
                    due = Instant::now() + INTERVAL;
                    let earlier = std::mem::replace(&mut earlier, self.replica.read().position());
                    if last.differs { Position(last.position.0 + 1) } else { earlier }
                }
                position = asked, if !last.differs => position,
            };
            while digests.verdict.borrow().position < from {
                let status = self.status();
                tokio::select! {
                    biased;
                    _ = self.raft.status().until(|now| now.leader != status.leader) => {}
                    compared = self.compare_own(&status.leader, &mut from) => if compared.is_err() {
                        sleep(RETRY_PAUSE).await;
                    }
                }
            }
        }
    }

    /// Moves `from` on if this replica didn't pass through the leader's last mark.
    async fn compare_own(&self, leader: &Option<Endpoint>, from: &mut Position) -> Result<()> {
        let no_leader = || error!(Unavailable, "the ledger has no leader");
        let request = ToLeader::new(Some(self.replica.read().id()), Compare(*from));
        let answer = self.env.call(leader.as_ref().ok_or_else(no_leader)?, &request).await?;
        let Routed::Served(Agreed { position, digest }) = answer else { return Err(no_leader()) };
        let own = self.hashed_mark(position).await.inspect_err(|_| *from = Position(position.0 + 1))?;
        let differs = !digest.is_some_and(|digest| own.agrees_with(&digest));
        if differs {
            tracing::error!(%position, "this node's copy of the ledger differs from the others'; it will delete nothing");
        }
        if differs && digest.is_some() {
            self.raft.distrust_part();
        }
        self.replica.report(|report| report.differs = differs);
        self.replica.digests().verdict.send_replace(Verdict { position, differs });
        Ok(())
    }

    /// Refuses a command that was planned on this replica or the peer's, if either is known to differ.
    pub(crate) fn check_no_divergence(&self, peer: Principal) -> Result<()> {
        let peer_differs = matches!(peer, Principal::Node(node)
            if self.liveness.lock().last_report(node).is_some_and(|report| report.differs));
        if peer_differs || self.replica.differs() { Err(divergence()) } else { Ok(()) }
    }

    async fn digest_at(&self, position: Position) -> Result<Digest> {
        let mark = self.hashed_mark(position).await?;
        ensure!(mark.has_catalog, Unavailable, "this node lacked the catalog at position {position}");
        Ok(mark.digest())
    }

    async fn hashed_mark(&self, position: Position) -> Result<Arc<Mark>> {
        self.replica.reach(position).await;
        let mark = self.replica.digests().mark_at(position);
        let mark = mark.ok_or_else(|| error!(NotFound, "this node has no digest for position {position}"))?;
        let hashed = mark.clone();
        self.env.blocking(move || hashed.digest()).await;
        Ok(mark)
    }

    pub(crate) async fn get_digest(self: Arc<Self>, _: Principal, request: GetDigest) -> Result<Digest> {
        self.digest_at(request.0).await
    }

    pub(crate) async fn compare(self: Arc<Self>, _: Principal, Compare(from): Compare) -> Result<Agreed> {
        let mut last = self.last_comparison.lock().await;
        match *last {
            Some((agreed, _)) if agreed.position >= from => return Ok(agreed),
            Some((_, rested)) => sleep_until(rested).await,
            None => {}
        }
        // Marks mustn't carry a ledger that has gone back in time past the position that would show it.
        self.raft.confirm().await?;
        ensure!(
            from.0 <= self.replica.read().position().0 + 1,
            Unavailable,
            "the leader is behind this node"
        );
        // A halted ledger refuses the command, and it is a mark all the same.
        let _ = self.propose(Principal::Node(self.settings.node), Command::MARK).await?;
        let position = self.replica.digests().last_mark();
        let began = Instant::now();
        self.digest_at(position).await?;
        let rest = (began.elapsed() * REST_PER_HASH).clamp(SHORTEST_REST, LONGEST_REST);
        let agreed = Agreed { position, digest: self.digest_of_most_voters(position).await? };
        *last = Some((agreed, began + rest));
        Ok(agreed)
    }

    async fn digest_of_most_voters(&self, position: Position) -> Result<Option<Digest>> {
        let voters = self.status().voters;
        let ask = |(&node, address): (_, &Arc<str>)| {
            let voter = Endpoint { address: address.clone(), node: Some(node) };
            async move {
                if node == self.settings.node {
                    return self.digest_at(position).await.ok();
                }
                timeout(PATIENCE, self.env.call(&voter, &GetDigest(position))).await.ok()?.ok()
            }
        };
        let mut answers: FuturesUnordered<_> = voters.current.iter().map(ask).collect();
        let mut counts: BTreeMap<Digest, usize> = BTreeMap::new();
        while let Some(answer) = answers.next().await {
            let Some(digest) = answer else { continue };
            let count = counts.entry(digest).or_default();
            *count += 1;
            if *count > voters.current.len() / 2 {
                return Ok(Some(digest));
            }
        }
        ensure!(counts.len() > 1, Unavailable, "too few voters have given their digests");
        Ok(None)
    }
}
