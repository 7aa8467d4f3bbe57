//! A host that backs up and restores [`Tree`]s through the real [`passes`] and [`ChunkReader`].

use std::{collections::BTreeSet, future::pending, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_client::{
    ChunkReader, Cluster, Offer, Options, Origin, Reread, Wants,
    passes::{self, Attempt},
};
use cairn_core::{ChunkId, Principal, Result, SnapshotId, Timestamp};
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::{HostKeys, Key},
    series::{Comparison, Doubt},
    snapshot::{Details, Private, Public},
    tree::Extent,
};
use cairn_ledger::{Intent, Role};
use cairn_ledger_client::Lease;
use cairn_world::{Drive, Process};
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{TestCluster, Tree, Twins, tree::parent_of};

const ADMIN_KEY: Key = Key([7; 32]);

/// How to run one backup.
#[derive(Clone, Debug)]
pub struct Backup {
    pub tree: Tree,
    /// How long the source takes to yield each folder.
    pub folder_time: Duration,
    pub checkpoint_interval: Duration,
    pub limit_bytes_per_second: Option<u64>,
    /// Whether to wait after each folder until it is stored. See [`Host::stored_chunks`].
    pub flushes: bool,
    /// Whether each flush also stores a chunk that is never offered again, like a file that is soon deleted. Without
    /// it, a later pass or another host stores the same chunks, and hides the loss of an acknowledged pack.
    pub has_strays: bool,
    pub verify_reuse: bool,
    /// Makes it an import.
    pub date: Option<Timestamp>,
    /// Makes its snapshot one that expires nothing.
    pub doubt: Option<Doubt>,
    /// A stream can be read only once.
    pub is_stream: bool,
}

impl From<Tree> for Backup {
    fn from(tree: Tree) -> Self {
        let checkpoint_interval = Options::DEFAULT_CHECKPOINT_INTERVAL;
        Self {
            tree,
            folder_time: Duration::ZERO,
            checkpoint_interval,
            limit_bytes_per_second: None,
            flushes: false,
            has_strays: false,
            verify_reuse: false,
            date: None,
            doubt: None,
            is_stream: false,
        }
    }
}

#[derive(Default)]
struct Record {
    processes: usize,
    passes: usize,
    stored: BTreeSet<ChunkId>,
}

/// Cheap to clone. Each backup and restore is a process of its own.
#[derive(Clone)]
pub struct Host {
    pub name: String,
    pub keys: HostKeys,
    /// Holds the cached index.
    pub drive: Drive,
    pub principal: Principal,
    cluster: TestCluster,
    record: Arc<Mutex<Record>>,
}

struct Unchanging(Bytes);

impl Reread for Unchanging {
    fn reread(&self, _: u64, _: usize) -> Option<Bytes> {
        Some(self.0.clone())
    }
}

/// The keys with which the admin opens `record`.
pub fn keys_for(record: &cairn_format::snapshot::SnapshotRecord) -> HostKeys {
    HostKeys::derive_for(&ADMIN_KEY, &record.host, record.owner())
}

fn paths() -> Vec<Vec<u8>> {
    vec![b"/".to_vec()]
}

impl Host {
    pub(crate) fn new(cluster: &TestCluster, name: &str, principal: Principal) -> Self {
        let (keys, drive) = (HostKeys::derive(&ADMIN_KEY, name), cluster.world.drive());
        Self {
            name: name.to_owned(),
            keys,
            drive,
            principal,
            cluster: cluster.clone(),
            record: Arc::default(),
        }
    }

    /// With the newest of its keys.
    pub(crate) fn enrolled(cluster: &TestCluster, host: &cairn_ledger::Host) -> Self {
        let keys = HostKeys::derive_for(&ADMIN_KEY, host.name_in_records(), host.owners().last());
        Self {
            keys,
            ..Self::new(cluster, &host.name, Principal::Host { id: host.id, credential: host.credential })
        }
    }

    /// A new process with this host's credential, and its connection.
    pub fn connect(&self) -> (Process, Cluster) {
        let mut record = self.record.lock();
        record.processes += 1;
        let process =
            self.cluster.world.start(&format!("{}.{}", self.name, record.processes), self.principal);
        let connection = Cluster::connect(process.env(), self.cluster.seeds());
        (process, connection)
    }

    /// The chunks that a flush has said are stored.
    pub fn stored_chunks(&self) -> BTreeSet<ChunkId> {
        self.record.lock().stored.clone()
    }

