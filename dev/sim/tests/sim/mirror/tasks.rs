//! Listing and cancelling the leader's long tasks.

use std::time::Duration;

use cairn_core::{ErrorCode, ErrorKind};
use cairn_sim::{TestCluster, Tree, World};
use cairn_upkeep::tasks::{CancelTask, ListTasks};
use tokio::time::timeout;

use super::{Memory, blueprint_with, push, read_all};

#[test]
fn a_cancelled_task_fails_for_its_caller_lets_go_of_its_writer_and_can_be_run_again() {
    World::run(1, async |world| {
        let bucket = Memory::default();
        let cluster = TestCluster::start(&world, blueprint_with(&bucket, 3)).await;
        let (host, ledger) = (cluster.enrol("web").await, &cluster.admin.ledger);
        cluster.forget(vec![host.back_up(&Tree::of(0..8)).await.unwrap()]).await.unwrap();
        let kept = host.back_up(&Tree::of(6..12)).await.unwrap();
        for (kind, step) in [("push", "mirror.sent"), ("collection", "collect.marking")] {
            let run = async || {
                if kind == "push" {
                    push(&cluster).await.map(drop)
                } else {
                    cluster.collect().await.map(drop)
                }
            };
            let mut stop = world.stop_at(step);
            let cancel = async {
                stop.reached().await;
                let [task] = &ledger.ask(ListTasks).await.unwrap()[..] else { panic!("one task runs") };
                assert_eq!(task.kind, kind);
                assert!(ledger.ask(CancelTask(!task.id)).await.unwrap_err().is(ErrorKind::NotFound));
                let (_process, as_host) = host.connect();
                assert!(as_host.ledger.ask(CancelTask(task.id)).await.unwrap_err().is(ErrorKind::Denied));
                let ended = timeout(Duration::from_secs(60), ledger.ask(CancelTask(task.id))).await;
                ended.expect("the task goes on").unwrap();
            };
            assert_eq!(tokio::join!(run(), cancel).0.unwrap_err().code, ErrorCode::Stopped);
            assert!(ledger.ask(ListTasks).await.unwrap().is_empty());
            cluster.until("its writer is closed", async || cluster.ledger().writers().next().is_none()).await;
            run().await.unwrap();
        }
        host.restore(kept, &Tree::of(6..12)).await.unwrap();
        let objects = bucket.0.lock().objects.clone();
        assert_eq!(read_all(&cluster, &host.keys, objects).await.unwrap(), [kept]);
    });
}
