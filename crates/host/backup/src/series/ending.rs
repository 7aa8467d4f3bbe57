//! What a snapshot's record says of its job, and of what it lacks.

use cairn_core::{WriterId, escape};
use cairn_format::{
    keys::HostKeys,
    snapshot::{Details, Private, Public, seal_note},
};

use super::{Emptied, Job};

/// A record has room for this many bytes of emptied paths.
const EMPTIED_BYTES: usize = 16 << 10;

impl Job {
    /// `flaws` names the first of the flawed files.
    pub fn additions(
        &self,
        keys: &HostKeys,
        writer: WriterId,
        details: &Details,
        emptied: &[Emptied],
        flaws: &str,
    ) -> (Public, Private) {
        let mut reasons = Vec::new();
        if let Some(first) = emptied.first() {
            let more =
                if emptied.len() > 1 { format!(" ({} such paths)", emptied.len()) } else { String::new() };
            reasons.push(format!("{first}{more}"));
        }
        if details.flawed_files > 0 {
            reasons.push(format!("{} flawed files: {flaws}", details.flawed_files));
        }
        let public = Public {
            is_flawed: details.flawed_files > 0,
            emptied_paths: emptied.len() as u32,
            reason: if reasons.is_empty() {
                Default::default()
            } else {
                seal_note(keys, writer.0, &reasons.join("; "))
            },
            // The session fills this in.
            ..Public::default()
        };
        let emptied = first_that_fit(emptied.iter().map(|emptied| emptied.path.clone()), EMPTIED_BYTES);
        (public, Private { mounts: self.mounts(), emptied, ..self.private(keys) })
    }
}

pub(super) fn first_that_fit(paths: impl IntoIterator<Item = Vec<u8>>, room: usize) -> Vec<Vec<u8>> {
    let mut used = 0;
    let fits = |path: &Vec<u8>| {
        used += path.len() + 2;
        used <= room
    };
    paths.into_iter().take_while(fits).collect()
}

impl std::fmt::Display for Emptied {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let problem = if self.is_unmounted { "is no longer mounted" } else { "has lost all its data" };
        write!(f, "{} {problem}", escape(&self.path))
    }
}
