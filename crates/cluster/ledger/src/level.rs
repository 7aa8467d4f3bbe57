//! When the format level rises, and the admin's requests to hold it or to hurry it.
//!
//! # Rule 25: A newer format is never taken for damage
//!
//! A node notes a level on its disk before it stores or applies anything of that level. If it meets something newer
//! than its build, it stops voting and exits.
//!
//! A release reads all that was ever stored, and talks only to the release before it. It serves no store below that
//! release's level, [`Level::FLOOR`], and migrates an older one first. `docs/reference/formats/ledger.md#levels` says how to
//! add to a level.

use cairn_core::{Level, NodeId};
use cairn_env::{Endpoint, rpc};
use serde::{Deserialize, Serialize};

pub use crate::node_report::Support;
use crate::{Command, Host, Ledger, Node, leader_rpc, node_report::NodeReport};

/// Asks any node about levels. It needs no leader, since there may be none in the middle of an upgrade.
#[derive(Serialize, Deserialize)]
pub struct GetLevels;
rpc!(GetLevels, "ledger.levels", Monitors, Levels);

/// As far as one node's replica knows.
#[derive(Serialize, Deserialize)]
pub struct Levels {
    pub level: Level,
    pub client_level: Level,
    pub support: Support,
    /// The name and address of every member.
    pub members: Vec<(String, Endpoint)>,
    /// See [`old_hosts`]. An earlier release names those that keep the cluster's level down.
    #[serde(default)]
    pub old_hosts: Vec<String>,
}

/// Sets or clears a node's hold. It is kept on the node's own disk, since the ledger of the level that is to be held
/// may have no place for it.
#[derive(Serialize, Deserialize)]
pub struct Hold(pub Option<Level>);
rpc!(Hold, "ledger.hold", Managers, ());

/// Raises the level without waiting for the members that are down, and with `clients` for any host.
#[derive(Clone, Serialize, Deserialize)]
pub struct Raise {
    pub clients: bool,
}
leader_rpc!(Raise, "ledger.raise", Managers, ());

/// Whom a rise waits for.
#[derive(Clone, Copy, PartialEq)]
pub enum Patience {
    Everyone,
    /// Nodes that are down are passed over, and so is a hold.
    NodesThatAreUp,
    NodesThatAreUpAndNoHost,
}

/// The command that raises a level, if one may rise. `report` gives the latest word of a member.
pub fn next<'a>(
    ledger: &Ledger,
    report: impl Fn(NodeId) -> Option<&'a NodeReport>,
    patience: Patience,
) -> Option<Command> {
    let map = ledger.map();
    if map.level < Level::FLOOR {
        return None;
    }
    let is_upgraded = |node: &Node| report(node.id).is_some_and(|said| said.support.newest > Level::FLOOR);
    if map.client_level < Level::FLOOR && map.members().filter(|node| node.up).all(is_upgraded) {
        // No hold and no host keeps this back, since the release before reads it too.
        return Some(Command::RaiseLevel { level: map.level, client_level: Level::FLOOR });
    }
    let mut level = None::<Level>;
    for node in map.members().filter(|node| node.up || patience == Patience::Everyone) {
        let support = report(node.id)?.support;
        if patience == Patience::Everyone && support.holds(map.level) {
            return None;
        }
        level = Some(level.map_or(support.newest, |lowest| lowest.min(support.newest)));
    }
    let level = level?.max(map.level);
    if map.client_level == level {
        return None;
    }
    let client_level = match patience {
        Patience::NodesThatAreUpAndNoHost => level,
        _ => hosts_level(ledger.hosts().iter(), level),
    };
    (level > map.level || client_level > map.client_level)
        .then_some(Command::RaiseLevel { level, client_level })
}

/// The hosts that are refused unless they have been upgraded since their last request.
pub fn old_hosts(ledger: &Ledger) -> impl Iterator<Item = &Host> {
    let is_old = |host: &&Host| level_of(host).is_some_and(|level| level < Level::FLOOR);
    ledger.hosts().iter().filter(is_old)
}

/// The highest level, up to `most`, that every host can read.
fn hosts_level<'a>(hosts: impl Iterator<Item = &'a Host>, most: Level) -> Level {
    hosts.filter_map(level_of).fold(most, Level::min)
}

/// What a host supports. One that is revoked, or was enrolled and never ran, holds nothing back.
fn level_of(host: &Host) -> Option<Level> {
    let is_in_use = !host.revoked && (host.build.is_some() || host.last_success.is_some());
    is_in_use.then(|| host.build.as_ref().map_or(Level::FIRST, |build| build.level))
}

#[test]
fn the_level_of_clients_waits_for_each_host_that_is_in_use() {
    let host = |level: Option<u8>, has_run: bool, revoked| Host {
        enrolment: Default::default(),
        id: Default::default(),
        name: String::new(),
        credential: 0,
        revoked,
        last_success: has_run.then(Default::default),
        last_failure: None,
        quota: None,
        is_removed: false,
        may_import: false,
        unreached_sites: Default::default(),
        build: level.map(|level| cairn_core::Build { version: "1".into(), level: Level(level) }),
    };
    let with = |other| hosts_level([host(Some(5), true, false), other].iter(), Level(4)).0;
    assert_eq!(with(host(Some(3), true, false)), 3);
    assert_eq!(with(host(None, true, false)), 1);
    assert_eq!(with(host(Some(3), true, true)), 4);
    assert_eq!(with(host(None, false, false)), 4);
}
