//! Only the changed ranges of a large file are read, and no change is ever missed.

use std::{
    os::unix::fs::FileExt,
    sync::atomic::AtomicBool,
    thread::{self, JoinHandle},
};

use cairn_source::watch::Service;
use fastrand::Rng;

use super::{mapping::Page, rig::Rig, *};

const LEN: u64 = 3 << 20;
const BLOCK: u64 = 4096;
/// A file system lies in a partition that begins at this sector.
const START: u64 = 2056;

/// A file system with one large file, on a loop device that a service of its own watches.
struct Disk {
    rig: Rig,
    kind: &'static str,
    whole: String,
    /// Options and the device.
    mount: String,
    service: Option<(Arc<AtomicBool>, JoinHandle<()>)>,
}

impl Disk {
    fn new(kind: &'static str, options: &str) -> Option<Self> {
        let mut rig = Rig::with(&format!("mkfs.{kind} xfs_io addpart"))?;
        if rig::shell(rig.work.path(), "mkdir tracing; mount -t tracefs tracefs tracing").is_none() {
            eprintln!("skipped: it takes tracefs");
            return None;
        }
        let whole = rig.run("truncate -s 320M image; losetup --find --show --partscan image");
        rig.host.socket = rig.work.path().join("socket");
        let mut disk =
            Self { rig, kind, mount: format!("-t {kind} -o {options} {whole}p1"), whole, service: None };
        disk.run(&format!("addpart $D 1 {START} 640000; mkfs.{kind} -q ${{D}}p1; remount"));
        disk.rig.host.write("file", noise(1, LEN as usize));
        disk.start_service();
        Some(disk)
    }

    /// `io` runs `xfs_io` on the file, and `$T` is the service's trace buffer, if it has one.
    fn run(&self, script: &str) -> String {
        let Self { whole, mount, .. } = self;
        self.rig.run(&format!(
            "D={whole}; F=$M/file; io() {{ xfs_io \"$@\" $F; }}; remount() {{ gone ${{D}}p1; mount {mount} $M; }}
            T=$(echo tracing/instances/{}*); {script}",
            Service::prefix(&self.rig.host.socket)
        ))
    }

    fn start_service(&mut self) {
        let service = Service::start(&self.rig.host.socket, &self.rig.work.path().join("tracing")).unwrap();
        let stop = Arc::new(AtomicBool::new(false));
        self.service = Some((stop.clone(), thread::spawn(move || service.run(&stop))));
    }

    fn stop_service(&mut self) {
        if let Some((stop, thread)) = self.service.take() {
            stop.store(true, Relaxed);
            thread.join().unwrap();
        }
    }

    fn back_up(&mut self) -> Outcome {
        // A write within the same tick as the last would rightly cost the file its stamp, and so a second read.
        next_tick();
        self.rig.host.back_up_only(&["file"], Filter::default())
    }

    fn is_saved(&self) -> bool {
        let (host, path) = (&self.rig.host, self.rig.host.path("file"));
        host.content(&host.entry(&path)) == fs::read(&path).unwrap()
    }

    /// Root's writing to the loop device's image goes past the trace and the count alike.
    fn write_beneath(&self, block: u64) {
        let block = format!("$(debugfs -R 'bmap file {block}' ${{D}}p1)");
        self.run(&format!(
            "sync -f $M; printf missed | dd of=image bs=1 conv=notrunc seek=$(({START} * 512 + {block} * $(stat -f -c %S $M)))
            io -c 'fadvise -d 0 {LEN}'"
        ));
    }

    /// Runs the script, backs up, and says whether most of the file was spared.
    fn spares_after(&mut self, script: &str) -> bool {
        self.run(script);
        let outcome = self.back_up();
        assert!(
            self.is_saved() && outcome.flaws.is_empty(),
            "{}, after {script}: {:?}",
            self.kind,
            outcome.flaws
        );
        outcome.bytes_read < LEN / 8
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.stop_service();
        self.run("umount -l $M || true; losetup --detach $D; umount -l tracing");
    }
}

