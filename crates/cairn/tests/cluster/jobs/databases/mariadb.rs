//! What only MariaDB has: values that SQL doesn't give back, engines, locks, and a log that the server purges by itself.

use std::io::{BufRead, BufReader};

use anyhow::Context;
use cairn_lab::harness::Client;

use super::*;

pub const CLIENT: &str = "mariadb --default-character-set=utf8mb4 --binary-mode --comments -NB";
pub const MARIADB: Engine = Engine {
    kind: "mariadb",
    programs: "mariadbd",
    folder: "/var/lib/mysql",
    client: CLIENT,
    create: |machine| create(machine, ""),
    start,
    databases: "show databases",
};

/// `settings` are more lines for the server's file of options.
pub fn create(machine: &Machine, settings: &str) -> Result<Process> {
    let logging = Page::read("docs/databases.md").blocks("ini").concat();
    let options = format!(
        "[client-server]\nsocket=/run/mysqld/mysqld.sock\n{logging}\nuser=mysql\ndatadir=/var/lib/mysql\ntmpdir=/run/mysqld\n\
         skip-networking\ninnodb_log_file_size=16M\ninnodb_use_native_aio=0\ndebug_no_sync\ninnodb_flush_log_at_trx_commit=2\n{settings}\n"
    );
    fs::write(machine.0.path("apart/etc/mysql/my.cnf"), options)?;
    machine.sh("install -d -o mysql /run/mysqld /var/lib/mysql && mariadb-install-db --skip-test-db")?;
    start(machine)
}

pub fn start(machine: &Machine) -> Result<Process> {
    machine.serve("env $(cat $W/clock) mariadbd", CLIENT)
}

pub fn machine_with(has_volume: bool, settings: &str) -> Result<Option<(Machine, Process)>> {
    let Some(machine) = Machine::with("mariadbd mkfs.btrfs")? else { return Ok(None) };
    if has_volume {
        machine.add_volume()?;
    }
    machine.write_jobs(&MARIADB, "")?;
    let server = create(&machine, settings)?;
    Ok(Some((machine, server)))
}

pub fn sql(machine: &Machine, text: &str) -> Result<String> {
    machine.ask(CLIENT, text)
}

fn table(name: &str, engine: &str) -> String {
    format!("create table {name} engine {engine} select 1 a;")
}

pub fn wait_for_sleepers(machine: &Machine, count: usize) -> Result<()> {
    let query = "select count(*) from information_schema.processlist where state = 'User sleep'";
    wait_for("the sessions", || Ok((sql(machine, query)? == count.to_string()).then_some(())))
}

/// Ends the one session that sleeps.
pub fn end_sleeper(machine: &Machine) -> Result<()> {
    sql(
        machine,
        "select id into @id from information_schema.processlist where state = 'User sleep'; kill @id",
    )?;
    wait_for_sleepers(machine, 0)
}

/// Runs the job while a session holds `locked.t`, and returns what the job says.
pub fn back_up_while_locked(machine: &Machine) -> Result<String> {
    let _lock = machine.spawn("mariadb -e 'lock tables locked.t write; select sleep(3600)'")?;
    wait_for_sleepers(machine, 1)?;
    let said = incomplete(machine.job("bases").output()?)?;
    end_sleeper(machine).map(|()| said)
}

