//! Checks of a store that counts as large: the nodes inspect its packs, in steps and shares.

use std::{cell::Cell, collections::BTreeMap};

use anyhow::Result;
use cairn_check::{Options, Plan, Report, check, check_in_steps};
use cairn_client::Cluster;
use cairn_core::{ChunkId, ErrorKind, ObjectId, SourceId, error};
use cairn_env::OsDisk;
use cairn_format::{keys::HostKeys, pack::PackBuilder};
use cairn_lab::{
    fleet::{noise, write},
    harness::{ClusterSpec, LocalCluster},
};
use cairn_ledger::{Batch, Command, Role};
use cairn_ledger_client::Lease;
use cairn_store_client::ObjectWriter;

use super::rogue::{Rogue, connect};

const HOSTS: u64 = 12;

struct Store {
    local: LocalCluster,
    admin: Cluster,
    keys: BTreeMap<String, HostKeys>,
    /// A check fails once it has asked for this many keys, which is one for each snapshot.
    keys_left: Cell<u64>,
}

impl Store {
    fn new() -> Result<Self> {
        let (local, mut keys) = (crate::start(ClusterSpec::nodes(3))?, BTreeMap::new());
        for number in 0..HOSTS {
            let name = format!("host{number}");
            let (host, source) = (local.host(&name)?, local.path(&name));
            write(&source.join("file"), &noise(number, 100_000))?;
            host.snapshot(&source)?;
            keys.insert(name, Rogue::new(&host)?.keys);
        }
        let admin = connect(&std::fs::read_to_string(&local.admin().config)?.parse()?)?;
        Ok(Self { local, admin, keys, keys_left: u64::MAX.into() })
    }

    /// Without a share, it is the check of a small store.
    async fn check(&self, share: Option<f64>, read_share: f64, resumes: bool) -> cairn_core::Result<Report> {
        let keys_of = |record: &cairn_format::snapshot::SnapshotRecord| {
            self.keys_left
                .set(self.keys_left.get().checked_sub(1).ok_or_else(|| error!(Invalid, "stopped"))?);
            Ok(self.keys[record.host.as_str()])
        };
        let (scratch, folder) =
            (OsDisk::at(self.local.path("scratch"))?, OsDisk::at(self.local.path("notes"))?);
        let options = Options { is_admin: true, read_share, keys_of: &keys_of, scratch };
        let Some(share) = share else { return check(&self.admin, options).await };
        let plan = Plan { share, resumes, few_packs: 0, packs_a_step: 2, folder, name: "check".into() };
        check_in_steps(&self.admin, options, plan).await
    }

    /// Commits a pack that no snapshot needs, with an entry for a chunk that it doesn't hold.
    async fn lie(&self) -> Result<ObjectId> {
        self.commit_garbage(&[0; 40], ChunkId([2; 32])).await
    }

    /// Its one chunk is called `[1; 32]` in the pack, and `indexed_as` in the index.
    async fn commit_garbage(&self, chunk: &[u8], indexed_as: ChunkId) -> Result<ObjectId> {
        let lease = Lease::open(&self.admin.ledger, Role::Backup { source: SourceId(1) }).await?;
        let (output, mut pack) =
            (ObjectWriter::new(&self.admin.objects, &lease, None), PackBuilder::default());
        pack.push(ChunkId([1; 32]), chunk, Default::default());
        let (stored, pack) = output.put_pack(pack).await?;
        let entries = pack.entries(stored).map(|entry| cairn_core::Entry { chunk: indexed_as, ..entry });
        let segments = vec![cairn_index::write_delta(&output, entries.collect()).await?];
        let batch = Batch { packs: vec![stored], segments };
        self.admin
            .ledger
            .submit(Command::Checkpoint { writer: lease.writer(), batch, acknowledge: None })
            .await?;
        lease.close().await?;
        self.local.admin().wait_settled().map(|_| stored.id)
    }
}

fn counts(report: &Report) -> [u64; 4] {
    assert!(report.is_clean());
    [report.snapshots, report.chunks, report.packs, report.bytes_read]
}

