//! Trees whose names move while they are backed up.

use std::{collections::BTreeSet, io::Write, sync::atomic::AtomicBool, thread};

use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::{rig::Rig, *};

/// Has the next backup make these renames when it opens its first file.
fn renaming(host: &mut Host, renames: &'static [(&'static str, &'static str)]) {
    let (source, mut renames) = (host.source.path().to_owned(), renames.iter());
    host.on_open = Some(Box::new(move || {
        renames.by_ref().for_each(|(from, to)| fs::rename(source.join(from), source.join(to)).unwrap())
    }));
}

/// The file at the top is read first, after the top was listed and before any folder is.
fn host_with(names: &[&str]) -> Host {
    let host = Host::new();
    names.iter().chain(&["0"]).for_each(|name| host.write(name, name));
    host
}

#[test]
fn a_folder_that_is_renamed_before_its_turn_is_saved_under_its_new_name() {
    let mut host = host_with(&["work/thesis"]);
    renaming(&mut host, &[("work", "old-work")]);
    assert_eq!(host.back_up().flaws, [""; 0]);
    host.assert_saved();
}

#[test]
fn a_file_that_moves_into_a_folder_that_was_saved_is_found_there_with_or_without_a_cache() {
    for has_cache in [true, false] {
        let mut host = host_with(&["new/mail"]);
        // Their listings are more than a pass with a cache keeps in memory.
        (0..9000).for_each(|number| host.write(&format!("rest/{number}"), noise(number, 250)));
        if !has_cache {
            fs::remove_dir(host.cache.path()).unwrap();
        }
        renaming(&mut host, &[("new/mail", "mail")]);
        let outcome = host.back_up();
        assert_eq!((outcome.flaws.len(), outcome.read.len(), outcome.fetches), (0, 9002, 0));
        host.assert_saved();
    }
}

#[test]
fn a_file_that_moves_ahead_of_the_walk_is_saved_once() {
    let mut host = host_with(&["cur/other"]);
    renaming(&mut host, &[("0", "cur/0")]);
    assert_eq!(host.back_up().flaws, [""; 0]);
    host.assert_saved();
}

#[test]
fn an_unreadable_name_is_reported_once_however_many_looks_meet_it() {
    let mut host = host_with(&["d/a"]);
    renaming(&mut host, &[("d/a", "d/b")]);
    assert_eq!(host.back_up_only(&["", "d/missing"], Filter::default()).flaws.len(), 1);
}

#[test]
fn a_folder_that_is_renamed_each_time_it_is_read_is_named() {
    let mut host = host_with(&["1/file"]);
    let (source, mut numbers) = (host.source.path().to_owned(), 1..);
    host.on_open = Some(Box::new(move || {
        let number = numbers.next().unwrap();
        fs::rename(source.join(number.to_string()), source.join((number + 1).to_string())).unwrap();
    }));
    let flaws = host.back_up().flaws;
    assert!(!flaws.is_empty() && flaws.iter().all(|flaw| flaw.contains("kept being renamed")), "{flaws:?}");
}

/// An overlay gives the file a new time of birth as it is written.
#[test]
fn an_old_file_that_is_written_and_renamed_over_a_saved_one_is_saved_on_an_overlay() {
    let Some(mut rig) = Rig::with("mkfs.ext4") else { return };
    rig.run(
        "truncate -s 50M image; mkfs.ext4 image; mkdir lower; mount image lower; cd lower
        mkdir base base/later upper work; touch base/0; echo old >base/later/file
        mount -t overlay -o lowerdir=base,upperdir=upper,workdir=work x $M",
    );
    let mut paths = Some([rig.host.path("later/file"), rig.host.path("0")]);
    rig.host.on_open = Some(Box::new(move || {
        let Some([from, to]) = paths.take() else { return };
        // Files are stamped by a clock that lags by a tick.
        next_tick();
        fs::File::options().append(true).open(&from).unwrap().write_all(b"more").unwrap();
        fs::rename(from, to).unwrap();
    }));
    assert_eq!(rig.host.back_up().flaws, [""; 0]);
    rig.host.assert_saved();
}

/// Runs `work` while another thread calls `change` again and again.
pub fn while_repeating<T>(mut change: impl FnMut() + Send, work: impl FnOnce() -> T) -> T {
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                change();
            }
        });
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        is_done.store(true, Relaxed);
        result.unwrap()
    })
}

struct Dice(blake3::OutputReader);

