//! The backup of a virtual machine, and the job that makes one for each guest of a hypervisor.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

use cairn_backup::{
    Source,
    image::{Address, Disk, Disks, Moment, Whereabouts},
    series::GuestSeries,
};
use cairn_core::{Error, ErrorCode, Result, ensure, error};
use cairn_env::Env;
use cairn_guests::{Export, Guest, Hypervisor, Keeper, Order};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::timeout;

use crate::{
    Ending, Input, Job, Listener, Notice, Options, Outcome, Report, Runner, Verbosity, identity,
    runner::{Stop, unless_stopped},
    save::Run,
    shares::{Note, end_of_share, side_by_side},
    unlisted,
};

/// One guest reads while the other waits for its agent or its commit. More would pass a host's two cores and 256 MiB.
const GUESTS_AT_ONCE: usize = 2;
const ASKED_AT_ONCE: usize = 8;
/// For a question to the cluster once the guest is saved.
const PATIENCE: Duration = Duration::from_secs(60);

/// How a guest is held during its backup.
#[derive(Clone, Debug)]
pub struct Holding {
    pub scratch: Option<PathBuf>,
    pub skipped_disks: Vec<String>,
    pub freezes: bool,
}

/// Every guest of a hypervisor.
#[derive(Clone, Debug)]
pub struct Guests {
    pub hypervisor: Hypervisor,
    /// Each is `GUEST`, or `GUEST/DISK`.
    pub skipped: Vec<String>,
    pub holding: Holding,
    /// Those that an earlier try has saved.
    pub saved: Vec<String>,
}

