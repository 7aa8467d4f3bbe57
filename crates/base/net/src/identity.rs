//! Certificates. Each carries one [`Principal`] as a DNS name, and is signed by the cluster's authority.

use aws_lc_rs::signature::Ed25519KeyPair;
use cairn_core::{HostId, NodeId, OperatorRole, Principal, Result, error};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde::{Deserialize, Serialize};

/// Only nodes' certificates carry this name, and a caller accepts no server without it.
pub(crate) const ANY_NODE: &str = "node.cairn";

/// Tells apart the nodes of clusters that share an authority, as a cluster and one that was filled from its mirror do. Nodes accept
/// each other only if their certificates name the same. That of a first cluster is 0.
pub type Founding = u64;

/// What one member of a cluster needs for TLS, in PEM.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    /// The certificate of the cluster's authority.
    pub authority: String,
    pub certificate: String,
    pub private_key: String,
}

impl Identity {
    pub fn principal(&self) -> Result<Principal> {
        principal_of(&parse_pem(&self.certificate, "certificate")?)
            .ok_or_else(|| error!(Invalid, "`certificate` was not issued by Cairn"))
    }

    /// `None` unless it is a node's.
    pub fn founding(&self) -> Result<Option<Founding>> {
        Ok(founding_of(&parse_pem(&self.certificate, "certificate")?))
    }
}

/// Signs a cluster's certificates. Only the admin has it, so a stolen node can enrol nobody.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: String,
}

impl Authority {
    /// The same seed always gives the same authority.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let key = key_pair(seed);
        let mut params = params("Cairn authority", Vec::new());
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate = params.self_signed(&key).expect("the parameters are fixed").pem();
        Self { issuer: Issuer::new(params, key), certificate }
    }

    /// Makes a fresh key and its certificate.
    pub fn issue(&self, principal: Principal) -> Identity {
        self.issue_in(0, principal)
    }

    /// Only a node's certificate names the founding.
    pub fn issue_in(&self, founding: Founding, principal: Principal) -> Identity {
        let name = match principal {
            Principal::Admin => "admin.cairn".to_owned(),
            Principal::Node(id) => format!("node-{id}.cairn"),
            Principal::Host { id, credential } => format!("host-{id}-{credential}.cairn"),
            Principal::Operator { id, role: OperatorRole::Restore(host) } => {
                format!("restore-{id}-{host}.cairn")
            }
            Principal::Operator {
                id,
                role: role @ (OperatorRole::Support(group) | OperatorRole::Enrol(group)),
            } => {
                format!("{}-{id}-{group}.cairn", role.name())
            }
            Principal::Operator { id, role } => format!("{}-{id}.cairn", role.name()),
            Principal::Stranger => panic!("a stranger has no certificate"),
        };
        let mut names = vec![name.clone()];
        let mut usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if let Principal::Node(_) = principal {
            names.push(ANY_NODE.into());
            names.extend((founding != 0).then(|| format!("founding-{founding}.cairn")));
            usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let mut params = params(&name, names);
        params.extended_key_usages = usages;
        let mut seed = [0; 32];
        getrandom::fill(&mut seed).expect("the system has a source of randomness");
        let key = key_pair(&seed);
        Identity {
            authority: self.certificate.clone(),
            certificate: params.signed_by(&key, &self.issuer).expect("the parameters are fixed").pem(),
            private_key: key.serialize_pem(),
        }
    }
}

fn params(subject: &str, names: Vec<String>) -> CertificateParams {
    let mut params = CertificateParams::new(names).expect("our names are ASCII");
    params.distinguished_name.push(DnType::CommonName, subject);
    params.not_before = rcgen::date_time_ymd(1975, 1, 1);
    params.not_after = rcgen::date_time_ymd(9999, 12, 31);
    params
}

fn key_pair(seed: &[u8; 32]) -> KeyPair {
    let document = Ed25519KeyPair::from_seed_unchecked(seed).ok().and_then(|key| key.to_pkcs8v1().ok());
    document.and_then(|der| der.as_ref().try_into().ok()).expect("any 32 bytes are an Ed25519 key")
}

pub(crate) fn parse_pem<T: PemObject>(text: &str, setting: &str) -> Result<T> {
    // The library's error may quote the text, which can be a private key.
    T::from_pem_slice(text.as_bytes()).map_err(|_| {
        error!(Invalid, "`{setting}` is damaged; it must be PEM, with its line breaks as they were issued")
    })
}

pub(crate) fn founding_of(certificate: &CertificateDer<'_>) -> Option<Founding> {
    let parsed = webpki::EndEntityCert::try_from(certificate).ok()?;
    let number = |name: &str| name.strip_prefix("founding-")?.strip_suffix(".cairn")?.parse().ok();
    let founding = parsed.valid_dns_names().find_map(number).unwrap_or(0);
    matches!(principal_of(certificate)?, Principal::Node(_)).then_some(founding)
}

/// Reads a certificate's principal. It checks no signature: TLS has done that.
pub(crate) fn principal_of(certificate: &CertificateDer<'_>) -> Option<Principal> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let name = certificate.valid_dns_names().next()?.strip_suffix(".cairn")?;
    let operator = |id: &str, role| Some(Principal::Operator { id: id.parse().ok()?, role });
    Some(match name.split('-').collect::<Vec<_>>()[..] {
        ["admin"] => Principal::Admin,
        ["node", id] => Principal::Node(NodeId(id.parse().ok()?)),
        ["host", id, credential] => {
            Principal::Host { id: HostId(id.parse().ok()?), credential: credential.parse().ok()? }
        }
        ["monitor", id] => operator(id, OperatorRole::Monitor)?,
        ["restore", id, host] => operator(id, OperatorRole::Restore(HostId(host.parse().ok()?)))?,
        ["manage", id] => operator(id, OperatorRole::Manage)?,
        ["support", id, group] => operator(id, OperatorRole::Support(group.parse().ok()?))?,
        ["enrol", id, group] => operator(id, OperatorRole::Enrol(group.parse().ok()?))?,
        _ => return None,
    })
}
