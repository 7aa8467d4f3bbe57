use cairn_core::{NodeId, ObjectRef};
use cairn_ledger::{Command, Outcome};
use cairn_store_client::messages::AwaitSweep;
use cairn_store_disk::Options;
use tokio::time::sleep;

use crate::cluster::{Cluster, LARGE, MEDIUM, SECOND, on_cluster};

/// How many shards of each object are left once every node that runs has swept, without an error.
async fn shards_left(cluster: &Cluster, objects: &[ObjectRef]) -> Vec<usize> {
    let status = cluster.status().await;
    for node in status.map.members().filter(|node| !cluster.node(node.id).process.is_crashed()) {
        cluster.admin.env().call(&node.endpoint(), &AwaitSweep(status.summary.position)).await.unwrap();
    }
    cluster.objects().count_shards(objects, true).await.unwrap().iter().map(|count| count.sound).collect()
}

#[test]
fn what_a_writer_did_not_commit_goes_when_it_settles_and_not_before() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let (job, host) = (cluster.job("job").await, cluster.host("web").await);
        let objects = [job.put(MEDIUM).await, job.put(LARGE).await, job.put(5).await, host.put(MEDIUM).await]
            .map(Result::unwrap);
        job.commit(&objects[..1]).await;
        cluster.restart(NodeId(1));
        cluster.until_healthy().await;
        host.lease.close().await.unwrap();
        assert_eq!(shards_left(cluster, &objects).await, [6, 6, 3, 6]);
        job.lease.close().await.unwrap();
        assert_eq!(shards_left(cluster, &objects).await, [6, 0, 0, 6]);
    });
}

#[test]
fn a_segment_goes_when_it_is_neither_listed_nor_pinned() {
    on_cluster(3, "1+2", Options::default(), async |cluster| {
        let (job, reader) = (cluster.job("job").await, cluster.job("reader").await);
        let segment = job.commit(&[]).await;
        reader.lease.pin(false).await.unwrap();
        let swap = Command::Swap { writer: job.lease.writer(), inputs: vec![segment.id], outputs: vec![] };
        cluster.admin.submit(swap).await.unwrap();
        job.lease.close().await.unwrap();
        assert_eq!(shards_left(cluster, &[segment]).await, [3]);
        reader.lease.close().await.unwrap();
        assert_eq!(shards_left(cluster, &[segment]).await, [0]);
    });
}

#[test]
fn retired_packs_give_their_space_back_also_on_a_node_that_was_down() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let packs = cluster.store(&[MEDIUM, MEDIUM + 1, LARGE, MEDIUM + 2]).await;
        cluster.node(NodeId(6)).process.crash();
        let job = cluster.job("collector").await;
        let (collector, victims) = (job.lease.writer(), packs[1..].iter().map(|pack| pack.id).collect());
        let Ok(Outcome::Epoch(epoch)) = cluster.admin.submit(Command::Condemn { collector, victims }).await
        else {
            panic!()
        };
        assert_eq!(shards_left(cluster, &packs).await, [5; 4]);
        cluster.admin.submit(Command::Mark { collector, epoch }).await.unwrap();
        cluster.admin.submit(Command::Retire { collector, epoch, survivors: None }).await.unwrap();
        assert_eq!(shards_left(cluster, &packs).await, [5, 0, 0, 0]);
        cluster.restart(NodeId(6));
        cluster.until_healthy().await;
        assert_eq!(shards_left(cluster, &packs).await, [6, 0, 0, 0]);
        assert!(cluster.stored_bytes() < MEDIUM as u64 * 16 / 10);
        cluster.assert_readable(&packs[..1]).await;
    });
}

#[test]
fn thousands_of_retired_packs_wait_for_one_digest_of_a_busy_ledger_and_not_for_many() {
    on_cluster(1, "1+0", Options::default(), async |cluster| {
        let packs = cluster.store(&[1; 6000]).await;
        let job = cluster.job("collector").await;
        let (collector, victims) = (job.lease.writer(), packs.iter().map(|pack| pack.id).collect());
        let Ok(Outcome::Epoch(epoch)) = cluster.admin.submit(Command::Condemn { collector, victims }).await
        else {
            panic!()
        };
        cluster.admin.submit(Command::Mark { collector, epoch }).await.unwrap();
        let digests = || cluster.world.net().calls().get("ledger.compare").copied().unwrap_or(0);
        cluster.admin.submit(Command::Retire { collector, epoch, survivors: None }).await.unwrap();
        let before = digests();
        let commits = async {
            loop {
                cluster.admin.submit(Command::MARK).await.unwrap();
            }
        };
        let left = tokio::select! { biased; left = shards_left(cluster, &packs) => left, () = commits => unreachable!() };
        assert!(left.iter().all(|&count| count == 0) && digests() - before <= 2, "{}", digests() - before);
    });
}

#[test]
fn a_ledger_that_has_gone_back_in_time_is_never_obeyed() {
    on_cluster(1, "1+0", Options::default(), async |cluster| {
        let node = NodeId(1);
        let folder = |cluster: &Cluster| cluster.node(node).drive.mount().folder("ledger").unwrap();
        let old = folder(cluster);
        let old: Vec<_> =
            old.list().unwrap().into_iter().map(|name| (old.read(&name).unwrap().unwrap(), name)).collect();
        cluster.store(&[1]).await;
        let packs = cluster.store(&[MEDIUM]).await;
        cluster.node(node).process.crash();
        let ledger = folder(cluster);
        ledger.list().unwrap().iter().for_each(|name| ledger.remove(name).unwrap());
        old.iter().for_each(|(bytes, name)| ledger.replace(name, bytes).unwrap());
        for round in 0..2 {
            cluster.restart(node);
            sleep(SECOND * 3).await;
            for job in 0..3 {
                cluster.job(&format!("job{round}{job}")).await.lease.close().await.unwrap();
            }
            sleep(SECOND).await;
            cluster.assert_readable(&packs).await;
        }
    });
}
