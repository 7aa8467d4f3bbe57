//! Bearer tokens. Only their hashes are stored, and each is read from the disk when it is used, so that
//! `cairn serve token` can make one beside a running server.

use std::{path::Path, time::Duration};

use cairn_core::{Result, ensure, error};
use cairn_credentials::credential::random_secret;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    records::Records,
    text::{FilePath, Time, digest},
};

const MAX_TOKENS: usize = 10_000;
const MAX_PERSON_BYTES: usize = 128;
const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Browses and restores one folder of one account.
    #[default]
    Customer,
    /// Reads all that the server's credential can, and restores for any account.
    Operator,
    /// As an operator, and also registers accounts and makes tokens.
    Panel,
}

/// What a caller may do.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Grant {
    /// Who the audit record names.
    pub person: String,
    pub role: Role,
    /// Only for a customer.
    pub(crate) account: Option<String>,
    pub(crate) folder: Option<FilePath>,
    /// It may browse and download, and change nothing.
    pub read_only: bool,
}

impl Grant {
    /// For an operator or a panel.
    pub fn staff(person: String, role: Role, read_only: bool) -> Self {
        Self { person, role, account: None, folder: None, read_only }
    }
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Token {
    /// Names it in order to revoke it. It is no secret.
    pub id: String,
    #[serde(flatten)]
    pub grant: Grant,
    pub(crate) expires: Time,
}

#[derive(Serialize, ToSchema)]
pub struct Issued {
    /// The secret. It is shown only this once.
    pub token: String,
    #[serde(flatten)]
    pub about: Token,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Stored {
    pub token: Token,
    /// See [`Account::tenure`](crate::accounts::Account::tenure).
    pub tenure: Option<String>,
}

pub struct Tokens(Records<Stored>);

impl Tokens {
    pub fn open(state_dir: &Path) -> Result<Self> {
        Records::open(state_dir.join("tokens")).map(Self)
    }

    pub fn issue(&self, grant: Grant, tenure: Option<String>, valid_for: Duration) -> Result<Issued> {
        let person = &grant.person;
        let is_name = !person.trim().is_empty()
            && person.len() <= MAX_PERSON_BYTES
            && !person.contains(char::is_control);
        ensure!(
            is_name,
            Invalid,
            "name the person for the audit record, in one line of up to {MAX_PERSON_BYTES} bytes"
        );
        let longest = if grant.role == Role::Customer { DAY } else { 366 * DAY };
        ensure!(
            !valid_for.is_zero() && valid_for <= longest,
            Invalid,
            "such a token must be valid for more than no time, and for {} at most",
            cairn_units::period(longest)
        );
        ensure!(
            self.0.keys()?.len() < MAX_TOKENS,
            Busy,
            "there are {MAX_TOKENS} tokens; revoke some, or let them expire"
        );
        let secret = format!("cairn_{}", hex::encode(random_secret()));
        let token = Token { id: digest(&secret), grant, expires: Time::now().after(valid_for) };
        self.0.put(&token.id, &Stored { token: token.clone(), tenure })?;
        Ok(Issued { token: secret, about: token })
    }

    pub(crate) fn check(&self, secret: &str) -> Result<Stored> {
        let found = self.0.get(&digest(&secret))?.filter(|stored| Time::now() < stored.token.expires);
        found
            .ok_or_else(|| error!(BadToken, "this token is wrong, has expired or was revoked; get a new one"))
    }

    pub(crate) fn list(&self) -> Result<Vec<Token>> {
        Ok(self.0.all()?.into_iter().map(|stored| stored.token).collect())
    }

    pub(crate) fn revoke(&self, id: &str) -> Result<()> {
        self.0.remove(id)
    }

    pub(crate) fn sweep(&self) -> Result<()> {
        self.list()?
            .iter()
            .filter(|token| token.expires <= Time::now())
            .try_for_each(|token| self.revoke(&token.id))
    }
}
