//! Runs the model check at a chosen size.

use std::process::ExitCode;

use cairn_model::{Rule, Size, check, slices::Slices};
use clap::Parser;

/// Explores every history of a small store, and reports the first that breaks a promise
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    size: Size,
    /// Break this rule, to see the check fail
    #[arg(long)]
    without: Option<Rule>,
    /// Check an index server instead, which gets slices of so many deltas and of the --consolidations
    #[arg(long, value_name = "DELTAS", value_parser = clap::value_parser!(u8).range(1..=4))]
    slices: Option<u8>,
    #[arg(long, default_value_t = 4)]
    threads: usize,
}

fn main() -> ExitCode {
    let Arguments { size, without, slices, threads } = Arguments::parse();
    if let Some(deltas) = slices {
        let slices =
            Slices { deltas: deltas.into(), merges: size.consolidations.max(1).into(), mistake: None };
        let outcome = slices.check(threads).map(|states| format!("{states} states: no promise is broken"));
        println!("{}", outcome.as_ref().unwrap_or_else(|history| history));
        return ExitCode::from(u8::from(outcome.is_err()));
    }
    let verdict = check(size, without, threads);
    println!("{} states: {}", verdict.states, verdict.violation.as_deref().unwrap_or("no promise is broken"));
    ExitCode::from(u8::from(verdict.violation.is_some()))
}
