use std::{
    fs,
    io::{BufRead, BufReader},
    os::fd::AsFd,
    path::Path,
    process::{Command, Stdio},
};

use cairn_rig::{Folder, Host, Rig, markable_volume, shell, with_and_without_marks};
use cairn_source::inspect::Status;
use rustix::fs::{CWD, RenameFlags, inotify, renameat_with};

use super::*;

fn watch(departures: &mut Departures, folder: &Path) -> Number {
    let open = Arc::new(OwnedFd::from(fs::File::open(folder).unwrap()));
    let visit = Visit {
        identity: Status::of(open.as_fd()).unwrap().identity(),
        folder: open.as_fd(),
        has_changed: true,
        progress: &Progress::default(),
        top_of_volume: &|| Some(open.clone()),
    };
    departures.watch(&visit).unwrap()
}

/// Runs `test` with each kind of watch, in a folder whose volume has no other test's events if that can be.
fn both_ways(test: impl Fn(&mut Departures, &Path) + Sync) {
    with_and_without_marks(|top| test(&mut Departures::new(Moment::now(), Allowance::default()), top));
}

#[test]
fn only_a_folder_that_was_watched_all_through_a_look_and_lost_no_name_has_kept_them() {
    both_ways(|departures, top| {
        let number = watch(departures, top);
        assert!(!departures.has_kept_all_names(number));
        let changes = [("touch a", true), ("mv a b", false), ("ln b c", true), ("rm b", false), (":", true)];
        for (look, (change, has_kept_all)) in (1..).zip(changes) {
            departures.begin_look(look, true);
            shell(top, change).unwrap();
            assert_eq!(departures.has_kept_all_names(number), has_kept_all, "{change}");
        }
    });
}

#[test]
fn a_sweep_is_sound_only_if_all_that_left_in_it_is_saved_or_new() {
    // What happens in a look, and then in a sweep; which name the next look saves; and whether the sweep is sound.
    let cases = [
        (":", "mv saved b", "", true),
        (":", "rm saved", "", true),
        ("echo >a", "rm a", "", true),
        (":", "mv ../outside a; mv a b", "b", true),
        ("mv ../outside a", "ln a b; mv saved a", "a", false),
        ("mv ../outside a", "hop a b", "a", false),
        ("mv ../outside a", "mv a b", "", false),
        ("mv ../outside a", "mv a b", "b", true),
        ("mv ../outside a", "mv a b; mv saved a", "a", false),
        ("mv ../outside a; echo >>a", "mv a ..", "", false),
        ("ln ../outside a", "ln a b; rm a", "", false),
        ("ln ../outside a; echo >>a", "ln a b; rm a; echo >>b", "", false),
        ("mv ../outside a", "rm a", "", true),
        ("mv ../outside a", "swap a saved", "a", false),
        ("mv ../outside a", "swap saved a", "a", false),
        ("mv ../outside a", "mv a b; mv b a", "a", true),
        (":", "for i in 1 2 3; do echo >t; mv t job; mv job run; rm run; done", "", true),
        ("echo >t; mv t job; echo >t; mv t job", "mv job run; rm run", "", true),
        (":", "mv folder b", "b", false),
    ];
    for (before, during, saved, is_sound) in cases {
        with_and_without_marks(|top| {
            let path = top.join("watched");
            shell(top, "mkdir watched; touch outside").unwrap();
            let (mut departures, mut number) = (Departures::new(Moment::now(), Allowance::default()), 0);
            Moment::now().wait_for_next_tick();
            for (look, step) in (0..).zip(["mkdir folder; touch saved", before, during]) {
                departures.begin_look(look, look == 2);
                let rename =
                    |from, to, how| renameat_with(CWD, path.join(from), CWD, path.join(to), how).unwrap();
                match Vec::from_iter(step.split(' '))[..] {
                    ["swap", one, other] => rename(one, other, RenameFlags::EXCHANGE),
                    // One process makes these moves, so a mark reports the last together with the first.
                    ["hop", one, other] => {
                        for (from, to) in [(one, other), (other, one), (one, other)] {
                            rename(from, to, RenameFlags::empty());
                        }
                    }
                    _ => drop(shell(&path, step).unwrap()),
                }
                number = watch(&mut departures, &path);
                departures.note_disturbed(Some(number));
            }
            departures.begin_look(3, false);
            let open = fs::File::open(&path).unwrap();
            let device = Status::of(open.as_fd()).unwrap().device;
            departures.note_sought((number, saved.as_bytes()), device, open.as_fd());
            departures.end_look();
            assert_eq!(departures.has_sound_sweep(), is_sound, "watch {number}: {before}; {during}");
        });
    }
}

