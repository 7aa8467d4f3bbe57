//! An SQLite database and its logs are saved as they were at one instant.

use super::*;

/// A file of whole pages, whose bytes after the header tell its version.
fn pages(header: &[u8], version: u8, count: usize) -> Vec<u8> {
    [header, &noise(version.into(), count * 4096 - header.len())].concat()
}

fn main_file(version: u8) -> Vec<u8> {
    pages(b"SQLite format 3\0", version, 100)
}

fn log(version: u8) -> Vec<u8> {
    pages(b"\x37\x7f\x06\x82", version, 101)
}

impl Host {
    /// Has the next backup call `act` with the folder `app` each time that it has opened `name`, and with a count from 1.
    fn on_opening(&mut self, name: &'static str, act: impl Fn(&Path, u8) + Send + 'static) {
        let (folder, opened, mut count) = (self.path("app"), self.last_opened.clone(), 0);
        self.walks_in_order = true;
        self.on_open = Some(Box::new(move || {
            if *opened.lock() == name {
                count += 1;
                next_tick();
                act(&folder, count);
                next_tick();
            }
        }));
    }

    fn assert_saved_with_totals(&self, outcome: &Outcome) {
        assert_eq!(outcome.flaws, [] as [&str; 0]);
        self.assert_saved();
        let files = Vec::from_iter(self.saved().into_values().filter(|it| matches!(it.kind, Kind::File(_))));
        assert_eq!(outcome.totals, (files.len() as u64, files.iter().map(Entry::size).sum()));
    }
}

/// It writes in place, so that no folder changes.
fn overwrite(path: PathBuf, bytes: &[u8]) {
    std::os::unix::fs::FileExt::write_all_at(&fs::File::options().write(true).open(path).unwrap(), bytes, 0)
        .unwrap();
}

fn checkpoint(folder: &Path, version: u8) {
    overwrite(folder.join("shop.db"), &main_file(version));
    overwrite(folder.join("shop.db-wal"), &log(version));
}

fn shop() -> Host {
    let host = Host::new();
    host.write("app/shop.db", main_file(0));
    host.write("app/shop.db-wal", log(0));
    host
}

#[test]
fn a_checkpoint_between_a_database_and_its_log_has_both_read_again() {
    for is_encrypted in [false, true] {
        let mut host = shop();
        if is_encrypted {
            host.write("app/shop.db", pages(b"", 0, 100));
        }
        host.write("app/shop.db-notes", noise(9, 300_001));
        host.on_opening("shop.db-notes", |folder, _| checkpoint(folder, 1));
        let outcome = host.back_up();
        host.assert_saved_with_totals(&outcome);
    }
}

#[test]
fn a_main_file_that_is_unchanged_since_the_parent_is_read_after_a_checkpoint() {
    let mut host = shop();
    host.back_up();
    host.write("app/shop.db-wal", log(7));
    host.write("app/shop.db-notes", noise(9, 300_001));
    host.on_opening("shop.db-notes", |folder, _| checkpoint(folder, 1));
    let outcome = host.back_up();
    host.assert_saved_with_totals(&outcome);
}

#[test]
fn that_holds_where_only_changed_files_are_visited() {
    let Some(mut rig) = rig::markable_volume("ext4") else { return };
    let host = &mut rig.host;
    host.parent_files = Some(1 << 20);
    host.write("app/shop.db", main_file(0));
    host.write("app/shop.db-wal", log(0));
    host.write("other/file", "text");
    next_tick();
    (0..2).for_each(|_| drop(host.back_up()));
    host.write("app/shop.db-wal", log(7));
    // The second checkpoint comes in the recheck, if there is one.
    host.on_opening("shop.db-wal", |folder, count| {
        if count <= 2 {
            checkpoint(folder, count)
        }
    });
    let outcome = host.back_up();
    assert_eq!(outcome.sources, ["scan"]);
    host.assert_saved_with_totals(&outcome);
}

#[test]
fn a_log_that_goes_after_it_was_saved_is_not_kept_beside_a_later_database() {
    let mut host = shop();
    host.write("app/z", noise(9, 300_001));
    host.on_opening("z", |folder, _| {
        overwrite(folder.join("shop.db"), &main_file(1));
        fs::remove_file(folder.join("shop.db-wal")).ok();
    });
    // A folder that changes before its turn brings on a recheck, which reads the main file again and keeps the log.
    let other = host.path("app/new");
    host.on_start = Some(Box::new(move |_| drop(fs::write(other, "text"))));
    host.write("busy/file", "text");
    let (busy, mut hook) = (host.path("busy"), host.on_open.take().unwrap());
    host.on_open = Some(Box::new(move || {
        hook();
        fs::rename(busy.join("file"), busy.join("moved")).ok();
    }));
    let outcome = host.back_up();
    host.assert_saved_with_totals(&outcome);
}

#[test]
fn a_database_that_was_torn_once_is_read_again_and_is_no_flaw() {
    let mut host = shop();
    host.write("app/shop.db-shm", pages(b"", 0, 8));
    host.on_opening("shop.db", |folder, count| {
        if count == 1 {
            fs::write(folder.join("shop.db"), &main_file(1)[..4096]).unwrap();
        }
    });
    let outcome = host.back_up();
    host.assert_saved_with_totals(&outcome);
}

#[test]
fn a_database_that_never_holds_still_with_its_log_is_named() {
    let mut host = shop();
    host.on_opening("shop.db-wal", checkpoint);
    let outcome = host.back_up();
    assert_eq!(outcome.flaws, ["shop.db: changed while it was read"]);
    assert_eq!(outcome.read.iter().filter(|name| *name == "shop.db").count(), 26);
}

#[test]
fn a_log_that_only_grows_costs_no_second_reading_of_the_database() {
    let mut host = shop();
    host.on_opening("shop.db-wal", |folder, _| {
        let mut log = fs::File::options().append(true).open(folder.join("shop.db-wal")).unwrap();
        std::io::Write::write_all(&mut log, b"a frame").unwrap();
    });
    let outcome = host.back_up();
    assert_eq!(outcome.read, ["shop.db", "shop.db-wal", "shop.db-wal"]);
    host.assert_saved_with_totals(&outcome);
}

#[test]
fn a_still_database_is_read_once_and_a_file_that_is_only_named_like_a_log_is_flawed_as_any_other() {
    let mut host = shop();
    host.write("app/work", "text");
    host.write("app/work-journal", noise(1, 5000));
    host.on_opening("work-journal", |folder, _| fs::write(folder.join("work-journal"), "short").unwrap());
    let outcome = host.back_up();
    assert_eq!(outcome.read, ["shop.db", "shop.db-wal", "work", "work-journal"]);
    assert_eq!(outcome.flaws, ["work-journal: changed while it was read"]);
}

#[test]
fn a_database_that_is_named_by_itself_is_saved_with_its_log() {
    let mut host = shop();
    host.write("app/other", "text");
    for version in 1..3 {
        overwrite(host.path("app/shop.db-wal"), &log(version));
        let outcome = host.back_up_only(&["app/shop.db"], Filter::default());
        assert_eq!((outcome.flaws.len(), outcome.totals.0), (0, 2));
        assert_eq!(host.saved_names(), ["app", "app/shop.db", "app/shop.db-wal"]);
        assert!(host.content(&host.entry(&host.path("app/shop.db-wal"))) == log(version));
    }
}
