//! Who gets the restored files.

use std::path::PathBuf;

use cairn_core::{Context, ErrorKind, Result, error, escape_path};
use cairn_format::tree::{Entry, Kind};
use cairn_restore::{Accounts, Owners};
use cairn_snapshot::read::{Pinned, SnapshotPath, write_file};

/// Far more than a million accounts take.
const MOST_ACCOUNT_BYTES: u64 = 128 << 20;

/// By default files keep the numbers of their owners.
#[derive(Clone, Default)]
pub struct Ownership {
    /// Old and new users, by name or number. Each brings along its own group.
    pub map_owner: Vec<(String, String)>,
    /// Old and new groups. These override `map_owner`.
    pub map_group: Vec<(String, String)>,
    /// Gives users and groups the numbers that their names have on this machine.
    pub owners_by_name: bool,
    /// A folder with the old machine's `passwd` and `group`, in place of the snapshot's `/etc`.
    pub old_names: Option<PathBuf>,
}

impl Ownership {
    pub(super) async fn owners(&self, pinned: &Pinned) -> Result<Owners> {
        let names_old =
            self.map_owner.iter().chain(&self.map_group).any(|(old, _)| old.parse::<u32>().is_err());
        let mut accounts = Accounts::default();
        if self.owners_by_name || names_old {
            accounts = Accounts::parse(
                &self.old_file(pinned, "passwd").await?,
                &self.old_file(pinned, "group").await?,
            );
        } else if !self.map_owner.is_empty() {
            match self.old_file(pinned, "passwd").await {
                Err(error) if error.is(ErrorKind::NotFound) && self.old_names.is_none() => {}
                passwd => accounts = Accounts::parse(&passwd?, b""),
            }
        }
        let mut owners = if self.owners_by_name { Owners::by_name(&accounts)? } else { Owners::default() };
        self.map_owner.iter().try_for_each(|(old, new)| owners.map_account(old, new, &accounts))?;
        self.map_group.iter().try_for_each(|(old, new)| owners.map_group(old, new, &accounts))?;
        Ok(owners)
    }

    async fn old_file(&self, pinned: &Pinned, name: &str) -> Result<Vec<u8>> {
        if let Some(path) = self.old_names.as_ref().map(|folder| folder.join(name)) {
            return std::fs::read(&path).context(|| format!("can't read {}", escape_path(&path)));
        }
        let (path, mut text) = (SnapshotPath::parse(format!("/etc/{name}").as_bytes())?, Vec::new());
        let is_there = matches!(pinned.tree.kind_at(&path).await?, Some(Kind::File(file)) if file.size() <= MOST_ACCOUNT_BYTES);
        let file: Option<Entry> = if is_there { pinned.tree.resolve(&path).await?.pop() } else { None };
        let file = file.ok_or_else(|| {
            error!(
                NoSuchPath,
                "this snapshot has no {path} to find the old owners in; give numbers, or pass --old-names"
            )
        })?;
        write_file(&pinned.tree, path.parent(), file, &mut text).await.map(|()| text)
    }
}
