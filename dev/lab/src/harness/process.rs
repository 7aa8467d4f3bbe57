//! Child processes that never outlive their handle.

use std::{
    fs::File,
    io::{Read, Seek},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
pub use rustix::process::Signal;
use rustix::{
    fs::MemfdFlags,
    process::{Pid, WaitId, WaitIdOptions, waitid},
};
use serde_json::Value;
use wait4::Wait4;

/// A process that has ended is passed over.
pub fn signal(pid: u32, signal: Signal) {
    if let Some(pid) = Pid::from_raw(pid as i32) {
        let _ = rustix::process::kill_process(pid, signal);
    }
}

pub struct Process {
    child: Option<Child>,
    pid: u32,
    command: String,
    began: Instant,
    /// Files, not pipes, so that a process never waits for its reader.
    output: [File; 2],
}

#[derive(Debug)]
pub struct Finished {
    pub command: String,
    /// `None` if a signal ended it.
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
    pub elapsed: Duration,
    pub cpu: Duration,
    /// Never below the peak of the process that started it, since Linux carries that across `exec`.
    pub peak_bytes: u64,
}

impl Process {
    pub fn start(command: &mut Command) -> Result<Self> {
        let capture = || rustix::fs::memfd_create("output", MemfdFlags::CLOEXEC).map(File::from);
        let output = [capture()?, capture()?];
        command.stdin(Stdio::null()).stdout(output[0].try_clone()?).stderr(output[1].try_clone()?);
        let began = Instant::now();
        let child = command.spawn().with_context(|| format!("can't run {:?}", command.get_program()))?;
        let words = std::iter::once(command.get_program()).chain(command.get_args());
        let command = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
        Ok(Self { pid: child.id(), child: Some(child), command, began, output })
    }

    pub fn run(command: &mut Command) -> Result<Finished> {
        Self::start(command)?.wait()
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    pub fn signal(&self, which: Signal) {
        signal(self.pid, which);
    }

    pub fn has_ended(&self) -> Result<bool> {
        let pid = Pid::from_child(self.child.as_ref().expect("only `wait` takes the child"));
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT | WaitIdOptions::NOHANG;
        Ok(waitid(WaitId::Pid(pid), options)?.is_some())
    }

    /// What it has written to standard error so far.
    pub fn stderr(&self) -> Result<String> {
        let mut bytes = vec![0; self.output[1].metadata()?.len() as usize];
        std::os::unix::fs::FileExt::read_exact_at(&self.output[1], &mut bytes, 0)?;
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    }

    pub fn wait(mut self) -> Result<Finished> {
        let ended = self.child.take().expect("only this takes the child").wait4()?;
        let elapsed = self.began.elapsed();
        let [stdout, stderr] = self.output.each_mut().map(|file| {
            let mut bytes = Vec::new();
            file.rewind()
                .and_then(|()| file.read_to_end(&mut bytes))
                .map(|_| String::from_utf8_lossy(&bytes).into_owned())
        });
        Ok(Finished {
            command: std::mem::take(&mut self.command),
            code: ended.status.code(),
            stdout: stdout?,
            stderr: stderr?,
            elapsed,
            cpu: ended.rusage.utime + ended.rusage.stime,
            peak_bytes: ended.rusage.maxrss,
        })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(child) = &mut self.child {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

impl Finished {
    /// Fails unless the exit code was zero.
    pub fn ok(self) -> Result<Self> {
        ensure!(
            self.code == Some(0),
            "`{}` ended with {:?}:\n{}{}",
            self.command,
            self.code,
            self.stdout,
            self.stderr
        );
        Ok(self)
    }

    pub fn json(&self) -> Result<Value> {
        serde_json::from_str(&self.stdout)
            .with_context(|| format!("`{}` printed no JSON:\n{}{}", self.command, self.stdout, self.stderr))
    }

    /// The id of the snapshot that a successful `backup --json` made.
    pub fn snapshot(self) -> Result<String> {
        Ok(self.ok()?.json()?["snapshot"].as_str().context("the backup named no snapshot")?.to_owned())
    }
}
