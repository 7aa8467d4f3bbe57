//! Filling a cluster that is held at an earlier level, or that an earlier release made.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    time::Duration,
};

use cairn_core::{Level, Result};
use cairn_ledger::{Command, Ledger, MirrorSchedule, Recovery};
use cairn_mirror::{Mirror, Site, push::Options};
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use parking_lot::Mutex;

use super::{Memory, URL};

/// One node, which supports the level that `build` has at its start.
fn blueprint(bucket: &Memory, build: &Arc<AtomicU8>) -> Blueprint {
    let (bucket, build) = (bucket.clone(), build.clone());
    let configure = Arc::new(move |config: &mut cairn_node::Config| {
        config.buckets = Some(Arc::new(bucket.clone()));
        config.ledger.newest_level = Level(build.load(Relaxed));
    });
    Blueprint { configure, ..Blueprint::new(1) }
}

async fn open(bucket: &Memory, cluster: &TestCluster) -> Result<Arc<Mirror>> {
    let site = Site::open(&cluster.admin.env, Arc::new(bucket.clone()), &URL.parse()?, None, false).await?;
    Mirror::open(site).await
}

#[test]
fn a_fill_at_the_third_level_copies_all_and_names_the_protections_that_it_cannot_take_over() {
    fill_at_the_third_level(false);
}

#[test]
fn a_push_at_the_fourth_level_waits_until_the_fill_has_taken_over_what_it_had_missed() {
    fill_at_the_third_level(true);
}

#[test]
fn a_mirror_of_hosts_with_own_keys_stops_an_older_fill_and_fills_no_cluster_that_lacks_those_keys() {
    let (bucket, founding, build) = (Memory::default(), Mutex::new(None), Arc::new(AtomicU8::new(4)));
    let blueprint = || blueprint(&bucket, &build);
    let open = async |cluster: &TestCluster| open(&bucket, cluster).await;
    World::run(1, async |world| {
        let cluster = TestCluster::start_at(Level::FOURTH, &world, blueprint()).await;
        let ledger = &cluster.admin.ledger;
        let (_process, old) = cluster.enrol("old").await.connect();
        crate::old_programs::read_at(Level::FOURTH, &old.ledger).await.unwrap();
        build.store(5, Relaxed);
        cluster.restart(cluster.machines()[0].id);
        let has_risen = async || cluster.leader().is_some() && cluster.ledger().level() == Level::FIFTH;
        cluster.until("the level has risen", has_risen).await;
        let push = async || {
            let (address, access, delay, bytes_per_second) = (URL.parse().unwrap(), None, None, None);
            let options = Options {
                address,
                access,
                delay,
                bytes_per_second,
                purge: false,
                anew: false,
                take_over: false,
                is_namesake: false,
                revising: None,
            };
            cairn_mirror::push::push(ledger, options, |_| {}).await.unwrap();
            open(&cluster).await.unwrap()
        };
        assert_eq!(push().await.manifest().client_level, Level::FOURTH);

        cluster.enrol("new").await.back_up(&Tree::of(0..2)).await.unwrap();
        let mirror = push().await;
        assert_eq!(cluster.ledger().map().client_level, Level::FOURTH);
        assert_eq!(mirror.manifest().client_level, Level::FIFTH);
        let remnant = mirror.site.remnant(&mirror.manifest()).await.unwrap();
        *founding.lock() = Some((remnant, mirror.manifest().last_writer));
    });
    World::run(2, async |world| {
        let (remnant, last_writer) = founding.lock().take().unwrap();
        // Level 4 has no place for the keys.
        let found = |new: Ledger| {
            let founded = new.founded_at(Level::FOURTH).awaiting_fill(remnant, last_writer).unwrap();
            Ledger::decode(&founded.encode()).unwrap()
        };
        let cluster = TestCluster::start_from(found, &world, blueprint());
        cluster.until("it leads", async || cluster.leader().is_some()).await;
        let filled = cairn_mirror::fill(&cluster.admin, &open(&cluster).await.unwrap(), None, |_| {}).await;
        assert!(filled.is_err_and(|error| error.message.contains("`cairn init --mirror`")));
    });
}

