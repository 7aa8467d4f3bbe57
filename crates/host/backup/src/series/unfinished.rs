//! A first backup may take many nights, while its paths drift as a wildcard's do. No snapshot ties those attempts together,
//! so the host notes the last in its cache. They are then one series, whose uploads collection spares together.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Read, Seek, Write},
    path::{Path, PathBuf},
};

use cairn_core::{SourceId, Timestamp, envelope::Envelope};
use cairn_env::OsDisk;
use cairn_format::keys::HostKeys;
use cairn_sys::Lockable;
use serde::{Deserialize, Serialize};

use super::{Job, Series, choice::is_gone_here, hash};
use crate::store::cache;

const NOTE: Envelope = Envelope { name: "note of a first backup", magic: *b"CRN1", version: 1 };

#[derive(Serialize, Deserialize)]
struct Attempt {
    source: SourceId,
    paths: Vec<Vec<u8>>,
    time: Timestamp,
}

impl Series {
    /// If it has no snapshot yet, it becomes the series of this job's last attempt. Without a cache it stays as it is.
    pub fn carry_on(&mut self, keys: &HostKeys, job: &Job, cache_dir: &Path) {
        if !self.has_snapshots() && !job.is_stream && !job.is_import {
            let noted = self.exchange_note(keys, job, &cache::folder_in(cache_dir));
            noted.unwrap_or_else(|error| tracing::debug!(%error, "the first backup isn't noted"));
        }
    }

    fn exchange_note(&mut self, keys: &HostKeys, job: &Job, folder: &Path) -> io::Result<()> {
        OsDisk::at(folder)?;
        let note = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(job.note(keys, folder))?;
        let note = Lockable::from(note);
        let mut file = &*note;
        // Two jobs that begin at once mustn't both take one series.
        file.try_lock()?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let is_own = |last: &Attempt| {
            // If its list couldn't be read, it had only the paths of the command line.
            let lacked_its_list = job.lists(keys).is_some()
                && BTreeSet::from_iter(&last.paths).is_subset(&BTreeSet::from_iter(&job.paths));
            !self.taken.contains(&last.source)
                && (lacked_its_list || job.has_drifted_from((&last.paths, last.time), &is_gone_here()))
        };
        self.source = NOTE.decode(&bytes).ok().filter(is_own).map_or(self.source, |last| last.source);
        file.rewind().and(file.set_len(0))?;
        file.write_all(&NOTE.encode(&Attempt {
            source: self.source,
            paths: job.paths.clone(),
            time: job.time,
        }))
    }

    /// Call once it has a snapshot.
    pub(crate) fn drop_note(&self, keys: &HostKeys, job: &Job, folder: &Path) {
        let path = job.note(keys, folder);
        let last = fs::read(&path).ok().and_then(|bytes| NOTE.decode::<Attempt>(&bytes).ok());
        if last.is_some_and(|last| last.source == self.source) {
            fs::remove_file(path).ok();
        }
    }
}

impl Job {
    fn note(&self, keys: &HostKeys, folder: &Path) -> PathBuf {
        let job = (&self.machine, &self.name, self.recipe(keys), self.lists(keys));
        folder.join(format!("first-{:016x}", hash(keys, "first backup", &job)))
    }
}
