//! Scratch folders, and the programs that run in them. Neither outlasts a killed process for long.

use std::{
    ffi::OsStr,
    fs::{self, File, Permissions},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Duration,
};

use cairn_core::{Context, Result, ensure, error, escape_path};
use cairn_sys::Lockable;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

const PREFIX: &str = "cairn-db-";
const LINES_QUOTED: usize = 8;

/// Whether the path lies in one of these folders.
pub fn is_own(path: &Path) -> bool {
    path.iter().any(|name| name.as_encoded_bytes().starts_with(PREFIX.as_bytes()))
}

/// `/tmp` often lies in memory.
pub fn scratch_or_default(scratch: Option<&Path>) -> PathBuf {
    scratch.map(Into::into).or(std::env::var_os("TMPDIR").map(Into::into)).unwrap_or("/var/tmp".into())
}

/// Others may pass through it, so that a server's user can reach a folder of its own there.
pub struct Work {
    folder: TempDir,
    _lock: Lockable,
}

impl Work {
    /// It first removes the folders that killed processes have left.
    pub fn new(scratch: &Path) -> Result<Self> {
        let make = || -> std::io::Result<Self> {
            for entry in fs::read_dir(scratch)?.flatten().filter(|entry| is_own(entry.file_name().as_ref())) {
                let is_roots = entry.metadata().is_ok_and(|it| it.is_dir() && it.uid() == 0);
                let lock =
                    || File::options().append(true).open(entry.path().join("lock")).map(Lockable::from);
                if is_roots && lock().is_ok_and(|lock| lock.try_lock().is_ok()) {
                    fs::remove_dir_all(entry.path()).ok();
                }
            }
            let folder = tempfile::Builder::new().prefix(PREFIX).tempdir_in(std::path::absolute(scratch)?)?;
            fs::set_permissions(&folder, Permissions::from_mode(0o711))?;
            let lock = Lockable::from(File::create(folder.path().join("draft"))?);
            lock.try_lock()?;
            fs::rename(folder.path().join("draft"), folder.path().join("lock"))?;
            Ok(Self { folder, _lock: lock })
        };
        make().context(|| format!("can't make a scratch folder in {}", escape_path(scratch)))
    }

    /// Makes a new folder that only its owner can enter.
    pub fn folder(&self, purpose: &str) -> Result<PathBuf> {
        let mut builder = tempfile::Builder::new();
        builder.prefix(purpose).rand_bytes(3).permissions(Permissions::from_mode(0o700));
        Ok(builder.tempdir_in(&self.folder)?.keep())
    }
}

pub fn give(folder: &Path, (uid, gid): (u32, u32)) -> Result<()> {
    output(Command::new("chown").args(["-Rh", &format!("{uid}:{gid}")]).arg(folder)).map(drop)
}

pub fn ids_of(user: &str) -> Result<(u32, u32)> {
    let found = nix::unistd::User::from_name(user).ok().flatten();
    let absent = || error!(NotFound, "this machine has no user {user:?}; install the database server first");
    found.map(|it| (it.uid.as_raw(), it.gid.as_raw())).ok_or_else(absent)
}

/// It runs with none of this process's environment but the path, and is stopped when the calling thread ends.
pub fn command_as(program: impl AsRef<OsStr>, (uid, gid): (u32, u32), last_signal: &str) -> Command {
    let mut command = Command::new("setpriv");
    command.args([format!("--reuid={uid}"), format!("--regid={gid}"), format!("--pdeathsig={last_signal}")]);
    let is_known = nix::unistd::User::from_uid(uid.into()).is_ok_and(|it| it.is_some());
    command.arg(if is_known { "--init-groups" } else { "--clear-groups" }).arg(program);
    command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
    command.current_dir("/").stdin(Stdio::null());
    command
}

/// What it prints, or else the end of what it complains of.
pub fn output(command: &mut Command) -> Result<Vec<u8>> {
    let ended = command.output().context(|| format!("can't run {:?}", command.get_program()))?;
    ensure!(ended.status.success(), Io, "{} ({})", last_lines(&ended.stderr), ended.status);
    Ok(ended.stdout)
}

pub fn last_lines(said: &[u8]) -> String {
    let said = String::from_utf8_lossy(said);
    let lines = Vec::from_iter(said.lines().map(|line| &line[..line.floor_char_boundary(400)]));
    // The line that says what is wrong may come long before the last.
    let first =
        lines.iter().rposition(|line| ["ERROR", "FATAL", "PANIC"].iter().any(|word| line.contains(word)));
    let first = first.unwrap_or(lines.len().saturating_sub(LINES_QUOTED));
    Vec::from_iter(lines[first..].iter().take(LINES_QUOTED).map(|line| line.trim())).join(" ")
}

/// A scratch server. Dropping it ends it at once.
pub struct Daemon {
    child: Child,
    log: PathBuf,
    last_signal: Signal,
}

impl Daemon {
    pub fn start(mut command: Command, log: &Path, last_signal: Signal) -> Result<Self> {
        let file = File::create(log)?;
        let child = command.stdout(file.try_clone()?).stderr(file).spawn();
        Ok(Self { child: child.context(|| "can't run setpriv")?, log: log.into(), last_signal })
    }

    pub fn said(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into()
    }

    /// Recovery takes as long as it takes, so this fails only once the server has ended, or `attempt` does.
    pub fn until<T>(&mut self, mut attempt: impl FnMut() -> Result<Option<T>>) -> Result<T> {
        let mut pause = Duration::from_millis(10);
        loop {
            if let Some(done) = attempt()? {
                return Ok(done);
            }
            let has_ended = self.child.try_wait()?.is_some();
            ensure!(!has_ended, Io, "the scratch server has ended: {}", last_lines(self.said().as_bytes()));
            std::thread::sleep(pause);
            pause = (pause * 9 / 8).min(Duration::from_millis(500));
        }
    }

    pub fn stop(mut self, signal: Signal) -> Result<()> {
        kill_process(Pid::from_child(&self.child), signal).map_err(std::io::Error::from)?;
        let is_clean = self.child.wait()?.success();
        ensure!(
            is_clean,
            Io,
            "the scratch server didn't stop cleanly: {}",
            last_lines(self.said().as_bytes())
        );
        Ok(())
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        if let Ok(None) = self.child.try_wait() {
            kill_process(Pid::from_child(&self.child), self.last_signal).ok();
            self.child.wait().ok();
        }
    }
}
