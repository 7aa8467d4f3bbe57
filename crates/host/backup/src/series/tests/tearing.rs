//! The last sound copy of a torn file stays, also in a job whose every snapshot has some other flaw.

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
#[should_panic = "open bug shared-note-lacks-new-file"]
fn a_file_that_is_new_among_too_many_torn_ones_keeps_its_sound_copy() {
    let names = Vec::from_iter((1000..2200).map(|number| format!("/srv/{number}")));
    let (mut host, job, all) =
        (Host::at(Level::NEWEST), job("/srv"), Vec::from_iter(names.iter().map(|it| &**it)));
    night(&mut host, &job, &all[..1199], &[]);
    night(&mut host, &job, &all, &all[..1199]);
    assert!(night(&mut host, &job, &all, &all).contains(&2), "open bug shared-note-lacks-new-file");
}
