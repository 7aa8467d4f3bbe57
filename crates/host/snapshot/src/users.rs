//! The users of this machine.

use cairn_core::{Result, error, escape};
use nix::unistd::User;

pub fn unknown(kind: &str, name: &str, machine: &str) -> cairn_core::Error {
    error!(Invalid, "{machine} has no {kind} {}; give its number", escape(name))
}

pub fn local_user(name: &str) -> Result<Option<User>> {
    User::from_name(name).map_err(|errno| error!(Io, "can't look up the user {}: {errno}", escape(name)))
}

/// The number of a user of this machine, given by name or number.
pub fn local_uid(user: &str) -> Result<u32> {
    let by_name =
        |_| Ok(local_user(user)?.ok_or_else(|| unknown("user", user, "this machine"))?.uid.as_raw());
    // The highest number tells `chown` to change nothing.
    user.parse().ok().filter(|&id| id != u32::MAX).ok_or(()).or_else(by_name)
}