impl Dice {
    fn new(seed: u64) -> Self {
        Self(blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof())
    }

    fn below(&mut self, limit: usize) -> usize {
        let mut bytes = [0; 4];
        self.0.fill(&mut bytes);
        u32::from_le_bytes(bytes) as usize % limit
    }
}

#[test]
fn a_busy_maildir_is_saved_whole_and_without_a_flaw() {
    const MAILS: usize = 2000;
    let mut host = Host::new();
    let mut names: Vec<_> = (0..MAILS).map(|mail| format!("{}/{mail}", ["cur", "new"][mail % 2])).collect();
    names.iter().enumerate().for_each(|(mail, name)| host.write(name, mail.to_string()));
    let (source, mut dice) = (host.source.path().to_owned(), Dice::new(0));
    let rename = || {
        let mail = dice.below(MAILS);
        let to = format!("{}/{mail}:2,{}", ["cur", "new"][dice.below(2)], dice.below(1000));
        fs::rename(source.join(&names[mail]), source.join(&to)).unwrap();
        names[mail] = to;
        thread::sleep(Duration::from_millis(2));
    };
    while_repeating(rename, || {
        for _ in 0..5 {
            assert_eq!(host.back_up().flaws, [""; 0]);
            let saved: BTreeSet<_> = host.saved().values().map(|entry| host.content(entry)).collect();
            assert_eq!((0..MAILS).find(|mail| !saved.contains(mail.to_string().as_bytes())), None);
        }
    });
}

/// A tree that changes at random, and knows what must be in a snapshot of it.
struct Churn {
    top: PathBuf,
    dice: Dice,
    /// Makes every new name and every content unique.
    count: u64,
    folders: Vec<PathBuf>,
    files: Vec<Tracked>,
    /// One in this many changes moves a folder.
    folder_odds: usize,
    /// How many of the files have existed since the backup began.
    survivors: usize,
}

struct Tracked {
    path: PathBuf,
    /// Its first line.
    mark: String,
    /// If it has existed since the backup began: each name that it, or a folder above it, has had since.
    names: Option<BTreeSet<String>>,
}

/// These always exist, in the folder `fixed`, and are replaced by renames.
const FIXED_NAMES: usize = 20;

impl Churn {
    fn plant(top: &Path, seed: u64) -> Self {
        let (folders, files) = (vec![top.to_owned()], Vec::new());
        let mut churn = Self {
            top: top.into(),
            dice: Dice::new(seed),
            count: 0,
            folders,
            files,
            folder_odds: 1,
            survivors: 0,
        };
        fs::create_dir(top.join("fixed")).unwrap();
        (0..FIXED_NAMES).for_each(|name| fs::write(top.join(format!("fixed/{name}")), "").unwrap());
        (0..25).for_each(|_| churn.add_folder());
        (0..250).for_each(|_| churn.add_file());
        churn
    }

    fn new_path(&mut self) -> PathBuf {
        self.count += 1;
        let folder = self.dice.below(self.folders.len());
        self.folders[folder].join(format!("{}-{}", self.dice.below(100), self.count))
    }

    fn add_folder(&mut self) {
        let path = self.new_path();
        fs::create_dir(&path).unwrap();
        self.folders.push(path);
    }

    fn add_file(&mut self) {
        let (path, mark) = (self.new_path(), self.count.to_string());
        let len = if self.dice.below(100) == 0 { 300_000 } else { self.dice.below(600) };
        fs::write(&path, [mark.as_bytes(), b"\n", &noise(0, len)].concat()).unwrap();
        self.files.push(Tracked { path, mark, names: None });
    }

    fn forget_file(&mut self, file: usize) -> PathBuf {
        let file = self.files.swap_remove(file);
        self.survivors -= usize::from(file.names.is_some());
        file.path
    }

    fn replace_fixed_name(&mut self) {
        let draft = self.top.join("fixed/draft");
        fs::write(&draft, "version").unwrap();
        fs::rename(draft, self.top.join(format!("fixed/{}", self.dice.below(FIXED_NAMES)))).unwrap();
    }

