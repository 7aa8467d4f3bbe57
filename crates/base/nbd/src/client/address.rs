//! Where an export is.

use std::{ffi::OsString, fmt, os::unix::ffi::OsStringExt, path::PathBuf, str::FromStr};

use cairn_core::{Error, Result, ensure, error};
use percent_encoding::percent_decode_str;
use url::Url;

use crate::protocol::DEFAULT_PORT;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    pub(super) server: Server,
    pub(super) export: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Server {
    Unix(PathBuf),
    /// As `HOST:PORT`.
    Tcp(String),
}

impl Address {
    pub fn unix(socket: impl Into<PathBuf>, export: impl Into<String>) -> Self {
        Self { server: Server::Unix(socket.into()), export: export.into() }
    }
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let invalid = || {
            error!(
                Invalid,
                "{text:?} is no NBD URI; write nbd://HOST[:PORT]/EXPORT or nbd+unix:///EXPORT?socket=PATH"
            )
        };
        let url = Url::parse(text).ok().filter(Url::has_authority).ok_or_else(invalid)?;
        ensure!(
            !url.scheme().starts_with("nbds"),
            Invalid,
            "NBD over TLS isn't supported; use a Unix socket or a tunnel"
        );
        let socket =
            url.query().and_then(|query| query.split('&').find_map(|pair| pair.strip_prefix("socket=")));
        let server = match (url.scheme(), url.host_str(), socket) {
            ("nbd", host, None) => {
                Server::Tcp(format!("{}:{}", host.unwrap_or("localhost"), url.port().unwrap_or(DEFAULT_PORT)))
            }
            ("nbd+unix", None, Some(path)) => {
                Server::Unix(OsString::from_vec(percent_decode_str(path).collect()).into())
            }
            _ => return Err(invalid()),
        };
        let export = percent_decode_str(url.path().strip_prefix('/').unwrap_or_default()).decode_utf8();
        Ok(Self { server, export: export.map_err(|_| invalid())?.into() })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.server {
            Server::Unix(path) => write!(f, "the NBD export {:?} at {path:?}", self.export),
            Server::Tcp(host) => write!(f, "the NBD export {:?} at {host}", self.export),
        }
    }
}

#[test]
fn uris_name_a_server_and_an_export() {
    let tcp = |host: &str, export: &str| Address { server: Server::Tcp(host.into()), export: export.into() };
    assert_eq!("nbd://[::1]:99/a%20b/c".parse(), Ok(tcp("[::1]:99", "a b/c")));
    assert_eq!("nbd://localhost".parse(), Ok(tcp("localhost:10809", "")));
    assert_eq!("nbd+unix:///vda?socket=/run/a+b%26c".parse(), Ok(Address::unix("/run/a+b&c", "vda")));
    assert_eq!("nbd+unix://?socket=s".parse(), Ok(Address::unix("s", "")));
    for bad in ["", "/run/s", "nbd:unix:/run/s", "nbd+unix:///vda", "nbd:///?socket=s", "nbds://localhost/e"]
    {
        assert!(bad.parse::<Address>().is_err(), "{bad}");
    }
}
