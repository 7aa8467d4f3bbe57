//! The ways back for MariaDB give what was saved, or fail and leave the live data.

use super::*;

fn second_server(machine: &Machine) -> Result<Process> {
    unpack(machine)?;
    let client = format!("{CLIENT} --socket=/run/mysqld/restored.sock");
    machine.serve(steps().block_with("mariadbd --no-defaults"), &client)
}

#[test]
fn the_way_back_refuses_a_live_server_at_any_socket() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let _server = create(&machine, "")?;
    sql(&machine, "create database shop; create table shop.t select 1 a")?;
    machine.back_up()?;
    unpack(&machine)?;
    machine.sh("mv /run/mysqld/{mysqld,elsewhere}.sock")?;
    assert!(machine.fails(steps().block_with("--copy-back"))?.contains("first stop the server"));
    assert_eq!(machine.sh("find /var/lib/mysql -maxdepth 1 -name 'restore-*'")?, "");
    Ok(())
}

#[test]
fn the_way_back_refuses_a_live_server_whose_process_it_cannot_see() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let _server = create(&machine, "")?;
    machine.back_up()?;
    unpack(&machine)?;
    fs::write(machine.0.path("way-back"), steps().block_with("--copy-back"))?;
    let refusal = || machine.fails("unshare --pid --fork --mount-proc bash $W/way-back");
    machine.sh("mv /run/mysqld/{mysqld,elsewhere}.sock")?;
    assert!(refusal()?.contains("first stop the server that has locked"));
    // A server runs on when its files are deleted, and only its socket then shows it.
    machine.sh("mv /run/mysqld/{elsewhere,mysqld}.sock && rm /var/lib/mysql/{aria_log_control,ibdata1}")?;
    assert!(refusal()?.contains("first stop the server at /run/mysqld/mysqld.sock"));
    assert_eq!(machine.sh("find /var/lib/mysql -maxdepth 1 -name 'restore-*'")?, "");
    Ok(())
}

#[test]
fn the_whole_server_gets_back_the_bytes_that_were_there() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let (server, run) = (create(&machine, "max_allowed_packet=100M")?, |text: &str| sql(&machine, text));
    run("create database shop; use shop;
        create table old (name text charset cp1251, wide text charset utf16, code text charset ascii, far text charset sjis);
        insert into old values (_cp1251 x'D098D0B2', '愱é😀', '1.2.3.4', '表');
        create table é (ü varchar(9) default 'ö', e enum('ä', 'ö'), g text as (concat(ü, 'é'))) charset latin1;
        insert into é (e) values ('ä');
        create table modern (id uuid, address inet6, body longblob) with system versioning;
        insert into modern values (uuid(), '::ffff:1.2.3.4', ',''::1'''), (uuid(), '2001:db8:1:2:3:4:5:0', repeat('x', 26000000));
        delete from modern limit 1;
        create sequence numbers nocache; create table orders (id int default nextval(numbers)); insert into orders values ();
        create table votes (vote enum('👍', '👎'), weight float, ip inet6, word text charset utf16) collate utf8mb4_bin;
        insert into votes values ('👍', 1.2345678, '2001:db8::1', '戺戺'), ('👎', 16777215, null, '');
        create database `two\nlines`; create table `two\nlines`.t engine myisam select 1;
        create database café; create table café.t engine aria select 2;
        create view seen as select 'é' x, name from old;
        create trigger marks before insert on é for each row set new.ü = 'ß';
        create procedure header() select /* why */ 'To: é\r\nFrom: b';")?;
    machine.sh("install -d -o mysql /var/lib/far")?;
    run("create table shop.far data directory '/var/lib/far' select 3")?;
    let state = "use shop; select * from far; select hex(name), wide, code, far from old; select * from é; show create table é;
        select id, address, md5(body) from modern for system_time all; select * from numbers; select x from seen;
        select vote, cast(weight as double), ip, word from votes; select * from `two\nlines`.t; select * from café.t;
        select action_statement from information_schema.triggers where trigger_schema = 'shop'; show create procedure header;";
    let before = run(state)?;
    machine.back_up()?;
    run("delete from shop.far; drop database café")?;
    let _server = restore(&machine, server)?;
    assert_eq!(run(state)?, before);
    Ok(())
}

