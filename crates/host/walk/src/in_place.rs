//! Compares a stored leaf with its files where it lies. Nearly every leaf is unchanged, and is then neither taken apart nor
//! built again. See `journal/leaves-in-place.md`.

use cairn_format::{
    chunk::Chunk,
    keys::HostKeys,
    tree::{DirectoryBuilder, Entry, Kind},
};

use super::{
    listing::Name,
    looks::Look,
    names::Hint,
    old::WholeLeaf,
    sight::{self, Sight, Site},
    worker::Worker,
};

/// A leaf whose entries stand, except for those in doubt. Those are examined like any other name.
pub struct Compared {
    leaf: Box<WholeLeaf>,
    /// Their numbers in the leaf, in order.
    doubted: Vec<usize>,
}

impl Compared {
    /// Gives the builder the leaf if the `examined` entries are as they were. Otherwise returns the entries to push. They may
    /// have gained large xattrs, so they are taken one at a time.
    pub fn settle<E: Iterator<Item = Entry>>(
        self,
        examined: E,
        (builder, keys, nodes): (&mut DirectoryBuilder, &HostKeys, &mut Vec<Chunk>),
    ) -> Option<impl Iterator<Item = Entry> + use<E>> {
        let (WholeLeaf { entries, old }, mut doubted, mut examined) =
            (*self.leaf, self.doubted, examined.peekable());
        doubted.retain(|&number| examined.next_if_eq(&entries[number]).is_none());
        if doubted.is_empty() {
            builder.keep(keys, old, entries, nodes);
            return None;
        }
        builder.follow(old);
        Some(entries.into_iter().enumerate().filter_map(
            move |(number, old)| match doubted.contains(&number) {
                true => examined.next_if(|new| new.name == old.name),
                false => Some(old),
            },
        ))
    }
}

impl<'a> Worker<'_, 'a> {
    /// Also returns the names that are in doubt.
    pub fn compare(
        &self,
        site: &Site<'_, 'a>,
        leaf: Box<WholeLeaf>,
        hints: &[Hint],
    ) -> (Compared, Vec<Name>) {
        self.read_inodes_ahead(site, hints.iter().copied());
        let (mut doubted, mut names, mut files, mut bytes) = (Vec::new(), Vec::new(), 0, 0);
        for (number, old) in leaf.entries.iter().enumerate() {
            let hint = hints.get(number).copied().unwrap_or(Hint::NONE);
            if self.keeps(site, old, hint) {
                continue;
            }
            let hint = site.hint_for(old, hint);
            if !self.stands(site, old, hint) {
                doubted.push(number);
                names.push(Name { name: old.name.clone(), hint, old: Some(old.clone()), similar: None });
            } else if let Kind::File(content) = &old.kind {
                (files, bytes) = (files + 1, bytes + content.size());
            }
        }
        if self.moves.look == Look::First {
            self.stages.report.count(files, bytes);
        }
        (Compared { leaf, doubted }, names)
    }

    /// A guided look wants too few of an inode's neighbours for that.
    pub fn read_inodes_ahead(&self, site: &Site, hints: impl Iterator<Item = Hint>) {
        if site.guided.is_none() {
            self.read_ahead.before_examining(site.folder.status.device, hints.map(|hint| hint.inode));
        }
    }

    /// Whether the guide lets this look keep the entry without a call.
    pub fn keeps(&self, site: &Site, old: &Entry, hint: Hint) -> bool {
        let (moves, is_folder) = (self.moves, matches!(old.kind, Kind::Directory(_)));
        // Only a round is told of the changes to entries that have no stamps yet.
        let stamp = if moves.look == Look::Round { moves.stamp_of(site.folder, old) } else { old.stamp };
        site.keeps(self.stages, old, stamp, hint)
            && match moves.look {
                Look::First | Look::Round => true,
                Look::Finish => !moves.leads_to_successor(site.folder, &old.name),
                // A quick look has the guide of the last sweep.
                Look::Sweep | Look::Quick | Look::Recheck => {
                    !is_folder || !moves.has_seen_change_in(site.folder, &old.name)
                }
            }
    }

    /// Whether examining this name would only give its entry again. A later look asks only in folders that it hasn't listed.
    fn stands(&self, site: &Site<'_, 'a>, old: &Entry, hint: Hint) -> bool {
        let see = || self.see(site, &old.name, hint);
        match (&old.kind, self.moves.look) {
            (Kind::Directory(_), _) | (_, Look::Round) => false,
            (_, Look::Sweep | Look::Quick) => true,
            (_, Look::Finish) => {
                !self.moves.leads_to_successor(site.folder, &old.name)
                    && self.moves.links.later_than(site.folder, old).is_none()
            }
            // A name that is in doubt is seen twice, which a server is spared.
            _ if site.folder.ground().has_foreign_clock() => false,
            (Kind::File(_), Look::Recheck) => {
                matches!(see(), Sight::Seen(seen) if (seen.status.size, seen.status.mtime()) == (old.size(), old.mtime))
            }
            (_, Look::Recheck) => true,
            (_, Look::First) => {
                old.stamp.is_some()
                    && matches!(&see(), Sight::Seen(seen) if seen.status.has_owner_mode_and_links_of(old)
                        && !self.stages.reader.is_to_be_checked(&seen.status)
                        && sight::is_unchanged(self.stages, site, &old.name, seen, Some(old)))
            }
        }
    }
}
