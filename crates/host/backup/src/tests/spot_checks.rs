//! A write that no timestamp shows is found, named and saved within one cycle of the calendar.

use cairn_core::Timestamp;
use cairn_source::trust::SpotCheck;

use super::{rig::Rig, *};

const MOUNT: &str = "truncate -s 64M image; mkfs.ext4 -q -b 4096 image; mount -o loop image $M";

fn write_beneath(rig: &Rig, name: &str, block: u64) {
    rig.run(&format!(
            "printf raw | dd of=image bs=4096 conv=notrunc seek=$(debugfs -R 'bmap {name} {block}' $(findmnt -no SOURCE $M))
        dd if=$M/{name} iflag=nocache count=0"
        ));
}

/// The checks of 28 nights.
fn cycle() -> impl Iterator<Item = SpotCheck> {
    let time = |turn: u64| Timestamp((20_833 + turn) * 24 * 3_600_000);
    (0..28).map(move |turn| SpotCheck::between(time(turn), time(turn + 1)))
}

#[test]
fn a_raw_write_to_a_file_at_rest_is_saved_and_named_within_28_days() {
    let Some(mut rig) = Rig::with("mkfs.ext4 debugfs") else { return };
    rig.run(MOUNT);
    let files = [("inline", 100, 0), ("small", 5000, 1), ("large", 3 << 20, 700), ("idle", 3 << 20, 0)];
    for (seed, (name, len, _)) in (1..).zip(files) {
        rig.host.write(name, noise(seed, len));
    }
    rig.run("ln $M/small $M/twin; sync -f $M");
    next_tick();
    rig.host.back_up();
    for (name, _, block) in &files[..3] {
        write_beneath(&rig, name, *block);
    }
    let (mut flaws, mut read) = (Vec::new(), Vec::new());
    for check in cycle() {
        rig.host.trust = Some(Trust::new(Vec::new(), &rig.host.uptime).checking(check));
        let outcome = rig.host.back_up();
        flaws.extend(outcome.flaws);
        read.extend(outcome.read);
    }
    assert_eq!(read.len(), 3, "the two names of one file are read once: {read:?}");
    assert!(flaws.len() == 4 && flaws.iter().all(|flaw| flaw.contains("--force")), "{flaws:?}");
    for name in ["inline", "small", "twin", "large", "idle"] {
        let path = rig.host.path(name);
        assert!(rig.host.content(&rig.host.entry(&path)) == fs::read(&path).unwrap(), "{name}");
    }
}

/// The raw writes stand in for the kernel's own, since a test must not give the machine more swap.
#[test]
fn swap_files_and_quota_files_raise_no_alarm() {
    let Some(mut rig) = Rig::with("mkfs.ext4 debugfs mkswap") else { return };
    rig.run(MOUNT);
    rig.host.write("swap", noise(1, 1 << 20));
    rig.host.write("aquota.user", [&[0x11, 0x1f, 0xc0, 0xd9], &noise(2, 1 << 20)[..]].concat());
    rig.run("mkswap $M/swap; sync -f $M");
    next_tick();
    rig.host.back_up();
    ["swap", "aquota.user"].iter().for_each(|name| write_beneath(&rig, name, 100));
    for check in cycle() {
        rig.host.trust = Some(Trust::new(Vec::new(), &rig.host.uptime).checking(check));
        assert_eq!(rig.host.back_up().flaws, [""; 0]);
    }
}

/// As when a server whose clock was set back gives two writes one time.
#[test]
fn a_write_that_a_trusted_share_hides_is_saved_and_named_within_28_days() {
    let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
    let write = |text| {
        change_by(served.path(), &format!("printf {text} >file; touch -d '2020-01-01 0:0:0.123456789' file"))
    };
    write("old");
    let server = share::Server { has_ctimes: false, ..share::Server::of(served.path(), Duration::ZERO) };
    let Some(_mounted) = server.mount(host.source.path()) else { return };
    let device = host.path("").metadata().unwrap().dev();
    let mut night = |check| {
        host.trust = Some(Trust::new(vec![device], &host.uptime).checking(check));
        host.back_up().flaws
    };
    night(SpotCheck::default());
    write("new");
    assert_eq!(cycle().flat_map(night).count(), 1);
    assert_eq!(host.content(&host.entry(&host.path("file"))), b"new");
}
