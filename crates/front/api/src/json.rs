//! The values that JSON shows as text. A reply marks such a field with `#[serde(serialize_with = "as_text")]`.

use cairn_core::{Code, Error, ObjectId, SnapshotId, Timestamp, exact_text};
use cairn_restore::read::SnapshotPath;
use serde::{Serialize, Serializer};

pub(crate) fn as_text<S: Serializer>(value: &impl Text, serializer: S) -> Result<S::Ok, S::Error> {
    value.text().serialize(serializer)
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
