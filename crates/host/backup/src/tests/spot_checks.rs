//! A write that no timestamp shows is found, named and saved within one cycle of the calendar.

use cairn_core::Timestamp;
use cairn_source::trust::SpotCheck;

use super::{rig::Rig, *};

#[test]
fn a_raw_write_to_a_file_at_rest_is_saved_and_named_within_28_days() {
    const FOUR_HOURS: u64 = 4 * 3_600_000;
    let Some(mut rig) = Rig::with("mkfs.ext4 debugfs") else { return };
    rig.run("truncate -s 64M image; mkfs.ext4 -q -b 4096 image; mount -o loop image $M");
    let files = [("inline", 100, 0), ("small", 5000, 1), ("large", 3 << 20, 700), ("idle", 3 << 20, 0)];
    for (seed, (name, len, _)) in (1..).zip(files) {
        rig.host.write(name, noise(seed, len));
    }
    rig.run("ln $M/small $M/twin; sync -f $M; sleep 0.1");
    rig.host.back_up();
    for (name, _, block) in &files[..3] {
        rig.run(&format!(
            "printf raw | dd of=image bs=4096 conv=notrunc seek=$(debugfs -R 'bmap {name} {block}' $(findmnt -no SOURCE $M))
            dd if=$M/{name} iflag=nocache count=0"
        ));
    }
    let (mut flaws, mut read) = (Vec::new(), Vec::new());
    for turn in 125_000..125_000 + 28 * 6 {
        let check = SpotCheck::between(Timestamp(turn * FOUR_HOURS), Timestamp((turn + 1) * FOUR_HOURS));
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
