use cairn_index::{
    Answer::{Absent, Claimed, Present},
    LONGEST_CLAIM,
};
use cairn_sim::TestCluster;
use tokio::time::{sleep, timeout};

use crate::support::*;

#[test]
fn one_writer_gets_a_new_chunk_and_hears_that_others_wait() {
    on_cluster(async |cluster| {
        let (first, second) =
            (Writer::backup(cluster, "first").await, Writer::backup(cluster, "second").await);
        assert_eq!(first.lookup(0..2, true).await.answers, [Absent; 2]);
        let again = first.lookup(0..2, true).await;
        assert!(again.answers == [Absent; 2] && !again.contended);
        assert_eq!(second.lookup(1..3, true).await.answers, [Claimed, Absent]);
        assert!(first.cluster.index.is_contended(first.lease.writer()).await);
        assert!(!second.cluster.index.is_contended(second.lease.writer()).await);

        let entries = first.store(0..2).await;
        sleep(SECOND / 20).await;
        assert_eq!(second.lookup(1..2, true).await.answers, [Present(entries[1].place)]);
    });
}

#[test]
fn a_claim_lasts_while_its_writer_sends_heartbeats_and_lapses_without() {
    cairn_sim::World::run(1, async |world| {
        let mut blueprint = cairn_sim::Blueprint::new(6);
        blueprint.settings.lease = 60 * SECOND;
        let cluster = &TestCluster::start(&world, blueprint).await;
        let (first, second) =
            (Writer::backup(cluster, "first").await, Writer::backup(cluster, "second").await);
        first.lookup(0..1, true).await;
        assert!(timeout(10 * SECOND, first.lease.until_contended()).await.is_err());
        assert_eq!(calls(cluster, "ledger.contend"), 0);
        for _ in 0..10 {
            assert_eq!(second.lookup(0..1, true).await.answers, [Claimed]);
            timeout(2 * SECOND, first.lease.until_contended()).await.unwrap();
        }
        cluster.world.net().isolate(first.process.name());
        let passes = async {
            while second.lookup(0..1, true).await.answers == [Claimed] {
                sleep(SECOND / 10).await;
            }
        };
        timeout(6 * SECOND, passes).await.unwrap();
        cluster.world.net().heal();
        assert_eq!(first.lookup(0..1, true).await.answers, [Claimed]);
    });
}

#[test]
fn a_claim_ends_with_its_writer_but_not_before_its_last_delta_is_seen() {
    on_cluster(async |cluster| {
        for round in 0..20 {
            let (first, second) = (Writer::job(cluster).await, Writer::job(cluster).await);
            let (stored, dropped) = (2 * round, 2 * round + 1);
            first.lookup(stored..dropped + 1, true).await;
            let finishing = async {
                first.store(stored..dropped).await;
                first.lease.close().await.unwrap();
            };
            let waiting = async {
                let mut answers = vec![Claimed; 2];
                while answers.contains(&Claimed) {
                    answers = second.lookup(stored..dropped + 1, true).await.answers;
                    assert_ne!(answers[0], Absent);
                }
                assert_eq!(answers[1], Absent);
            };
            tokio::time::timeout(SECOND, async { tokio::join!(biased; finishing, waiting) }).await.unwrap();
        }
    });
}

#[test]
fn a_host_cannot_claim_as_another() {
    on_cluster(async |cluster| {
        let (honest, other) =
            (Writer::backup(cluster, "honest").await, Writer::backup(cluster, "other").await);
        other
            .cluster
            .index
            .lookup(honest.lease.writer(), honest.lease.epoch().unwrap(), &ids(0..1), true)
            .await;
        assert_eq!(Writer::job(cluster).await.lookup(0..1, true).await.answers, [Absent]);
    });
}

/// A rival that can't reach the first server, as in an overload, and so asks the second.
async fn rival_at_the_second_server(cluster: &TestCluster) -> Writer {
    let first = servers(cluster)[0];
    while let Some(leader) = cluster.leader().filter(|leader| leader.id == first) {
        leader.process.pause();
        sleep(5 * SECOND).await;
        leader.process.resume();
        sleep(5 * SECOND).await;
    }
    let rival = Writer::job(cluster).await;
    cluster.world.net().cut(rival.process.name(), &format!("node{first}"));
    rival
}

#[test]
fn a_contended_claim_holds_at_the_second_server_too() {
    on_cluster(async |cluster| {
        let rival = rival_at_the_second_server(cluster).await;
        let (first, waiter) = (Writer::job(cluster).await, Writer::job(cluster).await);
        assert_eq!(first.lookup(0..2, true).await.answers, [Absent; 2]);
        assert_eq!(waiter.lookup(0..1, true).await.answers, [Claimed]);
        for _ in 0..10 {
            first.cluster.index.is_contended(first.lease.writer()).await;
            assert_eq!(rival.lookup(0..2, true).await.answers, [Claimed; 2]);
            sleep(SECOND).await;
        }
    });
}

