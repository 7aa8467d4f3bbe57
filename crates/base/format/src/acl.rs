//! POSIX ACLs, in the form in which the kernel gives them as xattrs (`linux/posix_acl_xattr.h`).

pub const ACCESS_ACL: &str = "system.posix_acl_access";
pub const DEFAULT_ACL: &str = "system.posix_acl_default";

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
