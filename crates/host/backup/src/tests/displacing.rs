//! One name takes another's place at a chosen step of a backup. Whatever lasts is saved, or the backup says so.

use std::{os::fd::AsRawFd, sync::mpsc, thread};

use rustix::fs::{CWD, FileType, Mode, RenameFlags, mknodat, renameat_with};

use super::{
    rig::{Rig, shell, without_marks},
    share::Server,
    *,
};

/// The one change whose outcome depends on the walk's order. If `z` has had its turn and `a/file` hasn't, the copy is
/// merely a new file, and is left to the next backup.
const COPY_AHEAD_AND_OVERWRITE: &str = "cp a/file z/copy; cp z/file a/file; rm z/file";

/// Shell commands, or `exchange` and two names. In `a` and `z`, `file` and `sub/file` have one name and `link` has two.
const CHANGES: &[&str] = &[
    "mv z/file a/moved",
    "mv a/file z/moved",
    "mv z/file a/file",
    "mv a/file z/file",
    "mv z/link z/renamed",
    "mv z/link a/moved",
    "mv a/link z/moved",
    "mv z/symlink a/symlink",
    "mv z/sub a/moved",
    "mv a/sub z/moved",
    "mv a previous; mv z a",
    "mv z previous; mv a z",
    "mv a/file a/previous; mv z/file a/file",
    "sed -i s/$/,edited/ z/file; mv z/file a/file",
    "mv z/file a/file; sed -i s/$/,edited/ a/file",
    "rm a/symlink; mkdir a/symlink; mv z/file a/symlink",
    "rm a/file; mkdir a/file; mv z/sub a/file",
    "rm -r a/sub; mv z/file a/sub",
    "cp z/file a/file; rm z/file",
    "cp z/file a/sub/file; rm z/file",
    COPY_AHEAD_AND_OVERWRITE,
    "exchange a z",
    "exchange a/file z/file",
    "exchange a/sub z/file",
];

/// Has the next backup call `act` as it opens each file, with the number of those before it.
pub fn at_each_step(host: &mut Host, mut act: impl FnMut(usize) + Send + 'static) {
    let mut steps = 0..;
    host.on_open = Some(Box::new(move || act(steps.next().unwrap())));
    host.walks_in_order = true;
}

fn change(top: &Path, how: &str) {
    next_tick();
    match how.strip_prefix("exchange ").and_then(|names| names.split_once(' ')) {
        Some((one, other)) => {
            renameat_with(CWD, top.join(one), CWD, top.join(other), RenameFlags::EXCHANGE).unwrap()
        }
        None => drop(shell(top, how).unwrap()),
    }
}

pub fn at_step(host: &mut Host, step: usize, top: &Path, how: &'static str) {
    let top = top.to_owned();
    at_each_step(host, move |now| _ = (now == step).then(|| change(&top, how)));
}

/// What each file or symlink in the newest snapshot began as.
pub fn saved_marks(host: &Host) -> Vec<String> {
    let marks = host.saved().into_values().map(|entry| String::from_utf8(host.content(&entry)).unwrap());
    marks.map(|mark| mark.trim().replace(",edited", "")).collect()
}

/// `top` is where the source's files really are.
pub fn try_each_change_at_each_step(host: &mut Host, top: &Path) {
    let plant = "rm -rf ./*; mkdir -p a/sub m z/sub; echo 0 >0; echo m >m/file
        cd a; echo a1 >file; echo a2 >sub/file; echo both >link; ln -s a3 symlink
        cd ../z; echo z1-longer >file; echo z2-longer >sub/file; ln ../a/link link; ln -s z3 symlink";
    let mut losses = Vec::new();
    // The first look opens seven or eight files. The later steps are in the second, which finds new ones.
    for (how, step) in CHANGES.iter().flat_map(|how| (0..11).map(move |step| (*how, step))) {
        shell(top, plant).unwrap();
        let folder = top.to_owned();
        at_each_step(host, move |now| {
            if now == 4 && step > 6 {
                shell(&folder, "touch new a/new m/new z/new z/sub/new").unwrap();
            }
            (now == step).then(|| change(&folder, how));
        });
        (host.parent, host.walks_in_order) = (None, how == COPY_AHEAD_AND_OVERWRITE);
        let flaws = host.back_up().flaws;
        let lasting = shell(top, "find -type f -exec cat {} + -o -type l -printf '%l\\n'").unwrap();
        let mut saved = saved_marks(host);
        let mut take = |mark: &str| saved.iter().position(|it| it == mark).map(|at| saved.remove(at));
        let lost: Vec<_> = lasting.lines().filter(|it| take(&it.replace(",edited", "")).is_none()).collect();
        // A server that goes by paths may tell of another file, or of none, in the middle of a read.
        let is_named = !flaws.is_empty() && top != host.source.path();
        if !is_named && (!lost.is_empty() || !flaws.is_empty()) {
            losses.push(format!("`{how}` at step {step} lost {lost:?}, and named {flaws:?}"));
        }
    }
    assert!(losses.is_empty(), "{losses:#?}");
}

