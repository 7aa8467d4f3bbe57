//! Seeded runs of nights, with random changes, stops, crashes and damage. Every snapshot is compared with its source.

use std::{
    io::Write,
    os::unix::fs::{FileExt, PermissionsExt},
    panic::{AssertUnwindSafe, catch_unwind},
};

use fastrand::Rng;

use super::{moving::seeds, rig::Rig, *};

const NIGHTS: usize = 12;
const KINDS_OF_CHANGE: usize = 11;
/// The first kinds leave every name as it is.
const KINDS_OF_WRITE: usize = 3;

struct Tree {
    top: PathBuf,
    rng: Rng,
    names: u64,
}

impl Tree {
    fn plant(top: &Path, seed: u64) -> Self {
        let mut tree = Self { top: top.into(), rng: Rng::with_seed(seed), names: 0 };
        for _ in 0..40 {
            fs::create_dir(tree.new_path(&tree.list().0)).unwrap();
        }
        // One folder takes the scout several rounds, and all of them several batches.
        let (folders, crowded) = (tree.list().0, [top.to_owned()]);
        (0..900).for_each(|number| tree.add_file(if number % 2 == 0 { &folders } else { &crowded }));
        tree
    }

    /// The folders, `top` first, and the files.
    fn list(&self) -> (Vec<PathBuf>, Vec<PathBuf>) {
        let (mut folders, mut files, mut next) = (vec![self.top.clone()], Vec::new(), 0);
        while let Some(folder) = folders.get(next) {
            let mut entries = Vec::from_iter(fs::read_dir(folder).unwrap().map(Result::unwrap));
            entries.sort_by_key(fs::DirEntry::file_name);
            for entry in entries {
                if entry.file_type().unwrap().is_dir() { &mut folders } else { &mut files }
                    .push(entry.path());
            }
            next += 1;
        }
        (folders, files)
    }

    fn new_path(&mut self, folders: &[PathBuf]) -> PathBuf {
        self.names += 1;
        folders[self.rng.usize(..folders.len())].join(format!("{}-{}", self.rng.u8(..), self.names))
    }

    fn add_file(&mut self, folders: &[PathBuf]) {
        let len =
            if self.rng.u8(..150) == 0 { self.rng.usize(200_000..700_000) } else { self.rng.usize(9..3000) };
        fs::write(self.new_path(folders), noise(self.rng.u64(..), len)).unwrap();
    }

    /// Returns the file that it chose.
    fn change(&mut self, kind: usize) -> PathBuf {
        let (folders, files) = self.list();
        let [file, other] = [(); 2].map(|()| &files[self.rng.usize(..files.len())]);
        let (folder, to) = (&folders[self.rng.usize(1..folders.len())], self.new_path(&folders));
        let (mut open, bytes) =
            (fs::File::options().write(true).open(file).unwrap(), noise(self.rng.u64(..), 8));
        let before = open.metadata().unwrap();
        let write_at = |offset| open.write_all_at(&bytes, offset);
        match kind {
            0 => write_at(self.rng.u64(..=before.len() - 8))
                .and_then(|()| open.set_modified(before.modified()?)),
            1 => write_at(before.len()),
            2 => open.write_all(&bytes).and_then(|()| open.set_len(8.max(before.len() / 2))),
            3 => fs::write(to, noise(self.rng.u64(..), 2000)),
            4 => fs::remove_file(file),
            5 => fs::rename(file, to),
            6 => fs::rename(file, other),
            7 => fs::hard_link(file, to),
            8 => fs::rename(folder, if to.starts_with(folder) { self.new_path(&folders[..1]) } else { to }),
            9 => fs::set_permissions(
                folder,
                PermissionsExt::from_mode(folder.metadata().unwrap().mode() ^ 0o055),
            ),
            _ => fs::create_dir(to),
        }
        .unwrap();
        file.clone()
    }

    fn change_some(&mut self) {
        for _ in 0..self.rng.usize(..30) {
            let kind = self.rng.usize(..KINDS_OF_CHANGE);
            self.change(kind);
        }
    }
}

