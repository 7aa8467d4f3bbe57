//! `cairn run` and its file of jobs.

mod archives;
mod commands;
mod converting;
mod databases;
mod endings;
mod following;
mod frozen_share;
mod live_mounts;
mod shares;
mod subvolumes;
mod timer;
mod turns;
mod volumes;

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::{Result, ensure};
use cairn_lab::harness::{Client, ClusterSpec, LocalCluster, wait_for};
use serde_json::Value;

use crate::text;

/// A host with a scratch folder, which its scripts and its file of jobs know as `$W`.
struct Host {
    client: Client,
    work: tempfile::TempDir,
    _cluster: LocalCluster,
}

impl Host {
    fn new() -> Result<Self> {
        Self::of(ClusterSpec::nodes(1))
    }

    fn of(spec: ClusterSpec) -> Result<Self> {
        let (cluster, work) = (crate::start(spec)?, tempfile::tempdir()?);
        fs::set_permissions(&work, fs::Permissions::from_mode(0o755))?;
        Ok(Self { client: cluster.host("web")?, work, _cluster: cluster })
    }

    fn as_root_with(programs: &str) -> Result<Option<Self>> {
        Self::new()?.if_root_with(programs)
    }

    fn if_root_with(self, programs: &str) -> Result<Option<Self>> {
        let probe = format!(
            "[ $(id -u) = 0 ]; for program in {programs}; do command -v $program; done; losetup --find"
        );
        if self.sh(&probe).is_err() {
            eprintln!("skipped: it takes root, loop devices and {programs}");
            return Ok(None);
        }
        Ok(Some(self))
    }

    fn path(&self, name: &str) -> PathBuf {
        self.work.path().join(name)
    }

    /// The databases' clients are led to this test's own servers.
    fn enter(&self, mut command: Command) -> Command {
        let (work, programs) = (self.work.path(), std::env::var("PATH").unwrap_or_default());
        command.env("W", work).env("HOME", work).env("PGHOST", self.path("sockets")).current_dir(work);
        command
            .env("PATH", format!("{}/bin:{programs}:/usr/sbin", text(work)))
            .env("CAIRN_STATE_DIR", self.path("state"));
        command
    }

    fn shell(&self, script: &str) -> Command {
        let mut command = self.enter(Command::new("bash"));
        command.args(["-ec", script]);
        command
    }

    fn sh(&self, script: &str) -> Result<String> {
        let ended = self.shell(script).output()?;
        ensure!(ended.status.success(), "{script}: {}", String::from_utf8_lossy(&ended.stderr));
        Ok(String::from_utf8(ended.stdout)?.trim().into())
    }

    fn write_jobs(&self, jobs: &str) -> Result<()> {
        Ok(fs::write(self.path("jobs.toml"), jobs.replace("$W", text(self.work.path())))?)
    }

    fn command(&self, args: &[&str]) -> Command {
        self.enter(self.client.command(&[&["run", "--json", "--jobs=jobs.toml"], args].concat()))
    }

    fn run(&self, args: &[&str], exit: i32) -> Result<Value> {
        let ended = self.command(args).output()?;
        ensure!(
            ended.status.code() == Some(exit),
            "{}: {}",
            ended.status,
            String::from_utf8_lossy(&ended.stderr)
        );
        Ok(serde_json::from_slice(&ended.stdout).unwrap_or_default())
    }

    fn cairn(&self, args: &[&str]) -> Result<String> {
        let ended = self.client.command(args).output()?;
        ensure!(ended.status.success(), "{args:?}: {}", String::from_utf8_lossy(&ended.stderr));
        Ok(String::from_utf8(ended.stdout)?)
    }

    fn saved(&self, name: &str) -> Result<String> {
        self.cairn(&["dump", "latest", text(&self.path(name))])
    }

    /// Starts a run, and returns once one of its commands has made the file `started`.
    fn start(&self) -> Result<std::process::Child> {
        let run = self.command(&[]).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        wait_for("a command of the job", || Ok(fs::remove_file(self.path("started")).ok()))?;
        Ok(run)
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        let _ = self.sh("findmnt -rno TARGET | grep \"^$W/\" | sort -r | xargs -r umount --lazy");
    }
}

fn results(outcomes: &Value) -> Vec<&str> {
    outcomes.as_array().into_iter().flatten().filter_map(|outcome| outcome["result"].as_str()).collect()
}

