//! A MariaDB of the test's own, which the guide's recipe saves.

mod restoring;
mod saving;

use super::*;

const PROGRAMS: &str = "mariadbd mariadb-backup";
const CLIENT: &str = "mariadb --default-character-set=utf8mb4 --binary-mode --comments -NB";

fn steps() -> Page {
    guide("### MariaDB")
}

/// `settings` are more lines for the server's file of options.
fn create(machine: &Machine, settings: &str) -> Result<Process> {
    let options = format!(
        "[client-server]\nsocket=/run/mysqld/mysqld.sock\n[mariadbd]\nuser=mysql\ndatadir=/var/lib/mysql\n\
         tmpdir=/run/mysqld\nskip-networking\ninnodb_log_file_size=16M\n{settings}\n"
    );
    fs::write(machine.0.path("apart/etc/mysql/my.cnf"), options)?;
    machine.sh("install -d -o mysql /run/mysqld /var/lib/mysql && mariadb-install-db --skip-test-db")?;
    machine.0.write_jobs(steps().blocks("toml")[0])?;
    start(machine)
}

fn start(machine: &Machine) -> Result<Process> {
    machine.serve("mariadbd", CLIENT)
}

fn sql(machine: &Machine, text: &str) -> Result<String> {
    machine.ask(CLIENT, text)
}

fn unpack(machine: &Machine) -> Result<()> {
    machine.sh(steps().block_with("mbstream")).map(drop)
}

/// Brings back the whole server.
fn restore(machine: &Machine, server: Process) -> Result<Process> {
    unpack(machine)?;
    server.stop()?;
    machine.sh(steps().block_with("--copy-back"))?;
    start(machine)
}

#[test]
fn it_starts_from_a_dump_and_from_a_snapshot() -> Result<()> {
    let Some(machine) = Machine::with(&format!("mkfs.btrfs {PROGRAMS}"))? else { return Ok(()) };
    let create = |machine: &Machine| create(machine, "");
    Database { heading: "### MariaDB", folder: "/var/lib/mysql", client: CLIENT, create, start, restore }
        .survives(&machine)
}
