//! Running one node as this process.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    fs,
    os::unix::process::CommandExt,
    path::Path,
    process::Command,
    sync::{Arc, OnceLock},
    time::Duration,
};

use cairn_core::{Context, Error, ErrorKind, HostId, Result, error};
use cairn_env::{Env, OsRuntime};
use cairn_ledger::Replica;
use cairn_net::{Server, TcpNetwork};
use cairn_node::{Config, Entrance, Node};
use futures::FutureExt;
use tokio::signal::unix::{SignalKind, signal};

use super::{
    disks,
    metrics::Metrics,
    milestone::MilestoneFile,
    settings::{self, NodeSettings},
};
use crate::{known_nodes::KnownNodes, output, settings_file::Address};

/// A node that was just killed keeps its lock and ports until the kernel has ended its writes.
const TAKEOVER_ATTEMPTS: u32 = 100;
const TAKEOVER_PAUSE: Duration = Duration::from_millis(50);

/// Serves until told to stop. A voter then takes its leave of the others, and for the rest, stopping is the same as a crash.
pub async fn run(dir: &Path) -> Result<()> {
    let stop = stop_signal()?;
    let settings = NodeSettings::load(dir)?;
    let _lock = lock(dir).await?;
    let listen = settings.listen.as_ref().unwrap_or(&settings.address);
    let server = take_over(async || Server::bind(&listen.0, &settings.identity).await).await?;

    let network = TcpNetwork::new(&settings.identity)?;
    let (server, env) = (server.beside(&network), Env::new(OsRuntime::current(), network));
    let id = settings.id()?;
    let known = KnownNodes(dir.join(settings::KNOWN_NODES_FILE));
    let seeds = known.before(settings.nodes.iter().map(Address::endpoint).collect());
    let mut config = Config::new(id, settings.spec(), seeds);
    config.founding = settings.identity.founding()?.unwrap_or_default();
    let milestones = MilestoneFile::claim(dir, config.founding);
    config.ledger.seen = milestones.read();
    let _following = disks::configure(&env, dir, &settings, &mut config);
    config.buckets = Some(Arc::new(crate::buckets::RealBuckets));
    config.store.capacity_bytes = settings.capacity.map(|capacity| capacity.0);
    config.store.scrub_period = settings.scrub_period()?.unwrap_or(config.store.scrub_period);
    if let Some(rate) = settings.repair_rate {
        config.store.repair_bytes_per_second = rate.0;
    }
    // This switch takes a small store down a large one's paths: a split index, a catalog on the voters alone, and a log that
    // is often replaced by a saved state. It is off because a small store would only pay for that, with more requests and
    // fewer copies of its catalog. Turn it on in a test that can't wait for a hundred million chunks. See `journal/one-checker.md`.
    if std::env::var_os("CAIRN_ACT_LARGE").is_some_and(|value| value == "1") {
        tracing::warn!("CAIRN_ACT_LARGE is set, which is only for tests");
        (config.splits_index_fully, config.ledger.snapshots_on_every_node) = (true, 0);
        config.ledger.log_bytes = 128 << 10;
    }
    tracing::info!(node = settings.name, %id, %listen, version = env!("CARGO_PKG_VERSION"), "starting");
    let entrance = Entrance::new();
    let replica = Arc::new(OnceLock::new());
    let server = server.preferring({
        let replica = replica.clone();
        move || replica.get().map(hosts_at_work).unwrap_or_default()
    });
    let _serving = env.spawn(server.serve(entrance.clone()));
    let mut stop = std::pin::pin!(stop);
    let node = tokio::select! {
        node = Node::start(env.clone(), settings::data_disk(dir)?, config) => node?,
        () = &mut stop => return Ok(()),
    };
    replica.get_or_init(|| node.replica().clone());
    let metrics = Arc::new(Metrics::new(node.clone(), settings.metrics_token.as_deref()));
    let _exporting = match &settings.metrics {
        Some(address) => Some(env.spawn(metrics.clone().export(address).await?)),
        None => None,
    };
    let _trimming = env.spawn(crate::allocator::keep_trimming(env.clone()));
    entrance.open(metrics);
    tokio::select! {
        ended = node.clone().run() => match ended? {},
        never = keep_known(&node, &known) => match never {},
        never = node.caught_up().then(|()| milestones.follow(&env, &node)) => match never {},
        () = node.succeeded() => return Err(start_again()),
        () = stop.then(|()| node.leave()) => tracing::info!("stopping"),
    }
    Ok(())
}

fn hosts_at_work(replica: &Replica) -> BTreeSet<HostId> {
    replica
        .read()
        .writers()
        .filter(|writer| writer.closed.is_none())
        .map(|writer| writer.owner.host())
        .collect()
}

async fn keep_known(node: &Node, known: &KnownNodes) -> Infallible {
    let mut version = 0;
    loop {
        let map = node.map_after(version).await;
        known.save(&map, None);
        version = map.version;
    }
}

/// Replaces this process with a fresh one, so that nothing of the old ledger stays in memory. It returns only if
/// that fails.
fn start_again() -> Error {
    tracing::warn!("starting again, with another ledger");
    let mut arguments = std::env::args_os();
    // Unlike its path, this names the running program even after an upgrade.
    let cause =
        Command::new("/proc/self/exe").arg0(arguments.next().unwrap_or_default()).args(arguments).exec();
    error!(Io, "can't start again ({cause}); start this node by hand")
}

/// Keeps other nodes out of the folder while the file stays open.
pub async fn lock(dir: &Path) -> Result<fs::File> {
    let name = output::path(dir);
    let folder = fs::File::open(dir).context(|| &name)?;
    take_over(async || folder.try_lock().map_err(|_| error!(Io, "a node is running in {name} already")))
        .await?;
    Ok(folder)
}

async fn take_over<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    for _ in 1..TAKEOVER_ATTEMPTS {
        match attempt().await {
            Err(error) if error.is(ErrorKind::Io) => tokio::time::sleep(TAKEOVER_PAUSE).await,
            settled => return settled,
        }
    }
    attempt().await
}

/// Ends at SIGTERM, SIGINT or a hang-up that isn't ignored. From this call on, none kills the process.
pub fn stop_signal() -> Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut hang_up = (!cairn_sys::ignores_hangups()).then(|| signal(SignalKind::hangup())).transpose()?;
    Ok(async move {
        tokio::select! {
            Some(()) = async { hang_up.as_mut()?.recv().await } => tracing::warn!("stopping at a hang-up (SIGHUP)"),
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
