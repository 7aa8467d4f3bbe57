//! What counts as a loss, and what is held for it.

use super::*;

impl Host {
    /// Backs up a day later, and keeps the last two. Returns the lost paths, with the snapshots that are held for them.
    fn night(&mut self, job: &Job, found: &Found) -> Vec<(String, u64)> {
        self.now.0 += DAY_MS;
        let losses = self.back_up(job, found).losses;
        self.expire(&Retention::of(Rules { keep_last: 2, ..Rules::default() }));
        let held = |loss: &Loss| self.get(loss.hold.snapshot).expect("it is held").record.writer.0;
        losses.iter().map(|loss| (escape(&loss.path), held(loss))).collect()
    }
}

fn lost(path: &str, night: u64) -> Vec<(String, u64)> {
    vec![(path.into(), night)]
}

fn pairs(paths: &[(&str, &str)]) -> Vec<(PathBuf, PathBuf)> {
    paths.iter().map(|&(one, other)| (one.into(), other.into())).collect()
}

#[test]
fn folders_and_mounts_with_dates_in_their_names_are_judged_apart() {
    let (old, new) = (("/p/2019-07-14/a", 100), ("/p/2020-08-02/a", 100));
    let (mut host, named) = (Host::at(Level::NEWEST), job("/p/2019-07-14 /p/2020-08-02"));
    host.night(&named, &found(&[old, new]));
    assert_eq!(host.night(&named, &found(&[new])), lost("/p/2019-07-14", 1));

    let mut host = Host::at(Level::NEWEST);
    let mounts = vec![("/p/2019-07-14".into(), false), ("/p/2020-08-02".into(), false)];
    host.night(&job("/p"), &Found { mounts: mounts.clone(), ..found(&[old, new]) });
    let losses = host.back_up(&job("/p"), &Found { mounts: mounts[1..].into(), ..found(&[new]) }).losses;
    assert_eq!(
        Vec::from_iter(losses.iter().map(ToString::to_string)),
        ["/p/2019-07-14 is no longer mounted"]
    );
}

#[test]
fn a_path_that_leaves_a_job_is_a_loss_whatever_takes_its_place() {
    for (accepted, expected) in
        [(Vec::new(), lost("/logs/2027-01-05", 1)), (vec!["/logs".into()], Vec::new())]
    {
        let mut host = Host::at(Level::NEWEST);
        let nights = ["/logs/2027-01-05", "/logs/2027-01-06"].map(|folder| {
            let job = Job { accepted: accepted.clone(), ..named(job(folder)) };
            host.night(&job, &found(&[(&format!("{folder}/a"), 100)]))
        });
        assert_eq!(nights, [Vec::new(), expected]);
    }
}

#[test]
fn a_disk_that_leaves_a_job_is_called_unmounted_only_if_it_is() {
    let (etc, mounts) = (("/etc/a", 900), vec![("/disk".into(), false)]);
    for (other_mounts, said) in [
        (vec!["/disk".into()], "/disk/www has lost all its data"),
        (Vec::new(), "/disk is no longer mounted"),
    ] {
        let mut host = Host::at(Level::NEWEST);
        host.night(
            &named(job("/disk/www /etc")),
            &Found { mounts: mounts.clone(), ..found(&[etc, ("/disk/www/a", 100)]) },
        );
        let losses = host.back_up(&named(job("/etc")), &Found { other_mounts, ..found(&[etc]) }).losses;
        assert_eq!(Vec::from_iter(losses.iter().map(ToString::to_string)), [said]);
    }
}

#[test]
fn a_view_passes_only_if_its_origin_was_saved() {
    for (origin, expected) in [(None, lost("/www", 1)), (Some(("/mnt/www/a", 100)), vec![])] {
        let (mut host, rest) =
            (Host::at(Level::NEWEST), Vec::from_iter(origin.into_iter().chain([("/etc/a", 900)])));
        let (mounts, views) = (vec![("/www".into(), true)], pairs(&[("/www", "/mnt/www")]));
        host.night(&job("/"), &Found { mounts, views, ..found(&[&rest[..], &[("/www/a", 100)]].concat()) });
        assert_eq!(host.night(&job("/"), &found(&rest)), expected);
    }
}

