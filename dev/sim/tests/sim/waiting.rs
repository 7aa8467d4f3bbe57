//! What a backup does while the nodes, or other hosts, keep it waiting.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_client::{Offer, Options, Origin, Reread, Session};
use cairn_core::{Result, SourceId};
use cairn_format::{
    chunk::Chunk,
    snapshot::{Details, Private, Public, Uploaded},
};
use cairn_index::Answer;
use cairn_sim::{Blueprint, Host, TestCluster, Tree};
use cairn_world::{Link, Weather};
use tokio::time::{Instant, sleep, timeout};

use crate::collection::{plant, scenario, sealed};

/// With what it costs beside its content, each takes just under a mebibyte of memory.
const BATCH_BYTES: usize = (1 << 20) - 300;
/// A pack closes with the chunk that takes it past 8 MiB.
const PACK_BYTES: usize = 9 * BATCH_BYTES;
const FAR: Link = Link { bytes_per_second: 1 << 30, delay: Duration::from_millis(150) };

/// A new chunk that shrinks to `stored_bytes`.
fn batch(cluster: &TestCluster, host: &Host, stored_bytes: usize) -> Vec<Offer> {
    let mut content = cluster.world.dice().bytes(stored_bytes);
    content.resize(BATCH_BYTES, 0);
    vec![Chunk::data(&host.keys, content.into()).into()]
}

/// How many batches a session takes before it makes its source wait.
async fn fill(cluster: &TestCluster, host: &Host, session: &Session) -> Result<usize> {
    let mut count = 0;
    while let Ok(stored) = timeout(Duration::ZERO, session.store(batch(cluster, host, 16))).await {
        stored?;
        count += 1;
    }
    Ok(count)
}

#[test]
fn the_sessions_of_a_process_share_spare_memory_and_borrow_it_only_while_lookups_are_slow() {
    for (link, expected) in [(None, 16..19), (Some(FAR), 80..81)] {
        scenario(Blueprint::new(3), async |cluster, host| {
            let ((process, connection), mut sessions) = (host.connect(), Vec::new());
            link.inspect(|&link| cluster.world.net().set_link(process.name(), link));
            for source in [2, 3] {
                let session = Session::open(&connection, host.keys, Options::new(SourceId(source))).await?;
                session.store(batch(cluster, &host, 16)).await?;
                session.flush().await?;
                sessions.push(session);
            }
            cluster.world.net().isolate(process.name());
            let taken =
                fill(cluster, &host, &sessions[0]).await? + fill(cluster, &host, &sessions[1]).await?;
            assert!(expected.contains(&taken), "{taken} batches");
            cluster.world.net().heal();
            futures::future::try_join_all(sessions.iter().map(Session::flush)).await.map(drop)
        });
    }
}

#[test]
fn a_session_borrows_memory_while_lookups_are_prompt_and_verifying_is_slow() {
    for (hang, expected) in [(Duration::ZERO, 8..12), (Duration::from_millis(500), 72..73)] {
        scenario(Blueprint::new(3), async |cluster, first| {
            let (shared, second) = (Tree::file(&first.keys, 8), cluster.enrol("second").await);
            plant(cluster, &first, &[sealed(&first, 8)]).await?;
            let (process, connection) = second.connect();
            let options = Options { verify_reuse: true, ..Options::new(SourceId(2)) };
            let session = Session::open(&connection, second.keys, options).await?;
            // The index servers load what they need before the disks hang.
            connection
                .index
                .lookup(session.lease().writer(), session.lease().epoch()?, &[shared.id()], false)
                .await;
            cluster.machines().iter().for_each(|it| it.drive.hang_until(Instant::now() + hang));
            session.store(vec![shared.into()]).await?;
            session.flush().await?;
            cluster.world.net().isolate(process.name());
            let taken = fill(cluster, &second, &session).await?;
            assert!(expected.contains(&taken), "{taken} batches");
            cluster.world.net().heal();
            session.flush().await
        });
    }
}

