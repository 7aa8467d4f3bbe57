//! No write reaches a table of MariaDB while a restore has it without its triggers or defaults, however the restore ends.

use super::{
    mariadb::{MARIADB, end_sleeper, machine_with, sql, start, wait_for_sleepers},
    *,
};

/// The trigger multiplies each new row of `t` by ten. That of `é` is written in Latin-1.
const SHOP: &str = "use shop; create trigger tens before insert on t for each row set new.a = new.a * 10;
    create sequence numbers nocache; create table orders (id int default nextval(numbers));
    create function f() returns int deterministic return 1; create view v as select 1 a; create table `é` (a int);
    set @latin = convert('create trigger one before insert on `é` for each row set new.a = 1' using latin1);
    set names latin1; execute immediate @latin";
/// A swap has to replace the function after this.
const OTHER_FUNCTION: &str = "create or replace function shop.f() returns int deterministic return 2";

fn shop() -> Result<Option<(Machine, Process)>> {
    let Some((machine, server)) = machine_with(false, "")? else { return Ok(None) };
    MARIADB.add_databases(&machine, &["shop"])?;
    sql(&machine, SHOP)?;
    machine.back_up()?;
    sql(&machine, &format!("insert into shop.t values (2); {OTHER_FUNCTION}"))?;
    Ok(Some((machine, server)))
}

/// Starts `cairn db` with `words`, and returns once its swap waits for a transaction that has run `query`, or has given up.
fn held_swap(machine: &Machine, query: &str, words: &str) -> Result<(Child, Process)> {
    let holder = machine.spawn(&format!("mariadb shop -e 'begin; {query}; do sleep(3600)'"))?;
    wait_for_sleepers(machine, 1)?;
    let mut command = machine.shell(&format!("exec cairn db {words}"));
    let mut restore = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let waits = "state like 'Waiting for % metadata lock' and info regexp '^(create or replace|drop view)'";
    wait_for("the swap", || {
        Ok((!sessions(machine, waits)?.is_empty() || restore.try_wait()?.is_some()).then_some(()))
    })?;
    Ok((restore, holder))
}

fn sessions(machine: &Machine, condition: &str) -> Result<String> {
    sql(machine, &format!("select id from information_schema.processlist where {condition}"))
}

fn expect_writes_to_fail(machine: &Machine) {
    for write in ["t values (3)", "orders values ()", "`é` values (3)"] {
        let refusal = sql(machine, &format!("insert into shop.{write}")).expect_err(write);
        assert!(refusal.to_string().contains("doesn't exist"), "{refusal}");
    }
}

/// Returns the rows of `t`, after one more.
fn write_to_all(machine: &Machine) -> Result<String> {
    let writes =
        "use shop; insert into t values (4); insert into orders values (); insert into `é` values (4)";
    assert_eq!(sql(machine, &format!("{writes}; select * from orders, `é`, v"))?, "1\t1\t1");
    MARIADB.rows(machine, "shop")
}

#[test]
fn writes_fail_during_a_swap_and_its_undo_even_if_cairn_is_killed() -> Result<()> {
    let Some((machine, _server)) = shop()? else { return Ok(()) };
    let (restore, _holder) = held_swap(&machine, "select f()", "restore --json shop")?;
    expect_writes_to_fail(&machine);
    assert!(incomplete(machine.job("bases").output()?)?.contains("which a restore was swapping just then"));
    end_sleeper(&machine)?;
    let restored: Value = serde_json::from_str(&succeeded(restore.wait_with_output()?)?)?;
    assert_eq!(write_to_all(&machine)?, "1 40");

    // The table with a default kept it, so the undo needn't hide that one.
    let (mut undo, _holder) = held_swap(&machine, "select f()", &format!("undo {}", restored["id"]))?;
    undo.kill().and_then(|()| undo.wait())?;
    sql(&machine, "insert into shop.t values (3)").expect_err("it lacks its trigger");
    end_sleeper(&machine)?;
    wait_for("the server to finish", || Ok(sql(&machine, "select * from shop.v").ok()))?;
    assert_eq!(write_to_all(&machine)?, "1 20 40");
    Ok(())
}

#[test]
fn writes_fail_after_a_crash_in_a_swap_until_the_next_job_has_finished_it() -> Result<()> {
    let Some((machine, server)) = shop()? else { return Ok(()) };
    let (restore, _holder) = held_swap(&machine, "select f()", "restore shop")?;
    drop(server);
    assert!(failed(restore.wait_with_output()?)?.contains("finishes or reverses this one"));
    let _server = start(&machine)?;
    expect_writes_to_fail(&machine);
    machine.back_up()?;
    assert_eq!(write_to_all(&machine)?, "1 40");
    Ok(())
}

#[test]
fn a_swap_that_fails_gives_the_tables_back_only_with_their_triggers() -> Result<()> {
    let Some((machine, _server)) = shop()? else { return Ok(()) };
    let (restore, _holder) = held_swap(&machine, "select * from v", "restore shop")?;
    // The swap gives up after ten seconds, and the write is then right to succeed.
    let has_written = sql(&machine, "insert into shop.t values (3)").is_ok();
    assert!(failed(restore.wait_with_output()?)?.contains("nothing was changed"));
    assert_eq!(write_to_all(&machine)?, if has_written { "1 20 30 40" } else { "1 20 40" });
    assert_eq!(MARIADB.copies(&machine)?, [""; 0]);
    Ok(())
}