fn try_each_change_on(program: &str, is_guided: bool) {
    let Some(mut rig) = Rig::with(program) else { return };
    rig.run(&format!("truncate -s 1G image; {program} image; mount image $M"));
    let top = rig.host.path("");
    rig.host.sources.take_if(|_| !is_guided);
    try_each_change_at_each_step(&mut rig.host, &top);
}

#[test]
fn no_change_at_any_step_loses_a_file_on_ext4() {
    try_each_change_on("mkfs.ext4", false);
}

#[test]
fn no_change_at_any_step_loses_a_file_in_a_guided_search() {
    try_each_change_on("mkfs.ext4", true);
}

#[test]
fn no_change_at_any_step_loses_a_file_on_xfs() {
    try_each_change_on("mkfs.xfs", false);
}

#[test]
fn no_change_at_any_step_loses_a_file_on_btrfs() {
    try_each_change_on("mkfs.btrfs", false);
}

#[test]
fn no_change_at_any_step_loses_a_file_on_a_share_that_numbers_by_path() {
    let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
    let Some(_share) = Server::of(served.path(), Duration::ZERO).mount(host.source.path()) else { return };
    try_each_change_at_each_step(&mut host, served.path());
}

#[test]
fn a_subvolume_that_takes_anothers_name_is_saved_with_its_own_bytes() {
    let Some(mut rig) = Rig::with("mkfs.btrfs btrfs") else { return };
    rig.run(
        "truncate -s 200M image; mkfs.btrfs image; mount image $M; cd $M; btrfs subvolume create current
        echo one >current/version; btrfs subvolume snapshot current next; echo two >next/version",
    );
    let top = rig.host.path("");
    at_step(&mut rig.host, 0, &top, "mv current previous; mv next current");
    assert_eq!(rig.host.back_up().flaws, [""; 0]);
    rig.host.assert_saved();
}

#[test]
fn a_name_that_leaves_a_later_page_of_a_huge_folder_is_found() {
    let mut host = Host::new();
    (0..6000).for_each(|number| host.write(&format!("{number:x>250}"), ""));
    host.write("z", "mail");
    let top = host.path("");
    at_step(&mut host, 0, &top, "mv z a");
    assert_eq!(host.back_up().flaws, [""; 0]);
    host.assert_saved();
}

#[test]
fn a_disk_that_is_unmounted_after_its_turn_stays_in_the_snapshot() {
    let Some(mut rig) = Rig::with("mount") else { return };
    rig.run("mount -t tmpfs x $M; cd $M; mkdir a m z; mount -t tmpfs x a; echo 1 >a/file; echo 2 >m/file");
    let top = rig.host.path("");
    at_step(&mut rig.host, 1, &top, "umount -l a; touch z/new");
    assert_eq!(rig.host.back_up().flaws, [""; 0]);
    assert!(rig.host.saved_names().contains(&"a/file".into()));
}

#[test]
fn a_disk_that_is_mounted_after_its_turn_is_named_unless_it_has_nothing_to_save() {
    let Some(mut rig) = Rig::with("mount") else { return };
    rig.run(
        "mkdir -p empty a c/disk z/disk; touch a/file c/disk/file z/disk/file; mount -t tmpfs x $M; ln -s $PWD $M/work; cd $M
        mkdir -p a b c/disk m z/disk; touch c/.skip m/file",
    );
    let top = rig.host.path("");
    let mounts =
        "mount --bind work/empty b; for point in a c/disk z/disk; do mount --bind work/$point $point; done";
    // The walk opens the marker first.
    at_step(&mut rig.host, 1, &top, mounts);
    let filter = Filter { markers: vec![b".skip".into()], ..Filter::default() };
    let flaws = rig.host.back_up_only(&[""], filter).flaws;
    assert_eq!(flaws, ["a: can't be read: it was mounted after the backup had passed it"]);
    assert!(rig.host.saved_names().contains(&"z/disk/file".into()));
}

