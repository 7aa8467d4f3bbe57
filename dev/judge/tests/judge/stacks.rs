//! The sources on Debian's kernel, above the stacks of devices that servers have.

use std::{env, fs};

use anyhow::Result;
use cairn_guest::{Host, Image, Machine};

#[test]
fn no_source_misses_a_change_on_raid_lvm_and_dm_crypt() -> Result<()> {
    let Some(image) = Image::find()? else { return Ok(()) };
    let machine = Machine::boot(image, 2, &[])?;
    stack_volumes(&machine)?;
    judge_sources(&machine)?;
    // Whole backups take minutes under emulation, even with an optimised program.
    match env::var_os("CAIRN_BIN").map(|program| Host::boot(program, 2)).transpose()?.flatten() {
        Some(host) => stack_volumes(&host).and_then(|()| judge_backups(&host)),
        None => Ok(()),
    }
}

fn stack_volumes(machine: &Machine) -> Result<()> {
    fs::copy(env!("CARGO_BIN_EXE_cairn-judge"), machine.share().join("judge"))?;
    machine.sh(
        "install /share/judge /usr/bin; seq 99 >/key
        mdadm --create /dev/md0 --run --quiet --assume-clean --level 1 --raid-devices 2 /dev/vdb /dev/vdc
        cryptsetup open --type plain --cipher aes-xts-plain64 --key-size 256 --key-file /key /dev/md0 secret
        vgcreate -q vg /dev/mapper/secret
        for kind in ext4 xfs; do
            lvcreate -qy -L 320m -n $kind vg; mkfs.$kind -q /dev/vg/$kind; mount --mkdir -o lazytime /dev/vg/$kind /$kind
        done",
    )?;
    Ok(())
}

fn judge_backups(host: &Host) -> Result<()> {
    fs::copy(&host.cluster.admin().config, host.share().join("admin.toml"))?;
    let judge = |kind: &str, options: &str| {
        host.run(&format!(
            "uname -r; judge backups --admin /share/admin.toml {options} $(mktemp -dp /{kind})"
        ))
    };
    for (seed, kind) in crate::seeds().flat_map(|seed| [(seed, "ext4"), (seed, "xfs")]) {
        let ended = judge(kind, &format!("--seed {seed} --snapshots"))?;
        eprintln!("{kind}: {}", ended.stdout);
        assert_eq!(ended.code, 0, "{}", ended.stderr);
    }
    let ended = judge("ext4", "--plant-miss")?;
    assert!(ended.code == 1 && ended.stdout.contains("differs from a full reading"), "{ended:?}");
    Ok(())
}

fn judge_sources(machine: &Machine) -> Result<()> {
    // The journal of ext4 needs the probe on this kernel. Each run ends with a scan that checks the journal.
    let runs: &[&str] = if crate::seeds().count() > 1 { &["--journal", ""] } else { &["--journal"] };
    for seed in crate::seeds() {
        for (kind, options) in
            ["ext4", "xfs"].into_iter().flat_map(|kind| runs.iter().map(move |it| (kind, it)))
        {
            eprintln!(
                "{kind} {options}: {}",
                machine.sh(&format!("judge ways --seed {seed} {options} $(mktemp -dp /{kind})"))?
            );
        }
    }
    assert_eq!(machine.sh("cat /sys/kernel/tracing/kprobe_events; ls /sys/kernel/tracing/instances")?, "");
    Ok(())
}
