//! Btrfs subvolumes repeat their inode numbers, and a share shows them all on one device.

use super::{displacing::at_step, rig::Rig, share::Server, *};

/// Runs `test` on a share with two clones, `one` and `two`. It gets the folder where the files really are.
fn with_clones(test: impl FnOnce(&mut Host, &Path)) {
    let Some(mut rig) = Rig::with("mkfs.btrfs") else { return };
    rig.run(
        "truncate -s 200M image; mkfs.btrfs -q image; mkdir lower; mount image lower; cd lower; btrfs subvolume create one
        echo log >one/log; echo text >one/a; ln one/a one/b; btrfs subvolume snapshot one two; echo bait >z
        mkdir one/cache two/site",
    );
    let served = rig.work.path().join("lower");
    let server = Server { has_real_numbers: true, ..Server::of(&served, Duration::ZERO) };
    let Some(_share) = server.mount(rig.host.source.path()) else { return };
    test(&mut rig.host, &served);
}

#[test]
fn the_names_of_a_file_are_not_those_of_its_clone() {
    with_clones(|host, _| {
        for _ in 0..2 {
            host.back_up();
            let [a, b, clone] =
                ["one/a", "one/b", "two/a"].map(|name| host.entry(&host.path(name)).hard_link.unwrap());
            assert!(a == b && a != clone);
        }
    });
}

#[test]
fn a_file_that_is_renamed_in_two_clones_is_saved_in_both() {
    with_clones(|host, served| {
        at_step(host, 6, served, "mv one/log one/log.1; mv two/log two/log.1");
        assert_eq!(host.back_up().flaws, [""; 0]);
        let names = host.saved_names();
        assert!(
            ["one/log", "two/log"].iter().all(|log| names.iter().any(|name| name.starts_with(log))),
            "{names:?}"
        );
    });
}

#[test]
fn a_folder_with_the_number_of_the_cache_is_saved() {
    with_clones(|host, _| {
        fs::remove_dir(&host.cache).unwrap();
        std::os::unix::fs::symlink(host.path("one/cache"), &host.cache).unwrap();
        host.back_up();
        let is_saved = |name: &str| host.saved_names().contains(&name.into());
        assert_eq!(["one/cache", "two/site"].map(is_saved), [false, true]);
    });
}
