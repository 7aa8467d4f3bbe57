//! What a snapshot lacks of a customer's files, in words that name nobody else's.

use std::collections::HashMap;

use cairn_core::{ErrorKind, Result, escape};
use cairn_format::snapshot::{Details, Private};
use cairn_ledger::Snapshot;
use cairn_snapshot::read::{SnapshotPath, Tree};

use super::rights;
use crate::accounts::Owner;

pub struct Lacks {
    /// The paths that were saved with all that is below them.
    covered: Vec<SnapshotPath>,
    gaps: Vec<SnapshotPath>,
    flaws: Vec<(SnapshotPath, String)>,
    losses: Vec<SnapshotPath>,
    has_unnamed_flaws: bool,
}

fn parse<'a>(paths: impl Iterator<Item = &'a Vec<u8>>) -> Vec<SnapshotPath> {
    paths.filter_map(|path| SnapshotPath::parse(path).ok()).collect()
}

fn touch(one: &SnapshotPath, other: &SnapshotPath) -> bool {
    one.contains(other) || other.contains(one)
}

impl Lacks {
    pub fn of(snapshot: &Snapshot, tree: &Tree) -> Result<Self> {
        let (details, private) = snapshot.record.open_all(&tree.keys)?;
        Ok(Self::new(&details, private.unwrap_or_default()))
    }

    pub fn new(details: &Details, Private { contents, surroundings, .. }: Private) -> Self {
        let surroundings = surroundings.unwrap_or_default();
        let mut covered = parse(details.paths.iter().chain(surroundings.links.iter().map(|link| &link.real)));
        covered.extend(covered.is_empty().then(SnapshotPath::root));
        let flaws = contents.flaws.iter();
        Self {
            covered,
            gaps: parse(surroundings.coverage.unwrap_or_default().gaps.iter()),
            flaws: flaws
                .filter_map(|it| Some((SnapshotPath::parse(&it.path).ok()?, escape(&it.problem))))
                .collect(),
            losses: parse(contents.losses.iter().map(|loss| &loss.path)),
            has_unnamed_flaws: details.flawed_files > contents.flaws.len() as u64,
        }
    }

    /// Whether the backup set out to save all of it.
    fn covers(&self, path: &SnapshotPath) -> bool {
        let nearest = self.covered.iter().filter(|named| named.contains(path)).max();
        let is_between =
            |named: &SnapshotPath, gap| named != gap && named.contains(gap) && gap.contains(path);
        nearest.is_some_and(|named| !self.gaps.iter().any(|gap| is_between(named, gap)))
    }

    pub fn has_any_of(&self, folder: &SnapshotPath) -> bool {
        self.covers(folder) || self.covered.iter().any(|named| folder.contains(named))
    }

    /// What the backup was told to leave out within the folder, such as a cache, doesn't count.
    pub fn is_incomplete(&self, folder: &SnapshotPath) -> bool {
        let mut lacking = self.flaws.iter().map(|(path, _)| path).chain(&self.losses);
        self.has_unnamed_flaws || !self.covers(folder) || lacking.any(|path| touch(path, folder))
    }

    /// All that is lacking at or below `asked`, but for what lies in folders that the owner couldn't list.
    pub async fn within(&self, owner: &Owner, tree: &Tree, asked: &SnapshotPath) -> Result<Vec<String>> {
        let mut all = Vec::new();
        if !self.covers(asked) {
            all.push((asked, "this backup has only a part of it, or nothing; choose another".to_owned()));
        }
        if self.has_unnamed_flaws {
            all.push((
                asked,
                "files may be missing, as the backup failed to read more than it could name".into(),
            ));
        }
        for loss in self.losses.iter().filter(|loss| touch(loss, asked)) {
            let words =
                format!("files may be missing, as this backup has far less of {loss} than an earlier one");
            all.push((loss.max(asked), words));
        }
        let flaws = self.flaws.iter().filter(|(path, _)| touch(path, asked));
        all.extend(
            flaws.map(|(path, problem)| (path.max(asked), format!("when it was backed up, {problem}"))),
        );
        let gaps = self.gaps.iter().filter(|&gap| asked.contains(gap) && asked != gap);
        all.extend(gaps.map(|gap| (gap, "the backup left it out".into())));

        let (mut verdicts, mut told) = (HashMap::new(), Vec::new());
        'lacks: for (path, words) in all {
            let mut folder = asked.clone();
            for name in path.components().skip(asked.components().count()) {
                if !verdicts.contains_key(&folder) {
                    let is_open = match rights::reach(owner, tree, &folder).await {
                        Err(error) if error.is(ErrorKind::Denied) || error.is(ErrorKind::Corrupt) => false,
                        Err(error) if error.is(ErrorKind::NotFound) => true,
                        reached => reached.map(|_| true)?,
                    };
                    verdicts.insert(folder.clone(), is_open);
                }
                if !verdicts[&folder] {
                    continue 'lacks;
                }
                folder.push(name);
            }
            told.push(format!("{path}: {words}"));
        }
        Ok(told)
    }
}
