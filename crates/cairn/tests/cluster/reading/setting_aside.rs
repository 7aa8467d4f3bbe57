//! A restore keeps what it replaces or deletes until it has succeeded.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use cairn_lab::harness::Process;

use super::{
    Scene,
    accounting::{Dice, SQLITE, files_in},
    script,
};
use crate::text;

/// `killed_at_end` restores in place, and is killed when all is in place and nothing has been discarded.
pub const KILLING: &str = r#"
    killed_at_end() {
        ! strace -f -o /dev/null -e trace=fchmod -e inject=fchmod:signal=KILL "$0" restore latest $W --strip-prefix $W "$@"
    }
"#;

#[test]
fn changed_files_are_fetched_once() -> Result<()> {
    let scene = Scene::new()?;
    let names = ["a", "b", "sub/c"];
    (0..)
        .zip(names)
        .try_for_each(|(seed, name)| scene.write(name, &cairn_lab::fleet::noise(seed, 3 << 20)))?;
    scene.back_up()?;
    let (copy, _) = scene.restore("target", &[])?;
    let time = copy.join("sub").metadata()?.modified()?;
    names.iter().chain(&["stranger"]).try_for_each(|name| fs::write(copy.join(name), "defaced"))?;
    let before = scene.bytes_served()?;
    scene.restore("target", &["--delete"])?.1.ok()?;
    assert!((9 << 20..11 << 20).contains(&(scene.bytes_served()? - before)));
    assert!(files_in(&copy)?.into_values().eq(files_in(&scene.source)?.into_values()));
    assert_eq!((closed_folders(&copy)?, copy.join("sub").metadata()?.modified()?), (0, time));
    Ok(())
}

#[test]
fn what_follows_a_long_changed_stretch_is_not_fetched() -> Result<()> {
    let (scene, saved) = (Scene::new()?, cairn_lab::fleet::noise(0, 60 << 20));
    scene.write("file", &saved)?;
    scene.back_up()?;
    let file = scene.restore("target", &[])?.0.join("file");
    fs::write(&file, [&vec![1; 41 << 20], &saved[41 << 20..]].concat())?;
    let before = scene.bytes_served()?;
    scene.restore("target", &[])?.1.ok()?;
    assert!(scene.bytes_served()? - before < 43 << 20 && fs::read(file)? == saved);
    Ok(())
}

#[test]
fn after_a_kill_backups_exit_with_3_until_a_restore_has_put_all_back() -> Result<()> {
    let body = r#"put site/page site/sub/log; cairn backup site
        echo defaced | tee site/page site/sub/log; put site/new/deep/upload; cp -a site ../before
        killed_at_end --delete; grep site/page site/page; [ ! -e site/new/deep/upload ]
        [ $(stat -c %a site/.cairn-aside-*) = 700 ]; in_place --dry-run 2>&1 | grep 'first puts them back'
        id=$(cairn --json snapshots | jq -r '.[0].id')
        for path in site site site/sub 'site --exclude=.*'; do code=0; cairn backup --job later $path || code=$?; [ $code = 3 ]; done
        cairn restore $id $W --strip-prefix $W --path $W/site/page --overwrite never 2>../said
        grep 'site: put back 3 files' ../said; diff -r site ../before; cairn backup --job later site"#;
    script(&[KILLING, body].concat())
}

