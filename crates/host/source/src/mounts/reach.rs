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
        let way = Vec::from_iter(path.ancestors());
        // Where a symlink leads can't be told safely. They are looked for from the top, and on no server.
        points.iter().any(|point| point.starts_with(&path) || path.starts_with(point))
            || path.components().any(|part| part == Component::ParentDir)
            || way
                .into_iter()
                .rev()
                .any(|step| table.holding(step).is_some_and(Row::has_server) || step.is_symlink())
    };
    !points.is_empty() && paths.into_iter().any(reaches)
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
