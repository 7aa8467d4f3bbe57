//! Sources whose timestamps, sizes or holes can't be taken at their word, and what reading does to the host.

use std::{
    io::Write,
    os::unix::fs::{FileExt, OpenOptionsExt},
    sync::atomic::AtomicBool,
    thread,
};

use rustix::fs::{Advice, CWD, FallocateFlags, Mode, fadvise, fallocate, mkfifoat};

use super::{rig::Rig, *};
use cairn_source::{inspect, page_cache, trust};

#[test]
fn a_new_image_with_the_old_timestamps_is_read() {
    let Some(mut rig) = Rig::with("mksquashfs mkfs.erofs mkfs.ext4") else { return };
    let builds = [
        "mksquashfs tree image -all-time 1500000000",
        "mkfs.erofs -T 1500000000 image tree",
        "touch -d @1500000000 tree/file; mkfs.ext4 -d tree image 8M; debugfs -w -R 'sif file ctime 20170714' image",
    ];
    let mounts =
        ["mount -o ro image $M", "mount -o ro image lower; mount -t overlay -o lowerdir=lower:empty x $M"];
    for (build, mount) in builds.iter().flat_map(|build| mounts.map(|mount| (build, mount))) {
        for release in [1, 2] {
            rig.run(&format!("mkdir -p tree lower empty; rm -f image; yes {release} | head -999 >tree/file"));
            rig.run(&format!("{build}; {mount}"));
            assert_eq!(rig.host.back_up().flaws, [""; 0], "{build}; {mount}");
            rig.host.assert_saved();
            rig.run("unmount; umount -l lower || true");
        }
    }
}

/// Virtual machines often start from such an image.
#[test]
fn an_image_that_stays_mounted_is_read_once() {
    let Some(mut rig) = Rig::with("mkfs.ext4 debugfs") else { return };
    rig.run("mkdir tree; seq 999 >tree/file; mkfs.ext4 -d tree image 8M");
    rig.run("debugfs -w -R 'sif file ctime 20170714' image; mount image $M");
    assert_eq!(rig.host.back_up().read, ["file"]);
    assert!(rig.host.back_up().read.is_empty());
}

#[test]
fn an_overwrite_whose_ctime_a_crash_lost_is_saved() {
    let Some(mut rig) = Rig::with("mkfs.ext4 xfs_io") else { return };
    rig.run("mkfs.ext4 image 16M; mount -o commit=600 image $M");
    rig.host.write("file", [1; 5000]);
    rig.run("sync -f $M");
    rig.host.back_up();
    let ctime = rig.run("stat -c %z $M/file");
    rig.run("xfs_io -x -c 'pwrite 0 100' -c fdatasync -c shutdown $M/file; unmount; mount image $M; warm");
    assert_eq!(rig.run("stat -c %z $M/file"), ctime);
    assert_eq!(rig.host.back_up().read, ["file"]);
    rig.host.assert_saved();
    assert!(rig.host.back_up().read.is_empty());
}

#[test]
fn a_restart_has_every_file_read_once_unless_the_user_vouches() {
    let mut host = Host::new();
    host.write("file", [1; 5000]);
    host.back_up();
    host.trust = Some(Trust::new(Vec::new(), b"another boot"));
    assert_eq!(host.back_up().read, ["file"]);
    assert!(host.back_up().read.is_empty());
    let device = fs::metadata(host.path("file")).unwrap().dev();
    host.trust = Some(Trust::new(vec![device], b"another boot"));
    assert!(host.back_up().read.is_empty());
}

/// One long write sets the ctime when it begins, and nothing when it ends.
#[test]
fn a_write_in_progress_leaves_no_stale_stamp() {
    const LEN: usize = 48 << 20;
    let Some(rig) = Rig::with("mount") else { return };
    rig.run("mkdir low up work; mount -t overlay -o lowerdir=low,upperdir=up,workdir=work x $M");
    rig.host.write("file", vec![0; LEN]);
    let file = fs::File::options().read(true).write(true).open(rig.host.path("file")).unwrap();
    for round in 1..4 {
        let before = file.metadata().unwrap().ctime_nsec();
        thread::scope(|scope| {
            scope.spawn(|| file.write_all_at(&vec![round; LEN], 0).unwrap());
            while file.metadata().unwrap().ctime_nsec() == before {}
            let status = inspect::Status::of(std::os::fd::AsFd::as_fd(&file)).unwrap();
            let mut trust = Trust::default();
            trust.clock = trust::Clock::after_a_jump();
            if trust.settle(&file, &status).writes_show {
                let mut last = [0];
                file.read_exact_at(&mut last, LEN as u64 - 1).unwrap();
                assert_eq!(last, [round]);
            }
        });
    }
}

