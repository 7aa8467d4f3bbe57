//! The handlers of [`cairn_ledger::messages`] and [`cairn_ledger::queries`].

use std::{sync::Arc, time::Duration};

use cairn_core::{ErrorKind, Position, Principal, Result, Timestamp, ensure, error};
use cairn_env::Router;
use cairn_ledger::{
    Age, ClusterMap, Command, Ledger, Lock, Outcome,
    fleet::{GetFleet, GetSeries, ListJobs, ListLateChecks},
    map_pieces::{GetMapChanges, MapChanges, MapPieces, PieceName},
    messages::{
        Contend, GetReport, GetStatus, Heartbeat, LeaderRpc, Pulse, Report, Routed, Status, Submit,
        Submitted, Supersede, ToLeader, WhoLeads,
    },
    queries::{
        Awaited, GetKeptSnapshot, GetLosses, GetMap, GetMirroring, GetPosition, GetRecovery, HoldsUpMoves,
        ListAwaited, ListHosts, ListSnapshots, Query, Summary, WhichOffered,
    },
    report::ListFleetJobs,
    team::{GetAudit, GetLock, ListForgotten, ListOperators},
    waits::Purpose,
};
use futures::future::join_all;
use tokio::time::{Instant, timeout};

use crate::{LedgerService, openings::Step, supervision::SUSPICIOUS_SILENCE};

/// How long a request waits at a node that knows no leader, or is about to lead. Most elections end sooner.
const ELECTION_WAIT: Duration = Duration::from_millis(200);
/// How long a new backup waits for the salvage of the one that it supersedes, once that is evicted.
const SALVAGE_WAIT: Duration = Duration::from_secs(5);
/// The status shows no report for a node that has been silent for this long.
pub(crate) const REPORT_LIFE: Duration = SUSPICIOUS_SILENCE.saturating_mul(2);
/// With fewer snapshots and hosts than this, any answer takes a millisecond or so.
const ENTRIES_WORTH_A_THREAD: usize = 1000;
const SUPERSEDE_POLL: Duration = Duration::from_millis(50);

