//! A value that a stored state leaves packed until it is first read.

use std::{
    fmt,
    ops::{Deref, DerefMut},
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{
    packed,
    rows::{self, Value},
};

/// Copies of the state share it until one of them changes it. It is encoded as the value itself.
#[derive(Clone)]
pub(super) struct Lazy<T>(Arc<Forms<T>>);

/// At least one of the two is there.
#[derive(Clone)]
struct Forms<T> {
    packed: Option<Box<[u8]>>,
    value: OnceLock<T>,
}

impl<T: Value> Lazy<T> {
    /// Takes what [`Lazy::write`] put in its slice.
    pub fn packed(bytes: &[u8]) -> Self {
        Self(Arc::new(Forms { packed: Some(bytes.into()), value: OnceLock::new() }))
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        match &self.0.packed {
            Some(bytes) => packed::put(out, &packed::Raw(bytes)),
            None => packed::put(out, &packed::Raw(&rows::encode(&**self))),
        }
    }
}

impl<T> From<T> for Lazy<T> {
    fn from(value: T) -> Self {
        Self(Arc::new(Forms { packed: None, value: value.into() }))
    }
}

impl<T: Default> Default for Lazy<T> {
    fn default() -> Self {
        T::default().into()
    }
}

impl<T: Value> Deref for Lazy<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.value.get_or_init(|| packed::whole(self.0.packed.as_deref().unwrap_or_default()))
    }
}

impl<T: Value> DerefMut for Lazy<T> {
    fn deref_mut(&mut self) -> &mut T {
        if self.0.packed.is_some() {
            *self = T::clone(self).into();
        }
        Arc::make_mut(&mut self.0).value.get_mut().expect("a value that isn't packed is there")
    }
}

impl<T: Value> PartialEq for Lazy<T> {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || **self == **other
    }
}

impl<T: Value + fmt::Debug> fmt::Debug for Lazy<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        T::fmt(self, f)
    }
}

impl<T: Value> Serialize for Lazy<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        T::serialize(self, serializer)
    }
}

impl<'de, T: Value> Deserialize<'de> for Lazy<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(Self::from)
    }
}
