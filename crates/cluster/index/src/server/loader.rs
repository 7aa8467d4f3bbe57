//! Keeps a server's ranges loaded as the ledger moves on.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cairn_core::{Epoch, IdRange, Result};
use cairn_env::Backoff;
use cairn_ledger::{Listing, Node};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::time::{Instant, sleep_until};

use super::{
    IndexServer, State,
    coverage::{Failure, Missing},
    served::Served,
    slice::{SHARED_BITS, is_on_demand, is_sliced},
    slicer::slicing_range,
    table::{Source, Table},
};
use crate::{
    consolidate::delta_backlog_limit,
    messages::{GetSlices, Item, MAX_SLICES},
    read::is_damage,
    segment::weight,
};

/// Each load holds up to 15 MiB.
const TABLES_AT_ONCE: usize = 6;
/// Requests to slicers. Each answer has a few megabytes at most.
const LANES_AT_ONCE: usize = 16;
/// What one such request may take. Small enough that adding it to the ranges holds up no lookup for long.
const LOT_ENTRIES: u64 = 1 << 17;
/// Caps the RAM for deltas at 128 MiB, should consolidation fail.
const MAX_RECENT_ENTRIES: usize = 2 << 20;
/// A server with a large share of the ranges reads deltas ahead for this long after a request. Most of the time the second
/// server of a range gets none, and then loads only what consolidation has gathered.
pub(super) const ALERT_FOR: Duration = Duration::from_secs(5);
/// The pause before loading again what has failed. It doubles for as long as anything keeps failing.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
const LATER_PAUSES: Backoff = Backoff::new(FIRST_PAUSE.saturating_mul(2), LONGEST_PAUSE);
/// Looking for stray files goes through every table, of which a large index gives each server tens of thousands.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// At most one request for slices is under way in each lane, so retries hold up no others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Lane {
    /// The range whose servers are asked.
    slicing: IdRange,
    were_failed: bool,
}

enum Loaded {
    Table(Listing, Source, Result<Arc<Table>>),
    Slices { lane: Lane, ranges: Vec<IdRange>, slices: Vec<(Listing, Result<Vec<Item>>)> },
}

pub(super) struct Loader {
    server: Arc<IndexServer>,
    map_version: u64,
    epoch: Epoch,
    loads: FuturesUnordered<BoxFuture<'static, Loaded>>,
    tables_loading: BTreeSet<String>,
    lanes_loading: BTreeSet<Lane>,
    retry_at: Instant,
    backoff: Backoff,
    warned: Option<Instant>,
    /// Every file that may be on the disk.
    files: BTreeSet<String>,
    may_have_stray_files: bool,
    sweep_at: Instant,
}

impl Loader {
    pub async fn run(server: Arc<IndexServer>) {
        let disk = server.disk.clone();
        let files = server.segments.env.blocking(move || disk.list()).await.unwrap_or_default();
        let mut loader = Self {
            server: server.clone(),
            map_version: 0,
            epoch: Epoch(0),
            loads: FuturesUnordered::new(),
            tables_loading: BTreeSet::new(),
            lanes_loading: BTreeSet::new(),
            retry_at: Instant::now(),
            backoff: LATER_PAUSES,
            warned: None,
            files: files.into_iter().collect(),
            may_have_stray_files: true,
            sweep_at: Instant::now(),
        };
        loop {
            let position = server.replica.read().position();
            let is_serving = loader.follow();
            loader.remove_stray_files().await;
            loader.start_loads();
            let (map_version, retry_at) = (loader.map_version, loader.retry_at);
            let news = server.replica.until(|ledger| {
                ledger.map().version != map_version || is_serving && ledger.position() > position
            });
            tokio::select! {
                biased;
                Some(loaded) = loader.loads.next() => loader.finish(loaded),
                () = news => {}
                () = server.attention.notified() => {}
                () = sleep_until(retry_at), if retry_at > Instant::now() => {}
                () = sleep_until(loader.sweep_at), if loader.may_have_stray_files => {}
            }
        }
    }

