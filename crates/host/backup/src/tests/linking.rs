//! The names of one file stay one file, whichever chunks each was given.

use cairn_snapshot::read::{FirstNames, Identity};

use super::*;

/// By the rule of `restore`, `dump` and `mount`.
fn are_joined(first: &Entry, second: &Entry) -> bool {
    let mut first_names = FirstNames::default();
    first_names.earlier(Identity::all_of(first), || ());
    first_names.earlier(Identity::all_of(second), || ()).is_some()
}

/// As on a file system whose stamps aren't trusted.
fn unstamped(entry: &Entry) -> Entry {
    Entry { stamp: None, ..entry.clone() }
}

#[test]
fn a_private_and_a_shared_name_of_one_file_are_restored_as_one() {
    let mut host = Host::open_to_all();
    ["closed/other", "open/file", "open/other"].iter().for_each(|name| host.write_public(name, 5000));
    host.write("open/other", noise(1, 5000));
    fs::hard_link(host.path("open/file"), host.path("closed/file")).unwrap();
    fs::hard_link(host.path("open/other"), host.path("open/another")).unwrap();
    host.set_mode("closed", 0o700);
    host.back_up();
    // The second night takes the entries from the first.
    assert_eq!(host.back_up().read, [""; 0]);

    let [private, shared, other] =
        ["closed/file", "open/file", "open/other"].map(|name| host.entry(&host.path(name)));
    assert!(private.chunk().unwrap().is_private() && !shared.chunk().unwrap().is_private());
    assert!(are_joined(&private, &shared) && are_joined(&shared, &unstamped(&shared)));
    assert!(are_joined(&unstamped(&private), &shared));

    // Another file may have been given the inode, with the same length and mtime.
    let digest = other.hard_link.unwrap().digest;
    let mut successor = Entry { kind: other.kind, ..shared.clone() }.with_link_digest(digest);
    successor.stamp.as_mut().unwrap().ctime.seconds += 1;
    assert!(!are_joined(&shared, &successor) && !are_joined(&unstamped(&shared), &unstamped(&successor)));
}

#[test]
fn a_new_name_is_joined_to_a_file_that_was_patched_or_has_grown() {
    let mut host = Host::new();
    let (mut table, mut log) = (noise(1, 1200 << 10), noise(2, 20_000));
    for night in 0..4 {
        table.iter_mut().skip(night).step_by(701).for_each(|byte| *byte ^= 1);
        log.extend(noise(night as u64, 900));
        host.write("table", &table);
        host.write("log", &log);
        host.back_up();
    }
    let outside = tempfile::tempdir().unwrap();
    let names = ["table", "log"];
    names.iter().for_each(|name| fs::hard_link(host.path(name), outside.path().join(name)).unwrap());
    host.back_up();
    // A pass reads a file once for all its names, so the new name gets a first backup of its own.
    let old = names.map(|name| unstamped(&host.entry(&host.path(name))));
    fs::remove_dir_all(host.cache.path()).unwrap();
    host.parent = None;
    names.iter().for_each(|name| fs::rename(host.path(name), host.path(&format!("new-{name}"))).unwrap());
    host.back_up();
    host.assert_saved();
    for (name, old) in names.into_iter().zip(old) {
        let new = unstamped(&host.entry(&host.path(&format!("new-{name}"))));
        assert!(old.kind != new.kind && are_joined(&old, &new), "{name}");
    }
}

#[test]
fn a_file_is_read_once_for_all_its_names_unless_it_changes_in_between() {
    let mut host = Host::new();
    for (name, len) in [("small", 5000), ("large", 600 << 10), ("rewritten", 5000)] {
        host.write(&format!("{name}0"), noise(1, len));
        let link = |copy| fs::hard_link(host.path(&format!("{name}0")), host.path(&format!("{name}{copy}")));
        (1..3).try_for_each(link).unwrap();
    }
    host.write("rewritten1-trigger", "");
    // The names of one folder are examined in order, and then its large files are read.
    let (path, mut opened) = (host.path("rewritten0"), 0);
    host.on_open = Some(Box::new(move || {
        opened += 1;
        (opened == 2).then(|| fs::write(&path, noise(2, 5000)).unwrap());
    }));
    next_tick();
    let mut outcome = host.back_up();
    // Two threads may come to a large file's names at once.
    outcome.read.retain(|name| !name.starts_with("large"));
    // The recheck reads the first two names again, unless the third's reading came late enough to serve them.
    let rewritten = outcome
        .read
        .extract_if(.., |name| name.starts_with("rewritten") && !name.ends_with("trigger"))
        .count();
    assert!(
        (2..=4).contains(&rewritten) && outcome.read == ["rewritten1-trigger", "small0"],
        "{:?}",
        outcome.read
    );
    assert_eq!(outcome.totals, (10, 3 * (10_000 + (600 << 10))));
    host.assert_saved();
    host.back_up();
    host.assert_saved();
}

