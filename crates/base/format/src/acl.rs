//! POSIX ACLs, in the form in which the kernel gives them as xattrs (`linux/posix_acl_xattr.h`).

use crate::{
    nfs4_acl,
    tree::{Entry, Xattr},
};

pub const ACCESS_ACL: &str = "system.posix_acl_access";
pub const DEFAULT_ACL: &str = "system.posix_acl_default";

/// XFS shows root each ACL a second time, in a form of its own. Setting that would undo any change to the first.
pub fn is_acl_twin(xattr: &Xattr) -> bool {
    matches!(&xattr.name[..], b"trusted.SGI_ACL_FILE" | b"trusted.SGI_ACL_DEFAULT")
}

pub struct Rule {
    /// `user`, `group`, `mask` or `other`.
    pub class: &'static str,
    /// `None` unless it names a user or group.
    pub id: Option<u32>,
    /// As in a mode's digit.
    pub rights: u16,
}

/// `None` if the value is malformed.
pub fn rules(stored: &[u8]) -> Option<Vec<Rule>> {
    let (rules, []) = stored.strip_prefix(&2u32.to_le_bytes())?.as_chunks::<8>() else { return None };
    let rule = |&[a, b, c, d, id @ ..]: &[u8; 8]| {
        let id = Some(u32::from_le_bytes(id));
        let (class, id) = match u16::from_le_bytes([a, b]) {
            0x01 => ("user", None),
            0x02 => ("user", id),
            0x04 => ("group", None),
            0x08 => ("group", id),
            0x10 => ("mask", None),
            0x20 => ("other", None),
            _ => return None,
        };
        Some(Rule { class, id, rights: u16::from_le_bytes([c, d]) })
    };
    rules.iter().map(rule).collect()
}

/// The ACL with new numbers for some of the users and groups that it names. If it names a new number already, that was
/// someone else on the old machine, and their rule goes. `None` if the value is malformed.
pub fn renumbered(
    stored: &[u8],
    user: impl Fn(u32) -> Option<u32>,
    group: impl Fn(u32) -> Option<u32>,
) -> Option<Vec<u8>> {
    let (version, rules) = stored.split_first_chunk::<4>()?;
    let (rules, []) = rules.as_chunks::<8>() else { return None };
    let rule = |&[a, b, c, d, id @ ..]: &[u8; 8]| {
        let (class, id) = (u16::from_le_bytes([a, b]), u32::from_le_bytes(id));
        let new = if class == 0x02 { user(id) } else { group(id).filter(|_| class == 0x08) };
        (class, new.unwrap_or(id), new.is_none(), [a, b, c, d])
    };
    let mut rules = Vec::from_iter(rules.iter().map(rule));
    rules.sort_unstable();
    rules.dedup_by_key(|&mut (class, id, ..)| (class, id));
    let rules = rules.into_iter().flat_map(|(_, id, _, head)| head.into_iter().chain(id.to_le_bytes()));
    Some(version.iter().copied().chain(rules).collect())
}

/// The entry's mode for a place where its ACL is lost. It gives nobody a right that the ACL withheld.
///
/// With an ACL, a mode's group digit is the ACL's mask and not the group's rights. And a user or group that the ACL
/// names would fall among the group or the others, so those get no more than it had.
pub fn permissions_without_acl(entry: &Entry) -> u16 {
    let Some(acl) = entry.xattrs.iter().find(|xattr| xattr.name == ACCESS_ACL.as_bytes()) else {
        return entry.permissions & nfs4_acl::Acl::of(entry).map_or(!0, |acl| acl.widest_permissions());
    };
    let Some(rules) = rules(&acl.value) else { return entry.permissions & !0o077 };
    let mask = (entry.permissions >> 3) & 7;
    let (mut group, mut others) = (mask, entry.permissions & 7);
    for Rule { class, id, rights } in rules {
        if matches!((class, id), ("group", None) | ("user", Some(_))) {
            group &= rights;
        }
        if id.is_some() {
            others &= rights & mask;
        }
    }
    entry.permissions & !0o077 | group << 3 | others
}
