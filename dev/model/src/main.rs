//! Runs the model check at a chosen size.

use std::process::ExitCode;

use cairn_model::{Rule, Size, check};
use clap::Parser;

/// Explores every history of a small store, and reports the first that breaks a promise
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    size: Size,
    /// Break this rule, to see the check fail
    #[arg(long)]
    without: Option<Rule>,
    #[arg(long, default_value_t = 4)]
    threads: usize,
}

fn main() -> ExitCode {
    let Arguments { size, without, threads } = Arguments::parse();
    let verdict = check(size, without, threads);
    println!("{} states: {}", verdict.states, verdict.violation.as_deref().unwrap_or("no promise is broken"));
    ExitCode::from(u8::from(verdict.violation.is_some()))
}
