//! A file that is removed before its turn may live on under a name that was saved too early.

use std::{io::Write, os::unix::fs::FileExt};

use super::{
    displacing::{at_each_step, at_step, saved_marks},
    rig::shell,
    share::Server,
    *,
};

/// Runs `test` on a local disk, on a share with ctimes and on one without. It gets the folder where the files really are.
fn everywhere(test: impl Fn(&mut Host, &Path)) {
    for has_ctimes in [None, Some(true), Some(false)] {
        let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
        let server =
            has_ctimes.map(|has_ctimes| Server { has_ctimes, ..Server::of(served.path(), Duration::ZERO) });
        let share = server.and_then(|server| server.mount(host.source.path()));
        let top = if share.is_some() { served.path().into() } else { host.path("") };
        eprintln!("has_ctimes: {has_ctimes:?}");
        test(&mut host, &top);
    }
}

#[test]
fn a_copy_that_is_finished_after_its_turn_is_saved_whole_whatever_its_dates() {
    let plain = "cat z/video >a/video; rm z/video";
    let dated = "tail -c +4 z/video >>a/video; touch -r z/video a/video; rm z/video";
    let in_place = "dd if=z/video of=a/video conv=notrunc status=none; rm z/video";
    for (finish, start, copy, original) in [
        (plain, "the", "now", "2020-01-01"),
        (plain, "an older and longer video", "2019-01-01", "now"),
        (in_place, "the.............", "-2 days", "now"),
        (dated, "the", "now", "2020-01-01"),
        (dated, "the", "now", "2090-01-01"),
        (dated, "the", "now", "+1 hour"),
        (dated, "the", "now", "+1 second"),
        (dated, "the", "-2 minutes", "-1 minute"),
    ] {
        everywhere(|host, top| {
            let plant = format!(
                "mkdir a m z; echo the whole video | tee m/file >z/video; printf '{start}' >a/video
                touch -d '{copy}' a/video; touch -d '{original}' z/video"
            );
            shell(top, &plant).unwrap();
            at_step(host, 1, top, finish);
            assert_eq!(host.back_up().flaws, [""; 0]);
            let saved = host.content(&host.saved()[Path::new("a/video")]);
            assert_eq!(saved, b"the whole video\n", "{finish}, {copy}, {original}");
        });
    }
}

#[test]
fn two_files_with_the_same_size_and_times_that_swap_names_are_both_saved() {
    everywhere(|host, top| {
        let plant = "mkdir a m z; echo 1 >a/mail; echo m >m/file; echo 2 >z/mail; touch -d 2020-01-01 ?/mail";
        shell(top, plant).unwrap();
        at_step(host, 1, top, "exchange a/mail z/mail");
        assert_eq!(host.back_up().flaws, [""; 0]);
        host.assert_saved();
    });
}

#[test]
fn two_trees_that_differ_only_in_their_bytes_and_swap_names_are_both_saved() {
    for swap in ["exchange a z", "mv a previous; mv z a"] {
        everywhere(|host, top| {
            let plant = "mkdir -p a/lib m z/lib; echo 1 >a/lib/code; echo m >m/file; echo 2 >z/lib/code
                touch -d 2020-01-01 ?/lib/code ?/lib a z";
            shell(top, plant).unwrap();
            at_step(host, 1, top, swap);
            let outcome = host.back_up();
            assert_eq!(outcome.flaws, [""; 0]);
            assert!(["1", "2"].iter().all(|&mark| saved_marks(host).contains(&mark.into())), "{swap}");
            let readings = if top == host.path("") { 1 } else { 2 };
            assert_eq!(outcome.read.iter().filter(|name| *name == "file").count(), readings);
        });
    }
}

#[test]
fn a_tree_that_takes_a_deleted_ones_place_and_differs_only_in_its_bytes_is_saved() {
    // On a share, the last steps are in the recheck.
    for step in 1..6 {
        everywhere(|host, top| {
            let plant = "mkdir -p site/a/lib site/m site/z/lib still; echo s >still/other; cd site
                echo 1 >a/lib/code; echo m >m/file; echo 2 >z/lib/code; touch -d 2020-01-01 ?/lib/code ?/lib a z";
            shell(top, plant).unwrap();
            let site = top.join("site");
            at_each_step(host, move |now| {
                (now == 1).then(|| change_by(&site, "mkdir new"));
                (now == step).then(|| change_by(&site, "rm -r a; mv z a"));
            });
            let outcome = host.back_up();
            assert_eq!(outcome.flaws, [""; 0]);
            assert!(saved_marks(host).contains(&"2".into()), "{step}");
            assert_eq!(outcome.read.iter().filter(|name| *name == "other").count(), 1);
        });
    }
}