#[test]
fn what_a_named_link_leads_to_is_missed_unless_the_link_leads_elsewhere() {
    let (mut host, job) = (Host::at(Level::NEWEST), job("/srv /srv/link"));
    let leading_to = |real: &str| Found {
        links: pairs(&[("/srv/link", real)]),
        ..found(&[("/srv/a", 900), (&format!("{real}/a"), 100)])
    };
    host.night(&job, &leading_to("/mnt/one"));
    assert_eq!(host.night(&job, &leading_to("/mnt/two")), []);
    assert_eq!(host.night(&job, &found(&[("/srv/a", 900)])), lost("/mnt/two", 2));
}

#[test]
fn a_loss_behind_a_link_that_led_nowhere_ends_when_the_link_leads_to_as_much_again() {
    let job = job("/srv /srv/link");
    let leading_to = |real: &str, bytes| Found {
        links: if real == "/srv/link" { Vec::new() } else { pairs(&[("/srv/link", real)]) },
        ..found(&[("/srv/a", 900), (&format!("{real}/a"), bytes)])
    };
    for (nights, place) in [(1, "/new"), (3, "/new"), (2, "/srv/link"), (2, "/old")] {
        for (bytes, left) in [(100, Vec::new()), (1, lost(place, 1))] {
            let mut host = Host::at(Level::NEWEST);
            host.night(&job, &leading_to("/old", 100));
            (0..nights)
                .for_each(|_| assert_eq!(host.night(&job, &found(&[("/srv/a", 900)])), lost("/old", 1)));
            (0..2).for_each(|_| assert_eq!(host.night(&job, &leading_to(place, bytes)), left, "{place}"));
        }
    }
}

#[test]
fn a_file_that_can_no_longer_be_read_holds_its_last_copy_until_it_is_back() {
    let (mut host, job) = (Host::at(Level::NEWEST), job("/srv"));
    let flawed = |unreadable: &[&str], files| Found {
        unreadable: unreadable.iter().map(PathBuf::from).collect(),
        flawed_files: unreadable.len() as u64,
        ..found(files)
    };
    let all = [("/srv/a", 900), ("/srv/b", 1)];
    assert_eq!(host.night(&job, &flawed(&["/srv/lock"], &all)), []);
    for _ in 0..40 {
        assert_eq!(host.night(&job, &flawed(&["/srv/b", "/srv/lock"], &all[..1])), lost("/srv/b", 1));
    }
    assert_eq!(host.night(&job, &flawed(&["/srv/lock"], &all)), []);
}

#[test]
fn a_slow_decline_holds_the_fullest_snapshot_that_is_left() {
    let (mut host, job) = (Host::at(Level::NEWEST), job("/www"));
    for bytes in [1000, 700, 500, 300] {
        assert_eq!(host.night(&job, &found(&[("/www/a", bytes)])), []);
    }
    for _ in 0..3 {
        assert_eq!(host.night(&job, &found(&[("/www/a", 200)])), lost("/www", 1));
    }
    let accepting = Job { accepted: vec!["/www".into()], ..job.clone() };
    for job in [accepting, job] {
        assert_eq!(host.night(&job, &found(&[("/www/a", 200)])), []);
    }
}

#[test]
fn a_dump_that_has_halved_is_a_loss() {
    let (mut host, job) = (Host::at(Level::NEWEST), Job { is_stream: true, ..job("/stdin") });
    host.night(&job, &found(&[("/stdin", 1_000_000)]));
    assert_eq!(host.night(&job, &found(&[("/stdin", 490_000)])), lost("/stdin", 1));
    assert_eq!(host.night(&job, &found(&[("/stdin", 990_000)])), []);
}

