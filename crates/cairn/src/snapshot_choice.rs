//! How the commands that read a snapshot are told which.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

use cairn_api::snapshot_choice::Which;
use cairn_snapshot::read::SnapshotPath;
use clap::builder::{OsStringValueParser, TypedValueParser};

use crate::mirrors::FromMirror;

#[derive(clap::Args)]
pub struct Whose {
    /// For the admin: whose snapshot `latest` means
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// Which job's snapshot `latest` means; see `cairn job list`
    #[arg(long, value_name = "NAME")]
    job: Option<String>,
    /// Have `latest` mean the newest snapshot from this time or earlier, such as '2026-03-01 14:00'
    #[arg(long, value_name = "DATE", value_parser = cairn_units::parse_last_moment)]
    at: Option<cairn_core::Timestamp>,
    #[command(flatten)]
    from: FromMirror,
}

impl Whose {
    pub fn which(self, snapshot: String) -> Which {
        Which { snapshot, host: self.host, job: self.job, at: self.at, mirror: self.from.mirror }
    }
}

/// For clap: a path in a snapshot, which needn't be UTF-8.
pub fn path_parser() -> impl TypedValueParser<Value = SnapshotPath> {
    OsStringValueParser::new().try_map(|text| SnapshotPath::parse(OsStr::as_bytes(&text)))
}
