//! What a customer may read of their folder in a snapshot. The backup read it as root, so it may hold what they never
//! could open: a file of root's, a hard link to a neighbour's, or a mount.

use cairn_core::{Context, ErrorCode, ErrorKind, Result, ensure, error};
use cairn_format::{
    acl::{self, ACCESS_ACL, Rule},
    nfs4_acl,
    tree::{Entry, Kind},
};
use cairn_snapshot::read::{Depth, SnapshotPath, Step, Tree, Walk};

use crate::accounts::Owner;

const READ: u16 = 4;
const SEARCH: u16 = 1;
/// Each becomes a pattern that a restore leaves out.
const MAX_CLOSED: usize = 1000;

/// The kernel's rule, except that owners may read whatever is theirs, since they could change its mode.
fn allows(owner: &Owner, entry: &Entry, wanted: u16) -> bool {
    if entry.uid == owner.uid {
        return true;
    }
    if let Some(acl) = nfs4_acl::Acl::of(entry) {
        let rights = acl.rights(|rule| match (&rule.who[..], rule.id()) {
            (nfs4_acl::OWNER, _) => false,
            (nfs4_acl::GROUP, _) => owner.is_in(entry.gid),
            (nfs4_acl::EVERYONE, _) => true,
            (_, Some(id)) if rule.names_group() => owner.is_in(id),
            (_, Some(id)) => id == owner.uid,
            // A name may be the customer's, or not.
            (_, None) => rule.denies(),
        });
        return rights & wanted == wanted;
    }
    let of_mode = |class, shift: u16| Rule { class, id: None, rights: entry.permissions >> shift & 7 };
    let rules = match entry.xattrs.iter().find(|xattr| xattr.name == ACCESS_ACL.as_bytes()) {
        Some(stored) => acl::rules(&stored.value).unwrap_or_default(),
        None => vec![of_mode("group", 3), of_mode("other", 0)],
    };
    let of_class = |class| rules.iter().filter(move |rule| rule.class == class);
    let mask = of_class("mask").next().map_or(7, |rule| rule.rights);
    let grants = |rule: &Rule| rule.rights & mask & wanted == wanted;
    let mut groups = of_class("group").filter(|rule| owner.is_in(rule.id.unwrap_or(entry.gid))).peekable();
    match of_class("user").find(|rule| rule.id == Some(owner.uid)) {
        Some(own) => grants(own),
        None if groups.peek().is_some() => groups.any(grants),
        None => of_class("other").any(|rule| rule.rights & wanted == wanted),
    }
}

pub fn may_read(owner: &Owner, entry: &Entry) -> bool {
    match entry.kind {
        Kind::Directory(_) => allows(owner, entry, READ | SEARCH),
        Kind::File(_) => allows(owner, entry, READ),
        Kind::Symlink(_) | Kind::Special(_) => true,
    }
}

/// The entry at a path in the owner's folder, if they may read it. No symlink is followed.
pub async fn reach(owner: &Owner, tree: &Tree, path: &SnapshotPath) -> Result<Entry> {
    // One step at a time, or an error would tell which names a closed folder has.
    let mut reached = owner.folder.0.clone();
    ensure!(reached.contains(path), Denied, "{path} lies outside {reached}");
    let mut ahead = path.components().skip(owner.folder.0.components().count());
    loop {
        let entries = tree.resolve(&reached).await.map_err(|error| match error.code {
            ErrorCode::NoSuchPath => error!(NoSuchPath, "this backup has no {reached}; choose another"),
            _ => error,
        });
        let entry = entries?.pop().expect("no account's folder is /");
        let next = ahead.next();
        let is_passed = next.is_some() && matches!(entry.kind, Kind::Directory(_));
        let is_open = if is_passed { allows(owner, &entry, SEARCH) } else { may_read(owner, &entry) };
        ensure!(is_open, Denied, "{reached} belonged to another user, and this account couldn't read it");
        match next {
            Some(name) => reached.push(name),
            None => return Ok(entry),
        }
    }
}

