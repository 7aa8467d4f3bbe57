//! Writes through `mmap`, which need not move a file's timestamps.

#![allow(unsafe_code)]

use std::{
    ffi::CString,
    os::{fd::AsFd, unix::fs::PermissionsExt},
    thread,
};

use rustix::{
    mm::{MapFlags, ProtFlags, mmap, munmap},
    mount::{MountFlags, mount},
    process::{Uid, geteuid},
    thread::set_thread_uid,
};

use super::*;
use cairn_source::{inspect::Status, trust::Clock};

/// The first page of a file. Its descriptor is closed.
pub struct Page(*mut u8);

// SAFETY: a mapping belongs to the process, and not to a thread.
unsafe impl Send for Page {}

impl Page {
    pub fn of(host: &Host) -> Self {
        let file = fs::File::options().read(true).write(true).open(host.path("file")).unwrap();
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: it is a new mapping of a file that only this test has.
        Self(unsafe { mmap(std::ptr::null_mut(), 4096, access, MapFlags::SHARED, file, 0) }.unwrap().cast())
    }

    /// It reads first, which on tmpfs spares even the first write a fault.
    pub fn change(&self) {
        // SAFETY: the page is mapped until this is dropped.
        unsafe { self.0.write_volatile(self.0.read_volatile() + 1) }
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        // SAFETY: nothing else points into the page.
        unsafe { munmap(self.0.cast(), 4096) }.unwrap();
    }
}

fn host_in(folder: &Path) -> Host {
    let host = Host { source: tempfile::tempdir_in(folder).unwrap(), ..Host::new() };
    host.write("file", [0; 4096]);
    host
}

fn assert_both_writes_are_saved(mut host: Host, back_up: impl Fn(&mut Host)) -> Host {
    let page = Page::of(&host);
    page.change();
    back_up(&mut host);
    page.change();
    drop(page);
    back_up(&mut host);
    host.assert_saved();
    host
}

#[test]
fn a_second_write_to_a_mapped_page_is_noticed() {
    assert_both_writes_are_saved(host_in(&std::env::temp_dir()), |host| drop(host.back_up()));
}

#[test]
fn a_dirty_page_that_seems_old_after_a_clock_jump_hides_no_write() {
    let host = host_in(&std::env::temp_dir());
    let (page, file) = (Page::of(&host), fs::File::open(host.path("file")).unwrap());
    page.change();
    let status = Status::of(file.as_fd()).unwrap();
    // This waits out the tick.
    Clock::default().has_left(status.stamp.ctime);
    let mut trust = Trust::default();
    trust.clock = Clock::after_a_jump();
    let is_vouched_for = trust.settle(&file, &status).writes_show;
    page.change();
    assert!(!is_vouched_for || !Status::of(file.as_fd()).unwrap().is_unchanged_since(&status));
}

#[test]
fn on_tmpfs_a_mapping_that_comes_and_goes_between_backups_is_noticed() {
    let mut host = host_in(Path::new("/dev/shm"));
    host.back_up();
    Page::of(&host).change();
    assert!(host.back_up().flaws.is_empty());
    host.assert_saved();
}

#[test]
fn a_backup_by_another_user_notices_a_second_write() {
    if !geteuid().is_root() {
        return eprintln!("skipped: only root can be two users");
    }
    let host = host_in(&std::env::temp_dir());
    for folder in [&host.source, &host.cache] {
        fs::set_permissions(folder, fs::Permissions::from_mode(0o777)).unwrap();
    }
    assert_both_writes_are_saved(host, |host| {
        let as_nobody = || {
            set_thread_uid(Uid::from_raw(65534)).unwrap();
            assert!(host.back_up().flaws.is_empty());
        };
        thread::scope(|scope| drop(scope.spawn(as_nobody)));
    });
}

/// Runs `test` on an overlay whose layers lie in `folder`, if this process may mount one.
fn on_overlay(folder: &Path, options: &str, test: impl FnOnce(Host) + Send) {
    let folders = [(); 4].map(|()| tempfile::tempdir_in(folder).unwrap());
    let [lower, upper, work, merged] = folders.each_ref().map(|folder| folder.path().to_str().unwrap());
    let layers = CString::new(format!("lowerdir={lower},upperdir={upper},workdir={work}{options}")).unwrap();
    let mount_and_test = || {
        // The mount ends with this thread.
        let mounted = rig::keep_mounts_private()
            .and_then(|()| mount("overlay", merged, "overlay", MountFlags::empty(), &*layers));
        match mounted {
            Ok(()) => test(host_in(merged.as_ref())),
            Err(cause) => eprintln!("skipped: can't mount an overlay: {cause}"),
        }
    };
    thread::scope(|scope| drop(scope.spawn(mount_and_test)));
}

#[test]
fn on_an_overlay_a_second_write_is_noticed_and_an_unchanged_file_is_not_read() {
    for options in ["", ",volatile"] {
        on_overlay(&std::env::temp_dir(), options, |host| {
            let mut host = assert_both_writes_are_saved(host, |host| drop(host.back_up()));
            assert!(host.back_up().read.is_empty());
        });
    }
}

#[test]
fn on_an_overlay_over_tmpfs_a_second_write_is_noticed() {
    on_overlay("/dev/shm".as_ref(), "", |host| {
        drop(assert_both_writes_are_saved(host, |host| drop(host.back_up())))
    });
}

/// A known issue. With 8 files in place of 200 there is no flaw.
#[test]
#[should_panic = "open bug backup-exit-though-nothing-missing-over"]
fn hundreds_of_short_lived_files_on_an_overlay_are_no_flaw() {
    let mut flaws = None;
    // On a file system that gives a removed file's number to the next, the outcome would depend on other programs.
    on_overlay("/dev/shm".as_ref(), "", |mut host| {
        host.write("kept", "kept");
        let top = host.path("");
        let paths =
            move |step: usize| Vec::from_iter((0..200).map(|at| top.join(format!("session{step}-{at}"))));
        paths(0).into_iter().for_each(|new| fs::write(new, "new").unwrap());
        displacing::at_each_step(&mut host, move |step| {
            rig::next_tick();
            paths(step).into_iter().for_each(|old| fs::remove_file(old).unwrap());
            paths(step + 1).into_iter().for_each(|new| fs::write(new, "new").unwrap());
        });
        flaws = Some(host.back_up().flaws);
    });
    let flaws =
        flaws.expect("skipped: it takes an overlay to show open bug backup-exit-though-nothing-missing-over");
    assert_eq!(flaws, [""; 0], "open bug backup-exit-though-nothing-missing-over");
}