#[test]
fn a_folder_that_goes_after_its_turn_is_no_flaw() {
    for change in ["rm -r a", "mv z previous; mv a z"] {
        everywhere(|host, top| {
            shell(top, "mkdir a z; echo 1 >a/code").unwrap();
            at_step(host, 0, top, change);
            assert_eq!(host.back_up().flaws, [""; 0], "{change}");
            assert!(change == "rm -r a" || saved_marks(host).contains(&"1".into()));
        });
    }
}

/// To the walk, a server's clock that is ahead looks the same as one of ours that stands still.
#[test]
fn one_swap_is_no_flaw_though_our_clock_has_yet_to_reach_its_time() {
    for has_ctimes in [false, true] {
        let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
        shell(served.path(), "mkdir a m z; echo 1 >a/code; echo m >m/file; echo 2 >z/code").unwrap();
        let lead = Duration::from_secs(4);
        let server = Server { has_ctimes, lead, ..Server::of(served.path(), Duration::ZERO) };
        let Some(_share) = server.mount(host.source.path()) else { return };
        at_step(&mut host, 1, served.path(), "exchange a z");
        assert_eq!(host.back_up().flaws, [""; 0]);
        host.assert_saved();
    }
}

#[test]
fn a_file_that_dodges_many_looks_and_is_then_edited_and_moved_over_a_saved_one_is_saved() {
    let mut host = Host::new();
    ["a/bait", "final/report", "z/draft"].iter().for_each(|name| host.write(name, name));
    let (top, folders, mut moves) = (host.path(""), ["a", "z"], 0..);
    // Each folder has a new file to read once it is listed. The draft then moves in, from the one that is listed next.
    // The first step of all is that of the bait, and the second that of the report.
    at_each_step(&mut host, move |step| {
        let Some(number) = (step != 1).then(|| moves.next().unwrap()) else { return };
        let [here, next] = [number % 2, (number + 1) % 2].map(|side| folders[side]);
        let script = match number {
            ..50 => format!("mv {next}/draft {here}/draft; touch {next}/new{number}"),
            50 => format!("sed -i s/$/,edited/ {next}/draft; mv {next}/draft final/report"),
            _ => return,
        };
        change_by(&top, &script);
    });
    assert_eq!(host.back_up().flaws, [""; 0]);
    assert!(saved_marks(&host).contains(&"z/draft".into()));
}

#[test]
fn a_new_version_that_waited_for_the_recheck_and_moves_during_it_is_saved() {
    for copy in ["cp z/draft z/new; mv z/new m/report", "cp z/draft m/report"] {
        for (len, filed) in [(100, "a/new"), (300 << 10, "a/new"), (100, "a/first")] {
            let mut host = Host::new();
            host.write("z/draft", noise(1, len));
            ["a/first", "a/log", "m/report", "n/bait"].iter().for_each(|name| host.write(name, name));
            let top = host.path("");
            at_each_step(&mut host, move |step| {
                let script = match step {
                    3 => format!("{copy}; rm z/draft; echo line >>a/log"),
                    4 => format!("mv m/report {filed}"),
                    _ => return,
                };
                change_by(&top, &script);
            });
            assert_eq!(host.back_up().flaws, [""; 0]);
            assert!(
                host.saved().values().any(|entry| host.content(entry) == noise(1, len)),
                "{copy}, {len}, {filed}"
            );
        }
    }
}

#[test]
fn a_file_that_the_recheck_reads_again_is_stored_as_a_change_of_its_saved_version() {
    const LEN: usize = 1200 << 10;
    for is_changed_before in [false, true] {
        let (mut host, mut bytes) = (Host::new(), noise(1, LEN));
        // The last snapshot has the table as patches.
        for at in [0, 1] {
            bytes.chunks_exact_mut(1301).for_each(|row| row[at] ^= 1);
            host.write("a/table", &bytes);
            host.back_up();
        }
        if is_changed_before {
            bytes[LEN / 2] ^= 1;
            host.write("a/table", &bytes);
        }
        ["m/bait", "z/session"].iter().for_each(|name| host.write(name, name));
        let (top, table) =
            (host.path(""), fs::File::options().write(true).open(host.path("a/table")).unwrap());
        at_each_step(&mut host, move |step| {
            if step == usize::from(is_changed_before) {
                table.write_all_at(b"row", 5000).unwrap();
                change_by(&top, "rm z/session");
            }
        });
        host.store.data_bytes.store(0, Relaxed);
        let outcome = host.back_up();
        assert_eq!((&outcome.flaws[..], outcome.fetches), (&[][..], 0));
        assert_eq!(
            outcome.read.iter().filter(|name| *name == "table").count(),
            1 + usize::from(is_changed_before)
        );
        host.assert_saved();
        let offered = host.store.data_bytes.load(Relaxed) as usize;
        assert!(offered < LEN / 50, "{offered}");
    }
}

