//! Notices that most files of a named path or of a home have been encrypted, in one backup or over several.
//!
//! The [`tally`] counts what the walk finds changed, and [`noise`] judges what has replaced it. A folder with some such files is
//! under [`Suspicion`], and expiry spares the snapshot from before. Once they outnumber its other files, that is a loss. See
//! `journal/noticing-ransomware.md`.

mod noise;
mod tally;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use cairn_content::totals::{Finder, Nodes, Pairs};
use cairn_core::{SnapshotId, Timestamp};
use cairn_format::{
    chunk::ChunkRef,
    series::{FEW_FILES, Hold, Loss, Totals},
    snapshot::Private,
    surroundings::{Spell, Suspicion},
    tree::Kind,
};

pub use self::{
    noise::looks_encrypted,
    tally::{Heads, Tally},
};
use crate::{Past, Survey, as_path};

const DAY_MS: u64 = 86_400_000;
const WEEK_MS: u64 = 7 * DAY_MS;
/// A spell stops counting once it is this old, and so many backups have followed it. In less than a week, no rotation replaces
/// most of the files that are a week old.
const SPELL_MS: u64 = WEEK_MS - DAY_MS / 2;
const SPELL_BACKUPS: u32 = 5;
/// A record names this many folders under suspicion and with losses, and spares this many snapshots for the former.
const MOST_SUSPICIONS: usize = 128;
const MOST_LOSSES: usize = 64;
const MOST_SPARED: usize = 8;

/// What one backup watches for, and has found.
pub(crate) struct Watch {
    pub tally: Arc<Tally>,
    suspicions: BTreeMap<PathBuf, Vec<Spell>>,
    /// Each folder that has just turned out to be lost, with its first spell, and its hit and its other files.
    lost: Vec<(PathBuf, Spell, [u64; 2])>,
    now: Timestamp,
}

/// What a snapshot's record says of rewrites.
#[derive(Default)]
pub(crate) struct Rewrites {
    pub losses: Vec<Loss>,
    pub suspicions: Vec<Suspicion>,
    pub spared: Vec<SnapshotId>,
}

pub(crate) fn is_rewrite(loss: &Loss) -> bool {
    loss.rewritten_after.is_some()
}

/// The number of files below a folder, or `enough` if there are more. A listing that can't be read has none.
fn count_files(nodes: Nodes, folder: Option<Kind>, enough: u64) -> u64 {
    let (mut open, mut count) = (vec![Pairs::of([None, folder.as_ref()], false)], 0);
    while let Some(listing) = open.last_mut().filter(|_| count < enough) {
        match listing.next(nodes).flatten().and_then(|[_, entry]| entry).map(|entry| entry.kind) {
            Some(Kind::File(_)) => count += 1,
            Some(kind @ Kind::Directory(_)) => open.push(Pairs::of([None, Some(&kind)], false)),
            Some(_) => {}
            None => _ = open.pop(),
        }
    }
    count
}

impl Survey {
    /// Has a backup of files that began at `now` look for rewrites.
    pub fn watch_rewrites(&mut self, accepted: &[PathBuf], now: Timestamp) {
        let Some(before) = &self.before else { return };
        let counts =
            |spell: &&Spell| spell.backups < SPELL_BACKUPS || now.0.saturating_sub(spell.time.0) <= SPELL_MS;
        let open = before.surroundings.suspicions.iter().map(|Suspicion { path, spells }| {
            let spells =
                spells.iter().filter(counts).map(|it| Spell { backups: it.backups.saturating_add(1), ..*it });
            (as_path(path).to_owned(), Vec::from_iter(spells))
        });
        let suspicions = BTreeMap::from_iter(open.filter(|(_, spells)| !spells.is_empty()));
        let since = before.surroundings.watched_since.unwrap_or(before.time);
        let tally = Tally {
            named: self.named.clone(),
            accepted: accepted.iter().cloned().collect(),
            starts: suspicions.iter().map(|(path, spells)| (path.clone(), spells[0].time)).collect(),
            parent_time: before.time,
            skips_young_files: before.time.0.saturating_sub(since.0) >= WEEK_MS,
            seen: Default::default(),
        };
        self.watch = Some(Watch { tally: tally.into(), suspicions, lost: Vec::new(), now });
    }

    /// The walk must show the tally how its tree differs from this root.
    pub fn tally(&self) -> Option<(ChunkRef, Arc<Tally>)> {
        Some((self.before.as_ref()?.details.root, self.watch.as_ref()?.tally.clone()))
    }

