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
        .replace("'runuser", &format!("'{export} runuser"))
        .replace("\nname=", &format!("\n{export} name="));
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
    sql(&machine, "template1", "create table seed as select 3")?;
    machine.back_up()?;
    server.stop()?;
    machine.sh(&format!("pg_dropcluster {VERSION} main"))?;

    let server = create(&machine)?;
    machine.sh(steps().code_with("/postgres-roles.sql >"))?;
    machine.sh(steps().code_with("/postgres/shop.sql >"))?;
    machine.sh(steps().replace("name=shop", "name=postgres").block_with("rename"))?;
    machine.sh(steps().replace("name=shop", "name=template1").block_with("rename"))?;
    assert_eq!([sql(&machine, "shop", "table t")?, sql(&machine, "postgres", "table own")?], ["42", "7"]);
    sql(&machine, "", "create database later")?;
    assert_eq!(sql(&machine, "later", "table seed")?, "3");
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

fn wait_for_session(machine: &Machine, condition: &str) -> Result<()> {
    let query = format!("select pid from pg_stat_activity where {condition}");
    wait_for(condition, || Ok((!sql(machine, "", &query)?.is_empty()).then_some(())))
}

/// A customer's transaction in `shop`, which stays open until [`Transaction::commit`].
struct Transaction(Child);

impl Transaction {
    fn begin(machine: &Machine, statements: &str) -> Result<Self> {
        let mut client = machine.shell(&format!("{CLIENT} shop")).stdin(Stdio::piped()).spawn()?;
        writeln!(client.stdin.as_mut().unwrap(), "begin; {statements}; set application_name = 'ready';")?;
        wait_for_session(machine, "application_name = 'ready'").map(|()| Self(client))
    }

    fn commit(mut self) -> Result<()> {
        writeln!(self.0.stdin.take().unwrap(), "commit;")?;
        ensure!(self.0.wait()?.success(), "the transaction failed");
        Ok(())
    }
}

/// Returns once the job has locked the table `a`, and waits for `z`, on which the transaction has run `statements`.
fn job_behind(machine: &Machine, statements: &str) -> Result<(Transaction, Child)> {
    sql(machine, "", "drop database if exists shop; create database shop")?;
    sql(machine, "shop", "create table a as select 1 n; create table z as select 1 n")?;
    let transaction = Transaction::begin(machine, statements)?;
    let job = machine.job().spawn()?;
    wait_for_session(machine, "wait_event_type = 'Lock'").map(|()| (transaction, job))
}

#[test]
fn a_table_that_is_rewritten_before_the_dump_has_locked_it_fails_its_database() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let server = create(&machine)?;
    let job_during = |change| -> Result<Output> {
        let (transaction, job) = job_behind(&machine, change)?;
        transaction.commit()?;
        Ok(job.wait_with_output()?)
    };
    for change in [
        "truncate z; insert into z values (2)",
        "alter table z alter n type bigint",
        "create table y as select 2 n; alter table z rename to x; alter table y rename to z",
    ] {
        let said = failed(job_during(change)?)?;
        assert!(said.contains("may lack the rows of \"z\""), "{change}: {said}");
        machine.fails("cairn dump latest /postgres/shop.sql")?;
    }
    succeeded(job_during("lock z; update z set n = 2")?)?;
    assert!(machine.sh("cairn dump latest /postgres/shop.sql")?.contains("z (n) FROM stdin;\n1\n"));
    server.stop()
}

#[test]
fn the_job_gives_way_to_a_session_that_waits_for_it() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let server = create(&machine)?;
    let (transaction, job) = job_behind(&machine, "lock z")?;
    let answer = sql(&machine, "shop", "set lock_timeout = '25s'; truncate a");
    transaction.commit()?;
    let said = failed(job.wait_with_output()?);
    answer?;
    assert!(said?.contains("waiting for its locks"));
    server.stop()
}

#[test]
fn a_change_of_schema_during_the_dump_leaves_its_database_saved() {
    known_issue(PROGRAMS, |machine| {
        let server = create(machine)?;
        let (transaction, job) = job_behind(machine, "truncate z")?;
        transaction.commit()?;
        let saved = succeeded(job.wait_with_output()?);
        server.stop()?;
        let is_known = saved.as_ref().is_err_and(|error| error.to_string().contains("may lack the rows"));
        assert!(!is_known, "known issue: the database isn't saved");
        saved.map(drop)
    });
}

#[test]
fn the_dump_keeps_no_change_of_schema_waiting() {
    known_issue(PROGRAMS, |machine| {
        let server = create(machine)?;
        let (transaction, job) = job_behind(machine, "lock z")?;
        let answer = sql(machine, "shop", "begin; lock a nowait");
        transaction.commit()?;
        job.wait_with_output()?;
        server.stop()?;
        let has_to_wait =
            answer.as_ref().is_err_and(|error| error.to_string().contains("could not obtain lock"));
        assert!(!has_to_wait, "known issue: it has to wait");
        answer.map(drop)
    });
}

#[test]
fn a_replacement_that_is_killed_leaves_the_live_database_and_can_be_run_again() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let (server, steps) = (create(&machine)?, steps());
    sql(&machine, "", "create database shop")?;
    sql(&machine, "shop", "create table t as select 1 n; alter table t add primary key (n)")?;
    machine.back_up()?;
    sql(&machine, "shop", "insert into t values (2)")?;
    // The load ends before the key, and no trap gets to run.
    let cut = r#"sed '/Type: CONSTRAINT/,$d' | /usr/sbin/runuser "$@" | tee $W/loaded
        if grep -q COPY $W/loaded; then kill -KILL 0; fi"#;
    machine.install("runuser", cut)?;
    machine.shell(steps.block_with("rename")).process_group(0).output()?;
    machine.0.sh("grep COPY loaded; rm bin/runuser")?;
    assert_eq!(sql(&machine, "shop", "table t")?, "1\n2");

    machine.sh(steps.block_with("rename"))?;
    assert_eq!(sql(&machine, "shop", "table t")?, "1");
    server.stop()
}

#[test]
fn a_replacement_has_the_databases_own_settings_and_no_text_in_it_is_changed() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let server = create(&machine)?;
    sql(&machine, "", "create role clerk")?;
    for name in ["shop", "My DATABASE \"shop\"; é"] {
        let (quoted, word) = (format!("\"{}\"", name.replace('"', "\"\"")), format!("'{name}'"));
        sql(&machine, "", &format!("create database {quoted} owner clerk connection limit 9"))?;
        let grant = format!("GRANT CREATE ON DATABASE {quoted} TO clerk;");
        let contents = format!(
            "comment on database {quoted} is 'the DATABASE shop'; revoke connect on database {quoted} from public;
            alter database {quoted} set work_mem = '5MB'; alter role clerk in database {quoted} set work_mem = '6MB';
            create function f() returns void language sql as '\n{grant}\n';
            create table t (line text);
            insert into t values ('-- Name: DATABASE shop; Type: ACL; Schema: -; Owner: clerk'), ('--'), ('{grant}');"
        );
        sql(&machine, &word, &contents)?;
        let dump = format!("runuser -u postgres -- pg_dump --create {word} | grep -v '^.\\(un\\)*restrict '");
        let before = machine.sh(&dump)?;
        machine.back_up()?;
        sql(&machine, &word, &format!("drop table t; alter database {quoted} reset all"))?;
        machine.sh(steps().replace("name=shop", &format!("name={word}")).block_with("rename"))?;
        assert_eq!(machine.sh(&dump)?, before);
    }
    server.stop()
}