fn write(offset: u64, byte: u8) -> String {
    format!("io -c 'pwrite -S {byte} {offset} 100'")
}

#[test]
fn a_few_changes_cost_a_few_reads_until_anything_is_in_doubt() {
    for kind in ["ext4", "xfs", "btrfs"] {
        let Some(mut disk) = Disk::new(kind, "rw") else { continue };
        let needs_no_service = kind == "btrfs";
        assert!(!disk.spares_after("true"));
        assert!(disk.spares_after(&write(5000, 1)), "{kind}");
        assert!(!disk.spares_after(&format!("unmount; remount; {}", write(5000, 2))));
        assert!(disk.spares_after(&write(5000, 3)), "{kind}");
        disk.stop_service();
        disk.run(&format!("{}; sync $F", write(70_000, 4)));
        disk.start_service();
        assert_eq!(disk.spares_after(&write(5000, 5)), needs_no_service);
        assert!(disk.spares_after(&write(5000, 6)), "{kind}");
        if !needs_no_service {
            let unseen =
                format!("echo 0 >$T/tracing_on; {}; sync $F; echo 1 >$T/tracing_on", write(90_000, 7));
            assert!(!disk.spares_after(&unseen));
            assert!(disk.spares_after(&format!("fstrim $M; {}", write(5000, 8))), "{kind}");
        }
        disk.rig.host.parent.as_mut().unwrap().is_whole = false;
        disk.rig.host.store.chunks.lock().retain(|_, chunk| chunk.reference.kind == ChunkKind::Tree);
        assert!(!disk.spares_after(&write(5000, 9)), "chunks that were lost must be stored again");
    }
}

#[test]
fn a_cold_file_stays_cold_and_gives_up_little_more_than_its_changes() {
    for kind in ["ext4", "xfs", "btrfs"] {
        let Some(mut disk) = Disk::new(kind, "rw") else { continue };
        disk.back_up();
        let changes = Vec::from_iter((1..9).map(|number| write(number * 333_333, 1))).join("; ");
        disk.run(&format!("{changes}; io -c fsync -c 'fadvise -d 0 {LEN}'"));
        let sectors_read =
            |disk: &Disk| disk.run("awk '{print $3}' /sys/block/${D#/dev/}/stat").parse::<u64>().unwrap();
        let before = sectors_read(&disk);
        disk.back_up();
        assert!((sectors_read(&disk) - before) * 512 < LEN / 8, "{kind}");
        let file = fs::File::open(disk.rig.host.path("file")).unwrap();
        assert_eq!(cairn_sys::uncached(&file, 0..LEN, false).first(), Some(&(0..LEN)), "{kind}");
        assert!(disk.is_saved());
    }
}

/// Without a commit, the write after the crash would get the generation and the address of the one before it.
#[test]
fn btrfs_that_is_vouched_for_gains_across_a_crash() {
    let Some(mut disk) = Disk::new("btrfs", "rw") else { return };
    for night in 0..4 {
        disk.run("xfs_io -x -c shutdown $M || true; unmount; remount");
        if night == 0 {
            disk.run("head -c 3M /dev/urandom >$F; unmount; remount");
        }
        let host = &mut disk.rig.host;
        host.trust = Some(Trust::new(vec![host.path("file").metadata().unwrap().dev()], &host.uptime));
        assert_eq!(disk.spares_after(&format!("{}; warm", write(5000, night))), night > 0);
    }
}

#[test]
fn files_whose_writes_would_not_show_are_read_whole() {
    for (kind, options, script) in [
        ("ext4", "data=journal", "true"),
        ("ext4", "rw", "chmod g+w image"),
        ("xfs", "rw", "chown nobody image"),
        ("btrfs", "rw", "mv $F $F.old; touch $F; chattr +C $F; cat $F.old >$F"),
    ] {
        let Some(mut disk) = Disk::new(kind, options) else { continue };
        disk.spares_after(script);
        assert!((1..3).all(|night| !disk.spares_after(&write(5000, night))));
    }
}

