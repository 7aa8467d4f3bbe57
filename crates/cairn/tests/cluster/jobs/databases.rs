//! Real databases, backed up under a write load by the guide's recipes, start from the restore with every committed row.

use std::{
    io::Write,
    process::{Child, Stdio},
    thread,
};

use anyhow::Result;
use cairn_lab::harness::wait_for;

use super::Host;
use crate::{manual::Page, text};

/// Each transaction adds the next row to both tables.
const COUNTS: &str = "select count(*), max(id), (select count(*) from b), (select max(id) from b) from a;";

/// Shell commands, in which `$D` is the folder of the server's data.
struct Database {
    heading: &'static str,
    programs: &'static str,
    create: &'static str,
    serve: &'static str,
    /// It reads SQL, in the database that follows it if there is one.
    client: &'static str,
    /// Starts a new server with `shop` from a snapshot of the recipe's, as the guide says.
    restore: fn(&Host, &str) -> Result<Server>,
}

const POSTGRES: Database = Database {
    heading: "### PostgreSQL",
    programs: "mkfs.btrfs pg_dump /usr/lib/postgresql/*/bin/initdb",
    create: "install -d -o postgres $D; runuser -u postgres -- $(ls /usr/lib/postgresql/*/bin/initdb | tail -1) -N $D",
    serve: "exec setpriv --reuid postgres --regid postgres --init-groups \
        $(ls /usr/lib/postgresql/*/bin/postgres | tail -1) -D $D -k $PGHOST -h ''",
    client: "runuser -u postgres -- psql -XAtq -F ' ' -v ON_ERROR_STOP=1",
    restore: |host, snapshot| {
        let server = POSTGRES.create(host, "$W/fresh")?;
        host.cairn(&["restore", snapshot, text(&host.path("dumps"))])?;
        let guide = include_str!("../../../../../docs/run.md");
        let load = guide.split_once("/postgres/shop.sql | ").unwrap().1.split_once('`').unwrap().0;
        host.sh(&format!("{load} <dumps/postgres/shop.sql")).map(|_| server)
    },
};

const MARIADB: Database = Database {
    heading: "### MariaDB",
    programs: "mkfs.btrfs mariadbd mariadb-backup",
    create: "mariadb-install-db --no-defaults --user=mysql --datadir=$D --innodb-log-file-size=16M --skip-test-db --tmpdir=$W/sockets",
    serve: "exec mariadbd --no-defaults --user=mysql --datadir=$D --innodb-log-file-size=16M --skip-networking \
        --socket=$W/sockets/mariadb --tmpdir=$W/sockets",
    client: "mariadb -NB",
    restore: |host, snapshot| {
        host.cairn(&["restore", snapshot, text(&host.path("dumps"))])?;
        let guide = Page::read("docs/run.md")
            .replace("/var/lib/mysql-restored", "$W/fresh")
            .replace("cairn dump SNAPSHOT ", "cat dumps");
        host.sh(guide.block_with("mbstream"))?;
        MARIADB.start(host, "$W/fresh")
    },
};

/// The file of jobs under a heading of the guide to databases.
fn recipe(heading: &str) -> String {
    Page::read("docs/run.md").section(heading).blocks("toml")[0].to_owned()
}

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = rustix::process::kill_process(
            rustix::process::Pid::from_child(&self.0),
            rustix::process::Signal::TERM,
        );
        let _ = self.0.wait();
    }
}

impl Database {
    fn start(&self, host: &Host, folder: &str) -> Result<Server> {
        let mut serve = host.shell(&format!("D={folder}; {}", self.serve));
        let server = Server(serve.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?);
        wait_for("the database", || Ok(host.sh(&format!("echo 'select 1' | {}", self.client)).ok()))?;
        Ok(server)
    }

    fn create(&self, host: &Host, folder: &str) -> Result<Server> {
        host.sh(&format!("D={folder}; {}", self.create))?;
        self.start(host, folder)
    }

    /// It fails if a row is missing, or a transaction is torn.
    fn transactions(&self, host: &Host) -> Result<u64> {
        let counts = host.sh(&format!("echo '{COUNTS}' | {} shop", self.client))?;
        let counts = counts.split_whitespace().map(str::parse).collect::<Result<Vec<u64>, _>>()?;
        anyhow::ensure!(counts == [counts[0]; 4], "the tables disagree: {counts:?}");
        Ok(counts[0])
    }

    /// Replaces the server with one that is restored from its backup, all as the guide says.
    fn save_and_load(&self, host: &Host, server: Server) -> Result<Server> {
        host.write_jobs(&recipe(self.heading))?;
        let outcomes = host.run(&[], 0)?;
        let snapshot = outcomes.as_array().unwrap().last().unwrap()["backup"]["snapshot"].as_str().unwrap();
        drop(server);
        (self.restore)(host, snapshot)
    }

