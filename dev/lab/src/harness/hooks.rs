//! Stopping a real process at a named step. It needs a binary built with cairn-env's `step-hooks` feature.

use std::{fs, path::PathBuf};

use anyhow::Result;

use super::wait_for;

#[derive(Clone)]
pub struct Hooks(pub(super) PathBuf);

impl Hooks {
    /// The next process to reach the step will wait there.
    pub fn arm(&self, step: &str) -> Result<()> {
        Ok(fs::write(self.0.join(step), "")?)
    }

    /// All that reach the step will wait there, until it is disarmed and released.
    pub fn arm_for_all(&self, step: &str) -> Result<()> {
        // A process takes the hook by renaming it, which leaves both names of one file in place.
        fs::write(self.hit(step), "")?;
        Ok(fs::hard_link(self.hit(step), self.0.join(step))?)
    }

    /// Waits until a process is at the step, and returns its id.
    pub fn reached(&self, step: &str) -> Result<u32> {
        wait_for(step, || Ok(fs::read_to_string(self.hit(step)).ok().and_then(|pid| pid.parse().ok())))
    }

    /// Takes the hook away, unless a process has reached it already. Then it returns that process's id.
    pub fn disarm(&self, step: &str) -> Result<Option<u32>> {
        if fs::remove_file(self.0.join(step)).is_ok() { Ok(None) } else { self.reached(step).map(Some) }
    }

    pub fn release(&self, step: &str) -> Result<()> {
        Ok(fs::remove_file(self.hit(step))?)
    }

    fn hit(&self, step: &str) -> PathBuf {
        self.0.join(format!("{step}.hit"))
    }
}