/// Of the full packs of a backup of 100 MiB.
async fn most_packs_at_once(cluster: &TestCluster, host: &Host, session: &Session) -> Result<usize> {
    let backing_up = async {
        for _ in 0..100 {
            session.store(batch(cluster, host, 1 << 20)).await?;
        }
        session.flush().await
    };
    let count_stored = || cluster.world.steps().get("backup.pack_stored").copied().unwrap_or(0);
    let (mut backing_up, mut packs, earlier) = (pin!(backing_up), 0, count_stored());
    while timeout(Duration::from_millis(50), &mut backing_up).await.ok().transpose()?.is_none() {
        let begun = session.totals().bytes_sent as usize / (3 * PACK_BYTES);
        packs = packs.max(begun.saturating_sub(count_stored() - earlier));
    }
    Ok(packs)
}

#[test]
fn a_backup_whose_parent_uploaded_much_has_more_packs_in_a_queue_unless_that_is_very_long() {
    for (parents_bytes, rate, expected) in [(0, 26 << 20, 2), (1 << 30, 26 << 20, 3), (1 << 30, 8 << 20, 2)] {
        scenario(Blueprint::new(3), async |cluster, host| {
            let (process, connection) = host.connect();
            let open = || Session::open(&connection, host.keys, Options::new(SourceId(2)));
            let (parent, (folder, files)) = (open().await?, Tree::of(0..1).folders(&host.keys).remove(0));
            let (root, paths) = (folder.reference, vec![b"/".to_vec()]);
            parent.store(files.into_iter().chain([folder]).map(Offer::from).collect()).await?;
            let details = Details { root, paths, tags: Vec::new(), files: 0, bytes: 0, flawed_files: 0 };
            let uploaded = Uploaded { new_files: parents_bytes, ..Uploaded::default() };
            let public = Public { uploaded, is_numbered: true, ..Public::default() };
            parent.commit_with(&details, (public, Private::default()), || None).await?;

            cluster.world.net().set_link(process.name(), Link { bytes_per_second: rate, ..FAR });
            assert_eq!(most_packs_at_once(cluster, &host, &open().await?).await?, expected);
            Ok(())
        });
    }
}

#[test]
fn more_packs_go_out_at_once_over_a_long_link_but_not_over_a_slow_one() {
    let slow = Link { bytes_per_second: 4 << 20, ..FAR };
    for (link, expected) in [(FAR, 5..9), (slow, 2..3)] {
        scenario(Blueprint::new(3), async |cluster, host| {
            let ((process, connection), net) = (host.connect(), cluster.world.net());
            net.set_link(process.name(), link);
            let session = Session::open(&connection, host.keys, Options::new(SourceId(2))).await?;
            let packs = most_packs_at_once(cluster, &host, &session).await?;
            assert!(expected.contains(&packs), "{packs} packs");
            Ok(())
        });
    }
}

#[test]
fn the_last_packs_go_out_beside_those_that_fill_the_window() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let (process, connection) = host.connect();
        cluster.world.net().set_link(process.name(), Link { bytes_per_second: 4 << 20, ..FAR });
        let session = Session::open(&connection, host.keys, Options::new(SourceId(2))).await?;
        for _ in 0..18 {
            session.store(batch(cluster, &host, 1 << 20)).await?;
        }
        let (folder, _) = Tree::of(0..1).folders(&host.keys).remove(0);
        session.store(vec![folder.into()]).await?;
        let (mut flushing, mut sent_bytes) = (pin!(session.flush()), 0);
        while !cluster.world.steps().contains_key("backup.pack_stored") {
            sent_bytes = session.totals().bytes_sent;
            assert!(timeout(Duration::from_millis(10), &mut flushing).await.is_err());
        }
        flushing.await?;
        assert_eq!(
            (cluster.world.steps()["backup.pack_stored"], sent_bytes),
            (3, session.totals().bytes_sent)
        );
        Ok(())
    });
}

struct Unchanged(Bytes);

impl Reread for Unchanged {
    fn reread(&self, _: u64, _: usize) -> Option<Bytes> {
        Some(self.0.clone())
    }
}

