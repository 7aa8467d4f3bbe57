//! What holds for both kinds of server.

use std::os::unix::process::ExitStatusExt;

use super::{mariadb::MARIADB, postgres::POSTGRES, *};

/// Makes a test for each kind of server, and for each method if it has `on_volumes`.
macro_rules! for_each_server {
    ($test:ident $(, $volumes:ident)?) => {
        mod $test {
            use super::*;

            for_each_server!(@one $test, mariadb, MARIADB, false);
            for_each_server!(@one $test, postgres, POSTGRES, false);
            $(mod $volumes {
                use super::*;

                for_each_server!(@one $test, mariadb, MARIADB, true);
                for_each_server!(@one $test, postgres, POSTGRES, true);
            })?
        }
    };
    (@one $test:ident, $name:ident, $engine:ident, $has_volume:literal) => {
        #[test]
        fn $name() -> Result<()> {
            let Some((machine, server)) = $engine.machine($has_volume)? else { return Ok(()) };
            $test(&$engine, &machine, server)
        }
    };
}
pub(super) use for_each_server;

for_each_server!(one_database_comes_back_to_any_second_and_that_can_be_undone, on_volumes);
fn one_database_comes_back_to_any_second_and_that_can_be_undone(
    engine: &Engine,
    machine: &Machine,
    _: Process,
) -> Result<()> {
    let (run, rows) =
        (|database, text| engine.sql(machine, database, text), |database| engine.rows(machine, database));
    engine.add_databases(machine, &["shop", "blog"])?;
    let guide = Page::read("docs/databases.md")
        .replace("\"mariadb\"", &format!("{:?}", engine.kind))
        .replace("\"databases\"", "\"bases\"");
    machine.0.write_jobs(&guide.blocks("toml").concat())?;
    // The first run for the log makes a base by itself.
    machine.save_log()?;
    run("shop", "insert into t values (2)")?;
    run("blog", "insert into t values (7); create table more (a int)")?;
    let before_drop = between_seconds()?;
    run("shop", "drop table t")?;
    engine.add_databases(machine, &["late"])?;
    assert!(
        machine
            .fails(&format!("cairn db restore shop --to {before_drop}"))?
            .contains("the saved log ends at")
    );
    let with_late = between_seconds()?;
    machine.save_log()?;

    machine.restore("shop --as copy")?;
    assert!(machine.fails("cairn db restore shop --as blog")?.contains("already has a database"));
    let first = machine.restore(&format!("shop --to {before_drop}"))?;
    assert_eq!([rows("copy")?, rows("shop")?, rows("blog")?], ["1", "1 2", "1 7"]);
    assert!(
        machine
            .fails(&format!("cairn db restore late --to {before_drop}"))?
            .contains("no database \"late\" at that time")
    );
    machine.restore(&format!("late --to {with_late} --as later"))?;
    assert_eq!(rows("later")?, "1");

    // The log has the restore too, so a later time can be reached from the base before it.
    run("shop", "insert into t values (3)")?;
    let after_restore = between_seconds()?;
    machine.save_log()?;
    machine.restore(&format!("shop --to {after_restore} --as through"))?;
    assert_eq!(rows("through")?, "1 2 3");

    let undone: Value = serde_json::from_str(&machine.sh(&format!("cairn db undo --json {first}"))?)?;
    assert!(rows("shop").is_err());
    machine.fails(&format!("cairn db undo {first}"))?;
    machine.sh(&format!("cairn db undo {}", undone["id"]))?;
    assert_eq!(rows("shop")?, "1 2 3");
    let listed = machine.sh("cairn db list")?;
    assert!(
        listed.contains("any time from")
            && listed.contains("blog (")
            && listed.contains("can be undone: shop"),
        "{listed}"
    );
    machine.back_up()
}

for_each_server!(a_new_server_gets_every_database_and_account, on_volumes);
fn a_new_server_gets_every_database_and_account(
    engine: &Engine,
    machine: &Machine,
    server: Process,
) -> Result<()> {
    engine.add_databases(machine, &["shop", "blog"])?;
    machine.save_log()?;
    assert_eq!(machine.used_volume()?, machine.0.path("image").exists());
    let is_mariadb = engine.kind == "mariadb";
    let users = if is_mariadb {
        "select user from mysql.user where user like 'z%'"
    } else {
        "select rolname from pg_roles where rolname like 'z%' and rolcanlogin"
    };
    engine.sql(machine, "shop", "create user zoe; grant select on t to zoe; insert into t values (2)")?;
    let time = between_seconds()?;
    engine.sql(machine, "blog", "drop table t; create user zed")?;
    machine.save_log()?;
    server.stop()?;

    machine
        .sh(&format!("mv {0} {0}-ruined; cairn db restore --all --to {time} --folder {0}", engine.folder))?;
    let server = (engine.start)(machine)?;
    let state = || {
        Ok::<_, anyhow::Error>([
            engine.rows(machine, "shop")?,
            engine.rows(machine, "blog")?,
            engine.sql(machine, "", users)?,
        ])
    };
    assert_eq!(state()?, ["1 2", "1", "zoe"]);
    server.stop()?;

    machine.sh(&format!("rm -r {} /etc/postgresql/* || true", engine.folder))?;
    let _server = (engine.create)(machine)?;
    engine.add_databases(machine, &["shop"])?;
    incomplete(machine.job("--logs").output()?)?;
    let id = machine.restore(&format!("--all --to {time}"))?;
    assert_eq!(state()?, ["1 2", "1", "zoe"]);
    let restored = between_seconds()?;
    machine.save_log()?;
    machine.restore(&format!("blog --to {restored} --as through"))?;
    assert_eq!(engine.rows(machine, "through")?, "1");
    machine.sh(&format!("cairn db undo {id}"))?;
    assert_eq!(engine.rows(machine, "shop")?, "1");
    assert!(engine.rows(machine, "blog").is_err());
    Ok(())
}

