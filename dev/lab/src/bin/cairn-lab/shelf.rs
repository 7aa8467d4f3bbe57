//! The disks of six nodes under the writes of many backups, with no network, ledger or client in the way.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use cairn_core::{Code, GroupId, LedgerId, ObjectId, ObjectKind, ObjectRef, WriterId, error};
use cairn_env::{Endpoint, Env, Network, OsDisk, OsRuntime, Payload};
use cairn_lab::fleet::noise;
use cairn_store::{SMALL_OBJECT_BYTES, ShardHeader, Shelf};
use futures::{
    StreamExt, TryStreamExt,
    future::{BoxFuture, try_join_all},
    stream,
};

const NODES: usize = 6;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 2000)]
    backups: u64,
    #[arg(long, default_value_t = 300)]
    at_once: usize,
    /// The size of each backup's one pack. A segment and a snapshot record follow it
    #[arg(long, default_value_t = 200_000)]
    pack_bytes: u32,
    /// The folder to work below
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
}

pub struct NoNetwork;

impl Network for NoNetwork {
    fn call(
        &self,
        _: &Endpoint,
        method: &'static str,
        _: Payload,
    ) -> BoxFuture<'static, cairn_core::Result<Payload>> {
        Box::pin(async move { Err(error!(Invalid, "a shelf has no reason to call {method}")) })
    }
}

pub fn run(args: &Args) -> Result<()> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(NODES).build()?.block_on(measure(args))
}

async fn measure(args: &Args) -> Result<()> {
    let (env, folder) =
        (Env::new(OsRuntime::current(), Arc::new(NoNetwork)), tempfile::tempdir_in(&args.dir)?);
    let open = async |node: usize| {
        anyhow::Ok(Shelf::open(&env, OsDisk::at(folder.path().join(node.to_string()))?).await?)
    };
    let shelves = try_join_all((0..NODES).map(open)).await?;
    let content: Arc<[u8]> = noise(1, args.pack_bytes.max(4096) as usize).into();

    let (began, cpu_before) = (Instant::now(), cpu());
    let start =
        |writer| env.spawn(back_up(shelves.clone(), WriterId(writer), args.pack_bytes, content.clone()));
    let latencies: Vec<f64> =
        stream::iter(0..args.backups).map(start).buffer_unordered(args.at_once).try_collect().await?;
    let (seconds, cpu_used) = (began.elapsed().as_secs_f64(), cpu() - cpu_before);
    drop(shelves);

    let began = Instant::now();
    let shelves = try_join_all((0..NODES).map(open)).await?;
    let (restart, began) = (began.elapsed(), Instant::now());
    try_join_all(shelves.iter().map(|shelf| {
        let ids = shelf.list(.., usize::MAX).into_iter().map(|header| header.object.id);
        shelf.remove(ids.filter(|id| id.writer().0 % 5 == 0).collect())
    }))
    .await?;
    println!(
        "{:.0} backups/s, {:.0} us of CPU each, p99 {:.0} ms; restart {restart:.0?}; removing a fifth {:.0?}",
        args.backups as f64 / seconds,
        cpu_used.as_micros() as f64 / args.backups as f64,
        crate::percentile(latencies, 0.99) * 1000.0,
        began.elapsed()
    );
    Ok(())
}

/// Writes what one backup would, and gives the seconds that took.
async fn back_up(
    shelves: Vec<Arc<Shelf>>,
    writer: WriterId,
    pack_bytes: u32,
    content: Arc<[u8]>,
) -> Result<f64> {
    let began = Instant::now();
    let objects =
        [(ObjectKind::Pack, pack_bytes), (ObjectKind::Segment, 2000), (ObjectKind::SnapshotRecord, 300)];
    for (sequence, (kind, len)) in (0..).zip(objects) {
        let code = Code { data: if len as usize <= SMALL_OBJECT_BYTES { 1 } else { 4 }, parity: 2 };
        let object = ObjectRef { id: ObjectId::new(writer, sequence), group: GroupId(code.data.into()), len };
        try_join_all((0..code.width()).map(|slot| {
            let header =
                ShardHeader { ledger: LedgerId(1), object, kind, code, slot: slot as u8, is_closed: false };
            let body = header.frame(&content[..header.payload_len() as usize]);
            shelves[(writer.0 as usize + slot) % NODES].put(header, body)
        }))
        .await?;
    }
    Ok(began.elapsed().as_secs_f64())
}

fn cpu() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