/// Files are written to while the backup runs. Each must be saved as it was at some time in between, or be named.
fn back_up_busy(host: &mut Host, tree: &Arc<Mutex<Tree>>) {
    let state = |path: &Path| (path.metadata().unwrap().ino(), fs::read(path).unwrap());
    let files = tree.lock().list().1;
    let states = Arc::new(Mutex::new(Vec::from_iter(files.iter().map(|path| state(path)))));
    let (busy, had, mut opened) = (tree.clone(), states.clone(), 0);
    host.on_open = Some(Box::new(move || {
        opened += 1;
        if opened % 8 == 0 && opened < 1000 {
            had.lock().push(state(&busy.lock().change(opened / 8 % 2)));
        }
    }));
    let flaws = host.back_up().flaws;
    let saved = host.saved();
    for path in files {
        let entry = &saved[path.strip_prefix(host.source.path()).unwrap()];
        let is_named = flaws.iter().any(|flaw| flaw.starts_with(&format!("{}: changed", file_name(&path))));
        assert!(is_named || states.lock().contains(&(state(&path).0, host.content(entry))), "{path:?}");
    }
}

/// Cuts one of the cache's files short, or flips a bit in it.
fn damage_cache(host: &Host, rng: &mut Rng) {
    let mut paths =
        Vec::from_iter(fs::read_dir(host.cache.path()).unwrap().map(|entry| entry.unwrap().path()));
    paths.sort();
    let Some(path) = rng.choice(paths) else { return };
    let Some(mut bytes) = fs::read(&path).ok().filter(|bytes| !bytes.is_empty()) else { return };
    let at = rng.usize(..bytes.len());
    if rng.bool() {
        bytes.truncate(at)
    } else {
        bytes[at] ^= 4
    }
    fs::write(path, bytes).unwrap();
}

#[test]
fn every_snapshot_equals_its_source_whatever_came_before() {
    for seed in seeds() {
        eprintln!("CAIRN_SEED={seed}");
        let (mut host, mut rng) = (Host::open_to_all(), Rng::with_seed(seed));
        let tree = Arc::new(Mutex::new(Tree::plant(host.source.path(), seed)));
        for night in 0..NIGHTS {
            host.always_scouts = rng.u8(..4) > 0;
            match (night + seed as usize) % 6 {
                0 => resuming::stop_after(&mut host, rng.u64(..3000)),
                // No volume is known from before, as after a crash.
                1 => host.uptime.clear(),
                2 => damage_cache(&host, &mut rng),
                3 => back_up_busy(&mut host, &tree),
                4 => {
                    host.uptime.clear();
                    back_up_busy(&mut host, &tree);
                }
                _ => {}
            }
            tree.lock().change_some();
            let outcome = host.back_up();
            host.assert_saved();
            let sizes =
                Vec::from_iter(tree.lock().list().1.iter().map(|path| path.metadata().unwrap().len()));
            assert_eq!((outcome.flaws, outcome.totals), (vec![], (sizes.len() as u64, sizes.iter().sum())));
            tree.lock().change_some();
        }
    }
}

#[test]
fn the_comparison_catches_a_missed_change_of_every_kind() {
    let mut host = Host { always_scouts: true, ..Host::new() };
    let mut tree = Tree::plant(host.source.path(), 1);
    for kind in 0..KINDS_OF_CHANGE {
        host.back_up();
        host.assert_saved();
        tree.change(kind);
        assert!(catch_unwind(AssertUnwindSafe(|| host.assert_saved())).is_err(), "{kind}");
    }
}

/// A crash can keep an overwrite and lose its ctime. Trusting the timestamps then is the planted miss.
#[test]
fn an_overwrite_that_a_crash_hid_is_found_by_the_scout_unless_timestamps_are_trusted() {
    let Some(mut rig) = Rig::with("mkfs.ext4 debugfs") else { return };
    rig.run("mkfs.ext4 -b 4096 image 64M; mount image $M; rmdir $M/lost+found");
    Tree::plant(rig.host.source.path(), 1);
    rig.host.write("table", noise(1, 5000));
    rig.host.always_scouts = true;
    rig.host.back_up();
    rig.run("unmount; debugfs -w -R 'zap_block -f table -p 7 0' image; mount image $M");
    let (parent, uptime, device) =
        (rig.host.parent, rig.host.uptime.clone(), rig.host.path("").metadata().unwrap().dev());
    rig.host.trust = Some(Trust::new(vec![device], &uptime));
    rig.host.back_up();
    assert!(catch_unwind(AssertUnwindSafe(|| rig.host.assert_saved())).is_err());
    (rig.host.parent, rig.host.uptime) = (parent, uptime);
    rig.host.back_up();
    rig.host.assert_saved();
}

