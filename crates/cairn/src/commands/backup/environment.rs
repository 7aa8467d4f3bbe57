//! The environment can tell a command what to dump, as `PGDATABASE` does, so it tells one unnamed job from another.

use std::{ffi::OsString, os::unix::ffi::OsStrExt};

/// The names that systemd, a login, a terminal or a shell sets anew for each run. An unknown name counts, since a series
/// too many costs only space.
const OF_ONE_RUN: &str = "_ COLORFGBG COLORTERM COLUMNS DISPLAY HOSTNAME INVOCATION_ID JOURNAL_STREAM LANG LANGUAGE LINES \
    LISTEN_FDNAMES LISTEN_FDS LISTEN_PID LS_COLORS MAINPID MANAGERPID NOTIFY_SOCKET OLDPWD PATH PWD RUST_BACKTRACE RUST_LOG \
    SHELL SHLVL SSH_AGENT_PID SSH_AUTH_SOCK SSH_CLIENT SSH_CONNECTION SSH_TTY STY SUDO_COMMAND SUDO_GID SUDO_HOME SUDO_TTY \
    SUDO_UID SUDO_USER TERM TERMCAP TERM_PROGRAM TERM_PROGRAM_VERSION TERM_SESSION_ID TMUX TMUX_PANE TRIGGER_PATH \
    TRIGGER_TIMER_MONOTONIC_USEC TRIGGER_TIMER_REALTIME_USEC TRIGGER_UNIT WATCHDOG_PID WATCHDOG_USEC WINDOW WINDOWID";
/// The starts of whole families of those.
const FAMILIES: &str = "CAIRN_ DBUS_ LC_ MEMORY_PRESSURE_ MONITOR_EXIT_ MONITOR_INVOCATION_ MONITOR_SERVICE_ MONITOR_UNIT SYSTEMD_ XDG_";
/// The ends of the names of secrets. A new password reaches the same data.
const OF_SECRETS: &str =
    "PASSWORD PASSWD PASSPHRASE _PASS SSHPASS _PWD SECRET SECRET_KEY SECRET_ACCESS_KEY TOKEN";

/// The variables that may decide a command's output, in a fixed order.
pub fn deciding(variables: impl Iterator<Item = (OsString, OsString)>) -> Vec<u8> {
    let counts = |name: &str| {
        !OF_ONE_RUN.split(' ').any(|known| name == known)
            && !FAMILIES.split(' ').any(|start| name.starts_with(start))
            && !OF_SECRETS.split(' ').any(|end| name.ends_with(end))
    };
    let mut variables: Vec<_> = variables.filter(|(name, _)| counts(&name.to_string_lossy())).collect();
    variables.sort();
    variables
        .iter()
        .flat_map(|(name, value)| [b"\0", name.as_bytes(), b"=", value.as_bytes()].concat())
        .collect()
}

#[test]
fn a_name_counts_though_it_begins_like_one_that_does_not() {
    let counts = |name: &str| !deciding([(name.into(), "shop".into())].into_iter()).is_empty();
    assert!(
        ["SSH_HOST", "PATH_TO_DB", "_DB", "LANGUAGE_PACK", "COMPASS_DB", "TERMINAL_ID"]
            .into_iter()
            .all(counts)
    );
    assert!(
        !["SSH_CLIENT", "PATH", "_", "LC_ALL", "PGPASSWORD", "MYSQL_PWD", "OLDPWD"].into_iter().any(counts)
    );
}
