//! A stamp counts only on the same volume, in the same mount, with the same privileges.

use std::thread;

use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

use super::{rig::Rig, *};

const FILE_SYSTEMS: [&str; 3] = ["ext4", "xfs", "btrfs"];

fn rig_on(kind: &str) -> Option<Rig> {
    let rig = Rig::with(&format!("mkfs.{kind} losetup"))?;
    rig.run(&format!("truncate -s 300M image; mkfs.{kind} -q image; mount image $M"));
    rig.host.write("file", [1; 5000]);
    Some(rig)
}

#[test]
fn each_new_mount_has_every_file_read_once() {
    for mut rig in FILE_SYSTEMS.into_iter().filter_map(rig_on) {
        for _ in 0..2 {
            assert_eq!(rig.host.back_up().read, ["file"]);
            assert!(rig.host.back_up().read.is_empty());
            rig.run("unmount; mount image $M; warm");
        }
    }
}

#[test]
fn clones_that_swap_places_are_read() {
    let Some(mut rig) = rig_on("btrfs") else { return };
    rig.run("cd $M; rm file; btrfs subvolume create a; seq 999 >a/file; btrfs subvolume snapshot a b; warm");
    rig.host.back_up();
    assert!(rig.host.back_up().read.is_empty());
    rig.run("cd $M; mv a c; mv b a; mv c b");
    assert_eq!(rig.host.back_up().read, ["file", "file"]);
    rig.run("cd $M; ln -s a/file link");
    rig.host.back_up_only(&["link"], Filter::default());
    assert!(rig.host.back_up_only(&["link"], Filter::default()).read.is_empty());
    rig.run("cd $M; ln -sf b/file link");
    assert_eq!(rig.host.back_up_only(&["link"], Filter::default()).read, ["link"]);
}

#[test]
fn an_overlay_is_read_again_when_a_layer_was_mounted_anew() {
    let Some(mut rig) = Rig::with("mkfs.ext4") else { return };
    let overlay = "mount -t overlay -o lowerdir=$PWD/lower/a:$PWD/lower/b x $M";
    rig.run(&format!("mkfs.ext4 image 16M; mkdir lower; mount image lower; mkdir lower/a lower/b; seq 999 >lower/a/file; {overlay}"));
    rig.host.back_up();
    rig.run(&format!("unmount; {overlay}"));
    assert!(rig.host.back_up().read.is_empty());
    rig.run(&format!("unmount; M=lower unmount; mount image lower; {overlay}"));
    assert_eq!(rig.host.back_up().read, ["file"]);
}

#[test]
fn attributes_that_were_hidden_from_the_last_backup_are_saved() {
    let Some(mut rig) = rig_on("ext4") else { return };
    let path = rig.host.path("file");
    rustix::fs::setxattr(&path, "trusted.id", b"1", rustix::fs::XattrFlags::empty()).unwrap();
    let without_privilege = || {
        let mut sets = capabilities(None).unwrap();
        sets.effective.remove(CapabilitySet::SYS_ADMIN);
        set_capabilities(None, sets).unwrap();
        rig.host.back_up();
    };
    thread::scope(|scope| drop(scope.spawn(without_privilege)));
    assert!(rig.host.entry(&path).xattrs.is_empty());
    rig.host.back_up();
    assert_eq!(rig.host.entry(&path).xattrs.len(), 1);
}

#[test]
fn a_file_from_the_future_is_read_once() {
    let Some(mut rig) = rig_on("ext4") else { return };
    rig.run("unmount; debugfs -w -R 'sif file ctime 20370101' image; debugfs -w -R 'sif file ctime_extra 493827156' image; mount image $M");
    assert_eq!(rig.host.back_up().read, ["file"]);
    assert!(rig.host.back_up().read.is_empty());
}

#[test]
fn a_device_is_read_past_its_page_cache() {
    let Some(mut rig) = Rig::with("losetup") else { return };
    let image = rig.work.path().join("image");
    fs::write(&image, noise(1, 1_000_448)).unwrap();
    let device = PathBuf::from(rig.run("losetup --find --show image"));
    // The cache lasts while the device is open.
    let _open = fs::File::open(&device).unwrap();
    fs::read(&device).unwrap();
    fs::write(&image, noise(2, 1_000_448)).unwrap();
    let outcome =
        rig.host.try_back_up(&Source::files(std::slice::from_ref(&device), Filter::default()).unwrap());
    rig.run(&format!("losetup --detach {}", device.display()));
    assert!(outcome.unwrap().flaws.is_empty());
    assert!(rig.host.content(&rig.host.entry(&device)) == noise(2, 1_000_448));
}

#[test]
fn a_file_gets_no_stamp_from_a_snapshot_that_was_begun_in_its_tick() {
    let mut host = Host::new();
    let too_early = cairn_source::trust::Clock::default();
    host.write("file", "rows");
    next_tick();
    let later = cairn_source::trust::Clock::default();
    let reads = [too_early, later, later].map(|clock| {
        let mut stand_ins = StandIns::default();
        stand_ins.count_as_origin(&host.path(""), &host.path(""), clock, Default::default()).unwrap();
        host.trust = Some(Trust::new(Vec::new(), &host.uptime).reading(&stand_ins));
        host.back_up().read.len()
    });
    assert_eq!(reads, [1, 1, 0]);
}

#[test]
fn no_stamp_counts_that_comes_from_a_snapshot_that_broke() {
    let mut host = Host::new();
    host.write("file", "rows");
    let device = std::os::unix::fs::MetadataExt::dev(&host.path("file").metadata().unwrap());
    // By the second of these, the file's tick is over.
    (0..2).for_each(|_| _ = host.back_up());
    let reads = [true, false, false].map(|breaks| {
        let mut stand_ins = StandIns::default();
        stand_ins
            .count_as_origin(&host.path(""), &host.path(""), Default::default(), Default::default())
            .unwrap();
        stand_ins.broken.lock().extend(breaks.then_some(device));
        host.trust = Some(Trust::new(Vec::new(), &host.uptime).reading(&stand_ins));
        host.back_up().read.len()
    });
    assert_eq!(reads[1..], [1, 0]);
}

#[test]
fn a_database_that_is_read_alone_from_a_snapshot_is_flawed_without_its_log() {
    let mut host = Host::new();
    let database = [&b"SQLite format 3\0"[..], &[0; 496]].concat();
    ["live/db", "frozen/db"].iter().for_each(|name| host.write(name, &database));
    host.write("live/db-wal", b"\x37\x7f\x06\x82rows");
    let (mut stand_ins, paths) = (StandIns::default(), [host.path("live/db")]);
    let top = std::fs::File::open(host.path("frozen")).unwrap();
    let frozen =
        cairn_source::stand_ins::Held::beneath(std::sync::Arc::new(top.into()), "db".as_ref()).unwrap();
    stand_ins.add_own(&paths[0], frozen, false).unwrap();
    let source = Source::files_from(stand_ins, &paths, Filter::default()).unwrap();
    let flaws = host.try_back_up(&source).unwrap().flaws;
    assert!(
        flaws.len() == 1 && flaws[0].starts_with("db: this SQLite") && flaws[0].contains("live/db-wal"),
        "{flaws:?}"
    );
}