#[test]
fn a_disk_that_takes_another_mounts_place_after_its_turn_is_named() {
    let Some(mut rig) = Rig::with("mount") else { return };
    rig.run(
        "mkdir disk; touch disk/file; mount -t tmpfs x $M; ln -s $PWD $M/work; cd $M; mkdir a b c m z; touch m/file
        for point in a b c z; do mount -t tmpfs x $point; done",
    );
    let top = rig.host.path("");
    let mounts = "umount b; for point in a b z; do mkdir work/disk/$point; touch work/disk/$point/file
        mount --bind work/disk/$point $point; done";
    at_step(&mut rig.host, 0, &top, mounts);
    let late = ["a", "b"]
        .map(|name| format!("{name}: can't be read: it was mounted after the backup had passed it"));
    assert_eq!(rig.host.back_up().flaws, late);
    assert!(rig.host.saved_names().contains(&"z/file".into()));
}

#[test]
fn a_file_that_moves_is_saved_in_its_folder_and_in_a_view_of_it() {
    let Some(mut rig) = Rig::with("mount") else { return };
    rig.run(
        "mount -t tmpfs x $M; cd $M; mkdir -p home/cur home/m home/new jail; touch home/m/file home/new/mail
        mount --bind home jail",
    );
    let top = rig.host.path("");
    at_each_step(&mut rig.host, move |step| {
        (step == 0).then(|| change_by(&top, "mv home/new/mail home/cur"));
        next_tick();
    });
    assert_eq!(rig.host.back_up().flaws, [""; 0]);
    rig.host.assert_saved();
}

#[test]
fn a_named_folder_that_is_renamed_while_a_file_moves_in_it_is_named() {
    let mut host = Host::new();
    ["box/cur/seen", "box/new/mail", "other/file"].iter().for_each(|name| host.write(name, name));
    let top = host.path("");
    at_step(&mut host, 0, &top, "mv box/new/mail box/cur; mv box renamed");
    let flaws = host.back_up_only(&["box", "other"], Filter::default()).flaws;
    assert!(flaws.len() == 1 && flaws[0].starts_with("box: it was renamed"), "{flaws:?}");
}

#[test]
fn a_move_on_a_server_is_seen_through_the_mounts_cache() {
    let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
    shell(served.path(), "mkdir z; echo seen >seen; echo mail >z/mail").unwrap();
    let server = Server::of(served.path(), Duration::from_secs(600));
    let Some(_share) = server.mount(host.source.path()) else { return };
    at_step(&mut host, 0, served.path(), "mv z/mail mail");
    assert_eq!(host.back_up().flaws, [""; 0]);
    assert!(saved_marks(&host).contains(&"mail".into()));
}

#[test]
fn a_move_within_the_second_of_a_folders_last_change_is_seen_however_wrong_the_servers_clock_is() {
    for second in [1_000_000_000, 4_000_000_000] {
        let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
        shell(served.path(), "mkdir z; echo seen >seen; echo mail >z/mail").unwrap();
        let server = Server {
            folders_second: Box::new(move |_| Some(second)),
            ..Server::of(served.path(), Duration::ZERO)
        };
        let Some(_share) = server.mount(host.source.path()) else { return };
        at_step(&mut host, 0, served.path(), "mv z/mail mail");
        assert_eq!(host.back_up().flaws, [""; 0]);
        assert!(saved_marks(&host).contains(&"mail".into()));
    }
}

#[test]
fn two_trees_with_the_same_times_that_swap_names_on_a_share_are_both_saved() {
    let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
    let plant =
        "mkdir -p a/sub z/sub; echo one >a/sub/file; echo three >z/sub/file; touch -d 2020-01-01 a z ?/sub";
    shell(served.path(), plant).unwrap();
    let server = Server { has_ctimes: false, ..Server::of(served.path(), Duration::ZERO) };
    let Some(_share) = server.mount(host.source.path()) else { return };
    at_step(&mut host, 0, served.path(), "exchange a z");
    host.back_up();
    host.assert_saved();
}

