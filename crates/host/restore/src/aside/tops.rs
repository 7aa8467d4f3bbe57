//! The paths at and below which a restore restores. There may be 100,000, and each of its folders is looked up among them.

use std::collections::HashMap;

use cairn_snapshot::read::SnapshotPath;

#[derive(Default)]
pub struct Tops {
    /// Sorted. None lies below another.
    outermost: Vec<SnapshotPath>,
    names_by_folder: HashMap<SnapshotPath, Vec<Box<[u8]>>>,
}

impl Tops {
    pub fn new(mut paths: Vec<SnapshotPath>) -> Self {
        paths.sort();
        paths.dedup_by(|later, earlier| earlier.contains(later));
        let mut names_by_folder = HashMap::<_, Vec<_>>::new();
        for path in &paths {
            names_by_folder.entry(path.parent()).or_default().extend(path.components().last().map(Box::from));
        }
        Self { outermost: paths, names_by_folder }
    }

    /// Whether `path` is one of them, or lies below one.
    pub fn cover(&self, path: &SnapshotPath) -> bool {
        let up_to_it = &self.outermost[..self.outermost.partition_point(|top| top <= path)];
        up_to_it.last().is_some_and(|top| top.contains(path))
    }

    /// The names of those in a folder that they don't cover.
    pub fn names_in(&self, folder: &SnapshotPath) -> impl Iterator<Item = &[u8]> + use<'_> {
        self.names_by_folder.get(folder).into_iter().flatten().map(|name| &**name)
    }
}

/// If each lookup went through all the paths, this would take an hour.
#[test]
fn each_of_many_folders_is_looked_up_among_many_paths() {
    let path = |text: String| SnapshotPath::parse(text.as_bytes()).unwrap();
    let of_user =
        |user| ["db", "mail/new", "mail", "mail-old"].map(|name| path(format!("/home/{user}/{name}")));
    let tops = Tops::new((0..100_000).flat_map(of_user).collect());
    for user in 0..100_000 {
        let at = |rest| path(format!("/home/{user}/{rest}"));
        assert_eq!(
            ["", "db", "mail/old", "mails"].map(|rest| tops.cover(&at(rest))),
            [false, true, true, false]
        );
        assert!(tops.names_in(&at("")).eq([&b"db"[..], b"mail", b"mail-old"]));
    }
    assert_eq!(tops.names_in(&path("/home".into())).count(), 0);
}