const ODD_VALUES: &str = "create database shop collate utf8mb4_bin comment 'ö'; use shop;
    create table old (name text charset cp1251, wide text charset utf16, code text charset ascii, far text charset sjis);
    insert into old values (_cp1251 x'D098D0B2', '愱é😀', '1.2.3.4', '表'), ('\\\\N', null, '\\\\.', '\t\n\\\\');
    create table `é ``2` (ü varchar(9) default 'ö', e enum('ä', 'ö'), g text as (concat(ü, 'é')), h int invisible) charset latin1;
    insert into `é ``2` (e, h) values ('ä', 5);
    create table modern (id uuid, address inet6, body longblob) with system versioning;
    insert into modern values (uuid(), '::ffff:1.2.3.4', ',''::1'''), (uuid(), '2001:db8:1:2:3:4:5:0', repeat('x', 9000000));
    delete from modern limit 1;
    create sequence numbers nocache; create table orders (id int default nextval(numbers)); insert into orders values ();
    create table votes (vote enum('👍', '👎', '?') not null default '👎', tags set('😀', 'a'), weight float not null default 1.2345678,
        word varchar(5) charset cp1251 default x'98', mark char(2) default '😀?', raw binary(2) default x'ff00', d double, m float(7, 3));
    insert into votes (vote, tags, weight, d, m) values ('👍', 3, 16777215, 1e-300 / 3, 1.001), ('?', 1, 3.402823466e38, 0.1 + 0.2e0, -5);
    set sql_mode = 'NO_AUTO_VALUE_ON_ZERO,ALLOW_INVALID_DATES';
    create table kinds (id int auto_increment primary key, y year, b bit(64), t timestamp(6) null, d date, p point, j json,
        n decimal(65, 30), e enum('a'), z int zerofill) auto_increment 90;
    insert into kinds values (0, 0, ~0, '2020-10-25 00:30:00.123456', '2021-02-31', point(1.5, 2), '{}', 1 / 3, 'bad', 7);
    set sql_mode = default;
    create table part (a int) engine myisam; insert into part values (5); create table merged (a int) engine merge union (part);
    create table split (a int) engine aria partition by hash (a) partitions 2; insert into split values (1), (2);
    create table parent (a int primary key); create table child (a int, foreign key (a) references parent (a) on delete cascade);
    insert into parent values (1); insert into child values (1);
    create function vat(a int) returns int deterministic return a * 2;
    create view seen as select 'é' x, name, vat(1) p from old; create view above as select p from seen;
    create trigger shop.marks before insert on shop.`é ``2` for each row set new.ü = 'ß';
    create trigger first before insert on `é ``2` for each row precedes marks set new.ü = 'x';
    create event nightly on schedule every 1 day starts '2037-01-01' disable do delete from part;
    create procedure header() select /* why */ 'To: é\r\nFrom: b';
    set names latin1; create procedure latin() select hex('é'); create view latin as select hex('é') a;";
const ODD_STATE: &str = "select hex(name), wide, code, far from old; select *, h from `é ``2`; show create table `é ``2`;
    select id, address, md5(body), row_start, row_end from modern for system_time all; select * from numbers; select * from above, latin;
    select hex(vote), hex(tags), cast(weight as double), hex(word), hex(mark), hex(raw), d, cast(m as double) from votes;
    select id, y, b + 0, t, d, st_astext(p), j, n, e + 0, z from kinds; show create table kinds; select * from merged, split, child;
    show create table child; checksum table old, votes, kinds; select hex(x) from seen; call header(); call latin();
    begin; insert into votes () values (); insert into `é ``2` () values (); select ü from `é ``2`;
    select hex(vote), cast(weight as double), hex(word), hex(mark), hex(raw) from votes; rollback;
    select event_name, status, starts from information_schema.events where event_schema = database();
    select default_collation_name, schema_comment from information_schema.schemata where schema_name = database();";

fn every_value_comes_back(has_volume: bool) -> Result<()> {
    let Some((machine, _server)) = machine_with(has_volume, "")? else { return Ok(()) };
    let run = |text: &str| sql(&machine, text);
    let state = |database: &str| {
        run(&format!("use {database}; {ODD_STATE}")).map(|state| state.replace(&format!("{database}."), ""))
    };
    run(ODD_VALUES)?;
    run("create database `two\nlines/.`; create table `two\nlines/.`.t engine myisam select 1")?;
    let before = state("shop")?;
    machine.save_log()?;
    assert_eq!(machine.used_volume()?, has_volume);
    machine.restore("shop --as copy")?;
    assert_eq!(state("copy")?, before);
    assert_eq!(
        run("use copy; insert into orders values (); select * from orders; select nextval(shop.numbers)")?,
        "1\n2\n2"
    );
    run(
        "use shop; drop table old; drop procedure header; create procedure later() select 1; drop database `two\nlines/.`",
    )?;
    machine.restore("shop")?;
    assert_eq!(state("shop")?, before);
    assert!(run("call shop.later()").is_err());
    machine.restore("$'two\\nlines/.'")?;
    assert_eq!(run("select * from `two\nlines/.`.t; select @@max_allowed_packet")?, "1\n16777216");
    // This goes through a scratch server, and replays the restore too.
    let time = between_seconds()?;
    machine.save_log()?;
    machine.restore(&format!("shop --as replayed --to {time}"))?;
    assert_eq!(state("replayed")?, before);
    Ok(())
}

#[test]
fn every_value_comes_back_from_a_dump() -> Result<()> {
    every_value_comes_back(false)
}

#[test]
fn every_value_comes_back_from_a_volume() -> Result<()> {
    every_value_comes_back(true)
}

