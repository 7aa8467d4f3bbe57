//! Whether the restore that made a draft still runs.

use std::time::{Duration, SystemTime};

use cairn_format::tree::Time;
use rustix::{
    io::Errno,
    param::clock_ticks_per_second,
    process::{Pid, test_kill_process},
    time::{ClockId, clock_gettime},
};

/// A process's start and a file's times are both counted in ticks.
const SLACK: Duration = Duration::from_millis(100);

/// The process that has made a name of `prefix`, its id and a number.
pub fn maker_of(name: &[u8], prefix: &str) -> Option<Pid> {
    let (pid, number) = str::from_utf8(name.strip_prefix(prefix.as_bytes())?).ok()?.split_once('-')?;
    u64::from_str_radix(number, 16).ok().filter(|_| number.len() == 16)?;
    Pid::from_raw(pid.parse().ok().filter(|&pid| pid > 0)?)
}

/// Whether the process that had the id `pid` at the time `then` has ended. Ids recur, in a container with every run.
pub fn has_ended(pid: Pid, then: Time) -> bool {
    let then = u64::try_from(then.seconds)
        .map(|seconds| SystemTime::UNIX_EPOCH + Duration::new(seconds, then.nanoseconds));
    test_kill_process(pid) == Err(Errno::SRCH)
        || start_of(pid).zip(then.ok()).is_some_and(|(start, then)| then + SLACK < start)
}

fn start_of(pid: Pid) -> Option<SystemTime> {
    let stat = std::fs::read(format!("/proc/{}/stat", pid.as_raw_nonzero())).ok()?;
    // It is field 22 of proc_pid_stat(5). The second is the name, in brackets, and may hold anything.
    let after_name = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?;
    let ticks: u64 = after_name.split_whitespace().nth(19)?.parse().ok()?;
    let started = Duration::from_millis(ticks * 1000 / clock_ticks_per_second());
    let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).ok()?;
    SystemTime::now().checked_sub(uptime.saturating_sub(started))
}
