//! Which backups share a series.

use std::collections::BTreeSet;

use super::*;

fn tagged(tag: &str) -> Job {
    Job { tags: vec![tag.into()], ..job("/srv") }
}

fn in_folder(folder: &str, mut job: Job) -> Job {
    job.command.as_mut().unwrap().folder = folder.into();
    job
}

#[test]
fn jobs_that_differ_in_any_word_keep_their_own_series() {
    let with_or_without_a_name = [
        job("/srv"),
        tagged("vm101"),
        tagged("vm102"),
        tagged("2027-01-03"),
        tagged("2027-01-04"),
        Job { machine: "clone".into(), ..tagged("vm101") },
        dump("/stdin", "dump shop"),
        dump("/stdin", "dump wiki"),
        dump("/stdin", "dump 2027-01-03"),
        dump("/stdin", "dump 2027-01-04"),
        in_folder("/srv", dump("/stdin", "dump shop")),
    ];
    let mut jobs =
        Vec::from_iter(with_or_without_a_name.iter().flat_map(|job| [job.clone(), named(job.clone())]));
    jobs.extend(["/home/a", "/home/a /home/b", "/logs/2027-01-03", "/logs/2027-01-04"].map(job));
    jobs.extend(["/2027-01-04-0159.tar", "/2027-01-04-0200.tar"].map(job));
    jobs.push(Job { options: vec!["media".into()], ..job("/srv") });
    jobs.push(Job { name: Some("b".into()), ..job("/srv") });
    let mut host = Host::at(Level::NEWEST);
    let first: Vec<_> = jobs.iter().map(|job| host.series(job).0).collect();
    assert_eq!(first.iter().collect::<BTreeSet<_>>().len(), jobs.len());
    for (number, (job, source)) in (1..).zip(jobs.iter().zip(first)) {
        assert_eq!(host.series(job), (source, Some(number)));
    }
}

#[test]
fn a_name_is_one_series_whatever_its_paths_options_and_labels() {
    let mut host = Host::at(Level::NEWEST);
    let (source, _) = host.series(&named(job("/srv")));
    let changed = Job { labels: vec!["v2".into()], options: vec!["media".into()], ..job("/srv /var/mail") };
    let of_the_file = Job { is_stream: true, ..job("/shop.sql") };
    for (number, job) in (1..).zip([changed, job("/etc"), of_the_file]) {
        assert_eq!(host.series(&named(job)), (source, Some(number)));
    }
}

#[test]
fn a_new_series_starts_from_the_snapshot_that_is_most_like_it() {
    let parents = |paths: &[&str]| {
        let mut host = Host::at(Level::NEWEST);
        Vec::from_iter(paths.iter().map(|paths| host.series(&job(paths)).1))
    };
    assert_eq!(parents(&["/shop-09.sql", "/crm-09.sql", "/shop-10.sql"]), [None, None, Some(1)]);
    assert_eq!(parents(&["/db1-20270103", "/db2-20270103", "/db1-20270104"])[2], Some(1));
    assert_eq!(parents(&["/home/a /home/b", "/home/c", "/home/a /home/b /home/c"])[2], Some(1));
}

#[test]
fn a_snapshot_in_doubt_expires_nothing_and_still_has_a_parent() {
    for (job, doubt) in [(named(job("/dev/stdin")), Doubt::Pipe), (dump("/stdin", "dump"), Doubt::Unnamed)] {
        let (mut host, in_doubt) = (Host::at(Level::NEWEST), Job { doubt: Some(doubt), ..job.clone() });
        let parents = [&job, &in_doubt, &in_doubt, &in_doubt].map(|job| host.series(job).1);
        assert_eq!(parents, [None, Some(1), Some(2), Some(3)]);
        assert_eq!(host.left_by_keep_last(), [1, 2, 3, 4]);
    }
}

#[test]
fn a_run_without_its_list_fails_in_the_series_that_had_that_list() {
    let listed = |paths: &str| Job { lists: vec![b"/list".into()], ..job(paths) };
    let mut host = Host::at(Level::NEWEST);
    let sources = [listed("/etc /srv"), named(job("/opt /var")), job("/etc")].map(|job| host.series(&job).0);
    let past = Vec::from_iter(host.listed.iter().map(|(_, past)| past.clone()));
    let failed = |job: Job| job.choose_failed(&KEYS, Level::NEWEST, &past).source;
    assert_eq!([listed("/etc"), named(listed("/etc")), job("/etc")].map(failed), sources);
}

#[test]
fn a_forced_run_is_the_parent_though_another_began_while_it_read() {
    let (mut host, job) = (Host::at(Level::NEWEST), job("/srv"));
    host.series(&job);
    let beside = job.choose(&KEYS, host.level, &[host.listed[0].1.clone()]);
    host.series(&Job { is_forced: true, ..job.clone() });
    host.save(&job, beside, &Found::default());
    assert_eq!([(); 2].map(|()| host.series(&job).1), [Some(2), Some(4)]);
}
