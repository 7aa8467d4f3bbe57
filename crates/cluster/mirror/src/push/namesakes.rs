//! Buckets of one name at two servers. An address means the place that the nodes' own keys lead to, since the schedule pushes
//! there. If lent keys lead to another, the ledger knows that one by its server too.

use std::time::Duration;

use cairn_core::Result;
use cairn_ledger::Command;
use tokio::time::timeout;

use super::Pusher;
use crate::{Access, Address, Kind, Name, Site, name::new_id};

/// It takes a few round trips, and a revocation may be waiting.
const PATIENCE: Duration = Duration::from_secs(10);
/// No address has this.
pub const MARK: char = '?';

pub fn name_of(address: &Address, access: &Access) -> String {
    let endpoint = access.endpoint.as_deref().unwrap_or("amazonaws.com");
    // A password may come before the host.
    let server = endpoint.rsplit('@').next().and_then(|rest| rest.rsplit("://").next()).unwrap_or_default();
    format!("{address}{MARK}at={}", server.trim_end_matches('/'))
}

impl Pusher {
    /// Whether `lent` leads to another place than the one which the ledger knows by this address.
    pub(super) async fn is_namesake(&self, address: &Address, lent: Option<&Access>) -> bool {
        let (Address::S3 { .. }, Some(lent), Ok(Some(own))) = (address, lent, self.buckets.own_access())
        else {
            return false;
        };
        let is_same_server = lent.endpoint == own.endpoint;
        if is_same_server && lent.key_id.0 == own.key_id.0 {
            return false;
        }
        let (is_known, was_namesake, is_scheduled) = {
            let (ledger, url) = (self.replica.read(), address.to_string());
            let is_scheduled = ledger.mirroring().schedule_of(&url).is_some();
            let knows = |name: &str| ledger.known_mirror(name).manifest > 0;
            (knows(&url), knows(&name_of(address, lent)), is_scheduled)
        };
        if !is_known && !is_scheduled {
            return false;
        }
        let env = &self.cluster.env;
        let open =
            |access: &Access| Site::open(env, self.buckets.clone(), address, Some(access.clone()), false);
        // A server may have two names, and a copy of a mirror has all its objects. So only a new object tells.
        let comparing = async {
            let (ours, theirs) = (open(&own).await?, open(lent).await?);
            if !is_scheduled && ours.newest().await?.is_none() {
                return Ok(was_namesake);
            }
            let probe = Name::Object(Kind::Probe, new_id(0, env.random()));
            theirs.create(probe, Vec::new()).await?;
            // A push that is under way may sweep it.
            let is_shared = ours.len(probe).await?.is_some();
            let is_apart = !is_shared && theirs.len(probe).await?.is_some();
            let _ = theirs.bucket.remove(vec![probe.to_string()]).await;
            if was_namesake && is_shared {
                self.forget_double(address, lent).await;
            }
            Result::<_>::Ok(is_apart)
        };
        match timeout(PATIENCE, comparing).await {
            Ok(Ok(is_apart)) => is_apart,
            // In doubt the scheduled mirror counts as behind.
            _ => was_namesake || is_scheduled && !is_same_server,
        }
    }

    /// A push in doubt has recorded the one mirror under its server's other name too. Equal ids alone don't show that, since
    /// a copy has the same.
    async fn forget_double(&self, address: &Address, lent: &Access) {
        let name = name_of(address, lent);
        let [own, other] =
            [&address.to_string(), &name].map(|name| self.replica.read().known_mirror(name).id);
        if own.is_some() && own == other {
            // The next comparison tries again.
            let _ = self.cluster.ledger.submit(Command::KnowMirror { name, known: None }).await;
        }
    }
}
