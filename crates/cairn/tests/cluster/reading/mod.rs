//! Everything that reads a snapshot: restore, ls, diff, dump, mount and check.

mod accounting;
mod accounts;
mod again;
mod amended;
mod browsing;
pub mod checking;
mod choosing;
mod covering;
mod databases;
mod disks;
mod fixture;
mod hindered;
mod keeping;
mod latest;
mod left_aside;
mod linking;
mod memory;
mod menagerie;
mod output;
mod patched;
mod random;
mod restoring;
pub mod rogue;
mod round_trips;
mod setting_aside;
mod sparing;
mod stepping;
mod targets;
mod views;

use std::path::{Path, PathBuf};

use anyhow::Result;
use cairn_lab::harness::{Client, ClusterSpec, Finished, LocalCluster};

use crate::text;

/// A cluster, one of its hosts, and the folder that it backs up.
struct Scene {
    cluster: LocalCluster,
    host: Client,
    source: PathBuf,
}

impl Scene {
    fn new() -> Result<Self> {
        Self::on(ClusterSpec::nodes(1))
    }

    fn on(spec: ClusterSpec) -> Result<Self> {
        let cluster = crate::start(spec)?;
        let (host, source) = (cluster.host("web")?, cluster.path("source"));
        std::fs::create_dir(&source)?;
        Ok(Self { cluster, host, source })
    }

    fn write(&self, name: &str, bytes: &[u8]) -> Result<()> {
        cairn_lab::fleet::write(&self.source.join(name), bytes)
    }

    fn back_up(&self) -> Result<String> {
        self.host.snapshot(&self.source)
    }

    /// What the first node has read from its files.
    fn bytes_served(&self) -> Result<u64> {
        let counts = std::fs::read_to_string(format!("/proc/{}/io", self.cluster.node_pid(0)))?;
        Ok(counts.split_whitespace().nth(1).unwrap_or_default().parse()?)
    }

    /// The path that something in the source has in a snapshot.
    fn name(&self, name: &str) -> String {
        text(&self.source.join(name)).trim_end_matches('/').to_owned()
    }

    /// Where the source ends up beneath a target.
    fn beneath(&self, target: &Path) -> PathBuf {
        target.join(self.source.strip_prefix("/").expect("the source's path is absolute"))
    }

    /// Restores the latest snapshot, whatever the exit code. Returns where the source now is.
    fn restore(&self, target: &str, options: &[&str]) -> Result<(PathBuf, Finished)> {
        let target = self.cluster.path(target);
        Ok((
            self.beneath(&target),
            self.host.run(&[&["restore", "latest", text(&target)], options].concat())?,
        ))
    }
}

/// Runs a script that must succeed, as root and with mounts of its own, in a folder `$W` of a new scene. It has
/// `cairn`, `admin`, and `put`, which makes each file that it is given. `fails` expects a command to exit with 1,
/// and `holds` asserts something of the JSON that it reads.
fn script(body: &str) -> Result<()> {
    const PRELUDE: &str = r#"
        W=$1; cd $W; chmod 755 . ..; export CAIRN_CACHE_DIR=$W/../cache
        cairn() { "$0" "$@"; }
        admin() { "$0" --config $W/../cluster/admin.toml "$@"; }
        put() { for file; do mkdir -p $(dirname $file); echo $file >$file; done; }
        fails() { code=0; "$@" || code=$?; [ $code = 1 ]; }
        holds() { [ "$(jq "$1")" = true ]; }
        in_place() { cairn restore latest $W --strip-prefix $W "$@"; }
        set -x
    "#;
    if let Some(finished) = targets::shell_as_root(&Scene::new()?, &[PRELUDE, body].concat())? {
        finished.ok()?;
    }
    Ok(())
}

fn script_with_fuse(body: &str) -> Result<()> {
    if std::fs::File::options().read(true).write(true).open("/dev/fuse").is_err() {
        eprintln!("skipped: this machine has no FUSE");
        return Ok(());
    }
    script(body)
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

/// Asserts exit code 1, and one line that says `expected`.
#[track_caller]
fn assert_refused(finished: Finished, expected: &str) {
    let said = finished.stderr;
    assert!(finished.code == Some(1) && said.contains(expected) && said.lines().count() == 1, "{said}");
}
