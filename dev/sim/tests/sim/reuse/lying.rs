//! A leader that answers a question about one snapshot with another's record.

use std::sync::Arc;

use cairn_client::Cluster;
use cairn_core::{ErrorKind, Result};
use cairn_env::{Endpoint, Env, Network, Payload};
use cairn_sim::{Blueprint, Tree};
use cairn_snapshot::read::{Choice, Pinned};
use cairn_world::Process;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::collection::scenario;

/// The last reply to one method, and whether it is to be given once more.
type Tape = Arc<Mutex<(Payload, bool)>>;

struct Parrot {
    process: Process,
    method: &'static str,
    tape: Tape,
}

impl Network for Parrot {
    fn call(
        &self,
        to: &Endpoint,
        method: &'static str,
        request: Payload,
    ) -> BoxFuture<'static, Result<Payload>> {
        let (call, tape, is_taped) =
            (self.process.call(to, method, request), self.tape.clone(), method == self.method);
        Box::pin(async move {
            let (reply, (last, repeats)) = (call.await?, &mut *tape.lock());
            if is_taped && !std::mem::take(repeats) {
                *last = reply.clone();
            }
            Ok(if is_taped { last.clone() } else { reply })
        })
    }
}

#[test]
fn a_record_that_was_not_asked_for_is_refused() {
    scenario(Blueprint::new(1), async |cluster, web| {
        let mail = cluster.enrol("mail").await;
        let (old, new) = (web.back_up(&Tree::of(0..2)).await?, web.back_up(&Tree::of(2..4)).await?);
        mail.back_up(&Tree::of(4..6)).await?;
        let connect = |method| {
            let (process, tape) =
                (cluster.world.start(method, cairn_core::Principal::Admin), Tape::default());
            let network = Parrot { process: process.clone(), method, tape: tape.clone() };
            let env = Env::new(Arc::new(process), Arc::new(network));
            (Cluster::connect(env, cluster.admin.ledger.seeds()), move || tape.lock().1 = true)
        };

        let (admin, repeat) = connect("ledger.snapshots");
        let latest_of = async |host: &str| Choice::Latest.find(&admin.ledger, Some(host.into())).await;
        assert_eq!(latest_of("web").await?, new);
        repeat();
        assert_eq!(latest_of("mail").await.map_err(|error| error.kind), Err(ErrorKind::Corrupt));
        repeat();
        assert!(admin.ledger.snapshots(None, old..=old).await.is_err());

        let (admin, repeat) = connect("ledger.submit");
        let _pinned = Pinned::open(&admin, new, |_| Ok(web.keys)).await?;
        repeat();
        let opened = Pinned::open(&admin, old, |_| Ok(web.keys)).await.map(|pinned| pinned.snapshot.id);
        assert_eq!(opened.map_err(|error| error.kind), Err(ErrorKind::Corrupt));
        Ok(())
    });
}