#[test]
fn a_write_to_a_kept_range_during_the_reading_is_named_and_saved_next_time() {
    for kind in ["ext4", "btrfs"] {
        let Some(mut disk) = Disk::new(kind, "rw") else { continue };
        disk.back_up();
        // It takes more than a batch of new chunks, so that some are stored before the file is finished.
        let file = fs::File::options().write(true).open(disk.rig.host.path("file")).unwrap();
        file.write_all_at(&noise(2, 12 << 20), LEN).unwrap();
        let mut file = Some(file);
        let change =
            |file: fs::File| (0..28).for_each(|at| file.write_all_at(b"late", at * 100_000).unwrap());
        disk.rig.host.on_store(move || file.take().into_iter().for_each(change));
        assert_eq!(disk.back_up().flaws, ["file: changed while it was read"]);
        assert!(disk.back_up().flaws.is_empty() && disk.is_saved());
    }
}

#[test]
fn a_range_that_is_cloned_away_and_back_during_the_reading_is_read_next_time() {
    const CLONED: u64 = 24 << 20;
    // On a busy machine all may be read before the overwrite, or the file not be put back in time.
    for _ in 0..20 {
        let Some(mut disk) = Disk::new("btrfs", "rw") else { return };
        disk.rig.host.write("file", noise(2, CLONED as usize));
        disk.run("sync $F; cp --reflink $F $M/spare");
        // The first batch that is stored has the file overwritten, and the third has it put back.
        let (folder, mut batches) = (disk.rig.host.path(""), 0);
        disk.rig.host.on_store(move || {
            batches += 1;
            let change = match batches {
                1 => format!("pwrite -S 7 0 {CLONED}"),
                3 => format!("reflink spare 0 0 {CLONED}"),
                _ => return,
            };
            rig::shell(&folder, &format!("xfs_io -c '{change}' -c fsync file")).unwrap();
        });
        assert_eq!(disk.back_up().flaws, ["file: changed while it was read"]);
        let was_torn =
            !disk.is_saved() && fs::read(disk.rig.host.path("file")).unwrap() == noise(2, CLONED as usize);
        assert!(disk.back_up().flaws.is_empty() && disk.is_saved());
        if was_torn {
            return;
        }
    }
    panic!("no backup has read the overwritten bytes");
}

#[test]
fn a_huge_hole_on_a_spinning_disk_is_stepped_over() {
    let Some(mut disk) = Disk::new("btrfs", "rw") else { return };
    let spins = "/sys/block/${D#/dev/}/queue/rotational";
    let before = disk.run(&format!("cat {spins}; echo 1 >{spins}; truncate -s 1E $F"));
    let flaws = [(); 2].map(|()| {
        disk.run("touch $F");
        disk.back_up().flaws
    });
    disk.run(&format!("echo {before} >{spins}"));
    assert!(flaws.concat().is_empty());
    assert_eq!(disk.rig.host.entry(&disk.rig.host.path("file")).size(), 1 << 60);
}

#[test]
fn a_planted_miss_is_found_within_28_versions_and_ends_the_trust() {
    let Some(mut disk) = Disk::new("ext4", "rw") else { return };
    disk.back_up();
    assert!(disk.spares_after(&write(0, 1)));
    disk.write_beneath(300);
    let flaws = (2..30).find_map(|night| {
        disk.run(&write(0, night));
        let flaws = disk.back_up().flaws;
        assert_eq!(disk.is_saved(), !flaws.is_empty());
        Some(flaws).filter(|flaws| !flaws.is_empty())
    });
    assert!(flaws.unwrap()[0].contains("back up with --force"));
    assert!((1..3).all(|night| !disk.spares_after(&write(0, night))));
    fs::remove_file(disk.rig.host.cache.path().join("extents-missed")).unwrap();
    assert!(!disk.spares_after(&write(0, 3)) && disk.spares_after(&write(0, 4)));
}

