//! A server that is out of service, and one that fails only the objects which have rotted.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use cairn_core::{ErrorKind, NodeId, ObjectId, Result, error};
use cairn_format::chunk::ChunkRef;
use cairn_ledger::{Command, MirrorSchedule};
use cairn_mirror::{
    Access, Address, Bucket, Buckets, Kind, Mirror, Name, PackRow, Secret, Site,
    push::{Options, Progress},
};
use cairn_sim::{Blueprint, Host, TestCluster, Tree, World};
use cairn_upkeep::tasks::{CancelTask, ListTasks};
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{Memory, URL};

const MINUTE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
enum Fate {
    Fails,
    Hangs,
}

struct Request<'a> {
    from: Option<NodeId>,
    method: &'static str,
    name: &'a str,
}

type Fault = Box<dyn Fn(Request) -> Option<Fate> + Send>;

#[derive(Clone, Default)]
struct Server {
    memory: Memory,
    caller: Option<NodeId>,
    fault: Arc<Mutex<Option<Fault>>>,
}

impl std::fmt::Debug for Server {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Server")
    }
}

impl Server {
    fn set(&self, fault: impl Fn(Request) -> Option<Fate> + Send + 'static) {
        *self.fault.lock() = Some(Box::new(fault));
    }

    fn rot(&self, names: Vec<Name>) {
        let names = Vec::from_iter(names.iter().map(Name::to_string));
        self.set(move |it| {
            (it.method == "GET" && names.iter().any(|name| name == it.name)).then_some(Fate::Fails)
        });
    }

    /// A request that hangs fails in the end, as a real one does.
    fn admit(&self, method: &'static str, name: &str) -> BoxFuture<'static, Result<()>> {
        let fate =
            self.fault.lock().as_ref().and_then(|fault| fault(Request { from: self.caller, method, name }));
        Box::pin(async move {
            let Some(fate) = fate else { return Ok(()) };
            sleep(if matches!(fate, Fate::Hangs) { MINUTE } else { Duration::from_secs(1) }).await;
            Err(error!(Unavailable, "the server failed"))
        })
    }
}

impl Bucket for Server {
    fn create(&self, name: String, parts: Vec<Bytes>) -> BoxFuture<'_, Result<bool>> {
        Box::pin(async move {
            self.admit("PUT", &name).await?;
            self.memory.create(name, parts).await
        })
    }

    fn read(&self, name: String, range: Range<u32>) -> BoxFuture<'_, Result<Bytes>> {
        Box::pin(async move {
            self.admit("GET", &name).await?;
            self.memory.read(name, range).await
        })
    }

    fn len(&self, name: String) -> BoxFuture<'_, Result<Option<u64>>> {
        Box::pin(async move {
            self.admit("HEAD", &name).await?;
            self.memory.len(name).await
        })
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64)>> {
        let (admitted, listing) = (self.admit("LIST", folder), self.memory.list(folder));
        stream::once(admitted.map(|admitted| admitted.map(|()| listing))).try_flatten().boxed()
    }

    fn remove(&self, names: Vec<String>) -> BoxFuture<'_, Result<()>> {
        self.memory.remove(names)
    }
}

impl Buckets for Server {
    fn own_access(&self) -> Result<Option<Access>> {
        Ok(None)
    }

    fn open(&self, _: &Address, _: Option<&Access>, _: bool) -> Result<Arc<dyn Bucket>> {
        Ok(Arc::new(self.clone()))
    }
}

struct Scene {
    cluster: TestCluster,
    host: Host,
    server: Server,
}

impl Scene {
    async fn empty(world: &World, nodes: usize) -> Self {
        let server = Server::default();
        let shared = server.clone();
        let configure = Arc::new(move |config: &mut cairn_node::Config| {
            config.buckets = Some(Arc::new(Server { caller: Some(config.ledger.node), ..shared.clone() }))
        });
        let cluster = TestCluster::start(world, Blueprint { configure, ..Blueprint::new(nodes) }).await;
        Self { host: cluster.enrol("web1").await, cluster, server }
    }

    /// A mirror that has had a push.
    async fn new(world: &World, nodes: usize) -> Self {
        let scene = Self::empty(world, nodes).await;
        scene.host.back_up(&Tree::of(0..8)).await.unwrap();
        scene.push().await.unwrap();
        scene
    }

    async fn push(&self) -> Result<Progress> {
        cairn_mirror::push::push(&self.cluster.admin.ledger, options(), |_| {}).await
    }