for_each_server!(a_killed_restore_leaves_the_old_state_or_the_new);
fn a_killed_restore_leaves_the_old_state_or_the_new(
    engine: &Engine,
    machine: &Machine,
    _: Process,
) -> Result<()> {
    engine.add_databases(machine, &["shop"])?;
    engine.sql(
        machine,
        "shop",
        "create table u (a int); insert into u values (1); create view v as select a from u",
    )?;
    machine.back_up()?;
    let state = || engine.sql(machine, "shop", "select (select max(a) from t) + (select max(a) from v)");
    // Each run is killed as it writes its record once more, or just after it has.
    let mut states = Vec::new();
    for (call, count) in (1..=3).flat_map(|count| [("renameat", count), ("fsync", 2 * count)]) {
        engine.sql(machine, "shop", "update t set a = 20; update u set a = 20")?;
        machine.run_until_killed(&format!("-e inject={call}:signal=KILL:when={count}"), "db restore shop")?;
        states.push(state()?);
        // The next backup clears away what it has left.
        machine.back_up()?;
        assert_eq!(state()?, *states.last().unwrap());
        assert!(engine.copies(machine)?.iter().all(|name| name.contains("-old-")));
        engine.sql(machine, "shop", "update t set a = 1; update u set a = 1")?;
        machine.back_up()?;
    }
    states.dedup();
    assert_eq!(states, ["40", "2"]);
    assert_eq!(machine.sh("ls $TMPDIR | grep -c cairn-db- || true")?, "0");
    Ok(())
}

for_each_server!(a_killed_restore_into_a_folder_leaves_it_whole_or_absent);
fn a_killed_restore_into_a_folder_leaves_it_whole_or_absent(
    engine: &Engine,
    machine: &Machine,
    server: Process,
) -> Result<()> {
    engine.add_databases(machine, &["shop"])?;
    machine.back_up()?;
    server.stop()?;
    let (folder, (parent, _)) = (engine.folder, engine.folder.rsplit_once('/').unwrap());
    machine.sh(&format!("rm -r {folder}"))?;
    // It is killed before its scratch server runs, while that runs, just before the folder gets its name, and just after.
    for (call, is_there) in [("wait4", false), ("kill", false), ("renameat2", false), ("fsync", true)] {
        let only = if is_there { format!("-P {parent}") } else { String::new() };
        let options = format!("{only} -e inject={call}:signal=KILL");
        let ended = machine.run_until_killed(&options, &format!("db restore --all --folder {folder}"))?;
        assert_eq!(ended.status.signal(), Some(Signal::KILL.as_raw()), "{call}: {ended:?}");
        assert_eq!(machine.sh(&format!("test -e {folder}")).is_ok(), is_there, "{call}");
    }
    let _server = (engine.start)(machine)?;
    assert_eq!(engine.rows(machine, "shop")?, "1");
    Ok(())
}

for_each_server!(a_damaged_backup_changes_nothing);
fn a_damaged_backup_changes_nothing(engine: &Engine, machine: &Machine, _: Process) -> Result<()> {
    engine.add_databases(machine, &["shop"])?;
    machine.back_up()?;
    let numbers = if engine.kind == "mariadb" { "seq_1_to_40000" } else { "generate_series(1, 40000) seq" };
    engine.sql(
        machine,
        "shop",
        &format!("create table big as select md5(concat(seq, '')) a from {numbers}"),
    )?;
    let cluster = &machine.0._cluster;
    let volumes = format!(
        "find {:?} -type f -size +100k -not -path '*/ledger/*' -printf '%s %p\\n' | sort -n | tail -1",
        cluster.node_dir(0)
    );
    machine.back_up()?;
    engine.sql(machine, "shop", "insert into t values (2)")?;
    let largest = machine.0.sh(&volumes)?;
    let (_, file) = largest.split_once(' ').unwrap();
    let mut bytes = fs::read(file)?;
    let end = bytes.iter().rposition(|&byte| byte != 0).unwrap();
    bytes[end - 400_000..end - 300_000].fill(7);
    fs::write(file, bytes)?;
    machine.fails("cairn db restore shop")?;
    machine.fails("cairn db restore --all --folder /var/lib/anew")?;
    assert_eq!(machine.sh("ls -A /var/lib/anew 2>/dev/null || :")?, "");
    assert_eq!((engine.rows(machine, "shop")?, engine.copies(machine)?), ("1 2".into(), vec![]));
    Ok(())
}

