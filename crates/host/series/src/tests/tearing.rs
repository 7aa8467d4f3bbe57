//! The last sound copy of a torn or unreadable file stays, also in a job whose every snapshot has some other flaw.

use super::*;

/// Backs up these files, of which some are `torn`, and says which backups are left then.
fn night(host: &mut Host, job: &Job, files: &[&str], torn: &[&str]) -> Vec<u64> {
    let files = files.iter().map(|path| (path.into(), 1000)).collect();
    let torn = torn.iter().map(PathBuf::from).collect();
    host.now.0 += DAY_MS;
    host.back_up(job, &Found { files, torn, flawed_files: 1, ..Found::default() });
    host.left_by_keep_last()
}

#[test]
fn each_torn_file_keeps_its_last_sound_copy_until_it_is_sound_again() {
    let (mut host, job, both) = (Host::at(Level::NEWEST), job("/srv"), ["/srv/a", "/srv/b"]);
    let course: [(&[&str], &[u64]); 6] = [
        (&[], &[1]),
        (&both[..1], &[1, 2]),
        (&both, &[1, 2, 3]),
        (&both, &[1, 2, 4]),
        (&both[1..], &[2, 5]),
        (&[], &[6]),
    ];
    for (torn, left) in course {
        assert_eq!(night(&mut host, &job, &both, torn), left);
    }
}

#[test]
fn a_file_that_was_never_sound_or_whose_flaw_was_accepted_keeps_nothing() {
    let (mut host, job, both) = (Host::at(Level::NEWEST), job("/srv"), ["/srv/a", "/srv/b"]);
    night(&mut host, &job, &both[..1], &[]);
    (2..4).for_each(|number| assert_eq!(night(&mut host, &job, &both, &both[1..]), [number]));
    assert_eq!(night(&mut host, &job, &both, &both), [3, 4]);
    assert_eq!(night(&mut host, &Job { accepted: vec!["/srv/a".into()], ..job.clone() }, &both, &both), [5]);
    assert_eq!(night(&mut host, &job, &both, &both), [6]);
}

#[test]
fn a_night_without_the_file_does_not_end_the_sound_copy() {
    let (mut host, job, both) = (Host::at(Level::NEWEST), job("/srv"), ["/srv/a", "/srv/b"]);
    night(&mut host, &job, &both, &[]);
    night(&mut host, &job, &both, &both[1..]);
    host.back_up(
        &job,
        &Found { unreadable: vec![both[1].into()], flawed_files: 1, ..found(&[(both[0], 1000)]) },
    );
    assert_eq!(night(&mut host, &job, &both, &both[1..]), [1, 4]);
}

#[test]
fn a_file_that_comes_back_torn_from_a_loss_keeps_its_last_sound_copy() {
    let both = ["/srv/a", "/srv/d/b"];
    for (torn_nights, unreadable) in [(0, "/srv/d/b"), (0, "/srv/d"), (1, "/srv/d"), (3, "/srv/d")] {
        let (mut host, job) = (Host::at(Level::NEWEST), job("/srv"));
        night(&mut host, &job, &both, &[]);
        (0..torn_nights).for_each(|_| drop(night(&mut host, &job, &both, &both[1..])));
        for _ in 0..2 {
            let bad =
                Found { unreadable: vec![unreadable.into()], flawed_files: 1, ..found(&[(both[0], 1000)]) };
            host.back_up(&job, &bad);
            host.left_by_keep_last();
        }
        night(&mut host, &job, &both, &both[1..]);
        assert_eq!(night(&mut host, &job, &both, &both[1..]), [1, torn_nights + 5], "{unreadable}");
    }
}

#[test]
fn more_torn_files_than_a_record_follows_keep_their_sound_copies_too() {
    let names = Vec::from_iter((0..1200).map(|number| format!("/srv/{number}")));
    let (mut host, job, all) =
        (Host::at(Level::NEWEST), job("/srv"), Vec::from_iter(names.iter().map(|it| &**it)));
    night(&mut host, &job, &all, &all[..1000]);
    night(&mut host, &job, &all, &all[..1000]);
    (3..6).for_each(|_| assert!(night(&mut host, &job, &all, &all).contains(&2)));
    (0..2).for_each(|_| assert!(night(&mut host, &job, &all, &all[1199..]).contains(&2)));
}

