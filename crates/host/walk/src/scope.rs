//! Which names belong in the snapshot.

use std::{
    os::{fd::BorrowedFd, unix::ffi::OsStrExt},
    path::{Path, PathBuf},
};

use rustix::fs::OFlags;

use super::names::Page;
use crate::{coverage::Met, following::Guidance};
use cairn_source::{
    filter::Filter,
    mounts::{Mount, Mounts},
    selection::Selection,
};

pub struct Scope<'a> {
    pub selection: &'a Selection,
    pub filter: &'a Filter,
    pub mounts: &'a Mounts,
    pub met: &'a Met,
    /// The identity and the name of the cache's folder, which changes during every backup and holds keys.
    pub own_cache: Option<((u64, u64), Vec<u8>)>,
    /// Without it, every file is looked at.
    pub guidance: Option<&'a Guidance>,
    /// A hash of all that decides which names are saved. `None` if the mounts among them aren't known.
    pub settings: Option<u64>,
    /// Every path at which the snapshot may have a mount of this machine.
    pub mount_points: Vec<PathBuf>,
}

/// Where a name stands to the paths asked for.
#[derive(Clone, Copy)]
pub struct Standing<'a> {
    /// Set if it is one of them, or on the way to one.
    pub selection: Option<&'a Selection>,
    /// The same in [`Selection::inner`].
    inner: Option<&'a Selection>,
    /// Whether it is wanted for itself, with all that is below it.
    pub is_wanted: bool,
    /// Whether the folder above it is one of the paths.
    pub is_in_named: bool,
    pub follows_symlink: bool,
}

impl<'a> Standing<'a> {
    pub fn is_named(self) -> bool {
        self.selection.is_some_and(|selection| selection.named)
    }

    /// Whether it is a named path or a stand-in, or lies on the way to one.
    pub fn is_asked_for(self) -> bool {
        self.selection.is_some() || self.inner.is_some()
    }

    pub fn child(self, name: &[u8]) -> Self {
        let selection = self.selection.and_then(|selection| selection.children.get(name));
        let is_wanted = self.is_wanted || selection.is_none_or(|selection| selection.named);
        let follows_symlink =
            selection.is_some_and(|it| !self.is_wanted && !it.is_saved_as_link || it.stand_in.is_some());
        let inner = self.inner.and_then(|inner| inner.children.get(name));
        Self { selection, inner, is_wanted, is_in_named: self.is_named(), follows_symlink }
    }

    pub fn stand_in(self) -> Option<&'a Path> {
        let stand_in = [self.selection, self.inner].into_iter().find_map(|node| node?.stand_in.as_ref());
        Some(&stand_in?.folder)
    }

    /// What is mounted here on this machine, if the folder above is a snapshot and can't show it.
    pub fn hidden_mount(self) -> Option<Mount> {
        self.inner?.stand_in.as_ref()?.mount.clone()
    }

    /// Whether the folders that really are above it may be others than its path says.
    pub fn may_be_detour(self) -> bool {
        let stand_in = self.selection.and_then(|selection| selection.stand_in.as_ref());
        stand_in.map_or(self.follows_symlink, |stand_in| stand_in.is_detour)
    }

    /// What leads to it from the folder in which it is called `name`.
    pub fn location<'n>(self, name: &'n [u8]) -> &'n [u8]
    where
        'a: 'n,
    {
        self.stand_in().map_or(name, |folder| folder.as_os_str().as_bytes())
    }

    pub fn folder_flags(self) -> OFlags {
        // A directory on the way to a path need only be searchable.
        let access = if self.is_wanted { OFlags::RDONLY } else { OFlags::PATH };
        if self.follows_symlink { access } else { access | OFlags::NOFOLLOW }
    }

    /// What is left of a name that a filter rejects: only the way to named paths.
    pub fn excluded(self) -> Self {
        Self { is_wanted: self.is_named(), ..self }
    }
}

impl<'a> Scope<'a> {
    pub(super) fn root(&self) -> Standing<'a> {
        Standing {
            selection: Some(self.selection),
            inner: self.selection.inner.as_deref(),
            is_wanted: self.selection.named,
            is_in_named: false,
            follows_symlink: true,
        }
    }

    /// None counts in a folder that was named.
    pub(super) fn marker_in(&self, directory: BorrowedFd, standing: Standing) -> Option<&[u8]> {
        (standing.is_wanted && !standing.is_named()).then(|| self.filter.marker_in(directory)).flatten()
    }

    /// The only names to look at in a directory that was just opened, or `None` for all that it has.
    pub(super) fn chosen_names(&self, directory: BorrowedFd, standing: Standing) -> Option<Page> {
        let marker = self.marker_in(directory, standing);
        if standing.is_wanted && marker.is_none() {
            return None;
        }
        let on_the_way = standing.selection.iter().flat_map(|selection| selection.children.keys());
        let mut names: Vec<&[u8]> = on_the_way.map(Vec::as_slice).collect();
        names.extend(marker);
        names.sort();
        names.dedup();
        Some(Page::of(names.into_iter()))
    }
}
