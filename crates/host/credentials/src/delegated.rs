//! The parts of the admin's key that operators are given: to open a group of hosts, to read notes, or to enrol hosts.

use std::collections::BTreeMap;

use cairn_core::{HostId, Principal, Result, envelope::Envelope, error};
use cairn_format::keys::{HostKeys, Key, KeyId, Keyring, Owner};
use cairn_ledger::{Host, NewHost, Operator};
use cairn_net::Identity;
use serde::{Deserialize, Serialize};

use crate::{
    credential::{Admin, Credential, Secret, random_secret},
    settings_file::Address,
};

const CERTIFICATES: Envelope = Envelope { name: "stock of certificates", magic: *b"CRN9", version: 1 };
/// Opens nothing that a host wrote.
const BLANK: Key = Key([0; 32]);

/// Opens the snapshots of a group of hosts, later ones included.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupKeys {
    fleet: Secret,
    pub group: u32,
    key: Secret,
    /// The first keys of its hosts from below level 5, which no group's key derives. They count as of group 0.
    named: BTreeMap<String, Secret>,
}

impl GroupKeys {
    pub fn new(admin: &Key, group: u32, hosts: &[Host]) -> Self {
        let early =
            hosts.iter().filter(|host| group == 0 && host.group() == 0 && host.enrolment.id.is_none());
        let named = early
            .map(Host::name_in_records)
            .map(|name| (name.into(), Secret(HostKeys::derive(admin, name).host.0)));
        Self { fleet: fleet_of(admin), group, key: Secret(admin.of_group(group).0), named: named.collect() }
    }

    /// See [`Credential::keys_for_refusals`].
    pub fn for_refusals(&self) -> HostKeys {
        HostKeys::new(Key(self.fleet.0), Key(self.key.0).derive("refusals", &[]))
    }

    /// `None` if the key is of another group.
    pub fn keys_for(&self, host_name: &str, owner: Option<Owner>) -> Option<HostKeys> {
        let (enrolment, key) = owner.map(|owner| (owner.enrolment, owner.key)).unwrap_or_default();
        let derive = |id: Option<KeyId>| match id {
            None => self.named.get(host_name).map(|secret| Key(secret.0)),
            Some(id) => (id.group == self.group)
                .then(|| id.derive(&Key(self.key.0).of_issuer(id.issuer), host_name, enrolment)),
        };
        let keys = HostKeys::new(Key(self.fleet.0), derive(key)?);
        Some(HostKeys { naming: derive(enrolment).unwrap_or(BLANK), owner, ..keys })
    }
}

/// Opens every host's notes, which are its jobs' names and reasons, and no snapshot.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoteKeys {
    watchers: Secret,
    /// Those that the ledger doesn't keep, as for hosts from below level 5.
    others: Vec<(HostId, Secret)>,
}

impl NoteKeys {
    pub fn new(admin: &Admin, hosts: &[Host]) -> Self {
        let mut others = Vec::new();
        for host in hosts {
            let is_lacking =
                |keys: &&HostKeys| keys.key_id().is_none_or(|id| !host.enrolment.note_keys.contains_key(&id));
            others.extend(
                admin
                    .keyring_of(host)
                    .all()
                    .iter()
                    .filter(is_lacking)
                    .map(|keys| (host.id, Secret(keys.note_key().0))),
            );
        }
        others.sort_by_key(|(host, _)| *host);
        Self { watchers: Secret(admin.key.of_watchers().0), others }
    }

    pub fn of(&self, host: &Host) -> Vec<HostKeys> {
        let later = &self.others[self.others.partition_point(|(id, _)| *id < host.id)..];
        let own = later.iter().take_while(|(id, _)| *id == host.id).map(|(_, secret)| Key(secret.0));
        let kept =
            host.enrolment.note_keys.iter().map(|(id, masked)| id.mask(&Key(self.watchers.0), *masked));
        own.chain(kept)
            .map(|key| HostKeys { only_note_key: Some(key), ..HostKeys::new(BLANK, BLANK) })
            .collect()
    }
}

/// Derives the keys of the hosts that one operator enrols, and no others.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IssuerKeys {
    fleet: Secret,
    key: Secret,
    watchers: Secret,
    #[serde(with = "hex")]
    certificates: Vec<u8>,
}

/// Each host's certificate and private key, in PEM.
type Stock = BTreeMap<HostId, (String, String)>;

impl IssuerKeys {
    pub fn new(admin: &Admin, group: u32, operator: &Operator) -> Self {
        let issue = |id| (id, admin.authority.issue(Principal::Host { id, credential: 0 }));
        let stock =
            operator.reserved_hosts().map(issue).map(|(id, made)| (id, (made.certificate, made.private_key)));
        Self {
            fleet: fleet_of(&admin.key),
            key: Secret(admin.key.of_group(group).of_issuer(operator.id).0),
            watchers: Secret(admin.key.of_watchers().0),
            certificates: CERTIFICATES.encode(&Stock::from_iter(stock)),
        }
    }

