//! A record that keeps every promise, and for each claim a change to it that must be caught.

use super::{judge, second_tries::MANY_NIGHTS, verdict::Claim};
use crate::{
    manifest::{Ids, Manifest},
    record::{Ending, Event, Lack, Margin, Record, Saved, SavedDisk, Snapshot, Status},
};

fn status(epoch: u64) -> Status {
    Status {
        healthy: true,
        epoch,
        collecting: false,
        lost_packs: 0,
        unsettled_writers: 0,
        segments: 1,
        code: "4+2".into(),
        bears: Some(Margin { disks: 2, nodes: 2, domains: 1 }),
        layout_bears_domain: true,
    }
}

fn row(id: &str, tag: &str, incomplete: bool) -> Snapshot {
    Snapshot {
        id: id.into(),
        host: "web".into(),
        paths: vec![],
        tags: vec![tag.into()],
        damaged: false,
        incomplete,
    }
}

fn listed(id: &str, tag: &str) -> Event {
    Event::Listed { host: None, snapshots: vec![row(id, tag, false)] }
}

/// The complete snapshot, if it is kept, and the one that lacks a path.
fn series(is_kept: bool, is_marked: bool) -> Event {
    let rows = is_kept.then(|| row("s", "t", false)).into_iter().chain([row("worse", "u", is_marked)]);
    Event::Listed { host: None, snapshots: rows.collect() }
}

fn backed_up(tag: &str, snapshot: &str, ending: Ending) -> Event {
    let saved = Some(Saved {
        snapshot: snapshot.into(),
        bytes_read: 9,
        bytes_new: 4,
        retries: 0,
        disks: vec![],
        volumes: vec![],
    });
    Event::BackedUp { tag: tag.into(), ending, saved }
}

fn nothing_listed() -> Event {
    Event::Listed { host: None, snapshots: vec![] }
}

fn dumped(added: &[u64], removed: &[u64]) -> Event {
    Event::Dumped { added: added.into(), removed: removed.into() }
}

fn restored(ending: Ending, digest: &str, failed_files: u64) -> Event {
    Event::Restored { snapshot: "s".into(), ending, digest: Some(digest.into()), failed_files }
}

fn collected(ending: Ending) -> Event {
    Event::Collected { ending, packs_retired: 1, had_grace: false }
}

/// Each event that a test replaces has a label.
fn sound_record() -> Vec<(&'static str, Event)> {
    let ids = Ids { shared: 9, private: 1 };
    let manifest = Manifest { digest: "right".into(), chunks: vec![ids], secrets: vec![ids] };
    let digest = Some(String::new());
    let backup = || ("backup", backed_up("t", "s", Ending::Succeeded));
    let patched_night = |_| [("", Event::Scattered { bytes: 100 }), backup()];
    let mut record = vec![
        ("", Event::Status(status(1))),
        ("", Event::Sending { tag: "t".into(), host: "web".into(), manifest, cold: true }),
        backup(),
        ("", Event::Status(status(2))),
        ("", Event::NewDatabase),
    ];
    record.extend((0..MANY_NIGHTS).flat_map(patched_night));
    record.extend([
        ("", Event::Exported { data_bytes: 100 }),
        backup(),
        ("", Event::Resuming { bytes: 100 }),
        backup(),
        ("", Event::Rewound),
        ("rewound backup", backed_up("t", "s", Ending::Succeeded)),
        ("listing", listed("s", "t")),
        ("", Event::Quiet),
        ("first dump", dumped(&[1, 2], &[])),
        ("second dump", dumped(&[3], &[])),
        ("", Event::AwaitedSalvage { stored: vec![3] }),
        ("overstep", Event::Overstepped(Ending::Failed("refused".into()))),
        ("status", Event::Status(status(2))),
        (
            "",
            Event::Sending {
                tag: "u".into(),
                host: "web".into(),
                manifest: Manifest::default(),
                cold: false,
            },
        ),
        ("", Event::Lacking { tag: "u".into(), lack: Lack::MissingPath }),
        ("flawed backup", backed_up("u", "worse", Ending::Flawed)),
        (
            "",
            Event::Restored { snapshot: "worse".into(), ending: Ending::Succeeded, digest, failed_files: 0 },
        ),
        ("", Event::Expired { keep_last: 1, series: vec!["s".into(), "worse".into()] }),
        ("series", series(true, true)),
        ("", Event::Closing),
        ("restore", restored(Ending::Succeeded, "right", 0)),
        ("mending", Event::AwaitedMending { degraded_at_first: 2, degraded: 0 }),
        ("", Event::Forgetting(vec!["s".into(), "worse".into()])),
        ("", Event::Forgot(vec!["s".into()])),
        ("", Event::Discarded("s".into())),
        ("", Event::Collecting),
        ("", collected(Ending::Succeeded)),
        ("", collected(Ending::Succeeded)),
        ("", collected(Ending::Succeeded)),
        ("collection", collected(Ending::Succeeded)),
        ("last listing", nothing_listed()),
        ("last dump", dumped(&[], &[1, 2, 3])),
        ("", Event::Emptied),
    ]);
    record
}

