//! Runs some jobs, one after another. One that fails doesn't keep the others from running.

use std::{cmp::Reverse, path::Path};

use cairn_core::{Error, Result, error};
use futures::FutureExt;
use jiff::{Timestamp, Zoned, tz::TimeZone};

use crate::{
    Ending, Input, Job, Notice, Outcome, Runner, StopTime, Timetable,
    runner::last_words,
    save::Run,
    shares::{Note, end_of_share},
    stop_at,
    tries::Tries,
};

pub struct Night<'a> {
    pub jobs: Vec<Job>,
    /// Where jobs are locked, and snapshots of volumes are noted and mounted.
    pub state_dir: &'a Path,
    /// A file that notes which jobs are saved, so that another try passes over them.
    pub tries: Option<&'a Path>,
    /// With it, only the jobs that are due run.
    pub timetable: Option<Timetable>,
    pub ignores_hours: bool,
    /// Whether the cluster hears of a job that isn't started. A person who started the run may only have come at the wrong hour.
    pub reports_skipped_jobs: bool,
}

pub struct NightReport {
    pub outcomes: Vec<Outcome>,
    pub verdict: Verdict,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Saved,
    Incomplete,
    /// A job has failed, and another try may save it.
    TryAgain,
    /// A job has failed or wasn't run, and another try tonight wouldn't help.
    GivenUp,
}