    fn survives(&self) -> Result<()> {
        let Some(host) = Host::as_root_with(self.programs)? else { return Ok(()) };
        host.mount("btrfs")?;
        host.sh("mkdir -m 777 sockets; printf '[client]\\nsocket=%s\\n' $W/sockets/mariadb >.my.cnf")?;
        let (server, client) = (self.create(&host, "$W/disk/data")?, self.client);
        host.sh(&format!("echo 'create database shop' | {client}"))?;
        let tables = "create table a (id int primary key, pad text); create table b (id int primary key);";
        host.sh(&format!("echo '{tables}' | {client} shop"))?;
        let mut load = host.shell(&format!("{client} shop")).stdin(Stdio::piped()).spawn()?;
        let (mut sql, pad) = (load.stdin.take().unwrap(), "x".repeat(500));
        let mut transact = move |id| {
            writeln!(sql, "begin; insert into a values ({id}, '{pad}'); insert into b values ({id}); commit;")
        };

        let guide = Page::read("docs/volumes.md")
            .replace(r#""/var/lib/postgresql", "/var/lib/mysql""#, "'$W/disk/data'");
        let of_volume = guide.block_with("$W");
        let (stop, stopped) = std::sync::mpsc::channel::<()>();
        let writer = thread::spawn(move || {
            let goes_on = |_: &u64| stopped.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty);
            (1..).take_while(goes_on).try_for_each(&mut transact)
        });
        let mut last = 200;
        let mut back_up = |jobs: &str| -> Result<(String, u64)> {
            let committed =
                wait_for("writes", || Ok(self.transactions(&host).ok().filter(|now| *now > last)))?;
            host.write_jobs(jobs)?;
            let outcomes = host.run(&[], 0)?;
            last = self.transactions(&host)?;
            let snapshot = &outcomes.as_array().unwrap().last().unwrap()["backup"]["snapshot"];
            Ok((snapshot.as_str().unwrap().into(), committed))
        };
        // The second of the volume takes what is unchanged from the first.
        let (_, dumped, volume) = (back_up(of_volume)?, back_up(&recipe(self.heading))?, back_up(of_volume)?);
        drop(stop);
        writer.join().unwrap()?;
        assert!(load.wait()?.success() && self.transactions(&host)? > volume.1);
        drop(server);

        host.cairn(&["restore", &volume.0, text(&host.path("restored"))])?;
        let server = self.start(&host, "$W/restored$W/disk/data")?;
        assert!(self.transactions(&host)? >= volume.1);
        drop(server);

        let _server = (self.restore)(&host, &dumped.0)?;
        assert!(self.transactions(&host)? >= dumped.1);
        Ok(())
    }
}

#[test]
fn postgresql_starts_from_a_dump_and_from_a_snapshot() -> Result<()> {
    POSTGRES.survives()
}

#[test]
fn mariadb_starts_from_a_dump_and_from_a_snapshot() -> Result<()> {
    MARIADB.survives()
}

#[test]
fn the_postgresql_recipe_saves_or_names_every_database() -> Result<()> {
    let Some(host) = Host::as_root_with(POSTGRES.programs)? else { return Ok(()) };
    host.sh(
        "mkdir -m 777 sockets; printf '[local]\\ndbname=postgres\\n' >service.conf; chmod 644 service.conf",
    )?;
    let _server = POSTGRES.create(&host, "$W/data")?;
    let odd = r"it's a=b \ c";
    let sql = format!(
        "create database \"{odd}\"; create database model is_template true; create database closed allow_connections false;"
    );
    std::fs::write(host.path("setup.sql"), sql)?;
    host.sh(&format!("{} <setup.sql", POSTGRES.client))?;
    host.write_jobs(&recipe(POSTGRES.heading))?;
    let ended = host
        .command(&[])
        .env("PGSERVICE", "local")
        .env("PGSERVICEFILE", host.path("service.conf"))
        .output()?;
    let said = String::from_utf8(ended.stderr)?;
    assert!(ended.status.code() == Some(3) && said.contains("/postgres/closed.sql"), "{said}");
    for (name, quoted) in [(odd, format!("\"{odd}\"")), ("model", "model".into())] {
        let dump = host.cairn(&["dump", "latest", &format!("/postgres/{name}.sql")])?;
        assert!(dump.contains(&format!("CREATE DATABASE {quoted} ")), "{dump}");
    }
    Ok(())
}

#[test]
fn the_mariadb_recipe_gives_back_the_bytes_that_were_there() -> Result<()> {
    let Some(host) = Host::as_root_with(MARIADB.programs)? else { return Ok(()) };
    host.sh("mkdir -m 777 sockets; printf '[client]\\nsocket=%s\\n' $W/sockets/mariadb >.my.cnf")?;
    let server = MARIADB.create(&host, "$W/data")?;
    let run = |sql: &str| {
        std::fs::write(host.path("input.sql"), sql)?;
        host.sh("mariadb --default-character-set=utf8mb4 --binary-mode --comments -NB <input.sql")
    };
    run("set global max_allowed_packet = 100000000")?;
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
    host.sh("install -d -o mysql far")?;
    run(&format!("create table shop.far data directory '{}' select 3", text(&host.path("far"))))?;
    let state = "use shop; select * from far; select hex(name), wide, code, far from old; select * from é; show create table é;
        select id, address, md5(body) from modern for system_time all; select * from numbers; select x from seen;
        select vote, cast(weight as double), ip, word from votes; select * from `two\nlines`.t; select * from café.t;
        select action_statement from information_schema.triggers where trigger_schema = 'shop'; show create procedure header;";
    let before = run(state)?;
    let _server = MARIADB.save_and_load(&host, server)?;
    assert_eq!(run(state)?, before);
    Ok(())
}

#[test]
fn the_postgresql_recipe_loads_a_database_that_is_read_only() -> Result<()> {
    let Some(host) = Host::as_root_with(POSTGRES.programs)? else { return Ok(()) };
    host.sh("mkdir -m 777 sockets")?;
    let server = POSTGRES.create(&host, "$W/data")?;
    let run = |sql: &str, database: &str| host.sh(&format!("echo '{sql}' | {} {database}", POSTGRES.client));
    run("create database shop", "")?;
    run("create table t as select 42; alter database shop set default_transaction_read_only = on", "shop")?;
    let _server = POSTGRES.save_and_load(&host, server)?;
    assert_eq!(run("table t", "shop")?.trim(), "42");
    Ok(())
}
