//! Which guests a job saves, and in what order.

use cairn_core::{Result, ensure};
use cairn_guests::Guest;
use cairn_series::GuestSeries;
use futures::StreamExt;

use super::{Guests, Holding, as_clone, queue};
use crate::{Input, Job, identity, save::Run, shares::Note};

const ASKED_AT_ONCE: usize = 8;

/// The guests in their order, each with whether it is a clone, and the series of those that this machine has saved.
pub async fn list(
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
    let now = run.runner.connection.ledger()?.env().wall_clock();
    let with_rank = |guest: Guest| {
        let last_saved = GuestSeries::named(&known, &guest.name).and_then(|series| series.last_saved);
        let note = Note::of(run.runner, run.job, Some(&guest.name));
        let mut record = note.read();
        // A first backup may take hours, so a new guest joins the end of the queue.
        if last_saved.is_none() && record.standing.found.is_none() {
            record.standing.found = Some(now);
            note.write(&record);
        }
        let is_clone = clones.contains(&guest.name);
        ((guest, is_clone), (last_saved, record.standing))
    };
    let mut ranked = Vec::from_iter(found.into_iter().map(with_rank));
    queue::arrange(&mut ranked, |(_, rank)| *rank);
    Ok((ranked.into_iter().map(|(guest, _)| guest).collect(), known))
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
