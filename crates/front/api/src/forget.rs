//! Dropping snapshots, by id or by rules.

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use cairn_core::{Result, SnapshotId, Timestamp, ensure, error};
use cairn_format::series::is_called;
use cairn_ledger::{Rules, Wholeness};
use cairn_ledger_client::LedgerClient;
use cairn_snapshot::read::Choice;
use cairn_upkeep::retention::{self, Verdict};
use serde::{Serialize, Serializer};

use crate::{Call, host_labels::HostLabels, json::as_text, rules::RuleChanges};

#[derive(Clone)]
pub struct Request {
    pub what: What,
    /// Changes nothing. To drop exactly what a dry run has shown, follow it with a request by ids.
    pub dry_run: bool,
}

#[derive(Clone)]
pub enum What {
    /// Ids, or their beginnings.
    Ids(Vec<String>),
    Expired(Selection),
}

/// Rules, and the snapshots that they are applied to.
#[derive(Clone, Default)]
pub struct Selection {
    /// `None` stands for the rules of the stored policy.
    pub rules: Option<RuleChanges>,
    pub host: Option<String>,
    pub job: Option<String>,
    /// Only snapshots that were given all these absolute paths.
    pub paths: Vec<PathBuf>,
}

pub struct Forgot {
    pub dry_run: bool,
    /// By host, series and age.
    pub snapshots: Vec<Judged>,
}

#[derive(Serialize)]
pub struct Judged {
    #[serde(serialize_with = "as_text")]
    pub id: SnapshotId,
    pub host: String,
    #[serde(serialize_with = "as_text")]
    pub time: Timestamp,
    /// Why it stays. Without a reason it is forgotten.
    pub reasons: Vec<String>,
    #[serde(skip)]
    pub is_damaged: bool,
}

pub async fn forget(call: &Call, &Request { ref what, dry_run }: &Request) -> Result<Forgot> {
    call.credential()?.require(cairn_env::Access::Managers)?;
    let ledger = call.ledger()?;
    let labels = HostLabels::of_cluster(call).await?;
    let verdicts = match what {
        What::Expired(selection) if dry_run => by_rules(selection, call, &ledger).await?,
        What::Expired(selection) => retention::expire(&ledger, || by_rules(selection, call, &ledger)).await?,
        What::Ids(ids) => {
            ensure!(!ids.is_empty(), Invalid, "name at least one snapshot");
            let verdicts = by_id(ids, &ledger).await?;
            if !dry_run {
                ledger.change(retention::forgetting(&verdicts)).await?;
            }
            verdicts
        }
    };
    let judged = |Verdict { snapshot, wholeness, reasons }: &Verdict| Judged {
        id: snapshot.id,
        host: labels.of(snapshot).into(),
        time: snapshot.record.time,
        reasons: reasons.iter().map(ToString::to_string).collect(),
        is_damaged: *wholeness == Wholeness::Damaged,
    };
    Ok(Forgot { dry_run, snapshots: verdicts.iter().map(judged).collect() })
}

/// All are looked up first, so that one mistyped id changes nothing.
async fn by_id(ids: &[String], ledger: &LedgerClient) -> Result<Vec<Verdict>> {
    let mut verdicts = BTreeMap::new();
    for text in ids {
        let unknown =
            || error!(NoSuchSnapshot, "there is no snapshot {text:?}; give an id from `cairn snapshots`");
        let choice: Choice =
            text.parse().ok().filter(|choice| *choice != Choice::Latest).ok_or_else(unknown)?;
        let id = choice.find(ledger, None).await?;
        let (snapshot, wholeness) = ledger.snapshots(None, id..=id).await?.pop().ok_or_else(unknown)?;
        verdicts.insert(snapshot.id, Verdict { snapshot, wholeness, reasons: Vec::new() });
    }
    let holds = retention::stored(ledger).await?.holds;
    verdicts.values().try_for_each(|verdict| holds.check(&verdict.snapshot))?;
    Ok(verdicts.into_values().collect())
}

async fn by_rules(selection: &Selection, call: &Call, ledger: &LedgerClient) -> Result<Vec<Verdict>> {
    let mut rules = retention::stored(ledger).await?;
    if let Some(changes) = &selection.rules {
        // Only the time zones and the holds stay.
        for rules in rules.own.values_mut().chain([&mut rules.fleet]) {
            *rules = changes.over(Rules { time_zone: rules.time_zone.take(), ..Rules::default() });
        }
        rules.silent.clear();
        rules.daily_floor = 0;
        ensure!(
            rules.can_expire(),
            Invalid,
            "this policy would keep no snapshot; give a rule such as --keep-daily 7"
        );
    } else {
        ensure!(rules.can_expire(), Invalid, "no rules are stored; see `cairn policy set --help`");
    }
    let mut verdicts = retention::judge(ledger, &rules, selection.host.clone()).await?;
    if !selection.paths.is_empty() || selection.job.is_some() {
        let credential = call.credential()?;
        ensure!(
            credential.has_keys() || selection.paths.is_empty(),
            Denied,
            "paths are encrypted, and this credential has no key to them; use --job with an id from `cairn job list`"
        );
        let by_label =
            match selection.job.as_ref().filter(|_| !credential.has_keys() && credential.reads_notes()) {
                Some(job) => crate::jobs::series_listed_as(call, selection.host.clone(), job).await?,
                None => Default::default(),
            };
        verdicts.retain(|Verdict { snapshot, .. }| {
            if !credential.has_keys() {
                return by_label.contains(&(snapshot.host, snapshot.record.source))
                    || selection
                        .job
                        .as_ref()
                        .is_some_and(|job| is_called(job, None, snapshot.record.source));
            }
            let opened =
                credential.keys_for(&snapshot.record).and_then(|keys| snapshot.record.open_all(&keys));
            opened.is_ok_and(|(details, private)| {
                let name = private.and_then(|private| private.job);
                let covered = || details.paths.iter().map(|path| Path::new(OsStr::from_bytes(path)));
                selection.paths.iter().all(|wanted| covered().any(|path| path == wanted))
                    && selection
                        .job
                        .as_ref()
                        .is_none_or(|job| is_called(job, name.as_deref(), snapshot.record.source))
            })
        });
        ensure!(
            !verdicts.is_empty(),
            NoSuchSnapshot,
            "no snapshot is of that job or has those paths; see `cairn snapshots`"
        );
        retention::judge_alone(ledger, &rules, &mut verdicts).await?;
    }
    Ok(verdicts)
}

impl Serialize for Forgot {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Shown<'a> {
            dry_run: bool,
            forgotten: Vec<&'a Judged>,
            kept: Vec<&'a Judged>,
        }
        let (forgotten, kept) = self.snapshots.iter().partition(|snapshot| snapshot.reasons.is_empty());
        Shown { dry_run: self.dry_run, forgotten, kept }.serialize(serializer)
    }
}
