//! Tells, before a backup touches any server, whether it might come to ask one that it can't stop waiting for.

use std::path::{Component, Path};

use super::{Role, Row, Table};

/// Whether a walk of `paths` might enter a FUSE mount, or one that an automounter has yet to make. In doubt it might.
pub fn may_reach_fuse<'a>(paths: impl IntoIterator<Item = &'a Path>) -> bool {
    may_reach_fuse_in(&Table::read(), paths)
}

fn may_reach_fuse_in<'a>(table: &Table, paths: impl IntoIterator<Item = &'a Path>) -> bool {
    // systemd has an automounter for one of the kernel's own file systems, which no walk enters.
    let is_outside_kernel =
        |row: &Row| table.row(row.parent).is_none_or(|below| below.role() != Role::Kernel);
    let may_be_fuse = |row: &&Row| row.is_fuse() || row.kind == "autofs";
    let points = Vec::from_iter(
        table.rows().iter().filter(may_be_fuse).filter(|row| is_outside_kernel(row)).map(|row| &row.point),
    );
    let reaches = |path: &Path| {
        let Ok(path) = std::path::absolute(path) else { return true };
        points.iter().any(|point| point.starts_with(&path) || path.starts_with(point))
            || may_ask_a_server(&[table], &path)
    };
    !points.is_empty() && paths.into_iter().any(reaches)
}

/// Whether looking `path` up might wait for a server, by any of these readings of the mount table.
pub(super) fn may_ask_a_server(tables: &[&Table], path: &Path) -> bool {
    let Ok(path) = std::path::absolute(path) else { return true };
    let is_served = |step| tables.iter().any(|table| table.holding(step).is_some_and(Row::has_server));
    // Where a symlink leads can't be told safely. They are looked for from the top, and on no server.
    let mut way = Vec::from_iter(path.components().as_path().ancestors()).into_iter().rev();
    path.components().any(|part| part == Component::ParentDir)
        || way.any(|step| is_served(step) || step.is_symlink())
}

#[test]
fn only_a_path_that_may_lead_to_a_server_is_probed() {
    let folder = tempfile::tempdir().unwrap();
    let top = folder.path().canonicalize().unwrap();
    std::os::unix::fs::symlink("/", top.join("link")).unwrap();
    let table = Table::parse(b"1 1 8:1 / / rw - ext4 /dev/sda1 rw\n2 1 0:4 / /srv/share rw - nfs a: rw\n");
    let asks = |path| may_ask_a_server(&[&Table::default(), &table], &top.join(path));
    assert_eq!(["/srv/share", "/srv/share/a", "link", "link/", "link/a", "a/../b"].map(asks), [true; 6]);
    assert_eq!(["/", "a/b"].map(asks), [false; 2]);
}

#[test]
fn a_path_reaches_what_lies_above_and_below_it_and_whatever_a_symlink_may_lead_to() {
    let folder = tempfile::tempdir().unwrap();
    let link = folder.path().join("link");
    std::os::unix::fs::symlink("/srv/share", &link).unwrap();
    let local = "1 1 8:1 / / rw - ext4 /dev/sda1 rw\n2 1 0:2 / /proc rw - proc proc rw\n3 2 0:3 / /proc/misc rw - autofs a rw\n";
    let shared =
        format!("{local}4 1 0:4 / /srv/share rw - fuse.sshfs a: rw\n5 1 0:5 / /net rw - autofs a rw\n");
    let reaches = |table: &str, path: &Path| may_reach_fuse_in(&Table::parse(table.as_bytes()), [path]);
    for path in
        ["/", "/srv", "/srv/share/a", "/net/a", "/none/../srv"].map(Path::new).into_iter().chain([&*link])
    {
        assert!(reaches(&shared, path) && !reaches(local, path), "{path:?}");
    }
    assert!(!reaches(&shared, "/srv/shared".as_ref()));
}
