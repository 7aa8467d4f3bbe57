//! A host that runs code of its own in place of `cairn backup`.

use std::os::unix::ffi::OsStrExt;

use anyhow::Result;
use cairn_client::{Cluster, Offer, Options, Session};
use cairn_core::{HostId, SourceId};
use cairn_env::{Endpoint, Env, OsRuntime};
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::HostKeys,
    pack::PackBuilder,
    snapshot::Details,
    tree::{Content, DirectoryBuilder, Entry, Kind, Time},
};
use cairn_lab::harness::Client;
use cairn_ledger::{Batch, Command, Role};
use cairn_ledger_client::Lease;
use cairn_net::{Identity, TcpNetwork};
use cairn_store_client::ObjectWriter;

pub struct Rogue {
    pub keys: HostKeys,
    credential: toml::Table,
    /// What the next snapshot uploads.
    pub chunks: Vec<Chunk>,
    /// Puts them all in one pack, trees and data alike, as a backup did below level 5.
    pub mixes_pack: bool,
}

impl Rogue {
    pub fn new(host: &Client) -> Result<Self> {
        let credential: toml::Table = std::fs::read_to_string(&host.config)?.parse()?;
        let keys = *cairn_credentials::credential::Credential::load(&host.config)?.keyring()?;
        Ok(Self { keys, credential, chunks: Vec::new(), mixes_pack: false })
    }

    /// A listing of the entries as given, valid or not.
    pub fn folder(&mut self, entries: impl IntoIterator<Item = Entry>) -> ChunkRef {
        let mut builder = DirectoryBuilder::default();
        entries.into_iter().for_each(|entry| builder.push(&self.keys, entry, &mut self.chunks));
        builder.finish(&self.keys, &mut self.chunks)
    }

    pub fn commit(&mut self, root: ChunkRef) -> Result<()> {
        self.commit_after(root, || Ok(()))
    }

    /// Runs `meanwhile` when the chunks are stored, but not yet in the index.
    pub fn commit_after(&mut self, root: ChunkRef, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        // With one thread, `meanwhile` also keeps the session from answering a contested claim.
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let cluster = connect(&self.credential)?;
            let paths = vec![b"/".to_vec()];
            let (source, count, mut meanwhile) =
                (self.keys.source(&paths), self.chunks.len(), Some(meanwhile));
            let mut pause = || meanwhile.take().map_or(Ok(()), |meanwhile| meanwhile());
            let mut pack = PackBuilder::default();
            for chunk in std::mem::take(&mut self.chunks) {
                let mut stored = Vec::new();
                chunk.seal_into(&mut stored)?;
                pack.push(chunk.id(), &stored, HostId(0));
                self.chunks.extend(Chunk::open(&self.keys, &chunk.reference, &stored));
            }
            // A session refuses to send a chunk that doesn't open. It finds the others stored.
            if self.chunks.len() < count || self.mixes_pack {
                publish(&cluster, source, pack, &mut pause).await?;
            }
            let session = Session::open(&cluster, self.keys, Options::new(source)).await?;
            session.store(self.chunks.drain(..).map(Offer::from).collect()).await?;
            session.flush().await?;
            pause()?;
            session
                .commit(&Details { root, paths, tags: Vec::new(), files: 0, bytes: 0, flawed_files: 0 })
                .await?;
            Ok(())
        })
    }
}

async fn publish(
    cluster: &Cluster,
    source: SourceId,
    pack: PackBuilder,
    before_commit: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let lease = Lease::open(&cluster.ledger, Role::Backup { source }).await?;
    let output = ObjectWriter::new(&cluster.objects, &lease, None);
    let (stored, pack) = output.put_pack(pack).await?;
    before_commit()?;
    let segments = vec![cairn_index::write_delta(&output, pack.entries(stored).collect()).await?];
    let batch = Batch { packs: vec![stored], segments };
    cluster.ledger.submit(Command::Checkpoint { writer: lease.writer(), batch, acknowledge: None }).await?;
    Ok(lease.close().await?)
}

/// A client of the libraries, on the runtime that the caller is in.
pub fn connect(credential: &toml::Table) -> Result<Cluster> {
    let identity: Identity = credential["identity"].clone().try_into()?;
    let addresses: Vec<String> = credential["nodes"].clone().try_into()?;
    let seeds = addresses.into_iter().map(|address| Endpoint { address: address.into(), node: None });
    Ok(Cluster::connect(Env::new(OsRuntime::current(), TcpNetwork::new(&identity)?), seeds.collect()))
}

pub fn entry(name: &str, kind: Kind) -> Entry {
    Entry {
        name: name.into(),
        kind,
        permissions: 0o755,
        uid: 0,
        gid: 0,
        mtime: Time::default(),
        xattrs: Vec::new(),
        hard_link: None,
        stamp: None,
    }
}

pub fn file(name: &str) -> Entry {
    entry(name, Kind::File(Content::Inline(b"planted".to_vec())))
}

pub fn symlink(name: &str, target: &std::path::Path) -> Entry {
    entry(name, Kind::Symlink(target.as_os_str().as_bytes().to_vec()))
}
