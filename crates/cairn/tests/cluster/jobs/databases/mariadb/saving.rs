//! The job for MariaDB saves every table or fails, and keeps no other session waiting.

use super::*;

/// Starts the job, and returns once its stream has stalled after `megabytes`, as under a cluster that pauses.
/// [`resume`] ends the stall.
fn stalled_job(machine: &Machine, megabytes: u32) -> Result<Child> {
    let gate =
        format!("head -c {megabytes}M; touch $W/stalled; while [[ -e $W/stalled ]]; do sleep 0.1; done; cat");
    machine
        .install("mariadb-backup", &format!("exec /usr/bin/mariadb-backup \"$@\" > >(exec 4>&-; {gate})"))?;
    let job = machine.job().spawn()?;
    wait_for("the stall", || Ok(machine.0.path("stalled").exists().then_some(()))).map(|()| job)
}

fn resume(machine: &Machine, job: Child) -> Result<Output> {
    fs::remove_file(machine.0.path("stalled"))?;
    Ok(job.wait_with_output()?)
}

fn table(name: &str, engine: &str) -> String {
    format!("create table {name} engine {engine} select 1 a;")
}

fn wait_for_session(machine: &Machine, condition: &str) -> Result<()> {
    let query = format!("select id from information_schema.processlist where {condition}");
    wait_for(condition, || Ok((!sql(machine, &query)?.is_empty()).then_some(())))
}

#[test]
fn a_table_that_is_replaced_during_the_job_is_saved_or_fails_it() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let server = create(&machine, "")?;
    let recreate = |engine| format!("drop table t; {}", table("t", engine));
    let swap = |engine| format!("{} rename table t to o, n to t; drop table o;", table("n", engine));
    // Each is a database, its table's first engine, and what happens to that.
    let losing = [
        ("imported", "myisam", recreate("myisam")),
        ("swapped", "aria", swap("aria")),
        ("converted", "myisam", format!("alter table t engine innodb; {}", recreate("myisam"))),
        (
            "staging",
            "innodb",
            format!("drop database staging; create database staging; {}", table("staging.t", "innodb")),
        ),
    ];
    let harmless = [
        ("recreated", "innodb", recreate("innodb")),
        ("rebuilt", "innodb", swap("innodb")),
        ("altered", "myisam", "alter table t add key (a); optimize table t;".into()),
    ];
    for (name, engine, _) in losing.iter().chain(&harmless) {
        sql(&machine, &format!("create database {name}; use {name}; {}", table("t", engine)))?;
    }
    let job_during = |changes: &[(&str, &str, String)]| {
        let job = stalled_job(&machine, 1)?;
        changes
            .iter()
            .try_for_each(|(name, _, change)| sql(&machine, &format!("use {name}; {change}")).map(drop))?;
        resume(&machine, job)
    };
    let said = failed(job_during(&losing)?)?;
    assert!(losing.iter().all(|(name, ..)| said.contains(&format!("the backup may lack {name}."))), "{said}");
    machine.fails("cairn dump latest /mariadb.xbstream")?;

    succeeded(job_during(&harmless)?)?;
    machine.0.sh("rm bin/mariadb-backup")?;
    let _server = restore(&machine, server)?;
    for (name, ..) in losing.iter().chain(&harmless) {
        assert_eq!(sql(&machine, &format!("select a from {name}.t"))?, "1");
    }
    Ok(())
}

#[test]
fn a_partition_that_an_aria_table_gains_during_the_job_fails_it() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let _server = create(&machine, "")?;
    let engines = ["aria", "myisam", "innodb"];
    let each = |statement: &str| {
        sql(&machine, &String::from_iter(engines.map(|engine| statement.replace('#', engine))))
    };
    sql(&machine, "create database shop")?;
    each(
        "create table shop.# (a int) engine # partition by range (a) (partition p0 values less than (10));",
    )?;
    let job = stalled_job(&machine, 1)?;
    each("alter table shop.# add partition (partition p1 values less than (20));")?;
    let said = failed(resume(&machine, job)?)?;
    let named = engines.map(|engine| said.contains(&format!("may lack shop.{engine}")));
    assert_eq!(named, [true, false, false], "{said}");
    Ok(())
}

