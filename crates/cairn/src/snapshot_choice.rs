//! How the commands that read a snapshot are told which.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

use cairn_client::Cluster;
use cairn_core::{Result, ensure};
use cairn_files::read::{Choice, Pinned, SnapshotPath};
use clap::builder::{OsStringValueParser, TypedValueParser};

use crate::context::Context;

#[derive(clap::Args)]
pub struct Whose {
    /// For the admin: whose snapshot `latest` means
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
}

impl Whose {
    /// Finds and pins the snapshot that a user named.
    async fn pin(&self, context: &Context, cluster: &Cluster, name: &str) -> Result<Pinned> {
        let (credential, choice): (_, Choice) = (context.credential()?, name.parse()?);
        let is_vague = choice == Choice::Latest && self.host.is_none() && credential.admin().is_ok();
        ensure!(!is_vague, Invalid, "say whose latest snapshot with --host");
        let id = choice.find(&cluster.ledger, self.host.clone()).await?;
        Pinned::open(cluster, id, |host| credential.keys_of(host)).await
    }

    /// Runs `read` on the snapshot while it is pinned.
    pub async fn read<T>(
        &self,
        context: &Context,
        name: &str,
        read: impl AsyncFnOnce(&Pinned) -> Result<T>,
    ) -> Result<T> {
        let pinned = self.pin(context, &context.cluster()?, name).await?;
        let outcome = read(&pinned).await;
        pinned.release().await;
        outcome
    }
}

/// For clap: a path in a snapshot, which needn't be UTF-8.
pub fn path_parser() -> impl TypedValueParser<Value = SnapshotPath> {
    OsStringValueParser::new().try_map(|text| SnapshotPath::parse(OsStr::as_bytes(&text)))
}