impl LedgerService {
    pub(crate) fn route(self: &Arc<Self>, router: &mut Router) {
        router.on(self, |service, _, WhoLeads| std::future::ready(Ok(service.leader())));
        router.on(self, |service, _, GetReport| {
            std::future::ready(Ok(service.replica.report(|report| report.clone())))
        });
        router.on(self, Self::await_verdict);
        router.on(self, Self::acknowledge);
        router.on(self, Self::seal);
        router.on(self, Self::succeed);
        router.on(self, Self::prepare_for_trust);
        router.on(self, Self::trust_disk);
        router.on(self, Self::greet);
        router.on(self, Self::compare_deeds);
        router.on(self, Self::try_calling);
        router.on(self, Self::which_predecessors);
        router.on(self, Self::is_asking);
        router.on(self, Self::note_overdue);
        self.on_leader(router, Self::query::<GetRecovery>);
        self.on_leader(router, Self::query::<cairn_ledger::queries::ListCopied>);
        self.on_leader(router, Self::query::<GetMirroring>);
        self.on_leader(router, Self::query::<cairn_ledger::queries::ListOtherMirrors>);
        router.on(self, Self::get_levels);
        router.on(self, Self::get_voters);
        router.on(self, Self::hold);
        self.on_leader(router, Self::raise);
        router.on(self, Self::get_digest);
        router
            .on(self, |service, peer, part| std::future::ready(service.long_replies.lock().part(peer, part)));
        self.on_leader(router, Self::compare);
        self.on_leader(router, Self::submit);
        self.on_leader(router, Self::get_ticket);
        self.on_leader(router, Self::change);
        self.on_leader(router, Self::is_lasting);
        self.on_leader(router, Self::is_current);
        self.on_leader(router, Self::which_are_silent);
        self.on_leader(router, Self::who_may_know_more);
        self.on_leader(router, Self::give_up_on);
        self.on_leader(router, Self::query::<cairn_ledger::keeping::MayHaveBeenForgotten>);
        self.on_leader(router, Self::report_reach);
        self.on_leader(router, Self::heartbeat);
        self.on_leader(router, Self::contend);
        self.on_leader(router, Self::report_activity);
        self.on_leader(router, Self::ask_turn);
        self.on_leader(router, Self::list_running);
        self.on_leader(router, Self::stop_backups);
        self.on_leader(router, Self::supersede);
        self.on_leader(router, Self::report);
        self.on_leader(router, Self::get_status);
        self.on_leader(router, Self::pack_page);
        self.on_leader(router, Self::get_doubts);
        self.on_leader(router, Self::is_in_doubt);
        self.on_leader(router, Self::query::<GetMap>);
        self.on_leader(router, Self::get_map_changes);
        self.on_leader(router, Self::query::<GetPosition>);
        self.on_leader(router, Self::query::<ListHosts>);
        self.on_leader(router, Self::query::<GetFleet>);
        self.on_leader(router, Self::query::<ListLateChecks>);
        self.on_leader(router, Self::query::<ListJobs>);
        self.on_leader(router, Self::query::<ListFleetJobs>);
        self.on_leader(router, Self::query::<GetSeries>);
        self.on_leader(router, Self::query::<ListSnapshots>);
        self.on_leader(router, Self::query::<GetKeptSnapshot>);
        self.on_leader(router, Self::query::<WhichOffered>);
        self.on_leader(router, Self::query::<GetLosses>);
        self.on_leader(router, Self::query::<HoldsUpMoves>);
        self.on_leader(router, Self::list_awaited);
        self.on_leader(router, Self::query::<ListOperators>);
        self.on_leader(router, Self::query::<ListForgotten>);
        self.on_leader(router, Self::query::<cairn_ledger::versions::ListVersions>);
        self.on_leader(router, Self::query::<cairn_ledger::versions::ListOpenBackups>);
        self.on_leader(router, Self::query::<cairn_ledger::versions::ListErasures>);
        self.on_leader(router, Self::query::<cairn_ledger::queries::ListMirrorDelays>);
        self.on_leader(router, Self::query::<GetAudit>);
        self.on_leader(router, Self::get_retention);
        self.on_leader(router, Self::query::<cairn_ledger::keeping::GetUsage>);
        self.on_leader(router, Self::get_lock);
    }

