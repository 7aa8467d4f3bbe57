//! The transport alone: a caller and a server in this process, over loopback and TLS.

use std::{sync::Arc, time::Instant};

use anyhow::Result;
use bytes::Bytes;
use cairn_core::{HostId, NodeId, Principal};
use cairn_env::{Endpoint, Handler, Network, Payload};
use cairn_net::{Authority, Identity, Server, TcpNetwork};
use futures::future::{BoxFuture, try_join_all};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};

use crate::{percentile, spread};

const SHARD_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 5)]
    repeats: usize,
}

/// Answers `get` with a shard, and anything else with nothing.
struct Shelf(Bytes);

impl Handler for Shelf {
    fn handle(
        &self,
        _: Principal,
        method: &str,
        _: Payload,
    ) -> BoxFuture<'static, cairn_core::Result<Payload>> {
        let bulk = if method == "get" { self.0.clone() } else { Bytes::new() };
        Box::pin(async move { Ok(Payload { head: "ok".into(), bulk }) })
    }
}

struct Bench {
    host: Identity,
    server: Endpoint,
    shard: Bytes,
}

pub fn run(args: &Args) -> Result<()> {
    let runtime =
        || -> Result<Runtime> { Ok(Builder::new_multi_thread().worker_threads(2).enable_all().build()?) };
    let (serving, calling) = (runtime()?, runtime()?);
    let (authority, shard) = (Authority::from_seed(&[0; 32]), Bytes::from(vec![1; SHARD_BYTES]));
    let server =
        serving.block_on(Server::bind("127.0.0.1:0", &authority.issue(Principal::Node(NodeId(1)))))?;
    let endpoint = Endpoint { address: server.address()?.to_string().into(), node: None };
    serving.spawn(server.serve(Arc::new(Shelf(shard.clone()))));
    let host = authority.issue(Principal::Host { id: HostId(1), credential: 0 });
    let bench = Arc::new(Bench { host, server: endpoint, shard });

    let rounds = (0..args.repeats).map(|_| calling.block_on(calling.spawn(bench.clone().round()))?);
    let rounds = rounds.collect::<Result<Vec<_>>>()?;
    for (row, (name, _)) in rounds.first().into_iter().flatten().enumerate() {
        println!("{name:<48}{}", spread(&rounds.iter().map(|round| round[row].1).collect::<Vec<_>>()));
    }
    Ok(())
}

impl Bench {
    async fn round(self: Arc<Self>) -> Result<Vec<(&'static str, f64)>> {
        let network = TcpNetwork::new(&self.host)?;
        let gigabytes = (8 * 250 * SHARD_BYTES) as f64 / 1e9;
        let put = measure(try_join_all((0..8).map(|_| self.calls(&*network, "put", 250)))).await?;
        let get = measure(try_join_all((0..8).map(|_| self.calls(&*network, "get", 250)))).await?;
        let small = measure(try_join_all((0..32).map(|_| self.calls(&*network, "ask", 2000)))).await?;
        let fresh = measure(async {
            for _ in 0..500 {
                self.calls(&*TcpNetwork::new(&self.host)?, "ask", 1).await?;
            }
            Ok(())
        })
        .await?;
        let beside = tokio::select! {
            failed = try_join_all((0..8).map(|_| self.calls(&*network, "put", usize::MAX))) => failed?.concat(),
            seconds = self.calls(&*network, "ask", 1000) => seconds?,
        };
        Ok(vec![
            ("1 MiB writes, GB/s", gigabytes / put.seconds),
            ("1 MiB writes, CPU s per GB", put.cpu_seconds / gigabytes),
            ("1 MiB reads, GB/s", gigabytes / get.seconds),
            ("1 MiB reads, CPU s per GB", get.cpu_seconds / gigabytes),
            ("small calls, CPU us each", small.cpu_seconds * 1e6 / 64_000.0),
            ("new connection and one call, CPU ms", fresh.cpu_seconds * 1e3 / 500.0),
            ("small call beside writes, median ms", percentile(beside.iter().copied(), 0.5) * 1e3),
            ("small call beside writes, p99 ms", percentile(beside, 0.99) * 1e3),
        ])
    }

    /// Makes calls one after another, and returns the seconds that each took.
    async fn calls(&self, network: &dyn Network, method: &'static str, count: usize) -> Result<Vec<f64>> {
        let bulk = if method == "put" { self.shard.clone() } else { Bytes::new() };
        let request = Payload { head: Bytes::from_static(&[0; 64]), bulk };
        let mut seconds = Vec::new();
        for _ in 0..count {
            let began = Instant::now();
            let reply = network.call(&self.server, method, request.clone()).await?;
            anyhow::ensure!(reply.bulk.len() == usize::from(method == "get") * SHARD_BYTES, "a wrong reply");
            seconds.push(began.elapsed().as_secs_f64());
        }
        Ok(seconds)
    }
}

/// The CPU time is that of both ends.
struct Cost {
    seconds: f64,
    cpu_seconds: f64,
}

async fn measure<T>(work: impl Future<Output = Result<T>>) -> Result<Cost> {
    let cpu = || {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let (began, cpu_before) = (Instant::now(), cpu());
    work.await?;
    Ok(Cost { seconds: began.elapsed().as_secs_f64(), cpu_seconds: cpu() - cpu_before })
}
