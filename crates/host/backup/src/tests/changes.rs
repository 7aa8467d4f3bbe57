//! What a later backup notices, and what it saves itself.

use std::{io::Write, os::unix::fs::FileExt, sync::atomic::AtomicBool};

use super::*;

fn backed_up_host() -> Host {
    let mut host = Host::new();
    (0..300).for_each(|number| host.write(&format!("{}/file-{number}", number % 7), noise(number, 3000)));
    host.write("small", noise(1000, 400));
    host.write("big", noise(1001, 3 << 20));
    host.back_up();
    host
}

fn cache_log(host: &Host) -> PathBuf {
    host.cache.path().join(format!("trees-{}", SourceId(1)))
}

fn edit(path: &Path, offset: u64, bytes: &[u8]) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
}

#[test]
fn an_unchanged_tree_is_neither_read_nor_offered_nor_fetched() {
    let mut host = backed_up_host();
    let before = host.entry(host.source.path());
    let outcome = host.back_up();
    assert_eq!((outcome.read.len(), outcome.fetches), (0, 0));
    assert_eq!(host.entry(host.source.path()), before);
    // Other programs may have touched the directories above it.
    assert!(outcome.offered < host.source.path().iter().count() as u64);
}

#[test]
fn an_edit_that_keeps_size_and_mtime_is_noticed_at_once() {
    let mut host = Host::new();
    host.write("file", [0; 500]);
    let modified = fs::metadata(host.path("file")).unwrap().modified().unwrap();
    for round in 0..50 {
        edit(&host.path("file"), 9, &[round]);
        fs::File::open(host.path("file")).unwrap().set_modified(modified).unwrap();
        host.back_up();
        host.assert_saved();
    }
}

#[test]
fn a_small_edit_or_insertion_in_a_big_file_offers_few_chunks() {
    let mut host = backed_up_host();
    edit(&host.path("big"), 1 << 20 | 77, b"changed");
    let outcome = host.back_up();
    assert!(outcome.read == ["big"] && outcome.offered < 20, "{}", outcome.offered);
    host.assert_saved();
    host.write("big", [b"inserted", &fs::read(host.path("big")).unwrap()[..]].concat());
    assert!(host.back_up().offered < 100);
    host.assert_saved();
}

#[test]
fn removed_added_and_retyped_names_are_noticed() {
    let mut host = backed_up_host();
    fs::remove_dir_all(host.path("3")).unwrap();
    host.write("3", "now a file");
    fs::remove_file(host.path("big")).unwrap();
    host.write("big/inside", "now a folder");
    fs::remove_file(host.path("0/file-0")).unwrap();
    fs::rename(host.path("1/file-1"), host.path("1/file-8")).unwrap();
    assert_eq!(host.back_up().read, ["3", "file-8", "inside"]);
    host.assert_saved();
}

#[test]
fn a_lost_damaged_or_unusable_cache_costs_no_reading() {
    let mut host = backed_up_host();
    fs::remove_file(cache_log(&host)).unwrap();
    let outcome = host.back_up();
    assert!(outcome.read.is_empty() && (1..20).contains(&outcome.fetches), "{}", outcome.fetches);
    let sound = fs::read(cache_log(&host)).unwrap();
    for at in (0..200).chain((200..sound.len()).step_by(sound.len() / 50)) {
        let mut flipped = sound.clone();
        flipped[at] ^= 0x81;
        for damaged in [&flipped[..], &sound[..at]] {
            fs::write(cache_log(&host), damaged).unwrap();
            assert!(host.back_up().read.is_empty());
        }
    }
    host.assert_saved();
    assert_eq!(host.back_up().fetches, 0);
    fs::remove_dir_all(host.cache.path()).unwrap();
    assert!(host.back_up().read.is_empty());
}

/// Rule 7.
#[test]
fn the_cache_vouches_for_nothing_without_a_parent() {
    let mut host = backed_up_host();
    (host.parent, host.store) = (None, Store::default());
    assert_eq!(host.back_up().read.len(), 302);
    host.assert_saved();
}

#[test]
fn the_cache_stays_small_and_complete_over_many_backups() {
    let mut host = backed_up_host();
    for round in 0..12 {
        host.write("big", noise(round, 3 << 20));
        assert_eq!(host.back_up().fetches, 0);
    }
    assert!(fs::metadata(cache_log(&host)).unwrap().len() < 2 << 20);
}

/// Rule 18, and duplicacy 335.
#[test]
fn a_damaged_parent_has_just_the_files_that_lost_chunks_read_again() {
    let mut host = backed_up_host();
    let extent = |name| host.entry(&host.path(name)).kind.extent().unwrap();
    let lost = [host.extents(extent("big"))[2000].chunk, extent("small").chunk, extent("2/file-2").chunk];
    for chunk in lost.into_iter().chain([host.entry(&host.path("5")).chunk()]) {
        host.store.chunks.lock().remove(&chunk.unwrap().id);
    }
    host.parent.as_mut().unwrap().is_whole = false;
    let outcome = host.back_up();
    assert_eq!(outcome.read, ["big", "file-2", "small"]);
    // The session downloads whatever is offered in vain, to verify it. Folders above the source may have changed.
    assert!((4..16).contains(&outcome.offered), "{} of some 3,000 chunks were offered", outcome.offered);
    host.assert_saved();
}