#[test]
fn a_swap_that_gives_up_hiding_does_not_wait_to_show_the_table_that_it_never_hid() -> Result<()> {
    let Some((machine, _server)) = shop()? else { return Ok(()) };
    // At most one of them is the first to be hidden.
    for table in ["t", "é"] {
        let hold =
            || machine.spawn(&format!("mariadb shop -e 'begin; select * from `{table}`; do sleep(3600)'"));
        let _first = hold()?;
        wait_for_sleepers(&machine, 1)?;
        let first = sessions(&machine, "state = 'User sleep'")?;
        let mut command = machine.shell("exec cairn db restore shop");
        let mut restore = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let mut wait_for_queued = |start: &str| {
            let waits = format!("state like 'Waiting for % lock' and info like '{start}%'");
            wait_for(start, || {
                Ok((!sessions(&machine, &waits)?.is_empty() || restore.try_wait()?.is_some()).then_some(()))
            })
        };
        // The second queues behind the restore's trial of the locks, and so gets the table just before the hiding.
        wait_for_queued("lock tables")?;
        let _second = hold()?;
        wait_for_queued("select * from")?;
        sql(&machine, &format!("kill {first}"))?;
        let showing = "state like 'Waiting for % lock' and info like 'rename table if exists%'";
        wait_for("the restore's end", || {
            assert_eq!(sessions(&machine, showing)?, "", "it keeps the readers of {table} waiting");
            Ok(restore.try_wait()?)
        })?;
        assert!(failed(restore.wait_with_output()?)?.contains("nothing was changed"));
        wait_for_sleepers(&machine, 1)?;
        end_sleeper(&machine)?;
    }
    assert_eq!(write_to_all(&machine)?, "1 20 40");
    Ok(())
}

#[test]
fn a_table_that_is_made_under_a_hidden_ones_name_is_set_aside_and_named() -> Result<()> {
    let Some((machine, _server)) = shop()? else { return Ok(()) };
    let (restore, _holder) = held_swap(&machine, "select f()", "restore shop")?;
    sql(&machine, "create table shop.t select 3 a")?;
    end_sleeper(&machine)?;
    let said = incomplete(restore.wait_with_output()?)?;
    let aside = sql(&machine, "show tables from shop like 'cairn%'")?;
    assert!(said.contains("another session made during the swap") && said.contains(&aside), "{said}");
    assert_eq!(
        [write_to_all(&machine)?, sql(&machine, &format!("select * from shop.{aside}"))?],
        ["1 40", "3"]
    );
    Ok(())
}

/// The server empties a table's file of triggers if a kill makes it take back a part of a `RENAME TABLE`.
#[test]
fn tables_are_hidden_and_shown_one_by_one_and_a_swap_that_is_killed_among_them_is_finished() -> Result<()> {
    let Some((machine, _server)) = shop()? else { return Ok(()) };
    let (restore, _holder) = held_swap(&machine, "select f()", "restore shop")?;
    let first = sessions(&machine, "state = 'User sleep'")?;
    sql(&machine, "create table shop.t select 3 a")?;
    let _reader = machine.spawn("mariadb shop -e 'begin; select * from t; do sleep(3600)'")?;
    wait_for_sleepers(&machine, 2)?;
    sql(&machine, &format!("kill {first}"))?;
    let waits = "state = 'Waiting for table metadata lock' and info like 'rename table%TO `shop`.`t`%'";
    let swap = wait_for("the swap", || Ok(Some(sessions(&machine, waits)?).filter(|id| !id.is_empty())))?;
    assert_eq!(sql(&machine, "show tables from shop where Tables_in_shop in ('orders', 'é')")?, "orders");
    sql(&machine, &format!("kill {swap}"))?;
    wait_for_sleepers(&machine, 1)?;
    end_sleeper(&machine)?;
    restore.wait_with_output()?;
    machine.back_up()?;
    assert_eq!(write_to_all(&machine)?, "1 40");

    let log =
        machine.sh("cd /var/lib/mysql; mariadb-binlog $(cat *.index) | grep -a 'RENAME TABLE.*`shop`'")?;
    let renames = Vec::from_iter(log.lines().filter(|line| !line.contains("cairn-marker")));
    assert!(renames.len() >= 7 && renames.iter().all(|line| line.matches(" TO ").count() == 1), "{log}");
    Ok(())
}

#[test]
fn a_view_of_a_column_that_draws_on_a_sequence_is_no_lack() -> Result<()> {
    let Some((machine, _server)) = shop()? else { return Ok(()) };
    sql(&machine, "create view shop.listed as select * from shop.orders")?;
    machine.back_up()?;
    machine.restore("shop")?;
    assert_eq!(sql(&machine, "insert into shop.orders values (); select * from shop.listed")?, "1");
    Ok(())
}

#[test]
fn a_swap_may_pass_the_limit_on_packets_and_hide_a_table_that_stays() -> Result<()> {
    let Some((machine, _server)) = machine_with(false, "max_allowed_packet=1M")? else { return Ok(()) };
    MARIADB.add_databases(&machine, &["blog", "shop"])?;
    let trigger = |number| {
        let body = format!("set new.a = new.a + length('{}')", "x".repeat(50_000));
        format!("create trigger g{number} before insert on far for each row {body};")
    };
    sql(
        &machine,
        &format!(
            "install soname 'ha_federatedx'; use shop;
            create table far (a int) engine federated connection 'mysql://root@localhost/blog/t'; {}",
            String::from_iter((0..12).map(trigger))
        ),
    )?;
    incomplete(machine.job("bases").output()?)?;
    sql(&machine, "drop trigger shop.g3")?;
    let said = machine.lacks("cairn db restore shop")?;
    assert!(said.contains("the table `far`") && !said.contains("trigger"), "{said}");
    let asked = "select count(*), @@max_allowed_packet from information_schema.triggers where event_object_table = 'far'";
    assert_eq!(sql(&machine, asked)?, "12\t1048576");
    Ok(())
}
