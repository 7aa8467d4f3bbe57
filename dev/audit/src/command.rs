//! Runs one `cairn` command, signals it, and classifies how it ended.

use std::{
    fs,
    os::unix::process::{CommandExt, ExitStatusExt},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::OnceLock,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

use crate::record::Ending;

/// A command waits out an outage of five minutes. One that takes much longer hangs.
const HANG_AFTER: Duration = Duration::from_secs(400);
pub const POLL: Duration = Duration::from_millis(20);

/// The binary of an earlier release. Those up to 0.7.0 may print a warning after a command's error.
static EARLIER: OnceLock<PathBuf> = OnceLock::new();

pub fn note_earlier_release(binary: &Path) -> Result<()> {
    let binary = binary.canonicalize().with_context(|| format!("can't find {binary:?}"))?;
    EARLIER.get_or_init(|| binary);
    Ok(())
}

/// The process group of all children. In the audit's own, a frozen one would get SIGHUP from the kernel when the shell
/// that started the run exits, since that orphans the group. Ctrl-C doesn't reach this one, so its leader kills it
/// when the audit's end closes a pipe.
fn children_group() -> Result<i32> {
    static LEADER: Mutex<Option<Child>> = Mutex::new(None);
    let mut leader = LEADER.lock();
    let leader = match &mut *leader {
        Some(leader) => leader,
        none => {
            let mut command = Command::new("sh");
            command.args(["-c", "trap '' HUP; read _; kill -KILL 0"]).process_group(0);
            none.insert(command.stdin(Stdio::piped()).spawn().context("can't run sh")?)
        }
    };
    Ok(Pid::from_child(leader).as_raw_pid())
}

/// Runs one of the system's programs to its end.
pub fn run(command: &mut Command) -> Result<()> {
    let output =
        command.output().with_context(|| format!("can't run {:?}; install it", command.get_program()))?;
    anyhow::ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}

/// A child that is killed when dropped.
pub struct Process(Child);

impl Process {
    pub fn start(command: &mut Command) -> Result<Self> {
        command.envs(crate::s3::variables());
        let child = command.stdin(Stdio::null()).process_group(children_group()?).spawn();
        Ok(Self(child.with_context(|| format!("can't run {:?}", command.get_program()))?))
    }

    pub fn has_ended(&mut self) -> Result<bool> {
        Ok(self.0.try_wait()?.is_some())
    }

    /// Fails once it has ended, since its number may then be another process's.
    pub fn id(&mut self) -> Result<i32> {
        anyhow::ensure!(!self.has_ended()?, "it had ended");
        Ok(Pid::from_child(&self.0).as_raw_pid())
    }

    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        // Once the child is reaped, its number may be another process's.
        if !self.has_ended()? {
            kill_process(Pid::from_child(&self.0), signal)?;
        }
        Ok(())
    }

    /// Says whether it ended in time.
    pub fn wait_for(&mut self, limit: Duration) -> Result<bool> {
        let started = Instant::now();
        while !self.has_ended()? && started.elapsed() < limit {
            sleep(POLL.min(limit));
        }
        self.has_ended()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub struct Running {
    pub process: Process,
    output: NamedTempFile,
    log: NamedTempFile,
    stopped_with: Option<i32>,
    may_doubt_list: bool,
    is_of_earlier_release: bool,
}

impl Running {
    pub fn start(command: &mut Command) -> Result<Self> {
        let (output, log) = (NamedTempFile::new()?, NamedTempFile::new()?);
        // The hosts' link leads to the earlier release first, so it is read before the command starts.
        let is_of_earlier_release = EARLIER
            .get()
            .is_some_and(|it| fs::canonicalize(command.get_program()).is_ok_and(|own| own == *it));
        let process = Process::start(command.stdout(output.reopen()?).stderr(log.reopen()?))?;
        let is_backup = command.get_args().any(|word| word == "backup" || word == "run");
        Ok(Self {
            process,
            output,
            log,
            stopped_with: None,
            may_doubt_list: !is_backup,
            is_of_earlier_release,
        })
    }

    /// No node is away, so a warning that says otherwise is a flaw.
    pub fn without_faults(self) -> Self {
        Self { may_doubt_list: false, ..self }
    }

    pub fn stop_with(&mut self, signal: Signal) -> Result<()> {
        self.stopped_with = Some(signal.as_raw());
        self.process.signal(signal)
    }

    /// Its standard error so far.
    pub fn log(&self) -> Result<String> {
        Ok(String::from_utf8_lossy(&fs::read(self.log.path())?).into_owned())
    }

    /// Kills it unless it has ended within `limit`.
    pub fn finish_within<T: DeserializeOwned>(mut self, limit: Duration) -> Result<(Ending, Option<T>)> {
        if !self.process.wait_for(limit)? {
            self.stop_with(Signal::KILL)?;
        }
        self.finish()
    }

    /// Waits for the end. A failed command may have printed its JSON too.
    pub fn finish<T: DeserializeOwned>(mut self) -> Result<(Ending, Option<T>)> {
        if !self.process.wait_for(HANG_AFTER)? {
            return Ok((Ending::Broke(format!("it hung: {}", self.log()?)), None));
        }
        let (status, log) = (self.process.0.wait()?, self.log()?);
        let output = serde_json::from_slice(&fs::read(self.output.path())?);
        let (code, said) = up_to_error(&log);
        let message = last_words(said);
        let ending = match (status.code(), &output) {
            (Some(0), Ok(_)) => Ending::Succeeded,
            // A listing warns while half of the nodes are away. It must be whole all the same.
            (Some(3), Ok(_))
                if self.may_doubt_list && log.contains("half of the nodes or more don't answer") =>
            {
                Ending::Succeeded
            }
            // So does one while a node is down and others have restarted without it.
            (Some(3), Ok(_)) if self.may_doubt_list && log.contains("restarted without hearing from") => {
                Ending::Succeeded
            }
            (Some(3), Ok(_)) if !message.is_empty() => Ending::Flawed,
            (Some(0), Err(error)) => Ending::Broke(format!("its output isn't as documented: {error}")),
            (Some(1), _)
                if self.stopped_with.is_some() && said.len() < log.len() && !self.is_of_earlier_release =>
            {
                Ending::Broke(format!("a line follows its error: {log}"))
            }
            (Some(1), _) if self.stopped_with.is_some() && code.as_deref() == Some("interrupted") => {
                Ending::Killed
            }
            (Some(1), _) if !message.is_empty() => {
                Ending::Failed(code.map(|code| format!("{message} [{code}]")).unwrap_or(message))
            }
            (None, _) if status.signal() == self.stopped_with => Ending::Killed,
            _ => Ending::Broke(format!("{status}: {log}")),
        };
        Ok((ending, output.ok()))
    }
}

/// The code of a command's error, and its log up to the line that has it.
fn up_to_error(log: &str) -> (Option<String>, &str) {
    let mut end = log.len();
    for line in log.split_inclusive('\n').rev() {
        let entry: serde_json::Value = line.parse().unwrap_or_default();
        let logged = entry["code"].as_str().filter(|_| entry["level"] == "ERROR");
        if let Some(code) = entry["error"]["code"].as_str().or(logged) {
            return (Some(code.to_owned()), &log[..end]);
        }
        end -= line.len();
    }
    (None, log)
}

/// In a log of JSON lines, only an error counts as a message.
fn last_words(log: &str) -> String {
    let words = |line: &str| match serde_json::from_str::<serde_json::Value>(line) {
        Ok(entry) if entry["level"] == "ERROR" => {
            entry["message"].as_str().map(|text| format!("error: {text}"))
        }
        Ok(_) => None,
        Err(_) => Some(line.to_owned()),
    };
    log.lines().rev().find_map(words).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use rustix::process::{getpgid, getpgrp};

    use super::*;

    #[test]
    fn a_child_is_outside_the_group_that_the_shells_exit_orphans() {
        let process = Process::start(Command::new("sleep").arg("60")).unwrap();
        assert_ne!(getpgid(Some(Pid::from_child(&process.0))).unwrap(), getpgrp());
    }

    #[test]
    fn a_death_by_another_signal_than_the_audits_is_a_crash() {
        for (other, is_excused) in [(None, true), (Some(Signal::USR1), false)] {
            let mut running = Running::start(Command::new("sleep").arg("60")).unwrap();
            if let Some(other) = other {
                running.process.signal(other).unwrap();
            }
            running.stop_with(Signal::TERM).unwrap();
            assert_eq!(running.finish::<()>().unwrap().0 == Ending::Killed, is_excused);
        }
    }

    #[test]
    fn only_an_earlier_release_may_warn_after_its_error() {
        let error = r#"echo 'error: stopped' >&2; echo '{"error":{"code":"interrupted"}}' >&2"#;
        for (warning, is_earlier, is_excused) in
            [(":", false, true), ("echo", true, true), ("echo", false, false)]
        {
            let script = format!("{error}; {warning} WARN >&2; exit 1");
            let running = Running::start(Command::new("sh").args(["-c", &script])).unwrap();
            let running = Running { stopped_with: Some(15), is_of_earlier_release: is_earlier, ..running };
            assert_eq!(running.finish::<()>().unwrap().0 == Ending::Killed, is_excused);
        }
    }

    #[test]
    fn a_debug_line_is_no_explanation_of_a_failure() {
        let debug = r#"{"level":"DEBUG","message":"pack stored"}"#;
        assert_eq!(last_words(debug), "");
        assert_eq!(
            last_words(&format!("{}\n{debug}", r#"{"level":"ERROR","message":"full"}"#)),
            "error: full"
        );
    }
}
