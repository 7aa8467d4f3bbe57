//! Paths inside a snapshot.

use std::fmt;

use cairn_core::{Result, ensure, escape, exact_text};

/// An absolute path without `.`, `..` or empty components. It displays safely on a terminal.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SnapshotPath(Vec<u8>);

impl SnapshotPath {
    pub fn root() -> Self {
        Self(Vec::new())
    }

    /// Takes what a user typed. The leading slash may be left out.
    pub fn parse(text: &[u8]) -> Result<Self> {
        ensure!(!text.is_empty(), Invalid, "the path is empty; write / for the whole snapshot");
        let mut path = Self::root();
        for name in text.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b".")) {
            ensure!(name != b"..", Invalid, "a path in a snapshot can't contain `..`; give it in full");
            path.push(name);
        }
        Ok(path)
    }

    pub fn push(&mut self, name: &[u8]) {
        self.0.push(b'/');
        self.0.extend_from_slice(name);
    }

    pub fn pop(&mut self) {
        self.0.truncate(self.0.iter().rposition(|&byte| byte == b'/').unwrap_or(0));
    }

    pub fn parent(&self) -> Self {
        let mut parent = self.clone();
        parent.pop();
        parent
    }

    /// This path, its parent, and so on up to `/`.
    pub fn upwards(&self) -> impl Iterator<Item = Self> + use<> {
        std::iter::successors(Some(self.clone()), |path| (!path.0.is_empty()).then(|| path.parent()))
    }

    pub fn join(&self, name: &[u8]) -> Self {
        Self([&self.0[..], b"/", name].concat())
    }

    pub fn components(&self) -> impl Iterator<Item = &[u8]> {
        self.0.split(|&byte| byte == b'/').skip(1)
    }

    /// Whether `other` is this path or lies beneath it.
    pub fn contains(&self, other: &Self) -> bool {
        other.0.strip_prefix(&self.0[..]).is_some_and(|rest| matches!(rest, [] | [b'/', ..]))
    }

    /// Where a snapshot with these `links` has this path's files, if it is one of the named symlinks or lies below one.
    pub fn behind(&self, links: &[(Self, Self)]) -> Option<Self> {
        let (named, real) = links.iter().filter(|(named, _)| named.contains(self)).max()?;
        Some(Self([&real.0[..], &self.0[named.0.len()..]].concat()))
    }

    /// For JSON, which escapes controls itself.
    pub fn to_json(&self) -> String {
        format!("/{}", exact_text(self.relative()))
    }

    /// Without the leading slash, so empty for `/`.
    pub fn relative(&self) -> &[u8] {
        self.0.get(1..).unwrap_or_default()
    }
}

/// The order of a walk: a folder's contents come straight after it.
impl Ord for SnapshotPath {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        let (own, other) = (&self.0, &other.0);
        let equal_words = own.as_chunks::<8>().0.iter().zip(other.as_chunks().0).take_while(|(a, b)| a == b);
        let start = 8 * equal_words.count();
        // A slash ends a name, and so comes before any other byte.
        let rank = |&byte: &u8| (byte != b'/', byte);
        own[start..].iter().map(rank).cmp(other[start..].iter().map(rank))
    }
}

impl PartialOrd for SnapshotPath {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for SnapshotPath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "/{}", escape(self.relative()))
    }
}

#[test]
fn paths_are_normalised_and_sort_as_a_walk_meets_them() {
    let parse = |text: &str| SnapshotPath::parse(text.as_bytes());
    assert_eq!(parse("a//./b/").unwrap().to_string(), "/a/b");
    assert_eq!(parse("/").unwrap(), SnapshotPath::root());
    assert!(parse("/a/../b").is_err() && parse("").is_err());
    let [a, a_b, a_dash] = ["/a", "/a/b", "/a-"].map(|text| parse(text).unwrap());
    assert!(a < a_b && a_b < a_dash);
    assert!(a.contains(&a_b) && a.contains(&a) && !a.contains(&a_dash) && SnapshotPath::root().contains(&a));
}

#[test]
fn paths_sort_by_their_names_wherever_they_differ() {
    let ends = ["", "/a", "/a/b", "-", "-/a", "0", "\u{1}", "é", "/aaaaaaaaaaaaaaaaaaaa"];
    let texts = (1..20).flat_map(|len| ends.map(|end| "a".repeat(len) + end)).chain(["/".into()]);
    let paths = Vec::from_iter(texts.map(|text| SnapshotPath::parse(text.as_bytes()).unwrap()));
    for (one, other) in paths.iter().flat_map(|one| paths.iter().map(move |other| (one, other))) {
        assert_eq!(one.cmp(other), one.components().cmp(other.components()), "{one} and {other}");
    }
}
