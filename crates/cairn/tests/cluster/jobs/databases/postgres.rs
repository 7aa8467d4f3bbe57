//! The recipe for PostgreSQL, and its ways back.

use super::*;

const PROGRAMS: &str = "pg_dump pg_createcluster /usr/lib/postgresql/*/bin/initdb";
const CLIENT: &str = "runuser -u postgres -- psql -XAtq -F ' ' -v ON_ERROR_STOP=1";
const VERSION: &str = "$(ls /usr/lib/postgresql | sort -n | tail -1)";

fn steps() -> Page {
    guide("### PostgreSQL")
}

fn add_cluster(machine: &Machine, name: &str, port: u16) -> Result<Process> {
    machine.sh(&format!(
        "install -d -o postgres {{/run,/var/lib,/var/log}}/postgresql &&
         pg_createcluster {VERSION} {name} -p {port} -o ssl=off \
             -o dynamic_shared_memory_type=mmap -- -N"
    ))?;
    start_cluster(machine, name, port)
}

fn start_cluster(machine: &Machine, name: &str, port: u16) -> Result<Process> {
    let server = format!(
        "setpriv --reuid postgres --regid postgres --init-groups \
         /usr/lib/postgresql/{VERSION}/bin/postgres -D /etc/postgresql/{VERSION}/{name} -h ''"
    );
    machine.serve(&server, &format!("{CLIENT} -p {port}"))
}

fn create(machine: &Machine) -> Result<Process> {
    machine.0.write_jobs(steps().blocks("toml")[0])?;
    add_cluster(machine, "main", 5432)
}

fn sql(machine: &Machine, database: &str, text: &str) -> Result<String> {
    machine.ask(&format!("{CLIENT} {database}"), text)
}

#[test]
fn it_starts_from_a_dump_and_from_a_snapshot() -> Result<()> {
    let Some(machine) = Machine::with(&format!("mkfs.btrfs {PROGRAMS}"))? else { return Ok(()) };
    let postgres = Database {
        heading: "### PostgreSQL",
        folder: "/var/lib/postgresql",
        client: CLIENT,
        create,
        start: |machine| start_cluster(machine, "main", 5432),
        restore: |machine, server| machine.sh(steps().block_with("rename")).map(|_| server),
    };
    postgres.survives(&machine)
}

#[test]
fn the_recipe_saves_or_names_every_database() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    machine.0.sh("printf '[local]\\ndbname=postgres\\n' >service.conf; chmod 644 service.conf")?;
    let (server, odd) = (create(&machine)?, r"it's a=b \ c");
    let databases = format!(
        "create database \"{odd}\"; create database model is_template true; create database closed allow_connections false;"
    );
    sql(&machine, "", &databases)?;
    let ended = machine
        .job()
        .env("PGSERVICE", "local")
        .env("PGSERVICEFILE", machine.0.path("service.conf"))
        .output()?;
    let said = String::from_utf8(ended.stderr)?;
    assert!(ended.status.code() == Some(3) && said.contains("/postgres/closed.sql"), "{said}");
    for (name, quoted) in [(odd, format!("\"{odd}\"")), ("model", "model".into())] {
        let dump = machine.0.cairn(&["dump", "latest", &format!("/postgres/{name}.sql")])?;
        assert!(dump.contains(&format!("CREATE DATABASE {quoted} ")), "{dump}");
    }
    server.stop()
}

#[test]
fn a_second_server_fails_the_job_until_it_has_jobs_of_its_own() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let (first, second) = (create(&machine)?, add_cluster(&machine, "second", 5433)?);
    sql(&machine, "-p 5433", "create database shop")?;
    let said = failed(machine.job().output()?)?;
    assert!(said.contains("no job saves the server") && said.contains("second"), "{said}");
    machine.sh("cairn dump latest /postgres/postgres.sql")?;

    let steps = steps();
    let (jobs, after) = steps.blocks("toml")[0].split_once("after = ").unwrap();
    let export = steps.code_with("export PGPORT");
    let copy = jobs
        .replace("\"postgres", "\"second")
        .replace("\"/postgres", "\"/second")
        .replace("runuser", &format!("{export} runuser"));
    let after = after.replace(after.lines().nth(1).unwrap(), steps.code_with("ports=\""));
    machine.0.write_jobs(&format!("{jobs}after = {after}\n{copy}"))?;
    machine.back_up()?;
    assert!(machine.sh("cairn dump latest /second/shop.sql")?.contains("CREATE DATABASE shop"));
    first.stop().and(second.stop())
}

#[test]
fn a_new_server_gets_every_role_and_database_even_one_that_is_read_only() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let server = create(&machine)?;
    // The owner's name sorts after `postgres`, which every server has.
    sql(&machine, "", "create role shop; create database shop owner shop; create table own as select 7")?;
    sql(
        &machine,
        "shop",
        "create table t as select 42; alter database shop set default_transaction_read_only = on",
    )?;
    machine.back_up()?;
    server.stop()?;
    machine.sh(&format!("pg_dropcluster {VERSION} main"))?;

    let server = create(&machine)?;
    machine.sh(steps().code_with("/postgres-roles.sql >"))?;
    machine.sh(steps().code_with("/postgres/shop.sql >"))?;
    machine.sh(steps().replace("name=shop", "name=postgres").block_with("rename"))?;
    assert_eq!([sql(&machine, "shop", "table t")?, sql(&machine, "postgres", "table own")?], ["42", "7"]);
    server.stop()
}

#[test]
fn a_way_back_that_fails_says_so_and_leaves_the_live_database() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let (server, steps) = (create(&machine)?, steps());
    let (load, replace) = (steps.code_with("/postgres/shop.sql >"), steps.block_with("rename"));
    sql(&machine, "", "create role reader; create database shop")?;
    sql(
        &machine,
        "shop",
        "create table t as select generate_series(1, 20000) a; grant select on t to reader",
    )?;
    machine.back_up()?;
    sql(&machine, "shop", "delete from t where a > 5; revoke all on t from reader; drop role reader")?;
    let fails_harmlessly = |lines: &str| -> Result<String> {
        let said = machine.fails(lines)?;
        assert_eq!(sql(&machine, "shop", "select count(*) from t")?, "5");
        Ok(said)
    };
    assert!(fails_harmlessly(load)?.contains("already exists"));
    // The grant is the last line of the dump, so all the rows have been loaded by then.
    assert!(fails_harmlessly(replace)?.contains("role \"reader\" does not exist"));
    machine.break_dumps("head -n 10000")?;
    fails_harmlessly(replace)?;

    sql(&machine, "", "drop database shop")?;
    machine.fails(load)?;
    assert_eq!(sql(&machine, "", "select count(*) from pg_database where datname = 'shop'")?, "0");
    server.stop()
}
