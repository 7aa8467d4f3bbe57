//! Tests of the simulator itself.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{ErrorKind, NodeId, Principal};
use cairn_env::{Router, rpc};
use cairn_world::{Drive, Link, Process, Weather, World};
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::sleep};

const SECOND: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Work {
    millis: u64,
}
rpc!(Work, "test.work", Members, Principal);

/// A server, and the count of requests that it has begun.
fn server(world: &World) -> (Process, watch::Receiver<u32>) {
    let process = world.start("server", Principal::Node(NodeId(1)));
    let (count, counted) = watch::channel(0);
    let mut router = Router::default();
    router.on(&Arc::new(count), |count, peer, work: Work| async move {
        count.send_modify(|count| *count += 1);
        sleep(Duration::from_millis(work.millis)).await;
        Ok(peer)
    });
    process.serve(Arc::new(router));
    (process, counted)
}

#[test]
fn a_seed_replays_even_through_watch_and_select() {
    let run = |seed| {
        World::run(seed, async |world| {
            world.net().set_weather(Weather { loss: 0.1, duplication: 0.1, ..Weather::default() });
            let (server, counted) = server(&world);
            let (env, to) = (world.start("client", Principal::Admin).env(), server.endpoint());
            let calls = (0..50).map(async |millis| {
                counted.clone().changed().await.unwrap();
                let millis = tokio::select! { () = async {} => millis, () = async {} => millis + 50 };
                env.call(&to, &Work { millis }).await
            });
            let first = async { while env.call(&to, &Work { millis: 0 }).await.is_err() {} };
            tokio::join!(calls.collect::<FuturesUnordered<_>>().count(), first);
            world.fingerprint()
        })
    };
    for seed in 0..20 {
        assert_eq!(run(seed), run(seed));
        assert_ne!(run(seed), run(seed + 1));
    }
}

#[test]
fn calls_keep_the_timing_contract() {
    World::run(1, async |world| {
        let (server, counted) = server(&world);
        let (env, to) = (world.start("client", Principal::Admin).env(), server.endpoint());
        assert_eq!(env.call(&to, &Work { millis: 60_000 }).await, Ok(Principal::Admin));
        let time_to_fail = async || {
            let before = world.elapsed();
            assert!(env.call(&to, &Work { millis: 0 }).await.unwrap_err().is(ErrorKind::Unavailable));
            world.elapsed() - before
        };

        server.pause();
        assert_eq!(time_to_fail().await, SECOND * 3 / 2);
        assert_eq!(*counted.borrow(), 1);
        server.resume();
        sleep(SECOND).await;
        assert_eq!(*counted.borrow(), 2, "the request waited for the paused server");

        world.net().cut("server", "client");
        assert_eq!(time_to_fail().await, SECOND * 3 / 2);
        assert_eq!(*counted.borrow(), 3, "only the reply was lost");

        world.net().heal();
        server.crash();
        assert!(time_to_fail().await < SECOND / 100);
    });
}

#[test]
#[should_panic(expected = "a bug")]
fn a_panic_in_any_task_fails_the_run() {
    World::run(1, async |world| {
        world.start("node", Principal::Admin).env().spawn(async { panic!("a bug") }).detach();
        sleep(SECOND).await;
    });
}

#[test]
fn a_task_stopped_at_a_step_goes_on_only_if_its_process_lives() {
    World::run(1, async |world| {
        for crash in [false, true] {
            let mut stop = world.stop_at("test.step");
            let process = world.start(&format!("crash-{crash}"), Principal::Admin);
            let env = process.env();
            let task = process.run(async move { env.step("test.step").await });
            let stopped = stop.reached().await;
            if crash {
                stopped.crash();
            }
            drop(stop);
            assert_eq!(task.await.is_none(), crash);
        }
    });
}

