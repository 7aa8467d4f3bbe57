//! A change in a large folder costs its own leaves, and the snapshot is the same as without that shortcut.

use cairn_core::Timestamp;
use cairn_source::trust::SpotCheck;

use super::{
    following::{assert_as_full_reading, planted},
    moving::seeds,
    rig::Rig,
    *,
};

/// Its `mail` has 3,000 names, in about 110 leaves, and it has been backed up.
fn with_maildir() -> Option<Rig> {
    let mut rig = planted("rm -r ?")?;
    (1000..4000).for_each(|number| rig.host.write(&format!("mail/{number}"), number.to_string()));
    next_tick();
    (0..2).for_each(|_| _ = rig.host.back_up());
    Some(rig)
}

#[test]
fn one_change_among_thousands_of_names_reads_few_leaves_also_after_the_cache_is_compacted() {
    let Some(mut rig) = with_maildir() else { return };
    let (top, on_the_way) = (rig.host.path(""), rig.host.back_up().leaves_read);
    rig.host.days = Days { today: 20_100, of_parent: 20_000 };
    assert!(rig.host.days.is_cleaning_due());
    for script in
        ["echo new >5000", "echo new >0", "echo more >>2345", "rm 3456", "mv 1500 2500a", "chmod 600 3999"]
    {
        change_by(&top.join("mail"), script);
        next_tick();
        let outcome = rig.host.back_up();
        assert!(outcome.leaves_read - on_the_way <= 5, "{script}: {} leaves", outcome.leaves_read);
        rig.host.assert_saved();
    }
}

#[test]
fn the_spot_check_reads_the_leaves_that_are_due() {
    let Some(mut rig) = with_maildir() else { return };
    let checked = (0..4).map(|week| {
        let time = |week: u64| Timestamp((3000 + week) * 7 * 86_400_000);
        let check = SpotCheck::between(time(week), time(week + 1));
        rig.host.trust = Some(Trust::new(Vec::new(), &rig.host.uptime).checking(check));
        rig.host.back_up().bytes_checked
    });
    assert_eq!(checked.sum::<u64>(), 3000 * 4);
}

#[test]
fn whatever_becomes_of_a_large_folder_its_snapshot_equals_a_full_reading() {
    for seed in seeds() {
        let Some(mut rig) = with_maildir() else { return };
        let (top, mut random, mut story) =
            (rig.host.path(""), fastrand::Rng::with_seed(seed), format!("CAIRN_SEED={seed}"));
        for hour in 0..12 {
            let mut draw = || {
                let [one, other] = [(); 2].map(|()| random.u32(990..4010));
                match random.u8(..11) {
                    0 => format!("echo {hour} >>{one}"),
                    1 => format!("rm -r {one}"),
                    2 => format!("rm -r {}*", one / 10),
                    3 => format!("rm -r {}*", one / 100),
                    4 => format!("mv {one} {other}"),
                    // The name and the inode are both as before, but not together.
                    5 => format!("mv {one} x; mv {other} {one}; mv x {other}"),
                    6 => format!("for it in $(seq 150); do echo $it >{one}-$it; done"),
                    7 => format!("mkdir {one}d; echo {hour} >{one}d/file"),
                    8 => format!("for it in *d; do echo {hour} >>$it/file; done"),
                    9 => format!("ln {one} {other}l; ln -s {one} {other}s"),
                    _ => format!("for it in *l; do chmod 6{}0 $it; done", hour % 8),
                }
            };
            let script = Vec::from_iter((0..4).map(|_| draw())).join("; ");
            story += &format!("\n{script}");
            change_by(&top.join("mail"), &format!("exec 2>/dev/null; set +e; {script}; true"));
            next_tick();
            let outcome = rig.host.back_up();
            assert_eq!(outcome.sources, ["scan"]);
            match hour % 6 {
                5 => assert_as_full_reading(&rig.host, &outcome, &top, Filter::default(), &story),
                _ => rig.host.assert_saved(),
            }
        }
    }
}
