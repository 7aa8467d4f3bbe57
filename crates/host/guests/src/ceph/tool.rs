//! Runs `rbd`, which only those who have Ceph need to install.

use std::{
    fs::File,
    io::{BufReader, Seek, Write},
    ops::Range,
    os::fd::{AsFd, BorrowedFd},
    process::Command,
};

use cairn_core::{Context, ErrorKind, Result, ensure, error};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};

use super::RbdImage;
use crate::{
    Address,
    monitor::wait_until,
    tools::{self, Daemon},
    virsh::Virsh,
};

/// Without the first three, `rbd` waits for a silent cluster for ever. It otherwise asks about ten objects at a time.
const SETTINGS: [&str; 4] = [
    "--client-mount-timeout=20",
    "--rados-mon-op-timeout=60",
    "--rados-osd-op-timeout=60",
    "--rbd-concurrent-management-ops=32",
];

/// An image, with the key that libvirt has for it.
pub struct Rbd {
    pub image: RbdImage,
    pub key: Option<String>,
}

#[derive(Deserialize)]
pub struct Snapshot {
    pub id: u64,
    pub name: String,
}

#[derive(Deserialize)]
pub struct Info {
    /// It stays when the image is renamed, and no later image gets it.
    pub id: String,
    pub name: String,
    pub size: u64,
    features: Vec<String>,
    #[serde(default)]
    parent: Value,
}

impl Info {
    /// Only the lock makes a snapshot wait for a writer that is stalled. Its writes would otherwise land in the snapshot later,
    /// where no difference shows them.
    pub fn has_lock(&self) -> bool {
        self.features.iter().any(|feature| feature == "exclusive-lock")
    }

    /// What shows through a clone's holes. A clone that is shrunk and grown again has less of that, and no object changes.
    pub fn parent(&self) -> Value {
        json!(["pool", "id", "snapshot", "overlap"].map(|field| &self.parent[field]))
    }
}

/// One run of `rbd`.
pub struct Running {
    process: Daemon,
    output: File,
    errors: File,
}

impl Running {
    /// Returns what it has printed.
    pub fn wait(mut self) -> Result<File> {
        let (status, said) = (self.process.0.wait()?, tools::one_line(&self.errors)?);
        ensure!(
            status.code() != Some(rustix::io::Errno::NOENT.raw_os_error()),
            NotFound,
            "rbd failed: {said}"
        );
        ensure!(status.success(), Io, "rbd failed: {said}");
        self.output.rewind()?;
        Ok(self.output)
    }

    /// For a command whose work doesn't grow with the image. It may still wait for ever for a client that has the lock.
    fn wait_briefly(mut self) -> Result<File> {
        wait_until("rbd", || Ok(self.process.0.try_wait()?.is_some())).and_then(|()| self.wait())
    }
}

fn parse<T: DeserializeOwned>(output: File) -> Result<T> {
    serde_json::from_reader(BufReader::new(output))
        .map_err(|cause| error!(Io, "rbd's answer makes no sense: {cause}"))
}

impl Rbd {
    /// Ceph looks for the key in its keyrings.
    pub fn new(image: RbdImage) -> Self {
        Self { image, key: None }
    }

    /// So it does if libvirt keeps the secret to itself.
    pub fn of_guest(image: RbdImage, address: &Address) -> Self {
        let key = match (address, &image.secret) {
            (Address::Libvirt { uri }, Some(secret)) => {
                Virsh::new(uri).run_alone(&["secret-get-value", secret], None).ok()
            }
            _ => None,
        };
        Self { image, key: key.map(|key| key.trim().into()) }
    }

    fn start_in_pool(&self, words: &[&str], input: Option<BorrowedFd>) -> Result<Running> {
        let (mut command, [mut key, output, errors]) =
            (Command::new("rbd"), [tools::capture()?, tools::capture()?, tools::capture()?]);
        command.args(words).args(self.image.options()).args(SETTINGS).env("LC_ALL", "C");
        // Every user can read a command line.
        if let Some(text) = &self.key {
            key.write_all(text.as_bytes())?;
            command.arg("--keyfile=/dev/stdin");
        }
        let streams = [input.unwrap_or(key.as_fd()), output.as_fd(), errors.as_fd()].map(Some);
        let child = cairn_sys::launcher::spawn(command, streams)
            .map_err(|cause| error!(Io, "can't run rbd ({cause}); install Ceph's package ceph-common"))?;
        Ok(Running { process: Daemon(child), output, errors })
    }

