//! Prometheus metrics. Each node reports itself, and the leader also the cluster.

use std::{convert::Infallible, sync::Arc, time::Duration};

use cairn_api::status::lag_seconds;
use cairn_core::{Build, Context, Principal, Result, Timestamp};
use cairn_env::{Handler, OsRuntime, Payload, Runtime};
use cairn_ledger::{
    Ledger, MirrorLag, PackCondition,
    messages::{GetStatus, Status},
    slowness::Part,
};
use cairn_ledger_policy::{Assess, capacity::Capacity};
use cairn_node::Node;
use futures::future::BoxFuture;
use hyper::{
    Request, Response, StatusCode,
    body::Incoming,
    header::{AUTHORIZATION, CONTENT_TYPE},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use prometheus_client::{
    encoding::prometheus_text,
    metrics::{
        counter::Counter,
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::{Histogram, exponential_buckets},
        info::Info,
    },
    registry::Registry,
};
use tokio::{
    net::TcpListener,
    sync::Semaphore,
    time::{Instant, timeout},
};

use super::labelled::{describe_disks, describe_fleet};
use crate::settings_file::Address;

/// Scrapers are few, so more connections than this wait.
const MAX_SCRAPES: usize = 16;
const SCRAPE_LIMIT: Duration = Duration::from_secs(10);
/// A leader that has just lost its majority must still answer a scrape.
const STATUS_LIMIT: Duration = Duration::from_secs(2);

type ByMethod = [(&'static str, &'static str); 1];

/// Stands in front of a node and counts its requests.
pub struct Metrics {
    node: Arc<Node>,
    requests: Arc<Requests>,
    /// Of the token that opens the series which name hosts. Two hashes take the same time to compare wherever they differ.
    token: Option<blake3::Hash>,
}

struct Requests {
    seconds: Family<ByMethod, Histogram, fn() -> Histogram>,
    failures: Family<[(&'static str, String); 2], Counter>,
    received_bytes: Counter,
    sent_bytes: Counter,
}

impl Handler for Metrics {
    fn handle(&self, peer: Principal, method: &str, request: Payload) -> BoxFuture<'static, Result<Payload>> {
        let (requests, began) = (self.requests.clone(), Instant::now());
        requests.received_bytes.inc_by(request.size() as u64);
        let reply = self.node.handle(peer, method, request);
        // A peer chooses the name, so only known ones may become labels.
        let method = self.node.method(method).unwrap_or("unknown");
        Box::pin(async move {
            let reply = reply.await;
            requests.seconds.get_or_create(&[("method", method)]).observe(began.elapsed().as_secs_f64());
            match &reply {
                Ok(payload) => requests.sent_bytes.inc_by(payload.size() as u64),
                Err(error) => {
                    let labels = [("method", method.into()), ("kind", format!("{:?}", error.kind))];
                    requests.failures.get_or_create(&labels).inc()
                }
            };
            reply
        })
    }
}

impl Metrics {
    pub fn new(node: Arc<Node>, token: Option<&str>) -> Self {
        let requests = Requests {
            seconds: Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 4.0, 8))),
            failures: Family::default(),
            received_bytes: Counter::default(),
            sent_bytes: Counter::default(),
        };
        Self { node, requests: Arc::new(requests), token: token.map(|it| blake3::hash(it.as_bytes())) }
    }

    /// Binds the address, and returns the task that serves it.
    pub async fn export(
        self: Arc<Self>,
        address: &Address,
    ) -> Result<impl Future<Output = Infallible> + use<>> {
        let listener =
            TcpListener::bind(&*address.0).await.context(|| format!("can't serve metrics on {address}"))?;
        let scrapes = Arc::new(Semaphore::new(MAX_SCRAPES));
        Ok(async move {
            loop {
                let turn = scrapes.clone().acquire_owned().await;
                let Ok((socket, _)) = listener.accept().await else {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    continue;
                };
                let this = self.clone();
                tokio::spawn(async move {
                    let service = service_fn(|request| this.respond(request));
                    let exchange = http1::Builder::new()
                        .keep_alive(false)
                        .serve_connection(TokioIo::new(socket), service);
                    drop((timeout(SCRAPE_LIMIT, exchange).await, turn));
                });
            }
        })
    }

    async fn respond(&self, request: Request<Incoming>) -> hyper::http::Result<Response<String>> {
        if request.uri().path() != "/metrics" {
            return Response::builder().status(StatusCode::NOT_FOUND).body("see /metrics\n".into());
        }
        // A wrong token still gets the counts, so that a mistake in it silences no alert.
        let shown =
            request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        let shown = shown.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
        let names_hosts = shown.is_some_and(|(_, token)| self.token == Some(blake3::hash(token.as_bytes())));
        let mut registry = Registry::with_prefix("cairn");
        self.describe_node(&mut registry);
        let mut ledger = None;
        if self.node.replica().is_leader()
            && let Ok(Ok(status)) = timeout(STATUS_LIMIT, self.node.ledger().ask(GetStatus)).await
        {
            self.describe_cluster(&mut registry, &status);
            ledger = Some(self.node.replica().read().clone());
        }
        // A large fleet takes a while, for which neither commits nor the node's other tasks may wait.
        let page = tokio::task::spawn_blocking(move || {
            if let Some(ledger) = ledger {
                describe_fleet(&mut registry, &ledger, OsRuntime::current().wall_clock(), names_hosts);
            }
            let mut text = String::new();
            prometheus_text::encode(&mut text, &registry).expect("a string takes any text");
            text
        });
        match page.await {
            Ok(text) => Response::builder().header(CONTENT_TYPE, prometheus_text::CONTENT_TYPE).body(text),
            Err(_) => Response::builder().status(StatusCode::SERVICE_UNAVAILABLE).body(String::new()),
        }
    }

    fn describe_node(&self, registry: &mut Registry) {
        let Requests { seconds, failures, received_bytes, sent_bytes } = &*self.requests;
        registry.register("request_seconds", "Time to serve a request", seconds.clone());
        registry.register("request_failures", "Requests that were refused or failed", failures.clone());
        registry.register("received_bytes", "Bytes of requests", received_bytes.clone());
        registry.register("sent_bytes", "Bytes of replies", sent_bytes.clone());
        let replica = self.node.replica();
        let report = replica.report(|report| report.clone());
        describe_disks(registry, &report.disks);
        registry.register("node_build", "The release that it runs", Info::new([("version", Build::VERSION)]));
        let mut gauge =
            |name: &str, help: &str, value: u64| registry.register(name, help, ConstGauge::new(value));
        gauge(
            "node_newest_level",
            "The highest format level that it supports",
            report.support.newest.0.into(),
        );
        gauge("node_ledger_differs", "Whether its ledger differs from most voters'", report.differs.into());
        gauge("node_leader", "Whether this node leads the ledger", replica.is_leader().into());
        gauge("node_caught_up", "Whether it has caught up with the ledger", report.caught_up.into());
        gauge("node_index_loaded", "Whether it has loaded its index ranges", report.index_loaded.into());
        gauge("node_position", "Its position in the ledger", replica.read().position().0);
        gauge("node_used_bytes", "Bytes of shards that it stores", report.used_bytes);
        gauge("node_free_bytes", "Bytes that it has room for", report.free_bytes);
        gauge("node_full", "Whether only its reserve is left", report.full.into());
        gauge(
            "node_failed",
            "Whether its own folder or all its disks have failed",
            report.failure().is_some().into(),
        );
        let failed_disks = report.disks.iter().filter(|disk| disk.problem.is_some()).count();
        gauge("node_failed_disks", "Its disks that are out of service", failed_disks as u64);
        let slow_disks = report.disks.iter().filter(|disk| disk.slow).count();
        gauge("node_slow_disks", "Its disks that are far slower than its others", slow_disks as u64);
        let (rotten, errors) = report
            .disks
            .iter()
            .fold((0, 0), |(rotten, errors), disk| (rotten + disk.rotten_shards, errors + disk.io_errors));
        gauge("node_rotten_shards", "Shards that have failed a checksum or a read since it started", rotten);
        gauge("node_disk_errors", "Other operations that its disks have failed since it started", errors);
        if let Some(shards) = report.missing_shards {
            gauge("node_missing_shards", "Shards that it has yet to rebuild", shards);
        }
    }

    fn describe_cluster(&self, registry: &mut Registry, status: &Status) {
        let now = OsRuntime::current().wall_clock();
        let (summary, nodes) = (&status.summary, || status.map.members());
        let versions = Family::<[(&str, String); 1], Gauge>::default();
        for host in self.node.replica().read().hosts().iter().filter(|host| !host.revoked) {
            let version = host.build.as_ref().map_or("unknown", |build| &build.version);
            versions.get_or_create(&[("version", version.into())]).inc();
        }
        let slow = Family::<[(&str, String); 2], Gauge>::default();
        for (node, part) in nodes().flat_map(|node| Part::ALL.map(|part| (node, part))) {
            let labels = [("node", node.spec.name.clone()), ("part", part.name().into())];
            slow.get_or_create(&labels).set((node.up && node.slow == Some(part)).into());
        }
        registry.register("slow_node", "Whether this part makes a node far slower than its peers", slow);
        let borne = Family::<[(&str, String); 1], Gauge>::default();
        for site in cairn_api::status::SiteRow::all(status) {
            borne
                .get_or_create(&[("site", site.name)])
                .set((site.loss == cairn_ledger::SiteLoss::Borne).into());
        }
        registry.register(
            "site_loss_borne",
            "Whether backups and restores would go on without this site",
            borne,
        );
        registry.register("hosts_by_version", "Hosts, by the release that they last ran", versions);
        let mut gauge =
            |name: &str, help: &str, value: u64| registry.register(name, help, ConstGauge::new(value));
        gauge(
            "healthy",
            "Whether all nodes are up and caught up, at full redundancy",
            status.is_healthy().into(),
        );
        gauge(
            "halted",
            "Whether the ledger has gone back in time, and awaits recovery",
            summary.halted.into(),
        );
        gauge("nodes", "Nodes in the cluster", nodes().count() as u64);
        gauge(
            "nodes_down",
            "Nodes that the leader doesn't hear from",
            nodes().filter(|node| !node.up).count() as u64,
        );
        let (nodes, domains) = status.margin().map_or((0, 0), |margin| (margin.nodes, margin.domains));
        gauge("bearable_nodes", "How many more nodes all data can lose now", nodes as u64);
        gauge("bearable_domains", "How many whole failure domains all data can lose now", domains as u64);
        let is_readable = status.condition_of_data() == PackCondition::Readable;
        gauge("data_readable", "Whether all stored data is known to be readable now", is_readable.into());
        let capacity = Capacity::of(&status.map, &status.usage(), status.growth);
        let is_low = capacity.as_ref().is_some_and(|capacity| capacity.shortfall.is_some());
        gauge("space_low", "Whether it is time to add nodes or disks", is_low.into());
        if let Some(days) = capacity.and_then(|capacity| capacity.days_left) {
            gauge(
                "until_full_seconds",
                "At the last four weeks' rate of growth",
                days.saturating_mul(86_400),
            );
        }
        gauge("level", "The format level that nodes may write", status.map.level.0.into());
        gauge("client_level", "The format level that hosts may write", status.map.client_level.0.into());
        gauge(
            "list_in_doubt",
            "Whether collection waits for a silent node",
            (!status.may_know_more.is_empty()).into(),
        );
        gauge("epoch", "The epoch", summary.epoch.0);
        gauge("snapshots", "Snapshots", summary.snapshots);
        gauge("snapshot_bytes", "Bytes of all snapshots, before deduplication", summary.snapshot_bytes);
        gauge("damaged_snapshots", "Snapshots that lack a chunk", summary.damaged_snapshots);
        gauge(
            "unverified_snapshots",
            "Snapshots on copies that nobody has verified",
            summary.unverified_snapshots,
        );
        gauge("waiting_backups", "Backups that wait for their turn", summary.waiting_backups);
        gauge("packs", "Live packs", summary.packs);
        gauge("lost_packs", "Packs that can't be read", summary.lost_packs);
        gauge("segments", "Segments of the index", summary.segments);
        gauge("deltas", "Segments that await consolidation", summary.deltas);
        gauge("index_entries", "Entries in all segments", summary.index_entries);
        gauge("open_backups", "Backups that are running", summary.open_backups);
        gauge(
            "backups_awaiting_salvage",
            "Backups that ended early and aren't settled",
            summary.awaiting_salvage,
        );
        gauge("collecting", "Whether a collection is running", summary.collecting.into());
        if let Some(time) = summary.last_collected {
            gauge("last_collection_timestamp_seconds", "When a collection last ended", time.0 / 1000);
        }
        let (is_failing, (interval, lag)) = mirror_most_overdue(&self.node.replica().read(), now);
        gauge(
            "mirror_lag_seconds",
            "The age of the first snapshot that the most overdue mirror lacks",
            lag_seconds(&lag, now),
        );
        gauge("mirror_snapshots_behind", "Snapshots that this mirror lacks", lag.snapshots);
        gauge("mirror_failing", "Whether the last push to any mirror failed", is_failing.into());
        gauge(
            "mirror_interval_seconds",
            "How often the cluster is to push to this mirror, if at all",
            interval,
        );
        gauge("hosts", "Hosts that are enrolled and not revoked", summary.hosts);
    }
}

/// Whether any mirror's last push failed, and the interval and the lag of the one that is behind by the most intervals. So one
/// pair of series makes the alerts fire for any of them.
fn mirror_most_overdue(ledger: &Ledger, now: Timestamp) -> (bool, (u64, MirrorLag)) {
    let mirroring = ledger.mirroring();
    let first = (mirroring.schedule.as_ref().map_or(0, |it| it.every.as_secs()), ledger.mirror_lag());
    let others = ledger.other_mirrors().into_iter().map(|(other, lag)| (other.schedule.every.as_secs(), lag));
    let intervals = |(every, lag): &(u64, MirrorLag)| lag_seconds(lag, now) as f64 / (*every).max(1) as f64;
    let worst =
        others.fold(first, |worst, other| if intervals(&other) > intervals(&worst) { other } else { worst });
    (mirroring.failure.is_some() || mirroring.others.iter().any(|other| other.failure.is_some()), worst)
}
