use std::path::Path;

use cairn_format::keys::Key;

use super::*;

const KEYS: HostKeys = HostKeys { fleet: Key([1; 32]), host: Key([2; 32]) };

/// One host's snapshots, and the ctime of each of its paths. Time is the number of backups so far.
#[derive(Default)]
struct Host {
    past: Vec<Past>,
    ctimes: BTreeMap<&'static Path, Timestamp>,
}

impl FileSystem for Host {
    fn is_gone(&self, path: &Path) -> bool {
        !self.ctimes.contains_key(path)
    }

    fn changed(&self, path: &Path) -> Option<Timestamp> {
        self.ctimes.get(path).copied()
    }
}

impl Host {
    fn with(paths: &'static str) -> Self {
        let mut host = Self::default();
        paths.split(' ').for_each(|path| host.create(path));
        host
    }

    fn create(&mut self, path: &'static str) {
        let now = Timestamp(self.past.len() as u64);
        self.ctimes.extend(Path::new(path).ancestors().map(|path| (path, now)));
    }

    fn remove(&mut self, path: &str) {
        self.ctimes.remove(Path::new(path));
    }

    /// Returns the series, and the number of the parent.
    fn back_up(&mut self, job: &Job) -> (SourceId, Option<u64>) {
        let Series { source, parent, .. } = job.choose(&KEYS, &self.past, self);
        self.list(job, source, Some(job.private(&KEYS)));
        (source, parent.map(|parent| parent.id.0))
    }

    fn back_up_at_level_1(&mut self, job: &Job) -> SourceId {
        self.list(job, KEYS.source(&job.paths), None);
        KEYS.source(&job.paths)
    }

    fn list(&mut self, job: &Job, source: SourceId, private: Option<Private>) {
        let (root, number) =
            (Chunk::tree(&KEYS, Vec::new(), Bytes::new()).reference, self.past.len() as u64 + 1);
        let (paths, tags) = (job.paths.clone(), job.tags.clone());
        let details = Details { root, paths, tags, files: 0, bytes: 0, flawed_files: 0 };
        let (id, time) = (SnapshotId(number), Timestamp(number));
        self.past.push(Past { id, source, time, is_emptied: false, details, private });
    }
}

fn job(paths: &str) -> Job {
    Job { paths: paths.split(' ').map(Into::into).collect(), ..Job::default() }
}

fn tagged(tag: &str) -> Job {
    Job { tags: vec![tag.into()], ..job("/srv") }
}

#[test]
fn jobs_that_differ_in_any_way_keep_their_own_series() {
    let mut host = Host::with("/srv/a /srv/b /srv/c /etc");
    let jobs = [
        job("/srv"),
        tagged("hourly"),
        Job { options: vec!["media".into()], ..job("/srv") },
        Job { machine: "clone".into(), ..job("/srv") },
        Job { is_stream: true, ..job("/srv") },
        Job { name: Some("a".into()), ..job("/srv") },
        Job { name: Some("a".into()), machine: "clone".into(), ..job("/srv") },
        job("/srv/a"),
        job("/srv/a /srv/b"),
        job("/srv/b"),
        job("/srv/b /srv/c"),
    ];
    let first = jobs.each_ref().map(|job| host.back_up(job).0);
    assert_eq!(first.iter().collect::<std::collections::BTreeSet<_>>().len(), jobs.len());
    for (number, (job, source)) in (1..).zip(jobs.iter().zip(first)) {
        assert_eq!(host.back_up(job), (source, Some(number)));
    }
}

#[test]
fn dated_tags_and_a_named_jobs_options_change_no_series() {
    let mut host = Host::default();
    assert_eq!(host.back_up(&tagged("2027-01-04")).0, host.back_up(&tagged("2027-01-05")).0);
    let named = |job| Job { name: Some("web".into()), ..job };
    assert_eq!(host.back_up(&named(tagged("x"))).0, host.back_up(&named(job("/etc"))).0);
}

#[test]
fn a_wildcard_keeps_its_series_as_customers_come_and_go() {
    let mut host = Host::with("/etc /home/a/www");
    let (source, _) = host.back_up(&job("/etc /home/a/www"));
    host.create("/home/b/www");
    assert_eq!(host.back_up(&job("/etc /home/a/www /home/b/www")), (source, Some(1)));
    host.remove("/home/a/www");
    host.create("/home/c/www");
    assert_eq!(host.back_up(&job("/etc /home/b/www /home/c/www")), (source, Some(2)));
    // Another job, though it asks for what this series began with.
    assert_ne!(host.back_up(&job("/etc /home/a/www")).0, source);
}

#[test]
fn jobs_that_each_save_and_delete_a_file_stay_apart_and_share_a_parent() {
    let mut host = Host::with("/etc /tmp/shop.sql");
    let (shop, _) = host.back_up(&job("/etc /tmp/shop.sql"));
    host.remove("/tmp/shop.sql");
    host.create("/tmp/wiki.sql");
    let (wiki, parent) = host.back_up(&job("/etc /tmp/wiki.sql"));
    assert!(wiki != shop && parent == Some(1));
}

#[test]
fn a_series_from_level_1_is_carried_on_unless_two_jobs_shared_it() {
    let mut host = Host::default();
    let source = host.back_up_at_level_1(&tagged("full"));
    assert_eq!(host.back_up(&tagged("full")), (source, Some(1)));
    assert_eq!(host.back_up(&tagged("full")), (source, Some(2)));

    let mut host = Host::default();
    host.back_up_at_level_1(&tagged("full"));
    host.back_up_at_level_1(&tagged("quick"));
    let (own, parent) = host.back_up(&tagged("quick"));
    assert!(own != source && parent == Some(2));
}

#[test]
fn the_parent_is_the_last_snapshot_in_which_nothing_was_emptied() {
    let mut host = Host::default();
    host.back_up(&job("/srv"));
    host.back_up(&job("/srv"));
    host.past[1].is_emptied = true;
    assert_eq!(host.back_up(&job("/srv")).1, Some(1));
}

#[test]
fn a_job_of_fewer_top_folders_continues_no_series_when_the_others_are_gone() {
    let mut host = Host::with("/etc /srv");
    let (both, _) = host.back_up(&job("/etc /srv"));
    host.remove("/srv");
    assert_ne!(host.back_up(&job("/etc")).0, both);
}

#[test]
fn a_dump_with_a_dated_name_starts_from_the_last_one() {
    let mut host = Host::default();
    let dump = |name| Job { is_stream: true, ..job(name) };
    let parents = ["/shop-09.sql", "/crm-09.sql", "/shop-10.sql", "/shop-11.sql"]
        .map(|name| host.back_up(&dump(name)).1);
    assert_eq!(parents, [None, None, Some(1), Some(3)]);
}
