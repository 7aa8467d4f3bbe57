//! Which hosts need a look.

use cairn_format::snapshot::Uploaded;
use cairn_ledger::{Host, fleet::Trouble};
use serde::Serialize;
use utoipa::ToSchema;

/// Names of hosts. A host whose backups have been failing for long is in two lists.
#[derive(Default, Serialize, ToSchema)]
pub struct Attention {
    pub failed: Vec<String>,
    pub incomplete: Vec<String>,
    pub old: Vec<String>,
    pub never: Vec<String>,
}

impl Attention {
    pub fn of(fleet: &[(Host, Trouble, Uploaded)]) -> Self {
        let names = |is_named: fn(&Host, &Trouble) -> bool| {
            let named = fleet.iter().filter(|(host, trouble, _)| !host.revoked && is_named(host, trouble));
            named.map(|(host, ..)| host.name.clone()).collect()
        };
        Self {
            failed: names(|_, trouble| trouble.failed.is_some()),
            incomplete: names(|_, trouble| trouble.is_incomplete),
            old: names(|_, trouble| trouble.is_old),
            never: names(|host, _| host.last_success.is_none()),
        }
    }
}