    /// How many passes its backups have begun.
    pub fn passes(&self) -> usize {
        self.record.lock().passes
    }

    /// Starts a backup. The outcome is `None` if its process is killed.
    pub fn start_backup(
        &self,
        backup: Backup,
    ) -> (Process, impl Future<Output = Option<Result<SnapshotId>>> + use<>) {
        let (process, connection) = self.connect();
        (process.clone(), self.back_up_in(&process, connection, backup))
    }

    /// Starts the first backup, on a machine that may go back to an image of itself. The outcome is that of the image,
    /// which finds the source to be as in the second backup.
    pub fn start_imaged_backup(
        &self,
        backups: [Backup; 2],
    ) -> (Twins, impl Future<Output = Option<Result<SnapshotId>>> + use<>) {
        let processes = [self.connect().0, self.connect().0];
        let (twins, envs) = Twins::new(processes, self.cluster.world.dice().roll());
        // The original's disk is given up with its memory, and so is what it was told is stored.
        let hosts = [self.drive.copy(), self.drive.clone()].map(|drive| Self {
            drive,
            record: Arc::default(),
            ..self.clone()
        });
        let [_, outcome] = [0, 1].map(|side| {
            let connection = Cluster::connect(envs[side].clone(), self.cluster.seeds());
            hosts[side].back_up_in(&twins.processes[side], connection, backups[side].clone())
        });
        (twins, outcome)
    }

    fn back_up_in(
        &self,
        process: &Process,
        connection: Cluster,
        backup: Backup,
    ) -> impl Future<Output = Option<Result<SnapshotId>>> + use<> {
        let host = self.clone();
        let options = Options {
            checkpoint_interval: backup.checkpoint_interval,
            limit_bytes_per_second: backup.limit_bytes_per_second,
            verify_reuse: backup.verify_reuse,
            intent: Intent { date: backup.date, ..Intent::default() },
            cache: Some(process.mount(&self.drive)),
            ..Options::new(self.keys.source(&paths()))
        };
        process.run_to_exit(async move {
            let source = Reading { host: &host, connection: &connection, backup };
            let summary = passes::back_up(&connection, host.keys, options, &source, pending()).await?;
            Ok(summary.snapshot.expect("this is no dry run"))
        })
    }

    pub async fn back_up(&self, tree: &Tree) -> Result<SnapshotId> {
        self.start_backup(tree.clone().into()).1.await.expect("nothing kills this backup")
    }

    /// Starts a restore. It panics if it gets other bytes than those of `tree`.
    pub fn start_restore(
        &self,
        snapshot: SnapshotId,
        tree: &Tree,
    ) -> (Process, impl Future<Output = Option<Result<()>>> + use<>) {
        let (keys, tree, (process, connection)) = (self.keys, tree.clone(), self.connect());
        let outcome = process.run_to_exit(async move {
            let lease = Lease::open(&connection.ledger, Role::Reader { snapshot: Some(snapshot) }).await?;
            let compared = compare(&connection, &lease, &keys, &tree).await;
            if compared.is_err() {
                // A reader that was evicted has lost its pin, so what it missed may rightly be gone.
                lease.pin(false).await?;
            }
            compared.and(lease.close().await)
        });
        (process, outcome)
    }

    pub async fn restore(&self, snapshot: SnapshotId, tree: &Tree) -> Result<()> {
        self.start_restore(snapshot, tree).1.await.expect("nothing kills this restore")
    }
}

/// A tree, as the source of one backup.
struct Reading<'a> {
    host: &'a Host,
    connection: &'a Cluster,
    backup: Backup,
}