    async fn open(&self) -> Result<Arc<Mirror>> {
        let site =
            Site::open(&self.cluster.admin.env, Arc::new(self.server.clone()), &URL.parse()?, None, false)
                .await?;
        Mirror::open(site.for_a_command()).await
    }

    /// What a restore does for each file.
    async fn read_root(&self, mirror: &Arc<Mirror>, root: ChunkRef) -> Result<()> {
        mirror.reader().read_one(&self.host.keys, root).await.map(drop)
    }

    async fn root(&self, mirror: &Mirror) -> ChunkRef {
        mirror.snapshots(|_| true).await.unwrap()[0].record.open(&self.host.keys).unwrap().root
    }
}

fn options() -> Options {
    let (address, access, delay, bytes_per_second) = (URL.parse().unwrap(), None, None, None);
    Options {
        address,
        access,
        delay,
        bytes_per_second,
        purge: false,
        anew: false,
        take_over: false,
        is_namesake: false,
        revising: None,
        may_drop: true,
        delay_seen: None,
    }
}

async fn packs_of(mirror: &Mirror) -> Vec<PackRow> {
    mirror.site.rows(&mirror.manifest().packs).try_concat().await.unwrap()
}

#[test]
fn an_object_is_damaged_if_it_alone_keeps_failing() {
    World::run(1, async |world| {
        let scene = Scene::new(&world, 1).await;
        let mirror = scene.open().await.unwrap();
        let pack = packs_of(&mirror).await[0];
        scene.server.rot(vec![pack.name()]);
        for (least, most) in [(5 * MINUTE, 6 * MINUTE), (Duration::ZERO, MINUTE)] {
            let began = Instant::now();
            let error = mirror.site.read(pack.name(), pack.len).await.unwrap_err();
            assert!(error.is(ErrorKind::Corrupt) && (least..most).contains(&began.elapsed()), "{error}");
        }
    });
}

#[test]
fn no_object_is_damaged_while_every_read_fails() {
    World::run(1, async |world| {
        let scene = Scene::new(&world, 1).await;
        let mirror = scene.open().await.unwrap();
        let pack = packs_of(&mirror).await[0];
        scene.server.set(|it| (it.method == "GET").then_some(Fate::Fails));
        for _ in 0..3 {
            assert_eq!(
                mirror.site.read(pack.name(), pack.len).await.unwrap_err().kind,
                ErrorKind::Unavailable
            );
        }
    });
}

#[test]
fn the_spares_of_a_rotten_manifest_and_catalogue_are_read_and_a_push_mends_a_rotten_index() {
    World::run(1, async |world| {
        let scene = Scene::new(&world, 1).await;
        let manifest = scene.open().await.unwrap().manifest();
        let [original, _] = cairn_mirror::Manifest::names(manifest.number);
        scene.server.rot(vec![
            original,
            Name::Object(Kind::Catalogue, manifest.snapshots[0].copies[0]),
            Name::Object(Kind::Segment, manifest.index[0][0].object.id),
        ]);
        let began = Instant::now();
        let root = scene.root(&scene.open().await.unwrap()).await;
        assert!(began.elapsed() < MINUTE);
        assert_eq!(scene.push().await.unwrap().objects_mended, 1);
        scene.read_root(&scene.open().await.unwrap(), root).await.unwrap();
    });
}

#[test]
fn a_manifest_that_cannot_be_asked_for_is_not_taken_for_missing() {
    World::run(1, async |world| {
        let scene = Scene::new(&world, 1).await;
        let mirror = scene.open().await.unwrap();
        scene.push().await.unwrap();
        scene.server.set(|it| it.name.starts_with("manifests/0000002").then_some(Fate::Fails));
        assert!(mirror.site.newest().await.is_err());
    });
}

#[test]
fn a_reader_outlasts_an_outage_of_under_five_minutes() {
    World::run(1, async |world| {
        let scene = Scene::new(&world, 1).await;
        for (fate, prefix) in
            [(Fate::Fails, ""), (Fate::Hangs, ""), (Fate::Fails, "packs/"), (Fate::Hangs, "packs/")]
        {
            let mirror = scene.open().await.unwrap();
            let (root, end) = (scene.root(&mirror).await, Instant::now() + Duration::from_secs(290));
            scene.server.set(move |it| (Instant::now() < end && it.name.starts_with(prefix)).then_some(fate));
            scene.read_root(&mirror, root).await.unwrap();
        }
    });
}

