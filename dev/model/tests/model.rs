//! The model check at sizes that take seconds. `docs/testing.md` has the larger ones.

use cairn_model::{
    Rule, Size, check,
    slices::{Mistake, Slices},
};
use clap::ValueEnum;

const THREADS: usize = 2;
const NOTHING: Size = Size {
    backups: 0,
    collections: 0,
    consolidations: 0,
    losses: 0,
    repeats: 0,
    rewinds: 0,
    resumes: false,
    no_evictions: false,
    undeletes: false,
};
const BACKUP_AND_COLLECTION: Size = Size { backups: 1, collections: 1, ..NOTHING };
const RIVAL_COLLECTORS: Size = Size { collections: 2, repeats: 1, ..NOTHING };
const MAINTENANCE_AND_LOSS: Size = Size { collections: 1, consolidations: 2, losses: 1, ..NOTHING };
const RESUMPTION_AND_LOSS: Size = Size { collections: 2, resumes: true, losses: 1, ..NOTHING };
const BACKUP_AND_LOSS: Size = Size { backups: 1, losses: 1, ..NOTHING };
const COLLECTION_AND_LOSS: Size = Size { losses: 1, no_evictions: true, ..BACKUP_AND_COLLECTION };
const UNDELETION: Size = Size { undeletes: true, no_evictions: true, ..BACKUP_AND_COLLECTION };
const HOST_GOES_BACK: Size = Size { rewinds: 1, no_evictions: true, ..BACKUP_AND_COLLECTION };

#[test]
fn no_history_breaks_a_promise() {
    for size in [
        BACKUP_AND_COLLECTION,
        RIVAL_COLLECTORS,
        MAINTENANCE_AND_LOSS,
        RESUMPTION_AND_LOSS,
        BACKUP_AND_LOSS,
        COLLECTION_AND_LOSS,
        HOST_GOES_BACK,
        UNDELETION,
    ] {
        let verdict = check(size, None, THREADS);
        assert_eq!(verdict.violation, None, "{size:?}");
        assert_eq!(verdict.collects, size.backups > 0 && size.collections > 0, "{size:?}");
    }
}

#[test]
fn every_rule_is_needed() {
    for &rule in Rule::value_variants() {
        // Each of these sizes is safe with all the rules, as the test above shows.
        let size = match rule {
            Rule::CheckSurvivors | Rule::SurviveOutsideVictims => RIVAL_COLLECTORS,
            Rule::StopAtUnreadableTree
            | Rule::IgnoreLostCopies
            | Rule::KeepCondemnedEntries
            | Rule::SwapExactInputs => MAINTENANCE_AND_LOSS,
            Rule::InheritSurvivors | Rule::InheritUnrescuedMarks => RESUMPTION_AND_LOSS,
            Rule::DistrustDamagedParent
            | Rule::AwaitVerdictOnParent
            | Rule::NameReusedWriters
            | Rule::CheckReusedAgainstLoss => BACKUP_AND_LOSS,
            Rule::NameSurvivors => COLLECTION_AND_LOSS,
            Rule::CompareRepeatedShards | Rule::LinkCommits => HOST_GOES_BACK,
            _ => BACKUP_AND_COLLECTION,
        };
        assert!(check(size, Some(rule), THREADS).violation.is_some(), "{rule:?} wasn't missed");
    }
}

#[test]
fn no_order_of_slices_makes_a_server_claim_what_it_lacks() {
    let slices = Slices { deltas: 2, merges: 1, mistake: None };
    slices.check(THREADS).unwrap();
    for mistake in [Mistake::TakeFailureForEmptySlice, Mistake::DropReplacedAtOnce] {
        let history = Slices { mistake: Some(mistake), ..slices }.check(THREADS).unwrap_err();
        assert!(history.starts_with("broke"), "{history}");
    }
}
