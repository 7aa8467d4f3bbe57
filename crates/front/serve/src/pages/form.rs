//! Forms that change something. Each proves that it came from one of our pages, since a customer's site may lie in the
//! same domain, and a browser sends the cookie with that site's forms too.

use std::sync::Arc;

use axum::{
    Form,
    extract::{FromRequest, FromRequestParts, Request},
};
use cairn_core::{Result, error};
use maud::{Html, html};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use crate::{
    Shared,
    caller::Caller,
    failure::Failure,
    reading::Scope,
    text::{FilePath, digest},
};

pub struct Posted {
    pub caller: Caller,
    fields: Vec<(String, String)>,
}

/// It is the same for all tokens with one grant, since each visit from a panel brings a new one, and all tabs share the cookie.
fn proof_of(caller: &Caller) -> String {
    digest(&("form", &caller.server.secret(), &caller.grant, caller.tenure()))
}

pub fn proof(caller: &Caller) -> Html {
    hidden("proof", &proof_of(caller))
}

pub fn hidden(name: &str, value: &str) -> Html {
    html! { input type="hidden" name=(name) value=(value); }
}

/// The fields that [`Posted::scope`] needs, and an id that makes a second click harmless.
pub fn fields_of(scope: &Scope) -> Html {
    html! {
        (proof(&scope.caller))
        (hidden("request_id", &digest(&cairn_credentials::credential::random_secret())))
        @if let Some(customer) = &scope.customer { (hidden("account", &customer.account.name)) }
    }
}

/// A browser would change the line breaks in a name.
pub fn path_value(path: &cairn_snapshot::read::SnapshotPath) -> String {
    utf8_percent_encode(&path.to_json(), &const { NON_ALPHANUMERIC.remove(b'/') }).to_string()
}

impl FromRequest<Arc<Shared>> for Posted {
    type Rejection = Failure;

    async fn from_request(request: Request, server: &Arc<Shared>) -> Result<Self, Failure> {
        let (mut parts, body) = request.into_parts();
        let caller = Caller::from_request_parts(&mut parts, server).await?;
        let form = Form::from_request(Request::from_parts(parts, body), server).await;
        let Form(fields) =
            form.map_err(|refusal| Failure(refusal.status(), error!(Invalid, "{}", refusal.body_text())))?;
        let posted = Self { caller, fields };
        // Hashes are compared, so that the time taken tells nothing.
        match digest(&posted.field("proof")) == digest(&proof_of(&posted.caller)) {
            true => Ok(posted),
            false => {
                Err(error!(Denied, "this form is out of date; go back, reload the page and try again").into())
            }
        }
    }
}

impl Posted {
    fn all<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a str> {
        self.fields.iter().filter(move |(key, _)| key == name).map(|(_, value)| value.as_str())
    }

    /// Empty if it is absent.
    pub fn field<'a>(&'a self, name: &'a str) -> &'a str {
        self.all(name).next().unwrap_or_default()
    }

    pub async fn scope(&self) -> Result<Scope> {
        let account = self.all("account").next();
        self.caller.scope(account).await
    }

    /// It is safe in an address.
    pub fn snapshot(&self) -> Result<&str> {
        self.field("snapshot").parse::<cairn_snapshot::read::Choice>().map(|_| self.field("snapshot"))
    }

    pub fn paths(&self) -> Result<Vec<FilePath>> {
        self.all("path")
            .map(|value| percent_decode_str(value).decode_utf8_lossy().into_owned().try_into())
            .collect()
    }
}
