//! A host with two customers, and a search of the store for the bytes that were planted in the files of one.

use std::{collections::BTreeSet, fs, path::PathBuf};

use anyhow::Result;
use cairn_api::Connection;
use cairn_client::ChunkReader;
use cairn_core::SnapshotId;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, Finished, LocalCluster, Process, wait_for},
    manifest::Manifest,
};

use crate::text;

const PLANTED: &str = "acme's own secret";

pub struct Site {
    pub cluster: LocalCluster,
    pub admin: Client,
    pub host: Client,
    /// It has the homes `acme` and `bob`.
    pub homes: PathBuf,
    /// With what Bob's home held.
    pub snapshots: Vec<(String, Manifest)>,
}

/// Noise in which every chunk has the planted bytes.
pub fn planted(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = noise(seed, len);
    bytes.chunks_exact_mut(16_000).for_each(|part| part[..PLANTED.len()].copy_from_slice(PLANTED.as_bytes()));
    bytes
}

fn has(bytes: &[u8], wanted: &[u8]) -> bool {
    memchr::memmem::find(bytes, wanted).is_some()
}

/// The ids of the chunks that have the planted bytes, among all that listed snapshots keep alive. That includes listings,
/// and the bases of patches and amendments.
pub fn planted_chunks(admin: &Client) -> Result<BTreeSet<String>> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(async {
        let connection =
            Connection::new(Some(admin.config.clone()), Some(admin.scratch.join("search")), |_| {});
        let (cluster, mut seen, mut found) = (connection.cluster()?, BTreeSet::new(), BTreeSet::new());
        let listed = cluster.ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
        let position = cluster.ledger.ask(cairn_ledger::queries::GetPosition).await?;
        let reader = ChunkReader::for_a_command(&cluster, position);
        for (snapshot, _) in listed {
            let keys = connection.credential()?.keys_for(&snapshot.record)?;
            let mut level = vec![snapshot.record.open(&keys)?.root];
            while !level.is_empty() {
                for chunk in reader.read(&keys, &std::mem::take(&mut level)).await? {
                    let chunk = chunk?;
                    found.extend(has(&chunk.content, PLANTED.as_bytes()).then(|| hex::encode(chunk.id().0)));
                    level.extend(chunk.children.into_iter().filter(|child| seen.insert(child.id)));
                }
            }
        }
        Ok(found)
    })
}

pub fn index(admin: &Client) -> Result<BTreeSet<String>> {
    Ok(admin.run(&["index", "dump"])?.ok()?.stdout.lines().map(String::from).collect())
}

/// Purges, and fails if the cluster still has one of these chunks, or any snapshot the planted bytes.
pub fn expect_gone(admin: &Client, chunks: &BTreeSet<String>) -> Result<()> {
    wait_for("a thorough purge", || Ok((admin.run(&["gc", "--purge"])?.code == Some(0)).then_some(())))?;
    assert!(!chunks.is_empty());
    assert_eq!((planted_chunks(admin)?, &index(admin)? & chunks), Default::default());
    admin.run(&["check", "--read-data"])?.ok().map(drop)
}

impl Site {
    pub fn start(spec: ClusterSpec) -> Result<Self> {
        let cluster = crate::start(spec)?;
        let (admin, host, homes) = (cluster.admin().clone(), cluster.host("web")?, cluster.path("home"));
        write(&homes.join("acme/www/video"), &planted(1, 600_000))?;
        write(&homes.join("acme/www/page"), &planted(2, 16_000))?;
        write(&homes.join("acme/tiny"), PLANTED.as_bytes())?;
        write(&homes.join("acme").join(PLANTED), b"only its name tells")?;
        // So much that no ordinary collection would rewrite their pack.
        write(&homes.join("bob/large"), &noise(3, 4_000_000))?;
        for home in ["acme", "bob"] {
            write(&homes.join(home).join("common"), &noise(4, 20_000))?;
        }
        Ok(Self { cluster, admin, host, homes, snapshots: Vec::new() })
    }

    pub fn back_up(&mut self) -> Result<String> {
        write(&self.homes.join(format!("bob/night{}", self.snapshots.len())), b"news")?;
        let id = self.host.snapshot(&self.homes)?;
        self.note(id)
    }

    pub fn note(&mut self, id: String) -> Result<String> {
        self.snapshots.push((id.clone(), Manifest::of(&self.homes.join("bob"))?));
        Ok(id)
    }

    pub fn remove_acme(&self) -> Result<()> {
        Ok(fs::remove_dir_all(self.homes.join("acme"))?)
    }

    /// Runs `cairn erase` for Acme's home.
    pub fn start_erasing(&self, client: &Client, options: &[&str]) -> Result<Process> {
        let home = self.homes.join("acme");
        Process::start(
            client.command(&["erase", "--host", "web", "--json", "--path", text(&home)]).args(options),
        )
    }

    pub fn erase(&self, options: &[&str]) -> Result<Finished> {
        self.start_erasing(&self.admin, options)?.wait()
    }

    /// Fails unless every snapshot gives Bob's home as it was. Returns how many give Acme's.
    pub fn count_with_acme(&self, client: &Client, options: &[&str]) -> Result<usize> {
        let mut count = 0;
        for (id, bob) in &self.snapshots {
            let target = tempfile::tempdir_in(&client.scratch)?;
            client.run(&[&["restore", id, text(target.path()), "--no-sync"], options].concat())?.ok()?;
            let homes = target.path().join(self.homes.strip_prefix("/")?);
            bob.expect_same(&Manifest::of(&homes.join("bob"))?)?;
            count += usize::from(homes.join("acme").exists());
        }
        Ok(count)
    }

    /// How many of these chunks the mirror's packs name.
    pub fn count_in_mirror(&self, chunks: &BTreeSet<String>) -> Result<usize> {
        let mut packs = Vec::new();
        for folder in fs::read_dir(self.cluster.path("mirror/packs"))? {
            for pack in fs::read_dir(folder?.path())? {
                packs.extend(fs::read(pack?.path())?);
            }
        }
        Ok(chunks.iter().filter(|id| has(&packs, &hex::decode(id).unwrap())).count())
    }
}