#[test]
fn a_record_that_fits_with_its_paths_fits_with_their_totals_and_misses_none() {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut name = || format!("/{}", String::from_iter((0..400).map(|_| rng.alphanumeric())));
    let paths = Vec::from_iter(std::collections::BTreeSet::from_iter((0..6000).map(|_| name())));
    let (mut host, job) = (Host::at(Level::NEWEST), job(&paths.join(" ")));
    let all = Vec::from_iter(paths.iter().map(|path| (path.as_str(), 100)));
    job.intent(&KEYS, &job.choose(&KEYS, Level::NEWEST, &[])).unwrap();
    host.night(&job, &found(&all));
    SnapshotRecord::check_size(
        host.listed[0].0.record.version(),
        host.listed[0].0.record.sealed.len() as u64,
    )
    .unwrap();
    assert_eq!(host.night(&job, &found(&all[..5999])), lost(&paths[5999], 1));
    let shrunk = Vec::from_iter(all.iter().map(|&(path, _)| (path, rng.u64(50..100))));
    assert_eq!(host.night(&job, &found(&shrunk)), []);
    SnapshotRecord::check_size(
        host.listed[0].0.record.version(),
        host.listed.last().unwrap().0.record.sealed.len() as u64,
    )
    .unwrap();
}

#[test]
fn what_a_lasting_part_had_is_missed_whatever_is_mounted_there_now() {
    let (rest, page) = (("/etc/a", 900), ("/www/a", 100));
    let mounted = |views, files| Found { mounts: vec![("/www".into(), true)], views, ..found(files) };
    let (view, all, bare) = (|| pairs(&[("/www", "/mnt/www")]), [rest, page], [rest]);
    for (before, now) in
        [(mounted(view(), &all), mounted(view(), &bare)), (found(&all), mounted(Vec::new(), &bare))]
    {
        let mut host = Host::at(Level::NEWEST);
        host.night(&job("/"), &before);
        for _ in 0..3 {
            assert_eq!(host.night(&job("/"), &now), lost("/www", 1));
        }
    }
}

#[test]
fn a_folder_that_a_mount_had_covered_is_no_loss_once_it_is_back() {
    let (all, bare) = ([("/etc/a", 900), ("/www/a", 100)], [("/etc/a", 900)]);
    let covered = Found { mounts: vec![("/www".into(), false)], ..found(&bare) };
    for (emptied_nights, covered_nights, bare_nights) in [(0, 1, 0), (0, 3, 0), (2, 2, 0), (0, 1, 2)] {
        // Only a named folder is missed if it is merely emptied.
        let (mut host, job) =
            (Host::at(Level::NEWEST), job(if emptied_nights > 0 { "/etc /www" } else { "/" }));
        host.night(&job, &found(&all));
        for (nights, found) in
            [(emptied_nights, &found(&bare)), (covered_nights, &covered), (bare_nights, &found(&bare))]
        {
            (0..nights).for_each(|_| assert_eq!(host.night(&job, found), lost("/www", 1)));
        }
        (0..2).for_each(|_| assert_eq!(host.night(&job, &found(&all)), []));
    }
}

/// A known issue.
#[test]
#[should_panic = "open bug job-flagged-mixed-needlessly-upgrade-loss"]
fn a_folder_is_no_loss_once_it_is_back_though_its_cover_went_during_the_backup_that_saw_it() {
    let (mut host, job, all) =
        (Host::at(Level::NEWEST), job("/"), found(&[("/etc/a", 900), ("/www/a", 100)]));
    let (mounts, unmounted) = (vec![("/www".into(), false)], vec!["/www".into()]);
    host.night(&job, &all);
    assert_eq!(host.night(&job, &Found { mounts, unmounted, ..found(&[("/etc/a", 900)]) }), lost("/www", 1));
    assert_eq!(host.night(&job, &all), [], "open bug job-flagged-mixed-needlessly-upgrade-loss");
}

