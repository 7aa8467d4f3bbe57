//! Logs that pin the state that each command gives. If one fails, replicas of two builds would disagree.
//!
//! A line is `state HEX`, or `COMMAND VERDICT DIGEST HEX` for an entry and the state after it. The releases wrote
//! `level1.log` to `level7.log`, which must never change. The newest level has a folder, with a log for each subject and one
//! that mixes them. Those may change until it is released: with `CAIRN_REWRITE_GOLDEN=1`, each test that is run writes its own.

mod drawing;
mod erasure;
mod roles;
mod script;

use std::collections::BTreeSet;

use cairn_core::{Level, Position};
use cairn_ledger::{Command, Ledger, Proposal, Subject};
use serde::{Deserialize, Deserializer, de};

fn name_of(command: &Command) -> String {
    command.summary().chars().take_while(|c| c.is_alphanumeric()).collect()
}

/// Applies an entry, and returns its line.
fn apply(ledger: &mut Ledger, entry: &[u8]) -> String {
    let proposal = Proposal::decode(entry).unwrap();
    let name = name_of(&proposal.command);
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
            let encoded = Proposal::decode(&bytes).unwrap().encode(level).unwrap();
            assert!(encoded == bytes || level == Level::FIRST, "line {number}");
            assert_eq!(apply(&mut ledger, &bytes), line, "line {number}");
        }
    }
    log.lines().filter_map(|line| Some(line.split_once(" Ok ")?.0)).collect()
}

#[test]
fn the_first_releases_log_gives_the_states_that_it_gave_then() {
    assert_eq!(replay(include_str!("level1.log"), Level::FIRST).len(), 34, "level 1 has 34 commands");
}

#[test]
fn the_second_releases_log_gives_the_states_that_it_gave_then() {
    assert_eq!(replay(include_str!("level2.log"), Level::SECOND).len(), 46, "level 2 has 46 commands");
}

#[test]
fn the_third_releases_log_gives_the_states_that_it_gave_then() {
    assert_eq!(replay(include_str!("level3.log"), Level::THIRD).len(), 71, "level 3 has 71 commands");
}

#[test]
fn the_fourth_releases_log_gives_the_states_that_it_gave_then() {
    assert_eq!(replay(include_str!("level4.log"), Level::FOURTH).len(), 76, "level 4 has 76 commands");
}

#[test]
fn the_fifth_releases_log_gives_the_states_that_it_gave_then() {
    assert_eq!(replay(include_str!("level5.log"), Level::FIFTH).len(), 89, "level 5 has 89 commands");
}

#[test]
fn the_sixth_releases_log_gives_the_states_that_it_gave_then() {
    assert_eq!(replay(include_str!("level6.log"), Level::SIXTH).len(), 93, "level 6 has 93 commands");
}

#[test]
fn the_seventh_releases_log_gives_the_states_that_it_gave_then() {
    assert_eq!(replay(include_str!("level7.log"), Level::SEVENTH).len(), 95, "level 7 has 95 commands");
}

/// `None` is the log that mixes all subjects.
fn newest_log(subject: Option<Subject>) -> String {
    let name = subject.map_or("mixed".into(), |subject| format!("{subject:?}").to_lowercase());
    format!("{}/tests/golden/level{}/{name}.log", env!("CARGO_MANIFEST_DIR"), Level::NEWEST)
}

fn all_newest_logs() -> String {
    let folder = std::path::PathBuf::from(newest_log(None)).with_file_name("");
    std::fs::read_dir(folder)
        .unwrap()
        .map(|log| std::fs::read_to_string(log.unwrap().path()).unwrap())
        .collect()
}

fn gives_the_states_that_it_gave_when_it_was_written(subject: Option<Subject>) {
    if std::env::var_os("CAIRN_REWRITE_GOLDEN").is_some() {
        std::fs::write(newest_log(subject), drawing::log_of(subject)).unwrap();
    }
    replay(
        &std::fs::read_to_string(newest_log(subject)).expect("CAIRN_REWRITE_GOLDEN=1 writes the log"),
        Level::NEWEST,
    );
}

macro_rules! newest_logs {
    ($($name:ident: $subject:expr,)*) => {
        mod newest {
            use cairn_ledger::Subject::*;

            $(#[test]
            fn $name() {
                super::gives_the_states_that_it_gave_when_it_was_written($subject);
            })*
        }
    };
}

newest_logs! {
    mixed: None,
    nodes: Some(Nodes),
    hosts: Some(Hosts),
    writers: Some(Writers),
    jobs: Some(Jobs),
    retention: Some(Retention),
    collection: Some(Collection),
    mirrors: Some(Mirrors),
    recovery: Some(Recovery),
}

#[test]
fn every_command_succeeds_in_some_log_of_the_last_level() {
    let logs = all_newest_logs();
    let accepted = BTreeSet::from_iter(logs.lines().filter_map(|line| Some(line.split_once(" Ok ")?.0)));
    let missing: Vec<_> = command_names().iter().filter(|name| !accepted.contains(*name)).collect();
    assert!(
        missing.is_empty(),
        "the logs lack {missing:?}; add them to `added_since_level_1`, and write their subjects' logs"
    );
}

#[test]
fn released_levels_refuse_the_commands_that_they_lack() {
    let log = all_newest_logs();
    for (level, released) in [
        (Level::FOURTH, include_str!("level4.log")),
        (Level::FIFTH, include_str!("level5.log")),
        (Level::SIXTH, include_str!("level6.log")),
        (Level::SEVENTH, include_str!("level7.log")),
    ] {
        let known = BTreeSet::from_iter(released.lines().flat_map(|it| it.split(' ').next()));
        for line in log.lines().filter(|line| !known.contains(line.split(' ').next().unwrap())) {
            let proposal = Proposal::decode(&hex::decode(line.rsplit(' ').next().unwrap()).unwrap()).unwrap();
            let proposal = Proposal { ticket: None, ..proposal };
            assert!(
                proposal.encode(level).is_err(),
                "give {} its level in `command_table.rs`",
                name_of(&proposal.command)
            );
        }
    }
}

/// Serde tells a deserializer the names of an enum's variants.
fn command_names() -> &'static [&'static str] {
    struct Names<'a>(&'a mut &'static [&'static str]);

    impl<'de> Deserializer<'de> for Names<'_> {
        type Error = de::value::Error;

        fn deserialize_any<V: de::Visitor<'de>>(self, _: V) -> Result<V::Value, Self::Error> {
            Err(de::Error::custom("only the names are wanted"))
        }

        fn deserialize_enum<V: de::Visitor<'de>>(
            self,
            _: &str,
            names: &'static [&'static str],
            visitor: V,
        ) -> Result<V::Value, Self::Error> {
            *self.0 = names;
            self.deserialize_any(visitor)
        }

        serde::forward_to_deserialize_any! {
            bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit unit_struct
            newtype_struct seq tuple tuple_struct map struct identifier ignored_any
        }
    }

    let mut names: &[&str] = &[];
    Command::deserialize(Names(&mut names)).unwrap_err();
    assert!(!names.is_empty());
    names
}
