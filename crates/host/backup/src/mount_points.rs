//! Where a snapshot has the mounts of its host.

use std::{collections::BTreeMap, path::PathBuf};

use cairn_source::mounts::{Mounts, Role};

/// The mount points at, above and below the `named` paths, each with whether its coming and going is no loss. What lies
/// behind a symlink is saved under the name that was given, so its mounts are listed under that.
pub fn as_saved(mounts: &Mounts, named: &[PathBuf]) -> Vec<(PathBuf, bool)> {
    // A symlink may lead to a server that has fallen silent. The walk will name that.
    let local = || named.iter().filter(|path| !mounts.is_on_a_server(path));
    let answers = mounts.ensure_all_answer(local()).is_ok();
    let followed = local().filter(|_| answers).filter_map(|path| Some((path.canonicalize().ok()?, path)));
    let links: BTreeMap<_, _> = followed.filter(|(real, path)| real != *path).collect();
    let behind =
        mounts.roles(&Vec::from_iter(links.keys().cloned())).into_iter().filter_map(|(point, role)| {
            let (real, path) = point.ancestors().find_map(|above| links.get_key_value(above))?;
            Some((path.iter().chain(point.strip_prefix(real).ok()?).collect(), role))
        });
    mounts.roles(named).into_iter().chain(behind).map(|(point, role)| (point, role != Role::Data)).collect()
}