#[test]
fn a_file_that_is_replaced_on_a_share_as_it_is_opened_is_not_cut_to_the_new_ones_size() {
    let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
    // The server shows the pipe as a file, and its answer to the opening waits for the pipe's end.
    let [file, new] = ["file", "new"].map(|name| served.path().join(name));
    shell(served.path(), "mkdir top; mkfifo file; ln file top/file; echo one >new").unwrap();
    let top = served.path().join("top");
    let Some(_share) = Server::of(&top, Duration::ZERO).mount(host.source.path()) else { return };
    let replacing = thread::spawn(move || {
        let mut old = fs::File::options().write(true).open(file).unwrap();
        fs::rename(new, top.join("file")).unwrap();
        std::io::Write::write_all(&mut old, b"three\n").unwrap();
    });
    assert_eq!(host.back_up().flaws, [""; 0]);
    replacing.join().unwrap();
    host.assert_saved();
}

#[test]
fn a_file_that_is_replaced_on_a_share_is_not_cut_to_the_size_that_the_mount_has_cached() {
    for (old, new) in [(100, 200), (3000, 5000), (5000, 3000), (300_000, 500_000)] {
        let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
        let [file, next] = ["file", "next"].map(|name| served.path().join(name));
        fs::write(&file, vec![1; old]).unwrap();
        let server = Server::of(served.path(), Duration::from_secs(600));
        let Some(_share) = server.mount(host.source.path()) else { return };
        host.path("file").metadata().unwrap();
        fs::write(&next, vec![2; new]).and_then(|()| fs::rename(next, file)).unwrap();
        assert_eq!(host.back_up().flaws, [""; 0]);
        assert!(host.content(&host.saved()[Path::new("file")]) == vec![2; new], "{old} and {new} bytes");
    }
}

#[test]
fn a_disk_that_began_empty_is_named_if_a_file_may_have_left_with_it() {
    let Some(mut rig) = rig::Rig::with("mount") else { return };
    rig.run(
        "mount -t tmpfs x $M; mkdir $M/disk $M/z; echo rows | tee $M/a >$M/z/file; mount -t tmpfs x $M/disk",
    );
    let top = rig.host.path("");
    rig.host.surveys = true;
    at_step(&mut rig.host, 0, &top, "mv z/file disk; umount -l disk");
    let flaws = rig.host.back_up().flaws;
    assert!(flaws.len() == 1 && flaws[0].starts_with("disk: "), "{flaws:?}");
}

#[test]
fn a_file_that_dodges_every_listing_is_named() {
    let mut host = Host::new();
    ["a/bait", "z/mail"].iter().for_each(|name| host.write(name, name));
    let top = host.path("");
    // Each folder has a new file to read once it is listed. The mail then moves in, from the one that is listed next.
    at_each_step(&mut host, move |step| {
        let [here, next] = if step % 2 == 0 { ["a", "z"] } else { ["z", "a"] };
        if fs::rename(top.join(next).join("mail"), top.join(here).join("mail")).is_ok() {
            fs::write(top.join(next).join(step.to_string()), "").unwrap();
        }
    });
    let flaws = host.back_up().flaws;
    assert!(saved_marks(&host).contains(&"z/mail".into()) || !flaws.is_empty());
}

/// As above, with a large file that `shift` moves, or leaves, at each step. `top` is where the source's files really are.
fn dodge(host: &mut Host, top: &Path, shift: fn(usize, &Path, &Path) -> bool) {
    shell(top, "mkdir a z; echo bait >a/bait; echo mail >z/mail; truncate -s 2M z/mail").unwrap();
    let (top, mut mail) = (top.to_owned(), top.join("z/mail"));
    at_each_step(host, move |step| {
        let [here, next] = if step % 2 == 0 { ["a", "z"] } else { ["z", "a"] };
        let to = top.join(format!("{here}/mail{step}"));
        if shift(step, &mail, &to) {
            mail = to;
        }
        fs::write(top.join(format!("{next}/new{step}")), "").unwrap();
    });
    let flaws = host.back_up().flaws;
    assert!(saved_marks(host).iter().any(|mark| mark.starts_with("mail")) || !flaws.is_empty());
}

