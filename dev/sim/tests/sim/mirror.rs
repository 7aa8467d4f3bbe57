//! A mirror is whole at every moment, while nodes die and freeze, collection runs, and the bucket fails and lies.

mod filling;
mod filling_beside_backups;
mod outages;
mod tasks;
mod wear;

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{Error, NodeId, Principal, Result, SnapshotId, error};
use cairn_format::keys::HostKeys;
use cairn_ledger::{Command, MirrorSchedule};
use cairn_mirror::{
    Access, Address, Bucket, Buckets, Mirror, Site,
    push::{Options, Progress},
};
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use cairn_world::Dice;
use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use tokio::time::sleep;

const URL: &str = "file:///mirror";

type Objects = BTreeMap<String, Bytes>;

#[derive(Default)]
struct State {
    objects: Objects,
    /// What it held after each commit and each removal.
    moments: Vec<Objects>,
    /// Without them nothing fails.
    dice: Option<Dice>,
    /// What the next listing of packs fails with.
    next_listing: Option<Error>,
    /// Objects that have gone, and that listings still show.
    ghosts: Objects,
    pack_bytes_read: usize,
    /// It takes no write, as if it had overshot its quota.
    is_overshot: bool,
}

#[derive(Clone, Default)]
struct Memory(Arc<Mutex<State>>);

impl std::fmt::Debug for Memory {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Memory")
    }
}

impl Memory {
    /// A request takes long with the chance `stalls`, and has its effect even if its caller has died by then. It may fail
    /// before or after that.
    fn request<T: Send + 'static>(
        &self,
        stalls: f64,
        act: impl FnOnce(&mut State) -> Result<T> + Send + 'static,
    ) -> BoxFuture<'static, Result<T>> {
        let state = self.0.clone();
        let serving = tokio::spawn(async move {
            let draw = |dice: &Dice| {
                (
                    dice.up_to(Duration::from_millis(if dice.chance(stalls) { 40_000 } else { 60 })),
                    dice.below(150),
                )
            };
            let (takes, fate) = state.lock().dice.as_ref().map_or((Duration::ZERO, 2), draw);
            sleep(takes).await;
            let outcome = (fate > 0).then(|| act(&mut state.lock()));
            outcome.filter(|_| fate > 1).unwrap_or_else(|| Err(error!(Unavailable, "the bucket failed")))
        });
        serving.map(Result::unwrap).boxed()
    }
}

impl Bucket for Memory {
    fn create(&self, name: String, parts: Vec<Bytes>) -> BoxFuture<'_, Result<bool>> {
        self.request(if name.starts_with("manifests") { 0.1 } else { 0.002 }, move |state| {
            cairn_core::ensure!(!state.is_overshot, Full, "the quota is exceeded");
            let (is_new, is_commit) = (!state.objects.contains_key(&name), name.starts_with("manifests"));
            state.objects.entry(name).or_insert_with(|| parts.concat().into());
            state.moments.extend(is_commit.then(|| state.objects.clone()));
            Ok(is_new)
        })
    }

    fn read(&self, name: String, range: Range<u32>) -> BoxFuture<'_, Result<Bytes>> {
        self.request(0.002, move |state| {
            state.pack_bytes_read += if name.starts_with("packs") { range.len() } else { 0 };
            let object = state.objects.get(&name).ok_or_else(|| error!(NotFound, "there is no {name}"))?;
            let part = object.get(range.start as usize..range.end as usize);
            Ok(object.slice_ref(part.ok_or_else(|| error!(Corrupt, "it is cut short"))?))
        })
    }

    fn len(&self, name: String) -> BoxFuture<'_, Result<Option<u64>>> {
        self.request(0.002, move |state| Ok(state.objects.get(&name).map(|object| object.len() as u64)))
    }

    /// A listing may be of any earlier moment, and lack anything.
    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64)>> {
        let folder = folder.to_owned();
        let listing =
            self.request(0.002, move |State { objects, moments, dice, next_listing, ghosts, .. }| {
                next_listing.take_if(|_| folder == "packs").map_or(Ok(()), Err)?;
                let lying = dice.as_ref().filter(|dice| dice.chance(0.2));
                let objects = lying.and_then(|dice| dice.pick(moments.iter())).unwrap_or(objects);
                let is_shown =
                    |name: &str| name.starts_with(&folder) && lying.is_none_or(|dice| dice.chance(0.7));
                let shown = objects.iter().chain(&*ghosts).filter(|(name, _)| is_shown(name));
                Ok(Vec::from_iter(shown.map(|(name, object)| Ok((name.clone(), object.len() as u64)))))
            });
        listing
            .map(|listing| stream::iter(listing.unwrap_or_else(|error| vec![Err(error)])))
            .flatten_stream()
            .boxed()
    }

    fn remove(&self, names: Vec<String>) -> BoxFuture<'_, Result<()>> {
        self.request(0.3, move |state| {
            state.objects.retain(|name, _| !names.contains(name));
            state.moments.push(state.objects.clone());
            Ok(())
        })
    }
}

