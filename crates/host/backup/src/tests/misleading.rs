//! What changes no inode, or only seems to have been saved, doesn't lead a guided backup past a file.

use std::process::{Command, Stdio};

use super::{
    displacing::{at_each_step, at_step},
    following::{assert_as_full_reading, planted},
    rig::Rig,
    rounds::journaled,
    *,
};

/// XFS logs neither of two folders of one parent that are exchanged, and moves neither ctime.
const RELEASES: &str = "mkdir -p a live/sub next/sub; echo a >a/bait; echo log >live/log
    for it in live next; do echo $it | tee $it/index $it/only-$it $it/sub/index; done";

/// Backs up, and compares the snapshot with a full reading.
#[track_caller]
fn assert_quiet_backup_is_right(host: &mut Host, source: &str, story: &str) {
    next_tick();
    let outcome = host.back_up();
    assert_eq!(outcome.sources, [source], "{story}");
    assert_as_full_reading(host, &outcome, &host.path(""), Filter::default(), story);
}

/// Runs the test on a volume with what `script` makes, once with the journal and once with the scan.
fn by_journal_and_scan(kind: &str, script: &str, test: impl Fn(&mut Rig, &str)) {
    for source in ["journal", "scan"] {
        let Some((_watcher, mut rig)) = journaled(kind, script) else { return };
        if source == "scan" {
            rig.host.sources = rig.host.sources.take().map(|sources| sources.asking(Path::new("")));
        }
        // A scan counts whatever is still in XFS's log as changed.
        rig.run("chmod 755 $M; fsfreeze -f $M; fsfreeze -u $M");
        next_tick();
        (0..2).for_each(|_| _ = rig.host.back_up());
        test(&mut rig, source);
    }
}

#[test]
fn a_folder_that_is_exchanged_before_it_is_opened_gets_none_of_the_others_names() {
    by_journal_and_scan("xfs", RELEASES, |rig, source| {
        let top = rig.host.path("");
        change_by(&top, "echo more | tee -a a/bait live/log");
        next_tick();
        at_step(&mut rig.host, 0, &top, "exchange live next");
        let outcome = rig.host.back_up();
        assert_eq!((outcome.sources, outcome.flaws), (vec![source.to_owned()], vec![]));
        rig.host.assert_saved();
        assert_quiet_backup_is_right(&mut rig.host, source, source);
    });
}

#[test]
fn folders_that_are_exchanged_between_two_backups_take_their_changes_along() {
    use rustix::fs::{CWD, RenameFlags, renameat_with};

    by_journal_and_scan("xfs", RELEASES, |rig, source| {
        let change = "echo more | tee -a live/sub/index next/index";
        for (before, after) in [(":", ":"), (change, ":"), (":", change)] {
            change_by(&rig.host.path(""), before);
            renameat_with(CWD, rig.host.path("live"), CWD, rig.host.path("next"), RenameFlags::EXCHANGE)
                .unwrap();
            change_by(&rig.host.path(""), after);
            assert_quiet_backup_is_right(&mut rig.host, source, &format!("{source}: {before}; {after}"));
        }
    });
}

#[test]
fn files_below_a_folder_that_is_closed_during_a_backup_become_private_with_the_next() {
    let plant = "mkdir -p home/alice/site m z; head -c 9000 /dev/urandom >home/alice/site/secret; touch m/bait z/bait";
    for how in ["chmod 700 home/alice; touch z/new", "chmod 700 home home/alice home/alice/site; touch z/new"]
    {
        by_journal_and_scan("ext4", plant, |rig, source| {
            let (top, secret) = (rig.host.path(""), rig.host.path("home/alice/site/secret"));
            let is_private = |host: &Host| host.entry(&secret).chunk().unwrap().is_private();
            assert!(!is_private(&rig.host));
            change_by(&top, "echo more | tee m/bait z/bait");
            at_step(&mut rig.host, 0, &top, how);
            rig.host.back_up();
            assert_eq!(rig.host.entry(&top.join("home/alice")).permissions, 0o700);
            assert_quiet_backup_is_right(&mut rig.host, source, how);
            assert!(is_private(&rig.host), "{source}: {how}");
            assert!(Trust::new(Vec::new(), &rig.host.uptime).parents_unchecked().next().is_none());
        });
    }
}