fn with(label: &str, replacement: &Event) -> Record {
    sound_record()
        .into_iter()
        .map(|(at, event)| if at == label { replacement.clone() } else { event })
        .collect()
}

#[test]
fn only_a_restore_that_may_overlap_an_erasure_may_still_have_the_erased_files() {
    for (claim, digest, holds) in [
        (Claim::ErasureIsAtomic, "right", true),
        (Claim::ErasureIsAtomic, "half", false),
        (Claim::ErasedIsGone, "erased", true),
        (Claim::ErasedIsGone, "right", false),
        (Claim::FillRestores, "right", false),
    ] {
        let (snapshot, digest) = ("s".to_owned(), Some(digest.into()));
        let erasing = Event::Erasing { snapshot: snapshot.clone(), digest: "erased".into() };
        let restored = Event::RestoredFor { claim, snapshot, ending: Ending::Succeeded, digest };
        let verdict = judge(&[with("overstep", &restored), vec![erasing]]);
        assert_eq!(!verdict.violations.contains_key(&claim), holds, "{restored:?}");
    }
}

#[test]
fn a_sound_record_passes_and_an_empty_one_does_not() {
    assert!(judge(&[sound_record().into_iter().map(|(_, event)| event).collect()]).passed());
    assert!(!judge(&[]).passed());
}

#[test]
fn a_short_run_is_excused_only_what_it_left_to_chance() {
    let passes = |record: Record| {
        let mut verdict = judge(&[record]);
        [false, true].map(|is_short| {
            verdict.demands.is_short = is_short;
            verdict.passed()
        })
    };
    let events = sound_record().into_iter().map(|(_, event)| event);
    assert_eq!(passes(events.filter(|event| !matches!(event, Event::Rewound)).collect()), [false, true]);
    assert_eq!(passes(with("backup", &backed_up("t", "other", Ending::Succeeded))), [false, false]);
    assert_eq!(passes(Vec::new()), [false, false]);
    let events = sound_record().into_iter().map(|(_, event)| event);
    assert_eq!(
        passes(events.filter(|event| !matches!(event, Event::AwaitedSalvage { .. })).collect()),
        [false, false]
    );
}

#[test]
fn a_date_may_be_refused_only_if_clocks_were_wrong() {
    let refused = || backed_up("t", "other", Ending::Failed("in the future by the cluster's clock".into()));
    let is_borne = |record| !judge(&[record]).violations.contains_key(&Claim::FaultsAreBorne);
    assert!(!is_borne(vec![refused()]));
    assert!(is_borne(vec![Event::Fault(format!("{:?}", crate::local::Fault::WrongClocks)), refused()]));
}

#[test]
fn the_last_lines_name_what_broke() {
    let text = judge(&[with("status", &Event::Status(status(1)))]).to_string();
    let [.., claim, example, _] = Vec::from_iter(text.lines())[..] else { panic!("{text}") };
    assert!(claim.ends_with("the epoch never falls") && example.contains("epoch: 1"), "{text}");
}

#[test]
fn a_missed_change_is_excused_only_in_the_first_snapshot_after_a_cut() {
    let flawed = |reason: &str| {
        let mut event = backed_up("t", "s", Ending::Flawed);
        if let Event::BackedUp { saved: Some(saved), .. } = &mut event {
            saved.disks.push(SavedDisk { read_whole: Some(reason.into()) });
        }
        event
    };
    let is_excused = |record: Record| !judge(&[record]).violations.contains_key(&Claim::EndsExplicitly);
    assert!(is_excused(vec![Event::Regrown, flawed("change_missed")]));
    assert!(!is_excused(vec![flawed("change_missed")]));
    assert!(!is_excused(vec![Event::Regrown, flawed("resized")]));
    assert!(!is_excused(vec![Event::Regrown, flawed("change_missed"), flawed("change_missed")]));
}

#[test]
fn a_backup_that_never_began_again_may_not_have_what_its_guest_wrote_meanwhile() {
    let mut record = with("restore", &restored(Ending::Succeeded, "later", 0));
    record.push(Event::Overwritten { tag: "t".into(), digest: "later".into() });
    assert!(judge(&[record]).violations.contains_key(&Claim::RestoreIsExact));
}

