//! The values that JSON shows as text. A reply marks such a field with `#[serde(serialize_with = "as_text")]`.

use std::{path::PathBuf, time::Duration};

use cairn_core::{Code, Error, ObjectId, SnapshotId, Timestamp, exact_text};
use cairn_snapshot::read::SnapshotPath;
use serde::{Serialize, Serializer};

pub(crate) fn as_text<S: Serializer>(value: &impl Text, serializer: S) -> Result<S::Ok, S::Error> {
    value.text().serialize(serializer)
}

pub(crate) fn as_seconds<S: Serializer>(span: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(span.as_secs_f64())
}

/// Such as `90d`, in whole days and seconds.
pub(crate) fn as_period<S: Serializer>(span: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&cairn_units::period(*span))
}

pub(crate) trait Text {
    fn text(&self) -> impl Serialize;
}

macro_rules! text {
    ($($type:ty: $text:expr;)+) => {$(
        impl Text for $type {
            fn text(&self) -> impl Serialize {
                $text(self)
            }
        }
    )+};
}

text! {
    Code: ToString::to_string;
    ObjectId: ToString::to_string;
    SnapshotId: ToString::to_string;
    jiff::Timestamp: ToString::to_string;
    Error: ToString::to_string;
    SnapshotPath: SnapshotPath::to_json;
    Vec<u8>: exact_text;
    PathBuf: |path: &PathBuf| path.to_string_lossy().into_owned();
    Duration: |&span| cairn_units::duration(span);
    cairn_ledger::Hours: |&hours| cairn_upkeep::hours::describe(hours);
    cairn_mirror::Name: ToString::to_string;
    Timestamp: |&time| cairn_units::rfc3339(time);
}

impl<T: Text> Text for Option<T> {
    fn text(&self) -> impl Serialize {
        self.as_ref().map(T::text)
    }
}

impl<T: Text> Text for Vec<T> {
    fn text(&self) -> impl Serialize {
        Vec::from_iter(self.iter().map(T::text))
    }
}
