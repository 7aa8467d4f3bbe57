//! The metrics that name a disk, a host or a job.

use std::cmp::Reverse;

use cairn_api::{jobs::OLD_AFTER, status::Attention};
use cairn_core::Timestamp;
use cairn_format::series::short_id;
use cairn_ledger::{
    Figures, Ledger,
    fleet::{Age, ListedJob},
    messages::{DiskReport, DiskState},
};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{MetricType, gauge::ConstGauge},
    registry::Registry,
};

/// Hosts decide how many jobs they have. So each gets an equal share of these, and at least one.
const JOBS_SHOWN: usize = 20_000;
/// In a small fleet too, one host must not cost more than this.
const JOBS_SHOWN_OF_A_HOST: usize = 16;

type Labels = Vec<(&'static str, String)>;
/// Its name and help, and its value for each row that has one.
type Column<T> = (&'static str, &'static str, fn(&T) -> Option<u64>);

/// Gauges that share their labels.
#[derive(Debug)]
struct Table<T: 'static> {
    columns: &'static [Column<T>],
    rows: Vec<(Labels, T)>,
}

impl<T: std::fmt::Debug + Send + Sync> Collector for Table<T> {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        for (name, help, value_of) in self.columns {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (labels, value) in self.rows.iter().filter_map(|(labels, row)| Some((labels, value_of(row)?)))
            {
                // Hosts give some of these figures, and the library refuses what an `i64` can't hold.
                ConstGauge::new(value.min(i64::MAX as u64)).encode(family.encode_family(labels)?)?;
            }
        }
        Ok(())
    }
}

fn register<T: std::fmt::Debug + Send + Sync>(
    registry: &mut Registry,
    columns: &'static [Column<T>],
    rows: impl IntoIterator<Item = (Labels, T)>,
) {
    registry.register_collector(Box::new(Table { columns, rows: rows.into_iter().collect() }));
}

const DISK: &[Column<DiskReport>] = &[
    ("disk_used_bytes", "Bytes of shards on it", |disk| Some(disk.used_bytes)),
    ("disk_free_bytes", "Bytes that it has room for", |disk| Some(disk.free_bytes)),
    ("disk_full", "Whether only its reserve is left", |disk| Some((disk.state == DiskState::Full).into())),
    ("disk_failed", "Whether it is out of service", |disk| Some(disk.problem.is_some().into())),
    ("disk_slow", "Whether it is far slower than the node's others", |disk| Some(disk.slow.into())),
    ("disk_rotten_shards", "Failed checksums and reads since the node started", |disk| {
        Some(disk.rotten_shards)
    }),
    ("disk_errors", "Other failed operations since the node started", |disk| Some(disk.io_errors)),
];

const HOST: &[Column<Option<Timestamp>>] =
    &[("host_last_success_timestamp_seconds", "When it last made a snapshot, or 0", |time| {
        Some(time.map_or(0, seconds))
    })];

const TROUBLE: &[Column<u64>] =
    &[("host_trouble", "Present while a host has this trouble. With no `host`, how many have", |count| {
        Some(*count)
    })];

const JOB: &[Column<ListedJob>] = &[
    ("job_failed", "Whether its last run made no snapshot", |job| Some(job.trouble.failed.is_some().into())),
    ("job_last_run_timestamp_seconds", "When its last run ended", |job| {
        Some(seconds(job.job.runs.last()?.time))
    }),
    ("job_duration_seconds", "How long its last run took", |job| Some(figures(job)?.millis.div_ceil(1000))),
    ("job_size_bytes", "The size of the files in its last run", |job| Some(figures(job)?.bytes)),
    ("job_uploaded_bytes", "What its last run stored, before parity", |job| {
        Some(figures(job)?.bytes_uploaded)
    }),
    ("job_last_test_timestamp_seconds", "When a sample of it was last restored, or that was tried", |job| {
        Some(seconds(job.job.test.as_ref()?.time))
    }),
];

fn seconds(time: Timestamp) -> u64 {
    time.0 / 1000
}

