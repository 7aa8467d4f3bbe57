//! Tells when a dataset of ZFS last had its content swapped, by `zfs rollback` or `zfs receive`.
//!
//! A snapshot may have a file's new ctime with its old bytes, if those were written through a mapping. So no stamp counts across
//! a swap. The dataset keeps all its ids, and only the pool's history tells of it. Where that can't be read, no stamp counts at all.

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    io::{self, BufRead, BufReader},
    os::{fd::AsFd, unix::ffi::OsStrExt},
    process::{Command, Stdio},
};

use crate::mounts::Table;

/// The transaction group of each dataset's last swap.
type LastSwaps = BTreeMap<String, u64>;

#[derive(Debug, PartialEq)]
pub struct NoHistory;

#[derive(Default)]
pub struct Swaps {
    /// By their devices.
    datasets: BTreeMap<u64, Vec<u8>>,
    pools: BTreeMap<Vec<u8>, Option<LastSwaps>>,
}

impl Swaps {
    /// It fails where the history can't be read, which takes root outside a container.
    pub fn last_on(&mut self, device: u64) -> Result<Option<u64>, NoHistory> {
        if !self.datasets.contains_key(&device) {
            self.datasets = Table::read().rows().iter().map(|row| (row.device, row.source.clone())).collect();
        }
        let dataset = self.datasets.get(&device).ok_or(NoHistory)?;
        let pool = dataset.split(|byte| b"/@".contains(byte)).next().ok_or(NoHistory)?;
        let swaps = self.pools.entry(pool.into()).or_insert_with(|| {
            // Cron's search path lacks the administrator's programs.
            ["zpool", "/usr/sbin/zpool", "/sbin/zpool"].into_iter().find_map(|it| read_history(it, pool).ok())
        });
        Ok(swaps.as_ref().ok_or(NoHistory)?.get(str::from_utf8(dataset).or(Err(NoHistory))?).copied())
    }
}

fn read_history(program: &str, pool: &[u8]) -> io::Result<LastSwaps> {
    let ((output, inlet), mut command) = (io::pipe()?, Command::new(program));
    command.args(["history", "-i"]).arg(OsStr::from_bytes(pool)).stdin(Stdio::null()).stderr(Stdio::null());
    let mut child = cairn_sys::launcher::spawn(command, [None, Some(inlet.as_fd()), None])?;
    drop(inlet);
    let mut swaps = LastSwaps::new();
    let read = BufReader::new(output)
        .split(b'\n')
        .try_for_each(|line| line.map(|line| _ = note(&mut swaps, &String::from_utf8_lossy(&line))));
    let has_succeeded = child.wait()?.success();
    read.and_then(|()| if has_succeeded { Ok(swaps) } else { Err(io::ErrorKind::PermissionDenied.into()) })
}

/// An internal event is printed as `TIME [txg:NUMBER] EVENT DATASET (ID) DETAILS`.
fn note(swaps: &mut LastSwaps, line: &str) -> Option<()> {
    let (group, event) = line.split_once(' ')?.1.strip_prefix("[txg:")?.split_once("] ")?;
    if let Some(clone) = event.strip_prefix("clone swap ") {
        swaps.insert(clone.split_once("/%")?.0.into(), group.parse().ok()?);
    } else {
        let (old, details) = event.strip_prefix("rename ")?.split_once(" (")?;
        let new = details.split_once("-> ")?.1.trim_end();
        let is_moved = |name: &String, _: &mut u64| {
            name.strip_prefix(old).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
        };
        let moved = Vec::from_iter(swaps.extract_if(.., is_moved));
        swaps.extend(moved.into_iter().map(|(name, group)| (name.replacen(old, new, 1), group)));
    }
    Some(())
}

#[test]
fn the_last_swap_follows_its_dataset_through_renames() {
    let history = "History for 'tank':
        2027-01-09.15:00:00 [txg:20] clone swap tank/a/my home/%rollback (140) parent=my home
        2027-01-09.15:00:01 [txg:21] clone swap tank/ab/%recv (141) parent=ab
        2027-01-09.15:00:02 [txg:22] clone swap tank/ab/%recv (142) parent=ab
        2027-01-09.15:00:03 [txg:23] rename tank/ab@noon (77) -> @night
        2027-01-09.15:00:04 [txg:24] rename tank/a (54) -> tank/c
        2027-01-09.15:00:04 zfs rename tank/a tank/c";
    let mut swaps = LastSwaps::new();
    history.lines().for_each(|line| _ = note(&mut swaps, line.trim_start()));
    assert_eq!(swaps, [("tank/ab".into(), 22), ("tank/c/my home".into(), 20)].into());
}

#[test]
fn a_history_that_is_refused_or_missing_does_not_pass_for_one_without_swaps() {
    assert!(read_history("true", b"tank").is_ok_and(|swaps| swaps.is_empty()));
    assert!(read_history("false", b"tank").is_err());
    let datasets = [(1, "known/a"), (2, "closed/a")].map(|(device, name)| (device, name.into())).into();
    let pools = [("known".into(), Some(LastSwaps::new())), ("closed".into(), None)].into();
    let mut swaps = Swaps { datasets, pools };
    assert_eq!([1, 2].map(|device| swaps.last_on(device)), [Ok(None), Err(NoHistory)]);
}
