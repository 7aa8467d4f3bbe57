//! Finds out how many more threads this process may start, and how much memory it may take.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use rustix::process::{Resource, getrlimit, getuid};

/// `u64::MAX` stands for no limit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limits {
    pub spare_threads: u64,
    pub memory_bytes: u64,
    /// Unlike the others, this counts what is reserved and never touched.
    pub address_bytes: u64,
}

impl Limits {
    /// Any number of spare threads from `enough_threads` on is the same to the caller.
    pub fn read(enough_threads: u64) -> Self {
        let limit = |resource| getrlimit(resource).current.unwrap_or(u64::MAX);
        let of_groups = Self::of_own_groups();
        Self {
            spare_threads: of_groups
                .spare_threads
                .min(spare_for_user(limit(Resource::Nproc), enough_threads)),
            memory_bytes: of_groups.memory_bytes.min(limit(Resource::Data)),
            address_bytes: limit(Resource::As),
        }
    }

    fn of_own_groups() -> Self {
        let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        Self::of_groups(Path::new("/sys/fs/cgroup"), &groups)
    }

    /// The tightest limits of the control groups that `groups` lists, of either version, and of those above them.
    fn of_groups(root: &Path, groups: &str) -> Self {
        let mut limits = Self { spare_threads: u64::MAX, memory_bytes: u64::MAX, address_bytes: u64::MAX };
        for line in groups.lines() {
            let [_, controller, path] = line.splitn(3, ':').collect::<Vec<_>>()[..] else { continue };
            let (has_tasks, memory_files): (bool, &[&str]) = match controller {
                "" => (true, &["memory.max", "memory.high"]),
                "pids" => (true, &[]),
                "memory" => (false, &["memory.limit_in_bytes"]),
                _ => continue,
            };
            for group in Path::new(path.trim_start_matches('/')).ancestors() {
                let read = |name| number_in(root.join(controller).join(group).join(name));
                if let Some(most) = has_tasks.then(|| read("pids.max")).flatten() {
                    let spare = most.saturating_sub(read("pids.current").unwrap_or(0));
                    limits.spare_threads = limits.spare_threads.min(spare);
                }
                let bytes = memory_files.iter().filter_map(|name| read(name));
                limits.memory_bytes = bytes.fold(limits.memory_bytes, u64::min);
            }
        }
        limits
    }
}

/// How much the kernel could cache for this process without swapping. A group's limit covers its caches too.
pub fn spare_memory_bytes() -> u64 {
    const UNKNOWN_KIBIBYTES: u64 = 1 << 20;
    let about = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let line = about.lines().find_map(|line| line.strip_prefix("MemAvailable:"));
    let kibibytes =
        line.and_then(|line| line.split_whitespace().next()?.parse().ok()).unwrap_or(UNKNOWN_KIBIBYTES);
    kibibytes.saturating_mul(1024).min(Limits::of_own_groups().memory_bytes / 2)
}

/// `None` also for `max`.
fn number_in(file: PathBuf) -> Option<u64> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}

/// The limit counts the threads of all of this user's processes, and doesn't bind root.
fn spare_for_user(limit: u64, enough: u64) -> u64 {
    if limit == u64::MAX || getuid().is_root() {
        return u64::MAX;
    }
    // Counting the user's own takes a look at every process, so the machine's total is tried first.
    let load = fs::read_to_string("/proc/loadavg").unwrap_or_default();
    let on_machine = load.split([' ', '/']).nth(4).and_then(|count| count.parse::<u64>().ok());
    let at_least = on_machine.map(|count| limit.saturating_sub(count));
    at_least.filter(|&spare| spare >= enough).unwrap_or_else(|| limit.saturating_sub(threads_of_user()))
}

fn threads_of_user() -> u64 {
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let processes = processes.filter(|entry| entry.file_name().as_encoded_bytes()[0].is_ascii_digit());
    let own = processes.filter_map(|entry| entry.path().join("task").metadata().ok());
    // A folder has two links, and one for each folder in it.
    own.filter(|tasks| tasks.uid() == getuid().as_raw()).map(|tasks| tasks.nlink().saturating_sub(2)).sum()
}

#[test]
fn the_tightest_group_on_the_way_to_the_root_counts() {
    let root = tempfile::tempdir().unwrap();
    for (name, content) in [
        ("slice/pids.max", "100\n"),
        ("slice/pids.current", "90\n"),
        ("slice/memory.max", "5000\n"),
        ("slice/a:b/pids.max", "50\n"),
        ("slice/a:b/pids.current", "1\n"),
        ("slice/a:b/memory.max", "max\n"),
        ("memory/memory.limit_in_bytes", "700\n"),
    ] {
        fs::create_dir_all(root.path().join(name).parent().unwrap()).unwrap();
        fs::write(root.path().join(name), content).unwrap();
    }
    let of = |groups| Limits::of_groups(root.path(), groups);
    let found = ["0::/slice/a:b\n", "3:cpu:/slice\n4:memory:/unseen\n", "junk"].map(of);
    assert_eq!(
        found.map(|limits| (limits.spare_threads, limits.memory_bytes)),
        [(10, 5000), (u64::MAX, 700), (u64::MAX, u64::MAX)]
    );
}