#[test]
fn a_backup_that_waits_for_a_claim_closes_no_pack_early_while_its_source_goes_on() {
    scenario(Blueprint::new(3), async |cluster, first| {
        let (chunk, (_process, connection)) = (Tree::file(&first.keys, 8), first.connect());
        let claimant = Session::open(&connection, first.keys, Options::new(SourceId(2))).await?;
        connection
            .index
            .lookup(claimant.lease().writer(), claimant.lease().epoch()?, &[chunk.id()], true)
            .await;

        let second = cluster.enrol("second").await;
        let (_process, connection) = second.connect();
        let waiter = Session::open(&connection, second.keys, Options::new(SourceId(2))).await?;
        let origin = Some(Origin { source: Arc::new(Unchanged(chunk.content.clone())), offset: 0 });
        waiter.store(vec![Offer { origin, ..chunk.clone().into() }]).await?;
        for file in 100..120 {
            waiter.store(vec![Tree::file(&second.keys, file).into()]).await?;
            sleep(Duration::from_millis(200)).await;
        }
        assert_eq!(waiter.totals().bytes_sent, 0);
        claimant.store(vec![chunk.into()]).await?;
        waiter.flush().await?;
        assert_eq!(waiter.totals().chunks_new, 20);
        Ok(())
    });
}

#[test]
fn a_backup_goes_on_asking_about_claims_while_it_verifies_what_it_has_found() {
    scenario(Blueprint::new(3), async |cluster, first| {
        let (chunks, (_process, connection)) =
            ([8, 16].map(|it| Tree::file(&first.keys, it)), first.connect());
        let claimant = Session::open(&connection, first.keys, Options::new(SourceId(2))).await?;
        let (writer, epoch) = (claimant.lease().writer(), claimant.lease().epoch()?);
        connection.index.lookup(writer, epoch, &chunks.each_ref().map(Chunk::id), true).await;

        let second = cluster.enrol("second").await;
        let ((_process, connection), options) = (second.connect(), Options::new(SourceId(2)));
        let waiter =
            Session::open(&connection, second.keys, Options { verify_reuse: true, ..options }).await?;
        let offer = |chunk: Chunk| Offer {
            origin: Some(Origin { source: Arc::new(Unchanged(chunk.content.clone())), offset: 0 }),
            ..chunk.into()
        };
        waiter.store(chunks.clone().map(offer).into()).await?;
        let net = cluster.world.net();
        net.fail_calls_of("store.verify_parity");
        claimant.store(vec![chunks[0].clone().into()]).await?;
        claimant.flush().await?;
        cluster.until("it verifies", async || net.calls().contains_key("store.verify_parity")).await;
        claimant.abandon().await?;
        cluster.until("it takes over the other chunk", async || waiter.totals().chunks_new > 0).await;
        net.heal();
        waiter.flush().await?;
        // Had it waited for the parity, it would have given that up, and stored both.
        assert_eq!(waiter.totals().chunks_new, 1);
        Ok(())
    });
}

#[test]
fn lookups_go_together_while_they_queue_but_not_over_a_long_link() {
    for (jitter, expected) in [(Duration::from_millis(100), 1..20), (Duration::ZERO, 100..101)] {
        scenario(Blueprint::new(3), async |cluster, host| {
            plant(cluster, &host, &[sealed(&host, 8)]).await?;
            let ((process, connection), net) = (host.connect(), cluster.world.net());
            let session = Session::open(&connection, host.keys, Options::new(SourceId(2))).await?;
            let (writer, epoch) = (session.lease().writer(), session.lease().epoch()?);
            net.set_link(process.name(), Link { delay: Duration::from_millis(50), ..FAR });
            net.set_weather(Weather { jitter, ..Weather::default() });
            // Each has the stored chunk at another place.
            let look_up = async |number: usize| {
                let files = (0..7).map(|at| if at == number % 7 { 8 } else { 101 + at as u64 });
                let ids = Vec::from_iter(files.map(|file| Tree::file(&host.keys, file).id()));
                sleep(Duration::from_millis(number as u64 * 5)).await;
                let answers = connection.index.lookup(writer, epoch, &ids, false).await.answers;
                let found = answers.iter().map(|answer| matches!(answer, Answer::Present(_)));
                assert!(found.eq((0..7).map(|at| at == number % 7)));
            };
            for number in 0..20 {
                look_up(number).await;
            }
            let before = net.calls()["index.lookup"];
            futures::future::join_all((0..100).map(look_up)).await;
            let requests = net.calls()["index.lookup"] - before;
            assert!(expected.contains(&requests), "{requests} requests");
            Ok(())
        });
    }
}
