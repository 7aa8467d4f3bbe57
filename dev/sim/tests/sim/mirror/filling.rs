//! Filling a cluster from a mirror that knows more than the cluster has taken in.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use cairn_core::{Level, Result, WriterId};
use cairn_ledger::{Command, Ledger, MirrorSchedule, Remnant};
use cairn_mirror::{Mirror, Site, push::Options};
use cairn_sim::{Blueprint, TestCluster, Tree, World};

use super::{Memory, Objects, URL, blueprint_with, push};
use crate::collection::{damage::find_on_disks, places};

const HOUR: Duration = Duration::from_secs(3600);

/// A mirror with one snapshot on hold. The original's next push has yet to arrive.
struct Original {
    bucket: Memory,
    founding: (Remnant, WriterId),
    after_next_push: Objects,
}

impl Original {
    /// One whose next push changes nothing.
    async fn as_pushed(bucket: Memory, cluster: &TestCluster) -> Self {
        let mirror = open(&bucket, cluster).await.unwrap();
        let founding =
            (mirror.site.remnant(&mirror.manifest()).await.unwrap(), mirror.manifest().last_writer);
        let after_next_push = bucket.0.lock().objects.clone();
        Self { bucket, founding, after_next_push }
    }

    fn that_goes_on_with(commands: Vec<Command>) -> Self {
        World::run(1, async |world| {
            let bucket = Memory::default();
            let cluster = TestCluster::start(&world, blueprint_with(&bucket, 1)).await;
            let snapshots = vec![cluster.enrol("web1").await.back_up(&Tree::of(0..8)).await.unwrap()];
            let hold = Command::AddHold { name: "case".into(), host: None, snapshots };
            cluster.admin.ledger.submit(hold).await.unwrap();
            push(&cluster).await.unwrap();
            let Self { bucket, founding, after_next_push: earlier } = Self::as_pushed(bucket, &cluster).await;
            for command in commands {
                cluster.admin.ledger.submit(command).await.unwrap();
            }
            push(&cluster).await.unwrap();
            let after_next_push = std::mem::replace(&mut bucket.0.lock().objects, earlier);
            Self { bucket, founding, after_next_push }
        })
    }

    /// A cluster that was made for the mirror at this level. It has been migrated since, if that is an old one.
    async fn successor(&self, world: &World, level: Level, blueprint: Blueprint) -> TestCluster {
        let (remnant, last_writer) = self.founding.clone();
        let found = |new: Ledger| {
            let founded = new.founded_at(level).awaiting_fill(remnant, last_writer).unwrap();
            // That drops whatever the level has no place for.
            Ledger::decode(&founded.encode()).unwrap()
        };
        let cluster = TestCluster::start_from(found, world, blueprint);
        let has_risen = async || cluster.leader().is_some() && cluster.ledger().level() == Level::NEWEST;
        cluster.until("it leads at the newest level", has_risen).await;
        cluster
    }

    async fn fill(&self, cluster: &TestCluster) -> Result<()> {
        cairn_mirror::fill(&cluster.admin, &open(&self.bucket, cluster).await?, None, |_| {}).await?;
        cairn_mirror::note_checked(&cluster.admin).await
    }

    fn let_next_push_arrive(&self) {
        self.bucket.0.lock().objects = self.after_next_push.clone();
    }
}

async fn open(bucket: &Memory, cluster: &TestCluster) -> Result<Arc<Mirror>> {
    let site = Site::open(&cluster.admin.env, Arc::new(bucket.clone()), &URL.parse()?, None, false).await?;
    Mirror::open(site).await
}

#[test]
fn a_push_waits_until_the_cluster_has_the_protections_that_its_fill_missed() {
    let later = || vec![Command::RevokeHost("web1".into()), Command::SetLock(HOUR)];
    for sets_them_by_hand in [false, true] {
        let original = Original::that_goes_on_with(later());
        World::run(2, async |world| {
            let blueprint = blueprint_with(&original.bucket, 1);
            let cluster = original.successor(&world, Level::NEWEST, blueprint).await;
            let ledger = &cluster.admin.ledger;
            original.fill(&cluster).await.unwrap();
            original.let_next_push_arrive();
            let expect_refusal = async || {
                let refusal = push(&cluster).await.unwrap_err();
                assert!(refusal.message.contains("a longer lock, the revocation of host web1"), "{refusal}");
            };
            expect_refusal().await;
            // The cluster's own note of a revocation hides nothing.
            let schedule =
                MirrorSchedule { url: URL.into(), every: 24 * HOUR, delay: None, bytes_per_second: None };
            ledger.submit(Command::ScheduleMirror(Some(schedule))).await.unwrap();
            assert!(cairn_mirror::push::tell_mirrors(ledger, None).await.unwrap().is_empty());
            expect_refusal().await;

            if sets_them_by_hand {
                for command in later() {
                    ledger.submit(command).await.unwrap();
                }
            } else {
                let mirror = open(&original.bucket, &cluster).await.unwrap();
                cairn_mirror::inherit_protections(&cluster.admin, &mirror).await.unwrap();
                assert_eq!(cluster.ledger().lock().period, HOUR);
                // What the admin lets go of now isn't missed.
                ledger.submit(Command::SetLock(Duration::ZERO)).await.unwrap();
            }
            push(&cluster).await.unwrap();
        });
    }
}

