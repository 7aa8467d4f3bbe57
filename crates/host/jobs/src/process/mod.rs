//! The processes that a job starts, and how they are ended.

mod backlog;
mod child;
mod leash;

pub use self::{child::Child, leash::Leash};

/// How much of this process a job's commands share. By default they share nothing, as a server would have it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Attendance {
    /// They stay in its process group, since only that can ask a person for a password.
    pub shares_process_group: bool,
    /// They write their messages straight to its standard error, so none are kept with a failure.
    pub shares_standard_error: bool,
}
