//! When a recovery may begin, for every way in which up to seven nodes can answer, be silent or be declared gone.

use cairn_core::{LedgerId, Level, Timestamp};
use cairn_ledger::{Settings, genesis, successors::Membership};

use super::*;

fn cluster(count: u32) -> Ledger {
    let node = |n: u32| NodeSpec {
        name: format!("n{n}"),
        address: format!("n{n}:1").into(),
        domain: format!("rack{n}"),
        is_witness: false,
    };
    genesis(LedgerId(1), Settings::default(), (1..=count).map(node).collect()).unwrap()
}

/// The nodes that answer have lost their logs. With `remember` they still know the members.
fn survey(ledger: &Ledger, answering: &[NodeId], remember: bool) -> Survey {
    let finding = |&node: &NodeId| {
        let electorate = remember.then(|| ledger.electorate());
        let finding = Finding {
            node,
            spec: ledger.map().node(node).unwrap().spec.clone(),
            remnant: None,
            holdings: Default::default(),
            with_tail: None,
            milestone: None,
            forgotten: Default::default(),
            membership: Some(Membership {
                ledger: Some(ledger.id()),
                is_sealed: false,
                electorate,
                memory: None,
            }),
            roster: None,
            lacks_catalog: false,
            kept_snapshots: 0,
            may_lack_snapshots: false,
            has_kept_shards: None,
            founding: None,
            has_gone_back: false,
        };
        (node, finding)
    };
    Survey {
        findings: answering.iter().map(finding).collect(),
        silent_seeds: Default::default(),
        inventory: Default::default(),
        others: Vec::new(),
        inventory_of_placement: None,
        highest_level: Level::NEWEST,
        time: Timestamp(0),
        is_after_handover: false,
        found_unexplained_halt: false,
    }
}

fn check(survey: &Survey, ledger: &Ledger, names: &[String]) -> Result<()> {
    survey.check_most_answer(ledger, &survey.silent_of(ledger.map(), names)?, names)
}

#[test]
fn a_recovery_begins_only_if_the_silent_nodes_can_confirm_nothing_and_its_advice_lets_it_begin() {
    for count in 1..=7 {
        let ledger = cluster(count);
        for fates in 0..3u32.pow(count) {
            let with_fate = |fate| {
                Vec::from_iter((0..count).filter(|&n| fates / 3u32.pow(n) % 3 == fate).map(|n| NodeId(n + 1)))
            };
            let [answering, may_run, gone] = [0, 1, 2].map(with_fate);
            if answering.is_empty() {
                continue;
            }
            let (survey, names) = (
                survey(&ledger, &answering, true),
                Vec::from_iter(gone.iter().map(|node| format!("n{node}"))),
            );
            // One node that answers may lose its seal and join the silent ones. A lone silent node can't be elected.
            let may_confirm = may_run.len() > 1 && 2 * (may_run.len() + 1) > count as usize;
            let is_safe = answering.len() > may_run.len() && !may_confirm;
            let verdict = check(&survey, &ledger, &names);
            assert_eq!(verdict.is_ok(), is_safe, "{answering:?} answer, and {gone:?} of {count} are gone");
            if let Err(refusal) = verdict {
                let advised = Vec::from_iter(
                    refusal.to_string().rsplit(' ').next().unwrap().split(',').map(String::from),
                );
                assert_eq!(check(&survey, &ledger, &advised), Ok(()));
            }
        }
    }
}

#[test]
fn a_node_that_answers_is_not_gone_and_an_unknown_name_is_refused() {
    let ledger = cluster(3);
    let survey = survey(&ledger, &[NodeId(1)], true);
    assert_eq!(survey.silent_of(ledger.map(), &["n1".into(), "n3:1".into()]), Ok([NodeId(3)].into()));
    assert!(survey.silent_of(ledger.map(), &["n4".into()]).is_err());
}

#[test]
fn nodes_that_have_forgotten_the_members_need_the_admins_word_that_there_are_no_others() {
    let ledger = cluster(3);
    let survey = survey(&ledger, &[1, 2, 3].map(NodeId), false);
    assert!(check(&survey, &ledger, &[]).unwrap_err().to_string().ends_with(ALL_OTHERS));
    assert_eq!(check(&survey, &ledger, &[ALL_OTHERS.into()]), Ok(()));
}

#[test]
fn silent_seeds_that_no_node_knows_count_as_members() {
    let ledger = cluster(1);
    let mut survey = survey(&ledger, &[NodeId(1)], true);
    survey.silent_seeds = ["added:1".into(), "later:1".into()].into();
    assert_eq!(check(&survey, &ledger, &[]).unwrap_err().code, cairn_core::ErrorCode::TooFewNodes);
    assert_eq!(check(&survey, &ledger, &["added:1".into(), "later:1".into()]), Ok(()));
}