#[test]
fn each_claim_can_fail() {
    let wrong_bytes = || restored(Ending::Succeeded, "wrong", 0);
    let broke = |how: &str| backed_up("t", "s", Ending::Broke(how.into()));
    let ending = Ending::Failed("no cluster".into());
    let failed_restore = Event::Restored { snapshot: "kept".into(), ending, digest: None, failed_files: 0 };
    for (claim, label, replacement) in [
        (Claim::CompleteRestores, "restore", restored(Ending::Failed("no cluster".into()), "", 0)),
        (Claim::RestoreIsExact, "restore", wrong_bytes()),
        (Claim::RestoreIsExact, "restore", restored(Ending::Failed("damaged".into()), "right", 1)),
        (Claim::PatchedRestores, "restore", wrong_bytes()),
        (Claim::LongPatchedRestores, "restore", wrong_bytes()),
        (Claim::BitmapRestores, "restore", wrong_bytes()),
        (Claim::ResumedRestores, "restore", wrong_bytes()),
        (Claim::RewoundIsSafe, "restore", wrong_bytes()),
        (Claim::EndsExplicitly, "backup", backed_up("t", "s", Ending::Flawed)),
        (Claim::EndsExplicitly, "rewound backup", broke("signal: 6: panicked at crates/host/a.rs")),
        (Claim::EndsExplicitly, "rewound backup", broke("exit status: 2: usage")),
        (Claim::FaultsAreBorne, "backup", backed_up("t", "s", Ending::Failed("full".into()))),
        (Claim::FaultsAreBorne, "overstep", failed_restore),
        (
            Claim::FaultsAreBorne,
            "overstep",
            Event::Unanswered { command: "status".into(), ending: Ending::Failed("no leader".into()) },
        ),
        (Claim::LackIsNamed, "flawed backup", backed_up("u", "worse", Ending::Succeeded)),
        (Claim::LackIsNamed, "series", series(true, false)),
        (Claim::GoodOutlastsWorse, "series", series(false, true)),
        (Claim::HealthyHasFullMargin, "status", Event::Status(Status { bears: None, ..status(2) })),
        (Claim::SecretsStayPrivate, "second dump", dumped(&[3, 9], &[])),
        (Claim::NothingLost, "status", Event::Status(Status { lost_packs: 1, ..status(2) })),
        (Claim::PresentIsReadable, "restore", wrong_bytes()),
        (Claim::StoredIsIndexed, "second dump", dumped(&[], &[])),
        (Claim::IndexOnlyGrows, "second dump", dumped(&[3], &[2])),
        (Claim::NeededIsIndexed, "first dump", dumped(&[2], &[])),
        (Claim::SpanningIsSafe, "restore", wrong_bytes()),
        (Claim::EndsExplicitly, "collection", collected(Ending::Broke("hung".into()))),
        (Claim::ConfirmedStays, "listing", nothing_listed()),
        (Claim::ForgottenStaysGone, "last listing", listed("s", "t")),
        (Claim::ListedWasSent, "last listing", listed("twin", "t")),
        (Claim::ListedWasSent, "last listing", listed("phantom", "unknown")),
        (Claim::EpochNeverFalls, "status", Event::Status(status(1))),
        (Claim::Heals, "status", Event::Status(Status { healthy: false, ..status(2) })),
        (Claim::HostsAreConfined, "overstep", Event::Overstepped(Ending::Succeeded)),
        (Claim::CollectionEnds, "collection", collected(Ending::Failed("gave up".into()))),
        (Claim::DiscardedGoes, "last dump", dumped(&[], &[2, 3])),
        (Claim::RotIsMended, "mending", Event::AwaitedMending { degraded_at_first: 2, degraded: 1 }),
        (
            Claim::QuotasBind,
            "overstep",
            Event::Probed {
                claim: Claim::QuotasBind,
                what: String::new(),
                expected: "1".into(),
                got: "0".into(),
            },
        ),
        (
            Claim::FillRestores,
            "overstep",
            Event::RestoredFor {
                claim: Claim::FillRestores,
                snapshot: "s".into(),
                ending: Ending::Succeeded,
                digest: Some("wrong".into()),
            },
        ),
        (Claim::GarbageGoes, "last dump", dumped(&[], &[1, 2])),
    ] {
        let verdict = judge(&[with(label, &replacement)]);
        assert!(verdict.violations.contains_key(&claim) && !verdict.passed(), "{claim:?}\n{verdict}");
    }
}