#[test]
fn a_file_that_is_seen_once_and_gone_when_it_is_opened_and_dodges_all_other_listings_is_named() {
    let mut host = Host::new();
    let top = host.path("");
    dodge(&mut host, &top, |step, from, to| step != 4 && fs::rename(from, to).is_ok());
}

#[test]
fn a_file_that_dodges_every_listing_by_links_is_named() {
    let mut host = Host::new();
    let top = host.path("");
    dodge(&mut host, &top, |_, from, to| {
        fs::hard_link(from, to).and_then(|()| fs::remove_file(from)).is_ok()
    });
}

#[test]
fn a_file_that_dodges_every_listing_by_links_and_is_then_written_is_named() {
    let mut host = Host::new();
    let top = host.path("");
    dodge(&mut host, &top, |_, from, to| {
        let moved = fs::hard_link(from, to).and_then(|()| fs::remove_file(from));
        moved.and_then(|()| fs::File::options().append(true).open(to)).is_ok()
    });
}

#[test]
fn an_excluded_folder_may_be_renamed_in_every_look_and_another_may_not() {
    for (pattern, is_named) in [("*.tmp", false), ("*.bak", true)] {
        let mut host = Host::new();
        ["a/bait", "z/0.tmp/file"].iter().for_each(|name| host.write(name, name));
        let top = host.path("");
        at_each_step(&mut host, move |step| {
            fs::rename(top.join(format!("z/{step}.tmp")), top.join(format!("z/{}.tmp", step + 1))).unwrap();
            fs::write(top.join(format!("a/new{step}")), "").unwrap();
        });
        let patterns = Patterns::new(&[pattern.into()], &[""; 0]).unwrap();
        let flaws = host.back_up_only(&[""], Filter { patterns, ..Filter::default() }).flaws;
        assert_eq!(!flaws.is_empty(), is_named, "{flaws:?}");
    }
}

#[test]
fn no_file_dodges_a_backup_that_watches_with_inotify() {
    without_marks(|| {
        a_file_that_dodges_every_listing_is_named();
        a_file_that_is_seen_once_and_gone_when_it_is_opened_and_dodges_all_other_listings_is_named();
        a_file_that_dodges_every_listing_by_links_is_named();
        a_file_that_dodges_every_listing_by_links_and_is_then_written_is_named();
        an_excluded_folder_may_be_renamed_in_every_look_and_another_may_not();
        a_file_that_moves_is_saved_in_its_folder_and_in_a_view_of_it();
    });
}

#[test]
fn a_file_that_dodges_every_listing_on_a_share_is_named() {
    let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
    let Some(_share) = Server::of(served.path(), Duration::ZERO).mount(host.source.path()) else { return };
    dodge(&mut host, served.path(), |_, from, to| fs::rename(from, to).is_ok());
}

#[test]
#[allow(unsafe_code)]
fn the_wait_for_a_lease_ends_when_a_fifo_takes_the_files_name() {
    const F_SETSIG: i32 = 10;
    let mut host = Host::new();
    host.write("file", "leased");
    let (file, fifo) = (host.path("file"), host.cache.path().join("fifo"));
    mknodat(CWD, &fifo, FileType::Fifo, Mode::RUSR, 0).unwrap();
    let holder = fs::File::open(&file).unwrap();
    // SAFETY: these commands take a number. The signal that asks for the lease is one that is ignored.
    let control = |command, number: i32| unsafe { libc::fcntl(holder.as_raw_fd(), command, number) };
    if control(F_SETSIG, libc::SIGURG) != 0 || control(libc::F_SETLEASE, libc::F_WRLCK) != 0 {
        return eprintln!("skipped: no leases here");
    }
    let (send, flaws) = mpsc::channel();
    thread::spawn(move || send.send(host.back_up().flaws));
    while control(libc::F_GETLEASE, 0) == libc::F_WRLCK {
        thread::sleep(Duration::from_millis(1));
    }
    fs::rename(fifo, file).unwrap();
    // The kernel takes the lease away after 45 s.
    let flaws = flaws.recv_timeout(Duration::from_secs(40)).unwrap();
    assert!(flaws.len() == 1 && flaws[0].contains("another kind of file"), "{flaws:?}");
}

