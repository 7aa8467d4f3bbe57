//! Having one of a pack's nodes do something with all its shards.

use std::time::Duration;

use cairn_core::{ErrorKind, ObjectRef, Result, ensure, error};
use cairn_env::Endpoint;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::timeout;

use super::{Located, Objects, objects::endpoint};

/// Once all nodes have been asked, a longer wait than this is the last.
pub(super) const LONGEST_PATIENCE: Duration = Duration::from_secs(60);

impl Objects {
    /// Asks a second node if the first fails or takes longer than `patience`, and a third after twice as long again.
    /// With `has_bulk_reply`, no node is late while bytes arrive, since a second reply would only share their link.
    /// `task` completes "no node can ... pack 7.1".
    pub async fn ask_a_holder<T, F: Future<Output = Result<T>>>(
        &self,
        pack: ObjectRef,
        mut patience: Duration,
        has_bulk_reply: bool,
        task: &str,
        ask: impl Fn(Endpoint) -> F,
    ) -> Result<T> {
        let map = self.map_with(pack.group).await?;
        let at = Located::new(&map, pack);
        ensure!(!at.group.is_dissolved(), NotFound, "object {} has been collected", pack.id);
        // All hosts ask in this order, so they find the node that knows already.
        let slots = self.preference(at, &[]).into_iter();
        let holders = slots.flat_map(|slot| at.group.slots[usize::from(slot)].holders());
        let mut untried = holders.filter(|&node| map.is_up(node)).collect::<Vec<_>>().into_iter();
        let (ask, map) = (&ask, &map);
        let ask = |node| async move {
            tokio::select! {
                biased;
                answer = ask(endpoint(map, node)?) => answer,
                () = self.ledger.until_down(node) => Err(error!(Unavailable, "node {node} is down")),
            }
        };
        let (mut asked, mut failure) =
            (FuturesUnordered::new(), error!(Unavailable, "none of its nodes is up"));
        loop {
            let node = untried.next();
            asked.extend(node.map(ask));
            let waiting = async {
                loop {
                    let arrived = self.env.intake().bytes;
                    let answer = timeout(patience, asked.next()).await;
                    if answer.is_ok() || !has_bulk_reply || self.env.intake().bytes == arrived {
                        return answer;
                    }
                }
            };
            let answer = tokio::select! {
                biased;
                answer = waiting => answer,
                _ = self.ledger.until_verdict(map, node) => continue,
            };
            match answer {
                Ok(Some(Err(error))) if !error.is(ErrorKind::Denied) => failure = error,
                Ok(Some(answer)) => return answer,
                Ok(None) => break,
                Err(_) if untried.len() == 0 && patience > LONGEST_PATIENCE => break,
                Err(_) => patience *= 2,
            }
        }
        // The next attempt may find other nodes up.
        self.ledger.refresh_map().await?;
        Err(error!(Unavailable, "no node can {task} pack {}: {failure}", pack.id))
    }
}
