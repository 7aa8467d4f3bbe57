//! What a job does with its two cores, as the kernel sees it. This works for any release.

use std::{
    collections::HashSet,
    fs,
    sync::{LazyLock, mpsc},
    thread::scope,
    time::{Duration, Instant},
};

use anyhow::Result;
use cairn_lab::harness::{Finished, Process, cpu_of};
use parking_lot::Mutex;

use super::running::join;

pub const INTERVAL: Duration = Duration::from_millis(250);

/// The first is measured. The rest of an interval goes to the first of the others that applies at its end.
pub const STATES: [&str; 6] = [
    "computing",
    "waiting for a core",
    "on disk",
    "sending",
    "waiting for its one busy thread",
    "waiting for replies",
];

/// The shares of one interval, by state.
pub type Shares = [f32; STATES.len()];

/// Waits for the process, and adds to `states` for each interval meanwhile.
pub fn watch(process: Process, states: &mut Vec<Shares>) -> Result<Finished> {
    let (pid, (ending, ended)) = (process.pid(), mpsc::channel::<()>());
    scope(|scope| {
        let peak = scope.spawn(move || {
            let (began, mut used, mut peak) = (Instant::now(), Duration::ZERO, None);
            for interval in 1.. {
                let left = (began + INTERVAL * interval).saturating_duration_since(Instant::now());
                if ended.recv_timeout(left) != Err(mpsc::RecvTimeoutError::Timeout) {
                    break;
                }
                let pid = worker_of(pid);
                // Time that a late look has missed is carried into the next interval.
                let spent = cpu_of(pid).saturating_sub(used).min(2 * INTERVAL);
                used += spent;
                let mut shares = Shares::default();
                shares[0] = spent.div_duration_f32(2 * INTERVAL);
                shares[other_state(pid)] = 1.0 - shares[0];
                states.push(shares);
                peak = peak_bytes(pid).or(peak);
            }
            peak
        });
        let finished = process.wait();
        drop(ending);
        // What the kernel reports at the end includes the lab's own peak.
        finished.map(|it| Finished { peak_bytes: join(peak).unwrap_or(0), ..it })
    })
}

/// `cairn run` only supervises a child, which does the work.
fn worker_of(pid: u32) -> u32 {
    let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
    children.split(' ').next().and_then(|child| child.parse().ok()).unwrap_or(pid)
}

/// The time that a virtual machine's own host has withheld from the cores on which this thread may run.
pub fn stolen_seconds() -> Result<f64> {
    let allowed = rustix::thread::sched_getaffinity(None)?;
    let ticks = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        fields.next()?.parse().ok().filter(|&core| allowed.is_set(core))?;
        fields.nth(7)?.parse::<f64>().ok()
    };
    Ok(fs::read_to_string("/proc/stat")?.lines().filter_map(ticks).sum::<f64>() / 100.0)
}

pub fn peak_bytes(pid: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kibibytes =
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"))?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}

fn other_state(pid: u32) -> usize {
    let below = |name| fs::read_dir(format!("/proc/{pid}/{name}")).into_iter().flatten().flatten();
    let state = |thread: fs::DirEntry| {
        fs::read_to_string(thread.path().join("stat")).ok()?.rsplit_once(") ")?.1.chars().next()
    };
    let threads = Vec::from_iter(below("task").filter_map(state));
    let running = threads.iter().filter(|&&state| state == 'R').count();
    let is_sending = || {
        let sockets = Vec::from_iter(below("fd").filter_map(|it| fs::read_link(it.path()).ok()));
        has_unsent_bytes(
            sockets.iter().filter_map(|it| it.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')),
        )
    };
    match running {
        2.. => 1,
        _ if threads.contains(&'D') => 2,
        _ if is_sending() => 3,
        1 => 4,
        _ => 5,
    }
}

/// Whether one of the TCP sockets with these inodes has more than a small request that its peer hasn't taken yet.
fn has_unsent_bytes<'a>(mut inodes: impl Iterator<Item = &'a str>) -> bool {
    /// The table is long, so all jobs share one reading of it.
    static SENDING: LazyLock<Mutex<(Instant, HashSet<String>)>> =
        LazyLock::new(|| Mutex::new((Instant::now(), HashSet::new())));
    let mut sending = SENDING.lock();
    if sending.0.elapsed() > INTERVAL / 2 {
        let inode = |line: &str| {
            let fields = Vec::from_iter(line.split_whitespace());
            let unsent = u64::from_str_radix(fields.get(4)?.split_once(':')?.0, 16).ok()?;
            fields.get(9).filter(|_| unsent > 16 << 10).map(ToString::to_string)
        };
        let table = fs::read_to_string("/proc/net/tcp").unwrap_or_default();
        *sending = (Instant::now(), table.lines().filter_map(inode).collect());
    }
    inodes.any(|inode| sending.1.contains(inode))
}
