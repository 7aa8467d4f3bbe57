//! The job that saves each guest of a hypervisor, and then makes their spot checks.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use cairn_content::{
    image::{Errand, Reason},
    read::Tab,
};
use cairn_core::{Context, Error, ErrorCode, Result, error};
use cairn_guests::Guest;
use cairn_series::GuestSeries;
use futures::StreamExt;
use jiff::Timestamp;

use super::{
    GuestOutcome, Guests, Holding,
    disks::Duty,
    lanes::{AT_ONCE, Lanes, READING},
    listing::list,
    queue::Standing,
};
use crate::{
    Ending, Job, Listener, Notice, Options, Outcome, Report, Runner, Verbosity,
    runner::{Stop, last_words, unless_stopped},
    save::Run,
    shares::{Note, end_of_share, side_by_side},
    stop_at, unlisted,
};

/// One run of the job.
struct Window<'a> {
    runner: &'a Runner<'a>,
    /// It has the options for one guest.
    each: Job,
    guests: &'a Guests,
    /// Each with whether it is a clone.
    found: Vec<(Guest, bool)>,
    notes: Vec<Note>,
    needs: Vec<f64>,
    lanes: Lanes,
    /// All guests share the limit on reading.
    tab: Tab,
    began: Instant,
    stop: &'a Stop,
}

/// One guest's backup in a run.
struct Turn {
    number: usize,
    /// From before the run.
    standing: Standing,
    began: cairn_core::Timestamp,
    took: Duration,
    outcome: GuestOutcome,
}

/// A late check is a dry run, which would repeat all that the guest's backup has said. This passes on only a guest's failed release.
struct OnlyTrouble {
    listener: Arc<dyn Listener>,
    has_heard: AtomicBool,
}

impl Listener for OnlyTrouble {
    fn hear(&self, notice: Notice) {
        if matches!(notice, Notice::Trouble(_)) {
            self.has_heard.store(true, Relaxed);
            self.listener.hear(notice);
        }
    }
}

impl Runner<'_> {
    /// Each guest has its own series, and its own outcome. The job's is the worst of them.
    pub(crate) async fn run_guests(&self, job: &Job, guests: &Guests, stop: &Stop) -> Outcome {
        let (run, began) = (Run::new(self, job), Instant::now());
        let (found, known) = match unless_stopped(list(&run, guests.clone()), stop).await {
            Ok(found) => found,
            Err(cause) => return Outcome::of(job.label().into(), Err(run.note(cause).await)),
        };
        let given = job.options.clone();
        let spare = self.connection.ledger().ok().map(|ledger| ledger.env().spare_memory());
        let lanes = Lanes::new(found.len(), given.limit_upload.is_some(), spare);
        let options = Options {
            limit_upload: given.limit_upload.map(|all| all.div_ceil(found.len().clamp(1, READING) as u64)),
            // Their lines of progress would overwrite each other.
            verbosity: if given.verbosity == Verbosity::Normal { Verbosity::Quiet } else { given.verbosity },
            ..given
        };
        let notes = Vec::from_iter(found.iter().map(|(guest, _)| Note::of(self, job, Some(&guest.name))));
        let needs = notes.iter().map(|note| note.read().need(Timestamp::now())).collect();
        let (each, numbers) = (Job { options, ..job.clone() }, futures::stream::iter(0..found.len()));
        let tab = Tab::default();
        let window = &Window { runner: self, each, guests, found, notes, needs, lanes, tab, began, stop };
        let turns: Vec<_> =
            numbers.map(|number| window.save(number)).buffer_unordered(AT_ONCE).collect().await;
        let all_took = began.elapsed();
        turns.iter().for_each(|turn| window.note_standing(turn, all_took));
        let checking = futures::stream::iter(turns).map(|turn| window.check(turn.number, turn.outcome));
        let mut guests: Vec<_> = checking.buffer_unordered(AT_ONCE).collect().await;
        guests.sort_by(|one, other| one.guest.cmp(&other.guest));
        let unsaved = guests.iter().filter(|guest| guest.outcome.backup.is_none()).count();
        let is_new = |it: &&GuestOutcome| {
            it.outcome.result == Ending::Failed && GuestSeries::named(&known, &it.guest).is_none()
        };
        // No series has heard of these.
        let untold = match (stop.peek().filter(|_| unsaved > 0), guests.iter().find(is_new)) {
            (Some(cause), _) => Some(Error {
                message: format!("{unsaved} of {} guests weren't saved: {}", guests.len(), cause.message),
                ..cause.clone()
            }),
            (None, Some(GuestOutcome { guest, outcome, .. })) => {
                let reason = outcome.reason.as_deref().unwrap_or_default();
                Some(error!(Io, "{guest:?} has never been saved here: {reason}"))
            }
            (None, None) => None,
        };
        let tell = async {
            match untold {
                Some(cause) => unlisted::note_failure(&run, &cause).await,
                None => unlisted::dismiss_failure(&run).await,
            }
        };
        tokio::select! {
            () = tell => {}
            () = last_words(stop.clone()) => {}
        }
        Outcome {
            job: job.label().into(),
            result: guests.iter().map(|guest| guest.outcome.result).max().unwrap_or(Ending::Saved),
            reason: (unsaved > 0)
                .then(|| format!("guests that weren't saved: {unsaved} of {}", guests.len())),
            backup: None,
            guests,
        }
    }
}