impl Job {
    pub(crate) fn without_guests(&self, saved: &[String]) -> Self {
        let mut rest = self.clone();
        if let Input::Guests(guests) = &mut rest.input {
            guests.saved = saved.into();
        }
        rest
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct GuestOutcome {
    pub guest: String,
    #[serde(flatten)]
    pub outcome: Outcome,
}

/// Starts a keeper for each pass. So a guest is held only once its backup has a place in the cluster.
struct GuestsDisks {
    order: Order,
    cache_dir: PathBuf,
    env: Env,
    listener: Arc<dyn Listener>,
    keeper: Mutex<Option<Keeper>>,
    was_frozen: Mutex<bool>,
}

impl GuestsDisks {
    /// Fails if the keeper gave the backup up. Returns whether the guest is thawed and released.
    fn end(&self, is_committed: bool) -> Result<bool> {
        let Some(keeper) = self.keeper.lock().take() else { return Ok(true) };
        let (kept, cleared) = keeper.end(is_committed);
        let is_clear = cleared.map_err(|cause| self.listener.hear(Notice::Trouble(cause))).is_ok();
        kept.map(|()| is_clear)
    }
}

impl Disks for GuestsDisks {
    fn open(&self, notes: &BTreeMap<String, String>) -> Result<Moment> {
        self.end(false)?;
        let keeper = Keeper::start(Order { notes: notes.clone(), ..self.order.clone() }, &self.cache_dir)?;
        let moment = self.keeper.lock().insert(keeper).moment()?;
        *self.was_frozen.lock() = moment.frozen == Ok(true);
        futures::executor::block_on(self.env.step("guest.held"));
        let disk =
            |Export { file_name, name, bitmap, note, cluster_bytes, is_staged, may_change, is_encrypted }| {
                Disk {
                    name: file_name,
                    address: Address::unix(&moment.socket, name),
                    bitmap,
                    note,
                    cluster_bytes,
                    is_staged,
                    may_change,
                    is_encrypted,
                }
            };
        Ok(Moment {
            disks: moment.exports.into_iter().map(disk).collect(),
            files: Vec::from_iter(moment.files),
            unreadable: moment.unreadable.into_iter().map(|store| (store.name, store.kind)).collect(),
            failed_freeze: moment.frozen.err(),
            whereabouts: Some(Whereabouts { site: moment.site, is_stopped: moment.is_stopped }),
        })
    }

    fn fill_stage(&self, name: &str, bytes: u64) -> Result<()> {
        self.keeper.lock().as_mut().ok_or_else(cairn_client::passes::interrupted)?.fill_stage(name, bytes)
    }

    fn confirm(&self) -> Result<()> {
        self.keeper.lock().as_mut().map_or_else(|| Err(cairn_client::passes::interrupted()), Keeper::confirm)
    }
}

impl Runner<'_> {
    /// `job` gives the name and the options. A clone has the UUID of another guest, and is told from that by its name.
    pub(crate) async fn back_up_guest(
        &self,
        job: &Job,
        (guest, is_clone): (Guest, bool),
        holding: &Holding,
        stop: impl Future<Output = Error>,
    ) -> Result<Report> {
        let (env, stop) = (self.connection.ledger()?.env().clone(), stop.shared());
        let of = |guest: &Guest| Job { input: Input::Guest(guest.clone(), holding.clone()), ..job.clone() };
        let unidentified = of(&guest);
        let found = tokio::select! {
            biased;
            cause = stop.clone() => Err(cause),
            found = async { env.blocking(move || guest.identified()).await } => found,
        };
        let guest = match found {
            Ok(guest) if is_clone => as_clone(guest),
            Ok(guest) => guest,
            // Whoever has stopped the job shouldn't wait while the cluster is told of each guest.
            Err(cause) if [ErrorCode::Interrupted, ErrorCode::OutOfTime].contains(&cause.code) => {
                return Err(cause);
            }
            Err(cause) => {
                identity::note_failure_of_guests(&Run::new(self, &unidentified), &cause).await;
                return Err(cause);
            }
        };
        let job = of(&guest);
        let report = self.save_guest(&job, guest.clone(), holding, stop.clone()).await?;
        let run = Run::new(self, &job);
        let is_overtaken = tokio::select! {
            biased;
            _ = stop.clone() => false,
            found = timeout(PATIENCE, is_overtaken(&run)) => matches!(found, Ok(Ok(true))),
        };
        if is_overtaken { self.save_guest(&job, guest, holding, stop).await } else { Ok(report) }
    }

    async fn save_guest(
        &self,
        job: &Job,
        guest: Guest,
        holding: &Holding,
        stop: impl Future<Output = Error>,
    ) -> Result<Report> {
        let (env, cache_dir) = (self.connection.ledger()?.env().clone(), self.connection.cache_dir());
        let (mut run, mut stop) = (Run::new(self, job), std::pin::pin!(stop));
        let (series, member) = (identity::first_series_id(&run)?.0, identity::member(&run)?);
        let recent = match member {
            None => Vec::new(),
            Some(_) => tokio::select! {
                recent = identity::recent_of_guest(&run) => recent?,
                cause = &mut stop => return Err(cause),
            },
        };
        let order = Order {
            guest,
            scratch: std::path::absolute(
                holding.scratch.clone().unwrap_or_else(|| cairn_guests::default_scratch(&cache_dir)),
            )?,
            series,
            member,
            notes: BTreeMap::new(),
            recent,
            skipped_disks: holding.skipped_disks.clone(),
            freezes: holding.freezes,
            is_dry_run: job.options.dry_run,
        };
        let (listener, (keeper, was_frozen)) = (self.listener.clone(), Default::default());
        let disks =
            Arc::new(GuestsDisks { order, cache_dir, env: env.clone(), listener, keeper, was_frozen });
        let saved = run.save(Source::images(&run.paths()[0], disks.clone())?, stop).await;
        env.blocking(move || {
            // The keeper knows better than the reader why an export has failed.
            let (is_clear, report) = (disks.end(saved.is_ok())?, saved?);
            Ok(Report {
                frozen: Some(*disks.was_frozen.lock()),
                is_complete: is_clear && report.is_complete,
                ..report
            })
        })
        .await
    }

    /// Each guest has its own series, and its own outcome. The job's is the worst of them.
    pub(crate) async fn run_guests(&self, job: &Job, guests: &Guests, stop: &Stop) -> Outcome {
        let run = Run::new(self, job);
        let (found, known) = match unless_stopped(list(&run, guests.clone()), stop).await {
            Ok(found) => found,
            Err(cause) => return Outcome::of(job.label().into(), Err(run.note(cause).await)),
        };
        let share =
            |limit: Option<u64>| limit.map(|all| all.div_ceil(found.len().clamp(1, GUESTS_AT_ONCE) as u64));
        let given = job.options.clone();
        let options = Options {
            limit_read: share(given.limit_read),
            limit_upload: share(given.limit_upload),
            // Their lines of progress would overwrite each other.
            verbosity: if given.verbosity == Verbosity::Normal { Verbosity::Quiet } else { given.verbosity },
            ..given
        };
        let (each, now) = (&Job { options, ..job.clone() }, jiff::Timestamp::now);
        let notes = &Vec::from_iter(found.iter().map(|(guest, _)| Note::of(self, job, Some(&guest.name))));
        let needs = &Vec::from_iter(notes.iter().map(|note| note.read().need(now())));
        let save = |(number, (guest, is_clone)): (usize, (Guest, bool))| async move {
            let (mut each, began) = (each.clone(), now());
            let waiting = needs.get(GUESTS_AT_ONCE.max(number + 1)..).unwrap_or_default();
            let need = side_by_side(waiting, GUESTS_AT_ONCE);
            each.options.share_ends =
                each.options.share_ends.and_then(|end| end_of_share(end, [(need, end)]));
            let name = guest.name.clone();
            let own = guests
                .skipped
                .iter()
                .filter_map(|it| Some(it.strip_prefix(&name)?.strip_prefix('/')?.into()));
            let holding = Holding { skipped_disks: own.collect(), ..guests.holding.clone() };
            let saved = self.back_up_guest(&each, (guest, is_clone), &holding, stop.clone()).await;
            let record = notes[number].read();
            notes[number].write(&match saved {
                Err(_) if stop.peek().is_some() => record.cut_off(),
                Err(_) => record.after_failure(began, now()),
                Ok(_) => record.after_end(began, now()),
            });
            let outcome = Outcome::of(job.label().into(), saved);
            self.listener
                .job_ended(&Outcome { job: format!("{}, {name:?}", job.label()), ..outcome.clone() });
            GuestOutcome { guest: name, outcome }
        };
        let mut guests: Vec<_> = futures::stream::iter(found)
            .enumerate()
            .map(save)
            .buffer_unordered(GUESTS_AT_ONCE)
            .collect()
            .await;
        guests.sort_by(|one, other| one.guest.cmp(&other.guest));
        let is_unheard = |it: &&GuestOutcome| {
            it.outcome.result == Ending::Failed && GuestSeries::named(&known, &it.guest).is_none()
        };
        let tell = async {
            match guests.iter().find(is_unheard) {
                Some(GuestOutcome { guest, outcome }) => {
                    let reason = outcome.reason.as_deref().unwrap_or_default();
                    unlisted::note_failure(
                        &run,
                        &error!(Io, "{guest:?} has never been saved here: {reason}"),
                    )
                    .await;
                }
                None => unlisted::dismiss_failure(&run).await,
            }
        };
        tokio::select! {
            biased;
            _ = stop.clone() => {}
            () = tell => {}
        }
        let unsaved = guests.iter().filter(|guest| guest.outcome.backup.is_none()).count();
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

/// Whether another member has saved a stopped copy of the guest since the run began. That may have been left behind when
/// the guest moved here. Below format level 7 its record doesn't say that it was stopped, so it would be `latest`.
async fn is_overtaken(run: &Run<'_>) -> Result<bool> {
    let Some(here) = identity::member(run)?.filter(|_| !run.job.options.dry_run) else { return Ok(false) };
    let newest = identity::recent_of_guest(run).await?.pop();
    Ok(run.job.options.time.is_none()
        && newest.is_some_and(|it| it.machine != here && it.is_of_stopped_guest()))
}

/// The guest that has waited longest comes first, so that a job which keeps running out of time starves none. New guests
/// come last, since a first backup may take hours. It also returns the series of the guests that this machine has saved.
async fn list(
    run: &Run<'_>,
    Guests { hypervisor, skipped, saved, holding }: Guests,
) -> Result<(Vec<(Guest, bool)>, Vec<GuestSeries>)> {
    let mut found = run.runner.connection.ledger()?.env().blocking(move || hypervisor.guests()).await?;
    found.retain(|guest| !skipped.contains(&guest.name));
    // A mistyped pattern or URI mustn't pass for a backup.
    ensure!(!found.is_empty(), NotFound, "there is no guest to save; check the job's `guests`");
    // If the cluster doesn't answer, this fails once in place of each guest.
    let known = identity::series_of_guests(run).await?;
    let clones = clones_among(run, &found, &holding, &known).await?;
    found.retain(|guest| !saved.contains(&guest.name));
    found.sort_by_cached_key(|guest| {
        let last_saved = GuestSeries::named(&known, &guest.name).and_then(|series| series.last_saved);
        (last_saved.is_none(), last_saved)
    });
    Ok((found.into_iter().map(|guest| (guest.clone(), clones.contains(&guest.name))).collect(), known))
}

fn as_clone(guest: Guest) -> Guest {
    Guest { uuid: guest.uuid.as_ref().map(|uuid| format!("{uuid} {}", guest.name)), ..guest }
}

/// The names of the guests that must not go by their UUID alone: another guest has it too, or once had. Only libvirt rules that out.
/// The UUID's series stays with the name that it was last saved under.
async fn clones_among(
    run: &Run<'_>,
    guests: &[Guest],
    holding: &Holding,
    known: &[GuestSeries],
) -> Result<Vec<String>> {
    let env = run.runner.connection.ledger()?.env().clone();
    let unidentified = Vec::from_iter(guests.iter().filter(|guest| guest.uuid.is_none()).cloned());
    // A guest that doesn't answer fails at its turn.
    let identify = move |guest: Guest| {
        let env = env.clone();
        async move { env.blocking(move || guest.identified().ok().filter(|guest| guest.uuid.is_some())).await }
    };
    let answers: Vec<_> =
        futures::stream::iter(unidentified).map(identify).buffered(ASKED_AT_ONCE).collect().await;
    let series_of = |guest| {
        let job = Job { input: Input::Guest(guest, holding.clone()), ..run.job.clone() };
        identity::first_series_id(&Run::new(run.runner, &job))
    };
    let mut clones = Vec::new();
    for guest in answers.iter().flatten() {
        let last_series = GuestSeries::named(known, &guest.name).map(|series| series.source);
        let is_shared =
            answers.iter().flatten().any(|other| other.uuid == guest.uuid && other.name != guest.name);
        if last_series == Some(series_of(as_clone(guest.clone()))?)
            || is_shared && last_series != Some(series_of(guest.clone())?)
        {
            clones.push(guest.name.clone());
        }
    }
    Ok(clones)
}