#[test]
fn as_many_covered_folders_as_a_record_can_name_are_no_loss_once_they_are_back() {
    let folders = Vec::from_iter((0..100).map(|number| format!("/{number:01000}")));
    let all =
        Found { files: folders.iter().map(|it| (Path::new(it).join("a"), 100)).collect(), ..found(&[]) };
    let covered = Found { mounts: folders.iter().map(|it| (it.into(), false)).collect(), ..found(&[]) };
    let (mut host, job) = (Host::at(Level::NEWEST), job(&folders.join(" ")));
    assert_eq!([&all, &covered, &all].map(|found| host.night(&job, found).len()), [0, 100, 0]);
}

#[test]
fn an_old_copy_beneath_a_disk_does_not_make_up_for_what_the_disk_has_lost() {
    let (all, bare) = ([("/etc/a", 900), ("/www/a", 100)], [("/etc/a", 900)]);
    let mounted = |files| Found { mounts: vec![("/www".into(), false)], ..found(files) };
    for nights in [vec![mounted(&bare)], vec![found(&bare), mounted(&bare), mounted(&bare)]] {
        let mut host = Host::at(Level::NEWEST);
        host.night(&job("/"), &mounted(&all));
        for found in nights.iter().chain([&found(&all), &found(&all)]) {
            assert_eq!(host.night(&job("/"), found), lost("/www", 1));
        }
        assert_eq!(host.night(&job("/"), &mounted(&all)), []);
    }
}

#[test]
fn a_loss_in_two_steps_holds_the_whole_as_well_as_the_remnant() {
    let (mut host, job) = (Host::at(Level::NEWEST), job("/www"));
    let mut night = |bytes| host.night(&job, &found(&[("/www/a", bytes)]));
    assert_eq!([night(100), night(30)], [[], []]);
    assert_eq!(night(7), [lost("/www", 2), lost("/www", 1)].concat());
    for _ in 0..40 {
        assert_eq!(night(8), lost("/www", 1));
    }
    assert_eq!(night(100), []);
}

#[test]
fn a_part_is_lost_whenever_it_is_under_a_quarter_of_the_most_that_it_ever_had() {
    let month = |first| [first].into_iter().chain([100; 29]);
    let mut rng = fastrand::Rng::with_seed(1);
    let mut wander = || {
        let step =
            |bytes: &mut u64, _| Some(*bytes).inspect(|_| *bytes = *bytes * rng.u64(80..115) / 100 + 1);
        Vec::from_iter((0..90).scan(1 << 30, step))
    };
    let mut courses = vec![Vec::from_iter(month(101).chain([45, 20, 12])), vec![100, 0, 26, 7]];
    // One percent a night takes 138 nights.
    courses
        .push(Vec::from_iter(std::iter::successors(Some(1 << 30), |bytes| Some(bytes / 100 * 99)).take(150)));
    courses.extend((0..20).map(|_| wander()));
    for course in courses {
        let (mut host, job) = (Host::at(Level::NEWEST), job("/www"));
        for (day, &bytes) in course.iter().enumerate() {
            let most = course[..=day].iter().max().unwrap();
            let losses = host.night(&job, &found(&[("/www/a", bytes)]));
            assert_eq!(bytes * 4 < *most, !losses.is_empty(), "day {day} of {course:?}");
        }
    }
}

#[test]
fn a_named_path_that_becomes_a_link_or_a_folder_again_is_judged_where_its_files_are() {
    let (mut host, job) = (Host::at(Level::NEWEST), job("/srv /srv/site"));
    let at = |real: &str, bytes| Found {
        links: if real == "/srv/site" { Vec::new() } else { pairs(&[("/srv/site", real)]) },
        ..found(&[("/srv/a", 900), (&format!("{real}/a"), bytes), (&format!("{real}/up/a"), bytes)])
    };
    let mounts = vec![("/srv/site".into(), false), ("/srv/site/up".into(), false)];
    host.night(&job, &Found { mounts, ..at("/srv/site", 100) });
    for real in ["/data/site", "/data/site", "/srv/site", "/data/site"] {
        assert_eq!(host.night(&job, &at(real, 100)), [], "{real}");
    }
    assert_eq!(host.night(&job, &at("/srv/site", 1)), lost("/srv/site", 5));
    assert_eq!(host.night(&job, &at("/data/site", 1)), lost("/data/site", 5));
    assert_eq!(host.night(&job, &at("/srv/site", 100)), []);
}

