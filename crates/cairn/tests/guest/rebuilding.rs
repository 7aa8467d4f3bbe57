//! A server's disks are lost, and the manual's steps make them again.

use std::process::Command;

use anyhow::Result;
use cairn_guest::{Host, Image};
use cairn_lab::harness::Process;

/// The server has a mirror with LVM on two disks, and lies in `/server`.
const INSTALL: &str = r#"
for disk in b c; do printf 'label: gpt\n,2M,21686148-6449-6E6F-744E-656564454649\n,150M,R\n,700M,R\n' | sfdisk -q /dev/vd$disk; done
udevadm settle
mdadm --create /dev/md0 --run --assume-clean -l 1 -n 2 /dev/vd[bc]2
mdadm --create /dev/md1 --run --assume-clean -l 1 -n 2 /dev/vd[bc]3
vgcreate vg /dev/md1; lvcreate -n root -L 300M vg; lvcreate -n swap -L 16M vg; lvcreate -n home -L 320M vg
mkfs.ext4 -q /dev/vg/root; mkfs.ext4 -q -L "the boot's" /dev/md0; mkfs.xfs -q /dev/vg/home; mkswap /dev/vg/swap; swapon /dev/vg/swap
mount --mkdir /dev/vg/root /server; mount --mkdir /dev/md0 /server/boot; mount --mkdir /dev/vg/home /server/home
cd /server; mkdir -p dev proc sys run tmp etc/cairn usr/{bin,sbin,lib,lib64}; ln -s usr/{bin,sbin,lib,lib64} .
echo 'It boots.' >home/note
id() { blkid -s UUID -o value $1; }
printf 'UUID=%s /boot ext4 defaults\nUUID=%s /home xfs defaults\nUUID=%s none swap sw\n' $(id /dev/md0) $(id /dev/vg/home) $(id /dev/vg/swap) >etc/fstab
cp /etc/cairn/credential.toml etc/cairn
printf '[[job]]\nname = "files"\npaths = ["/"]\nlayout = true\nexclude = ["/dev/*", "/proc/*", "/sys/*", "/run/*", "/root", "/usr/*"]\n' >etc/cairn/jobs.toml
"#;