#[test]
fn a_power_cut_keeps_what_was_synced_and_any_part_of_the_rest() {
    let (mut tails, mut listings) = (BTreeSet::new(), BTreeSet::new());
    for seed in 0..300 {
        let drive = Drive::new(seed);
        let disk = drive.mount();
        disk.replace("log", b"synced").unwrap();
        disk.open("log").unwrap().write_at(b"ab", 6).unwrap();
        disk.open_or_create("unnamed").unwrap().sync().unwrap();
        drive.lose_power();
        assert!(disk.list().is_err());
        let log = drive.mount().read("log").unwrap().unwrap();
        tails.insert(log.strip_prefix(b"synced").unwrap().to_vec());
        listings.insert(drive.mount().list().unwrap());
    }
    for tail in [&b""[..], b"a", b"ab", b"\0b", b"\0\0"] {
        assert!(tails.contains(tail), "{tail:?} never came up");
    }
    assert_eq!(listings.len(), 2);
}

#[test]
fn what_a_failed_sync_dropped_is_readable_but_never_durable() {
    let drive = Drive::new(1);
    drive.mount().replace("log", b"old").unwrap();
    let file = drive.mount().open("log").unwrap();
    file.write_at(b"new", 0).unwrap();
    drive.fail_syncs(1);
    assert!(file.sync().is_err());
    file.sync().unwrap();
    assert_eq!(drive.mount().read("log").unwrap().unwrap(), b"new");
    drive.lose_power();
    assert_eq!(drive.mount().read("log").unwrap().unwrap(), b"old");
}

#[test]
fn a_read_only_drive_takes_no_change_and_drops_what_was_not_synced() {
    let drive = Drive::new(1);
    drive.mount().replace("log", b"old").unwrap();
    let file = drive.mount().open("log").unwrap();
    file.write_at(b"new", 0).unwrap();
    drive.set_read_only(true);
    for outcome in [file.sync(), file.write_at(b"x", 0), drive.mount().remove("log")] {
        assert_eq!(outcome.unwrap_err().kind(), std::io::ErrorKind::ReadOnlyFilesystem);
    }
    drive.lose_power();
    assert_eq!(drive.mount().read("log").unwrap().unwrap(), b"old");
}

#[derive(Serialize, Deserialize)]
struct Upload(String);
rpc!(Upload, "test.upload", Members, ());

#[test]
fn a_message_in_flight_speeds_up_once_its_link_is_mended() {
    World::run(1, async |world| {
        let (server, mut router) = (world.start("server", Principal::Node(NodeId(1))), Router::default());
        router.on(&Arc::new(()), |_, _, _: Upload| async { Ok(()) });
        server.serve(Arc::new(router));
        let set_rate = |bytes_per_second| {
            world.net().set_link("server", Link { bytes_per_second, delay: Duration::ZERO })
        };
        set_rate(50_000);
        let (env, to) = (world.start("client", Principal::Admin).env(), server.endpoint());
        let mending = async {
            sleep(SECOND).await;
            set_rate(u64::MAX);
        };
        let upload = Upload("x".repeat(1 << 20));
        tokio::join!(env.call(&to, &upload), mending).0.unwrap();
        assert!(world.elapsed() < SECOND * 2);
    });
}

#[test]
fn a_drive_fills_rots_and_rolls_back() {
    let drive = Drive::new(1);
    let folder = || drive.mount().folder("store").unwrap();
    folder().replace("a", &[1; 8192]).unwrap();
    let image = drive.image();

    drive.fill();
    assert_eq!(folder().replace("b", b"b").unwrap_err().kind(), std::io::ErrorKind::StorageFull);
    folder().open("a").unwrap().punch_hole(0, 4097).unwrap();
    folder().replace("b", b"b").unwrap();
    drive.rot("store/a", 4098);
    assert_eq!(folder().read("a").unwrap().unwrap()[4095..4100], [0, 0, 1, !1, 1]);

    drive.roll_back(&image);
    assert_eq!(drive.files(), [("store/a".to_owned(), 8192)]);
    assert_eq!(folder().read("a").unwrap().unwrap(), [1; 8192]);
}
