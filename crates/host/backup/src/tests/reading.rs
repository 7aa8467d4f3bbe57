//! Large files and devices are read once, and are named unless they were shown to have held still.

use std::{
    io::Write,
    os::unix::fs::{FileExt, OpenOptionsExt},
};

use cairn_source::page_cache::bytes_seen_by_cache;
use rustix::fs::{Advice, fadvise};

use super::{rig::Rig, *};

const LEN: usize = 5 << 20;

fn make_cold(path: &Path) -> fs::File {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    file.sync_all().unwrap();
    fadvise(&file, 0, None, Advice::DontNeed).unwrap();
    file
}

#[test]
fn cold_files_of_any_shape_are_saved_exactly() {
    let (mut host, mut dice) = (Host::new(), fastrand::Rng::with_seed(1));
    // A section is then longer than a block.
    host.chunk_bytes = 8192;
    for (name, len) in [("odd", 2 * LEN + 77), ("even", 4 << 20), ("past", (4 << 20) + 1)] {
        host.write(name, noise(1, len));
        let mut warm = vec![0; 300_000];
        make_cold(&host.path(name)).read_exact_at(&mut warm, 1 << 20).unwrap();
    }
    let sparse = fs::File::create(host.path("sparse")).unwrap();
    for seed in 0..200 {
        sparse.write_all_at(&noise(seed, dice.usize(1..90_000)), dice.u64(..20 << 20)).unwrap();
    }
    make_cold(&host.path("sparse"));
    assert!(host.back_up().flaws.is_empty());
    host.assert_saved();
}

/// A disk that nothing else writes to, with a table that is open for direct writes. Also returns where that lies on it.
fn database(len: usize) -> Option<(Rig, fs::File, u64)> {
    let mut rig = Rig::with("mkfs.ext4 debugfs")?;
    rig.host.settle_time = SettleTime::default();
    rig.run("mkfs.ext4 -b 4096 -O ^has_journal -E lazy_itable_init=0 image 32M; mount image $M");
    rig.host.write("table", noise(1, len));
    make_cold(&rig.host.path("table"));
    let block: u64 = rig.run("sync -f $M; sync image; debugfs -R 'bmap table 0' image").parse().unwrap();
    let open = fs::File::options().write(true).custom_flags(libc::O_DIRECT).open(rig.host.path("table"));
    Some((rig, open.unwrap(), block * 4096))
}

#[test]
fn an_idle_database_that_is_open_for_direct_writes_is_read_once() {
    let Some((mut rig, _open, _)) = database(LEN) else { return };
    let outcome = rig.host.back_up();
    assert_eq!((outcome.bytes_read, outcome.flaws.len()), (LEN as u64, 0));
    assert_eq!(rig.host.entry(&rig.host.path("table")).stamp, None);
}

/// A write to the file's blocks stands for one that was queued: it lands late, and moves no ctime.
#[test]
fn a_direct_write_that_lands_during_the_read_is_named_and_one_to_another_file_is_not() {
    for (len, is_hit) in [(LEN, true), (2 << 20, true), (LEN, false), (2 << 20, false)] {
        let mut flaws = Vec::new();
        // On a busy machine the write can come after the last read, and the file is then rightly saved as it was.
        for attempt in 0..if is_hit { 5 } else { 1 } {
            let Some((mut rig, _open, start)) = database(len) else { return };
            let disk = fs::File::options().write(true).open(rig.work.path().join("image")).unwrap();
            let (offset, written) = if is_hit { (start, len) } else { ((32 << 20) - 4096, 4096) };
            rig.host.on_store(move || disk.write_all_at(&vec![7; written], offset).unwrap());
            rig.host.walks_in_order = attempt == 4;
            flaws = rig.host.back_up().flaws;
            if !flaws.is_empty() {
                break;
            }
            let entry = rig.host.entry(&rig.host.path("table"));
            assert!(rig.host.content(&entry) == noise(1, len) && entry.stamp.is_none(), "{len}");
        }
        assert_eq!(flaws, Vec::from_iter(is_hit.then_some("table: changed while it was read")), "{len}");
    }
}

#[test]
fn a_cold_file_that_is_overwritten_is_named_and_not_read_again() {
    let mut host = Host::new();
    host.write("table", noise(1, LEN));
    let table = make_cold(&host.path("table"));
    next_tick();
    host.on_open = Some(Box::new(move || table.write_all_at(b"row", 4 << 20).unwrap()));
    let outcome = host.back_up();
    assert_eq!(outcome.flaws, ["table: changed while it was read"]);
    assert_eq!(outcome.bytes_read, LEN as u64);
}

