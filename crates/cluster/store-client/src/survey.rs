//! Counting the shards of objects.

use std::{collections::BTreeMap, iter::repeat_n};

use cairn_core::{
    Code, Error, ErrorKind, GroupId, NodeId, ObjectId, ObjectRef, Position, Result, ensure, error,
};
use cairn_ledger::{ClusterMap, Group, Node, NodeCondition, PackCondition, Replica, waits::Purpose};
use futures::future::join_all;
use tokio::time::sleep;

use super::{Objects, objects::endpoint};
use crate::{
    ShardHeader,
    messages::{AwaitSweep, Held, MAX_BATCH, Survey},
};

/// How an object's slots stand. Those not counted here are known to be empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Redundancy {
    pub code: Code,
    pub sound: usize,
    /// The sound shards on nodes that the ledger has marked up.
    pub in_reach: usize,
    /// Shards with a damaged block. Their nodes are mending them, and serve the other blocks.
    pub rotten: usize,
    /// Those of the `rotten` that are whole, on disks that are being retired.
    pub leaving: usize,
    /// Slots whose nodes didn't answer.
    pub silent: usize,
    /// The header of one of its shards.
    pub header: Option<ShardHeader>,
}

impl Redundancy {
    /// For the caller, whom the nodes have just answered.
    pub fn condition(&self) -> PackCondition {
        self.condition_with(self.sound)
    }

    /// For everybody. A node that the ledger has marked down may answer one caller and not the next.
    pub fn condition_for_all(&self) -> PackCondition {
        self.condition_with(self.in_reach)
    }

    fn condition_with(&self, whole: usize) -> PackCondition {
        let slots = repeat_n(NodeCondition::Whole, whole)
            .chain(repeat_n(NodeCondition::Incomplete, self.rotten))
            .chain(repeat_n(NodeCondition::Down, self.silent + self.sound - whole));
        PackCondition::of(self.code.data, slots)
    }

    pub fn is_readable(&self) -> bool {
        self.condition() == PackCondition::Readable
    }

    pub fn is_complete(&self) -> bool {
        self.sound == self.code.width()
    }

    /// How many more shards it could bear to lose.
    pub fn spares(&self) -> usize {
        self.sound.saturating_sub(self.code.data.into())
    }

    /// Whether it has lost shards, and one more failure may lose it.
    pub fn is_in_peril(&self) -> bool {
        self.sound <= self.code.data.into() && !self.is_complete()
    }

    /// Whether it has lost shards, and only silent nodes could make up the number. They may have lost theirs too.
    pub fn may_be_gone(&self) -> bool {
        let whole = self.sound + self.leaving;
        whole < self.code.data.into() && whole + self.silent < self.code.width()
    }

    /// Whether too few shards are left, whatever the silent nodes hold.
    pub fn is_gone(&self) -> bool {
        self.condition() == PackCondition::Lost
    }
}

/// What the nodes that answered hold.
type Answers = BTreeMap<NodeId, BTreeMap<ObjectId, Held>>;

impl Objects {
    /// Asks the nodes what they hold of each object. With `verify` they read every shard in full first, and
    /// start to mend those that are damaged.
    pub async fn count_shards(&self, objects: &[ObjectRef], verify: bool) -> Result<Vec<Redundancy>> {
        let objects: Vec<_> = objects.iter().map(|object| (object.id, object.group)).collect();
        self.survey(&objects, verify).await
    }

    /// [`Self::count_shards`] for objects whose lengths aren't known, as the ledger lists them.
    pub async fn survey(&self, objects: &[(ObjectId, GroupId)], verify: bool) -> Result<Vec<Redundancy>> {
        let mut counts = Vec::with_capacity(objects.len());
        for page in objects.chunks(MAX_BATCH) {
            let mut map =
                self.map_with(page.iter().map(|(_, group)| *group).max().unwrap_or_default()).await?;
            loop {
                let answers = self.ask_holders(&map, page, verify).await?;
                let group = |id: GroupId| &map.groups[id.0 as usize];
                let tally: Vec<_> =
                    page.iter().map(|&(id, at)| count(&map, id, group(at), &answers)).collect();
                // A shard that was moving may have been missed on both its nodes.
                if !tally.iter().all(Redundancy::is_complete) {
                    let newest = self.ledger.refresh_map().await?;
                    if page.iter().any(|&(_, at)| newest.group(at) != Some(group(at))) {
                        map = newest;
                        continue;
                    }
                }
                break counts.extend(tally);
            }
        }
        Ok(counts)
    }

