//! The ACLs of NFS 4, in the form in which the kernel gives them as an xattr: the XDR of RFC 7530, section 6.2.1.

use crate::tree::Entry;

pub const NFS4_ACL: &str = "system.nfs4_acl";

pub const OWNER: &[u8] = b"OWNER@";
pub const GROUP: &[u8] = b"GROUP@";
pub const EVERYONE: &[u8] = b"EVERYONE@";

const ALLOWS: u32 = 0;
const DENIES: u32 = 1;
/// New files or new folders inherit the rule.
const IS_INHERITABLE: u32 = 0x3;
const IS_ONLY_FOR_HEIRS: u32 = 0x8;
const NAMES_GROUP: u32 = 0x40;
/// Reading, writing and executing: each as in a mode's digit, and as in a rule.
const RIGHTS: [(u16, u32); 3] = [(4, 0x1), (2, 0x2), (1, 0x20)];
/// All that Linux's server gives the owner of a file of mode 700.
const OWNERS_RIGHTS: u32 = 0x0016_01a7;

/// For each right, the first rule that speaks of it and fits the user decides. Without one it is denied.
pub struct Acl(Vec<Rule>);

pub struct Rule {
    kind: u32,
    flags: u32,
    rights: u32,
    /// One of the three constants, a number, or a name with its domain.
    pub who: Vec<u8>,
}

impl Rule {
    pub fn denies(&self) -> bool {
        self.kind == DENIES
    }

    pub fn names_group(&self) -> bool {
        self.flags & NAMES_GROUP != 0
    }

    pub fn id(&self) -> Option<u32> {
        str::from_utf8(&self.who).ok()?.parse().ok()
    }
}

impl Acl {
    /// One that is malformed allows nothing.
    pub fn of(entry: &Entry) -> Option<Self> {
        let xattr = entry.xattrs.iter().find(|xattr| xattr.name == NFS4_ACL.as_bytes())?;
        Some(Self::decode(&xattr.value).unwrap_or(Self(Vec::new())))
    }

    pub fn for_owner_alone() -> Self {
        Self(vec![Rule { kind: ALLOWS, flags: 0, rights: OWNERS_RIGHTS, who: OWNER.into() }])
    }

    /// `None` if the value is malformed.
    pub fn decode(mut stored: &[u8]) -> Option<Self> {
        let word = |rest: &mut &[u8]| Some(u32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?));
        let count = word(&mut stored)?;
        let rule = |_| {
            let [kind, flags, rights, len] = [(); 4].map(|()| word(&mut stored));
            let len = len? as usize;
            let who = stored.split_off(..len.next_multiple_of(4))?[..len].to_vec();
            Some(Rule { kind: kind?, flags: flags?, rights: rights?, who })
        };
        (0..count).map(rule).collect::<Option<_>>().map(Self)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut stored = (self.0.len() as u32).to_be_bytes().to_vec();
        for Rule { kind, flags, rights, who } in &self.0 {
            stored.extend([*kind, *flags, *rights, who.len() as u32].map(u32::to_be_bytes).as_flattened());
            stored.extend(who);
            stored.resize(stored.len().next_multiple_of(4), 0);
        }
        stored
    }

    /// Whether it says no more than a mode. A server shows such an ACL for each file that has none.
    pub fn is_plain(&self) -> bool {
        !self.is_inheritable() && self.0.iter().all(|rule| [OWNER, GROUP, EVERYONE].contains(&&rule.who[..]))
    }

    pub fn is_inheritable(&self) -> bool {
        self.0.iter().any(|rule| rule.flags & IS_INHERITABLE != 0)
    }

    /// The rights, as in a mode's digit, of a user whom just the rules that pass `fits` apply to.
    pub fn rights(&self, fits: impl Fn(&Rule) -> bool) -> u16 {
        let counts = |rule: &Rule| rule.kind <= DENIES && rule.flags & IS_ONLY_FOR_HEIRS == 0 && fits(rule);
        let is_allowed = |right| {
            self.0
                .iter()
                .find(|rule| rule.rights & right != 0 && counts(rule))
                .is_some_and(|rule| !rule.denies())
        };
        RIGHTS.iter().filter(|(_, right)| is_allowed(right)).map(|(bit, _)| bit).sum()
    }

    /// The bits of a mode that give nobody a right which it withholds. Whoever it names may be in the group, or not.
    pub fn widest_permissions(&self) -> u16 {
        let may_deny = |rule: &Rule| rule.who == EVERYONE || rule.denies() && rule.who != OWNER;
        let group = self.rights(|rule| rule.who == GROUP || may_deny(rule));
        !0o077 | group << 3 | self.rights(|rule| rule.who != GROUP && may_deny(rule))
    }

    /// Like [`acl::renumbered`](crate::acl::renumbered). Names stay as they are.
    pub fn renumbered(self, user: impl Fn(u32) -> Option<u32>, group: impl Fn(u32) -> Option<u32>) -> Self {
        let new_id = |rule: &Rule| if rule.names_group() { group(rule.id()?) } else { user(rule.id()?) };
        let taken =
            Vec::from_iter(self.0.iter().filter_map(|rule| Some((rule.names_group(), new_id(rule)?))));
        let renumber = |rule: Rule| match new_id(&rule) {
            Some(id) => Some(Rule { who: id.to_string().into(), ..rule }),
            None => rule.id().is_none_or(|id| !taken.contains(&(rule.names_group(), id))).then_some(rule),
        };
        Self(self.0.into_iter().filter_map(renumber).collect())
    }
}

#[test]
fn an_acl_gives_the_mode_that_opens_nothing_and_takes_new_numbers() {
    let acl = |rules: &[(u32, &[u8])]| {
        let rules = rules.iter().map(|&(kind, who)| Rule { kind, flags: 0, rights: 0x1, who: who.into() });
        Acl::decode(&Acl(rules.collect()).encode()).unwrap()
    };
    let of = |rules: &[(u32, &[u8])]| (acl(rules).widest_permissions() & 0o777, acl(rules).is_plain());
    assert_eq!(of(&[(ALLOWS, OWNER), (ALLOWS, GROUP)]), (0o740, true));
    assert_eq!(of(&[(DENIES, GROUP), (ALLOWS, EVERYONE)]), (0o704, true));
    assert_eq!(of(&[(ALLOWS, OWNER), (ALLOWS, b"700")]), (0o700, false));
    assert_eq!(of(&[(DENIES, b"700"), (ALLOWS, GROUP), (ALLOWS, EVERYONE)]), (0o700, false));
    let moved =
        acl(&[(ALLOWS, b"800"), (DENIES, b"700")]).renumbered(|id| (id == 700).then_some(800), |_| None);
    assert_eq!(moved.encode(), b"\0\0\0\x01\0\0\0\x01\0\0\0\0\0\0\0\x01\0\0\0\x03800\0");
    assert!(Acl::decode(&moved.encode()[..22]).is_none());
}
