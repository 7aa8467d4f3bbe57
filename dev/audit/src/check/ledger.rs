//! P6: listings and status never go back in time or make things up.

use std::collections::HashSet;

use super::{
    facts::Facts,
    verdict::{Claim, Verdict},
};
use crate::record::{Ending, Event, Record, Snapshot, Status, is_solo};

/// What one actor has learnt so far.
#[derive(Default)]
struct Knowledge<'a> {
    existing: HashSet<&'a str>,
    expired: HashSet<&'a str>,
    gone: HashSet<&'a str>,
    status: Option<&'a Status>,
}

pub fn judge<'a>(record: &'a Record, facts: &Facts<'a>, verdict: &mut Verdict) {
    let mut known = Knowledge::default();
    for event in record {
        match event {
            Event::BackedUp { saved: Some(saved), .. } => _ = known.existing.insert(&saved.snapshot),
            Event::Forgetting(ids) => known.expired.extend(ids.iter().map(String::as_str)),
            Event::Forgot(ids) => known.gone.extend(ids.iter().map(String::as_str)),
            Event::Undeleting(id) => _ = known.gone.remove(id.as_str()),
            Event::Listed { host, snapshots } => {
                snapshots.iter().for_each(|snapshot| judge_row(snapshot, host.as_deref(), facts, verdict));
                known.judge_listing(snapshots, host.is_none(), facts, verdict);
            }
            Event::Status(status) => {
                let before = known.status.replace(status).map_or(0, |before| before.epoch);
                verdict.expect(Claim::EpochNeverFalls, status.epoch >= before, || {
                    format!("{before}, {status:?}")
                });
                verdict.expect(Claim::NothingLost, status.lost_packs == 0, || format!("{status:?}"));
            }
            Event::Overstepped(ending) => {
                let was_refused = matches!(ending, Ending::Failed(_));
                verdict.expect(Claim::HostsAreConfined, was_refused, || format!("forget: {ending:?}"));
            }
            Event::Closing => {
                // Every other actor has ended, so all that they were told came before this.
                known.existing.extend(&facts.confirmed);
                let is_healed =
                    known.status.is_some_and(|status| status.healthy && status.unsettled_writers == 0);
                verdict.expect(Claim::Heals, is_healed, || format!("{:?}", known.status));
            }
            Event::Checked(ending) => {
                verdict.expect(Claim::Heals, *ending == Ending::Succeeded, || format!("check: {ending:?}"));
            }
            Event::AwaitedMending { degraded_at_first, degraded } => {
                verdict.count("packs in which the last checks found rot", *degraded_at_first);
                verdict
                    .expect(Claim::RotIsMended, *degraded == 0, || format!("{degraded} packs stay degraded"));
            }
            _ => {}
        }
    }
}

impl<'a> Knowledge<'a> {
    fn judge_listing(
        &mut self,
        rows: &'a [Snapshot],
        is_keeper: bool,
        facts: &Facts<'a>,
        verdict: &mut Verdict,
    ) {
        let listed: HashSet<&str> = rows.iter().map(|snapshot| snapshot.id.as_str()).collect();
        let revived: Vec<_> = listed.intersection(&self.gone).collect();
        verdict.expect(Claim::ForgottenStaysGone, revived.is_empty(), || format!("{revived:?}"));
        // A host can't know when the keeper forgot a snapshot. But one that it has missed must not come back.
        // Nor can the keeper know when a host that it leaves alone forgot one, or brought it back.
        let is_left_alone = |id| facts.sent_as(id).is_some_and(|sent| is_solo(sent.host));
        let expired = |id| if is_keeper && !is_left_alone(id) { &self.expired } else { &facts.expired };
        let missing: Vec<&str> = self.existing.difference(&listed).copied().collect();
        let lost: Vec<_> = missing.iter().filter(|id| !expired(id).contains(*id)).collect();
        verdict.expect(Claim::ConfirmedStays, lost.is_empty(), || format!("{lost:?}"));
        self.gone.extend(missing.iter().filter(|&id| !(is_keeper && facts.undeleted.contains(id))));
        self.existing = listed;
    }
}

fn judge_row(snapshot: &Snapshot, asker: Option<&str>, facts: &Facts, verdict: &mut Verdict) {
    let describe = || format!("{snapshot:?}");
    let is_only = |tag: &String| facts.snapshots_by_tag[tag.as_str()].len() == 1;
    let was_sent = facts.sent_as(&snapshot.id).is_some_and(|sent| sent.host == snapshot.host);
    verdict.expect(Claim::ListedWasSent, was_sent && snapshot.tags.iter().all(is_only), describe);
    verdict.expect(Claim::NothingLost, !snapshot.damaged, describe);
    if let Some(asker) = asker {
        verdict.expect(Claim::HostsAreConfined, snapshot.host == asker, describe);
    }
}
