//! A backup that visits only what has changed saves what one that reads everything does.

use std::{collections::BTreeSet, os::fd::AsFd, thread};

use cairn_core::{Timestamp, envelope};
use cairn_judge::{Scratch, SecretlyOff, Tree, Watcher};
use cairn_source::{
    stand_ins::Held,
    trust::{Clock, SpotCheck},
};

use super::{
    displacing::{at_each_step, at_step},
    moving::seeds,
    rig::Rig,
    *,
};

const HOUR_MILLISECONDS: u64 = 3_600_000;

/// All that a restore would make of the newest snapshot's folder at `top`.
fn restored(host: &Host, top: &Path) -> BTreeMap<PathBuf, (Entry, blake3::Hash)> {
    let (mut all, mut ahead) = (BTreeMap::new(), vec![(PathBuf::new(), host.entry(top))]);
    while let Some((path, entry)) = ahead.pop() {
        let content = blake3::hash(&host.content(&entry));
        let kind = match entry.kind {
            Kind::Directory(node) => {
                let below = |entry: Entry| (path.join(std::ffi::OsStr::from_bytes(&entry.name)), entry);
                ahead.extend(host.list(node).into_iter().map(below));
                Kind::Symlink(b"a folder".into())
            }
            Kind::File(_) => Kind::File(Content::Inline(Vec::new())),
            other => other,
        };
        all.insert(path, (Entry { kind, stamp: None, ..entry }.with_link_digest(None), content));
    }
    all
}

/// Compares the newest snapshot with what a host without a parent saves of the same path now.
#[track_caller]
pub fn assert_as_full_reading(host: &Host, outcome: &Outcome, top: &Path, filter: Filter, story: &str) {
    let mut reader = Host { sources: None, ..Host::new() };
    let source = Source::files(&[top.into()], filter).unwrap();
    let expected = reader.try_back_up(&source).unwrap();
    let (saved, read) = (restored(host, top), restored(&reader, top));
    let differs = |path: &&PathBuf| saved.get(*path) != read.get(*path);
    let wrong = Vec::from_iter(saved.keys().chain(read.keys()).filter(differs));
    assert!(wrong.is_empty(), "{wrong:?} differ, by {:?}: {story}", outcome.sources);
    assert_eq!((outcome.totals, &outcome.flaws), (expected.totals, &expected.flaws), "{story}");
}

/// What the cluster knows of a job.
#[derive(Clone, Default)]
struct Committed {
    parent: Option<Parent>,
    uptime: Vec<u8>,
    backup: u64,
}

struct Job {
    host: Host,
    excluded: Option<&'static str>,
    history: Vec<Committed>,
}

impl Job {
    fn filter(&self) -> Filter {
        let patterns = Patterns::new(self.excluded.map(String::from).as_slice(), &[""; 0]).unwrap();
        Filter { patterns, ..Filter::default() }
    }

    fn take_up_history(&mut self) {
        let Committed { parent, uptime, backup } = self.history.last().cloned().unwrap_or_default();
        (self.host.parent, self.host.uptime, self.host.parent_backup) = (parent, uptime, backup);
    }

    fn commit(&mut self) {
        let Host { parent, ref uptime, parent_backup: backup, .. } = self.host;
        self.history.push(Committed { parent, uptime: uptime.clone(), backup });
    }

