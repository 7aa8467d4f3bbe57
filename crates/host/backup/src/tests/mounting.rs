//! Mount points below the source: which are entered, and those whose server is gone or silent.

use std::ffi::CString;

use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};

use super::{rig::Rig, *};

fn one_file_system() -> Filter {
    Filter { one_file_system: true, ..Filter::default() }
}

#[test]
fn one_file_system_takes_in_subvolumes_and_keeps_out_of_every_mount() {
    let Some(mut rig) = Rig::with("mkfs.btrfs btrfs") else { return };
    rig.run(
        "truncate -s 200M image; mkfs.btrfs image; mount image $M; cd $M; btrfs subvolume create volume
        mkdir plain 'bound here' mounted; touch volume/a plain/b
        mount --bind plain 'bound here'; mount --bind volume mounted",
    );
    assert_eq!(rig.host.back_up_only(&[""], one_file_system()).flaws, [""; 0]);
    assert_eq!(rig.host.saved_names(), ["bound here", "mounted", "plain", "plain/b", "volume", "volume/a"]);
    rig.host.back_up_only(&["", "mounted"], one_file_system());
    assert!(rig.host.saved_names().contains(&"mounted/a".into()));
}

#[test]
fn a_subvolume_that_a_snapshot_lacks_is_named_unless_a_live_backup_would_leave_it_out() {
    let Some(mut rig) = Rig::with("mkfs.btrfs btrfs") else { return };
    rig.run(
        "truncate -s 200M image; mkfs.btrfs image; mount image $M; cd $M
        for name in home home/marked home/mounted home/wanted; do btrfs subvolume create $name; done
        touch home/marked/.skip; btrfs subvolume snapshot home old; mount --bind home/mounted home/mounted",
    );
    let (mut stand_ins, paths) = (StandIns::default(), [rig.host.path("home")]);
    stand_ins.add(&paths[0], &rig.host.path("old")).unwrap();
    let choosy = Filter { markers: vec![b".skip".into()], ..one_file_system() };
    for (filter, flawed) in [(Filter::default(), 3), (choosy, 1)] {
        let source = Source::files_from(stand_ins.clone(), &paths, filter).unwrap();
        let flaws = rig.host.try_back_up(&source).unwrap().flaws;
        assert!(flaws.len() == flawed && flaws.iter().any(|it| it.starts_with("wanted")), "{flaws:?}");
    }
}

#[test]
fn a_mount_that_another_hides_keeps_nothing_out() {
    let Some(mut rig) = Rig::with("mount") else { return };
    rig.run(
        "mount -t tmpfs x $M; mkdir -p $M/a/b; mount -t tmpfs x $M/a/b
        mount -t tmpfs x $M/a; mkdir $M/a/b; touch $M/a/b/file",
    );
    rig.host.back_up_only(&["a"], one_file_system());
    assert_eq!(rig.host.saved_names(), ["a", "a/b", "a/b/file"]);
}

/// A FUSE mount whose requests nobody reads. Once the file is closed, they all fail.
struct Share(PathBuf, Option<fs::File>);

impl Share {
    fn in_source_of(host: &Host) -> Option<Self> {
        use std::os::fd::AsRawFd;

        host.write("file", "content");
        fs::create_dir_all(host.path("share")).unwrap();
        let mounted = fs::File::options().read(true).write(true).open("/dev/fuse").and_then(|server| {
            rig::keep_mounts_private()?;
            let options = format!("fd={},rootmode=40000,user_id=0,group_id=0", server.as_raw_fd());
            mount("x", host.path("share"), "fuse", MountFlags::empty(), &*CString::new(options)?)?;
            Ok(Self(host.path("share"), Some(server)))
        });
        mounted.inspect_err(|cause| eprintln!("skipped: can't mount a FUSE file system: {cause}")).ok()
    }

    /// A process that another test is just starting has a copy of the file, so this waits for the mount to fail.
    fn kill(&mut self) {
        self.1 = None;
        assert!(self.0.metadata().is_err());
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        unmount(&self.0, UnmountFlags::DETACH).unwrap();
    }
}

#[test]
fn a_silent_or_dead_mount_that_is_left_out_is_not_asked() {
    let mut host = Host::new();
    let Some(mut share) = Share::in_source_of(&host) else { return };
    for _ in ["silent", "dead"] {
        assert_eq!(host.back_up_only(&[""], one_file_system()).flaws, [""; 0]);
        assert_eq!(host.saved_names(), ["file", "share"]);
        for pattern in ["share", "share/"] {
            let patterns = Patterns::new(&[pattern.into()], &[""; 0]).unwrap();
            assert_eq!(host.back_up_only(&[""], Filter { patterns, ..Filter::default() }).flaws, [""; 0]);
            assert_eq!(host.saved_names(), ["file"]);
        }
        share.kill();
    }
}

