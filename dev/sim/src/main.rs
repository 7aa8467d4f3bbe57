//! Runs many seeds of the simulation, or replays one.

use std::{
    process::ExitCode,
    sync::atomic::{AtomicU64, Ordering},
    thread,
};

use cairn_sim::{Tally, simulate};
use clap::Parser;
use mimalloc::MiMalloc;
use parking_lot::Mutex;

/// A seed takes three tenths less processor time than with glibc's allocator.
#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// Runs a whole cluster under seeded faults, and checks every promise. Set RUST_LOG=info to follow a seed
#[derive(Parser)]
struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1)]
    count: u64,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Start no more seeds once this many have failed
    #[arg(long, default_value_t = 10)]
    max_failures: usize,
}

fn main() -> ExitCode {
    let Arguments { seed: first, count, threads, max_failures } = Arguments::parse();
    let (started, totals, failures) = (AtomicU64::new(0), Mutex::new(Tally::new()), Mutex::new(Vec::new()));
    let run_seeds = || {
        while failures.lock().len() < max_failures
            && let number = started.fetch_add(1, Ordering::Relaxed)
            && number < count
        {
            let seed = first.wrapping_add(number);
            let run = thread::Builder::new().name(format!("seed {seed}")).spawn(move || simulate(seed));
            match run.expect("a thread starts").join() {
                Ok((_, tally)) => {
                    let mut totals = totals.lock();
                    for (event, times) in tally.into_iter().chain([("seeds passed", 1)]) {
                        *totals.entry(event).or_default() += times;
                    }
                }
                Err(_) => failures.lock().push(seed),
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(run_seeds))));
    for (event, times) in totals.into_inner() {
        println!("{times:>10}  {event}");
    }
    let mut failures = failures.into_inner();
    failures.sort();
    println!("failed seeds: {failures:?}");
    ExitCode::from(u8::from(!failures.is_empty()))
}
