//! Which backups share a series.

use std::collections::BTreeSet;

use super::*;

impl Host {
    fn series(&mut self, job: &Job) -> (SourceId, Option<u64>) {
        let Saved { source, parent, .. } = self.back_up(job, &Found::default());
        (source, parent)
    }
}

fn tagged(tag: &str) -> Job {
    Job { tags: vec![tag.into()], ..job("/srv") }
}

fn named(job: Job) -> Job {
    Job { name: Some("a".into()), ..job }
}

fn dump(file: &str, command: &str) -> Job {
    Job { is_stream: true, options: vec![command.into()], ..job(file) }
}

#[test]
fn jobs_that_differ_in_any_way_keep_their_own_series() {
    let kinds = [
        job("/srv/a /srv/b"),
        job("/srv/a"),
        job("/srv/b /srv/c"),
        job("/srv/b"),
        job("/old/2020-01-01"),
        job("/old/2020-01-02"),
        tagged("vm101"),
        tagged("vm102"),
        Job { machine: "clone".into(), ..tagged("vm101") },
        dump("/stdin", "dump shop"),
        dump("/stdin", "dump wiki"),
        dump("/db1.sql", "dump shop"),
        dump("/db2.sql", "dump shop"),
        Job { origin: "/srv".into(), ..dump("/stdin", "dump shop") },
    ];
    let mut jobs: Vec<_> = kinds.iter().flat_map(|job| [job.clone(), named(job.clone())]).collect();
    jobs.push(Job { options: vec!["media".into()], ..job("/srv/a") });
    let mut host = Host::at(Level::THIRD);
    let first: Vec<_> = jobs.iter().map(|job| host.series(job).0).collect();
    assert_eq!(first.iter().collect::<BTreeSet<_>>().len(), jobs.len());
    for (number, (job, source)) in (1..).zip(jobs.iter().zip(first)) {
        assert_eq!(host.series(job), (source, Some(number)));
    }
}

#[test]
fn labels_and_a_named_jobs_excludes_and_new_paths_change_no_series() {
    let mut host = Host::at(Level::THIRD);
    let changed = Job { labels: vec!["v2".into()], options: vec!["media".into()], ..job("/srv /var/mail") };
    assert_eq!(host.series(&named(job("/srv"))).0, host.series(&named(changed)).0);
}

#[test]
fn only_a_date_near_tonight_is_forgiven() {
    let left = |text: &str| String::from_utf8(dates::undated(text.as_bytes(), Some(FIRST_NIGHT))).unwrap();
    for date in [
        "2027-01-04",
        "20270103",
        "2027/01/05",
        "2027-01-04T02:00:59",
        "20270104-0200",
        "202701040200",
        "1799028000",
    ] {
        assert_eq!(left(&format!("db1-{date}.sql")), "db1-\0.sql");
    }
    assert_eq!([left("2027-01-04-7"), left("2027-01-04/9999")], ["\0-7", "\0/9999"]);
    for other in ["vm101", "2026-12-24", "120270104", "202701049", "2027-13-04", "2027-01", "1599028000"] {
        assert_eq!(left(other), other);
    }
}

#[test]
fn a_number_after_a_date_is_a_time_only_if_it_is_the_runs() {
    let mut host = Host::at(Level::THIRD);
    // No time zone has these minutes when the run begins.
    let accounts =
        ["1004", "1005", "100412"].map(|uid| host.series(&job(&format!("/2027-01-04-{uid}.tar"))).0);
    assert_eq!(BTreeSet::from(accounts).len(), 3);
    let first = host.series(&job("/db-2027-01-04-0159")).0;
    // This one waited an hour for its turn.
    host.listed.last_mut().unwrap().1.time.0 += 3_600_000;
    host.now.0 += DAY_MS;
    assert_eq!(host.series(&job("/db-2027-01-05-0200")).0, first);
}

#[test]
fn a_wildcard_keeps_its_series_as_customers_come_and_go() {
    let mut host = Host::at(Level::THIRD);
    let (source, _) = host.series(&job("/etc /home/a/www"));
    assert_eq!(host.series(&job("/etc /home/a/www /home/b/www")), (source, Some(1)));
    host.gone.push("/home/a/www".into());
    assert_eq!(host.series(&job("/etc /home/b/www /home/c/www")), (source, Some(2)));
    // Another job, though it asks for what this series began with.
    assert_ne!(host.series(&job("/etc /home/a/www")).0, source);
}

