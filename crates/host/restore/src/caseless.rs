//! What `--delete` must spare where the target ignores case or how accents are encoded, and so may list a name in another spelling than a pattern
//! or the snapshot has.

use std::{
    collections::{BTreeSet, HashSet},
    os::fd::BorrowedFd,
    sync::Arc,
};

use cairn_core::Result;
use cairn_snapshot::read::SnapshotPath;
use cairn_source::patterns::{normal_forms, without_case};
use rustix::{
    fs::{AtFlags, statat},
    io::Errno,
};

use super::{
    selection::{Position, Selection},
    unsaved::Unsaved,
};

/// Follows a walk.
pub struct Caseless {
    in_restore: Position,
    in_backup: Position,
    /// The same two without the patterns that begin with `!`, for names whose true spelling isn't known.
    strict: [Position; 2],
    unsaved: HashSet<SnapshotPath>,
}

impl Caseless {
    pub fn new(restored: &Selection, backed_up: &Selection, unsaved: &Unsaved) -> Result<Self> {
        let position = |selection: &Selection, heeds_exceptions| -> Result<_> {
            let links = selection.links.iter().map(|(named, real)| (folded(named), folded(real)));
            let selection = Selection {
                parted: Default::default(),
                renamed: Default::default(),
                prefix: folded(&selection.prefix),
                chosen: selection.chosen.iter().map(folded).collect(),
                excluded: selection
                    .excluded
                    .as_ref()
                    .map(|it| it.without_case(heeds_exceptions))
                    .transpose()?,
                links: links.collect(),
                twins_of_excluded: selection.twins_of_excluded.iter().map(folded).collect(),
                refused: Default::default(),
                owners: Default::default(),
            };
            Ok(Position::at(Arc::new(selection), &folded(&restored.prefix)))
        };
        let unsaved =
            unsaved.gaps.iter().chain(&unsaved.paths).chain(&unsaved.new_places).map(folded).collect();
        let strict = [position(restored, false)?, position(backed_up, false)?];
        Ok(Self {
            in_restore: position(restored, true)?,
            in_backup: position(backed_up, true)?,
            strict,
            unsaved,
        })
    }

    pub fn enter(&mut self, name: &[u8]) {
        let name = without_case(name);
        self.positions().for_each(|position| position.enter(name.as_bytes()));
    }

    pub fn leave(&mut self) {
        self.positions().for_each(Position::leave);
    }

    fn positions(&mut self) -> impl Iterator<Item = &mut Position> {
        [&mut self.in_restore, &mut self.in_backup].into_iter().chain(&mut self.strict)
    }

    /// Whether the restore does, in any spelling.
    pub fn excludes(&self, name: &[u8], is_folder: bool) -> bool {
        self.in_restore.excludes(without_case(name).as_bytes(), is_folder)
    }

    /// Whether the restore excludes this name, or the backup left it out, in any spelling.
    pub fn spares(&self, name: &[u8], is_folder: bool) -> bool {
        let name = without_case(name).into_bytes();
        self.in_restore.excludes(&name, is_folder)
            || self.in_backup.excludes(&name, is_folder)
            || self.strict.iter().any(|position| position.has_pattern_for(&name, is_folder))
            || self.unsaved.contains(&self.in_restore.folder.join(&name))
    }
}

fn folded(path: &SnapshotPath) -> SnapshotPath {
    let mut folded = SnapshotPath::root();
    path.components().for_each(|name| folded.push(without_case(name).as_bytes()));
    folded
}

/// No call says so, so it asks for a name in a spelling that isn't `listed`. A folder's is listed with a slash at its end.
pub fn ignores_case(folder: BorrowedFd, listed: &BTreeSet<Vec<u8>>) -> bool {
    let look_up = |name: &[u8]| statat(folder, name, AtFlags::SYMLINK_NOFOLLOW).map(drop);
    let is_listed = |name: &[u8]| listed.contains(name) || listed.contains(&[name, b"/"].concat());
    let is_absent = |name: &[u8]| {
        matches!(look_up(name), Err(Errno::NOENT | Errno::NAMETOOLONG | Errno::INVAL | Errno::ILSEQ))
    };
    let tell = |name: &[u8]| {
        // File systems differ in which other letters have a case.
        let is_plain = name.iter().any(u8::is_ascii_alphabetic);
        let spellings = match str::from_utf8(name) {
            Ok(name) if !is_plain => [name.to_uppercase(), name.to_lowercase()].map(String::into_bytes),
            _ => [name.to_ascii_uppercase(), name.to_ascii_lowercase()],
        };
        let other = spellings.into_iter().find(|other| other != name)?;
        if is_listed(&other) {
            return is_plain.then_some(false);
        }
        if is_absent(&other) { (is_plain && look_up(name).is_ok()).then_some(false) } else { Some(true) }
    };
    let opens_in_other_form = |name: &[u8]| {
        let forms = str::from_utf8(name).ok().filter(|name| !name.is_ascii()).map(normal_forms);
        forms.iter().flatten().any(|form| !is_listed(form.as_bytes()) && !is_absent(form.as_bytes()))
    };
    let names = || listed.iter().map(|name| name.strip_suffix(b"/").unwrap_or(name));
    names().find_map(tell).unwrap_or(false) || names().any(opens_in_other_form)
}

#[test]
fn both_encodings_of_an_accent_are_one_spelling() {
    let [composed, decomposed] =
        ["/Vertr\u{e4}ge", "/Vertra\u{308}ge"].map(|path| SnapshotPath::parse(path.as_bytes()).unwrap());
    assert!(folded(&composed) == folded(&decomposed));
}