#[test]
fn a_slow_decline_is_followed_among_thousands_of_deeper_ones() {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut name = || format!("/home/{}", String::from_iter((0..10).map(|_| rng.lowercase())));
    let paths = Vec::from_iter(std::collections::BTreeSet::from_iter((0..3000).map(|_| name())));
    let sizes = Vec::from_iter(paths.iter().map(|_| rng.u64(1 << 20..1 << 32)));
    let (mut host, job) = (Host::at(Level::NEWEST), job(&paths.join(" ")));
    for (percent, of_others) in [(100, 100), (80, 30), (55, 30), (35, 30), (20, 30)] {
        let mut files = Vec::from_iter(
            paths.iter().zip(&sizes).map(|(path, size)| (path.as_str(), size * of_others / 100)),
        );
        files[7].1 = sizes[7] * percent / 100;
        let losses = host.night(&job, &found(&files));
        assert_eq!(
            Vec::from_iter(losses.iter().map(|loss| &loss.0)),
            Vec::from_iter((percent < 25).then_some(&paths[7]))
        );
    }
}

#[test]
fn each_disk_of_a_guest_is_missed_by_itself_whatever_the_guest_is_called() {
    let mut host = Host::at(Level::NEWEST);
    let guest = |name| Job { guest: Some("uuid".into()), ..named(job(name)) };
    host.night(&guest("/a"), &found(&[("/a/sda.raw", 100), ("/a/vda.raw", 900)]));
    assert_eq!(host.night(&guest("/b"), &found(&[("/b/sda.raw", 100), ("/b/vda.raw", 900)])), []);
    assert_eq!(host.night(&guest("/c"), &found(&[("/c/vda.raw", 900)])), lost("/c/sda.raw", 2));
    let blank = found(&[("/d/sda.raw", 0), ("/d/vda.raw", 900)]);
    assert_eq!(host.night(&guest("/d"), &blank), lost("/d/sda.raw", 2));
    assert_eq!(host.night(&guest("/d"), &found(&[("/d/sda.raw", 90), ("/d/vda.raw", 900)])), []);
}

#[test]
fn unreadable_files_leave_a_declining_part_its_peak() {
    for (shut, nights) in [(1, 1), (29, 1), (29, 3)] {
        let (mut host, job) = (Host::at(Level::NEWEST), job("/www"));
        let with = |bytes: u64| found(&[("/www/a", bytes * (30 - shut)), ("/www/b", bytes * shut)]);
        assert_eq!([100, 30].map(|bytes| host.night(&job, &with(bytes))), [[], []]);
        let mut flawed = Found { unreadable: vec!["/www/b".into()], flawed_files: 1, ..with(30) };
        flawed.files.pop_last();
        (0..nights).for_each(|_| assert_eq!(host.night(&job, &flawed), lost("/www/b", 2)));
        (0..3).for_each(|_| assert_eq!(host.night(&job, &with(30)), []));
        assert_eq!(host.night(&job, &with(10)).len(), 1, "{shut}, {nights}");
    }
}

#[test]
fn a_part_that_has_halved_keeps_its_fullest_snapshot_for_a_while() {
    for (last, nights, losses) in [(16, 1, lost("/www", 1)), (24, 180, Vec::new())] {
        let (mut host, job) = (Host::at(Level::NEWEST), job("/www"));
        for bytes in [81, 54, 36, 24] {
            assert_eq!(host.night(&job, &found(&[("/www/a", bytes)])), []);
        }
        (0..nights).for_each(|_| assert_eq!(host.night(&job, &found(&[("/www/a", last)])), losses));
        assert!(!losses.is_empty() || host.listed.len() == 2);
    }
}

