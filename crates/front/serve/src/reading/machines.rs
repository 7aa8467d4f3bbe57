//! Which of a host's snapshots show this machine's folders. On another machine, the same home and user id are a stranger's.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::Timestamp;

/// The `own` names, and those that this machine had before it was rebuilt or renamed. `backups` are all of a host's that has
/// no members. A machine that made backups during another's time is a clone, and so is one that followed this machine.
pub fn with_former_names<'a>(
    own: &'a [String],
    backups: impl Iterator<Item = (&'a str, Timestamp)>,
) -> BTreeSet<&'a str> {
    let (own, mut spans) = (BTreeSet::from_iter(own.iter().map(String::as_str)), BTreeMap::new());
    for (machine, time) in backups {
        // `None` is this machine, under any of its names.
        let (first, last) = spans.entry(Some(machine).filter(|it| !own.contains(it))).or_insert((time, time));
        (*first, *last) = (time.min(*first), time.max(*last));
    }
    spans.entry(None).and_modify(|(_, last)| *last = Timestamp(u64::MAX));
    let mut spans = Vec::from_iter(spans.into_iter().map(|(machine, span)| (span, machine)));
    spans.sort();
    let (mut names, mut busy_until) = (own, None);
    for (at, &((first, last), machine)) in spans.iter().enumerate() {
        let is_alone =
            busy_until < Some(first) && spans.get(at + 1).is_none_or(|((next, _), _)| last < *next);
        names.extend(machine.filter(|_| is_alone));
        busy_until = busy_until.max(Some(last));
    }
    names
}

#[test]
fn a_rebuilt_machine_keeps_its_past_and_a_clone_is_a_stranger() {
    let own = ["b".to_owned()];
    let names = |nights: &'static str| {
        String::from_iter(with_former_names(&own, nights.split(' ').zip((0..).map(Timestamp))))
    };
    assert_eq!(
        ["a a", "a a b b", "a c b", "b a", "a b a", "a c a c b"].map(names),
        ["ab", "ab", "abc", "b", "b", "b"]
    );
}