    pub fn enroller(&self, id: u32, group: u32, authority: &str) -> Result<Enroller> {
        let stock = CERTIFICATES.decode(&self.certificates)?;
        Ok(Enroller(Issuer::Operator { keys: self.clone(), id, group, authority: authority.into(), stock }))
    }
}

fn fleet_of(admin: &Key) -> Secret {
    Secret(HostKeys::derive(admin, "").fleet.0)
}

/// Whoever writes hosts' credentials.
pub struct Enroller(Issuer);

enum Issuer {
    Admin(Box<Admin>),
    Operator { keys: IssuerKeys, id: u32, group: u32, authority: String, stock: Stock },
}

impl From<Admin> for Enroller {
    fn from(admin: Admin) -> Self {
        Self(Issuer::Admin(admin.into()))
    }
}

impl Enroller {
    /// Draws a key for a new host, or the next for a `known` one, which stays in its group unless another is given.
    pub fn request(&self, name: String, known: Option<&Host>, group: Option<u32>, rotate: bool) -> NewHost {
        let (issuer, own_group, watchers) = match &self.0 {
            Issuer::Admin(admin) => (0, known.map_or(0, Host::group), admin.key.of_watchers()),
            Issuer::Operator { keys, id, group, .. } => (*id, *group, Key(keys.watchers.0)),
        };
        let random = *random_secret().first_chunk().expect("a secret has 32 bytes");
        let key = KeyId { group: group.unwrap_or(own_group), issuer, random };
        let (name_in_records, enrolment) =
            known.map_or((&*name, Some(key)), |host| (host.name_in_records(), host.enrolment.id));
        let keys = HostKeys::new(BLANK, self.derive(key, name_in_records, enrolment));
        NewHost { name, key, rotate, note_key: Some(key.mask(&watchers, keys.note_key())) }
    }

    fn derive(&self, id: KeyId, host_name: &str, enrolment: Option<KeyId>) -> Key {
        let issuer = match &self.0 {
            Issuer::Admin(admin) => admin.key.of_group(id.group).of_issuer(id.issuer),
            Issuer::Operator { keys, .. } => Key(keys.key.0),
        };
        id.derive(&issuer, host_name, enrolment)
    }

    /// The credential of a host that the ledger has enrolled at this enroller's request.
    pub fn credential(&self, host: &Host, nodes: Vec<Address>) -> Result<Credential> {
        let (keys, authority, stock) = match &self.0 {
            Issuer::Admin(admin) => return Ok(admin.enrol(host, nodes)),
            Issuer::Operator { keys, authority, stock, .. } => (keys, authority.clone(), stock),
        };
        let lacking =
            || error!(Denied, "this credential has no certificate for host {}; ask the admin", host.name);
        let ((certificate, private_key), id) =
            stock.get(&host.id).cloned().zip(host.enrolment.id).ok_or_else(lacking)?;
        let own = HostKeys::new(Key(keys.fleet.0), self.derive(id, &host.name, Some(id)));
        let ring = Keyring::from(HostKeys { owner: host.owners().next(), ..own });
        Ok(Credential::of_host(host, &ring, Identity { authority, certificate, private_key }, nodes))
    }
}

#[test]
fn a_host_from_below_level_5_is_in_group_0_and_its_notes_can_be_watched() {
    let (admin, hosts) =
        (Credential::generate(Vec::new()).admin().unwrap(), [Host::new(HostId(7), "old".into())]);
    let own = *admin.keyring_of(&hosts[0]);
    assert_eq!(
        [0, 1].map(|group| GroupKeys::new(&admin.key, group, &hosts)
            .keys_for("old", None)
            .map(|keys| keys.host)),
        [Some(own.host), None]
    );
    let note = cairn_format::snapshot::seal_note(&own, 1, "why");
    assert_eq!(
        Keyring::new(NoteKeys::new(&admin, &hosts).of(&hosts[0])).open_note(&note).as_deref(),
        Some("why")
    );
}

#[test]
fn the_new_group_of_a_host_from_below_level_5_lacks_its_first_key() {
    let (admin, mut hosts) = (Key([1; 32]), [Host::new(HostId(7), "old".into())]);
    hosts[0].enrolment.later_keys.push(KeyId { group: 2, issuer: 0, random: [3; 16] });
    let keys = GroupKeys::new(&admin, 2, &hosts);
    let opens = hosts[0].owners().map(|owner| keys.keys_for("old", Some(owner)).is_some());
    assert_eq!(Vec::from_iter(opens), [false, true]);
}
