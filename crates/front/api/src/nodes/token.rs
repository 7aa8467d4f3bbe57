//! The token with which a new node fetches its settings.

use std::{fmt, str::FromStr};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use cairn_core::{Error, Result, envelope::Envelope, error};
use cairn_env::Endpoint;
use serde::{Deserialize, Serialize};

const TOKEN: Envelope = Envelope { name: "token", magic: *b"CRNJ", version: 1 };

#[derive(Serialize, Deserialize)]
pub struct Token {
    /// The node that holds the invitation.
    pub holder: Endpoint,
    /// The authority's certificate, so that the secret is told only to a node of the right cluster.
    pub authority: String,
    pub secret: [u8; 32],
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&BASE64_URL_SAFE_NO_PAD.encode(TOKEN.encode(self)))
    }
}

impl FromStr for Token {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.split_whitespace().collect::<String>());
        bytes.ok().and_then(|bytes| TOKEN.decode(&bytes).ok()).ok_or_else(|| {
            error!(Invalid, "the token is damaged or cut short; copy all that `cairn node invite` printed")
        })
    }
}
