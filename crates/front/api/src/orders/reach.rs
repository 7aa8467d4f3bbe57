//! Keeps an ordered restore within its job, and away from what the job hasn't saved.

use std::{
    collections::BTreeSet,
    fs::File,
    os::{fd::AsFd, unix::ffi::OsStrExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use cairn_core::{Result, ensure, escape_path};
use cairn_format::{
    surroundings::{Surroundings, link_hash},
    tree::Kind,
};
use cairn_snapshot::{read::Pinned, read::SnapshotPath};
use cairn_source::filter::Filter;

use super::hands::as_path;
use crate::restore::Guard;

pub struct Reach {
    /// Those that the snapshot has.
    pub paths: Vec<PathBuf>,
    /// Whether no symlink needs following on the way to them.
    pub refuses_links: bool,
}

impl Reach {
    /// `paths` lie within the job's `own`. A symlink on the way to one must lead where it did when the snapshot was made, since
    /// any other may be a customer's or an intruder's.
    pub async fn of(pinned: &Pinned, paths: Vec<PathBuf>, own: &[PathBuf], needs_all: bool) -> Result<Self> {
        let (Surroundings { followed, links, .. }, id) = (pinned.surroundings(), pinned.snapshot.id);
        let is_known = |link: &Path| {
            let hash = |end: PathBuf| link_hash(link.as_os_str().as_bytes(), end.as_os_str().as_bytes());
            link.canonicalize().is_ok_and(|end| followed.contains(&hash(end)))
        };
        let mut reach = Self { paths: Vec::new(), refuses_links: true };
        for path in paths {
            let name = escape_path(&path);
            let kind = pinned.tree.kind_at(&SnapshotPath::parse(path.as_os_str().as_bytes())?).await?;
            if kind.is_none() && !links.iter().any(|link| path.starts_with(as_path(&link.named))) {
                ensure!(!needs_all, NoSuchPath, "snapshot {id} lacks {name}, so nothing was restored");
                continue;
            }
            // A restore would enter a symlink in the place of a named folder, whereas it replaces any other.
            let is_entered = own.contains(&path) && matches!(kind, Some(Kind::Directory(_)));
            for link in path.ancestors().filter(|way| way.is_symlink()) {
                let is_known = is_known(link);
                ensure!(
                    is_known || link == path && !is_entered,
                    Denied,
                    "{} is a symlink that snapshot {id} didn't follow there, so nothing was restored; remove it, or restore a folder above",
                    escape_path(link)
                );
                reach.refuses_links &= !is_known;
            }
            reach.paths.push(path);
        }
        ensure!(!reach.paths.is_empty(), NoSuchPath, "snapshot {id} has none of the job's paths");
        Ok(reach)
    }
}

/// Refuses to replace what a snapshot of the `named` paths has just left out for its size, a marker or a mount.
pub fn guard_unsaved(named: Vec<PathBuf>, saved: Surroundings) -> Result<Guard> {
    let (named, filter) =
        (BTreeSet::from_iter(named), Filter::from_record(saved.omissions.unwrap_or_default())?);
    let gaps = BTreeSet::from_iter(saved.coverage.unwrap_or_default().gaps.iter().map(|gap| as_path(gap)));
    let has_markers = filter.skip_caches || !filter.markers.is_empty();
    Ok(Arc::new(move |path| {
        let path = as_path(&[b"/", path.relative()].concat());
        let Ok(found) = path.symlink_metadata() else { return Ok(()) };
        let is_marker = path.file_name().is_some_and(|name| filter.is_marker(name.as_bytes()));
        let is_marked = |folder: &Path| {
            has_markers
                && !is_marker
                && folder != path
                && File::open(folder).is_ok_and(|it| filter.marker_in(it.as_fd()).is_some())
        };
        let is_large = found.is_file()
            && filter.most_file_bytes.is_some_and(|most| found.len() > most)
            && !named.contains(&path);
        let mut ways = path.ancestors().take_while(|way| !named.contains(*way));
        ensure!(
            !is_large && !ways.any(|way| gaps.contains(way) || is_marked(way)),
            Io,
            "left as it is, since the job leaves it out and so hasn't saved it; move it away, or order --no-save"
        );
        Ok(())
    }))
}