    pub fn start(&self, words: &[&str], input: Option<BorrowedFd>) -> Result<Running> {
        self.start_in_pool(&[words, &[&format!("--image={}", self.image.name)]].concat(), input)
    }

    pub fn run(&self, words: &[&str]) -> Result<File> {
        let done = self.start(words, None).and_then(Running::wait_briefly);
        done.context(|| self.image.to_string())
    }

    /// For the few commands that can name an image by its id.
    fn run_by_id(&self, words: &[&str]) -> Result<File> {
        let Some(id) = &self.image.id else { return self.run(words) };
        let done = self.start_in_pool(&[words, &[&format!("--image-id={id}")]].concat(), None);
        done.and_then(Running::wait_briefly).context(|| self.image.to_string())
    }

    fn ask<T: DeserializeOwned>(&self, words: &[&str]) -> Result<T> {
        parse(self.run(&[words, &["--format=json"]].concat())?)
    }

    /// The names of all images of its pool.
    pub fn siblings(&self) -> Result<Vec<String>> {
        let listed = self.start_in_pool(&["list", "--format=json"], None)?.wait();
        parse(listed.context(|| format!("can't list the pool {:?}", self.image.pool))?)
    }

    pub fn info(&self) -> Result<Info> {
        parse(self.run_by_id(&["info", "--format=json"])?)
    }

    pub fn info_at(&self, snapshot: &str) -> Result<Info> {
        self.ask(&["info", &format!("--snap={snapshot}")])
    }

    pub fn snapshots(&self) -> Result<Vec<Snapshot>> {
        self.ask(&["snap", "list"])
    }

    pub fn add_snapshot(&self, name: &str) -> Result<()> {
        self.run(&["snap", "create", "--no-progress", &format!("--snap={name}")]).map(drop)
    }

    /// It succeeds if the snapshot or the image is gone already.
    pub fn remove_snapshot(&self, name: &str) -> Result<()> {
        match self.run_by_id(&["snap", "remove", "--no-progress", &format!("--snap={name}")]) {
            Err(cause) if cause.is(ErrorKind::NotFound) => Ok(()),
            removed => removed.map(drop).context(|| format!("can't remove the RBD snapshot {name}")),
        }
    }

    /// Whether a client has written to it, and still has it open.
    pub fn is_locked(&self) -> Result<bool> {
        Ok(!self.ask::<Vec<Value>>(&["lock", "list"])?.is_empty())
    }

    pub fn is_open(&self) -> Result<bool> {
        Ok(self.ask::<Value>(&["status"])?["watchers"] != json!([]))
    }

    /// What was written or discarded between two snapshots.
    ///
    /// Ceph asks each object for this. With `--whole-object` it would only read its maps, but those miss what a rollback has undone.
    pub fn changes(&self, from: &str, to: &str) -> Result<Vec<Range<u64>>> {
        #[derive(Deserialize)]
        struct Extent {
            offset: u64,
            length: u64,
        }
        let words = ["diff", "--format=json", &format!("--from-snap={from}"), &format!("--snap={to}")];
        let extents: Vec<Extent> =
            parse(self.start(&words, None)?.wait().context(|| self.image.to_string())?)?;
        Ok(extents.into_iter().map(|it| it.offset..it.offset.saturating_add(it.length)).collect())
    }
}

/// Each run of `rbd` mostly waits, and a guest may be frozen meanwhile.
pub fn side_by_side<T: Send, U: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    std::thread::scope(|scope| {
        let start = |item| std::thread::Builder::new().spawn_scoped(scope, || work(item));
        let threads = Vec::from_iter(items.into_iter().map(start));
        threads.into_iter().map(|thread| thread?.join().expect("the work doesn't panic")).collect()
    })
}

/// The same for two kinds of work. A process that can have no further thread does one after the other.
pub fn both<T: Send, U>(first: impl Fn() -> T + Sync, second: impl FnOnce() -> U) -> (T, U) {
    std::thread::scope(|scope| {
        let (thread, second) = (std::thread::Builder::new().spawn_scoped(scope, &first), second());
        (thread.map_or_else(|_| first(), |thread| thread.join().expect("the work doesn't panic")), second)
    })
}
