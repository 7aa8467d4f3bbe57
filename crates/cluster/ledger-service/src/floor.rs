//! Opening a store from below [`Level::FLOOR`]. No node serves such a store, so its leader's first act is to raise it.
//!
//! That rise overrides a hold, and cuts off older hosts and nodes. So it waits until no older node runs, and until then
//! this node leaves its own disk as the older release left it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::{Error, ErrorKind, Level, Principal, Result, ensure, error};
use cairn_env::{Disk, Endpoint, Env};
use cairn_ledger::{
    Command,
    level::{GetLevels, Levels},
    messages::GetReport,
};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::{LedgerService, Settings};

/// A node that takes longer counts as stopped.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(250);
const REMINDER: Duration = Duration::from_secs(60);
const MOST_NAMES: usize = 20;

/// Call it before anything is written to the node's disk.
pub(crate) async fn wait_for_older_nodes(env: &Env, settings: &Settings, disk: Arc<dyn Disk>) {
    // Raft reports a disk that it can't read, and an empty one has nothing to keep.
    let stored = env.blocking(move || cairn_raft::stored_level(&*disk)).await;
    let Some(level) = stored.ok().flatten().filter(|&level| level < Level::FLOOR) else { return };
    let mut reminded = None::<Instant>;
    while let Some(obstacle) = Survey::take(env, settings, level, Vec::new()).await.obstacle() {
        if reminded.is_none_or(|at| at.elapsed() > REMINDER) {
            tracing::error!("{}", obstacle.message);
            reminded = Some(Instant::now());
        }
        sleep(PAUSE * 4).await;
    }
}

impl LedgerService {
    /// Waits until the store has left the levels that nothing runs at. A halted ledger leaves them only by its recovery.
    pub async fn migrated(&self) {
        self.replica.until(|ledger| ledger.level() >= Level::FLOOR).await;
    }

    /// Ends only if older nodes have started after this one. It must then stop, and waits for them at its next start.
    pub(crate) async fn migrate(&self) -> Error {
        self.caught_up().await;
        while let Some((level, members)) = self.level_to_leave() {
            if let Some(obstacle) = Survey::take(&self.env, &self.settings, level, members).await.obstacle() {
                return obstacle;
            }
            if self.status().leading.is_some() {
                tracing::warn!("migrating the store from format level {level} to {}", Level::FLOOR);
                let rise = Command::RaiseLevel { level: Level::FLOOR, client_level: Level::FLOOR };
                let _ = self.propose(Principal::Node(self.settings.node), rise).await;
            }
            let _ = timeout(PAUSE, self.migrated()).await;
        }
        std::future::pending().await
    }

    /// With the members.
    fn level_to_leave(&self) -> Option<(Level, Vec<Endpoint>)> {
        let ledger = self.replica.read();
        (ledger.level() < Level::FLOOR && !ledger.is_halted())
            .then(|| (ledger.level(), ledger.map().members().map(|node| node.endpoint()).collect()))
    }

    /// A halted ledger is served at any level, so that the admin can see it and recover it.
    pub(crate) fn check_is_migrated(&self) -> Result<()> {
        let ledger = self.replica.read();
        ensure!(
            ledger.level() >= Level::FLOOR || ledger.is_halted(),
            Unavailable,
            "the store is being migrated from format level {}; see the nodes' logs if this lasts",
            ledger.level()
        );
        Ok(())
    }
}

/// What the other nodes that run say of themselves.
struct Survey {
    /// The highest that any of them has seen.
    level: Level,
    /// What each node of an earlier release supports, by its name.
    older: BTreeMap<String, Level>,
    answers: Vec<Levels>,
}

