//! Relying on other hosts' chunks without downloading them, and without trusting those hosts.

mod digests;
mod lying;
mod rack;

use std::time::Duration;

use cairn_client::{Options, Session};
use cairn_core::{Result, SourceId};
use cairn_format::chunk::{Chunk, Effort};
use cairn_sim::{Blueprint, Host, TestCluster, Tree};
use cairn_world::Link;

use crate::collection::{plant, scenario, sealed};

/// Offers these chunks in a new session. Returns how many it uploaded, and the bytes that crossed its link.
async fn offer(cluster: &TestCluster, host: &Host, chunks: &[Chunk]) -> Result<(u64, u64)> {
    let ((process, connection), net) = (host.connect(), cluster.world.net());
    let options = Options { verify_reuse: true, ..Options::new(SourceId(2)) };
    let session = Session::open(&connection, host.keys, options).await?;
    net.set_link(process.name(), Link { bytes_per_second: 125_000_000, delay: Duration::ZERO });
    session.store(chunks.iter().cloned().map(Into::into).collect()).await?;
    session.flush().await?;
    let moved = net.bytes_over_link(process.name()).iter().sum();
    session.abandon().await?;
    Ok((session.totals().chunks_new, moved))
}

fn large_files(host: &Host) -> Vec<Chunk> {
    (1..=20).map(|file| Tree::file(&host.keys, file * 8)).collect()
}

fn size(chunks: &[Chunk]) -> u64 {
    chunks.iter().map(|chunk| chunk.content.len() as u64).sum()
}

#[test]
fn a_little_shared_content_is_not_downloaded_whatever_its_code_or_compression() {
    for nodes in [1, 3, 6] {
        scenario(Blueprint::new(nodes), async |cluster, first| {
            let text = |number: u64| -> String {
                (0..5000)
                    .map(|line| format!("line {} of {}\n", line * line % (977 + number), line % 31))
                    .collect()
            };
            let mut chunks = large_files(&first);
            chunks.extend((0..6).map(|number| Chunk::data(&first.keys, text(number).into())));
            let mut stored = Vec::new();
            for (chunk, effort) in chunks.iter().zip([Effort::Quick, Effort::Thorough].into_iter().cycle()) {
                let mut bytes = Vec::new();
                chunk.seal_with(effort, &mut bytes)?;
                stored.push((chunk.id(), bytes));
            }
            plant(cluster, &first, &stored).await?;
            for name in ["second", "third"] {
                let (uploaded, moved) = offer(cluster, &cluster.enrol(name).await, &chunks).await?;
                assert!(uploaded == 0 && moved < size(&chunks) / 200, "{uploaded} chunks, {moved} bytes");
            }
            Ok(())
        });
    }
}

#[test]
fn compressed_copies_are_downloaded_only_over_a_fast_link_and_forgeries_are_found_either_way() {
    scenario(Blueprint::new(6), async |cluster, first| {
        let half_noise = |_| [cluster.world.dice().bytes(128 << 10).to_vec(), vec![0; 128 << 10]].concat();
        let chunks = Vec::from_iter((0..160).map(half_noise).map(|it| Chunk::data(&first.keys, it.into())));
        let sealed = |chunk: &Chunk| {
            let mut stored = Vec::new();
            chunk.seal_into(&mut stored).map(|()| stored).expect("it can be sealed")
        };
        for pack in chunks.chunks(40) {
            let mut stored = Vec::from_iter(pack.iter().map(|chunk| (chunk.id(), sealed(chunk))));
            stored[20].1 = sealed(&Chunk { content: pack[21].content.clone(), ..pack[20].clone() });
            plant(cluster, &first, &stored).await?;
        }
        // Of 40 batches, 8 come before the first download, and 4 have a forgery.
        for (name, limit, downloads) in [("slow", Some(2_000_000), 4..14), ("fast", None, 32..80)] {
            let (host, net) = (cluster.enrol(name).await, cluster.world.net());
            let (process, connection) = host.connect();
            // A dry run leaves the forgeries for the next host to find.
            let options = Options { verify_reuse: true, dry_run: true, ..Options::new(SourceId(2)) };
            let session = Session::open(&connection, host.keys, options).await?;
            if let Some(bytes_per_second) = limit {
                net.set_link(process.name(), Link { bytes_per_second, delay: Duration::ZERO });
            }
            for batch in chunks.chunks(4) {
                session.store(batch.iter().cloned().map(Into::into).collect()).await?;
                session.flush().await?;
            }
            let calls = net.calls_by(process.name()).into_iter();
            let reads: usize =
                calls.filter(|((_, method), _)| *method == "store.read").map(|(_, count)| count).sum();
            assert!(downloads.contains(&reads), "{reads} reads over the {name} link");
            assert_eq!(session.totals().chunks_new, 4);
        }
        Ok(())
    });
}