#[test]
fn a_silent_or_dead_mount_that_is_wanted_is_named() {
    let mut host = Host::new();
    let Some(mut share) = Share::in_source_of(&host) else { return };
    std::os::unix::fs::symlink("share/inner", host.path("link")).unwrap();
    for _ in ["silent", "dead"] {
        for (names, flawed) in [
            (&[""][..], "share"),
            (&["share/inner", "file"], "share"),
            (&["", "share"], "share"),
            (&["link", "file"], "link"),
        ] {
            let paths: Vec<_> = names.iter().map(|name| host.path(name)).collect();
            let source = Source::files_among(
                Mounts::read(Duration::from_millis(500)),
                StandIns::default(),
                &paths,
                Filter::default(),
            );
            let flaws = host.try_back_up(&source.unwrap()).unwrap().flaws;
            assert!(flaws.len() == 1 && flaws[0].starts_with(flawed), "{flaws:?}");
            assert!(host.saved_names().contains(&"file".into()));
        }
        share.kill();
    }
}

#[test]
fn a_mount_that_falls_silent_after_it_was_entered_is_found_and_then_named() {
    let mut host = Host::new();
    let Some(mut share) = Share::in_source_of(&host) else { return };
    share.kill();
    let mounts = Mounts::read(Duration::from_secs(1));
    let source =
        Source::files_among(mounts, StandIns::default(), &[host.path("")], Filter::default()).unwrap();
    let files = source.as_files().unwrap();
    host.try_back_up(&source).unwrap();
    assert_eq!(files.mounts.find_fallen_silent(), None);
    drop(share);
    let share = Share::in_source_of(&host).unwrap();
    assert_eq!(files.mounts.find_fallen_silent().as_ref(), Some(&share.0));
    let flaws = host.try_back_up(&source).unwrap().flaws;
    assert!(flaws.len() == 1 && flaws[0].contains("doesn't answer"), "{flaws:?}");
}

#[test]
fn a_silent_mount_that_came_after_the_backup_began_is_found_and_named() {
    let (mut host, mounts) = (Host::new(), Mounts::read(Duration::from_millis(500)));
    let paths = [host.path("")];
    let source = Source::files_among(mounts, StandIns::default(), &paths, Filter::default()).unwrap();
    let files = source.as_files().unwrap();
    let Some(share) = Share::in_source_of(&host) else { return };
    files.mounts.look_again(|point| files.leads_into(point));
    assert_eq!(files.mounts.find_fallen_silent().as_ref(), Some(&share.0));
    let flaws = host.try_back_up(&source).unwrap().flaws;
    assert!(flaws.len() == 1 && flaws[0].contains("doesn't answer"), "{flaws:?}");
}

#[test]
fn a_silent_mount_that_came_after_the_backup_began_is_not_asked_if_it_is_left_out() {
    let patterns = Patterns::new(&["share".into()], &[""; 0]).unwrap();
    for filter in [Filter { patterns, ..Filter::default() }, one_file_system()] {
        let (host, mounts) = (Host::new(), Mounts::read(Duration::from_millis(500)));
        let source = Source::files_among(mounts, StandIns::default(), &[host.path("")], filter).unwrap();
        let files = source.as_files().unwrap();
        let Some(_share) = Share::in_source_of(&host) else { return };
        files.mounts.look_again(|point| files.leads_into(point));
        assert_eq!(files.mounts.find_fallen_silent(), None);
    }
}

#[test]
fn a_silent_share_that_is_read_in_place_of_a_path_costs_only_that_path() {
    let mut host = Host::new();
    let Some(share) = Share::in_source_of(&host) else { return };
    let (mut stand_ins, paths) = (StandIns::default(), ["file", "home"].map(|name| host.path(name)));
    stand_ins.add(&paths[1], &share.0.join("snapshot")).unwrap();
    let source =
        Source::files_among(Mounts::read(Duration::from_millis(500)), stand_ins, &paths, Filter::default());
    let flaws = host.try_back_up(&source.unwrap()).unwrap().flaws;
    assert!(flaws.len() == 1 && flaws[0].starts_with("home"), "{flaws:?}");
    assert!(host.saved_names().contains(&"file".into()));
}