    /// Serves `R` while this node leads, and otherwise redirects the caller or passes the request on.
    fn on_leader<R: LeaderRpc, F: Future<Output = Result<R::Reply>> + Send + 'static>(
        self: &Arc<Self>,
        router: &mut Router,
        serve: fn(Arc<Self>, Principal, R) -> F,
    ) {
        router.on(self, move |service, peer, call: ToLeader<R>| async move {
            service.check_has_not_left()?;
            service.check_release(&call)?;
            if !service.is_leading().await {
                return service.pass_on(peer, call).await.unwrap_or_else(|| service.redirect());
            }
            let (caller, (peer, call)) = (peer, call.authenticate(&service.env, peer)?);
            let serving = async {
                service.admit_caller(peer, &call).await?;
                serve(service.clone(), peer, call.request).await
            };
            // A request may wait for so long that this node loses the lead and its seat meanwhile.
            match service.replica.with_catalog(serving).await {
                Err(error) if error.is(ErrorKind::Unavailable) && !service.is_leading().await => {
                    service.redirect()
                }
                served => Ok(service.whole_or_in_parts(caller, served?).await),
            }
        });
    }

    async fn admit_caller<R: LeaderRpc>(&self, peer: Principal, call: &ToLeader<R>) -> Result<()> {
        // By then it has halted a ledger that it knows to have gone back.
        self.caught_up().await;
        {
            let ours = self.replica.read();
            call.check_ledger(ours.id())?;
            ours.admit_at(peer, self.env.wall_clock())?;
        }
        if !matches!(peer, Principal::Node(_)) {
            self.check_is_migrated()?;
        }
        self.check_enrolled(peer).await?;
        // The admin must be able to look at such a ledger, and to recover it.
        if matches!(peer, Principal::Host { .. }) {
            self.refuse_if_behind(&call.seen, &call.confirmed).await?;
        }
        Ok(())
    }

    async fn is_leading(&self) -> bool {
        if self.status().leading.is_some() {
            return true;
        }
        let is_other = |leader: &cairn_env::Endpoint| leader.node != Some(self.settings.node);
        let is_clear = |status: &cairn_raft::Status| {
            status.leading.is_some() || status.leader.as_ref().is_some_and(is_other)
        };
        timeout(ELECTION_WAIT, self.raft.status().until(is_clear))
            .await
            .is_ok_and(|status| status.leading.is_some())
    }

    fn redirect<T>(&self) -> Result<Routed<T>> {
        let (leader, node) = (self.leader(), self.settings.node);
        // Each of these tells the caller that the cluster exists, so that it waits as long as for any outage.
        match self.raft.disk_failure().filter(|_| leader.is_none() && self.status().voters.is_only(node)) {
            None => Ok(Routed::Redirect(leader)),
            // No other node can take over, so waiting won't help.
            Some(failure) if failure.is(ErrorKind::Full) => Err(error!(
                Full,
                "the disk of node {node} is full, so the ledger can't commit; free some space"
            )),
            Some(failure) => {
                Err(error!(TooFewNodes, "the disk of node {node}, the only voter, fails: {failure}"))
            }
        }
    }

    async fn submit(self: Arc<Self>, peer: Principal, request: Submit) -> Result<Submitted> {
        let Submit { command, map_version, build, link, held_pieces, omits_lists } = request;
        let takes_pages = build.level >= cairn_core::Level::EIGHTH;
        command.check_access(peer)?;
        // Without a ticket, a copy that the network delivers late would act again.
        if command.is_change() {
            return Err(crate::guards::too_old());
        }
        self.check_request(peer, &build, &command).await?;
        self.note_build(peer, build).await?;
        self.fence_if_packs_are_gone(peer, &command).await?;
        let (is_second_mark, step) = (matches!(command, Command::Mark { .. }), Step::of(&command));
        step.map_or(Ok(()), |step| self.openings.lock().check(peer, step))?;
        let is_snapshot = matches!(command, Command::Finish { .. });
        if is_snapshot {
            self.check_most_are_up().await?;
        }
        let applied = self.propose_linked(peer, command, link, None).await?;
        let mut outcome = if omits_lists {
            applied.map(cairn_ledger::Applied::without_lists)
        } else {
            self.outcome_of(applied).await
        };
        let is_fragile = is_snapshot && outcome.is_ok() && !self.confirm_backup().await?;
        if let (Some(step), Ok(outcome)) = (step, &outcome) {
            self.openings.lock().note(peer, step, outcome);
        }
        if let Some(Step::Open(nonce)) = step {
            self.liveness.lock().queue.leave((peer.host(), nonce));
        }
        if is_second_mark && outcome.is_ok() {
            // Every node deletes what this replica's view leaves out.
            self.replica.confirm().await?;
        }
        if takes_pages && let Ok(Outcome::View(view)) = &mut outcome {
            self.keep_packs_of(view, peer);
        }
        Ok(Submitted { is_fragile, ..self.submitted(outcome, map_version, held_pieces) })
    }

    /// The answer to a caller that has this version of the map, and holds these pieces of it.
    pub(crate) fn submitted(
        &self,
        outcome: Result<Outcome>,
        map_version: u64,
        held: Option<Vec<PieceName>>,
    ) -> Submitted {
        let ledger = self.replica.read();
        let (map, map_changes) = match held {
            _ if map_version >= ledger.map().version => (None, None),
            Some(held) => (None, Some(self.pieces_of(ledger.map()).changes_from(&held))),
            None => (Some(ledger.map().clone()), None),
        };
        Submitted {
            outcome,
            position: ledger.position(),
            map,
            map_changes,
            is_lasting: false,
            is_fragile: false,
        }
    }

    async fn get_map_changes(self: Arc<Self>, _: Principal, request: GetMapChanges) -> Result<MapChanges> {
        self.raft.confirm().await?;
        let pieces = self.pieces_of(self.replica.read().map());
        Ok(pieces.changes_from(&request.0))
    }

    /// A map is cut up once, however many hosts ask for it.
    fn pieces_of(&self, map: &ClusterMap) -> Arc<MapPieces> {
        let mut last = self.map_pieces.lock();
        last.take_if(|(version, _)| *version != map.version);
        last.get_or_insert_with(|| (map.version, MapPieces::of(map.clone()).into())).1.clone()
    }

    pub(crate) async fn query<Q: Query>(self: Arc<Self>, peer: Principal, query: Q) -> Result<Q::Reply> {
        self.raft.confirm().await?;
        self.read_copy(move |ledger| query.answer(ledger, peer)).await
    }

    /// The one way to read more than a few entries for a caller. It reads a copy, so no commit waits. Unless the ledger is
    /// small it does so on another thread, so no other request waits either.
    pub(crate) async fn read_copy<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Ledger) -> T + Send + 'static,
    ) -> T {
        let ledger = self.replica.copy();
        if ledger.records().count() + ledger.hosts().count() < ENTRIES_WORTH_A_THREAD {
            return read(&ledger);
        }
        self.env.blocking(move || read(&ledger)).await
    }

    async fn get_lock(self: Arc<Self>, _: Principal, _: GetLock) -> Result<(Lock, Age)> {
        self.raft.confirm().await?;
        let age = self.age();
        Ok((self.replica.read().lock().clone(), age))
    }

    async fn list_awaited(self: Arc<Self>, peer: Principal, query: ListAwaited) -> Result<Vec<Awaited>> {
        let (writers, now) = (self.clone().query(peer, query).await?, self.env.wall_clock());
        let nodes = self.replica.waits().named().into_iter().map(|wait| Awaited {
            host: None,
            began: Timestamp(now.0.saturating_sub(wait.began.elapsed().as_millis() as u64)),
            awaits_salvage: matches!(wait.purpose, Purpose::Salvage(_)),
            holds_up_moves: false,
            holds_up_mirror: matches!(wait.purpose, Purpose::Mirror(_)),
            holds_up_collection: matches!(wait.purpose, Purpose::Collection(_)),
            node: Some((self.replica.name_of(wait.node), wait.purpose.text().into())),
        });
        Ok(nodes.chain(writers).collect())
    }

    /// It needs no quorum: a deposed leader can only renew a lease that no longer counts.
    pub(crate) async fn heartbeat(
        self: Arc<Self>,
        peer: Principal,
        Heartbeat(writer): Heartbeat,
    ) -> Result<Pulse> {
        if !self.replica.read().has_issued(writer) {
            self.raft.confirm().await?;
        }
        let ledger = self.replica.read();
        ledger.open_writer(peer, writer)?;
        let is_stopped = ledger.is_stopped(writer);
        if !is_stopped {
            self.liveness.lock().renew(writer, ledger.settings().lease);
        }
        let is_contended = self.liveness.lock().contended.remove(&writer);
        Ok(Pulse { epoch: ledger.epoch(), map_version: ledger.map().version, is_stopped, is_contended })
    }

    async fn contend(self: Arc<Self>, _: Principal, Contend(writers): Contend) -> Result<Vec<Duration>> {
        let lease = self.replica.read().settings().lease;
        let mut liveness = self.liveness.lock();
        liveness.contended.extend(&writers);
        Ok(writers.into_iter().map(|writer| liveness.writer_silence(writer, lease)).collect())
    }

    async fn supersede(
        self: Arc<Self>,
        peer: Principal,
        Supersede(mut writers): Supersede,
    ) -> Result<Position> {
        let notice = {
            let ledger = self.replica.read();
            writers.retain(|&id| ledger.writer(id).is_some_and(|writer| writer.owner == peer));
            writers.retain(|id| !self.liveness.lock().stuck_salvages.contains(id));
            let notice = ledger.settings().heartbeat_interval() * 2;
            writers.iter().for_each(|&writer| self.liveness.lock().doubt(writer, notice));
            notice
        };
        let deadline = Instant::now() + notice + SALVAGE_WAIT;
        while Instant::now() < deadline {
            ensure!(self.status().leading.is_some(), Unavailable, "the ledger's leader has changed");
            let is_over = |ledger: &Ledger| {
                let mut unsettled = writers.iter().filter_map(|&id| ledger.writer(id));
                unsettled.all(|writer| writer.closed.is_none() && !self.liveness.lock().is_doubted(writer.id))
            };
            // A heartbeat changes nothing in the replica, hence the polling.
            if timeout(SUPERSEDE_POLL, self.replica.until(is_over)).await.is_ok() {
                break;
            }
        }
        let ledger = self.replica.read();
        writers.retain(|&id| ledger.writer(id).is_some_and(|writer| writer.closed.is_some()));
        self.liveness.lock().stuck_salvages.extend(writers);
        Ok(ledger.position())
    }

    async fn report(self: Arc<Self>, peer: Principal, Report(report): Report) -> Result<()> {
        if let Principal::Node(node) = peer {
            let (position, own) = (report.position, self.replica.read().position());
            self.majority.hear(node, report.acknowledged);
            self.liveness.lock().hear(node, report, own);
            self.halt_if_behind(position).await?;
        }
        Ok(())
    }

    async fn get_status(self: Arc<Self>, peer: Principal, _: GetStatus) -> Result<Status> {
        self.raft.confirm().await?;
        let mut status = self.status_as_reported(self.read_copy(Summary::of).await);
        if status.map.has_sites() && peer.sees_all_hosts() {
            status.cut_off_hosts = self.read_copy(Ledger::cut_off_hosts).await;
        }
        let ask = async |node: &cairn_ledger::Node| {
            let report = timeout(REPORT_LIFE, self.env.call(&node.endpoint(), &GetReport)).await;
            Some((node.id, report.ok()?.ok()?))
        };
        // A node mustn't pass for silent just because its first report to a new leader is on its way.
        let is_unheard =
            |node: &cairn_ledger::Node| node.up && self.liveness.lock().last_report(node.id).is_none();
        // The margins tell an operator what may go next, so they mustn't rest on a dead process's last report.
        let asked =
            status.map.members().filter(|node| status.reports.contains_key(&node.id) || is_unheard(node));
        let asked = Vec::from_iter(asked);
        let (answers, broken_paths) = tokio::join!(biased; join_all(asked.iter().copied().map(ask)), self.broken_paths(&status, &asked));
        let earlier = std::mem::replace(&mut status.reports, answers.into_iter().flatten().collect());
        status.broken_paths = broken_paths;
        status.broken_paths.retain(|ends| ends.iter().all(|end| status.reports.contains_key(end)));
        // Backups mustn't go on relying on a node that this answer calls silent.
        let mut liveness = self.liveness.lock();
        earlier
            .into_keys()
            .filter(|node| !status.reports.contains_key(node))
            .for_each(|node| liveness.miss(node));
        Ok(status)
    }

    fn status_as_reported(&self, mut summary: Summary) -> Status {
        let cairn_raft::Status { voters, are_voters_settled, .. } = self.status();
        let ledger = self.replica.copy();
        let wanted = self.wanted_voters(ledger.map(), &voters.current);
        let is_seated = are_voters_settled && wanted.keys().eq(voters.current.keys());
        let voters = voters.nodes().collect();
        summary.collecting |= self.replica.is_collecting();
        summary.waiting_backups = self.liveness.lock().queue.count() as u64;
        let may_know_more = self.names_of_unheard_witnesses();
        let liveness = self.liveness.lock();
        let latest = |node: &cairn_ledger::Node| {
            Some((node.id, liveness.recent_report(node.id, REPORT_LIFE)?.clone()))
        };
        let reports = ledger.map().members().filter_map(latest).collect();
        let (map, growth) = (ledger.map().clone(), ledger.growth().bytes_per_day());
        let declared_gone =
            map.members().map(|node| node.id).filter(|&node| ledger.is_declared_gone(node)).collect();
        Status {
            summary,
            map,
            leader: self.settings.node,
            voters,
            is_seated,
            reports,
            growth,
            declared_gone,
            broken_paths: Vec::new(),
            cut_off_hosts: Default::default(),
            claimed_bytes: ledger.harmful_loss().map_or(0, |_| self.replica.claimed_bytes()),
            may_know_more,
        }
    }
}

#[cfg(test)]
mod tests;
