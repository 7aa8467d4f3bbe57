//! A command that a backup runs. Its output is a stream that ends well only if the command does. The command doesn't
//! outlive the backup, however that ends, and its failure comes with its last lines.

use std::{
    ffi::OsStr,
    fs::File,
    io::{self, PipeReader, PipeWriter, Read},
    os::{
        fd::AsFd,
        unix::{fs::FileExt, process::CommandExt},
    },
    process::{self, Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

use cairn_core::{Result, ensure, error};
use cairn_sys::launcher;
use parking_lot::Mutex;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::retry_on_intr,
    process::{Pid, Signal, kill_process, set_parent_process_death_signal},
};

use super::{Leash, backlog::Backlog};
use crate::{
    Notice, Script,
    script::{self, Marks},
};

/// Of what the command wrote to its standard error, the last so much.
const LOGGED_BYTES: u64 = 1 << 20;
/// So much of that fits in the ledger's note of a run, beside the rest of the message.
const NOTED_BYTES: usize = 360;
const LISTED_BYTES: u64 = 16 << 20;
const POLL: Duration = Duration::from_millis(20);
/// Waits for the end of its input, which comes when the backup is gone, and then ends its process group.
const GUARD_SCRIPT: &str = "trap '' TERM; read -r _; kill -TERM 0; kill -CONT 0; sleep 5; kill -KILL 0";

/// Guards and commands that take a while to end, and are reaped later.
static ENDING: Mutex<Vec<process::Child>> = Mutex::new(Vec::new());

pub struct Child {
    /// What messages call it.
    name: String,
    /// `None` once it has been started.
    command: Option<Command>,
    /// Started by the first read, so that a backup that can't begin doesn't start a database dump.
    process: Option<process::Child>,
    output: Option<PipeReader>,
    /// Leads the process group of the command and of all that it starts.
    guard: Option<process::Child>,
    /// Takes its standard error. A pipe would break under whatever it leaves running.
    messages: Option<File>,
    /// Whether it is a script whose `ERR` trap leaves marks.
    has_trap: bool,
    marks: Option<Marks>,
    /// For how long it may print nothing.
    patience: Option<Duration>,
    /// For how long its output may lie unread.
    longest_wait: Option<Duration>,
    backlog: Option<Backlog>,
    leash: Leash,
}

impl Child {
    pub fn new(name: &str, command: Command, leash: &Leash) -> Self {
        let (process, output, guard, messages, marks) = Default::default();
        Self {
            name: name.into(),
            command: Some(command),
            process,
            output,
            guard,
            messages,
            has_trap: false,
            marks,
            patience: None,
            longest_wait: None,
            backlog: None,
            leash: leash.clone(),
        }
    }

    pub fn of_script(script: &Script, job: &str, leash: &Leash) -> Self {
        let mut child = Self::new(&script.name, script.command(job), leash);
        child.has_trap = !script.is_plain;
        child
    }

    pub fn with_argument(mut self, argument: Option<&OsStr>) -> Self {
        self.command.iter_mut().for_each(|command| _ = command.args(argument));
        self
    }

    pub fn with_patience(mut self, patience: Option<Duration>) -> Self {
        self.patience = patience;
        self
    }

    pub fn with_longest_wait(mut self, longest_wait: Option<Duration>) -> Self {
        self.longest_wait = longest_wait;
        self
    }

    pub fn with_variable(mut self, name: &str, value: &str) -> Self {
        self.command.iter_mut().for_each(|command| _ = command.env(name, value));
        self
    }

    /// Runs it to its end. All that it prints counts as messages.
    pub async fn run(mut self) -> Result<()> {
        let wait = async {
            self.start(None)?;
            loop {
                match self.process.as_mut().expect("it was just started").try_wait()? {
                    Some(status) => return self.finish(status),
                    None => tokio::time::sleep(POLL).await,
                }
            }
        };
        wait.await.map_err(|cause| error!(Io, "{cause}"))
    }

    /// Runs it to its end, and returns what it printed. It blocks.
    pub fn output(mut self) -> Result<Vec<u8>> {
        let mut printed = Vec::new();
        self.by_ref()
            .take(LISTED_BYTES + 1)
            .read_to_end(&mut printed)
            .map_err(|cause| error!(Io, "{cause}"))?;
        ensure!(printed.len() as u64 <= LISTED_BYTES, Io, "the command {} printed over 16 MiB", self.name);
        Ok(printed)
    }

    fn failed(&self, cause: &str) -> io::Error {
        io::Error::other(format!("the command {} {cause}", self.name))
    }

    fn too_quiet(&self) -> io::Error {
        let seconds = self.patience.unwrap_or_default().as_secs();
        self.failed(&format!("printed nothing for {seconds} s; look for a lock, or raise `dump_timeout`"))
    }

    fn start(&mut self, stdout: Option<PipeWriter>) -> io::Result<()> {
        let leash = self.leash.clone();
        let mut state = leash.state();
        let Some(command) = self.command.take().filter(|_| !state.is_cut) else {
            return Err(self.failed("wasn't started, as its job has ended"));
        };
        let (process, lifeline) =
            self.spawn(command, stdout).map_err(|cause| self.failed(&format!("didn't start: {cause}")))?;
        (state.process, state.lifeline) = (Some(Pid::from_child(self.process.insert(process))), lifeline);
        Ok(())
    }

    /// Also returns the other end of its guard's input.
    #[allow(unsafe_code)]
    fn spawn(
        &mut self,
        mut command: Command,
        stdout: Option<PipeWriter>,
    ) -> io::Result<(process::Child, Option<PipeWriter>)> {
        let mut lifeline = None;
        if self.leash.attendance.shares_process_group {
            // Ctrl-C reaches all of that group.
            let die_with_us = || Ok(set_parent_process_death_signal(Some(Signal::TERM))?);
            // SAFETY: that is one system call, which neither allocates nor locks.
            unsafe { command.pre_exec(die_with_us) };
        } else {
            let (mut guard, (input, other_end)) = (Command::new("/bin/sh"), io::pipe()?);
            guard.args(["-c", GUARD_SCRIPT]).process_group(0).stdout(Stdio::null()).stderr(Stdio::null());
            command.process_group(
                self.guard.insert(launcher::spawn(guard, [Some(input.as_fd()), None, None])?).id() as i32,
            );
            lifeline = Some(other_end);
        }
        self.marks = self.has_trap.then(Marks::new).transpose()?;
        // The messages lie in memory, as a command that can't print to a full disk would fail.
        if self.leash.attendance.shares_standard_error {
            command.stdout(io::stderr());
        } else {
            self.messages = Some(script::file_in_memory()?);
        }
        let (marks, messages) =
            (self.marks.as_ref().map(|marks| marks.0.as_fd()), self.messages.as_ref().map(AsFd::as_fd));
        Ok((
            launcher::spawn(command, [marks, stdout.as_ref().map(AsFd::as_fd).or(messages), messages])?,
            lifeline,
        ))
    }

    /// Passes its messages on, and returns them.
    fn log_messages(&mut self) -> String {
        let bytes = self.messages.take().and_then(|file| last_bytes(&file, LOGGED_BYTES).ok());
        let text = String::from_utf8_lossy(&bytes.unwrap_or_default()).into_owned();
        text.lines().for_each(|line| self.leash.listener.hear(Notice::CommandSaid(line.into())));
        text
    }

    fn finish(&mut self, status: ExitStatus) -> io::Result<()> {
        let messages = self.log_messages();
        let mark = self.marks.take().map(|marks| marks.first()).transpose()?.flatten();
        let failure = match (status.success(), mark) {
            (true, None) => None,
            (true, Some(mark)) => Some(format!("failed, as a command on its {mark}")),
            (false, _) => Some(format!("failed ({status})")),
        };
        // What a command that exited with 0 has left running, such as a database that it restarted, stays.
        let spared = self.guard.take_if(|_| status.success());
        let spared = spared.map_or(Ok(()), |mut guard| guard.kill().and_then(|()| guard.wait()).map(drop));
        self.let_go();
        match failure {
            Some(failure) => Err(self.failed(format!("{failure}\n{}", last_lines(&messages)).trim_end())),
            None => spared,
        }
    }

    /// Its guard, if it still has one, then ends its process group.
    fn let_go(&mut self) {
        let mut state = self.leash.state();
        if self.process.as_ref().is_some_and(|process| state.process == Some(Pid::from_child(process))) {
            (state.process, state.lifeline) = (None, None);
        }
        ENDING.lock().extend(self.guard.take());
        reap();
    }

    /// Waits until nothing is left of the commands that failed or were stopped. Their guards end only once they have killed it.
    pub async fn until_remains_have_ended() {
        let began = Instant::now();
        while !reap() && began.elapsed() < Leash::PATIENCE {
            tokio::time::sleep(POLL).await;
        }
    }
}

/// `None` if it is still running after `patience`.
fn wait(process: &mut process::Child, patience: Option<Duration>) -> io::Result<Option<ExitStatus>> {
    let Some(patience) = patience else { return process.wait().map(Some) };
    let began = Instant::now();
    loop {
        match process.try_wait()? {
            // Most end just after their output does.
            None if began.elapsed() < patience => std::thread::sleep(began.elapsed().min(POLL)),
            status => return Ok(status),
        }
    }
}

/// Says whether all have ended.
fn reap() -> bool {
    let mut ending = ENDING.lock();
    ending.retain_mut(|process| matches!(process.try_wait(), Ok(None)));
    ending.is_empty()
}

fn last_bytes(file: &File, most: u64) -> io::Result<Vec<u8>> {
    let len = file.metadata()?.len();
    let mut last = vec![0; len.min(most) as usize];
    file.read_exact_at(&mut last, len.saturating_sub(most)).map(|()| last)
}

fn last_lines(text: &str) -> &str {
    let text = text.trim();
    let (cut, last) = text.split_at(text.ceil_char_boundary(text.len().saturating_sub(NOTED_BYTES)));
    last.split_once('\n').filter(|_| !cut.is_empty()).map_or(last, |(_, whole_lines)| whole_lines)
}

impl Read for Child {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.process.is_none() {
            let (output, inlet) = io::pipe()?;
            cairn_sys::widen_pipe(std::os::fd::AsFd::as_fd(&output));
            self.start(Some(inlet))?;
            let (leash, own) = (self.leash.clone(), self.process.as_ref().map(Pid::from_child));
            let end = move || {
                let mut state = leash.state();
                if state.process == own {
                    state.end_process();
                }
            };
            let output = self.output.insert(output);
            self.backlog = self.longest_wait.map(|limit| Backlog::watch(output, limit, end)).transpose()?;
        }
        let (process, output) = self.process.as_mut().zip(self.output.as_mut()).expect("it was just started");
        if let Some(patience) = self.patience.and_then(|patience| Timespec::try_from(patience).ok())
            && retry_on_intr(|| poll(&mut [PollFd::new(&*output, PollFlags::IN)], Some(&patience)))? == 0
        {
            return Err(self.too_quiet());
        }
        let read = output.read(buffer)?;
        if let Some(backlog) = &mut self.backlog
            && !backlog.note_read(read, buffer.len())
        {
            let seconds = backlog.limit.as_secs();
            return Err(self.failed(&format!(
                "was ended, as its output had waited {seconds} s for the cluster, and it may hold locks; see `cairn status`, or raise \
                 `dump_stall_timeout`"
            )));
        }
        if read == 0 && !buffer.is_empty() {
            let status = wait(process, self.patience)?.ok_or_else(|| self.too_quiet())?;
            self.finish(status)?;
        }
        Ok(read)
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        if let Some(process) = &mut self.process
            && matches!(process.try_wait(), Ok(None))
        {
            let _ = kill_process(Pid::from_child(process), Signal::TERM);
        }
        self.let_go();
        ENDING.lock().extend(self.process.take());
        self.log_messages();
    }
}
