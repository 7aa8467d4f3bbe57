//! Tests that run the `cairn` binary in an emulated Debian, on real volumes and under systemd. Each boots a guest.

mod crashes;
mod finding;
mod nights;
mod quotas;
mod record;
mod room;
mod serving;
mod writers;
mod zfs;

use anyhow::Result;
use cairn_guest::Host;

/// A guest with the volume group `vg` on `/dev/vdb`, and more empty disks after that.
fn host_with_group() -> Result<Option<Host>> {
    let host = Host::boot(env!("CARGO_BIN_EXE_cairn"), 4)?;
    host.iter().try_for_each(|host| host.sh("vgcreate vg /dev/vdb").map(drop))?;
    Ok(host)
}

/// Makes a file system on the device, and mounts it. Options of `mkfs` may follow its `kind`.
fn format(host: &Host, kind: &str, device: &str, folder: &str) -> Result<()> {
    // ext4 would zero its inode tables a few seconds later, which can overflow a small snapshot.
    let options = if kind.starts_with("ext4") { "noinit_itable" } else { "defaults" };
    host.sh(&format!("mkfs.{kind} -q {device}; mount --mkdir -o {options} {device} {folder}")).map(drop)
}

/// One job that saves the paths from snapshots, with further lines.
fn write_job(host: &Host, paths: &[&str], more: &str) -> Result<()> {
    // Under one name, a path that leaves the job would be a loss.
    let name = format!("job{}", paths.concat().replace('/', "-"));
    let job = format!("[[job]]\nname = '{name}'\npaths = {paths:?}\nsnapshot = true\n{more}\n");
    host.write("/etc/cairn/jobs.toml", &job)
}

/// Starts a job that does nothing once its snapshots are made, and returns then. Its process is in `/run/pid`.
fn start_stuck_job(host: &Host, paths: &[&str]) -> Result<()> {
    write_job(host, paths, "after_snapshot = 'echo $CAIRN_RESULT >/run/result; sleep 3000'")?;
    host.sh("rm -f /run/result; cairn run >/run/said 2>&1 & echo $! >/run/pid")?;
    host.wait_until("[ -s /run/result ] || ! kill -0 $(</run/pid)")?;
    host.sh("grep -x made /run/result || { sleep 1; cat /run/said; false; }")?;
    write_job(host, paths, "")
}

/// The names of Cairn's snapshots, devices, mounts and notes.
fn left_over(host: &Host) -> Result<String> {
    host.sh("{ lvs; dmsetup ls; cat /proc/mounts; ls /var/lib/cairn-jobs; [ ! -d /sys/module/zfs ] || zfs list -t snapshot; } |
        sed -n '/cairn-*snapshot/p'")
}

/// The text of a job's flaws, with their paths.
fn flaws(outcome: &serde_json::Value) -> String {
    outcome["backup"]["flaws"].to_string()
}