#[test]
fn a_table_or_a_server_that_it_cant_save_fails_the_job_and_the_rest_is_kept() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let _server = create(&machine, "")?;
    // Like CONNECT, this engine keeps its rows where `mariadb-backup` doesn't look. It needs no other package.
    let far = "install soname 'ha_federatedx'; create database shop;
        create table shop.far (a int) engine federated connection 'mysql://root@localhost/shop/near'";
    sql(&machine, far)?;
    let _socket = std::os::unix::net::UnixListener::bind(machine.0.path("apart/run/mysqld/b.sock"))?;
    let said = failed(machine.job().output()?)?;
    assert!(said.contains("shop\tfar") && said.contains("the server at /run/mysqld/b.sock"), "{said}");
    unpack(&machine)
}

#[test]
fn a_hidden_folder_that_would_stop_the_unpacking_fails_the_job_until_the_server_ignores_it() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let _server = create(&machine, "ignore_db_dirs=.local")?;
    machine.sh("mkdir /var/lib/mysql/{.cache,.local}")?;
    let said = failed(machine.job().output()?)?;
    assert!(said.contains("hidden folders") && said.contains(".cache"), "{said}");
    machine.sh("rmdir /var/lib/mysql/.cache")?;
    machine.back_up()?;
    unpack(&machine)
}

#[test]
fn the_reason_for_a_failure_is_not_lost_with_a_program_that_the_watcher_ends() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let _server = create(&machine, "")?;
    machine.install("mariadb-backup", "echo the reason >&2; exit 1")?;
    // As on a busy machine, its time is up between a read and a write.
    machine.install("cat", "if read -r; then exec sleep 3600; fi")?;
    let said = failed(machine.job().output()?)?;
    assert!(said.contains("the reason"), "{said}");
    Ok(())
}

const GAVE_WAY: &str = "backup lock went on too long";
const SLOW_UPDATE: &str = "update slow.t set a = a + sleep(3600)";
const WRITE: &str = "insert into other.t values (2)";
const HELD_LOCK: &str = "lock tables slow.i write; select sleep(3600)";
const CREATION: &str = "create table other.n (a int)";

/// The job waits for one customer's statement, and then another customer sends theirs. Returns how that one and the job end.
fn queue(machine: &Machine, first: &str, second: &str) -> Result<(Result<String>, Output)> {
    let _server = create(machine, "")?;
    let tables = [table("slow.t", "myisam"), table("slow.i", "innodb"), table("other.t", "myisam")].concat();
    sql(machine, &format!("create database slow; create database other; {tables}"))?;
    let _first = machine.spawn(&format!("mariadb -e '{first}'"))?;
    wait_for_session(machine, "state = 'User sleep'")?;
    let job = machine.job().spawn()?;
    wait_for_session(machine, "state = 'Waiting for backup lock'")?;
    let answer = sql(machine, second);
    sql(
        machine,
        "select id into @id from information_schema.processlist where state = 'User sleep'; kill @id",
    )?;
    Ok((answer, job.wait_with_output()?))
}

#[test]
fn the_job_gives_way_to_sessions_that_queue_behind_it() -> Result<()> {
    for (first, second) in [(SLOW_UPDATE, WRITE), (HELD_LOCK, CREATION)] {
        let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
        let (answer, job) = queue(&machine, first, &format!("set lock_wait_timeout = 25; {second}"))?;
        answer?;
        assert!(failed(job)?.contains(GAVE_WAY));
    }
    Ok(())
}

#[test]
fn the_job_gives_way_to_writers_when_its_upload_stalls() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let _server = create(&machine, "")?;
    let large = "create table large engine myisam select repeat('x', 1000) from seq_1_to_80000;";
    sql(&machine, &format!("create database other; use other; {large} {}", table("t", "myisam")))?;
    let job = stalled_job(&machine, 40)?;
    let answer = sql(&machine, &format!("set lock_wait_timeout = 25; {WRITE}"));
    assert!(failed(resume(&machine, job)?)?.contains(GAVE_WAY));
    answer.map(drop)
}