#[test]
fn a_links_digest_is_the_same_whether_zeros_are_read_or_are_holes() {
    use std::os::unix::fs::FileExt;

    let mut host = Host::new();
    let files = [("sparse", 0, 1_500_001), ("partly", 100_000, 1_500_001), ("full", 2 << 20, 1_500_001)];
    for (name, written_zeros, tail) in files.into_iter().chain([("shifted", 0, 1_500_001 + (64 << 10))]) {
        host.write(name, vec![0; written_zeros]);
        let file = fs::File::options().write(true).open(host.path(name)).unwrap();
        file.write_all_at(&noise(1, 8192), 0).and(file.write_all_at(b"tail", tail)).unwrap();
        file.set_len(2 << 20).unwrap();
        fs::hard_link(host.path(name), host.path(&format!("{name}-link"))).unwrap();
    }
    host.back_up();
    let digest = |name| host.entry(&host.path(name)).hard_link.unwrap().digest.unwrap();
    assert_eq!([digest("partly"), digest("full")], [digest("sparse"); 2]);
    assert_ne!(digest("shifted"), digest("sparse"));
}

/// The file grows as another is opened, which lies between its names, and which changes too.
fn assert_stays_one_file(mut changes: u32) {
    let mut host = Host::new();
    ["first", "middle"].iter().for_each(|name| host.write(name, "old"));
    fs::hard_link(host.path("first"), host.path("second")).unwrap();
    let (top, opened) = (host.path(""), host.last_opened.clone());
    host.on_open = Some(Box::new(move || match opened.lock().as_str() {
        "middle" if changes > 0 => {
            changes -= 1;
            change_by(&top, "echo more >>first");
        }
        "second" => change_by(&top, "echo more >>middle"),
        _ => {}
    }));
    let outcome = host.back_up();
    let [first, middle, second] = ["first", "middle", "second"].map(|name| host.entry(&host.path(name)));
    assert_eq!((outcome.flaws.len(), outcome.totals), (0, (3, first.size() + middle.size() + second.size())));
    assert!(are_joined(&first, &second), "restored as two files");
}

#[test]
fn a_file_that_changes_once_between_its_names_stays_one_file() {
    assert_stays_one_file(1);
}

#[test]
fn a_file_that_changes_between_its_names_in_the_recheck_too_stays_one_file() {
    assert_stays_one_file(u32::MAX);
}

#[test]
fn a_file_whose_mode_changes_between_its_names_stays_one_file() {
    let mut host = Host::new();
    ["a/first", "a/middle"].iter().for_each(|name| host.write(name, "old"));
    fs::hard_link(host.path("a/first"), host.path("a/second")).unwrap();
    let (top, opened) = (host.path("a"), host.last_opened.clone());
    host.on_open = Some(Box::new(move || {
        (opened.lock().ends_with("middle")).then(|| change_by(&top, "chmod 700 first"));
    }));
    assert_eq!(host.back_up().flaws, [""; 0]);
    let [first, second] = ["a/first", "a/second"].map(|name| host.entry(&host.path(name)));
    assert!(are_joined(&first, &second) && first.permissions == 0o700);
}

/// The names of such a file share no chunks, so neither can take the other's version.
fn flaws_after_a_change_between_a_private_and_a_shared_name(change: &'static str) -> usize {
    let mut host = Host::open_to_all();
    ["closed/other", "open/file"].iter().for_each(|name| host.write_public(name, 5000));
    fs::hard_link(host.path("open/file"), host.path("closed/link")).unwrap();
    host.set_mode("closed", 0o700);
    let (top, opened, mut is_done) = (host.path(""), host.last_opened.clone(), false);
    host.on_open = Some(Box::new(move || {
        (*opened.lock() == "other" && !std::mem::replace(&mut is_done, true))
            .then(|| change_by(&top, change));
    }));
    host.walks_in_order = true;
    let flaws = host.back_up().flaws;
    let [private, shared] = ["closed/link", "open/file"].map(|name| host.entry(&host.path(name)));
    assert_eq!(are_joined(&private, &shared), flaws.is_empty(), "{change}: {flaws:?}");
    flaws.len()
}

#[test]
fn a_changing_file_with_a_private_and_a_shared_name_stays_one_file_or_is_named() {
    assert_eq!(flaws_after_a_change_between_a_private_and_a_shared_name("chmod 444 open/file"), 2);
    flaws_after_a_change_between_a_private_and_a_shared_name("echo more >>open/file");
    assert_eq!(flaws_after_a_change_between_a_private_and_a_shared_name("ln open/file open/new"), 0);
}

#[test]
fn a_file_that_is_made_during_the_backup_and_changes_between_its_names_stays_one_file_or_is_named() {
    let mut host = Host::new();
    ["a/trigger", "b/middle"].iter().for_each(|name| host.write(name, "old"));
    let (top, opened) = (host.path(""), host.last_opened.clone());
    host.on_open = Some(Box::new(move || match opened.lock().as_str() {
        "trigger" => change_by(&top, "[ -e b/first ] || { echo new >b/first; ln b/first b/second; }"),
        "middle" => change_by(&top, "echo more >>b/first"),
        "second" => change_by(&top, "echo more >>b/middle"),
        _ => {}
    }));
    host.walks_in_order = true;
    let flaws = host.back_up().flaws;
    let [first, second] = ["b/first", "b/second"].map(|name| host.entry(&host.path(name)));
    assert_eq!(are_joined(&first, &second), flaws.is_empty(), "{flaws:?}");
}
