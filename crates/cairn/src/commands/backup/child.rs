//! A command's output, as a stream that ends well only if the command does.

use std::{
    ffi::OsString,
    io::{self, Read},
    process::{Child, Command, Stdio},
};

pub struct ChildOutput {
    command: Command,
    /// Started by the first read, so that a backup that can't begin doesn't start a database dump.
    child: Option<Child>,
}

impl ChildOutput {
    /// `words` holds a program and its arguments.
    pub fn new(words: &[OsString]) -> Self {
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).stdout(Stdio::piped());
        Self { command, child: None }
    }
}

impl Read for ChildOutput {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let program = self.command.get_program().to_owned();
        let failed = |cause: String| io::Error::other(format!("the command {program:?} {cause}"));
        let child = match &mut self.child {
            Some(child) => child,
            None => self
                .child
                .insert(self.command.spawn().map_err(|cause| failed(format!("didn't start: {cause}")))?),
        };
        let read = child.stdout.as_mut().expect("it is piped").read(buffer)?;
        if read == 0 && !buffer.is_empty() {
            let status = child.wait()?;
            if !status.success() {
                return Err(failed(format!("failed ({status})")));
            }
        }
        Ok(read)
    }
}