#[test]
fn a_stalled_backup_asks_no_index_server_and_still_publishes_what_another_waits_for() {
    struct Unchanged(bytes::Bytes);
    impl cairn_client::Reread for Unchanged {
        fn reread(&self, _: u64, _: usize) -> Option<bytes::Bytes> {
            Some(self.0.clone())
        }
    }
    scenario(Blueprint::new(6), async |cluster, first| {
        let (chunk, (process, connection)) = (Tree::file(&first.keys, 8), first.connect());
        let stalled = Session::open(&connection, first.keys, Options::new(SourceId(2))).await?;
        stalled.store(vec![chunk.clone().into()]).await?;
        tokio::time::sleep(Duration::from_secs(15)).await;
        let calls = cluster.world.net().calls_by(process.name());
        let lookups = calls.iter().filter(|((_, method), _)| method.starts_with("index."));
        assert_eq!(lookups.map(|(_, count)| count).sum::<usize>(), 1);

        let (second, began) = (cluster.enrol("second").await, cluster.world.elapsed());
        let waiter = Session::open(&second.connect().1, second.keys, Options::new(SourceId(2))).await?;
        let source = std::sync::Arc::new(Unchanged(chunk.content.clone()));
        let origin = Some(cairn_client::Origin { source, offset: 0 });
        waiter.store(vec![cairn_client::Offer { origin, ..chunk.into() }]).await?;
        waiter.flush().await?;
        assert_eq!(waiter.totals().chunks_new, 0);
        assert!(cluster.world.elapsed() - began < Duration::from_secs(3));
        Ok(())
    });
}

#[test]
fn a_copy_whose_nodes_are_silent_for_a_minute_is_not_sent_again_while_the_leader_is_slow_too() {
    let mut blueprint = Blueprint::new(9);
    blueprint.settings.code = cairn_core::Code { data: 2, parity: 1 };
    scenario(blueprint, async |cluster, first| {
        let (second, net) = (cluster.enrol("second").await, cluster.world.net());
        let (process, connection) = second.connect();
        let server = cluster.ledger().map().index_servers(cairn_core::IdRange::ALL)[0].id;
        let needed = [server, cluster.leader().expect("there is a leader").id];
        let mut files = large_files(&first).into_iter();
        let chunk = loop {
            let chunk = files.next().expect("some pack lies on other nodes");
            offer(cluster, &first, std::slice::from_ref(&chunk)).await?;
            let group = crate::collection::places(cluster, chunk.id()).await?[0].pack.group;
            let holders: Vec<_> = cluster.ledger().map().group(group).expect("it exists").nodes().collect();
            if !holders.iter().any(|node| needed.contains(node)) {
                holders.iter().for_each(|node| net.cut(process.name(), &format!("node{node}")));
                break chunk;
            }
        };
        let options = Options { verify_reuse: true, ..Options::new(SourceId(2)) };
        let session = Session::open(&connection, second.keys, options).await?;
        net.set_link(process.name(), Link { bytes_per_second: 1 << 30, delay: Duration::from_millis(200) });
        session.store(vec![chunk.into()]).await?;
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert!(net.calls()["store.verify_parity"] > 1);
        net.heal();
        session.flush().await?;
        assert_eq!(session.totals().chunks_new, 0);
        Ok(())
    });
}

