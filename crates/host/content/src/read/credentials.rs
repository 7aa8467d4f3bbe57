//! Keeps the cluster's credentials out of a snapshot. A file that is read shows its start before any of it is stored. One that is
//! unchanged is looked at if the parent may have credentials, and whenever its spot check is due.

use std::{
    fs::File,
    io::{self, Read},
    os::fd::OwnedFd,
};

use cairn_source::{
    credentials::{ClusterCredentials, IsCredential, may_begin_with},
    inspect::Status,
};

use super::{content::Span, reader::Reader};
use crate::cut;
use cairn_source::page_cache::Medium;

/// A file up to this size is judged by the one call that reads it anyway.
const START_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(super) struct Screen {
    credentials: ClusterCredentials,
    parent_may_have_some: bool,
}

impl Reader<'_> {
    pub fn keep_out(&self, credentials: ClusterCredentials, parent_may_have_some: bool) {
        let parent_may_have_some = parent_may_have_some && credentials.are_known();
        self.screen.get_or_init(|| Screen { credentials, parent_may_have_some });
    }

    /// Whether this pass must visit the unchanged files too.
    pub fn parent_may_have_credentials(&self) -> bool {
        self.screen.get().is_some_and(|screen| screen.parent_may_have_some)
    }

    /// For a file that is unchanged since the parent. One that can't be opened is left to the spot check.
    pub fn finds_credential(
        &self,
        name: &[u8],
        status: &Status,
        open: impl FnOnce() -> io::Result<OwnedFd>,
    ) -> bool {
        let Some(Screen { credentials, parent_may_have_some }) = self.screen.get() else { return false };
        let is_due = || {
            *parent_may_have_some
                && credentials.is_likely_one(name, status)
                && !self.trust.spot_check.is_out_of_time()
                || self.stripes(status).is_due_at(0)
        };
        let read = |file| credentials.include_file(self.pace.of(File::from(file)));
        credentials.may_include(status) && is_due() && open().and_then(read).unwrap_or(false)
    }

    /// Takes the first of a file's `bytes`, and fails with [`IsCredential`] if it is one.
    pub(super) fn screen_start(
        &self,
        file: &Medium,
        status: &Status,
        bytes: &mut dyn Read,
    ) -> io::Result<Vec<u8>> {
        let credentials = self.screen.get().map(|screen| &screen.credentials);
        let Some(credentials) = credentials.filter(|it| it.may_include(status)) else {
            return Ok(Vec::new());
        };
        let mut start = vec![0; status.size.min(START_BYTES) as usize];
        let len = cut::fill(bytes, &mut start)?;
        start.truncate(len);
        let is_one = match status.size <= START_BYTES {
            true => credentials.include(&start),
            false => may_begin_with(&start) && credentials.include_file(Span::of(file, 0..status.size))?,
        };
        if is_one { Err(io::Error::other(IsCredential)) } else { Ok(start) }
    }
}
