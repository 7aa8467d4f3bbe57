//! What the sections of one file or stream share while they are cut.

use std::ops::Range;

use cairn_format::tree::{Content, Extent, FileBuilder};

use super::{cutter::Cutter, digest::FileDigest, patches::FilePatches, section::Section, sharing::Privacy};
use crate::store::Outbox;

pub struct FileCut<'a> {
    cutter: &'a Cutter<'a>,
    old: Option<Extent>,
    privacy: Privacy,
    patches: FilePatches,
    digest: Option<FileDigest>,
}

impl<'a> FileCut<'a> {
    /// `old` is what the file most likely resembles in the parent snapshot.
    pub fn new(cutter: &'a Cutter<'a>, old: Option<Extent>, privacy: Privacy) -> Self {
        Self { cutter, old, privacy, patches: FilePatches::new(cutter, old, privacy), digest: None }
    }

    /// Makes [`Self::digest`] known, if the file has other names.
    pub fn with_other_names(self, has_other_names: bool) -> Self {
        Self { digest: has_other_names.then(FileDigest::default), ..self }
    }

    /// Of the sections that have been finished.
    pub fn digest(&self) -> Option<[u8; 16]> {
        self.digest.as_ref().map(FileDigest::finish)
    }

    pub fn section<'s>(&'s self, outbox: &'s mut Outbox<'a>, range: &Range<u64>) -> Section<'s, 'a> {
        let digest = self.digest.as_ref();
        Section::new(self.cutter, outbox, self.old, range, self.privacy, &self.patches, digest)
    }

    /// Joins the file's sections, which must come in order.
    pub fn finish(&self, outbox: &mut Outbox, sections: impl IntoIterator<Item = Extent>) -> Content {
        let (mut builder, mut nodes) = (FileBuilder::default(), Vec::new());
        sections.into_iter().for_each(|section| builder.push(&self.cutter.keys, section, &mut nodes));
        let content = builder.finish(&self.cutter.keys, &mut nodes).into();
        outbox.push_nodes(nodes, |_| false);
        self.patches.finish(self.cutter, &content);
        content
    }
}