for_each_server!(a_dropped_database_is_a_loss_and_its_last_copy_stays, on_volumes);
fn a_dropped_database_is_a_loss_and_its_last_copy_stays(
    engine: &Engine,
    machine: &Machine,
    _: Process,
) -> Result<()> {
    engine.add_databases(machine, &["shop", "blog"])?;
    machine.back_up()?;
    engine.sql(machine, "", "drop database blog")?;
    for _ in 0..2 {
        let said = String::from_utf8(machine.job("bases").output()?.stderr)?;
        assert!(said.contains("/databases/blog") && !said.contains("/databases/shop"), "{said}");
    }
    machine.0._cluster.admin().json(&["forget", "--keep-last=1"])?;
    machine.restore("blog")?;
    assert_eq!(engine.rows(machine, "blog")?, "1");
    assert_eq!(String::from_utf8(machine.job("bases").output()?.stderr)?, "");
    Ok(())
}

for_each_server!(no_transaction_of_a_busy_server_is_torn, on_volumes);
fn no_transaction_of_a_busy_server_is_torn(
    engine: &Engine,
    machine: &Machine,
    server: Process,
) -> Result<()> {
    // Each transaction adds the next row to both tables. This fails if a row is missing, or a transaction is torn.
    let transactions = || -> Result<u64> {
        let counts = engine.sql(
            machine,
            "shop",
            "select count(*), max(id), (select count(*) from b), (select max(id) from b) from a;",
        )?;
        let counts = counts.split_whitespace().map(str::parse).collect::<Result<Vec<u64>, _>>()?;
        ensure!(counts == [counts[0]; 4], "the tables disagree: {counts:?}");
        Ok(counts[0])
    };
    machine.sh("mkdir -p /var/lib/{mysql,postgresql}")?;
    engine.sql(machine, "", "create database shop")?;
    engine.sql(
        machine,
        "shop",
        "create table a (id int primary key, pad text); create table b (id int primary key);",
    )?;
    let mut load = machine.shell(&format!("{} shop", engine.client)).stdin(Stdio::piped()).spawn()?;
    let (mut sql, pad) = (load.stdin.take().unwrap(), "x".repeat(500));
    let mut transact = move |id| {
        writeln!(sql, "begin; insert into a values ({id}, '{pad}'); insert into b values ({id}); commit;")
    };
    let (stop, stopped) = std::sync::mpsc::channel::<()>();
    let writer = thread::spawn(move || {
        let goes_on = |_: &u64| stopped.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty);
        (1..).take_while(goes_on).try_for_each(&mut transact)
    });
    let mut last = 200;
    let mut back_up = |job: &str| -> Result<u64> {
        let committed = wait_for("writes", || Ok(transactions().ok().filter(|now| *now > last)))?;
        succeeded(machine.job(job).output()?)?;
        last = transactions()?;
        Ok(committed)
    };
    let (volumes, has_volume) = (Page::read("docs/volumes.md"), machine.0.path("image").exists());
    machine.write_jobs(engine, volumes.block_with("/var/lib/postgresql"))?;
    // The second of each takes what is unchanged from the first.
    let (_, in_base) = (back_up("bases")?, back_up("bases")?);
    let in_files = if has_volume { back_up("databases").and_then(|_| back_up("databases"))? } else { 0 };
    drop(stop);
    writer.join().unwrap()?;
    assert!(load.wait()?.success() && transactions()? > in_files.max(in_base));
    engine.sql(machine, "shop", "drop table b")?;
    machine.restore("shop")?;
    assert!(transactions()? >= in_base);
    server.stop()?;
    if has_volume {
        let steps = volumes
            .replace("data=/var/lib/mysql", &format!("data={}", engine.folder))
            .replace("SNAPSHOT", "latest");
        // The first run ends between its two moves.
        machine.install("mv", "/bin/mv \"$@\"; exit 1")?;
        machine.fails(steps.block_with("mv -T"))?;
        machine.0.sh("rm bin/mv")?;
        machine.sh(steps.block_with("mv -T"))?;
        let _server = (engine.start)(machine)?;
        assert!(transactions()? >= in_files);
    }
    Ok(())
}

for_each_server!(a_database_comes_back_from_just_before_its_drop);
fn a_database_comes_back_from_just_before_its_drop(
    engine: &Engine,
    machine: &Machine,
    _: Process,
) -> Result<()> {
    engine.add_databases(machine, &["shop", "blog"])?;
    machine.save_log()?;
    // The first has a commit in the same piece of the log as its drop, and the second has none.
    for (database, words, rows) in [("shop", "--all", "1 2"), ("blog", "blog", "1")] {
        if database == "shop" {
            engine.sql(machine, database, "insert into t values (2)")?;
        }
        let time = between_seconds()?;
        engine.sql(machine, "", &format!("drop database {database}"))?;
        machine.save_log()?;
        machine.restore(&format!("{words} --to {time}"))?;
        assert_eq!(engine.rows(machine, database)?, rows);
        machine.back_up().and_then(|()| machine.save_log())?;
    }
    Ok(())
}