    /// Brings the ranges up to date with the ledger and with what was loaded, and says whether there are any.
    fn follow(&mut self) -> bool {
        let server = &self.server;
        let mut state = server.state.write();
        let ledger = server.replica.read();
        if self.map_version != ledger.map().version {
            (self.map_version, self.may_have_stray_files) = (ledger.map().version, true);
            let mut before = std::mem::take(&mut state.ranges);
            for range in ledger.map().ranges_served_by(server.replica.node()) {
                let kept = before.iter().position(|served| served.range == range).map(|at| before.remove(at));
                let mut served = kept.unwrap_or_else(|| Served::new(range, server.segments.env.random()));
                let is_first = ledger.map().index_servers(range)[0].id == server.replica.node();
                served.knows_claims_after =
                    is_first.then(|| served.knows_claims_after.unwrap_or(ledger.last_writer()));
                state.ranges.push(served);
            }
        }
        // Collection claims nothing, and its copies matter from the epoch in which it condemns the originals.
        if std::mem::replace(&mut self.epoch, ledger.epoch()) != self.epoch {
            let known = state.ranges.iter_mut().filter_map(|served| served.knows_claims_after.as_mut());
            known.for_each(|after| *after = ledger.last_writer());
        }
        (state.map_version, state.position) = (self.map_version, ledger.position());
        state.ranges.iter_mut().for_each(|served| served.coverage.follow(&ledger));
        drop(ledger);
        for served in &mut state.ranges {
            served.coverage.advance();
            self.may_have_stray_files |= served.release();
        }
        let is_loaded =
            state.ranges.iter().all(|served| served.coverage.is_warm && !served.coverage.is_hampered);
        let is_serving = !state.ranges.is_empty();
        drop(state);
        server.replica.report(|report| report.index_loaded = is_loaded);
        server.progress.send_replace(());
        is_serving
    }

    async fn remove_stray_files(&mut self) {
        let mut stray = BTreeSet::new();
        if self.sweep_at <= Instant::now() && std::mem::take(&mut self.may_have_stray_files) {
            self.sweep_at = Instant::now() + SWEEP_INTERVAL;
            stray = &self.files - &self.tables_loading;
            for served in &self.server.state.read().ranges {
                for table in served.tables.values() {
                    stray.remove(table.name());
                }
                for missing in served.coverage.missing_others() {
                    stray.remove(&Source::new(missing.listing.segment, served.range).file_name());
                }
            }
        }
        stray.append(&mut self.server.damaged_files.lock());
        if !stray.is_empty() {
            self.files.retain(|name| !stray.contains(name));
            let disk = self.server.disk.clone();
            // One that was never created can't be removed, and one that stays is found at the next start.
            self.server
                .segments
                .env
                .blocking(move || stray.iter().for_each(|name| drop(disk.remove(name))))
                .await;
        }
    }

    fn start_loads(&mut self) {
        let server = self.server.clone();
        let state = server.state.read();
        let may_retry = self.retry_at <= Instant::now();
        for has_failed in [false, true] {
            if !has_failed || may_retry {
                self.start_tables(&state.ranges, has_failed);
                self.start_slices(&state, has_failed);
            }
        }
    }

    fn start_tables(&mut self, ranges: &[Served], has_failed: bool) {
        // Those that a range waits for come first: the others only replace what it has.
        for is_news in [true, false] {
            for served in ranges {
                let is_due = |missing: &&Missing| {
                    missing.failure.is_some() == has_failed
                        && !is_sliced(&missing.listing.segment, served.range)
                        && (missing.listing.newest > served.coverage.complete) == is_news
                };
                for &Missing { listing, .. } in served.coverage.missing_others().filter(is_due) {
                    if self.tables_loading.len() >= TABLES_AT_ONCE - usize::from(!is_news) {
                        return;
                    }
                    let (source, server) = (Source::new(listing.segment, served.range), self.server.clone());
                    if self.tables_loading.insert(source.file_name()) {
                        self.files.insert(source.file_name());
                        self.spawn(async move {
                            Loaded::Table(
                                listing,
                                source,
                                Table::load(&server.segments, &server.disk, source).await.map(Arc::new),
                            )
                        });
                    }
                }
            }
        }
    }

    /// The deltas and sliced segments to fetch now, oldest first.
    fn due_slices(&self, state: &State, were_failed: bool) -> Vec<Listing> {
        let ranges = &state.ranges;
        let is_alert = self.server.last_asked.lock().is_some_and(|asked| asked.elapsed() < ALERT_FOR);
        let wants_all = were_failed || (is_alert && !state.serves_small_share());
        let has_room = ranges.iter().map(|served| served.recent.len()).sum::<usize>() < MAX_RECENT_ENTRIES;
        let (demanded, mut due) = (*self.server.demanded.lock(), Vec::new());
        for served @ Served { range, coverage, .. } in ranges {
            let wanted = if wants_all || served.is_stalled() { state.position } else { demanded };
            let sliced = coverage.missing_others().filter(|Missing { listing, .. }| {
                is_sliced(&listing.segment, *range)
                    && (listing.committed <= wanted
                        || coverage.holds_large_replaced
                        || !is_on_demand(&listing.segment, *range))
            });
            let takes_deltas = has_room
                && (coverage.missing_deltas().len() <= delta_backlog_limit(range.bits)
                    || served.is_stalled());
            let deltas = coverage
                .missing_deltas()
                .take_while(|delta| takes_deltas && delta.listing.committed <= wanted);
            let missing = sliced.chain(deltas).filter(|missing| missing.failure.is_some() == were_failed);
            due.extend(missing.take(MAX_SLICES).map(|missing| missing.listing));
        }
        due.sort_by_key(|listing| (listing.committed, listing.segment.object.id));
        due.dedup();
        due
    }

