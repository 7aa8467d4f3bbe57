//! The credential file of a host, an operator or the admin. `docs/reference/formats/credentials.md` describes it.

use std::{path::Path, sync::OnceLock};

use cairn_core::envelope::Envelope;
use cairn_core::{Context, OperatorRole, Principal, Result, ensure, error, escape_path};
use cairn_env::{Access, Endpoint, Env, OsRuntime};
use cairn_format::{
    excerpt::Excerpts,
    keys::{HostKeys, Key, KeyId, Keyring, Owner},
    snapshot::SnapshotRecord,
};
use cairn_ledger::{Host, Hosts, Operator};
use cairn_net::{Authority, Identity, TcpNetwork};
use cairn_source::credentials::{ClusterCredentials, SETTINGS};
use serde::{Deserialize, Serialize};

pub use crate::delegated::Enroller;
use crate::{
    delegated::{GroupKeys, IssuerKeys, NoteKeys},
    settings_file::{self, Address, Version},
};

const ADMIN_NOTICE: &str = "Cairn admin credential. It opens every backup, and nothing can replace it:\n\
                            keep a copy outside the cluster, and let nobody else read it.";
const HOST_NOTICE: &str = "Cairn host credential. Whoever reads it can restore this host's backups.";
const OPERATOR_NOTICE: &str = "Cairn operator credential. If it leaks, run `cairn operator revoke`.";
const EXCERPTS: Envelope = Envelope { name: "list of excerpts", magic: *b"CRNX", version: 1 };

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credential {
    version: Version,
    /// The host that this credential backs up as or restores for, or else the operator.
    name: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    operator: Option<String>,
    /// Any one of these leads to the rest of the cluster.
    nodes: Vec<Address>,
    /// Covers the name, the keys and the certificate. A backup under a mistyped key would succeed, and then
    /// nobody could restore it.
    checksum: String,
    keys: Keys,
    identity: Identity,
    /// Making it takes parsing the certificate, and a listing needs it for every snapshot.
    #[serde(skip)]
    keyring: OnceLock<Result<Keyring>>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
enum Keys {
    Admin(Secret),
    Host {
        fleet: Secret,
        /// The key that the host writes with.
        own: Secret,
        /// Which key that is, unless it follows from the name. An absent setting leaves the checksum as it was.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        id: Option<KeyName>,
        /// The keys that rotations have replaced, oldest first.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        earlier: Vec<EarlierKey>,
        /// For a member of the host, the number of the host's own credential, which records name.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        member_of: Option<u32>,
    },
    /// For an operator who reads no backup.
    None,
    /// The fleet's secret verifies shared chunks, and decrypts nothing.
    Folder {
        fleet: Secret,
        #[serde(with = "hex")]
        excerpts: Vec<u8>,
    },
    Group(GroupKeys),
    Notes(NoteKeys),
    Issuer(IssuerKeys),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Secret(#[serde(with = "hex")] pub [u8; 32]);

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EarlierKey {
    own: Secret,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    id: Option<KeyName>,
}

/// A [`KeyId`] as the file has it.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyName {
    group: u32,
    issuer: u32,
    #[serde(with = "hex")]
    random: [u8; 16],
}

impl Keys {
    fn of_host(ring: &Keyring, member_of: Option<u32>) -> Self {
        let stored = |keys: &HostKeys| EarlierKey {
            own: Secret(keys.host.0),
            id: keys.key_id().map(|KeyId { group, issuer, random }| KeyName { group, issuer, random }),
        };
        let mut earlier = Vec::from_iter(ring.all().iter().map(stored));
        let EarlierKey { own, id } = earlier.pop().expect("every host has a key");
        Self::Host { fleet: Secret(ring.fleet.0), own, id, earlier, member_of }
    }
}

/// What only the admin's credential can do.
pub struct Admin {
    pub key: Key,
    pub authority: Authority,
}

impl Credential {
    /// The admin's credential for a new cluster.
    pub fn generate(nodes: Vec<Address>) -> Self {
        let secret = random_secret();
        let identity = authority_of(&Key(secret)).issue(Principal::Admin);
        Self::new(Hosts::ADMIN, nodes, Keys::Admin(Secret(secret)), identity)
    }

    /// The same credential, for a cluster at other addresses.
    pub fn moved_to(&self, nodes: Vec<Address>) -> Self {
        Self { nodes, ..self.clone() }
    }

    fn new(name: &str, nodes: Vec<Address>, keys: Keys, identity: Identity) -> Self {
        let mut credential = Self {
            version: Version,
            name: name.into(),
            operator: None,
            nodes,
            checksum: String::new(),
            keys,
            identity,
            keyring: OnceLock::new(),
        };
        credential.checksum = credential.right_checksum();
        credential
    }

    pub(crate) fn of_host(host: &Host, keys: &Keyring, identity: Identity, nodes: Vec<Address>) -> Self {
        Self::new(host.name_in_records(), nodes, Keys::of_host(keys, None), identity)
    }

    pub fn load(path: &Path) -> Result<Self> {
        let credential: Self = settings_file::read(path)?;
        credential.check().context(|| escape_path(path))?;
        Ok(credential)
    }

    fn check(&self) -> Result<()> {
        settings_file::check_seeds(&self.nodes)?;
        ensure!(
            self.checksum == self.right_checksum(),
            Invalid,
            "wrong key: the name, keys or certificates don't match `checksum`; use an unedited copy, or have \
             the admin run `cairn host add` again"
        );
        Ok(())
    }

    fn right_checksum(&self) -> String {
        let Identity { authority, certificate, private_key } = &self.identity;
        // Editors change line ends and indentation, which PEM doesn't mind.
        let pem = [authority, certificate, private_key].map(|pem| pem.split_whitespace().collect::<String>());
        short_hash(&(&self.name, &self.keys, pem))
    }

    /// The file's text.
    pub fn render(&self) -> String {
        let notice = match self.keys {
            Keys::Admin(_) => ADMIN_NOTICE,
            _ if self.operator.is_some() => OPERATOR_NOTICE,
            _ => HOST_NOTICE,
        };
        settings_file::render(notice, self)
    }

    /// Knows the files that are nothing but a credential of this one's cluster. One that an edit has spoilt still has its keys.
    pub fn of_its_cluster(&self) -> ClusterCredentials {
        let bare = |pem: &str| pem.split_whitespace().collect::<String>();
        let authority = bare(&self.identity.authority);
        ClusterCredentials::new(move |text| {
            text.parse::<toml::Table>().is_ok_and(|table| {
                let named = table.get("identity").and_then(|identity| identity.get("authority")?.as_str());
                table.contains_key("keys")
                    && table.keys().all(|name| SETTINGS.contains(&&**name))
                    && named.is_some_and(|named| bare(named) == authority)
            })
        })
    }

    /// The host that this credential backs up as or restores for, or else the operator.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// A fresh network that calls as this credential's owner.
    pub fn env(&self) -> Result<Env> {
        Ok(Env::new(OsRuntime::current(), TcpNetwork::new(&self.identity)?))
    }

    /// Changes when the credential is another one, or its addresses are edited.
    pub fn fingerprint(&self) -> String {
        short_hash(&(&self.checksum, &self.nodes))
    }

    /// Stays the same when its addresses are edited.
    pub fn lasting_fingerprint(&self) -> String {
        short_hash(&self.checksum)
    }

    pub fn seeds(&self) -> Vec<Endpoint> {
        self.nodes.iter().map(Address::endpoint).collect()
    }

    /// The keys of the host that this credential backs up as, or restores for.
    pub fn keyring(&self) -> Result<Keyring> {
        self.keyring.get_or_init(|| self.read_keyring()).clone()
    }

    fn read_keyring(&self) -> Result<Keyring> {
        let (fleet, all) = match &self.keys {
            Keys::Admin(secret) => return Ok(HostKeys::derive(&Key(secret.0), &self.name).into()),
            Keys::Folder { fleet, .. } => return Ok(HostKeys::for_excerpts(Key(fleet.0)).into()),
            Keys::Group(_) => {
                return Err(error!(
                    Denied,
                    "{} can't do that; use a credential for the one host, or the admin's",
                    self.owner()
                ));
            }
            Keys::None | Keys::Notes(_) | Keys::Issuer(_) => {
                return Err(error!(Denied, "{} has no key to any backup", self.owner()));
            }
            &Keys::Host { fleet, own, id, ref earlier, .. } => {
                (fleet, [earlier, &[EarlierKey { own, id }][..]].concat())
            }
        };
        let principal = self.principal()?;
        let credential = if let Principal::Host { credential, .. } = principal { credential } else { 0 };
        let credential = self.member_of().unwrap_or(credential);
        let id_of = |key: &EarlierKey| {
            key.id.map(|KeyName { group, issuer, random }| KeyId { group, issuer, random })
        };
        Ok(Keyring::new(all.iter().map(|key| HostKeys {
            fleet: Key(fleet.0),
            host: Key(key.own.0),
            naming: Key(all[0].own.0),
            only_note_key: None,
            owner: Some(Owner {
                host: principal.host(),
                credential,
                enrolment: id_of(&all[0]),
                key: id_of(key),
            }),
        })))
    }

    /// The keys that `record` was sealed with. The admin has everyone's, and a host only its own.
    pub fn keys_for(&self, record: &SnapshotRecord) -> Result<HostKeys> {
        if let Keys::Admin(secret) = &self.keys {
            ensure!(
                !record.is_forged_revision(&Key(secret.0)),
                Corrupt,
                "a record claims to replace that of snapshot {}, and no `cairn erase` wrote it",
                record.id()
            );
            return Ok(HostKeys::derive_for(&Key(secret.0), &record.host, record.owner()));
        }
        if let Keys::Group(group) = &self.keys {
            let lacking = || {
                error!(
                    Denied,
                    "snapshot {} was made while its host was not in the group of {}",
                    record.id(),
                    self.owner()
                )
            };
            return group.keys_for(&record.host, record.owner()).ok_or_else(lacking);
        }
        self.check_has_keys_of(Some(&record.host))?;
        let (keys, wanted) = (self.keyring()?.for_record(record), record.owner().and_then(|owner| owner.key));
        ensure!(
            keys.key_id() == wanted || keys.is_for_excerpts(),
            Denied,
            "snapshot {} was made with a key that this credential lacks, as after `cairn host rotate`; ask the admin for a \
             new credential",
            record.id()
        );
        Ok(keys)
    }

    /// Refuses a credential that can't read the backups of `host`, or of its own host.
    pub fn check_has_keys_of(&self, host: Option<&str>) -> Result<()> {
        let host = host.unwrap_or(&self.name);
        let has_keys = self.opens_many_hosts() || self.has_keys() && host == self.name;
        ensure!(has_keys, Denied, "{} has no key to the backups of {host:?}", self.owner());
        Ok(())
    }

    /// For listings, which show what is in the clear to an operator who has no keys. What this gives then opens nothing.
    /// `host` is the ledger's entry, which a credential for one host doesn't need.
    pub fn keyring_if_any(&self, host: Option<&Host>) -> Keyring {
        let some = match (&self.keys, host) {
            (Keys::Admin(secret), Some(host)) => return keyring_of(&Key(secret.0), host),
            (Keys::Group(group), Some(host)) => host
                .owners()
                .filter_map(|owner| group.keys_for(host.name_in_records(), Some(owner)))
                .collect(),
            (Keys::Notes(notes), Some(host)) => notes.of(host),
            _ if let Ok(own) = self.keyring() => return own,
            _ => Vec::new(),
        };
        if some.is_empty() { HostKeys::for_excerpts(Key([0; 32])).into() } else { Keyring::new(some) }
    }

    /// Whether it is one of several machines' own credentials for one host.
    pub fn is_of_member(&self) -> bool {
        self.member_of().is_some()
    }

    fn member_of(&self) -> Option<u32> {
        if let Keys::Host { member_of, .. } = self.keys { member_of } else { None }
    }

    pub fn has_keys(&self) -> bool {
        !matches!(self.keys, Keys::None | Keys::Notes(_) | Keys::Issuer(_))
    }

    pub fn opens_many_hosts(&self) -> bool {
        matches!(self.keys, Keys::Admin(_) | Keys::Group(_))
    }

    /// The group of hosts that a support operator opens.
    pub fn group(&self) -> Option<u32> {
        if let Keys::Group(keys) = &self.keys { Some(keys.group) } else { None }
    }

    /// For what a group's support has asked of a host outside it, whose keys they lack. The admin has these too.
    pub fn keys_for_refusals(&self, group: u32) -> Option<HostKeys> {
        match &self.keys {
            Keys::Admin(secret) => Some(GroupKeys::new(&Key(secret.0), group, &[]).for_refusals()),
            Keys::Group(keys) if keys.group == group => Some(keys.for_refusals()),
            _ => None,
        }
    }

    /// Whether it decrypts jobs' names and reasons.
    pub fn reads_notes(&self) -> bool {
        self.has_keys() || matches!(self.keys, Keys::Notes(_))
    }

    /// Refuses all but the admin and an operator who enrols.
    pub fn enroller(&self) -> Result<Enroller> {
        match (&self.keys, self.principal()?) {
            (Keys::Issuer(keys), Principal::Operator { id, role: OperatorRole::Enrol(group) }) => {
                keys.enroller(id, group, &self.identity.authority)
            }
            _ => self.admin().map(Into::into),
        }
    }

    pub fn excerpts(&self) -> Result<Option<Excerpts>> {
        let Keys::Folder { excerpts, .. } = &self.keys else { return Ok(None) };
        EXCERPTS.decode(excerpts).map(Some)
    }

    fn owner(&self) -> String {
        self.operator.as_ref().map_or(format!("host {}", self.name), |name| format!("operator {name}"))
    }

    pub fn principal(&self) -> Result<Principal> {
        self.identity.principal()
    }

    pub fn may(&self, access: Access) -> bool {
        self.identity.principal().is_ok_and(|principal| access.admits(principal))
    }

    /// Refuses early, and in plainer words, what the nodes would refuse.
    pub fn require(&self, access: Access) -> Result<()> {
        let others = match access {
            Access::Managers => "the admin may do that, or an operator who manages",
            Access::Monitors => "the admin may do that, or an operator who monitors or manages",
            _ => "a host may do that",
        };
        ensure!(self.may(access), Denied, "only {others}, and this is the credential of {}", self.owner());
        Ok(())
    }

    /// Refuses any other credential.
    pub fn admin(&self) -> Result<Admin> {
        let Keys::Admin(secret) = self.keys else {
            return Err(error!(
                Denied,
                "only the admin may do that, and this is the credential of {}",
                self.operator.as_ref().unwrap_or(&self.name)
            ));
        };
        let key = Key(secret.0);
        Ok(Admin { key, authority: authority_of(&key) })
    }
}

impl Admin {
    /// All the keys of a host that the ledger lists.
    pub fn keyring_of(&self, host: &Host) -> Keyring {
        keyring_of(&self.key, host)
    }

    /// The credential of a host that the ledger has enrolled.
    pub fn enrol(&self, host: &Host, nodes: Vec<Address>) -> Credential {
        let identity = self.authority.issue(Principal::Host { id: host.id, credential: host.credential });
        Credential::of_host(host, &self.keyring_of(host), identity, nodes)
    }

    /// The credential of the member that the ledger has enrolled under this number.
    pub fn enrol_member(&self, host: &Host, number: u32, nodes: Vec<Address>) -> Credential {
        let identity = self.authority.issue(Principal::Host { id: host.id, credential: number });
        let keys = Keys::of_host(&self.keyring_of(host), Some(host.credential));
        Credential::new(host.name_in_records(), nodes, keys, identity)
    }

    /// The credential of an operator who is not confined to one host. `hosts` are all that the ledger lists.
    pub fn appoint_for_fleet(
        &self,
        operator: &Operator,
        hosts: &[Host],
        reads_notes: bool,
        nodes: Vec<Address>,
    ) -> Credential {
        let keys = match operator.spec.role {
            OperatorRole::Support(group) => Keys::Group(GroupKeys::new(&self.key, group, hosts)),
            OperatorRole::Enrol(group) => Keys::Issuer(IssuerKeys::new(self, group, operator)),
            _ if reads_notes => Keys::Notes(NoteKeys::new(self, hosts)),
            _ => Keys::None,
        };
        let (name, identity) = (&operator.spec.name, self.authority.issue(operator.principal()));
        Credential { operator: Some(name.clone()), ..Credential::new(name, nodes, keys, identity) }
    }

    /// The credential of an operator who restores. It gets the keys to `excerpts` if there are any, or else to `host`.
    pub fn appoint(
        &self,
        name: &str,
        principal: Principal,
        host: &Host,
        excerpts: Option<&Excerpts>,
        nodes: Vec<Address>,
    ) -> Credential {
        let ring = self.keyring_of(host);
        let keys = match excerpts {
            None => Keys::of_host(&ring, None),
            Some(parts) => Keys::Folder { fleet: Secret(ring.fleet.0), excerpts: EXCERPTS.encode(parts) },
        };
        Credential {
            operator: Some(name.into()),
            ..Credential::new(host.name_in_records(), nodes, keys, self.authority.issue(principal))
        }
    }
}

fn keyring_of(admin_key: &Key, host: &Host) -> Keyring {
    Keyring::new(
        host.owners().map(|owner| HostKeys::derive_for(admin_key, host.name_in_records(), Some(owner))),
    )
}

pub fn random_secret() -> [u8; 32] {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).expect("the system has a source of randomness");
    secret
}

fn short_hash(value: &impl Serialize) -> String {
    hex::encode(&blake3::hash(&cairn_core::envelope::encode(value)).as_bytes()[..8])
}

fn authority_of(admin_key: &Key) -> Authority {
    Authority::from_seed(&admin_key.derive("authority", &[]).0)
}

#[test]
fn a_credential_of_the_cluster_is_known_by_its_content_and_nothing_else_is() -> Result<()> {
    let admin = Credential::generate(vec!["node:7440".parse()?]);
    let (known, text) = (admin.of_its_cluster(), admin.render());
    let identity =
        admin.admin()?.authority.issue(Principal::Host { id: cairn_core::HostId(1), credential: 0 });
    let shortest = Credential::new("a", vec!["a:1".parse()?], Keys::None, identity).render();
    let bare = shortest.lines().filter(|line| !line.starts_with('#')).collect::<Vec<_>>().join("\n");
    for own in [
        &text,
        &bare,
        &text.replace("node:7440", "spoilt"),
        &format!("\u{feff}{}", text.replace('\n', "\r\n")),
    ] {
        assert!(known.include(own.as_bytes()), "{own}");
    }
    let others = [
        Credential::generate(admin.nodes.clone()).render(),
        format!("notes = 'mine'\n{text}"),
        format!("{text}\n[notes]\nmine = 1\n"),
        format!("cat > admin.toml <<END\n{text}END\n"),
    ];
    others.iter().for_each(|other| assert!(!known.include(other.as_bytes()), "{other}"));
    Ok(())
}
