//! Bytes that this build doesn't know. They are forged unless the cluster lets hosts write a later level.

use std::fs;

use anyhow::Result;
use cairn_client::{ChunkReader, Cluster};
use cairn_core::{ChunkId, ErrorKind, Level, ObjectId, ObjectKind, ObjectRef, SourceId, envelope::checksum};
use cairn_env::OsDisk;
use cairn_format::{chunk::Chunk, pack::PackBuilder};
use cairn_lab::harness::{Client, ClusterSpec};
use cairn_ledger::{Batch, Command, Role};
use cairn_ledger_client::Lease;
use cairn_store_client::ObjectWriter;
use serde_json::json;

use crate::reading::rogue::{self, Rogue};

fn connect(client: &Client) -> Result<Cluster> {
    rogue::connect(&fs::read_to_string(&client.config)?.parse()?)
}

/// A client that has been told that hosts may write the next level.
async fn connect_outdated(client: &Client) -> Result<Cluster> {
    let cluster = connect(client)?;
    let mut map = (*cluster.ledger.map().await?).clone();
    (map.version, map.client_level) = (u64::MAX, Level(Level::NEWEST.0 + 1));
    cluster.ledger.learn_map(map);
    Ok(cluster)
}

/// Commits a pack of one chunk, under a header of the given version.
async fn publish(host: &Client, id: ChunkId, stored: &[u8], header_version: u8) -> Result<ObjectRef> {
    let cluster = connect(host)?;
    let lease = Lease::open(&cluster.ledger, Role::Backup { source: SourceId(1) }).await?;
    let (objects, mut pack) = (ObjectWriter::new(&cluster.objects, &lease, None), PackBuilder::default());
    pack.push(id, stored, Default::default());
    let (len, pack) = (pack.len(), pack.finish());
    let encode = |id: ObjectId| {
        let mut parts = pack.encode(id);
        let mut header = parts.remove(1).to_vec();
        let sum_at = header.len() - 8;
        header[4] = header_version;
        let sum = checksum(&header[..sum_at]).to_le_bytes();
        header[sum_at..][..4].copy_from_slice(&sum);
        parts.push(header.into());
        parts
    };
    let object = objects.put(ObjectKind::Pack, len, encode).await?;
    let segment = cairn_index::write_delta(&objects, pack.entries(object).collect()).await?;
    let batch = Batch { packs: vec![object], segments: vec![segment] };
    cluster.ledger.submit(Command::Checkpoint { writer: lease.writer(), batch, acknowledge: None }).await?;
    lease.close().await?;
    Ok(object)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unknown_chunk_flag_is_blamed_only_if_no_host_may_write_it() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, writer, reuser) = (cluster.admin(), cluster.host("writer")?, cluster.host("reuser")?);
    let mut reusing = Rogue::new(&reuser)?;
    let keys = reusing.keys;
    let (chunk, mut stored) = (Chunk::data(&keys, vec![7; 5000].into()), Vec::new());
    chunk.seal_into(&mut stored)?;
    stored[0] |= 0x80;
    publish(&writer, chunk.id(), &stored, 1).await?;
    let extent = cairn_format::tree::Extent { len: 5000, chunk: Some(chunk.reference) };
    let root = reusing.folder([rogue::entry("file", cairn_format::tree::Kind::File(Some(extent).into()))]);
    tokio::task::spawn_blocking(move || reusing.commit(root)).await??;

    let outdated = connect_outdated(admin).await?;
    let position = outdated.ledger.ask(cairn_ledger::queries::GetPosition).await?;
    let read = ChunkReader::new(&outdated, position).read(&keys, &[chunk.reference]).await;
    assert_eq!(read.err().map(|error| error.kind), Some(ErrorKind::Newer));
    let scratch = OsDisk::at(cluster.path("scratch"))?;
    let options = cairn_check::Options { is_admin: true, read_share: 1.0, keys_of: &|_| Ok(keys), scratch };
    assert_eq!(
        cairn_check::check(&outdated, options).await.err().map(|error| error.kind),
        Some(ErrorKind::Newer)
    );
    assert_eq!(admin.json(&["status"])?["lost_packs"], 0);

    let report = admin.run(&["check", "--read-data", "--json"])?.json()?;
    assert_eq!(report["bad_packs"][0]["published_by"], json!(["writer"]), "{report}");
    assert_eq!(admin.json(&["status"])?["lost_packs"], 1);
    Ok(())
}

/// Salvage, repair and recovery pass over a pack that is `Corrupt`, and stop at one that is `Newer`.
#[tokio::test(flavor = "multi_thread")]
async fn a_later_pack_header_is_damage_only_if_no_host_may_write_it() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let pack = publish(&cluster.host("writer")?, ChunkId([1; 32]), b"chunk", 200).await?;
    let (current, outdated) = (connect(cluster.admin())?, connect_outdated(cluster.admin()).await?);
    assert_eq!(current.objects.read_pack_header(pack).await.unwrap_err().kind, ErrorKind::Corrupt);
    assert_eq!(outdated.objects.read_pack_header(pack).await.unwrap_err().kind, ErrorKind::Newer);
    Ok(())
}
