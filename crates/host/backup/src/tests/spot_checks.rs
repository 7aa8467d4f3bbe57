//! A write that no timestamp shows is found, named and saved within one cycle of the calendar.

use cairn_core::Timestamp;
use cairn_source::trust::{Budget, SpotCheck};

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
    // The stamp counts from the second.
    (0..2).for_each(|_| drop(night(SpotCheck::default())));
    write("new");
    assert_eq!(cycle().flat_map(night).count(), 1);
    assert_eq!(host.content(&host.entry(&host.path("file"))), b"new");
}

fn write_image(host: &Host, name: &str, backing_file: &Path) {
    let backing_file = backing_file.as_os_str().as_bytes();
    let words = [3, 0, 200, backing_file.len() as u32].map(u32::to_be_bytes).concat();
    let mut bytes = [b"QFI\xfb", &words[..]].concat();
    bytes.resize(200, 0);
    host.write(name, [&bytes, backing_file, name.as_bytes(), &[0; 500]].concat());
}

/// Makes a backup that carries on from `recorded`, and puts its own record there.
fn back_up_images(host: &mut Host, recorded: &mut thin_images::Recorded, check: SpotCheck) -> Outcome {
    let source = Source::files(&[host.path("homes")], Filter::default()).unwrap();
    let images = &source.as_files().unwrap().thin_images;
    *images.lock() = recorded.clone();
    host.trust = Some(Trust::new(Vec::new(), &host.uptime).checking(check));
    let outcome = host.try_back_up(&source).unwrap();
    *recorded = images.lock().clone();
    outcome
}

#[test]
fn a_parent_whose_record_may_lack_images_has_them_found_in_turn_and_costs_no_other_reading() {
    let (mut host, mut recorded) = (Host::new(), Default::default());
    host.write("base", "left out");
    write_image(&host, "homes/a/disk.img", &host.path("base"));
    (0..200).for_each(|number| host.write(&format!("homes/b/{number}"), noise(number, 1000)));
    next_tick();
    assert_eq!(back_up_images(&mut host, &mut recorded, SpotCheck::default()).flaws.len(), 1);
    recorded = thin_images::Recorded { images: Vec::new(), may_lack_some: true };
    assert_eq!(back_up_images(&mut host, &mut recorded, SpotCheck::default()).bytes_checked, 0);
    let nights = Vec::from_iter(cycle().map(|check| back_up_images(&mut host, &mut recorded, check)));
    assert!(nights.iter().skip_while(|it| it.flaws.is_empty()).all(|it| it.flaws.len() == 1));
    assert_eq!(nights[27].flaws.len(), 1);
    // Each file is read once for its header, and once to compare it.
    let bytes = host.saved().values().map(Entry::size).sum::<u64>();
    assert_eq!(nights.iter().map(|it| it.bytes_checked).sum::<u64>(), 2 * bytes);
}

#[test]
fn images_that_overflow_the_record_cost_other_homes_no_reading_and_hide_none_of_theirs() {
    let (mut host, mut recorded) = (Host::new(), Default::default());
    host.write("base", "left out");
    let deep = vec!["x".repeat(250); 12].join("/");
    for number in 0..12 {
        write_image(&host, &format!("homes/a/{deep}/{number}/index.php"), Path::new("gone"));
    }
    write_image(&host, "homes/b/vm/disk.img", &host.path("base"));
    host.write("homes/b/index.php", noise(1, 1000));
    next_tick();
    back_up_images(&mut host, &mut recorded, SpotCheck::default());
    assert!(recorded.may_lack_some);
    fs::rename(host.path("homes/b/vm"), host.path("homes/b/moved")).unwrap();
    for _ in 0..2 {
        let outcome = back_up_images(&mut host, &mut recorded, SpotCheck::default());
        assert_eq!((outcome.bytes_checked, outcome.flaws.len()), (0, 1));
    }
}

#[test]
fn a_backup_that_is_out_of_time_leaves_the_rest_of_its_share_to_the_next() {
    let mut host = Host::new();
    (0..1000).for_each(|number| host.write(&format!("{}/{number}", number / 50), noise(number, 300)));
    next_tick();
    host.back_up();
    let (mut position, now) = (Some(Timestamp(1_800_000_000_000)), Timestamp(1_802_419_200_000));
    let mut checked = Vec::new();
    for time in [Some(Duration::ZERO), Some(Duration::ZERO), None] {
        let budget = |time| Budget {
            time,
            speed: None,
            totals: Default::default(),
            progress: Box::new(Default::default),
        };
        let check = SpotCheck::within(time.map(budget), position.unwrap(), now);
        host.trust = Some(Trust::new(Vec::new(), &host.uptime).checking(check.clone()));
        checked.push(host.back_up().bytes_checked);
        position = check.position_if_behind();
    }
    assert!(checked[2] > checked[0] + checked[1], "{checked:?}");
    assert_eq!((position, checked.iter().sum()), (None, 300_000));
}