#[test]
fn a_file_that_is_new_among_too_many_torn_ones_keeps_its_sound_copy() {
    let names = Vec::from_iter((1000..2200).map(|number| format!("/srv/{number}")));
    let (mut host, job, all) =
        (Host::at(Level::NEWEST), job("/srv"), Vec::from_iter(names.iter().map(|it| &**it)));
    night(&mut host, &job, &all[..1199], &[]);
    night(&mut host, &job, &all, &all[..1199]);
    assert!(night(&mut host, &job, &all, &all).contains(&2));
}

/// A night on which these files are sound or torn, and these paths can't be read.
fn flawed(sound: &[String], torn: &[String], unreadable: &[String]) -> Found {
    let [torn_paths, unreadable] =
        [torn, unreadable].map(|all| Vec::from_iter(all.iter().map(PathBuf::from)));
    let files = sound.iter().chain(torn).map(|path| (path.into(), 1000)).collect();
    let flawed_files = (torn.len() + unreadable.len()) as u64;
    Found { files, torn: torn_paths, unreadable, flawed_files, ..Found::default() }
}

fn names(folder: &str, count: usize) -> Vec<String> {
    (0..count).map(|number| format!("{folder}/{number:04}")).collect()
}

/// The checker knows only which night last had each file sound. A file that is deleted is owed nothing, but one that has gone with
/// a whole named path is.
fn play(seed: u64, crowd: usize) {
    let (mut rng, mut host, job) = (fastrand::Rng::with_seed(seed), Host::at(Level::NEWEST), job("/a /b"));
    host.named_flaws = [0, 2, 100][rng.usize(..3)];
    let folders = ["/a", "/a/d", "/a/d/e", "/a/f", "/b", "/b/d"];
    // The files of a group fare alike.
    let mut groups =
        Vec::from_iter(folders.iter().flat_map(|folder| names(folder, 2)).map(|file| vec![file]));
    groups.extend([names("/a/d/e/crowd", crowd), names("/b/crowd", crowd)]);
    let (mut states, mut folder_states) = (vec![0; groups.len()], [0; 6]);
    let mut last_sound = vec![None; groups.len()];
    let calm = rng.u32(2..6);
    for night in 1..=if crowd > 0 { 16 } else { 30 } {
        states.iter_mut().for_each(|state| *state = if rng.u32(..calm) == 0 { rng.u32(..8) } else { *state });
        folder_states.iter_mut().for_each(|state| *state = if rng.bool() { rng.u32(..8) } else { *state });
        let is_gone = |folder: &str, state: u32| state == 6 && folder.len() == 2;
        let hidden_by = |path: &str| {
            let above =
                folders.iter().zip(folder_states).filter(|(folder, _)| Path::new(path).starts_with(folder));
            above.into_iter().find(|&(folder, state)| state == 7 || is_gone(folder, state))
        };
        let (mut sound, mut torn) = (Vec::new(), Vec::new());
        // No snapshot is flawless, so the rules alone keep nothing.
        let mut unreadable = vec!["/lock".to_owned()];
        for folder in folders {
            unreadable.extend((hidden_by(folder) == Some((&folder, 7))).then(|| folder.into()));
            sound.extend(hidden_by(folder).is_none().then(|| format!("{folder}/steady")));
        }
        let mut owed = Vec::new();
        for ((files, state), last) in groups.iter().zip(&states).zip(&mut last_sound) {
            let Some(first) = files.first() else { continue };
            match state {
                _ if hidden_by(first).is_some() => {}
                0..3 => {
                    sound.extend_from_slice(files);
                    *last = Some(night);
                }
                3..5 => torn.extend_from_slice(files),
                5..7 => unreadable.extend_from_slice(files),
                _ => *last = None,
            }
            owed.extend(last.map(|last| (first, last)));
        }
        host.now.0 += DAY_MS;
        host.back_up(&job, &flawed(&sound, &torn, &unreadable));
        // Each loss also keeps a history, which would hide a note that is missing.
        let newest = host.listed.last().unwrap().0.public().comparison.unwrap();
        let held = Vec::from_iter(newest.holds.iter().filter_map(|hold| host.get(hold.snapshot)));
        let of_held =
            held.iter().flat_map(|it| [it.public().comparison.unwrap().spared, vec![it.id]].concat());
        let named = newest.spared.iter().copied().chain(of_held).filter_map(|id| host.get(id));
        let named = Vec::from_iter(named.map(|it| it.record.writer.0).chain([night]));
        let left = host.left_by_keep_last();
        for (file, last) in owed {
            assert!(
                named.contains(&last) && left.contains(&last),
                "seed {seed}, night {night}: {file} of {last}"
            );
        }
    }
    let all = [groups.concat(), folders.map(|folder| format!("{folder}/steady")).into()].concat();
    // Among over a thousand missing files, `/lock` may have had no note. It then shares their candidates, but adds none.
    if crowd > 0 {
        let mut spared_next = || {
            host.back_up(&job, &flawed(&all, &[], &["/lock".into()]));
            host.listed.last().unwrap().0.public().comparison.unwrap().spared
        };
        let (first, second) = (spared_next(), spared_next());
        assert!(second.iter().all(|id| first.contains(id)), "seed {seed}: {first:?} grew to {second:?}");
    }
    let job = Job { accepted: Vec::from_iter((crowd > 0).then(|| "/lock".into())), ..job };
    host.back_up(&job, &flawed(&all, &[], &["/lock".into()]));
    assert_eq!(host.listed.last().unwrap().0.public().comparison.unwrap().spared, [], "seed {seed}");
}

