use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use cairn_index::Answer;
use cairn_ledger::{Command, Outcome};
use cairn_world::{Link, Weather};
use tokio::time::{Instant, sleep};

use crate::support::*;

#[test]
fn a_backup_sees_all_that_was_committed_before_it_opened_however_far_consolidation_is() {
    on_cluster(async |cluster| {
        let (first, mut entries) = (Writer::backup(cluster, "first").await, Vec::new());
        for round in 0..40 {
            entries.extend(first.store(round * 100..round * 100 + 100).await);
            let (second, began) = (Writer::job(cluster).await, Instant::now());
            second.assert_finds(&entries).await;
            assert!(began.elapsed() < SECOND / 5, "a swap made the server stall");
            assert_eq!(second.lookup(10_000..10_100, false).await.answers, [Answer::Absent; 100]);
            sleep(SECOND * (round % 7) / 3).await;
        }
        assert!(cluster.world.steps()["consolidate.swapped"] >= 10);
    });
}

#[test]
fn only_an_offered_pack_is_present_but_any_live_one_is_located() {
    on_cluster(async |cluster| {
        let entries = populate(cluster, 0, 3, 10).await;
        let [condemned, lost, _] = [0, 10, 20].map(|at| entries[at].place.pack.id);
        populate(cluster, 10, 1, 5).await;
        let copies = populate(cluster, 10, 1, 5).await;
        let job = Writer::job(cluster).await;
        job.submit(Command::Condemn { collector: job.lease.writer(), victims: [condemned].into() }).await;
        job.submit(Command::Reject(vec![lost])).await;

        let answers = job.lookup(0..30, false).await.answers;
        let present = |entry: &cairn_core::Entry| Answer::Present(entry.place);
        assert_eq!(answers[..10], [Answer::Absent; 10]);
        assert_eq!(answers[10..15], copies.iter().map(present).collect::<Vec<_>>());
        assert_eq!(answers[15..20], [Answer::Absent; 5]);
        assert_eq!(answers[20..], entries[20..].iter().map(present).collect::<Vec<_>>());
        let places =
            job.cluster.index.locate(job.cluster.ledger.position(), &[id_of(0), id_of(10)]).await.unwrap();
        assert_eq!(places[0], [entries[0].place]);
        assert_eq!(places[1][1..], [copies[0].place, entries[10].place]);
    });
}

/// Rule 9.
#[test]
fn a_server_that_has_not_applied_the_callers_epoch_says_nothing() {
    on_cluster(async |cluster| {
        let entries = populate(cluster, 0, 1, 10).await;
        let early = Writer::job(cluster).await;
        early.assert_finds(&entries).await;
        let name = |node| format!("node{node}");
        let behind = servers(cluster)[0];
        let others = cluster.machines().into_iter().map(|machine| machine.id).filter(|&id| id != behind);
        cluster.world.net().partition(&[name(behind)], &others.map(name).collect::<Vec<_>>());
        let job = Writer::job(cluster).await;
        let victims = [entries[0].place.pack.id].into();
        let Outcome::Epoch(epoch) =
            job.submit(Command::Condemn { collector: job.lease.writer(), victims }).await
        else {
            panic!("condemning begins an epoch")
        };
        // This client's position is older than the epoch, and its map still puts the lagging server first.
        let lookups = early.cluster.index.lookup(early.lease.writer(), epoch, &ids(0..10), false).await;
        assert_eq!(lookups.answers, [Answer::Absent; 10]);
    });
}

#[test]
fn losing_one_server_costs_a_moment() {
    for freezes in [false, true] {
        on_cluster(async |cluster| {
            let mut entries = populate(cluster, 0, 3, 100).await;
            until_consolidated(cluster).await;
            entries.extend(populate(cluster, 300, 3, 100).await);
            let (job, first) = (Writer::job(cluster).await, cluster.machine(servers(cluster)[0]));
            if freezes {
                first.process.pause()
            } else {
                first.process.crash()
            }
            let began = Instant::now();
            for _ in 0..10 {
                job.assert_finds(&entries).await;
            }
            assert!(began.elapsed() < 3 * SECOND, "{:?}", began.elapsed());
        });
    }
}

/// A writer that can reach the ledger but neither index server. The servers stay up, so none stands in.
async fn cut_off_from_the_servers(cluster: &cairn_sim::TestCluster) -> Writer {
    while let Some(leader) = cluster.leader().filter(|leader| servers(cluster).contains(&leader.id)) {
        leader.process.pause();
        tokio::time::sleep(SECOND * 5).await;
        leader.process.resume();
        tokio::time::sleep(SECOND * 5).await;
    }
    let writer = Writer::job(cluster).await;
    for node in servers(cluster) {
        cluster.world.net().cut(writer.process.name(), &format!("node{node}"));
    }
    writer
}