/// Gives it a kernel, a boot loader, and a first process that mounts by the ids in `fstab`.
const MAKE_BOOTABLE: &str = r#"
cd /server
programs=$(which sh mount swapon cat modprobe grub-{install,mkconfig,probe,mkrelpath,script-check,editenv} sed grep tr sort head tail \
    cut wc uname id basename dirname mv rm chmod readlink stat expr ls touch sync which awk uniq mdadm env cp mkdir date xargs)
{ echo "$programs"; ldd $programs 2>/dev/null | grep -o '/[^ ]*lib[^ :]*' || true; } | sort -u | xargs -i cp -L --parents {} .
modprobe --show-depends xfs | cut -d ' ' -f 2 | xargs -i cp --parents {} .
cp -r --parents /lib/modules/*/modules.* /usr/lib/grub /usr/share/grub/grub-mkconfig_lib /etc/grub.d/{00_header,10_linux} .
cp /share/kernel boot/vmlinuz-1; cp /share/initramfs boot/initrd.img-1
mkdir etc/default; printf 'GRUB_TIMEOUT=0\nGRUB_TERMINAL=console\nGRUB_CMDLINE_LINUX="console=ttyS0 quiet panic=-1 no_timer_check cryptomgr.notests"\n' >etc/default/grub
printf '#!/bin/sh\nmodprobe xfs; mount -a && swapon -a && cat /home/note\nsync\n' | install /dev/stdin sbin/init
sed -i 's|"/usr/\*"|"/usr/bin/cairn"|' etc/cairn/jobs.toml
"#;

/// The job runs in the server, which borrows the guest's tools.
const BACK_UP: &str = r#"
unshare -m bash -ec 'for folder in dev proc sys run; do mount --rbind /$folder /server/$folder; done
    mount --mkdir --bind /usr /server/run/usr
    PATH=/run/usr/bin:/run/usr/sbin LD_LIBRARY_PATH=/run/usr/lib/x86_64-linux-gnu /usr/sbin/chroot /server cairn run'
"#;

const IDS: &str = "udevadm settle; lsblk -nro TYPE,SIZE,FSTYPE,UUID,PARTUUID,LABEL /dev/vd[bc] | sort";
/// A device that udev is looking into is busy, and udev would assemble the arrays again.
const LOSE: &str = "swapoff -a; umount -R /server; udevadm settle; vgchange -an vg; udevadm settle
    udevadm control --stop-exec-queue; mdadm --stop --scan
    for disk in b c; do blkdiscard -f /dev/vd$disk; blockdev --rereadpt /dev/vd$disk; done
    udevadm control --start-exec-queue; udevadm settle";

/// With `CAIRN_SEEDS` the server is a whole system, which is then booted from its own disks. That takes minutes, and this
/// machine needs the packages `grub2-common` and `grub-pc-bin`.
#[test]
fn a_dead_server_gets_its_disks_and_ids_back_by_the_manuals_steps() -> Result<()> {
    let Some((host, image)) = Host::boot(env!("CARGO_BIN_EXE_cairn"), 2)?.zip(Image::find()?) else {
        return Ok(());
    };
    let boots = std::env::var_os("CAIRN_SEEDS").is_some();
    // The guest is the same release as this machine, and gets the packages that its image lacks from here.
    let packages = if boots {
        "fdisk libfdisk1 grub-common grub2-common grub-pc-bin libefivar1 libefiboot1"
    } else {
        "fdisk libfdisk1"
    };
    let pack = format!(
        "dpkg -L {packages} | grep -E '^/(s?bin|lib|etc|usr/(s?bin|lib|share/grub))/' | xargs realpath -s | \
        while read -r file; do [ -d $file ] || echo $(realpath $(dirname $file))/$(basename $file); done | tar -cf tools.tar -T -"
    );
    Process::run(Command::new("bash").args(["-euo", "pipefail", "-c", &pack]).current_dir(host.share()))?
        .ok()?;
    host.sh("tar -C / -xf /share/tools.tar; ldconfig")?;
    host.sh(INSTALL)?;
    host.sh("cp -L --parents /lib64/ld-linux-x86-64.so.2 /server")?;
    if boots {
        image.copy_kernel_to(&host.share())?;
        host.sh(MAKE_BOOTABLE)?;
    }
    host.sh(BACK_UP)?;
    let ids = host.sh(IDS)?;
    host.sh(LOSE)?;
    assert!(!host.sh(IDS)?.contains("raid"));

    let page = include_str!("../../../../docs/troubleshooting/lost-host.md")
        .replace("/dev/sda", "/dev/vdb")
        .replace("/dev/sdb", "/dev/vdc");
    let steps =
        Vec::from_iter(page.split("```sh\n").skip(2).filter_map(|rest| rest.split("```").next())).concat();
    let steps = Vec::from_iter(steps.lines().filter(|line| boots || !line.contains("grub-"))).join("\n");
    host.sh(&format!("cp /share/credential.toml web1.toml\n{steps}\nsync"))?;
    assert_eq!(host.sh(IDS)?, ids);
    assert_eq!(
        host.sh("cat /mnt/new-root/home/note; findmnt -no FSTYPE /mnt/new-root/home")?,
        "It boots.\nxfs"
    );
    let again = host.run("sh rebuild /mnt/other /dev/vdb /dev/vdc")?;
    assert!(again.code == 1 && again.stderr.contains("no empty disk"), "{again:?}");
    if boots {
        let console = host.boot_from_empty_disks()?;
        assert!(console.contains("It boots."), "{console}");
    }
    Ok(())
}
