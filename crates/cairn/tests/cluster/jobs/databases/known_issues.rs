//! The open bugs of MariaDB's jobs. Each test is expected to fail, and only in its last step.

use super::{
    mariadb::{MARIADB, back_up_while_locked, machine_with, sql},
    *,
};

/// Panics with `bug` if `shows_it` says so, or if the test can't run here.
fn expect_no(bug: &str, settings: &str, shows_it: impl FnOnce(&Machine) -> Result<bool>) {
    let Some((machine, _server)) = machine_with(false, settings).unwrap() else {
        panic!("skipped, so {bug}")
    };
    MARIADB.add_databases(&machine, &["locked", "shop"]).unwrap();
    assert!(!shows_it(&machine).unwrap(), "{bug}");
}

#[test]
#[should_panic(expected = "the damaged table is in the way")]
fn a_database_is_restored_over_a_table_that_wont_open() {
    expect_no("the damaged table is in the way", "", |machine| {
        sql(machine, "create table shop.m engine myisam select 1 a")?;
        machine.back_up()?;
        let said = machine
            .sh("mariadb -e 'flush tables'; rm /var/lib/mysql/shop/m.MYI; cairn db restore shop 2>&1 || :")?;
        Ok(said.contains("can't open `shop`.`m`"))
    });
}

#[test]
#[should_panic(expected = "the kept copy holds the row")]
fn the_copy_for_an_undo_keeps_no_other_database_from_deleting() {
    expect_no("the kept copy holds the row", "", |machine| {
        sql(machine, "alter table shop.t add foreign key (a) references locked.t (a)")?;
        machine.back_up()?;
        machine.restore("shop")?;
        let deleted = sql(machine, "delete from shop.t; delete from locked.t");
        Ok(deleted.is_err_and(|cause| cause.to_string().contains("a foreign key constraint fails (`cairn-")))
    });
}

#[test]
#[should_panic(expected = "it is called a loss")]
fn a_database_that_was_locked_has_lost_nothing() {
    expect_no("it is called a loss", "", |machine| {
        machine.back_up()?;
        Ok(back_up_while_locked(machine)?.contains("has lost all its data"))
    });
}

#[test]
#[should_panic(expected = "it is worked out in UTC")]
fn a_generated_column_keeps_the_day_of_the_servers_time_zone() {
    expect_no("it is worked out in UTC", "default_time_zone=+05:00", |machine| {
        sql(
            machine,
            "create table shop.d (t timestamp null, day date as (date(t)) stored); insert into shop.d (t) values ('2020-01-01 01:00')",
        )?;
        machine.back_up()?;
        machine.sh("cairn db restore shop || test $? = 3")?;
        Ok(sql(machine, "select day from shop.d")? == "2019-12-31")
    });
}
