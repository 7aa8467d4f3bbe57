//! Making a new ledger from the nodes' disks, after most of its voters are gone for good. It is for the admin.
//!
//! Like the check that ends it, a recovery needs a thread of its own.

use std::{collections::BTreeSet, sync::OnceLock};

use cairn_core::{Code, Error, Result, SnapshotId, ensure, error};
use cairn_credentials::settings_file::Address;
use cairn_format::snapshot::SnapshotRecord;
use cairn_ledger::{
    FillStage, LOST_LEDGER_HOLD, Lineage, Settings,
    keeping::GetRetention,
    messages::GetStatus,
    queries::{GetMirroring, GetRecovery, ListHosts},
};
use cairn_ledger_client::LedgerClient;
use cairn_reader::Cluster;
use cairn_recovery::{Adopted, Plan, Step, Wish, adopt, end, take_over};
use cairn_units as units;
use serde::Serialize;

use crate::{Call, Topic, check, json::as_text, mirrors::ANY_ID};

const RESUMING: &str = "A recovery is under way. It will be finished, and if its check passes, whatever it hasn't found is deleted.";
const TRUSTING: &str = "The ledger is kept, and starts again on your word that none of these nodes has gone back to an image or an earlier disk";
const MAY_LACK_SNAPSHOTS: &str = "The ledger has gone back in time; or too many nodes are away or have lost shards, or a snapshot's record can't be read, and no node is sure to have the latest list of snapshots; or the store had never run at format level 6. So \
    some may be missing that can't be named; compare `cairn snapshots` with the hosts' logs.";
const LACKS_NOTES: &str = "Nothing shows that this store has run at format level 6, and earlier levels didn't note all that a recovery needs. \
    It may carry out an erasure that was killed, offer rejected packs again, shorten locks, or take back drained nodes. Afterwards run \
    `cairn check --read-data`, and `cairn erase --mend` if it finds an erased snapshot damaged, and look at `cairn status` and `cairn policy`.";

#[derive(Clone, Default)]
pub struct Request {
    /// Replaces even a ledger that works, to take in nodes that have returned since the last recovery.
    pub anew: bool,
    /// Keeps the ledger, and starts it again on the admin's word that no voter's disk is old.
    pub trusts_disks: bool,
    /// The names of nodes that are switched off, and stay so until they can reach the others.
    pub gone: Vec<String>,
    /// More nodes to ask. To name a drained one here takes it back.
    pub nodes: Vec<Address>,
    /// These two are as the nodes remember them, unless they are given.
    pub code: Option<Code>,
    pub chunk_size: Option<u64>,
    /// For the check at the end. See [`check::Request`].
    pub read_share: f64,
}

