//! Chooses each host's snapshot, and signs the order.

use std::{collections::BTreeSet, time::Duration};

use cairn_core::{ErrorKind, Result, SnapshotId, Timestamp, check_name, ensure, error};
use cairn_credentials::credential::Credential;
use cairn_format::keys::Keyring;
use cairn_ledger::{Command, Host, NewOrder, OrderKind, Snapshot, Task, Terms, Wholeness};
use cairn_orders::Subject;
use cairn_series::before_loss;
use cairn_snapshot::read::SnapshotPath;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::require_orders;
use crate::{Call, hosts::find_all, jobs::series_listed_as, json::as_text, mirrors::ANY_ID};

/// A host that has lost its record of orders would take one again from a node that lies, until it expires.
pub const MOST_VALID: Duration = Duration::from_secs(7 * 86_400);
/// A node of twelve spinning disks reads about as fast as four hosts write. See `journal/orders.md`.
const HOSTS_PER_NODE: u32 = 4;
const QUESTIONS_AT_ONCE: usize = 8;

#[derive(Clone)]
pub struct Request {
    pub kind: OrderKind,
    /// The first goes first.
    pub hosts: Vec<String>,
    pub job: String,
    /// Only for a restore or an acceptance. None means all of the job.
    pub paths: Vec<String>,
    /// Only for a restore, like the next three.
    pub pick: Pick,
    pub delete: bool,
    pub no_save: bool,
    pub overwrite_open_files: bool,
    pub at_once: Option<u32>,
    pub valid_for: Duration,
    pub dry_run: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Pick {
    /// The newest snapshot, unless it has a loss or may be half restored.
    Latest,
    BeforeLoss,
    At(Timestamp),
}

#[derive(Serialize)]
pub struct Given {
    /// `None` after a dry run.
    pub order: Option<String>,
    pub at_once: u32,
    #[serde(serialize_with = "as_text")]
    pub expires: Timestamp,
    pub hosts: Vec<Planned>,
    pub left_out: Vec<LeftOut>,
}

#[derive(Serialize)]
pub struct Planned {
    pub host: String,
    #[serde(serialize_with = "as_text")]
    pub snapshot: Option<SnapshotId>,
    #[serde(serialize_with = "as_text")]
    pub time: Option<Timestamp>,
    pub bytes: u64,
    /// Whether that snapshot is flawed, or has a loss.
    pub incomplete: bool,
}

#[derive(Serialize)]
pub struct LeftOut {
    pub host: String,
    pub reason: String,
}

/// A name that no host has fails the whole order. A host that has no suitable snapshot is left out.
pub async fn give(call: &Call, request: &Request) -> Result<Given> {
    require_orders(call).await?;
    check_name(&request.job)?;
    let (credential, ledger) = (call.credential()?, call.ledger()?);
    let paths = request.paths.iter().map(|path| {
        ensure!(path.starts_with('/'), Invalid, "write {path:?} as a whole path, from /");
        SnapshotPath::parse(path.as_bytes()).map(|path| [b"/", path.relative()].concat())
    });
    let paths = paths.collect::<Result<Vec<_>>>()?;
    ensure!(
        !request.valid_for.is_zero() && request.valid_for <= MOST_VALID,
        Invalid,
        "an order may be valid for up to 7 days"
    );
    ensure!(request.at_once != Some(0), Invalid, "--at-once must be above zero");
    let most = NewOrder::MAX_HOSTS;
    ensure!(
        (1..=most).contains(&request.hosts.len()),
        Invalid,
        "an order takes 1 to {most} hosts; split the list"
    );
    let (mut hosts, mut seen) = (find_all(&ledger, &request.hosts).await?, BTreeSet::new());
    hosts.retain(|host| seen.insert(host.id));
    let series =
        &series_listed_as(call, Some(hosts[0].name.clone()).filter(|_| hosts.len() == 1), &request.job)
            .await?;
    let (ledger, paths) = (&ledger, &paths);
    let choose = async |host: &Host| -> Result<Result<Option<Snapshot>, String>> {
        if host.members().next().is_some() {
            return Ok(Err("several machines share it".to_owned()));
        }
        if request.kind == OrderKind::Run {
            return Ok(Ok(None));
        }
        let mut listed = ledger.snapshots(Some(host.name.clone()), ANY_ID).await?;
        listed.retain(|(it, _)| series.contains(&(host.id, it.record.source)));
        Ok(pick(request, credential, &listed, paths).map(|it| Some(it.clone())))
    };
    let chosen: Vec<_> = stream::iter(&hosts).map(&choose).buffered(QUESTIONS_AT_ONCE).try_collect().await?;

    let (map, env) = (ledger.map().await?, ledger.env());
    let nodes = map.storage_nodes().filter(|node| node.up).count() as u32;
    let at_once = request.at_once.unwrap_or(HOSTS_PER_NODE * nodes.max(1));
    let (id, expires) =
        (env.random() as u32, Timestamp(env.wall_clock().0 + request.valid_for.as_millis() as u64));
    let subject = Subject { job: request.job.clone(), paths: request.paths.clone() };
    let (mut given, mut tasks) =
        (Given { order: None, at_once, expires, hosts: Vec::new(), left_out: Vec::new() }, Vec::new());
    for (host, chosen) in hosts.iter().zip(chosen) {
        let keys: Keyring = credential.keyring_if_any(Some(host));
        let chosen: Option<Snapshot> = match chosen {
            Ok(chosen) => chosen,
            Err(reason) => {
                given.left_out.push(LeftOut { host: host.name.clone(), reason });
                continue;
            }
        };
        let (snapshot, time) = chosen.as_ref().map(|it| (it.id, it.record.time)).unzip();
        let (bytes, incomplete) = chosen.map(|it| (it.bytes, !it.public().is_complete())).unwrap_or_default();
        let is_measured = request.kind == OrderKind::Restore && paths.is_empty();
        let mut task = Task {
            host: host.id,
            snapshot,
            subject: Default::default(),
            bytes: if is_measured { bytes } else { 0 },
        };
        subject.seal_into(&mut task, &keys, id)?;
        tasks.push(task);
        given.hosts.push(Planned { host: host.name.clone(), snapshot, time, bytes, incomplete });
    }
    if let (None, Some(LeftOut { host, reason })) = (tasks.first(), given.left_out.first()) {
        return Err(error!(NoSuchSnapshot, "no host can take this order. As for {host}, {reason}"));
    }
    if !request.dry_run {
        let terms = Terms {
            ledger: map.ledger,
            id,
            kind: request.kind,
            expires,
            deletes: request.delete,
            skips_saving: request.no_save,
            overwrites_open_files: request.overwrite_open_files,
            digests: Default::default(),
        };
        let placed =
            ledger.submit(Command::PlaceOrder(cairn_orders::sign(env, terms, at_once, tasks)?.into())).await;
        placed.map_err(|mut cause| {
            if cause.is(ErrorKind::Unavailable) {
                cause.message += &format!(
                    "; the order may stand all the same, so look for {id:08x} in `cairn order list`"
                );
            }
            cause
        })?;
        given.order = Some(format!("{id:08x}"));
    }
    Ok(given)
}

/// `listed` has the snapshots of one host's job. The error says why none suits.
fn pick<'s>(
    Request { kind, pick, job, .. }: &Request,
    credential: &Credential,
    listed: &'s [(Snapshot, Wholeness)],
    paths: &[Vec<u8>],
) -> Result<&'s Snapshot, String> {
    let mut all = Vec::from_iter(listed.iter().map(|(it, _)| it));
    all.sort_by_key(|it| (it.record.source, it.record.precedence()));
    let mut series = Vec::from_iter(all.chunk_by(|one, other| one.record.source == other.record.source));
    series.sort_by_key(|series| series.last().map(|it| it.record.precedence()));
    let newest = *series
        .last()
        .and_then(|series| series.last())
        .ok_or(format!("it has no snapshot of a job {job:?}"))?;
    // A rebuilt machine begins a new series after the old one, whereas clones and guests take turns.
    let overlap = |[older, newer]: &[&[&Snapshot]; 2]| {
        older.last().is_some_and(|last| last.record.time > newer[0].record.time)
    };
    if *kind == OrderKind::Restore && series.array_windows().any(overlap) {
        return Err(format!("several machines or guests share its job {job:?}"));
    }
    let open = |it: &Snapshot| it.record.open_all(&credential.keys_for(&it.record).ok()?).ok()?.1;
    let chosen = match pick {
        _ if *kind != OrderKind::Restore => return Ok(newest),
        Pick::BeforeLoss => series
            .iter()
            .rev()
            .find_map(|series| before_loss(series, open, paths))
            .ok_or("its job records no loss there")?,
        Pick::At(time) => {
            let earlier = all.iter().filter(|it| it.record.time <= *time);
            earlier
                .max_by_key(|it| it.record.precedence())
                .ok_or("it has no snapshot from that time or earlier")?
        }
        Pick::Latest if newest.public().is_complete() => newest,
        Pick::Latest => {
            return Err(format!(
                "its newest snapshot {} is incomplete; choose with --before-loss or --at",
                newest.id
            ));
        }
    };
    match listed.iter().any(|(it, wholeness)| it.id == chosen.id && *wholeness == Wholeness::Damaged) {
        true => Err(format!("its snapshot {} is damaged; choose an earlier one with --at", chosen.id)),
        false => Ok(chosen),
    }
}
