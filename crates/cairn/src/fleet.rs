//! What is wrong with a host or a job, in words.

use cairn_ledger::fleet::Trouble;

use crate::units;

/// Empty if nothing is wrong.
pub fn describe(trouble: &Trouble) -> String {
    let failed = trouble.failed.map(|time| format!("failed at {}", units::local_time(time)));
    let incomplete = match trouble.is_mixed {
        true => Some(
            "mixed: a job has held dumps that may differ, and expires nothing; see `cairn job confirm --help`",
        ),
        false => trouble.is_incomplete.then_some("incomplete"),
    };
    let others = [incomplete, trouble.is_old.then_some("old")];
    failed.as_deref().into_iter().chain(others.into_iter().flatten()).collect::<Vec<_>>().join(", ")
}
