//! Whatever goes wrong, a source answers in full or says why it can't.

use std::{
    fs::{self, File},
    io::Read,
    os::{
        fd::AsFd,
        unix::{
            fs::{MetadataExt, OpenOptionsExt},
            net::{UnixListener, UnixStream},
        },
    },
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use cairn_changes::{
    Ask, Changes, Inodes,
    Source::{self, Journal, Scan, Search},
    Why,
};
use cairn_judge::{Job, Picture, Scratch, SecretlyOff, wait_a_tick};

use crate::{Host, by, seeds};

fn why_no(source: Source, changes: &Changes) -> Why {
    changes.passed_over.iter().find(|(it, _)| *it == source).unwrap_or_else(|| panic!("{changes}")).1.clone()
}

fn inode(path: &Path) -> u64 {
    path.metadata().unwrap().ino()
}

impl Host {
    /// Changes one file so that no source but a scan's prints, or the journal's events, can tell.
    fn touch(&self, name: &str) -> u64 {
        wait_a_tick();
        self.scratch.rig.run(&format!("chmod +t $M/tree/{name}; chmod -t $M/tree/{name}; sync -f $M"));
        wait_a_tick();
        inode(&self.tree.top.join(name))
    }

    fn table(&self) -> PathBuf {
        self.scratch.rig.run("echo $PWD/state/*.prints").into()
    }
}

/// Three jobs share the state. Their backups overlap changes and fail, and the service and the state suffer between them.
fn days(mkfs: &str, source: Source, seed: u64) {
    let Some(mut host) = Host::new(mkfs, "defaults", source, seed) else { return };
    let (mut rng, top) = (fastrand::Rng::with_seed(seed), host.tree.top.clone());
    let mut jobs = Vec::from_iter((0..3).map(|_| (host.job(), Picture::of(&top))));
    let (mut answers, mut old_table) = (Vec::new(), None);
    for step in 0..60 {
        (0..rng.u8(..4)).for_each(|_| _ = host.tree.change_at_random());
        match rng.u8(..30) {
            0..3 if source == Journal => host.watcher().restart(),
            3 if source == Journal => host.watcher().stop(),
            4 if source != Search => old_table = fs::read(host.table()).ok(),
            5 => old_table.iter().for_each(|bytes| fs::write(host.table(), bytes).unwrap()),
            6 if source != Search => {
                let mut bytes = fs::read(host.table()).unwrap();
                *rng.choice(&mut bytes).unwrap() ^= 1;
                fs::write(host.table(), bytes).unwrap();
            }
            _ => {}
        }
        let (job, saved) = rng.choice(&mut jobs).unwrap();
        job.sources = host.sources.clone().checking_every(if rng.u8(..4) == 0 {
            Duration::ZERO
        } else {
            Duration::MAX
        });
        let (mut follower, changes) = job.begin();
        let assert_whole = |changes: &Changes, earlier: &Picture, now: &Picture| {
            let Some((_, named)) = &changes.found else { return };
            let missed =
                Vec::from_iter(now.changed_since(earlier).filter(|(inode, _)| !named.contains(*inode)));
            assert_eq!(missed, [], "seed {seed}, step {step}: {changes}");
        };
        let first_look = Picture::of(&top);
        assert_whole(&changes, saved, &first_look);
        answers.extend(changes.found.map(|(source, _)| source));
        (0..rng.u8(..3)).for_each(|_| _ = host.tree.change_at_random());
        if rng.bool() {
            assert_whole(&follower.again(), &first_look, &Picture::of(&top));
        }
        if rng.u8(..4) > 0 {
            (job.token, *saved) = (Some(follower.token()), first_look);
            assert!(follower.check().is_none(), "seed {seed}, step {step}");
        }
    }
    assert!(answers.contains(&source) && answers.len() > 30, "seed {seed}: {answers:?}");
}

#[test]
fn jobs_that_share_ext4_miss_nothing_through_faults() {
    seeds().for_each(|seed| [Journal, Scan].into_iter().for_each(|source| days("ext4", source, seed)));
}

#[test]
fn jobs_that_share_xfs_or_btrfs_miss_nothing_through_faults() {
    for seed in seeds() {
        [("xfs", Journal), ("xfs", Scan), ("btrfs", Search)]
            .into_iter()
            .for_each(|(kind, source)| days(kind, source, seed));
    }
}

#[test]
fn each_gap_in_the_journal_is_named_and_a_scan_fills_it() {
    for kind in ["ext4", "xfs"] {
        let Some(mut host) = Host::new(kind, "defaults", Journal, 1) else { return };
        let (mut job, instance) = (host.job(), host.watcher().instance());
        let mut after = |host: &mut Host, why: Why, fault: &dyn Fn(&mut Host) -> u64| {
            let (changed, changes) = (fault(host), job.back_up());
            assert_eq!(why_no(Journal, &changes), why, "{kind}");
            assert!(by(Scan, changes).contains(changed), "{kind}, {why}");
        };
        after(&mut host, Why::LateStart, &|host| {
            host.watcher().stop();
            (host.touch("d0/f0"), host.watcher().restart()).0
        });
        after(&mut host, Why::Overrun, &|host| {
            // With the smallest buffer, the service soon falls behind.
            fs::write(instance.join("buffer_size_kb"), "1").unwrap();
            let overruns =
                format!("grep -hc '^overrun: [1-9]' {}/per_cpu/*/stats | grep -q 1", instance.display());
            host.scratch.rig.run(&format!(
                "mkdir $M/burst; until {overruns}; do seq 3000 | (cd $M/burst; xargs touch); sync -f $M; done"
            ));
            fs::write(instance.join("buffer_size_kb"), "512").unwrap();
            host.touch("d1/f1")
        });
        after(&mut host, Why::Overrun, &|host| {
            let mut thief = File::options()
                .read(true)
                .custom_flags(libc::O_NONBLOCK)
                .open(instance.join("trace_pipe"))
                .unwrap();
            let file = File::open(host.tree.top.join("d2/f2")).unwrap();
            while !thief.read(&mut [0; 4096]).is_ok_and(|len| len > 0) {
                file.sync_all().and_then(|()| file.set_modified(std::time::SystemTime::now())).unwrap();
            }
            host.touch("d2/f2")
        });
        let event = if kind == "xfs" { "xfs/xfs_inode_pin" } else { "ext4/ext4_mark_inode_dirty" };
        let [switch, filter] =
            ["enable", "filter"].map(|name| instance.join("events").join(event).join(name));
        for (setting, wrong) in [(switch, "0"), (filter, "ino == 1"), (instance.join("tracing_on"), "0")] {
            let ours = fs::read(&setting).unwrap();
            after(&mut host, Why::Overrun, &|host| {
                fs::write(&setting, wrong).unwrap();
                host.touch("d3/f3")
            });
            // It was still wrong at the last backup's mark.
            after(&mut host, Why::Overrun, &|host| {
                let changed = host.touch("d3/f3");
                fs::write(&setting, &ours).unwrap();
                changed
            });
        }
        after(&mut host, Why::Overrun, &|host| {
            fs::write(instance.join("events/enable"), "0").unwrap();
            host.touch("d3/f3")
        });
        after(&mut host, Why::NoService, &|host| (host.watcher().stop(), host.touch("d4/f4")).1);
        assert!(!instance.exists());
    }
}

#[test]
fn a_journal_that_lacks_an_event_fails_its_test() {
    let lacking = [
        ("ext4", "defaults", "ext4/ext4_journal_start_inode", "a new xattr"),
        ("xfs", "lazytime", "xfs/xfs_update_time", "a write"),
    ];
    for (kind, options, event, way) in lacking {
        let Some(mut host) = Host::new(kind, options, Journal, 1) else { return };
        let switch = host.watcher().instance().join("events").join(event).join("enable");
        if switch.exists() {
            let _off = SecretlyOff::new(&switch);
            let why = why_no(Journal, &host.job().back_up());
            assert!(matches!(&why, Why::Unseen(it) if it.ends_with(way) || it == "an append"), "{why}");
        }
    }
}

#[test]
fn the_daily_scan_finds_a_miss_and_the_next_backups_walk() {
    for kind in ["ext4", "xfs"] {
        let Some(mut host) = Host::new(kind, "defaults", Journal, 1) else { return };
        // The journal then has no event from the writing of the new files.
        host.scratch.rig.run("xfs_freeze -f $M; xfs_freeze -u $M");
        host.watcher().restart();
        let (mut job, mut other, instance) = (host.job(), host.job(), host.watcher().instance());
        let off = SecretlyOff::all_of(&instance);
        let hidden = host.touch("d0/f0");
        drop(off);
        // XFS has then written the inode, and its log names it no more.
        host.scratch.rig.run("xfs_freeze -f $M; xfs_freeze -u $M");
        assert!(!by(Journal, other.back_up()).contains(hidden));
        assert!(job.begin().0.check().is_none(), "no check is due yet");

        job.sources = host.sources.clone().checking_every(Duration::ZERO);
        let (mut follower, _) = job.begin();
        job.token = Some(follower.token());
        let miss = follower.check().unwrap();
        assert_eq!(miss.examples, [hidden]);
        assert!(fs::read_to_string(&miss.note).unwrap().contains(&hidden.to_string()));
        for job in [&mut job, &mut other] {
            let changes = job.back_up();
            assert_eq!((why_no(Scan, &changes), changes.found), (Why::Missed(miss.note.clone()), None));
            let changes = job.back_up();
            assert_eq!(why_no(Journal, &changes), Why::Missed(miss.note.clone()));
            by(Scan, changes);
        }
    }
}

#[test]
fn inodes_that_only_the_log_of_xfs_has_are_found_while_it_wraps() {
    // Each sync then takes a 256th of the log.
    let Some(host) = Host::new("xfs -l su=256k,size=64m", "defaults", Scan, 1) else { return };
    let cycle = || {
        host.scratch.rig.run("cut -d: -f1 /sys/fs/xfs/$(basename $(findmnt -no SOURCE $M))/log/log_head_lsn")
    };
    host.scratch.rig.run("cd $M/lower; seq 1500 | xargs touch");
    let files = Vec::from_iter((1..=1500).map(|number| host.scratch.top.join(format!("lower/{number}"))));
    let (mut job, first_cycle, mut has_wrapped) = (host.job(), cycle(), false);
    while !has_wrapped {
        host.scratch.rig.run("xfs_freeze -f $M; xfs_freeze -u $M");
        job.back_up();
        for (number, path) in files.iter().enumerate() {
            let file = File::open(path).unwrap();
            file.set_modified(std::time::SystemTime::now()).unwrap();
            // The later ones fill several records, with splits between them.
            if number < 60 {
                file.sync_all().unwrap();
            }
        }
        has_wrapped = cycle() != first_cycle;
        wait_a_tick();
        assert_eq!(
            Inodes::from_iter(files.iter().map(|file| inode(file))) - by(Scan, job.back_up()),
            Inodes::new()
        );
    }
}

#[test]
fn every_layout_of_ext4_and_xfs_is_read_whole() {
    let layouts = [
        "ext4 -b 1024 -g 1024 -N 6000 -O meta_bg,^resize_inode",
        "ext4 -b 1024 -g 1024 -N 6000 -O meta_bg,^resize_inode,sparse_super2,^64bit",
        "ext4 -b 2048 -g 2048 -N 6000 -O meta_bg,^resize_inode,^sparse_super,^flex_bg",
        "ext4 -b 1024 -O bigalloc,meta_bg,^resize_inode -C 16384",
        "ext4 -b 4096 -I 1024 -N 40000 -O ea_inode,large_dir",
        "ext3",
        "xfs -b size=1024 -d agcount=3",
        "xfs -i size=2048,sparse=0 -s size=4096",
    ];
    for mkfs in layouts {
        let Some(host) = Host::new(mkfs, "defaults", Scan, 1) else { return };
        let settle = "xfs_freeze -f $M; xfs_freeze -u $M";
        host.scratch.rig.run(&format!("cd $M; seq 500 | xargs mkdir; seq 500 | sed 's,.*,&/a &/b &/c &/d &/e &/f,' | xargs touch; {settle}"));
        let mut job = host.job();
        let changed = host.scratch.rig.run(&format!("cd $M; chmod 600 */[ae]; stat -c %i */[ae]; {settle}"));
        wait_a_tick();
        assert_eq!(
            by(Scan, job.back_up()),
            Inodes::from_iter(changed.lines().map(|it| it.parse::<u64>().unwrap())),
            "{mkfs}"
        );
    }
}

#[test]
fn what_could_hide_a_change_is_refused() {
    for (mkfs, change, reason) in [
        ("ext4 -O encrypt", "true", "encryption"),
        ("ext4 -I 128", "true", "small inodes"),
        ("ext4", "unmount; debugfs -w -R 'feature FEATURE_C30' image; mount image $M", "doesn't know"),
        (
            "xfs",
            "unmount; xfs_db -x -c 'sb 0' -c 'write -d features_compat 4' image; mount image $M",
            "doesn't know",
        ),
    ] {
        let Some(scratch) = Scratch::new(mkfs, "defaults") else { return };
        scratch.rig.run(change);
        let Some(watcher) = cairn_judge::Watcher::start(&[&scratch.top]) else { return };
        let sources =
            cairn_changes::Sources::new(scratch.rig.work.path(), Duration::ZERO).asking(&watcher.socket);
        let changes = Job::new(&sources, &scratch.top).back_up();
        assert!(
            [Journal, Scan].iter().all(|&it| why_no(it, &changes).to_string().contains(reason)),
            "{mkfs}: {changes}"
        );
    }
}

#[test]
fn no_token_counts_in_another_mount_and_no_source_keeps_one_busy() {
    for (kind, source) in [("ext4", Scan), ("xfs", Scan), ("btrfs", Search)] {
        let Some(scratch) = Scratch::new(kind, "defaults") else { return };
        let watcher = (source == Scan).then(|| cairn_judge::Watcher::start(&[&scratch.top])).flatten();
        let socket = watcher.as_ref().map(|it| it.socket.clone()).unwrap_or_default();
        let mut job = Job::new(
            &cairn_changes::Sources::new(scratch.rig.work.path(), Duration::ZERO).asking(&socket),
            &scratch.top,
        );
        job.back_up();
        let (mut follower, _) = job.begin();
        scratch.rig.run("D=$(findmnt -no SOURCE $M); exec 9<$D; unmount; gone $D; mount $D $M");
        assert_eq!(why_no(Scan, &follower.again()), Why::OtherMount);
        let changes = job.back_up();
        assert_eq!((why_no(source, &changes), changes.found), (Why::OtherMount, None));
        by(if watcher.is_some() { Journal } else { source }, job.back_up());
    }
}

#[test]
fn a_change_between_a_snapshot_and_its_backup_belongs_to_the_next() {
    for (kind, source) in
        [("ext4", Scan), ("ext4", Journal), ("xfs", Scan), ("xfs", Journal), ("btrfs", Search)]
    {
        let Some(host) = Host::new(kind, "defaults", source, 1) else { return };
        let (mut job, origin) = (host.job(), File::open(&host.tree.top).unwrap());
        let early = host.touch("d0/f0");
        let before = host.sources.before_snapshot(origin.as_fd());
        let between = host.touch("d1/f1");
        let snapshot = host.scratch.rig.run(&match kind {
            "btrfs" => "btrfs -q subvolume snapshot -r $M $M/snapshot; echo $M/snapshot/tree".into(),
            _ => format!(
                "xfs_freeze -f $M; cp --sparse=always image copy; xfs_freeze -u $M; mkdir lower
                D=$(losetup --find --show copy); mount -o ro{} $D lower; losetup -d $D; echo $PWD/lower/tree",
                if kind == "xfs" { ",nouuid" } else { "" }
            ),
        });
        let (late, snapshot) = (host.touch("d2/f2"), File::open(snapshot).unwrap());
        // Another job scans the live volume meanwhile.
        host.job();
        let begin = |job: &Job| {
            let snapshot_of = Some((origin.as_fd(), before));
            host.sources.begin(Ask {
                folder: snapshot.as_fd(),
                snapshot_of,
                parent: job.token.as_ref(),
                files: Some(u64::MAX),
            })
        };
        let (mut follower, changes) = begin(&job);
        assert!(Inodes::from([early, between]).is_subset(&by(source, changes)), "{kind}");
        assert!(follower.again().found.unwrap().1.is_empty() && follower.check().is_none());
        job.token = Some(follower.token());
        assert!(by(source, job.back_up()).contains(late), "{kind}");
        assert_eq!(why_no(source, &begin(&job).1), Why::ParentIsNewer);
    }
}

#[test]
fn the_journal_reaches_back_a_settle_time_before_the_parent() {
    let Some(host) = Host::new("ext4", "defaults", Journal, 1) else { return };
    let patient = cairn_changes::Sources::new(host.scratch.rig.work.path(), Duration::from_secs(300));
    let mut job = Job::new(&patient.asking(&host.watcher.as_ref().unwrap().socket), &host.tree.top);
    job.back_up();
    assert_eq!(why_no(Journal, &job.back_up()), Why::LateStart);
}

#[test]
fn a_small_part_of_a_volume_isnt_worth_a_scan() {
    let Some(host) = Host::new("ext4", "defaults", Scan, 1) else { return };
    let why = |folder: &Path, files| {
        let folder = File::open(folder).unwrap();
        why_no(
            Scan,
            &host.sources.begin(Ask { folder: folder.as_fd(), snapshot_of: None, parent: None, files }).1,
        )
    };
    assert_eq!(
        [why(&host.tree.top, None), why(&host.tree.top, Some(1))],
        [Why::TooFewFiles, Why::TooFewFiles]
    );
    assert_eq!([why(&host.scratch.top, None), why(&host.tree.top, Some(50))], [Why::NoParent, Why::NoParent]);
}

#[test]
fn a_frozen_volume_is_followed_without_waiting_for_its_thaw() {
    for (kind, source) in [("ext4", Journal), ("xfs", Journal), ("btrfs", Search)] {
        let Some(mut host) = Host::new(kind, "defaults", source, 1) else { return };
        let (mut job, changed) = (host.job(), host.touch("d0/f0"));
        let (mut follower, _) = job.begin();
        assert!(by(source, while_frozen(&host, || job.back_up())).contains(changed));
        let changed = host.touch("d1/f1");
        assert!(by(source, while_frozen(&host, || follower.again())).contains(changed));
        if source == Journal {
            // A new run of the journal needs its test, which mustn't write to this volume.
            host.watcher().restart();
            let changes = while_frozen(&host, || job.back_up());
            assert_eq!(why_no(Journal, &changes), Why::LateStart);
            assert!(by(Scan, changes).contains(changed));
            by(Journal, job.back_up());
        }
    }
}

#[test]
fn the_test_of_the_journal_leaves_the_volume_alone() {
    for kind in ["ext4", "xfs"] {
        let Some(scratch) = Scratch::new(kind, "defaults") else { return };
        let Some(watcher) = cairn_judge::Watcher::start(&[&scratch.top]) else { return };
        let sources =
            cairn_changes::Sources::new(scratch.rig.work.path(), Duration::ZERO).asking(&watcher.socket);
        let mut job = Job::new(&sources, &scratch.top);
        scratch.rig.run("mount -o remount,ro $M");
        job.back_up();
        scratch.rig.run("mount -o remount,rw $M; touch $M/new");
        assert!(by(Journal, job.back_up()).contains(inode(&scratch.top)), "{kind}");
    }
}

#[test]
fn a_backup_syncs_a_busy_xfs_never_and_an_idle_one_once() {
    let Some(host) = Host::new("xfs", "defaults", Journal, 1) else { return };
    let (top, socket) = (&host.tree.top, &host.watcher.as_ref().unwrap().socket);
    let sources = |seconds| {
        cairn_changes::Sources::new(&host.scratch.rig.work.path().join("state"), Duration::from_secs(seconds))
            .asking(socket)
    };
    let write = |name: &str| {
        let mut file = File::options().append(true).open(top.join(name)).unwrap();
        std::io::Write::write_all(&mut file, &[1; 1 << 20]).map(|()| file).unwrap()
    };
    let is_unwritten =
        |name: &str| host.scratch.rig.run(&format!("filefrag -v $M/tree/{name}")).contains("delalloc");
    let mut job = host.job();
    for is_busy in [false, true] {
        if is_busy {
            // A second pin of the same inode shows the service that the log has been written.
            (0..2).for_each(|_| write("d1/f1").sync_all().unwrap());
            job.sources = sources(3600);
        }
        write("d0/f0");
        let (mut follower, _) = job.begin();
        assert_eq!(is_unwritten("d0/f0"), is_busy);
        // XFS doesn't name this inode a second time.
        for _ in 0..2 {
            wait_a_tick();
            host.scratch.rig.run("chmod +t $M/tree/d0/f0; chmod -t $M/tree/d0/f0");
            write("d2/f2");
            assert!(by(Journal, follower.again()).contains(inode(&top.join("d0/f0"))));
            assert!(is_unwritten("d2/f2"));
        }
    }
}

fn while_frozen(host: &Host, ask: impl FnOnce() -> Changes + Send) -> Changes {
    host.scratch.rig.run("xfs_freeze -f $M");
    let (send, receive) = std::sync::mpsc::channel();
    thread::scope(|scope| {
        scope.spawn(move || send.send(ask()).unwrap());
        let changes = receive.recv_timeout(Duration::from_secs(60));
        host.scratch.rig.run("xfs_freeze -u $M");
        changes.expect("the backup waited for the thaw")
    })
}

#[test]
fn a_reading_of_every_file_is_left_to_the_scan_which_passes_over_atimes() {
    let Some(host) = Host::new("ext4 -N 70000", "strictatime", Journal, 1) else { return };
    let files = Vec::from_iter((0..56_000).map(|number| host.scratch.top.join(format!("lower/{number}"))));
    files.iter().for_each(|file| std::os::unix::fs::symlink("x", file).unwrap());
    let mut job = host.job();
    files.iter().for_each(|file| _ = file.read_link().unwrap());
    let changes = job.back_up();
    assert!([Why::TooManyChanges, Why::Overrun].contains(&why_no(Journal, &changes)), "{changes}");
    assert_eq!(by(Scan, changes), Inodes::new());
}

#[test]
fn an_older_copy_of_the_prints_answers_for_no_later_scan() {
    let Some(host) = Host::new("ext4", "defaults", Scan, 1) else { return };
    let mut job = host.job();
    let older = fs::read(host.table()).unwrap();
    job.back_up();
    fs::write(host.table(), older).unwrap();
    host.touch("d0/f0");
    // This scan gets the number that the first job's token has.
    host.job();
    assert_eq!(why_no(Scan, &job.back_up()), Why::PrintsLost);
}

#[test]
fn a_scan_that_follows_the_journals_answer_is_no_mark_of_that_backup() {
    let Some(mut host) = Host::new("ext4", "defaults", Journal, 1) else { return };
    let (mut job, service) = (host.job(), host.watcher().socket.clone());
    // The first scan's sync has written the new files, which the journal shows.
    job.back_up();
    let relay = host.scratch.rig.work.path().join("relay");
    let listener = UnixListener::bind(&relay).unwrap();
    job.sources = host.sources.clone().asking(&relay);
    let pass_on = || {
        let (mut backup, mut service) =
            (listener.accept().unwrap().0, UnixStream::connect(&service).unwrap());
        std::io::copy(&mut backup, &mut service).unwrap();
        service.shutdown(std::net::Shutdown::Write).unwrap();
        std::io::copy(&mut service, &mut backup).unwrap();
        // The backup waits for the end of the answer until this is dropped.
        backup
    };
    let changed = thread::scope(|scope| {
        let backup = scope.spawn(|| job.back_up());
        drop(pass_on());
        let (answer, changed) = (pass_on(), host.touch("d0/f0"));
        host.job();
        drop(answer);
        assert!(!by(Journal, backup.join().unwrap()).contains(changed));
        changed
    });
    drop(listener);
    assert!(by(Scan, job.back_up()).contains(changed));
}

#[test]
fn the_marks_of_another_subvolume_count_for_nothing() {
    let Some(host) = Host::new("btrfs", "defaults", Search, 1) else { return };
    let job = host.job();
    host.scratch.rig.run("btrfs -q subvolume create $M/other; btrfs -q subvolume snapshot -r $M $M/snapshot");
    let [origin, other, snapshot] =
        ["", "other", "snapshot"].map(|name| File::open(host.scratch.top.join(name)).unwrap());
    let snapshot_of = Some((origin.as_fd(), host.sources.before_snapshot(other.as_fd())));
    let ask = Ask { folder: snapshot.as_fd(), snapshot_of, parent: job.token.as_ref(), files: None };
    let (follower, changes) = host.sources.begin(ask);
    assert_eq!((changes.found, follower.token()), (None, Default::default()));
}