#[test]
fn what_has_changed_since_the_kill_stays_and_so_does_the_file_that_was_set_aside() -> Result<()> {
    let body = r#"put site/page site/orders; cairn backup site
        echo earlier | tee site/page site/orders site/upload; killed_at_end --delete
        echo later | tee -a site/orders site/upload
        fails in_place --overwrite never 2>../said; grep 'site/orders: .*.cairn-aside-' ../said
        grep earlier site/page; grep later site/orders; grep later site/upload
        fails in_place --delete; [ $(cat site/.cairn-aside-*/* | grep -c earlier) = 2 ]
        grep later site/orders; grep later site/upload
        rm -r site/.cairn-aside-*; in_place"#;
    script(&[KILLING, body].concat())
}

#[test]
fn a_database_goes_back_with_its_logs_unless_it_has_new_rows() -> Result<()> {
    let body = r#"killed 'insert into t values (2)'; cairn backup app; put_back() { in_place --exclude 'db*'; }
        sql 'insert into t values (3)'; killed_at_end; [ $(rows) = 2 ]; put_back; [ $(rows) = 3 -a ! -e app/db-wal ]
        : >app/db; killed_at_end; [ $(rows) = 2 ]; put_back; [ "$(ls -A app | xargs)" = 'db db-notes' -a ! -s app/db ]
        in_place; sql 'select * from t'; cairn backup app; sql 'delete from t'
        killed_at_end; killed 'insert into t values (3)'; fails put_back; [ $(rows) = 3 ]
        fails in_place --delete; [ $(rows) = 3 ]"#;
    script(&[SQLITE, KILLING, body].concat())
}

#[test]
fn without_room_for_the_old_files_a_restore_verifies_first() -> Result<()> {
    script(
        r#"mkdir site; mount -t tmpfs -o size=48m tmpfs site; trap 'umount -l site' EXIT
        fill() { for number in $(seq 36); do head -c 1M /dev/urandom >site/$1$number; done; }
        fill saved; cp -a site ../saved; cairn backup site
        fill saved; in_place; diff -r site ../saved
        rm site/*; fill stranger; cairn --json restore latest $W --strip-prefix $W --delete >../said
        holds '[.files, .unchanged, .deleted, .failed] == [36, 0, 36, 0]' <../said; diff -r site ../saved"#,
    )
}

/// Any file of whole pages may be an encrypted database, so its draft waits for its logs.
#[test]
fn drafts_that_wait_for_slow_renames_stay_within_the_free_space() -> Result<()> {
    script(
        r#"mkdir site; mount -t tmpfs -o size=48m tmpfs site; trap 'umount -l site' EXIT
        fill() { for number in $(seq 36); do head -c 1M /dev/urandom >site/$number; done; }
        fill; cp -a site ../saved; cairn backup site; fill
        strace -f -o /dev/null -e trace=renameat2 -e inject=renameat2:delay_exit=30ms "$0" restore latest $W --strip-prefix $W --despite-damage
        diff -r site ../saved"#,
    )
}

#[test]
fn a_closed_folder_of_a_third_user_or_a_running_restore_is_named_and_left() -> Result<()> {
    let body = r#"put site/a site/b; cairn backup site; put site/cron; killed_at_end --delete; planted=$(echo site/.cairn-aside-*)
        chown -R 33 $planted; fails in_place --delete; [ ! -e site/cron -a -e $planted/d.cron ]
        chown -R 0 $planted; mv $planted site/.cairn-aside-1-${planted#*aside-*-}
        fails in_place 2>../said; grep 'another restore' ../said; [ ! -e site/cron ]"#;
    script(&[KILLING, body].concat())
}

#[test]
fn nothing_is_set_aside_where_another_restore_has_looked() -> Result<()> {
    // The first restore is stopped when it has listed the folder, and has yet to compare.
    let body = r#"put site/sub/page site/sub/other; cairn backup site
        for chosen in site site/sub/page; do
            echo defaced | tee site/sub/page site/sub/other; rm -f ../calls
            strace -f -o ../calls -P $W/site/sub -e trace=getdents64 -e inject=getdents64:signal=STOP:when=2 \
                "$0" restore latest $W --strip-prefix $W --path $W/$chosen --despite-damage & first=$!
            until grep -s 'stopped by SIGSTOP' ../calls; do kill -0 $first; sleep 0.05; done
            killed_at_end || true; left=$(find site -name '.cairn-aside-*')
            while kill -CONT $(awk '{ print $1; exit }' ../calls) && kill -0 $first; do sleep 0.05; done
            wait $first; [ -z "$left" ]; grep site/sub/page site/sub/page; in_place
        done"#;
    script(&[KILLING, body].concat())
}

/// How many seeds run at once.
const LANES: usize = 5;

type Files = BTreeMap<PathBuf, Vec<u8>>;

fn closed_folders(top: &Path) -> Result<usize> {
    let found = Process::run(Command::new("find").arg(top).args(["-name", ".cairn-aside-*"]))?;
    Ok(found.stdout.lines().count())
}

/// Writes each of a few names, or leaves it, or removes it. The parts of a database begin as SQLite's do.
fn stir(dice: &mut Dice, top: &Path, folders: &[&str]) -> Result<()> {
    for folder in folders.iter().map(|folder| top.join(folder)) {
        fs::create_dir_all(&folder)?;
        for (name, header) in
            [("a", &b""[..]), ("z", b""), ("db", b"SQLite format 3\0"), ("db-wal", b"\x37\x7f\x06\x82")]
        {
            let (path, draw) = (folder.join(name), dice.below(4));
            if draw == 0 || name == "db-wal" && !folder.join("db").exists() {
                let _ = fs::remove_file(path);
            } else if draw > 1 {
                let mut bytes = [header, &dice.0.to_le_bytes()].concat();
                bytes.resize(512, 0);
                fs::write(path, bytes)?;
            }
        }
    }
    Ok(())
}

/// Set `CAIRN_SEEDS` to run more.
#[test]
fn kills_damage_and_full_disks_at_any_step_lose_nothing() -> Result<()> {
    const ROUNDS: u64 = 5;
    let scene = Scene::new()?;
    let seeds = std::env::var("CAIRN_SEEDS").map_or(Ok(30), |seeds| seeds.parse())?;
    let top_of = |seed: u64| scene.source.join(seed.to_string());
    scene.write("thesis", &cairn_lab::fleet::noise(0, 1 << 20))?;
    scene.back_up()?;
    for seed in 0..ROUNDS * seeds {
        let mut dice = Dice(seed);
        stir(&mut dice, &top_of(seed), &["", "m", "m/n", "y"])?;
        fs::copy(
            scene.source.join("thesis"),
            top_of(seed).join(["", "m/n", "y"][dice.below(3)]).join("thesis"),
        )?;
    }
    let id = scene.back_up()?;
    let damage =
        "dd if=/dev/zero of=$(find . -name '*.volume' -size +900k) bs=64k seek=8 count=1 conv=notrunc,fsync";
    Process::run(Command::new("sh").args(["-ec", damage]).current_dir(scene.cluster.path("cluster")))?
        .ok()?;
    let try_lane = |first: u64, lane: u64| {
        let try_one =
            |seed| try_seed(&scene, &id, &top_of(seed), Dice(!seed)).with_context(|| format!("seed {seed}"));
        (first + lane..first + seeds).step_by(LANES).map(try_one).collect::<Result<Vec<_>>>()
    };
    // Whether a thread comes to the call that is to fail depends on its share of the work. So more seeds follow until enough have.
    let mut counts = [0; 3];
    for first in (0..ROUNDS).map(|round| round * seeds) {
        let seen = std::thread::scope(|scope| {
            let lanes =
                Vec::from_iter((0..LANES as u64).map(|lane| scope.spawn(move || try_lane(first, lane))));
            lanes.into_iter().map(|lane| lane.join().expect("no seed panics")).collect::<Result<Vec<_>>>()
        })?;
        counts = [0, 1, 2]
            .map(|fault| counts[fault] + seen.iter().flatten().filter(|it| it[fault]).count() as u64);
        if counts.iter().all(|&count| count >= seeds / 10) {
            return Ok(());
        }
    }
    anyhow::bail!("too few kills, full disks or damaged files: {counts:?}")
}

/// Returns whether a kill left files aside, whether the disk was full, and whether the restore met damage.
fn try_seed(scene: &Scene, id: &str, top: &Path, mut dice: Dice) -> Result<[bool; 3]> {
    let mut saved = files_in(top)?;
    let thesis = saved.keys().find(|path| path.ends_with("thesis")).cloned().expect("it was saved");
    saved.remove(&thesis);
    fs::remove_file(&thesis)?;
    stir(&mut dice, top, &["", "m", "m/n", "y", "new", "new/deep"])?;
    let changes_kind = dice.below(8) == 0;
    if changes_kind {
        fs::remove_dir_all(top.join("y"))?;
        fs::write(top.join("y"), "in the way")?;
    }
    let (before, trace) = (files_in(top)?, top.with_extension("trace"));
    // Each thread counts its own calls.
    let restore = |options: &[&str], fault: Option<String>| {
        let mut command = Command::new("strace");
        command.args(["-f", "-o", text(&trace), "-e", "trace=renameat2,unlinkat,mkdirat,mknodat,fchmod"]);
        command.args(fault.iter().flat_map(|fault| ["-e", fault])).arg(&scene.host.binary);
        command.args([
            "--config",
            text(&scene.host.config),
            "--cache-dir",
            text(&scene.cluster.path("cache")),
        ]);
        Process::run(command.args(["restore", id, text(top), "--strip-prefix", text(top)]).args(options))
    };
    let draw_fault = |dice: &mut Dice, effect: &str| {
        let calls = [
            ("renameat2", 12),
            ("renameat2", 3),
            ("mkdirat", 3),
            ("mknodat", 2),
            ("unlinkat", 8),
            ("fchmod", 2),
        ];
        let (call, most) = calls[dice.below(if effect.contains("KILL") { 6 } else { 4 })];
        Some(format!("inject={call}:{effect}:when={}", 1 + dice.below(most)))
    };
    let (is_damaged, deletes, is_full) = (dice.below(2) == 0, dice.below(2) == 0, dice.below(3) == 0);
    let mut options = vec!["--overwrite", ["if-changed", "if-changed", "always"][dice.below(3)]];
    options
        .extend(deletes.then_some("--delete").into_iter().chain((!is_damaged).then_some("--exclude=thesis")));
    let effect = if is_full { ["error=ENOSPC", "error=EDQUOT"][dice.below(2)] } else { "signal=KILL" };
    let first = restore(&options, draw_fault(&mut dice, effect))?;
    let (was_full, was_left) = (fs::read_to_string(&trace)?.contains("(INJECTED)"), closed_folders(top)? > 0);
    let is_restored = |now: &Files| saved.iter().all(|(path, bytes)| now.get(path) == Some(bytes));
    let ensure_databases_are_whole = |now: &Files| {
        for (log, bytes) in now.iter().filter(|(path, _)| path.ends_with("db-wal")) {
            let database = log.with_file_name("db");
            let is_pair_of =
                |files: &Files| files.get(log) == Some(bytes) && files.get(&database) == now.get(&database);
            ensure!(
                !now.contains_key(&database) || is_pair_of(&before) || is_pair_of(&saved),
                "{log:?} is another's log"
            );
        }
        Ok(())
    };
    let stopped = files_in(top)?;
    ensure_databases_are_whole(&stopped)?;
    ensure!(
        first.code != Some(0) || is_restored(&stopped) && !was_left && !is_damaged,
        "{options:?}: {}",
        first.stderr
    );
    if was_left {
        restore(&["--exclude=*"], draw_fault(&mut dice, "signal=KILL"))?;
        ensure_databases_are_whole(&files_in(top)?)?;
        restore(&["--exclude=*"], None)?.ok()?;
    }
    let after = files_in(top)?;
    ensure_databases_are_whole(&after)?;
    ensure!(closed_folders(top)? == 0, "a closed folder is left");
    // Only once all has been read may anything go. A pass that has verified first has read all before it begins.
    if is_damaged || !is_restored(&stopped) && !was_full && !changes_kind {
        let lost = before.iter().find(|(path, bytes)| after.get(*path) != Some(bytes)).map(|(path, _)| path);
        ensure!(lost.is_none(), "{lost:?} is gone after {options:?}: {}", first.stderr);
    }
    restore(&["--delete", "--exclude=thesis"], None)?.ok()?;
    ensure!(files_in(top)? == saved && !top.join("new").exists(), "the last restore isn't exact");
    Ok([was_left, was_full, first.stderr.contains("thesis")])
}
