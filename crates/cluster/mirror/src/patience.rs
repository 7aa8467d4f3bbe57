//! How long a bucket is waited for, and how one unreadable object is told from an outage.
//!
//! A server that finds an object rotten fails its reads just as it would in an outage. So an object that was read before
//! serves as a *witness*. While that can't be read either, the bucket is out of service.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{Error, ErrorKind, Result, error};
use cairn_env::Outage;
use futures::{StreamExt, TryStreamExt, future::ready, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{Bucket, Kind, Name};

/// Once no read has worked for this long, whoever waits asks for the witness.
const LATE: Duration = Duration::from_secs(5);
const WITNESS_LIMIT: Duration = Duration::from_secs(10);
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// A server that has lost a disk has lost many objects. After the first, each gets this long.
const PATIENCE_AMID_DAMAGE: Duration = Duration::from_secs(10);
const LEAST_FAILURES: u32 = 3;
/// If so many fail and no pack is read, the witness may come from a cache. A sample of the other packs then decides.
const MAX_VERDICTS_IN_A_ROW: u32 = 64;
const SAMPLE_PACKS: usize = 1024;
/// A listing goes by the random end of an id first, so its beginning has packs of every age.
const SAMPLED_FROM: usize = 1 << 17;
const SAMPLES_AT_ONCE: usize = 16;

pub(crate) struct Patience {
    bucket: Arc<dyn Bucket>,
    limit: Duration,
    /// A reader's verdict changes nothing, and a push's has the pack sent again, or left out of the index.
    only_reads: bool,
    state: Mutex<State>,
    /// When the witness last failed. It is held while that is asked for.
    refused: tokio::sync::Mutex<Option<Instant>>,
    /// When a whole sample last failed. It is held while one is taken.
    sample_failed: tokio::sync::Mutex<Option<Instant>>,
}

struct State {
    /// Until then the address may be wrong, and nobody should wait to hear so.
    has_answered: bool,
    /// The last two objects that were read, the latest first: where, and when.
    witnesses: Vec<(Name, u32, Instant)>,
    outage: Outage,
    has_warned: bool,
    has_given_up: bool,
    unreadable: BTreeSet<Name>,
    last_verdict: Option<Instant>,
    verdicts_in_a_row: u32,
}

impl State {
    fn new(limit: Duration) -> Self {
        Self {
            has_answered: false,
            witnesses: Vec::new(),
            outage: Outage::new(limit),
            has_warned: false,
            has_given_up: false,
            unreadable: BTreeSet::new(),
            last_verdict: None,
            verdicts_in_a_row: 0,
        }
    }

    fn note_read(&mut self, name: Name, offset: u32) {
        self.witnesses.retain(|(other, ..)| *other != name);
        self.witnesses.truncate(1);
        self.witnesses.insert(0, (name, offset, Instant::now()));
        self.outage.end();
        (self.has_warned, self.has_given_up) = (false, false);
    }

    fn witness(&self, beside: Option<Name>) -> Option<(Name, u32, Instant)> {
        self.witnesses.iter().copied().find(|(name, ..)| Some(*name) != beside)
    }
}

impl Patience {
    pub fn new(bucket: Arc<dyn Bucket>, limit: Duration, only_reads: bool) -> Self {
        Self {
            bucket,
            limit,
            only_reads,
            state: State::new(limit).into(),
            refused: None.into(),
            sample_failed: None.into(),
        }
    }

    /// For a caller that has counted the last outage itself.
    pub fn start_anew(&self) {
        *self.state.lock() = State::new(self.limit);
    }

    /// Whether the object was taken for damaged only because its reads kept failing. It may be sound all the same.
    pub fn has_only_failed(&self, name: Name) -> bool {
        self.state.lock().unreadable.contains(&name)
    }

    pub fn has_any_only_failed(&self) -> bool {
        !self.state.lock().unreadable.is_empty()
    }

    pub async fn read(&self, name: Name, range: Range<u32>) -> Result<Bytes> {
        let bytes = self.ask(Some(name), || self.bucket.read(name.to_string(), range.clone())).await?;
        let mut state = self.state.lock();
        if !state.unreadable.contains(&name) {
            state.note_read(name, range.start);
            if matches!(name, Name::Object(Kind::Pack, _)) {
                state.verdicts_in_a_row = 0;
            }
        }
        Ok(bytes)
    }

    /// Repeats a request until it is answered. It fails as `Corrupt` if only the object that it is `about` is at fault.
    pub async fn ask<T, F: Future<Output = Result<T>>>(
        &self,
        about: Option<Name>,
        request: impl Fn() -> F,
    ) -> Result<T> {
        let last_failure = Mutex::new(None);
        tokio::select! {
            biased;
            () = self.until_out_of_service() => {
                let cause = last_failure.lock().take().map(|error| format!(" ({error})")).unwrap_or_default();
                Err(error!(Unavailable, "it has been out of service for over {} s{cause}", self.limit.as_secs()))
            }
            outcome = self.persist(about, request, &last_failure) => outcome,
        }
    }

    async fn persist<T, F: Future<Output = Result<T>>>(
        &self,
        about: Option<Name>,
        request: impl Fn() -> F,
        last_failure: &Mutex<Option<Error>>,
    ) -> Result<T> {
        // Only the failures count before and after which the witness was read.
        let (mut failures, mut failed_for, mut in_service_at) = (0, Duration::ZERO, None::<Instant>);
        let (mut tried_for, mut backoff) = (Duration::ZERO, cairn_env::Backoff::new(SHORTEST_PAUSE, LATE));
        loop {
            let began = Instant::now();
            let error = match request().await {
                Err(error) if error.is(ErrorKind::Unavailable) && self.state.lock().has_answered => error,
                outcome => {
                    self.state.lock().has_answered |= outcome.is_ok();
                    return outcome;
                }
            };
            *last_failure.lock() = Some(error.clone());
            let (is_known, has_witness) = {
                let state = self.state.lock();
                (about.is_some_and(|name| state.unreadable.contains(&name)), state.witness(about).is_some())
            };
            if is_known {
                return Err(unreadable(&error));
            }
            // A witness that comes and goes may settle nothing.
            if tried_for >= self.limit * if has_witness { 3 } else { 1 } {
                return Err(error);
            }
            let is_in_service = self.is_in_service(about, Instant::now()).await;
            if let Some(before) = in_service_at.filter(|_| is_in_service) {
                (failures, failed_for) = (failures + 1, failed_for + before.elapsed());
                if failures == LEAST_FAILURES && self.patience_for(about) == self.limit {
                    tracing::warn!(%error, "the mirror fails one request and serves others; trying again");
                }
                if failures >= LEAST_FAILURES && failed_for >= self.patience_for(about) {
                    return Err(self.judge(about, error).await);
                }
            }
            in_service_at = is_in_service.then(Instant::now);
            backoff.wait().await;
            // This process may have been frozen.
            tried_for += began.elapsed().min(self.limit / 2);
        }
    }

    fn patience_for(&self, about: Option<Name>) -> Duration {
        let is_amid_damage = self.state.lock().last_verdict.is_some_and(|last| last.elapsed() < self.limit);
        if about.is_some() && is_amid_damage { PATIENCE_AMID_DAMAGE } else { self.limit }
    }

    async fn judge(&self, about: Option<Name>, error: Error) -> Error {
        let Some(name) = about else { return error };
        self.state.lock().last_verdict = Some(Instant::now());
        let mut sample_failed = self.sample_failed.lock().await;
        if self.state.lock().verdicts_in_a_row >= MAX_VERDICTS_IN_A_ROW {
            if sample_failed.is_some_and(|failed| failed.elapsed() < self.limit) {
                return error;
            }
            if !self.may_be_rot().await {
                *sample_failed = Some(Instant::now());
                return error;
            }
            self.state.lock().verdicts_in_a_row = 0;
        }
        let mut state = self.state.lock();
        state.verdicts_in_a_row += u32::from(state.unreadable.insert(name));
        unreadable(&error)
    }

    /// Whether some other pack can be read, or so few are left that a reader can give each its own verdict. A lost volume's
    /// packs may be all that were sent in some weeks, and so be read one after another.
    async fn may_be_rot(&self) -> bool {
        let unjudged = |(name, _): (String, u64)| {
            ready(Ok(Name::parse(&name).filter(|&name| !self.has_only_failed(name))))
        };
        let listing = self.bucket.list(Kind::Pack.folder()).try_filter_map(unjudged).take(SAMPLED_FROM);
        let Ok(others) = listing.try_collect::<Vec<_>>().await else { return false };
        if self.only_reads && others.len() < SAMPLE_PACKS {
            return true;
        }
        let stride = (others.len() / SAMPLE_PACKS).max(1);
        let read = |name: Name| timeout(WITNESS_LIMIT, self.bucket.read(name.to_string(), 0..1));
        let reads = stream::iter(others.into_iter().step_by(stride)).map(read);
        reads.buffer_unordered(SAMPLES_AT_ONCE).any(|read| ready(matches!(read, Ok(Ok(_))))).await
    }

    /// Whether another object has been read after `since`, or can be now.
    async fn is_in_service(&self, beside: Option<Name>, since: Instant) -> bool {
        let mut refused = self.refused.lock().await;
        let Some((name, offset, read)) = self.state.lock().witness(beside) else { return false };
        if read > since || refused.is_some_and(|refused| refused > since) {
            return read > since;
        }
        let outcome = timeout(WITNESS_LIMIT, self.bucket.read(name.to_string(), offset..offset + 1)).await;
        let mut state = self.state.lock();
        match outcome {
            Ok(Ok(_)) => {
                state.note_read(name, offset);
                return true;
            }
            // A push has removed it.
            Ok(Err(error)) if !error.is(ErrorKind::Unavailable) => {
                state.witnesses.retain(|(other, ..)| *other != name)
            }
            // The other may do better.
            _ => {
                state.witnesses.reverse();
                *refused = Some(Instant::now());
            }
        }
        false
    }

    /// One count serves all requests. Once it has run out they fail at once, until the witness can be read again.
    async fn until_out_of_service(&self) {
        let mut pause = if self.state.lock().has_given_up { None } else { Some(LATE) };
        loop {
            if let Some(pause) = pause {
                sleep(pause).await;
            }
            let now = Instant::now();
            let is_in_service = self.is_in_service(None, now.checked_sub(LATE).unwrap_or(now)).await;
            let mut state = self.state.lock();
            if is_in_service || state.witnesses.is_empty() {
                pause = Some(LATE);
                continue;
            }
            pause = state.outage.pause(Instant::now());
            state.has_given_up = pause.is_none();
            if state.has_given_up {
                return;
            }
            if !std::mem::replace(&mut state.has_warned, true) {
                tracing::warn!("the mirror is out of service; waiting for up to {} s", self.limit.as_secs());
            }
        }
    }
}

fn unreadable(cause: &Error) -> Error {
    error!(Corrupt, "the server keeps failing to give it, though it gives other objects ({cause})")
}