/// What a recovery would do.
#[derive(Serialize)]
pub struct Proposal {
    /// Always false, since nothing is recovered yet.
    pub ok: bool,
    pub silent_nodes: Vec<String>,
    /// Snapshots may have left no trace on the nodes that answer.
    pub may_lack_snapshots: bool,
    /// In words.
    #[serde(skip)]
    pub description: String,
    /// Why it would be refused as things are.
    #[serde(skip)]
    pub obstacle: Option<Error>,
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum Recovered {
    /// The ledger was kept, and goes on without these nodes.
    Kept {
        ok: bool,
        gone: Vec<String>,
    },
    Replaced(Box<NewLedger>),
}

#[derive(Serialize)]
pub struct NewLedger {
    /// The recovery has ended. Otherwise nothing is deleted until it has been run again.
    pub ok: bool,
    /// The old ledger's protections may not all be known, so its snapshots are on hold.
    pub on_hold: bool,
    /// As in the [`Proposal`].
    pub may_lack_snapshots: bool,
    pub ledger: String,
    pub unverified_snapshots: u64,
    /// The snapshots that an unfinished fill has yet to bring from its mirror. The check doesn't count them as damaged.
    #[serde(serialize_with = "as_text")]
    pub pending_snapshots: Vec<SnapshotId>,
    pub check: check::Report,
}

/// Asks the nodes, and changes nothing. A person should agree to this before [`recover`] is called, which asks them again.
pub async fn plan(call: &Call, request: &Request) -> Result<Proposal> {
    let proposed = OnceLock::new();
    let refuse = |proposal| {
        let _ = proposed.set(proposal);
        Err(error!(NotConfirmed, "nothing has changed"))
    };
    let refusal = begin(call, request, refuse).await.err();
    proposed.into_inner().ok_or_else(|| refusal.unwrap_or(error!(Invalid, "there is nothing to recover")))
}

/// It can be stopped and run again.
pub async fn recover(call: &Call, request: &Request) -> Result<Recovered> {
    let approve = |proposal: Proposal| {
        call.inform(Topic::RecoveryProgress, proposal.description);
        Ok(())
    };
    let Some(cluster) = begin(call, request, approve).await? else {
        return Ok(Recovered::Kept { ok: true, gone: request.gone.clone() });
    };
    let credential = call.credential()?;
    let show = |Adopted { packs, snapshots, unreadable }| {
        call.inform(
            Topic::RecoveryProgress,
            format!("adopted {packs} packs and {snapshots} snapshots; {unreadable} objects unreadable"),
        );
    };
    // The check names a record that doesn't decrypt.
    let size_of = |record: &SnapshotRecord| {
        credential.keys_for(record).and_then(|keys| record.open(&keys)).ok().map(|details| details.bytes)
    };
    adopt(&cluster, size_of, show).await?;
    let may_lack_snapshots = cairn_recovery::may_lack_snapshots(&cluster).await?;
    check_is_no_fill(&cluster.ledger).await?;
    let map = cluster.ledger.map().await?;
    name_relabelled(call, &cluster.ledger).await?;

    let how = check::Request { read_share: request.read_share, ..Default::default() };
    let mut report = check::examine(call, &cluster, how).await?;
    let pending_snapshots = take_pending(&cluster.ledger, &mut report).await?;
    let has_ended = report.ok && end(&cluster, |cause| call.warn(Topic::LostData, cause)).await?;
    let may_lack_snapshots = may_lack_snapshots || report.ok && !has_ended;
    let unverified = cluster.ledger.ask(GetStatus).await?.summary.unverified_snapshots;
    if unverified > 0 {
        call.inform(Topic::Unverified, format!("{unverified} snapshots may rest on copies that nobody has verified. Their hosts' next backups read and verify \
             everything, unless `cairn check --read-data` has done so first."
        ));
    }
    let is_on_hold = cluster.ledger.ask(GetRetention).await?.holds.0.contains_key(LOST_LEDGER_HOLD);
    if is_on_hold {
        call.inform(Topic::OnHold, format!("The old ledger's holds, lock and rules may not all be known, so its snapshots are on hold. Set those again, \
             and then run `cairn hold release {LOST_LEDGER_HOLD}`. Snapshots that were forgotten may be listed again."
        ));
    }
    if may_lack_snapshots {
        call.warn(Topic::LostData, MAY_LACK_SNAPSHOTS);
    }
    let lacks_notes = is_on_hold && has_only_old_snapshots(&cluster.ledger).await?;
    if lacks_notes {
        call.warn(Topic::LostData, LACKS_NOTES);
    }
    let may_lack_snapshots = may_lack_snapshots || lacks_notes;
    let ledger = map.ledger.to_string();
    Ok(Recovered::Replaced(Box::new(NewLedger {
        ok: has_ended,
        on_hold: is_on_hold,
        may_lack_snapshots,
        ledger,
        unverified_snapshots: unverified,
        pending_snapshots,
        check: report,
    })))
}

/// A record says which job made it from level 6, so one such record shows that the store has run there.
async fn has_only_old_snapshots(ledger: &LedgerClient) -> Result<bool> {
    let all = ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
    Ok(!all.is_empty() && all.iter().all(|(snapshot, _)| snapshot.public().job.is_none()))
}

/// Nothing changes unless `approve` agrees. It returns `None` if the ledger is kept.
async fn begin(
    call: &Call,
    request: &Request,
    approve: impl Fn(Proposal) -> Result<()>,
) -> Result<Option<Cluster>> {
    let credential = call.credential()?;
    let env = credential.env()?;
    credential.admin()?;
    let seeds = credential.seeds().into_iter().chain(request.nodes.iter().map(Address::endpoint));
    let propose = |step: Step| {
        let (plan, description) = match step {
            Step::Replace(plan) => request.check_consent(plan).map(|()| (Some(plan), describe(plan)))?,
            Step::Resume => (None, RESUMING.into()),
            Step::DeclareGone(names) => {
                (None, format!("The ledger is kept, and goes on without {}.", names.join(", ")))
            }
            Step::TrustDisks(names) => (None, format!("{TRUSTING}: {}.", names.join(", "))),
        };
        let silent = plan.map(|plan| names(plan, false)).unwrap_or_default();
        let obstacle = plan.and_then(|plan| plan.lack_of_nodes.clone());
        approve(Proposal {
            ok: false,
            silent_nodes: silent.into_iter().map(Into::into).collect(),
            may_lack_snapshots: plan.is_some_and(|plan| plan.may_lack_snapshots),
            description,
            obstacle,
        })
    };
    if request.trusts_disks {
        return cairn_recovery::trust_disks(&env, seeds.collect(), &request.gone, propose)
            .await
            .map(|()| None);
    }
    let wish = Wish { anew: request.anew, gone: request.gone.clone() };
    take_over(&env, seeds.collect(), &wish, |known| request.over(known), propose).await
}

/// If the old ledger may have been lost in a fill, takes the snapshots that came from the mirror out of the damaged ones. Only the fill can
/// tell whether they are, and nobody should forget one that is whole in the mirror.
async fn take_pending(ledger: &LedgerClient, report: &mut check::Report) -> Result<Vec<SnapshotId>> {
    if report.damaged_snapshots.is_empty()
        || !ledger.was_made_for_fill().await?
        || ledger.ask(GetMirroring).await?.0.has_ended_fill()
    {
        return Ok(Vec::new());
    }
    let listed = ledger.snapshots(None, ANY_ID).await?.into_iter().map(|(snapshot, _)| snapshot);
    // A fill stores each record again, under a writer of a later ledger than the one that made it.
    let copied = listed.filter(|it| Lineage::is_earlier(it.record.writer, it.object.id.writer()));
    let copied = BTreeSet::from_iter(copied.map(|snapshot| snapshot.id));
    Ok(report.damaged_snapshots.extract_if(.., |it| copied.contains(&it.id)).map(|it| it.id).collect())
}

/// Says which hosts a merge has given other labels.
async fn name_relabelled(call: &Call, ledger: &LedgerClient) -> Result<()> {
    for host in ledger.ask(ListHosts).await?.iter().filter(|host| !host.is_removed) {
        let (enrolled, listed) = (host.name_in_records(), &host.name);
        if listed != enrolled {
            let message = format!(
                "two hosts were enrolled as {enrolled}, and one is listed as {listed}; each keeps its credential and its snapshots"
            );
            call.note(Topic::NameReused, message);
        }
    }
    Ok(())
}

/// Only the fill knows what its mirror protects. A ledger from below level 5 doesn't record which of the two it was made for, but a fill stores
/// each snapshot's record again, and a recovery adopts them where they lie.
async fn check_is_no_fill(ledger: &LedgerClient) -> Result<()> {
    let Some((lineage, _)) = ledger.ask(GetRecovery).await? else { return Ok(()) };
    let mut inherited = ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
    inherited.retain(|(it, _)| lineage.has_inherited(it.record.revised_by().unwrap_or(it.record.writer)));
    let is_unchecked =
        ledger.ask(GetMirroring).await?.0.fill.is_some_and(|stage| stage != FillStage::Checked);
    let are_adopted =
        inherited.is_empty() || inherited.iter().any(|(it, _)| lineage.has_inherited(it.object.id.writer()));
    ensure!(
        are_adopted && !is_unchecked,
        Invalid,
        "this cluster was filled from a mirror, so run `cairn mirror fill` again; if that mirror is gone, set the lock and the \
         holds that it had, and add --anew"
    );
    Ok(())
}

impl Request {
    /// A drain ended the trust in a node. That the credential or another node still has its address doesn't renew it.
    fn check_consent(&self, plan: &Plan) -> Result<()> {
        let is_named = |address: &str| self.nodes.iter().any(|node| *node.endpoint().address == *address);
        let options = Vec::from_iter(plan.taken_back.iter().map(|node| format!("--node {}", node.address)));
        ensure!(
            plan.taken_back.iter().all(|node| is_named(&node.address)),
            Invalid,
            "drained nodes have gone on with an earlier ledger, and may have backups that no others have; to take them back, \
             add --anew {}; to go on without what they hold, stop them",
            options.join(" ")
        );
        Ok(())
    }