#[test]
fn a_generated_file_is_saved_whatever_size_it_claims() {
    let mut host = Host::new();
    for path in ["/proc/version", "/sys/devices/system/cpu/possible"].map(PathBuf::from) {
        let source = Source::files(std::slice::from_ref(&path), Filter::default()).unwrap();
        assert!(host.try_back_up(&source).unwrap().flaws.is_empty());
        assert_eq!(host.content(&host.entry(&path)), fs::read(path).unwrap());
    }
}

#[test]
fn a_named_block_device_is_saved_with_its_zeros_as_holes() {
    let Some(mut rig) = Rig::with("losetup") else { return };
    let image = [noise(1, 100_000), vec![0; 4 << 20], noise(2, 948_576)].concat();
    fs::write(rig.work.path().join("image"), &image).unwrap();
    let device = PathBuf::from(rig.run("losetup --find --show image"));
    let outcome =
        rig.host.try_back_up(&Source::files(std::slice::from_ref(&device), Filter::default()).unwrap());
    rig.run(&format!("losetup --detach {}", device.display()));
    assert!(outcome.unwrap().flaws.is_empty());
    let entry = rig.host.entry(&device);
    assert!(rig.host.content(&entry) == image);
    let holes =
        rig.host.extents(entry.kind.extent().unwrap()).into_iter().filter(|part| part.chunk.is_none());
    assert!(holes.map(|hole| hole.len).sum::<u64>() > 4_000_000);
}

#[test]
fn a_named_pipe_gives_its_content_or_is_named_and_any_other_stays_a_pipe() {
    let mut host = Host::new();
    let path = host.path("pipe");
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    host.back_up();
    assert!(matches!(host.entry(&path).kind, Kind::Special(_)));
    let flaws = host.back_up_only(&["pipe"], Filter::default()).flaws;
    assert_eq!(flaws, ["pipe: can't be read: no program writes to this pipe"]);
    // Opening it both ways doesn't wait for the backup.
    let mut writer = fs::File::options().read(true).write(true).open(&path).unwrap();
    thread::scope(|scope| {
        scope.spawn(move || writer.write_all(&noise(1, 3 << 20)).unwrap());
        assert!(host.back_up_only(&["pipe"], Filter::default()).flaws.is_empty());
    });
    assert!(host.content(&host.entry(&path)) == noise(1, 3 << 20));
}

#[test]
fn an_idle_preallocated_file_is_not_called_changed() {
    let mut host = Host::new();
    host.write("file", noise(1, 20_000));
    let file = fs::File::options().write(true).open(host.path("file")).unwrap();
    fallocate(&file, FallocateFlags::empty(), 0, 4 << 20).unwrap();
    file.set_len(8 << 20).unwrap();
    // Another program reads it meanwhile, which turns unwritten space into data for `SEEK_DATA`.
    let path = host.path("file");
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Relaxed) {
                fs::read(&path).unwrap();
                fadvise(&file, 0, None, Advice::DontNeed).unwrap();
            }
        });
        let flaws: Vec<_> = (0..10)
            .flat_map(|_| {
                host.parent = None;
                host.back_up().flaws
            })
            .collect();
        done.store(true, Relaxed);
        assert_eq!(flaws, [""; 0]);
    });
    host.assert_saved();
}

#[test]
fn a_backup_never_fails_another_programs_open() {
    let mut host = Host::new();
    let paths: Vec<_> = (0..20).map(|number| host.path(&number.to_string())).collect();
    paths.iter().for_each(|path| fs::write(path, [1; 999]).unwrap());
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            for path in paths.iter().cycle().take_while(|_| !done.load(Relaxed)) {
                fs::File::options().write(true).custom_flags(libc::O_NONBLOCK).open(path).unwrap();
            }
        });
        for _ in 0..200 {
            host.parent = None;
            host.back_up();
        }
        done.store(true, Relaxed);
    });
}