impl Night<'_> {
    /// `signal` gives the reason, if the run must end early.
    pub async fn run(
        mut self,
        runner: &Runner<'_>,
        signal: impl Future<Output = Error> + Send + 'static,
    ) -> Result<NightReport> {
        // Without a credential no command should stop a service.
        runner.keys()?;
        let (listener, mut tries) = (&*runner.listener, Tries::read(self.tries));
        tries.write(self.tries, listener);
        let (start, all_jobs) = (Zoned::now(), self.jobs.clone());
        let run_began = start.timestamp();
        if let Some(timetable) = &mut self.timetable {
            self.jobs = timetable.due(self.jobs, &start, listener);
        }
        self.promote_overtaken(runner, run_began, tries.began());
        self.jobs.sort_by_key(|job| tries.unfinished.contains(job.label()));
        let signal = signal.boxed().shared();
        let is_signalled = || signal.clone().now_or_never().is_some();
        let last_words = last_words(signal.clone()).boxed().shared();
        let skip = async |job: &Job, result, cause: Error| {
            if self.reports_skipped_jobs {
                let run = Run::new(runner, job);
                tokio::select! {
                    biased;
                    () = last_words.clone() => {}
                    _ = run.note(cause.clone()) => {}
                }
            }
            Outcome {
                job: job.label().into(),
                result,
                reason: Some(cause.message),
                backup: None,
                guests: Vec::new(),
            }
        };
        let (mut outcomes, mut may_mend) = (Vec::<Outcome>::new(), false);
        let was_in_hours = Vec::from_iter(self.jobs.iter().map(|job| end_of(job, tries.began()).is_some()));
        for (number, job) in self.jobs.iter().enumerate() {
            let claim = self.timetable.as_mut().map(|timetable| timetable.claim(job, &Zoned::now()));
            if matches!(claim, Some(None)) {
                continue;
            }
            let name = job.label().to_owned();
            listener.job_begins(&name);
            let end = if self.ignores_hours { Some(Timestamp::MAX) } else { end_of(job, tries.began()) };
            let note = Note::of(runner, job, None);
            let record = note.read();
            let stopped = || record.clone().stopped_from_outside(run_began, Timestamp::now());
            let outcome = match (tries.saved.get(&name), end) {
                (Some(None), _) => {
                    listener.hear(Notice::SavedByEarlierTry { job: name });
                    continue;
                }
                // A late `after` might clear away what has come since the snapshot.
                (Some(Some(failure)), _) => {
                    let reason = Some(format!("an earlier try saved it, but then {failure}"));
                    Outcome { job: name, result: Ending::Failed, reason, backup: None, guests: Vec::new() }
                }
                (None, _) if is_signalled() => {
                    may_mend = true;
                    note.write(&stopped());
                    skip(job, Ending::Failed, error!(Io, "not run, as the run was stopped before its turn"))
                        .await
                }
                (None, None) => {
                    // The jobs before it may have used up its hours.
                    if was_in_hours[number] {
                        note.write(&record.overtaken(run_began));
                    }
                    let cause =
                        error!(OutOfTime, "not run, as this is outside its hours; --now runs it anyway");
                    skip(job, Ending::OutOfTime, cause).await
                }
                (None, Some(end)) => {
                    tries.unfinished.insert(name.clone());
                    tries.write(self.tries, listener);
                    let job_began = Timestamp::now();
                    let began = job_began.as_second();
                    self.timetable
                        .iter_mut()
                        .for_each(|timetable| timetable.note(job, began, false, listener));
                    let later =
                        self.jobs[number + 1..].iter().filter(|it| !tries.saved.contains_key(it.label()));
                    let later = later.filter_map(|job| {
                        let (end, record) = (end_of(job, tries.began())?, Note::of(runner, job, None).read());
                        Some((record.need(job_began), record.end(run_began, end)))
                    });
                    // A single backup learns of an end from outside by itself, but no guest knows of another's.
                    let has_many = matches!(job.input, Input::Guests(_));
                    let own_end = if has_many { record.end(run_began, end) } else { end };
                    let share_ends = end_of_share(own_end, later).filter(|_| !self.ignores_hours);
                    // One guest that keeps failing mustn't have all the others frozen and saved again at each try.
                    let saved_guests =
                        self.timetable.as_mut().and_then(|timetable| timetable.saved_guests(job));
                    let saved_guests =
                        saved_guests.unwrap_or(tries.saved_guests.entry(name.clone()).or_default());
                    let mut rest = job.without_guests(saved_guests);
                    (rest.options.share_ends, rest.options.ignores_hours) = (share_ends, self.ignores_hours);
                    // With `ignores_hours` it limits nothing, and otherwise `end` includes it.
                    rest.options.stop_at = None;
                    // This stands if the run is killed.
                    note.write(&stopped());
                    let outcome = runner.run(&rest, self.state_dir, stop_at(signal.clone(), Some(end))).await;
                    let now = Timestamp::now();
                    note.write(&match outcome.is_saved() {
                        false if is_signalled() => stopped(),
                        false if now >= end => record.cut_off(),
                        false => record.after_failure(job_began, now).still_running(run_began, now),
                        true => record.after_end(job_began, now).still_running(run_began, now),
                    });
                    saved_guests.extend(
                        outcome.guests.iter().filter(|it| it.outcome.is_saved()).map(|it| it.guest.clone()),
                    );
                    if let Some(timetable) = &mut self.timetable {
                        timetable.note(job, began, outcome.is_saved(), listener);
                    }
                    may_mend |= outcome.result == Ending::Failed;
                    if !is_signalled() {
                        tries.unfinished.remove(&name);
                    }
                    tries.saved.extend(outcome.is_saved().then(|| (name, outcome.reason.clone())));
                    tries.write(self.tries, listener);
                    outcome
                }
            };
            listener.job_ended(&outcome);
            outcomes.push(outcome);
        }
        let missed =
            self.timetable.as_mut().map(|timetable| timetable.missed(all_jobs, &start, &Zoned::now()));
        for job in missed.unwrap_or_default() {
            if outcomes.iter().all(|outcome| outcome.job != job.label()) {
                listener.job_begins(job.label());
                let note = Note::of(runner, &job, None);
                note.write(&note.read().overtaken(run_began));
                let cause =
                    error!(OutOfTime, "not run, as other jobs took all of its hours; give it longer ones");
                let outcome = skip(&job, Ending::OutOfTime, cause).await;
                listener.job_ended(&outcome);
                outcomes.push(outcome);
            }
        }
        tries.end();
        tries.write(self.tries, listener);
        let verdict = match outcomes.iter().map(|outcome| outcome.result).max().unwrap_or(Ending::Saved) {
            Ending::Saved => Verdict::Saved,
            Ending::Incomplete => Verdict::Incomplete,
            Ending::Failed if may_mend && (self.tries.is_none() || !tries.are_over()) => Verdict::TryAgain,
            Ending::Failed | Ending::OutOfTime => Verdict::GivenUp,
        };
        Ok(NightReport { outcomes, verdict })
    }

    /// Each job that others have kept from its turn passes all those before it whose hours end later, and so do the rest of those
    /// before it, in their order. So no job passes one whose hours end sooner. A periodic job that has failed, and not been
    /// overtaken since, stays last.
    fn promote_overtaken(&mut self, runner: &Runner<'_>, now: Timestamp, first_try: Timestamp) {
        let timetable = self.timetable.as_ref();
        let claim = |job: &Job| {
            let precedence = Note::of(runner, job, None).read().precedence(now);
            let failed = timetable.and_then(|timetable| timetable.failed_at(job));
            let end = end_of(job, first_try).filter(|_| failed.is_none() || precedence > failed)?;
            Some((end, Reverse(precedence)))
        };
        let mut queue = Vec::from_iter(self.jobs.drain(..).map(|job| (claim(&job), job)));
        let mut promoted = Vec::from_iter(queue.iter().filter_map(|(claim, job)| {
            Some((claim.filter(|(_, precedence)| precedence.0.is_some())?, job.label().to_owned()))
        }));
        promoted.sort_by_key(|&(claim, _)| claim);
        for (own, label) in promoted {
            let from =
                queue.iter().position(|(_, job)| job.label() == label).expect("it was taken from there");
            queue[..=from].sort_by_key(|(claim, _)| claim.is_none_or(|claim| claim > own));
        }
        self.jobs.extend(queue.into_iter().map(|(_, job)| job));
    }
}

/// When the job must stop, or `None` if it may not start. `stop_at` counts from when the run `began`, so that a job whose
/// turn comes late doesn't get another day.
fn end_of(job: &Job, began: Timestamp) -> Option<Timestamp> {
    let now = Zoned::now();
    let ends = [
        job.options.stop_at.map(|time| time.after(&began.to_zoned(TimeZone::system()))),
        job.hours.map(|hours| StopTime::Daily(hours.end).after(&now)),
    ];
    let end = ends.into_iter().flatten().min().unwrap_or(Timestamp::MAX);
    (end > now.timestamp() && job.hours.is_none_or(|hours| hours.contain(now.time()))).then_some(end)
}