impl passes::Source for Reading<'_> {
    fn can_be_read_again(&self) -> bool {
        !self.backup.is_stream
    }

    async fn additions(&self, _: &Attempt, _: &Details) -> Result<(Public, Private)> {
        let comparison = self.backup.date.map(|_| Comparison { is_import: true, ..Comparison::default() });
        let expires_nothing = self.backup.doubt;
        Ok((
            Public { comparison, is_numbered: true, expires_nothing, ..Public::default() },
            Private::default(),
        ))
    }

    async fn read(&self, attempt: &Arc<Attempt>) -> Result<Details> {
        let (Self { host, connection, backup }, session) = (self, &attempt.session);
        host.record.lock().passes += 1;
        let inherited = inherited(attempt).await;
        let is_new = |chunk: &Chunk| !inherited.contains(&chunk.id());
        let folders = backup.tree.folders(&host.keys);
        let root = parent_of(&host.keys, folders.iter().map(|(folder, _)| folder));
        for (folder, files) in folders {
            sleep(backup.folder_time).await;
            if !is_new(&folder) {
                continue;
            }
            let offer = |chunk: Chunk| Offer {
                origin: Some(Origin { source: Arc::new(Unchanging(chunk.content.clone())), offset: 0 }),
                ..chunk.into()
            };
            let mut offers: Vec<_> =
                files.into_iter().filter(is_new).map(offer).chain([folder.into()]).collect();
            if backup.flushes && backup.has_strays {
                let content = connection.env.random().to_be_bytes().repeat(2);
                offers.push(Chunk::data(&host.keys, content.into()).into());
            }
            let ids: Vec<_> = offers.iter().map(|offer| offer.chunk.id()).collect();
            session.store(offers).await?;
            if backup.flushes {
                session.flush().await?;
                host.record.lock().stored.extend(ids);
            }
        }
        let details = Details {
            root: root.reference,
            paths: paths(),
            tags: Vec::new(),
            files: 0,
            bytes: 0,
            flawed_files: 0,
        };
        session.store(vec![root.into()]).await?;
        Ok(details)
    }
}

/// The folders and files that a whole parent vouches for (rule 7), as far as it can be read just now.
async fn inherited(attempt: &Attempt) -> BTreeSet<ChunkId> {
    let Some(parent) = attempt.parent().filter(|parent| parent.is_whole) else { return BTreeSet::new() };
    let folders = attempt.fetch(&[parent.root]).await.pop().map(|root| root.children).unwrap_or_default();
    let mut listings = attempt.fetch(&folders).await;
    let files = listings.iter().flat_map(|folder| &folder.children);
    let patched: Vec<_> = files.filter(|file| file.kind == ChunkKind::Tree).copied().collect();
    if !patched.is_empty() {
        listings.extend(attempt.fetch(&patched).await);
    }
    listings
        .into_iter()
        .flat_map(|folder| folder.children.into_iter().chain([folder.reference]))
        .map(|chunk| chunk.id)
        .collect()
}

/// The chunks that one folder lists.
struct Listed(Vec<ChunkRef>);

impl Wants for Listed {
    fn chunks(&self) -> Vec<ChunkId> {
        self.0.iter().map(|chunk| chunk.id).collect()
    }

    fn memory_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

/// Reads as a real restore does: far ahead, and from the other copies if one doesn't open.
async fn read_files(reader: &ChunkReader, keys: &HostKeys, folders: &[Chunk]) -> Result<Vec<Chunk>> {
    let batches: Vec<_> = folders.iter().map(|folder| Ok(Listed(folder.children.clone()))).collect();
    let (mut fetched, mut files) = (reader.read_ahead(stream::iter(batches)), Vec::new());
    while let Some((Listed(references), stored)) = fetched.try_next().await? {
        for (reference, stored) in references.into_iter().zip(stored) {
            files.push(match Chunk::open(keys, &reference, &stored?) {
                Ok(file) => file,
                Err(_) => reader.read_one(keys, reference).await?,
            });
        }
    }
    Ok(files)
}

async fn compare(connection: &Cluster, lease: &Lease, keys: &HostKeys, tree: &Tree) -> Result<()> {
    let opened = lease.opened();
    let details = opened.parent.as_ref().expect("a reader pins its snapshot").snapshot.record.open(keys)?;
    let reader = ChunkReader::for_a_command(connection, opened.position);
    let read = async |references: Vec<ChunkRef>| {
        reader.read(keys, &references).await?.into_iter().collect::<Result<Vec<_>>>()
    };
    let folders = read(reader.read_one(keys, details.root).await?.children).await?;
    let files = read_files(&reader, keys, &folders).await?;
    let saved_folders = tree.folders(keys).into_iter().map(|(folder, _)| folder);
    assert!(saved_folders.eq(folders), "P1: a restore gave wrong folders");
    for (&number, file) in tree.0.iter().flatten().zip(files) {
        let (restored, saved) = match Tree::unpatched(keys, number) {
            None => (file.content, Tree::file(keys, number).content),
            Some((_, content)) => {
                let region =
                    Extent { len: content.len() as u64, chunk: Some(file.reference) }.parts(&file)?.remove(0);
                (
                    region.bytes(keys, &mut read(region.chunks().collect()).await?.into_iter().map(Ok))?,
                    content,
                )
            }
        };
        assert!(restored == saved, "P1: a restore gave wrong bytes");
    }
    Ok(())
}