#[test]
fn a_move_that_leaves_a_servers_folder_its_stamp_is_seen() {
    let (mut host, served) = (Host::new(), tempfile::tempdir().unwrap());
    shell(served.path(), "mkdir ahead in out; echo seen >in/seen; echo mail >out/mail").unwrap();
    // The first passes for proof that the server's clock has left the others' second.
    let seconds = [("ahead", 1_000_000_100), ("in", 1_000_000_000), ("out", 1_000_000_000)];
    let folders_second =
        Box::new(move |path: &Path| Some(seconds.iter().find(|(name, _)| path.ends_with(name))?.1));
    let server = Server { folders_second, ..Server::of(served.path(), Duration::ZERO) };
    let Some(_share) = server.mount(host.source.path()) else { return };
    at_step(&mut host, 0, served.path(), "mv out/mail in");
    assert_eq!(host.back_up().flaws, [""; 0]);
    assert!(saved_marks(&host).contains(&"mail".into()));
}

#[test]
fn a_log_is_read_once_more_only_if_a_folder_changed_before_its_turn() {
    for (change, times) in [("true", 1), ("rm z/session", 2)] {
        let mut host = Host::new();
        ["a/log", "a/other", "m/file", "z/session"].iter().for_each(|name| host.write(name, name));
        let (top, mut log) =
            (host.path(""), fs::File::options().append(true).open(host.path("a/log")).unwrap());
        at_each_step(&mut host, move |step| {
            log.write_all(b"line").unwrap();
            (step == 2).then(|| change_by(&top, change));
        });
        let outcome = host.back_up();
        assert_eq!(outcome.flaws, [""; 0]);
        let count = |name: &str| outcome.read.iter().filter(|read| *read == name).count();
        assert_eq!((count("log"), count("other")), (times, 1));
    }
}

#[test]
fn a_file_that_is_removed_or_renamed_once_it_is_open_is_no_flaw() {
    for (change, lasts) in [("rm z/mail", false), ("mv z/mail a", true)] {
        everywhere(|host, top| {
            shell(top, "mkdir a z; echo mail >z/mail").unwrap();
            at_step(host, 0, top, change);
            let outcome = host.back_up();
            assert_eq!(outcome.flaws, [""; 0]);
            assert!(!lasts || saved_marks(host).contains(&"mail".into()));
            assert_eq!(
                outcome.totals.1,
                host.saved().values().map(|entry| host.content(entry).len() as u64).sum::<u64>()
            );
        });
    }
}

#[test]
fn a_copy_that_is_renamed_ahead_of_every_look_is_saved_or_named() {
    let mut host = Host::new();
    ["a/bait", "z/draft"].iter().for_each(|name| host.write(name, name));
    let top = host.path("");
    // Each folder has a new file to read once it is listed. The copy then moves in, from the one that is listed next.
    at_each_step(&mut host, move |step| {
        let [here, next] = [step % 2, (step + 1) % 2].map(|side| ["a", "z"][side]);
        let script = match step {
            0 => "cp z/draft a/copy; rm z/draft; touch z/new".into(),
            _ => format!("mv {next}/copy {here}/copy; touch {next}/new{step}"),
        };
        change_by(&top, &script);
    });
    let flaws = host.back_up().flaws;
    assert!(!flaws.is_empty() || saved_marks(&host).contains(&"z/draft".into()));
}

#[test]
fn a_whole_version_is_not_traded_for_one_that_is_half_written() {
    for set_aside in
        ["mv m/dump m/dump.old", "mv m/dump a/dump.old", "mv m/dump ../dump.old", "cp m/dump ../dump.old"]
    {
        let mut host = Host::new();
        let (old, new) = (noise(1, 2000), noise(2, 2000));
        host.write("top/m/dump", &old);
        ["top/a/first", "top/n/log", "top/z/session"].iter().for_each(|name| host.write(name, name));
        let (top, written, observed) = (host.path("top"), new.clone(), host.last_opened.clone());
        let mut readings = 0..;
        // The log is read after the dump, in the first look and in the recheck.
        at_each_step(&mut host, move |_| {
            match (*observed.lock() == "log").then(|| readings.next().unwrap()) {
                Some(0) => {
                    change_by(&top, &format!("{set_aside}; rm z/session; touch z/bait"));
                    fs::write(top.join("m/dump"), &written[..1000]).unwrap();
                }
                Some(1) => {
                    let mut dump = fs::File::options().append(true).open(top.join("m/dump")).unwrap();
                    dump.write_all(&written[1000..]).unwrap();
                    change_by(&top, "rm -f ?/dump.old ../dump.old");
                }
                _ if readings.start == 1 => change_by(&top, "echo line >>n/log"),
                _ => {}
            }
        });
        let outcome = host.back_up_only(&["top"], Filter::default());
        assert_eq!((outcome.flaws, fs::read(host.path("top/m/dump")).unwrap()), (Vec::new(), new.clone()));
        assert!(
            host.saved().values().any(|entry| [&old, &new].contains(&&host.content(entry))),
            "{set_aside}"
        );
    }
}
