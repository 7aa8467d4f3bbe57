//! The claims that are checked, how often each was, and what broke them.

use std::{collections::BTreeMap, fmt};

const VIOLATIONS_SHOWN: usize = 3;
const VIOLATION_CHARS: usize = 400;

/// Which runs must put a claim to the test.
#[derive(Clone, Copy)]
enum Part {
    Load,
    Team,
    Upgrade,
}

macro_rules! claims {
    ($($part:ident { $($name:ident: $text:literal,)* })*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
        pub enum Claim { $($($name,)*)* }
        const CLAIMS: &[(Claim, Part, &str)] = &[$($((Claim::$name, Part::$part, $text),)*)*];
    };
}

claims! {
    Load {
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
    Team {
        RunningGuestRestores: "P1 a running guest's backup by its bitmap restores to its moment",
        ThreadedGuestRestores: "P1 so does one of a disk that has an I/O thread",
        MovedGuestRestores: "P1 so does one that goes on from another hypervisor's backup",
        ExportIsExact: "P1 `serve-nbd` and `vm restore` give the disk that was saved",
        GuidedRestores: "P1 a backup that went by the journal of changes restores",
        MirrorRestores: "P1 what the mirror lists restores from it, and it passes its check",
        FillRestores: "P1 a cluster that was filled from the mirror lists and restores every snapshot",
        FillTakesBackups: "P1 a backup that was confirmed during a fill restores after it",
        FillGivesAllOrNothing: "P6 during a fill, a snapshot restores exactly or is refused",
        ErasureIsAtomic: "P6 after a killed erasure, a snapshot has all of that customer or nothing",
        ErasedIsGone: "P1 after an erasure and collections, a snapshot has exactly the other files",
        RotatedKeyRestores: "P1 a host's new key opens its snapshots from before and after",
        SupportRestores: "P1 support restores the hosts of its group",
        CustomerRestores: "P1 a customer's restore gives their files back, and its undo the later ones",
        MountStaysReadable: "P1 a mounted snapshot reads right after it was forgotten",
        BrowsingIsWhole: "P6 `ls`, `find` and `diff` leave out no file",
        PushIsWhole: "P7 after a push, the mirror has what was listed throughout",
        JobsTellTheTruth: "P7 a dump that fails half way fails its job, and no other",
        PolicyKeepsBackups: "P7 the policy keeps the last backups, whatever is imported, and expires others",
        HoldsBind: "-- a held snapshot isn't forgotten, nor its host removed",
        HeldTrashComesBack: "-- a forgotten snapshot under a hold outlasts collections, and comes back",
        ChangesAreRecorded: "-- the audit record has each `forget` and `undelete` once",
        QuotasBind: "-- a backup beyond its quota is refused",
        RolesAreConfined: "-- support and enrol keep to their limits",
        RemovedHostIsRefused: "-- a removed host is refused",
        RevokedIsRefused: "-- a revoked member and a replaced key are refused, also during a fill",
        CustomersAreConfined: "-- a customer's token opens nothing of another's",
    }
    Upgrade {
        LevelsWait: "P8 the level waits for its release, and the hosts' level for the last old host",
    }
}

/// These take a rare draw, or a fault at the right moment, which a run of a minute or two may not meet.
const TESTED_BY_CHANCE: &[Claim] = &[
    Claim::PatchedRestores,
    Claim::LongPatchedRestores,
    Claim::BitmapRestores,
    Claim::RunningGuestRestores,
    Claim::ThreadedGuestRestores,
    Claim::MovedGuestRestores,
    Claim::FillTakesBackups,
    Claim::FillGivesAllOrNothing,
    Claim::ErasureIsAtomic,
    Claim::ResumedRestores,
    Claim::RewoundIsSafe,
    Claim::DiscardedGoes,
    Claim::RotIsMended,
];

/// Which claims a run must have tested. Any claim that it broke fails it.
#[derive(Clone, Copy, Default)]
pub struct Demands {
    /// The run was too short to demand those that are tested by chance.
    pub is_short: bool,
    pub has_team: bool,
    pub has_upgrade: bool,
}

#[derive(Default)]
pub struct Verdict {
    pub demands: Demands,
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
        self.violations.is_empty() && !CLAIMS.iter().any(|(claim, part, _)| self.lacks_trial(claim, *part))
    }

    fn is_played(&self, part: Part) -> bool {
        match part {
            Part::Load => true,
            Part::Team => self.demands.has_team,
            Part::Upgrade => self.demands.has_upgrade,
        }
    }

    fn lacks_trial(&self, claim: &Claim, part: Part) -> bool {
        let is_excused = self.demands.is_short && TESTED_BY_CHANCE.contains(claim);
        self.is_played(part) && !is_excused && !self.trials.contains_key(claim)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (what, amount) in &self.counts {
            writeln!(out, "{amount:>12}  {what}")?;
        }
        writeln!(out, "\n{:>12}  {:>8}  claim", "checked", "broken")?;
        let shown =
            CLAIMS.iter().filter(|(claim, part, _)| self.is_played(*part) || self.trials.contains_key(claim));
        for (claim, _, text) in shown {
            let violations = self.violations.get(claim).map_or(&[][..], Vec::as_slice);
            let trials = self.trials.get(claim).map_or("NEVER".into(), u64::to_string);
            writeln!(out, "{trials:>12}  {:>8}  {text}", violations.len())?;
        }
        // These come last, so that a log which is cut to its end has them.
        for (claim, part, text) in CLAIMS {
            if let Some(violations) = self.violations.get(claim) {
                writeln!(out, "BROKEN {} times: {text}", violations.len())?;
                for violation in violations.iter().take(VIOLATIONS_SHOWN) {
                    writeln!(out, "    {violation:.VIOLATION_CHARS$}")?;
                }
            } else if self.lacks_trial(claim, *part) {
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
