//! What a record says once the paths are gone. No I/O.
//!
//! It drops the names of files. It keeps how the job was set up, such as its paths and mount points, since the next backup
//! and expiry go by that.

use std::collections::BTreeMap;

use cairn_format::{chunk::ChunkRef, revision::Erasure, series::Totals};
use cairn_snapshot::read::SnapshotPath;

use crate::{
    Eraser,
    scan::sum,
    versions::{Content, Version, stored},
};

/// `None` if nothing changes, unless it `must_record` the erasure. `found` has each of the `places` that the snapshot had.
pub fn without(
    version: &Version,
    root: ChunkRef,
    eraser: &Eraser,
    places: &[SnapshotPath],
    found: &[(SnapshotPath, Totals)],
    must_record: bool,
) -> Option<Content> {
    let is_erased =
        |path: &[u8]| SnapshotPath::parse(path).is_ok_and(|path| places.iter().any(|it| it.contains(&path)));
    let mut content = version.content.clone();
    let Content { details, public, private } = &mut content;
    let flaws = private.contents.flaws.extract_if(.., |flaw| is_erased(&flaw.path)).count();
    if flaws > 0 {
        // The reason names the first of them. The snapshot still counts as flawed, so no other's fate changes.
        public.reason.clear();
        details.flawed_files = details.flawed_files.saturating_sub(flaws as u64);
    }
    private.thin_images.retain(|image| !is_erased(&image.path));
    if let Some(folder) = details.paths.first() {
        private.disks.retain(|disk| !is_erased(&[folder, &b"/"[..], disk.name.as_bytes()].concat()));
    }
    if let Some(surroundings) = &mut private.surroundings {
        surroundings.views.retain(|view| !is_erased(&view.path));
        // The first view of an erased origin takes its place, so that a restore still makes only one copy.
        let mut heirs = BTreeMap::new();
        for view in surroundings.views.iter_mut().filter(|view| is_erased(&view.origin)) {
            view.origin = heirs.entry(view.origin.clone()).or_insert_with(|| view.path.clone()).clone();
        }
        surroundings.views.retain(|view| view.path != view.origin);
        if let Some(coverage) = &mut surroundings.coverage {
            let stored = [eraser.stored_paths(), stored(places)].concat();
            coverage.gaps.retain(|gap| !is_erased(gap) || stored.contains(gap));
            // The snapshot no longer says what was there, so `restore --delete` must leave it alone.
            for gap in found.iter().map(|(path, _)| [b"/", path.relative()].concat()) {
                if !coverage.gaps.contains(&gap) {
                    coverage.gaps.push(gap);
                }
            }
        }
    }
    let less_below = |above: &[u8], had: Totals| {
        let above = SnapshotPath::parse(above).ok();
        let below = found.iter().filter(|(path, _)| above.as_ref().is_some_and(|above| above.contains(path)));
        let gone = below.map(|(_, totals)| *totals).fold(Totals::default(), sum);
        Totals { files: had.files.saturating_sub(gone.files), bytes: had.bytes.saturating_sub(gone.bytes) }
    };
    if root != details.root {
        for part in &mut private.contents.parts {
            let left =
                |had| if is_erased(&part.path) { Totals::default() } else { less_below(&part.path, had) };
            part.totals = part.totals.map(left);
        }
        let left = less_below(b"/", Totals { files: details.files, bytes: details.bytes });
        (details.root, details.files, details.bytes) = (root, left.files, left.bytes);
    }
    if content == version.content && !must_record {
        return None;
    }
    content.private.erasure =
        Some(Erasure { paths: eraser.stored_paths(), former: version.record().former_id() });
    Some(content)
}
