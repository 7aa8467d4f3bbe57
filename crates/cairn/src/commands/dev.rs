//! `cairn dev`

use std::path::PathBuf;

use cairn_core::Result;
use futures::{StreamExt, stream::FuturesUnordered};

use crate::{
    context::Context,
    exit::Exit,
    node::{
        founding::{Origin, Shape},
        local::LocalCluster,
        process::stop_signal,
    },
    output,
};

#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster's files are. A cluster that is there already is reopened
    #[arg(long)]
    dir: PathBuf,
    /// Existing folders for shards, one for each disk. They are dealt to the nodes in turn
    #[arg(long, value_name = "DIR,DIR,...", value_delimiter = ',')]
    disks: Vec<PathBuf>,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    origin: Origin,
}

pub async fn run(Args { dir, disks, shape, origin }: Args, context: &Context) -> Result<Exit> {
    let stop = stop_signal()?;
    let plan = || (shape.node_count(), shape.settings());
    let mut cluster = LocalCluster::start(&dir, &disks, plan, origin.read(context)).await?;
    let ended = tokio::select! {
        ended = watch(&mut cluster, &shape) => ended,
        () = stop => Ok(()),
    };
    cluster.stop().await;
    ended.map(|()| Exit::Complete)
}

/// Announces the cluster, and then each node that ends. It returns only if the cluster can't start.
async fn watch(cluster: &mut LocalCluster, shape: &Shape) -> Result<()> {
    let settings = cluster.ready().await?.map.settings;
    let count = cluster.nodes.len();
    if shape.over(&settings) != settings || shape.nodes.is_some_and(|asked| usize::from(asked) != count) {
        tracing::warn!(
            "this cluster exists already, so it keeps the nodes and settings that it was made with"
        );
    }
    let admin_file = output::path(&cluster.admin_file);
    output::print(&format!(
        "ready: {count} nodes, code {}; export CAIRN_CONFIG={admin_file}",
        settings.code
    ))?;
    let mut failures: FuturesUnordered<_> = cluster.nodes.iter_mut().map(|node| node.failure()).collect();
    while let Some(failure) = failures.next().await {
        tracing::warn!("{failure}");
    }
    std::future::pending().await
}
