//! Where a snapshot's files were cut into chunks.

use std::{fs, ops::Range};

use anyhow::Result;
use cairn_client::Cluster;
use cairn_credentials::credential::Credential;
use cairn_env::{Endpoint, Env, OsRuntime};
use cairn_lab::harness::Client;
use cairn_net::{Identity, TcpNetwork};
use cairn_snapshot::read::{Choice, Depth, Pinned, SnapshotPath, Step, Walk};

/// The bytes of each chunk of the file in the host's latest snapshot. Holes are left out.
#[tokio::main]
pub async fn chunks_of(host: &Client, path: &str) -> Result<Vec<Range<usize>>> {
    let (credential, table) =
        (Credential::load(&host.config)?, fs::read_to_string(&host.config)?.parse::<toml::Table>()?);
    let identity: Identity = table["identity"].clone().try_into()?;
    let addresses: Vec<String> = table["nodes"].clone().try_into()?;
    let seeds = addresses.into_iter().map(|address| Endpoint { address: address.into(), node: None });
    let cluster =
        Cluster::connect(Env::new(OsRuntime::current(), TcpNetwork::new(&identity)?), seeds.collect());
    let id = Choice::Latest.find(&cluster.ledger, None).await?;
    let pinned = Pinned::open(&cluster, id, |record| credential.keys_for(record)).await?;
    let mut walk =
        Walk::selected(&pinned.tree, &[SnapshotPath::parse(path.as_bytes())?], Depth::Content).await?;
    let (mut chunks, mut end) = (Vec::new(), 0);
    while let Some(step) = walk.next().await? {
        if let Step::Piece(region) = step {
            let start = end;
            end += region.len as usize;
            chunks.extend(region.chunk.map(|_| start..end));
        }
    }
    pinned.release().await;
    Ok(chunks)
}
