//! How `imbl`'s collections are stored: as those of `std`, whose decoders don't reserve room for a made-up length.
//!
//! Use it as `#[serde(with = "super::cautious")]`. The library's own code for this is turned off, so no field can go without.

use std::collections::BTreeMap;

use imbl::{OrdMap, OrdSet, Vector};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    ser::{SerializeMap, SerializeSeq},
};

pub trait Collection: FromIterator<<Self::Plain as IntoIterator>::Item> {
    type Plain: IntoIterator;

    fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error>;
}

pub fn serialize<S: Serializer>(all: &impl Collection, serializer: S) -> Result<S::Ok, S::Error> {
    all.write(serializer)
}

pub fn deserialize<'de, C, D>(deserializer: D) -> Result<C, D::Error>
where
    C: Collection<Plain: Deserialize<'de>>,
    D: Deserializer<'de>,
{
    Ok(C::Plain::deserialize(deserializer)?.into_iter().collect())
}

impl<K: Ord + Clone + Serialize, V: Clone + Serialize> Collection for OrdMap<K, V> {
    type Plain = BTreeMap<K, V>;

    fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len()))?;
        self.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }
}

impl<T: Ord + Clone + Serialize> Collection for OrdSet<T> {
    type Plain = Vec<T>;

    fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        write_sequence(serializer, self.len(), self.iter())
    }
}

impl<T: Clone + Serialize> Collection for Vector<T> {
    type Plain = Vec<T>;

    fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        write_sequence(serializer, self.len(), self.iter())
    }
}

fn write_sequence<S: Serializer>(
    serializer: S,
    len: usize,
    mut items: impl Iterator<Item: Serialize>,
) -> Result<S::Ok, S::Error> {
    let mut sequence = serializer.serialize_seq(Some(len))?;
    items.try_for_each(|item| sequence.serialize_element(&item))?;
    sequence.end()
}
