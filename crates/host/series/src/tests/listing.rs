//! Jobs that name very many paths.

use super::*;

#[test]
fn a_record_stays_within_what_every_release_expands_and_a_longer_list_is_refused_at_once() {
    let paths = |count| Vec::from_iter((0..count).map(|number| format!("/{number:04000}")));
    let (mut host, fitting) = (Host::at(Level::NEWEST), paths(10_000));
    let files = Vec::from_iter(fitting.iter().map(|path| (&**path, 1)));
    host.back_up(&job(&fitting.join(" ")), &found(&files));
    assert_eq!(host.listed[0].0.record.check_readable(&KEYS, 0), Ok(()));
    let longer = job(&paths(17_000).join(" "));
    assert!(longer.intent(&KEYS, &longer.choose(&KEYS, host.level, &[])).is_err());
}

/// Each night another of its paths shrinks. Its tags make each record take a megabyte.
fn staggered(host: &mut Host, name: &str, night: u64, size_of_first: u64) -> Saved {
    let paths = Vec::from_iter((0..40).map(|number| format!("/{number:02}")));
    let mut rng = fastrand::Rng::with_seed(1);
    let labels = vec![String::from_iter((0..1_350_000).map(|_| rng.alphanumeric()))];
    let size = |at| match at {
        0 => size_of_first,
        _ if night <= at => 1000,
        _ => 500,
    };
    let files = Vec::from_iter(paths.iter().zip(0..).map(|(path, at)| (&**path, size(at))));
    host.now.0 += DAY_MS;
    host.back_up(&Job { name: Some(name.into()), labels, ..job(&paths.join(" ")) }, &found(&files))
}

fn keep_last(count: u32) -> Retention {
    Retention::of(Rules { keep_last: count, ..Rules::default() })
}

#[test]
fn peaks_leave_room_for_the_hosts_next_backups_and_take_nothing_that_the_rules_keep() {
    let mut host = Host::at(Level::NEWEST);
    let used = |host: &Host| host.listed.iter().map(|(snapshot, _)| snapshot.bytes_of_record()).sum::<u64>();
    for night in 0..20 {
        ["a", "b"].iter().for_each(|name| drop(staggered(&mut host, name, night, 1000)));
    }
    assert!(used(&host) > 32 << 20);
    host.expire(&keep_last(18));
    assert_eq!(host.listed.len(), 36);
    host.expire(&keep_last(2));
    assert!((20 << 20..=24 << 20).contains(&used(&host)), "{}", used(&host));
    assert!((37..=40).all(|writer| host.listed.iter().any(|(_, past)| past.writer.0 == writer)));
}

#[test]
fn a_loss_says_whether_the_paths_own_peak_was_dropped() {
    for (nights, is_dropped) in [(5, false), (38, true)] {
        let mut host = Host::at(Level::NEWEST);
        for night in 0..nights {
            staggered(&mut host, "a", night, if night == 0 { 1000 } else { 900 });
            host.expire(&keep_last(1));
        }
        let losses = staggered(&mut host, "a", nights, 240).losses;
        let says = Vec::from_iter(losses.iter().map(|loss| loss.to_string().contains("is no longer kept")));
        assert_eq!(says, [is_dropped]);
    }
}
