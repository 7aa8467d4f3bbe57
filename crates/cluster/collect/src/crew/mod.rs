//! Marking, spread over the nodes.
//!
//! A coordinator enlists a [`Crew`]. Each member owns a stretch of the id space, and keeps a [`Share`]: the
//! trees it has visited and the chunks marked there. The coordinator has all members perform one [`Step`] at
//! a time; during a step they send each other [`Parcel`]s. A share is soft state, and every message names the
//! exact share that it is for. So when a member restarts, the run fails. It never goes on with fewer marks.
//! The next run may [`resume`] from a bookmark instead of starting over.

mod blame;
mod bookmark;
mod join;
mod memory;
mod muster;
mod pace;
mod parts;
mod records;
mod resume;
mod share;
mod stint;
mod walk;
mod worker;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_client::Cluster;
use cairn_core::{
    Context, ErrorKind, IdRange, LedgerId, NodeId, ObjectId, Result, WriterId, ensure, envelope,
};
use cairn_env::{Endpoint, Env, Rpc, wire};
use cairn_ledger::View;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::Instant;

use self::{
    bookmark::{BookmarkId, Kept},
    worker::{Address, Deliver, Enlist, Perform, SendAhead},
};
pub(crate) use self::{
    join::{Join, Slice, Stretch},
    pace::{GiveWay, is_nearly_full},
    records::{FlatEntry, FlatPlace},
    share::{PAGE_RECORDS, Parcel, Share, Wave},
    stint::{ENDLESS, Stint},
    worker::Worker,
};

/// Every member sends to every other, so beyond this parcels get too small to be worth their messages.
const MAX_MEMBERS: usize = 128;
/// From this many index entries on, each member gets several ranges to join at once.
const LARGE_INDEX_ENTRIES: u64 = 1 << 20;
/// Enough to ride out a dropped connection. A member that is gone for longer has lost its share anyway.
const CALL_ATTEMPTS: u32 = 3;

/// Work that every member does on its own share.
pub(crate) trait Step: Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: &'static str;
    type Report: Serialize + DeserializeOwned + Send;

    fn run(self, share: Arc<Share>) -> impl Future<Output = Result<Self::Report>> + Send;
}

#[derive(Clone, Serialize, Deserialize)]
struct Member {
    node: NodeId,
    endpoint: Endpoint,
    address: Address,
}

/// Who the members are, and which ids each owns.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Roster {
    members: Vec<Member>,
    range_bits: u8,
}

impl Roster {
    fn new(mut members: Vec<Member>, view: &View) -> Result<Self> {
        ensure!(!members.is_empty(), Unavailable, "no node is ready to mark; see `cairn status`");
        members.truncate(MAX_MEMBERS);
        let entries: u64 = view.segments.iter().map(|segment| u64::from(segment.entries)).sum();
        let ranges = members.len() * if entries < LARGE_INDEX_ENTRIES { 1 } else { 4 };
        Ok(Self { members, range_bits: ranges.next_power_of_two().ilog2() as u8 })
    }

    /// The member that owns the ids with this prefix.
    pub fn owner(&self, prefix: u64) -> usize {
        ((prefix >> 32 >> (32 - self.range_bits)) as usize * self.members.len()) >> self.range_bits
    }

    /// The member that reads this pack's trees, and tallies it.
    pub fn keeper(&self, pack: ObjectId) -> usize {
        (pack.writer().0 + u64::from(pack.sequence())) as usize % self.members.len()
    }

    /// An empty parcel for each member.
    pub fn parcels(&self) -> Vec<Parcel> {
        self.members.iter().map(|_| Parcel::default()).collect()
    }

    /// Returns once each member has taken in its parcel.
    pub async fn deliver(&self, env: &Env, parcels: Vec<Parcel>) -> Result<()> {
        let addressed = self.members.iter().zip(parcels).filter(|(_, parcel)| !parcel.is_empty());
        let deliveries = addressed.map(|(member, parcel)| async move {
            let bulk = env.compute(move || envelope::encode(&parcel)).await;
            member.call(env, &Deliver { to: member.address, number: env.random() }, bulk.into()).await
        });
        try_join_all(deliveries).await.map(drop)
    }
}