#[test]
fn the_kernels_mounts_are_left_out_unless_named_and_what_they_hide_is_named_once() {
    let Some(mut rig) = Rig::with("mount") else { return };
    rig.run("mount -t tmpfs x $M; mkdir $M/proc $M/site; touch $M/site/page");
    rig.host.back_up();
    rig.run("mount -t proc x $M/proc; mount -t sysfs x $M/site");
    let outcome = rig.host.back_up();
    assert!(outcome.flaws.is_empty() && outcome.left_out == ["site"]);
    assert_eq!(rig.host.saved_names(), ["proc", "site"]);
    assert!(rig.host.back_up().left_out.is_empty());
    rig.host.back_up_only(&["", "proc/version"], Filter::default());
    assert_eq!(rig.host.saved_names(), ["proc", "proc/version", "site"]);
}

#[test]
fn asking_for_the_device_of_a_silent_or_dead_mount_fails_in_time() {
    let host = Host::new();
    let Some(mut share) = Share::in_source_of(&host) else { return };
    for (link, target) in [("link", "share"), ("top", ".")] {
        std::os::unix::fs::symlink(target, host.path(link)).unwrap();
    }
    for _ in ["silent", "dead"] {
        let mounts = Mounts::read(Duration::from_millis(500));
        for name in ["share/inner", "link", "link/inner", "top/share/inner"] {
            let found = mounts.find(&host.path(name));
            assert!(found.is_err_and(|cause| cause.kind() != std::io::ErrorKind::NotFound));
        }
        assert!(mounts.device_of(&host.path("share/inner")).is_err());
        share.kill();
    }
}

#[test]
fn files_whose_reads_hang_are_named_and_after_three_passes_their_mount_is() {
    let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
    host.write("local", "content");
    fs::create_dir(host.path("share")).unwrap();
    fs::write(served.path().join("fine"), "content").unwrap();
    let server = share::Server::of(served.path(), Duration::ZERO);
    let unanswered = server.unanswered.clone();
    let Some(_share) = server.mount(&host.path("share")) else { return };
    let source = Arc::new(Source::files(&[host.path("")], Filter::default()).unwrap());
    let files = source.as_files().unwrap();
    let mut stuck = Vec::new();
    for number in 0..4 {
        let (name, stuck_source) = (format!("hung-{number}"), source.clone());
        match number {
            1 => std::os::unix::fs::symlink("fine", served.path().join(&name)).unwrap(),
            _ => fs::write(served.path().join(&name), "content").unwrap(),
        }
        stuck.push(std::thread::spawn(move || drop(Host::new().try_back_up(&stuck_source))));
        while unanswered.lock().len() == number {
            std::thread::sleep(Duration::from_millis(5));
        }
        assert_eq!(files.mounts.find_hung(Duration::from_secs(3600)), None);
        assert_eq!(files.mounts.find_hung(Duration::ZERO), Some(host.path("share").join(&name)));
        let (flaws, saved) = (host.try_back_up(&source).unwrap().flaws, host.saved_names());
        match number {
            ..3 => {
                assert!(flaws.len() == number + 1 && saved == ["local", "share", "share/fine"], "{flaws:?}")
            }
            _ => {
                assert!(flaws.len() == 1 && flaws[0].starts_with("share:") && saved == ["local"], "{flaws:?}")
            }
        }
    }
    while !stuck.iter().all(|thread| thread.is_finished()) {
        unanswered.lock().clear();
    }
}

#[test]
fn one_file_system_keeps_no_backup_out_of_a_folder_that_it_was_told_to_read() {
    let Some(mut rig) = Rig::with("mount") else { return };
    rig.run(
        "mkdir -p lower $M/db $M/var; mount -t tmpfs x $M/var; mkdir $M/var/db $M/var/log; mount -t tmpfs x lower; mkdir lower/disk; echo rows >lower/table
        mount -t tmpfs x lower/disk; touch lower/disk/other",
    );
    let mut stand_ins = StandIns::default();
    for path in ["db", "var/db"] {
        stand_ins.add(&rig.host.path(path), &rig.work.path().join("lower")).unwrap();
    }
    let filter = Filter { one_file_system: true, ..Filter::default() };
    let source = Source::files_from(stand_ins, &[rig.host.path("")], filter).unwrap();
    assert_eq!(rig.host.try_back_up(&source).unwrap().flaws, [""; 0]);
    assert_eq!(
        rig.host.saved_names(),
        ["db", "db/disk", "db/table", "var", "var/db", "var/db/disk", "var/db/table"]
    );
    rig.run("umount -l $M/var");
}
