//! Restoring paths that are symlinks which the backup was given, or that lie behind one.

use std::path::Path;

use cairn_core::{Result, ensure, escape};
use cairn_format::tree::Kind;
use cairn_restore::leads_elsewhere;
use cairn_snapshot::read::{Pinned, SnapshotPath};

use crate::{Call, Topic};

/// Adds what lies behind each chosen symlink that the backup was given, takes a path below one for its real path, and
/// names what else such links leave out.
pub(super) async fn behind_links(
    call: &Call,
    pinned: &Pinned,
    target: &Path,
    prefix: &SnapshotPath,
    chosen: &[SnapshotPath],
) -> Result<Vec<SnapshotPath>> {
    let (links, mut all) = (pinned.links(), chosen.to_vec());
    for path in &mut all {
        let is_link = links.iter().any(|(named, _)| named == path);
        if let Some(real) = path.behind(&links).filter(|real| !is_link && prefix.contains(real)) {
            if let Some((named, end)) = links.iter().filter(|(named, _)| named.contains(path)).max() {
                let comes_back = chosen.iter().any(|chosen| chosen.contains(named));
                ensure!(
                    comes_back
                        || !prefix.contains(named)
                        || !prefix.contains(end)
                        || !leads_elsewhere(target, prefix, named, end),
                    Invalid,
                    "{named} led to {end} when it was saved, and doesn't in the target. To restore {path} where it is now, \
                     make that the target, with --strip-prefix {real}; for its old place, use --path {real}"
                );
            }
            call.note(Topic::Symlink, format!("{path} lies behind a symlink, and is restored as {real}"));
            *path = real;
        }
    }
    let is_chosen = |path| chosen.is_empty() || chosen.iter().any(|chosen| chosen.contains(path));
    for (named, real) in links.iter().filter(|(named, real)| is_chosen(named) && !is_chosen(real)) {
        if chosen.contains(named) && prefix.contains(real) {
            all.push(real.clone());
        } else {
            call.note(
                Topic::Symlink,
                format!("this leaves out the files behind {named}, which are saved as {real}"),
            );
        }
    }
    // Snapshots from before version 0.4.0 don't say where it led.
    let named = pinned.paths();
    for path in chosen.iter().filter(|path| links.is_empty() && named.contains(path)) {
        if let Some(Kind::Symlink(to)) = pinned.tree.kind_at(path).await? {
            call.note(Topic::Symlink, format!("{path} is a symlink; for its files, restore {}", escape(to)));
        }
    }
    Ok(all)
}
