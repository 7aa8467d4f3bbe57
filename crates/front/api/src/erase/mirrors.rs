//! An erasure is complete only once no mirror shows its paths.

use std::collections::BTreeSet;

use cairn_core::{Result, SnapshotId, ensure, escape};
use cairn_erase::{Eraser, Report, Search, Verdict};
use cairn_ledger::{LOST_LEDGER_HOLD, keeping::GetRetention};
use cairn_mirror::push::{self, ListMirrors, Listed};
use futures::future::join_all;

use super::{Request, Unfinished};
use crate::{Call, Topic, mirrors};

pub(super) struct Revised {
    pub are_all_told: bool,
    /// By the mirror's name, the host's snapshots that the cluster no longer has.
    only_in_mirror: Vec<(String, BTreeSet<SnapshotId>)>,
}

/// Sends each mirror the new versions of its snapshots, and warns of those that it can't.
pub(super) async fn revise(call: &Call, request: &Request) -> Result<Revised> {
    let (ledger, mut revised) = (call.ledger()?, Revised { are_all_told: true, only_in_mirror: Vec::new() });
    if request.dry_run {
        return Ok(revised);
    }
    let mut warn = |warning| {
        call.warn(Topic::Erasure, warning);
        revised.are_all_told = false;
    };
    let all = match ledger.ask(ListMirrors).await {
        Ok(all) => all,
        Err(cause) => {
            warn(format!(
                "the leader didn't say which mirrors there are ({}), so none was told; push to each, if there are any, or \
                 run this again",
                escape(&cause.message)
            ));
            Vec::new()
        }
    };
    let push = async |Listed { name, .. }: &Listed| {
        call.inform(
            Topic::Erasure,
            format!("updating the mirror {}, after any push that is under way", escape(name)),
        );
        push::revise(&ledger, name, &request.host, mirrors::keys_to_lend(call)).await
    };
    for (mirror, outcome) in all.iter().zip(join_all(Vec::from_iter(all.iter().map(push))).await) {
        let name = escape(&mirror.name);
        match outcome {
            Ok(done) => {
                if let count @ 1.. = done.snapshots_left_out {
                    warn(format!(
                        "the mirror {name} keeps {count} snapshots as they were, since the cluster's are damaged or may be; \
                         see `cairn check`, and then push to it"
                    ));
                }
                revised.only_in_mirror.push((mirror.name.clone(), done.only_in_mirror));
            }
            Err(_) if mirror.has_all_revisions => warn(format!(
                "the mirror {name} has been told, but can't be reached now, so the snapshots that only it has weren't searched"
            )),
            Err(_) if mirror.is_originals => call.warn(
                Topic::Erasure,
                format!(
                    "this cluster is a rehearsal, so the mirror {name} stays as it is until it is taken over"
                ),
            ),
            Err(cause) => warn(format!(
                "the mirror {name} wasn't told ({}), and still has the snapshots as they were. Push to it, or \
                 run `cairn mirror forget '{name}'` if it no longer exists",
                escape(&cause.message)
            )),
        }
    }
    Ok(revised)
}

/// Warns if not. A recovery that may lack the old ledger's last commits may lack a mirror's first push, and puts this hold on.
pub(super) async fn are_all_known(call: &Call) -> Result<bool> {
    let is_in_doubt = call.ledger()?.ask(GetRetention).await?.holds.0.contains_key(LOST_LEDGER_HOLD);
    if is_in_doubt {
        call.warn(
            Topic::Erasure,
            format!(
                "the recovery may have lost track of a mirror, which would still show the paths; push to each mirror, if there \
                 are any, set the old holds, lock and rules again, then run `cairn hold release {LOST_LEDGER_HOLD}`, and run this again"
            ),
        );
    }
    Ok(!is_in_doubt)
}

impl Revised {
    /// The snapshots that only a mirror has, and that have the paths or may.
    pub async fn what_stays(&self, call: &Call, eraser: &Eraser, report: &Report) -> Vec<Unfinished> {
        let mut all = Vec::new();
        for (name, ids) in self.only_in_mirror.iter().filter(|(_, ids)| !ids.is_empty()) {
            let (mut left, mut unknown) = (ids.clone(), BTreeSet::new());
            let searching = async {
                let mirror = mirrors::open(call, &push::address_in(name)?).await?;
                let rows = mirror.snapshots(|row| ids.contains(&row.record.id())).await?;
                let mut search = Search::new(eraser, report, mirror.reader());
                ensure!(
                    rows.len() == ids.len(),
                    NotFound,
                    "this machine finds other snapshots at that address"
                );
                for row in rows {
                    let id = row.record.id();
                    match search.judge(row.into()).await? {
                        Verdict::Clean => _ = left.remove(&id),
                        Verdict::Unknown => _ = unknown.insert(id),
                        Verdict::HasPaths => {}
                    }
                }
                Ok(())
            };
            let outcome: Result<()> = searching.await;
            let doubt = outcome.err().map(|cause| format!(", and it couldn't be searched ({cause})"));
            let unfinished = |id| {
                let doubt = match unknown.contains(&id) {
                    true => {
                        ", and since a purge nothing tells whether it has an erased folder under another name"
                    }
                    false => doubt.as_deref().unwrap_or_default(),
                };
                let reason = format!(
                    "only the mirror {name} has it{doubt}; it goes when the mirror's delay ends, and a shorter delay would \
                     drop every host's forgotten snapshots there"
                );
                Unfinished { id, reason }
            };
            all.extend(left.into_iter().map(unfinished));
        }
        all
    }
}