impl Buckets for Memory {
    fn own_access(&self) -> Result<Option<Access>> {
        Ok(None)
    }

    fn open(&self, _: &Address, _: Option<&Access>, _: bool) -> Result<Arc<dyn Bucket>> {
        Ok(Arc::new(self.clone()))
    }
}

fn blueprint_with(bucket: &Memory, nodes: usize) -> Blueprint {
    let bucket = bucket.clone();
    let configure =
        Arc::new(move |config: &mut cairn_node::Config| config.buckets = Some(Arc::new(bucket.clone())));
    Blueprint { configure, ..Blueprint::new(nodes) }
}

async fn push(cluster: &TestCluster) -> Result<cairn_mirror::push::Progress> {
    let (address, access, delay, bytes_per_second) = (URL.parse()?, None, None, None);
    let options = cairn_mirror::push::Options {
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
    };
    cairn_mirror::push::push(&cluster.admin.ledger, options, |_| {}).await
}

/// Opens every chunk of every snapshot that these objects list.
async fn read_all(cluster: &TestCluster, keys: &HostKeys, objects: Objects) -> Result<Vec<SnapshotId>> {
    let calm = Memory(Arc::new(State { objects, ..State::default() }.into()));
    let mirror =
        Mirror::open(Site::open(&cluster.admin.env, Arc::new(calm), &URL.parse()?, None, false).await?)
            .await?;
    let (rows, reader) = (mirror.snapshots(|_| true).await?, mirror.reader());
    let mut level: Vec<_> = rows.iter().map(|row| row.record.open(keys).unwrap().root).collect();
    while !level.is_empty() {
        let chunks: Result<Vec<_>> = reader.read(keys, &level).await?.into_iter().collect();
        level = chunks?.into_iter().flat_map(|chunk| chunk.children).collect();
        level.sort_by_key(|child| child.id);
        level.dedup();
    }
    Ok(rows.iter().map(|row| row.record.id()).collect())
}

#[test]
fn a_mirror_is_whole_at_every_moment_and_catches_up() {
    let seeds = std::env::var("CAIRN_MIRROR_SEEDS").map_or(8, |count| count.parse().unwrap());
    (0..seeds).for_each(|seed| World::run(seed, async |world| play(seed, world).await));
}

#[test]
fn a_wrong_clock_neither_hastens_an_expiry_nor_sticks() {
    World::run(1, async |world| {
        let bucket = Memory::default();
        let buckets = bucket.clone();
        let configure =
            Arc::new(move |config: &mut cairn_node::Config| config.buckets = Some(Arc::new(buckets.clone())));
        let cluster = TestCluster::start(&world, Blueprint { configure, ..Blueprint::new(3) }).await;
        let host = cluster.enrol("web1").await;
        let push = async || {
            let (address, delay) = (URL.parse().unwrap(), Some(Duration::from_secs(300)));
            let options = cairn_mirror::push::Options {
                address,
                access: None,
                delay,
                bytes_per_second: None,
                purge: false,
                anew: false,
                take_over: false,
                is_namesake: false,
                revising: None,
                may_drop: true,
                delay_seen: None,
            };
            cairn_mirror::push::push(&cluster.admin.ledger, options, |_| {}).await.unwrap();
            let objects = bucket.0.lock().objects.clone();
            read_all(&cluster, &host.keys, objects).await.unwrap()
        };
        let snapshot = host.back_up(&Tree::of(0..8)).await.unwrap();
        push().await;
        cluster.forget(vec![snapshot]).await.unwrap();
        push().await;
        let began = || cluster.ledger().mirroring().last_push.as_ref().unwrap().began;
        let first = began();
        for days in [365, -365] {
            cluster.machines().iter().for_each(|machine| machine.process.jump_clock(days * 86_400_000));
            assert_eq!(push().await, [snapshot]);
        }
        sleep(Duration::from_secs(310)).await;
        assert_eq!(push().await, []);
        assert!(began().since(first) < Duration::from_secs(3600));
    });
}

