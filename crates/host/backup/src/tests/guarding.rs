//! Sweeps pass by the folders that a watch shows to be still.

use std::{mem::MaybeUninit, os::fd::AsFd};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use super::{
    displacing::{at_each_step, saved_marks},
    rig::{markable_volume, shell, without_marks},
    *,
};

/// Each look finds a new file in `a` or `z`, and the other then loses a name, so that the search takes many sweeps.
fn keep_busy(host: &mut Host) {
    ["a/bait", "a/busy", "z/busy"].iter().for_each(|name| host.write(name, name));
    let top = host.path("");
    at_each_step(host, move |step| {
        let stir = format!("for side in a z; do touch $side/new{step} $side/brief; rm $side/brief; done");
        (step < 40).then(|| shell(&top, &stir).unwrap());
    });
}

#[test]
fn a_still_folder_of_a_busy_tree_is_opened_three_times_at_most() {
    let mut host = Host::new();
    host.write("m/still/file", "");
    keep_busy(&mut host);
    let queue = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).unwrap();
    // The kernel would merge two openings if nothing came between them.
    inotify::add_watch(&queue, host.path("m/still"), WatchFlags::OPEN | WatchFlags::CLOSE).unwrap();
    assert_eq!(host.back_up().flaws, [""; 0]);
    let (mut buffer, mut openings) = ([MaybeUninit::uninit(); 4096], 0);
    let mut events = inotify::Reader::new(&queue, &mut buffer);
    while let Ok(event) = events.next() {
        openings += u32::from(event.events().contains(ReadFlags::OPEN) && event.file_name().is_none());
    }
    assert!((2..=3).contains(&openings), "{openings}");
}

#[test]
fn a_file_that_dodges_the_recheck_into_a_guarded_folder_is_saved() {
    let mut host = Host::new();
    ["b/log", "m/report", "n/bait", "z/draft"].iter().for_each(|name| host.write(name, name));
    fs::create_dir_all(host.path("a/deep/still")).unwrap();
    let top = host.path("");
    // The recheck reads the log again, once it has left `a`. No later look visits every folder.
    at_each_step(&mut host, move |step| {
        let script = match step {
            2 => "cp z/draft m/report; rm z/draft; echo line >>b/log",
            3 => "mv m/report a/deep/still",
            _ => return,
        };
        change_by(&top, script);
    });
    assert_eq!(host.back_up().flaws, [""; 0]);
    assert!(saved_marks(&host).contains(&"z/draft".into()));
}

#[test]
fn inotify_guards_folders_too() {
    without_marks(|| {
        a_still_folder_of_a_busy_tree_is_opened_three_times_at_most();
        a_file_that_dodges_the_recheck_into_a_guarded_folder_is_saved();
    });
}

#[test]
fn the_backup_of_a_busy_volume_holds_none_of_its_inodes() {
    for kind in ["ext4", "xfs", "btrfs"] {
        let Some(mut rig) = markable_volume(kind) else { continue };
        keep_busy(&mut rig.host);
        // This is how the kernel prints the volume's device beside each watch or mark.
        let device = rig
            .run("findmnt -no MAJ:MIN $M | { IFS=' :' read a b; printf 'sdev:%x' $((a << 20 | b)); }")
            + " ";
        let (mut stir, seen) = (rig.host.on_open.take().unwrap(), Arc::new(Mutex::new(Vec::new())));
        let lines = seen.clone();
        rig.host.walks_in_order = true;
        rig.host.on_open = Some(Box::new(move || {
            stir();
            for state in fs::read_dir("/proc/self/fdinfo").unwrap().flatten() {
                let state = fs::read_to_string(state.path()).unwrap_or_default();
                lines.lock().extend(state.lines().filter(|line| line.contains(&device)).map(String::from));
            }
        }));
        assert_eq!(rig.host.back_up().flaws, [""; 0]);
        let seen = seen.lock();
        assert!(
            !seen.is_empty() && seen.iter().all(|line| line.starts_with("fanotify sdev:")),
            "{kind}: {seen:?}"
        );
    }
}

/// Neither write gives an event in the copy's folder. See `journal/recheck.md`.
#[test]
fn a_copy_that_is_written_through_a_mapping_or_a_link_elsewhere_is_saved_whole() {
    let Some(mut rig) = markable_volume("ext4") else { return };
    rig.run("cd $M; mkdir a m outside z; echo 1 >file; echo 2 >z/one; echo 3 >a/copy; echo 4 >z/other; touch m/bait");
    let (page, top) = (Arc::new(Mutex::new(mapping::Page::of(&rig.host))), rig.host.path(""));
    let mapped = page.clone();
    at_each_step(&mut rig.host, move |step| {
        if step == 2 {
            shell(&top, "ln a/copy outside/link; cat z/other >outside/link; rm outside/link z/other")
                .unwrap();
            mapped.lock().change();
            fs::remove_file(top.join("z/one")).unwrap();
        }
    });
    assert_eq!(rig.host.back_up_only(&["file", "a", "m", "z"], Filter::default()).flaws, [""; 0]);
    assert_eq!(saved_marks(&rig.host).concat(), "42");
}

#[test]
fn a_read_of_a_marks_queue_says_whether_older_events_are_left() {
    let Some(rig) = markable_volume("ext4") else { return };
    let queue = cairn_sys::fanotify::Queue::new().unwrap();
    queue.mark(fs::File::open(rig.host.path("")).unwrap().as_fd(), false).unwrap();
    // A rename between the longest names is the largest event.
    let (path, mut numbers) = (|number: usize| rig.host.path(&format!("{number:0255}")), 0..);
    fs::write(path(0), "").unwrap();
    let (changes, has_more) = queue.read();
    assert_eq!((changes.len(), has_more), (1, false));
    for renames in 0..70 {
        numbers.by_ref().take(renames).for_each(|number| fs::rename(path(number), path(number + 1)).unwrap());
        let (mut count, mut has_more) = (0, true);
        while has_more {
            let (changes, more) = queue.read();
            (count, has_more) = (count + changes.len(), more);
        }
        assert_eq!(count, renames);
    }
}

#[test]
fn scratch_folders_that_come_and_go_in_every_look_are_no_flaw() {
    let Some(mut rig) = markable_volume("ext4") else { return };
    rig.run("cd $M; mkdir -p a z/0 z/1; touch a/bait z/0/x z/1/x");
    let top = rig.host.path("");
    // Each look reads a new file in `a`. The oldest scratch folder then goes, before its turn.
    at_each_step(&mut rig.host, move |step| {
        let next = step + 2;
        shell(&top, &format!("rm -r z/{step}; mkdir z/{next}; mkfifo z/{next}/x; touch a/{step}")).unwrap();
    });
    let (scratch, mut numbers) = (rig.host.path("scratch"), 0..);
    let work = || {
        let number: u64 = numbers.next().unwrap();
        fs::create_dir_all(scratch.join(number.to_string())).unwrap();
        std::os::unix::fs::symlink("y", scratch.join(format!("{number}/x"))).unwrap();
        number.checked_sub(5).inspect(|old| fs::remove_dir_all(scratch.join(old.to_string())).unwrap());
        std::thread::sleep(Duration::from_millis(1));
    };
    assert_eq!(moving::while_repeating(work, || rig.host.back_up()).flaws, [""; 0]);
}