fn fill_at_the_third_level(rises: bool) {
    let (bucket, founding, build) = (Memory::default(), Mutex::new(None), Arc::new(AtomicU8::new(3)));
    let blueprint = || blueprint(&bucket, &build);
    let open = async |cluster: &TestCluster| open(&bucket, cluster).await;
    let later = || [Command::RevokeHost("web1".into()), Command::SetLock(Duration::from_secs(3600))];
    World::run(1, async |world| {
        let cluster = TestCluster::start_at(Level::THIRD, &world, blueprint()).await;
        let (address, access, delay, bytes_per_second) = (URL.parse().unwrap(), None, None, None);
        let options = Options {
            address,
            access,
            delay,
            bytes_per_second,
            purge: false,
            anew: false,
            take_over: false,
            is_namesake: false,
            revising: None,
        };
        let push = || cairn_mirror::push::push(&cluster.admin.ledger, options.clone(), |_| {});
        cluster.enrol("web1").await.back_up(&Tree::of(0..8)).await.unwrap();
        push().await.unwrap();
        let mirror = open(&cluster).await.unwrap();
        let remnant = mirror.site.remnant(&mirror.manifest()).await.unwrap();
        *founding.lock() = Some((remnant, mirror.manifest().last_writer));
        for command in later() {
            cluster.admin.ledger.submit(command).await.unwrap();
        }
        push().await.unwrap();
    });
    World::run(2, async |world| {
        let (remnant, last_writer) = founding.lock().take().unwrap();
        let found = |new: Ledger| new.founded_at(Level::THIRD).awaiting_fill(remnant, last_writer).unwrap();
        let cluster = TestCluster::start_from(found, &world, blueprint());
        cluster.until("it leads", async || cluster.leader().is_some()).await;
        let mirror = open(&cluster).await.unwrap();
        assert_eq!(cairn_mirror::fill(&cluster.admin, &mirror, None, |_| {}).await.unwrap().snapshots, 1);
        assert_eq!(cluster.ledger().recovery(), Some(Recovery::AwaitingCheck));
        let missed =
            async || Vec::from_iter(cairn_mirror::missed_protections(&cluster.admin, &mirror).await.unwrap());
        assert_eq!(missed().await, ["a longer lock", "the revocation of host web1"]);
        let (address, access, delay, bytes_per_second) = (URL.parse().unwrap(), None, None, None);
        let options = Options {
            address,
            access,
            delay,
            bytes_per_second,
            purge: false,
            anew: false,
            take_over: false,
            is_namesake: false,
            revising: None,
        };
        let push = || cairn_mirror::push::push(&cluster.admin.ledger, options.clone(), |_| {});
        assert!(push().await.is_err_and(|error| error.message.contains("a longer lock")));
        if rises {
            build.store(4, Relaxed);
            cluster.restart(cluster.machines()[0].id);
            let has_risen = async || cluster.leader().is_some() && cluster.ledger().level() == Level::FOURTH;
            cluster.until("the level has risen", has_risen).await;
            assert!(push().await.is_err_and(|error| error.message.contains("a longer lock")));
            // The cluster's own note of a revocation hides nothing.
            let (every, url) = (Duration::from_secs(86_400), URL.into());
            let schedule = MirrorSchedule { url, every, delay: None, bytes_per_second: None };
            cluster.admin.ledger.submit(Command::ScheduleMirror(Some(schedule))).await.unwrap();
            assert!(cairn_mirror::push::tell_mirrors(&cluster.admin.ledger, None).await.unwrap().is_empty());
            assert!(push().await.is_err_and(|error| error.message.contains("a longer lock")));

            assert!(missed().await.is_empty());
            assert_eq!(cluster.ledger().lock().period, Duration::from_secs(3600));
            // What the admin lets go of now isn't missed.
            cluster.admin.ledger.submit(Command::SetLock(Duration::ZERO)).await.unwrap();
        } else {
            for command in later() {
                cluster.admin.ledger.submit(command).await.unwrap();
            }
            assert!(missed().await.is_empty());
        }
        push().await.unwrap();
    });
}

#[test]
fn a_take_over_after_a_fill_below_level_6_names_what_differs_and_undoes_nothing() {
    let (bucket, remnant, build) = (Memory::default(), Mutex::new(None), Arc::new(AtomicU8::new(5)));
    let push = async |cluster: &TestCluster, take_over, anew| {
        let options = Options { take_over, anew, ..Options::to(URL.parse().unwrap()) };
        cairn_mirror::push::push(&cluster.admin.ledger, options, |_| {}).await
    };
    let earlier = Mutex::new(Default::default());
    World::run(1, async |world| {
        let cluster = TestCluster::start_at(Level::FIFTH, &world, blueprint(&bucket, &build)).await;
        let snapshots = vec![cluster.enrol("web1").await.back_up(&Tree::of(0..8)).await.unwrap()];
        cluster
            .admin
            .ledger
            .submit(Command::AddHold { name: "case".into(), host: None, snapshots })
            .await
            .unwrap();
        push(&cluster, false, false).await.unwrap();
        let mirror = open(&bucket, &cluster).await.unwrap();
        *remnant.lock() =
            Some((mirror.site.remnant(&mirror.manifest()).await.unwrap(), mirror.manifest().last_writer));
        *earlier.lock() = bucket.0.lock().objects.clone();
        cluster.admin.ledger.submit(Command::SetDailyFloor(30)).await.unwrap();
        push(&cluster, false, false).await.unwrap();
    });
    // The second push comes only after the fill.
    let later = std::mem::replace(&mut bucket.0.lock().objects, earlier.into_inner());
    World::run(2, async |world| {
        let ((remnant, last_writer), id) = (remnant.lock().take().unwrap(), Arc::new(OnceLock::new()));
        let (base, founding) = (blueprint(&bucket, &build), id.clone());
        let configure = Arc::new(move |config: &mut cairn_node::Config| {
            (base.configure)(config);
            config.founding = founding.get().copied().unwrap_or_default();
        });
        let found = |new: Ledger| new.founded_at(Level::FIFTH).awaiting_fill(remnant, last_writer).unwrap();
        let cluster = TestCluster::start_from(found, &world, Blueprint { configure, ..Blueprint::new(1) });
        cluster.until("it leads", async || cluster.leader().is_some()).await;
        let mirror = open(&bucket, &cluster).await.unwrap();
        cairn_mirror::fill(&cluster.admin, &mirror, None, |_| {}).await.unwrap();
        cairn_mirror::note_checked(&cluster.admin).await.unwrap();
        for command in [Command::EndRecovery, Command::ReleaseHold("case".into())] {
            cluster.admin.ledger.submit(command).await.unwrap();
        }
        bucket.0.lock().objects = later.clone();
        id.set(cluster.ledger().id().0).unwrap();
        build.store(6, Relaxed);
        cluster.restart(cluster.machines()[0].id);
        let has_risen = async || cluster.leader().is_some() && cluster.ledger().level() == Level::NEWEST;
        cluster.until("the level has risen", has_risen).await;

        let refusal = push(&cluster, true, false).await.unwrap_err();
        assert!(refusal.message.contains("the hold case, a longer daily floor"), "{refusal}");
        push(&cluster, true, true).await.unwrap();
        assert!(cluster.ledger().holds().0.is_empty());
    });
}
