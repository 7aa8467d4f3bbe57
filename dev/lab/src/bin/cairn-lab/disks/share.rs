//! One node's share of a large fleet's window and of a mass restore, on modelled disks.
//!
//! Real hosts can't supply that on one machine. So the lab sends the first node of a real cluster just the shards that are its
//! own, and reads each back.

use std::{
    cell::{Cell, RefCell},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cairn_core::{ObjectId, ObjectKind, ObjectRef, SourceId};
use cairn_env::Endpoint;
use cairn_format::pack::TARGET_BYTES;
use cairn_lab::{
    fleet::noise,
    harness::{ClusterSpec, LocalCluster},
    parallel,
    spindle::{FileSystem, Spindle, Work},
};
use cairn_ledger::Intent;
use cairn_ledger_client::Lease;
use cairn_store_client::{
    ShardHeader,
    messages::{Piece, Put, Read},
};
use futures::future::{try_join_all, try_join3};
use tokio::time::sleep;

use super::{SEQUENTIAL_BYTES_A_SECOND, list_disks, modelled};

const HOSTS: usize = 48;
/// A mean backup of the target's worst hour, with 300 MB.
const FULL_PACKS: u32 = 36;
/// A restore's 88 MiB in flight, over 40 nodes.
const CUSTOMERS_READS: usize = 2;
/// The customer begins this much later, and reads for a shorter time than that, as beside a restore of hours.
const CUSTOMERS_DELAY: Duration = Duration::from_secs(12);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterSpec,
    #[arg(long, default_value_t = 12)]
    disks: usize,
    /// Make the disks this many times as slow, so that the processors aren't the limit
    #[arg(long, default_value_t = 1)]
    slowdown: u32,
    /// Shards on their way to the node. When the whole fleet starts at once, there are 2,300
    #[arg(long, default_value_t = 1000)]
    writes: usize,
    /// The pace of all hosts together. The worst hour in five minutes is 575 [default: as fast as the node takes them]
    #[arg(long)]
    megabytes_a_second: Option<f64>,
    /// What the window writes
    #[arg(long, default_value_t = 3000)]
    megabytes: u64,
    /// What is stored first, untimed
    #[arg(long, default_value_t = 1200)]
    stored_megabytes: u64,
    /// Restore that beside the window, with this many reads in flight. Half the fleet has 360 for each disk
    #[arg(long, default_value_t = 0)]
    reads: usize,
    /// Binaries that take turns [default: the one beside this program]
    #[arg(long, value_delimiter = ',')]
    cairn: Vec<PathBuf>,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// The folder to work below
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
}

struct Host {
    lease: Lease,
    node: Endpoint,
    /// That of its last shard.
    header: Cell<ShardHeader>,
}

struct Fleet {
    hosts: Vec<Host>,
    customer: Host,
    noise: Bytes,
}

/// The shards that were moved, and the seconds that each took.
type Moved = Vec<(ShardHeader, f64)>;

impl Host {
    async fn open(cluster: &LocalCluster, number: usize) -> Result<Self> {
        let ledger = crate::index::connect(&cluster.host(&format!("host{number}"))?.config)?.ledger;
        let lease =
            Lease::open_backup(&ledger, ledger.env().random(), SourceId::default(), Intent::default())
                .await?;
        let map = ledger.map().await?;
        let node = map.named(cluster.node_name(0)).context("the map lacks the first node")?;
        let group = &lease.opened().grant.as_ref().context("the backup has no groups")?.wide;
        let slot = group.slot_of(node.id).context("the code must be as wide as the cluster")? as u8;
        let object = ObjectRef { id: ObjectId::new(lease.writer(), 0), group: group.id, len: 0 };
        let (ledger, kind, code) = (map.ledger, ObjectKind::Pack, group.code());
        let header = ShardHeader { ledger, object, kind, code, slot, is_closed: false }.into();
        Ok(Self { node: Endpoint { address: node.spec.address.clone(), node: Some(node.id) }, lease, header })
    }

    /// Full packs, and then a backup's last pack, its trees, its delta and its record.
    fn next_shard(&self) -> ShardHeader {
        let mut header = self.header.get();
        header.object.id.0 += 1;
        header.object.len = match fastrand::u32(..FULL_PACKS + 4) {
            0 => fastrand::u32(1..TARGET_BYTES as u32),
            1 => 1_000_000,
            2 => 150_000,
            3 => 4_000,
            _ => TARGET_BYTES as u32,
        };
        self.header.set(header);
        header
    }
}

impl Fleet {
    fn payload(&self, header: ShardHeader) -> Bytes {
        self.noise.slice(header.object.id.0 as usize % 999_983..).slice(..header.payload_len() as usize)
    }