#[test]
fn a_crashed_servers_log_on_another_disk_is_not_replayed_and_a_failed_copy_changes_nothing() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    machine.sh("install -d -o mysql /var/lib/{redo,aria}; echo kept >/var/lib/redo/other")?;
    let server =
        create(&machine, "innodb_log_group_home_dir=/var/lib/redo\naria-log-dir-path=/var/lib/aria")?;
    sql(
        &machine,
        "create database shop; use shop; create table t select 1 a; create table u engine aria select 2 a",
    )?;
    machine.back_up()?;
    // Someone has looked at the backup first, which changes its files.
    let second = second_server(&machine)?;
    let steps = steps();
    let copy_back = steps.block_with("--copy-back");
    assert!(machine.fails(copy_back)?.contains("first stop the server"));
    second.stop()?;
    sql(&machine, "update shop.t set a = 0; drop table shop.u")?;
    drop(server);

    let files = "cd /var/lib; find mysql redo aria -printf '%p %u %m\\n' | sort; find mysql redo aria -type f | sort | xargs md5sum";
    let before = machine.sh(files)?;
    machine.install("mariadb-backup", "/usr/bin/mariadb-backup \"$@\"; exit 1")?;
    machine.fails(copy_back)?;
    assert_eq!(machine.sh(files)?, before);

    machine.0.sh("rm bin/mariadb-backup")?;
    machine.sh(copy_back)?;
    let _server = start(&machine)?;
    assert_eq!(sql(&machine, "select * from shop.t, shop.u")?, "1\t2");
    assert_eq!(machine.sh("cat /var/lib/redo/other")?, "kept");
    Ok(())
}

#[test]
fn unpacking_copes_with_few_open_files_and_leaves_no_folder_if_it_fails() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let _server = create(&machine, "innodb_flush_log_at_trx_commit=0")?;
    let each = |statement: &str| String::from_iter((0..100).map(|n| statement.replace('#', &n.to_string())));
    sql(&machine, &format!("create database s; use s; {}", each("create table t# select 1 a;")))?;
    machine.back_up()?;
    let unpack = format!("ulimit -Sn 64\n{}", steps().block_with("mbstream"));
    machine.sh(&format!("{unpack} rm -r /var/lib/mysql-restored"))?;
    // Even all of the bytes aren't enough.
    machine.break_dumps("cat")?;
    machine.fails(&unpack)?;
    assert_eq!(machine.sh("ls /var/lib")?, "mysql");
    Ok(())
}

#[test]
fn the_second_server_has_the_settings_that_the_files_need() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    machine
        .sh(&format!("echo '1;{}' >/etc/mysql/keys; install -d -o mysql /var/lib/redo", "5a".repeat(32)))?;
    let settings = "plugin_load_add=file_key_management\nfile_key_management_filename=/etc/mysql/keys\n\
        innodb_encrypt_tables=on\ninnodb_page_size=8k\nlower_case_table_names=1\nplugin_load_add=ha_archive\n\
        innodb_log_group_home_dir=/var/lib/redo";
    let _server = create(&machine, settings)?;
    sql(
        &machine,
        "create database shop; use shop; create table T select 42 a; create table u engine archive select 7 a",
    )?;
    machine.back_up()?;
    let _second = second_server(&machine)?;
    let rows = machine
        .ask(&format!("{CLIENT} --socket=/run/mysqld/restored.sock"), "select * from shop.T, shop.u")?;
    assert_eq!(rows, "42\t7");
    Ok(())
}

#[test]
fn a_database_is_copied_back_exactly_or_its_tables_are_named_and_the_live_one_stays() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let (_server, run) = (create(&machine, "max_allowed_packet=100M")?, |text: &str| sql(&machine, text));
    // The code page has no letter for the byte 0x98, which a site's UTF-8 may hold.
    run("create database shop; use shop;
        create table files (id int primary key, body longblob); insert into files select seq, 'x' from seq_1_to_100;
        update files set body = repeat('x', 30000000) where id = 3;
        create table old (name text charset cp1251); insert into old values (_cp1251 x'D098D0B2');
        create table `é ``2` (id uuid, a int, b int as (a + 1), c text, d text as (concat(c, 'x'))); insert into `é ``2` (id, a, c) values (uuid(), 1, 'c');
        create table history (a int) with system versioning; insert into history values (1); update history set a = 2;
        create view seen as select name from old; create procedure p() select 1;
        create trigger marks before insert on old for each row set new.name = 'x';
        create database maps; create table maps.exact select 1 a; create table maps.places (x float); insert into maps.places values (1.2345678);")?;
    let state = "use shop; select count(*), sum(length(body)) from files; select hex(name) from seen; select * from `é ``2`;
        select a from history for system_time all order by a; call p();
        select trigger_name from information_schema.triggers where trigger_schema = 'shop'";
    let before = run(state)?;
    machine.back_up()?;
    let (_second, steps) = (second_server(&machine)?, steps());
    let copy = |names: &str| steps.block_with("from=shop").replace("from=shop to=shop_restored", names);

    run("delete from shop.files where id = 50")?;
    assert!(machine.fails(&copy("from=shop to=shop"))?.contains("database exists"));
    machine.sh(steps.block_with("from=shop"))?;
    assert_eq!(
        run("select count(*) from shop.files; select hex(name) from shop_restored.old")?,
        "99\nD098D0B2"
    );
    run(steps.code_with("RENAME TABLE"))?;
    assert_eq!(run(state)?, before);

    run("drop database shop")?;
    machine.sh(&copy("from=shop to=shop"))?;
    assert_eq!(run(state)?, before);

    let said = machine.fails(&copy("from=maps to=maps_restored"))?;
    assert!(said.ends_with("differ from the backup's: places\n"), "{said}");
    Ok(())
}