    fn change(&mut self) {
        // Only a fixed name can still be lost then, so those get most changes. Each look saves the other files of its moment,
        // and if they were all new each time, the test would take the square of the number of looks.
        if self.survivors == 0 && self.dice.below(32) > 0 {
            return self.replace_fixed_name();
        }
        let [one, other] = [(); 2].map(|()| self.dice.below(self.files.len()));
        let (from, to) = (self.files[one].path.clone(), self.new_path());
        if self.dice.below(self.folder_odds) == 0 {
            return self.move_folder(to);
        }
        match self.dice.below(20) {
            0..3 => self.add_file(),
            3 if self.folders.len() < 60 => self.add_folder(),
            4 | 5 if self.files.len() > 200 => fs::remove_file(self.forget_file(one)).unwrap(),
            6 if one != other && self.files.len() > 200 => {
                fs::rename(from, &self.files[other].path).unwrap();
                self.note_move(one, self.files[other].path.clone());
                self.forget_file(other);
            }
            7 => {
                let to = self.files[other].path.clone();
                renameat_with(CWD, &from, CWD, &to, RenameFlags::EXCHANGE).unwrap();
                self.note_move(one, to);
                self.note_move(other, from);
            }
            8 => fs::File::options().append(true).open(from).unwrap().write_all(b"more").unwrap(),
            9..13 => self.replace_fixed_name(),
            13 => {
                fs::hard_link(&from, &to).and_then(|()| fs::remove_file(from)).unwrap();
                self.note_move(one, to);
            }
            _ => {
                fs::rename(from, &to).unwrap();
                self.note_move(one, to);
            }
        }
    }

    fn move_folder(&mut self, to: PathBuf) {
        let from = self.folders[1 + self.dice.below(self.folders.len() - 1)].clone();
        if to.starts_with(&from) {
            return;
        }
        match fs::rename(&from, &to) {
            // An overlay may refuse to rename a folder of its lower layer.
            Err(cause) if cause.kind() == std::io::ErrorKind::CrossesDevices => return,
            renamed => renamed.unwrap(),
        }
        let moved = |path: &Path| Some(to.iter().chain(path.strip_prefix(&from).ok()?).collect::<PathBuf>());
        self.folders.iter_mut().for_each(|path| *path = moved(path).unwrap_or(path.clone()));
        for file in 0..self.files.len() {
            moved(&self.files[file].path).into_iter().for_each(|path| self.note_move(file, path));
        }
    }

    fn note_move(&mut self, file: usize, to: PathBuf) {
        let file = &mut self.files[file];
        let names = to.iter().skip(self.top.iter().count() - 1).map(|name| name.to_string_lossy().into());
        file.names.iter_mut().for_each(|known| known.extend(names.clone()));
        file.path = to;
    }

    fn begin_backup(&mut self, folder_odds: usize) {
        (self.folder_odds, self.survivors) = (folder_odds, self.files.len());
        for file in 0..self.files.len() {
            self.files[file].names = Some(BTreeSet::new());
            self.note_move(file, self.files[file].path.clone());
        }
    }

    /// The files that existed throughout, and are neither in the snapshot nor at or below a name with a flaw.
    fn silent_losses(&self, host: &Host, flaws: &[String]) -> Vec<PathBuf> {
        let saved = host.saved();
        let first_line = |entry| host.content(entry).split(|&byte| byte == b'\n').next().map(<[u8]>::to_vec);
        let marks: BTreeSet<_> = saved.values().filter_map(first_line).collect();
        let flawed: BTreeSet<String> =
            flaws.iter().map(|flaw| flaw.split(':').next().unwrap().into()).collect();
        let lost = self.files.iter().filter(|file| {
            !marks.contains(file.mark.as_bytes())
                && file.names.as_ref().is_some_and(|names| names.is_disjoint(&flawed))
        });
        let fixed = (0..FIXED_NAMES).map(|name| PathBuf::from(format!("fixed/{name}")));
        lost.map(|file| file.path.clone()).chain(fixed.filter(|path| !saved.contains_key(path))).collect()
    }
}

/// Set `CAIRN_SEEDS` to run more, or `CAIRN_SEED` for one. A seed fixes the changes; the threads fix their timing.
pub fn seeds() -> std::ops::Range<u64> {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    number("CAIRN_SEED").map_or(0..number("CAIRN_SEEDS").unwrap_or(2), |seed| seed..seed + 1)
}

