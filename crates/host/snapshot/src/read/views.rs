//! Second views of a folder, such as a bind mount in a jail. A snapshot holds each in full, at little cost, but a
//! restored host has room for only one copy.

use std::collections::HashSet;

use cairn_format::tree::Kind;
use cairn_source::patterns::{Patterns, Progress};
use futures::{StreamExt, stream};

use super::{Change, Pinned, SnapshotPath, Tree, diff};

/// Each takes a few round trips, and a host may have one for each of its accounts.
const VIEWS_AT_ONCE: usize = 16;

pub struct View {
    pub path: SnapshotPath,
    pub origin: SnapshotPath,
}

impl Pinned {
    pub fn views(&self) -> Vec<View> {
        let recorded = self.surroundings();
        let parse = |path: &[u8]| SnapshotPath::parse(path).ok();
        (recorded.views.iter())
            .filter_map(|view| Some(View { path: parse(&view.path)?, origin: parse(&view.origin)? }))
            .collect()
    }

    /// The views that a restore of the `chosen` paths, or of everything, can leave empty.
    pub async fn spare_views(&self, chosen: &[SnapshotPath], excluded: Option<&Patterns>) -> Vec<View> {
        spare_among(&self.tree, &self.views(), chosen, excluded).await
    }
}

/// Those of the `views` whose files all come back through their origins.
pub async fn spare_among<'a>(
    tree: &Tree,
    views: &'a [View],
    chosen: &[SnapshotPath],
    excluded: Option<&Patterns>,
) -> Vec<View> {
    let is_restored = |path| chosen.is_empty() || chosen.iter().any(|chosen| chosen.contains(path));
    let points = HashSet::<_>::from_iter(views.iter().map(|view| &view.path));
    let may_be_spare = |View { path, origin }: &&'a View| {
        is_restored(path)
            && is_restored(origin)
            && excluded.is_none_or(|patterns| {
                reach(patterns, origin).is_some_and(|there| Some(there) == reach(patterns, path))
            })
            && !chosen.iter().any(|chosen| path.contains(chosen))
            && !origin.upwards().any(|above| points.contains(&above))
    };
    let judge = async |View { path, origin }: &View| {
        let is_spare = adds_nothing(tree, path, origin).await == Some(true);
        is_spare.then(|| View { path: path.clone(), origin: origin.clone() })
    };
    let verdicts = Vec::from_iter(views.iter().filter(may_be_spare).map(judge));
    stream::iter(verdicts).buffered(VIEWS_AT_ONCE).filter_map(std::future::ready).collect().await
}

/// How far the patterns have matched inside the folder. `None` if they exclude it.
fn reach(patterns: &Patterns, folder: &SnapshotPath) -> Option<Progress> {
    folder.components().try_fold(patterns.start(), |progress, name| {
        (!patterns.rules(&progress, name).exclude(true)).then(|| patterns.enter(&progress, name))
    })
}

/// A pattern or a mount may have kept files out of the origin or put others into the view, which then has the only copy.
async fn adds_nothing(tree: &Tree, view: &SnapshotPath, origin: &SnapshotPath) -> Option<bool> {
    let below = async |path| match tree.kind_at(path).await {
        Ok(Some(Kind::Directory(root))) => Some(Tree { root, ..tree.clone() }),
        _ => None,
    };
    let differences = diff(&below(origin).await?, &below(view).await?).await.ok()?;
    Some(
        differences
            .iter()
            .all(|difference| !matches!(difference.change, Change::Added | Change::Type | Change::Content)),
    )
}