#[test]
fn over_random_nights_each_flawed_files_last_sound_copy_stays() {
    let seeds = std::env::var("CAIRN_SEEDS").map_or(100, |count| count.parse().expect("a number"));
    (0..seeds).for_each(|seed| play(seed, 0));
}

#[test]
fn so_it_does_among_more_flawed_files_than_a_record_follows() {
    let seeds = std::env::var("CAIRN_SEEDS").map_or(60, |count| count.parse().expect("a number"));
    (0..seeds / 10).for_each(|seed| play(seed, 1100));
}

#[test]
fn thousands_of_files_that_are_flawed_every_night_keep_no_pile_of_snapshots() {
    let (few, many) = (names("/srv/few", 8), names("/srv/many", 1500));
    let long = names(&format!("/srv{}", format!("/{:0200}", 0).repeat(20)), 4200);
    for (always_torn, unreadable, tears_others) in
        [(&[][..], &many[..], true), (&many, &[], false), (&[], &long, false)]
    {
        let (mut host, job) = (Host::at(Level::NEWEST), job("/srv"));
        for night in 0..few.len() {
            let mut sound = few.clone();
            let torn = Vec::from_iter(tears_others.then(|| sound.remove(night)));
            host.now.0 += DAY_MS;
            host.back_up(&job, &flawed(&sound, &[&torn, always_torn].concat(), unreadable));
            let left = host.left_by_keep_last();
            assert!(left.len() <= 2, "{left:?}");
        }
    }
}

#[test]
fn flawed_records_without_notes_stay_until_a_flawless_one_follows() {
    let (mut host, job, both) = (Host::at(Level::NEWEST), job("/srv"), ["/srv/a", "/srv/b"]);
    host.level = Level::FIFTH;
    host.named_flaws = 2;
    for torn in [&[][..], &both[..1], &both[..1]] {
        night(&mut host, &job, &both, torn);
    }
    host.level = Level::NEWEST;
    night(&mut host, &job, &both, &both[..1]);
    assert_eq!(night(&mut host, &job, &both, &both[..1]), [1, 2, 3, 5]);
    host.back_up(&job, &found(&both.map(|path| (path, 1000))));
    assert_eq!(host.left_by_keep_last(), [6]);
}

#[test]
fn a_sound_copy_that_only_an_overlapping_run_has_stays() {
    let (mut host, job, all) = (Host::at(Level::NEWEST), job("/srv"), ["/srv/a", "/srv/log", "/srv/new"]);
    night(&mut host, &job, &all[..2], &all[1..2]);
    host.back_up(&job, &flawed(&[all[0].into(), all[2].into()], &[all[1].into()], &[]));
    let slow = host.listed.pop().unwrap();
    host.back_up(&job, &flawed(&[all[0].into()], &[all[1].into(), all[2].into()], &[]));
    host.listed.insert(1, slow);
    (0..2).for_each(|_| assert!(night(&mut host, &job, &all, &all[1..]).contains(&2)));
    assert!(!night(&mut host, &job, &all, &all[1..2]).contains(&2));
}