#[test]
fn the_page_cache_keeps_what_it_had_and_nothing_that_the_backup_read() {
    const LEN: u64 = 16 << 20;
    let mut host = Host::new();
    let [cold, warm] = ["cold", "warm"].map(|name| {
        host.write(name, noise(1, LEN as usize));
        fs::File::open(host.path(name)).unwrap()
    });
    cold.sync_all().unwrap();
    fadvise(&cold, 0, None, Advice::DontNeed).unwrap();
    host.back_up();
    assert!(page_cache::bytes_seen_by_cache(&cold, LEN) < LEN / 8);
    assert!(page_cache::bytes_seen_by_cache(&warm, LEN) > LEN / 2);
    host.write("short", noise(2, 400_000));
    let short = fs::File::open(host.path("short")).unwrap();
    short.sync_all().unwrap();
    fadvise(&short, 0, None, Advice::DontNeed).unwrap();
    assert!(host.back_up().read.contains(&"short".into()));
    assert!(page_cache::bytes_seen_by_cache(&short, 400_000) < 100_000);
}

#[test]
fn a_dump_to_a_device_clears_what_its_cache_takes_for_zeros() {
    let Some(rig) = Rig::with("losetup") else { return };
    let device = rig.run("truncate -s 1M image; losetup --find --show image");
    let out = fs::File::options().write(true).open(&device).unwrap();
    rig.run(&format!("cat {device} >/dev/null; yes | head -c 8192 | dd of=image conv=notrunc status=none"));
    let mut thin = cairn_snapshot::read::Thin::over(std::os::fd::AsFd::as_fd(&out)).unwrap();
    thin.write_all(&[0; 1 << 20]).and_then(|()| out.sync_all()).unwrap();
    rig.run(&format!("losetup --detach {device}"));
    assert!(fs::read(rig.work.path().join("image")).unwrap() == [0; 1 << 20]);
}

#[test]
fn a_file_on_a_server_that_is_hours_behind_gets_a_stamp_only_once_its_second_is_over() {
    let file = fs::File::from(rustix::fs::memfd_create("share", rustix::fs::MemfdFlags::CLOEXEC).unwrap());
    let server_time =
        || cairn_format::tree::Time { seconds: jiff::Timestamp::now().as_second() - 7200, nanoseconds: 0 };
    let mut status = inspect::Status::of(std::os::fd::AsFd::as_fd(&file)).unwrap();
    let trust = Trust::new(vec![status.device], &[]);
    // Only a large one is worth the wait.
    for (size, gets_stamp) in [(5000, false), (1 << 30, true), (5000, false)] {
        (status.stamp.ctime, status.size) = (server_time(), size);
        assert_eq!(trust.settle(&file, &status).writes_show, gets_stamp);
        assert!(
            !gets_stamp || server_time() != status.stamp.ctime,
            "a write now would leave the ctime as it is"
        );
    }
    status.stamp.ctime = server_time();
    assert!(!trust.has_left_tick(&status));
}

/// The server's clock has been set back since it stamped `ahead`, so that time is no sign that the tick of `file` is over.
#[test]
fn a_stamp_on_a_trusted_share_counts_only_once_two_backups_have_seen_it() {
    let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
    let write = |name, text, year| {
        change_by(
            served.path(),
            &format!("printf {text} >{name}; touch -d '{year}-01-01 0:0:0.123456789' {name}"),
        )
    };
    write("ahead", "any", 2021);
    write("file", "one", 2020);
    let server = share::Server { has_ctimes: false, ..share::Server::of(served.path(), Duration::ZERO) };
    let Some(_mounted) = server.mount(host.source.path()) else { return };
    let device = host.path("").metadata().unwrap().dev();
    let mut night = || {
        host.trust = Some(Trust::new(vec![device], &host.uptime));
        let is_read = host.back_up().read.contains(&"file".into());
        (is_read, host.content(&host.entry(&host.path("file"))))
    };
    night();
    write("file", "two", 2020);
    assert_eq!([night(), night()], [(true, b"two".into()), (false, b"two".into())]);
}
