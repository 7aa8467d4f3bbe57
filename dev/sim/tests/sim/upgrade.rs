//! An upgrade under load, and power cuts at each write of one, on the disks that the first release left in the fixture `racks`.

use std::{
    cell::Cell,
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

use cairn_client::{
    ChunkReader, Cluster, Options,
    passes::{self, Attempt},
};
use cairn_core::{Level, NodeId, Principal, Result, SnapshotId, SourceId};
use cairn_env::{Disk, Endpoint};
use cairn_format::{
    chunk::Chunk,
    keys::{HostKeys, Key},
    snapshot::{Details, Private, Public},
};
use cairn_ledger::{Ledger, NodeSpec, messages::GetStatus};
use cairn_node::{Config, Node};
use cairn_world::{Drive, Process, World};
use futures::{
    FutureExt,
    future::{join_all, pending},
};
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
            NodeSpec {
                name: text("name"),
                address: text("address").into(),
                domain: text("domain"),
                is_witness: false,
            }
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
            keys: HostKeys::new(key("fleet"), key("own")),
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

    /// The credential of the host `web`, from the ledger as the first release left it.
    async fn web(&self, world: &World) -> Principal {
        let (process, spec) = (world.start("reader", Principal::Node(NodeId(1))), self.specs[0].clone());
        let config = Config::new(NodeId(1), spec, self.seeds());
        let node = Node::start(process.env(), self.drive(world, 1).mount(), config).await.unwrap();
        let find = |ledger: &Ledger| ledger.hosts().iter().find(|host| host.name == "web").cloned();
        node.replica().until(|ledger| find(ledger).is_some()).await;
        process.crash();
        let ledger = node.replica().read();
        assert_eq!(ledger.level(), Level::FIRST);
        find(&ledger).map(|host| Principal::Host { id: host.id, credential: host.credential }).unwrap()
    }

    /// Waits for the new level, the salvage and the drain. If the fixture's hosts don't run again, the admin must cut them off.
    async fn until_upgraded(&self, admin: &Cluster, cuts_hosts_off: bool) {
        let is_done = async || {
            if cuts_hosts_off && admin.ledger.refresh_map().await.is_ok_and(|map| map.level == Level::NEWEST)
            {
                let _ = admin.ledger.ask(cairn_ledger::level::Raise { clients: true }).await;
            }
            admin.ledger.ask(GetStatus).await.is_ok_and(|status| {
                (status.map.level, status.map.client_level) == (Level::NEWEST, Level::NEWEST)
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

    /// Exactly the old snapshots and the `new` ones are listed, and every chunk of the whole ones matches its id.
    async fn verify(&self, admin: &Cluster, new: &[SnapshotId]) -> Result<()> {
        let listed = admin.ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
        assert_eq!(listed.len(), self.snapshots.len() + new.len());
        let reader = ChunkReader::new(admin, admin.ledger.ask(GetStatus).await?.summary.position);
        let mut unread = Vec::new();
        for (id, is_whole) in self.snapshots.iter().copied().chain(new.iter().map(|&id| (id, true))) {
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
            let mut upgraded = self.until_upgraded(&admin, true).boxed_local();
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
            self.until_upgraded(&admin, true).await;
            self.verify(&admin, &[]).await.unwrap_or_else(|error| panic!("after {changes} changes: {error}"));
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

/// Half of one night's files are the next night's too.
struct Night(HostKeys, u64);

impl passes::Source for Night {
    fn can_be_read_again(&self) -> bool {
        true
    }

    async fn additions(&self, _: &Attempt, _: &Details) -> Result<(Public, Private)> {
        Ok(Default::default())
    }

    async fn read(&self, attempt: &Arc<Attempt>) -> Result<Details> {
        let files: Vec<_> = (4 * self.1..).take(8).map(|file| cairn_sim::Tree::file(&self.0, file)).collect();
        let root = Chunk::tree(&self.0, files.iter().map(|file| file.reference).collect(), "night".into());
        let (paths, tags) = (vec![b"/".to_vec()], Vec::new());
        let details = Details { root: root.reference, paths, tags, files: 0, bytes: 0, flawed_files: 0 };
        for chunk in files.into_iter().chain([root]) {
            attempt.session.store(vec![chunk.into()]).await?;
            sleep(Duration::from_millis(100)).await;
        }
        Ok(details)
    }
}

/// The first release can't talk to this one, so a node that awaits its upgrade is simply down. Backups and collections
/// begin before the first node has started, and go on through a second round of restarts.
#[test]
fn no_backup_fails_while_the_nodes_leave_level_1_one_by_one() {
    let mut fixture = Fixture::unpack();
    let damaged =
        Vec::from_iter(fixture.snapshots.extract_if(.., |(_, is_whole)| !*is_whole).map(|(id, _)| id));
    for seed in 0..4 {
        World::run(seed, async |world| {
            let (web, dice, is_over) = (fixture.web(&world).await, world.dice(), Cell::new(false));
            let connect =
                |name: &str, principal| Cluster::connect(world.start(name, principal).env(), fixture.seeds());
            let admin = connect("admin", Principal::Admin);
            let back_up = async |job: u64| {
                let mut saved = Vec::new();
                for night in (job..).take_while(|_| !is_over.get()) {
                    let (cluster, source) =
                        (connect(&format!("web{job}.{night}"), web), Night(fixture.keys, night));
                    let options = Options::new(SourceId(job));
                    let summary = passes::back_up(&cluster, fixture.keys, options, &source, pending()).await;
                    saved.extend(summary.unwrap().snapshot);
                }
                assert!(saved.len() > 1);
                saved
            };
            let collect = async {
                // A tree that was lost under the first release stops every round while its snapshot is kept (rule 14).
                admin.ledger.submit(cairn_ledger::Command::Forget(damaged.clone())).await.unwrap();
                let options = cairn_collect::Options { grace: Some(Duration::ZERO), ..Default::default() };
                let mut rounds = 0;
                while !is_over.get() {
                    cairn_collect::collect(&admin.ledger, options, |_| {}).await.unwrap();
                    sleep(Duration::from_secs(2)).await;
                    rounds += 1;
                }
                assert!(rounds > 0);
            };
            let upgrade = async {
                let mut nodes =
                    Vec::from_iter((1..=NODES).map(|node| (node, fixture.drive(&world, node), None)));
                nodes.sort_by_cached_key(|_| dice.roll());
                for _ in 0..2 {
                    for (node, drive, process) in &mut nodes {
                        process.iter().for_each(Process::lose_power);
                        *process = Some(fixture.boot(&world, *node, drive));
                        sleep(Duration::from_secs(1) + dice.up_to(Duration::from_secs(1))).await;
                    }
                }
                is_over.set(true);
            };
            let (saved, (), ()) = tokio::join!(biased; join_all((0..3).map(back_up)), collect, upgrade);
            fixture.until_upgraded(&admin, false).await;
            fixture.verify(&admin, &saved.concat()).await.unwrap();
        });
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
