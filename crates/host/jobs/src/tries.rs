//! What earlier tries of one night's run have done. systemd starts a failed run again, and the jobs that worked must not
//! make a snapshot every half hour because of one that doesn't.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use cairn_credentials::settings_file;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Listener, Notice};

/// The timer can't start the next night's run until this one has given up.
const PATIENCE: SignedDuration = SignedDuration::from_hours(18);
/// A try that begins later than this after the first, or after the end of the last, is another night's. The file may
/// outlast a unit that was stopped.
const NIGHT: SignedDuration = SignedDuration::from_hours(20);
const LONGEST_PAUSE: SignedDuration = SignedDuration::from_hours(2);

#[derive(Default, Serialize, Deserialize)]
pub struct Tries {
    began_second: i64,
    /// Of the last try, unless that was killed.
    ended_second: Option<i64>,
    /// The jobs that have a snapshot, each with what failed after it.
    pub saved: BTreeMap<String, Option<String>>,
    /// The jobs in which a try was stopped or killed. They go last, as they may hang again.
    pub unfinished: BTreeSet<String>,
    /// By their job.
    #[serde(default)]
    pub saved_guests: BTreeMap<String, Vec<String>>,
}

impl Tries {
    pub fn read(path: Option<&Path>) -> Self {
        let earlier: Option<Self> =
            path.and_then(|path| serde_json::from_slice(&std::fs::read(path).ok()?).ok());
        earlier.unwrap_or_default().continued_at(Timestamp::now().as_second())
    }

    fn continued_at(self, second: i64) -> Self {
        let is_within =
            |most: SignedDuration, since: i64| (0..=most.as_secs()).contains(&second.saturating_sub(since));
        match is_within(NIGHT, self.began_second)
            && self.ended_second.is_none_or(|ended| is_within(LONGEST_PAUSE, ended))
        {
            true => Self { ended_second: None, ..self },
            false => Self { began_second: second, unfinished: self.unfinished, ..Self::default() },
        }
    }

    pub fn write(&self, path: Option<&Path>, listener: &dyn Listener) {
        let text = serde_json::to_string(self).expect("it is plain data");
        if let Some(Err(cause)) = path.map(|path| settings_file::write_private(path, &text)) {
            listener.hear(Notice::Trouble(cause));
        }
    }

    pub fn end(&mut self) {
        self.ended_second = Some(Timestamp::now().as_second());
    }

    pub fn began(&self) -> Timestamp {
        Timestamp::from_second(self.began_second).unwrap_or_default()
    }

    pub fn are_over(&self) -> bool {
        Timestamp::now().duration_since(self.began()) > PATIENCE
    }
}
