//! What every cluster should have, and only its admin may decide on. Its lack is no alarm.

use cairn_ledger::keeping::Safeguards;

#[derive(Clone, Copy)]
pub enum Safeguard {
    Retention,
    Schedule,
    Lock,
    TestRestore,
}

impl Safeguard {
    pub fn missing(present: Safeguards, has_snapshots: bool) -> impl Iterator<Item = Self> {
        let all = [
            (Self::Retention, present.has_rules),
            (Self::Schedule, present.has_schedule || !present.has_rules),
            (Self::Lock, present.has_lock),
            (Self::TestRestore, present.has_test || !has_snapshots),
        ];
        all.into_iter().filter_map(|(safeguard, is_met)| (!is_met).then_some(safeguard))
    }

    pub fn advice(self) -> &'static str {
        match self {
            Self::Retention => {
                "no retention policy is set, so every snapshot stays; set one, such as `cairn policy set --keep-daily 7 --keep-weekly 4 --keep-monthly 12`"
            }
            Self::Schedule => {
                "the retention rules are paused, so every snapshot stays; `cairn policy` shows them, and `cairn policy set --collect-every 1d` resumes them"
            }
            Self::Lock => {
                "no lock keeps forgotten snapshots from being destroyed; set one, such as `cairn policy set --lock 14d`"
            }
            Self::TestRestore => {
                "no job has had a test restore; run `cairn job test` on the hosts, or see verify.md in the manual"
            }
        }
    }
}
