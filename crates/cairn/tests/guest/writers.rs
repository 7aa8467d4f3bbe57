//! A restore asks for a file's writers on any local disk.

use anyhow::Result;
use cairn_guest::Host;

/// MINIX stands in for FAT, which the emulated machine can't format.
#[test]
fn a_file_in_use_stays_on_a_disk_whose_timestamps_are_not_trusted() -> Result<()> {
    let Some(host) = Host::boot(env!("CARGO_BIN_EXE_cairn"), 1)? else { return Ok(()) };
    host.sh("mkfs.minix -3 /dev/vdb 8192; mount --mkdir /dev/vdb /data; echo saved | tee /data/{log,page}; cairn backup /data")?;
    host.sh("echo defaced >/data/page; exec 7>>/data/log; echo begun >&7
        cairn restore latest / --path /data 2>/run/said || :; echo later >&7")?;
    assert_eq!(host.sh("cat /data/{log,page} | xargs")?.trim(), "saved begun later saved");
    host.sh(
        "grep 'log: .*open for writing' /run/said; cairn restore latest / --path /data; cmp /data/{log,page}",
    )
    .map(drop)
}