#[test]
fn a_switch_that_is_cut_off_at_any_move_is_finished_and_loses_no_file() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    machine.sh("install -d -o mysql /var/lib/{redo,mysql,mysql/aria}")?;
    let settings = "innodb_log_group_home_dir=/var/lib/redo\naria_log_dir_path=/var/lib/mysql/aria";
    let server = create(&machine, settings)?;
    sql(
        &machine,
        "create database shop; create table shop.t select 1 a; create table shop.u engine aria select 2 a",
    )?;
    machine.back_up()?;
    unpack(&machine)?;
    sql(&machine, "update shop.t set a = 0")?;
    server.stop()?;
    let files = "cd /var/lib; find $folders -type f -printf '%f %i %s\\n' | sort";
    let before = machine.sh(&format!("folders='mysql redo'; {files}"))?;

    // Each run gets one move further, and the last one meets no kill.
    let steps = steps();
    let run = || machine.shell(steps.block_with("--copy-back")).process_group(0).output();
    machine.install("mv", "/bin/mv \"$@\"; kill -KILL 0")?;
    let mut kills = 0;
    while run()?.status.code().is_none() {
        kills += 1;
        machine.fails("setpriv --reuid mysql --regid mysql --clear-groups test -x /var/lib/mysql")?;
        if kills == 3 {
            assert!(start(&machine).is_err());
        }
    }
    assert!(kills > 10, "{kills}");
    assert_eq!(machine.sh(&format!("folders='*/restore-*/former'; {files}"))?, before);
    machine.0.sh("rm bin/mv")?;
    let server = start(&machine)?;
    assert_eq!(sql(&machine, "select * from shop.t, shop.u")?, "1\t2");

    // The former files don't spoil the next backup, and Ctrl-C doesn't stop a switch.
    sql(&machine, "update shop.t set a = 3")?;
    machine.back_up()?;
    machine.sh("rm -r /var/lib/mysql-restored")?;
    unpack(&machine)?;
    sql(&machine, "drop database shop")?;
    server.stop()?;
    machine.install("mv", "kill -INT 0; exec /bin/mv \"$@\"")?;
    assert!(String::from_utf8(run()?.stdout)?.contains("the former files are in"));
    let _server = start(&machine)?;
    assert_eq!(sql(&machine, "select * from shop.t, shop.u")?, "3\t2");
    Ok(())
}

#[test]
fn a_view_or_a_sequence_keeps_no_table_from_being_copied_back() -> Result<()> {
    let Some(machine) = Machine::with(PROGRAMS)? else { return Ok(()) };
    let (_server, run) = (create(&machine, "")?, |text: &str| sql(&machine, text));
    run("create database shop; use shop;
        create sequence numbers nocache; create table files (id int default nextval(numbers)); insert into files values ();
        create table part (a int) engine myisam; insert into part values (5); create table merged (a int) engine merge union (part);
        create function vat(a int) returns int deterministic return a * 2;
        create view priced as select vat(id) p from files;
        create view above as select p from priced; create view upon as select p from above;
        create trigger marks before insert on part for each row set new.a = 6;
        create table gone (a int); create view stale as select * from gone; drop table gone;")?;
    machine.back_up()?;
    let (_second, steps) = (second_server(&machine)?, steps());
    let copy = steps.block_with("from=shop");

    // The swapped table numbers its rows on from the live sequence, and needs nothing of the copy.
    run("insert into shop.files values ()")?;
    machine.sh(copy)?;
    run(steps.code_with("RENAME TABLE"))?;
    assert_eq!(
        run("drop database shop_restored; insert into shop.files values (); select * from shop.files")?,
        "1\n3"
    );

    run("drop database shop")?;
    let said = machine.fails(&copy.replace("to=shop_restored", "to=shop"))?;
    assert!(said.ends_with("differ from the backup's: stale\n"), "{said}");
    assert_eq!(
        run("use shop; select * from upon; insert into part values (0); select * from merged")?,
        "2\n5\n6"
    );
    Ok(())
}