#[test]
fn the_job_gives_way_when_no_connection_is_left_to_ask_who_waits() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let _server = create(&machine, "max_connections=10")?;
    sql(&machine, &format!("create database slow; create database other; {}", table("slow.t", "myisam")))?;
    sql(&machine, &table("other.t", "myisam"))?;
    let _slow = machine.spawn(&format!("mariadb -e '{SLOW_UPDATE}'"))?;
    wait_for_session(&machine, "state = 'User sleep'")?;
    let job = machine.job().spawn()?;
    wait_for_session(&machine, "state = 'Waiting for backup lock'")?;
    // Each writer tries until it has a connection, so they take the watcher's too.
    let said = machine.sh(&format!(
        "for n in {{1..12}}; do
            while mariadb -e 'set lock_wait_timeout = 25; {WRITE}' 2>&1 | grep 'ERROR' | tee -a $W/errors | grep -q 'Too many'; do sleep 0.1; done &
        done; wait; sort -u $W/errors"
    ))?;
    assert!(said.contains("Too many connections") && !said.contains("Lock wait timeout"), "{said}");
    assert!(failed(job.wait_with_output()?)?.contains(GAVE_WAY));
    Ok(())
}

/// The job's failure counts as the known issue only if it gives one of these reasons.
fn expect_a_backup(job: Output, reasons: &[&str]) -> Result<()> {
    let saved = succeeded(job);
    let is_known = |error: &anyhow::Error| reasons.iter().any(|reason| error.to_string().contains(reason));
    assert!(!saved.as_ref().is_err_and(is_known), "known issue: no database is saved");
    saved.map(drop)
}

#[test]
fn a_slow_update_keeps_no_other_writer_waiting() {
    known_issue(PROGRAMS, |machine| expect_no_wait(machine, SLOW_UPDATE, WRITE));
}

#[test]
fn a_locked_table_keeps_no_other_change_of_schema_waiting() {
    known_issue(PROGRAMS, |machine| expect_no_wait(machine, HELD_LOCK, CREATION));
}

fn expect_no_wait(machine: &Machine, first: &str, second: &str) -> Result<()> {
    let (answer, _) = queue(machine, first, &format!("set lock_wait_timeout = 0; {second}"))?;
    let has_waited = answer.as_ref().is_err_and(|error| error.to_string().contains("Lock wait timeout"));
    assert!(!has_waited, "known issue: it has to wait");
    answer.map(drop)
}

#[test]
fn a_locked_table_leaves_the_others_saved() {
    known_issue(PROGRAMS, |machine| {
        let _server = create(machine, "")?;
        sql(machine, &format!("create database slow; {}", table("slow.i", "innodb")))?;
        let _lock = machine.spawn(&format!("mariadb -e '{HELD_LOCK}'"))?;
        wait_for_session(machine, "state = 'User sleep'")?;
        expect_a_backup(machine.job().output()?, &[GAVE_WAY])
    });
}

#[test]
fn a_damaged_table_leaves_the_others_saved() {
    known_issue(PROGRAMS, |machine| {
        let server = create(machine, "innodb_buffer_pool_load_at_startup=0")?;
        sql(machine, &format!("create database blog; {}", table("blog.t", "innodb")))?;
        server.stop()?;
        machine.sh("printf garbage | dd of=/var/lib/mysql/blog/t.ibd bs=1 seek=50000 conv=notrunc")?;
        let _server = start(machine)?;
        expect_a_backup(machine.job().output()?, &["corrupted"])
    });
}

#[test]
fn the_job_outlasts_a_stalled_upload_on_a_busy_server() {
    known_issue(PROGRAMS, |machine| {
        let _server = create(machine, "")?;
        let job = stalled_job(machine, 1)?;
        // This is several times the size of the redo log.
        sql(
            machine,
            "create database shop; use shop; create table t (a blob); insert into t select random_bytes(1000) from seq_1_to_80000",
        )?;
        expect_a_backup(resume(machine, job)?, &["only able to copy log"])
    });
}