#[test]
fn a_claim_gets_to_the_second_server_before_those_who_leave_a_frozen_first() {
    on_cluster(async |cluster| {
        let (rival, first) = (rival_at_the_second_server(cluster).await, Writer::job(cluster).await);
        assert_eq!(first.lookup(0..2, true).await.answers, [Absent; 2]);
        cluster.machine(servers(cluster)[0]).process.pause();
        let keep_alive = first.cluster.index.is_contended(first.lease.writer());
        assert_eq!(tokio::join!(biased; keep_alive, rival.lookup(0..2, true)).1.answers, [Claimed; 2]);
    });
}

#[test]
fn the_second_server_decides_between_writers_that_asked_different_ones() {
    on_cluster(async |cluster| {
        let rival = rival_at_the_second_server(cluster).await;
        let (first, waiter) = (Writer::job(cluster).await, Writer::job(cluster).await);
        assert_eq!(rival.lookup(1..2, true).await.answers, [Absent]);
        first.lookup(0..1, true).await;
        assert_eq!(waiter.lookup(0..3, true).await.answers, [Claimed, Claimed, Absent]);

        // The waiter holds the claim at the first server, so it is the one to take over.
        rival.lease.close().await.unwrap();
        sleep(SECOND).await;
        assert_eq!(first.lookup(1..2, true).await.answers, [Claimed]);
        assert_eq!(waiter.lookup(1..2, true).await.answers, [Absent]);
    });
}

#[test]
fn a_writer_without_rivals_asks_one_server() {
    on_cluster(async |cluster| {
        let alone = Writer::job(cluster).await;
        let before = calls(cluster, "index.lookup");
        alone.lookup(0..100, true).await;
        alone.cluster.index.is_contended(alone.lease.writer()).await;
        assert_eq!(calls(cluster, "index.lookup"), before + 2);
    });
}

/// The second server granted a claim whose answer was lost, so its holder waits at the first like any other.
#[test]
fn writers_that_hold_a_claim_at_one_server_each_do_not_wait_for_each_other_for_ever() {
    on_cluster(async |cluster| {
        let (unaware, first) = (rival_at_the_second_server(cluster).await, Writer::job(cluster).await);
        unaware.lookup(1..2, true).await;
        cluster.world.net().heal();
        let other = Writer::job(cluster).await;
        other.lookup(0..1, true).await;
        assert_eq!(first.lookup(0..2, true).await.answers, [Claimed; 2]);
        let mut answers = Vec::new();
        for _ in 0..10 {
            sleep(SECOND).await;
            unaware.cluster.index.is_contended(unaware.lease.writer()).await;
            assert_eq!(other.lookup(1..2, true).await.answers, [Claimed]);
            answers.extend(first.lookup(1..2, true).await.answers);
        }
        assert_eq!((answers[0], answers[9]), (Claimed, Absent));
    });
}

#[test]
fn a_claim_that_is_kept_alive_and_never_honoured_passes_to_one_waiter() {
    on_cluster(async |cluster| {
        let stuck = Writer::job(cluster).await;
        let waiters = [Writer::job(cluster).await, Writer::job(cluster).await];
        stuck.lookup(0..1, true).await;
        for _ in 0..=LONGEST_CLAIM.as_secs() {
            sleep(SECOND).await;
            stuck.cluster.index.is_contended(stuck.lease.writer()).await;
            let mut answers = waiters[0].lookup(0..1, true).await.answers;
            answers.extend(waiters[1].lookup(0..1, true).await.answers);
            if answers.contains(&Absent) {
                return assert!(answers.contains(&Claimed));
            }
        }
        panic!("the claim never ended");
    });
}

#[test]
fn a_late_lookup_finds_chunks_at_the_second_server_and_claims_the_rest_at_the_first() {
    on_cluster(async |cluster| {
        let entries = populate(cluster, 0, 1, 50).await;
        until_consolidated(cluster).await;
        let (first, second) =
            (Writer::backup(cluster, "first").await, Writer::backup(cluster, "second").await);
        cluster.machine(servers(cluster)[0]).process.set_work_delay(SECOND * 1000);
        let answers = timeout(SECOND * 3 / 4, first.lookup(49..51, true)).await.unwrap().answers;
        assert_eq!(answers, [Present(entries[49].place), Absent]);
        assert_eq!(second.lookup(50..51, true).await.answers, [Claimed]);
        assert_eq!(cluster.ledger().map().slow_nodes().count(), 0);
    });
}
