//! With the journal, a busy backup goes over what has changed until its tree is that of one instant.

use cairn_judge::Watcher;

use super::{
    displacing::{at_each_step, at_step, saved_marks, try_each_change_at_each_step},
    rig::Rig,
    *,
};

/// A volume with what `script` makes, whose backups go by the journal.
pub fn journaled(kind: &str, script: &str) -> Option<(Watcher, Rig)> {
    let mut rig = Rig::with(&format!("mkfs.{kind}"))?;
    rig.run(&format!(
        "truncate -s 400M image; mkfs.{kind} -q image; mount image $M; cd $M; rm -rf lost+found; {script}"
    ));
    let watcher = Watcher::start(&[&rig.host.path("")])?;
    rig.host.sources = rig.host.sources.take().map(|sources| sources.asking(&watcher.socket));
    next_tick();
    Some((watcher, rig))
}

/// The walk opens `a/file`, `m/file` and `z/file` in turn.
const FOLDERS: &str = "mkdir a m z; for it in a m z; do echo $it >$it/file; done";

#[test]
fn no_change_at_any_step_loses_a_file() {
    let Some((_watcher, mut rig)) = journaled("ext4", ":") else { return };
    let top = rig.host.path("");
    try_each_change_at_each_step(&mut rig.host, &top);
}

#[test]
fn the_snapshot_has_neither_a_name_that_has_gone_nor_an_old_version() {
    let changes = [
        "rm a/file; mv z/file a/moved",
        "cp z/file a/file; rm z/file",
        "rm -r a; mv z a",
        "mv a b; chmod 600 b/file; touch z/new",
        "echo more >>a/file; ln z/file a/link",
    ];
    for (kind, settle_seconds) in [("ext4", 0), ("xfs", 0), ("ext4", 3600)] {
        let Some((_watcher, mut rig)) = journaled(kind, ":") else { return };
        let top = rig.host.path("");
        for how in changes {
            change_by(&top, &format!("rm -rf ./*; {FOLDERS}"));
            rig.host.settle_time = SettleTime(Duration::from_secs(settle_seconds));
            at_step(&mut rig.host, 1, &top, how);
            let outcome = rig.host.back_up();
            assert!(outcome.rounds > 0 && outcome.sweeps == 0 && outcome.flaws.is_empty(), "{kind}: {how}");
            rig.host.assert_saved();
        }
    }
}

#[test]
fn a_file_that_is_copied_again_and_again_is_found() {
    let Some((_watcher, mut rig)) = journaled("ext4", "mkdir a m z; touch m/bait; echo treasure >z/0") else {
        return;
    };
    let top = rig.host.path("");
    // Each look opens the bait, while the file goes from a folder that is ahead of it to one that is behind, or the other way.
    let (last_opened, mut copies) = (rig.host.last_opened.clone(), 0..6);
    at_each_step(&mut rig.host, move |_| {
        if let Some(copy) = (*last_opened.lock() == "bait").then(|| copies.next()).flatten() {
            let [from, to] = if copy % 2 == 0 { ["z", "a"] } else { ["a", "z"] };
            change_by(&top, &format!("cp {from}/{copy} {to}/{}; rm {from}/{copy}; echo >>m/bait", copy + 1));
        }
    });
    let outcome = rig.host.back_up();
    assert_eq!((outcome.sweeps, outcome.flaws.len()), (0, 0));
    rig.host.assert_saved();
}

#[test]
fn a_round_visits_only_what_has_changed_even_among_files_without_stamps() {
    let plant = format!("{FOLDERS}; mkdir $(seq 100 199); for it in 1??; do echo $it >$it/new; done");
    let Some((_watcher, mut rig)) = journaled("ext4", &plant) else { return };
    rig.host.settle_time = SettleTime(Duration::from_secs(3600));
    let (still, top) = (rig.host.back_up(), rig.host.path(""));
    at_step(&mut rig.host, 101, &top, "echo more >>150/new; rm z/file");
    let busy = rig.host.back_up();
    assert_eq!((busy.sweeps, busy.read.len()), (0, still.read.len()));
    assert!(
        busy.visited < 2 * still.visited && busy.leaves_read < 140,
        "{} {}",
        busy.visited,
        busy.leaves_read
    );
    rig.host.assert_saved();
}