    fn over(&self, known: &Settings) -> Settings {
        let chunk_bytes = self.chunk_size.map_or(known.chunk_bytes, |bytes| bytes.try_into().unwrap_or(0));
        Settings { code: self.code.unwrap_or(known.code), chunk_bytes, ..known.clone() }
    }
}

fn names(plan: &Plan, are_up: bool) -> Vec<&str> {
    plan.ledger.map().members().filter(|node| node.up == are_up).map(|node| node.spec.name.as_str()).collect()
}

fn describe(plan: &Plan) -> String {
    let mut lines = vec![format!("{} shards are on {}.", plan.shards, names(plan, true).join(", "))];
    let silent = names(plan, false).join(", ");
    lines.extend(
        (!silent.is_empty()).then(|| format!("No answer from {silent}: what only they hold is left out.")),
    );
    let Settings { code, chunk_bytes, .. } = plan.ledger.settings();
    lines.push(match (plan.snapshots_of_placement, plan.listed_snapshots) {
        (Some(count), _) => format!(
            "The old ledger's hosts and settings are kept. It last had {count} snapshots, with those in the trash, but no node has \
             their latest list. All that are found are listed."
        ),
        (None, Some(count)) => format!("The old ledger last listed {count} snapshots. They are kept, with its hosts and settings."),
        (None, None) => format!(
            "No node remembers the old ledger, so add again each host and operator that their lists \
             then lack, or that is refused. The code will be {code}, and the chunk size {}.",
            units::bytes((*chunk_bytes).into())
        ),
    });
    lines.extend(plan.has_merged.then(|| {
        "The nodes remember different ledgers. The snapshots, holds and revocations of all are kept, with the longer lock \
         and rules; see `cairn policy` afterwards."
            .into()
    }));
    lines.extend(plan.rotated_apart.iter().map(|host| {
        format!("Host {host} was given different keys by those ledgers, and its credential opens only one side's snapshots. Run `cairn host add {host}` afterwards.")
    }));
    lines.extend(
        plan.undrained
            .iter()
            .map(|node| format!("The drain of {node} is cancelled. Drain it again afterwards.")),
    );
    lines
        .extend(plan.may_lack_mirrors.then(|| {
            "No node remembers the mirrors. If there were any, schedule their pushes again.".into()
        }));
    lines.extend(plan.may_lack_protections.then(|| {
        "No node that answers is sure to have all of the old ledger's commits, so holds, a lock, longer rules, undeletes or revocations may be lost."
            .into()
    }));
    lines.extend(plan.lacks_notes.then(|| LACKS_NOTES.into()));
    lines.extend(plan.may_lack_snapshots.then(|| MAY_LACK_SNAPSHOTS.into()));
    lines.join("\n")
}
