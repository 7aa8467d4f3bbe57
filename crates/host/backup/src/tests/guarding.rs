//! Sweeps pass by the folders that a watch shows to be still.

use std::mem::MaybeUninit;

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use super::{
    displacing::{at_each_step, saved_marks},
    rig::shell,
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
            2 => "sleep 0.02; cp z/draft m/report; rm z/draft; echo line >>b/log",
            3 => "sleep 0.02; mv m/report a/deep/still",
            _ => return,
        };
        shell(&top, script).unwrap();
    });
    assert_eq!(host.back_up().flaws, [""; 0]);
    assert!(saved_marks(&host).contains(&"z/draft".into()));
}