#[test]
fn a_forged_byte_is_found_on_either_side_of_any_shards_end() {
    // Each chunk spans two of the four data shards.
    for (forged, at) in [(0, 100), (0, 65_000), (1, 100), (1, 65_000), (2, 100), (2, 65_000)] {
        scenario(Blueprint::new(6), async |cluster, host| {
            let (forger, files) = (cluster.enrol("forger").await, [8, 16, 32]);
            let mut stored = files.map(|file| sealed(&forger, file));
            stored[forged].1[at] ^= 1;
            plant(cluster, &forger, &stored).await?;
            let tree = Tree::of(files);
            let backup = cairn_sim::Backup { verify_reuse: true, ..tree.clone().into() };
            let snapshot = host.start_backup(backup).1.await.expect("nothing kills it")?;
            host.restore(snapshot, &tree).await
        });
    }
}

#[test]
fn a_copy_is_read_if_its_node_is_frozen_or_its_disk_hangs() {
    for is_frozen in [true, false] {
        scenario(Blueprint::new(6), async |cluster, first| {
            let chunks = large_files(&first);
            offer(cluster, &first, &chunks).await?;
            let (second, pack) = (
                cluster.enrol("second").await,
                crate::collection::places(cluster, chunks[0].id()).await?[0].pack,
            );
            let ledger = cluster.ledger();
            let servers: Vec<_> =
                ledger.map().index_servers(cairn_core::IdRange::ALL).iter().map(|node| node.id).collect();
            let leader = cluster.leader().expect("there is a leader").id;
            let is_plain = |node: &_| *node != leader && !servers.contains(node);
            let node = ledger.map().group(pack.group).expect("it exists").nodes().take(4).find(is_plain);
            let process = cluster.machine(node.expect("four nodes hold data")).process;
            if is_frozen {
                process.pause()
            } else {
                process.set_work_delay(Duration::from_secs(1000))
            }
            let began = cluster.world.elapsed();
            assert_eq!(offer(cluster, &second, &chunks).await?.0, 0);
            assert!(cluster.world.elapsed() - began < Duration::from_secs(6));
            Ok(())
        });
    }
}

#[test]
fn after_a_loss_a_forged_copy_is_no_survivor_and_the_next_backup_replaces_it() {
    for is_forged_first in [true, false] {
        scenario(Blueprint::new(6), async |cluster, host| {
            let (forger, tree) = (cluster.enrol("forger").await, Tree::of([8]));
            let mut forgery = [sealed(&forger, 8)];
            forgery[0].1[100] ^= 1;
            let back_up = async || {
                let backup = cairn_sim::Backup { verify_reuse: true, ..tree.clone().into() };
                host.start_backup(backup).1.await.expect("nothing kills it")
            };
            if is_forged_first {
                plant(cluster, &forger, &forgery).await?;
            }
            let good = plant(cluster, &host, &[sealed(&host, 8)]).await?;
            let first = back_up().await?;
            if !is_forged_first {
                plant(cluster, &forger, &forgery).await?;
            }
            cluster.admin.ledger.submit(cairn_ledger::Command::Reject(vec![good])).await?;
            crate::collection::damage::until_damaged_are(cluster, &[]).await;
            cluster.collect().await?;
            assert!(!cluster.ledger().packs().is_live(good));

            assert!(host.restore(first, &tree).await.is_err());
            let (_process, connection) = host.connect();
            let source = cluster.ledger().snapshots().get(first).expect("it is listed").record.source;
            let session = Session::open(&connection, host.keys, Options::new(source)).await?;
            assert_eq!(session.holds(&[Tree::file(&host.keys, 8).reference]).await?, [false]);
            session.abandon().await?;
            host.restore(back_up().await?, &tree).await?;
            host.restore(first, &tree).await
        });
    }
}