#[test]
fn what_leaves_a_folder_that_was_listed_only_once_is_saved_if_the_folder_held_still_until_its_watch() {
    for held_still in [true, false] {
        both_ways(|departures, top| {
            shell(top, "mkdir folder; touch folder/file").unwrap();
            departures.new_since = Some(Moment::now());
            let number = watch(departures, &top.join("folder"));
            held_still.then(|| departures.note_unchanged(number));
            departures.begin_look(1, true);
            shell(top, "mv folder/file .").unwrap();
            departures.end_look();
            assert_eq!(departures.has_sound_sweep(), held_still);
        });
    }
}

#[test]
fn a_watch_that_ended_while_the_queue_was_full_vouches_for_nothing() {
    both_ways(|departures, top| {
        let folder = top.join("folder");
        fs::create_dir(&folder).unwrap();
        let (above, _) = (watch(departures, top), watch(departures, &folder));
        departures.begin_look(1, true);
        let kind = if above < 0 { "fanotify" } else { "inotify" };
        let room = fs::read_to_string(format!("/proc/sys/fs/{kind}/max_queued_events")).unwrap();
        fs::write(folder.join("0"), "").unwrap();
        for turn in 0..=room.trim().parse::<usize>().unwrap() {
            fs::rename(folder.join(turn.to_string()), folder.join((turn + 1).to_string())).unwrap();
        }
        fs::remove_dir_all(&folder).unwrap();
        fs::create_dir_all(folder.join("leaver")).unwrap();
        assert!(!departures.has_kept_all_names(above));
        departures.begin_look(2, true);
        fs::remove_dir(folder.join("leaver")).unwrap();
        let number = watch(departures, &folder);
        assert!(!departures.has_kept_all_names(number));
    });
}

#[test]
fn a_marked_volume_can_be_unmounted_and_then_vouches_for_nothing() {
    let Some(rig) = Rig::<Folder>::with("mkfs.ext4") else { return };
    let device =
        rig.run("mkfs.ext4 -q image 8M >&2; D=$(losetup -f --show image); mount $D $M; touch $M/a; echo $D");
    let mut departures = Departures::new(Moment::now(), Allowance::default());
    let number = watch(&mut departures, rig.host.mount_point());
    departures.begin_look(1, true);
    rig.run(&format!("D={device}; unmount; gone $D; mount $D $M; losetup -d $D; mv $M/a $M/b"));
    departures.end_look();
    assert!(!departures.has_kept_all_names(number));
    let number = watch(&mut departures, rig.host.mount_point());
    for (look, change, has_kept_all) in [(2, ":", true), (3, "rm $M/b", false)] {
        departures.begin_look(look, true);
        rig.run(change);
        assert_eq!(departures.has_kept_all_names(number), has_kept_all);
    }
}

#[test]
fn xfs_is_not_asked_about_the_movers_that_are_no_more() {
    let Some(rig) = markable_volume::<Folder>("xfs") else { return };
    // Without a `new_since`, no mover is looked up.
    let mut departures = Departures::default();
    watch(&mut departures, rig.host.mount_point());
    let cases = [
        ("touch a; rm a", 0),
        ("mkdir d; touch d/a; rm -r d", 0),
        ("touch a b; mv a b; rm b", 0),
        ("touch a; ln a b; rm a", 1),
        ("rm b", 0),
    ];
    for (look, (change, movers)) in (1..).zip(cases) {
        departures.begin_look(look, true);
        shell(rig.host.mount_point(), change).unwrap();
        departures.end_look();
        assert_eq!(
            (departures.by_handle.movers.len(), departures.has_lost_track),
            (movers, false),
            "{change}"
        );
    }
}

#[test]
fn roots_inotify_watches_leave_its_other_programs_all_of_theirs() {
    const INSIDE: &str = "CAIRN_TEST_OWN_WATCHES";
    if std::env::var_os(INSIDE).is_some() {
        // This is the limit of the test's own user namespace.
        assert!(fs::read_to_string("/proc/self/uid_map").unwrap().ends_with(" 65536\n"));
        fs::write("/proc/sys/user/max_inotify_watches", "1").unwrap();
        let queues = [by_name::new_queue().unwrap(), inotify::init(inotify::CreateFlags::CLOEXEC).unwrap()];
        return queues
            .iter()
            .for_each(|it| _ = inotify::add_watch(it, "/", inotify::WatchFlags::MOVE).unwrap());
    }
    let Some(_rig) = Rig::<Folder>::with("unshare; unshare --user true") else { return };
    let mut child = Command::new("unshare")
        .args(["--user", "sh", "-c", "echo; read line; exec \"$@\"", "sh"])
        .arg(std::env::current_exe().unwrap())
        .arg("roots_inotify_watches_leave")
        .env(INSIDE, "1")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    fs::write(format!("/proc/{}/uid_map", child.id()), "0 0 65536").unwrap();
    let output = String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap();
    assert!(output.contains("ok. 1 passed"), "{output}");
}
