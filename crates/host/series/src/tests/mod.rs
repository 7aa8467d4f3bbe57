//! A host without I/O: its trees, records and expiry are the real ones.

mod choosing;
mod importing;
mod inheriting;
mod listing;
mod losing;
mod months;
mod overlapping;
mod tearing;
mod trading;

use std::collections::{BTreeMap, HashMap};

use cairn_core::{ChunkId, Epoch, GroupId, HostId, ObjectId, ObjectRef, Position};
use cairn_format::{
    chunk::ChunkRef,
    keys::Key,
    series::{FlawedFile, Loss},
    tree::{Content, DirectoryBuilder, Entry, Extent, Kind},
};
use cairn_ledger::{Retention, Rules, Wholeness};
use cairn_upkeep::retention;

use super::*;

const KEYS: HostKeys = HostKeys::new(Key([1; 32]), Key([2; 32]));
const DAY_MS: u64 = 86_400_000;
/// 02:00 on 4 January 2027.
const FIRST_NIGHT: Timestamp = Timestamp(20_822 * DAY_MS + 7_200_000);

/// What a backup finds.
#[derive(Default)]
struct Found {
    /// Sizes by path.
    files: BTreeMap<PathBuf, u64>,
    mounts: Vec<(PathBuf, bool)>,
    /// Those that lie outside the named paths.
    other_mounts: Vec<PathBuf>,
    /// Those of its mounts that go before it ends.
    unmounted: Vec<PathBuf>,
    views: Vec<(PathBuf, PathBuf)>,
    links: Vec<(PathBuf, PathBuf)>,
    unreadable: Vec<PathBuf>,
    torn: Vec<PathBuf>,
    flawed_files: u64,
}

struct Host {
    level: Level,
    now: Timestamp,
    writers: u64,
    listed: Vec<(Snapshot, Past)>,
    nodes: HashMap<ChunkId, Chunk>,
    /// Changes each record before it is sealed.
    tamper: Tamper,
    /// How many of its flawed paths a record names.
    named_flaws: usize,
}

type Tamper = Box<dyn Fn(&mut Public, &mut Private)>;

struct Saved {
    id: SnapshotId,
    source: SourceId,
    /// The number of its backup, from 1.
    parent: Option<u64>,
    losses: Vec<Loss>,
}

impl Host {
    fn at(level: Level) -> Self {
        let (listed, nodes) = Default::default();
        Self {
            level,
            now: FIRST_NIGHT,
            writers: 0,
            listed,
            nodes,
            tamper: Box::new(|_, _| {}),
            named_flaws: 0,
        }
    }

    fn back_up(&mut self, job: &Job, found: &Found) -> Saved {
        let job = Job { time: self.now, ..job.clone() };
        let past: Vec<_> = self.listed.iter().map(|(_, past)| past.clone()).collect();
        let series = job.choose(&KEYS, self.level, &past);
        self.save(&job, series, found)
    }