#[test]
fn a_failed_job_keeps_its_last_lines_stops_no_other_and_is_tried_again_alone() -> Result<()> {
    let host = Host::new()?;
    host.sh("mkdir data")?;
    let jobs = r#"
        [[job]]
        name = "shaky"
        paths = ["$W/data"]
        before = 'seq 1000; cat $W/mended | sort'
        after = 'echo $CAIRN_JOB $CAIRN_RESULT >>$W/log'
        [[job]]
        name = "sound"
        paths = ["$W/data"]
        before = 'echo ready >$W/data/file'
        after = 'echo $CAIRN_JOB $CAIRN_RESULT >>$W/log'
    "#;
    host.write_jobs(&format!("{jobs}typo = 1"))?;
    assert!(
        host.run(&[], 0)
            .unwrap_err()
            .to_string()
            .contains("status: 2: error: jobs.toml, line 12: unknown field")
    );
    host.write_jobs(jobs)?;
    host.run(&["sound", "nonsense"], 2)?;
    assert_eq!(results(&host.run(&["--tries=tries"], 1)?), ["failed", "saved"]);
    assert_eq!(host.saved("data/file")?, "ready\n");
    let shown = host.cairn(&["job", "show", "shaky"])?;
    assert!(shown.contains("`before` failed") && shown.contains("mended: No such file"), "{shown}");
    host.sh("touch mended")?;
    assert_eq!(results(&host.run(&["--tries=tries"], 0)?), ["saved"]);
    assert_eq!(host.sh("cat log")?, "shaky failed\nsound saved\nshaky saved");
    assert_eq!(host.cairn(&["job", "list"])?.matches("shaky").count(), 1);
    Ok(())
}

#[test]
fn many_dumps_make_one_snapshot_of_one_series_whatever_their_names() -> Result<()> {
    let host = Host::new()?;
    host.write_jobs(
        r#"[[job]]
        name = "dumps"
        for_each_from = 'cat $W/list'
        dump = 'echo "of $1"; [[ $1 != bad* ]] || { echo "it is broken" >&2; false; } | cat'
        save_as = "/db/{}.sql""#,
    )?;
    let night = |list: &str, exit| fs::write(host.path("list"), list).map(|()| host.run(&[], exit))?;
    night("shop\n../a b\n$(exit 1)\n", 0)?;
    for (name, item) in [("shop", "shop"), ("%2E.%2Fa b", "../a b"), ("$(exit 1)", "$(exit 1)")] {
        assert_eq!(host.cairn(&["dump", "latest", &format!("/db/{name}.sql")])?, format!("of {item}\n"));
    }
    let report = &night("bad\nnew\nother\n", 3)?[0]["backup"];
    assert_eq!((&report["files"], &report["bytes_total"]), (&2.into(), &16.into()));
    assert!(report["flaws"][0].to_string().contains("it is broken"), "{report}");
    assert_eq!(host.cairn(&["ls", "latest", "/db"])?.matches(".sql").count(), 2);
    assert!(host.cairn(&["job", "show", "dumps"])?.contains("it is broken"));
    night("bad\nbad too\n", 1)?;
    night("", 1)?;
    assert_eq!(host.cairn(&["job", "list"])?.matches("dumps").count(), 1);
    host.cairn(&["check"]).map(drop)
}

#[test]
fn a_job_keeps_to_its_hours_and_cleans_up_when_it_is_stopped() -> Result<()> {
    let host = Host::new()?;
    let job = |rest: &str| {
        host.write_jobs(&format!(
            "[[job]]\nname = 'a'\nsave_as = '/a'\nafter = 'echo $CAIRN_RESULT >>$W/log'\n{rest}"
        ))
    };
    let in_seconds =
        |seconds| (jiff::Zoned::now().time() + jiff::SignedDuration::from_secs(seconds)).strftime("%T");
    job(&format!("dump = 'echo x'\nhours = '{}-{}'", in_seconds(3600), in_seconds(7200)))?;
    assert_eq!(results(&host.run(&[], 4)?), ["out_of_time"]);
    host.run(&["--now"], 0)?;
    job(&format!("dump = 'sleep 600'\nhours = '{}-{}'", in_seconds(-3600), in_seconds(3)))?;
    host.run(&[], 4)?;
    // On a very busy machine that one never began.
    host.sh("head -1 log >first; mv first log")?;
    for slow in
        ["before = 'touch $W/started; sleep 600'\ndump = 'true'", "dump = 'touch $W/started; sleep 600'"]
    {
        job(slow)?;
        let mut run = host.start()?;
        host.sh(&format!("kill {}", run.id()))?;
        assert_eq!(run.wait()?.code(), Some(1));
    }
    assert_eq!(host.sh("cat log")?, "saved\nfailed\nfailed");
    Ok(())
}