/// Backs a changing tree up several times. Returns how many of the snapshots had no flaw.
fn churn(host: &mut Host, seed: u64, churn: Churn) -> usize {
    let (churn, mut complete) = (Arc::new(Mutex::new(churn)), 0);
    // The pause between changes, or else a burst each time that a file is opened; and the odds for folders.
    for (pause, folder_odds) in
        [(None, 60), (Some(2000), 1000), (Some(0), 1 << 30), (Some(500), 20), (None, 5)]
    {
        churn.lock().begin_backup(folder_odds);
        let outcome = match pause {
            Some(micros) => {
                let change = || (churn.lock().change(), thread::sleep(Duration::from_micros(micros))).0;
                while_repeating(change, || host.back_up())
            }
            None => {
                let (churn, mut changes) = (churn.clone(), 0..150);
                churn.lock().add_file();
                host.on_open =
                    Some(Box::new(move || changes.by_ref().take(10).for_each(|_| churn.lock().change())));
                host.back_up()
            }
        };
        let losses = churn.lock().silent_losses(host, &outcome.flaws);
        assert!(
            losses.is_empty(),
            "CAIRN_SEED={seed}, {pause:?}: lost {losses:?}; named {:?}",
            outcome.flaws
        );
        let sizes: Vec<_> = host
            .saved()
            .values()
            .filter(|entry| matches!(entry.kind, Kind::File(_)))
            .map(Entry::size)
            .collect();
        assert_eq!(outcome.totals, (sizes.len() as u64, sizes.iter().sum()), "CAIRN_SEED={seed}");
        complete += usize::from(outcome.flaws.is_empty());
        eprintln!("seed {seed}, pause {pause:?}, odds {folder_odds}: {} flaws", outcome.flaws.len());
    }
    assert_eq!(host.back_up().flaws, [""; 0]);
    host.assert_saved();
    complete
}

/// `before` and `after` are scripts that run around the planting of the tree.
fn churn_on(programs: &str, before: &str, after: &str) {
    let run = |seed| {
        let mut rig = Rig::with(programs)?;
        rig.run(before);
        // One seed in two has its looks guided by the volume's changes.
        rig.host.sources.take_if(|_| seed % 2 == 0);
        let tree = Churn::plant(rig.host.source.path(), seed);
        rig.run(after);
        Some(churn(&mut rig.host, seed, tree))
    };
    // Two seeds run at a time, each on a volume of its own.
    let half = |first| seeds().skip(first).step_by(2).map(run).sum::<Option<usize>>();
    let complete: Option<usize> = thread::scope(|scope| {
        [0, 1].map(|first| scope.spawn(move || half(first))).into_iter().map(|it| it.join().unwrap()).sum()
    });
    assert_ne!(complete, Some(0), "naming everything is no way to pass");
}

#[test]
fn whatever_exists_throughout_is_saved_or_named_in_the_temporary_folder() {
    for seed in seeds() {
        let mut host = Host::new();
        let tree = Churn::plant(host.source.path(), seed);
        rig::without_marks(|| churn(&mut host, seed, tree));
    }
}

#[test]
fn whatever_exists_throughout_is_saved_or_named_behind_a_scout() {
    for seed in seeds() {
        let mut host = Host { always_scouts: true, ..Host::new() };
        let tree = Churn::plant(host.source.path(), seed);
        churn(&mut host, seed, tree);
    }
}

#[test]
fn whatever_exists_throughout_is_saved_or_named_on_ext4() {
    churn_on("mkfs.ext4", "truncate -s 1G image; mkfs.ext4 image; mount image $M; rmdir $M/lost+found", ":");
}

#[test]
fn whatever_exists_throughout_is_saved_or_named_on_xfs() {
    churn_on("mkfs.xfs", "truncate -s 1G image; mkfs.xfs image; mount image $M", ":");
}

#[test]
fn whatever_exists_throughout_is_saved_or_named_in_rounds() {
    for seed in seeds() {
        let Some((_watcher, mut rig)) = super::rounds::journaled(["ext4", "xfs"][seed as usize % 2], ":")
        else {
            return;
        };
        let tree = Churn::plant(rig.host.source.path(), seed);
        assert_ne!(churn(&mut rig.host, seed, tree), 0, "naming everything is no way to pass");
    }
}

#[test]
fn whatever_exists_throughout_is_saved_or_named_on_btrfs() {
    churn_on("mkfs.btrfs", "truncate -s 1G image; mkfs.btrfs image; mount image $M", ":");
}

#[test]
fn whatever_exists_throughout_is_saved_or_named_on_an_overlay() {
    let before = "truncate -s 1G image; mkfs.ext4 image; mkdir lower; mount image lower; cd lower
        mkdir base upper work; mount --bind base $M";
    let after = "unmount; cd lower; mount -t overlay -o lowerdir=base,upperdir=upper,workdir=work x $M";
    churn_on("mkfs.ext4", before, after);
}