#[test]
fn a_cluster_that_was_made_without_its_hosts_own_keys_is_not_filled() {
    let original = Original::that_goes_on_with(Vec::new());
    World::run(2, async |world| {
        let cluster = original.successor(&world, Level::FOURTH, blueprint_with(&original.bucket, 1)).await;
        let refusal = original.fill(&cluster).await.unwrap_err();
        assert!(refusal.message.contains("left out the keys"), "{refusal}");
    });
}

#[test]
fn a_take_over_by_a_cluster_that_was_made_below_level_6_names_what_differs_and_undoes_nothing() {
    let original = Original::that_goes_on_with(vec![Command::SetDailyFloor(30)]);
    World::run(2, async |world| {
        let (base, id) = (blueprint_with(&original.bucket, 1), Arc::new(OnceLock::new()));
        let founding = id.clone();
        let configure = Arc::new(move |config: &mut cairn_node::Config| {
            (base.configure)(config);
            config.founding = founding.get().copied().unwrap_or_default();
        });
        let blueprint = Blueprint { configure, ..Blueprint::new(1) };
        let cluster = original.successor(&world, Level::FIFTH, blueprint).await;
        original.fill(&cluster).await.unwrap();
        for command in [Command::EndRecovery, Command::ReleaseHold("case".into())] {
            cluster.admin.ledger.submit(command).await.unwrap();
        }
        original.let_next_push_arrive();
        id.set(cluster.ledger().id().0).unwrap();
        cluster.restart(cluster.machines()[0].id);
        cluster.until("it leads", async || cluster.leader().is_some()).await;

        let take_over = async |anew| {
            let options = Options { take_over: true, anew, ..Options::to(URL.parse().unwrap()) };
            cairn_mirror::push::push(&cluster.admin.ledger, options, |_| {}).await
        };
        let refusal = take_over(false).await.unwrap_err();
        assert!(refusal.message.contains("the hold case, a longer daily floor"), "{refusal}");
        take_over(true).await.unwrap();
        assert!(cluster.ledger().holds().0.is_empty());
    });
}

/// What each of two hosts is charged after a fill. Collection has put their data into one pack before the push.
fn charges_after_a_fill(is_header_unreadable: bool) -> [u64; 2] {
    const NAMES: [&str; 2] = ["web", "db"];
    let original = World::run(1, async |world| {
        let bucket = Memory::default();
        let cluster = TestCluster::start(&world, blueprint_with(&bucket, 1)).await;
        let mut chunks = Vec::new();
        for (name, first) in NAMES.into_iter().zip([0, 10_000].map(|first| first + Tree::FIRST_TINY_FILE)) {
            let (host, kept) = (cluster.enrol(name).await, Vec::from_iter(first..first + 1000));
            let old = host.back_up(&Tree(vec![Vec::from_iter(first..first + 3000)])).await.unwrap();
            host.back_up(&Tree(vec![kept])).await.unwrap();
            cluster.forget(vec![old]).await.unwrap();
            chunks.push(Tree::file(&host.keys, first).id());
        }
        cluster.collect().await.unwrap();
        let pack = places(&cluster, chunks[0]).await.unwrap()[0].pack;
        assert_eq!(places(&cluster, chunks[1]).await.unwrap()[0].pack, pack);
        if is_header_unreadable {
            // The header is so long that no chunk shares a block with its end.
            let end = cluster.admin.objects.read(pack, pack.len - 64..pack.len - 32).await.unwrap();
            let [(machine, path, offset)] = &find_on_disks(&cluster, &end)[..] else {
                panic!("it has one copy")
            };
            machine.drive.rot(path, *offset);
        }
        push(&cluster).await.unwrap();
        Original::as_pushed(bucket, &cluster).await
    });
    World::run(2, async |world| {
        let cluster = original.successor(&world, Level::NEWEST, blueprint_with(&original.bucket, 1)).await;
        original.fill(&cluster).await.unwrap();
        let ledger = cluster.ledger();
        NAMES.map(|name| ledger.charges().of(ledger.hosts().named(name).unwrap().id))
    })
}

/// A known issue.
#[test]
#[should_panic = "open bug push-cant-read-header-pack-several"]
fn a_fill_charges_the_hosts_of_a_pack_whose_header_the_push_could_not_read() {
    let (due, charged) = (charges_after_a_fill(false), charges_after_a_fill(true));
    assert_eq!(charged, due, "open bug push-cant-read-header-pack-several");
}