#[test]
fn servers_that_are_silent_for_a_few_seconds_cost_no_upload() {
    on_cluster(async |cluster| {
        let entries = populate(cluster, 0, 1, 50).await;
        let writer = cut_off_from_the_servers(cluster).await;
        let heal = async {
            tokio::time::sleep(SECOND * 6).await;
            cluster.world.net().heal();
        };
        tokio::join!(writer.assert_finds(&entries), heal);
    });
}

#[test]
fn without_any_server_a_backup_goes_on_and_a_restore_reads_the_segments() {
    on_cluster(async |cluster| {
        let mut entries = populate(cluster, 0, 2, 20_000).await;
        until_consolidated(cluster).await;
        entries.extend(populate(cluster, 40_000, 3, 10).await);
        let reader = cut_off_from_the_servers(cluster).await;
        assert_eq!(reader.lookup(0..50, true).await.answers, [Answer::Absent; 50]);
        reader.assert_locates(&entries).await;
        reader.assert_locates(&entries[39_995..]).await;
    });
}

#[test]
fn a_third_server_stands_in_while_both_are_down() {
    on_cluster(async |cluster| {
        let entries = populate(cluster, 0, 3, 100).await;
        servers(cluster).into_iter().for_each(|node| cluster.machine(node).process.crash());
        cluster.until("a third server is named", async || servers(cluster).len() == 3).await;
        Writer::job(cluster).await.assert_finds(&entries).await;
    });
}

#[test]
fn whoever_asks_just_as_both_servers_die_gets_no_wrong_answer() {
    on_cluster(async |cluster| {
        let mut entries = populate(cluster, 0, 2, 20_000).await;
        until_consolidated(cluster).await;
        entries.extend(populate(cluster, 40_000, 3, 10).await);
        let job = Writer::job(cluster).await;
        servers(cluster).into_iter().for_each(|node| cluster.machine(node).process.crash());
        let (lookups, ()) = tokio::join!(biased; job.lookup(0..50, true), job.assert_locates(&entries));
        assert_eq!(lookups.answers.len(), 50);
        for (answer, entry) in lookups.answers.iter().zip(&entries) {
            assert!([Answer::Absent, Answer::Present(entry.place)].contains(answer), "{answer:?}");
        }
    });
}

#[test]
fn a_chunk_that_keeps_moving_is_always_located() {
    on_cluster(async |cluster| {
        let mut pack = populate(cluster, 0, 1, 50).await[0].place.pack.id;
        cluster.world.net().set_weather(Weather { jitter: SECOND / 20, ..Weather::default() });
        let (reader, is_done) = (Writer::job(cluster).await, Arc::new(AtomicBool::new(false)));
        let (position, moving_is_done) = (reader.cluster.ledger.position(), is_done.clone());
        let moving = async {
            for _ in 0..20 {
                let copy = populate(cluster, 0, 1, 50).await[0].place.pack.id;
                Writer::job(cluster).await.retire([std::mem::replace(&mut pack, copy)]).await;
            }
            moving_is_done.store(true, Relaxed);
        };
        let locating = async {
            while !is_done.load(Relaxed) {
                let places = reader.cluster.index.locate(position, &ids(0..50)).await.unwrap();
                assert!(places.iter().all(|places| (1..=2).contains(&places.len())));
                // Long pauses let the server stop reading deltas, so that its ledger runs ahead of them.
                sleep(SECOND * [0, 0, 0, 6][cluster.world.dice().roll() as usize % 4]).await;
            }
        };
        tokio::join!(biased; moving, locating);
    });
}

#[test]
fn answers_outlast_splits_of_the_ranges_and_old_tables_are_removed() {
    on_cluster(async |cluster| {
        let mut entries = populate(cluster, 0, 2, 5_000).await;
        let table_bytes = || -> u64 {
            let files = cluster.machines().into_iter().flat_map(|machine| machine.drive.files());
            files.filter(|(path, _)| path.starts_with("index/")).map(|(_, size)| size).sum()
        };
        until_consolidated(cluster).await;
        let (job, before) = (Writer::job(cluster).await, table_bytes());
        for bits in [1, 3, 4] {
            entries.extend(populate(cluster, 10_000 + 10 * u32::from(bits), 1, 10).await);
            cluster.admin.ledger.submit(Command::SplitRanges { bits }).await.unwrap();
            // The job has yet to hear of the new map.
            job.cluster.ledger.learn_position(cluster.admin.ledger.position());
            job.assert_finds(&entries).await;
        }
        until_consolidated(cluster).await;
        assert!(table_bytes() < before * 3 / 2, "{} after {before}", table_bytes());
    });
}