#[test]
fn jobs_that_each_save_and_delete_a_file_stay_apart_and_share_a_parent() {
    let mut host = Host::at(Level::THIRD);
    let (shop, _) = host.series(&job("/etc /tmp/shop.sql"));
    host.gone.push("/tmp/shop.sql".into());
    let (wiki, parent) = host.series(&job("/etc /tmp/wiki.sql"));
    assert!(wiki != shop && parent == Some(1));
}

#[test]
fn a_series_from_level_1_is_carried_on_unless_two_jobs_shared_it() {
    for (tags, is_carried_on) in [(["full", "full"], true), (["vm101", "vm102"], false)] {
        let mut host = Host::at(Level::FIRST);
        let [_, old] = tags.map(|tag| host.series(&tagged(tag)).0);
        host.level = Level::THIRD;
        let (source, parent) = host.series(&tagged(tags[1]));
        assert_eq!((source == old, parent), (is_carried_on, Some(2)));
        assert_eq!(host.series(&tagged(tags[1])), (source, Some(3)));
    }
}

#[test]
fn a_dump_with_a_numbered_name_starts_from_the_last_one() {
    let mut host = Host::at(Level::THIRD);
    let names = ["/shop-09.sql", "/crm-09.sql", "/shop-10.sql", "/shop-11.sql"];
    assert_eq!(names.map(|name| host.series(&dump(name, "")).1), [None, None, Some(1), Some(3)]);
}

#[test]
fn a_wildcard_that_matches_nothing_stays_in_its_series() {
    for (before, after) in [("/home/a /home/b", "/home/*"), ("/etc /home/a/www", "/etc /home/*/www")] {
        let mut host = Host::at(Level::THIRD);
        let (source, _) = host.series(&job(before));
        host.gone = format!("{before} {after} /home/*.sql").split(' ').map(PathBuf::from).collect();
        assert_ne!(host.series(&job("/home/*.sql")).0, source);
        assert_eq!([after, before].map(|paths| host.series(&job(paths)).0), [source; 2]);
    }
}

#[test]
fn a_run_without_its_list_fails_in_the_series_that_had_that_list() {
    let listed = |paths: &str| Job { lists: vec![b"/list".into()], ..job(paths) };
    let mut host = Host::at(Level::THIRD);
    let sources = [listed("/etc /srv"), named(job("/opt /var")), job("/etc")].map(|job| host.series(&job).0);
    let past = Vec::from_iter(host.listed.iter().map(|(_, past)| past.clone()));
    let failed = |job: Job| job.choose_failed(&KEYS, Level::THIRD, &past, &|_| false).source;
    assert_eq!([listed("/etc"), named(listed("/etc")), job("/etc")].map(failed), sources);
}

#[test]
fn the_attempts_at_a_first_backup_share_a_series_while_their_paths_drift() {
    let (mut host, cache) = (Host::at(Level::THIRD), tempfile::tempdir().unwrap());
    let attempt = |host: &Host, job: Job| {
        let past = Vec::from_iter(host.listed.iter().map(|(_, past)| past.clone()));
        let mut series = job.choose(&KEYS, Level::THIRD, &past, &|_| false);
        series.carry_on(&KEYS, &job, cache.path());
        series.source
    };
    let first = attempt(&host, job("/proc/self/fd /proc/self/net"));
    assert_eq!(attempt(&host, job("/proc/self/fd /proc/self/net /proc/self/ns")), first);
    // The other two are still there, so this is another job.
    let other = attempt(&host, job("/proc/self/fd"));
    assert_ne!(other, first);
    assert_eq!(host.series(&job("/proc/self/fd")).0, other);
    let lists = vec![b"/list".to_vec()];
    let without_list = attempt(&host, Job { lists: lists.clone(), ..Job::default() });
    assert_eq!(attempt(&host, Job { lists, ..job("/srv") }), without_list);
}