/// The next push may rely on an unneeded pack again, by the word of a listing that lags.
#[test]
fn a_purge_that_cannot_commit_removes_no_pack_that_the_next_push_relies_on() {
    World::run(1, async |world| {
        let bucket = Memory::default();
        let cluster = TestCluster::start(&world, blueprint_with(&bucket, 1)).await;
        let host = cluster.enrol("web1").await;
        let old = host.back_up(&Tree::of(0..8)).await.unwrap();
        push(&cluster).await.unwrap();
        cluster.forget(vec![old]).await.unwrap();
        push(&cluster).await.unwrap();
        let mut packs = bucket.0.lock().objects.clone();
        packs.retain(|name, _| name.starts_with("packs"));
        bucket.0.lock().is_overshot = true;
        let purge = Options {
            purge: true,
            delay: Some(Duration::ZERO),
            may_drop: true,
            ..Options::to(URL.parse().unwrap())
        };
        cairn_mirror::push::push(&cluster.admin.ledger, purge, |_| {}).await.unwrap_err();
        let objects = bucket.0.lock().objects.clone();
        assert!(read_all(&cluster, &host.keys, objects).await.unwrap().contains(&old));
        bucket.0.lock().is_overshot = false;
        bucket.0.lock().ghosts = packs;

        let new = host.back_up(&Tree::of(0..8)).await.unwrap();
        push(&cluster).await.unwrap();
        let objects = bucket.0.lock().objects.clone();
        assert!(read_all(&cluster, &host.keys, objects).await.unwrap().contains(&new));
    });
}

#[test]
fn a_leader_of_the_release_before_is_asked_for_no_push_that_it_would_take_for_a_plain_one() {
    use cairn_ledger::messages::{Routed, ToLeader};
    use cairn_ledger_client::LedgerClient;

    #[derive(Clone, serde::Serialize, serde::Deserialize)]
    struct Push {
        ticket: u64,
        options: Options,
    }
    cairn_ledger::leader_rpc!(Push, "mirror.push", Admin, (Progress, Option<Result<()>>));

    World::run(1, async |world| {
        let (old, mut router) =
            (world.start("old", Principal::Node(NodeId(1))), cairn_env::Router::default());
        router.on(&Arc::new(()), async |_, _, _: ToLeader<Push>| {
            Ok(Routed::Served((Progress::default(), Some(Ok(())))))
        });
        old.serve(Arc::new(router));
        let ledger = LedgerClient::new(world.start("admin", Principal::Admin).env(), vec![old.endpoint()]);
        ledger.learn_map(Default::default());
        let push = |take_over| {
            cairn_mirror::push::push(
                &ledger,
                Options { take_over, ..Options::to(URL.parse().unwrap()) },
                |_| {},
            )
        };
        push(false).await.unwrap();
        assert!(
            push(true).await.is_err() && cairn_mirror::push::revise(&ledger, URL, "web", None).await.is_err()
        );
    });
}

#[test]
fn a_full_disk_of_a_node_is_not_taken_for_a_full_mirror() {
    World::run(1, async |world| {
        let bucket = Memory::default();
        let buckets = bucket.clone();
        let configure =
            Arc::new(move |config: &mut cairn_node::Config| config.buckets = Some(Arc::new(buckets.clone())));
        let cluster = TestCluster::start(&world, Blueprint { configure, ..Blueprint::new(1) }).await;
        let (address, access, delay, bytes_per_second) = (URL.parse().unwrap(), None, None, None);
        let options = cairn_mirror::push::Options {
            address,
            access,
            delay,
            bytes_per_second,
            purge: true,
            anew: false,
            take_over: false,
            is_namesake: false,
            revising: None,
            may_drop: true,
            delay_seen: None,
        };
        let push = || cairn_mirror::push::push(&cluster.admin.ledger, options.clone(), |_| {});
        cluster.enrol("web1").await.back_up(&Tree::of(0..8)).await.unwrap();
        push().await.unwrap();
        // A node writes to its own disk only once a set has half a million chunks, so a listing brings that error instead.
        bucket.0.lock().next_listing = Some(std::io::Error::from(std::io::ErrorKind::StorageFull).into());
        bucket.0.lock().moments.clear();
        assert_eq!(push().await.unwrap().held_back, None);
        assert_eq!(bucket.0.lock().next_listing, None);
        let has_reserve = |objects: &Objects| objects.keys().any(|name| name.starts_with("reserve/"));
        assert!(bucket.0.lock().moments.iter().all(has_reserve));
    });
}

