//! One page of a folder.

use cairn_api::{ls::Listed, snapshot_choice::Which};
use cairn_core::{Result, ensure};
use cairn_format::tree::{Entry, Kind};
use cairn_snapshot::read::{Depth, SnapshotPath, Step, Walk};
use serde::Serialize;
use utoipa::ToSchema;

use super::Scope;
use crate::text::{FilePath, Time};

pub const MAX_PAGE: usize = 1000;

#[derive(Serialize, ToSchema)]
pub struct Folder {
    pub snapshot: String,
    /// The name that it had then.
    pub host: String,
    pub time: Time,
    pub path: FilePath,
    /// By name. If the path is not a folder, this is its own entry.
    pub files: Vec<Listed>,
    /// If there are more, pass this as `after`.
    pub next: Option<FilePath>,
    pub warnings: Vec<String>,
}

impl Scope {
    pub async fn list(
        &self,
        which: &Which,
        path: SnapshotPath,
        after: Option<FilePath>,
        limit: usize,
    ) -> Result<Folder> {
        ensure!((1..=MAX_PAGE).contains(&limit), Invalid, "the limit must be from 1 to {MAX_PAGE}");
        let (opened, entry) = self.open("browse", which, &path).await?;
        let tree = &opened.tree;
        let mut walk = match entry {
            None => Walk::inside(tree, path.clone(), tree.root, Depth::Shallow),
            Some(Entry { kind: Kind::Directory(node), .. }) => {
                Walk::inside(tree, path.clone(), node, Depth::Shallow)
            }
            Some(file) => Walk::from_entry(tree, path.parent(), file, Depth::Shallow),
        };
        let (mut files, mut next, mut warnings) = (Vec::<Listed>::new(), None, self.warnings.lock().clone());
        while let Some(step) = walk.next().await? {
            match step {
                Step::Entry(_) if files.len() == limit => {
                    next = files.last().map(|last| FilePath(last.path.clone()));
                    break;
                }
                Step::Entry(entry) => {
                    let file = Listed::of(walk.folder(), &entry);
                    files.extend(after.as_ref().is_none_or(|after| file.path > after.0).then_some(file));
                }
                Step::LostEntries(error) => {
                    warnings.push(format!("a part of this folder can't be listed: {error}"))
                }
                _ => {}
            }
        }
        warnings.extend(self.lacks_in(&opened, std::slice::from_ref(&path)).await?);
        let (snapshot, time) = (opened.snapshot.id.to_string(), Time(opened.snapshot.record.time));
        Ok(Folder {
            snapshot,
            host: opened.snapshot.record.host.clone(),
            time,
            path: FilePath(path),
            files,
            next,
            warnings,
        })
    }
}
