//! What a take-over keeps of the rules and holds of two clusters.

use std::time::Duration;

use super::*;

const MONTH: Duration = Duration::from_secs(30 * 86_400);

impl Bench {
    fn filled(&self) -> Self {
        let mut fresh = Self::small().0;
        fresh.map.ledger = LedgerId(10);
        Self(fresh.awaiting_fill(self.0.remnant(), self.0.last_writer).unwrap())
    }

    fn take_over_from(&mut self, original: &Self) -> Retention {
        self.0.take_over_mirror(Some(&original.0.remnant()));
        self.0.retention()
    }

    fn keep_last(&mut self, scope: Scope, keep_last: u32) {
        self.admin(Command::SetRules { scope, rules: Some(Rules { keep_last, ..Rules::default() }) });
    }

    fn hold(&mut self, name: &str, host: &str) {
        self.admin(Command::AddHold { name: name.into(), host: Some(host.into()), snapshots: Vec::new() });
    }
}

#[test]
fn a_take_over_takes_in_the_rules_that_the_original_has_changed_and_no_others() {
    let (mut old, [alice, bob]) = (Bench::small(), [ALICE, BOB].map(|it| Scope::Host(it.host())));
    [Scope::Fleet, alice, bob].into_iter().for_each(|scope| old.keep_last(scope, 5));
    let mut new = old.filled();
    new.admin(Command::SetPolicy(Policy { collect_every: Some(MONTH), ..new.0.settings().policy }));
    [alice, bob].into_iter().for_each(|scope| new.keep_last(scope, 2));
    new.admin(Command::SetDailyFloor(1));
    old.admin(Command::SetPolicy(Policy { keep_last: 100, grace: Some(MONTH), ..Policy::default() }));
    old.keep_last(alice, 50);

    let kept = new.take_over_from(&old);
    assert_eq!([Scope::Fleet, alice, bob].map(|scope| kept.rules_for(scope).keep_last), [100, 50, 2]);
    let policy = new.0.settings().policy;
    assert_eq!((policy.grace(), policy.collect_every, kept.daily_floor), (MONTH, Some(MONTH), 1));

    // What has been taken in once doesn't come back with the next news.
    new.keep_last(Scope::Fleet, 3);
    new.admin(Command::SetPolicy(Policy { grace: None, ..new.0.settings().policy }));
    old.admin(Command::SetRules { scope: bob, rules: None });
    old.admin(Command::SetDailyFloor(30));
    let kept = new.take_over_from(&old);
    assert_eq!([Scope::Fleet, alice, bob].map(|scope| kept.rules_for(scope).keep_last), [3, 50, 100]);
    assert_eq!((new.0.settings().policy.grace, kept.daily_floor), (None, 30));
}

#[test]
fn a_take_over_takes_in_a_released_hold_only_if_the_original_has_made_it_again_or_widened_it() {
    let (mut old, names) = (Bench::small(), ["again", "untouched", "widened"]);
    names.into_iter().for_each(|name| old.hold(name, "alice"));
    let mut new = old.filled();
    names.into_iter().for_each(|name| _ = new.admin(Command::ReleaseHold(name.into())));
    old.admin(Command::ReleaseHold("again".into()));
    old.hold("again", "alice");
    old.hold("widened", "bob");

    let holds = new.take_over_from(&old).holds.0;
    assert_eq!(Vec::from_iter(holds.keys()), ["again", "widened"]);
    assert!(holds["widened"].hosts.contains(&BOB.host()));
}

#[test]
fn a_take_over_brings_back_the_hold_of_the_originals_recovery_only_if_that_has_renewed_it() {
    let mut old = Bench::small();
    old.back_up(ALICE);
    old.0.hold_everything(Timestamp(1));
    let mut new = old.filled();
    new.admin(Command::ReleaseHold(LOST_LEDGER_HOLD.into()));
    old.back_up(BOB);
    assert!(new.take_over_from(&old).holds.0.is_empty());
    old.0.hold_everything(Timestamp(2));
    old.admin(Command::SetDailyFloor(1));
    assert_eq!(new.take_over_from(&old).holds.0[LOST_LEDGER_HOLD].snapshots.len(), 2);
}
