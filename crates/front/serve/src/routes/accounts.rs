//! Accounts and tokens.

use axum::{Json, extract::Path, http::StatusCode};
use cairn_core::{ErrorKind, Result, ensure, error};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    accounts::{self, Owner},
    caller::Caller,
    failure::{Failed, Reply},
    text::FilePath,
    tokens::{Grant, Issued, Role, Token},
};

#[derive(Serialize, ToSchema)]
pub struct Account {
    name: String,
    owner: Owner,
    /// Its home or its user has been replaced since, or its registration was restored from a backup, so nothing opens until it is registered again.
    closed: bool,
}

impl Account {
    fn of((check, account): (Result<()>, accounts::Account)) -> Self {
        let closed = check.is_err_and(|error| error.is(ErrorKind::Denied));
        Self { closed, name: account.name, owner: account.owner }
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    /// Any text that is new for each token, such as a UUID. A request that repeats it gets the first one's token.
    request_id: String,
    /// Who the audit record will name.
    person: String,
    #[serde(default)]
    role: Role,
    /// A customer's account.
    account: Option<String>,
    /// The part of the account's folder that it opens. The default is all of it.
    folder: Option<FilePath>,
    #[serde(default)]
    read_only: bool,
    /// Such as `15min`. The default is `1h`. A customer's token lasts a day at most, and any other a year.
    valid_for: Option<String>,
}

/// Says who the caller is, and what they may do.
#[utoipa::path(
    get,
    path = "/v1/whoami",
    responses((status = OK, body = Grant), (status = "default", body = Failed))
)]
pub async fn whoami(caller: Caller) -> Json<Grant> {
    Json(caller.grant)
}

/// Lists the accounts of this host.
#[utoipa::path(
    get,
    path = "/v1/accounts",
    responses((status = OK, body = [Account]), (status = "default", body = Failed))
)]
pub async fn list_accounts(caller: Caller) -> Reply<Json<Vec<Account>>> {
    caller.fleet()?;
    Ok(Json(caller.server.accounts.all_checked().await?.into_iter().map(Account::of).collect()))
}

/// Says whose a folder is, and since when.
///
/// A new user, folder or date ends the account's tokens, tasks and undo points.
#[utoipa::path(
    put,
    path = "/v1/accounts/{name}",
    responses((status = OK, body = Account), (status = "default", body = Failed))
)]
pub async fn register_account(
    caller: Caller,
    Path(name): Path<String>,
    Json(owner): Json<Owner>,
) -> Reply<Json<Account>> {
    caller.check_is_panel()?;
    let account = caller.server.accounts.register(name, owner).await?;
    let (folder, since) = (&account.owner.folder.0, String::from(account.owner.since));
    tracing::info!(person = caller.grant.person, account = account.name, %folder, since, "an account is registered");
    caller.server.tasks.sweep(&caller.server.accounts)?;
    Ok(Json(Account::of((Ok(()), account))))
}

/// Removes an account, with its tokens, tasks and undo points, and unregisters its databases. Its files and backups stay.
#[utoipa::path(
    delete,
    path = "/v1/accounts/{name}",
    responses((status = NO_CONTENT), (status = "default", body = Failed))
)]
pub async fn remove_account(caller: Caller, Path(name): Path<String>) -> Reply<StatusCode> {
    caller.check_is_panel()?;
    caller.server.accounts.remove(&name)?;
    tracing::info!(person = caller.grant.person, account = name, "an account is removed");
    caller.server.tasks.sweep(&caller.server.accounts)?;
    Ok(StatusCode::NO_CONTENT)
}

/// Lists the tokens, without their secrets.
#[utoipa::path(
    get,
    path = "/v1/tokens",
    responses((status = OK, body = [Token]), (status = "default", body = Failed))
)]
pub async fn list_tokens(caller: Caller) -> Reply<Json<Vec<Token>>> {
    caller.check_is_panel()?;
    Ok(Json(caller.server.tokens.list()?))
}

/// Makes a token.
#[utoipa::path(
    post,
    path = "/v1/tokens",
    responses((status = CREATED, body = Issued), (status = "default", body = Failed))
)]
pub async fn make_token(caller: Caller, Json(request): Json<NewToken>) -> Reply<(StatusCode, Json<Issued>)> {
    let issued = issue(&caller, request).await?;
    tracing::info!(
        person = caller.grant.person,
        holder = issued.about.grant.person,
        id = issued.about.id,
        "a token is made"
    );
    Ok((StatusCode::CREATED, Json(issued)))
}

async fn issue(
    caller: &Caller,
    NewToken { request_id, person, role, account, folder, read_only, valid_for }: NewToken,
) -> Result<Issued> {
    caller.check_is_panel()?;
    let valid_for = cairn_units::parse_duration(valid_for.as_deref().unwrap_or("1h"));
    let (valid_for, tokens) =
        (valid_for.map_err(|cause| error!(Invalid, "valid_for: {cause}"))?, &caller.server.tokens);
    let key = caller.server.call.credential()?.render();
    let issue = |grant, tenure| tokens.issue_once(&request_id, &key, grant, tenure, valid_for);
    if role != Role::Customer {
        // Or a token that has leaked could outlast its revocation by a year.
        ensure!(
            caller.token_id.is_none(),
            Denied,
            "a token can make only customers' tokens; use `cairn serve token`"
        );
        ensure!(
            account.is_none() && folder.is_none(),
            Invalid,
            "only a customer's token is limited to an account"
        );
        return issue(Grant::staff(person, role, read_only), None);
    }
    ensure!(account.is_some(), Invalid, "a customer's token needs an `account`");
    let scope = caller.scope(account.as_deref()).await?;
    let (home, folder) = (scope.top(), folder.unwrap_or(FilePath(scope.top())));
    ensure!(home.contains(&folder.0), Invalid, "{} lies outside {home}", folder.0);
    let tenure = scope.customer()?.account.tenure.clone();
    issue(Grant { person, role, account, folder: Some(folder), read_only }, Some(tenure))
}

/// Revokes a token, by its id.
#[utoipa::path(
    delete,
    path = "/v1/tokens/{id}",
    responses((status = NO_CONTENT), (status = "default", body = Failed))
)]
pub async fn revoke_token(caller: Caller, Path(id): Path<String>) -> Reply<StatusCode> {
    caller.check_is_panel()?;
    if !caller.server.tokens.list()?.iter().any(|token| token.id == id) {
        return Err(error!(NotFound, "no token has that id; it may have been revoked already").into());
    }
    caller.server.tokens.revoke(&id)?;
    tracing::info!(person = caller.grant.person, id, "a token is revoked");
    Ok(StatusCode::NO_CONTENT)
}
