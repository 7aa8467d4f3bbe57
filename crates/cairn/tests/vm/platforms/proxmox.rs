//! The plug-in for Proxmox VE.

use anyhow::{Context, Result};
use serde_json::json;

use super::{
    nights::{self, Platform},
    vzdump::Proxmox,
};

/// Returns what the plug-in has asked for the first disk, and the first byte of that disk in the snapshot.
fn save(proxmox: &mut Proxmox) -> Result<(String, u8)> {
    proxmox.begin()?;
    proxmox.end(())?.with_context(|| proxmox.log())?;
    Ok((proxmox.asked["drive-scsi0"].as_str().context("no mode")?.into(), proxmox.restore()?[0][0]))
}

fn write(proxmox: &mut Proxmox, pattern: u8) -> Result<()> {
    proxmox.io(0, &[format!("write -P {pattern} 0 4k")])
}

#[test]
fn a_machines_disks_restore_whatever_befalls_its_backups() -> Result<()> {
    Proxmox::start()?.map_or(Ok(()), nights::run)
}

#[test]
fn a_bitmap_is_reused_only_while_nothing_speaks_against_it() -> Result<()> {
    let Some(mut proxmox) = Proxmox::start()? else { return Ok(()) };
    let proxmox = &mut proxmox;
    proxmox.io(0, &["write -P 1 0 16M".into()])?;
    assert_eq!([save(proxmox)?, save(proxmox)?], [("new".into(), 1), ("use".into(), 1)]);

    // A rollback to a snapshot with memory brings back a bitmap that lacks what is undone.
    proxmox.meanwhile("cp 0.qcow2 with-memory")?;
    write(proxmox, 2)?;
    assert_eq!(save(proxmox)?, ("use".into(), 2));
    proxmox.meanwhile("cp with-memory 0.qcow2")?;
    proxmox.config += "vmgenid: 2\n";
    assert_eq!(save(proxmox)?, ("new".into(), 1));

    let tokens = "pve/priv/cairn/cairn/100.json";
    for doubt in ["truncate -s 50", r#"sed -i -E 's/("read_whole_by":)[0-9]+/\11/g'"#] {
        proxmox.rig.sh(&format!("{doubt} {tokens}"))?;
        assert_eq!(save(proxmox)?, ("new".into(), 1), "{doubt}");
    }

    // QEMU keeps the bitmap of a disk that grows.
    let sizes = json!({"drive-scsi0": {"size": 64 << 20}, "drive-scsi1": {"size": "33554432"}});
    let asked = proxmox.plug_in.call(json!(["provider", "backup_vm_query_incremental", "100", sizes]))?;
    assert_eq!(asked, json!([{"drive-scsi0": "new", "drive-scsi1": "use"}]));
    save(proxmox)?;

    // The parent is forgotten after the plug-in has asked for the bitmap.
    let admin = proxmox.rig.cluster.admin().clone();
    let newest = admin.json(&["snapshots", "--host=pool", "--latest=1"])?;
    write(proxmox, 3)?;
    proxmox.plan()?;
    admin.json(&["forget", newest[0]["id"].as_str().context("no snapshot")?])?;
    proxmox.hold_and_save()?;
    assert_eq!((proxmox.end(())?, save(proxmox)?), (None, ("new".into(), 3)));

    // Another guest gets the number, and Proxmox has no bitmap for it.
    proxmox.uid = "second".into();
    proxmox.meanwhile("for disk in 0 1; do qemu-img create -f qcow2 $disk.qcow2 32M; done")?;
    assert_eq!(save(proxmox)?.1, 0);
    assert_eq!(admin.json(&["job", "list", "--host=pool"])?.as_array().map(Vec::len), Some(2));
    Ok(())
}

#[test]
fn the_loss_of_a_disk_lasts_until_the_guests_configuration_accepts_it() -> Result<()> {
    let Some(mut proxmox) = Proxmox::start()? else { return Ok(()) };
    let plain = proxmox.config.clone();
    for consent in ["tags: web;cairn-accept-loss\n", "scsi1: local:1,backup=0\n"] {
        let mut notes = Vec::new();
        for (write, line) in [("-P 1", ""), ("-z -u", ""), ("-z -u", consent), ("-z -u", "")] {
            proxmox.io(1, &[format!("write {write} 0 32M")])?;
            proxmox.config = format!("{plain}{line}");
            proxmox.begin().and_then(|()| proxmox.end(()))?.with_context(|| proxmox.log())?;
            notes.extend(proxmox.list(None)?.pop().map(|newest| newest["notes"].clone()));
        }
        assert_eq!(notes, ["web", "web (incomplete)", "web", "web"], "{consent}");
    }
    assert!(
        proxmox.log().contains("warn: in Proxmox, accept that by giving the guest the tag"),
        "{}",
        proxmox.log()
    );
    Ok(())
}