    /// What one node holds of each object.
    pub async fn survey_node(&self, node: &Node, survey: &Survey) -> Result<Vec<Option<Held>>> {
        let held = self.env.call(&node.endpoint(), survey).await?;
        ensure!(
            held.len() == survey.objects.len(),
            Unavailable,
            "the answer of node {} is cut short",
            node.id
        );
        Ok(held)
    }

    /// Waits until each node that is up has removed what was garbage at `position`. Returns those that have failed
    /// to, and why. They go on trying, as silent nodes do when they return.
    pub async fn wait_swept(&self, position: Position, replica: &Replica) -> Vec<(NodeId, Error)> {
        let nodes: Vec<_> = replica.read().map().storage_nodes().filter(|node| node.up).cloned().collect();
        let sweeps = nodes.into_iter().map(async |node| {
            let sweep = async { self.env.call(&node.endpoint(), &AwaitSweep(position)).await };
            let swept = replica.wait_on(node.id, Purpose::Collection("remove retired packs"), sweep).await;
            Some((node.id, swept.err()?))
        });
        join_all(sweeps).await.into_iter().flatten().collect()
    }

    async fn ask_holders(
        &self,
        map: &ClusterMap,
        page: &[(ObjectId, GroupId)],
        verify: bool,
    ) -> Result<Answers> {
        let mut by_node: BTreeMap<NodeId, Vec<ObjectId>> = BTreeMap::new();
        for &(id, group) in page {
            for node in map.groups[group.0 as usize].slots.iter().flat_map(|slot| slot.holders()) {
                by_node.entry(node).or_default().push(id);
            }
        }
        let ask = |(node, objects)| async move {
            if map.is_gone(node) {
                return Ok((node, BTreeMap::new()));
            }
            let (to, survey) = (endpoint(map, node)?, Survey { objects, verify, is_final: false });
            let given_up = async {
                match self.survey_patience {
                    Some(patience) => sleep(patience).await,
                    None => self.ledger.until_down(node).await,
                }
            };
            let held = tokio::select! {
                biased;
                held = self.env.call(&to, &survey) => held?,
                () = given_up => return Err(error!(Unavailable, "node {node} doesn't answer")),
            };
            Ok((node, held.into_iter().flatten().map(|held| (held.header.object.id, held)).collect()))
        };
        let replies: Vec<Result<_>> = join_all(by_node.into_iter().map(ask)).await;
        for error in replies.iter().filter_map(|reply| reply.as_ref().err()) {
            ensure!(!error.is(ErrorKind::Denied), Denied, "{error}");
        }
        Ok(replies.into_iter().flatten().collect())
    }
}

fn count(map: &ClusterMap, id: ObjectId, group: &Group, answers: &Answers) -> Redundancy {
    let mut tally = Redundancy {
        code: group.code(),
        sound: 0,
        in_reach: 0,
        rotten: 0,
        leaving: 0,
        silent: 0,
        header: None,
    };
    for (index, slot) in (0..).zip(&group.slots) {
        let held_by = |node| answers.get(&node)?.get(&id).filter(|held| held.header.belongs(group, index));
        let best = slot.holders().filter_map(held_by).min_by_key(|held| held.rotten);
        let up = slot.holders().filter(|&node| map.is_up(node));
        tally.in_reach += usize::from(up.filter_map(held_by).any(|held| !held.rotten));
        tally.header = tally.header.or(best.map(|held| held.header));
        match best {
            Some(Held { rotten: false, .. }) => tally.sound += 1,
            _ if slot.holders().any(|node| !answers.contains_key(&node)) => tally.silent += 1,
            Some(held) => {
                tally.rotten += 1;
                tally.leaving += usize::from(held.is_leaving);
            }
            None => {}
        }
    }
    tally
}
