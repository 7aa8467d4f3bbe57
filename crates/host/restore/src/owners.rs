//! Gives files the numbers that their owners have on this machine.

use std::collections::HashMap;

use cairn_core::{Result, error, escape};
use cairn_format::{
    acl::{self, ACCESS_ACL, DEFAULT_ACL},
    nfs4_acl::{self, NFS4_ACL},
    tree::Entry,
};
use cairn_snapshot::users::{local_user, unknown};
use nix::unistd::{Group, Uid, User};

/// New numbers, by the old.
#[derive(Default)]
pub struct Owners {
    users: HashMap<u32, u32>,
    groups: HashMap<u32, u32>,
}

/// The users and groups of the machine that was backed up.
#[derive(Default)]
pub struct Accounts {
    /// Each with its own number, and that of its group.
    users: Vec<(String, u32, Option<u32>)>,
    groups: Vec<(String, u32, Option<u32>)>,
}

impl Accounts {
    /// Takes the text of `/etc/passwd` and `/etc/group`, and passes over the lines that name no number.
    pub fn parse(passwd: &[u8], group: &[u8]) -> Self {
        let account = |line: &str| {
            let mut fields = line.trim_start_matches('\u{feff}').split(':');
            let (name, id) = (fields.next()?.into(), fields.nth(1)?.parse().ok()?);
            Some((name, id, fields.next().and_then(|group| group.parse().ok())))
        };
        let [users, groups] =
            [passwd, group].map(|text| String::from_utf8_lossy(text).lines().filter_map(account).collect());
        Self { users, groups }
    }
}

fn local_group(name: &str) -> Result<Option<u32>> {
    let found = Group::from_name(name)
        .map_err(|errno| error!(Io, "can't look up the group {}: {errno}", escape(name)));
    Ok(found?.map(|group| group.gid.as_raw()))
}

impl Owners {
    /// Maps each user and group to the one of its name here. The others keep their numbers. Where several names share
    /// a number, the first decides.
    pub fn by_name(old: &Accounts) -> Result<Self> {
        let mut owners = Self::default();
        for (name, id, _) in old.users.iter().rev() {
            owners.users.extend(local_user(name)?.map(|user| (*id, user.uid.as_raw())));
        }
        for (name, id, _) in old.groups.iter().rev() {
            owners.groups.extend(local_group(name)?.map(|group| (*id, group)));
        }
        Ok(owners)
    }

    /// Maps an account: a user, and its own group. That is the one that `/etc/passwd` gives it and no other user. For a
    /// number that isn't listed there, it is the group of the same number.
    pub fn map_account(&mut self, old: &str, new: &str, accounts: &Accounts) -> Result<()> {
        let number = old.parse().ok();
        let listed =
            accounts.users.iter().find(|(name, id, _)| number.map_or(name == old, |number| number == *id));
        let (old_user, old_group) = match (listed, number) {
            (Some(&(_, id, group)), _) => {
                (id, group.filter(|_| accounts.users.iter().all(|other| other.1 == id || other.2 != group)))
            }
            (None, Some(id)) => (id, Some(id)),
            (None, None) => return Err(unknown("user", old, "the machine that was backed up")),
        };
        let (new_user, new_group) = match new.parse() {
            Ok(id) => {
                let user = User::from_uid(Uid::from_raw(id));
                let user = user.map_err(|errno| error!(Io, "can't look up the user {id}: {errno}"))?;
                (id, user.map_or(id, |user| user.gid.as_raw()))
            }
            Err(_) => {
                let user = local_user(new)?.ok_or_else(|| unknown("user", new, "this machine"))?;
                (user.uid.as_raw(), user.gid.as_raw())
            }
        };
        self.users.insert(old_user, new_user);
        self.groups.extend(old_group.map(|old| (old, new_group)));
        Ok(())
    }

    pub fn map_group(&mut self, old: &str, new: &str, accounts: &Accounts) -> Result<()> {
        let named = accounts.groups.iter().find(|(name, ..)| name == old).map(|group| group.1);
        let old = old
            .parse()
            .ok()
            .or(named)
            .ok_or_else(|| unknown("group", old, "the machine that was backed up"))?;
        let new = match new.parse() {
            Ok(id) => id,
            Err(_) => local_group(new)?.ok_or_else(|| unknown("group", new, "this machine"))?,
        };
        self.groups.insert(old, new);
        Ok(())
    }

    pub(super) fn apply(&self, mut entry: Entry) -> Entry {
        if self.users.is_empty() && self.groups.is_empty() {
            return entry;
        }
        let (user, group) = (|id| self.users.get(&id).copied(), |id| self.groups.get(&id).copied());
        (entry.uid, entry.gid) =
            (user(entry.uid).unwrap_or(entry.uid), group(entry.gid).unwrap_or(entry.gid));
        for xattr in &mut entry.xattrs {
            if [ACCESS_ACL, DEFAULT_ACL].iter().any(|acl| xattr.name == acl.as_bytes())
                && let Some(renumbered) = acl::renumbered(&xattr.value, user, group)
            {
                xattr.value = renumbered;
            } else if xattr.name == NFS4_ACL.as_bytes()
                && let Some(acl) = nfs4_acl::Acl::decode(&xattr.value)
            {
                xattr.value = acl.renumbered(user, group).encode();
            }
        }
        entry
    }
}
