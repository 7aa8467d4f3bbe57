//! Telling apart the mirrors that have had one address: buckets of one name at two servers, or disks that are mounted in turn.
//!
//! Each gets a random id from its next push. The ledger knows the one that was pushed to last by the address, and any other as
//! `ADDRESS?id=ID`.

use cairn_core::{Result, ensure, error};
use cairn_ledger::{Command, KnownMirror, Ledger, Replica};
use cairn_ledger_client::LedgerClient;

use super::{Pusher, namesakes};
use crate::{Access, Address, Name, Site};

const MARK: &str = "?id=";

/// The name that this mirror has after a push to it.
pub fn plain(name: &str) -> &str {
    name.split(MARK).next().unwrap_or(name)
}

pub fn displaced(name: &str, id: u64) -> String {
    format!("{}{MARK}{id:016x}", plain(name))
}

/// Where a mirror is that the ledger knows by this name.
pub fn address_in(name: &str) -> Result<Address> {
    let name = plain(name);
    // A folder's name may have any character.
    name.parse().or_else(|_| name.split(namesakes::MARK).next().unwrap_or(name).parse())
}

/// The id of the mirror that is there now. A listing may be out of date, so those that the ledger knows are asked for first.
pub async fn read(site: &Site, name: &str, ledger: &Ledger) -> Result<Option<u64>> {
    let others =
        ledger.known_mirrors().into_iter().filter(|other| other != name && plain(other) == plain(name));
    for id in
        Vec::from_iter([name.into()].into_iter().chain(others).filter_map(|it| ledger.known_mirror(&it).id))
    {
        if site.len(Name::Id(id)).await?.is_some() {
            return Ok(Some(id));
        }
    }
    let listed = site.list_all(Name::ID).await?.into_iter();
    Ok(listed.filter_map(|name| if let Name::Id(id) = name { Some(id) } else { None }).min())
}

/// What the ledger knows of the mirror whose id was `found`, while another has its address.
pub fn known_elsewhere(ledger: &Ledger, name: &str, found: Option<u64>) -> KnownMirror {
    found.map(|id| ledger.known_mirror(&displaced(name, id))).unwrap_or_default()
}

/// Has the ledger know the mirror that is there, whose id was `found`, by `name`. If it doesn't yet, `own` is what it is to
/// know. Returns the mirror's id.
pub async fn record(
    site: &Site,
    name: &str,
    found: Option<u64>,
    own: KnownMirror,
    client: &LedgerClient,
    replica: &Replica,
) -> Result<u64> {
    let known = replica.read().known_mirror(name);
    if let Some(id) = found.filter(|_| found == known.id) {
        return Ok(id);
    }
    let id = found.unwrap_or_else(|| site.env.random());
    if found.is_none() {
        site.create(Name::Id(id), Vec::new()).await?;
    }
    let former_name = displaced(name, id);
    let own = KnownMirror { id: Some(id), ..own };
    // In this order an interruption leaves no mirror unknown.
    let steps = match known.id {
        Some(other) => {
            vec![(displaced(name, other), Some(known)), (name.into(), Some(own)), (former_name, None)]
        }
        None if own.manifest > 0 => vec![(name.into(), Some(own)), (former_name, None)],
        None => vec![(name.into(), Some(KnownMirror { id: Some(id), ..known }))],
    };
    for (name, known) in steps {
        client.submit(Command::KnowMirror { name, known }).await?;
    }
    replica.reach(client.position()).await;
    Ok(id)
}

impl Pusher {
    /// Opens the mirror that the ledger knows by this name, with the `lent` keys or else this node's own. Gives those that fit.
    pub(super) async fn open_known(
        &self,
        name: &str,
        lent: Option<Access>,
    ) -> Result<(Site, Option<Access>)> {
        let (address, id) = (address_in(name)?, self.replica.read().known_mirror(name).id);
        let open = async |lent| {
            let access = self.access_to(&address, lent)?;
            let site =
                Site::open(&self.cluster.env, self.buckets.clone(), &address, access.clone(), false).await?;
            if let Some(id) = id {
                let is_there = site.len(Name::Id(id)).await?.is_some();
                ensure!(is_there, NotFound, "it isn't mounted, or these keys lead to another server");
            }
            Ok((site, access))
        };
        if plain(name) != address.to_string() {
            let fitting = lent.filter(|lent| namesakes::name_of(&address, lent) == plain(name));
            return open(Some(
                fitting.ok_or_else(|| error!(Denied, "the admin must lend the keys to that server"))?,
            ))
            .await;
        }
        if lent.is_none() || self.is_namesake(&address, lent.as_ref()).await {
            return open(None).await;
        }
        match open(lent).await {
            Err(error) => open(None).await.map_err(|_| error),
            opened => opened,
        }
    }
}
