//! A real Linux guest, with the real agent, that writes during its backups.

use std::{
    io::{BufRead, BufReader, Write},
    os::unix::net::UnixStream,
};

use anyhow::{Context, Result};
use cairn_guest::{Image, Machine};
use cairn_lab::harness::{Process, Signal, wait_for};

use crate::rig::{MIB, Rig, bytes_read, has, kill_keeper};

/// Each file is synced on one disk and then on the other, and only then counted.
const WRITER: &str = "for ((n = 1; ; n++)); do
    for disk in one two; do seq $n $((n + 2000)) >/$disk/$n; sync /$disk/$n /$disk; done
    echo $n >/run/next; mv /run/next /run/synced
done";

/// The agent runs this before each freeze. It lets the test act while the freeze is under way.
const HOOK: &str = "#!/bin/sh
echo $1 >>/run/hooked
while [ $1 = freeze ] && [ -e /run/stall ]; do sleep 0.1; done
[ ! -e /run/refuse ]
";

fn boot(rig: &Rig, image: Image) -> Result<Machine> {
    let folder = rig.folder.display();
    let mut options = format!(
        "-qmp unix:{folder}/g.qmp,server=on,wait=off -chardev socket,id=ga,path={folder}/ga,server=on,wait=off \
         -device virtserialport,chardev=ga,name=org.qemu.guest_agent.0 -qmp unix:{folder}/g.test,server=on,wait=off"
    );
    // The root disk must stay the first on the bus.
    for (disk, slot) in [("one", 20), ("two", 21)] {
        rig.sh(&format!("mkfs.ext4 -q -b 4096 {disk} 256M; qemu-img convert -O qcow2 {disk} {disk}.qcow2"))?;
        options += &format!(
            " -blockdev qcow2,node-name=node-{disk},file.driver=file,file.filename={folder}/{disk}.qcow2 \
             -device virtio-blk-pci,drive=node-{disk},id={disk},addr={slot:x}"
        );
    }
    let machine =
        Machine::boot_from(&image.root(), image, 0, &[], options.split(' ').map(Into::into).collect())?;
    machine.write("/root/hook", HOOK)?;
    machine.sh(&format!(
        "mount --mkdir /dev/vdb /one; mount --mkdir /dev/vdc /two; chmod +x hook
        systemctl stop qemu-guest-agent
        qemu-ga --daemonize --statedir=/run --fsfreeze-hook=/root/hook
        bash -c '{WRITER}' &"
    ))?;
    machine.wait_until("[ -e /run/synced ] && ls -l /proc/$(pidof qemu-ga)/fd | grep vport")?;
    Ok(machine)
}

fn is_migration_barred(rig: &Rig) -> Result<bool> {
    let mut line = UnixStream::connect(rig.folder.join("g.test"))?;
    line.write_all(br#"{"execute": "qmp_capabilities"} {"execute": "query-migrate", "id": "last"}"#)?;
    let mut answers = BufReader::new(line).lines().map_while(Result::ok);
    Ok(answers.find(|answer| answer.contains("last")).context("QEMU has ended")?.contains("cairn-backup"))
}

fn synced(machine: &Machine) -> Result<u64> {
    Ok(machine.sh("cat /run/synced")?.parse()?)
}

/// The guest has the test's own folder mounted.
const SKIP_SHARE: &str = "--skip-disk=virtio-9p-pci";

#[test]
fn a_writing_guest_is_saved_with_every_synced_file_and_is_always_thawed() -> Result<()> {
    let (Some(image), true) = (Image::find()?, has("e2fsck debugfs")?) else { return Ok(()) };
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let machine = boot(&rig, image)?;
    let keeps_writing = || machine.wait_until(&format!("(($(</run/synced) > {}))", synced(&machine)? + 2));

    for (round, is_frozen) in [true, true, false].into_iter().enumerate() {
        let count = synced(&machine)?;
        let report =
            rig.back_up("g", if is_frozen { &[SKIP_SHARE] } else { &[SKIP_SHARE, "--no-freeze"] })?;
        assert!(report["frozen"] == is_frozen && (round == 0 || bytes_read(&report) < 200 * MIB), "{report}");
        for disk in ["one", "two"] {
            let mut dump =
                rig.host.command(&["dump", report["snapshot"].as_str().unwrap(), &format!("/g/{disk}.raw")]);
            assert!(dump.stdout(std::fs::File::create(rig.folder.join(disk))?).status()?.success());
            // A frozen file system has nothing in its journal. Any other is as after a power cut.
            assert_eq!(rig.sh(&format!("dumpe2fs -h {disk}"))?.contains("needs_recovery"), !is_frozen);
            rig.sh(&format!(
                "e2fsck -p -E journal_only {disk}; e2fsck -fn {disk}
                rm -rf {disk}.files; mkdir {disk}.files; debugfs -R 'rdump / {disk}.files' {disk}"
            ))?;
            for number in 1..=count {
                let text = String::from_iter((number..=number + 2000).map(|line| format!("{line}\n")));
                assert!(std::fs::read_to_string(rig.folder.join(format!("{disk}.files/{number}")))? == text);
            }
        }
        let lead = rig.sh("echo $(($(ls one.files | wc -l) - $(ls two.files | wc -l)))")?;
        assert!(["0", "1"].contains(&lead.trim()), "the disks are {lead} files apart");
        keeps_writing()?;
    }

    for trouble in
        ["touch /run/refuse", "rm /run/refuse; for top in /one /two /; do fsfreeze --freeze $top; done"]
    {
        machine.sh(trouble)?;
        let ended = Process::run(&mut rig.command("backup", "g", &[SKIP_SHARE]))?;
        let (report, is_flawed) = (ended.json()?, ended.code == Some(3));
        assert!(
            is_flawed && report["frozen"] == false && report["flaws"].to_string().contains("power cut"),
            "{ended:?}"
        );
    }
    machine.sh("for top in / /one /two; do fsfreeze --unfreeze $top; done")?;

    for kills_keeper in [false, true] {
        machine.sh("rm /run/hooked; touch /run/stall")?;
        let backup = Process::start(&mut rig.command("backup", "g", &[SKIP_SHARE]))?;
        machine.wait_until("[ -s /run/hooked ]")?;
        assert!(is_migration_barred(&rig)?);
        if kills_keeper {
            backup.signal(Signal::STOP);
            kill_keeper(&backup)?;
        }
        drop(backup);
        machine.sh("rm /run/stall")?;
        if kills_keeper {
            // The package's unit runs this after any end of a run.
            Process::run(rig.host.command(&["run", "--clean", "--state-dir"]).arg(rig.folder.join("state")))?
                .ok()?;
        }
        machine.sh("timeout 120 bash -c 'until grep thaw /run/hooked; do sleep 0.2; done'")?;
        keeps_writing()?;
        wait_for("the guest to be free to move", || Ok((!is_migration_barred(&rig)?).then_some(())))?;
    }
    Ok(())
}
