//! A slow link or a busy disk is not a fault, and one node that lags is.

use std::{cell::Cell, time::Duration};

use cairn_core::NodeId;
use cairn_ledger::{Command, slowness::Part};
use cairn_store_disk::Options;
use cairn_world::Link;
use futures::{StreamExt, future::join_all, stream};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, LARGE, MEDIUM, SECOND, content, on_cluster};

/// 100, 20 and 2 Mbit/s, and a satellite's round trip.
const LINKS: [Link; 4] = [
    Link { bytes_per_second: 12_500_000, delay: Duration::ZERO },
    Link { bytes_per_second: 2_500_000, delay: Duration::from_millis(10) },
    Link { bytes_per_second: 250_000, delay: Duration::from_millis(25) },
    Link { bytes_per_second: 2_500_000, delay: Duration::from_millis(400) },
];

#[test]
fn a_slow_or_distant_link_carries_each_byte_once() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let (packs, net) = (cluster.store(&[5000, LARGE]).await, cluster.world.net());
        let (host, expected) = (cluster.host("web").await, content(LARGE));
        for (link, at_once) in LINKS.into_iter().flat_map(|link| [(link, 1), (link, 8)]) {
            net.set_link("admin", link);
            let objects = cluster.objects();
            // A restore begins with small reads, which say little about the link.
            objects.read(packs[0], 0..5000).await.unwrap();
            let read = |number: u32| objects.read(packs[1], number * 500_000..(number + 1) * 500_000);
            let parts: Vec<_> =
                stream::iter(0..9).map(read).buffered(at_once).map(Result::unwrap).collect().await;
            assert!(parts.concat() == expected);
            let [_, received] = net.bytes_over_link("admin");
            assert!(received < LARGE as u64 * 21 / 20, "{received} bytes over {link:?}");
        }
        for link in LINKS {
            net.set_link("web", link);
            let puts = stream::iter([LARGE, 9000, MEDIUM]).map(|len| host.put(len)).buffered(3);
            assert!(puts.all(async |stored| stored.is_ok()).await);
            assert_eq!(host.writer.retries(), 0, "{link:?}");
        }
    });
}

#[test]
fn disks_that_are_all_slow_are_not_asked_twice() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let (pack, objects) = (cluster.store(&[LARGE]).await[0], cluster.objects());
        cluster.nodes().iter().for_each(|node| node.process.set_work_delay(SECOND / 2));
        let reads = || cluster.world.net().calls().get("store.read").copied().unwrap_or(0);
        let before = reads();
        for start in (0..40).map(|number| number * 112_500) {
            objects.read(pack, start..start + 100_000).await.unwrap();
        }
        assert!(reads() - before <= 44, "{} reads", reads() - before);
    });
}

#[test]
fn a_node_whose_disk_hangs_is_gone_round_even_when_the_budget_is_spent() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let (pack, objects) = (cluster.store(&[LARGE]).await[0], cluster.objects());
        objects.read(pack, 0..pack.len).await.unwrap();
        cluster.node(cluster.holders(pack).await[0]).process.set_work_delay(SECOND * 1000);
        let began = cluster.world.elapsed();
        for _ in 0..10 {
            assert!(objects.read(pack, 0..1_000_000).await.unwrap() == content(LARGE)[..1_000_000]);
        }
        assert!(cluster.world.elapsed() - began < SECOND * 3);
    });
}

#[test]
fn the_backlog_at_the_slowest_disk_is_waited_for() {
    on_cluster(7, "4+2", Options::default(), async |cluster| {
        // Only one node of seven can be called slow, so the writer must go by what it sees itself.
        cluster.admin.submit(Command::SetSlow { node: NodeId(7), part: Some(Part::Link) }).await.unwrap();
        let (longest, retries) = write_beside_a_slower_disk(cluster).await;
        assert_eq!(retries, 0);
        assert!(longest > SECOND, "there was no backlog: {longest:?}");
    });
}

#[test]
fn a_disk_is_named_only_if_it_is_far_slower_than_the_others() {
    for (others, is_slow) in [(Duration::ZERO, true), (SECOND / 2, false)] {
        on_cluster(6, "4+2", Options::default(), async |cluster| {
            cluster.nodes().iter().for_each(|node| node.process.set_work_delay(others));
            let (longest, retries) = write_beside_a_slower_disk(cluster).await;
            assert!(is_slow || longest > SECOND, "there was no backlog: {longest:?}");
            assert_eq!(cluster.map().await.is_slow(NodeId(6)), is_slow);
            assert!(retries <= if is_slow { 15 } else { 0 }, "{retries} retries");
        });
    }
}

/// Writes for six seconds, while each batch takes node 6 a second and a half. Returns the longest wait, and the retries.
/// Nothing may be sent again until the node is named, and then only what was under way.
async fn write_beside_a_slower_disk(cluster: &Cluster) -> (Duration, u64) {
    let host = &cluster.host("web").await;
    host.put(MEDIUM).await.unwrap();
    cluster.nodes()[5].process.set_work_delay(SECOND * 3 / 2);
    let (begun, ended) = (&Cell::new(0), &Cell::new(0));
    let put = |number: u32| async move {
        sleep(SECOND / 10 * number).await;
        let began = Instant::now();
        begun.set(begun.get() + 1);
        host.put(MEDIUM).await.unwrap();
        ended.set(ended.get() + 1);
        began.elapsed()
    };
    let under_way_at_verdict = async {
        while ended.get() < 60 {
            let (retries, ended_before) = (host.writer.retries(), ended.get());
            if cluster.map().await.is_slow(NodeId(6)) {
                return begun.get() - ended_before;
            }
            assert_eq!(retries, 0, "before any verdict");
            sleep(SECOND / 50).await;
        }
        0
    };
    let (waits, under_way) = tokio::join!(biased; join_all((0..60).map(put)), under_way_at_verdict);
    let retries = host.writer.retries();
    assert!(retries <= under_way, "{retries} retries for {under_way} uploads");
    (waits.into_iter().max().unwrap(), retries)
}

#[test]
fn a_second_holder_is_asked_only_once_nothing_crosses_the_link() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let (pack, objects) = (cluster.store(&[LARGE]).await[0], cluster.objects());
        cluster.world.net().set_link("admin", Link { bytes_per_second: 200_000, delay: SECOND / 100 });
        for is_sending in [true, false] {
            let asked = std::cell::Cell::new(0);
            let ask = |_| async {
                asked.update(|count| count + 1);
                match is_sending {
                    true => drop(objects.read(pack, 0..pack.len).await?),
                    false => tokio::time::sleep(SECOND * 10).await,
                }
                Ok(())
            };
            objects.ask_a_holder(pack, SECOND, true, "read", ask).await.unwrap();
            assert_eq!(asked.get() == 1, is_sending);
        }
    });
}
