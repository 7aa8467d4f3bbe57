//! The handlers of [`cairn_ledger::admission`].

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{Principal, Result, Timestamp};
use cairn_ledger::{
    Command, Ledger, Retention, Writer,
    admission::{Activity, AskTurn, ListRunning, ReportActivity, Running, StopBackups, Turn, WaitsFor},
    keeping::GetRetention,
    messages::{Heartbeat, Pulse},
    queries::host_meant,
};

use crate::{
    LedgerService,
    queue::{Places, Queue},
};

/// A host that is this many heartbeats late with asking again, or with taking its place, has left the queue.
const HEARTBEATS_OF_SLACK: u32 = 3;

fn places(ledger: &Ledger, now: Timestamp) -> Places {
    let total = match ledger.settings().policy.max_backups {
        0 => usize::MAX,
        total => total as usize,
    };
    let running = ledger.running();
    Places { total, running: running.count, firsts: running.firsts, mean_age: running.mean_age(now) }
}

/// The queue of a new leader. If each held it back afresh, none might last long enough to admit anyone. So the time
/// for which a place has been free counts as held already.
pub(crate) fn first_queue(ledger: &Ledger, now: Timestamp) -> Queue {
    let (places, hosts) = (places(ledger, now), ledger.hosts());
    let jobs = hosts.iter().flat_map(|host| hosts.jobs().of_host(host.id));
    // A run that failed before it had a writer freed no place.
    let runs = jobs.flat_map(|(_, job)| &job.runs).filter(|run| run.writer.is_some());
    let last_end = runs.map(|run| run.time).max();
    let free_for = now.since(last_end.unwrap_or_default());
    Queue::held_for(if places.running < places.total { free_for } else { Duration::ZERO })
}

impl LedgerService {
    /// It needs no quorum, since the ledger has the last word when the backup opens.
    pub(crate) async fn ask_turn(self: Arc<Self>, peer: Principal, request: AskTurn) -> Result<Turn> {
        let (ledger, host) = (self.replica.read(), peer.host());
        let snapshots = ledger.snapshots();
        let named = request.parent.and_then(|id| snapshots.get(id)).filter(|parent| parent.host == host);
        let parent = named.or_else(|| snapshots.newest(host, request.source)).map(|parent| parent.committed);
        let slack = ledger.settings().heartbeat_interval() * HEARTBEATS_OF_SLACK;
        let places = places(&ledger, self.env.wall_clock());
        self.liveness.lock().queue.ask((host, request.nonce), parent, request.waited, places, slack)
    }

    /// The ledger doesn't know who waits in the queue, and the queue doesn't know for which series.
    pub(crate) async fn get_retention(
        self: Arc<Self>,
        peer: Principal,
        request: GetRetention,
    ) -> Result<Retention> {
        let waiting =
            BTreeSet::from_iter(self.liveness.lock().queue.in_order().iter().map(|&(host, _)| host));
        let mut retention = self.query(peer, request).await?;
        retention.silent.retain(|(host, _)| !waiting.contains(host));
        Ok(retention)
    }

    pub(crate) async fn report_activity(
        self: Arc<Self>,
        peer: Principal,
        ReportActivity(writer, activity): ReportActivity,
    ) -> Result<Pulse> {
        let pulse = self.clone().heartbeat(peer, Heartbeat(writer)).await?;
        self.liveness.lock().activities.insert(writer, activity);
        Ok(pulse)
    }

    pub(crate) async fn list_running(self: Arc<Self>, _: Principal, _: ListRunning) -> Result<Vec<Running>> {
        self.raft.confirm().await?;
        let (ledger, now) = (self.replica.copy(), self.env.wall_clock());
        let mut liveness = self.liveness.lock();
        let running = ledger.running_backups().map(|writer| Running {
            host: ledger.hosts().name_of(writer.owner.host()).into(),
            writer: Some(writer.id),
            age: now.since(writer.opened_time),
            is_first: writer.parent.is_none(),
            is_stopping: ledger.is_stopped(writer.id),
            activity: liveness.activities.get(&writer.id).copied(),
        });
        let mut all: Vec<_> = running.collect();
        all.extend(liveness.queue.in_order().into_iter().map(|(host, waiter)| Running {
            host: ledger.hosts().name_of(host).into(),
            writer: None,
            age: waiter.since.elapsed(),
            is_first: waiter.parent.is_none(),
            is_stopping: waiter.is_stopped,
            activity: Some(Activity { waits_for: WaitsFor::Turn, ..Activity::default() }),
        }));
        Ok(all)
    }

    pub(crate) async fn stop_backups(
        self: Arc<Self>,
        peer: Principal,
        StopBackups(name): StopBackups,
    ) -> Result<u64> {
        self.raft.confirm().await?;
        let (count, unaware) = {
            let ledger = self.replica.read();
            let host = host_meant(&ledger, peer, Some(&name))?.expect("a host was named");
            let is_its = |writer: &&Writer| writer.owner.host() == host;
            let mut running: Vec<_> =
                ledger.running_backups().filter(is_its).map(|writer| writer.id).collect();
            let count = running.len() + self.liveness.lock().queue.stop(host);
            running.retain(|&writer| !ledger.is_stopped(writer));
            (count, running)
        };
        if !unaware.is_empty() {
            self.propose(peer, Command::Stop(unaware)).await??;
        }
        Ok(count as u64)
    }
}
