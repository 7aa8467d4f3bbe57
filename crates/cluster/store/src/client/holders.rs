//! Having one of a pack's nodes do something with all its shards.

use std::time::Duration;

use cairn_core::{ErrorKind, ObjectRef, Result, ensure, error};
use cairn_env::Endpoint;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep};

use super::{Located, Objects, health::Awaited, objects::endpoint};

/// Once all nodes have been asked, a longer wait than this is the last.
pub(super) const LONGEST_PATIENCE: Duration = Duration::from_secs(60);

impl Objects {
    /// Asks a second node if the first fails or takes longer than `patience`, and a third after twice as long again.
    /// A reply of `reply_bytes` is also given its time to cross the link. `task` completes "no node can ... pack 7.1".
    pub async fn ask_a_holder<T, F: Future<Output = Result<T>>>(
        &self,
        pack: ObjectRef,
        mut patience: Duration,
        reply_bytes: Option<usize>,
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
            let awaited = reply_bytes.map(|bytes| self.health.await_from(node, bytes));
            tokio::select! {
                biased;
                answer = ask(endpoint(map, node)?) => answer.inspect(|_| awaited.into_iter().for_each(Awaited::note_answered)),
                () = self.ledger.until_down(node) => Err(error!(Unavailable, "node {node} is down")),
            }
        };
        let (mut asked, mut failure) =
            (FuturesUnordered::new(), error!(Unavailable, "none of its nodes is up"));
        loop {
            let node = untried.next();
            asked.extend(node.map(ask));
            let is_late = async {
                let began = Instant::now();
                sleep(patience).await;
                while reply_bytes
                    .is_some_and(|bytes| !self.health.may_hedge(node.as_slice(), began, 1, bytes))
                {
                    sleep(patience).await;
                }
            };
            tokio::select! {
                biased;
                answer = asked.next() => match answer {
                    Some(Err(error)) if !error.is(ErrorKind::Denied) => failure = error,
                    Some(answer) => return answer,
                    None => break,
                },
                () = is_late => {
                    if untried.len() == 0 && patience > LONGEST_PATIENCE {
                        break;
                    }
                    patience *= 2;
                }
                _ = self.ledger.until_slow(map, node) => {}
            }
        }
        // The next attempt may find other nodes up.
        self.ledger.refresh_map().await?;
        Err(error!(Unavailable, "no node can {task} pack {}: {failure}", pack.id))
    }
}