#[test]
fn a_large_log_is_read_once_more_and_a_large_file_that_is_overwritten_is_left_to_the_search() {
    let cases = [("echo line >>0", false), ("printf x | dd of=0 conv=notrunc status=none", true)];
    for (write, is_searched) in cases {
        let plant = format!("{FOLDERS}; head -c 300000 /dev/urandom >0");
        let Some((_watcher, mut rig)) = journaled("ext4", &plant) else { return };
        let (top, last_opened, mut writes) = (rig.host.path(""), rig.host.last_opened.clone(), 0..4);
        at_each_step(&mut rig.host, move |_| {
            if let Some(number) = (*last_opened.lock() == "file").then(|| writes.next()).flatten() {
                change_by(&top, &format!("{write}; echo more >>a/file; touch z/{number}n"));
            }
        });
        let outcome = rig.host.back_up();
        assert_eq!((outcome.sweeps > 0, outcome.flaws.len()), (is_searched, 0), "{write}");
        assert!(
            is_searched || outcome.rounds > 1 && outcome.read.iter().filter(|name| *name == "0").count() == 2
        );
        assert!(rig.host.content(&rig.host.saved()[Path::new("0")]) == fs::read(rig.host.path("0")).unwrap());
    }
}

#[test]
fn rounds_that_never_settle_give_way_to_the_search() {
    let Some((_watcher, mut rig)) = journaled("ext4", FOLDERS) else { return };
    let (top, last_opened, mut numbers) = (rig.host.path(""), rig.host.last_opened.clone(), 0..22);
    at_each_step(&mut rig.host, move |_| {
        if let Some(number) = (*last_opened.lock() == "file").then(|| numbers.next()).flatten() {
            change_by(&top, &format!("echo >>a/file; touch z/{number}n"));
        }
    });
    rig.run("rm $M/m/file; mv $M/z/file $M/z/mail");
    let outcome = rig.host.back_up();
    assert_eq!((outcome.rounds, outcome.sweeps > 0, outcome.flaws.len()), (20, true, 0));
    assert!(saved_marks(&rig.host).contains(&"z".into()));
}

#[test]
fn a_copy_over_a_file_that_was_left_out_by_its_size_is_found() {
    let plant = format!("{FOLDERS}; head -c 9000 /dev/zero >a/large");
    let Some((_watcher, mut rig)) = journaled("ext4", &plant) else { return };
    let top = rig.host.path("");
    at_step(&mut rig.host, 1, &top, "cp z/file a/large; rm z/file");
    let outcome = rig.host.back_up_only(&[""], Filter { most_file_bytes: Some(5000), ..Filter::default() });
    assert!(outcome.rounds > 0 && outcome.sweeps == 0 && outcome.flaws.is_empty());
    rig.host.assert_saved();
}

#[test]
fn a_round_gives_up_no_intact_version_for_a_torn_one() {
    for torn_rounds in [1, 20] {
        let plant = format!("{FOLDERS}; head -c 9000 /dev/urandom >a/table");
        let Some((_watcher, mut rig)) = journaled("ext4", &plant) else { return };
        let (top, last_opened, mut cuts) = (rig.host.path(""), rig.host.last_opened.clone(), 0..torn_rounds);
        // The first look opens `m/file` at step 2, just after the table.
        at_each_step(&mut rig.host, move |step| {
            if step == 2 {
                change_by(&top, "truncate -s -1 a/table; touch z/new");
            } else if step > 2 && *last_opened.lock() == "table" && cuts.next().is_some() {
                change_by(&top, "truncate -s -1 a/table");
            }
        });
        let outcome = rig.host.back_up();
        assert_eq!((outcome.flaws, outcome.totals), (vec![], (5, 6 + 8999 - torn_rounds)));
        assert_eq!(outcome.sweeps > 0, torn_rounds == 20);
        rig.host.assert_saved();
    }
}
