//! Customers write numbered rows and change their schemas for days, while locks are held, the cluster pauses, jobs are killed and
//! snapshots expire. A restore to a random time must have exactly the rows that were committed by then.
//!
//! With `CAIRN_SEEDS` it runs that many seeds, with 500 databases for 60 days.

use std::{
    io::{BufRead, BufReader},
    process::{ChildStdin, ChildStdout},
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cairn_lab::harness::Clock;
use fastrand::Rng;

use super::{mariadb::MARIADB, postgres::POSTGRES, *};

const DAY_MS: i64 = 86_400_000;

struct Size {
    databases: usize,
    days: i64,
    window_days: i64,
    restores: usize,
}

/// One client, which sends each statement once the last has ended.
struct Customers {
    input: ChildStdin,
    output: BufReader<ChildStdout>,
    client: Child,
    is_mariadb: bool,
    dice: Rng,
    day: i64,
    /// When each row of each database was sent, and when it was confirmed.
    rows: Vec<Vec<[i64; 2]>>,
}

impl Customers {
    fn connect(machine: &Machine, client: &str) -> Result<(ChildStdin, BufReader<ChildStdout>, Child)> {
        let mut client = machine.shell(client).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        Ok((client.stdin.take().unwrap(), BufReader::new(client.stdout.take().unwrap()), client))
    }

    fn now(&self) -> i64 {
        jiff::Timestamp::now().as_millisecond() + self.day * DAY_MS
    }

    fn run(&mut self, sql: &str) -> Result<()> {
        writeln!(self.input, "{sql}; select 'done';")?;
        let mut line = String::new();
        ensure!(self.output.read_line(&mut line)? > 0 && line == "done\n", "{sql}: {line}");
        Ok(())
    }

    fn enter(&mut self, database: usize) -> Result<()> {
        self.run(&if self.is_mariadb {
            format!("use d{database}")
        } else {
            format!("\\connect d{database}\nset client_min_messages = error")
        })
    }

    /// The first few databases are far busier than the rest.
    fn step(&mut self) -> Result<()> {
        let database = (self.dice.f64().powi(4) * self.rows.len() as f64) as usize;
        self.enter(database)?;
        let change = match (self.dice.u32(..40), self.is_mariadb) {
            (0, _) => "alter table t add column if not exists b int default 5",
            (1, _) => "alter table t drop column if exists b",
            (2, true) => {
                "create table n like t; insert into n select * from t; rename table t to o, n to t; drop table o"
            }
            (2, false) => {
                "begin; create table n (like t including all); insert into n table t; drop table t; alter table n rename to t; commit"
            }
            (3, true) => {
                "create or replace procedure p() select 1; create or replace view v as select 1 a; alter table t force"
            }
            (3, false) => "vacuum full t",
            (4, true) => {
                ["alter table t engine myisam", "alter table t engine aria", "alter table t engine innodb"]
                    [self.dice.usize(..3)]
            }
            (5, _) => {
                "create table gone (a int); begin; insert into gone values (1); rollback; drop table gone"
            }
            _ => "",
        };
        if !change.is_empty() {
            self.run(change)?;
        }
        let sent = self.now();
        self.run(&format!("insert into t (a) values ({})", self.rows[database].len() + 1))?;
        let confirmed = self.now();
        self.rows[database].push([sent, confirmed]);
        Ok(())
    }
}

struct Trial<'t> {
    engine: &'t Engine,
    machine: &'t Machine,
    customers: &'t Mutex<Customers>,
    dice: Rng,
    /// What follows the client's name, and `cairn db restore`, to reach the server that takes the writes.
    place: [&'static str; 2],
    /// The times to which a restore must be possible.
    stretches: Vec<[i64; 2]>,
    restored: usize,
}

impl Trial<'_> {
    fn now(&self) -> i64 {
        self.customers.lock().unwrap().now()
    }

    /// A locked database may go unsaved, and is a loss until it is saved again.
    fn ended(job: Child) -> Result<()> {
        let ended = job.wait_with_output()?;
        let said = String::from_utf8_lossy(&ended.stderr);
        let is_of_lock = |line: &str| !line.contains("isn't saved") || line.contains("holds a lock");
        ensure!(
            ended.status.success()
                || ended.status.code() == Some(3) && said.contains("a lock") && said.lines().all(is_of_lock),
            "{said}"
        );
        Ok(())
    }

    fn fault(&mut self) -> Result<()> {
        let (machine, job) = (self.machine, ["bases", "--logs"][self.dice.usize(..2)]);
        let (cluster, step) =
            (&machine.0._cluster, ["backup.pass_begins", "backup.pack_stored"][self.dice.usize(..2)]);
        match self.dice.u32(..4) {
            0 => {
                cluster.hooks().arm(step)?;
                let mut run = machine.job(job).spawn()?;
                let pid = cluster.hooks().reached(step)?;
                machine.0.sh(&format!("kill -KILL {pid}"))?;
                run.wait().map(drop).map_err(Into::into).and(cluster.hooks().release(step))
            }
            1 => {
                let mut run = machine.job(job).spawn()?;
                thread::sleep(Duration::from_millis(self.dice.u64(..1500)));
                Ok(run.kill().and_then(|()| run.wait()).map(drop)?)
            }
            2 => {
                let run = machine.stalled_job(job)?;
                let written = || self.customers.lock().unwrap().rows.iter().map(Vec::len).sum::<usize>();
                let before = written();
                wait_for("writes during the stall", || Ok((written() > before + 30).then_some(())))?;
                cluster.thaw(0);
                Self::ended(run)
            }
            _ => {
                let holding =
                    if self.engine.kind == "mariadb" { "lock tables held write" } else { "begin; lock held" };
                let client =
                    format!("{} {} d{}", unbuffered(self.engine), self.place[0], self.dice.usize(..3));
                let (mut input, mut output, mut holder) = Customers::connect(machine, &client)?;
                writeln!(input, "{holding}; select 1;")?;
                output.read_line(&mut String::new())?;
                Self::ended(machine.job("bases").spawn()?)?;
                drop(input);
                Ok(holder.wait().map(drop)?)
            }
        }
    }

    /// Returns a time that the log now reaches.
    fn save_log(&self) -> Result<i64> {
        let now = self.now();
        self.catch_up()?;
        self.machine.save_log().map(|()| now)
    }

    /// Waits until a standby has a commit from after this call.
    fn catch_up(&self) -> Result<()> {
        if self.engine.kind == "postgresql" && self.place[0].is_empty() {
            let now = self.engine.sql(
                self.machine,
                "",
                "select now() from pg_logical_emit_message(true, '', '')",
            )?;
            let question = format!("select pg_last_xact_replay_timestamp() >= '{now}'");
            wait_for("the standby", || {
                Ok((self.engine.sql(self.machine, "-p 5433", &question)? == "t").then_some(()))
            })?;
        }
        Ok(())
    }

    fn restore_somewhen(&mut self, since: i64) -> Result<()> {
        let usable = Vec::from_iter(
            self.stretches.iter().filter(|[first, last]| *first >= since && first / 1000 < last / 1000),
        );
        let [first, last] = usable[self.dice.usize(..usable.len())];
        let (second, count) =
            (self.dice.i64(first / 1000 + 1..=last / 1000), self.customers.lock().unwrap().rows.len());
        let (database, name) =
            ((self.dice.f64().powi(4) * count as f64) as usize, format!("r{}", self.restored));
        let time = jiff::Timestamp::from_second(second)?;
        self.machine.restore(&format!("d{database} --to {time} --as {name} {}", self.place[1]))?;
        self.restored += 1;
        let found = self.engine.sql(
            self.machine,
            &format!("{} {name}", self.place[0]),
            "select count(*), coalesce(max(a), 0) from t",
        )?;
        let found = found.split_whitespace().map(str::parse).collect::<Result<Vec<usize>, _>>()?;
        let rows = self.customers.lock().unwrap().rows[database].clone();
        // Only a row that was under way at that very moment may go either way.
        let [most, least] = [0, 1].map(|end| rows.iter().filter(|times| times[end] < second * 1000).count());
        ensure!(
            found[0] == found[1] && (least..=most).contains(&found[0]),
            "d{database} at {time} has {found:?}, and not {least} to {most} rows"
        );
        Ok(())
    }
}

