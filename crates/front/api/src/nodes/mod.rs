//! Listing, adding and removing nodes.

mod drain;
mod rebuild;
mod reissue;
pub mod settings;
mod token;

use std::{path::Path, time::Duration};

use cairn_core::{Context, Principal, Result, check_domain, check_name, ensure, error};
use cairn_credentials::{credential::random_secret, settings_file};
use cairn_env::{Env, OsRuntime};
use cairn_ledger::{Command, NodeSpec, Outcome};
use cairn_net::TcpNetwork;
use cairn_node::invitations::{Invite, Redeem, founding_of};
use serde::Serialize;

pub use self::{
    drain::{
        DrainCancelled, DrainPlan, Draining, GivenUp, cancel_drain, give_up, obstacle_to_drain, plan_drain,
    },
    rebuild::{Rebuilding, rebuild_site},
    reissue::{Reissue, Reissued, reissue},
};
use self::{
    settings::{NodeSettings, SETTINGS_FILE},
    token::Token,
};
use crate::{
    Call,
    status::{self, NodeRow},
};

#[derive(Serialize)]
pub struct Invited {
    /// Whoever has it can join as that node, once.
    pub token: String,
}

#[derive(Serialize)]
pub struct Joined {
    pub name: String,
    pub dir: String,
}

pub async fn list(call: &Call) -> Result<Vec<NodeRow>> {
    Ok(NodeRow::all(&status::fetch(&call.ledger()?).await?))
}

pub async fn invite(call: &Call, spec: NodeSpec, valid_for: Duration) -> Result<Invited> {
    check_name(&spec.name).and(check_domain(&spec.domain))?;
    let authority = call.credential()?.admin()?.authority;
    let ledger = call.ledger()?;
    let status = status::fetch(&ledger).await?;
    // Two live processes under one id would each answer for the other's shards and votes.
    for node in status.map.members() {
        let NodeSpec { name, address, .. } = &node.spec;
        ensure!(
            *name != spec.name,
            Invalid,
            "there is a node called {name} already; give the new one another name"
        );
        ensure!(!node.up || *address != spec.address, Invalid, "node {name} is running at {address} already");
    }
    let neighbour = (status.map.members())
        .find(|node| node.spec.is_witness != spec.is_witness && node.spec.rack() == spec.rack());
    if let Some(neighbour) = neighbour {
        return Err(error!(
            Invalid,
            "{} is in {} too, and a witness would be lost together with a site that it shares; choose another --domain",
            neighbour.spec.name,
            spec.rack()
        ));
    }
    // Someone else may have used the earlier token. A new id voids the certificate that they got.
    if let Some(invited) = status.map.named(&spec.name) {
        ledger.submit(Command::Drain(invited.id)).await?;
    }
    let Outcome::Node(id) = ledger.submit(Command::InviteNode(spec.clone())).await? else {
        return Err(error!(Corrupt, "the ledger gave no node id"));
    };
    let leader =
        status.map.node(status.leader).ok_or_else(|| error!(Corrupt, "the leader is not on the map"))?;
    let founding = founding_of(ledger.env(), &leader.endpoint()).await?;
    let identity = authority.issue_in(founding, Principal::Node(id));
    let settings = NodeSettings::new(spec, settings_file::seeds(&status.map), identity);
    let token = Token {
        holder: leader.endpoint(),
        authority: settings.identity.authority.clone(),
        secret: random_secret(),
    };
    ledger
        .env()
        .call(
            &token.holder,
            &Invite { secret: token.secret, valid_for, settings: settings.render(), founding },
        )
        .await?;
    Ok(Invited { token: token.to_string() })
}

/// Makes a new node's folder on this machine. It needs no credential. The node joins when it first starts.
pub async fn join(token: &str, dir: &Path) -> Result<Joined> {
    let token: Token = token.parse()?;
    settings::claim_folder(dir)?;
    let env = Env::new(OsRuntime::current(), TcpNetwork::stranger(&token.authority)?);
    let redeem = Redeem { secret: token.secret, nonce: env.random() };
    let text = env.call(&token.holder, &redeem).await.context(|| "can't join")?;
    settings_file::write_private(&dir.join(SETTINGS_FILE), &text)?;
    Ok(Joined { name: NodeSettings::load(dir)?.name, dir: dir.to_string_lossy().into() })
}