#[test]
fn a_lock_or_damage_costs_only_its_database_and_what_cant_be_saved_is_named() -> Result<()> {
    let Some((machine, server)) = machine_with(false, "innodb_buffer_pool_load_at_startup=0")? else {
        return Ok(());
    };
    MARIADB.add_databases(&machine, &["damaged", "locked", "remote", "shop"])?;
    machine.sh("install -d -o mysql /var/lib/far")?;
    // Like CONNECT, this engine keeps its rows elsewhere. It needs no other package.
    sql(&machine, "install soname 'ha_federatedx'; create table remote.far (a int) engine federated connection 'mysql://root@localhost/shop/t';
        create table shop.moved engine aria data directory '/var/lib/far' select 3 a; create table shop.memory (a int) engine memory;
        create table shop.gone (a int); create view shop.stale as select * from shop.gone; drop table shop.gone")?;
    server.stop()?;
    machine.sh("cd /var/lib/mysql; printf garbage | dd of=damaged/t.ibd bs=1 seek=50000 conv=notrunc; mkdir .cache; cp -a locked locked.bak; cp -a locked copied")?;
    let _server = start(&machine)?;
    sql(&machine, "insert into shop.memory values (4)")?;
    let _lock = machine.spawn("mariadb -e 'lock tables locked.t write; select sleep(3600)'")?;
    wait_for_sleepers(&machine, 1)?;
    let said = incomplete(machine.job("bases").output()?)?;
    let named = [
        "copied: it isn't saved",
        "damaged: it isn't saved",
        "locked: it isn't saved",
        "remote: it is saved without the table `far`",
    ];
    assert!(
        named.iter().all(|name| said.contains(name)) && !said.contains("/shop") && !said.contains(".cache"),
        "{said}"
    );

    sql(&machine, "delete from shop.moved; delete from shop.memory; delete from remote.t")?;
    assert!(machine.lacks("cairn db restore shop")?.contains("the view `stale`"));
    assert!(machine.lacks("cairn db restore remote")?.contains("the table `far`"));
    assert_eq!(
        sql(&machine, "select * from shop.moved, shop.memory, remote.t; show tables from remote")?,
        "3\t4\t1\nfar\nt"
    );
    assert!(machine.fails("cairn db restore locked")?.contains("no backup has"));
    Ok(())
}

#[test]
fn no_other_customer_waits_behind_a_lock_or_a_stalled_cluster() -> Result<()> {
    let Some((machine, _server)) = machine_with(false, "")? else { return Ok(()) };
    let large = "create table large engine myisam select random_bytes(1000) a from seq_1_to_40000;";
    let tables = [table("slow.t", "myisam"), table("slow.i", "innodb"), table("other.t", "myisam")].concat();
    sql(
        &machine,
        &format!(
            "create database slow; create database other; create database large; use large; {large} {tables}"
        ),
    )?;
    let _update = machine.spawn("mariadb -e 'update slow.t set a = a + sleep(3600)'")?;
    let _lock = machine.spawn("mariadb -e 'lock tables slow.i write; select sleep(3600)'")?;
    wait_for_sleepers(&machine, 2)?;
    let at_once = |text: &str| sql(&machine, &format!("set lock_wait_timeout = 0; {text}"));
    let job = machine.stalled_job("bases")?;
    // This is several times the size of the redo log. InnoDB's own threads may hold the new table for a moment.
    at_once(
        "insert into large.large values (1); alter table large.large add b int; set lock_wait_timeout = 20;
        create table large.busy select random_bytes(1000) a from large.seq_1_to_50000; drop table large.busy",
    )?;
    machine.0._cluster.thaw(0);
    let waiting = "select count(*) from information_schema.processlist where state like 'Waiting for table%'";
    wait_for("the job to wait for the lock", || Ok((sql(&machine, waiting)? != "0").then_some(())))?;
    at_once("insert into other.t values (2); create table other.n (a int)")?;
    let said = incomplete(job.wait_with_output()?)?;
    assert!(
        said.contains("/databases/slow")
            && !said.contains("/databases/other")
            && !said.contains("/databases/large"),
        "{said}"
    );
    Ok(())
}

#[test]
fn a_lock_that_keeps_the_volume_from_being_used_costs_only_its_database() -> Result<()> {
    let Some((machine, _server)) = machine_with(true, "")? else { return Ok(()) };
    MARIADB.add_databases(&machine, &["locked", "shop"])?;
    sql(&machine, "create table locked.m engine myisam select 1 a")?;
    machine.back_up()?;
    let lock = machine.spawn("mariadb -e 'lock tables locked.m write; select sleep(3600)'")?;
    wait_for_sleepers(&machine, 1)?;
    let mut job = machine.job("bases").spawn()?;
    let mut number = 1;
    while job.try_wait()?.is_none() {
        number += 1;
        sql(
            &machine,
            &format!(
                "set lock_wait_timeout = 5; insert into shop.t values ({number}); create or replace table shop.n (a int)"
            ),
        )?;
    }
    let said = incomplete(job.wait_with_output()?)?;
    assert!(
        said.contains("without a snapshot of its volume")
            && said.contains("/databases/locked")
            && !said.contains("/databases/shop"),
        "{said}"
    );
    machine.restore("shop --as copy")?;
    sql(
        &machine,
        "select id into @id from information_schema.processlist where state = 'User sleep'; kill @id",
    )?;
    drop(lock);
    assert_eq!(String::from_utf8(machine.job("bases").output()?.stderr)?, "");
    assert!(machine.used_volume()? && machine.sh("cairn job list")?.matches("\nbases ").count() == 1);
    Ok(())
}

#[test]
fn tables_that_are_replaced_during_the_job_are_saved() -> Result<()> {
    let Some((machine, _server)) = machine_with(false, "")? else { return Ok(()) };
    let engines = ["myisam", "aria", "innodb"];
    for engine in engines {
        sql(&machine, &format!("create database {engine}; {}", table(&format!("{engine}.t"), engine)))?;
    }
    let swap = |engine| {
        format!(
            "use {engine}; {} rename table t to o, n to t; drop table o; do sleep(0.1);",
            table("n", engine)
        )
    };
    let _changes = machine
        .spawn(&format!("bash -c 'while mariadb -e \"{}\"; do :; done'", engines.map(swap).concat()))?;
    for round in 0..3 {
        machine.back_up()?;
        for engine in engines {
            machine.restore(&format!("{engine} --as {engine}{round}"))?;
            assert_eq!(sql(&machine, &format!("select a from {engine}{round}.t"))?, "1");
        }
    }
    Ok(())
}

fn a_partition_that_aria_gains_during_the_job_comes_back(has_volume: bool) -> Result<()> {
    let Some((machine, _server)) = machine_with(has_volume, "")? else { return Ok(()) };
    let run = |text: &str| sql(&machine, text);
    machine.save_log()?;
    let wiki = format!("create or replace database wiki; {}", table("wiki.t", "innodb"));
    run(&format!(
        "create database large; create table large.t engine myisam select random_bytes(1000) a from large.seq_1_to_40000;
        create database shop; create table shop.t (a int) engine aria partition by list (a) (partition one values in (1));
        insert into shop.t values (1); {} {wiki}",
        table("shop.imported", "myisam")
    ))?;
    let job = machine.stalled_job("bases")?;
    // A dump may come between any two of these statements.
    run(&format!(
        "alter table shop.t add partition (partition two values in (2)); insert into shop.t values (2);
        create or replace table shop.imported engine myisam select 1 a; {wiki}"
    ))?;
    succeeded(machine.resume(job)?)?;
    let time = between_seconds()?;
    machine.save_log()?;
    assert_eq!(machine.used_volume()?, has_volume);
    machine.restore("shop --as saved")?;
    assert!(["1", "1 2"].contains(&&*MARIADB.rows(&machine, "saved")?));
    machine.restore(&format!("shop --to {time} --as replayed"))?;
    assert_eq!(MARIADB.rows(&machine, "replayed")?, "1 2");
    machine.restore(&format!("wiki --to {time} --as wiki2"))?;
    assert_eq!(run("select * from saved.imported, replayed.imported, wiki2.t")?, "1\t1\t1");
    Ok(())
}

#[test]
fn a_partition_that_aria_gains_during_a_dump_comes_back() -> Result<()> {
    a_partition_that_aria_gains_during_the_job_comes_back(false)
}

#[test]
fn a_partition_that_aria_gains_while_its_volume_is_read_comes_back() -> Result<()> {
    a_partition_that_aria_gains_during_the_job_comes_back(true)
}

#[test]
fn a_server_with_too_few_connections_left_fails_the_job_and_is_left_unlocked() -> Result<()> {
    let Some((machine, _server)) = machine_with(true, "max_connections=10")? else { return Ok(()) };
    MARIADB.add_databases(&machine, &["shop"])?;
    let connect = || {
        let mut client = machine.shell(&format!("{CLIENT} --unbuffered shop"));
        client.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()
    };
    let mut watcher = connect()?;
    let mut answers = BufReader::new(watcher.stdout.take().unwrap()).lines();
    let mut ask = |text: &str| -> Result<String> {
        writeln!(watcher.stdin.as_mut().unwrap(), "{text};")?;
        Ok(answers.next().context("the client has ended")??)
    };
    let mut others = Vec::new();
    // Root may have one connection more than the limit. The job needs two at once for a volume, and four for dumps.
    for taken in [1, 10, 11] {
        others.extend((others.len() + 1..taken).map(|_| connect()).collect::<Result<Vec<_>, _>>()?);
        let connected = "select variable_value from information_schema.global_status where variable_name = 'threads_connected'";
        for is_after_job in [false, true] {
            wait_for("the sessions", || Ok((ask(connected)? == taken.to_string()).then_some(())))?;
            if taken > 1 && !is_after_job {
                let said = failed(machine.job("bases").output()?)?;
                assert!(said.contains("Too many connections"), "{said}");
            }
        }
        ask(&format!("set lock_wait_timeout = 0; create table n{taken} engine myisam select 1; select 1"))?;
    }
    others.into_iter().try_for_each(|mut client| client.wait().map(drop))?;
    wait_for("the sessions to end", || {
        Ok((ask("select count(*) from information_schema.processlist")? == "1").then_some(()))
    })?;
    machine.back_up()?;
    assert!(machine.used_volume()?);
    Ok(watcher.wait().map(drop)?)
}

#[test]
fn a_whole_server_comes_from_an_earlier_base_if_the_last_lacks_a_database() -> Result<()> {
    let Some((machine, _server)) = machine_with(false, "")? else { return Ok(()) };
    MARIADB.add_databases(&machine, &["locked", "shop"])?;
    machine.save_log()?;
    sql(&machine, "insert into locked.t values (2); insert into shop.t values (3)")?;
    assert!(back_up_while_locked(&machine)?.contains("locked: it isn't saved"));
    let time = between_seconds()?;
    sql(&machine, "delete from locked.t; delete from shop.t")?;
    machine.save_log()?;
    machine.restore(&format!("--all --to {time}"))?;
    assert_eq!([MARIADB.rows(&machine, "locked")?, MARIADB.rows(&machine, "shop")?], ["1 2", "1 3"]);
    Ok(())
}

#[test]
fn a_whole_servers_foreign_keys_refer_to_its_restored_databases() -> Result<()> {
    let Some((machine, _server)) = machine_with(false, "")? else { return Ok(()) };
    MARIADB.add_databases(&machine, &["child", "parent"])?;
    sql(&machine, "alter table child.t add foreign key (a) references parent.t (a) on delete cascade")?;
    let shown = || sql(&machine, "show create table child.t");
    let before = shown()?;
    machine.save_log()?;
    let id = machine.restore("--all")?;
    assert_eq!(shown()?, before);
    assert_eq!(sql(&machine, "delete from parent.t; select count(*) from child.t")?, "0");
    machine.sh(&format!("cairn db undo {id}"))?;
    assert_eq!([shown()?, MARIADB.rows(&machine, "child")?], [&before, "1"]);

    // The key in the child's kept copy follows the parent into that one's.
    let id = machine.restore("child")?;
    sql(&machine, "drop table child.t")?;
    machine.restore("parent")?;
    machine.sh(&format!("cairn db undo {id}"))?;
    assert_eq!(shown()?, before);

    let time = between_seconds()?;
    machine.save_log()?;
    machine.restore(&format!("child --to {time}"))?;
    assert_eq!(shown()?, before);
    Ok(())
}

#[test]
fn a_whole_servers_views_may_read_each_others_in_any_order() -> Result<()> {
    let Some((machine, _server)) = machine_with(false, "")? else { return Ok(()) };
    MARIADB.add_databases(&machine, &["a", "b", "c"])?;
    sql(
        &machine,
        "create trigger c.g before insert on c.t for each row set new.a = 1;
        create view c.v as select a from c.t; create view b.v as select a from c.v; create view a.v as select a from b.v;
        create view a.direct as select a from c.t",
    )?;
    machine.back_up()?;
    let id = machine.restore("--all")?;
    assert_eq!(sql(&machine, "select * from a.v, a.direct")?, "1\t1");
    machine.sh(&format!("cairn db undo {id}"))?;
    assert_eq!(sql(&machine, "select * from a.v, a.direct")?, "1\t1");
    Ok(())
}

#[test]
fn views_of_other_databases_come_back_from_a_volume() -> Result<()> {
    let Some((machine, _server)) = machine_with(true, "")? else { return Ok(()) };
    MARIADB.add_databases(&machine, &["blog", "shop", "wiki"])?;
    sql(
        &machine,
        "create function blog.f() returns int deterministic return 1; create view wiki.calls as select blog.f();
        use shop; create view sums as select sum(a) from blog.t where a in (1, 2) and a > '0' group by a order by 1;
        create view mixed as select a from t where a in (select a from blog.t); create view above as select * from sums;
        create view joined as select x.a from blog.t x left join t on x.a = t.a union select a from blog.t order by a",
    )?;
    machine.back_up()?;
    for database in ["shop", "wiki"] {
        machine.restore(database).context(database)?;
    }
    assert_eq!(sql(&machine, "use shop; select * from mixed, above, joined, wiki.calls")?, "1\t1\t1\t1");
    Ok(())
}

#[test]
fn a_second_server_is_saved_too_and_is_missed_once_it_stops() -> Result<()> {
    let Some((machine, _server)) = machine_with(false, "")? else { return Ok(()) };
    let options =
        "--datadir=/var/lib/second --socket=/var/lib/second/s --tmpdir=/var/lib/second --pid-file=pid";
    machine
        .sh(&format!("install -d -o mysql /var/lib/second; mariadb-install-db --skip-test-db {options}"))?;
    let client = format!("{CLIENT} -S /var/lib/second/s");
    let second = machine.serve(&format!("mariadbd {options}"), &client)?;
    MARIADB.add_databases(&machine, &["shop"])?;
    machine.ask(&client, "create database shop; create table shop.t select 2 a")?;
    machine.back_up()?;
    assert!(machine.fails("cairn db restore shop")?.contains("say which server"));
    machine.restore("shop --server /var/lib/second/s --into /run/mysqld/mysqld.sock --as moved")?;
    assert_eq!(MARIADB.rows(&machine, "moved")?, "2");
    second.stop()?;
    assert!(
        incomplete(machine.job("bases").output()?)?.contains("/var/lib/second/s: this server isn't running")
    );
    machine.write_jobs(&MARIADB, "skip = ['/var/lib/second/s']")?;
    machine.back_up()
}

#[test]
fn the_scratch_server_has_the_settings_that_the_files_need() -> Result<()> {
    let Some(machine) = Machine::with("mariadbd mkfs.btrfs")? else { return Ok(()) };
    machine.add_volume()?;
    machine.write_jobs(&MARIADB, "")?;
    machine.sh(&format!("echo '1;{}' >/etc/mysql/keys", "5a".repeat(32)))?;
    let settings = "plugin_load_add=file_key_management\nfile_key_management_filename=/etc/mysql/keys\n\
        innodb_encrypt_tables=on\ninnodb_page_size=8k\nlower_case_table_names=1\nplugin_load_add=ha_archive";
    let _server = create(&machine, settings)?;
    let many = String::from_iter((0..100).map(|number| format!("create table t{number} select 1 a;")));
    sql(
        &machine,
        &format!(
            "create database shop; use shop; create table T select 42 a; create table u engine archive select 7 a; {many}"
        ),
    )?;
    machine.back_up()?;
    assert!(machine.used_volume()?);
    machine.sh("ulimit -Sn 64; cairn db restore shop --as copy")?;
    assert_eq!(sql(&machine, "select * from copy.T, copy.u")?, "42\t7");
    Ok(())
}

#[test]
fn a_replay_follows_statements_and_keys_that_cross_databases() -> Result<()> {
    let Some((machine, _server)) = machine_with(false, "")? else { return Ok(()) };
    MARIADB.add_databases(&machine, &["blog", "child", "shop"])?;
    sql(
        &machine,
        "create table blog.parent (a int primary key); insert into blog.parent values (1);
        alter table child.t add foreign key (a) references blog.parent (a) on delete cascade",
    )?;
    machine.save_log()?;
    sql(&machine, "use blog; create procedure p() select 1; alter table shop.t add b int; drop procedure p; create user u; delete from parent;
        set timestamp = 2100000000; insert into t values (5); set timestamp = default; insert into shop.t values (2, 2)")?;
    let early = between_seconds()?;
    sql(&machine, "rename table shop.t to shop.o, blog.t to shop.t")?;
    let late = between_seconds()?;
    machine.save_log()?;
    for (database, time, name, rows) in
        [("shop", &early, "a", "1 2"), ("shop", &late, "b", "1 5"), ("child", &early, "c", "")]
    {
        machine.restore(&format!("{database} --to {time} --as {name}"))?;
        assert_eq!(MARIADB.rows(&machine, name)?, rows);
    }
    assert!(machine.fails("cairn db restore blog")?.contains("a foreign key in another database"));
    Ok(())
}

#[test]
fn a_purged_log_is_a_gap_that_no_restore_crosses_and_a_new_base_follows() -> Result<()> {
    let Some((machine, _server)) = machine_with(false, "")? else { return Ok(()) };
    MARIADB.add_databases(&machine, &["shop"])?;
    machine.save_log()?;
    sql(&machine, "insert into shop.t values (2); flush logs; insert into shop.t values (3)")?;
    let before = between_seconds()?;
    machine.save_log()?;
    sql(&machine, "insert into shop.t values (4); reset master")?;
    let within = between_seconds()?;
    assert!(incomplete(machine.job("--logs").output()?)?.contains("the log has a gap"));
    sql(&machine, "insert into shop.t values (5)")?;
    let after = between_seconds()?;
    machine.save_log()?;
    assert!(
        machine.fails(&format!("cairn db restore shop --to {within}"))?.contains("the log has a gap from")
    );
    for (time, name, rows) in [(before, "a", "1 2 3"), (after, "b", "1 2 3 4 5")] {
        machine.restore(&format!("shop --to {time} --as {name}"))?;
        assert_eq!(MARIADB.rows(&machine, name)?, rows);
    }
    sql(&machine, "set global binlog_format = mixed")?;
    assert!(failed(machine.job("--logs").output()?)?.contains("binlog_format = ROW"));
    Ok(())
}

#[test]
fn a_switch_that_cant_get_its_locks_leaves_tables_and_triggers() -> Result<()> {
    let Some((machine, _server)) = machine_with(false, "")? else { return Ok(()) };
    MARIADB.add_databases(&machine, &["shop"])?;
    sql(
        &machine,
        "use shop; create table u (a int); create trigger tens before insert on t for each row set new.a = new.a * 10",
    )?;
    machine.back_up()?;
    let _reader = machine.spawn("mariadb shop -e 'begin; select * from u; select sleep(3600)'")?;
    wait_for_sleepers(&machine, 1)?;
    sql(&machine, "insert into shop.t values (2)")?;
    assert!(machine.fails("cairn db restore shop")?.contains("nothing was changed"));
    sql(&machine, "insert into shop.t values (3)")?;
    assert_eq!((MARIADB.rows(&machine, "shop")?, MARIADB.copies(&machine)?), ("1 20 30".into(), vec![]));
    Ok(())
}

#[test]
fn a_logs_dropped_snapshots_trouble_no_mirror_and_no_recovery() -> Result<()> {
    let Some((mut machine, _server)) = machine_with(false, "")? else { return Ok(()) };
    let (admin, (_, url)) =
        (machine.0._cluster.admin().clone(), crate::mirror::in_folder(&machine.0._cluster));
    MARIADB.add_databases(&machine, &["shop"])?;
    let mut number = 1;
    let mut minutes = |machine: &Machine, count| {
        (0..count).try_for_each(|_| {
            number += 1;
            sql(machine, &format!("insert into shop.t values ({number})")).and_then(|_| machine.save_log())
        })
    };
    let is_sound = |admin: &Client| -> Result<usize> {
        admin.run(&["check", "--read-data"])?.ok()?;
        let listed = admin.json(&["snapshots", "--job=log"])?;
        ensure!(listed.as_array().unwrap().iter().all(|it| it["damaged"] == false), "{listed}");
        Ok(listed.as_array().unwrap().len())
    };
    minutes(&machine, 4)?;
    crate::mirror::push(&admin, &url, &[])?;
    admin.run(&["policy", "set", "--lock=14d"])?.ok()?;
    minutes(&machine, 4)?;
    admin.run(&["gc"])?.ok()?;
    crate::mirror::push(&admin, &url, &[])?;
    // An hour may have begun meanwhile.
    assert!((4..=5).contains(&is_sound(&admin)?));
    admin.run(&["check", "--read-data", "--mirror", &url])?.ok()?;
    let filled = crate::mirror::successors::made_for(&url, &admin)?;
    filled.admin().run(&["mirror", "fill", &url])?.ok()?;
    assert!((4..=5).contains(&is_sound(filled.admin())?));

    // The node still has the records of these when its ledger goes.
    minutes(&machine, 3)?;
    machine.0._cluster.kill_all()?;
    fs::remove_dir_all(machine.0._cluster.node_dir(0).join("data/ledger"))?;
    machine.0._cluster.restart(0)?;
    crate::recovery::await_plan(&admin, 0)?;
    admin.run(&["recover", "--yes"])?.ok()?;
    is_sound(&admin)?;
    admin.run(&["hold", "release", "lost-ledger"])?.ok()?;
    let time = between_seconds()?;
    minutes(&machine, 1)?;
    machine.restore(&format!("shop --to {time} --as copy"))?;
    assert_eq!(sql(&machine, "select count(*) from copy.t")?, "12");
    assert!((4..=5).contains(&is_sound(&admin)?));
    Ok(())
}

#[test]
fn values_that_the_server_works_out_come_back_or_are_named() -> Result<()> {
    let Some((machine, _server)) = machine_with(false, "default_time_zone=+05:00")? else { return Ok(()) };
    MARIADB.add_databases(&machine, &["shop", "far"])?;
    let dated = "create table d (t timestamp null on update now(), y year(2), day date as (date(t)) stored); insert into d (t, y) values ('2020-01-01 01:00', 1901)";
    sql(&machine, &format!("use shop; {}; use far; {dated}", dated.replace("01:00", "09:00")))?;
    machine.save_log()?;
    machine.restore("shop")?;
    assert_eq!(sql(&machine, "select t, year(y), day from shop.d")?, "2020-01-01 09:00:00\t1901\t2020-01-01");
    assert!(machine.lacks("cairn db restore far")?.contains("the generated columns of `d`"));
    sql(&machine, "alter table shop.t add u uuid default uuid()")?;
    let time = between_seconds()?;
    machine.save_log()?;
    assert!(machine.lacks(&format!("cairn db restore shop --to {time}"))?.contains("drew at random"));
    Ok(())
}

#[test]
fn a_swap_waits_with_the_triggers_in_place_and_names_a_table_that_wont_open() -> Result<()> {
    let Some((machine, _server)) = machine_with(false, "")? else { return Ok(()) };
    MARIADB.add_databases(&machine, &["shop"])?;
    let trigger = "create trigger g after insert on t for each row insert into copy values (new.a)";
    sql(&machine, &format!("use shop; {} {} {trigger}", table("a", "innodb"), table("copy", "myisam")))?;
    machine.back_up()?;
    let said = machine.sh(
        "mariadb -e 'begin; select * from shop.a; do sleep(200)' >/dev/null 2>&1 &
         sleepers() { mariadb -NBe \"select id from information_schema.processlist where state = 'User sleep'\"; }
         until [ -n \"$(sleepers)\" ]; do sleep 0.1; done
         (n=2; until [ -e $W/stop ]; do mariadb -e \"insert into shop.t values ($n)\" || :; n=$((n+1)); sleep 0.2; done) &
         cairn db restore shop 2>&1 || :; touch $W/stop; mariadb -e \"kill $(sleepers)\"; wait",
    )?;
    assert!(said.contains("Lock wait timeout"), "{said}");
    assert_eq!(
        sql(&machine, "select count(*) from shop.t")?,
        sql(&machine, "select count(*) from shop.copy")?
    );

    let said = machine
        .sh("mariadb -e 'flush tables'; rm /var/lib/mysql/shop/copy.MYI; cairn db restore shop 2>&1 || :")?;
    assert!(said.contains("can't open `shop`.`copy`"), "{said}");
    sql(&machine, "drop table shop.copy")?;
    machine.restore("shop")?;
    assert_eq!(MARIADB.rows(&machine, "shop")?, "1");
    Ok(())
}

#[test]
fn what_lies_outside_the_volume_is_saved_too() -> Result<()> {
    for (settings, place) in
        [("", "data directory '/run/mysqld/far'"), ("innodb_log_group_home_dir=/run/mysqld", "")]
    {
        let Some((machine, _server)) = machine_with(true, settings)? else { return Ok(()) };
        sql(&machine, &format!("create database shop; create table shop.t (a int) {place} select 1 a"))?;
        machine.back_up()?;
        sql(&machine, "drop database shop")?;
        machine.restore("shop")?;
        assert_eq!(MARIADB.rows(&machine, "shop")?, "1");
    }
    Ok(())
}
