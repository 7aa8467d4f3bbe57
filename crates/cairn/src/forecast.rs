//! Showing the plan of a drain or a change of the code, and asking before it gives up redundancy.

use std::io::{self, IsTerminal, Write};

use cairn_api::forecast::{Forecast, Sacrifice};
use cairn_core::{Result, ensure};
use cairn_ledger::Margin;

use crate::{output, units};

#[derive(clap::Args)]
pub struct Consent {
    /// Show the plan, and change nothing
    #[arg(long)]
    pub dry_run: bool,
    /// Agree to less redundancy than there is now
    #[arg(long)]
    yes: bool,
}

impl Consent {
    /// Fails unless the change may go ahead. A dry run is never asked.
    pub fn obtain(&self, sacrifice: Option<Sacrifice>) -> Result<()> {
        let Some(sacrifice @ Sacrifice { now, after }) = sacrifice else { return Ok(()) };
        let loss =
            format!("the data would survive the loss of only {}, and now of {}", losses(after), losses(now));
        self.obtain_for(&loss, sacrifice.leaves_usual_margin())
    }

    /// Where nobody can be asked, a loss that `is_usual` gets only a warning.
    pub fn obtain_for(&self, loss: &str, is_usual: bool) -> Result<()> {
        if self.dry_run || self.yes {
            return Ok(());
        }
        let is_agreed = if io::stdin().is_terminal() && io::stderr().is_terminal() {
            write!(io::stderr(), "{loss}. Go ahead? [y/N] ")?;
            let mut answer = String::new();
            io::stdin().read_line(&mut answer)?;
            matches!(answer.trim().to_lowercase().as_str(), "y" | "yes")
        } else {
            if is_usual {
                output::note(&format!("warning: {loss}"));
            }
            is_usual
        };
        ensure!(is_agreed, NotConfirmed, "{loss}; nothing has changed; to agree to that, add --yes");
        Ok(())
    }
}

/// Whole lines.
pub fn text(forecast: &Forecast) -> String {
    let fill = forecast.percent_full.map(|percent| format!(", and leaves the cluster {percent}% full"));
    let mut text =
        format!("Plan: writes {}{}\n", units::bytes(forecast.written_bytes), fill.unwrap_or_default());
    text += &format!("Afterwards the data survives the loss of {}", losses(forecast.will_bear));
    if forecast.gives_up_redundancy {
        text += &format!(", which is less than the {} of now", losses(forecast.bears));
    }
    if forecast.lacking_bytes > 0 {
        let lacking = units::bytes(forecast.lacking_bytes);
        text += &format!("\nThat takes a new node or disks first, since the others lack {lacking}");
    }
    text + "\n"
}

fn losses(Margin { nodes, domains }: Margin) -> String {
    let plural = |count| if count == 1 { "" } else { "s" };
    format!("{nodes} node{} or {domains} domain{}", plural(nodes), plural(domains))
}
