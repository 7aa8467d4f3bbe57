//! The exit codes of the `cairn` command.

/// How a command ended. An error exits with 1, and wrong usage with 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Complete = 0,
    /// The command has already said what is wrong.
    Failed = 1,
    /// A snapshot was saved, but some of its files were unreadable or changed while read. Or a purge has left
    /// chunks that nothing needs, or an import has left out hosts. Or too few voters have a change that protects data.
    /// Or a recovery may lack snapshots that it can't name. Or a dump of a database lacks its log.
    Incomplete = 3,
    /// The file of jobs has a mistake.
    WrongUsage = 2,
    /// A job is unsaved, and it is too late to try again tonight.
    OutOfTime = 4,
}

impl Exit {
    pub fn complete_if(is_complete: bool) -> Self {
        if is_complete { Self::Complete } else { Self::Incomplete }
    }
}
