//! Refusing a recovery in which a number would have two meanings. It would lose one side's backups.
//!
//! Ledgers leave gaps, so this takes successors that an earlier release made, or bad luck.

use std::collections::BTreeMap;

use cairn_core::{Result, error};

use super::survey::{Finding, Holding, Survey};

/// `counts` says whether the plan takes in those shards.
pub(super) fn check(survey: &Survey, counts: impl Fn(&Finding, &Holding) -> bool) -> Result<()> {
    let (mut groups, mut last_writers) = (BTreeMap::new(), BTreeMap::new());
    for said in survey.findings.values() {
        for (holding, tally) in said.holdings.iter().filter(|(holding, _)| counts(said, holding)) {
            let (first, other) = *groups.entry(holding.group).or_insert((holding, said));
            if first.ledger != holding.ledger && first.code.data != holding.code.data {
                return Err(refusal("groups", other, said));
            }
            let last = last_writers.entry(holding.ledger).or_insert(tally.last_writer);
            *last = tally.last_writer.max(*last);
        }
    }
    let issued = |said: &Finding| {
        let copy = said.remnant.as_ref()?;
        Some((copy.map.ledger, copy.writers_up_to(*last_writers.get(&copy.map.ledger)?)?))
    };
    let issued = Vec::from_iter(survey.findings.values().filter_map(|said| Some((said, issued(said)?))));
    for (one, (ledger, ours)) in &issued {
        for (other, (_, theirs)) in issued.iter().filter(|(_, (another, _))| another != ledger) {
            if ours.contains(theirs.end()) {
                return Err(refusal("backups", one, other));
            }
        }
    }
    Ok(())
}

pub(super) fn refusal(what: &str, one: &Finding, other: &Finding) -> cairn_core::Error {
    error!(
        Invalid,
        "nodes {} and {} have used the same numbers for different {what}, so one ledger can't hold both, and nothing has \
         changed; run each side's nodes alone, recover them, and restore what you need from one side before you empty it",
        one.spec.name,
        other.spec.name
    )
}
