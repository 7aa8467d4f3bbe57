//! Bearer tokens. Only their hashes are stored, and each is read from the disk when it is used, so that
//! `cairn serve token` can make one beside a running server. A token counts only in the file that was written for it, so no
//! restore brings one back.

use std::{path::Path, time::Duration};

use cairn_core::{Result, ensure, error};
use cairn_credentials::credential::random_secret;
use parking_lot::Mutex;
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
    /// The secret. Only a repeat of the request shows it again.
    pub token: String,
    #[serde(flatten)]
    pub about: Token,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Stored {
    pub token: Token,
    /// See [`Account::tenure`](crate::accounts::Account::tenure).
    pub tenure: Option<String>,
    /// How often its holder has signed out. That ends all the sessions that were begun with it.
    #[serde(default)]
    sign_outs: u64,
}

impl Stored {
    /// What a browser keeps in place of the token. `key` is a secret that the state folder lacks.
    pub fn session(&self, key: &str) -> String {
        format!("{}.{}", self.token.id, digest(&("session", key, &self.token.id, self.sign_outs)))
    }
}

/// A request that has made a token. It outlasts a revocation, so that a late repeat revives nothing.
#[derive(Serialize, Deserialize)]
struct Receipt {
    id: String,
    /// A hash that tells a repeat from another request under the same id.
    request: String,
    /// With the server's key it gives the token's secret.
    salt: String,
    expires: Time,
}

pub struct Tokens {
    tokens: Records<Stored>,
    receipts: Mutex<Records<Receipt>>,
    /// Keeps a sign-out from writing back a token that has just been revoked. It is taken after `receipts`.
    changing: Mutex<()>,
}

fn secret_of(bytes: [u8; 32]) -> String {
    format!("cairn_{}", hex::encode(bytes))
}

impl Tokens {
    pub fn open(state_dir: &Path) -> Result<Self> {
        Ok(Self {
            tokens: Records::open(state_dir.join("tokens"))?,
            receipts: Records::open(state_dir.join("token-requests"))?.into(),
            changing: Mutex::default(),
        })
    }

    /// See [`Records::adopt_earlier`].
    pub(crate) fn adopt_earlier(&self) -> Result<()> {
        self.tokens.adopt_earlier()
    }

    pub fn issue(&self, grant: Grant, valid_for: Duration) -> Result<Issued> {
        self.store(secret_of(random_secret()), grant, None, valid_for)
    }

    /// A repeat gets the first one's token. `key` is a secret that the state folder lacks.
    pub(crate) fn issue_once(
        &self,
        request_id: &str,
        key: &str,
        grant: Grant,
        tenure: Option<String>,
        valid_for: Duration,
    ) -> Result<Issued> {
        ensure!(
            !request_id.is_empty(),
            Invalid,
            "request_id is empty; give any text that is new for each request"
        );
        let secret = |salt: &str| {
            secret_of(blake3::derive_key("cairn serve token 1", [salt, key].concat().as_bytes()))
        };
        let (receipts, id, request) =
            (self.receipts.lock(), digest(&request_id), digest(&(&grant, &tenure, valid_for)));
        if let Some(receipt) = receipts.get(&id)? {
            let token = secret(&receipt.salt);
            let stored = self.check(&token).ok().filter(|_| receipt.request == request).ok_or_else(|| {
                error!(
                    Invalid,
                    "that request_id was used for another request, or its token has ended; give a new one"
                )
            })?;
            return Ok(Issued { token, about: stored.token });
        }
        let salt = hex::encode(random_secret());
        let issued = self.store(secret(&salt), grant, tenure, valid_for)?;
        receipts.put(&id.clone(), &Receipt { id, request, salt, expires: issued.about.expires })?;
        Ok(issued)
    }

    fn store(
        &self,
        secret: String,
        grant: Grant,
        tenure: Option<String>,
        valid_for: Duration,
    ) -> Result<Issued> {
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
            self.tokens.keys()?.len() < MAX_TOKENS,
            Busy,
            "there are {MAX_TOKENS} tokens; revoke some, or let them expire"
        );
        let token = Token { id: digest(&secret), grant, expires: Time::now().after(valid_for) };
        self.tokens.put(&token.id, &Stored { token: token.clone(), tenure, sign_outs: 0 })?;
        Ok(Issued { token: secret, about: token })
    }

    pub(crate) fn check(&self, secret: &str) -> Result<Stored> {
        self.valid(&digest(&secret))
    }

    pub(crate) fn check_session(&self, session: &str, key: &str) -> Result<Stored> {
        let ended = || error!(BadToken, "this session has ended; sign in again");
        let id = session.split_once('.').map(|(id, _)| id);
        let stored =
            self.valid(id.filter(|id| id.len() == 32 && hex::decode(id).is_ok()).ok_or_else(ended)?)?;
        // Hashes are compared, so that the time taken tells nothing.
        (digest(&stored.session(key)) == digest(&session)).then_some(stored).ok_or_else(ended)
    }

    pub(crate) fn end_sessions(&self, id: &str) -> Result<()> {
        let _turn = self.changing.lock();
        let Some(stored) = self.original(id)? else { return Ok(()) };
        self.tokens.put(id, &Stored { sign_outs: stored.sign_outs + 1, ..stored })
    }

    fn original(&self, id: &str) -> Result<Option<Stored>> {
        Ok(self.tokens.find(id)?.filter(|found| !found.is_copy).map(|found| found.record))
    }

    pub(crate) fn valid(&self, id: &str) -> Result<Stored> {
        let found = self.original(id)?.filter(|stored| Time::now() < stored.token.expires);
        found
            .ok_or_else(|| error!(BadToken, "this token is wrong, has expired or was revoked; get a new one"))
    }

    /// For what was accepted while the token was valid, and has kept it from the [sweep](Self::sweep) since.
    pub(crate) fn check_not_revoked(&self, id: &str) -> Result<()> {
        self.original(id)?
            .map(drop)
            .ok_or_else(|| error!(BadToken, "its token was revoked, or its holder has signed out"))
    }

    pub(crate) fn list(&self) -> Result<Vec<Token>> {
        let originals = self.tokens.find_all()?.into_iter().filter(|found| !found.is_copy);
        Ok(originals.map(|found| found.record.token).collect())
    }

    pub(crate) fn revoke(&self, id: &str) -> Result<()> {
        let _turn = self.changing.lock();
        self.tokens.remove(id)
    }

    /// An expired token stays while it `is_needed`, so that it can still be revoked.
    pub(crate) fn sweep(&self, is_needed: impl Fn(&str) -> bool) -> Result<()> {
        let receipts = self.receipts.lock();
        for receipt in receipts.all()?.iter().filter(|receipt| receipt.expires <= Time::now()) {
            receipts.remove(&receipt.id)?;
        }
        (self.tokens.find_all()?.iter())
            .filter(|found| {
                let Token { id, expires, .. } = &found.record.token;
                found.is_copy || *expires <= Time::now() && !is_needed(id)
            })
            .try_for_each(|found| self.revoke(&found.record.token.id))
    }
}