#[test]
fn the_storage_lists_backups_and_destroys_none() -> Result<()> {
    let Some(mut proxmox) = Proxmox::start()? else { return Ok(()) };
    save(&mut proxmox)?;
    let (listed, archive) = (proxmox.list(Some("100"))?, proxmox.archive.clone());
    let [backup] = &listed[..] else { panic!("{listed:?}") };
    let shown = ["volid", "vmid", "subtype", "notes"].map(|field| backup[field].clone());
    assert_eq!(json!(shown), json!(["cairn:backup/vzdump-qemu-100-2027_01_15-08_00_01", 100, "qemu", "web"]));
    assert_eq!((proxmox.list(Some("101"))?.len(), proxmox.list(None)?.len()), (0, 1));
    let room = proxmox.plug_in.call(json!(["storage", "status", "cairn", {}, {}]))?;
    assert!(room[1].as_u64() > Some(0) && room[3] == 1, "{room}");
    for (call, advice) in [
        (
            json!(["storage", "prune_backups", {}, "cairn", {"keep-last": 1}, "100", "qemu", 0]),
            "cairn policy set",
        ),
        (json!(["storage", "on_add_hook", "cairn", {"prune-backups": "keep-daily=7"}]), "cairn policy set"),
        (json!(["storage", "free_image", "cairn", {}, archive]), "cairn policy set"),
        (
            json!(["storage", "update_volume_attribute", {}, "cairn", archive, "protected", 0]),
            "cairn policy set",
        ),
        (
            json!(["storage", "update_volume_attribute", {}, "cairn", archive, "protected", 1]),
            "cairn hold add",
        ),
        (json!(["storage", "update_volume_attribute", {}, "cairn", archive, "notes", "mine"]), "guestname"),
        (json!(["provider", "restore_vm_init", "backup/vzdump-qemu-100-1"]), "has no backup"),
    ] {
        let refusal = proxmox.plug_in.call(call.clone()).unwrap_err().to_string();
        assert!(refusal.contains(advice), "{call}: {refusal}");
    }
    proxmox.plug_in.call(json!(["storage", "on_add_hook", "cairn", {"prune-backups": "keep-all=1"}]))?;
    assert_eq!(proxmox.list(None)?, listed);
    Ok(())
}

#[test]
fn a_container_comes_back_with_its_own_ids_and_its_root_never_has_the_key() -> Result<()> {
    let Some(mut proxmox) = Proxmox::start()? else { return Ok(()) };
    proxmox.rig.sh(
        "mkdir -p ct/{etc,tmp,home/u/cache,mnt,lost+found}; cd ct; echo secret >home/u/file; ln home/u/file etc/twin; ln -s etc link
        echo gone | tee tmp/scrap home/u/cache/a.log >/dev/null; cp /bin/true ping; truncate -s 1G sparse; mount -t tmpfs mp0 mnt
        echo volume >mnt/data; chown -hR 100000:100000 .; chown -R 101000:101001 home/u; chown 0:0 lost+found
        chmod 700 home/u lost+found; chmod 600 home/u/file; setfacl -m u:100033:r home/u/file; setfattr -n user.a -v b ping
        setfattr -n security.capability -v 0x0100000300200000000000000000000000000000a0860100 ping",
    )?;
    let (directory, config) = (proxmox.rig.folder.join("ct"), "hostname: web\n");
    let save = |proxmox: &mut Proxmox, vmid: u32, uid: Option<&str>| {
        let info = json!({"directory": directory, "sources": ["./", "./mnt"], "guest-uid": uid, "bandwidth-limit": 1 << 30});
        proxmox.begin_task(vmid, "lxc")?;
        proxmox.plug_in.call(json!(["provider", "backup_container_prepare", vmid, info]))?;
        let saved =
            proxmox.plug_in.call(json!(["container", "", 100_000, vmid, config, ["/tmp/?*", "*.log"], info]));
        let size = proxmox.end_task(vmid, "lxc", saved.is_ok())?;
        saved.with_context(|| proxmox.log()).map(|_| size)
    };
    let sizes =
        [(200, None), (200, Some("ct")), (201, Some("ct"))].map(|(vmid, uid)| save(&mut proxmox, vmid, uid));
    proxmox.rig.sh("umount ct/mnt")?;
    let [unknown, first, renumbered] = sizes;
    assert!(format!("{:#}", unknown.unwrap_err()).contains("nothing tells this guest"));
    assert!(first?.as_u64().min(renumbered?.as_u64()) > Some(1 << 30));
    let listed = proxmox.rig.cluster.admin().json(&["snapshots", "--host=pool", "--latest=1"])?;
    assert!(listed.as_array().map(Vec::len) == Some(1) && listed[0]["incomplete"] == false, "{listed}");

    let (archive, plug_in) = (&proxmox.archive, &mut proxmox.plug_in);
    let mut call = |method: &str| plug_in.call(json!(["provider", method, archive, {}]));
    assert_eq!(
        [call("archive_get_guest_config")?, call("archive_get_firewall_config")?],
        [json!([config]), json!([null])]
    );
    assert_eq!(call("restore_get_mechanism")?, json!(["directory", "lxc"]));
    let shown = call("restore_container_init")?[0]["archive-directory"].to_string();
    let found = proxmox.rig.sh(&format!(
        "flags='-p --sparse --numeric-owner --acls --xattrs --xattrs-include=user.* --xattrs-include=security.capability'
        mkdir back; tar cf - $flags -C {shown} . | tar xf - $flags -C back; cd back
        find . ! -type d -printf '%P %U:%G %n\\n' | sort; cat etc/twin mnt/data; getfacl -nc etc/twin | grep 33
        getfattr -d -m '^user|capability' -e hex ping | grep =; test $(du -sk . | cut -f1) -lt 1000"
    ))?;
    call("restore_container_cleanup")?;
    let files = "etc/twin 1000:1001 2\nhome/u/file 1000:1001 2\nlink 0:0 1\nmnt/data 0:0 1\nping 0:0 1\nsparse 0:0 1\n";
    let attributes =
        "user:33:r--\nsecurity.capability=0x0100000200200000000000000000000000000000\nuser.a=0x62\n";
    assert_eq!(found, format!("{files}secret\nvolume\n{attributes}"));
    Ok(())
}