#[test]
fn a_forged_copy_that_comes_after_a_loss_is_not_taken_for_the_parents() {
    // With a second file lost too, the parent stays damaged.
    for files in [&[8][..], &[8, 16]] {
        scenario(Blueprint::new(6), async |cluster, host| {
            let (forger, tree) = (cluster.enrol("forger").await, Tree::of(files.iter().copied()));
            let back_up = async || {
                let backup = cairn_sim::Backup { verify_reuse: true, ..tree.clone().into() };
                host.start_backup(backup).1.await.expect("nothing kills it")
            };
            let good =
                plant(cluster, &host, &Vec::from_iter(files.iter().map(|&file| sealed(&host, file)))).await?;
            let first = back_up().await?;
            cluster.admin.ledger.submit(cairn_ledger::Command::Reject(vec![good])).await?;
            crate::collection::damage::until_damaged_are(cluster, &[first]).await;
            let mut forgery = [sealed(&forger, 8)];
            forgery[0].1[100] ^= 1;
            plant(cluster, &forger, &forgery).await?;
            // A finished backup has the cluster look for healing.
            forger.back_up(&Tree::of([99])).await?;
            if files.len() == 1 {
                crate::collection::damage::until_damaged_are(cluster, &[]).await;
                assert!(cluster.ledger().snapshots().is_distrusted(first));
            }
            let (_process, connection) = host.connect();
            let source = cluster.ledger().snapshots().get(first).expect("it is listed").record.source;
            let session = Session::open(&connection, host.keys, Options::new(source)).await?;
            assert_eq!(session.holds(&[Tree::file(&host.keys, 8).reference]).await?, [false]);
            session.abandon().await?;
            host.restore(back_up().await?, &tree).await
        });
    }
}

#[test]
fn during_an_outage_an_older_forged_copy_is_not_taken_for_the_parents() {
    scenario(Blueprint::new(12), async |cluster, host| {
        let (forger, tree) = (cluster.enrol("forger").await, Tree::of([8]));
        let (file, mut forgery) = (Tree::file(&host.keys, 8).reference, [sealed(&forger, 8)]);
        forgery[0].1[100] ^= 1;
        host.back_up(&tree).await?;
        let forged = plant(cluster, &forger, &forgery).await?;
        let parent = host.back_up(&tree).await?;
        cluster.until_healthy().await;
        let ledger = cluster.ledger();
        let places = cluster.admin.index.locate(ledger.position(), &[file.id]).await?.remove(0);
        let [good, bad] = [false, true].map(|is_forged| {
            let place = places.iter().find(|place| (place.pack.id == forged) == is_forged).unwrap();
            ledger.map().group(place.pack.group).unwrap()
        });
        // One node too many for the good copy, and not for the forged one. The first nodes are the voters.
        let mut away = Vec::from_iter(good.nodes());
        away.sort_by_key(|&node| (bad.slot_of(node).is_some(), std::cmp::Reverse(node)));
        away.truncate(usize::from(good.code().parity) + 1);
        assert!(bad.slot_of(away[0]).is_none());
        crate::health::unreadable::switch_off(cluster, &away).await;

        let (_process, connection) = host.connect();
        let source = ledger.snapshots().get(parent).expect("it is listed").record.source;
        let session = Session::open(&connection, host.keys, Options::new(source)).await?;
        assert_eq!(session.locate(&[file]).await?, [Some(forged)]);
        assert_eq!(session.holds(&[file]).await?, [false]);
        session.abandon().await?;
        let backup = cairn_sim::Backup { verify_reuse: true, ..tree.clone().into() };
        host.restore(host.start_backup(backup).1.await.expect("nothing kills it")?, &tree).await
    });
}
