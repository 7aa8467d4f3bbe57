//! A node's part in raising the format level. [`cairn_ledger::level`] has the rule.

use std::sync::Arc;

use cairn_core::{Build, Context, ErrorKind, Level, Principal, Result, envelope::Envelope};
use cairn_env::Disk;
use cairn_ledger::{
    Command, Host, Ledger,
    level::{self, GetLevels, Hold, Levels, Patience, Raise},
    messages::GetReport,
};
use futures::{StreamExt, stream::FuturesUnordered};

use crate::{LedgerService, supervision::SUSPICIOUS_SILENCE};

const HOLD_FILE: &str = "held-level";
const HOLD: Envelope = Envelope { name: "note of a held level", magic: *b"CRLH", version: 1 };

/// A damaged or unreadable note holds every level, because a rise can't be undone.
pub(crate) fn read_hold(disk: &dyn Disk) -> Result<Option<Level>> {
    if disk.read(HOLD_FILE).is_err_and(|error| crate::unreadable::is_of_the_medium(&error)) {
        return Ok(Some(Level(u8::MAX)));
    }
    match crate::unreadable::read_note(disk, HOLD_FILE)?.map(|note| HOLD.decode(&note)).transpose() {
        Err(error) if error.is(ErrorKind::Corrupt) => Ok(Some(Level(u8::MAX))),
        read => read,
    }
}

impl LedgerService {
    pub(crate) async fn get_levels(self: Arc<Self>, _: Principal, _: GetLevels) -> Result<Levels> {
        self.replayed().await;
        let support = self.replica.report(|report| report.support);
        let ledger = self.replica.read();
        let map = ledger.map();
        let members = map.members().map(|node| (node.spec.name.clone(), node.endpoint())).collect();
        let old_hosts = level::old_hosts(&ledger).map(|host| host.name.clone()).collect();
        Ok(Levels { level: map.level, client_level: map.client_level, support, members, old_hosts })
    }

    pub(crate) async fn hold(self: Arc<Self>, _: Principal, Hold(held): Hold) -> Result<()> {
        let service = self.clone();
        let save = move || -> Result<()> {
            let disk = service.disk.lock();
            match held {
                Some(level) => disk.replace(HOLD_FILE, &HOLD.encode(&level))?,
                None if disk.read(HOLD_FILE).is_ok_and(|note| note.is_none()) => {}
                None => disk.remove(HOLD_FILE).and_then(|()| disk.sync_dir())?,
            }
            service.replica.report(|report| report.support.held = held);
            Ok(())
        };
        self.env.blocking(save).await.context(|| "saving the hold on the level")
    }

    /// A node that joins, or has lost its disk, takes up the others' hold. It would otherwise end with the last of them.
    pub(crate) async fn take_up_hold(self: Arc<Self>) {
        self.caught_up().await;
        let voters = self.status().voters;
        let others = {
            let ledger = self.replica.read();
            let others = voters.nodes().filter(|&node| node != self.settings.node);
            Vec::from_iter(others.filter_map(|node| Some(ledger.map().node(node)?.endpoint())))
        };
        let mut answers =
            FuturesUnordered::from_iter(others.iter().map(|node| self.env.call(node, &GetReport)));
        while let Some(answer) = answers.next().await {
            let (level, own) = (self.replica.read().level(), self.replica.report(|report| report.support));
            if let Ok(report) = answer
                && report.support.holds(level)
                && !own.holds(level)
                && let Err(error) = self.clone().hold(Principal::Admin, Hold(report.support.held)).await
            {
                tracing::warn!(%error, "this node lacks the others' hold on the level");
            }
        }
        self.name_refused_hosts();
    }

    fn name_refused_hosts(&self) {
        const NAMED_HOSTS: usize = 20;
        let ledger = self.replica.read();
        let hosts = Vec::from_iter(level::old_hosts(&ledger).take(NAMED_HOSTS).map(|host| &*host.name));
        if !hosts.is_empty() {
            tracing::warn!(?hosts, "these hosts haven't been seen with 0.6.0 or later, which they need");
        }
    }

    pub(crate) async fn raise(self: Arc<Self>, peer: Principal, Raise { clients }: Raise) -> Result<()> {
        let patience = if clients { Patience::NodesThatAreUpAndNoHost } else { Patience::NodesThatAreUp };
        // A new leader has yet to hear from the others, or to find that they are down.
        while !self.has_heard_from_all_that_are_up() {
            self.raft.confirm().await?;
            tokio::time::sleep(SUSPICIOUS_SILENCE / 4).await;
        }
        let command = self.next_level(&self.replica.read(), patience);
        match command {
            Some(command) => self.propose(peer, command).await?.map(drop),
            None => Ok(()),
        }
    }

    /// Records what a host runs, if that is news. It costs one commit for each upgrade of each host.
    pub(crate) async fn note_build(&self, peer: Principal, build: Build) -> Result<()> {
        let is_news = {
            let ledger = self.replica.read();
            let is_other = |host: &Host| host.build.as_ref() != Some(&build);
            ledger.hosts().get(peer.host()).is_some_and(is_other)
        };
        if is_news && matches!(peer, Principal::Host { .. }) && build.is_plausible() {
            let command = Command::NoteBuild { host: peer.host(), build };
            self.propose(Principal::Node(self.settings.node), command).await??;
        }
        Ok(())
    }

    fn has_heard_from_all_that_are_up(&self) -> bool {
        let ledger = self.replica.read();
        let liveness = self.liveness.lock();
        ledger.map().members().all(|node| !node.up || liveness.report(node.id, SUSPICIOUS_SILENCE).is_some())
    }

    /// A report counts only while it is fresh, since the node may have gone back to an older build.
    pub(crate) fn next_level(&self, ledger: &Ledger, patience: Patience) -> Option<Command> {
        let liveness = self.liveness.lock();
        level::next(ledger, |node| liveness.report(node, SUSPICIOUS_SILENCE), patience)
    }
}
