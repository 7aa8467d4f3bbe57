//! Judges records against the promises in `docs/promises.md`. It runs no command.

mod backups;
mod facts;
mod good_news;
mod index;
mod ledger;
mod privacy;
mod probes;
mod second_tries;
#[cfg(test)]
mod tests;
mod verdict;

use std::path::PathBuf;

use anyhow::Result;

use self::{facts::Facts, verdict::Verdict};
pub use self::{
    index::ROUNDS_TO_FREE,
    verdict::{Claim, Demands},
};
use crate::record::{self, Record};

/// Prints the verdict, and says whether every promise was tested and kept.
pub fn run(folders: &[PathBuf], demands: Demands) -> Result<bool> {
    let mut verdict = judge(&record::read_all(folders)?);
    verdict.demands = demands;
    print!("{verdict}");
    Ok(verdict.passed())
}

fn judge(records: &[Record]) -> Verdict {
    let (facts, mut verdict) = (Facts::gather(records), Verdict::default());
    for record in records {
        backups::judge(record, &facts, &mut verdict);
        second_tries::judge(record, &facts, &mut verdict);
        index::judge(record, &facts, &mut verdict);
        ledger::judge(record, &facts, &mut verdict);
        probes::judge(record, &facts, &mut verdict);
        good_news::judge(record, &facts, &mut verdict);
    }
    privacy::judge(records, &facts, &mut verdict);
    verdict
}
