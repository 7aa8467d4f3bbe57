//! A file that gets its real name only once all its bytes are there.

use std::{
    fs::File,
    io,
    os::fd::{AsFd, OwnedFd},
};

use cairn_core::{Error, ErrorKind, Result, error, escape};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode};

use super::{
    attributes::{Made, Restorer},
    filling::Filling,
    plan::Destination,
    target::Folder,
};

/// Leaves room for a suffix within the 255 bytes that a name may have.
const KEPT_NAME_BYTES: usize = 200;

pub struct Draft {
    pub destination: Destination,
    /// Its batches queue for memory one at a time, so long files take turns and several are written at once.
    pub turnstile: tokio::sync::Mutex<()>,
    /// The kernel lets one thread at a time write to a file, and has the others spin. Here they sleep.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    file: Option<Unnamed>,
    covered_bytes: u64,
    has_bytes: bool,
    /// Why the first of the missing bytes couldn't be read, and how many are missing.
    damage: Option<(Error, u64)>,
    failure: Option<Error>,
}

/// A draft whose every stretch has arrived. Only one thread gets it: a second would publish an empty file.
pub struct Covered(State);

/// A file under a draft's name, which goes when this does.
struct Unnamed {
    file: File,
    folder: OwnedFd,
    name: Option<Vec<u8>>,
}

impl Drop for Unnamed {
    fn drop(&mut self) {
        if let Some(name) = &self.name {
            let _ = rustix::fs::unlinkat(&self.folder, &name[..], AtFlags::empty());
        }
    }
}

impl State {
    fn open(&mut self, folder: &Folder) -> io::Result<&mut Unnamed> {
        match &mut self.file {
            Some(file) => Ok(file),
            unopened => {
                let (name, kept_open) = (folder.draft_name(), folder.as_fd().try_clone_to_owned()?);
                let file = folder.create(&name, Mode::RUSR | Mode::WUSR)?;
                Ok(unopened.insert(Unnamed { file, folder: kept_open, name: Some(name) }))
            }
        }
    }
}

impl Draft {
    pub fn new(destination: Destination) -> Self {
        Self { destination, turnstile: ().into(), state: Mutex::default() }
    }

    /// Hands the draft over if that was the last stretch to arrive. Any failure but a full target is kept for
    /// [`Draft::finish`].
    pub fn write(&self, folder: Result<&Folder>, filling: Filling) -> Result<Option<Covered>> {
        let mut state = self.state.lock();
        if state.failure.is_none() {
            match folder.and_then(|folder| Ok(filling.write_to(&state.open(folder)?.file)?)) {
                Err(error) if error.is(ErrorKind::Full) => return Err(error),
                written => state.failure = written.err(),
            }
        }
        state.has_bytes |= filling.data_bytes() > 0;
        if let Some((error, bytes)) = filling.damage {
            state.damage.get_or_insert((error, 0)).1 += bytes;
        }
        state.covered_bytes += filling.len;
        let is_covered = state.covered_bytes == self.destination.entry.size();
        Ok(is_covered.then(|| Covered(std::mem::take(&mut *state))))
    }

    /// A damaged file is kept under a name that says so.
    pub fn finish(&self, Covered(mut state): Covered, folder: &Folder, restorer: &Restorer) -> Result<()> {
        let entry = &self.destination.entry;
        let damage = state.damage.take();
        match (state.failure.take(), &damage) {
            (Some(failure), _) => return Err(failure),
            (None, Some((cause, _))) if !state.has_bytes => {
                return Err(error!(Corrupt, "not restored: {cause}"));
            }
            _ => {}
        }
        let unnamed = state.open(folder)?;
        unnamed.file.set_len(entry.size())?;
        let draft = unnamed.name.take().expect("a draft is finished once");
        if let Some((cause, missing_bytes)) = damage {
            let stem = &entry.name[..entry.name.len().min(KEPT_NAME_BYTES)];
            let name = [stem, folder.unique_name(".damaged").as_slice()].concat();
            folder.publish(&draft, &name)?;
            let name = escape(&name);
            return Err(error!(
                Corrupt,
                "{missing_bytes} bytes are missing, and the rest is saved as {name}: {cause}"
            ));
        }
        let adorned = restorer.adorn_new(Made::Open(unnamed.file.as_fd()), entry, folder);
        folder.publish(&draft, &entry.name)?;
        self.destination.note_restored();
        Ok(adorned?)
    }
}
