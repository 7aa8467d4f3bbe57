//! Keeps a server's ranges loaded as the ledger moves on.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{Entry, IdRange, NodeId, Result};
use cairn_ledger::{ClusterMap, Listing};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::time::{Instant, sleep_until};

use super::{
    IndexServer,
    coverage::{Failure, Missing},
    served::Served,
    table::{Source, Table},
};
use crate::{consolidate::delta_backlog_limit, read::is_damage, segment::weight};

/// Each load holds up to 15 MiB.
const TABLES_AT_ONCE: usize = 6;
/// What one fetch of deltas may take. Small enough that adding it to the ranges holds up no lookup for long.
const LOT_DELTAS: usize = 1024;
const LOT_ENTRIES: u64 = 1 << 17;
/// Caps the RAM for deltas at 128 MiB, should consolidation fail.
const MAX_RECENT_ENTRIES: usize = 2 << 20;
/// A server reads deltas only for this long after a request. Most of the time the second server of a range
/// gets none, and then loads only what consolidation has gathered.
pub(super) const ALERT_FOR: Duration = Duration::from_secs(5);
/// The pause before loading again what has failed. It doubles for as long as anything keeps failing.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

enum Loaded {
    Table(Listing, Source, Result<Arc<Table>>),
    Deltas { were_failed: bool, deltas: Vec<(Listing, Result<Vec<Entry>>)> },
}

pub(super) struct Loader {
    server: Arc<IndexServer>,
    map_version: u64,
    loads: FuturesUnordered<BoxFuture<'static, Loaded>>,
    tables_loading: BTreeSet<String>,
    /// Whether deltas are being fetched for the first time, and whether again. Retries hold up no others.
    deltas_loading: [bool; 2],
    retry_at: Instant,
    pause: Duration,
    warned: Option<Instant>,
    /// Every file that may be on the disk.
    files: BTreeSet<String>,
    may_have_stray_files: bool,
}

fn ranges_of(node: NodeId, map: &ClusterMap) -> Vec<IdRange> {
    let is_served = |range: &IdRange| map.index_servers(*range).iter().any(|server| server.id == node);
    IdRange::ALL.split(map.range_bits).filter(is_served).collect()
}

impl Loader {
    pub async fn run(server: Arc<IndexServer>) {
        let disk = server.disk.clone();
        let files = server.segments.env.blocking(move || disk.list()).await.unwrap_or_default();
        let mut loader = Self {
            server: server.clone(),
            map_version: 0,
            loads: FuturesUnordered::new(),
            tables_loading: BTreeSet::new(),
            deltas_loading: [false; 2],
            retry_at: Instant::now(),
            pause: FIRST_PAUSE,
            warned: None,
            files: files.into_iter().collect(),
            may_have_stray_files: true,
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
            for range in ranges_of(server.replica.node(), ledger.map()) {
                let kept = before.iter().position(|served| served.range == range).map(|at| before.remove(at));
                state.ranges.push(kept.unwrap_or_else(|| Served::new(range, server.segments.env.random())));
            }
        }
        state.map_version = self.map_version;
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
        if std::mem::take(&mut self.may_have_stray_files) {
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
        let ranges = &server.state.read().ranges;
        let may_retry = self.retry_at <= Instant::now();
        for has_failed in [false, true] {
            if !has_failed || may_retry {
                self.start_tables(ranges, has_failed);
                self.start_deltas(ranges, has_failed);
            }
        }
    }

    fn start_tables(&mut self, ranges: &[Served], has_failed: bool) {
        // Those that a range waits for come first: the others only replace what it has.
        for is_news in [true, false] {
            for served in ranges {
                let is_due = |missing: &&Missing| {
                    missing.failure.is_some() == has_failed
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

    fn start_deltas(&mut self, ranges: &[Served], were_failed: bool) {
        let is_alert = self.server.last_asked.lock().is_some_and(|asked| asked.elapsed() < ALERT_FOR);
        let has_room = ranges.iter().map(|served| served.recent.len()).sum::<usize>() < MAX_RECENT_ENTRIES;
        if self.deltas_loading[usize::from(were_failed)] || !is_alert || !has_room {
            return;
        }
        let needs_all = self.server.last_needed_all.lock().is_some_and(|at| at.elapsed() < ALERT_FOR);
        let (claims, mut due) = (self.server.claims.lock(), Vec::new());
        let is_wanted = |delta: &&Missing| {
            needs_all
                || !claims.has_claimed(delta.writer())
                || claims.was_met_within(delta.writer(), ALERT_FOR)
        };
        for served in ranges {
            let wanted = || served.coverage.missing_deltas().filter(is_wanted);
            if wanted().nth(delta_backlog_limit(served.range.bits)).is_none() || served.is_stalled() {
                let missing = wanted().filter(|missing| missing.failure.is_some() == were_failed);
                due.extend(missing.take(LOT_DELTAS).map(|missing| missing.listing));
            }
        }
        drop(claims);
        due.sort_by_key(|listing| (listing.committed, listing.segment.object.id));
        due.dedup();
        let mut entries = 0;
        due.retain(|listing| {
            let fits = entries < LOT_ENTRIES;
            entries += weight(&listing.segment);
            fits
        });
        if !due.is_empty() {
            self.deltas_loading[usize::from(were_failed)] = true;
            let server = self.server.clone();
            self.spawn(async move {
                let segments: Vec<_> = due.iter().map(|listing| listing.segment).collect();
                let deltas = due.into_iter().zip(server.segments.read_whole(&segments).await).collect();
                Loaded::Deltas { were_failed, deltas }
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
            Loaded::Deltas { were_failed, deltas } => {
                self.deltas_loading[usize::from(were_failed)] = false;
                for (listing, entries) in deltas {
                    match entries {
                        Ok(entries) => {
                            ranges.iter_mut().for_each(|served| served.add_delta(&listing, &entries))
                        }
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
                self.pause =
                    if since > LONGEST_PAUSE { FIRST_PAUSE } else { LONGEST_PAUSE.min(2 * self.pause) };
                self.retry_at = Instant::now() + self.pause;
            }
        }
    }
}