impl Window<'_> {
    async fn save(&self, number: usize) -> Turn {
        let (mut each, now) = (self.each.clone(), Timestamp::now);
        // A job without time to spare would never come to the checks.
        let checks_later = !each.options.dry_run && each.options.share_ends.is_none_or(|end| end > now());
        let duty = self.enter(if checks_later { Errand::SaveFirst } else { Errand::Save }).await;
        let (began, waiting) = (now(), self.needs.get(READING.max(number + 1)..).unwrap_or_default());
        let need = side_by_side(waiting, READING);
        each.options.share_ends = each.options.share_ends.and_then(|end| end_of_share(end, [(need, end)]));
        let (record, clock) = (self.notes[number].read(), Instant::now());
        let (standing, time) = (record.standing, cairn_core::Timestamp(began.as_millisecond().max(0) as u64));
        if number < READING {
            // This stands if the run is killed.
            self.notes[number].write(&record.clone().with(standing.after_failure(time, true, true)));
        }
        let saved = self.back_up(self.runner, &each, number, &duty, self.stop.clone()).await;
        self.notes[number].write(&match saved {
            Err(_) if self.stop.peek().is_some() => record.cut_off(),
            Err(_) => record.after_failure(began, now()),
            Ok(_) => record.after_end(began, now()).with(Standing::default()),
        });
        Turn {
            number,
            standing,
            began: time,
            took: clock.elapsed(),
            outcome: self.conclude(number, &duty, saved),
        }
    }

    fn note_standing(&self, turn: &Turn, all_took: Duration) {
        if turn.outcome.outcome.backup.is_none() {
            let (note, took_most) = (&self.notes[turn.number], turn.took * 2 > all_took);
            note.write(&note.read().with(turn.standing.after_failure(
                turn.began,
                turn.number < READING,
                took_most,
            )));
        }
    }

    /// Makes the spot check that the guest's backup has left, on a new view of it. One that can't be made stays due.
    async fn check(&self, number: usize, mut saved: GuestOutcome) -> GuestOutcome {
        let is_due = |report: &&mut Report| report.disks.iter().any(|disk| disk.has_late_check);
        let Some(report) = saved.outcome.backup.as_mut().filter(is_due) else { return saved };
        let listener =
            Arc::new(OnlyTrouble { listener: self.runner.listener.clone(), has_heard: false.into() });
        let runner = Runner { listener: listener.clone(), ..*self.runner };
        let trial =
            Job { options: Options { dry_run: true, ..self.each.options.clone() }, ..self.each.clone() };
        let (duty, stop) =
            (self.enter(Errand::Check).await, stop_at(self.stop.clone(), trial.options.share_ends));
        let checked = self.back_up(&runner, &trial, number, &duty, stop).await;
        if listener.has_heard.load(Relaxed) {
            saved.outcome.result = Ending::Incomplete;
        }
        let checked = match checked
            .context(|| format!("the spot check of {:?} is left to its next backup", saved.guest))
        {
            Ok(checked) => checked,
            Err(cause) => {
                if ![ErrorCode::Interrupted, ErrorCode::OutOfTime].contains(&cause.code) {
                    self.runner.listener.hear(Notice::Trouble(cause));
                }
                return saved;
            }
        };
        report.bytes_checked += checked.bytes_checked;
        for disk in &mut report.disks {
            disk.bytes_checked +=
                checked.disks.iter().find(|it| it.name == disk.name).map_or(0, |it| it.bytes_checked);
        }
        let differing =
            checked.disks.into_iter().filter(|disk| disk.read_whole == Some(Reason::ChangeMissed));
        let differing = Vec::from_iter(differing.map(|disk| disk.name));
        if differing.is_empty() {
            return saved;
        }
        // No snapshot can be flagged once it is committed.
        if let Some(snapshot) = &report.snapshot {
            self.runner.listener.hear(Notice::Trouble(error!(
                Io,
                "snapshot {snapshot} of {:?} may hold old bytes, since {} changed without a bitmap showing that; restore from a later one",
                saved.guest,
                differing.join(" and ")
            )));
        }
        let duty = self.enter(Errand::Mend(differing)).await;
        let mended = self.back_up(self.runner, &self.each, number, &duty, self.stop.clone()).await;
        let mended =
            mended.context(|| "it has changed without its bitmap showing that, and couldn't be saved again");
        self.conclude(number, &duty, mended.map(|report| Report { is_complete: false, ..report }))
    }

    async fn enter(&self, errand: Errand) -> Arc<Duty> {
        let duty = Duty {
            errand,
            is_hurried: self.found.len() > READING,
            tab: self.tab.clone(),
            lane: self.lanes.lane(),
            ..Duty::default()
        };
        duty.lane.enter().await;
        duty.into()
    }

    async fn back_up(
        &self,
        runner: &Runner<'_>,
        job: &Job,
        number: usize,
        duty: &Arc<Duty>,
        stop: impl Future<Output = Error>,
    ) -> Result<Report> {
        let (guest, is_clone) = self.found[number].clone();
        let own = self
            .guests
            .skipped
            .iter()
            .filter_map(|it| Some(it.strip_prefix(&guest.name)?.strip_prefix('/')?.into()));
        let holding = Holding { skipped_disks: own.collect(), ..self.guests.holding.clone() };
        let saved = runner.back_up_guest(job, (guest, is_clone), (&holding, duty), stop).await;
        duty.lane.leave();
        saved
    }

    fn conclude(&self, number: usize, duty: &Duty, saved: Result<Report>) -> GuestOutcome {
        let (guest, label) = (self.found[number].0.name.clone(), self.each.label());
        let committed =
            duty.committed.lock().filter(|_| saved.as_ref().is_ok_and(|it| it.snapshot.is_some()));
        let outcome = Outcome::of(label.into(), saved);
        self.runner.listener.job_ended(&Outcome { job: format!("{label}, {guest:?}"), ..outcome.clone() });
        GuestOutcome {
            guest,
            committed_after: committed.map(|time| (time - self.began).as_secs_f64()),
            outcome,
        }
    }
}