#[test]
fn a_restarted_server_uses_its_own_disk() {
    on_cluster(async |cluster| {
        let entries = populate(cluster, 0, 3, 1_000).await;
        until_consolidated(cluster).await;
        let reads = calls(cluster, "store.read");
        for node in servers(cluster) {
            cluster.restart(node);
            sleep(5 * SECOND).await;
            cluster.until_healthy().await;
        }
        Writer::job(cluster).await.assert_finds(&entries).await;
        assert_eq!(calls(cluster, "store.read"), reads);
    });
}

#[test]
fn servers_that_nobody_asks_read_no_deltas() {
    on_cluster(async |cluster| {
        let reads = calls(cluster, "store.read");
        populate(cluster, 0, 10, 10).await;
        assert!(segments(cluster).iter().all(|segment| segment.level == 0));
        assert_eq!(calls(cluster, "store.read"), reads);
    });
}

#[test]
fn servers_that_are_silent_for_a_minute_cost_no_upload_while_the_leader_is_slow_too() {
    on_cluster(async |cluster| {
        let entries = populate(cluster, 0, 1, 50).await;
        let writer = cut_off_from_the_servers(cluster).await;
        let starved = Link { bytes_per_second: 1 << 20, delay: SECOND / 4 };
        cluster.world.net().set_link(writer.process.name(), starved);
        let heal = async {
            sleep(SECOND * 60).await;
            cluster.world.net().heal();
        };
        tokio::join!(writer.assert_finds(&entries), heal);
    });
}

#[test]
fn lookups_that_wait_for_silent_servers_ask_the_leader_no_more_than_one_would() {
    on_cluster(async |cluster| {
        populate(cluster, 0, 1, 200).await;
        let writer = cut_off_from_the_servers(cluster).await;
        let fetches_by = async |lookups: u32| {
            let before = calls(cluster, "ledger.map_changes");
            let lookups = (0..lookups).map(|number| writer.lookup(number..number + 1, false));
            futures::future::join_all(lookups).await;
            let fetches = calls(cluster, "ledger.map_changes") - before;
            // The next ones meet another outage.
            sleep(SECOND * 60).await;
            fetches
        };
        let (one, many) = (fetches_by(1).await, fetches_by(200).await);
        assert!(one > 0 && many <= 2 * one, "{one} and {many}");
    });
}

#[test]
fn all_who_want_the_map_at_once_share_a_fetch_that_began_after_they_asked() {
    on_cluster(async |cluster| {
        let writer = Writer::job(cluster).await;
        let (ledger, far) = (&writer.cluster.ledger, Link { bytes_per_second: 1 << 30, delay: SECOND / 10 });
        cluster.world.net().set_link(writer.process.name(), far);
        let before = calls(cluster, "ledger.map_changes");
        let late = async {
            // The first fetch has been answered by then, and its answer is on the way.
            sleep(SECOND / 7).await;
            cluster.admin.ledger.submit(Command::SplitRanges { bits: 1 }).await.unwrap();
            futures::future::try_join_all((0..200).map(|_| ledger.refresh_map())).await.unwrap()
        };
        let (first, late) = tokio::join!(ledger.refresh_map(), late);
        assert_eq!(first.unwrap().range_bits, 0);
        assert!(late.iter().all(|map| map.range_bits == 1));
        let fetches = calls(cluster, "ledger.map_changes") - before;
        assert!(fetches < 20, "{fetches}");
    });
}

#[test]
fn a_server_that_cannot_store_or_fetch_its_tables_declines_at_once() {
    for is_cut_off in [false, true] {
        on_cluster(async |cluster| {
            let entries = populate(cluster, 0, 3, 10_000).await;
            until_consolidated(cluster).await;
            let machine = cluster.machine(servers(cluster)[0]);
            machine.process.crash();
            let tables = machine.drive.files().into_iter().filter(|(path, _)| path.starts_with("index/"));
            tables.for_each(|(path, _)| machine.drive.lose_file(&path));
            if is_cut_off {
                let leader =
                    cluster.admin.ledger.ask(cairn_ledger::messages::GetStatus).await.unwrap().leader;
                for other in cluster.machines().iter().filter(|other| other.id != leader) {
                    cluster.world.net().cut(machine.process.name(), other.process.name());
                }
            } else {
                machine.drive.set_capacity(Some(machine.drive.used_bytes() + (200 << 10)));
            }
            cluster.restart(machine.id);
            tokio::time::sleep(20 * SECOND).await;
            assert!(!cluster.is_healthy().await);
            let (job, began) = (Writer::job(cluster).await, tokio::time::Instant::now());
            job.assert_finds(&entries).await;
            assert!(began.elapsed() < 2 * SECOND);
            machine.drive.set_capacity(None);
            cluster.world.net().heal();
            cluster.until_healthy().await;
        });
    }
}
