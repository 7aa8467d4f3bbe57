//! Logs that pin the state that each command gives. If one fails, replicas of two builds would disagree.
//!
//! A line is `state HEX`, or `COMMAND VERDICT DIGEST HEX` for an entry and the state after it. The first release wrote
//! `level1.log`, from [`script`]; it must never change.

use std::collections::BTreeSet;

use cairn_core::{Level, Position};
use cairn_ledger::{Ledger, Proposal};

/// Applies an entry, and returns its line.
fn apply(ledger: &mut Ledger, entry: &[u8]) -> String {
    let proposal = Proposal::decode(entry).unwrap();
    let name: String =
        format!("{:?}", proposal.command).chars().take_while(|c| c.is_alphanumeric()).collect();
    let outcome = ledger.apply(Position(ledger.position().0 + 1), proposal);
    let verdict = outcome.map_or_else(|error| format!("{:?}", error.kind), |_| "Ok".into());
    let state = ledger.encode();
    assert!(Ledger::decode(&state).unwrap() == *ledger, "{name} leaves a state that its level can't store");
    format!("{name} {verdict} {} {}", hex::encode(&blake3::hash(&state).as_bytes()[..4]), hex::encode(entry))
}

/// Returns the commands that were accepted.
fn replay(log: &str, level: Level) -> BTreeSet<&str> {
    let mut ledger = Ledger::default();
    for (number, line) in (1..).zip(log.lines()) {
        let bytes = hex::decode(line.rsplit(' ').next().unwrap()).unwrap();
        if line.starts_with("state ") {
            ledger = Ledger::decode(&bytes).unwrap();
            assert!(ledger.encode() == bytes, "line {number}");
        } else {
            assert!(Proposal::decode(&bytes).unwrap().encode(level).unwrap() == bytes, "line {number}");
            assert_eq!(apply(&mut ledger, &bytes), line, "line {number}");
        }
    }
    log.lines().filter_map(|line| Some(line.split_once(" Ok ")?.0)).collect()
}

#[test]
fn the_first_releases_log_gives_the_states_that_it_gave_then() {
    assert_eq!(replay(include_str!("level1.log"), Level::FIRST).len(), 34, "level 1 has 34 commands");
}
