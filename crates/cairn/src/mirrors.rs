//! How the commands are told of a mirror.

use std::ffi::OsStr;

use cairn_mirror::Address;

/// Unlike clap's own parsers, it doesn't repeat what it refuses, which may hold a secret.
#[derive(Clone)]
pub struct AddressParser;

impl clap::builder::TypedValueParser for AddressParser {
    type Value = Address;

    fn parse_ref(
        &self,
        _: &clap::Command,
        _: Option<&clap::Arg>,
        text: &OsStr,
    ) -> Result<Address, clap::Error> {
        let refuse = |error| clap::Error::raw(clap::error::ErrorKind::ValueValidation, format!("{error}\n"));
        text.to_str().unwrap_or_default().parse().map_err(refuse)
    }
}

#[derive(clap::Args)]
#[group(skip)]
pub struct FromMirror {
    /// Read this mirror instead of the cluster: s3://BUCKET/PREFIX or file:///FOLDER
    #[arg(long, value_name = "URL", value_parser = AddressParser)]
    pub mirror: Option<Address>,
}
