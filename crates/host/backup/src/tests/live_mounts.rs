//! A mount that is read live beside the snapshots of volumes.

use std::os::unix::fs::FileExt;

use cairn_source::live::{LiveMounts, await_next_step};

use super::*;

#[test]
fn a_live_file_that_changes_ahead_of_its_reader_flags_its_mount() {
    for is_written in [false, true] {
        let mut host = Host::new();
        host.write("log", "old");
        let (mount, log) = (host.source.path().to_owned(), host.path("log"));
        let live = Arc::new(LiveMounts::new(await_next_step(false), [(mount, true)].into()));
        let mut trust = Trust::new(Vec::new(), &[]);
        trust.live = Some(live.clone());
        host.trust = Some(trust);
        let mut file = is_written.then(|| fs::File::options().write(true).open(&log).unwrap());
        host.on_open =
            Some(Box::new(move || file.take().iter().for_each(|file| file.write_all_at(b"new", 0).unwrap())));
        host.back_up();
        assert_eq!(Vec::from_iter(live.changed().into_values()), Vec::from_iter(is_written.then_some(log)));
    }
}
