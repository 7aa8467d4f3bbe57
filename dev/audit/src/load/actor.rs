//! The commands that hosts and the keeper share, each run and recorded.

use std::{
    fmt::Debug,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{
    Deserialize,
    de::{DeserializeOwned, IgnoredAny},
};
use tempfile::TempDir;

use super::{Places, image};
use crate::{
    check::Claim,
    command::Running,
    manifest::{Keys, Manifest},
    record::{Ending, Event, Recorder, Saved, Snapshot, Status},
};

/// What a snapshot of a stream calls its one file.
pub const STREAM_NAME: &str = "stream";
/// Where a snapshot of a guest has its disk.
pub const DISK_PATH: &str = "guest/disk.raw";
/// The variable that says where backups and `cairn watch-writes` meet.
pub const WRITES_SOCKET: &str = "CAIRN_WRITES_SOCKET";
/// The codes of the errors by which the cluster says no.
const REFUSALS: [&str; 5] = ["denied", "held", "over_quota", "revoked", "no_such_snapshot"];

pub struct Actor {
    pub host: String,
    pub recorder: Recorder,
    pub work: PathBuf,
    places: Places,
    pub credential: PathBuf,
    /// If present, everything but backups runs under this credential.
    admin: Option<PathBuf>,
    pub keys: Keys,
    /// Held from a listing's start until it is noted. The check takes a backup that was noted before a listing for one
    /// that ended before it began, and the keeper lists while its backups run.
    listing: Mutex<()>,
}

pub struct Backup {
    pub running: Running,
    pub tag: String,
    _empty_cache: Option<TempDir>,
}

#[derive(Deserialize)]
struct RestoreReport {
    failed: u64,
}

impl Actor {
    pub fn new(places: &Places, credential: &Path, admin: Option<&Path>) -> Result<Self> {
        Self::recording_in(None, places, credential, admin)
    }

    /// To open a record notes a restart in it, so the host's own is opened only if no other is named.
    fn recording_in(
        record: Option<&str>,
        places: &Places,
        credential: &Path,
        admin: Option<&Path>,
    ) -> Result<Self> {
        let (host, keys) =
            read_credential(credential).with_context(|| format!("{credential:?} is no host's credential"))?;
        let work = std::path::absolute(places.work.join(&host))?;
        fs::create_dir_all(&work)?;
        Ok(Self {
            recorder: Recorder::open(&places.records, record.unwrap_or(&host))?,
            host,
            work,
            places: places.clone(),
            credential: credential.to_owned(),
            admin: admin.map(Path::to_owned),
            keys,
            listing: Mutex::default(),
        })
    }

    pub fn scratch(&self) -> Result<TempDir> {
        Ok(TempDir::new_in(&self.work)?)
    }

    pub fn cache(&self) -> PathBuf {
        self.places.caches.join(&self.host)
    }

    /// The same host, with another record.
    pub fn with_record(&self, name: &str) -> Result<Self> {
        Self::recording_in(Some(name), &self.places, &self.credential, self.admin.as_deref())
    }

    /// Runs a command with an empty cache.
    pub fn ask<T: DeserializeOwned>(&self, arguments: &[&str]) -> Result<(Ending, Option<T>)> {
        self.places.ask(self.asker(), arguments)
    }

    fn asker(&self) -> &Path {
        self.admin.as_ref().unwrap_or(&self.credential)
    }

    pub fn probe<T: Debug>(&self, claim: Claim, what: &str, expected: T, got: T) -> Result<()> {
        self.recorder.probe(claim, what, expected, got)
    }

    /// A command that merely found no cluster hasn't been refused.
    pub fn expect_refusal(&self, claim: Claim, credential: &Path, arguments: &[&str]) -> Result<()> {
        let (ending, _) = self.places.ask::<IgnoredAny>(credential, arguments)?;
        let is_refused = REFUSALS.iter().any(|code| ending.has_code(code));
        self.probe(claim, &format!("{arguments:?} ended with {ending:?}"), true, is_refused)
    }

    /// Without a `cache`, `source` must be new to the store, so that only the index can spare an upload.
    pub fn start_backup(&self, source: &Path, cache: Option<&Path>, options: &[&str]) -> Result<Backup> {
        self.start_sending(self.keys.manifest(source)?, cache, |command| {
            _ = command.args(options).arg(source)
        })
    }

    /// Asks the service at `socket` what has changed.
    pub fn start_guided(&self, source: &Path, socket: &Path, options: &[&str]) -> Result<Backup> {
        self.start_sending(self.keys.manifest(source)?, Some(&self.cache()), |command| {
            command.env(WRITES_SOCKET, socket).args(options).arg(source);
        })
    }

    /// Saves what comes through `pipe`, which will be `content`. The process can be rewound.
    pub fn start_stream(&self, pipe: &Path, content: &[u8], cache: &Path) -> Result<Backup> {
        self.start_sending(Manifest::of_stream(content), Some(cache), |command| {
            command.args(["--stdin-filename", STREAM_NAME, "--stdin-from-command", "--", "cat"]).arg(pipe);
            command.envs(image::KEEP_MAPPED);
        })
    }

    /// Saves the export that the `options` name, which holds `content`.
    pub fn start_disk(&self, content: &[u8], cache: &Path, options: &[&str]) -> Result<Backup> {
        self.start_sending(Manifest::of_stream(content), Some(cache), |command| {
            command.args(options).args(["--job=guest", DISK_PATH]);
        })
    }

    /// Saves the guest whose monitor is `cairn.qmp` in `folder`, and whose drive `disk` holds `content`.
    pub fn start_vm(&self, content: &[u8], options: &[&str], folder: &Path) -> Result<Backup> {
        let tag = self.announce(Manifest::of_stream(content), false)?;
        let mut command = self.places.command(&self.credential, &self.cache());
        command.args(["vm", "backup", "guest", "--label", &tag, "--qmp"]).arg(folder.join("cairn.qmp"));
        command.arg("--scratch").arg(folder.join("scratch")).args(options);
        Ok(Backup { running: Running::start(&mut command)?, tag, _empty_cache: None })
    }

    /// Notes that a backup of this is about to start, and returns the label that it must get.
    pub fn announce(&self, manifest: Manifest, cold: bool) -> Result<String> {
        let (tag, host) = (format!("{:016x}", fastrand::u64(..)), self.host.clone());
        self.recorder.note(Event::Sending { tag: tag.clone(), host, manifest, cold }).map(|()| tag)
    }

    fn start_sending(
        &self,
        manifest: Manifest,
        cache: Option<&Path>,
        name_source: impl FnOnce(&mut Command),
    ) -> Result<Backup> {
        let (tag, empty_cache) = (self.announce(manifest, cache.is_none())?, self.scratch()?);
        let mut command = self.places.command(&self.credential, cache.unwrap_or(empty_cache.path()));
        // Reading a chunk back before its reuse would hide a wrong answer from the index.
        command.args(["backup", "--label", &tag]).args(cache.is_none().then_some("--no-verify-reuse"));
        name_source(&mut command);
        Ok(Backup { running: Running::start(&mut command)?, tag, _empty_cache: Some(empty_cache) })
    }

    /// Returns its snapshot's id, if it saved one.
    pub fn finish_backup(&self, backup: Backup) -> Result<Option<String>> {
        let (ending, saved) = backup.running.finish::<Saved>()?;
        let saved = saved.filter(|_| matches!(ending, Ending::Succeeded | Ending::Flawed));
        let snapshot = saved.as_ref().map(|saved| saved.snapshot.clone());
        let _no_listing = self.listing.lock();
        self.recorder.note(Event::BackedUp { tag: backup.tag, ending, saved })?;
        Ok(snapshot)
    }

    /// Says whether the command succeeded, not whether its result is right.
    pub fn restore(&self, snapshot: &Snapshot) -> Result<bool> {
        let (ending, digest, failed_files) = self.restore_as(self.asker(), snapshot, &[])?;
        let succeeded = ending == Ending::Succeeded;
        self.recorder.note(Event::Restored {
            snapshot: snapshot.id.clone(),
            ending,
            digest,
            failed_files,
        })?;
        Ok(succeeded)
    }

    /// A restore that must succeed for `claim` to hold.
    pub fn restore_for(
        &self,
        claim: Claim,
        credential: &Path,
        snapshot: &Snapshot,
        options: &[&str],
    ) -> Result<()> {
        let (ending, digest, _) = self.restore_as(credential, snapshot, options)?;
        self.recorder.note(Event::RestoredFor { claim, snapshot: snapshot.id.clone(), ending, digest })
    }

    /// Also returns the digest of what came back, and how many files the command named as not restored.
    pub fn restore_as(
        &self,
        credential: &Path,
        snapshot: &Snapshot,
        options: &[&str],
    ) -> Result<(Ending, Option<String>, u64)> {
        let target = self.scratch()?;
        let restore = ["restore", &snapshot.id, &target.path().to_string_lossy()];
        let (ending, report) = self.places.ask::<RestoreReport>(credential, &[&restore, options].concat())?;
        let root = snapshot.paths.first().and_then(|path| path.strip_prefix("/").ok());
        let disk = Path::new(DISK_PATH);
        let root = if root == disk.parent() { Some(disk) } else { root };
        let manifest = root.map(|root| target.path().join(root)).and_then(|root| {
            match root.ends_with(STREAM_NAME) || root.ends_with(disk) {
                true => fs::read(root).ok().map(|content| Manifest::of_stream(&content)),
                false => self.keys.manifest(&root).ok(),
            }
        });
        Ok((ending, manifest.map(|manifest| manifest.digest), report.map_or(0, |report| report.failed)))
    }

    /// Empty if the cluster didn't answer.
    pub fn list(&self) -> Result<Vec<Snapshot>> {
        let _listing = self.listing.lock();
        let snapshots = match self.ask::<Vec<Snapshot>>(&["snapshots"])? {
            (Ending::Succeeded, Some(snapshots)) => snapshots,
            (ending, _) => return self.note_unanswered("snapshots", ending).map(|()| Vec::new()),
        };
        let host = self.admin.is_none().then(|| self.host.clone());
        self.recorder.note(Event::Listed { host, snapshots: snapshots.clone() })?;
        Ok(snapshots)
    }

    /// Call it once the faults are over and the cluster is healthy.
    pub fn expect_no_doubt(&self) -> Result<()> {
        let cache = self.scratch()?;
        let listing = Running::start(self.places.command(self.asker(), cache.path()).arg("snapshots"))?;
        let (ending, _) = listing.without_faults().finish::<Vec<Snapshot>>()?;
        self.probe(Claim::Heals, "a listing after the faults", Ending::Succeeded, ending)
    }

    pub fn status(&self) -> Result<Option<Status>> {
        let (ending, status) = self.ask::<Status>(&["status"])?;
        match &status {
            Some(status) => self.recorder.note(Event::Status(status.clone()))?,
            None => self.note_unanswered("status", ending)?,
        }
        Ok(status)
    }

    pub fn note_unanswered(&self, command: &str, ending: Ending) -> Result<()> {
        self.recorder.note(Event::Unanswered { command: command.into(), ending })
    }
}

fn read_credential(path: &Path) -> Result<(String, Keys)> {
    let credential: toml::Value = toml::from_str(&fs::read_to_string(path)?)?;
    let text = |keys: &[&str]| {
        let value = keys.iter().try_fold(&credential, |value, key| value.get(key));
        value.and_then(toml::Value::as_str).with_context(|| format!("it lacks {}", keys.join(".")))
    };
    let mut keys = Keys::default();
    hex::decode_to_slice(text(&["keys", "host", "fleet"])?, &mut keys.fleet)?;
    hex::decode_to_slice(text(&["keys", "host", "own"])?, &mut keys.own)?;
    Ok((text(&["name"])?.to_owned(), keys))
}

#[cfg(test)]
mod tests {
    use std::thread::sleep;

    use super::*;
    use crate::{command::POLL, load::both, record};

    /// Its listing is empty, and outlasts a whole backup.
    const SLOW_LISTER: &str = r#"#!/bin/sh
cd "${0%/*}"
case $6 in
snapshots) touch asked; until [ -e saved ]; do sleep 0.02; done; sleep 0.3; echo '[]' ;;
backup) echo '{"snapshot": "a", "bytes_read": 0, "bytes_new": 0, "retries": 0}'; touch saved ;;
esac"#;

    #[test]
    fn a_backup_that_ends_during_a_listing_is_noted_after_it() {
        let dir = tempfile::tempdir().unwrap();
        let at = |name| dir.path().join(name);
        fs::write(at("script"), SLOW_LISTER).unwrap();
        // A file that this process wrote may still be open in another test's fork, and couldn't be run.
        Command::new("install").args([at("script"), at("cairn")]).status().unwrap();
        fs::write(
            at("host"),
            format!("name = 'web1'\nkeys.host = {{ fleet = '{0}', own = '{0}' }}", "0".repeat(64)),
        )
        .unwrap();
        let places = Places {
            cairn: at("cairn"),
            records: at("records"),
            work: at("work"),
            caches: at("caches"),
            default_settle_time: false,
        };
        let actor = Actor::new(&places, &at("host"), None).unwrap();
        let back_up = || {
            while !at("asked").exists() {
                sleep(POLL);
            }
            actor.finish_backup(actor.start_backup(actor.scratch()?.path(), None, &[])?).map(drop)
        };
        both(|| actor.list(), back_up).unwrap();
        let events = record::read_all(&[places.records]).unwrap().concat();
        assert!(matches!(events[..], [.., Event::Listed { .. }, Event::BackedUp { saved: Some(_), .. }]));
    }
}