#[test]
fn a_cold_log_that_grows_comes_from_the_disk_once_and_does_not_stay_cached() {
    let Some(mut rig) = Rig::with("mkfs.ext4 findmnt") else { return };
    rig.run("mkfs.ext4 -b 4096 -E lazy_itable_init=0 image 32M; mount image $M");
    // Its time is in whole seconds, so it seems to have changed during the pass.
    rig.run("rmdir $M/lost+found");
    rig.host.settle_time = SettleTime::default();
    rig.host.write("log", noise(1, LEN + 1));
    let cold = make_cold(&rig.host.path("log"));
    let mut log = fs::File::options().append(true).open(rig.host.path("log")).unwrap();
    rig.host.on_open = Some(Box::new(move || log.write_all(b"more").unwrap()));
    let sectors = |rig: &Rig| -> usize {
        rig.run("awk '{ print $3 }' /sys/block/$(basename $(findmnt -no SOURCE $M))/stat").parse().unwrap()
    };
    let before = sectors(&rig);
    assert!(rig.host.back_up().flaws.is_empty());
    assert!((sectors(&rig) - before) * 512 < LEN * 3 / 2);
    assert!(bytes_seen_by_cache(&cold, LEN as u64) < LEN as u64 / 2);
    assert!(
        rig.host.content(&rig.host.entry(&rig.host.path("log")))
            == [&noise(1, LEN + 1)[..], b"more"].concat()
    );
}

#[test]
fn a_device_is_read_once_unless_it_or_its_image_was_written_to() {
    let Some(mut rig) = Rig::with("losetup") else { return };
    let image = rig.work.path().join("image");
    fs::write(&image, noise(1, LEN)).unwrap();
    let device = PathBuf::from(rig.run("losetup --find --show image"));
    let source = Source::files(std::slice::from_ref(&device), Filter::default()).unwrap();
    let mut times_read = |written: Option<&Path>| {
        let file = written.map(|path| fs::File::options().write(true).open(path).unwrap());
        rig.host.on_store(move || {
            file.iter().for_each(|file| file.write_all_at(&noise(1, 4096), 0).and(file.sync_all()).unwrap())
        });
        rig.host.parent = None;
        rig.host.try_back_up(&source).map(|outcome| outcome.bytes_read / LEN as u64).ok()
    };
    let times = [None, Some(&*device), Some(&*image)].map(&mut times_read);
    rig.run(&format!("losetup --detach {}", device.display()));
    assert_eq!(times, [1, 2, 2].map(Some));
}

#[test]
fn a_limit_on_reading_holds_for_all_threads_together() {
    let mut host = Host::new();
    (0..4).for_each(|number| host.write(&format!("{number}/file"), noise(number, 1 << 20)));
    host.read_bytes_per_second = Some(8 << 20);
    let start = std::time::Instant::now();
    host.back_up();
    assert!(start.elapsed() >= Duration::from_millis(500));
}

#[test]
fn small_holes_do_not_end_chunks() {
    const PAGES: u64 = 512;
    let mut host = Host::new();
    host.chunk_bytes = 64 << 10;
    let table = fs::File::create(host.path("table")).unwrap();
    (0..PAGES).for_each(|page| table.write_all_at(&noise(page, 4096), page << 14).unwrap());
    table.set_len(PAGES << 15).unwrap();
    host.back_up();
    host.assert_saved();
    let regions = host.extents(host.entry(&host.path("table")).kind.extent().unwrap());
    let holes = Vec::from_iter(regions.iter().filter(|region| region.chunk.is_none()).map(|hole| hole.len));
    assert_eq!(holes, [12_288, 12_288 + (PAGES << 14)]);
    assert!(regions.len() < PAGES as usize / 2);
}

#[test]
fn a_fragmented_file_is_read_once_and_does_not_stay_cached() {
    let Some(mut rig) = Rig::with("mkfs.btrfs findmnt") else { return };
    rig.run("truncate -s 300M image; mkfs.btrfs -q image; mount image $M");
    let queue = rig.run("echo /sys/block/$(basename $(findmnt -no SOURCE $M))");
    rig.host.write("table", noise(1, 4 * LEN));
    let table = make_cold(&rig.host.path("table"));
    (0..300).for_each(|page| table.write_all_at(&noise(page, 4096), page << 16).unwrap());
    make_cold(&rig.host.path("table"));
    let sectors =
        |rig: &Rig| -> usize { rig.run(&format!("awk '{{ print $3 }}' {queue}/stat")).parse().unwrap() };
    let before = sectors(&rig);
    assert!(rig.host.back_up().flaws.is_empty());
    let (read, cached) = ((sectors(&rig) - before) * 512, bytes_seen_by_cache(&table, 4 * LEN as u64));
    assert!(read < 5 * LEN, "{read} bytes were read");
    assert!(cached < LEN as u64, "{cached} bytes stayed");
    rig.host.assert_saved();
}

/// Btrfs reads compressed files through the cache, and any file if a fork has just write-protected the reader's memory.
#[test]
fn a_direct_read_that_goes_through_the_cache_reads_nothing_ahead() {
    let Some(rig) = Rig::with("mkfs.btrfs") else { return };
    rig.run("truncate -s 300M image; mkfs.btrfs -q image; mount -o compress-force=zstd image $M");
    rig.host.write("table", vec![1; LEN]);
    let table = make_cold(&rig.host.path("table"));
    let status = cairn_source::inspect::Status::of(std::os::fd::AsFd::as_fd(&table)).unwrap();
    let medium = cairn_source::page_cache::Medium::new(table, &status).unwrap();
    let mut block = memmap2::MmapMut::map_anon(1 << 20).unwrap();
    assert_eq!(medium.read_direct(&mut block, 0).unwrap(), 1 << 20);
    assert_eq!(medium.missing(&(1 << 20..LEN as u64)).first(), Some(&(1 << 20..LEN as u64)));
}