#[test]
fn a_reader_gives_up_after_five_minutes_in_all_and_works_again_once_the_server_does() {
    World::run(1, async |world| {
        let scene = Scene::new(&world, 1).await;
        for fate in [Fate::Fails, Fate::Hangs] {
            let mirror = scene.open().await.unwrap();
            let root = scene.root(&mirror).await;
            scene.server.set(move |_| Some(fate));
            let reading = async {
                for _ in 0..1000 {
                    assert_eq!(
                        scene.read_root(&mirror, root).await.unwrap_err().kind,
                        ErrorKind::Unavailable
                    );
                }
            };
            timeout(6 * MINUTE, reading).await.expect("it should have given up");
            scene.server.set(|_| None);
            sleep(Duration::from_secs(10)).await;
            scene.read_root(&mirror, root).await.unwrap();
        }
    });
}

#[test]
fn a_push_does_without_a_node_that_cannot_reach_the_mirror_even_if_that_leads() {
    World::run(1, async |world| {
        let scene = Scene::new(&world, 6).await;
        for (files, leads, fate) in
            [(8..16, false, Fate::Fails), (16..24, true, Fate::Fails), (24..32, true, Fate::Hangs)]
        {
            let leader = scene.cluster.leader().unwrap().id;
            let victim = scene.cluster.machines().iter().map(|it| it.id).find(|&id| (id == leader) == leads);
            scene.host.back_up(&Tree::of(files)).await.unwrap();
            scene.server.set(move |it| (it.from == victim).then_some(fate));
            let pushed = scene.push().await.unwrap();
            assert_eq!((pushed.snapshots_added, pushed.nodes_left_out.len()), (1, 1));
            assert_eq!(scene.cluster.leader().unwrap().id, leader, "the mirror has caused an election");
        }
        let objects = scene.server.memory.0.lock().objects.clone();
        assert_eq!(super::read_all(&scene.cluster, &scene.host.keys, objects).await.unwrap().len(), 4);

        let leader = scene.cluster.leader().unwrap().id;
        scene.server.set(|_| Some(Fate::Fails));
        assert!(scene.push().await.is_err());
        assert_eq!(scene.cluster.leader().unwrap().id, leader, "no other node would do better");
    });
}

#[test]
fn a_first_push_goes_on_though_what_it_had_sent_was_collected_and_uploaded_again() {
    World::run(1, async |world| {
        let scene = Scene::empty(&world, 1).await;
        let first = scene.host.back_up(&Tree::of(0..8)).await.unwrap();
        scene.server.set(|it| (it.method == "PUT" && it.name.starts_with("index")).then_some(Fate::Fails));
        assert!(scene.push().await.is_err());
        scene.server.set(|_| None);
        scene.cluster.forget(vec![first]).await.unwrap();
        let is_collected = async || {
            scene.cluster.collect().await.is_ok() && scene.cluster.ledger().packs().writers().next().is_none()
        };
        scene.cluster.until("all is collected", is_collected).await;
        let other = scene.cluster.enrol("web2").await;
        let again = other.back_up(&Tree::of(0..8)).await.unwrap();
        scene.cluster.forget(vec![again]).await.unwrap();
        scene.push().await.unwrap();
    });
}

#[test]
fn a_push_keeps_a_reported_segment_that_can_be_read_again() {
    World::run(1, async |world| {
        let scene = Scene::new(&world, 1).await;
        let mirror = scene.open().await.unwrap();
        let root = scene.root(&mirror).await;
        scene.cluster.forget(vec![mirror.snapshots(|_| true).await.unwrap()[0].record.id()]).await.unwrap();
        for segment in mirror.manifest().index.iter().flatten() {
            mirror.site.suspect(Kind::Segment, segment.object.id).await.unwrap();
        }
        scene.server.rot(packs_of(&mirror).await.iter().map(PackRow::name).collect());
        assert_eq!(scene.push().await.unwrap().objects_mended, 0);
        scene.server.set(|_| None);
        scene.read_root(&scene.open().await.unwrap(), root).await.unwrap();
    });
}

#[test]
fn a_push_does_without_a_node_that_can_only_read_the_mirror() {
    World::run(1, async |world| {
        let scene = Scene::new(&world, 3).await;
        for (files, leads) in [(8..16, false), (16..24, true)] {
            let leader = scene.cluster.leader().unwrap().id;
            let victim = scene.cluster.machines().iter().map(|it| it.id).find(|&id| (id == leader) == leads);
            scene.host.back_up(&Tree::of(files)).await.unwrap();
            scene.server.set(move |it| (it.from == victim && it.method == "PUT").then_some(Fate::Fails));
            let pushed = scene.push().await.unwrap();
            assert_eq!((pushed.snapshots_added, pushed.nodes_left_out.len()), (1, 1));
        }
    });
}

