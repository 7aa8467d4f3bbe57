//! The files in which Cairn keeps its own keys. A backup leaves them out, because whoever may read a snapshot could
//! otherwise act as the host or the node. A restore leaves them alone, because an older key may have been revoked.

use std::path::{Path, PathBuf};

/// Where the credential is looked for when none is named.
pub(crate) const SYSTEM_CREDENTIAL: &str = "/etc/cairn/credential.toml";
/// The package's units read the host's keys, the node's keys and the keys to a mirror's bucket from these.
const PACKAGED: [&str; 3] = [SYSTEM_CREDENTIAL, "/var/lib/cairn/node.toml", "/etc/cairn/mirror.env"];

/// The package's files and `credential`, as absolute paths, whether or not they exist. One that is reached through a
/// symlink is also listed under its real path.
pub fn key_files(credential: Option<&Path>) -> Vec<PathBuf> {
    let named = PACKAGED.iter().map(Path::new).chain(credential);
    let spellings = named.flat_map(|path| [std::path::absolute(path), path.canonicalize()]);
    let mut files = Vec::from_iter(spellings.flatten());
    files.sort();
    files.dedup();
    files
}

#[test]
fn a_linked_credential_is_listed_under_both_paths_beside_the_packages_files() -> std::io::Result<()> {
    let folder = tempfile::tempdir()?;
    let [link, real] =
        ["link.toml", "real.toml"].map(|name| folder.path().canonicalize().unwrap().join(name));
    std::fs::write(&real, "keys")?;
    std::os::unix::fs::symlink(&real, &link)?;
    let files = key_files(Some(&link));
    assert!(PACKAGED.map(PathBuf::from).iter().chain([&link, &real]).all(|path| files.contains(path)));
    Ok(())
}