    fn damage_index(&self, random: &mut fastrand::Rng) {
        let files = fs::read_dir(self.host.cache.path()).unwrap().map(|entry| entry.unwrap().path());
        let of_index = Vec::from_iter(files.filter(|path| file_name(path).contains(".names")));
        if let Some(path) = random.choice(of_index) {
            let mut bytes = fs::read(&path).unwrap();
            let at = random.usize(..bytes.len());
            bytes[at] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
}

/// Makes a snapshot of the volume. A copy of its frozen image stands for LVM's.
fn stand_ins(scratch: &Scratch, kind: &str, top: &Path, sources: &Sources) -> StandIns {
    let (origin, clock) = (fs::File::open(&scratch.top).unwrap(), Clock::default());
    let marks = envelope::encode(&sources.before_snapshot(origin.as_fd()));
    let copy = "fsfreeze -f $M; cp --sparse=always image copy; fsfreeze -u $M; mkdir -p lower";
    let point = scratch.rig.run(&match kind {
        "btrfs" => "btrfs -q subvolume snapshot -r $M $M/frozen; echo $M/frozen".into(),
        "xfs" => format!("{copy}; mount -o nouuid copy lower; mount -o remount,ro lower; echo $PWD/lower"),
        _ => format!("{copy}; mount -o ro copy lower; echo $PWD/lower"),
    });
    let folder = Held::beneath(Arc::new(fs::File::open(point).unwrap().into()), Path::new("tree")).unwrap();
    let mut stand_ins = StandIns::default();
    stand_ins.count_as_origin(&folder.path(), top, clock, (None, marks)).unwrap();
    stand_ins.add_own(top, folder, false).unwrap();
    stand_ins
}

fn names_below(top: &Path) -> BTreeSet<PathBuf> {
    let found = cairn_rig::shell(top, "find . -printf '%P\\n'").unwrap();
    found.lines().map(PathBuf::from).chain([PathBuf::new()]).collect()
}

/// Returns the source that each committed backup went by. From the hour `blind_from` on, the journal secretly gets no events.
fn draw_hours(kind: &str, has_journal: bool, seed: u64, blind_from: Option<u64>) -> Option<Vec<String>> {
    let scratch = Scratch::new(kind, "defaults")?;
    let (tree, state) = (scratch.plant(seed), tempfile::tempdir().unwrap());
    let (top, tree) = (tree.top.clone(), Arc::new(Mutex::new(tree)));
    let mut watcher = if has_journal { Some(Watcher::start(&[&scratch.top])?) } else { None };
    let socket = watcher.as_ref().map(|watcher| watcher.socket.clone()).unwrap_or_default();
    let sources = Sources::new(state.path(), Duration::ZERO).asking(&socket);
    let mut jobs = [None, Some("d1")].map(|excluded| {
        let host = Host { sources: Some(sources.clone()), parent_files: Some(1 << 20), ..Host::new() };
        Job { host, excluded, history: Vec::new() }
    });
    let (mut random, mut used, mut story) =
        (fastrand::Rng::with_seed(seed), Vec::new(), format!("CAIRN_SEED={seed}"));
    let change = |tree: &Mutex<Tree>| tree.lock().change_at_random().name;
    let mut _blinds = Vec::new();
    for hour in 0..60 {
        if let Some(watcher) = watcher.as_ref().filter(|_| Some(hour) == blind_from) {
            _blinds = SecretlyOff::all_of(&watcher.instance());
        }
        (0..random.usize(..5)).for_each(|_| story += &format!(", {}", change(&tree)));
        next_tick();
        let (number, event) = (random.usize(..3) / 2, random.usize(..24));
        story += &format!("\njob {number} with event {event}");
        let job = &mut jobs[number];
        match (event, &mut watcher) {
            (0, Some(watcher)) if blind_from.is_none() => watcher.restart(),
            (1, _) if job.history.len() > 1 => drop(job.history.pop()),
            (2, _) => job.damage_index(&mut random),
            (3, _) if number == 1 => job.excluded = random.choice([Some("d1"), Some("n*1"), None]).unwrap(),
            _ => {}
        }
        job.take_up_history();
        let (is_killed, fails_commit, is_busy, is_frozen) =
            (event == 4, event == 5, (4..11).contains(&event), event > 19);
        job.host.store.room = is_killed.then_some(1);
        let instants = Arc::new(Mutex::new(Vec::new()));
        if is_busy {
            let (tree, mut left, instants, top) =
                (tree.clone(), 0..random.usize(1..12), instants.clone(), top.clone());
            at_each_step(&mut job.host, move |_| {
                if !left.is_empty() {
                    left.by_ref().take(3).for_each(|_| _ = change(&tree));
                    instants.lock().push(names_below(&top));
                }
            });
        }
        let is_overlaid =
            (11..13).contains(&event) && top.join("d0").symlink_metadata().is_ok_and(|it| it.is_dir());
        if is_overlaid {
            scratch.rig.run(&format!(
                "cd $M; mkdir u{hour} w{hour}; mount -t overlay x -o lowerdir=tree/d0,upperdir=u{hour},workdir=w{hour} tree/d0
                find tree/d0 -type f -exec chmod +t {{}} + 2>/dev/null || true"
            ));
            next_tick();
        }
        let stand_ins =
            if is_frozen { stand_ins(&scratch, kind, &top, &sources) } else { StandIns::default() };
        let time = |hour: u64| Timestamp((500_000 + hour * 20) * HOUR_MILLISECONDS);
        let trust =
            Trust::new(Vec::new(), &job.host.uptime).checking(SpotCheck::between(time(hour), time(hour + 1)));
        job.host.trust = Some(trust.reading(&stand_ins));
        let outcome = job
            .host
            .try_back_up(&Source::files_from(stand_ins, std::slice::from_ref(&top), job.filter()).unwrap());
        if is_frozen {
            scratch
                .rig
                .run("btrfs -q subvolume delete $M/frozen 2>/dev/null || { umount -l lower; rm copy; }");
        }
        match outcome {
            Err(cause) => assert!(is_killed, "{cause}: {story}"),
            Ok(_) if fails_commit => {}
            Ok(outcome) => {
                job.commit();
                if !is_busy {
                    assert_as_full_reading(&job.host, &outcome, &top, job.filter(), &story);
                } else if outcome.rounds > 0 && outcome.sweeps == 0 && job.excluded.is_none() {
                    instants.lock().push(names_below(&top));
                    assert!(
                        instants.lock().contains(&restored(&job.host, &top).into_keys().collect()),
                        "{story}"
                    );
                }
                used.extend(outcome.sources);
            }
        }
        is_overlaid.then(|| scratch.rig.run("umount -l $M/tree/d0"));
    }
    Some(used)
}

fn draw_hours_on(kind: &str, source: &str) {
    let half = |first| {
        Option::<Vec<_>>::from_iter(
            seeds().skip(first).step_by(2).map(|seed| draw_hours(kind, source == "journal", seed, None)),
        )
    };
    let halves = thread::scope(|scope| {
        [0, 1].map(|first| scope.spawn(move || half(first))).map(|it| it.join().unwrap())
    });
    let used = Vec::from_iter(halves.into_iter().flatten().flatten().flatten());
    assert!(used.iter().filter(|used| *used == source).count() * 2 >= used.len(), "{used:?}");
}

#[test]
fn every_snapshot_equals_a_full_reading_by_ext4s_scan() {
    draw_hours_on("ext4", "scan");
}

#[test]
fn every_snapshot_equals_a_full_reading_by_ext4s_journal() {
    draw_hours_on("ext4", "journal");
}

#[test]
fn every_snapshot_equals_a_full_reading_by_xfs_journal() {
    draw_hours_on("xfs", "journal");
}

#[test]
fn every_snapshot_equals_a_full_reading_by_btrfs_search() {
    draw_hours_on("btrfs", "search");
}

#[test]
fn the_drawn_hours_catch_a_journal_that_misses_changes() {
    match thread::spawn(|| draw_hours("ext4", true, 0, Some(8))).join() {
        Ok(used) => assert_eq!(used, None, "it passed, and wasn't skipped"),
        Err(said) => {
            assert!(said.downcast_ref::<String>().is_some_and(|it| it.contains(r#"differ, by ["journal"]"#)))
        }
    }
}

/// An ext4 with 1,000 files in 100 folders, and what `script` makes.
pub fn planted(script: &str) -> Option<Rig> {
    let rig = Rig::with("mkfs.ext4")?;
    rig.run("truncate -s 64M image; mkfs.ext4 -q image; mount image $M; rmdir $M/lost+found");
    fs::set_permissions(rig.host.path(""), std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
    (0..1000)
        .for_each(|it| rig.host.write(&format!("{}/{}/{}", it / 100, it / 10 % 10, it % 10), noise(it, 300)));
    rig.run(&format!("cd $M; {script}"));
    next_tick();
    Some(rig)
}

/// Runs each script in the source, and then a backup that must go by the scan and visit few names.
fn assert_each_is_followed(rig: &mut Rig, filter: impl Fn() -> Filter, scripts: &[&str]) {
    // The second scan lets go of the inodes that changed in the tick of the first.
    (0..2).for_each(|_| _ = rig.host.back_up_only(&[""], filter()));
    for script in scripts {
        rig.run(&format!("cd $M; {script}"));
        next_tick();
        let outcome = rig.host.back_up_only(&[""], filter());
        assert_as_full_reading(&rig.host, &outcome, &rig.host.path(""), filter(), script);
        assert!(
            outcome.sources.contains(&"scan".into()) && outcome.visited < 200,
            "{script}: {}",
            outcome.visited
        );
    }
}

#[test]
fn only_the_way_to_a_change_is_visited() {
    let Some(mut rig) = planted("ln 1/1/1 8/8/link") else { return };
    (0..2).for_each(|_| _ = rig.host.back_up());
    let on_the_way = rig.host.back_up().visited;
    assert_eq!(on_the_way, rig.host.source.path().iter().count() as u64 - 1);
    change_by(&rig.host.path(""), "echo more >>1/1/1");
    next_tick();
    let outcome = rig.host.back_up();
    assert_eq!((outcome.read.len(), outcome.totals.0), (1, 1001));
    // A file that differs is asked about twice.
    assert_eq!(outcome.visited - on_the_way, 8);
    rig.host.assert_saved();
}

#[test]
fn what_was_left_out_is_saved_once_it_may_be_though_no_folder_has_changed() {
    let tag = "Signature: 8a477f597d28d172789f06886806bc55";
    let plant =
        format!("head -c 9000 /dev/zero >1/1/large; echo {tag} >2/2/CACHEDIR.TAG; echo no >3/3/CACHEDIR.TAG");
    let Some(mut rig) = planted(&plant) else { return };
    let filter = || Filter { most_file_bytes: Some(5000), skip_caches: true, ..Filter::default() };
    let tag = format!("echo {tag} >3/3/CACHEDIR.TAG");
    let scripts =
        [":", "truncate -s 9 1/1/large", "truncate -s 9000 1/1/1", "echo no >2/2/CACHEDIR.TAG", &tag, ":"];
    assert_each_is_followed(&mut rig, filter, &scripts);
}

#[test]
fn mounts_that_come_and_go_are_seen_though_no_inode_has_changed() {
    let Some(mut rig) = planted("") else { return };
    let scripts = [
        "mount -t tmpfs x 1/1; echo one >1/1/file",
        "echo two >1/1/file",
        "umount 1/1",
        "mount --bind 2/2 3/3",
        "echo more >>2/2/2",
        "umount 3/3; mount --bind 4/4 3/3",
        "umount 3/3",
        "mount --bind 5/5/5 6/6/6",
        "echo more >>5/5/5",
        "umount 6/6/6",
    ];
    assert_each_is_followed(&mut rig, Filter::default, &scripts);
}

#[test]
fn nothing_is_kept_of_a_mount_that_is_gone_though_it_showed_the_same_inode_numbers() {
    let Some(mut rig) = planted("mkdir upper work") else { return };
    let overlay = "mount -t overlay x -o lowerdir=1,upperdir=upper,workdir=work 1";
    let filter =
        || Filter { patterns: Patterns::new(&["work".into()], &[""; 0]).unwrap(), ..Filter::default() };
    (0..2).for_each(|_| _ = rig.host.back_up_only(&[""], filter()));
    for script in [&format!("{overlay}; echo other >1/1/1"), "umount 1", ":", "echo more >>1/1/1"] {
        change_by(&rig.host.path(""), script);
        next_tick();
        let outcome = rig.host.back_up_only(&[""], filter());
        assert!(outcome.sources.contains(&"scan".into()));
        assert_as_full_reading(&rig.host, &outcome, &rig.host.path(""), filter(), script);
    }
}

#[test]
fn a_subvolume_is_not_taken_for_the_removed_inode_whose_number_is_its_id() {
    for old in ["mkdir data; echo old >data/file", "echo old >data"] {
        let Some(mut rig) = Rig::with("mkfs.btrfs") else { return };
        rig.run("truncate -s 300M image; mkfs.btrfs -q image; mount image $M");
        let inode = rig.run(&format!("cd $M; btrfs -q subvolume create first; {old}; stat -c %i data"));
        next_tick();
        rig.host.back_up();
        let convert = "rm -r data; btrfs -q subvolume create data; echo new >data/file";
        assert_eq!(rig.run(&format!("cd $M; {convert}; btrfs inspect-internal rootid data")), inode);
        next_tick();
        let outcome = rig.host.back_up();
        assert!(outcome.sources.contains(&"search".into()));
        assert_as_full_reading(&rig.host, &outcome, &rig.host.path(""), Filter::default(), old);
    }
}

#[test]
fn the_subvolumes_of_a_busy_file_system_share_its_commits() {
    let Some(mut rig) = Rig::with("mkfs.btrfs") else { return };
    rig.run("truncate -s 300M image; mkfs.btrfs -q image; mount -o commit=300 image $M; mkdir $M/homes");
    rig.run("cd $M/homes; for it in $(seq 40); do btrfs -q subvolume create $it; echo old >$it/file; done");
    rig.host.back_up_only(&["homes"], Filter::default());
    change_by(&rig.host.path("homes"), "for it in *; do echo new >$it/file; done");
    let generation = |rig: &Rig| -> u64 {
        rig.run("btrfs subvolume find-new $M 99999999 | cut -d' ' -f4").parse().unwrap()
    };
    let (before, log) = (generation(&rig), fs::File::create(rig.host.path("log")).unwrap());
    let (stop, stopped) = std::sync::mpsc::channel::<()>();
    let writer = thread::spawn(move || {
        while stopped.recv_timeout(Duration::from_micros(200)).is_err() {
            std::io::Write::write_all(&mut &log, b"line").unwrap();
        }
    });
    let outcome = rig.host.back_up_only(&["homes"], Filter::default());
    stop.send(()).unwrap();
    writer.join().unwrap();
    let commits = generation(&rig) - before;
    assert!(outcome.sources.iter().filter(|it| *it == "search").count() >= 40 && commits < 20, "{commits}");
    assert_as_full_reading(&rig.host, &outcome, &rig.host.path("homes"), Filter::default(), "");
}

#[test]
fn a_folder_that_has_moved_is_judged_by_the_patterns_of_its_new_place() {
    let Some(mut rig) = planted("") else { return };
    let filter =
        || Filter { patterns: Patterns::new(&["**/shy/*/3".into()], &[""; 0]).unwrap(), ..Filter::default() };
    assert_each_is_followed(
        &mut rig,
        filter,
        &["mv 1 shy", "echo more >>shy/1/1", "mv shy 2/2/bold", "echo more >>2/2/bold/3/3"],
    );
}

#[test]
fn files_below_a_folder_that_was_just_closed_become_private() {
    let Some(mut rig) = planted("head -c 200000 /dev/urandom >1/1/large") else { return };
    let is_private = |host: &Host| host.entry(&host.path("1/1/large")).chunk().unwrap().is_private();
    assert_each_is_followed(&mut rig, Filter::default, &[":"]);
    assert!(!is_private(&rig.host));
    change_by(&rig.host.path(""), "chmod 700 1");
    assert_eq!(rig.host.back_up().sources, ["scan"]);
    assert!(is_private(&rig.host));
}

#[test]
fn a_file_without_a_stamp_is_read_until_it_has_one() {
    let Some(mut rig) = planted("") else { return };
    let settle_time = SettleTime(Duration::from_secs(3600));
    let reads = [settle_time; 3].map(|settle_time| {
        rig.host.settle_time = settle_time;
        let outcome = rig.host.back_up();
        (outcome.sources.concat(), outcome.read.len())
    });
    assert_eq!(reads, ["walk", "scan", "scan"].map(|source| (source.into(), 1000)));
}

#[test]
fn a_file_without_a_stamp_is_still_read_after_a_mount_has_shown_the_same() {
    let Some(mut rig) = planted("mkdir upper work") else { return };
    rig.host.settle_time = SettleTime(Duration::from_secs(3600));
    for script in ["mount -t overlay x -o lowerdir=1,upperdir=upper,workdir=work 1", "umount 1", ":"] {
        change_by(&rig.host.path(""), script);
        assert_eq!(rig.host.back_up().read.len(), 1000, "{script}");
    }
}

#[test]
fn an_old_patch_is_replaced_though_its_file_is_untouched() {
    let Some(mut rig) = planted("head -c 2000000 /dev/urandom >1/1/table") else { return };
    let has_patches = |host: &Host| {
        let file = host.entry(&host.path("1/1/table")).kind.extent().unwrap();
        host.extents(file).iter().any(|region| region.patch.is_some())
    };
    (rig.host.chunk_bytes, rig.host.days) = (16 << 10, Days { today: 20_000, of_parent: 20_000 });
    rig.host.back_up();
    assert_each_is_followed(
        &mut rig,
        Filter::default,
        &["printf row | dd of=1/1/table bs=1 seek=70000 conv=notrunc", ":"],
    );
    for today in 20_050..20_060 {
        assert!(has_patches(&rig.host) || today > 20_053);
        rig.host.days = Days { today, of_parent: today - 1 };
        assert!(rig.host.back_up().visited < 20);
    }
    assert!(!has_patches(&rig.host));
}

#[test]
fn a_parent_that_may_have_lost_data_or_cannot_be_read_is_not_followed() {
    let Some(mut rig) = planted("") else { return };
    assert_each_is_followed(&mut rig, Filter::default, &[":"]);
    let host = &mut rig.host;
    host.parent.as_mut().unwrap().is_whole = false;
    assert_eq!(host.back_up().sources, ["walk"]);

    let listing = host.entry(&host.path("1/1")).chunk().unwrap();
    host.store.chunks.lock().remove(&listing.id);
    fs::remove_file(host.cache.path().join(format!("trees-{}", SourceId(1)))).unwrap();
    change_by(&host.path(""), "echo more >>1/1/1");
    let source = Source::files(&[host.path("")], Filter::default()).unwrap();
    assert!(host.try_back_up(&source).is_err_and(|cause| cause.kind == ErrorKind::Stale));
    assert_eq!(host.back_up().sources, ["walk"]);
    host.assert_saved();
}

#[test]
fn the_search_for_a_file_that_moves_during_the_backup_visits_only_what_has_changed() {
    let Some(mut rig) = planted("") else { return };
    assert_each_is_followed(&mut rig, Filter::default, &[":"]);
    let top = rig.host.path("");
    for how in ["mv 9/9/mail 0/0", "cp 9/9/mail 5/5/5; rm 9/9/mail"] {
        change_by(&top, "rm -f 0/0/mail; date +%N >4/4/bait; date +%N >9/9/mail");
        next_tick();
        at_step(&mut rig.host, 0, &top, how);
        let outcome = rig.host.back_up();
        assert!(outcome.flaws.is_empty() && outcome.visited < 100, "{how}: {}", outcome.visited);
        rig.host.assert_saved();
    }
}

#[test]
fn a_large_parent_gets_no_inventory_for_few_changes_and_a_renamed_file_is_known_all_the_same() {
    let mut host = Host::new();
    (0..9000).for_each(|number| host.write(&format!("{number}/file"), noise(number, 400)));
    next_tick();
    host.back_up();
    change_by(&host.path(""), "mv 1/file 2/moved; head -c 400 /dev/urandom >3/new");
    host.store.offered_data.store(0, Relaxed);
    assert!(!host.back_up().made_inventory);
    assert_eq!(host.store.offered_data.load(Relaxed), 1);
}
