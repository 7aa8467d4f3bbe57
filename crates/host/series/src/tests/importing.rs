//! An import that lacks something takes no fuller one's place.

use super::*;

/// Imports a night of January for each of these sizes of `/home`, in this order, and says which sizes a monthly rule leaves.
fn left_of(etc_bytes: u64, nights: &[(u64, u64)]) -> Vec<u64> {
    let (mut host, job) = (Host::at(Level::NEWEST), Job { is_import: true, ..job("/etc /home") });
    for &(day, home_bytes) in nights {
        host.now = Timestamp(FIRST_NIGHT.0 + day * DAY_MS);
        assert_eq!(host.back_up(&job, &found(&[("/etc/a", etc_bytes), ("/home/a", home_bytes)])).losses, []);
        host.now = Timestamp(FIRST_NIGHT.0 + 1000 * DAY_MS);
        (0..2).for_each(|_| host.expire(&Retention::of(Rules { keep_monthly: 99, ..Rules::default() })));
    }
    host.listed.sort_by_key(|(_, past)| past.time);
    host.listed.iter().map(|(snapshot, _)| snapshot.bytes - etc_bytes).collect()
}

#[test]
fn an_import_with_an_emptied_part_leaves_the_last_that_has_it() {
    assert_eq!(left_of(90_000, &[(1, 900), (2, 1000), (3, 200), (4, 0), (5, 0)]), [1000, 200, 0]);
    assert_eq!(left_of(90_000, &[(1, 1000), (2, 0), (3, 900)]), [900]);
}

#[test]
fn an_import_of_under_half_the_size_leaves_the_larger_one_in_whatever_order_they_come() {
    assert_eq!(left_of(10, &[(4, 0), (3, 400), (2, 1000), (1, 900)]), [1000, 400, 0]);
}

#[test]
fn an_import_with_an_emptied_part_leaves_an_earlier_one_that_is_imported_later() {
    assert_eq!(left_of(90_000, &[(4, 0), (3, 0), (2, 1000), (1, 900)]), [1000, 0]);
}

#[test]
fn of_imports_whose_paths_rotate_only_the_last_with_each_path_stays() {
    for (paths, is_reversed) in [(7, false), (7, true), (25, false)] {
        let mut host = Host::at(Level::NEWEST);
        for day in (0..27).map(|day| if is_reversed { 26 - day } else { day }) {
            let path = format!("/{}.sql", day % paths);
            host.now = Timestamp(FIRST_NIGHT.0 + day * DAY_MS);
            host.back_up(&Job { is_import: true, ..named(job(&path)) }, &found(&[(&path, 100)]));
        }
        host.now = Timestamp(FIRST_NIGHT.0 + 1000 * DAY_MS);
        (0..2).for_each(|_| host.expire(&Retention::of(Rules { keep_monthly: 99, ..Rules::default() })));
        let left = std::collections::BTreeSet::from_iter(host.listed.iter().map(|(_, it)| &it.details.paths));
        assert!(
            left.len() == paths as usize && (paths > 7 || host.listed.len() == 7),
            "{}",
            host.listed.len()
        );
    }
}

#[test]
fn an_import_that_names_no_fuller_ones_expires_no_other() {
    let (mut host, import) = (Host::at(Level::NEWEST), Job { is_import: true, ..job("/etc /home") });
    host.level = Level::FIFTH;
    for home_bytes in [1000, 0] {
        host.now.0 += DAY_MS;
        host.back_up(&import, &found(&[("/etc/a", 90_000), ("/home/a", home_bytes)]));
    }
    assert_eq!(host.left_by_keep_last(), [1, 2]);
    host.level = Level::NEWEST;
    host.now.0 += DAY_MS;
    host.back_up(&job("/etc /home"), &found(&[("/etc/a", 90_000), ("/home/a", 1000)]));
    assert_eq!(host.left_by_keep_last(), [3]);
}