impl Survey {
    /// Asks the seeds, the `members`, and every member that an answer names.
    async fn take(env: &Env, settings: &Settings, level: Level, members: Vec<Endpoint>) -> Self {
        let mut unasked = [members, settings.seeds.clone()].concat();
        let (mut asked, mut supports, mut answers) = (vec![settings.address.clone()], Vec::new(), Vec::new());
        while !unasked.is_empty() {
            unasked.retain(|node| {
                let is_new = !asked.contains(&node.address);
                asked.extend(is_new.then(|| node.address.clone()));
                is_new
            });
            let ask = async |node: Endpoint| (timeout(PATIENCE, env.call(&node, &GetLevels)).await, node);
            for (answer, node) in join_all(std::mem::take(&mut unasked).into_iter().map(ask)).await {
                match answer {
                    Ok(Ok(said)) => {
                        unasked.extend(said.members.iter().map(|(_, member)| member.clone()));
                        supports.push((node.address, said.support.newest));
                        answers.push(said);
                    }
                    Ok(Err(error)) if error.is_from_first_release() => {
                        supports.push((node.address, Level::FIRST))
                    }
                    // Release 0.2.0 answers only the admin.
                    Ok(Err(error)) if error.is(ErrorKind::Denied) => {
                        if let Ok(Ok(report)) = timeout(PATIENCE, env.call(&node, &GetReport)).await {
                            supports.push((node.address, report.support.newest));
                        }
                    }
                    _ => {}
                }
            }
        }
        let name_of = |address: Arc<str>| {
            let mut members = answers.iter().flat_map(|said: &Levels| &said.members);
            members
                .find(|(_, at)| at.address == address)
                .map_or(address.to_string(), |(name, _)| name.clone())
        };
        let older = supports.into_iter().filter(|(_, newest)| *newest < settings.newest_level);
        let older = older.map(|(address, newest)| (name_of(address), newest)).collect();
        Self { level: answers.iter().map(|said| said.level).fold(level, Level::max), older, answers }
    }

    fn obstacle(&self) -> Option<Error> {
        let (level, floor, oldest) = (self.level, Level::FLOOR, *self.older.values().min()?);
        if level >= floor {
            return None;
        }
        let nodes = list(self.older.keys());
        let hosts = list(self.answers.iter().flat_map(|said| &said.old_hosts));
        let is_held = self.answers.iter().any(|said| said.support.held.is_some_and(|held| held >= level));
        let hold = if is_held { " The level is held by `cairn level hold`." } else { "" };
        let (hosts, option) = match hosts.is_empty() {
            true => (hosts, ""),
            false => (format!(" It waits for these hosts to be upgraded or revoked: {hosts}."), " --clients"),
        };
        // A node that waits is a dead voter, and to restart another beside it would stop the ledger.
        let first = match oldest < floor {
            true => {
                "put their release back on this node, upgrade all nodes one release at a time to 0.6.0, and then "
            }
            false => "",
        };
        Some(error!(
            LevelTooLow,
            "this node waits and changes nothing, because the cluster is at format level {level}, below the {floor} that it \
             needs, and these nodes run an earlier release: {nodes}.{hold}{hosts} To keep them serving, {first}run `cairn \
             level raise{option}`. Or upgrade or stop them all, and the store migrates itself. Hosts need 0.6.0 or later \
             afterwards"
        ))
    }
}

fn list<'a>(names: impl Iterator<Item = &'a String>) -> String {
    let names = std::collections::BTreeSet::from_iter(names.map(String::as_str));
    let more = (names.len() > MOST_NAMES).then_some("...");
    Vec::from_iter(names.into_iter().take(MOST_NAMES).chain(more)).join(", ")
}

#[test]
fn a_node_that_waits_names_the_older_nodes_the_hold_the_hosts_and_the_next_step() {
    let obstacle = |level, newest, held, old_hosts: &[&str]| {
        let (support, members) = (cairn_ledger::level::Support { newest, held }, Vec::new());
        let old_hosts = old_hosts.iter().map(ToString::to_string).collect();
        let answers = vec![Levels { level, client_level: level, support, members, old_hosts }];
        Survey { level, older: [("node2".into(), newest)].into(), answers }
            .obstacle()
            .map(|error| error.message)
    };
    assert_eq!(obstacle(Level::FLOOR, Level::FLOOR, Some(Level::FLOOR), &[]), None);
    let held = obstacle(Level::FOURTH, Level::FLOOR, Some(Level::FOURTH), &["web", "db"]).unwrap();
    for words in ["level 4", "node2.", "is held", "db, web.", "serving, run `cairn level raise --clients`"] {
        assert!(held.contains(words), "{held}");
    }
    let skipped = obstacle(Level::FIFTH, Level::FIFTH, None, &[]).unwrap();
    assert!(skipped.contains("serving, put their release back on this node"), "{skipped}");
    assert!(
        skipped.contains("to 0.6.0, and then run `cairn level raise`") && !skipped.contains("held"),
        "{skipped}"
    );
}
