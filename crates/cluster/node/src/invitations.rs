//! Invitations: the admin leaves a new node's settings and certificate here, and the new node fetches them
//! with its token.
//!
//! They live only in memory and on the monotonic clock. So no disk ever holds another node's key, no wrong
//! clock lengthens a token's life, and a restart voids them all.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::{Principal, Result, ensure, error};
use cairn_env::{Endpoint, Env, Router, rpc};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A token that outlives this is a standing key, which is what tokens are meant to avoid.
pub const LONGEST_VALIDITY: Duration = Duration::from_secs(24 * 3600);
/// One for each node of the largest cluster.
const MAX_INVITATIONS: usize = 1000;

#[derive(Serialize, Deserialize)]
pub struct Invite {
    pub secret: [u8; 32],
    pub valid_for: Duration,
    /// The text of the new node's `node.toml`.
    pub settings: String,
    /// The one that its certificate names.
    #[serde(default)]
    pub founding: u64,
}
rpc!(Invite, "node.invite", Admin, ());

/// Asks which founding the certificate of a new node must name. See [`crate::Config::founding`].
#[derive(Serialize, Deserialize)]
struct GetFounding;
rpc!(GetFounding, "node.founding", Admin, u64);

pub async fn founding_of(env: &Env, node: &Endpoint) -> Result<u64> {
    env.call(node, &GetFounding).await
}

#[derive(Serialize, Deserialize)]
pub struct Redeem {
    pub secret: [u8; 32],
    /// Random. It tells a repeat of the first request from a second use of the token.
    pub nonce: u64,
}
rpc!(Redeem, "node.redeem", Anyone, String);

struct Invitation {
    expires: Instant,
    settings: String,
    redeemed_by: Option<u64>,
}

/// By the hash of the secret, so that the time a lookup takes says nothing about any secret.
#[derive(Default)]
pub(crate) struct Invitations(Mutex<BTreeMap<[u8; 32], Invitation>>);

impl Invitations {
    pub fn serve(founding: u64, router: &mut Router) {
        let invitations = Arc::new(Self::default());
        router.on(&invitations, move |_, _, GetFounding| async move { Ok(founding) });
        router.on(&invitations, move |invitations: Arc<Self>, _, invite: Invite| async move {
            ensure!(
                invite.founding == founding,
                Invalid,
                "this release of Cairn can't invite a node to a cluster that was filled from a mirror; upgrade it on this machine"
            );
            invitations.invite(invite)
        });
        router.on(&invitations, Self::redeem);
    }

    fn with_valid<T>(&self, act: impl FnOnce(&mut BTreeMap<[u8; 32], Invitation>) -> T) -> T {
        let mut invitations = self.0.lock();
        let now = Instant::now();
        invitations.retain(|_, invitation| now < invitation.expires);
        act(&mut invitations)
    }

    fn invite(&self, invite: Invite) -> Result<()> {
        let Invite { secret, valid_for, settings, .. } = invite;
        ensure!(valid_for <= LONGEST_VALIDITY, Invalid, "a token can be valid for 24h at most");
        self.with_valid(|invitations| {
            ensure!(invitations.len() < MAX_INVITATIONS, Invalid, "too many tokens are out; let some expire");
            let invitation = Invitation { expires: Instant::now() + valid_for, settings, redeemed_by: None };
            invitations.entry(blake3::hash(&secret).into()).or_insert(invitation);
            Ok(())
        })
    }

    async fn redeem(self: Arc<Self>, _: Principal, Redeem { secret, nonce }: Redeem) -> Result<String> {
        let settings = self.with_valid(|invitations| {
            let invitation = invitations.get_mut(blake3::hash(&secret).as_bytes())?;
            (*invitation.redeemed_by.get_or_insert(nonce) == nonce).then(|| invitation.settings.clone())
        });
        settings.ok_or_else(|| {
            error!(Denied, "this token has expired or was used; get another with `cairn node invite`")
        })
    }
}