#[test]
fn a_flaw_that_is_not_among_the_listed_ones_is_a_loss_too() {
    let (mut host, job) = (Host::at(Level::NEWEST), job("/home"));
    host.back_up(&job, &found(&[("/home/ann/a", 900), ("/home/deleted", 1), ("/home/zoe/a", 1)]));
    let root = host.tree(&[(&"/home/ann/a".into(), &900)], 1);
    // These list no flaw at all.
    let counters = cairn_content::report::Counters::default();
    let report = cairn_content::report::Report::new(&counters);
    report.flaw(Path::new("/home/zoe"), rustix::io::Errno::ACCESS.into());
    let mut survey = Survey::new(&job.paths, Layout::default(), Some(host.listed[0].1.clone()));
    survey.conclude(&|node| host.nodes.get(&node.id).cloned(), root, &report);
    let losses = survey.judge(Default::default(), host.now).losses;
    assert_eq!(Vec::from_iter(losses.iter().map(|loss| escape(&loss.path))), ["/home/zoe"]);
}

#[test]
fn a_loss_of_a_guest_as_a_whole_ends_when_its_disk_is_back() {
    let (mut host, whole) = (Host::at(Level::NEWEST), named(job("/g")));
    let disks = [("/g/vda.raw", 100), ("/g/vdb.raw", 900)];
    host.night(&whole, &found(&disks));
    assert_eq!(host.night(&whole, &found(&disks[..1])), lost("/g", 1));
    let series =
        whole.choose(&KEYS, host.level, &Vec::from_iter(host.listed.iter().map(|(_, past)| past.clone())));
    let guest = Job { guest: Some("uuid".into()), ..whole };
    assert_eq!(
        [1, 2].map(|count| host.save(&guest, series.clone(), &found(&disks[..count])).losses.len()),
        [1, 0]
    );
}

#[test]
fn what_has_come_since_a_loss_is_missed_though_it_goes_slowly() {
    let (mut host, job) = (Host::at(Level::NEWEST), job("/www"));
    let nights = [1000, 1, 200, 60, 18].map(|bytes| host.night(&job, &found(&[("/www/a", bytes)])));
    assert_eq!(nights[3..], [lost("/www", 1), [lost("/www", 1), lost("/www", 3)].concat()]);
}

#[test]
fn however_slow_a_decline_is_the_snapshot_held_for_it_has_most_of_the_peak() {
    for (calm_nights, per_mille) in [(0, 4), (0, 10), (0, 50), (100, 50)] {
        let (mut host, job, most) = (Host::at(Level::NEWEST), job("/www"), 1_000_000);
        let mut sizes = [vec![most], vec![most - 1; calm_nights]].concat();
        sizes.extend(
            std::iter::successors(Some(most - 1), |size| Some(size * (1000 - per_mille) / 1000)).take(400),
        );
        let held = sizes.iter().find_map(|&size| host.night(&job, &found(&[("/www/a", size)])).pop());
        let size = sizes[held.unwrap().1 as usize - 1];
        assert!(size > most / 100 * 88, "{size} bytes are held at {per_mille} in a thousand");
    }
}

/// Whether the first backup is left once the part has had these sizes.
fn keeps_peak(sizes: impl IntoIterator<Item = u64>) -> bool {
    let (mut host, job) = (Host::at(Level::NEWEST), job("/www"));
    sizes.into_iter().for_each(|size| drop(host.night(&job, &found(&[("/www/a", size)]))));
    host.listed[0].1.writer == WriterId(1)
}

#[test]
fn a_part_that_shrinks_every_night_keeps_its_very_peak() {
    for each_night in [2, 10, 40, 200] {
        assert!(keeps_peak((200..=1000).rev().step_by(each_night)), "{each_night} a night");
    }
}