#[test]
fn the_next_backup_walks_if_more_folders_were_closed_than_a_snapshot_can_name() {
    let plant = "seq -f homes/%g 2100 | xargs mkdir -p; mkdir m z; echo >m/bait";
    let Some((_watcher, mut rig)) = journaled("ext4", plant) else { return };
    let top = rig.host.path("");
    at_step(&mut rig.host, 0, &top, "chmod 700 homes/*; touch z/new");
    rig.host.back_up();
    assert_eq!(rig.host.entry(&top.join("homes/1")).permissions, 0o700);
    assert_quiet_backup_is_right(&mut rig.host, "walk", "first");
    assert_quiet_backup_is_right(&mut rig.host, "journal", "second");
}

#[test]
fn a_new_mount_in_another_namespace_is_saved() {
    let Some(mut rig) = planted("mkdir 1/1/uploads") else { return };
    let mut container = Command::new("unshare");
    container.args(["-m", "sh", "-c", "echo; read line"]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut container = container.spawn().unwrap();
    container.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let top = PathBuf::from(format!("/proc/{}/root{}", container.id(), rig.host.source.path().display()));
    let back_up = |host: &mut Host| {
        host.try_back_up(&Source::files(std::slice::from_ref(&top), Filter::default()).unwrap()).unwrap()
    };
    (0..2).for_each(|_| _ = back_up(&mut rig.host));
    rig.run(&format!("nsenter -m -t {} mount -t tmpfs x $M/1/1/uploads", container.id()));
    let invoice = top.join("1/1/uploads/invoice");
    fs::write(&invoice, "paid").unwrap();
    assert_eq!(back_up(&mut rig.host).read, ["invoice"]);
    assert_eq!(rig.host.content(&rig.host.entry(&invoice)), b"paid");
    container.wait().unwrap();
}

/// A deep folder has what `plant` makes, and its file `changed` is written to. The walk closes that folder while it is far below
/// it, and can't open it again, since a folder above it has another name for a while.
fn lose_way_to_deep_folder(plant: &str, changed: &str) {
    let (above, way) = (format!("top{}", "/d".repeat(20)), "/a".repeat(40));
    let deep = format!("{above}/deep");
    let plant = format!("mkdir -p {deep}{way} z; touch {deep}{way}/bait z/bait; cd {deep}; {plant}");
    by_journal_and_scan("ext4", &plant, |rig, source| {
        let top = rig.host.path("");
        change_by(&top, &format!("echo new | tee {deep}{way}/bait {deep}/{changed} z/bait"));
        next_tick();
        // With a mount below it, `..` doesn't lead back either, and no inode there has changed.
        let away = format!("mount -t tmpfs x {deep}/a/a; mv {above} {above}-away");
        let back = format!("mv {above}-away {above}; umount {deep}/a/a");
        at_each_step(&mut rig.host, move |step| {
            [&away, &back].get(step).inspect(|script| change_by(&top, script));
        });
        rig.host.back_up();
        assert_quiet_backup_is_right(&mut rig.host, source, source);
    });
}

#[test]
fn a_deep_folder_that_cannot_be_opened_again_keeps_no_stale_entry() {
    lose_way_to_deep_folder("for it in $(seq 3000); do echo old >file-$it; done", "file-999");
}

#[test]
fn a_subfolder_is_saved_though_the_way_to_it_was_renamed_for_a_while() {
    lose_way_to_deep_folder("mkdir z; echo old >z/file", "z/file");
}

#[test]
fn a_file_that_moves_is_sought_though_a_folder_of_its_name_would_be_left_out() {
    let Some(mut rig) = planted("echo data >1/1/cache") else { return };
    let filter =
        || Filter { patterns: Patterns::new(&["cache/".into()], &[""; 0]).unwrap(), ..Filter::default() };
    (0..2).for_each(|_| _ = rig.host.back_up_only(&[""], filter()));
    let top = rig.host.path("");
    change_by(&top, "echo more | tee -a 1/1/0 1/1/cache");
    next_tick();
    at_step(&mut rig.host, 0, &top, "mv 1/1/cache 0/0/moved");
    assert_eq!(rig.host.back_up_only(&[""], filter()).sources, ["scan"]);
    rig.host.assert_saved();
}