#[test]
fn a_push_does_without_a_node_that_can_write_a_probe_and_no_pack() {
    World::run(1, async |world| {
        let scene = Scene::new(&world, 3).await;
        scene.host.back_up(&Tree::of(8..64)).await.unwrap();
        let victim = OnceLock::new();
        scene.server.set(move |it| {
            let is_upload = it.method == "PUT" && it.name.starts_with("packs");
            (is_upload && it.from == *victim.get_or_init(|| it.from)).then_some(Fate::Fails)
        });
        let pushed = scene.push().await.unwrap();
        assert_eq!((pushed.snapshots_added, pushed.nodes_left_out.len()), (1, 1));
    });
}

#[test]
fn a_first_push_to_s3_is_handed_over_by_a_leader_that_can_only_read() {
    World::run(1, async |world| {
        let scene = Scene::empty(&world, 3).await;
        scene.host.back_up(&Tree::of(0..8)).await.unwrap();
        let leader = scene.cluster.leader().map(|it| it.id);
        scene.server.set(move |it| (it.from == leader && it.method == "PUT").then_some(Fate::Fails));
        let [key_id, key] = ["id", "key"].map(|text| Secret(text.into()));
        let access = Some(Access { endpoint: None, region: None, key_id, key, token: None });
        let options = Options { address: "s3://bucket/mirror".parse().unwrap(), access, ..options() };
        let pushed = cairn_mirror::push::push(&scene.cluster.admin.ledger, options, |_| {}).await.unwrap();
        assert_eq!((pushed.snapshots_added, pushed.nodes_left_out.len()), (1, 1));
    });
}

#[test]
fn a_revocation_ends_the_schedules_pause_after_a_failed_push() {
    World::run(1, async |world| {
        let Scene { cluster, server, .. } = Scene::empty(&world, 1).await;
        server.set(|_| Some(Fate::Fails));
        let schedule =
            MirrorSchedule { url: URL.into(), every: 60 * MINUTE, delay: None, bytes_per_second: None };
        cluster.admin.ledger.submit(Command::ScheduleMirror(Some(schedule))).await.unwrap();
        cluster.until("the push has failed", async || cluster.ledger().mirroring().failure.is_some()).await;
        server.set(|_| None);
        sleep(MINUTE).await;
        assert!(cluster.ledger().mirroring().last_push.is_none());
        cluster.admin.ledger.submit(Command::RevokeHost("web1".into())).await.unwrap();
        sleep(MINUTE).await;
        assert!(cluster.ledger().mirroring().last_push.is_some());
    });
}

#[test]
fn a_scheduled_push_goes_on_when_another_mirrors_schedule_changes() {
    World::run(1, async |world| {
        let Scene { cluster, server, host } = Scene::empty(&world, 1).await;
        host.back_up(&Tree::of(0..8)).await.unwrap();
        let ledger = &cluster.admin.ledger;
        let schedule = |url: &str| {
            let (url, every) = (url.into(), 60 * MINUTE);
            Command::ScheduleMirror(Some(MirrorSchedule { url, every, delay: None, bytes_per_second: None }))
        };
        let pushes = async || {
            let tasks = ledger.ask(ListTasks).await.unwrap();
            Vec::from_iter(tasks.iter().map(|task| task.id))
        };
        let mut stop = world.stop_at("mirror.sent");
        ledger.submit(schedule(URL)).await.unwrap();
        stop.reached().await;
        let first = pushes().await[0];
        // The two share a bucket here, which the second mustn't write to.
        server.set(|_| Some(Fate::Hangs));
        ledger.submit(schedule("file:///other")).await.unwrap();
        cluster.until("both push", async || pushes().await.len() == 2).await;
        assert!(pushes().await.contains(&first));
        ledger.submit(Command::EndMirrorSchedule("file:///other".into())).await.unwrap();
        cluster.until("one pushes", async || pushes().await.len() == 1).await;
        assert_eq!(pushes().await, [first]);
    });
}