fn figures(listed: &ListedJob) -> Option<&Figures> {
    listed.job.runs.last()?.figures.as_ref()
}

pub fn describe_disks(registry: &mut Registry, disks: &[DiskReport]) {
    register(registry, DISK, disks.iter().map(|disk| (vec![("disk", disk.path.clone())], disk.clone())));
}

/// Unless it `names_hosts`, it only counts the hosts with each trouble, which is enough for the alerts to fire.
pub fn describe_fleet(registry: &mut Registry, ledger: &Ledger, now: Timestamp, names_hosts: bool) {
    let age = Age { now, old_after: OLD_AFTER };
    let Attention { failed, incomplete, old, never } = Attention::of(&ledger.fleet(age));
    let hosts: Vec<_> = ledger.hosts().iter().filter(|host| !host.revoked).collect();
    let share = (JOBS_SHOWN / hosts.len().max(1)).clamp(1, JOBS_SHOWN_OF_A_HOST);
    let (mut shown, mut left_out, mut test_failed) = (Vec::new(), 0, Vec::new());
    for host in &hosts {
        let mut jobs = ledger.jobs_of(host.id, age);
        test_failed.extend(jobs.iter().any(ListedJob::has_failed_test).then(|| host.name.clone()));
        jobs.retain(|listed| !listed.job.is_dismissed);
        let count = jobs.len();
        // Two jobs may have one short id, and Prometheus refuses a series that comes twice.
        jobs.dedup_by_key(|listed| short_id(listed.source));
        jobs.sort_by_key(|listed| {
            Reverse((listed.needs_a_look(), listed.job.runs.last().map(|run| run.time)))
        });
        jobs.truncate(share);
        left_out += count - jobs.len();
        let labels =
            |listed: &ListedJob| vec![("host", host.name.clone()), ("job_id", short_id(listed.source))];
        shown.extend(jobs.into_iter().map(|listed| (labels(&listed), listed)));
    }
    if names_hosts {
        register(registry, JOB, shown);
        register(
            registry,
            HOST,
            hosts.iter().map(|host| (vec![("host", host.name.clone())], host.last_success)),
        );
        registry.register(
            "jobs_left_out",
            "Jobs that have no series of their own",
            ConstGauge::new(left_out as u64),
        );
    }

    let mut troubles = Vec::new();
    for (trouble, name, help, hosts) in [
        ("failed", "hosts_failed", "Hosts with a job whose last run failed", failed),
        (
            "incomplete",
            "hosts_incomplete",
            "Hosts with a job whose last snapshot lacks something",
            incomplete,
        ),
        (
            "old",
            "hosts_old",
            "Hosts whose last snapshot is over 26 hours old, or with a job that has stopped",
            old,
        ),
        ("never", "hosts_never_backed_up", "Hosts that have made no snapshot", never),
        ("test_failed", "hosts_test_failed", "Hosts with a job whose last test restore failed", test_failed),
    ] {
        registry.register(name, help, ConstGauge::new(hosts.len() as u64));
        let label = || ("trouble", trouble.to_owned());
        if names_hosts {
            troubles.extend(hosts.into_iter().map(|host| (vec![("host", host), label()], 1)));
        } else if !hosts.is_empty() {
            troubles.push((vec![label()], hosts.len() as u64));
        }
    }
    register(registry, TROUBLE, troubles);
}

#[test]
fn any_path_stays_one_label_and_any_figure_can_be_shown() {
    let disk = DiskReport {
        path: "/a\"} 1\nforged{b=\"\\".into(),
        state: DiskState::Up,
        used_bytes: u64::MAX,
        free_bytes: 0,
        problem: None,
        rotten_shards: 0,
        io_errors: 0,
        slow: false,
    };
    let (mut registry, mut page) = (Registry::default(), String::new());
    describe_disks(&mut registry, &[disk]);
    prometheus_client::encoding::prometheus_text::encode(&mut page, &registry).unwrap();
    let line = r#"disk_used_bytes{disk="/a\"} 1\nforged{b=\"\\"} 9223372036854775807"#;
    assert!(page.lines().any(|found| found == line), "{page}");
}
