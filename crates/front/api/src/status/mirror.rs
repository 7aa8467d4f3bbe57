//! How far the cluster's mirror is behind.

use cairn_core::Timestamp;
use cairn_ledger::{MirrorLag, Mirroring, ScheduledMirror};
use serde::Serialize;
use utoipa::ToSchema;

use crate::{json::as_text, mirrors::Schedule};

#[derive(Serialize, ToSchema)]
pub struct MirrorStanding {
    pub url: String,
    /// `None` if it is pushed by hand.
    #[schema(value_type = Option<Object>)]
    pub schedule: Option<Schedule>,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = Option<String>)]
    pub last_push: Option<Timestamp>,
    pub snapshots_behind: u64,
    pub lag_seconds: u64,
    /// The time of the first snapshot that it lacks. `None` if it lacks only damaged ones.
    #[serde(skip)]
    pub behind_since: Option<Timestamp>,
    /// Why the last push failed.
    pub failure: Option<String>,
}

impl MirrorStanding {
    /// `None` if the cluster has no mirror.
    pub(super) fn of(mirroring: Mirroring, lag: MirrorLag, now: Timestamp) -> Option<Self> {
        Some(Self {
            url: mirroring.url?,
            schedule: mirroring.schedule.map(Into::into),
            last_push: mirroring.last_push.map(|pushed| pushed.began),
            snapshots_behind: lag.snapshots,
            lag_seconds: lag_seconds(&lag, now),
            behind_since: lag.since,
            failure: mirroring.failure.map(|(_, reason)| reason),
        })
    }

    pub(super) fn of_other((other, lag): (ScheduledMirror, MirrorLag), now: Timestamp) -> Self {
        Self {
            url: other.schedule.url.clone(),
            schedule: Some(other.schedule.into()),
            last_push: other.last_push.map(|pushed| pushed.began),
            snapshots_behind: lag.snapshots,
            lag_seconds: lag_seconds(&lag, now),
            behind_since: lag.since,
            failure: other.failure.map(|(_, reason)| reason),
        }
    }
}

/// The age of the first snapshot that the mirror lacks.
pub fn lag_seconds(lag: &MirrorLag, now: Timestamp) -> u64 {
    lag.since.map_or(0, |since| now.since(since).as_secs())
}