/// What lies at and below some paths.
#[derive(Default)]
pub struct Survey {
    pub entries: u64,
    pub bytes: u64,
    /// What the owner may not read. Neither these nor their contents are counted.
    pub closed: Vec<SnapshotPath>,
    /// The folders whose listings the store has lost. What they hold hasn't been judged.
    pub lost: Vec<SnapshotPath>,
}

impl Survey {
    /// It stops early once `is_enough`. A folder that can't be listed fails it, as what that holds would go unjudged.
    /// `note` gets each open entry, also on the way to the paths, with its folder.
    pub async fn of(
        owner: Option<&Owner>,
        tree: &Tree,
        paths: &[SnapshotPath],
        is_enough: impl Fn(&Self) -> bool,
        note: impl FnMut(&SnapshotPath, &Entry),
    ) -> Result<Self> {
        Self::past_damage(owner, tree, paths, |_| false, is_enough, note).await
    }

    /// The same, but a lost folder that the caller `can_spare` is only noted.
    pub async fn past_damage(
        owner: Option<&Owner>,
        tree: &Tree,
        paths: &[SnapshotPath],
        can_spare: impl Fn(&SnapshotPath) -> bool,
        is_enough: impl Fn(&Self) -> bool,
        mut note: impl FnMut(&SnapshotPath, &Entry),
    ) -> Result<Self> {
        let (mut walk, mut survey) = (Walk::selected(tree, paths, Depth::Entries).await?, Self::default());
        let is_asked = |path: &SnapshotPath| paths.iter().any(|asked| asked.contains(path));
        while !is_enough(&survey)
            && let Some(step) = walk.next().await?
        {
            if survey.closed.last().is_some_and(|closed| closed.contains(walk.folder())) {
                continue;
            }
            match step {
                Step::LostEntries(error) if error.is(ErrorKind::Unavailable) => return Err(error),
                Step::LostEntries(_) if survey.lost.last() == Some(walk.folder()) => {}
                Step::LostEntries(_) if survey.lost.len() < MAX_CLOSED && can_spare(walk.folder()) => {
                    survey.lost.push(walk.folder().clone());
                }
                Step::LostEntries(error) => {
                    return Err(error).context(|| {
                        format!("the backup of {} is damaged; choose other files", walk.folder())
                    });
                }
                Step::Entry(entry) if owner.is_none_or(|owner| may_read(owner, &entry)) => {
                    note(walk.folder(), &entry);
                    survey.entries += 1;
                    survey.bytes = survey.bytes.saturating_add(entry.size());
                }
                Step::Entry(entry) => {
                    let path = walk.folder().join(&entry.name);
                    survey.closed.extend(is_asked(&path).then_some(path));
                    ensure!(
                        survey.closed.len() <= MAX_CLOSED,
                        Denied,
                        "over {MAX_CLOSED} of these files belonged to other users, such as {}; choose less, or ask the admin",
                        survey.closed[0]
                    );
                }
                _ => {}
            }
        }
        Ok(survey)
    }
}

#[test]
fn an_acl_of_nfs_4_decides_in_place_of_the_mode() {
    let value = b"\0\0\0\x01\0\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\x0233\0\0".to_vec();
    let xattrs = vec![cairn_format::tree::Xattr { name: nfs4_acl::NFS4_ACL.into(), value }];
    let any = cairn_source::inspect::Status::at(rustix::fs::CWD, b"/", false).unwrap();
    let entry = Entry {
        uid: 0,
        gid: 7,
        permissions: 0o640,
        ..any.entry(Vec::new(), Kind::Symlink(Vec::new()), xattrs, false)
    };
    let (folder, since) = (crate::text::FilePath(SnapshotPath::root()), crate::text::Time::now());
    let reads = |uid| {
        allows(&Owner { uid, gid: uid, groups: Vec::new(), folder: folder.clone(), since }, &entry, READ)
    };
    assert_eq!([7, 33].map(reads), [false, true]);
}