    fn save(&mut self, job: &Job, series: Series, found: &Found) -> Saved {
        let root = self.tree(&Vec::from_iter(&found.files), 1);
        let (files, bytes) = (found.files.len() as u64, found.files.values().sum());
        let (paths, tags, flawed_files) = (job.paths.clone(), job.all_tags(), found.flawed_files);
        let details = Details { root, paths, tags, files, bytes, flawed_files };
        let parent = series.parent.as_ref().and_then(|parent| self.get(parent.id));
        let layout = Layout {
            mounts: found.mounts.clone(),
            views: found.views.clone(),
            links: found.links.clone(),
            all_points: found.other_mounts.iter().cloned().collect(),
            ..Layout::default()
        };
        let mut survey = series.survey(&KEYS, job, layout, parent);
        survey.unmounted = found.unmounted.iter().cloned().collect();
        let unreadable = found.unreadable.iter().map(PathBuf::as_path).collect();
        survey.count(&|node| self.nodes.get(&node.id).cloned(), root, &unreadable);
        let counters = cairn_content::report::Counters::default();
        let report = cairn_content::report::Report::new(&counters);
        found.torn.iter().for_each(|path| report.flaw(path, cairn_content::report::Flaw::ChangedWhileRead));
        found.unreadable.iter().for_each(|path| report.flaw(path, rustix::io::Errno::ACCESS.into()));
        survey.follow_unsound(&|node| self.nodes.get(&node.id).cloned(), root, &report);
        if job.guest.is_some() {
            survey.weigh_disks(as_path(&job.paths[0]), [Vec::new(), Vec::from_iter(found.files.clone())]);
        }
        let own = self.listed.iter().filter(|(_, past)| past.source == series.source);
        survey.listed = own.map(|(_, past)| (past.time, past.id)).collect();
        let links = found.links.iter().map(|pair| {
            let [named, real] = [&pair.0, &pair.1].map(|path| path.as_os_str().as_bytes().to_vec());
            cairn_format::surroundings::Link { named, real }
        });
        let flaw =
            |path: &PathBuf| FlawedFile { path: path.as_os_str().as_bytes().into(), problem: String::new() };
        let flaws = found.torn.iter().chain(&found.unreadable).take(self.named_flaws).map(flaw).collect();
        let found = (&survey, Surroundings { links: links.collect(), ..Surroundings::default() });
        self.writers += 1;
        let (writer, source) = (WriterId(self.writers), series.source);
        let (mut public, mut private) =
            job.additions(&KEYS, &series, (writer, self.now), &details, found, flaws);
        leave_only_what_level_has(self.level, &mut public, &mut private);
        (self.tamper)(&mut public, &mut private);
        let record = SnapshotRecord::seal_in(&KEYS, source, writer, "host".into(), self.now, &details);
        let record = record.with_additions(&KEYS, &details, &public, &private);
        let (id, object) = (record.id(), ObjectRef { id: ObjectId(0), group: GroupId(0), len: 0 });
        let (host, committed, checked_loss) = (HostId(1), Position(writer.0), Epoch(0));
        let snapshot = Snapshot { id, host, record, object, committed, checked_loss, bytes, former_of: None };
        let past = Past::open(&snapshot, &KEYS).expect("it was just sealed");
        self.listed.push((snapshot, past));
        Saved {
            id,
            source,
            parent: series.parent.map(|parent| parent.writer.0),
            losses: private.contents.losses,
        }
    }

    /// The folder that holds `files`, whose names in it are at `depth`.
    fn tree(&mut self, files: &[(&PathBuf, &u64)], depth: usize) -> ChunkRef {
        let (mut builder, mut nodes) = (DirectoryBuilder::default(), Vec::new());
        for below in files.chunk_by(|a, b| a.0.iter().nth(depth) == b.0.iter().nth(depth)) {
            let (path, &len) = below[0];
            let kind = match path.iter().nth(depth + 1) {
                Some(_) => Kind::Directory(self.tree(below, depth + 1)),
                None => Kind::File(Content::from((len > 0).then_some(Extent { len, chunk: None }))),
            };
            let name = path.iter().nth(depth).expect("it is that deep").as_bytes().into();
            let (permissions, uid, gid, mtime, xattrs, hard_link, stamp) = Default::default();
            builder.push(
                &KEYS,
                Entry { name, kind, permissions, uid, gid, mtime, xattrs, hard_link, stamp },
                &mut nodes,
            );
        }
        let top = builder.finish(&KEYS, &mut nodes);
        self.nodes.extend(nodes.into_iter().map(|node| (node.id(), node)));
        top
    }

    /// The series and the parent of a backup that finds nothing.
    fn series(&mut self, job: &Job) -> (SourceId, Option<u64>) {
        let Saved { source, parent, .. } = self.back_up(job, &Found::default());
        (source, parent)
    }

    /// The numbers of the backups that are left once each series has been cut to its last.
    fn left_by_keep_last(&mut self) -> Vec<u64> {
        self.expire(&Retention::of(Rules { keep_last: 1, ..Rules::default() }));
        self.listed.iter().map(|(_, past)| past.writer.0).collect()
    }

    fn get(&self, id: SnapshotId) -> Option<&Snapshot> {
        self.listed.iter().map(|(snapshot, _)| snapshot).find(|snapshot| snapshot.id == id)
    }

    fn expire(&mut self, policy: &Retention) {
        let snapshots =
            self.listed.iter().map(|(snapshot, _)| (snapshot.clone(), Wholeness::Whole)).collect();
        for verdict in retention::plan(policy, snapshots, self.now) {
            self.listed
                .retain(|(snapshot, _)| snapshot.id != verdict.snapshot.id || !verdict.reasons.is_empty());
        }
    }
}

