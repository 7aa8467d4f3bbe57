//! What makes a host the one that it is, from level 5: a random id, and keys of its own. Its name is only a label.

use std::collections::BTreeMap;

use cairn_core::{HostId, Numbered};
use cairn_format::keys::KeyId;

/// The default is that of a host from below level 5, whose only key follows from its name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Enrolment {
    /// The host's random id, which is that of its first key.
    pub id: Option<KeyId>,
    /// The keys that rotations have given it, oldest first.
    pub later_keys: Vec<KeyId>,
    /// The name that it was enrolled under, if it has been given another label. Its records and keys keep this one.
    pub name_in_records: Option<String>,
    /// A recovery made this host up for records that name none, so its number is not the one in the host's certificate.
    pub is_guessed: bool,
}

pub type Enrolments = BTreeMap<HostId, Enrolment>;

/// A request for a host's credential.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct NewHost {
    pub name: String,
    /// It becomes the id of a new host, or the next key of one that is rotated or was revoked.
    pub key: KeyId,
    /// Whether to revoke the host's earlier credentials. The host must then be known.
    pub rotate: bool,
}