fn unbuffered(engine: &Engine) -> String {
    format!("{} {}", engine.client, if engine.kind == "mariadb" { "--unbuffered" } else { "" })
}

fn run(engine: &Engine, seed: u64, size: &Size, has_volume: bool) -> Result<()> {
    let (mut clock, is_mariadb) = (Clock::new(true)?, engine.kind == "mariadb");
    let Some(machine) = Machine::on_clock(&format!("mkfs.btrfs {}", engine.programs), clock.variables())?
    else {
        return Ok(());
    };
    machine.0.sh("chmod 755 $(dirname $(sed -n s/FAKETIME_TIMESTAMP_FILE=//p clock))")?;
    if has_volume {
        machine.0.sh("rmdir disk; truncate -s 20G image; mkfs.btrfs -q image; mkdir disk; mount -o compress=zstd:1,discard image disk")?;
    }
    let mut primary = Some((engine.create)(&machine)?);
    let (input, output, client) = Customers::connect(&machine, &unbuffered(engine))?;
    let rows = vec![Vec::new(); size.databases];
    let mut customers =
        Customers { input, output, client, is_mariadb, dice: Rng::with_seed(seed), day: 0, rows };
    for database in 0..size.databases {
        customers.run(&format!(
            "create database d{database} {}",
            if is_mariadb { "" } else { "strategy file_copy" }
        ))?;
        customers.enter(database)?;
        customers.run("create table t (a int primary key); create table held (a int)")?;
    }
    let _standby = (!is_mariadb).then(|| postgres::add_standby(&machine)).transpose()?;
    machine
        .write_jobs(engine, if is_mariadb { "" } else { "servers = ['/run/postgresql/.s.PGSQL.5433']" })?;
    machine.0.sh(&format!("sed -i '/^log_of/a window = \"{}d\"' jobs.toml", size.window_days))?;
    let (customers, is_over) = (&Mutex::new(customers), &AtomicBool::new(false));
    let place = ["", if is_mariadb { "" } else { "--into /run/postgresql/.s.PGSQL.5432" }];
    let mut trial = Trial {
        engine,
        machine: &machine,
        customers,
        dice: Rng::with_seed(!seed),
        place,
        stretches: Vec::new(),
        restored: 0,
    };
    let mut days = || -> Result<()> {
        trial.save_log()?;
        let admin = machine.0._cluster.admin();
        for day in 0..size.days {
            let began = trial.now();
            for _ in 0..2 {
                trial.fault()?;
                trial.save_log()?;
            }
            if day == size.days - 2
                && let Some(primary) = primary.take_if(|_| !is_mariadb)
            {
                let mut customers = customers.lock().unwrap();
                trial.catch_up()?;
                primary.stop()?;
                engine.sql(&machine, "-p 5433", "select pg_promote()")?;
                customers.client.kill().and_then(|()| customers.client.wait())?;
                (customers.input, customers.output, customers.client) =
                    Customers::connect(&machine, &format!("{} -p 5433", engine.client))?;
                trial.place = ["-p 5433", ""];
            }
            machine.back_up()?;
            let ended = trial.save_log()?;
            trial.stretches.push([began, ended]);
            admin.json(&["forget", "--keep-last=1", "--job=bases"])?;
            if day % 8 == 0 {
                admin.json(&["gc", "--grace=0s"])?;
                trial.restore_somewhen(ended - size.window_days * DAY_MS)?;
            }
            let mut customers = customers.lock().unwrap();
            customers.day += 1;
            clock.advance(24)?;
        }
        admin.json(&["gc", "--grace=0s"])?;
        let [_, last] = trial.stretches[trial.stretches.len() - 1];
        (0..size.restores).try_for_each(|_| trial.restore_somewhen(last - size.window_days * DAY_MS))?;
        let listed: Value = serde_json::from_str(&machine.sh("cairn db list --json")?)?;
        let earliest: jiff::Timestamp = listed[0]["windows"][0][0].as_str().unwrap().parse()?;
        ensure!(
            earliest.as_millisecond() > last - (size.window_days + 2) * DAY_MS,
            "the log is kept since {earliest}"
        );
        let count = |job| {
            Ok::<_, anyhow::Error>(
                machine.0.client.json(&["snapshots", "--job", job])?.as_array().unwrap().len(),
            )
        };
        let (bases, logs) = (count("bases")?, count("log")?);
        println!(
            "{} rows, {} restores, {bases} bases and {logs} logs",
            customers.lock().unwrap().rows.concat().len(),
            trial.restored
        );
        ensure!(
            logs <= 8 + 2 * 3 && bases <= 3 * (size.window_days as usize + 3) + 32,
            "{bases} bases and {logs} snapshots of the log"
        );
        Ok(())
    };
    thread::scope(|scope| {
        let writer = scope.spawn(|| -> Result<()> {
            while !is_over.load(Relaxed) {
                customers.lock().unwrap().step()?;
                thread::sleep(Duration::from_millis(5));
            }
            Ok(())
        });
        let ended = std::panic::catch_unwind(std::panic::AssertUnwindSafe(&mut days));
        is_over.store(true, Relaxed);
        writer.join().unwrap().and(ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

fn run_seeds(engine: &Engine) -> Result<()> {
    let (seeds, size) = match std::env::var("CAIRN_SEEDS") {
        Ok(seeds) => (seeds.parse()?, Size { databases: 500, days: 60, window_days: 7, restores: 20 }),
        Err(_) => (1, Size { databases: 4, days: 4, window_days: 1, restores: 3 }),
    };
    let first = std::env::var("CAIRN_FIRST_SEED").map_or(Ok(0), |seed| seed.parse())?;
    (first..first + seeds).try_for_each(|seed: u64| {
        run(engine, seed, &size, seed % 2 == 1).map_err(|cause| cause.context(format!("seed {seed}")))
    })
}

#[test]
fn a_restore_of_mariadb_to_a_seeded_time_has_exactly_the_committed_rows() -> Result<()> {
    run_seeds(&MARIADB)
}

#[test]
fn a_restore_of_postgres_to_a_seeded_time_has_exactly_the_committed_rows() -> Result<()> {
    run_seeds(&POSTGRES)
}