/// Hosts no longer write below level 6, but such records are still read.
fn leave_only_what_level_has(level: Level, public: &mut Public, private: &mut Private) {
    if level >= Level::SIXTH {
        return;
    }
    (public.job, public.is_numbered) = (None, level >= Level::FIFTH);
    public.comparison = public.comparison.take().filter(|_| level >= Level::THIRD).map(|it| {
        cairn_format::series::Comparison {
            with: it.with,
            holds: it.holds,
            is_import: it.is_import,
            ..Default::default()
        }
    });
    let surroundings = private.surroundings.as_mut().expect("every backup has them");
    (surroundings.last_sound, surroundings.accepted, surroundings.last_forced) = Default::default();
    surroundings.peaks.iter_mut().for_each(|peak| peak.descent = None);
}

fn job(paths: &str) -> Job {
    Job { paths: paths.split(' ').map(Into::into).collect(), ..Job::default() }
}

fn named(job: Job) -> Job {
    Job { name: Some("a".into()), ..job }
}

fn dump(file: &str, command: &str) -> Job {
    let command = Command { words: command.split(' ').map(Into::into).collect(), folder: "/".into() };
    Job { is_stream: true, command: Some(command), ..job(file) }
}

fn found(files: &[(&str, u64)]) -> Found {
    Found { files: files.iter().map(|&(path, size)| (path.into(), size)).collect(), ..Found::default() }
}

#[test]
fn a_loss_is_seen_in_records_of_every_level_and_across_each_rise() {
    let (both, job) = (found(&[("/etc/a", 9000), ("/srv/a", 900)]), job("/etc /srv"));
    let shrunk = found(&[("/etc/a", 9000), ("/srv/a", 20)]);
    for levels in [[2, 2, 6, 6], [2, 6, 6, 6], [3, 3, 6, 6], [6, 6, 6, 6]] {
        let mut host = Host::at(Level(levels[0]));
        let good = host.back_up(&job, &both);
        for level in &levels[1..] {
            host.level = Level(*level);
            let saved = host.back_up(&job, &shrunk);
            let lost: Vec<_> = saved.losses.iter().map(|loss| (&loss.path[..], loss.hold.snapshot)).collect();
            assert_eq!((saved.source, lost), (good.source, vec![(&b"/srv"[..], good.id)]), "{levels:?}");
            host.expire(&Retention::of(Rules { keep_last: 1, ..Rules::default() }));
            assert_eq!(host.listed.len(), 2, "{levels:?}");
        }
        assert_eq!(host.back_up(&job, &both).losses, []);
    }
}

#[test]
fn more_losses_than_a_record_can_name_still_hold_their_snapshot() {
    let paths: Vec<_> =
        (0..3000).map(|number| format!("/home/a-customer-with-a-long-name-{number:04}")).collect();
    let (mut host, job) = (Host::at(Level::NEWEST), job(&paths.join(" ")));
    let all = Vec::from_iter(paths.iter().map(|path| (path.as_str(), 100)));
    let good = host.back_up(&job, &found(&all));
    assert!(host.back_up(&job, &found(&[])).losses.len() < 2000);
    let all_but_the_last = host.back_up(&job, &found(&all[..2999]));
    let losses = all_but_the_last.losses.iter().map(|loss| (escape(&loss.path), loss.hold.snapshot));
    assert_eq!(Vec::from_iter(losses), [("/home".into(), good.id), (paths[2999].clone(), good.id)]);
    assert_eq!(host.back_up(&job, &found(&all)).losses, []);
}

#[test]
fn totals_need_none_of_the_nodes_that_a_tree_shares_with_its_parent() {
    let (mut host, job) = (Host::at(Level::NEWEST), job("/srv"));
    host.back_up(&job, &found(&[("/srv/same/a", 1), ("/srv/turns", 2), ("/srv/x", 4)]));
    let shared = host.tree(&[(&"/a".into(), &1)], 1);
    let files = found(&[("/srv/same/a", 1), ("/srv/turns/b", 8), ("/srv/y", 16)]).files;
    let root = host.tree(&Vec::from_iter(&files), 1);
    let mut survey = Survey::new(&job.paths, Layout::default(), Some(host.listed[0].1.clone()));
    survey.count(
        &|node| host.nodes.get(&node.id).filter(|_| node != shared).cloned(),
        root,
        &Default::default(),
    );
    assert_eq!(survey.parts()[0].totals.map(|totals| (totals.files, totals.bytes)), Some((3, 25)));
}
