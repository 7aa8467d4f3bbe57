//! Power cuts at each write of an upgrade, on the disks that the first release left in the fixture `racks`.

use std::{
    fs, iter,
    path::Path,
    process::Command,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use cairn_client::{ChunkReader, Cluster};
use cairn_core::{Level, NodeId, Principal, Result, SnapshotId};
use cairn_env::{Disk, Endpoint};
use cairn_format::keys::{HostKeys, Key};
use cairn_ledger::{NodeSpec, messages::GetStatus};
use cairn_node::{Config, Node};
use cairn_world::{Drive, Process, World};
use futures::FutureExt;
use tokio::time::{sleep, timeout};

const NODES: u32 = 9;
const MOST_THREADS: usize = 8;
const PATIENCE: Duration = Duration::from_secs(600);

struct Fixture {
    folder: tempfile::TempDir,
    specs: Vec<NodeSpec>,
    keys: HostKeys,
    /// Each snapshot, and whether the first release left it whole.
    snapshots: Vec<(SnapshotId, bool)>,
}

impl Fixture {
    fn unpack() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let archive =
            concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates/cairn/tests/fixtures/level1-racks.tar.xz");
        assert!(
            Command::new("tar").args(["-xf", archive, "-C"]).arg(folder.path()).status().unwrap().success()
        );
        let read = |name: &str| fs::read_to_string(folder.path().join(name)).unwrap();
        let spec = |number| {
            let settings: toml::Table = read(&format!("cluster/node{number}/node.toml")).parse().unwrap();
            let text = |name: &str| settings[name].as_str().unwrap().to_owned();
            NodeSpec { name: text("name"), address: text("address").into(), domain: text("domain") }
        };
        let credential: toml::Table = read("web.toml").parse().unwrap();
        let key =
            |name| Key(hex::FromHex::from_hex(credential["keys"]["host"][name].as_str().unwrap()).unwrap());
        let expected: serde_json::Value = serde_json::from_str(&read("expected.json")).unwrap();
        let snapshot = |said: &serde_json::Value| {
            (
                SnapshotId(u64::from_str_radix(said["id"].as_str().unwrap(), 16).unwrap()),
                said["whole"] == true,
            )
        };
        Self {
            specs: (1..=NODES).map(spec).collect(),
            keys: HostKeys { fleet: key("fleet"), host: key("own") },
            snapshots: expected.as_object().unwrap().values().map(snapshot).collect(),
            folder,
        }
    }

    fn drive(&self, world: &World, node: u32) -> Drive {
        let drive = world.drive();
        copy(&self.folder.path().join(format!("cluster/node{node}/data")), &*drive.mount());
        drive
    }

    fn seeds(&self) -> Vec<Endpoint> {
        self.specs.iter().map(|spec| Endpoint { address: spec.address.clone(), node: None }).collect()
    }

    fn boot(&self, world: &World, node: u32, drive: &Drive) -> Process {
        let (id, spec) = (NodeId(node), self.specs[node as usize - 1].clone());
        let process = world.start(&spec.address, Principal::Node(id));
        let (config, disk, own) =
            (Config::new(id, spec, self.seeds()), process.mount(drive), process.clone());
        let life = async move {
            let node = Node::start(own.env(), disk, config).await?;
            own.serve(node.clone());
            node.run().await
        };
        process.env().spawn(life).detach();
        process
    }

    /// Waits for the new level, the salvage and the drain.
    async fn until_upgraded(&self, admin: &Cluster) {
        let is_done = async || {
            admin.ledger.ask(GetStatus).await.is_ok_and(|status| {
                // The fixture's hosts haven't run since, so they hold the level of clients back.
                (status.map.level, status.map.client_level) == (Level::NEWEST, Level::SECOND)
                    && status.summary.open_backups + status.summary.awaiting_salvage == 0
                    && status.map.members().count() == NODES as usize - 1
            })
        };
        let done = async {
            while !is_done().await {
                sleep(Duration::from_millis(250)).await;
            }
        };
        timeout(PATIENCE, done).await.expect("the upgrade ends");
    }

    /// Exactly the old snapshots are listed, and every chunk of the whole ones matches its id.
    async fn verify(&self, admin: &Cluster) -> Result<()> {
        let listed = admin.ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
        assert_eq!(listed.len(), self.snapshots.len());
        let reader = ChunkReader::new(admin, admin.ledger.ask(GetStatus).await?.summary.position);
        let mut unread = Vec::new();
        for &(id, is_whole) in &self.snapshots {
            let (snapshot, _) = listed.iter().find(|(snapshot, _)| snapshot.id == id).expect("it is listed");
            unread.extend(is_whole.then_some(snapshot.record.open(&self.keys)?.root));
        }
        while !unread.is_empty() {
            unread.sort_by_key(|reference| reference.id);
            unread.dedup();
            for chunk in reader.read(&self.keys, &std::mem::take(&mut unread)).await? {
                unread.extend(chunk?.children);
            }
        }
        Ok(())
    }

    /// Cuts the power to every node once `watched` has made `changes` changes to its drive. Returns false if the
    /// upgrade took fewer.
    fn upgrade_with_cut(&self, watched: u32, changes: usize) -> bool {
        World::run(changes as u64, async |world| {
            let drives: Vec<_> = (1..=NODES).map(|node| self.drive(&world, node)).collect();
            let boot_all =
                || (1..).zip(&drives).map(|(node, drive)| self.boot(&world, node, drive)).collect::<Vec<_>>();
            let admin = Cluster::connect(world.start("admin", Principal::Admin).env(), self.seeds());
            let (processes, was_cut) = (boot_all(), Arc::new(OnceLock::new()));
            let (cut, watched) = (was_cut.clone(), &drives[watched as usize - 1]);
            watched.after_changes(changes, move || {
                processes.iter().for_each(Process::lose_power);
                cut.get_or_init(|| ());
            });
            let mut upgraded = self.until_upgraded(&admin).boxed_local();
            while was_cut.get().is_none() {
                if timeout(Duration::from_millis(50), &mut upgraded).await.is_ok() {
                    return false;
                }
            }
            let processes = boot_all();
            upgraded.await;
            // What the upgrade wrote must be durable too.
            processes.iter().for_each(Process::lose_power);
            boot_all();
            self.until_upgraded(&admin).await;
            self.verify(&admin).await.unwrap_or_else(|error| panic!("after {changes} changes: {error}"));
            true
        })
    }
}

fn copy(folder: &Path, disk: &dyn Disk) {
    let mut paths: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    for path in paths {
        let name = path.file_name().unwrap().to_str().unwrap();
        if path.is_dir() {
            copy(&path, &*disk.folder(name).unwrap());
        } else {
            disk.replace(name, &fs::read(&path).unwrap()).unwrap();
        }
    }
}

#[test]
fn a_power_cut_at_any_write_of_the_upgrade_loses_nothing() {
    let (fixture, next) = (Fixture::unpack(), AtomicUsize::new(0));
    // The first node is a voter, so it writes the ledger as well as its shelf.
    let cut_next = || fixture.upgrade_with_cut(1, next.fetch_add(1, Relaxed));
    let cuts: usize = thread::scope(|scope| {
        let cut_all = || iter::repeat_with(cut_next).take_while(|&was_cut| was_cut).count();
        let threads = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(cut_all)).collect();
        threads.into_iter().map(|thread| thread.join().expect("a cut lost something")).sum()
    });
    println!("{cuts} power cuts");
    assert!(cuts > 100);
}
