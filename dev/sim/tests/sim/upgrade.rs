//! Migrations under load, beside older nodes and with a power cut at each write, on the disks that the releases left in the fixtures.

use std::{
    cell::Cell,
    collections::BTreeSet,
    fs, iter,
    ops::RangeInclusive,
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
use cairn_credentials::credential::Credential;
use cairn_env::{Disk, Endpoint, Router};
use cairn_format::{
    chunk::Chunk,
    keys::{HostKeys, Key},
    snapshot::{Details, Private, Public},
};
use cairn_ledger::{
    Ledger, NodeSpec,
    level::{GetLevels, Levels, Support},
    messages::GetStatus,
};
use cairn_node::{Config, DiskFolder, Node};
use cairn_world::{Drive, Process, World};
use futures::{
    FutureExt,
    future::{join_all, pending},
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

const MOST_THREADS: usize = 8;
const PATIENCE: Duration = Duration::from_secs(600);

struct Fixture {
    folder: tempfile::TempDir,
    specs: Vec<NodeSpec>,
    admin: Credential,
    /// What the labels of its disks call the cluster.
    cluster: u64,
    /// The folders for shards that each node has besides `data/`.
    disks: Vec<&'static str>,
    /// Each snapshot that its script names, and whether the release left it whole.
    snapshots: Vec<(SnapshotId, bool)>,
    /// How many other snapshots it lists.
    unnamed: usize,
    /// How many nodes are left once its drain has ended.
    members: usize,
}

impl Fixture {
    fn unpack(name: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let archive =
            format!("{}/../../crates/cairn/tests/fixtures/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        assert!(
            Command::new("tar").args(["-xf", &archive, "-C"]).arg(folder.path()).status().unwrap().success()
        );
        let read = |name: &str| fs::read_to_string(folder.path().join(name));
        let nodes = (1..).map_while(|number| read(&format!("cluster/node{number}/node.toml")).ok());
        let nodes = Vec::from_iter(nodes.map(|settings| settings.parse::<toml::Table>().unwrap()));
        let spec = |settings: &toml::Table| {
            let text = |name: &str| settings[name].as_str().unwrap().to_owned();
            NodeSpec {
                name: text("name"),
                address: text("address").into(),
                domain: text("domain"),
                is_witness: false,
            }
        };
        let authority =
            String::from_iter(nodes[0]["identity"]["authority"].as_str().unwrap().split_whitespace());
        let mut expected: serde_json::Value = serde_json::from_str(&read("expected.json").unwrap()).unwrap();
        expected.as_object_mut().unwrap().remove("trashed");
        let snapshot = |said: &serde_json::Value| {
            (
                SnapshotId(u64::from_str_radix(said["id"].as_str().unwrap(), 16).unwrap()),
                said["whole"] == true,
            )
        };
        let (members, unnamed) = match name {
            "level1-racks" => (8, 0),
            "level2-moving" => (4, 0),
            "level3-guarded" => (3, 0),
            "level4-dumps" => (3, 2),
            _ => (3, 3),
        };
        Self {
            specs: nodes.iter().map(spec).collect(),
            admin: Credential::load(&folder.path().join("cluster/admin.toml")).unwrap(),
            cluster: u64::from_le_bytes(
                *blake3::hash(authority.as_bytes()).as_bytes().first_chunk().unwrap(),
            ),
            disks: if nodes[0].contains_key("disks") { vec!["disk1", "disk2", "disk3"] } else { Vec::new() },
            snapshots: expected.as_object().unwrap().values().map(snapshot).collect(),
            unnamed,
            members,
            folder,
        }
    }

    fn nodes(&self) -> RangeInclusive<u32> {
        1..=self.specs.len() as u32
    }

    /// Those of the host `web`, in a fixture from before keys had ids.
    fn keys(&self) -> HostKeys {
        let credential: toml::Table =
            fs::read_to_string(self.folder.path().join("web.toml")).unwrap().parse().unwrap();
        let key =
            |name| Key(hex::FromHex::from_hex(credential["keys"]["host"][name].as_str().unwrap()).unwrap());
        HostKeys::new(key("fleet"), key("own"))
    }

    fn drive(&self, world: &World, node: u32) -> Drive {
        let (drive, home) = (world.drive(), self.folder.path().join(format!("cluster/node{node}")));
        copy(&home.join("data"), &*drive.mount());
        self.disks.iter().for_each(|name| copy(&home.join(name), &*drive.mount().folder(name).unwrap()));
        drive
    }

    fn seeds(&self) -> Vec<Endpoint> {
        self.specs.iter().map(|spec| Endpoint { address: spec.address.clone(), node: None }).collect()
    }

    fn boot(&self, world: &World, node: u32, drive: &Drive) -> Process {
        let (id, spec) = (NodeId(node), self.specs[node as usize - 1].clone());
        let process = world.start(&spec.address, Principal::Node(id));
        let (mut config, disk, own) =
            (Config::new(id, spec, self.seeds()), process.mount(drive), process.clone());
        let shelf = |&name: &&str| DiskFolder { path: name.into(), folder: disk.folder(name).unwrap() };
        config.store.disks = watch::channel(self.disks.iter().map(shelf).collect()).1;
        config.store.cluster = self.cluster;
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
                    && status.map.members().count() == self.members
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
        assert_eq!(listed.len(), self.snapshots.len() + self.unnamed + new.len());
        let reader = ChunkReader::new(admin, admin.ledger.ask(GetStatus).await?.summary.position);
        assert!(
            self.snapshots
                .iter()
                .map(|(id, _)| id)
                .chain(new)
                .all(|id| listed.iter().any(|(it, _)| it.id == *id))
        );
        let mut seen = BTreeSet::new();
        for (snapshot, _) in listed.iter().filter(|(it, _)| !self.snapshots.contains(&(it.id, false))) {
            let keys = self.admin.keys_for(&snapshot.record)?;
            let mut unread = vec![snapshot.record.open(&keys)?.root];
            while !unread.is_empty() {
                unread.retain(|reference| seen.insert(reference.id));
                for chunk in reader.read(&keys, &std::mem::take(&mut unread)).await? {
                    unread.extend(chunk?.children);
                }
            }
        }
        Ok(())
    }

    /// Cuts the power to every node once `watched` has made `changes` changes to its drive. Returns false if the
    /// upgrade took fewer.
    fn upgrade_with_cut(&self, watched: u32, changes: usize) -> bool {
        World::run(changes as u64, async |world| {
            let drives: Vec<_> = self.nodes().map(|node| self.drive(&world, node)).collect();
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
    let mut fixture = Fixture::unpack("level1-racks");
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
                        (connect(&format!("web{job}.{night}"), web), Night(fixture.keys(), night));
                    let options = Options::new(SourceId(job));
                    let summary =
                        passes::back_up(&cluster, fixture.keys(), options, &source, pending()).await;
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
                    Vec::from_iter(fixture.nodes().map(|node| (node, fixture.drive(&world, node), None)));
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

/// Stands for a node of 0.6.0 that serves the fixture at `level`, as far as a new node asks it anything.
fn start_older_node(fixture: &Fixture, world: &World, node: u32, level: Level) -> Process {
    let process = world.start(&fixture.specs[node as usize - 1].address, Principal::Node(NodeId(node)));
    let mut router = Router::default();
    router.on(&Arc::new(()), move |_, _, GetLevels| async move {
        let support = Support { newest: Level::FLOOR, held: Some(level) };
        Ok(Levels { level, client_level: level, support, members: Vec::new(), old_hosts: Vec::new() })
    });
    process.serve(Arc::new(router));
    process
}

fn contents(drive: &Drive) -> Vec<(String, Option<Vec<u8>>)> {
    let read = |(path, _): (String, u64)| {
        let (mut disk, mut names) = (drive.copy().mount(), Vec::from_iter(path.split('/')));
        let file = names.pop().unwrap();
        names.into_iter().for_each(|name| disk = disk.folder(name).unwrap());
        (path.clone(), disk.read(file).unwrap())
    };
    drive.files().into_iter().map(read).collect()
}

#[test]
fn new_nodes_change_nothing_while_an_older_one_runs_below_the_floor_and_migrate_once_it_is_upgraded() {
    let fixture = Fixture::unpack("level4-dumps");
    World::run(1, async |world| {
        let drives = Vec::from_iter(fixture.nodes().map(|node| fixture.drive(&world, node)));
        let before = Vec::from_iter(drives.iter().map(contents));
        let older = start_older_node(&fixture, &world, 3, Level::FOURTH);
        for node in [1, 2] {
            fixture.boot(&world, node, &drives[node as usize - 1]);
        }
        sleep(PATIENCE).await;
        assert!(Vec::from_iter(drives.iter().map(contents)) == before);

        older.crash();
        fixture.boot(&world, 3, &drives[2]);
        let admin = Cluster::connect(world.start("admin", Principal::Admin).env(), fixture.seeds());
        fixture.until_upgraded(&admin, true).await;
        fixture.verify(&admin, &[]).await.unwrap();
    });
}

#[test]
fn a_leader_migrates_nothing_if_an_older_node_has_started_after_it() {
    let fixture = Fixture::unpack("level4-dumps");
    World::run(1, async |world| {
        let drives = Vec::from_iter(fixture.nodes().map(|node| fixture.drive(&world, node)));
        // Restarted voters need each other, so these two are past their first look, and have no leader.
        for node in [1, 2] {
            fixture.boot(&world, node, &drives[node as usize - 1]);
        }
        sleep(Duration::from_secs(30)).await;
        let third = world.start(&fixture.specs[2].address, Principal::Node(NodeId(3)));
        let mut config = Config::new(NodeId(3), fixture.specs[2].clone(), fixture.seeds());
        config.ledger.newest_level = Level::FLOOR;
        let node = Node::start(third.env(), third.mount(&drives[2]), config).await.unwrap();
        // It votes, but isn't run, so it doesn't migrate the store itself.
        third.serve(node.clone());
        sleep(PATIENCE).await;
        assert_eq!(node.replica().read().level(), Level::FOURTH);
    });
}

#[test]
fn a_power_cut_at_any_write_of_the_upgrade_loses_nothing() {
    assert!(cut_at_every_write("level1-racks") > 100);
}

#[test]
fn nor_does_it_in_a_store_of_level_2() {
    assert!(cut_at_every_write("level2-moving") > 20);
}

#[test]
fn nor_does_it_in_a_store_of_level_3_or_4() {
    assert!(cut_at_every_write("level3-guarded") > 10 && cut_at_every_write("level4-dumps") > 10);
}

#[test]
fn nor_does_it_in_a_store_of_level_5_or_6() {
    assert!(cut_at_every_write("level5-erased") > 10 && cut_at_every_write("level6-noted") > 10);
}

#[test]
fn nor_does_it_in_a_store_of_level_7() {
    assert!(cut_at_every_write("level7-noted") > 10);
}

/// Returns the number of cuts.
fn cut_at_every_write(fixture: &str) -> usize {
    let (fixture, next) = (Fixture::unpack(fixture), AtomicUsize::new(0));
    // The first node is a voter, so it writes the ledger as well as its shelf.
    let cut_next = || fixture.upgrade_with_cut(1, next.fetch_add(1, Relaxed));
    let cuts: usize = thread::scope(|scope| {
        let cut_all = || iter::repeat_with(cut_next).take_while(|&was_cut| was_cut).count();
        let threads = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(cut_all)).collect();
        threads.into_iter().map(|thread| thread.join().expect("a cut lost something")).sum()
    });
    println!("{cuts} power cuts");
    cuts
}