#[test]
fn a_part_that_shrinks_with_pauses_keeps_its_very_peak() {
    assert!(
        keeps_peak((200..=1000).rev().step_by(40).flat_map(|size| [size; 3]).skip(2)),
        "the peak has expired"
    );
}

#[test]
fn however_a_part_shrinks_it_keeps_as_much_as_it_had_in_the_last_90_days() {
    for seed in 0..8 {
        let (mut rng, mut host, job) = (fastrand::Rng::with_seed(seed), Host::at(Level::NEWEST), job("/www"));
        let (mut sizes, mut per_mille) = (vec![1 << 40], 1000..=1000);
        for night in 0..300 {
            if rng.u32(..20) == 0 {
                per_mille =
                    [1000..=1000, 998..=1000, 950..=1000, 980..=1020, 1000..=1040][rng.usize(..5)].clone();
            }
            sizes.push(sizes[night] * rng.u64(per_mille.clone()) / 1000);
            let losses = host.night(&job, &found(&[("/www/a", sizes[night + 1])]));
            let left = host.listed.iter().map(|(snapshot, _)| snapshot.bytes).max();
            assert!(left.as_ref() >= sizes[1..].iter().rev().take(91).max(), "seed {seed}, night {night}");
            let declines = host.listed.last().unwrap().0.public().comparison.unwrap().declines;
            assert!(declines.len() <= 3 || !losses.is_empty(), "seed {seed}, night {night}: {declines:?}");
        }
    }
}

#[test]
fn a_part_that_was_tidied_keeps_one_more_snapshot_for_two_quarters_at_most_or_until_that_is_accepted() {
    let (job, tidied) = (job("/www"), found(&[("/www/a", 60)]));
    for is_accepted in [false, true] {
        let mut host = Host::at(Level::NEWEST);
        host.night(&job, &found(&[("/www/a", 100)]));
        (0..3).for_each(|_| drop(host.night(&job, &tidied)));
        assert_eq!(host.listed.len(), 3);
        host.now.0 += if is_accepted { 0 } else { 177 * DAY_MS };
        let accepted = Vec::from_iter(is_accepted.then(|| "/www".into()));
        host.night(&Job { accepted, ..job.clone() }, &tidied);
        host.night(&job, &tidied);
        assert_eq!(host.left_by_keep_last().len(), 1);
    }
}

#[test]
fn a_part_that_declines_steadily_keeps_its_peak_though_dozens_of_others_were_tidied() {
    let paths = Vec::from_iter((0..41).map(|number| format!("/{number}")));
    let (mut host, job) = (Host::at(Level::NEWEST), job(&paths.join(" ")));
    for night in 0..60 {
        let size = |number| match number {
            _ if night <= number => 1000,
            40 => 1040 - night,
            _ => 500,
        };
        let sizes = Vec::from_iter(paths.iter().zip(0..).map(|(path, at)| (&**path, size(at))));
        host.night(&job, &found(&sizes));
    }
    assert!(host.listed.iter().any(|(_, past)| past.writer == WriterId(41)), "the peak has expired");
}

#[test]
#[should_panic(expected = "the peak has expired")]
fn a_part_keeps_its_peak_though_dozens_of_others_have_fallen_further() {
    let paths = Vec::from_iter((0..34).map(|number| format!("/{number}")));
    let (mut host, job) = (Host::at(Level::NEWEST), job(&paths.join(" ")));
    for night in 0..38 {
        let size = |number| match number {
            _ if night <= number => 1000,
            0 => 900,
            _ => 500,
        };
        host.night(
            &job,
            &found(&Vec::from_iter(paths.iter().zip(0..).map(|(path, at)| (&**path, size(at))))),
        );
    }
    assert!(host.listed.iter().any(|(_, past)| past.writer == WriterId(1)), "the peak has expired");
}
