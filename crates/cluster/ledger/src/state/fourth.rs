//! The state that level 4 added. It is stored after the rest, so the types of level 3 still give the bytes that they gave.

use serde::{Deserialize, Serialize};

/// Below level 4 every field keeps its default, since there is nowhere to store it.
///
/// A [`Remnant`](super::Remnant) has all of it, so it outlives a recovery and goes into a mirror. Keep it small.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Fourth {}
