//! Who has sent a request, and what they may reach.
//!
//! # Rule 52: A customer reaches only their own files
//!
//! A customer opens only this machine's snapshots that began since the account became theirs, only below its folder, and only what
//! they could read. Tokens, tasks and undo points belong to that tenure.
//!
//! A restore runs in a process with the customer's ids. It replaces or deletes a file only if its synced undo point
//! holds the file as it is. One thread of that process is in the groups that the customer's own files had, and only
//! sets groups and modes.

use std::{collections::HashMap, sync::Arc};

use axum::{
    extract::FromRequestParts,
    http::{header, request::Parts},
};
use cairn_api::Call;
use cairn_core::{Principal, Result, ensure, error};
use parking_lot::Mutex;

use crate::{
    Shared,
    accounts::Account,
    failure::{Failure, is_api},
    listening::Peer,
    reading::{Customer, Scope},
    tokens::{Grant, Role, Stored},
};

pub const COOKIE: &str = "cairn_token";
/// Requests at once, downloads included.
const REQUESTS_PER_ACCOUNT: usize = 4;
const REQUESTS_OF_CUSTOMERS: usize = 32;
const REQUESTS_OF_STAFF: usize = 32;

#[derive(Clone)]
pub struct Caller {
    pub server: Arc<Shared>,
    pub grant: Grant,
    /// `None` for a local user who is known by the socket alone.
    pub token_id: Option<String>,
    /// The path and query of the page that was asked for.
    pub address: String,
    account: Option<Account>,
    _places: Arc<Vec<Place>>,
}

impl FromRequestParts<Arc<Shared>> for Caller {
    type Rejection = Failure;

    /// A browser sends its cookie by itself, so the API takes none. Pages take nothing else.
    async fn from_request_parts(parts: &mut Parts, server: &Arc<Shared>) -> Result<Self, Failure> {
        if !is_api(parts.uri.path()) {
            // Another site's cookie in the same line may hold any bytes.
            let lines = parts.headers.get_all(header::COOKIE).into_iter();
            let lines = Vec::from_iter(lines.map(|line| String::from_utf8_lossy(line.as_bytes())));
            let mut cookies =
                lines.iter().flat_map(|line| line.split(';')).filter_map(|pair| pair.trim().split_once('='));
            let (_, secret) =
                cookies.find(|(name, _)| *name == COOKIE).ok_or_else(|| error!(BadToken, ""))?;
            let address = parts.uri.path_and_query().map_or("/", |address| address.as_str()).into();
            // Customers' cookies hold their tokens, which end with the visit.
            let stored = match secret.contains('.') {
                true => server.tokens.check_session(secret, &server.secret())?,
                false => server.tokens.check(secret)?,
            };
            return Ok(Self { address, ..Self::with_token(server, stored)? });
        }
        let lacking =
            || error!(BadToken, "send a token, as `Authorization: Bearer TOKEN`; see `cairn serve token`");
        Ok(match (parts.headers.get(header::AUTHORIZATION), parts.extensions.get()) {
            (Some(line), _) => {
                let words = line.to_str().ok().and_then(|line| line.split_once(' '));
                let (_, secret) =
                    words.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).ok_or_else(lacking)?;
                Self::with_token(server, server.tokens.check(secret.trim())?)?
            }
            (None, Some(&Peer::Local { uid })) => Self::local(server, uid)?,
            (None, _) => return Err(lacking().into()),
        })
    }
}

impl Caller {
    pub fn with_token(server: &Arc<Shared>, stored: Stored) -> Result<Self> {
        let grant = stored.token.grant;
        let account = grant.account.as_deref().map(|name| server.accounts.find(name)).transpose()?.flatten();
        let account = account.filter(|account| Some(&account.tenure) == stored.tenure.as_ref());
        ensure!(
            account.is_some() == (grant.role == Role::Customer),
            BadToken,
            "this token's account was removed or has changed hands; get a new token"
        );
        Self::new(server, grant, account, Some(stored.token.id))
    }

