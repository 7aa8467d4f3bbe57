//! The claims that are checked, how often each was, and what broke them.

use std::{collections::BTreeMap, fmt};

const VIOLATIONS_SHOWN: usize = 3;
const VIOLATION_CHARS: usize = 400;

macro_rules! claims {
    ($($name:ident: $text:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Claim { $($name,)* }
        const CLAIMS: &[(Claim, &str)] = &[$((Claim::$name, $text),)*];
    };
}

claims! {
    CompleteRestores: "P1 a backup reported complete was restored from an empty cache",
    RestoreIsExact: "P1 a restore gives the tree that was sent, and misses no file",
    PatchedRestores: "P1 a backup that sent far less than the chunks that had changed restores",
    LongPatchedRestores: "P1 so does one of a large database that has been patched on many nights",
    BitmapRestores: "P1 a backup that read under half of a guest's data, by its bitmap, restores",
    ResumedRestores: "P1 a backup that carried on after a stop, without reading everything, restores",
    RewoundIsSafe: "P1 a complete backup restores, if it or the one before went back in time",
    NothingLost: "P1 no pack is called lost and no snapshot damaged",
    PresentIsReadable: "P2 a backup that only the index spared uploads restores",
    StoredIsIndexed: "P3 a chunk that a crashed backup had stored enters the index",
    IndexOnlyGrows: "P4 between collections, a dump holds all of the one before",
    NeededIsIndexed: "P4 a dump holds the chunks of a listed snapshot",
    SpanningIsSafe: "P5 a backup during which the epoch rose restores, or said that it failed",
    EndsExplicitly: "P5 a command succeeds, or exits with 1 and a message",
    ConfirmedStays: "P6 a listing has each snapshot confirmed or listed before",
    ForgottenStaysGone: "P6 a listing has no snapshot forgotten before",
    ListedWasSent: "P6 a listed snapshot is the only one of a backup that its host ran",
    EpochNeverFalls: "P6 the epoch never falls",
    Heals: "P6 after the faults the cluster is healthy, and passes its own check",
    LackIsNamed: "P7 a missing path gives exit code 3, and what lacks files is listed as incomplete",
    GoodOutlastsWorse: "P7 expiry keeps a job's last complete snapshots, whatever came after them",
    HealthyHasFullMargin: "P7 a healthy cluster says that it bears its parity, and a rack if it ever can",
    SecretsStayPrivate: "-- a small private file never has the id that another host could guess",
    HostsAreConfined: "-- a host lists only its own snapshots, and can't forget any",
    FaultsAreBorne: "-- no command fails, but a rewound backup or the restore of a forgotten snapshot",
    CollectionEnds: "-- a collection succeeds, whatever faults come meanwhile",
    DiscardedGoes: "-- content that nothing needs has left the index four collections later",
    RotIsMended: "-- after a check has read everything, no pack stays short of sound shards",
    GarbageGoes: "-- with every snapshot forgotten, collection empties the index",
}

/// These take a rare draw, or a fault at the right moment, which a run of a minute or two may not meet.
const TESTED_BY_CHANCE: &[Claim] = &[
    Claim::PatchedRestores,
    Claim::LongPatchedRestores,
    Claim::BitmapRestores,
    Claim::ResumedRestores,
    Claim::RewoundIsSafe,
    Claim::PresentIsReadable,
    Claim::StoredIsIndexed,
    Claim::IndexOnlyGrows,
    Claim::SpanningIsSafe,
    Claim::DiscardedGoes,
    Claim::RotIsMended,
];

#[derive(Default)]
pub struct Verdict {
    /// The run was too short to demand that every claim was tested.
    pub is_short: bool,
    trials: BTreeMap<Claim, u64>,
    pub violations: BTreeMap<Claim, Vec<String>>,
    counts: BTreeMap<String, u64>,
}

impl Verdict {
    pub fn expect(&mut self, claim: Claim, holds: bool, describe: impl FnOnce() -> String) {
        *self.trials.entry(claim).or_default() += 1;
        if !holds {
            self.violations.entry(claim).or_default().push(describe());
        }
    }

    /// Adds to a figure that describes the run.
    pub fn count(&mut self, what: impl Into<String>, amount: u64) {
        *self.counts.entry(what.into()).or_default() += amount;
    }

    /// A claim that was never put to the test doesn't pass, unless a short run left it to chance.
    pub fn passed(&self) -> bool {
        self.violations.is_empty() && !CLAIMS.iter().any(|(claim, _)| self.lacks_trial(claim))
    }

    fn lacks_trial(&self, claim: &Claim) -> bool {
        let is_excused = self.is_short && TESTED_BY_CHANCE.contains(claim);
        !is_excused && !self.trials.contains_key(claim)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (what, amount) in &self.counts {
            writeln!(out, "{amount:>12}  {what}")?;
        }
        writeln!(out, "\n{:>12}  {:>8}  claim", "checked", "broken")?;
        for (claim, text) in CLAIMS {
            let violations = self.violations.get(claim).map_or(&[][..], Vec::as_slice);
            let trials = self.trials.get(claim).map_or("NEVER".into(), u64::to_string);
            writeln!(out, "{trials:>12}  {:>8}  {text}", violations.len())?;
        }
        // These come last, so that a log which is cut to its end has them.
        for (claim, text) in CLAIMS {
            if let Some(violations) = self.violations.get(claim) {
                writeln!(out, "BROKEN {} times: {text}", violations.len())?;
                for violation in violations.iter().take(VIOLATIONS_SHOWN) {
                    writeln!(out, "    {violation:.VIOLATION_CHARS$}")?;
                }
            } else if self.lacks_trial(claim) {
                writeln!(out, "NEVER TESTED: {text}")?;
            }
        }
        match (self.passed(), self.violations.is_empty()) {
            (true, _) => writeln!(out, "PASSED"),
            (false, true) => writeln!(out, "FAILED: a claim was never tested"),
            (false, false) => writeln!(out, "FAILED: a claim was broken"),
        }
    }
}