impl Member {
    async fn perform<S: Step>(&self, env: &Env, number: u64, step: Bytes) -> Result<S::Report> {
        let (ahead, (offset, last)) = parts::cut(step);
        for (offset, part) in ahead {
            self.call(env, &SendAhead { to: self.address, number, offset }, part).await?;
        }
        wire::decode(
            &self.call(env, &Perform::<S>::new(self.address, number, offset), last).await?,
            S::METHOD,
        )
    }

    async fn call<R: Rpc>(&self, env: &Env, request: &R, bulk: Bytes) -> Result<Bytes> {
        let mut attempts = 1;
        loop {
            match env.call_bulk(&self.endpoint, request, bulk.clone()).await {
                Err(error) if error.is(ErrorKind::Unavailable) && attempts < CALL_ATTEMPTS => attempts += 1,
                reply => return reply.map(|(_, bulk)| bulk).context(|| format!("node {}", self.node)),
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

impl Step for Roster {
    const METHOD: &'static str = "collect.roster";
    type Report = ();

    async fn run(self, share: Arc<Share>) -> Result<()> {
        share.learn_roster(self);
        Ok(())
    }
}

/// The coordinator's handle on one run. The members drop their shares when the run's writer closes.
pub(crate) struct Crew {
    env: Env,
    ledger: LedgerId,
    run: WriterId,
    roster: Roster,
    steps_taken: u64,
    /// The newest that every member has.
    bookmark: Option<BookmarkId>,
    formed: Instant,
    /// By the crews whose bookmark this one loaded.
    worked_before: Duration,
}

impl Crew {
    /// Enlists the nodes that answer. With `trace` they remember who refers to what, for [`Crew::blame`].
    pub async fn enlist(cluster: &Cluster, run: WriterId, view: &View, trace: bool) -> Result<Self> {
        let (members, _) = Self::call_up(cluster, run, trace).await?;
        Self::form(cluster, run, Roster::new(members, view)?).await
    }

    /// The nodes that answer come always in the same order, so that a member owns the trees that it remembers.
    async fn call_up(
        cluster: &Cluster,
        run: WriterId,
        trace: bool,
    ) -> Result<(Vec<Member>, BTreeMap<NodeId, Kept>)> {
        let (env, map) = (&cluster.env, cluster.ledger.refresh_map().await?);
        let answers = map.members().filter(|node| node.up).map(|node| async move {
            let (address, kept) = env.call(&node.endpoint(), &Enlist { run, trace }).await.ok()?;
            Some((Member { node: node.id, endpoint: node.endpoint(), address }, (node.id, kept)))
        });
        Ok(join_all(answers).await.into_iter().flatten().unzip())
    }

    async fn form(cluster: &Cluster, run: WriterId, roster: Roster) -> Result<Self> {
        let (env, ledger) = (cluster.env.clone(), cluster.ledger.map().await?.ledger);
        let mut crew = Self {
            env,
            ledger,
            run,
            roster: roster.clone(),
            steps_taken: 0,
            bookmark: None,
            formed: Instant::now(),
            worked_before: Duration::ZERO,
        };
        crew.perform(&roster).await?;
        Ok(crew)
    }

    /// The whole id space, cut so that each stretch has one owner.
    pub fn stretches(&self) -> Vec<Stretch> {
        IdRange::ALL.split(self.roster.range_bits).map(Stretch::from).collect()
    }

    pub fn size(&self) -> usize {
        self.roster.members.len()
    }

    /// Returns every member's report. All the parcels of the step have then arrived.
    pub async fn perform<S: Step>(&mut self, step: &S) -> Result<Vec<S::Report>> {
        self.steps_taken += 1;
        let (env, number, bulk) = (&self.env, self.steps_taken, &Bytes::from(wire::encode(step)));
        let reports = self.roster.members.iter().map(|member| member.perform::<S>(env, number, bulk.clone()));
        try_join_all(reports).await
    }
}