async fn play(seed: u64, world: World) {
    let (bucket, dice) = (Memory::default(), world.dice().fork());
    bucket.0.lock().dice = Some(dice.fork());
    let buckets = bucket.clone();
    let configure =
        Arc::new(move |config: &mut cairn_node::Config| config.buckets = Some(Arc::new(buckets.clone())));
    let cluster = TestCluster::start(&world, Blueprint { configure, ..Blueprint::new(6) }).await;
    let host = cluster.enrol("web1").await;
    let (every, delay) = (Duration::from_secs(2), Some(Duration::from_secs(seed % 2 * 20)));
    let schedule = MirrorSchedule { url: URL.into(), every, delay, bytes_per_second: None };
    cluster.admin.ledger.submit(Command::ScheduleMirror(Some(schedule))).await.unwrap();

    let mut listed = Vec::new();
    for _ in 0..24 {
        // Files come back after they have gone, so packs that were unneeded are needed again.
        let share = dice.pick([0.05, 0.3, 0.8]).unwrap();
        listed.push(host.back_up(&Tree::of((1..20).filter(|_| dice.chance(share)))).await.unwrap());
        sleep(dice.up_to(Duration::from_secs(4))).await;
        let victim = if dice.chance(0.5) { cluster.leader() } else { dice.pick(cluster.machines()) }.unwrap();
        match dice.below(3) {
            0 => cluster.restart(victim.id),
            1 => victim.process.pause(),
            _ => {}
        }
        let forgotten = listed.drain(..listed.len().saturating_sub(1 + dice.below(2))).collect();
        cluster.forget(forgotten).await.unwrap();
        cluster.collect().await.unwrap();
        sleep(dice.up_to(Duration::from_secs(12))).await;
        // A leader that wakes goes on with a push that others have long overtaken.
        victim.process.resume();
        cluster.until_healthy().await;
    }
    bucket.0.lock().dice = None;
    let present = || bucket.0.lock().objects.clone();
    let has_caught_up =
        async || read_all(&cluster, &host.keys, present()).await.is_ok_and(|found| found == listed);
    cluster.until("the mirror to catch up", has_caught_up).await;
    let moments = std::mem::take(&mut bucket.0.lock().moments);
    assert!(moments.len() > 12, "seed {seed}");
    for (number, objects) in moments.into_iter().enumerate() {
        if let Err(error) = read_all(&cluster, &host.keys, objects).await {
            panic!("seed {seed}, moment {number}: {error}");
        }
    }
}

#[test]
fn a_revocation_does_not_wait_for_the_next_scheduled_push() {
    World::run(1, async |world| {
        let bucket = Memory::default();
        bucket.0.lock().dice = Some(world.dice().fork());
        let configure =
            Arc::new(move |config: &mut cairn_node::Config| config.buckets = Some(Arc::new(bucket.clone())));
        let cluster = TestCluster::start(&world, Blueprint { configure, ..Blueprint::new(3) }).await;
        cluster.enrol("stolen").await.back_up(&Tree::of(0..8)).await.unwrap();
        let every = Duration::from_secs(86_400);
        let schedule = MirrorSchedule { url: URL.into(), every, delay: None, bytes_per_second: None };
        let last_push = || cluster.ledger().mirroring().last_push.clone();
        cluster.admin.ledger.submit(Command::ScheduleMirror(Some(schedule))).await.unwrap();
        cluster.until("it has pushed", async || last_push().is_some()).await;
        let first = last_push().unwrap().manifest;

        cluster.admin.ledger.submit(Command::RevokeHost("stolen".into())).await.unwrap();
        cluster.until("it has pushed again", async || last_push().unwrap().manifest > first).await;
        let second = last_push();
        sleep(Duration::from_secs(120)).await;
        assert_eq!(last_push(), second, "one push is enough");
    });
}