#[test]
fn the_scout_reads_each_changed_file_once_and_builds_the_tree_that_the_walk_would() {
    let mut host = Host::open_to_all();
    let mut tree = Tree::plant(host.source.path(), 2);
    for _ in 0..3 {
        (0..40).for_each(|kind| drop(tree.change(kind % KINDS_OF_WRITE)));
        // In the tick of its last change, a file gets no stamp.
        next_tick();
        let before = (host.parent, host.uptime.clone());
        let [alone, scouted] = [false, true].map(|always_scouts| {
            // Patches depend on what the cache holds.
            (host.always_scouts, host.base_cache_bytes, (host.parent, host.uptime)) =
                (always_scouts, 0, before.clone());
            let read = host.back_up().read;
            (read, Vec::from_iter(host.saved().into_values().filter(|entry| entry.kind.extent().is_some())))
        });
        assert!(alone == scouted && !alone.0.is_empty());
    }
}

#[test]
fn a_file_that_changes_behind_the_scout_is_read_again() {
    let mut host = Host { always_scouts: true, ..Host::new() };
    ["a", "b"].iter().for_each(|name| host.write(name, noise(1, 5000)));
    // The scout leaves an empty file to the walk.
    host.write("0", "");
    next_tick();
    let (file, mut opened) = (fs::File::options().write(true).open(host.path("a")).unwrap(), 0);
    host.on_open = Some(Box::new(move || {
        opened += 1;
        let modified = file.metadata().unwrap().modified().unwrap();
        (opened == 3)
            .then(|| file.write_all_at(b"new", 0).and_then(|()| file.set_modified(modified)).unwrap());
    }));
    assert_eq!(host.back_up().read, ["0", "a", "a", "b"]);
    host.assert_saved();
}

#[test]
fn the_scout_reads_nothing_that_is_excluded() {
    let mut host = Host { always_scouts: true, ..Host::new() };
    ["kept", "a.tmp", "b.tmp/file", "cache/file"].iter().for_each(|name| host.write(name, noise(1, 500)));
    host.write("cache/CACHEDIR.TAG", "Signature: 8a477f597d28d172789f06886806bc55");
    next_tick();
    let filter = Filter {
        patterns: Patterns::new(&["*.tmp".into()], &[""; 0]).unwrap(),
        skip_caches: true,
        ..Filter::default()
    };
    assert_eq!(host.back_up_only(&[""], filter).read, ["CACHEDIR.TAG", "kept"]);
}

#[test]
fn the_scout_comes_to_every_folder_though_it_holds_only_a_few() {
    const FILES: usize = 250;
    let mut host = Host::new();
    let folders = Vec::from_iter((0..2000).map(|number| format!("{}/{}/{number}", number % 3, number % 700)));
    folders.iter().for_each(|folder| fs::create_dir_all(host.path(folder)).unwrap());
    let names = Vec::from_iter(folders.iter().step_by(8).map(|folder| format!("{folder}/file")));
    names.iter().for_each(|name| host.write(name, noise(1, 300)));
    let (paths, mut opened) = (Vec::from_iter(names.iter().map(|name| host.path(name))), 0);
    // This voids what the scout has read, so the walk opens each file again, unless it has been there already.
    host.on_open = Some(Box::new(move || {
        opened += 1;
        paths.iter().filter(|_| opened == FILES).for_each(|path| fs::write(path, noise(2, 400)).unwrap());
    }));
    host.always_scouts = true;
    assert_eq!(host.back_up().read.len(), 2 * FILES);
    host.assert_saved();
}
