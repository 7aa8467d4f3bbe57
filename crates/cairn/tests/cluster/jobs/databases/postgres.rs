//! What only PostgreSQL has: databases' own settings, tablespaces, the slot, and standbys.

use super::*;

pub const CLIENT: &str = "runuser -u postgres -- psql -XAtq -F ' ' -v ON_ERROR_STOP=1";
const VERSION: &str = "$(ls /usr/lib/postgresql | sort -n | tail -1)";
pub const POSTGRES: Engine = Engine {
    kind: "postgresql",
    programs: "pg_dump pg_createcluster /usr/lib/postgresql/*/bin/initdb",
    folder: "/var/lib/postgresql/main",
    client: CLIENT,
    create: |machine| add_cluster(machine, "main", 5432),
    start: |machine| start_cluster(machine, "main", 5432),
    databases: "select datname from pg_database",
};

fn make_cluster(machine: &Machine, name: &str, port: u16) -> Result<()> {
    machine
        .sh(&format!(
            "install -d -o postgres {{/run,/var/lib,/var/log}}/postgresql &&
         pg_createcluster {VERSION} {name} -d /var/lib/postgresql/{name} -p {port} -o ssl=off -o fsync=off \
             -o dynamic_shared_memory_type=mmap -- -N --wal-segsize=1 &&
         sed -i '/^local *all *all/s/peer/scram-sha-256/' /etc/postgresql/*/{name}/pg_hba.conf"
        ))
        .map(drop)
}

fn add_cluster(machine: &Machine, name: &str, port: u16) -> Result<Process> {
    make_cluster(machine, name, port)?;
    start_cluster(machine, name, port)
}

fn start_cluster(machine: &Machine, name: &str, port: u16) -> Result<Process> {
    let server = format!(
        "setpriv --reuid postgres --regid postgres --init-groups env $(cat $W/clock) \
         /usr/lib/postgresql/{VERSION}/bin/postgres -D /etc/postgresql/{VERSION}/{name} -h ''"
    );
    machine.serve(&server, &format!("{CLIENT} -p {port}"))
}

/// It listens at port 5433.
pub fn add_standby(machine: &Machine) -> Result<Process> {
    make_cluster(machine, "standby", 5433)?;
    machine.sh("cd /var/lib/postgresql; rm -r standby; runuser -u postgres -- pg_basebackup -D standby -c fast -NR -CS replica")?;
    start_cluster(machine, "standby", 5433)
}

fn sql(machine: &Machine, database: &str, text: &str) -> Result<String> {
    POSTGRES.sql(machine, database, text)
}

#[test]
fn a_database_comes_back_with_its_own_settings_and_no_text_in_it_is_changed() -> Result<()> {
    let Some((machine, _server)) = POSTGRES.machine(false)? else { return Ok(()) };
    machine.sh("install -d -o postgres /var/lib/space")?;
    sql(&machine, "", "create role clerk; create tablespace space location '/var/lib/space'")?;
    let name = "My DATABASE \"shop\"; a=b \\ é";
    let (quoted, word) = (format!("\"{}\"", name.replace('"', "\"\"")), format!("'{name}'"));
    let grant = format!("GRANT CREATE ON DATABASE {quoted} TO clerk;");
    sql(
        &machine,
        "",
        &format!(
            "create database {quoted} owner clerk connection limit 9 encoding 'WIN1251' locale 'C' template template0"
        ),
    )?;
    let settings = format!(
        "comment on database {quoted} is 'the DATABASE shop'; revoke connect on database {quoted} from public; {grant}
        alter role clerk in database {quoted} set work_mem = '6MB'; alter database {quoted} set default_transaction_read_only = on;"
    );
    sql(&machine, "", "create database plain; create database closed allow_connections false")?;
    let contents = "create table t (line text, x real) tablespace space; create function f() returns text language sql as 'select ''\nCREATE ROLE clerk;\n''';
        insert into t values ('-- Name: DATABASE shop; Type: ACL', 1.2345678), ('\\.', 'nan'); select lo_from_bytea(7, 'x'); create extension hstore";
    sql(
        &machine,
        "",
        &format!("alter database plain rename to other; alter database {quoted} rename to plain"),
    )?;
    sql(&machine, "plain", contents)?;
    sql(&machine, "", &format!("alter database plain rename to {quoted}; {settings}"))?;
    let dump = format!(
        "PGDATABASE={word} runuser -u postgres -- pg_dump --create | grep -av '^.\\(un\\)*restrict ' | iconv -f latin1 -t utf8; test ${{PIPESTATUS[0]}} = 0"
    );
    let before = machine.sh(&dump)?;
    machine.back_up()?;
    sql(&machine, "", &format!("alter database {quoted} reset all; comment on database {quoted} is null"))?;
    machine.restore(&word)?;
    assert_eq!(machine.sh(&dump)?, before);
    sql(&machine, "", "drop database closed")?;
    machine.restore("closed")?;
    assert!(sql(&machine, "closed", "select").unwrap_err().to_string().contains("not currently accepting"));
    Ok(())
}

#[test]
fn the_servers_own_databases_come_back_and_a_missing_role_is_made() -> Result<()> {
    let Some((machine, _server)) = POSTGRES.machine(false)? else { return Ok(()) };
    sql(&machine, "", "create role reader; create table own as select 7; grant select on own to reader")?;
    sql(&machine, "template1", "create table seed as select 3")?;
    machine.back_up()?;
    sql(&machine, "", "drop table own; drop role reader")?;
    sql(&machine, "template1", "drop table seed")?;
    machine.restore("postgres")?;
    machine.restore("template1")?;
    sql(&machine, "", "create database later")?;
    assert_eq!(
        [sql(&machine, "later", "table seed")?, sql(&machine, "", "set role reader; table own")?],
        ["3", "7"]
    );
    Ok(())
}

/// A customer's transaction in `shop`, which stays open until this is dropped.
fn transaction(machine: &Machine, statements: &str) -> Result<Child> {
    let mut client =
        machine.shell(&format!("{CLIENT} shop")).stdin(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    writeln!(client.stdin.as_mut().unwrap(), "begin; {statements}; set application_name = 'ready';")?;
    let query = "select pid from pg_stat_activity where application_name = 'ready'";
    wait_for("the transaction", || Ok((!sql(machine, "", query)?.is_empty()).then_some(()))).map(|()| client)
}

#[test]
fn no_lock_or_change_of_schema_meets_the_job_and_unlogged_rows_are_named() -> Result<()> {
    let Some((machine, _server)) = POSTGRES.machine(false)? else { return Ok(()) };
    POSTGRES.add_databases(&machine, &["shop"])?;
    let large = "create table large as select gen_random_uuid()::text || gen_random_uuid() a from generate_series(1, 500000)";
    sql(&machine, "", large)?;
    sql(&machine, "shop", "create table a as select 1 n; create table z as select 1 n")?;
    let _holder = transaction(&machine, "truncate t; insert into t values (9)")?;
    let job = machine.stalled_job("bases")?;
    sql(
        &machine,
        "shop",
        "begin; lock a, z nowait; truncate a; insert into a values (2); alter table z alter n type bigint; commit",
    )?;
    succeeded(machine.resume(job)?)?;
    // The switch ends the sessions in its way.
    machine.restore("shop")?;
    assert_eq!(sql(&machine, "shop", "select t.a, z.n from t, a, z")?, "1 1");

    sql(&machine, "shop", "create unlogged table cache as select 1")?;
    assert!(
        incomplete(machine.job("bases").output()?)?
            .contains("/databases/shop: it is saved without the rows of its unlogged tables")
    );
    machine.write_jobs(&POSTGRES, "ignore_unlogged = true")?;
    machine.back_up()
}

#[test]
fn a_second_server_is_saved_too_and_a_stopped_one_is_named() -> Result<()> {
    let Some((machine, _server)) = POSTGRES.machine(false)? else { return Ok(()) };
    make_cluster(&machine, "second", 5433)?;
    assert!(incomplete(machine.job("bases").output()?)?.contains(".s.PGSQL.5433"));
    let _second = start_cluster(&machine, "second", 5433)?;
    sql(&machine, "-p 5433", "create database shop")?;
    sql(&machine, "-p 5433 shop", "create table t as select 2 a")?;
    machine.back_up()?;
    machine.restore("shop --into /run/postgresql/.s.PGSQL.5432")?;
    assert_eq!(POSTGRES.rows(&machine, "shop")?, "2");
    Ok(())
}

#[test]
fn a_database_whose_files_have_rested_is_not_read_again() -> Result<()> {
    let Some((machine, _server)) = POSTGRES.machine(true)? else { return Ok(()) };
    machine.0.sh("sed -i 's/volume = true/volume = false/' jobs.toml")?;
    POSTGRES.add_databases(&machine, &["shop", "blog"])?;
    let read = || -> Result<u64> {
        let ended: Value = serde_json::from_str(
            &machine.sh("CAIRN_SETTLE_SECONDS=0 cairn run --json --jobs=$W/jobs.toml bases")?,
        )?;
        Ok(ended[0]["servers"][0]["backup"]["bytes_read"].as_u64().unwrap())
    };
    let (all, _) = (read()?, read()?);
    sql(&machine, "shop", "update t set a = 2")?;
    assert!(read()? < all / 2);
    machine.restore("shop --as a").and(machine.restore("blog --as b"))?;
    assert_eq!([POSTGRES.rows(&machine, "a")?, POSTGRES.rows(&machine, "b")?], ["2", "1"]);
    Ok(())
}

#[test]
fn past_its_cap_a_stalled_job_gives_up_only_its_own_slot_and_records_a_gap() -> Result<()> {
    let Some((machine, _server)) = POSTGRES.machine(false)? else { return Ok(()) };
    machine.0.sh("sed -i '/^log_of/a max_unsaved = \"8MiB\"' jobs.toml")?;
    POSTGRES.add_databases(&machine, &["shop"])?;
    sql(&machine, "", "select pg_create_physical_replication_slot('replica', true)")?;
    let slots =
        || sql(&machine, "", "select left(slot_name, 7), restart_lsn from pg_replication_slots order by 1");
    machine.save_log()?;
    sql(&machine, "shop", "insert into t values (2)")?;
    let before = between_seconds()?;
    machine.save_log()?;
    let kept = slots()?;

    machine.0._cluster.freeze(0);
    let mut stalled = machine.job("--logs").spawn()?;
    sql(&machine, "shop", "insert into t values (3); select pg_switch_wal()")?;
    assert_eq!(slots()?, kept, "nothing is freed before its commit");
    sql(&machine, "shop", "create table big as select generate_series(1, 300000)")?;
    wait_for("the cap", || Ok((!slots()?.contains("cairn")).then_some(())))?;
    assert!(kept.ends_with(&slots()?));
    let within = between_seconds()?;
    stalled.kill().and_then(|()| stalled.wait())?;
    machine.0._cluster.thaw(0);
    assert!(incomplete(machine.job("--logs").output()?)?.contains("the log has a gap"));
    let after = between_seconds()?;
    machine.save_log()?;
    assert!(
        machine.fails(&format!("cairn db restore shop --to {within}"))?.contains("the log has a gap from")
    );
    for (time, name, rows) in [(before, "a", "1 2"), (after, "b", "1 2 3")] {
        machine.restore(&format!("shop --to {time} --as {name}"))?;
        assert_eq!(POSTGRES.rows(&machine, name)?, rows);
    }
    // A job that no longer has a job for its log gives its slot back.
    machine.0.sh("sed -i 1,4d jobs.toml")?;
    machine.back_up()?;
    assert!(kept.ends_with(&slots()?));
    Ok(())
}

#[test]
fn a_standbys_log_runs_on_through_its_promotion() -> Result<()> {
    let Some((machine, primary)) = POSTGRES.machine(false)? else { return Ok(()) };
    POSTGRES.add_databases(&machine, &["shop"])?;
    let _standby = add_standby(&machine)?;
    machine.write_jobs(&POSTGRES, "servers = ['/run/postgresql/.s.PGSQL.5433']")?;
    machine.save_log()?;
    sql(&machine, "shop", "insert into t values (2)")?;
    let before = between_seconds()?;
    sql(&machine, "shop", "insert into t values (3)")?;
    wait_for("the standby", || Ok((POSTGRES.rows(&machine, "-p 5433 shop")? == "1 2 3").then_some(())))?;
    machine.save_log()?;
    primary.stop()?;
    sql(&machine, "-p 5433 shop", "select pg_promote(); insert into t values (4)")?;
    let after = between_seconds()?;
    sql(&machine, "-p 5433 shop", "delete from t")?;
    machine.save_log()?;
    for (time, name, rows) in [(before, "a", "1 2"), (after, "b", "1 2 3 4")] {
        machine.restore(&format!("shop --to {time} --as {name}"))?;
        assert_eq!(POSTGRES.rows(&machine, &format!("-p 5433 {name}"))?, rows);
    }
    machine.restore("shop --as c")?;
    assert_eq!(POSTGRES.rows(&machine, "-p 5433 c")?, "1");
    Ok(())
}

#[test]
fn a_function_may_rely_on_the_search_path_and_a_database_that_wont_load_costs_no_other() -> Result<()> {
    let Some((machine, _server)) = POSTGRES.machine(false)? else { return Ok(()) };
    POSTGRES.add_databases(&machine, &["shop", "broken"])?;
    let function = |name, body| {
        format!(
            "create or replace function {name}(int) returns int immutable language sql as 'select {body}';"
        )
    };
    sql(
        &machine,
        "shop",
        &format!(
            "{} {} create index on t (f(a)); alter table t add check (f(a) > 0)",
            function("g", "$1"),
            function("f", "g($1)")
        ),
    )?;
    sql(
        &machine,
        "broken",
        &format!("{} alter table t add check (f(a) > 0); {}", function("f", "1"), function("f", "0")),
    )?;
    machine.back_up()?;
    sql(&machine, "shop", "delete from t")?;
    let said = machine.lacks("cairn db restore --all")?;
    assert!(
        said.contains("\"broken\", which is left as it is") && said.contains("violates check constraint"),
        "{said}"
    );
    assert_eq!([POSTGRES.rows(&machine, "shop")?, POSTGRES.rows(&machine, "broken")?], ["1", "1"]);
    Ok(())
}

#[test]
fn what_lies_outside_the_volume_is_saved_too() -> Result<()> {
    let Some((machine, _server)) = POSTGRES.machine(true)? else { return Ok(()) };
    POSTGRES.add_databases(&machine, &["shop"])?;
    machine.sh("install -d -o postgres /run/postgresql/far")?;
    sql(&machine, "shop", "create tablespace far location '/run/postgresql/far'")?;
    sql(&machine, "shop", "alter table t set tablespace far")?;
    machine.back_up()?;
    sql(&machine, "shop", "drop table t")?;
    machine.restore("shop")?;
    assert_eq!(POSTGRES.rows(&machine, "shop")?, "1");

    let subscribe = "create subscription s connection 'host=/run/postgresql dbname=none' publication p with (connect = false)";
    sql(&machine, "shop", &format!("{subscribe}; alter subscription s enable"))?;
    assert!(machine.sh("cairn db restore shop 2>&1 || :")?.contains("disable or drop it first"));
    Ok(())
}
