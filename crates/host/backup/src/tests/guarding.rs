//! Sweeps pass by the folders that a watch shows to be still.

use std::mem::MaybeUninit;

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use super::{
    displacing::{at_each_step, saved_marks},
    rig::shell,
    *,
};

/// Each look finds a new file in `a` or `z`, and the other then loses a name, so that the search takes many sweeps.
fn keep_busy(host: &mut Host, also: impl Fn(usize) -> &'static str + Send + 'static) {
    ["a/bait", "a/busy", "z/busy"].iter().for_each(|name| host.write(name, name));
    let top = host.path("");
    at_each_step(host, move |step| {
        let stir = format!("for side in a z; do touch $side/new{step} $side/brief; rm $side/brief; done");
        (step < 40).then(|| shell(&top, &format!("{}\n{stir}", also(step))).unwrap());
    });
}

#[test]
fn a_still_folder_of_a_busy_tree_is_opened_three_times_at_most() {
    let mut host = Host::new();
    host.write("m/still/file", "");
    keep_busy(&mut host, |_| "");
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
fn a_file_that_hides_in_one_still_folder_after_another_is_saved() {
    for later in 2..14 {
        let mut host = Host::new();
        host.write("zz/mail", "mail");
        shell(&host.path(""), "mkdir -p b m/deep/one m/deep/two; touch n").unwrap();
        // The change in `b` has the first look watch all that follows it. The third step is that of `n`.
        keep_busy(&mut host, move |step| match step {
            0 => "touch b/brief; rm b/brief",
            2 => "mv zz/mail m/deep/two",
            _ if step == later => "mv m/deep/two/mail m/deep/one",
            _ => "",
        });
        assert_eq!(host.back_up().flaws, [""; 0]);
        assert!(saved_marks(&host).contains(&"mail".into()), "{later}");
    }
}