#[test]
fn a_miss_does_not_hide_that_the_copy_is_torn() {
    let Some(mut disk) = Disk::new("ext4", "rw") else { return };
    disk.back_up();
    assert!(disk.spares_after(&write(0, 1)));
    disk.write_beneath(300);
    // The end is new in each reading, so each stores batches, and is written to before it is finished.
    let (path, mut version) = (disk.rig.host.path("file"), 1);
    let mut rewrite_end = move || {
        version += 1;
        let file = fs::File::options().write(true).open(&path).unwrap();
        file.write_all_at(&noise(version, 12 << 20), LEN).unwrap();
    };
    rewrite_end();
    disk.rig.host.on_store(rewrite_end);
    let has_miss = |flaws: &Vec<String>| flaws.iter().any(|flaw| flaw.contains("back up with --force"));
    let flaws = (0..28).map(|_| disk.back_up().flaws).find(has_miss).expect("the miss is found");
    assert!(flaws.iter().any(|flaw| flaw == "file: changed while it was read"), "{flaws:?}");
}

#[test]
fn a_file_that_comes_to_rest_is_checked_whole_by_a_share_in_each_backup() {
    let Some(mut disk) = Disk::new("ext4", "rw") else { return };
    disk.back_up();
    disk.run(&write(0, 1));
    let shares = Vec::from_iter((0..28).map(|_| disk.back_up().bytes_read));
    assert!(shares.iter().all(|&share| share < LEN / 8) && shares.iter().sum::<u64>() >= LEN, "{shares:?}");
    assert!(disk.back_up().read.is_empty());
    disk.write_beneath(300);
    disk.run(&write(0, 2));
    let flaws = Vec::from_iter((0..28).flat_map(|_| disk.back_up().flaws));
    assert!(flaws.len() == 1 && flaws[0].contains("back up with --force") && disk.is_saved());
}

#[test]
fn a_file_that_awaits_its_check_is_recognised_under_another_name() {
    let Some(mut disk) = Disk::new("ext4", "rw") else { return };
    disk.back_up();
    let changes = Vec::from_iter((1..9).map(|number| write(number * 333_333, 1))).join("; ");
    assert!(disk.spares_after(&changes));
    disk.run("mkdir $M/retired; mv $F $M/retired/image");
    disk.rig.host.store.offered_data.store(0, Relaxed);
    disk.rig.host.back_up();
    assert_eq!(disk.rig.host.store.offered_data.load(Relaxed), 0);
}