    /// No host grants any patience, as none does that keeps its two cores busy.
    async fn write(&self, at_once: usize, megabytes: u64, megabytes_a_second: Option<f64>) -> Result<Moved> {
        let (began, sent) = (Instant::now(), Cell::new(0.0));
        let lane = async |host: &Host| {
            let mut moved = Vec::new();
            while sent.get() < megabytes as f64 {
                let header = host.next_shard();
                sent.set(sent.get() + f64::from(header.payload_len()) / 1e6);
                let due = Duration::from_secs_f64(megabytes_a_second.map_or(0.0, |pace| sent.get() / pace));
                sleep(due.saturating_sub(began.elapsed())).await;
                let (env, node, payload) =
                    (host.lease.ledger().env().clone(), host.node.clone(), self.payload(header));
                let put = Put {
                    header,
                    staged: 0,
                    trees_from: None,
                    staged_digest: None,
                    patience: Duration::ZERO,
                    abandoned_bytes: 0,
                };
                let asked = Instant::now();
                tokio::spawn(async move { env.call_bulk(&node, &put, header.frame(&payload)).await })
                    .await??;
                moved.push((header, asked.elapsed().as_secs_f64()));
            }
            anyhow::Ok(moved)
        };
        Ok(try_join_all(self.hosts.iter().cycle().take(at_once).map(lane)).await?.concat())
    }

    /// Takes from `shards` until none is left.
    async fn read(&self, hosts: &[Host], at_once: usize, shards: &RefCell<Moved>) -> Result<Moved> {
        let lane = async |host: &Host| {
            let mut moved = Vec::new();
            while let Some((header, _)) = { shards.borrow_mut().pop() } {
                let piece = Piece {
                    object: header.object,
                    slot: header.slot,
                    ranges: (0..header.payload_len()).into(),
                };
                let asked = Instant::now();
                let (_, read) =
                    host.lease.ledger().env().call_bulk(&host.node, &Read(vec![piece]), Bytes::new()).await?;
                ensure!(read == self.payload(header), "{header} came back wrong");
                moved.push((header, asked.elapsed().as_secs_f64()));
            }
            Ok(moved)
        };
        Ok(try_join_all(hosts.iter().cycle().take(at_once).map(lane)).await?.concat())
    }
}

pub fn run(args: &Args) -> Result<()> {
    let binaries = if args.cairn.is_empty() { vec![crate::cairn_binary()?] } else { args.cairn.clone() };
    (0..args.rounds).flat_map(|_| &binaries).try_for_each(|binary| measure(args, binary))
}

fn measure(args: &Args, binary: &Path) -> Result<()> {
    let make = |_: &()| Spindle::new(&args.dir, 8 << 30, FileSystem::Ext4);
    let mut disks = parallel::map(&vec![(); args.disks], parallel::cores(), make)?;
    disks.iter_mut().for_each(|disk| disk.slowdown = args.slowdown);
    let mut cluster = LocalCluster::start_in(&args.dir, binary, args.cluster.clone())?;
    cluster.kill_all()?;
    list_disks(&cluster, 0, &disks)?;
    cluster.reopen()?;
    cluster.admin().wait_healthy()?;
    let runtime = tokio::runtime::Runtime::new()?;
    let open = |number| runtime.block_on(Host::open(&cluster, number));
    let hosts = (0..HOSTS).map(open).collect::<Result<_>>()?;
    let fleet = Fleet { hosts, customer: open(HOSTS)?, noise: noise(1, 2 * TARGET_BYTES).into() };
    let stored = RefCell::new(runtime.block_on(fleet.write(HOSTS, args.stored_megabytes, None))?);
    fastrand::shuffle(&mut stored.borrow_mut());
    disks.iter().try_for_each(Spindle::evict_files)?;

    println!("{}", binary.display());
    let processor = cluster.node_cpu(0);
    let ((written, mass, customers), work) = modelled(&disks, &mut || {
        let window = timed("window", fleet.write(args.writes, args.megabytes, args.megabytes_a_second));
        let customer = async {
            if args.reads == 0 {
                return Ok(Vec::new());
            }
            sleep(CUSTOMERS_DELAY).await;
            timed("customer", fleet.read(std::slice::from_ref(&fleet.customer), CUSTOMERS_READS, &stored))
                .await
        };
        runtime.block_on(try_join3(
            window,
            timed("mass restore", fleet.read(&fleet.hosts, args.reads, &stored)),
            customer,
        ))
    })?;
    let (Work { seeks, flushes, head_seconds, seconds, .. }, bytes) =
        (work, bytes_of(&written) + bytes_of(&mass) + bytes_of(&customers));
    println!(
        "  {:.0}% of the heads' time moves data, and they are {:.0}% busy; {seeks} seeks, {flushes} flushes; {:.2} processor s a GB of shards",
        100.0 * bytes * f64::from(args.slowdown) / SEQUENTIAL_BYTES_A_SECOND / head_seconds,
        100.0 * head_seconds / seconds / args.disks as f64,
        (cluster.node_cpu(0) - processor).as_secs_f64() * 1e9 / bytes,
    );
    runtime.block_on(fleet.read(&fleet.hosts, HOSTS, &written.into())).map(drop)
}

fn bytes_of(moved: &Moved) -> f64 {
    moved.iter().map(|(header, _)| f64::from(header.payload_len())).sum()
}

async fn timed(what: &str, work: impl Future<Output = Result<Moved>>) -> Result<Moved> {
    let (began, mut moved) = (Instant::now(), work.await?);
    moved.sort_by(|a, b| a.1.total_cmp(&b.1));
    if !moved.is_empty() {
        let [median, worst] = [50, 99].map(|percent| moved[moved.len() * percent / 100].1 * 1e3);
        let rate = bytes_of(&moved) / 1e6 / began.elapsed().as_secs_f64();
        println!(
            "  {what}: {rate:.1} MB/s; a shard takes {median:.0} ms, and {worst:.0} at the 99th percentile"
        );
    }
    Ok(moved)
}