/// borg 9853.
#[test]
fn a_full_store_fails_the_pass_and_is_no_flaw_of_the_source() {
    let mut host = backed_up_host();
    host.write("big", noise(5, 3 << 20));
    for kind in [ErrorKind::Full, ErrorKind::NotFound, ErrorKind::Io] {
        host.store.refusal = Some(Error::new(kind, "refused"));
        let source = Source::files(&[host.path("")], Filter::default()).unwrap();
        assert_eq!(host.try_back_up(&source).err(), host.store.refusal);
    }
}

#[test]
fn a_vanished_file_is_skipped() {
    let mut host = Host::new();
    ["a", "b", "c/inside"].iter().for_each(|name| host.write(name, "content"));
    let (file, folder) = (host.path("b"), host.path("c"));
    host.on_open = Some(Box::new(move || drop((fs::remove_file(&file), fs::remove_dir_all(&folder)))));
    assert!(host.back_up().flaws.is_empty());
    assert_eq!(host.saved_names(), ["a"]);
}

#[test]
fn a_file_that_grows_while_it_is_read_is_saved_in_a_state_that_it_had() {
    for (len, more) in [(0, 4), (100, 4), (100, 900), (5000, 4), (2 << 20, 4), (700_000, 1 << 20)] {
        // A log, an archive with a directory at its end, and an image with a table in its middle.
        for overwritten in [None, Some(len - len.min(10)), Some(len / 2)] {
            let mut host = Host::new();
            host.write("file", noise(1, len));
            let path = host.path("file");
            host.on_open = Some(Box::new(move || {
                edit(&path, len as u64, &noise(2, more));
                overwritten.inspect(|&at| edit(&path, at as u64, b"new"));
            }));
            assert!(host.back_up().flaws.is_empty());
            host.assert_saved();
            assert_eq!(host.back_up().read, ["file"]);
            host.assert_saved();
        }
    }
}

#[test]
fn a_log_that_never_rests_is_no_flaw_and_is_counted_as_saved() {
    let mut host = Host::new();
    host.write("log", noise(1, 600_000));
    let (path, done) = (host.path("log"), AtomicBool::new(false));
    let outcome = std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut log = fs::File::options().append(true).open(&path).unwrap();
            (0..1_000_000).take_while(|_| !done.load(Relaxed)).for_each(|_| log.write_all(b"a\n").unwrap());
        });
        (host.back_up(), done.store(true, Relaxed)).0
    });
    let saved = host.content(&host.entry(&path));
    assert!(outcome.flaws.is_empty() && fs::read(&path).unwrap().starts_with(&saved));
    assert_eq!(outcome.totals, (1, saved.len() as u64));
}

#[test]
fn a_file_cut_short_while_it_is_read_is_named_and_read_again_next_time() {
    let mut host = Host::new();
    host.write("file", noise(1, 2 << 20));
    let file = fs::File::options().write(true).open(host.path("file")).unwrap();
    host.on_open = Some(Box::new(move || file.set_len(700_000).unwrap()));
    assert_eq!(host.back_up().flaws, ["file: changed while it was read"]);
    assert_eq!(host.back_up().read, ["file"]);
    host.assert_saved();
}

/// The writer keeps the first byte equal to the last, or one ahead.
#[test]
fn a_file_that_is_being_rewritten_is_either_named_or_consistent() {
    const LEN: usize = 4 << 20;
    let mut host = Host::new();
    host.write("file", vec![0; LEN]);
    let (path, done) = (host.path("file"), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for count in (1u32..).take_while(|_| !done.load(Relaxed)) {
                [0, LEN as u64 - 4].iter().for_each(|&offset| edit(&path, offset, &count.to_le_bytes()));
            }
        });
        let states: Vec<_> =
            (0..10).map(|_| (host.back_up().flaws, host.content(&host.entry(&path)))).collect();
        done.store(true, Relaxed);
        for (flaws, bytes) in states {
            let [first, last] =
                [bytes.first_chunk(), bytes.last_chunk()].map(|count| u32::from_le_bytes(*count.unwrap()));
            assert!(flaws == ["file: changed while it was read"] || first.wrapping_sub(last) <= 1);
        }
    });
}

#[test]
fn a_cold_ext4_is_read_in_far_fewer_requests_than_it_has_folders() {
    let Some(mut rig) = super::rig::Rig::with("mkfs.ext4 findmnt") else { return };
    rig.run("mkfs.ext4 -b 4096 -E lazy_itable_init=0 image 256M; mount image $M");
    (0..2000).for_each(|number| rig.host.write(&format!("{}/{number}/file", number % 20), "content"));
    rig.host.back_up();
    let requests = |rig: &super::rig::Rig| -> u64 {
        rig.run("awk '{ print $1 }' /sys/block/$(basename $(findmnt -no SOURCE $M))/stat").parse().unwrap()
    };
    for always_scouts in [false, true] {
        // On a busy machine the walk can overtake what reads ahead for it, so one of three nights may be spoilt.
        let night = |night: u8| {
            rig.host.write("7/7/file", format!("{always_scouts} {night}"));
            rig.run("unmount; mount image $M");
            let device = fs::metadata(rig.host.path("")).unwrap().dev();
            rig.host.trust = Some(Trust::new(vec![device], &rig.host.uptime));
            rig.host.always_scouts = always_scouts;
            let before = requests(&rig);
            rig.host.back_up();
            let made = requests(&rig) - before;
            rig.host.assert_saved();
            made
        };
        let made = Vec::from_iter((0..3).map(night));
        assert!(made.iter().filter(|&&made| made < 700).count() >= 2, "{made:?}");
    }
}
