use std::{collections::BTreeSet, ops::Range, time::Duration};

use cairn_core::{
    ChunkId, Entry, HostId, IdRange, NodeId, ObjectId, ObjectKind, Result, SegmentRef, SourceId,
};
use cairn_format::pack::PackBuilder;
use cairn_index::{Answer, Lookups, Union, write_delta};
use cairn_ledger::{Batch, Command, Outcome, Role};
use cairn_ledger_client::Lease;
use cairn_reader::Cluster;
use cairn_sim::{Blueprint, TestCluster, World};
use cairn_store_client::ObjectWriter;
use cairn_world::Process;

pub const SECOND: Duration = Duration::from_secs(1);

/// Runs a test on a new cluster of six nodes, under a few seeds.
pub fn on_cluster(test: impl AsyncFn(&TestCluster)) {
    for seed in 0..3 {
        World::run(seed, async |world| test(&TestCluster::start(&world, Blueprint::new(6)).await).await);
    }
}

pub fn id_of(number: u32) -> ChunkId {
    ChunkId(blake3::hash(&number.to_le_bytes()).into())
}

pub fn ids(numbers: Range<u32>) -> Vec<ChunkId> {
    numbers.map(id_of).collect()
}

/// An open writer, in a process of its own.
pub struct Writer {
    pub process: Process,
    pub cluster: Cluster,
    pub lease: Lease,
    pub objects: ObjectWriter,
}

impl Writer {
    pub async fn backup(cluster: &TestCluster, host: &str) -> Self {
        let (process, connection) = cluster.enrol(host).await.connect();
        Self::open(process, connection, Role::Backup { source: SourceId(1) }).await
    }

    pub async fn job(cluster: &TestCluster) -> Self {
        let process =
            cluster.world.start(&format!("job{}", cluster.world.dice().roll()), cairn_core::Principal::Admin);
        let seeds = cluster.machines().iter().map(|machine| machine.process.endpoint()).collect();
        Self::open(process.clone(), Cluster::connect(process.env(), seeds), Role::Maintenance).await
    }

    async fn open(process: Process, cluster: Cluster, role: Role) -> Self {
        let lease = Lease::open(&cluster.ledger, role).await.unwrap();
        Self { process, objects: ObjectWriter::new(&cluster.objects, &lease, None), cluster, lease }
    }

    /// Stores one pack, in which each chunk is its own number.
    pub async fn pack(&self, numbers: Range<u32>) -> Vec<Entry> {
        let mut builder = PackBuilder::default();
        numbers.for_each(|number| builder.push(id_of(number), &number.to_le_bytes(), HostId(0)));
        let (len, pack) = (builder.len(), builder.finish());
        pack.entries(self.objects.put(ObjectKind::Pack, len, |id| pack.encode(id)).await.unwrap()).collect()
    }

    pub async fn commit(&self, pack_of: &[Entry], segment: SegmentRef) {
        let batch =
            Batch { packs: Vec::from_iter(pack_of.first().map(|e| e.place.pack)), segments: vec![segment] };
        self.submit(Command::Checkpoint { writer: self.lease.writer(), batch, acknowledge: None }).await;
    }

    /// Stores and commits one pack and its delta.
    pub async fn store(&self, numbers: Range<u32>) -> Vec<Entry> {
        let entries = self.pack(numbers).await;
        self.commit(&entries, write_delta(&self.objects, entries.clone()).await.unwrap()).await;
        entries
    }

    pub async fn submit(&self, command: Command) -> Outcome {
        self.cluster.ledger.submit(command).await.unwrap()
    }

    pub async fn lookup(&self, numbers: Range<u32>, claim: bool) -> Lookups {
        self.cluster
            .index
            .lookup(self.lease.writer(), self.lease.epoch().unwrap(), &ids(numbers), claim)
            .await
    }

    pub async fn assert_finds(&self, entries: &[Entry]) {
        let ids: Vec<_> = entries.iter().map(|entry| entry.chunk).collect();
        let lookups =
            self.cluster.index.lookup(self.lease.writer(), self.lease.epoch().unwrap(), &ids, false).await;
        assert!(lookups.answers.into_iter().eq(entries.iter().map(|entry| Answer::Present(entry.place))));
        self.assert_locates(entries).await;
    }

    pub async fn assert_locates(&self, entries: &[Entry]) {
        let ids: Vec<_> = entries.iter().map(|entry| entry.chunk).collect();
        let places = self.cluster.index.locate(self.cluster.ledger.position(), &ids).await.unwrap();
        assert!(places.into_iter().eq(entries.iter().map(|entry| vec![entry.place])));
    }

    /// Takes packs through the fence, as a collector would.
    pub async fn retire(&self, packs: impl IntoIterator<Item = ObjectId>) {
        let collector = self.lease.writer();
        let Outcome::Epoch(epoch) =
            self.submit(Command::Condemn { collector, victims: packs.into_iter().collect() }).await
        else {
            panic!("condemning begins an epoch")
        };
        self.submit(Command::Mark { collector, epoch }).await;
        self.submit(Command::Retire { collector, epoch, survivors: None }).await;
    }
}

/// Commits a pack and a delta for each of `deltas` runs of `each` numbers, by a writer that is then settled.
pub async fn populate(cluster: &TestCluster, first: u32, deltas: u32, each: u32) -> Vec<Entry> {
    let (job, mut entries) = (Writer::job(cluster).await, Vec::new());
    for delta in 0..deltas {
        entries.extend(job.store(first + delta * each..first + (delta + 1) * each).await);
    }
    job.lease.close().await.unwrap();
    entries
}

/// Every entry of the listed segments, those of retired packs too.
pub async fn union(cluster: &TestCluster) -> Result<Vec<Entry>> {
    let Cluster { ledger, objects, .. } = &cluster.admin;
    let lease = Lease::open(ledger, Role::Reader { snapshot: None }).await?;
    let mut union = Union::new(ledger, objects, &lease.pin(false).await?.segments, IdRange::ALL);
    let mut entries = Vec::new();
    while let Some(batch) = union.next().await? {
        entries.extend(batch);
    }
    Ok(entries)
}

pub fn set(entries: &[Entry]) -> Vec<Entry> {
    entries.iter().copied().collect::<BTreeSet<_>>().into_iter().collect()
}

pub fn segments(cluster: &TestCluster) -> Vec<SegmentRef> {
    cluster.ledger().segments().iter().copied().collect()
}

/// Waits until there is no delta, and the list has stood still for a while.
pub async fn until_consolidated(cluster: &TestCluster) {
    let is_still = async || {
        let before = segments(cluster);
        tokio::time::sleep(10 * SECOND).await;
        before.iter().all(|segment| segment.level > 0) && before == segments(cluster)
    };
    cluster.until("the index is consolidated", is_still).await;
}

/// The servers of an index that has one range, in the order in which they are asked.
pub fn servers(cluster: &TestCluster) -> Vec<NodeId> {
    cluster.ledger().map().index_servers(IdRange::ALL).iter().map(|node| node.id).collect()
}

pub fn calls(cluster: &TestCluster, method: &str) -> usize {
    cluster.world.net().calls().get(method).copied().unwrap_or(0)
}
