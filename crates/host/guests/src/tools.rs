//! Runs the programs of QEMU and libvirt.

use std::{
    fs::File,
    io::{self, Read, Seek},
    os::fd::{AsFd, BorrowedFd},
    process::{Child, Command, Stdio},
};

use cairn_core::{Context, Result, ensure};
use rustix::fs::{MemfdFlags, memfd_create};

use crate::monitor::wait_until;

/// Dropping it ends it.
pub struct Daemon(pub Child);

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Returns what the program printed. One that doesn't end, as when libvirt hangs, is killed.
pub fn run(command: Command) -> Result<String> {
    run_on(command, None)
}

/// The same, with a standard input.
pub fn run_on(mut command: Command, input: Option<BorrowedFd>) -> Result<String> {
    let name = command.get_program().to_string_lossy().into_owned();
    let (output, errors) = (capture()?, capture()?);
    command.env("LC_ALL", "C").stdin(Stdio::null());
    let mut child = cairn_sys::launcher::spawn(command, [input, Some(output.as_fd()), Some(errors.as_fd())])
        .context(|| format!("can't run {name}"))?;
    let ended = wait_until(&name, || Ok(child.try_wait()?.is_some()));
    let status = child.kill().and_then(|()| child.wait())?;
    ended?;
    ensure!(status.success(), Io, "{name} failed: {}", one_line(&errors)?);
    Ok(text_of(&output)?)
}

pub fn capture() -> io::Result<File> {
    Ok(memfd_create("output", MemfdFlags::CLOEXEC)?.into())
}

pub fn one_line(captured: &File) -> io::Result<String> {
    Ok(Vec::from_iter(text_of(captured)?.split_whitespace().filter(|word| *word != "error:")).join(" "))
}

pub fn text_of(mut captured: &File) -> io::Result<String> {
    let mut bytes = Vec::new();
    captured.rewind()?;
    captured.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into())
}

/// Sixteen hexadecimal digits.
pub fn random() -> String {
    format!("{:016x}", getrandom::u64().expect("the kernel gives random numbers"))
}

/// Thirty-two hexadecimal digits.
pub fn digest(value: &impl serde::Serialize) -> String {
    blake3::hash(&serde_json::to_vec(value).expect("it is plain data")).to_hex()[..32].into()
}
