//! The credential file of a host, an operator or the admin. `docs/formats/credentials.md` describes it.

use std::path::Path;

use cairn_core::envelope::Envelope;
use cairn_core::{Context, Principal, Result, ensure, error, escape_path};
use cairn_env::{Access, Endpoint, Env, OsRuntime};
use cairn_format::{
    excerpt::Excerpts,
    keys::{HostKeys, Key, Keyring},
    snapshot::SnapshotRecord,
};
use cairn_ledger::Hosts;
use cairn_net::{Authority, Identity, TcpNetwork};
use serde::{Deserialize, Serialize};

use crate::settings_file::{self, Address, Version};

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
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
enum Keys {
    Admin(Secret),
    Host {
        fleet: Secret,
        own: Secret,
    },
    /// For an operator who reads no backup.
    None,
    /// The fleet's secret verifies shared chunks, and decrypts nothing.
    Folder {
        fleet: Secret,
        #[serde(with = "hex")]
        excerpts: Vec<u8>,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Secret(#[serde(with = "hex")] [u8; 32]);

/// What only the admin's credential can do.
pub struct Admin {
    key: Key,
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
        };
        credential.checksum = credential.right_checksum();
        credential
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

    /// The keys to a host's backups. The admin has everyone's, and a host only its own.
    pub fn keys_of(&self, host: &str) -> Result<HostKeys> {
        match &self.keys {
            Keys::Admin(secret) => Ok(HostKeys::derive(&Key(secret.0), host)),
            Keys::Host { fleet, own } if host == self.name => Ok(HostKeys::new(Key(fleet.0), Key(own.0))),
            Keys::Folder { fleet, .. } if host == self.name => Ok(HostKeys::for_excerpts(Key(fleet.0))),
            _ => Err(error!(Denied, "{} has no key to the backups of {host:?}", self.owner())),
        }
    }

    /// The keys of this credential's own host.
    pub fn keyring(&self) -> Result<Keyring> {
        self.keys_of(&self.name).map(Keyring::from)
    }

    /// The keys that `record` was sealed with.
    pub fn keys_for(&self, record: &SnapshotRecord) -> Result<HostKeys> {
        self.keys_of(&record.host)
    }

    /// Refuses a credential that can't read the backups of `host`, or of its own host.
    pub fn check_has_keys_of(&self, host: Option<&str>) -> Result<()> {
        self.keys_of(host.unwrap_or(&self.name)).map(drop)
    }

    /// For listings, which show what is in the clear to an operator who has no keys. What this gives then opens nothing.
    pub fn keys_if_any(&self, host: &str) -> HostKeys {
        self.keys_of(host).unwrap_or(HostKeys::for_excerpts(Key([0; 32])))
    }

    pub fn has_keys(&self) -> bool {
        !matches!(self.keys, Keys::None)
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
    /// The credential of a host that the ledger has enrolled as `principal`.
    pub fn enrol(&self, name: &str, principal: Principal, nodes: Vec<Address>) -> Credential {
        let HostKeys { fleet, host, .. } = HostKeys::derive(&self.key, name);
        let keys = Keys::Host { fleet: Secret(fleet.0), own: Secret(host.0) };
        Credential::new(name, nodes, keys, self.authority.issue(principal))
    }

    /// The credential of an operator. It gets the keys to `excerpts` if there are any, or else to `host`, or else none.
    pub fn appoint(
        &self,
        name: &str,
        principal: Principal,
        host: Option<&str>,
        excerpts: Option<&Excerpts>,
        nodes: Vec<Address>,
    ) -> Credential {
        let keys = match (host.map(|host| HostKeys::derive(&self.key, host)), excerpts) {
            (None, _) => Keys::None,
            (Some(keys), None) => Keys::Host { fleet: Secret(keys.fleet.0), own: Secret(keys.host.0) },
            (Some(keys), Some(parts)) => {
                Keys::Folder { fleet: Secret(keys.fleet.0), excerpts: EXCERPTS.encode(parts) }
            }
        };
        let credential = Credential::new(host.unwrap_or(name), nodes, keys, self.authority.issue(principal));
        Credential { operator: Some(name.into()), ..credential }
    }
}

/// Call it before writing a credential to `file`. Nothing could replace the admin's.
pub fn check_is_not_admins(file: &Path) -> Result<()> {
    let is_admins = file.is_file() && Credential::load(file).is_ok_and(|known| known.admin().is_ok());
    ensure!(!is_admins, Invalid, "{} is an admin's credential; choose another file", escape_path(file));
    Ok(())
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