/// One change to the file, as a script. A file system may refuse some.
fn draw_change(dice: &mut Rng, kind: &str, size: u64) -> String {
    let (offset, len, byte) = (dice.u64(..size - 70_000), dice.u64(1..60_000), dice.u8(..));
    let (block, blocks) = (offset / BLOCK * BLOCK, len.next_multiple_of(BLOCK));
    let other = dice.u64(..size - 70_000) / BLOCK * BLOCK;
    match dice.u8(..18) {
        0 | 1 => format!("io -c 'pwrite -S {byte} {offset} {len}'"),
        2 => format!("io -c 'pwrite -S {byte} {offset} 1' -c fdatasync"),
        3 => format!("io -d -c 'pwrite -S {byte} {block} {blocks}'"),
        4 => format!("io -c 'mmap -w 0 {size}' -c 'mwrite -S {byte} {offset} {len}'"),
        5 => format!("io -c 'fpunch {offset} {len}'"),
        6 => format!("io -c 'fzero {offset} {len}'"),
        7 => format!(
            "io -c 'fpunch {block} {blocks}' -c 'falloc {block} {blocks}' -c 'pwrite -S {byte} {offset} 9'"
        ),
        8 => format!("io -c 'truncate {}' -c 'truncate {size}'", size - len),
        9 => format!("io -c 'truncate {}'", size + len - 30_000),
        10 => format!("head -c {len} /dev/urandom >>$F"),
        11 => format!("io -c '{} {block} {blocks}'", ["fcollapse", "finsert"][dice.usize(..2)]),
        12 => format!("io -c \"reflink $F {other} {block} {blocks}\""),
        13 => "cp --reflink=auto $F $M/clone".into(),
        14 => {
            format!("io -c \"{} $M/clone {block} {block} {blocks}\"", ["reflink", "dedupe"][dice.usize(..2)])
        }
        15 => match kind {
            "ext4" => "e4defrag $F".into(),
            // Linux 7.3 can't replay a log with this swap of extents in it, and then refuses to mount. A freeze empties the log.
            "xfs" => "xfs_fsr $F || true; xfs_freeze -f $M; xfs_freeze -u $M".into(),
            _ => format!("btrfs filesystem defragment -f {} $F", ["", "-czstd"][dice.usize(..2)]),
        },
        16 => format!("io -c fsync -c 'fadvise -d 0 {size}'"),
        _ => "fstrim $M".into(),
    }
}

/// Returns the number of nights on which most of the file was spared.
fn live_through(kind: &'static str, options: &str, seed: u64, nights: usize) -> Option<usize> {
    let (mut disk, mut dice, mut spared) = (Disk::new(kind, options)?, Rng::with_seed(seed), 0);
    let (path, mut page) = (disk.rig.host.path("file"), None);
    for night in 0..nights {
        let size = fs::metadata(&path).unwrap().len();
        let changes = Vec::from_iter((0..dice.u8(1..5)).map(|_| draw_change(&mut dice, kind, size)));
        let (changes, trouble) = (changes.join(" || true; ") + " || true", dice.u8(..24));
        let script = match trouble {
            0 => format!("{changes}; xfs_io -x -c shutdown $M || true; unmount; remount; touch $F"),
            1 if kind != "btrfs" => {
                format!("echo 0 >$T/tracing_on || true; {changes}; sync $F; echo 1 >$T/tracing_on || true")
            }
            _ => changes,
        };
        match trouble {
            0 => page = None,
            2 => disk.stop_service(),
            _ => page.get_or_insert_with(|| Page::of(&disk.rig.host)).change(),
        }
        disk.run(&script);
        if trouble == 2 {
            disk.start_service();
        }
        let before = (disk.rig.host.parent, disk.rig.host.uptime.clone());
        let outcome = disk.back_up();
        assert!(disk.is_saved() && outcome.flaws.is_empty(), "{kind}, seed {seed}, night {night}: {script}");
        spared += usize::from(outcome.bytes_read < size / 2);
        // The backup is stopped, or its host crashes, before the snapshot is committed.
        if (3..6).contains(&trouble) {
            (disk.rig.host.parent, disk.rig.host.uptime) = before;
        }
    }
    Some(spared)
}

/// `CAIRN_SEEDS` runs more than the first.
fn random_nights_miss_nothing(kind: &'static str, options: &str) {
    const NIGHTS: usize = 60;
    for seed in 0..std::env::var("CAIRN_SEEDS").map_or(1, |seeds| seeds.parse().unwrap()) {
        let spared = live_through(kind, options, seed, NIGHTS);
        assert!(
            spared.is_none_or(|spared| spared > NIGHTS / 3),
            "{kind}, seed {seed}: {spared:?} nights gained"
        );
    }
}

#[test]
fn random_nights_on_ext4() {
    random_nights_miss_nothing("ext4", "discard");
}

#[test]
fn random_nights_on_xfs() {
    random_nights_miss_nothing("xfs", "rw");
}

#[test]
fn random_nights_on_btrfs() {
    random_nights_miss_nothing("btrfs", "rw");
}