/// The only snapshot is forgotten, and the cluster has nothing of it.
async fn forget_and_collect(scene: &Scene, mirror: &Mirror) {
    scene.cluster.forget(vec![mirror.snapshots(|_| true).await.unwrap()[0].record.id()]).await.unwrap();
    let is_collected = async || {
        scene.cluster.collect().await.is_ok() && scene.cluster.ledger().packs().writers().next().is_none()
    };
    scene.cluster.until("all is collected", is_collected).await;
}

#[test]
fn every_push_fails_while_the_index_lacks_a_pack_that_only_failed_to_be_read() {
    for (is_index_gone, is_lost_for_good) in [(true, false), (false, false), (false, true)] {
        World::run(1, async |world| {
            let scene = Scene::new(&world, 3).await;
            let mirror = scene.open().await.unwrap();
            let root = scene.root(&mirror).await;
            forget_and_collect(&scene, &mirror).await;
            let remove = async |names: &[Name]| {
                scene.server.remove(names.iter().map(Name::to_string).collect()).await.unwrap()
            };
            let packs = Vec::from_iter(packs_of(&mirror).await.iter().map(PackRow::name));
            let segments = mirror.manifest().index.concat();
            let segments =
                Vec::from_iter(segments.iter().map(|it| Name::Object(Kind::Segment, it.object.id)));
            if is_index_gone {
                remove(&segments).await;
            }
            scene.server.rot([&packs[..], if is_index_gone { &[] } else { &segments }].concat());
            for count in [2, 3] {
                scene.host.back_up(&Tree::of(count * 8..count * 8 + 8)).await.unwrap();
                let error = scene.push().await.unwrap_err();
                assert!(error.message.contains("may not restore"), "{error}");
                let listed = scene.open().await.unwrap().snapshots(|_| true).await.unwrap();
                assert_eq!(listed.len(), count as usize, "new snapshots get there all the same");
            }
            scene.server.set(|_| None);
            if is_lost_for_good {
                remove(&packs).await;
            }
            let is_missed = async || scene.read_root(&scene.open().await.unwrap(), root).await.is_err();
            assert_eq!(is_missed().await, is_lost_for_good, "a reader needs no push to find the packs again");
            scene.push().await.unwrap();
            assert_eq!(is_missed().await, is_lost_for_good);
            assert!(!scene.server.memory.0.lock().objects.keys().any(|name| name.starts_with("suspects")));
        });
    }
}

#[test]
fn a_rotten_pack_that_the_index_knows_fails_no_push() {
    World::run(1, async |world| {
        let scene = Scene::new(&world, 1).await;
        let mirror = scene.open().await.unwrap();
        let pack = packs_of(&mirror).await[0];
        scene.server.rot(vec![pack.name()]);
        for mended in [1, 0] {
            mirror.site.suspect(Kind::Pack, pack.id).await.unwrap();
            assert_eq!(scene.push().await.unwrap().objects_mended, mended);
        }
    });
}

#[test]
fn a_push_that_makes_the_list_of_packs_anew_keeps_those_that_fail_to_be_read() {
    World::run(1, async |world| {
        let scene = Scene::new(&world, 1).await;
        let mirror = scene.open().await.unwrap();
        let root = scene.root(&mirror).await;
        forget_and_collect(&scene, &mirror).await;
        scene.server.rot(packs_of(&mirror).await.iter().map(PackRow::name).collect());
        let list = mirror.manifest().packs[0].copies.map(|id| Name::Object(Kind::Catalogue, id).to_string());
        scene.server.remove(list.into()).await.unwrap();
        let options = Options { anew: true, ..options() };
        cairn_mirror::push::push(&scene.cluster.admin.ledger, options, |_| {}).await.unwrap();
        scene.server.set(|_| None);
        scene.read_root(&scene.open().await.unwrap(), root).await.unwrap();
    });
}

#[test]
fn any_number_of_packs_in_a_row_may_rot_unless_a_cache_gives_all_that_can_be_read() {
    for (count, rotten, is_outage) in
        [(76, 70, false), (70, 70, false), (3000, 2990, false), (3000, 3000, true)]
    {
        World::run(1, async |world| {
            let scene = Scene::new(&world, 1).await;
            let mirror = scene.open().await.unwrap();
            let real = packs_of(&mirror).await;
            scene.server.remove(real.iter().map(|pack| pack.name().to_string()).collect()).await.unwrap();
            let packs =
                Vec::from_iter((0..count).map(|_| Name::Object(Kind::Pack, ObjectId(world.dice().roll()))));
            for pack in &packs {
                scene.server.create(pack.to_string(), vec!["x".into()]).await.unwrap();
            }
            scene.server.rot(packs[..rotten].into());
            for (number, &pack) in packs.iter().take(rotten.min(200)).enumerate() {
                let kind =
                    if is_outage && number >= 64 { ErrorKind::Unavailable } else { ErrorKind::Corrupt };
                assert_eq!(mirror.site.touch(pack).await.unwrap_err().kind, kind, "{number} of {count}");
            }
        });
    }
}

