//! What the admin chooses for a whole cluster.

use std::time::Duration;

use cairn_core::{Code, Numbered, Principal, Result, ensure};

#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Settings {
    pub code: Code,
    /// How long a writer may be silent before it is evicted.
    pub lease: Duration,
    /// The mean size of a chunk. It never changes, since other cuts would share nothing with what is stored.
    pub chunk_bytes: u32,
    pub policy: Policy,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            code: Code { data: 1, parity: 0 },
            lease: Duration::from_secs(60),
            chunk_bytes: 64 << 10,
            policy: Policy::default(),
        }
    }
}

impl Settings {
    pub fn check(&self) -> Result<()> {
        ensure!(
            self.chunk_bytes.is_power_of_two() && (128..=1 << 20).contains(&self.chunk_bytes),
            Invalid,
            "the chunk size must be a power of two from 128 bytes to 1 MiB, not {}",
            self.chunk_bytes
        );
        ensure!(self.lease >= Duration::from_millis(100), Invalid, "the lease must be at least 100ms");
        ensure!(
            self.code.data > 0 && self.code.width() <= Code::MAX_WIDTH,
            Invalid,
            "{} is not a code",
            self.code
        );
        Ok(())
    }
}

/// What the cluster expires and collects by itself, and how many backups it admits. The default does none of that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Policy {
    pub keep_last: u32,
    pub keep_daily: u32,
    pub keep_weekly: u32,
    pub keep_monthly: u32,
    pub collect_every: Option<Duration>,
    /// `None` is the default grace period.
    pub grace: Option<Duration>,
    /// From level 3, how many backups may run at once. Zero is no limit.
    #[serde(default)]
    pub max_backups: u32,
    /// From level 3, when a scheduled collection may begin, in the time zone of the fleet's rules.
    #[serde(default)]
    pub collect_at: Option<Hours>,
}

impl Policy {
    /// Lets the next night's backup reuse what a crashed one uploaded.
    pub const DEFAULT_GRACE: Duration = Duration::from_secs(24 * 3600);

    /// How long forgotten snapshots, and the uploads of crashed backups, are spared.
    pub fn grace(&self) -> Duration {
        self.grace.unwrap_or(Self::DEFAULT_GRACE)
    }

    /// Only the admin may cut the grace period short, by a command or by a policy.
    pub fn check_may_spare_only(&self, by: Principal, grace: Duration) -> Result<()> {
        ensure!(
            by == Principal::Admin || grace >= self.grace(),
            Denied,
            "only the admin may cut the grace period short; use the admin's credential, or a --grace no shorter than \
             `cairn policy` shows"
        );
        Ok(())
    }
}

/// A part of each day, in minutes after midnight. It may run past midnight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Numbered)]
pub struct Hours {
    pub from: u16,
    pub until: u16,
}

impl Settings {
    /// How often a writer renews its lease. This is also how soon it hears of a new epoch.
    pub fn heartbeat_interval(&self) -> Duration {
        (self.lease / 4).min(Duration::from_secs(1))
    }
}