    /// Sends one request to each slicer that has something due, and isn't being asked already.
    fn start_slices(&mut self, state: &State, were_failed: bool) {
        let mut lots: BTreeMap<Lane, Vec<Listing>> = BTreeMap::new();
        for listing in self.due_slices(state, were_failed) {
            let slicing = slicing_range(&listing.segment, state.ranges[0].range.bits);
            lots.entry(Lane { slicing, were_failed }).or_default().push(listing);
        }
        for (lane, mut lot) in lots {
            if self.lanes_loading.len() >= LANES_AT_ONCE || !self.lanes_loading.insert(lane) {
                continue;
            }
            let mut entries = 0;
            lot.retain(|listing| {
                let fits = entries < LOT_ENTRIES;
                entries += weight(&listing.segment);
                fits
            });
            lot.truncate(MAX_SLICES);
            let mut slicers = Vec::new();
            if lane.slicing.bits >= SHARED_BITS {
                let ledger = self.server.replica.read();
                let servers = ledger.map().index_servers(lane.slicing);
                slicers.extend(servers.into_iter().filter(|node| node.up).map(Node::endpoint));
            }
            let ranges: Vec<_> = state.ranges.iter().map(|served| served.range).collect();
            let segments = lot.iter().map(|listing| listing.segment).collect();
            let (request, slicer) =
                (GetSlices { segments, ranges: ranges.clone() }, self.server.slicer.clone());
            self.spawn(async move {
                let slices = lot.into_iter().zip(slicer.fetch(&slicers, request).await).collect();
                Loaded::Slices { lane, ranges, slices }
            });
        }
    }

    fn spawn(&self, load: impl Future<Output = Loaded> + Send + 'static) {
        self.loads.push(self.server.segments.env.spawn(load).boxed());
    }

    fn finish(&mut self, loaded: Loaded) {
        let ranges = &mut self.server.state.write().ranges;
        let mut failures = Vec::new();
        match loaded {
            Loaded::Table(listing, source, table) => {
                self.tables_loading.remove(&source.file_name());
                self.may_have_stray_files = true;
                let wanting =
                    ranges.iter_mut().filter(|served| Source::new(listing.segment, served.range) == source);
                match table {
                    Ok(table) => wanting.for_each(|served| served.add_table(&listing, &table)),
                    Err(error) => failures.push((listing, error)),
                }
            }
            Loaded::Slices { lane, ranges: asked, slices } => {
                self.lanes_loading.remove(&lane);
                for (listing, items) in slices {
                    // A range that has come meanwhile isn't in the answer, and would take that for having no entries.
                    let wanting =
                        ranges.iter_mut().filter(|served| asked.binary_search(&served.range).is_ok());
                    match items {
                        Ok(items) => wanting.for_each(|served| served.add_items(&listing, &items)),
                        Err(error) => failures.push((listing, error)),
                    }
                }
            }
        }
        for (listing, error) in failures {
            let is_unreadable =
                is_damage(&error) || !self.server.replica.read().is_in_reach(listing.segment.object);
            let failure = if is_unreadable { Failure::Unreadable } else { Failure::Own };
            if failure == Failure::Own && self.warned.is_none_or(|at| at.elapsed() > WARNING_INTERVAL) {
                tracing::warn!(%error, "can't load a part of the index; hosts ask another node meanwhile");
                self.warned = Some(Instant::now());
            } else {
                // As a rule, consolidation has just replaced it.
                tracing::debug!(%error, "a segment wasn't loaded");
            }
            ranges.iter_mut().for_each(|served| served.coverage.note_failed(&listing, failure));
            if let Some(since) = Instant::now().checked_duration_since(self.retry_at) {
                let pause = if since > LONGEST_PAUSE {
                    self.backoff = LATER_PAUSES;
                    FIRST_PAUSE
                } else {
                    self.backoff.next_pause()
                };
                self.retry_at = Instant::now() + pause;
            }
        }
    }
}
