//! Keys and stored formats, as `docs/reference/formats.md` describes them. Nothing here does I/O.

pub mod acl;
pub mod chunk;
mod compression;
pub mod excerpt;
pub mod flags;
pub mod keys;
pub mod ledger;
pub mod nfs4_acl;
pub mod pack;
pub mod revision;
pub mod series;
pub mod snapshot;
pub mod surroundings;
pub mod tree;