    /// Judges what the tally has seen. Call it after [`Self::conclude`], with the same tree.
    pub fn judge_rewrites(&mut self, nodes: Nodes, root: ChunkRef, heads: Heads) {
        let (Some(watch), Some(before)) = (&mut self.watch, &self.before) else { return };
        let known = before.private.contents.losses.iter().filter(|loss| is_rewrite(loss));
        let (known, mut tree) =
            (BTreeSet::from_iter(known.map(|loss| as_path(&loss.path))), Finder::new(root));
        for (path, finding) in watch.tally.findings(heads) {
            let named = path.ancestors().find(|above| self.named.contains(*above));
            let totals =
                named.and_then(|named| self.parts.get(named)).map(|part| part.totals).unwrap_or_default();
            let is_small = totals[0].is_some_and(|had| had.files < FEW_FILES);
            if is_small || finding.hit == 0 && !watch.suspicions.contains_key(&path) {
                continue;
            }
            let spells = watch.suspicions.entry(path.clone()).or_default();
            if finding.hit > 0
                && spells.last().is_none_or(|last| watch.now.0.saturating_sub(last.time.0) > DAY_MS)
            {
                spells.push(Spell { before: before.id, time: before.time, backups: 1, hit: 0, written: 0 });
            }
            let last = spells.last_mut().expect("it was under suspicion, or has just come to be");
            (last.hit, last.written) =
                (last.hit.saturating_add(finding.hit), last.written.saturating_add_signed(finding.written));
            let sum = |of: fn(&Spell) -> u64| spells.iter().map(of).fold(0, u64::saturating_add);
            let (hit, written) = (sum(|spell| spell.hit), sum(|spell| spell.written));
            // A folder that is lost already goes on being counted, so that [`lost_since`] can tell a second attack.
            if finding.hit == 0 || hit <= FEW_FILES / 2 || known.contains(&*path) {
                continue;
            }
            // The count stops once it shows that most files are sound, so it costs no more than the changes did.
            let counted =
                || count_files(nodes, tree.find(nodes, &path).flatten(), written.saturating_add(hit));
            let files = totals[1].filter(|_| named == Some(&path)).map_or_else(counted, |has| has.files);
            let others = files.saturating_sub(written);
            if hit > others && hit + others >= FEW_FILES {
                watch.lost.push((path.clone(), spells[0], [hit, others]));
                watch.suspicions.remove(&path);
            }
        }
    }

    pub(crate) fn has_new_rewrite(&self) -> bool {
        self.watch.as_ref().is_some_and(|watch| !watch.lost.is_empty())
    }

    /// `is_over` tells the earlier losses that are accepted or given up, and `is_accepted` the paths.
    pub(crate) fn rewrites(
        &self,
        is_over: impl Fn(&Loss) -> bool,
        is_accepted: impl Fn(&[u8]) -> bool,
    ) -> Rewrites {
        let earlier = self.before.iter().flat_map(|before: &Past| &before.private.contents.losses);
        let (ended, mut losses): (Vec<_>, Vec<_>) =
            earlier.filter(|it| is_rewrite(it)).cloned().partition(is_over);
        let Some(watch) = &self.watch else { return Rewrites { losses, ..Rewrites::default() } };
        let bytes = |path: &Path| path.as_os_str().as_bytes().to_vec();
        let named_of =
            |path: &[u8]| as_path(path).ancestors().find(|above| self.named.contains(*above)).map(bytes);
        for (path, first, [hit, others]) in watch.lost.iter().filter(|(path, ..)| !is_accepted(&bytes(path)))
        {
            // An operator may have forgotten that very snapshot.
            let listed = self.listed.iter().rfind(|(time, _)| *time <= first.time).or(self.listed.first());
            let (time, snapshot) = listed.copied().unwrap_or((first.time, first.before));
            let path = named_of(&bytes(path)).filter(|_| losses.len() >= MOST_LOSSES).unwrap_or(bytes(path));
            let [has, had] = [*hit, hit + others].map(|files| Totals { files, bytes: 0 });
            let hold = Hold { snapshot, since: watch.now };
            let loss = Loss { path, had, has, unmounted: None, hold, rewritten_after: Some(time) };
            match losses.iter_mut().find(|known| known.path == loss.path) {
                Some(known) if loss.rewritten_after < known.rewritten_after => {
                    (known.hold, known.rewritten_after) = (hold, loss.rewritten_after);
                }
                Some(_) => {}
                None => losses.push(loss),
            }
        }
        // A named path keeps one snapshot, the oldest, so that no customer can fill the store with them.
        losses.sort_by_key(|loss| loss.rewritten_after);
        let mut holds = BTreeMap::new();
        for loss in &mut losses {
            loss.hold = *holds.entry(named_of(&loss.path)).or_insert(loss.hold);
        }
        let is_settled = |path: &Path| {
            is_accepted(&bytes(path)) || ended.iter().any(|loss| as_path(&loss.path).starts_with(path))
        };
        let open = watch.suspicions.iter().filter(|(path, _)| !is_settled(path));
        let mut suspicions = Vec::from_iter(
            open.map(|(path, spells)| Suspicion { path: bytes(path), spells: spells.clone() }),
        );
        suspicions
            .sort_by_key(|it| Reverse(it.spells.iter().map(|spell| spell.hit).fold(0, u64::saturating_add)));
        suspicions.truncate(MOST_SUSPICIONS);
        let mut seen = BTreeSet::new();
        let is_lost = |it: &&Suspicion| losses.iter().any(|loss| loss.path == it.path);
        let firsts = suspicions.iter().filter(|it| !is_lost(it)).map(|it| it.spells[0].before);
        let spared = firsts.filter(|&id| seen.insert(id)).take(MOST_SPARED).collect();
        Rewrites { losses, suspicions, spared }
    }
}