#[test]
fn a_push_that_goes_on_sends_no_repacked_chunk_again() {
    World::run(1, async |world| {
        let scene = Scene::new(&world, 1).await;
        let first = scene.host.back_up(&Tree::of((1..=32).map(|file| file * 8))).await.unwrap();
        scene.host.back_up(&Tree::of((1..=8).map(|file| file * 32))).await.unwrap();
        scene.cluster.forget(vec![first]).await.unwrap();
        let is_repacked = async || {
            scene.cluster.collect().await.is_ok()
                && scene.cluster.ledger().packs().writers().any(|(_, packs)| packs.host.is_none())
        };
        scene.cluster.until("it is repacked", is_repacked).await;
        let packs = || {
            let objects = scene.server.memory.0.lock().objects.clone();
            Vec::from_iter(objects.into_keys().filter(|name| name.starts_with("packs")))
        };
        let before = packs().len();
        scene.server.set(|it| (it.method == "PUT" && it.name.starts_with("index")).then_some(Fate::Fails));
        assert!(scene.push().await.is_err());
        scene.server.set(|_| None);
        assert_eq!(scene.push().await.unwrap().snapshots_added, 1);
        assert_eq!(packs().len(), before + 1);
        let objects = scene.server.memory.0.lock().objects.clone();
        assert_eq!(super::read_all(&scene.cluster, &scene.host.keys, objects).await.unwrap().len(), 2);
    });
}

#[test]
fn the_list_of_packs_can_be_read_though_pushes_have_replaced_it() {
    World::run(1, async |world| {
        let scene = Scene::new(&world, 1).await;
        let mirror = scene.open().await.unwrap();
        for _ in 0..2 {
            scene.push().await.unwrap();
        }
        let newest = scene.open().await.unwrap();
        assert_eq!(mirror.packs().try_concat().await.unwrap(), packs_of(&newest).await);
        let list = newest.manifest().packs[0].copies.map(|id| Name::Object(Kind::Catalogue, id).to_string());
        scene.server.remove(list.into()).await.unwrap();
        assert!(mirror.packs().try_concat().await.is_err());
    });
}

#[test]
fn a_push_changes_nothing_while_the_index_and_all_of_many_packs_fail() {
    World::run(1, async |world| {
        let scene = Scene::empty(&world, 1).await;
        for file in 0..70 {
            scene.host.back_up(&Tree::of([file])).await.unwrap();
            scene.push().await.unwrap();
        }
        let before = scene.open().await.unwrap().manifest();
        scene.server.set(|it| {
            let is_hit = it.name.starts_with("packs/") || it.name.starts_with("index/");
            (it.method == "GET" && is_hit).then_some(Fate::Fails)
        });
        assert!(scene.push().await.is_err());
        scene.server.set(|_| None);
        assert_eq!(scene.open().await.unwrap().manifest(), before);
        assert_eq!(scene.push().await.unwrap().objects_mended, 0);
    });
}

#[test]
fn a_cancelled_push_stops_although_another_node_leads_it() {
    World::run(1, async |world| {
        let scene = Scene::new(&world, 3).await;
        let (leader, ledger) = (scene.cluster.leader().unwrap().id, &scene.cluster.admin.ledger);
        scene.host.back_up(&Tree::of(8..16)).await.unwrap();
        scene.server.set(move |it| (it.from == Some(leader)).then_some(Fate::Fails));
        let mut stop = world.stop_at("mirror.sent");
        let cancel = async {
            stop.reached().await;
            ledger.ask(CancelTask(ledger.ask(ListTasks).await.unwrap()[0].id)).await.unwrap();
        };
        assert_eq!(tokio::join!(scene.push(), cancel).0.unwrap_err().code, cairn_core::ErrorCode::Stopped);
        sleep(Duration::from_secs(1)).await;
        drop(stop);
        sleep(MINUTE).await;
        assert_eq!(scene.push().await.unwrap().snapshots_added, 1, "the cancelled push went on");
    });
}