#[test]
fn a_file_that_leaves_its_inode_number_to_its_successor_is_followed() {
    // A large file is opened only after all the names of its folder have been seen.
    for (bait, len) in [("bait", 100), ("zait", 1 << 20)] {
        let Some(mut rig) = Rig::with("mkfs.ext4") else { return };
        rig.run(&format!(
            "mkfs.ext4 image 32M; mount image $M; cd $M; rmdir lost+found; mkdir a z; echo x >z/{bait}"
        ));
        rig.host.write("z/dump", noise(1, len));
        let top = rig.host.path("");
        at_step(&mut rig.host, 0, &top, "cp z/dump a; rm z/dump; echo next >z/dump");
        assert_eq!(rig.host.back_up().flaws, [""; 0]);
        rig.host.assert_saved();
    }
}

#[test]
fn a_named_file_that_is_rotated_to_another_named_path_is_saved() {
    // The second time, that happens in a recheck.
    for step in [1, 3] {
        let (mut host, names) = (Host::new(), ["log.1", "log.2", "log.now"]);
        names.iter().for_each(|name| host.write(name, name));
        let top = host.path("");
        at_each_step(&mut host, move |now| match now {
            _ if now == step => change_by(&top, "mv log.now log.1; echo next >log.now"),
            1 => change_by(&top, "touch other log.now; echo >>log.2"),
            2 if step == 3 => change_by(&top, "echo >>log.2"),
            _ => {}
        });
        assert_eq!(host.back_up_only(&names, Filter::default()).flaws, [""; 0]);
        assert!(saved_marks(&host).contains(&"log.now".into()), "{step}");
    }
}

#[test]
fn a_named_file_on_a_share_that_is_rotated_to_another_named_path_is_saved() {
    for has_real_numbers in [false, true] {
        let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
        let top = served.path().to_owned();
        change_by(&top, "mkdir kept now; printf old | tee kept/log >kept/other; printf log.now >now/log");
        let server = share::Server { has_real_numbers, ..share::Server::of(&top, Duration::ZERO) };
        let Some(_mounted) = server.mount(host.source.path()) else { return };
        let mut scripts = [":", "mv now/log kept/log; echo next >now/log"].into_iter();
        host.on_open = Some(Box::new(move || scripts.next().into_iter().for_each(|it| change_by(&top, it))));
        host.walks_in_order = true;
        assert_eq!(
            host.back_up_only(&["kept/log", "kept/other", "now/log"], Filter::default()).flaws,
            [""; 0]
        );
        assert!(saved_marks(&host).contains(&"log.now".into()));
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "nothing is missing")]
fn short_lived_files_on_a_share_are_no_flaw() {
    let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
    let Some(_share) = Server::of(served.path(), Duration::ZERO).mount(host.source.path()) else {
        panic!("skipped: it takes FUSE to show a flaw though nothing is missing");
    };
    let top = served.path().to_owned();
    shell(&top, "echo kept >kept; touch session0").unwrap();
    at_each_step(&mut host, move |step| {
        change_by(&top, &format!("rm session{step}; touch session{}", step + 1));
    });
    assert_eq!(host.back_up().flaws, [""; 0], "nothing is missing");
}

/// A known issue.
#[test]
#[should_panic = "open bug folder-leaves-newly-marked-one"]
fn a_folder_that_leaves_one_which_has_just_got_its_marker_is_no_flaw() {
    for (step, marked, other) in (0..4).flat_map(|step| [(step, "a", "z"), (step, "z", "a")]) {
        let mut host = Host::new();
        ["0", "a/sub/file", "m/file", "z/sub/file"].iter().for_each(|name| host.write(name, name));
        let (top, script) = (host.path(""), format!("touch {marked}/.skip; mv {marked}/sub {other}/moved"));
        at_each_step(&mut host, move |now| _ = (now == step).then(|| change_by(&top, &script)));
        let flaws = without_marks(|| {
            host.back_up_only(&[""], Filter { markers: vec![b".skip".into()], ..Filter::default() })
        })
        .flaws;
        assert!(host.saved_names().iter().any(|name| name.ends_with("/file")));
        assert_eq!(flaws, [""; 0], "open bug folder-leaves-newly-marked-one, at step {step} in {marked}");
    }
}