    /// Root and the server's own user could read its credential anyway.
    fn local(server: &Arc<Shared>, uid: u32) -> Result<Self> {
        if uid == 0 || uid == rustix::process::geteuid().as_raw() {
            return Self::new(server, Grant::staff(format!("user {uid}"), Role::Panel, false), None, None);
        }
        let account = server.accounts.of_user(uid)?;
        let grant = Grant {
            person: format!("{} (user {uid})", account.name),
            role: Role::Customer,
            account: Some(account.name.clone()),
            folder: Some(account.owner.folder.clone()),
            read_only: false,
        };
        Self::new(server, grant, Some(account), None)
    }

    fn new(
        server: &Arc<Shared>,
        grant: Grant,
        account: Option<Account>,
        token_id: Option<String>,
    ) -> Result<Self> {
        let limits = match &account {
            Some(account) => vec![
                (account.tenure.clone(), REQUESTS_PER_ACCOUNT),
                ("customers".into(), REQUESTS_OF_CUSTOMERS),
            ],
            None => vec![("staff".into(), REQUESTS_OF_STAFF)],
        };
        let places: Option<_> = limits.into_iter().map(|(key, most)| server.places.take(key, most)).collect();
        let places = places.ok_or_else(|| {
            error!(Busy, "too many requests or downloads are under way; try again when one has ended")
        })?;
        Ok(Self {
            server: server.clone(),
            grant,
            token_id,
            address: String::new(),
            account,
            _places: Arc::new(places),
        })
    }

    /// See [`Account::tenure`].
    pub fn tenure(&self) -> Option<&str> {
        self.account.as_ref().map(|account| &*account.tenure)
    }

    /// The server's credential, for those who may use all of it.
    pub fn fleet(&self) -> Result<&Call> {
        ensure!(
            self.grant.role != Role::Customer,
            Denied,
            "a customer may see only their own restore points and files"
        );
        Ok(&self.server.call)
    }

    pub fn check_is_panel(&self) -> Result<()> {
        ensure!(
            self.grant.role == Role::Panel,
            Denied,
            "only a panel's token, or root on the local socket, may do that"
        );
        self.check_may_change()
    }

    pub fn check_may_change(&self) -> Result<()> {
        ensure!(!self.grant.read_only, Denied, "this token may only browse and download");
        self.check_token_holds()
    }

    /// The token was checked when the request's head arrived, which may be a minute ago.
    pub fn check_token_holds(&self) -> Result<()> {
        self.token_id.as_ref().map_or(Ok(()), |id| self.server.tokens.valid(id).map(drop))
    }

    /// A customer gets their own folder. Staff get that of the account that they name, or else everything.
    pub async fn scope(&self, account: Option<&str>) -> Result<Scope> {
        let account = match (&self.account, account) {
            (Some(own), named) => {
                ensure!(named.is_none_or(|name| name == own.name), Denied, "that is not your account");
                own.clone()
            }
            (None, Some(name)) => self.server.accounts.get(name)?,
            (None, None) => return Ok(Scope::new(self.clone(), None)),
        };
        let credential = self.server.call.credential()?;
        ensure!(
            matches!(credential.principal()?, Principal::Host { .. }),
            Denied,
            "accounts need a server that runs on their host, with that host's credential"
        );
        self.server.accounts.check_is_current(&account).await?;
        let folder = self.grant.folder.as_ref().unwrap_or(&account.owner.folder).0.clone();
        Ok(Scope::new(self.clone(), Some(Customer { account, folder })))
    }
}

/// Counts what each party has under way.
#[derive(Clone, Default)]
pub struct Places(Arc<Mutex<HashMap<String, usize>>>);

pub struct Place(Places, String);

impl Places {
    pub fn take(&self, party: String, most: usize) -> Option<Place> {
        let mut counts = self.0.lock();
        let count = counts.entry(party.clone()).or_default();
        (*count < most).then(|| {
            *count += 1;
            Place(self.clone(), party)
        })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut counts = self.0.0.lock();
        if let Some((party, count @ 2..)) = counts.remove_entry(&self.1) {
            counts.insert(party, count - 1);
        }
    }
}
