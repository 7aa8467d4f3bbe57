//! A host that runs code of its own in place of `cairn backup`.

use std::os::unix::ffi::OsStrExt;

use anyhow::Result;
use cairn_client::{Cluster, Offer, Options, Session};
use cairn_env::{Endpoint, Env, OsRuntime};
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::HostKeys,
    snapshot::Details,
    tree::{Content, DirectoryBuilder, Entry, Kind, Time},
};
use cairn_lab::harness::Client;
use cairn_net::{Identity, TcpNetwork};

pub struct Rogue {
    pub keys: HostKeys,
    credential: toml::Table,
    /// What the next snapshot uploads.
    pub chunks: Vec<Chunk>,
}

impl Rogue {
    pub fn new(host: &Client) -> Result<Self> {
        let credential: toml::Table = std::fs::read_to_string(&host.config)?.parse()?;
        let keys = *cairn_credentials::credential::Credential::load(&host.config)?.keyring()?;
        Ok(Self { keys, credential, chunks: Vec::new() })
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
            let session = Session::open(&cluster, self.keys, Options::new(self.keys.source(&paths))).await?;
            session.store(self.chunks.drain(..).map(Offer::from).collect()).await?;
            session.flush().await?;
            meanwhile()?;
            session
                .commit(&Details { root, paths, tags: Vec::new(), files: 0, bytes: 0, flawed_files: 0 })
                .await?;
            Ok(())
        })
    }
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