#[tokio::test(flavor = "multi_thread")]
async fn steps_and_shares_cover_what_one_check_does_and_an_interrupted_one_goes_on() -> Result<()> {
    let store = Store::new()?;
    for read_share in [0.0, 1.0] {
        let whole = counts(&store.check(None, read_share, false).await?);
        assert_eq!(counts(&store.check(Some(1.0), read_share, false).await?), whole);
        let mut sums = [0; 4];
        for _ in 0..3 {
            let share = counts(&store.check(Some(0.34), read_share, false).await?);
            sums = std::array::from_fn(|at| sums[at] + share[at]);
        }
        assert_eq!(sums, whole);
        assert_eq!(
            store.check(Some(0.34), read_share, false).await?.share.map(|[first, _]| first),
            Some(0.0)
        );

        store.keys_left.set(HOSTS - 1);
        assert!(
            store.check(Some(1.0), read_share, false).await.is_err_and(|error| error.is(ErrorKind::Invalid))
        );
        store.keys_left.set(HOSTS - 1);
        assert_eq!(counts(&store.check(Some(1.0), read_share, true).await?), whole);
        store.keys_left.set(u64::MAX);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lying_entry_and_a_lost_pack_get_past_the_nodes_to_the_report() -> Result<()> {
    let store = Store::new()?;
    let lie = store.lie().await?;
    let inspected = store.admin.ledger.ask(cairn_collect::Inspect(0..cairn_collect::PARTS)).await??;
    assert!(inspected.suspects == [lie] && inspected.cleared_packs >= HOSTS);
    let report = store.check(Some(1.0), 0.0, false).await?;
    assert_eq!(Vec::from_iter(report.bad_packs.iter().map(|bad| bad.pack)), [lie]);
    assert!(report.has_damage() && report.damaged_snapshots.is_empty());

    // A pack that is lost is left out of the inspection, and its snapshot must still be named.
    let lease = Lease::open(&store.admin.ledger, Role::Reader { snapshot: None }).await?;
    let (pack, _) = lease.pin(false).await?.packs.iter().next().expect("there are packs");
    store.admin.ledger.submit(Command::Reject(vec![pack])).await?;
    let report = store.check(Some(1.0), 0.0, false).await?;
    assert_eq!(Vec::from_iter(report.damaged_snapshots.iter().map(|hit| &*hit.host)), ["host0"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn reading_data_meets_rot_in_a_pack_that_no_snapshot_needs_and_does_not_reject_it() -> Result<()> {
    let (store, chunk) = (Store::new()?, noise(99, 60_000));
    let pack = store.commit_garbage(&chunk, ChunkId([1; 32])).await?;
    for node in 0..3 {
        assert!(super::checking::rot(store.local.node_dir(node), &chunk[100..116])? > 0);
    }
    let report = store.check(Some(1.0), 1.0, false).await?;
    assert_eq!(Vec::from_iter(report.bad_packs.iter().map(|bad| bad.pack)), [pack]);
    // The disks may only have failed to give it, so it counts again if they ever do.
    let lease = Lease::open(&store.admin.ledger, Role::Reader { snapshot: None }).await?;
    assert!(lease.pin(false).await?.packs.may_be_found(pack));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_check_that_came_to_its_end_is_not_resumed() -> Result<()> {
    let store = Store::new()?;
    let lease = Lease::open(&store.admin.ledger, Role::Reader { snapshot: None }).await?;
    let (pack, _) = lease.pin(false).await?.packs.iter().next().expect("there are packs");
    store.admin.ledger.submit(Command::Reject(vec![pack])).await?;
    assert!(store.check(Some(1.0), 0.0, false).await?.has_damage());
    assert_eq!(std::fs::read_dir(store.local.path("notes"))?.count(), 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_check_that_was_interrupted_before_a_loss_starts_over() -> Result<()> {
    let store = Store::new()?;
    store.keys_left.set(HOSTS - 1);
    assert!(store.check(Some(1.0), 0.0, false).await.is_err());
    store.keys_left.set(u64::MAX);
    let lease = Lease::open(&store.admin.ledger, Role::Reader { snapshot: None }).await?;
    let packs = lease.pin(false).await?.packs.iter().map(|(pack, _)| pack).collect();
    store.admin.ledger.submit(Command::Reject(packs)).await?;
    assert_eq!(store.check(Some(1.0), 0.0, true).await?.damaged_snapshots.len() as u64, HOSTS);
    Ok(())
}
